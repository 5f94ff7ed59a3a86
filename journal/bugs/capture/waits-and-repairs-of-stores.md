# LIMIT-11 and LIMIT-12 in MongoDB, Valkey and Delta Lake (open)

The author of the list of promises found these in the manual. Each is the price of a proof, and gives no wrong row.

| Limit | Why it stays | Expected failure |
|---|---|---|
| A two-phase commit in another database holds a MongoDB source | The barrier lists transactions by session, and a coordinator's entry does not say what it wrote. Skipping one by a guess would split a transaction | `test_two_phase_commit_in_another_database_delays_nothing` |
| Valkey keys that always need another read hold the other tables | A checkpoint stores every copy at one offset. An error for one table would need the unknown keys and unfinished scans to be stored too | `test_keys_that_always_need_another_read_hold_only_their_table` |
| A MongoDB restart with no captured change is repaired | A restored backup has the same collections and a new process too, and capture may not write a marker or read the oplog's no-ops | `test_restart_without_a_captured_change_needs_no_repair` |
| Repairs of Valkey and Delta Lake read everything | Files compute no checksums. Valkey could by a script, which is speed work | `test_repair_reads_less_than_half_of_the_first_load` |
