# `->` with a wildcard path was refused

Found by the independent tester of views and queries: `document -> '$.items[*].price'` gave a binder error at the start.

Cause: the rewrite that keeps the digits of numbers passed the `->` expression to `list_transform`, which took it for a lambda.

Fix: it is wrapped in `coalesce`. Cost: none.

Test: the cases with `[*]` in `tests/engine/test_json_conversions.py`.
