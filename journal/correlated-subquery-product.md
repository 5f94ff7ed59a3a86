# A correlated subquery stored a product

Found by the independent tester of views: `EXISTS (... WHERE r.carrier_id = o.carrier_id AND o.amount > 0)` over 100,000 orders and
10,000 rates exhausted a worker's memory.

Cause: any correlated condition but an equality joined the subquery to the distinct outer values, and that join was stored.

Fix (`planner/clauses/subqueries.py`): a condition on the outer row alone makes the outer key NULL, which matches no group. One that
parses text still takes the old path, since the equality may be what protects it.

Open: `r.valid_from <= o.created_at ORDER BY r.valid_from DESC LIMIT 1` stores each order with all earlier rates, as the input of the
ranking. Avoiding that takes an as-of join with an ordered index, which is a new operator, and was not attempted.

Test: `test_correlated_subquery_stores_no_product` in `tests/engine/test_join_memory.py`, where the open case is expected to fail.

## Two regressions

The independent tester of this fix showed that the join to the outer values had two more effects. It gave the select list and the order
the outer column, so `sum(i.price * o.rate) ... AND o.rate > 0` was now refused, also at an upgrade. And it dropped rows with no match
before their errors could block the view.

The guard now applies only to `EXISTS` and to aggregates of the subquery's own columns, and only if neither it nor a key can fail. Those
defer all other errors to the outer row. Every other subquery is planned as in the last release, and can store the product again.

Test: `tests/engine/test_unmatched_row_errors.py`. The products that came back are expected failures of the test above.
