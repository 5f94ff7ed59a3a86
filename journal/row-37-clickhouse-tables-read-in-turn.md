# ROW-37: a ClickHouse poll joined states that never coexisted

The author of the list of promises found it in the manual. A write to a parent and then to its child, between the reads of
the two tables, gave a version with only the child.

A poll now reads the tables in a cycle until every other table is unchanged after the last change. Cost: up to one more scan
of each table after a change.

Open: tables that change during each of four passes. ClickHouse has no snapshot across tables outside its experimental
transactions, and one query takes its tables' snapshots in turn too. Cycling without a bound would stop every view of a source
with two busy tables, also those that read only one, so the poll then ends with its last reads.
An error for only the tables that kept changing fails the same way: under steady inserts no view of them would ever get a version.

Test: `test_poll_has_table_states_that_coexisted`, whose last case is an expected failure.

The tester of the connector fixes found that two busy tables made every poll store the whole index (200 MB in 50 s for a million rows each), because a
table's second change in a poll forced a snapshot. The steps are now combined into one update. Test: `test_tables_that_change_in_every_pass_store_only_an_update`.
