"""The groups of a scan as integers, to which those of other rows can be added or from which subtracted."""

import itertools
from collections.abc import Sequence
from dataclasses import dataclass, replace
from typing import Any, NamedTuple, TypeAlias

import numba
import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from crossfeed.columnar.arrays import Indexes, Mask, get_arrays, get_validity, get_values, is_variable_width
from crossfeed.columnar.intrinsics import get_address, prefetch_line
from crossfeed.serving.maintained.multisets import Multisets, merge_multisets
from crossfeed.serving.scan.aggregation import compute_groups
from crossfeed.serving.scan.operands import UnsupportedError
from crossfeed.serving.scan.plan import ScanPlan
from crossfeed.serving.scan_requests import Aggregate, Value
from crossfeed.serving.store.segments import Encoding
from crossfeed.serving.store.words import NULL_WORD, Words, encode_words

Column: TypeAlias = np.ndarray | Multisets
"""One measure of all groups.

| Function | Form |
|---|---|
| `count` | A word |
| `sum` | The low and the high word of 128 bits |
| `max`, `min` | The word, or its negation for `min`, and a count. NULL is the least word |
| `value_counts` | `Multisets` |

At least so many rows have the extremum, and at least one. Of removed rows it is exact, or 0 if unknown.
"""

_NEGATIVE_ZERO_WORD = -1
_PREFETCH_DISTANCE = 16


@dataclass(frozen=True, eq=False)
class Groups:
    """Immutable. The first column counts the rows. Where it is 0, the group does not exist.

    Attributes:
        keys: A row of words or dictionary codes for each group.
        encodings: Of each key.
        types: The Arrow type of each measure's result.
        buckets: A hash table of the groups' indexes plus 1. It is empty until groups are added.
    """

    keys: Words
    encodings: tuple[Encoding, ...]
    columns: tuple[Column, ...]
    types: tuple[pa.DataType, ...]
    buckets: np.ndarray

    @staticmethod
    def from_table(table: pa.Table, measures: Sequence[Aggregate]) -> "Groups":
        """`table` has the keys and then `measures`. Raises UnsupportedError."""
        arrays = get_arrays(table, table.column_names)
        key_count = len(arrays) - len(measures)
        keys, encodings = np.empty((len(table), key_count), np.int64), []
        for index, array in enumerate(arrays[:key_count]):
            encoded = pc.dictionary_encode(array) if is_variable_width(array.type) else None
            keys[:, index] = _encode_values(array if encoded is None else encoded.indices)
            encodings.append(Encoding(array.type, None if encoded is None else encoded.dictionary))
            if pa.types.is_floating(array.type) and (keys[:, index] == _NEGATIVE_ZERO_WORD).any():
                raise UnsupportedError  # It belongs to the group of 0.0.
        columns = tuple(map(_encode_column, arrays[key_count:], measures))
        types = tuple(array.type for array in arrays[key_count:])
        return Groups(keys, tuple(encodings), columns, types, np.empty(0, np.int32))

    def __len__(self) -> int:
        return len(self.keys)

    @property
    def byte_count(self) -> int:
        dictionaries = [item.dictionary for item in self.encodings if item.dictionary is not None]
        return sum(item.nbytes for item in (self.keys, self.buckets, *self.columns, *dictionaries))

    @property
    def row_counts(self) -> Indexes:
        return self.get_array(0)

    def get_array(self, column_index: int) -> np.ndarray:
        column = self.columns[column_index]
        assert isinstance(column, np.ndarray)
        return column

    def decode_key(self, key_index: int, rows: Indexes | slice = slice(None)) -> pa.Array:
        return self.encodings[key_index].decode_values(np.ascontiguousarray(self.keys[rows, key_index]))

    def select_groups(
        self, rows: Indexes, key_indexes: Sequence[int], column_indexes: Sequence[int]
    ) -> "Groups":
        """Without all keys, a key can repeat. `combine_groups` accepts that for sums and counts."""
        return Groups(
            np.ascontiguousarray(self.keys.take(rows, 0)[:, key_indexes]),
            tuple(self.encodings[index] for index in key_indexes),
            tuple(self.columns[index].take(rows, 0) for index in column_indexes),
            tuple(self.types[index] for index in column_indexes),
            self.buckets[:0],
        )

    def add_index(self) -> "Groups":
        return replace(self, buckets=_build_buckets(self.keys, len(self)))

    def add_empty_group(self) -> "Groups":
        """Return the one group of no rows. There are no keys and no groups, and only sums and counts."""
        columns = (
            np.zeros((1, *self.get_array(index).shape[1:]), np.int64) for index in range(len(self.columns))
        )
        return replace(self, keys=np.empty((1, 0), np.int64), columns=tuple(columns))

    def drop_empty_groups(self) -> "Groups":
        """Without keys, the one group stays."""
        if not self.encodings or self.row_counts.all():
            return self
        rows = np.flatnonzero(self.row_counts)
        return self.select_groups(rows, range(len(self.encodings)), range(len(self.columns)))


