"""A view's fact rows: segments, their delete bitmaps, and an index from each live row's key to its address.

An insert adds a segment, a delete sets a bit, and a merge replaces segments by their live rows. None of them
changes memory that a `FactVersion` refers to, so queries take no lock, and holding a version costs only what
has been replaced since. Only the writer uses the index.

Each segment is sorted by itself on the column that queries filter by range. That prunes blocks about as well
as a global order, whatever the order in which rows arrive.
"""

import itertools
from collections import Counter
from collections.abc import Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass, field

import numpy as np
import pyarrow as pa

from crossfeed.columnar.arrays import Indexes, get_offsets_and_data, is_variable_width
from crossfeed.model.concurrency import map_in_threads
from crossfeed.model.errors import DataError
from crossfeed.serving.store.buffers import BufferGroup
from crossfeed.serving.store.delete_bitmaps import DeleteBitmaps, DeletedRows
from crossfeed.serving.store.dictionary import Dictionary
from crossfeed.serving.store.hash_table import HashTable, hash_keys
from crossfeed.serving.store.merge_policy import MAX_SEGMENT_BYTES, choose_segments_to_merge
from crossfeed.serving.store.segments import (
    MAX_SEGMENT_ROW_COUNT,
    ColumnValues,
    Encoding,
    Segment,
    WordChunk,
    build_chunk,
)
from crossfeed.serving.store.words import Words, encode_words

_MAX_SEGMENT_COUNT = 2**32 // MAX_SEGMENT_ROW_COUNT
_MAX_DICTIONARY_LENGTH = 2**17
_MAX_DICTIONARY_BYTES = 8 << 20
_MIN_RANGE_FILTER_COUNT = 64


@dataclass
class FilterCounts:
    """How many scans have filtered each column by range and by equality. A lost update is harmless."""

    ranges: Counter[int] = field(default_factory=Counter)
    lookups: Counter[int] = field(default_factory=Counter)


@dataclass(frozen=True, eq=False)
class FactVersion:
    """The columns of a segment are those of `encodings`, and then the row's key."""

    segments: tuple[Segment, ...]
    deleted_rows: DeletedRows
    encodings: tuple[Encoding, ...]
    row_count: int
    filter_counts: FilterCounts


