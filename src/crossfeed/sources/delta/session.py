"""One log over all captured tables of a shard.

Each table has its own versions, so a position is a vector of them, and `offset` rises by the sum of their
increases. Sums order only vectors that are comparable. Therefore `fetch_head` and the reader take their
vectors under one lock, which makes them a chain: a checkpoint whose offset is at or past a head's is at or
past it in every table.

Every checkpoint is a version at which keys are unique, and backfill reads exactly such a version.
"""

import threading
import time
from collections.abc import Generator, Iterator
from contextlib import contextmanager

import msgspec
import pyarrow as pa

from crossfeed.config.sources import DeltaConfig
from crossfeed.model.errors import LogGapError, TransientError
from crossfeed.model.positions import Checkpoint, LogOffset, Position
from crossfeed.model.schema import TableSchema
from crossfeed.sources.context import ShardContext
from crossfeed.sources.delta.backfill import plan_chunks
from crossfeed.sources.delta.directory import TableDirectory
from crossfeed.sources.delta.lookups import read_page, scan_rows
from crossfeed.sources.delta.table_log import TableCursor, TableLog
from crossfeed.sources.log_batch import LogBatch
from crossfeed.sources.reads import Chunk, Page
from crossfeed.sources.session import SessionRequest, check_generation
from crossfeed.sources.warehouse import PollingSession, group_changes


class _ResumeToken(msgspec.Struct, frozen=True):
    """`former_cursors` are the last ones of the tables that were captured earlier in this generation."""

    cursors: dict[str, TableCursor]
    format_version: int = 1
    former_cursors: dict[str, TableCursor] = {}


def _decode_token(checkpoint: Checkpoint) -> _ResumeToken:
    return msgspec.msgpack.decode(checkpoint.resume_token, type=_ResumeToken)


class DeltaSession(PollingSession):
    def __init__(self, context: ShardContext[DeltaConfig], request: SessionRequest) -> None:
        token = _decode_token(request.checkpoint) if request.checkpoint else _ResumeToken({})
        cursors = token.cursors
        self._logs = {
            table.name: TableLog(TableDirectory(context, table.name), table, cursors.get(table.name))
            for table in request.tables
        }
        self._former_cursors = token.former_cursors | {
            name: cursor for name, cursor in cursors.items() if name not in self._logs
        }
        self._chunk_row_count = request.chunk_row_count
        self._head_lock = threading.Lock()
        self._generation, self._base_offset = request.first_generation, 0
        self._resumed_offset = request.checkpoint.position.log_offset if request.checkpoint else None
        if request.checkpoint:
            # The offset is the base plus the sum of the versions. It also rises when the table set changes.
            self._generation, offset = request.checkpoint.position.log_offset
            retained_sum = sum(cursor.version for name, cursor in cursors.items() if name in self._logs)
            self._base_offset = offset - retained_sum + (cursors.keys() != self._logs.keys())

    def run_poll(self, duration: float) -> Generator[LogBatch, None, None]:
        deadline = time.monotonic() + duration
        heads, log_offset = self._refresh_heads()
        changes = yield from group_changes(
            (name, part) for name, log in self._logs.items() for part in log.read_changes(*heads[name])
        )
        if not changes:
            time.sleep(max(0.0, deadline - time.monotonic()))
        gaps = {name: log.gap_cause for name, log in self._logs.items() if log.gap_cause}
        if gaps and log_offset == self._resumed_offset:
            # A new `partition_time_zone` is a gap without a commit. No head is probed before the first poll.
            self._base_offset += 1
            log_offset = (self._generation, log_offset[1] + 1)
        errors = {name: log.key_error for name, log in self._logs.items() if log.key_error}
        yield LogBatch(changes, self._build_checkpoint(log_offset), table_gaps=gaps, table_errors=errors)

    def fetch_head(self) -> LogOffset:
        return self._refresh_heads()[1]

    def plan_backfill(self, table: TableSchema, start: Checkpoint) -> list[bytes]:
        log = self._logs[table.name]
        with log.directory.translate_errors():
            snapshot = log.load_snapshot(_decode_token(start).cursors[table.name].version)
            return plan_chunks(snapshot, table, self._chunk_row_count, start.position.log_offset)

    def read_chunk(self, table: TableSchema, descriptor: bytes) -> Chunk:
        log = self._logs[table.name]
        with log.directory.translate_errors():
            return log.chunk_reader.read_chunk(table, descriptor)

    def retain_history(self, oldest_offset: LogOffset | None) -> LogOffset | None:
        """A version stays readable until VACUUM or log cleanup, which a reader cannot delay."""
        return (self._generation, 0)

    def look_up_rows(self, table: TableSchema, keys: pa.Table, position: Position) -> pa.Table:
        with self._read_history(table, position) as (log, version):
            parts = scan_rows(log.load_snapshot(version), table, keys)
            return pa.concat_tables([table.arrow_schema.empty_table(), *parts])

    def read_page(self, table: TableSchema, token: bytes, position: Position) -> Page:
        with self._read_history(table, position) as (log, version):
            return read_page(log, table, token, version, self._chunk_row_count)

    @contextmanager
    def _read_history(self, table: TableSchema, position: Position) -> Iterator[tuple[TableLog, int]]:
        log = self._logs[table.name]
        check_generation(log.directory.label, position, self._generation)
        version = int(position.table_texts[table.name])
        try:
            with log.directory.translate_errors():
                yield log, version
        except LogGapError as error:
            raise TransientError(
                f"a lookup needs version {version}, which delta.deletedFileRetentionDuration and "
                f"delta.logRetentionDuration must keep readable: {error.message}"
            ) from None

    def _refresh_heads(self) -> tuple[dict[str, tuple[int, str | None]], LogOffset]:
        with self._head_lock:
            heads = {name: log.refresh_head() for name, log in self._logs.items()}
        return heads, (self._generation, self._base_offset + sum(version for version, _ in heads.values()))

    def _build_checkpoint(self, log_offset: LogOffset) -> Checkpoint:
        cursors = {name: log.cursor for name, log in self._logs.items() if log.cursor}
        for name, cursor in cursors.items():
            former = self._former_cursors.pop(name, cursor)
            if former.table_id != cursor.table_id or former.version > cursor.version:
                raise LogGapError(
                    f"{self._logs[name].directory.label} was deleted and recreated: it does not continue "
                    f"from version {former.version}, at which it was last captured"
                )
        versions = {name: str(cursor.version) for name, cursor in cursors.items()}
        position = Position(*log_offset, table_texts=versions)
        position = msgspec.structs.replace(position, text=position.format_for_tables(versions))
        return Checkpoint(
            position, msgspec.msgpack.encode(_ResumeToken(cursors, former_cursors=self._former_cursors))
        )
