"""The candidates for the first groups by a quantile, if the groups are too large for `scan.candidates`.

A quantile reaches a threshold only if enough of the group's values do. So two counts for each group decide,
instead of all its values. The first candidates are the groups with the best averages.
"""

from collections.abc import Callable, Sequence
from contextlib import suppress
from typing import Literal

import numpy as np
import pyarrow as pa
from msgspec.structs import replace

from crossfeed.serving.planning.group_ranking import number_groups, rank_groups
from crossfeed.serving.planning.plan import AggregateCall, ScanRequest, TopGroups
from crossfeed.serving.scan.group_hashes import compute_hashes
from crossfeed.serving.scan.kernel_aggregates import parse_quantile
from crossfeed.serving.scan.operands import UnsupportedError
from crossfeed.serving.scan_requests import Call
from crossfeed.serving.store.words import Words

GroupReader = Callable[[ScanRequest], Sequence[pa.Array] | None]
"""Returns the columns of a request's result, unless they are too large or it is declined."""


def find_quantile(request: ScanRequest) -> tuple[AggregateCall, float] | None:
    """Return the `percentile_cont` by which `request.top` sorts first, and its fraction."""
    assert request.top
    if (call := request.get_aggregate(request.top.order[0].index)) and call.name == "quantile_cont":
        with suppress(UnsupportedError):
            return call, float(parse_quantile(call).fraction)
    return None


def guess_groups(request: ScanRequest, count: int, read_groups: GroupReader) -> Words | None:
    """Return the hashes of about `count` groups."""
    quantile = find_quantile(request)
    assert request.top and quantile
    (call, _), key_count = quantile, len(request.values)
    order = replace(request.top.order[0], index=key_count, count_index=key_count + 1, has_nulls_first=False)
    averages = _replace_calls(
        request, *(AggregateCall(name, call.arguments[:1], call.filter) for name in ("sum", "count"))
    )
    if not (columns := read_groups(averages)):
        return None
    if not (ranking := rank_groups(replace(averages, top=TopGroups((order,), count)), columns)):
        return None
    return compute_hashes([key.filter(ranking.is_kept) for key in columns[:key_count]])


def list_groups(request: ScanRequest, threshold: float, read_groups: GroupReader) -> Words | None:
    """Return the hashes of all groups whose quantile may reach `threshold`."""
    quantile = find_quantile(request)
    assert request.top and quantile
    (call, fraction), order, key_count = quantile, request.top.order[0], len(request.values)
    bound = Call(f"CAST('{threshold!r}' AS DOUBLE)", sql_type="DOUBLE", texts=(repr(threshold),))
    operands = (call.arguments[0], bound) if order.is_descending else (bound, call.arguments[0])
    is_reached = Call("({0} >= {1})", operands, ">=", sql_type="BOOLEAN")
    if call.filter:
        is_reached = Call("({0} AND {1})", (call.filter, is_reached), "AND", sql_type="BOOLEAN")
    calls = (
        AggregateCall("count", call.arguments[:1], call.filter),
        AggregateCall("count_star", (), is_reached),
    )
    if not (columns := read_groups(_replace_calls(request, *calls))):
        return None
    groups, group_count = number_groups(columns[:key_count])
    counts, reached_counts = (
        np.bincount(groups, item.to_numpy(), group_count) for item in columns[key_count:]
    )
    # The quantile lies between two adjacent values. The better one, and all beyond it, must reach it.
    min_counts = np.maximum((counts - 1) * (1 - fraction if order.is_descending else fraction), 1)
    is_candidate = (reached_counts >= min_counts) | ((counts == 0) & order.has_nulls_first)
    return compute_hashes([key.filter(is_candidate[groups]) for key in columns[:key_count]])


def _replace_calls(request: ScanRequest, *calls: AggregateCall) -> ScanRequest:
    kind: Literal["groups", "partial groups"] = "groups" if request.kind == "groups" else "partial groups"
    return ScanRequest(request.view_name, request.conditions, request.values, kind, calls)
