# A join on `tenant_id` alone ran first, and stored a product

Found by the independent tester of views: `items JOIN orders ON (tenant_id, number) JOIN customers ON (i.tenant_id, o.customer_id)`
with a filter on the customers exhausted a worker's memory. The plan joined items to customers first, by the tenant alone.

Cause: a replicated join with a filter ranks before one that needs a new stage, even if it is many-to-many.

Fix (`planner/rules/order_joins.py`): a many-to-many join on a cycle of equalities waits if that gives it a primary key, or if an
earlier join on a cycle has more keys. Plans without such a cycle are unchanged, and so are stored plans.

Rejected: using the written order for every such cycle, which would spoil plans of comma joins that are good today.

Test: `test_join_on_part_of_a_key_waits_for_the_table_with_the_rest` in `tests/engine/joins/test_join_memory.py`.

## Regression: a selective join waited for a product

The independent tester of this fix joined payments to orders by `id`, where the primary key is `(id, day)`. That join waited for one
to daily rates by currency alone, which stored 500 million rows. Gaining a primary key says nothing about the other join.

A join now waits only for one that is on a primary key, or that has all its keys and more. If neither holds, the order is that of the
last release. Telling such joins apart takes counts of distinct values, which the planner lacks, so one case above is expected to fail.

Test: `test_join_on_part_of_a_key_does_not_wait_for_a_product`.

## Waiting if the key is in both primary keys: tried and not kept

In the open case, `tenant` is a part of both tables' primary keys, which is not so for the payments above. The attempt let such a join wait for any
other on its cycle. These are the rows of the largest stage, for one SQL text, the same estimates and 100 rows in each table:

| Data | Present order | With the attempt |
|---|---|---|
| One tenant, distinct order numbers | 10,000 | 100 |
| 100 tenants, each with the order number 1 | 100 | 10,000 |

Both are ordinary data, and the planner's input is the same for both. So no rule can choose without counts of distinct values.
