"""A table's recent signed deltas as flat rows, so that an update of a result costs only the changed rows.

For fact rows `F` and dimensions `D1, D2`, the flat rows of two consecutive versions differ by

    (F' - F) x D1 x D2  +  F' x (D1' - D1) x D2  +  F' x D1' x (D2' - D2)

Each term is appended to the *stream* of its input. A dimension's term cancels out in a scan that reads none
of its columns, so that scan skips the stream. A term that is too large is left out, and the log then does not
cover its dimension's columns before that version. The log has only the columns that results read.

A thread of the writer appends the rows, so no version waits for it.
See journal/decisions/serving/change-log.md.
"""

import logging
import threading
from collections.abc import Collection, Iterator, Mapping, Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import suppress
from dataclasses import replace
from typing import Any

import numba
import numpy as np
import pyarrow as pa

from crossfeed.columnar.arrays import Indexes, is_variable_width
from crossfeed.model.plan import InputColumn
from crossfeed.serving.maintained.logged_rows import (
    IS_REMOVED,
    SEQUENCE,
    LoggedRows,
    LogSegment,
    list_log_columns,
)
from crossfeed.serving.scan.deltas import find_changed_slots, find_slot_rows
from crossfeed.serving.scan.operands import UnsupportedError
from crossfeed.serving.scan.pruning import BlockSelection
from crossfeed.serving.store.buffers import BufferGroup
from crossfeed.serving.store.dictionary import Dictionary
from crossfeed.serving.store.dimension_table import DimensionVersion
from crossfeed.serving.store.fact_table import FactChanges
from crossfeed.serving.store.packed_words import unpack_words
from crossfeed.serving.store.segments import (
    MAX_SEGMENT_ROW_COUNT,
    ColumnSegment,
    Encoding,
    WordChunk,
    build_chunk,
)
from crossfeed.serving.store.sharing import SharedObject, mark_short_call, republish
from crossfeed.serving.store.stored_table import TableVersion
from crossfeed.serving.store.words import NULL_WORD, Words, encode_words

MAX_TERM_SHARE = 0.125
"""Of the table's rows. With a larger term, scanning again is faster."""
_MIN_CELL_LIMIT, _MAX_CELL_LIMIT, _ROWS_PER_CELL = 2_000_000, 6_000_000, 32
"""Queries wait for a term, which takes about 60 ns for each row and column, so its size has a limit too."""
_MAX_PENDING_VERSION_COUNT = 32
_MERGED_SEGMENT_COUNT = 8
_INITIAL_USE_COUNT = 1000  # Otherwise the newest rows, which all results will read, would be evicted first.
_MAX_DICTIONARY_LENGTH, _MAX_DICTIONARY_BYTES = 2**17, 8 << 20
_logger = logging.getLogger(__name__)

_Columns = dict[int, Words]
"""By the index among the log's columns."""
_FactRows = tuple[Mapping[int, ColumnSegment], Indexes]
"""Segments by number, and ascending addresses in them."""


