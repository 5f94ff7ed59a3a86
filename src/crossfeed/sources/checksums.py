"""Comparison of stored rows with a live table by bucket checksums.

The source divides its rows into key ranges, and each range into buckets by a hash of the key. A bucket's
checksum is the sum of its row hashes. The same is computed here over the stored rows and uploaded, so only
the rows of differing buckets leave the source.

Correctness needs two things of a connector: each source row is in exactly one bucket, and a source row and a
stored row have the same hash input only if the first decodes to the second. A bucket with equal sums then
holds the same rows on both sides, unless hashes collide. If the two sides encode a value differently, or put
a key in different buckets, more buckets differ. That costs egress and nothing else, because the rows of all
differing buckets are compared by key afterwards.
"""

from abc import ABC, abstractmethod
from collections.abc import Callable, Iterator

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from numpy.typing import NDArray

from crossfeed.columnar.arrays import Indexes, Mask
from crossfeed.columnar.hashing import Hashes
from crossfeed.model.concurrency import map_in_threads
from crossfeed.sources.error_cells import find_rows_with_errors

ReadRows = Callable[[], Iterator[pa.Table]]
"""Streams the same rows on every call."""
AddRows = Callable[[pa.Table], None]

BUCKET_ROW_COUNT = 8
_MAX_TOTAL_BUCKET_COUNT = 1 << 26
_HASH_BATCH_ROW_COUNT = 1 << 16


class TableChecksums(ABC):
    """The checksum queries of one table, and their local equivalents. Methods are thread-safe.

    Attributes:
        range_count: The number of key ranges. Ranges keep each query short.
        max_bucket_count: The limit on the buckets of one range.
    """

    range_count = 1
    max_bucket_count: int

    def assign_ranges(self, rows: pa.Table) -> Indexes:
        """Return the index of each row's key range."""
        return np.zeros(rows.num_rows, np.int64)

    @abstractmethod
    def hash_keys(self, rows: pa.Table) -> Hashes:
        """Return the hash of each key. A row's bucket is this modulo its range's bucket count."""

    @abstractmethod
    def hash_rows(self, rows: pa.Table) -> Hashes:
        """Return the hash that the source computes for each of `rows`."""

    @abstractmethod
    def fetch_differing_buckets(self, range_index: int, sums: Hashes, add_rows: AddRows) -> Mask:
        """Return which of a range's bucket `sums` the source does not have, and add those buckets' rows."""


def select_differing_rows(
    checksums: TableChecksums,
    read_stored_rows: ReadRows,
    add_stored_rows: AddRows,
    add_source_rows: AddRows,
    thread_count: int,
) -> None:
    """Add both sides' rows of the buckets that differ. The callbacks are called from several threads."""

    def map_stored_rows(function: Callable[[pa.Table], tuple]) -> Iterator[tuple]:
        return map_in_threads(function, _slice_tables(read_stored_rows()), thread_count)

    row_counts = np.zeros(checksums.range_count, np.int64)
    for rows in _slice_tables(read_stored_rows()):
        np.add.at(row_counts, checksums.assign_ranges(rows), 1)
    bucket_row_count = max(BUCKET_ROW_COUNT, row_counts.sum() // _MAX_TOTAL_BUCKET_COUNT + 1)
    bucket_counts = np.minimum(row_counts // bucket_row_count + 1, checksums.max_bucket_count)
    offsets = np.concatenate([[0], np.cumsum(bucket_counts)])

    def assign_buckets(rows: pa.Table) -> Indexes:
        ranges = checksums.assign_ranges(rows)
        buckets = checksums.hash_keys(rows) % bucket_counts[ranges].astype(np.uint64)
        return offsets[ranges] + buckets.astype(np.int64)

    def hash_rows(rows: pa.Table) -> Hashes:
        """An error cell is stored as NULL, and must not match a NULL that has replaced it in the source."""
        return checksums.hash_rows(rows) + find_rows_with_errors(rows)

    sums = np.zeros(offsets[-1], np.uint64)
    for buckets, hashes in map_stored_rows(lambda rows: (assign_buckets(rows), hash_rows(rows))):
        np.add.at(sums, buckets, hashes)

    def compare_range(index: int) -> Mask:
        return checksums.fetch_differing_buckets(
            index, sums[offsets[index] : offsets[index + 1]], add_source_rows
        )

    differs = np.concatenate(list(map_in_threads(compare_range, range(checksums.range_count), thread_count)))
    if differs.any():
        for rows, buckets in map_stored_rows(lambda rows: (rows, assign_buckets(rows))):
            add_stored_rows(rows.filter(differs[buckets]))


def count_preceding_bounds(values: pa.Array, bounds: pa.Array) -> Indexes:
    """Return how many of `bounds` are at or below each of `values`. Text compares by its bytes."""
    order: NDArray[np.uint64] = pc.sort_indices(pa.concat_arrays([bounds, values])).to_numpy()
    counts = np.empty(len(order), np.int64)
    counts[order] = np.cumsum(order < len(bounds))
    return counts[len(bounds) :]


def _slice_tables(tables: Iterator[pa.Table]) -> Iterator[pa.Table]:
    for table in tables:
        for start in range(0, table.num_rows, _HASH_BATCH_ROW_COUNT):
            yield table.slice(start, _HASH_BATCH_ROW_COUNT).combine_chunks()