class FactTable:
    """Rows of `arrow_types` that have `key_count` further int64 columns. For one thread at a time."""

    def __init__(self, buffers: BufferGroup, arrow_types: Sequence[pa.DataType], key_count: int) -> None:
        self._buffers = buffers
        self._arrow_types = arrow_types
        self._key_indexes = range(len(arrow_types), len(arrow_types) + key_count)
        self._dictionaries = {i: Dictionary([t]) for i, t in enumerate(arrow_types) if is_variable_width(t)}
        self._full_dictionaries: set[int] = set()
        self._live_counts: dict[Segment, int] = {}
        self._segments: dict[int, Segment] = {}
        self._addresses = HashTable()
        self._bitmaps = DeleteBitmaps()
        self._filter_counts = FilterCounts()
        self._changed_count = 0
        self._sort_index = next(
            (i for i, t in enumerate(arrow_types) if pa.types.is_timestamp(t) or pa.types.is_date(t)), None
        )

    @property
    def row_count(self) -> int:
        return sum(self._live_counts.values())

    def restore_rows(
        self, segments: Sequence[Segment], dictionaries: Mapping[int, pa.Array], deleted_rows: DeletedRows
    ) -> None:
        """Give an empty table the parts of a saved version, and build the index."""

        def hash_live_keys(segment: Segment) -> tuple[Indexes, Indexes]:
            positions = deleted_rows.find_live_positions(segment)
            keys = [pa.array(segment.chunks[index].read_values(positions)) for index in self._key_indexes]
            return hash_keys(keys), positions + segment.first_address

        self._bitmaps = DeleteBitmaps(deleted_rows.copy_used_pages())
        for index, values in dictionaries.items():
            self._dictionaries[index].append_rows([values])
            if not all(isinstance(segment.chunks[index], WordChunk) for segment in segments):
                self._full_dictionaries.add(index)
        self._addresses.reserve_entries(sum(segment.row_count for segment in segments))
        for segment, entries in zip(segments, map_in_threads(hash_live_keys, segments, 4), strict=True):
            self._addresses.insert_ids(*entries)
            self._segments[segment.number], self._live_counts[segment] = segment, len(entries[0])

    def insert_rows(self, arrays: Sequence[pa.Array]) -> None:
        """Add rows whose keys, the last of `arrays`, no live row has."""
        columns = [self._encode_column(index, array) for index, array in enumerate(arrays)]
        hashes = hash_keys([arrays[index] for index in self._key_indexes])
        self._addresses.insert_ids(hashes, self._add_segments(columns))
        self._changed_count += len(hashes)

    def delete_keys(self, keys: Sequence[pa.Array]) -> None:
        """Delete the rows with the distinct `keys`. Raises DataError if one does not exist."""
        hashes, key_words = hash_keys(keys), [array.to_numpy() for array in keys]
        rows, addresses = self._addresses.find_candidates(hashes)
        order = np.argsort(addresses)
        rows, addresses = rows[order], addresses[order]
        is_match = np.ones(len(rows), np.bool_)
        positions = addresses % MAX_SEGMENT_ROW_COUNT
        runs = list(self._split_by_segment(addresses))
        for index, words in zip(self._key_indexes, key_words, strict=True) if runs else ():
            stored = [segment.chunks[index].read_values(positions[run]) for segment, run in runs]
            is_match &= np.concatenate(stored) == words[rows]
        rows, addresses = rows[is_match], addresses[is_match]
        if len(rows) != len(hashes):
            raise DataError(f"a version deletes {len(hashes)} keys, which the view has {len(rows)} times")
        self._addresses.remove_ids(hashes[rows], addresses)
        self._bitmaps.delete_rows(addresses)
        self._changed_count += len(rows)
        for segment, run in self._split_by_segment(addresses):
            self._live_counts[segment] -= run.stop - run.start
            if not self._live_counts[segment]:
                self._remove_segment(segment)

    def merge_segments(self) -> None:
        """Do the merges that are due, up to an amount that follows the changes since the last call."""
        self._choose_sort_index()
        row_budget, self._changed_count = 1 + 8 * self._changed_count, 0
        while row_budget > 0 and (segments := choose_segments_to_merge(self._live_counts, self._sort_index)):
            row_budget -= sum(self._live_counts[segment] for segment in segments)
            self._rewrite_segments(segments)

    def read_live_words(self, index: int) -> Iterator[Words]:
        """Yield the live rows of a column that always has words."""
        for segment in self._segments.values():
            yield segment.chunks[index].read_values(self._bitmaps.current.find_live_positions(segment))

    def map_words(self, index: int, new_words: Words) -> None:
        """Replace each word `w` of a column by `new_words[w + 1]`, and NULL by `new_words[0]`."""
        for number, old in self._segments.items():
            words = new_words[np.maximum(old.chunks[index].read_values(), -1) + 1]
            self._segments[number] = old.replace_chunk(index, build_chunk(self._buffers, words))
            self._live_counts[self._segments[number]] = self._live_counts.pop(old)

    def freeze_version(self) -> FactVersion:
        segments, deleted_rows = tuple(self._segments.values()), self._bitmaps.freeze_version()
        return FactVersion(segments, deleted_rows, self._get_encodings(), self.row_count, self._filter_counts)

    def _get_encodings(self) -> tuple[Encoding, ...]:
        return tuple(
            Encoding(arrow_type, self._dictionaries[index].arrays[0] if index in self._dictionaries else None)
            for index, arrow_type in enumerate(self._arrow_types)
        )

    def _encode_column(self, index: int, array: pa.Array) -> ColumnValues:
        if index in self._dictionaries and index not in self._full_dictionaries:
            try:
                dictionary = self._dictionaries[index]
                return dictionary.encode_rows([array], _MAX_DICTIONARY_LENGTH, _MAX_DICTIONARY_BYTES)
            except OverflowError:
                self._full_dictionaries.add(index)
        return array if (words := encode_words(array)) is None else words

    def _split_by_segment(self, sorted_addresses: Indexes) -> Iterator[tuple[Segment, slice]]:
        numbers = sorted_addresses // MAX_SEGMENT_ROW_COUNT
        starts = np.flatnonzero(np.diff(numbers, prepend=-1))
        bounds = itertools.pairwise([*starts.tolist(), len(numbers)])
        for number, (start, end) in zip(numbers[starts].tolist(), bounds, strict=True):
            yield self._segments[number], slice(start, end)

    def _add_segments(self, columns: Sequence[ColumnValues]) -> Indexes:
        """Store `columns`, and return the address of each row."""
        order = np.arange(len(columns[0]))
        if self._sort_index is not None and isinstance(words := columns[self._sort_index], np.ndarray):
            order = order if (words[1:] >= words[:-1]).all() else np.argsort(words)
        addresses = np.empty(len(order), np.int64)
        for rows in _split_rows(columns, order):
            number = next(number for number in itertools.count() if number not in self._segments)
            if number >= _MAX_SEGMENT_COUNT:
                raise DataError("the view is too large for one node", "Raise gateway.shard_count.")
            chunks = [build_chunk(self._buffers, values.take(rows)) for values in columns]
            segment = Segment(number, len(rows), self._sort_index, chunks)
            self._segments[number], self._live_counts[segment] = segment, len(rows)
            self._bitmaps.clear_segment(number)
            addresses[rows] = np.arange(segment.first_address, segment.first_address + len(rows))
        return addresses

    def _remove_segment(self, segment: Segment) -> None:
        del self._segments[segment.number], self._live_counts[segment]
        self._bitmaps.clear_segment(segment.number)

    def _rewrite_segments(self, segments: Iterable[Segment]) -> None:
        positions = {segment: self._bitmaps.current.find_live_positions(segment) for segment in segments}
        encodings, columns = self._get_encodings(), []
        for index in range(self._key_indexes.stop):
            parts = [segment.chunks[index].read_values(live) for segment, live in positions.items()]
            if all(isinstance(part, np.ndarray) for part in parts):
                columns.append(np.concatenate(parts))
            else:
                array = pa.concat_arrays([encodings[index].decode_values(part) for part in parts])
                columns.append(self._encode_column(index, array))
        old_addresses = np.concatenate([segment.first_address + live for segment, live in positions.items()])
        hashes = hash_keys([pa.array(columns[index]) for index in self._key_indexes])
        self._addresses.replace_ids(hashes, old_addresses, self._add_segments(columns))
        for segment in positions:
            self._remove_segment(segment)

    def _choose_sort_index(self) -> None:
        counts = self._filter_counts.ranges.copy()
        if counts.total() >= _MIN_RANGE_FILTER_COUNT + len(self._segments):
            self._filter_counts.ranges = Counter()
            [(index, count)] = counts.most_common(1)
            if self._sort_index is None or count > 4 * counts[self._sort_index]:
                self._sort_index = index


def _split_rows(columns: Sequence[ColumnValues], order: Indexes) -> list[Indexes]:
    """Split `order` into equal parts that respect a segment's limits, if rows are of similar size."""
    arrays = (item for item in columns if isinstance(item, pa.Array) and is_variable_width(item.type))
    byte_count = sum(int(np.ptp(get_offsets_and_data(array)[0][[0, -1]])) for array in arrays)
    part_count = max(-(-len(order) // MAX_SEGMENT_ROW_COUNT), -(-byte_count // MAX_SEGMENT_BYTES))
    return np.array_split(order, min(part_count, len(order)))
