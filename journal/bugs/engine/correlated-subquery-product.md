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

Tests: `test_correlated_subquery_stores_no_product` in `tests/engine/joins/test_join_memory.py` has these cases. The regressions
are in `test_unmatched_row_errors.py` and `test_partial_mirrors.py` beside it.

## The latest rate

`r.valid_from <= o.created_at ORDER BY r.valid_from DESC LIMIT 1` stored each order with all earlier rates, as the input of the ranking.

Fix: that stage has a `MatchLimit`, and stores only a prefix of each domain row's matches. `engine/limited_join.py` has the argument. The later stages
and stored plans are unchanged. `EXISTS` and a single minimum or maximum had the same mistake, and have the same fix.

In one process, with 1,000 rates for each of 10 lanes (one run each):

| Orders | Plan | Load | Update of all rates | Update of one rate | Peak memory |
|---|---|---|---|---|---|
| 10,000 | Before | 9.3 s | 20 s | 0.03 s | 5,307 MiB |
| 10,000 | After | 2.0 s | 2.9 s | 0.05 s | 416 MiB |
| 100,000 | After | 13 s | 40 s | 0.04 s | 866 MiB |

On a running pipeline with 200,000 such orders, two workers loaded the view in 21 to 25 s, with under 800 MiB each. Just after one was killed, an
update of all rates took 73 s, because each order was compared with the new rates and then joined again. Skipping the first part for an empty
prefix, which the table above predates, made that 39 s.

Rejected:

- An as-of join with an ordered index. It would take less time, but covers neither further conditions nor other orders.
- A prefix for each range, with the domain on either side. After a change of the worker count, a range could hold matches without their prefix.
  So the domain drives, and the table's hot keys are not spread.

Failed: always letting the domain drive. In 2 of 124 random views, an error cell in the larger table's key then blocked although a fallible
filter excluded its row. Such a join keeps its sides, and so its product.

Cost: time is still that of all key matches. A domain row that loses its whole prefix is joined again, so deleting the two rows that rank first
for every order of a lane tests all its pairs. A table that is larger than the outer one is now copied, by its key. Fewer errors are counted.

Open, with expected failures: a sum or a count, a subquery with a join of its own, and the join that keeps its sides.

Tests: `tests/engine/joins/test_match_limits.py`.
