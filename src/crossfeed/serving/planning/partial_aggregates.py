"""Splits an aggregate into partial ones, which scans compute, and the SQL that merges them."""

from collections.abc import Sequence

import msgspec

from crossfeed.serving.planning.plan import AggregateCall
from crossfeed.serving.scan_requests import Call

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
VARIANCE_FORMS = {
    **{"variance": (1, False), "var_samp": (1, False), "var_pop": (0, False)},
    **{"stddev": (1, True), "stddev_samp": (1, True), "stddev_pop": (0, True)},
}
"""What to subtract from the count, and whether to take the root."""
# The fields are a part's sum, its count and its variance. The second term is the spread between the parts.
_MEAN_TEMPLATE = "sum({0}) / sum({1})"
_SPREAD_TEMPLATE = (
    "(sum({1} * {2}) + invoke(lambda parts, mean: list_sum(list_transform(parts, lambda part: "
    f"part[2] * pow(part[1] / part[2] - mean, 2))), list([{{0}}, {{1}}]), {_MEAN_TEMPLATE}))"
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


def split_typed_call(call: AggregateCall) -> tuple[str, tuple[AggregateCall, ...]] | None:
    """Like `split_call`. In a typed plan, only floats have these calls, and the kernel has their parts."""
    if call.is_distinct or call.order or call.name not in ("avg", *VARIANCE_FORMS):
        return split_call(call)
    parts = tuple(msgspec.structs.replace(call, name=name) for name in ("sum", "count", "var_pop"))
    if call.name == "avg":
        return f"({_MEAN_TEMPLATE})", parts[:2]
    correction, is_root = VARIANCE_FORMS[call.name]
    variance = f"({_SPREAD_TEMPLATE} / nullif(greatest(sum({{1}}) - {correction}, 0), 0))"
    return f"sqrt({variance})" if is_root else variance, parts


def needs_summaries(calls: Sequence[AggregateCall], is_typed: bool = False) -> bool:
    """Return whether shards can compute all of `calls`, and some only as summaries."""
    splits = [
        (split_typed_call if is_typed else split_call)(call) for call in calls if not call.is_summarized
    ]
    return len(splits) < len(calls) and all(
        split
        and all(part.name in (*_MERGE_TEMPLATES, "var_pop") and not part.exports_state for part in split[1])
        for split in splits
    )
