"""The rows of a relation by group and sort keys, in an `OrderedIndex`.

An entry's bytes are a hash of the group's key, the sort keys in a form that compares bytewise, and the row's
slot. The hash has 96 bits and a secret salt, so it identifies the group. Text contributes only a prefix, and
a type that is carried as text nothing. No later key follows either, so the order is then *coarse*: it is
right for rows whose entries differ before the slot, and the others form a *block* in no particular order.

The index is a cache. After a restart or a rollback, the next step builds it again.
"""

import itertools
import os
from collections.abc import Callable, Iterator, Sequence
from typing import NamedTuple

import numpy as np
import pyarrow as pa

from crossfeed.columnar.arrays import (
    Indexes,
    Mask,
    get_offsets_and_data,
    get_validity,
    get_values,
    is_variable_width,
    normalize_key,
)
from crossfeed.columnar.hashing import hash_columns
from crossfeed.engine.ordering.ordered_index import Entries, OrderedIndex, sort_entries
from crossfeed.engine.relations.relation import AFTER_STEP, Relation
from crossfeed.model.types import get_arrow_type

GROUP_SIZE = 12
_SLOT_SIZE = 4
_TEXT_PREFIX_SIZE = 24
_BATCH_ROW_COUNT = 1 << 18
_SALTS = np.frombuffer(os.urandom(16), np.uint64)
# The byte before each sort key.
_UNKNOWN, _NULL_FIRST, _VALUE, _NULL_LAST = range(4)


class SortKey(NamedTuple):
    sql_type: str
    direction: str


class KeyColumns(NamedTuple):
    """The rows that `is_unknown` come before all others of their group, and NULL is their least first key."""

    groups: Sequence[pa.Array]
    sort_keys: Sequence[pa.Array]
    is_unknown: Mask | None = None


class RankedEntries(NamedTuple):
    """`ranks` are hints, which make a search for a nearby result cheaper and never change it."""

    entries: Entries
    ranks: Indexes

    def select_rows(self, mask: Mask) -> "RankedEntries":
        return RankedEntries(self.entries.compress(mask, axis=0), self.ranks[mask])


class Ranges(NamedTuple):
    """Half-open ranges of ranks."""

    starts: Indexes
    ends: Indexes

    def merge_overlaps(self) -> "Ranges":
        """Return sorted, disjoint ranges that are not empty. Adjacent ones stay apart, as groups must."""
        [order] = (self.starts < self.ends).nonzero()
        order = order[np.argsort(self.starts[order], kind="stable")]
        starts, ends = self.starts[order], np.maximum.accumulate(self.ends[order])
        is_first = np.ones(len(starts), np.bool_)
        is_first[1:] = starts[1:] >= ends[:-1]
        return Ranges(starts[is_first], ends[np.roll(is_first, -1)])

    def find_cuts(self, max_rank_count: int) -> Indexes:
        """Return every `max_rank_count`-th rank within the result of `merge_overlaps`."""
        offsets = np.cumsum(self.ends - self.starts)
        cuts = np.arange(max_rank_count, offsets[-1] if len(offsets) else 0, max_rank_count)
        indexes = np.searchsorted(offsets, cuts, side="right")
        return self.ends[indexes] - (offsets[indexes] - cuts)

    def split_at(self, cuts: Indexes) -> Iterator["Ranges"]:
        """Yield the non-empty parts of the result of `merge_overlaps` between the ascending ranks `cuts`."""
        for start, end in itertools.pairwise([0, *cuts.tolist(), np.iinfo(np.int64).max]):
            part = slice(np.searchsorted(self.ends, start, side="right"), np.searchsorted(self.starts, end))
            if start < end and part.start < part.stop:
                yield Ranges(np.maximum(self.starts[part], start), np.minimum(self.ends[part], end))


