"""Segments: immutable runs of a view's fact rows, stored as one chunk per column.

A row's *address* is its segment's number times `MAX_SEGMENT_ROW_COUNT`, plus its position in the segment.
Zone maps, indexes, delete bitmaps and the kernel all work on *blocks* of `BLOCK_ROW_COUNT` rows.
"""

import os
import threading
import time
import weakref
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from dataclasses import dataclass, replace
from functools import cache, cached_property
from typing import Any, TypeAlias

import numpy as np
import pyarrow as pa

from crossfeed.columnar.arrays import Indexes, build_array
from crossfeed.model.errors import LocalDiskError
from crossfeed.serving.shared_memory import allocate_shared
from crossfeed.serving.store.buffers import Buffer, BufferGroup
from crossfeed.serving.store.hash_table import hash_keys
from crossfeed.serving.store.packed_strings import find_null_rows, pack_strings, unpack_strings
from crossfeed.serving.store.packed_words import (
    ALL_WIDTHS,
    SCANNED_WIDTHS,
    choose_width,
    compute_zones,
    pack_words,
    summarize_zones,
    unpack_words,
)
from crossfeed.serving.store.packed_words import BLOCK_ROW_COUNT as BLOCK_ROW_COUNT
from crossfeed.serving.store.sharing import SharedObject, call_owner, mark_short_call, notify_owner, republish
from crossfeed.serving.store.words import MAX_WORD, NULL_WORD, Words, decode_words, encode_words

BLOCKS_PER_SEGMENT = 512
MAX_SEGMENT_ROW_COUNT = BLOCK_ROW_COUNT * BLOCKS_PER_SEGMENT
# Few queries read documents and attachments, so those start on disk.
_MAX_RESIDENT_VALUE_BYTES, _MIN_EVICTED_BYTES = 4096, 1 << 20
_PADDING_SIZE = 7
_MIN_SHIFTED_BYTES = 1 << 16  # Smaller chunks are soon merged, so the comparisons would not pay.
_REQUEST_INTERVAL = 60.0
_BUILD_LOCKS = [threading.Lock() for _ in range(61)]

ColumnValues: TypeAlias = Words | pa.Array
"""Words or dictionary codes, or else the values themselves."""


@dataclass(frozen=True, eq=False)
class Encoding:
    """How words stand for values of `arrow_type`: as indexes into `dictionary`, or by `encode_words`."""

    arrow_type: pa.DataType
    dictionary: pa.Array | None = None

    def decode_values(self, values: ColumnValues) -> pa.Array:
        if not isinstance(values, np.ndarray):
            return values
        if self.dictionary is None:
            return decode_words(values, self.arrow_type)
        return self.dictionary.take(decode_words(values, pa.int64()))


def compute_index_keys(values: ColumnValues) -> Indexes:
    """Return the entries that a block index has for `values` in block 0."""
    return hash_keys([pa.array(values) if isinstance(values, np.ndarray) else values]) & -BLOCKS_PER_SEGMENT


class ColumnChunk(SharedObject):
    """One column of a segment, as an Arrow array."""

    _next_request_at = 0.0

    def __init__(self, buffer: Buffer) -> None:
        self.buffer = buffer
        self.block_index: Buffer | None = None
        self._null_flags: WordChunk | None = None

    def read_values(self, positions: Indexes | None = None) -> ColumnValues:
        array, _ = self.buffer.load_array()
        return unpack_strings(array, positions)

    def load_null_flags(self) -> "WordChunk":
        """Return a chunk that has 1 for each NULL, and 0 otherwise. The first call builds it."""
        self._null_flags = flags = self._null_flags or call_owner(self, ColumnChunk._build_null_flags)
        return flags

    def load_block_index(self) -> tuple[pa.Array, int]:
        """Return `compute_index_keys(value) + block` for all rows, sorted. The first call builds it."""
        self.block_index = index = self.block_index or call_owner(self, ColumnChunk._build_block_index)
        return index.load_array()

    def request_block_index(self) -> None:
        """Have the writer build the index in the background, one chunk at a time."""
        if time.monotonic() >= self._next_request_at:
            self._next_request_at = time.monotonic() + _REQUEST_INTERVAL
            notify_owner(self, ColumnChunk._schedule_block_index)

    @mark_short_call
    def _schedule_block_index(self) -> None:
        def build_index() -> None:
            if chunk := reference():
                chunk._build_block_index()

        reference = weakref.ref(self)
        _get_index_executor(os.getpid()).submit(build_index)

    def _build_null_flags(self) -> "WordChunk":
        with _get_build_lock(self):
            if self._null_flags is None:
                if isinstance(self, WordChunk):
                    is_null = self.read_values() == NULL_WORD
                else:
                    is_null = find_null_rows(self.buffer.load_array()[0])
                flags = build_chunk(self.buffer.group, is_null.astype(np.int64))
                assert isinstance(flags, WordChunk)
                self._null_flags = flags
                republish(self)
            return self._null_flags

    def _build_block_index(self) -> Buffer:
        with _get_build_lock(self):
            if self.block_index is None:
                keys = compute_index_keys(self.read_values()).astype(np.uint32)
                keys += np.arange(len(keys), dtype=np.uint32) // BLOCK_ROW_COUNT
                keys.sort()
                distinct_keys = keys[np.append(True, keys[1:] != keys[:-1])]
                self.block_index = Buffer(self.buffer.group, pa.array(distinct_keys))
                republish(self)
            return self.block_index


@cache
def _get_index_executor(process_id: int) -> ThreadPoolExecutor:
    """A forked process has none of its parent's threads."""
    return ThreadPoolExecutor(1, "block-index")


