# DATA-3: `FILTER` was ignored for a constant argument

**Found by** the independent tester of views, on release 0.4.0.

**How it showed.** `any_value('late') FILTER (WHERE days_late > 0)` flagged a customer without a late order. Quantiles, `mad`, variances and covariances did the same,
also as windows, for a subquery's constant column, and for the clock.

**Cause.** These aggregates get their `FILTER` as `CASE WHEN condition THEN argument END`. `bind_call` left every constant alone, because a fraction or a separator must stay constant.

**Fix.** The first argument is always guarded. It is never such a parameter, and each of these aggregates skips a row in which it is NULL. Passing the condition to each
lowering instead would have repeated the rule in three places, and was not built.

**Upgrade.** The condition is missing from a wrong plan, so the plan cannot show the fault. A view whose SQL has `FILTER` and one of those function names is rebuilt
from its mirrors. That includes some views with no constant argument.

**Tests:** `tests/engine/operators/test_filtered_constants.py`, `tests/stored_formats/test_damaged_types.py`
