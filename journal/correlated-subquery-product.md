# A correlated subquery stores a product

Found by the independent tester of views: `EXISTS (... WHERE r.carrier_id = o.carrier_id AND o.amount > 0)` over 100,000 orders and
10,000 rates exhausted a worker's memory.

Cause: any correlated condition but an equality joins the subquery to the distinct outer values, and that join is stored.

Tried and undone: a condition on the outer row alone made the outer key NULL, which matches no group. The independent tester of that
fix showed that released views depend on the join in three ways:

- It gives the select list and the order the outer column. `sum(i.price * o.rate) ... AND o.rate > 0` was refused, also at an upgrade.
- It drops rows with no match before their errors can block the view.
- It lets the subquery's table be looked up. Without it, an upgrade read and mirrored the whole table.

Limiting the fix to `EXISTS` and plain aggregates solved the first two, but not the third.

Fix (`decorrelate_block` in `planner/clauses/subqueries.py`): the join stays, but the distinct outer values have the condition's result
instead of its columns. So each key occurs at most twice, and all three uses of the join remain. A row for which the condition fails keeps its
columns, and fails again after the join. A column that another part of the subquery reads is kept too.

451 random subqueries with errors had the same rows, blocking, refusals and semijoins before and after.

Cost: the condition is evaluated several times for each outer row. Stored plans are unchanged.

Open: `r.valid_from <= o.created_at ORDER BY r.valid_from DESC LIMIT 1` also stores each order with all earlier rates, as the input of the
ranking. Avoiding that takes an as-of join with an ordered index, which is a new operator, and was not attempted.

Tests: `test_correlated_subquery_stores_no_product` in `tests/engine/test_join_memory.py` has these cases, and the last is expected to fail. The regressions
are in `test_unmatched_row_errors.py` and `test_partial_mirrors.py` beside it.
