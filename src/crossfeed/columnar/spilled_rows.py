"""Rows that do not fit in a step's memory, in buckets of a local file."""

import zlib
from collections.abc import Iterable, Iterator

import numpy as np
import pyarrow as pa

from crossfeed.columnar.arena import Arena, build_corruption_error
from crossfeed.columnar.hashing import Hashes

BUCKET_COUNT = 256


class SpilledRows:
    def __init__(self, schema: pa.Schema) -> None:
        self.row_count = 0
        self._schema = schema
        self._arena = Arena()
        # The offset, the size and the checksum of each batch.
        self._buckets: list[list[tuple[int, int, int]]] = [[] for _ in range(BUCKET_COUNT)]

    def add_rows(self, rows: pa.Table, hashes: Hashes) -> None:
        """Rows with equal `hashes` go to one bucket."""
        buckets = (hashes % np.uint64(BUCKET_COUNT)).astype(np.uint8)
        rows, counts = rows.take(np.argsort(buckets, kind="stable")), np.bincount(buckets)
        for bucket, (end, count) in enumerate(zip(np.cumsum(counts).tolist(), counts.tolist(), strict=True)):
            for batch in rows.slice(end - count, count).to_batches() if count else ():
                data = np.frombuffer(batch.serialize(), np.uint8)
                offset = self._arena.allocate(len(data))
                self._arena.data[offset : offset + len(data)] = data
                self._buckets[bucket].append((offset, len(data), zlib.crc32(data.data)))
        self.row_count += rows.num_rows

    def read_rows(self, buckets: Iterable[int]) -> Iterator[pa.Table]:
        for offset, size, checksum in (item for bucket in buckets for item in self._buckets[bucket]):
            data = self._arena.data[offset : offset + size].tobytes()
            if zlib.crc32(data) != checksum:
                raise build_corruption_error()
            yield pa.Table.from_batches([pa.ipc.read_record_batch(pa.py_buffer(data), self._schema)])
