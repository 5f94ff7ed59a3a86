# On a full volume, a stopped view was `lagging` without a message

**Found by:** the independent tester of the serving fixes. The second release does the same.

**Cause:** A write of an owned record is retried until the metadata store accepts it. If capture's record met the full disk before a segment did, capture only
waited, and no role had an error to report.

**Fix:** The coordinator renews its lease twice a second, so it knows when the store takes no writes. After 5 s it reports that error for every view, over its
connections to the gateways. An outage of etcd shows in the same way.

`crossfeed status` reads a status that the coordinator must store, so it said only that none was active. Without a new status, it now writes and deletes a key in
the metadata file, and shows the error. The first version wrote the last status again, and so did nothing if none had been stored yet. Asking the status
page was rejected: after a stop, its port may be another program's. `--watch` of a stopped pipeline also polled without a delay, and now waits 1 s.

**Limits:** The command does not try a write to etcd.

**Tests:** `test_view_is_stale_with_the_cause_until_writes_succeed`, `test_status_command_shows_the_cause`
