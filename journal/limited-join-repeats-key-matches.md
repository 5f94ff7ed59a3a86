# One update of a rate tested all pairs of its key

Found by the independent tester of the limited join, as a regression of the fix in `correlated-subquery-product.md`. With a validity period,
each of 300,000 orders had one result among 8,001 rates. An update of that rate took 205 s instead of 2.4 s.

Cause: the lineage did not record whether a prefix had all results. So every prefix that became shorter than the limit was joined again.

Fix: the lineage has a column that marks truncated prefixes, and only those are joined again. A prefix is truncated once its results exceed
the limit by more than 15, and then to the limit and one spare. So overlapping periods cost what they did without a limit.

Rejected: always refilling a prefix, so that a short one is complete. It needs no column, but every loss of the spare would join the row again.

Cost: up to 14 more stored tuples for an outer row. A row with more results than that still tests all its key matches when it loses its prefix.
`test_stored_row_count_is_linear` has 500 rows instead of 100, with the same bound for each row, as many of the 100 had too few results to be truncated.

Test: `test_outer_row_with_few_results_is_not_joined_again` in `tests/engine/test_match_limits.py`.
