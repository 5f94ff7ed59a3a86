# One update of a rate tested all pairs of its key

Found by the independent tester of the limited join, as a regression of the fix in [correlated-subquery-product.md](correlated-subquery-product.md). With a validity period,
each of 300,000 orders had one result among 8,001 rates. An update of that rate took 205 s instead of 2.4 s.

Cause: the lineage did not record whether a prefix had all results. So every prefix that became shorter than the limit was joined again.

Fix: the lineage has a column that marks truncated prefixes, and only those are joined again. A prefix is truncated once its results exceed
the limit by more than 15, and then to the limit and one spare. So overlapping periods cost what they did without a limit.

Rejected: always refilling a prefix, so that a short one is complete. It needs no column, but every loss of the spare would join the row again.

Cost: up to 14 more stored tuples for an outer row. A row with more results than that still tests all its key matches when it loses its prefix.
`test_stored_row_count_is_linear` has 500 rows instead of 100, with the same bound for each row, as many of the 100 had too few results to be truncated.

Test: `test_outer_row_with_few_results_is_not_joined_again` in `tests/engine/joins/test_match_limits.py`. Its case with 19 results is expected to fail.

## Two suspicions of an independent tester

- A limited join ignores `max_join_growth`. That has no effect: its left input is an aggregate, so `split_backfill_step` sets no limit for the plan.
  `test_join_of_groups_or_ranked_rows_has_a_growth_limit` is the expected failure for that.
- An error in the condition of its `EXISTS` does not name the failing row. That is so. The outer side is a group of distinct values, and the other is a copy
  without its primary key. Adding the keys would change stored plans and store a result for each outer row. The expected failure is
  `test_error_in_a_derived_row_names_the_table_and_the_key`.