class ChangeLog(SharedObject):
    """A replica has only `rows`."""

    def __init__(self, buffers: BufferGroup, version: TableVersion) -> None:
        self.rows = LoggedRows.build_empty(version.view, version.sequence)
        self._buffers = buffers
        self._previous = replace(version, results=None)
        self._dictionaries: dict[int, Dictionary] = {}
        self._executor = ThreadPoolExecutor(1, "change-log")
        self._appends: dict[int, Future[LoggedRows]] = {}
        self._lock = threading.Lock()

    def __getstate__(self) -> dict[str, Any]:
        return {"rows": self.rows}

    def add_version(
        self,
        version: TableVersion,
        changes: FactChanges | None,
        columns: Collection[InputColumn],
        first_sequence: int,
        max_bytes: int,
    ) -> None:
        """Append the delta to `version` with `columns`, and call `drop_old_segments` with the limits."""
        old, self._previous = self._previous, replace(version, results=None)
        with self._lock:
            self._appends = {key: item for key, item in self._appends.items() if not item.done()}
            if len(self._appends) < _MAX_PENDING_VERSION_COUNT:
                self._appends[version.sequence] = self._executor.submit(
                    self._append_version, old, self._previous, changes, columns, (first_sequence, max_bytes)
                )

    @mark_short_call
    def request_rows(self, sequence: int) -> Future[LoggedRows]:
        """Return `rows` once the version `sequence` has been appended or skipped."""
        with self._lock:
            if not (future := self._appends.get(sequence)):
                (future := Future[LoggedRows]()).set_result(self.rows)
        return future

    def _append_version(
        self,
        old: TableVersion,
        new: TableVersion,
        changes: FactChanges | None,
        columns: Collection[InputColumn],
        limits: tuple[int, int],
    ) -> LoggedRows:
        rows = None
        is_consecutive = (self.rows.sequence, old.view) == (old.sequence, new.view)
        has_single_matches = not any(item.further_matches for item in (*old.dimensions, *new.dimensions))
        if changes and is_consecutive and has_single_matches:
            try:
                rows = _VersionAppender(self._buffers, self._dictionaries, old, new, columns).append_terms(
                    self.rows, changes
                )
            except Exception as error:  # The writer reports damaged buffers.
                _logger.warning("cannot log version %d for maintained results: %r", new.sequence, error)
        if rows is None:
            rows, self._dictionaries = LoggedRows.build_empty(new.view, new.sequence), {}
        self.rows = rows.drop_old_segments(*limits)
        republish(self)
        return self.rows


