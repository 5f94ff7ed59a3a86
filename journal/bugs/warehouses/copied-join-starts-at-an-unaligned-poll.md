# A copied ClickHouse join started at an unaligned poll

**Problem:** Two views each read one ClickHouse table. A poll could not prove that the tables' states had coexisted, which is an error of
their pair and holds neither view. A join that was added then copied both mirrors at that poll, and published them as its first version once
a later poll had ended the error. It joined 17 with 19, from tables that were always equal. An experiment with a proxy that rewrote both tables between requests showed it.

**Cause:** `_read_log` never stops before the end of an error, but a copied build gets its first cursor from its donors, not from `_read_log`.

| Option | Result |
|---|---|
| Delay the copy until the donors are at an aligned poll | Not built. Only the end of the last error is stored, and the donors need not stop at an aligned poll |
| `Scheduler.is_exact` also requires the cursor to have reached the end of the last error | Chosen. Every first version passes through it, whatever supplied the rows |

**Cost:** No query. Such a build runs one more step before it is published.

**Test:** `test_copy_of_a_position_with_a_table_error_is_exact_only_after_the_correction`
