# A choice among `char(n)` values had one length

Found by the independent engine tester: `LIKE '%c'` over a union of `char(3)` and `char(5)` lost `abc`.

Cause: values are stored without padding, and a pattern added that of the last branch's length. A test against
PostgreSQL showed more: a literal was padded too, so `coalesce(code, 'c') LIKE 'c'` was false, and the type of a
choice among `char`, `varchar` and `text` is that of its first operand (from `ELSE` on), which was ignored.

Fix: such a choice or union has a type whose values carry their own padding (`source_types/padding.py`). Patterns
see it, and every other operator and the view's output strip it. Cost: one `rtrim` for each use.

Stored plans: `ViewDefinition.planner_version` is 0 for those of earlier releases, and `cluster/outdated_plans.py`
names the kinds that are rebuilt from their mirrors. Comparing with a new plan was rejected, since plans depend on
row estimates, so unaffected views would be rebuilt too. `is_outdated` was rejected, since it freezes a view whose
source is unreachable at the first start.

Tests: `test_each_char_value_keeps_its_own_padding`, `tests/system/rebuild/test_outdated_plans.py`.
