# On a full volume, a stopped view was `lagging` without a message

**Found by:** the independent tester of the serving fixes. The second release does the same.

**Cause:** A write of an owned record is retried until the metadata store accepts it. If capture's record met the full disk before a segment did, capture only
waited, and no role had an error to report.

**Fix:** The coordinator renews its lease twice a second, so it knows when the store takes no writes. After 5 s it reports that error for every view, over its
connections to the gateways. An outage of etcd shows in the same way.

**Limits:** `crossfeed status` reads a status that the coordinator must store, so it says that none is active. `crossfeed.views`, the warnings of queries and the
status page have the cause.

**Test:** `test_view_is_stale_with_the_cause_until_writes_succeed`