class Combination(NamedTuple):
    """`is_stale` marks the groups that may have lost the row with one of their extrema."""

    groups: Groups
    is_stale: Mask


def scan_groups(plan: ScanPlan, keys: Sequence[Value], measures: Sequence[Aggregate]) -> Groups:
    return Groups.from_table(compute_groups(plan, keys, measures, lambda table: table), measures)


def combine_groups(
    measures: Sequence[Aggregate], base: Groups, added: Groups | None, removed: Groups | None = None
) -> Combination:
    """Return the groups of the rows of `base` and `added`, less those of `removed`, which `base` has."""
    parts = [(part, sign) for part, sign in ((added, 1), (removed, -1)) if part is not None]
    located, indexes = locate_groups(base, [part for part, _ in parts])
    group_count = len(located)
    columns: list[Column] = []
    is_stale = np.zeros(group_count, np.bool_)
    for index, (measure, column) in enumerate(zip(measures, base.columns, strict=True)):
        if isinstance(column, Multisets):
            changes = Multisets.build_empty()
            for (part, sign), rows in zip(parts, indexes, strict=True):
                changes = merge_multisets(changes, part.columns[index], rows, sign, group_count)
            columns.append(merge_multisets(column, changes, np.arange(group_count), 1, group_count))
            continue
        terms = [
            (part.get_array(index), rows, sign) for (part, sign), rows in zip(parts, indexes, strict=True)
        ]
        if measure.function in ("min", "max"):
            result, is_lost = _combine_extrema(column, terms, np.asarray(columns[0]) == 0)
            is_stale |= is_lost
        else:
            result = np.empty((group_count, *column.shape[1:]), np.int64)
            result[: len(column)], result[len(column) :] = column, 0
            for array, rows, sign in terms:
                _add_terms(
                    result.reshape(group_count, column.ndim), rows, array.reshape(-1, column.ndim), sign
                )
        columns.append(result)
    groups = Groups(located.keys, located.encodings, tuple(columns), base.types, located.buckets)
    return Combination(groups, is_stale)


def _combine_extrema(
    column: np.ndarray, parts: Sequence[tuple[np.ndarray, Indexes, int]], is_empty: Mask
) -> tuple[np.ndarray, Mask]:
    """Each of `parts` is a column, its groups' indexes and its sign. Also return which groups are stale."""
    words, counts = np.full(len(is_empty), NULL_WORD), np.ones(len(is_empty), np.int64)
    words[: len(column)], counts[: len(column)] = column[:, 0], np.maximum(column[:, 1], 1)
    for part, rows, sign in reversed(parts):
        (part_words, part_counts), old_words, old_counts = part.T, words[rows], counts[rows]
        if sign < 0:
            remaining_counts = np.maximum(old_counts - part_counts, 0) * (part_counts > 0)
            counts[rows] = np.where(part_words == old_words, remaining_counts, old_counts)
        else:
            words[rows] = new_words = np.maximum(old_words, part_words)
            added_counts = np.maximum(part_counts, 1) * (part_words == new_words)
            counts[rows] = old_counts * (old_words == new_words) + added_counts
    words[is_empty] = NULL_WORD
    return np.stack([words, counts], axis=1), (counts == 0) & (words != NULL_WORD)


def replace_columns(base: Groups, part: Groups, column_indexes: Sequence[int]) -> Groups:
    """Overwrite the columns at `column_indexes` with those of `part`, in its groups, which `base` has."""
    _, [rows] = locate_groups(base, [part])
    columns = list(base.columns)
    for part_index, index in enumerate(column_indexes):
        columns[index] = array = base.get_array(index).copy()
        array[rows] = part.get_array(part_index)
    return Groups(base.keys, base.encodings, tuple(columns), base.types, base.buckets)


