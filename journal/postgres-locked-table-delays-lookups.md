# A locked table delayed the lookups of other tables

A tester saw other views' lookups wait for 13 s. The developer reproduced it: behind eight lookups of a locked table, one of another table
waited 9.8 s, and did so again at each retry.

Cause: each lookup held one of the shard's four connections for the whole lock timeout of 5 s.

Fixed in part: once a table's lookup has timed out, its next ones wait 0.5 s, until one gets the lock. The other table then waited
5.3 s at first, and 0.8 s at each retry. The first timeout stays, so that a short migration fails no version.

Cost: more frequent attempts, each on a new connection, while the table is locked.
Test: `test_repeated_lookup_of_a_locked_table_has_a_short_lock_timeout`.
