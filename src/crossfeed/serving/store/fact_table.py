"""A view's fact rows: segments, their delete bitmaps, and an index from each live row's key to its address.

An insert adds a segment, a delete sets a bit, and a merge replaces segments by their live rows. None of them
changes memory that a `FactVersion` refers to, so queries take no lock, and holding a version costs only what
has been replaced since. Only the writer uses the index.

Each segment is sorted by itself on the column that queries filter by range. That prunes blocks about as well
as a global order, whatever the order in which rows arrive.
"""

import itertools
import weakref
from collections import Counter, deque
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from dataclasses import dataclass, field
from functools import cached_property, partial
from typing import NamedTuple

import numpy as np
import pyarrow as pa

from crossfeed.columnar.arrays import Indexes, Mask, is_variable_width
from crossfeed.model.concurrency import count_cores, map_in_threads
from crossfeed.model.errors import DataError
from crossfeed.serving.store.buffers import BufferGroup
from crossfeed.serving.store.delete_bitmaps import DeleteBitmaps, DeletedRows
from crossfeed.serving.store.dictionary import Dictionary
from crossfeed.serving.store.index_builds import (
    BackgroundIndexBuild,
    choose_thread_count,
    fill_key_index,
    scan_for_keys,
)
from crossfeed.serving.store.key_index import KeyIndex, hash_row_keys
from crossfeed.serving.store.merge_policy import MAX_SEGMENT_BYTES, choose_segments_to_merge
from crossfeed.serving.store.packed_strings import gather_strings
from crossfeed.serving.store.segments import (
    MAX_SEGMENT_ROW_COUNT,
    ColumnChunk,
    ColumnSegment,
    ColumnValues,
    Encoding,
    WordChunk,
    build_chunk,
    build_chunks,
    shift_chunk,
)
from crossfeed.serving.store.sharing import SharedObject, UsageCounter
from crossfeed.serving.store.words import Words, encode_words

_SEGMENTS_PER_LOAD_THREAD = 4
_MAX_SEGMENT_COUNT = 2**32 // MAX_SEGMENT_ROW_COUNT
_MAX_DICTIONARY_LENGTH = 2**17
_MAX_DICTIONARY_BYTES = 8 << 20
_MIN_RANGE_FILTER_COUNT = 64
_MIN_BACKGROUND_ROW_COUNT, _MIN_BULK_ROW_COUNT = 2_000_000, 1_000_000
_INDEX_GROWTH_LOAD = 0.95
"""The share of its capacity at which a large index gets a successor."""
_LONG_HOLD_VERSION_COUNT = 200
_MERGED_ROWS_PER_CHANGE = 3
"""Steady changes need 2.5. With more, a node that is behind spends its time on merges, and falls further."""
_MIN_THREADED_MERGE_ROW_COUNT, _MAX_MERGE_THREAD_COUNT = 2**17, 4
_MIN_DEFERRED_MERGE_ROW_COUNT = 2**14
_MAX_MERGE_COUNT = 8
"""With more in the background, a version waits for the oldest."""

_ColumnParts = Sequence[ColumnValues]
"""Consecutive parts of one column, in one form."""


@dataclass(eq=False)
class FilterCounts(UsageCounter):
    """How many scans have filtered each column by range and by equality. A lost update is harmless."""

    ranges: Counter[int] = field(default_factory=Counter)
    lookups: Counter[int] = field(default_factory=Counter)

    def __reduce__(self) -> tuple[type, tuple[()]]:
        """A replica starts from zero."""
        return FilterCounts, ()

    def take_usage(self) -> Counter[int]:
        ranges, self.ranges = self.ranges, Counter()
        return ranges.copy()

    def add_usage(self, usage: Counter[int]) -> None:
        self.ranges.update(usage)


@dataclass(frozen=True, eq=False)
class FactVersion(SharedObject):
    """The columns of a segment are those of `encodings`, and then the row's key."""

    segments: tuple[ColumnSegment, ...]
    deleted_rows: DeletedRows
    encodings: tuple[Encoding, ...]
    row_count: int
    filter_counts: FilterCounts

    @cached_property
    def segments_by_number(self) -> dict[int, ColumnSegment]:
        return {segment.number: segment for segment in self.segments}