class _VersionAppender:
    """Computes the terms of the delta from `old` to `new`. It drops the `columns` that have no words."""

    def __init__(
        self,
        buffers: BufferGroup,
        dictionaries: dict[int, Dictionary],
        old: TableVersion,
        new: TableVersion,
        columns: Collection[InputColumn],
    ) -> None:
        self._buffers, self._dictionaries, self._old, self._new = buffers, dictionaries, old, new
        self._log_columns = list_log_columns(new.view)
        self._indexes = {column: self._log_columns.index(column) for column in columns}
        cell_limit = min(max(new.fact.row_count // _ROWS_PER_CELL, _MIN_CELL_LIMIT), _MAX_CELL_LIMIT)
        self._max_row_count = min(MAX_TERM_SHARE * new.fact.row_count, cell_limit / (len(columns) + 2))

    def append_terms(self, rows: LoggedRows, changes: FactChanges) -> LoggedRows | None:
        """Return None if the log covers no result before this version."""
        if changes.row_count > 2 * MAX_TERM_SHARE * self._new.fact.row_count:
            return None
        streams, old, new = list(rows.streams), self._old.dimensions, self._new.dimensions
        parts = [self._bind_rows(self._read_fact_rows(item), old, True) for item in changes.removed]
        parts += [self._bind_rows(self._read_fact_rows(item), old, False) for item in changes.added]
        streams[0] = self._append_parts(streams[0], parts)
        for index, dimension in enumerate(self._new.view.dimensions):
            if (addresses := self._find_rebound_rows(index)) is None:
                if dimension.kind == "inner":
                    return None
                self._indexes = {key: i for key, i in self._indexes.items() if key.input_index != index + 1}
                continue
            segments = {item.number: item for item in self._new.fact.segments} if len(addresses) else {}
            for start in range(0, len(addresses), step := MAX_SEGMENT_ROW_COUNT // 2):
                fact = self._read_fact_rows((segments, addresses[start:][:step]))
                parts = [
                    self._bind_rows(fact, (*new[:end], *old[end:]), is_removed)
                    for end, is_removed in ((index, True), (index + 1, False))
                ]
                streams[index + 1] = self._append_parts(streams[index + 1], parts)
        encodings = list(rows.encodings)
        for column, index in self._indexes.items():
            if index in self._dictionaries:
                encodings[index] = Encoding(encodings[index].arrow_type, self._dictionaries[index].arrays[0])
            elif not column.input_index:
                encodings[index] = self._new.fact.encodings[index]
        first_sequences = {item: rows.first_sequences.get(item, rows.sequence) for item in self._indexes}
        return replace(
            rows,
            sequence=self._new.sequence,
            first_sequences=first_sequences,
            streams=tuple(streams),
            encodings=tuple(encodings),
        )

    def _find_rebound_rows(self, index: int) -> Indexes | None:
        """Return the addresses of the new version's rows whose match has changed, unless they are many."""
        old, new = self._old.dimensions[index], self._new.dimensions[index]
        dimension = self._new.view.dimensions[index]
        column_indexes = [
            position
            for position, column in enumerate(dimension.relation.columns)
            if InputColumn(index + 1, column.name) in self._indexes
        ]
        parts, slot_count = [np.empty(0, np.int64)], len(new.slot_keys[0])
        if not column_indexes and dimension.kind == "left":
            return parts[0]
        slots = find_changed_slots(old, new, column_indexes, dimension.kind == "inner")
        start = len(old.slot_keys[0])
        slots = np.append(slots, start + np.flatnonzero(new.has_row[1 + start : 1 + slot_count]))
        if len(slots) * self._new.fact.row_count > self._max_row_count * slot_count:
            return None
        if len(slots) and self._new.fact.segments:
            selection, row_count = BlockSelection.from_segments(self._new.fact.segments), 0
            try:
                for addresses in find_slot_rows(self._new, selection, index, slots):
                    if (row_count := row_count + len(addresses)) > self._max_row_count:
                        return None
                    parts.append(addresses)
            except UnsupportedError:
                return None
        return np.concatenate(parts)

    def _read_fact_rows(self, rows: _FactRows) -> _Columns:
        """Return the logged columns of the fact and the slots, by their indexes in a segment."""
        segments_by_number, addresses = rows
        numbers, positions = np.divmod(addresses, MAX_SEGMENT_ROW_COUNT)
        starts = np.flatnonzero(np.diff(numbers, prepend=-1))
        segments = [segments_by_number[number] for number in numbers[starts].tolist()]
        starts = np.append(starts, len(addresses))
        indexes = {index: column for column, index in self._indexes.items() if not column.input_index}
        results = {}
        for index in (*indexes, *map(self._new.get_slot_index, range(len(self._new.dimensions)))):
            chunks = [chunk for item in segments if isinstance(chunk := item.chunks[index], WordChunk)]
            if len(chunks) < len(segments):
                del self._indexes[indexes[index]]
                continue
            arrays = [chunk.buffer.load_array() for chunk in chunks]
            descriptors = [(a[1], chunk.width, chunk.base) for a, chunk in zip(arrays, chunks, strict=True)]
            results[index] = positions.copy()
            gather_words(np.array(descriptors, np.int64).reshape(-1, 3), starts, results[index])
        results[-1] = positions
        return results

    def _bind_rows(
        self, fact: _Columns, dimensions: Sequence[DimensionVersion], is_removed: bool
    ) -> _Columns:
        row_count = len(fact[-1])
        columns = {index: fact[index] for column, index in self._indexes.items() if not column.input_index}
        columns[self._log_columns.index(SEQUENCE)] = np.full(row_count, self._new.sequence)
        columns[self._log_columns.index(IS_REMOVED)] = np.full(row_count, int(is_removed))
        is_matched = np.ones(row_count, np.bool_)
        for index, (version, dimension) in enumerate(zip(dimensions, self._new.view.dimensions, strict=True)):
            entries = np.maximum(fact[self._new.get_slot_index(index)], -1) + 1
            entries[entries > len(version.slot_keys[0])] = 0
            if dimension.kind == "inner":
                is_matched &= version.has_row.take(entries) > 0
            for item, codes, encoding in zip(
                dimension.relation.columns, version.codes, version.encodings, strict=True
            ):
                if (column := InputColumn(index + 1, item.name)) in self._indexes:
                    assert encoding.dictionary is not None
                    words = self._encode_codes(
                        self._indexes[column], codes.take(entries), encoding.dictionary
                    )
                    if words is None:
                        self._dictionaries.pop(self._indexes.pop(column), None)
                    else:
                        columns[self._indexes[column]] = words
        return columns if is_matched.all() else {key: item[is_matched] for key, item in columns.items()}

    def _encode_codes(self, index: int, codes: np.ndarray, dictionary: pa.Array) -> Words | None:
        """A dimension renumbers its codes, so the log has the words, or codes of its own for strings."""
        if len(dictionary) > len(codes):
            used_codes, codes = np.unique(np.append(0, codes), return_inverse=True)
            dictionary, codes = dictionary.take(used_codes[1:] - 1), codes[1:]
        words = None
        if is_variable_width(dictionary.type):
            if index not in self._dictionaries:
                self._dictionaries[index] = Dictionary([dictionary.type])
            with suppress(OverflowError):
                limits = _MAX_DICTIONARY_LENGTH, _MAX_DICTIONARY_BYTES
                words = self._dictionaries[index].encode_rows([dictionary], *limits)
        else:
            words = encode_words(dictionary)
        return None if words is None else np.append(NULL_WORD, words).take(codes)

    def _append_parts(self, stream: tuple[LogSegment, ...], parts: list[_Columns]) -> tuple[LogSegment, ...]:
        """Eight segments of one level are merged, so that a scan of many versions has few."""
        sequence = self._new.sequence
        stream += tuple(self._build_segments(parts, sequence, sequence, 0))
        while len(tail := stream[-_MERGED_SEGMENT_COUNT:]) == _MERGED_SEGMENT_COUNT and (
            all(item.level == tail[0].level for item in tail)
            and sum(item.row_count for item in tail) <= MAX_SEGMENT_ROW_COUNT
        ):
            parts = [{key: chunk.read_values() for key, chunk in item.chunks.items()} for item in tail]
            merged = self._build_segments(parts, tail[0].first_sequence, sequence, tail[0].level + 1)
            stream = (*stream[:-_MERGED_SEGMENT_COUNT], *merged)
        return stream

    def _build_segments(
        self, parts: list[_Columns], first_sequence: int, last_sequence: int, level: int
    ) -> Iterator[LogSegment]:
        """A column is NULL in the `parts` that precede its first version, which no scan of it reads."""
        lengths = [len(part[self._log_columns.index(SEQUENCE)]) for part in parts]
        columns = {
            index: np.concatenate(
                [
                    part[index] if index in part else np.full(length, NULL_WORD)
                    for part, length in zip(parts, lengths, strict=True)
                ]
            )
            for index in set().union(*parts)
        }
        for start in range(0, sum(lengths), MAX_SEGMENT_ROW_COUNT):
            end = min(start + MAX_SEGMENT_ROW_COUNT, sum(lengths))
            chunks = {index: build_chunk(self._buffers, words[start:end]) for index, words in columns.items()}
            for chunk in chunks.values():
                chunk.buffer.use_count = _INITIAL_USE_COUNT
            byte_count = sum(chunk.buffer.size for chunk in chunks.values())
            yield LogSegment(first_sequence, last_sequence, level, end - start, byte_count, chunks)


@numba.njit(cache=True, nogil=True)
def gather_words(descriptors: np.ndarray, starts: np.ndarray, words: np.ndarray) -> None:
    """Replace the positions from `starts[i]` on by their words in the chunk with `descriptors[i]`."""
    for index, (address, width, base) in enumerate(descriptors):
        unpack_words(address, width, base, False, words[starts[index] : starts[index + 1]])
