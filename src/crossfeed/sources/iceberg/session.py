"""One log over all captured tables of a shard.

A position is a vector of snapshots. Its offset rises whenever a reading of the catalog differs from the
previous one. `fetch_head` and the polls take their readings under one lock, so a checkpoint at or past a
head's offset has every table at that head or later. The offset is at least the time of the last commit, so
that a new session also reaches the heads of earlier ones.

A rollback or a new table of the same name lowers a sequence number, and so raises the generation. A rollback
needs no repair.

One commit can change several tables, and a REST catalog is asked for each table separately. Two consecutive
readings show that the tables which are equal in both had those versions at one moment. A poll reads until
that holds for all tables. If it gives up, the views that join a changing table wait.
"""

import functools
import threading
import time
from collections.abc import Generator

import msgspec
import pyarrow as pa

from crossfeed.model.errors import ConfigError, TableLockedError
from crossfeed.model.positions import Checkpoint, LogOffset, Position
from crossfeed.model.schema import TableSchema
from crossfeed.sources.iceberg.catalog import Catalog, CatalogTable, Context
from crossfeed.sources.iceberg.files import FileReader
from crossfeed.sources.iceberg.manifests import FileSet
from crossfeed.sources.iceberg.table_log import TableCursor, TableLog, get_sequence_number
from crossfeed.sources.lake.parquet import read_ahead
from crossfeed.sources.lake.pruning import build_conditions
from crossfeed.sources.lake.split_reader import SplitReader
from crossfeed.sources.log_batch import LogBatch, list_pair_keys
from crossfeed.sources.log_filter import filter_rows
from crossfeed.sources.reads import Chunk, limit_chunk_row_count
from crossfeed.sources.session import SessionRequest
from crossfeed.sources.warehouse import PollingSession, group_changes

_OPEN_FILE_COUNT = 8
_COMPRESSION_RATIO = 4
_MAX_REPEATED_READING_COUNT = 10


class _ResumeToken(msgspec.Struct, frozen=True):
    """`sequence_numbers` also has tables that are no longer read. `versions` identifies the reading."""

    cursors: dict[str, TableCursor] = {}
    sequence_numbers: dict[str, int] = {}
    versions: dict[str, str] = {}


class _ChunkDescriptor(msgspec.Struct, frozen=True):
    """`ranges` has the path of a data file, and the start and the stop of its row indexes."""

    manifest_list: str
    ranges: list[tuple[str, int, int]]
    high_offset: LogOffset


def _decode_token(checkpoint: Checkpoint | None) -> _ResumeToken:
    return (
        msgspec.msgpack.decode(checkpoint.resume_token, type=_ResumeToken) if checkpoint else _ResumeToken()
    )


