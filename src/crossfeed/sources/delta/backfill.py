"""Division of a snapshot into chunks of data file rows."""

from collections.abc import Iterator, Mapping

import msgspec
import pyarrow as pa

from crossfeed.model.positions import LogOffset
from crossfeed.model.schema import TableSchema
from crossfeed.sources.base import Chunk
from crossfeed.sources.delta.actions import DataFile
from crossfeed.sources.delta.data_files import DataFileReader, get_row_group_bounds, open_parquet_file
from crossfeed.sources.delta.directory import TableDirectory
from crossfeed.sources.delta.schema import DeltaColumn
from crossfeed.sources.delta.snapshot import Snapshot

# Each part of a split row group reads the group from its start. With the default chunk size, this factor
# keeps the usual groups of 2**20 rows whole.
_ROW_GROUP_SIZE_FACTOR = 5


class _FileRange(msgspec.Struct, frozen=True):
    file: DataFile
    start: int
    stop: int | None


class _ChunkDescriptor(msgspec.Struct, frozen=True):
    ranges: list[_FileRange]
    high_offset: LogOffset
    format_version: int = 1


def plan_chunks(snapshot: Snapshot, chunk_row_count: int, high_offset: LogOffset) -> list[bytes]:
    """Return descriptors that cover each row of `snapshot` once. `high_offset` includes its version."""
    chunks: list[list[_FileRange]] = [[]]
    total_row_count = 0
    for file_range, row_count in _split_files(snapshot, chunk_row_count):
        if chunks[-1] and total_row_count + row_count > chunk_row_count:
            chunks.append([])
            total_row_count = 0
        chunks[-1].append(file_range)
        total_row_count += row_count
    return [msgspec.msgpack.encode(_ChunkDescriptor(ranges, high_offset)) for ranges in chunks]


def read_chunk(
    directory: TableDirectory, table: TableSchema, columns: Mapping[str, DeltaColumn], descriptor: bytes
) -> Chunk:
    chunk = msgspec.msgpack.decode(descriptor, type=_ChunkDescriptor)
    reader = DataFileReader(directory, table, columns)
    parts = [rows for part in chunk.ranges for rows in reader.read_rows(part.file, part.start, part.stop)]
    return Chunk(pa.concat_tables(parts or [table.arrow_schema.empty_table()]), chunk.high_offset)


def _split_files(snapshot: Snapshot, chunk_row_count: int) -> Iterator[tuple[_FileRange, int]]:
    max_row_count = chunk_row_count * _ROW_GROUP_SIZE_FACTOR
    for file, row_count in snapshot.list_files():
        if row_count is not None and row_count <= chunk_row_count:
            yield _FileRange(file, 0, None), row_count
            continue
        for group_start, group_stop in get_row_group_bounds(open_parquet_file(snapshot.directory, file)):
            for start in range(group_start, group_stop, max_row_count):
                stop = min(start + max_row_count, group_stop)
                yield _FileRange(file, start, stop), stop - start
