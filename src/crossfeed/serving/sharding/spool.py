"""The rows that query nodes return for one fragment."""

import os
import threading
from collections.abc import Iterator
from functools import cached_property
from pathlib import Path
from typing import NamedTuple

import pyarrow as pa

from crossfeed.serving.errors import SqlError, SqlState
from crossfeed.storage.encoding import compress_table, decompress_table, deserialize_table, serialize_table
from crossfeed.storage.temporary_files import open_temporary_file

_MIN_COMPRESSED_BYTES = 32 * 2**10
_MAX_MEMORY_BYTES = 2 * 2**20
_MAX_DECOMPRESSED_BYTES = 8 * 2**20


def encode_chunk(table: pa.Table) -> bytes:
    """The first byte tells whether the rest is compressed."""
    if table.get_total_buffer_size() < _MIN_COMPRESSED_BYTES:
        return b"\0" + serialize_table(table).to_pybytes()
    return b"\1" + compress_table(table)


def decode_chunk(data: bytes) -> pa.Table:
    return decompress_table(data[1:]) if data[0] else deserialize_table(data[1:])


class ChunkLocation(NamedTuple):
    offset: int
    size: int


class ByteBudget:
    """Counts the uncompressed bytes that one query has gathered."""

    def __init__(self, max_bytes: int) -> None:
        self._max_bytes = max_bytes
        self.used_bytes = 0

    def add_bytes(self, byte_count: int) -> None:
        self.used_bytes += byte_count
        if byte_count > 0 and self.used_bytes > self._max_bytes:
            raise SqlError(
                SqlState.PROGRAM_LIMIT_EXCEEDED,
                f"the query needs more than {self._max_bytes} bytes of rows from the query nodes",
                "filter or aggregate the view (EXPLAIN shows what the query nodes run), "
                "or raise gateway.max_gathered_bytes",
            )


class Spool:
    """Compressed chunks in a temporary file, which DuckDB scans as an Arrow stream, any number of times.

    The stream has only the chunks in `locations`, so those of a failed attempt are never read.
    """

    def __init__(self, directory: Path, budget: ByteBudget) -> None:
        self.budget = budget
        self.locations: list[ChunkLocation] = []
        self._earlier_bytes = budget.used_bytes
        self._file = open_temporary_file(directory, _MAX_MEMORY_BYTES)
        self._lock = threading.Lock()

    @cached_property
    def byte_count(self) -> int:
        """The uncompressed size. It must be first read before the query gathers further rows."""
        return self.budget.used_bytes - self._earlier_bytes

    def write_chunk(self, data: bytes) -> ChunkLocation:
        with self._lock:
            return ChunkLocation(self._file.seek(0, os.SEEK_END), self._file.write(data))

    def close(self) -> None:
        with self._lock:
            self._file.close()

    def __arrow_c_schema__(self) -> object:
        return self.schema.__arrow_c_schema__()

    def __arrow_c_stream__(self, requested_schema: object = None) -> object:
        if self.small_table is not None:
            return self.small_table.to_reader().__arrow_c_stream__()
        return pa.RecordBatchReader.from_batches(self.schema, self.read_batches()).__arrow_c_stream__()

    @cached_property
    def small_table(self) -> pa.Table | None:
        """All rows, if they are few. DuckDB's low-priority threads then never hold the interpreter lock."""
        return None if self.byte_count > _MAX_DECOMPRESSED_BYTES else self.read_table().combine_chunks()

    def read_table(self) -> pa.Table:
        return pa.concat_tables(self.read_tables())

    @cached_property
    def schema(self) -> pa.Schema:
        return (self._read_chunk(self.locations[0]) if self.small_table is None else self.small_table).schema

    @cached_property
    def estimated_row_count(self) -> int:
        largest = max(self.locations, key=lambda location: location.size)
        byte_count = sum(location.size for location in self.locations)
        return len(self._read_chunk(largest)) * byte_count // largest.size

    def read_batches(self) -> Iterator[pa.RecordBatch]:
        for table in self.read_tables():
            yield from table.to_batches()

    def read_tables(self) -> Iterator[pa.Table]:
        """Shards differ in offset widths and time zone labels if only some of them have used DuckDB."""
        schema = None
        for table in map(self._read_chunk, self.locations):
            schema = schema or table.schema
            yield table if table.schema == schema else table.cast(schema)

    def _read_chunk(self, location: ChunkLocation) -> pa.Table:
        with self._lock:
            self._file.seek(location.offset)
            data = self._file.read(location.size)
        return decode_chunk(data)
