"""Finds the first groups of a request's `top` in its result, whose groups may be partial."""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from crossfeed.columnar.arrays import Indexes, Mask, get_validity, is_variable_width
from crossfeed.columnar.hashing import assign_group_ids_by_hash
from crossfeed.serving.planning.array_functions import InexactError, convert_to_floats, require
from crossfeed.serving.planning.plan import GroupOrder, ScanRequest, Threshold
from crossfeed.serving.store.words import MAX_WORD, NULL_WORD, encode_words

_RELATIVE_ERROR = 1e-6  # It covers the rounding of a sum to a `real`.
_MAX_MAGNITUDE = 1e200


class Ranking(NamedTuple):
    """`is_kept` marks all rows of the first groups, and perhaps those of others.

    Enough groups are at least as good as `threshold`. It is None if there are too few groups.
    """

    is_kept: Mask
    threshold: Threshold | None


class _SortKeys(NamedTuple):
    """Bounds on each group's value, of which a greater one is better. They are words if they are exact."""

    low: np.ndarray
    high: np.ndarray
    strings: pa.Array | None = None


def list_ranked_columns(request: ScanRequest) -> set[int]:
    """Return the indexes of the columns that `rank_groups` reads."""
    assert request.top
    first = request.top.order[0]
    return {*range(len(request.values)), first.index, first.count_index or 0}


def rank_groups(request: ScanRequest, columns: Sequence[pa.Array]) -> Ranking | None:
    """Return None if a sort key has values that cannot be compared here."""
    assert request.top
    row_count, remaining_count = len(columns[0]), request.top.row_count
    groups, group_count = np.arange(row_count), row_count
    if request.kind != "groups":
        groups, group_count = number_groups(columns[: len(request.values)])
    if group_count < remaining_count:
        return Ranking(np.ones(row_count, np.bool_), None)
    is_kept, tied = np.zeros(group_count, np.bool_), np.arange(group_count)
    (rows := np.empty(group_count, np.int64))[groups] = np.arange(row_count)
    threshold: list[int | float | bytes | None] = []
    for item in request.top.order:
        try:
            if item.index < len(request.values):
                keys = _convert_values(columns[item.index].take(rows[tied]), item)
            else:
                keys = _merge_values(request, columns, item, groups, group_count)
        except InexactError:
            break
        last_key = np.partition(keys.low, -remaining_count)[-remaining_count]
        threshold.append(_restore_value(last_key, keys, item))
        if keys.low.dtype != np.int64:
            tied = tied[keys.high >= last_key]
            break
        is_kept[leading := tied[keys.low > last_key]] = True
        tied, remaining_count = tied[keys.low == last_key], remaining_count - len(leading)
    is_kept[tied] = True
    return Ranking(is_kept[groups], tuple(threshold)) if threshold else None


def number_groups(keys: Sequence[pa.Array]) -> tuple[Indexes, int]:
    """Like `assign_group_ids_by_hash`. Keys with few combinations index an array, which misses no cache."""
    numbers, domain_size = np.zeros(len(keys[0]), np.int64), 1
    for key in keys:
        key = pc.dictionary_encode(key).indices if is_variable_width(key.type) else key
        if (
            pa.types.is_floating(key.type)
            or (words := encode_words(key)) is None
            or key.null_count == len(key)
        ):
            return assign_group_ids_by_hash(keys)
        first = int(words.min(where=words != NULL_WORD, initial=MAX_WORD)) - 1  # This stands for NULL.
        if (domain_size := domain_size * (size := int(words.max()) + 1 - first)) > 4 * len(key):
            return assign_group_ids_by_hash(keys)
        numbers *= size
        numbers += np.maximum(words, first) - first
    (is_present := np.zeros(domain_size, np.bool_))[numbers] = True
    counts = np.cumsum(is_present, dtype=np.int32)
    return np.subtract(counts[numbers], 1, out=numbers), int(counts[-1])


def _merge_values(
    request: ScanRequest, columns: Sequence[pa.Array], order: GroupOrder, groups: Indexes, group_count: int
) -> _SortKeys:
    def add_by_group(terms: np.ndarray) -> np.ndarray:
        return np.bincount(groups, terms, group_count)

    call, values = request.get_aggregate(order.index), columns[order.index]
    assert call
    if call.name in ("count", "count_star", "sum") and not request.counts_key(call):
        terms = _read_floats(values)
        is_null = add_by_group(get_validity(values)) == 0 if values.null_count else np.False_
        if call.is_distinct:  # Each part has the whole group's count.
            (totals := np.empty(group_count))[groups] = terms
            return _bound_floats(totals, totals, is_null, order)
        divisors = 1 if order.count_index is None else add_by_group(_read_floats(columns[order.count_index]))
        divisors = np.maximum(divisors, 1)
        totals = add_by_group(terms) / divisors
        magnitudes = totals if terms.min() >= 0 else add_by_group(abs(terms)) / divisors
        return _bound_floats(totals, magnitudes, is_null, order)
    if request.kind != "groups":  # Only an extremum differs between the parts. It ignores NULLs.
        parts = _convert_values(values, GroupOrder(order.index, call.name != "min", False))
        np.maximum.at(best := np.full(group_count, parts.low.min()), groups, parts.low)
        is_best = parts.low == best[groups]
        (rows := np.empty(group_count, np.int64))[groups[is_best]] = np.flatnonzero(is_best)
        values = values.take(rows)
    return _convert_values(values, order)


def _convert_values(values: pa.Array, order: GroupOrder) -> _SortKeys:
    if pa.types.is_floating(values.type):
        floats = _read_floats(values)
        return _bound_floats(floats, abs(floats), ~get_validity(values), order)
    strings = None
    if is_variable_width(values.type):
        strings = pc.unique(values.drop_null()).sort()
        values = pc.index_in(values, strings, skip_nulls=True)
    if (words := encode_words(values)) is None or (abs(words) == MAX_WORD).any():
        raise InexactError
    keys = words if order.is_descending else -words  # This leaves `NULL_WORD` as it is.
    keys = np.where(keys == NULL_WORD, MAX_WORD, keys) if order.has_nulls_first else keys
    return _SortKeys(keys, keys, strings)


def _bound_floats(
    values: np.ndarray, magnitudes: np.ndarray, is_null: Mask | np.bool_, order: GroupOrder
) -> _SortKeys:
    keys = np.where(is_null, np.inf if order.has_nulls_first else -np.inf, values * _get_sign(order))
    return _SortKeys(keys - _RELATIVE_ERROR * magnitudes, keys + _RELATIVE_ERROR * magnitudes)


def _restore_value(key: np.generic, keys: _SortKeys, order: GroupOrder) -> int | float | bytes | None:
    if isinstance(key, np.floating):
        return None if np.isinf(key) else float(key) * _get_sign(order)
    if (word := key.item()) in (NULL_WORD, MAX_WORD):
        return None
    word *= _get_sign(order)
    return word if keys.strings is None else keys.strings[word].cast(pa.large_binary()).as_py()


def _read_floats(values: pa.Array) -> np.ndarray:
    floats = convert_to_floats(values)
    require(bool(floats.min(initial=0) > -_MAX_MAGNITUDE and floats.max(initial=0) < _MAX_MAGNITUDE))
    return floats


def _get_sign(order: GroupOrder) -> int:
    return 1 if order.is_descending else -1
