"""Builds a table's key index from its segments, also in the background while versions are applied.

Building takes 60 to 300 ns a row. So after a restart or a load, deleted keys are meanwhile found by scanning,
at 4 ns a row, and a table that outgrows its index goes on using the old one.
"""

from collections.abc import Collection, Sequence
from concurrent.futures import ThreadPoolExecutor

import numba
import numpy as np
import pyarrow as pa

from crossfeed.columnar.arrays import Indexes
from crossfeed.model.concurrency import count_cores, map_in_threads
from crossfeed.serving.store.delete_bitmaps import DeletedRows
from crossfeed.serving.store.dictionary import Dictionary
from crossfeed.serving.store.key_index import KeyIndex, hash_row_keys
from crossfeed.serving.store.packed_words import BLOCK_ROW_COUNT, unpack_block
from crossfeed.serving.store.segments import MAX_SEGMENT_ROW_COUNT, ColumnSegment, WordChunk
from crossfeed.serving.store.words import NULL_WORD, Words

_MAX_THREAD_COUNT = 12
_FILTER_BITS_PER_KEY, _MAX_FILTER_BIT_COUNT = 256, 2**25
_MULTIPLIER = -0x61C8864680B583EB


def choose_thread_count(row_count: int) -> int:
    """Return the threads for a pass over `row_count` rows, or 0 if it is too short for any."""
    segment_count = row_count // MAX_SEGMENT_ROW_COUNT
    return min(segment_count, count_cores(), _MAX_THREAD_COUNT) if segment_count > 1 else 0


def _read_keys(segment: ColumnSegment, key_count: int, positions: Indexes | None = None) -> list[Words]:
    return [chunk.read_values(positions) for chunk in segment.chunks[-key_count:]]


def _insert_segment(
    index: KeyIndex, segment: ColumnSegment, deleted_rows: DeletedRows, is_concurrent: bool = False
) -> bool:
    positions = deleted_rows.find_live_positions(segment)
    hashes = hash_row_keys(_read_keys(segment, index.key_count)).take(positions)
    return index.insert_rows(hashes, positions + segment.first_address, is_concurrent)


def fill_key_index(
    index: KeyIndex,
    segments: Collection[ColumnSegment],
    deleted_rows: DeletedRows,
    expected_row_count: int,
    thread_count: int,
) -> KeyIndex:
    """Replace the entries of `index` by the live rows of `segments`."""

    def insert_segment(segment: ColumnSegment) -> bool:
        return _insert_segment(index, segment, deleted_rows, thread_count > 1)

    index.clear_rows(expected_row_count)
    # The list makes all threads end before the next attempt.
    while False in list(map_in_threads(insert_segment, segments, thread_count)):
        index.clear_rows(index.capacity + 1)
    for segment in segments:
        index.add_segment(segment)
    return index


class BackgroundIndexBuild:
    """Indexes the live rows of one version, with space for `row_count`. `deleted_rows` must be frozen."""

    def __init__(
        self, key_count: int, segments: Sequence[ColumnSegment], deleted_rows: DeletedRows, row_count: int
    ) -> None:
        self._segments, self._deleted_rows = segments, deleted_rows
        thread_count = choose_thread_count(row_count) // 2  # The other cores apply versions and run queries.
        executor = ThreadPoolExecutor(1, "key-index")
        self.future = executor.submit(
            fill_key_index, KeyIndex(key_count), segments, deleted_rows, row_count, thread_count
        )
        executor.shutdown(wait=False)

    def finish_index(self, segments: Collection[ColumnSegment], deleted_rows: DeletedRows) -> KeyIndex | None:
        """Wait for the index, and bring it to a later version. Return None if that has too many rows."""
        index = self.future.result()
        # A segment whose slots are renumbered is replaced, but keeps its keys and their addresses.
        added = {segment.chunks[-1]: segment for segment in segments}
        for segment in self._segments:
            is_removed = self._deleted_rows.get_live_mask(segment)
            if added.pop(segment.chunks[-1], None):
                is_removed &= ~deleted_rows.get_live_mask(segment)
            if len(positions := np.flatnonzero(is_removed)):
                index.remove_keys(_read_keys(segment, index.key_count, positions))
        for segment in added.values():
            index.add_segment(segment)
            if not _insert_segment(index, segment, deleted_rows):
                return None
        return index


@numba.njit(cache=True, nogil=True)
def _find_candidates(
    descriptors: np.ndarray, row_count: int, bits: np.ndarray, shift: int, positions: np.ndarray
) -> int:
    """Store the positions of the rows whose hash is in `bits`, and return their number."""
    words, hashes = np.empty(BLOCK_ROW_COUNT, np.int64), np.empty(BLOCK_ROW_COUNT, np.int64)
    found_count = 0
    for start in range(0, row_count, BLOCK_ROW_COUNT):
        count = min(row_count - start, BLOCK_ROW_COUNT)
        hashes[:] = 0
        for column in range(len(descriptors)):
            unpack_block(descriptors[column], start, words, True, words, count)
            for row in range(count):
                hashes[row] = (hashes[row] + words[row]) * _MULTIPLIER
        for row in range(count):
            bit = np.uint64(hashes[row]) >> np.uint64(shift)
            if bits[bit >> np.uint64(3)] >> (bit & np.uint64(7)) & np.uint64(1):
                positions[found_count] = start + row
                found_count += 1
    return found_count


def scan_for_keys(
    segments: Collection[ColumnSegment], deleted_rows: DeletedRows, keys: Sequence[Words], thread_count: int
) -> Indexes:
    """Return the addresses of the live rows that have one of the distinct `keys`."""

    def scan_segment(segment: ColumnSegment) -> Indexes:
        chunks = [chunk for chunk in segment.chunks[-len(keys) :] if isinstance(chunk, WordChunk)]
        descriptors = np.array([(chunk.buffer.pin_array(), chunk.width, chunk.base) for chunk in chunks])
        positions = np.empty(segment.row_count, np.int64)
        positions = positions[
            : _find_candidates(descriptors, segment.row_count, bits, 64 - bit_count, positions)
        ]
        positions = positions[deleted_rows.get_live_mask(segment).take(positions)]
        codes = dictionary.find_codes(list(map(pa.array, _read_keys(segment, len(keys), positions))))
        return positions[codes != NULL_WORD] + segment.first_address

    dictionary, hashes = Dictionary([pa.int64()] * len(keys)), np.zeros(len(keys[0]), np.int64)
    dictionary.append_rows(list(map(pa.array, keys)))
    for words in keys:
        hashes = (hashes + words) * _MULTIPLIER
    bit_count = min(_FILTER_BITS_PER_KEY * len(hashes) + 8, _MAX_FILTER_BIT_COUNT).bit_length()
    is_set = np.zeros(1 << bit_count, np.bool_)
    is_set[hashes.view(np.uint64) >> np.uint64(64 - bit_count)] = True
    bits = np.packbits(is_set, bitorder="little")
    return np.concatenate([np.empty(0, np.int64), *map_in_threads(scan_segment, segments, thread_count)])
