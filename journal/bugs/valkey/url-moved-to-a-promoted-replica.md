# After a Valkey promotion behind one host name, capture stays on the former primary, and the view is `fresh`

Found by the independent tester of histories.

- **Trigger.** An operator or another program promotes the replica with `REPLICAOF NO ONE`, and moves the URL's name to it. The former primary keeps running, and established connections stay on it, as
  with DNS or a Kubernetes service. `replica_timeout_seconds = 30` is set, as valkey.md asks for such promotions.
- **Effect.** No write to the new primary is served. The view waits 30 s for the "late" replica, bypasses it, and is then `fresh` with a lag of 0.1 to 0.5 s. `wait_for` returns. After 91 s, the end of the test, the view had 1 of 10 rows.
  By the code, it lasts until the connection closes. Without that setting there is no wait, so the view should be `fresh` throughout (not run).
- **Figures.** 2 of 2. The control, which closes the old connections, served all 10 rows.
- **Promise.** B4, F4 and Q5, and repair.md: "The URL defines the source". It is not G6, in which the URL itself keeps leading to the former primary. It has the effect of DATA-8, in another connector and with another cause.
- **Cause (read).** Without Sentinel, `SingleServer.fetch_head` in `sources/valkey/server_group.py` uses only its established connection. Nothing connects to the URL again and compares the replication ID, as the PostgreSQL connector
  does every 5 s and the MySQL one every 10 s. The gate also treats the promoted replica as late, although it would answer `role:master`.

**Fix.** Capture opens a new connection to the URL every 5 s, and compares the replication ID. While a replica is missing, it does so at each probe of the head, before `wait_for` may rely on that.

**Cost.** One connection and about five commands each time. If the URL moves to a server that never was a replica, `wait_for` can use the former one for up to 5 s.
**Test.** `test_url_that_leads_to_another_server_ends_the_session`.
