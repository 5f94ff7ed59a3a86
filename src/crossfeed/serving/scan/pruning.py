"""Selects the blocks that can have rows with given values, by zone maps and block indexes."""

from collections.abc import Sequence
from dataclasses import dataclass
from typing import NamedTuple

import numba
import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from crossfeed.columnar.arrays import Indexes, Mask, expand_ranges
from crossfeed.columnar.intrinsics import as_pointer
from crossfeed.model.concurrency import count_cores, map_in_threads
from crossfeed.serving.store.delete_bitmaps import DeletedRows
from crossfeed.serving.store.fact_table import FactVersion
from crossfeed.serving.store.segments import (
    BLOCK_ROW_COUNT,
    BLOCKS_PER_SEGMENT,
    ColumnChunk,
    ColumnSegment,
    ColumnValues,
    WordChunk,
    compute_index_keys,
)

_MIN_INDEXED_BLOCK_COUNT = 64
_MIN_INDEXED_DOMAIN_SIZE = 4 * BLOCK_ROW_COUNT  # With fewer values, most blocks have each.
_MIN_LOOKUP_COUNT = 3
_MAX_LOOKUP_VALUE_COUNT = 1024
_PROBE_RADIUS = 16
_MAX_AWAITED_INDEX_COUNT = 4  # Reading a segment takes a twentieth of the time that indexing it does.


