"""One stream of the binary log, with the reads that are tied to its positions.

The same server continues by file and offset, after showing the event that ends there again. Another server
continues by GTIDs, in the next generation, if it has all of them. Everything else is a gap.

The first checkpoint waits until the log has passed the head at which each new layout was read. At a first
start or on another server it also waits for the head, since only there do the GTIDs describe the position.
"""

import time

import msgspec
import pyarrow as pa

from crossfeed.model.errors import LogGapError, TransientError
from crossfeed.model.positions import Checkpoint, LogOffset, Position
from crossfeed.model.schema import TableSchema
from crossfeed.sources.checksums import TableChecksums
from crossfeed.sources.log_batch import LogBatch
from crossfeed.sources.mysql.connection import Connection, ConnectionPool, Context
from crossfeed.sources.mysql.log.commit_gate import CommitBarrier, fetch_committed_position
from crossfeed.sources.mysql.log.gtids import GtidSet, fetch_gtid_set, parse_gtid_set
from crossfeed.sources.mysql.log.layouts import LayoutLoader
from crossfeed.sources.mysql.log.reader import MAX_BATCH_SIZE, BinlogReader, Boundary
from crossfeed.sources.mysql.log.table_log import TableLog, TableStates
from crossfeed.sources.mysql.reads.backfill import format_ranges, open_table, plan_bounds
from crossfeed.sources.mysql.reads.checksums import MySqlChecksums
from crossfeed.sources.mysql.reads.filters import format_predicate
from crossfeed.sources.mysql.reads.results import read_rows
from crossfeed.sources.mysql.server import fetch_head, fetch_settings
from crossfeed.sources.reads import Chunk
from crossfeed.sources.session import SessionRequest, SourceSession

_COMMIT_WAIT_SUBJECT = "the source to commit the transactions that its binary log already has"
_COMMIT_POLL_DELAYS = (0.002, 0.005, 0.02, 0.05, 0.1)


class _ResumeToken(msgspec.Struct, frozen=True):
    """`gtids` is None if the position cannot be described by GTIDs."""

    server_id: str
    is_mariadb: bool
    database: str
    boundary: Boundary
    gtids: str | None
    tables: TableStates


