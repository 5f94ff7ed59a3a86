"""Division of a snapshot into chunks of data file rows."""

import math
from collections.abc import Iterator, Mapping

import msgspec
import pyarrow as pa

from crossfeed.model.positions import LogOffset
from crossfeed.model.schema import TableSchema
from crossfeed.sources.base import Chunk
from crossfeed.sources.delta.actions import DataFile
from crossfeed.sources.delta.data_files import (
    DataFileReader,
    get_row_group_bounds,
    open_parquet_file,
    read_ahead,
)
from crossfeed.sources.delta.directory import TableDirectory
from crossfeed.sources.delta.pruning import build_conditions
from crossfeed.sources.delta.schema import DeltaColumn
from crossfeed.sources.delta.snapshot import Snapshot
from crossfeed.sources.log_filter import filter_rows

# Each part of a split row group reads the group from its start. With the default chunk size, this factor
# keeps the usual groups of 2**20 rows whole.
_ROW_GROUP_SIZE_FACTOR = 5


class FileRange(msgspec.Struct, frozen=True):
    file: DataFile
    start: int
    stop: int | None


class _ChunkDescriptor(msgspec.Struct, frozen=True):
    ranges: list[FileRange]
    high_offset: LogOffset
    format_version: int = 1


def plan_chunks(
    snapshot: Snapshot, table: TableSchema, chunk_row_count: int, high_offset: LogOffset
) -> list[bytes]:
    """Return descriptors that cover each needed row once. `high_offset` includes the snapshot's version."""
    groups = group_ranges(snapshot, table, chunk_row_count)
    return [msgspec.msgpack.encode(_ChunkDescriptor(ranges, high_offset)) for ranges in groups]


def read_chunk(
    directory: TableDirectory, table: TableSchema, columns: Mapping[str, DeltaColumn], descriptor: bytes
) -> Chunk:
    chunk = msgspec.msgpack.decode(descriptor, type=_ChunkDescriptor)
    return Chunk(read_ranges(directory, table, columns, chunk.ranges), chunk.high_offset)


def group_ranges(
    snapshot: Snapshot, table: TableSchema, group_row_count: int, start: tuple[str, int] = ("", 0)
) -> Iterator[list[FileRange]]:
    """Yield at least one group of ranges, in order of path and row index, from `start` on."""
    group: list[FileRange] = []
    total_row_count = 0
    files = [file for file in snapshot.list_files(build_conditions(table)) if file.path >= start[0]]
    for file_range, row_count in _split_files(snapshot, files, group_row_count):
        if (file_range.file.path, file_range.stop or math.inf) <= start:
            continue
        if group and total_row_count + row_count > group_row_count:
            yield group
            group, total_row_count = [], 0
        group.append(file_range)
        total_row_count += row_count
    yield group


def read_ranges(
    directory: TableDirectory, table: TableSchema, columns: Mapping[str, DeltaColumn], ranges: list[FileRange]
) -> pa.Table:
    reader = DataFileReader(directory, table, columns, build_conditions(table))
    parts = read_ahead(reader.read_rows(part.file, part.start, part.stop) for part in ranges)
    return filter_rows(table, pa.concat_tables([table.arrow_schema.empty_table(), *parts]))


def _split_files(
    snapshot: Snapshot, files: list[DataFile], chunk_row_count: int
) -> Iterator[tuple[FileRange, int]]:
    max_row_count = chunk_row_count * _ROW_GROUP_SIZE_FACTOR
    for file in files:
        row_count = snapshot.get_row_count(file)
        if row_count is not None and row_count <= chunk_row_count:
            yield FileRange(file, 0, None), row_count
            continue
        for group_start, group_stop in get_row_group_bounds(open_parquet_file(snapshot.directory, file)):
            for start in range(group_start, group_stop, max_row_count):
                stop = min(start + max_row_count, group_stop)
                yield FileRange(file, start, stop), stop - start