def _get_value_size(sql_type: str) -> int:
    arrow_type = get_arrow_type(sql_type)
    if is_variable_width(arrow_type):
        return _TEXT_PREFIX_SIZE if sql_type in ("VARCHAR", "BLOB", "UUID") else 0
    is_narrow_decimal = pa.types.is_decimal(arrow_type) and arrow_type.precision <= 18
    return 8 if is_narrow_decimal or pa.types.is_floating(arrow_type) else max(arrow_type.bit_width // 8, 1)


def _encode_values(array: pa.Array, size: int) -> np.ndarray:
    """Return `size` bytes for each value, which sort as the values do."""
    if is_variable_width(array.type):
        offsets, data = get_offsets_and_data(array)
        positions = offsets[:-1, None] + np.arange(size)
        texts = (data if len(data) else np.zeros(1, np.uint8)).take(positions, mode="clip")
        return np.where(positions < offsets[1:, None], texts, np.uint8(0))
    if pa.types.is_floating(array.type):
        bits = get_values(normalize_key(array)).view(np.int64)
        values = bits ^ (bits >> 63 & 2**63 - 1)
    else:
        values = get_values(array)
    encoded = values.view(np.uint8).reshape(len(array), -1)[:, size - 1 :: -1].copy()
    if not pa.types.is_unsigned_integer(array.type):
        encoded[:, 0] ^= 0x80
    return encoded


def _hash_groups(keys: Sequence[pa.Array]) -> np.ndarray:
    words = np.empty((len(keys[0]), len(_SALTS)), np.uint64)
    for index, salt in enumerate(_SALTS):
        salts = pa.array(np.full(len(words), salt))
        words[:, index] = hash_columns([salts, *(pa.array(hash_columns([salts, key])) for key in keys)])
    return words.view(np.uint8)[:, :GROUP_SIZE]


def _convert_to_words(entry_bytes: np.ndarray) -> Entries:
    return entry_bytes.view(">u8").astype(np.uint64)


def _convert_to_bytes(entries: Entries) -> np.ndarray:
    return entries.astype(">u8").view(np.uint8)


def _get_keys_and_hints(entries: Entries | RankedEntries, prefix_size: int) -> tuple[Entries, Indexes | None]:
    """A scan to the end of a group takes longer than a search, since it has more cache misses in sequence."""
    if not isinstance(entries, RankedEntries):
        return entries, None
    return entries.entries, entries.ranks if prefix_size > GROUP_SIZE else None


def get_slots(entries: Entries) -> Indexes:
    return (entries[:, -1] & np.uint64(2 ** (8 * _SLOT_SIZE) - 1)).astype(np.int64)


def is_unknown(entries: Entries) -> Mask:
    """Return which `entries` are of rows that were `KeyColumns.is_unknown`."""
    flags: np.ndarray = _convert_to_bytes(entries)[:, GROUP_SIZE]
    return flags == _UNKNOWN


def has_first_value(entries: Entries) -> Mask:
    """Return which `entries` have a first sort key that is neither NULL nor unknown."""
    flags: np.ndarray = _convert_to_bytes(entries)[:, GROUP_SIZE]
    return flags == _VALUE


def mark_unknown(entries: Entries) -> Entries:
    """Return the entries that the same rows would have if they were `KeyColumns.is_unknown`."""
    entry_bytes = _convert_to_bytes(entries)
    entry_bytes[:, GROUP_SIZE] = _UNKNOWN
    return _convert_to_words(entry_bytes)


class SortedRows:
    """Two indexes whose `sort_keys` have equal types and directions can search for each other's entries.

    Attributes:
        prefix_sizes: At index `n`, the bytes of an entry that its group and its first `n` sort keys fill.
    """

    def __init__(
        self, relation: Relation, sort_keys: Sequence[SortKey], read_keys: Callable[[Indexes], KeyColumns]
    ) -> None:
        self._relation = relation
        self._sort_keys = sort_keys
        self._read_keys = read_keys
        self.prefix_sizes, is_coarse = [GROUP_SIZE], False
        for key in sort_keys:
            size = 0 if is_coarse else 1 + _get_value_size(key.sql_type)
            self.prefix_sizes.append(self.prefix_sizes[-1] + size)
            is_coarse |= is_variable_width(get_arrow_type(key.sql_type))
        self._word_count = -(-(self.prefix_sizes[-1] + _SLOT_SIZE) // 8)
        self.clear()

    def clear(self) -> None:
        self._index = OrderedIndex(self._word_count)

    def apply_step(self) -> RankedEntries:
        """Bring the index to the end of the current step. Return the sorted entries of the changed rows."""
        relation = self._relation
        changes = self._read_sorted_entries(np.concatenate([relation.deleted, relation.added]))
        if len(self._index):
            return RankedEntries(changes, self._index.toggle_entries(changes))
        [slots] = AFTER_STEP[relation.states].nonzero()
        if len(slots) == len(relation.added) == len(changes):
            return RankedEntries(changes, self._index.toggle_entries(changes))
        self._index.toggle_entries(self._read_sorted_entries(slots))
        return RankedEntries(changes, self._index.find_ranks(changes))

    def find_starts(self, entries: Entries | RankedEntries, prefix_size: int) -> Indexes:
        """Return the number of rows whose first `prefix_size` bytes are less than those of each entry."""
        keys, hints = _get_keys_and_hints(entries, prefix_size)
        return self._index.find_ranks(keys & self._build_mask(prefix_size), hints)

    def find_ends(self, entries: Entries | RankedEntries, prefix_size: int) -> Indexes:
        """Like `find_starts`, for less or equal."""
        keys, hints = _get_keys_and_hints(entries, prefix_size)
        return self._index.find_ranks(keys | ~self._build_mask(prefix_size), hints)

    def find_range(self, entries: Entries | RankedEntries, prefix_size: int) -> Ranges:
        return Ranges(self.find_starts(entries, prefix_size), self.find_ends(entries, prefix_size))

    def move_starts(self, rows: RankedEntries, starts: Indexes, distance: int, prefix_size: int) -> Indexes:
        """Return the start of the block `distance` rows before `starts`, within the groups of `rows`."""
        return self._find_bounds(self.find_starts, rows, starts - distance, prefix_size)

    def move_ends(self, rows: RankedEntries, ends: Indexes, distance: int, prefix_size: int) -> Indexes:
        """Return the end of the block `distance` rows after `ends`, within the groups of `rows`."""
        return self._find_bounds(self.find_ends, rows, ends + distance - 1, prefix_size)

    def find_value_ends(self, entries: Entries) -> Indexes:
        """Return where the rows of each entry's group end whose first key, with `NULLS LAST`, is not NULL."""
        entry_bytes = _convert_to_bytes(entries)
        entry_bytes[:, GROUP_SIZE] = _VALUE
        return self.find_ends(_convert_to_words(entry_bytes), GROUP_SIZE + 1)

    def read_entries(self, ranks: Indexes) -> Entries:
        return self._index.read_entries(ranks)

    def read_ranked_entries(self, ranks: Indexes) -> RankedEntries:
        return RankedEntries(self.read_entries(ranks), ranks)

    def read_slots(self, ranks: Indexes) -> Indexes:
        return get_slots(self.read_entries(ranks))

    def move_first_key(self, ranked: RankedEntries, distance: int) -> RankedEntries:
        """Add `distance` to the first sort key in its direction, up to the limits of its at most 8 bytes."""
        entries, ranks = ranked
        entry_bytes, (start, end) = _convert_to_bytes(entries), self.prefix_sizes[:2]
        size = end - start - 1
        field = np.zeros((len(entries), 8), np.uint8)
        field[:, -size:] = entry_bytes[:, start + 1 : end]
        values, limit = _convert_to_words(field), np.uint64(2 ** (8 * size) - 1)
        step = np.uint64(min(abs(distance), int(limit)))
        values = np.maximum(values, step) - step if distance < 0 else np.minimum(values, limit - step) + step
        entry_bytes[:, start + 1 : end] = _convert_to_bytes(values)[:, -size:]
        return RankedEntries(_convert_to_words(entry_bytes), ranks)

    def _find_bounds(
        self,
        find_ranks: Callable[[RankedEntries, int], Indexes],
        rows: RankedEntries,
        ranks: Indexes,
        prefix_size: int,
    ) -> Indexes:
        """Search for the block at each of `ranks`, or for the group of its row in `rows` if it is outside."""
        if len(self._index) == 0:
            return np.zeros(len(ranks), np.int64)
        targets = self.read_ranked_entries(ranks.clip(0, len(self._index) - 1))
        is_outside = targets.ranks != ranks
        for word, mask in enumerate(self._build_mask(GROUP_SIZE)[: -(-GROUP_SIZE // 8)]):
            is_outside |= (targets.entries[:, word] ^ rows.entries[:, word]) & mask != 0
        bounds = np.empty(len(ranks), np.int64)
        bounds[is_outside] = find_ranks(rows.select_rows(is_outside), GROUP_SIZE)
        bounds[~is_outside] = find_ranks(targets.select_rows(~is_outside), prefix_size)
        return bounds

    def _build_mask(self, prefix_size: int) -> Entries:
        return _convert_to_words((np.arange(8 * self._word_count) < prefix_size) * np.uint8(255))

    def _read_sorted_entries(self, slots: Indexes) -> Entries:
        entries = np.empty((len(slots), self._word_count), np.uint64)
        for start in range(0, len(slots), _BATCH_ROW_COUNT):
            batch = slice(start, start + _BATCH_ROW_COUNT)
            entries[batch] = self._encode_rows(slots[batch])
        return sort_entries(entries)

    def _encode_rows(self, slots: Indexes) -> Entries:
        columns = self._read_keys(slots)
        entries = np.zeros((len(slots), 8 * self._word_count), np.uint8)
        entries[:, :GROUP_SIZE] = _hash_groups(columns.groups)
        bounds = zip(self.prefix_sizes, self.prefix_sizes[1:], strict=False)
        for key, array, (start, end) in zip(self._sort_keys, columns.sort_keys, bounds, strict=True):
            if start == end:
                break
            values, is_valid = _encode_values(array, end - start - 1), get_validity(array)
            entries[:, start + 1 : end] = ~values if key.direction.startswith("DESC") else values
            entries[~is_valid, start + 1 : end] = 0
            null_flag = _NULL_FIRST if key.direction.endswith("FIRST") else _NULL_LAST
            entries[:, start] = np.where(is_valid, _VALUE, null_flag)
        if columns.is_unknown is not None:
            entries[columns.is_unknown, GROUP_SIZE] = _UNKNOWN
        entries[:, -_SLOT_SIZE:] = slots.astype(">u4").view(np.uint8).reshape(-1, _SLOT_SIZE)
        return _convert_to_words(entries)
