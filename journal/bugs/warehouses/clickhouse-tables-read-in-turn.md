# ROW-37: a ClickHouse poll joined states that never coexisted

The author of the list of promises found it in the manual. A write to a parent and then to its child, between the reads of
the two tables, gave a version with only the child.

A poll reads the tables in a cycle until every other table is unchanged after the last change. Under continuous writes that never ends, and the first
fix then published its last reads.

The server takes snapshots while it analyzes a query, before any scan. So from the third pass, one query has each changing table's digest and then its diff, and
only writes during that analysis matter. After five passes, each unproven pair of tables gets an error that holds only the views which read both.
With two tables of 100,000 rows and 12 to 33 inserts a second, on an overloaded machine, 35 of 36 polls were proven, one was held, and none was wrong.

| Other option | Why not |
|---|---|
| Compare `total_rows`, `total_bytes` and the mutation count of `system.tables` around the snapshots, and fail before any scan | Built first. It missed a finished mutation and a lightweight `UPDATE` |
| Cycle without a bound, or give each busy table an error | It stops the views that read only one of them |
| Transactions | They are experimental, and need Keeper and a server setting |

The same load showed that a busy `Memory` table ended the session, because the two scans of its diff have separate snapshots. That is now an error of that table, until a read succeeds.

Cost: up to five passes of three scans for a busy table. A view of two tables that are never quiet for some milliseconds is `stale`.
That is the expected failure `test_tables_whose_writes_never_pause_hold_no_view`.

Tests: `test_poll_has_table_states_that_coexisted`, `test_combined_diff_detects_writes_between_its_snapshots`,
`test_states_that_may_not_have_coexisted_are_an_error_of_only_their_pair`, `test_error_of_a_table_pair_holds_only_a_view_that_reads_both`,
`test_write_between_the_scans_of_a_memory_table_is_an_error_of_only_that_table`.

The tester of the connector fixes found that two busy tables made every poll store the whole index (200 MB in 50 s for a million rows each), because a
table's second change in a poll forced a snapshot. The steps are now combined into one update. Test: `test_tables_that_change_in_every_pass_store_only_an_update`.
