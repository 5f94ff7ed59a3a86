"""Segments: immutable runs of a view's fact rows, stored as one chunk per column.

A row's *address* is its segment's number times `MAX_SEGMENT_ROW_COUNT`, plus its position in the segment.
Zone maps, indexes, delete bitmaps and the kernel all work on *blocks* of `BLOCK_ROW_COUNT` rows.
"""

from collections.abc import Sequence
from contextlib import suppress
from dataclasses import dataclass, replace
from functools import cached_property
from typing import TypeAlias

import numba
import numpy as np
import pyarrow as pa

from crossfeed.columnar.arrays import Indexes, build_array, get_values
from crossfeed.model.errors import LocalDiskError
from crossfeed.serving.store.buffers import Buffer, BufferGroup
from crossfeed.serving.store.hash_table import hash_keys
from crossfeed.serving.store.packed_strings import pack_strings, unpack_strings
from crossfeed.serving.store.words import MAX_WORD, NULL_WORD, Words, decode_words

BLOCK_ROW_COUNT = 1024
BLOCKS_PER_SEGMENT = 512
MAX_SEGMENT_ROW_COUNT = BLOCK_ROW_COUNT * BLOCKS_PER_SEGMENT
# Few queries read documents and attachments, so those start on disk.
_MAX_RESIDENT_VALUE_BYTES, _MIN_EVICTED_BYTES = 4096, 1 << 20
_PACKED_TYPES = {1: pa.uint8(), 2: pa.uint16(), 4: pa.uint32(), 8: pa.uint64()}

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


class Chunk:
    """One column of a segment, as an Arrow array."""

    def __init__(self, buffer: Buffer) -> None:
        self.buffer = buffer
        self._block_index: Buffer | None = None

    def read_values(self, positions: Indexes | None = None) -> ColumnValues:
        array, _ = self.buffer.load_array()
        return unpack_strings(array if positions is None else array.take(positions))

    def load_block_index(self) -> tuple[pa.Array, int]:
        """Return `compute_index_keys(value) + block` for all rows, sorted. The first call builds it."""
        if self._block_index is None:
            keys = compute_index_keys(self.read_values()).astype(np.uint32)
            keys += np.arange(len(keys), dtype=np.uint32) // BLOCK_ROW_COUNT
            keys.sort()
            self._block_index = Buffer(
                self.buffer.group, pa.array(keys[np.append(True, keys[1:] != keys[:-1])])
            )
        return self._block_index.load_array()


@numba.njit(cache=True, nogil=True)
def _compute_zones(words: np.ndarray, zones: np.ndarray) -> bool:
    """Return whether there is a NULL."""
    null_count = 0
    for block in range(len(zones)):
        minimum, maximum = MAX_WORD, NULL_WORD
        block_words = words[block * BLOCK_ROW_COUNT : (block + 1) * BLOCK_ROW_COUNT]
        for row in range(len(block_words)):
            word = block_words[row]
            null_count += word == NULL_WORD
            minimum, maximum = min(minimum, MAX_WORD if word == NULL_WORD else word), max(maximum, word)
        zones[block, 0], zones[block, 1] = minimum, maximum
    return null_count > 0


class WordChunk(Chunk):
    """Words, each stored as its difference from `base` in `width` bytes. Below 8 bytes, 0 is NULL.

    Attributes:
        zones: The least and the greatest word of each block, NULLs apart.
        minimum: Greater than `maximum` if all words are NULL.
    """

    def __init__(self, buffer: Buffer, zones: np.ndarray, has_nulls: bool) -> None:
        super().__init__(buffer)
        self.zones = zones
        self.zones_address = zones.ctypes.data
        self.has_nulls = has_nulls
        self.minimum, self.maximum, self.width, self.base = _choose_packing(zones)

    def read_values(self, positions: Indexes | None = None) -> Words:
        packed = get_values(self.buffer.load_array()[0])
        packed = packed if positions is None else packed.take(positions)
        words = np.add(packed, self.base, dtype=np.int64, casting="unsafe")
        return np.where(packed, words, NULL_WORD) if self.has_nulls and self.width < 8 else words


def _choose_packing(zones: np.ndarray) -> tuple[int, int, int, int]:
    """Return the minimum, the maximum, the width and the base."""
    minimum, maximum = int(zones[:, 0].min()), int(zones[:, 1].max())
    width = np.min_scalar_type(max(maximum - minimum + 1, 0)).itemsize
    return minimum, maximum, width, minimum - 1 if width < 8 else 0


def build_chunk(group: BufferGroup, values: ColumnValues) -> Chunk:
    if not isinstance(values, np.ndarray):
        buffer = Buffer(group, pack_strings(values))
        if buffer.size > max(_MAX_RESIDENT_VALUE_BYTES * len(values), _MIN_EVICTED_BYTES):
            with suppress(LocalDiskError):
                group.pool.evict_buffer(buffer)
        return Chunk(buffer)
    has_nulls = _compute_zones(values, zones := np.empty((-(-len(values) // BLOCK_ROW_COUNT), 2), np.int64))
    _, _, width, base = _choose_packing(zones)
    words = np.maximum(values, base) if has_nulls and width < 8 else values
    packed = np.subtract(words, base, out=np.empty(len(words), f"u{width}"), casting="unsafe")
    return WordChunk(Buffer(group, build_array(_PACKED_TYPES[width], [packed], None)), zones, has_nulls)


@dataclass(frozen=True, eq=False)
class Segment:
    """At least one row, in the order of the column at `sort_index`, if that is not None."""

    number: int
    row_count: int
    sort_index: int | None
    chunks: Sequence[Chunk]

    @cached_property
    def byte_count(self) -> int:
        return sum(chunk.buffer.size for chunk in self.chunks)

    @property
    def first_address(self) -> int:
        return self.number * MAX_SEGMENT_ROW_COUNT

    @property
    def block_count(self) -> int:
        return -(-self.row_count // BLOCK_ROW_COUNT)

    def replace_chunk(self, index: int, chunk: Chunk) -> "Segment":
        return replace(self, chunks=[*self.chunks[:index], chunk, *self.chunks[index + 1 :]])
