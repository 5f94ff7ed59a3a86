# A former primary that was removed from a URL kept its slot

**Found by:** the independent tester of the PostgreSQL fixes.

**Symptom:** Both hosts of a URL accepted writes, and the former primary was removed from it. The views became exact, and the former primary kept its slot. Capture logged an error about that.

**Cause:** The release connected with the whole previous URL, which is refused as ambiguous.

**Fix:** Once a session has opened with the new URL, an ambiguous previous URL is split into its primaries. Each is released only if it is provably not the
new URL's server, as [for a clone](../capture/mistyped-url-drops-a-slot.md).

**Rejected:** Letting `drop` accept an ambiguous URL, as the earlier expected failure asked. It would also drop the slot of the host that stays.

**Cost and limits:** One more probe of each host after an edit. The release has one attempt, so a host that is down then keeps its slot.

**Test:** `test_writable_host_is_released_once_it_has_left_the_url`