def _get_build_lock(chunk: ColumnChunk) -> threading.Lock:
    """Several readers may ask for the same index at once."""
    return _BUILD_LOCKS[hash(chunk) % len(_BUILD_LOCKS)]


class WordChunk(ColumnChunk):
    """Words, as `crossfeed.serving.store.packed_words` stores them with `width` and `base`.

    Attributes:
        zones: The least and the greatest word of each block, NULLs apart.
        minimum: Greater than `maximum` if all words are NULL.
    """

    def __init__(self, buffer: Buffer, zones: np.ndarray, has_nulls: bool, width: int) -> None:
        super().__init__(buffer)
        self.zones = zones
        self.zones_address = zones.ctypes.data
        self.has_nulls = has_nulls
        self.minimum, self.maximum, _ = summarize_zones(zones)
        self.width = width
        self.base = _get_base(zones, width)

    def __setstate__(self, state: dict[str, Any]) -> None:
        """Addresses differ between processes."""
        vars(self).update(state)
        self.zones_address = self.zones.ctypes.data
        self.base = self.zones_address if self.width < 0 else self.base

    def read_values(self, positions: Indexes | None = None) -> Words:
        array, address = self.buffer.load_array()
        row_count = (len(array) - _PADDING_SIZE) // abs(self.width)
        words = np.empty(row_count, np.int64) if positions is None else positions.astype(np.int64)
        unpack_words(address, self.width, self.base, positions is None, words)
        return words


def _get_base(zones: np.ndarray, width: int) -> int:
    return zones.ctypes.data if width < 0 else summarize_zones(zones)[0] - 1 if width < 8 else 0


def build_chunk(
    group: BufferGroup, values: ColumnValues, widths: Sequence[int] = SCANNED_WIDTHS
) -> ColumnChunk:
    if isinstance(values, pa.Array) and (words := encode_words(values)) is not None:
        values = words  # The values that had no word were in other rows.
    if not isinstance(values, np.ndarray):
        buffer = Buffer(group, pack_strings(values))
        if buffer.size > max(_MAX_RESIDENT_VALUE_BYTES * len(values), _MIN_EVICTED_BYTES):
            with suppress(LocalDiskError):
                group.pool.evict_buffer(buffer)
        return ColumnChunk(buffer)
    zones = allocate_shared((-(-len(values) // BLOCK_ROW_COUNT), 2), np.int64)
    has_nulls = compute_zones(values, zones)
    width = choose_width(zones, widths)
    packed = allocate_shared(len(values) * abs(width) + _PADDING_SIZE, np.uint8)
    pack_words(values, width, _get_base(zones, width), packed)
    return WordChunk(Buffer(group, build_array(pa.uint8(), [packed], None)), zones, has_nulls, width)


def build_chunks(
    group: BufferGroup, columns: Sequence[ColumnValues], keys: Sequence[Words]
) -> list[ColumnChunk]:
    """Columns that differ by a constant share one buffer, as an id does with its hidden key and its slot."""
    chunks: list[ColumnChunk] = []
    for index, values in enumerate(columns := [*columns, *keys]):
        shifted = (shift_chunk(chunk, other, values) for chunk, other in zip(chunks, columns, strict=False))
        widths = ALL_WIDTHS if index >= len(columns) - len(keys) else SCANNED_WIDTHS
        chunks.append(next(filter(None, shifted), None) or build_chunk(group, values, widths))
    return chunks


def shift_chunk(chunk: ColumnChunk, words: ColumnValues, new_words: ColumnValues) -> WordChunk | None:
    """Return a chunk for `new_words` with the buffer of `chunk`, which has `words`, if there is one."""
    if not (
        isinstance(chunk, WordChunk) and isinstance(words, np.ndarray) and isinstance(new_words, np.ndarray)
    ):
        return None
    if abs(chunk.width) == 8 or chunk.minimum > chunk.maximum or chunk.buffer.size < _MIN_SHIFTED_BYTES:
        return None  # Words of 8 bytes have no base.
    row = int(np.argmax(words[:BLOCK_ROW_COUNT] != NULL_WORD))
    shift = int(new_words[row]) - int(words[row])
    if max(abs(shift), abs(chunk.minimum), abs(chunk.maximum)) >= MAX_WORD // 2:
        return None
    if words[-1] != NULL_WORD and int(new_words[-1]) - int(words[-1]) != shift:
        return None
    if not np.array_equal(
        np.where(words == NULL_WORD, NULL_WORD, words + shift) if shift else words, new_words
    ):
        return None
    compute_zones(new_words, zones := allocate_shared(chunk.zones.shape, np.int64))
    return WordChunk(chunk.buffer, zones, chunk.has_nulls, chunk.width)


@dataclass(frozen=True, eq=False)
class ColumnSegment(SharedObject):
    """At least one row, in the order of the column at `sort_index`, if that is not None."""

    number: int
    row_count: int
    sort_index: int | None
    chunks: Sequence[ColumnChunk]

    @cached_property
    def byte_count(self) -> int:
        return sum(buffer.size for buffer in {chunk.buffer for chunk in self.chunks})

    @property
    def first_address(self) -> int:
        return self.number * MAX_SEGMENT_ROW_COUNT

    @property
    def block_count(self) -> int:
        return -(-self.row_count // BLOCK_ROW_COUNT)

    def replace_chunk(self, index: int, chunk: ColumnChunk) -> "ColumnSegment":
        return replace(self, chunks=[*self.chunks[:index], chunk, *self.chunks[index + 1 :]])