class MySqlSession(SourceSession):
    def __init__(self, context: Context, request: SessionRequest) -> None:
        self._context, self._pool = context, ConnectionPool(context)
        self._chunk_row_count = request.chunk_row_count
        self._generation = (
            request.checkpoint.position.generation if request.checkpoint else request.first_generation
        )
        self._checkpoint = request.checkpoint
        self._held: tuple[LogBatch, CommitBarrier] | None = None
        self._uncompared_names: set[str] = set()
        try:
            self._open_log(request)
        except BaseException:
            self.close()
            raise

    def read_log(self, duration: float) -> LogBatch:
        if self._held is None:
            self._read_groups(time.monotonic() + duration)
            batch = self._build_batch()
            if batch.checkpoint is None or batch.checkpoint == self._checkpoint:
                return self._release_batch(batch)
            xids, self._log.committed_xids = self._log.committed_xids, set()
            self._held = batch, CommitBarrier(self._reader.commit_offset, xids, self._reader.gtids)
        batch, barrier = self._held
        if self._poll_barrier(barrier):
            self._held = None
            return self._release_batch(batch)
        return LogBatch({}, None)

    def fetch_head(self) -> LogOffset:
        with self._pool.acquire() as connection:
            return self._generation, fetch_head(connection).offset

    def plan_backfill(self, table: TableSchema, start: Checkpoint) -> list[bytes]:
        with open_table(self._pool, table) as (connection, layout):
            bounds = plan_bounds(connection, table, layout, self._chunk_row_count)
        return [condition.encode() for condition in format_ranges(table, bounds)]

    def read_chunk(self, table: TableSchema, descriptor: bytes) -> Chunk:
        with open_table(self._pool, table) as (connection, layout):
            condition = f"{descriptor.decode()} AND {format_predicate(table, layout)}"
            parts = [table.arrow_schema.empty_table(), *read_rows(connection, table, layout, condition)]
            return Chunk(pa.concat_tables(parts), (self._generation, fetch_head(connection).offset))

    def create_checksums(self, table: TableSchema, start: Checkpoint) -> TableChecksums:
        return MySqlChecksums(self._pool, table, self._chunk_row_count)

    def close(self) -> None:
        self._pool.close()

    def _open_log(self, request: SessionRequest) -> None:
        connection = self._pool.open_connection()
        self._server = server = connection.server
        token = self._checkpoint and msgspec.msgpack.decode(self._checkpoint.resume_token, type=_ResumeToken)
        start: Boundary | None
        if not token:
            start, gtids = self._find_first_position(connection)
        elif (token.is_mariadb, token.database) != (server.is_mariadb, server.database):
            raise LogGapError(f"{self._context.label}: the URL leads to another database")
        elif token.server_id == server.server_id:
            start, gtids = token.boundary, parse_gtid_set(connection, token.gtids)
        else:
            start, gtids = None, self._check_failover(connection, token)
            self._generation += 1
        head_offset = fetch_head(connection).offset
        if start and head_offset < start.position.offset:
            raise LogGapError(f"{self._context.label}: the binary log now ends before {start.position}")
        states = token.tables if token else TableStates()
        self._log = TableLog(self._context, server.database, request.tables, states)
        self._skipped_tables = dict(self._log.problems)
        self._layouts = LayoutLoader(self._pool, self._log)
        self._min_offset = self._layouts.read_first_layouts()
        if not (token and start):
            self._min_offset = max(self._min_offset, head_offset, self._layouts.comparison_offset)
        self._reader = BinlogReader(connection, self._log, start, gtids)

    def _find_first_position(self, connection: Connection) -> tuple[Boundary, GtidSet]:
        """Return a position whose commits are visible, and GTIDs that include at least those."""
        if connection.server.is_mariadb:
            return Boundary(fetch_committed_position(connection)), fetch_gtid_set(connection)
        head, barrier = fetch_head(connection), CommitBarrier(0, (), None)
        with self._context.waits.track(_COMMIT_WAIT_SUBJECT):
            while not self._poll_barrier(barrier):
                pass
        return Boundary(head), fetch_gtid_set(connection)

    def _check_failover(self, connection: Connection, token: _ResumeToken) -> GtidSet:
        prefix = f"{self._context.label}: the URL leads to the server {self._server.server_id}"
        gtids, settings = parse_gtid_set(connection, token.gtids), fetch_settings(connection)
        if not token.gtids or not settings.logs_replicated_changes or settings.get("gtid_mode", "ON") != "ON":
            raise LogGapError(
                f"{prefix}, whose log cannot be matched by GTIDs with that of {token.server_id}"
            )
        if gtids.is_executed(connection):
            return gtids
        if settings["read_only"] != "OFF":
            raise TransientError(
                f"{prefix}, a read-only replica that lacks transactions which were captured",
                "Wait until it has applied them, or promote it.",
            )
        raise LogGapError(f"{prefix}, which lacks transactions that were captured from {token.server_id}")

    def _read_groups(self, deadline: float) -> None:
        while True:
            self._layouts.update_layouts(self._reader.boundary.position.offset)
            stop_offset = self._layouts.next_offset
            self._reader.read_groups(deadline, stop_offset)
            self._skipped_tables |= self._log.problems
            self._layouts.update_layouts(self._reader.boundary.position.offset)
            if stop_offset is None or self._reader.boundary.position.offset < stop_offset:
                return

    def _build_batch(self) -> LogBatch:
        log, boundary = self._log, self._reader.boundary
        offset = (self._generation, boundary.position.offset)
        has_advanced = self._checkpoint is None or offset > self._checkpoint.position.log_offset
        is_reached = boundary.position.offset >= self._min_offset
        if log.open_byte_count >= MAX_BATCH_SIZE and not (is_reached and has_advanced and log.is_at_boundary):
            log.release_open_rows()
        changes = log.take_changes()
        self._uncompared_names |= changes.keys()
        if not is_reached or not log.is_at_boundary or not self._confirm_layouts():
            return LogBatch(changes, None)
        if log.gaps and not has_advanced:  # A gap in one table needs a new offset.
            raise LogGapError(*next(iter(log.gaps.values())).split("\nHint: ", 1))
        gaps = self._skipped_tables | log.gaps if has_advanced and self._checkpoint else {}
        log.gaps, self._skipped_tables = {}, dict(log.problems)
        server, gtids = self._server, self._reader.gtids
        gtid_text = str(gtids) if gtids.is_complete else None
        token = _ResumeToken(
            server.server_id, server.is_mariadb, server.database, boundary, gtid_text, log.get_states()
        )
        checkpoint = Checkpoint(Position(*offset, str(boundary.position)), msgspec.msgpack.encode(token))
        return LogBatch(changes, checkpoint, table_gaps=gaps, table_errors=dict(log.problems))

    def _confirm_layouts(self) -> bool:
        """Return false while unlogged DDL may have preceded a row that was read since the last checkpoint."""
        if not self._layouts.confirm_layouts(self._uncompared_names):
            return False
        self._uncompared_names.clear()
        return True

    def _release_batch(self, batch: LogBatch) -> LogBatch:
        self._checkpoint = batch.checkpoint or self._checkpoint
        return batch

    def _poll_barrier(self, barrier: CommitBarrier) -> bool:
        for delay in _COMMIT_POLL_DELAYS:
            with self._pool.acquire() as connection:
                if barrier.is_passed(connection):
                    self._context.waits.set_wait("commit", None)
                    return True
            time.sleep(delay)
        self._context.waits.set_wait("commit", _COMMIT_WAIT_SUBJECT)
        return False