def locate_groups(base: Groups, parts: Sequence[Groups]) -> tuple[Groups, list[Indexes]]:
    """Return `base` with the further keys of `parts` and no columns, and the index of each part's groups."""
    encodings, ends = list(base.encodings), np.cumsum([len(base), *map(len, parts)])
    keys = np.concatenate([base.keys, *(part.keys for part in parts)])
    for part, start, end in zip(parts, ends[:-1], ends[1:], strict=True):
        for index, encoding in enumerate(part.encodings):
            if encoding.dictionary is not None and encoding.dictionary is not encodings[index].dictionary:
                encodings[index], codes = _extend_dictionary(encodings[index], encoding.dictionary)
                keys[start:end, index] = codes.take(np.maximum(part.keys[:, index], -1) + 1)
    indexes, buckets = np.empty(len(keys), np.int64), base.buckets.copy()
    position = group_count = len(base)
    while position < len(keys):
        if 3 * group_count >= 2 * len(buckets):
            buckets = _build_buckets(keys, group_count, 2 * group_count + 2**8)
        position, group_count = _assign_groups(keys, position, len(keys), group_count, buckets, indexes)
    keys = keys[:group_count] if 4 * group_count > 3 * len(keys) else keys[:group_count].copy()
    located = Groups(keys, tuple(encodings), (), (), buckets)
    return located, [indexes[start:end] for start, end in itertools.pairwise(ends)]


def _build_buckets(keys: Words, group_count: int, spare_count: int = 8) -> np.ndarray:
    """Index the first `group_count` of `keys`, which are distinct."""
    buckets = np.zeros(1 << (7 * (group_count + spare_count) // 4).bit_length(), np.int32)
    _assign_groups(keys, 0, group_count, 0, buckets, np.empty(group_count, np.int64))
    return buckets


def _extend_dictionary(encoding: Encoding, values: pa.Array) -> tuple[Encoding, Words]:
    """Return an encoding that also has the distinct `values`, and the codes of NULL and of each."""
    assert encoding.dictionary is not None
    found = pc.index_in(values, encoding.dictionary)
    codes = np.append(NULL_WORD, _encode_values(found))
    if found.null_count:
        is_new = ~get_validity(found)
        codes[1:][is_new] = len(encoding.dictionary) + np.arange(found.null_count)
        encoding = Encoding(values.type, pa.concat_arrays([encoding.dictionary, values.filter(is_new)]))
    return encoding, codes


def _encode_values(array: pa.Array) -> Words:
    if (words := encode_words(array)) is None:
        raise UnsupportedError
    return words


def _encode_column(array: pa.Array, measure: Aggregate) -> Column:
    if measure.function == "value_counts":
        return Multisets.from_lists(array)
    if measure.function == "sum":
        words = get_values(array).view(np.int64).reshape(-1, 2)
        return words * get_validity(array)[:, None]
    if measure.function == "count":
        return _encode_values(array)
    words = _encode_values(array)
    return np.stack([-words if measure.function == "min" else words, np.zeros_like(words)], axis=1)


@numba.njit(inline="always")
def _hash_key(keys: np.ndarray, row: int) -> Any:
    state = np.uint64(0)
    for index in range(keys.shape[1]):
        state = (state ^ (state >> np.uint64(29)) ^ np.uint64(keys[row, index])) * np.uint64(
            0x9E3779B97F4A7C15
        )
    return np.int64((state ^ (state >> np.uint64(32))) * np.uint64(0x9E3779B97F4A7C15) >> np.uint64(32))


@numba.njit(cache=True, nogil=True)
def _assign_groups(
    keys: np.ndarray, start: int, end: int, group_count: int, buckets: np.ndarray, indexes: np.ndarray
) -> tuple[int, int]:
    """Set `indexes` for the rows from `start` on, and move each new key to the row `group_count`.

    Return the row at which `buckets` has filled up, or `end`, and the new `group_count`.
    """
    mask = len(buckets) - 1
    for row in range(start, end):
        if 3 * group_count >= 2 * len(buckets):
            return row, group_count
        ahead = min(row + _PREFETCH_DISTANCE, end - 1)
        prefetch_line(get_address(buckets) + 4 * (_hash_key(keys, ahead) & mask))
        bucket = _hash_key(keys, row) & mask
        while buckets[bucket]:
            difference = 0
            for index in range(keys.shape[1]):
                difference |= keys[buckets[bucket] - 1, index] ^ keys[row, index]
            if not difference:
                break
            bucket = (bucket + 1) & mask
        if not buckets[bucket]:
            for index in range(keys.shape[1]):
                keys[group_count, index] = keys[row, index]
            group_count += 1
            buckets[bucket] = group_count
        indexes[row] = buckets[bucket] - 1
    return end, group_count


@numba.njit(cache=True, nogil=True)
def _add_terms(totals: np.ndarray, rows: np.ndarray, terms: np.ndarray, sign: int) -> None:
    """Each row of `totals` and `terms` is an integer of one or two words, the low one first."""
    for index, row in enumerate(rows):
        old = np.uint64(totals[row, 0])
        new = old + np.uint64(terms[index, 0]) * np.uint64(sign)
        totals[row, 0] = np.int64(new)
        if totals.shape[1] == 2:
            carry = new < old if sign > 0 else new > old
            totals[row, 1] += sign * (terms[index, 1] + carry)
