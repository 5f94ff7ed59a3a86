# A correlated subquery stored a product

Found by the independent tester of views: `EXISTS (... WHERE r.carrier_id = o.carrier_id AND o.amount > 0)` over 100,000 orders and
10,000 rates exhausted a worker's memory.

Cause: any correlated condition but an equality joined the subquery to the distinct outer values, and that join was stored.

Fix (`planner/clauses/subqueries.py`): a condition on the outer row alone makes the outer key NULL, which matches no group. One that
parses text still takes the old path, since the equality may be what protects it.

Open: `r.valid_from <= o.created_at ORDER BY r.valid_from DESC LIMIT 1` stores each order with all earlier rates, as the input of the
ranking. Avoiding that takes an as-of join with an ordered index, which is a new operator, and was not attempted.

Test: `test_correlated_subquery_stores_no_product` in `tests/engine/test_join_memory.py`, where the open case is expected to fail.
