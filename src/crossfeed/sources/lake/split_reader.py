"""One pass over a row group that is split into several chunks.

Parquet can only decode a row group from its start, so reading each chunk on its own would be quadratic.
Capture asks for chunks in order, a few at a time, so few rows wait here for their chunk.
"""

import threading
from collections.abc import Callable, Iterator

import numpy as np
import pyarrow as pa

from crossfeed.columnar.arrays import Indexes

IndexedRows = tuple[Indexes, pa.Table]


class SplitReader:
    """`read_from(start)` yields a file's rows from the index `start` on, with their indexes. Thread-safe."""

    def __init__(self, read_from: Callable[[int], Iterator[IndexedRows]]) -> None:
        self._read_from = read_from
        self._lock = threading.Lock()
        self._batches: Iterator[IndexedRows] = iter(())
        self._buffer: list[IndexedRows] = []
        self._next_index = 0
        self._first_index: int | None = None
        self._taken_ranges: list[range] = []

    def read_rows(self, start: int, stop: int) -> list[pa.Table]:
        """Return the rows with an index in `[start, stop)`."""
        with self._lock:
            # None makes the next call start again if this one raises.
            first_index, self._first_index = self._first_index, None
            is_taken = any(start < taken.stop and taken.start < stop for taken in self._taken_ranges)
            if first_index is None or start < first_index or is_taken:
                self._batches, self._buffer, self._taken_ranges = self._read_from(start), [], []
                first_index = self._next_index = start
            while self._next_index < stop and (batch := next(self._batches, None)):
                self._buffer.append(batch)
                self._next_index = int(np.max(batch[0] + 1, initial=self._next_index))
            parts, buffered, self._buffer = [], self._buffer, []
            for indexes, rows in buffered:
                is_inside = (indexes >= start) & (indexes < stop)
                parts.append(rows.filter(is_inside))
                if not is_inside.all():
                    self._buffer.append((indexes[~is_inside], rows.filter(~is_inside)))
            self._taken_ranges.append(range(start, stop))
            self._first_index = first_index
            return parts
