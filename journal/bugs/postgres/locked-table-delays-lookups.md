# A locked table delayed the lookups of other tables

A tester saw other views' lookups wait for 13 s. The developer reproduced it: behind eight lookups of a locked table, one of another table
waited 9.8 s, and did so again at each retry.

Cause: each lookup held one of the shard's four connections for the whole lock timeout of 5 s.

Failed attempt: once a table's lookup had timed out, its next ones waited 0.5 s, until one got the lock. The other table then waited
5.3 s at first, and 0.8 s at each retry. But the independent tester of that fix locked a table in consecutive transactions of 4.5 s. The lookup always left
the lock's queue too early, and the lag reached 34 to 61 s instead of 11.5 s. That is worse than the old bug, so the change was undone.

Fix: one table gets at most three of the four connections, and seven of capture's eight lookup threads. Its lookups stay in the lock's queue as before.

Cost: that much less concurrency for a single table. Two locked tables still take every connection. A connection for each table would end that,
but also the manual's bound of four.

Tests: `test_lookup_after_a_lock_timeout_still_waits_for_a_short_lock`, `test_lookups_of_a_locked_table_leave_a_connection_for_other_tables` and
`test_lookup_service.py`. Expected failure: `test_lookups_of_two_blocked_tables_leave_a_connection_for_other_tables`.
