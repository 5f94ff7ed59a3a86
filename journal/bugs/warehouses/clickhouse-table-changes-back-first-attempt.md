# A ClickHouse table that changes back hides its change from a poll

> Superseded by [A ClickHouse table that changed back hid its change from a poll](clickhouse-table-changes-back.md).

**Found by:** the independent tester of the stores.

**How it showed:** A writer cleared a flag in one table, reloaded another, and set the flag again. 4 of 41 `fresh` versions joined the set flag with the half-loaded table. A later poll corrected each.

**Cause:** [The proof that states coexisted](clickhouse-tables-read-in-turn.md) takes equal rows in two reads to mean no change in between.

**Failed attempt:** After any change, read all MergeTree and `Memory` tables again in one combined query, which narrows the interval to milliseconds. The test below then passed.
But with 20 tables of 100,000 rows, a poll after one insert took 25.6 s instead of 0.7 s, in one run each on a busy machine. And a busy Log table held the views that join it
with a constant table, which `test_states_that_may_not_have_coexisted_are_an_error_of_only_their_pair` showed. The change was undone.

**Not tried:** Comparing the parts' highest block numbers around the reads. It could detect inserts into MergeTree tables. An earlier check of `system.tables` missed mutations and lightweight updates.

**Workaround:** With a version column among the captured ones, none of 35 versions was wrong.

**Expected failure:** `test_poll_has_states_that_coexisted_although_a_table_changes_back`
