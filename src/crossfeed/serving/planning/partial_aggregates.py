"""Splits an aggregate into partial ones, which scans compute, and the SQL that merges them."""

from collections.abc import Sequence

import msgspec

from crossfeed.serving.planning.plan import AggregateCall
from crossfeed.serving.scan.requests import Call

_ROW_AGGREGATES = ("arbitrary", "first", "last")
DUPLICATE_INSENSITIVE_AGGREGATES = ("any_value", "bit_and", "bit_or", "bool_and", "bool_or", "max", "min")
_MERGE_TEMPLATES = {
    **dict.fromkeys(("count", "count_star"), "coalesce(sum({}), 0)::BIGINT"),
    **{
        name: name + "({})"
        for name in (*DUPLICATE_INSENSITIVE_AGGREGATES, *_ROW_AGGREGATES, "bit_xor", "product", "sum")
    },
}
# Aggregates whose exported state has a fixed size. That of `median` or `list` holds every input value.
_STATE_AGGREGATES = {
    *("approx_count_distinct", "approx_quantile", "avg", "corr", "count_if", "countif", "covar_pop"),
    *("covar_samp", "favg", "fsum", "kahan_sum", "kurtosis", "kurtosis_pop", "mean", "regr_avgx"),
    *("regr_avgy", "regr_count", "regr_intercept", "regr_r2", "regr_slope", "regr_sxx", "regr_sxy"),
    *("regr_syy", "sem", "skewness", "stddev", "stddev_pop", "stddev_samp", "sumkahan", "var_pop"),
    *("var_samp", "variance"),
}
# `arg_max(a, b)` is merged with the help of the greatest `b` among the rows that it considered.
_EXTREMA = dict.fromkeys(("arg_max", "argmax", "max_by"), "max") | dict.fromkeys(
    ("arg_min", "argmin", "min_by"), "min"
)


def split_call(call: AggregateCall) -> tuple[str, tuple[AggregateCall, ...]] | None:
    """Return the merge template and the partial aggregates."""
    if call.is_distinct or call.order or call.exports_state:
        return None
    if call.name in _MERGE_TEMPLATES and len(call.arguments) <= 1:
        # The NULL of a partial group in which no row passes the filter would count as a row's value.
        return (
            None if call.name in _ROW_AGGREGATES and call.filter else (_MERGE_TEMPLATES[call.name], (call,))
        )
    if call.name in _EXTREMA and len(call.arguments) == 2:
        condition = Call("({0} AND {1} IS NOT NULL)", (call.filter or Call("true"), call.arguments[0]))
        return call.name + "({}, {})", (
            call,
            AggregateCall(_EXTREMA[call.name], call.arguments[1:], condition),
        )
    if call.name in _STATE_AGGREGATES:
        return "finalize(combine_aggr({}))", (msgspec.structs.replace(call, exports_state=True),)
    return None


def needs_summaries(calls: Sequence[AggregateCall]) -> bool:
    """Return whether shards can compute all of `calls`, and some only as summaries."""
    others = [call for call in calls if not call.is_summarized]
    return len(others) < len(calls) and all(
        call.name in _MERGE_TEMPLATES and split_call(call) for call in others
    )