@dataclass
class FactChanges:
    """The rows that have been deleted and inserted, each as segments by number and ascending addresses."""

    removed: list[tuple[dict[int, ColumnSegment], Indexes]] = field(default_factory=list)
    added: list[tuple[dict[int, ColumnSegment], Indexes]] = field(default_factory=list)

    @property
    def row_count(self) -> int:
        return sum(len(addresses) for _, addresses in (*self.removed, *self.added))


class _BuiltRows(NamedTuple):
    """The chunks of a new segment. `rows` are the indexes of its rows in the input."""

    chunks: list[ColumnChunk]
    rows: Indexes
    hashes: Indexes
    sort_index: int | None


class _Merge(NamedTuple):
    """`future` has the rows of `segments` that were live when it was submitted."""

    segments: Sequence[ColumnSegment]
    future: Future[list[_BuiltRows]]


class FactTable:
    """Rows of `arrow_types` that have `key_count` further int64 columns. For one thread at a time.

    Attributes:
        key_index: None after a restart or a bulk load, until one has been built in the background.
        changes: If not None, it gets the deleted and the inserted rows. Too many, or changing their words,
            reset it.
    """

    def __init__(self, buffers: BufferGroup, arrow_types: Sequence[pa.DataType], key_count: int) -> None:
        self._buffers = buffers
        self._arrow_types = arrow_types
        self._key_indexes = range(len(arrow_types), len(arrow_types) + key_count)
        self._dictionaries = {i: Dictionary([t]) for i, t in enumerate(arrow_types) if is_variable_width(t)}
        self._full_dictionaries: set[int] = set()
        self._live_counts: dict[ColumnSegment, int] = {}
        self._segments: dict[int, ColumnSegment] = {}
        self.key_index: KeyIndex | None = KeyIndex(key_count)
        self.changes: FactChanges | None = None
        self._index_build: BackgroundIndexBuild | None = None
        self._merges: deque[_Merge] = deque()
        self._merge_executor = ThreadPoolExecutor(1, "merge")
        self._bitmaps = DeleteBitmaps()
        self._filter_counts = FilterCounts()
        self._changed_count = 0
        self._versions: deque[weakref.ref[FactVersion]] = deque()  # From the oldest that a reader holds.
        self._sort_index = next(
            (i for i, t in enumerate(arrow_types) if pa.types.is_timestamp(t) or pa.types.is_date(t)), None
        )

    @property
    def row_count(self) -> int:
        return sum(self._live_counts.values())

    def restore_rows(
        self,
        segments: Sequence[ColumnSegment],
        dictionaries: Mapping[int, pa.Array],
        deleted_rows: DeletedRows,
    ) -> None:
        """Give an empty table the parts of a saved version, and build the index."""
        self._bitmaps = DeleteBitmaps(deleted_rows.copy_used_pages())
        for index, values in dictionaries.items():
            self._dictionaries[index].append_rows([values])
            if not all(isinstance(segment.chunks[index], WordChunk) for segment in segments):
                self._full_dictionaries.add(index)
        self._segments = {segment.number: segment for segment in segments}
        self._live_counts = {segment: deleted_rows.count_live_rows(segment) for segment in segments}
        self.key_index = None
        self._reserve_index(0)

    def limit_load_threads(self, thread_count: int) -> int:
        """Each thread holds several decoded segments. All together get half as much memory as the rows."""
        segment_bytes = min(8 * self._key_indexes.stop * MAX_SEGMENT_ROW_COUNT, 2 * MAX_SEGMENT_BYTES)
        affordable_count = self._buffers.pool.max_bytes // (2 * _SEGMENTS_PER_LOAD_THREAD * segment_bytes)
        return min(thread_count, max(affordable_count, 1))

    def insert_rows(
        self, tables: Iterable[pa.Table], get_columns: Callable[[pa.Table], list[pa.Array]], row_count: int
    ) -> None:
        """Add about `row_count` rows whose keys, the last columns, no live row has.

        `get_columns` must be thread-safe.
        """

        def build_rows(table: pa.Table) -> list[_BuiltRows]:
            columns = [[self._encode_column(index, array)] for index, array in enumerate(get_columns(table))]
            return list(self._build_rows(columns, np.arange(len(table))))

        self._reserve_index(row_count)
        if self.changes and self.changes.row_count + row_count >= _MIN_BULK_ROW_COUNT:
            self.changes = None  # They keep replaced segments in memory until the next version is frozen.
        for parts in map_in_threads(
            build_rows, tables, self.limit_load_threads(choose_thread_count(row_count))
        ):
            for built in parts:
                addresses = self._add_segment(built)
                if self.changes:
                    number = int(addresses[0]) // MAX_SEGMENT_ROW_COUNT
                    self.changes.added.append(({number: self._segments[number]}, addresses))
                if self.key_index and not self.key_index.insert_rows(built.hashes, addresses):
                    self.build_index(max(self.row_count, self.key_index.capacity))
        self._changed_count += row_count

    def delete_keys(self, keys: Sequence[pa.Array]) -> None:
        """Delete the rows with the distinct `keys`. Raises DataError if one does not exist."""
        self._finish_index_build()
        words = [array.to_numpy() for array in keys]
        if self.key_index:
            addresses = np.sort(self.key_index.remove_keys(words))
        else:
            thread_count = choose_thread_count(self.row_count)
            addresses = np.sort(
                scan_for_keys(self._segments.values(), self._bitmaps.current, words, thread_count)
            )
        if len(addresses) != len(keys[0]):
            raise DataError(f"a version deletes {len(keys[0])} keys, of which the view has {len(addresses)}")
        if self.changes:
            self.changes.removed.append((self._segments.copy(), addresses))
        self._delete_rows(addresses)
        self._changed_count += len(addresses)

    def merge_segments(self) -> None:
        """Start the merges that are due, up to an amount that follows the changes since the last call.

        Those of a large table run in the background, except in a bulk load, and a later call applies them.
        """
        self._choose_sort_index()
        is_deferring = (
            self.row_count >= _MIN_BACKGROUND_ROW_COUNT and self._changed_count < _MIN_BULK_ROW_COUNT
        )
        row_budget, self._changed_count = 1 + _MERGED_ROWS_PER_CHANGE * self._changed_count, 0
        oldest = self._versions[0]() if len(self._versions) >= _LONG_HOLD_VERSION_COUNT else None
        held = set(oldest.segments if oldest else ())
        while row_budget > 0:
            while self._merges and (self._merges[0].future.done() or len(self._merges) > _MAX_MERGE_COUNT):
                merge = self._merges.popleft()
                self._replace_segments(merge.segments, merge.future.result())
            merging = {segment for merge in self._merges for segment in merge.segments}
            live_counts = {item: count for item, count in self._live_counts.items() if item not in merging}
            if not (segments := choose_segments_to_merge(live_counts, self._sort_index, held)):
                return
            row_budget -= (row_count := sum(live_counts[segment] for segment in segments))
            build_rows = self._prepare_merge(segments)
            if is_deferring and row_count >= _MIN_DEFERRED_MERGE_ROW_COUNT:
                self._merges.append(_Merge(segments, self._merge_executor.submit(build_rows)))
            else:
                self._replace_segments(segments, build_rows())

    def build_index(self, expected_row_count: int) -> None:
        self.key_index = None  # Its memory is freed first.
        self.key_index = fill_key_index(
            KeyIndex(len(self._key_indexes)),
            self._segments.values(),
            self._bitmaps.current,
            expected_row_count,
            choose_thread_count(self.row_count),
        )

    def read_live_words(self, index: int) -> Iterator[Words]:
        """Yield the live rows of a column that always has words."""
        for segment in self._segments.values():
            yield segment.chunks[index].read_values(self._bitmaps.current.find_live_positions(segment))

    def map_words(self, index: int, new_words: Words, source_index: int | None = None) -> None:
        """Replace each word `w` of a column by `new_words[w + 1]`, and NULL by `new_words[0]`.

        The results may equal the column at `source_index`, and then share its memory.
        """
        self.changes = None
        self._merges.clear()  # Their rows have the old words.
        for number, old in self._segments.items():
            words = new_words[np.maximum(old.chunks[index].read_values(), -1) + 1]
            source = old.chunks[source_index] if source_index is not None else None
            shifted = source and shift_chunk(source, source.read_values(), words)
            self._segments[number] = old.replace_chunk(index, shifted or build_chunk(self._buffers, words))
            self._live_counts[self._segments[number]] = self._live_counts.pop(old)

    def freeze_version(self) -> FactVersion:
        segments, deleted_rows = tuple(self._segments.values()), self._bitmaps.freeze_version()
        version = FactVersion(
            segments, deleted_rows, self._get_encodings(), self.row_count, self._filter_counts
        )
        self._versions.append(weakref.ref(version))
        while self._versions[0]() is None:
            self._versions.popleft()
        return version

    def _get_encodings(self) -> tuple[Encoding, ...]:
        return tuple(
            Encoding(arrow_type, self._dictionaries[index].arrays[0] if index in self._dictionaries else None)
            for index, arrow_type in enumerate(self._arrow_types)
        )

    def _encode_column(self, index: int, array: pa.Array) -> ColumnValues:
        if index in self._key_indexes:
            return array.to_numpy()
        if index in self._dictionaries and index not in self._full_dictionaries:
            try:
                dictionary = self._dictionaries[index]
                return dictionary.encode_rows([array], _MAX_DICTIONARY_LENGTH, _MAX_DICTIONARY_BYTES)
            except OverflowError:
                self._full_dictionaries.add(index)
        return array if (words := encode_words(array)) is None else words

    def _reserve_index(self, added_count: int) -> None:
        """A large table never waits for an index. During a bulk load, which would outgrow it, it has none."""
        self._finish_index_build()
        row_count = self.row_count + added_count
        if self.key_index and row_count > self.key_index.capacity:
            self.key_index = None
        if row_count < _MIN_BACKGROUND_ROW_COUNT:
            if not self.key_index:
                self.build_index(row_count)
        elif not (self._index_build or added_count >= _MIN_BULK_ROW_COUNT) and (
            not self.key_index or row_count > _INDEX_GROWTH_LOAD * self.key_index.capacity
        ):
            segments, deleted_rows = list(self._segments.values()), self._bitmaps.freeze_version()
            self._index_build = BackgroundIndexBuild(
                len(self._key_indexes), segments, deleted_rows, row_count
            )

    def _finish_index_build(self) -> None:
        if (build := self._index_build) and build.future.done():
            self._index_build = None
            if self.row_count <= build.future.result().capacity:
                self.key_index = build.finish_index(self._segments.values(), self._bitmaps.current)

    def _build_rows(
        self, columns: Sequence[_ColumnParts], rows: Indexes, thread_count: int = 0
    ) -> Iterator[_BuiltRows]:
        """Sort the ascending `rows` of `columns`, and encode them."""
        sort_index = self._sort_index  # Another thread may change it.
        if sort_index is not None and isinstance(columns[sort_index][0], np.ndarray):
            words = _gather_values(columns[sort_index], rows)
            if (words[1:] < words[:-1]).any():
                rows = rows.take(np.argsort(words))
        for part in _split_rows(columns, rows):
            keys = [_gather_values(columns[index], part) for index in self._key_indexes]
            values = list(
                map_in_threads(
                    partial(_gather_values, rows=part), columns[: -len(keys)], thread_count, len(columns)
                )
            )
            chunks = build_chunks(self._buffers, values, keys)
            # Until there are queries, plain strings are evicted first, and the sort column last.
            for index, chunk in enumerate(chunks):
                chunk.buffer.use_count += isinstance(chunk, WordChunk) + (index == sort_index)
            yield _BuiltRows(chunks, part, hash_row_keys(keys), sort_index)

    def _add_segment(self, built: _BuiltRows) -> Indexes:
        """Return the address of each row."""
        number = next(itertools.filterfalse(self._segments.__contains__, itertools.count()))
        if number >= _MAX_SEGMENT_COUNT:
            raise DataError("the view is too large for one node", "Raise gateway.shard_count.")
        segment = ColumnSegment(number, len(built.rows), built.sort_index, built.chunks)
        self._segments[number], self._live_counts[segment] = segment, segment.row_count
        self._bitmaps.clear_segment(number)
        if self.key_index:
            self.key_index.add_segment(segment)
        return np.arange(segment.first_address, segment.first_address + segment.row_count)

    def _remove_segment(self, segment: ColumnSegment) -> None:
        del self._segments[segment.number], self._live_counts[segment]
        self._bitmaps.clear_segment(segment.number)

    def _prepare_merge(self, segments: Sequence[ColumnSegment]) -> Callable[[], list[_BuiltRows]]:
        """Return a thread-safe function that encodes the rows of `segments` that are live now."""

        def read_column(index: int) -> _ColumnParts:
            parts = [segment.chunks[index].read_values() for segment in segments]
            has_words = all(isinstance(part, np.ndarray) for part in parts)
            return parts if has_words else list(map(encodings[index].decode_values, parts))

        def build_rows() -> list[_BuiltRows]:
            """Dead rows are read too, so that one gather both drops them and sorts the others."""
            columns = list(map_in_threads(read_column, indexes, thread_count, len(indexes)))
            return list(self._build_rows(columns, np.flatnonzero(is_live), thread_count))

        encodings, indexes = self._get_encodings(), range(self._key_indexes.stop)
        is_live = np.concatenate(list(map(self._get_live_mask, segments)))
        thread_count = min(count_cores(), _MAX_MERGE_THREAD_COUNT) * (
            len(is_live) >= _MIN_THREADED_MERGE_ROW_COUNT
        )
        return build_rows

    def _replace_segments(self, segments: Sequence[ColumnSegment], parts: Sequence[_BuiltRows]) -> None:
        """Rows that have been deleted from `segments` since `_prepare_merge` are deleted from `parts` too."""
        addresses = np.concatenate([item.first_address + np.arange(item.row_count) for item in segments])
        is_live = np.concatenate(list(map(self._get_live_mask, segments)))
        for built in parts:
            if not (is_kept := is_live.take(built.rows)).any():
                continue
            for index, chunk in enumerate(built.chunks):
                chunk.buffer.use_count = max(item.chunks[index].buffer.use_count for item in segments)
            new_addresses = self._add_segment(built)
            if self.key_index:
                old_addresses = addresses.take(built.rows[is_kept])
                self.key_index.move_rows(built.hashes[is_kept], old_addresses, new_addresses[is_kept])
            self._delete_rows(new_addresses[~is_kept])
        for segment in filter(self._live_counts.__contains__, segments):
            self._remove_segment(segment)

    def _get_live_mask(self, segment: ColumnSegment) -> Mask:
        """The number of a segment that has lost all its rows may be that of another by now."""
        if segment in self._live_counts:
            return self._bitmaps.current.get_live_mask(segment)
        return np.zeros(segment.row_count, np.bool_)

    def _delete_rows(self, addresses: Indexes) -> None:
        self._bitmaps.delete_rows(addresses)
        counts = np.bincount(addresses // MAX_SEGMENT_ROW_COUNT)
        for number, count in zip(np.flatnonzero(counts).tolist(), counts[counts > 0].tolist(), strict=True):
            segment = self._segments[number]
            self._live_counts[segment] -= count
            if not self._live_counts[segment]:
                self._remove_segment(segment)

    def _choose_sort_index(self) -> None:
        counts = self._filter_counts.ranges.copy()
        if counts.total() >= _MIN_RANGE_FILTER_COUNT + len(self._segments):
            self._filter_counts.ranges = Counter()
            [(index, count)] = counts.most_common(1)
            if self._sort_index is None or count > 4 * counts[self._sort_index]:
                self._sort_index = index


def _gather_values(parts: _ColumnParts, rows: Indexes) -> ColumnValues:
    if isinstance(parts[0], np.ndarray):
        return (np.concatenate(parts) if len(parts) > 1 else parts[0]).take(rows)
    return (
        gather_strings(parts, rows)
        if is_variable_width(parts[0].type)
        else pa.concat_arrays(parts).take(rows)
    )


def _split_rows(columns: Sequence[_ColumnParts], order: Indexes) -> list[Indexes]:
    """Split `order` into equal parts that respect a segment's limits, if rows are of similar size."""
    arrays = (item for parts in columns for item in parts if isinstance(item, pa.Array))
    byte_count = sum(array.nbytes for array in arrays) * len(order) // sum(map(len, columns[0]))
    part_count = max(-(-len(order) // MAX_SEGMENT_ROW_COUNT), -(-byte_count // MAX_SEGMENT_BYTES))
    return np.array_split(order, min(part_count, len(order)))
