"""Lowers variances, covariances and correlations to exact sums, so that a change costs the same in any group.

    n² covar_pop(x, y) = n Σxy - Σx Σy

Floating point would lose the result's digits in that difference. Here the products and the sums are exact
decimal text, of the shortest digits that identify each argument as a `DOUBLE`.
"""

from collections.abc import Callable, Sequence

from crossfeed.planner.clauses.aggregate_calls import AggregateCall, guard_value
from crossfeed.planner.clauses.state import Bound, QueryState

# `$1` is n, `$2` is n times the covariance, and `$3` and `$4` are n times the variances.
_POPULATION, _SAMPLE = "$2 / $1", "$2 / ($1 - 1)"
MOMENT_FUNCTIONS = {
    "var_pop": (1, _POPULATION),
    "var_samp": (2, _SAMPLE),
    "stddev_pop": (1, f"sqrt({_POPULATION})"),
    "stddev_samp": (2, f"sqrt({_SAMPLE})"),
    "covar_pop": (1, _POPULATION),
    "covar_samp": (2, _SAMPLE),
    "corr": (
        1,
        "CASE WHEN $3 = 0 OR $4 = 0 THEN 'NaN' ELSE least(greatest($2 / sqrt($3) / sqrt($4), -1), 1) END",
    ),
}
"""The fewest rows for which each function has a result, and its SQL."""


def lower_moments(
    state: QueryState,
    call: AggregateCall,
    add_exact_sum: Callable[[Bound], Bound],
    add_count: Callable[[Sequence[Bound]], Bound],
) -> Bound:
    """The result is NaN if an argument is not finite."""
    state.rewriter.has_order_dependence = True
    values = [state.bind_template("CAST($1 AS DOUBLE)", item) for item in call.arguments]
    pair = values[0], values[-1]
    row_count = add_count([state.bind_template("CASE WHEN $2 IS NOT NULL THEN $1 END", *pair)])
    is_finite = state.bind_template("isfinite($1) AND isfinite($2)", *pair)
    finite = [guard_value(state, is_finite, item) for item in pair]
    count = add_count(finite[:1])
    x, y = (state.bind_template("numeric_input(CAST($1 AS VARCHAR))", item) for item in finite)

    def compute_moment(first: Bound, second: Bound) -> Bound:
        product = state.bind_template("numeric_multiply($1, $2)", first, second)
        difference = "numeric_subtract(numeric_multiply(CAST($1 AS VARCHAR), $2), numeric_multiply($3, $4))"
        sums = map(add_exact_sum, (product, first, second))
        # n² times the covariance can exceed a DOUBLE where DuckDB's state, which is n times it, does not.
        quotient = f"numeric_divide({difference}, CAST(greatest($1, 1) AS VARCHAR))"
        return state.bind_template(f"CAST({quotient} AS DOUBLE)", count, *sums)

    moments = [compute_moment(x, y)]
    moments += [compute_moment(x, x), compute_moment(y, y)] if call.name == "corr" else []
    minimum_count, sql = MOMENT_FUNCTIONS[call.name]
    all_rows = f"${len(moments) + 2}"
    cases = f"WHEN {all_rows} < {minimum_count} THEN NULL WHEN $1 < {all_rows} THEN 'NaN'"
    return state.bind_template(f"CASE {cases} ELSE {sql} END", count, *moments, row_count)
