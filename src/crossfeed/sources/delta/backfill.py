"""Division of a snapshot into chunks of data file rows."""

import functools
import math
import threading
from collections.abc import Callable, Iterator, Mapping

import msgspec
import pyarrow as pa

from crossfeed.model.positions import LogOffset
from crossfeed.model.schema import TableSchema
from crossfeed.sources.delta.actions import DataFile
from crossfeed.sources.delta.data_files import DataFileReader, open_parquet_file
from crossfeed.sources.delta.directory import TableDirectory
from crossfeed.sources.delta.schema import DeltaColumn
from crossfeed.sources.delta.snapshot import Snapshot
from crossfeed.sources.lake.parquet import get_row_group_bounds, has_unbounded_values, read_ahead
from crossfeed.sources.lake.pruning import build_conditions
from crossfeed.sources.lake.split_reader import SplitReader
from crossfeed.sources.log_filter import filter_rows
from crossfeed.sources.reads import Chunk, limit_chunk_row_count

_OPEN_ROW_GROUP_COUNT = 8


class FileRange(msgspec.Struct, frozen=True):
    """`group_stop` is the end of the row group, if the range is only a part of one."""

    file: DataFile
    start: int
    stop: int | None
    group_stop: int | None = None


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


class ChunkReader:
    """Reads ranges of one table's files. Thread-safe."""

    def __init__(
        self, directory: TableDirectory, get_columns: Callable[[], Mapping[str, DeltaColumn]]
    ) -> None:
        self._directory = directory
        self._get_columns = get_columns
        self._lock = threading.Lock()
        self._get_split_reader = functools.lru_cache(_OPEN_ROW_GROUP_COUNT)(self._create_split_reader)

    def read_chunk(self, table: TableSchema, descriptor: bytes) -> Chunk:
        chunk = msgspec.msgpack.decode(descriptor, type=_ChunkDescriptor)
        return Chunk(self.read_ranges(table, chunk.ranges), chunk.high_offset)

    def read_ranges(self, table: TableSchema, ranges: list[FileRange]) -> pa.Table:
        parts = read_ahead(self._read_range(table, part) for part in ranges)
        return filter_rows(table, pa.concat_tables([table.arrow_schema.empty_table(), *parts]))

    def _read_range(self, table: TableSchema, part: FileRange) -> Iterator[pa.Table]:
        if part.stop is None or part.group_stop is None:
            yield from self._create_reader(table).read_rows(part.file, part.start, part.stop)
            return
        with self._lock:
            reader = self._get_split_reader(table, msgspec.msgpack.encode(part.file), part.group_stop)
        yield from reader.read_rows(part.start, part.stop)

    def _create_split_reader(self, table: TableSchema, encoded_file: bytes, group_stop: int) -> SplitReader:
        file = msgspec.msgpack.decode(encoded_file, type=DataFile)
        return SplitReader(
            lambda start: self._create_reader(table).read_indexed_rows(file, start, group_stop)
        )

    def _create_reader(self, table: TableSchema) -> DataFileReader:
        return DataFileReader(self._directory, table, self._get_columns(), build_conditions(table))


def group_ranges(
    snapshot: Snapshot, table: TableSchema, group_row_count: int, start: tuple[str, int] = ("", 0)
) -> Iterator[list[FileRange]]:
    """Yield at least one group of ranges, in order of path and row index, from `start` on."""
    group: list[FileRange] = []
    total_row_count = 0
    files = [file for file in snapshot.list_files(build_conditions(table)) if file.path >= start[0]]
    if files and has_unbounded_values(table):
        group_row_count = limit_chunk_row_count(group_row_count, _estimate_row_size(snapshot, table))
    for file_range, row_count in _split_files(snapshot, files, group_row_count):
        if (file_range.file.path, file_range.stop or math.inf) <= start:
            continue
        if group and total_row_count + row_count > group_row_count:
            yield group
            group, total_row_count = [], 0
        group.append(file_range)
        total_row_count += row_count
    yield group


def _split_files(
    snapshot: Snapshot, files: list[DataFile], chunk_row_count: int
) -> Iterator[tuple[FileRange, int]]:
    for file in files:
        row_count = snapshot.get_row_count(file)
        if row_count is not None and row_count <= chunk_row_count:
            yield FileRange(file, 0, None), row_count
            continue
        for group_start, group_stop in get_row_group_bounds(open_parquet_file(snapshot.directory, file)):
            for start in range(group_start, group_stop, chunk_row_count):
                stop = min(start + chunk_row_count, group_stop)
                is_split = (start, stop) != (group_start, group_stop)
                yield FileRange(file, start, stop, group_stop if is_split else None), stop - start


def _estimate_row_size(snapshot: Snapshot, table: TableSchema) -> float:
    """Return the decoded bytes per row at the start of the largest file."""
    file = max(snapshot.list_files(build_conditions(table)), key=lambda file: file.size or 0)
    rows = next(DataFileReader(snapshot.directory, table, snapshot.columns).read_rows(file), None)
    return rows.nbytes / rows.num_rows if rows else 0.0
