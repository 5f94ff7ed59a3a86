# A switchover made wait_for return early, and its reversal lost commits

Both were found by the independent tester of histories.

**Lost commits.** A primary without `log_slave_updates`, which is MariaDB's default, was a replica for a while and was promoted again. The view had a count and a sum of (101, 101), and both servers had (141, 181).
Capture refused such a server only while it saw it replicate, and its log has no trace of that time. The token now has the GTIDs that the server has applied as a replica. On a server that does not log
them, a change is a gap in every table. It costs one query for each batch there. Comparing the captured set with `gtid_executed` was the other option, but MariaDB has no such set, and tags make MySQL's incomplete.
MySQL with neither GTIDs nor `log_replica_updates`, which is on by default, still leaves no trace.

**`wait_for`.** After a planned switchover, open connections stayed with the read-only former primary for up to 10 s, and its head lacked the caller's commit. A head now comes with `read_only`. If a primary has it, a new
connection must lead to the same server. A new connection for every head would also cover a former primary that stays writable, but costs about 14 requests a second instead of 2.

Test: `test_switchover_and_its_reversal_are_noticed_without_log_slave_updates` in `tests/sources/mysql/test_failover.py`.