@numba.njit(cache=True, nogil=True)
def read_zones(blocks: np.ndarray, zone_addresses: np.ndarray, zones: np.ndarray) -> None:
    """`zone_addresses` is indexed by segment number."""
    for index, block in enumerate(blocks):
        address = zone_addresses[block // BLOCKS_PER_SEGMENT] + 16 * (block % BLOCKS_PER_SEGMENT)
        zone = as_pointer(address, np.int64)
        zones[0, index], zones[1, index] = zone[0], zone[1]


@numba.njit(cache=True, nogil=True)
def probe_block_indexes(indexes: np.ndarray, keys: np.ndarray, is_found: np.ndarray) -> None:
    """Set `is_found[block]` for `keys`. Each of `indexes` is a segment number, an address and a length."""
    for number, address, length in indexes:
        entries = numba.carray(as_pointer(address, np.uint32), length)
        for key in keys:
            # The entries are hashes, so interpolation needs three cache misses where bisection needs twenty.
            index = min(key * length >> 32, length - 1)
            for _ in range(2):
                index = min(max(index + ((key - np.int64(entries[index])) * length >> 32), 0), length - 1)
            start, end = max(index - _PROBE_RADIUS, 0), min(index + _PROBE_RADIUS, length)
            if (start and entries[start] >= key) or (end < length and entries[end - 1] < key):
                start, end = 0, length
            index = start + np.searchsorted(entries[start:end], np.uint32(key))
            while index < length and entries[index] < key + BLOCKS_PER_SEGMENT:
                is_found[number * BLOCKS_PER_SEGMENT + entries[index] - key] = True
                index += 1


@dataclass(frozen=True)
class BlockSelection:
    """Ascending `blocks`, and the `segments` that have one of them, in the same order."""

    segments: Sequence[ColumnSegment]
    blocks: Indexes

    @staticmethod
    def from_segments(segments: Sequence[ColumnSegment]) -> "BlockSelection":
        segments = sorted(segments, key=lambda segment: segment.number)
        counts = np.array([segment.block_count for segment in segments], np.int64)
        firsts = np.array([segment.number * BLOCKS_PER_SEGMENT for segment in segments], np.int64)
        return BlockSelection(segments, expand_ranges(firsts, counts))

    @property
    def max_row_count(self) -> int:
        return len(self.blocks) * BLOCK_ROW_COUNT

    @property
    def is_large(self) -> bool:
        """Whether `select_values` is worth its fixed cost."""
        return len(self.blocks) >= _MIN_INDEXED_BLOCK_COUNT

    def find_segment_starts(self) -> list[int]:
        """Return the index in `blocks` at which each segment starts, and then their length."""
        firsts = [segment.number * BLOCKS_PER_SEGMENT for segment in self.segments]
        return [*np.searchsorted(self.blocks, firsts).tolist(), len(self.blocks)]

    def filter_blocks(self, is_kept: Mask) -> "BlockSelection":
        blocks = self.blocks[is_kept]
        counts = np.diff(BlockSelection(self.segments, blocks).find_segment_starts()).tolist()
        return BlockSelection([s for s, count in zip(self.segments, counts, strict=True) if count], blocks)

    def read_zones(self, column_index: int) -> np.ndarray:
        """Return the least words and the greatest words of a column that has words in all segments."""
        addresses = np.zeros(self._number_limit, np.int64)
        for segment in self.segments:
            chunk = segment.chunks[column_index]
            assert isinstance(chunk, WordChunk)
            addresses[segment.number] = chunk.zones_address
        read_zones(self.blocks, addresses, zones := np.empty((2, len(self.blocks)), np.int64))
        return zones

    def select_range(self, column_index: int, low: int, high: int) -> "BlockSelection":
        minimums, maximums = self.read_zones(column_index)
        return self.filter_blocks((minimums <= high) & (maximums >= low))

    def select_values(self, fact: FactVersion, column_index: int, values: ColumnValues) -> "BlockSelection":
        """`values` are words, or strings. A column gets indexes once it has been looked up a few times."""
        if len(values) > _MAX_LOOKUP_VALUE_COUNT:
            return self
        fact.filter_counts.lookups[column_index] += 1
        if fact.filter_counts.lookups[column_index] < _MIN_LOOKUP_COUNT:
            return self
        is_found = np.zeros((self._number_limit, BLOCKS_PER_SEGMENT), np.bool_)
        dictionary = fact.encodings[column_index].dictionary
        word_segments: list[ColumnSegment] = []
        string_segments: list[ColumnSegment] = []
        for segment, count in zip(self.segments, np.diff(self.find_segment_starts()).tolist(), strict=True):
            if isinstance(chunk := segment.chunks[column_index], WordChunk):
                indexed, is_selective = (
                    word_segments,
                    chunk.maximum - chunk.minimum >= _MIN_INDEXED_DOMAIN_SIZE,
                )
            else:
                indexed, is_selective = string_segments, dictionary is not None
            if is_selective and count >= _MIN_INDEXED_BLOCK_COUNT:
                indexed.append(segment)
            else:
                is_found[segment.number] = True
        for indexed in (string_segments, word_segments):
            missing = [segment for segment in indexed if segment.chunks[column_index].block_index is None]
            if len(missing) > _MAX_AWAITED_INDEX_COUNT:
                for segment in missing:
                    segment.chunks[column_index].request_block_index()
                    is_found[segment.number] = True
                indexed[:] = (segment for segment in indexed if not is_found[segment.number, 0])
        for indexed in filter(None, (string_segments, word_segments)):
            if indexed is word_segments and isinstance(values, pa.Array):
                values = pc.indices_nonzero(pc.is_in(dictionary, values)).to_numpy().astype(np.int64)
            indexes = _load_block_indexes([segment.chunks[column_index] for segment in indexed])
            descriptors = [
                (item.number, address, len(array))
                for item, (array, address) in zip(indexed, indexes, strict=True)
            ]
            probe_block_indexes(np.array(descriptors), compute_index_keys(values), is_found.ravel())
        return self.filter_blocks(is_found.ravel()[self.blocks])

    @property
    def _number_limit(self) -> int:
        return self.segments[-1].number + 1 if self.segments else 0


class RowSubset(NamedTuple):
    """At most `max_row_count` fact rows: those of `selection` that are not among `deleted_rows`."""

    selection: BlockSelection
    deleted_rows: DeletedRows
    max_row_count: int


def _load_block_indexes(chunks: Sequence[ColumnChunk]) -> list[tuple[pa.Array, int]]:
    """Building one takes about 10 ms."""
    if sum(chunk.block_index is None for chunk in chunks) > 1:
        return list(map_in_threads(ColumnChunk.load_block_index, chunks, count_cores()))
    return [chunk.load_block_index() for chunk in chunks]