class IcebergSession(PollingSession):
    def __init__(self, context: Context, request: SessionRequest) -> None:
        token = _decode_token(request.checkpoint)
        self._catalog, self._chunk_row_count = Catalog(context), request.chunk_row_count
        self._logs = {table.name: TableLog(table, token.cursors.get(table.name)) for table in request.tables}
        self._lock = threading.Lock()
        self._versions, self._sequence_numbers = token.versions, dict(token.sequence_numbers)
        self._offset = (
            request.checkpoint.position.log_offset if request.checkpoint else (request.first_generation, 0)
        )
        self._checkpoint_offset = self._offset
        self._simultaneous_versions: dict[str, str] = {}
        self._pair_errors: dict[str, str] = {}
        self._load_files = functools.lru_cache(_OPEN_FILE_COUNT)(self._fetch_files)
        self._get_split_reader = functools.lru_cache(_OPEN_FILE_COUNT)(self._create_split_reader)
        self._chunk_lock = threading.Lock()

    def run_poll(self, duration: float) -> Generator[LogBatch, None, None]:
        deadline = time.monotonic() + duration
        with self._lock:
            sources, pair_errors = self._load_simultaneous_tables()
            offset, versions, sequence_numbers = self._offset, self._versions, dict(self._sequence_numbers)
        cursors = self._list_cursors()
        changes = yield from group_changes(
            (name, part) for name, log in self._logs.items() for part in log.read_changes(sources[name])
        )
        gaps = {name: log.gap_cause for name, log in self._logs.items() if log.gap_cause}
        has_changed = changes or gaps or cursors != self._list_cursors() or pair_errors != self._pair_errors
        self._pair_errors = pair_errors
        if offset == self._checkpoint_offset and has_changed:
            # An error has ended, or the columns differ, without a commit. A later head stays later.
            offset = (offset[0], offset[1] + 1)
            with self._lock:
                self._offset = max(self._offset, offset)
        if not changes:
            time.sleep(max(0.0, deadline - time.monotonic()))
        cursors, self._checkpoint_offset = self._list_cursors(), offset
        texts = {
            name: f"{name}={cursors[name].sequence_number if name in cursors else 0}" for name in self._logs
        }
        position = Position(*offset, ",".join(sorted(texts.values())), texts)
        checkpoint = Checkpoint(
            position, msgspec.msgpack.encode(_ResumeToken(cursors, sequence_numbers, versions))
        )
        errors = {name: log.error for name, log in self._logs.items() if log.error}
        yield LogBatch(changes, checkpoint, table_gaps=gaps, table_errors=errors | pair_errors)

    def fetch_head(self) -> LogOffset:
        with self._lock:
            self._load_tables()
            return self._offset

    def plan_backfill(self, table: TableSchema, start: Checkpoint) -> list[bytes]:
        reader, manifest_list = (
            self._get_reader(table.name),
            _decode_token(start).cursors[table.name].manifest_list,
        )
        groups: list[list[tuple[str, int, int]]] = [[]]
        filled_share = 0.0
        with self._catalog.translate_errors():
            files = reader.list_files(self._load_files(table.name, manifest_list), build_conditions(table))
        for file in files:
            row_count = file.record.record_count
            row_size = _COMPRESSION_RATIO * file.record.file_size_in_bytes / max(row_count, 1000)
            step = limit_chunk_row_count(self._chunk_row_count, row_size)
            for first in range(0, row_count, step):
                stop = min(first + step, row_count)
                if (filled_share := filled_share + (stop - first) / step) > 1 and groups[-1]:
                    groups.append([])
                    filled_share = (stop - first) / step
                groups[-1].append((file.path, first, stop))
        high_offset = start.position.log_offset
        return [msgspec.msgpack.encode(_ChunkDescriptor(manifest_list, item, high_offset)) for item in groups]

    def read_chunk(self, table: TableSchema, descriptor: bytes) -> Chunk:
        chunk = msgspec.msgpack.decode(descriptor, type=_ChunkDescriptor)

        def read_range(path: str, start: int, stop: int) -> Generator[pa.Table, None, None]:
            with self._chunk_lock:
                reader = self._get_split_reader(table, chunk.manifest_list, path)
            yield from reader.read_rows(start, stop)

        with self._catalog.translate_errors():
            parts = read_ahead(read_range(*item) for item in chunk.ranges)
            return Chunk(
                filter_rows(table, pa.concat_tables([table.arrow_schema.empty_table(), *parts])),
                chunk.high_offset,
            )

    def _list_cursors(self) -> dict[str, TableCursor]:
        return {name: log.cursor for name, log in self._logs.items() if log.cursor}

    def _load_simultaneous_tables(self) -> tuple[dict[str, CatalogTable | ConfigError], dict[str, str]]:
        """Return a reading, and an error for each pair of tables in which it may have half of a commit."""
        sources = self._load_tables()
        if (
            self._catalog.has_atomic_readings
            or len(sources) < 2
            or self._versions == self._simultaneous_versions
        ):
            return sources, {}
        for _ in range(_MAX_REPEATED_READING_COUNT):
            earlier_versions, sources = self._versions, self._load_tables()
            if self._versions == earlier_versions:
                self._simultaneous_versions = earlier_versions
                return sources, {}
        equal_names = [name for name in sources if self._versions[name] == earlier_versions[name]]
        message = (
            f"{self._catalog.context.label}: tables of this view changed during every reading, "
            "so they may have half of a commit\nHint: Commit less often, or raise max_queries_per_second."
        )
        return sources, dict.fromkeys(sorted(list_pair_keys(sources) - list_pair_keys(equal_names)), message)

    def _load_tables(self) -> dict[str, CatalogTable | ConfigError]:
        """Take a reading of the catalog, and give it its offset. The caller holds the lock."""
        sources = self._catalog.load_tables(self._logs)
        loaded = {name: item for name, item in sources.items() if isinstance(item, CatalogTable)}
        versions = {name: loaded[name].metadata_location if name in loaded else "" for name in sources}
        if versions != self._versions:
            numbers = {name: get_sequence_number(item) for name, item in loaded.items()}
            has_gone_back = any(
                number < self._sequence_numbers.get(name, 0) for name, number in numbers.items()
            )
            # A step of 2 leaves room for the step of a poll.
            offset = max([self._offset[1] + 2, *(item.metadata.last_updated_ms for item in loaded.values())])
            self._offset, self._versions = (self._offset[0] + has_gone_back, offset), versions
            self._sequence_numbers |= numbers
        return sources

    def _get_reader(self, name: str) -> FileReader:
        if reader := self._logs[name].reader:
            return reader
        raise TableLockedError(self._logs[name].error)  # Capture tries such a table again later.

    def _fetch_files(self, name: str, manifest_list: str) -> FileSet:
        return FileSet(self._get_reader(name).source, manifest_list, self._logs[name].files)

    def _create_split_reader(self, table: TableSchema, manifest_list: str, path: str) -> SplitReader:
        files = self._load_files(table.name, manifest_list)
        file, conditions = files.data_files[path], build_conditions(table)
        return SplitReader(
            lambda start: self._get_reader(table.name).read_live_rows(files, file, table, conditions, start)
        )
