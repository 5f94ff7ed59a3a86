"""One stream of the binary log, with the reads that are tied to its positions.

The same server continues by file and offset, after showing the event that ends there again. Another server
continues in the next generation, if `log.failover` finds the position. Everything else is a gap.

The first checkpoint waits until the log has passed the head at which each new layout was read. At a first
start or on another server it also waits for the head, since only there do the GTIDs describe the position.
"""

import math
import time
from collections.abc import Sequence

import msgspec
import pyarrow as pa

from crossfeed.model.errors import LogGapError
from crossfeed.model.positions import Checkpoint, LogOffset, Position
from crossfeed.model.schema import TableSchema
from crossfeed.sources.checksums import TableChecksums
from crossfeed.sources.log_batch import LogBatch
from crossfeed.sources.mysql.connection import Connection, ConnectionPool, Context, ServerIdentity, get_origin
from crossfeed.sources.mysql.log.commit_gate import CommitBarrier, fetch_committed_position
from crossfeed.sources.mysql.log.continuity import ContinuityChecker, ReplicationState
from crossfeed.sources.mysql.log.failover import OTHER_TRANSACTIONS_CAUSE, describe_server, find_continuation
from crossfeed.sources.mysql.log.gtids import GtidSet, fetch_gtid_set, parse_gtid_set
from crossfeed.sources.mysql.log.layouts import LayoutLoader
from crossfeed.sources.mysql.log.reader import MAX_BATCH_SIZE, BinlogReader, Boundary
from crossfeed.sources.mysql.log.replica_gate import ListedReplica, ReplicaGate
from crossfeed.sources.mysql.log.table_log import TableLog, TableStates
from crossfeed.sources.mysql.reads.backfill import format_ranges, open_table, plan_bounds
from crossfeed.sources.mysql.reads.checksums import MySqlChecksums
from crossfeed.sources.mysql.reads.filters import format_predicate
from crossfeed.sources.mysql.reads.results import read_rows
from crossfeed.sources.mysql.server import fetch_head
from crossfeed.sources.reads import Chunk
from crossfeed.sources.session import SessionRequest, SourceSession

_COMMIT_WAIT_SUBJECT = "the source to commit the transactions that its binary log already has"
_COMMIT_POLL_DELAYS = (0.002, 0.005, 0.02, 0.05, 0.1)
_PROMPT_REPLICA_SECONDS = 0.05
_IDLE_CHECK_INTERVAL_SECONDS = 2.0


class _ResumeToken(msgspec.Struct, frozen=True):
    """Where a session continues.

    Attributes:
        gtids: None if the position cannot be described by GTIDs.
        unseen_origins: See `find_continuation`. None from release 0.4.0, which could miss a gap.
    """

    server_id: str
    is_mariadb: bool
    database: str
    boundary: Boundary
    gtids: str | None
    tables: TableStates
    unseen_origins: list[str] | None = None
    replication: ReplicationState | None = None

    def is_from_server(self, server: ServerIdentity) -> bool:
        """A MariaDB that has the same number elsewhere was moved or copied, so its GTIDs prove nothing."""
        is_moved = get_origin(self.server_id) == server.origin and self.boundary.event_size > 0
        return self.server_id == server.server_id or is_moved


class MySqlSession(SourceSession):
    def __init__(self, context: Context, request: SessionRequest, replicas: Sequence[ListedReplica]) -> None:
        self._context, self._pool = context, ConnectionPool(context)
        self._chunk_row_count = request.chunk_row_count
        self._generation = (
            request.checkpoint.position.generation if request.checkpoint else request.first_generation
        )
        self._checkpoint = request.checkpoint
        self._held: tuple[LogBatch, CommitBarrier] | None = None
        self._uncompared_names: set[str] = set()
        self._replication_checked_at = -math.inf
        try:
            self._open_log(request)
        except BaseException:
            self._pool.close()
            raise
        self._replica_gate = ReplicaGate(self._pool, self._server, replicas)

    def read_log(self, duration: float) -> LogBatch:
        gate = self._replica_gate
        if (batch := gate.take_batch(duration * gate.is_full)) or gate.is_full:
            return batch or LogBatch({}, None)
        # A batch need not wait for the next read if the replicas keep up.
        timeout = _PROMPT_REPLICA_SECONDS * gate.is_empty
        gate.add_batch(self._read_visible_batch(duration), self._reader.gtids)
        return gate.take_batch(timeout) or LogBatch({}, None)

    def fetch_head(self) -> LogOffset:
        with self._pool.acquire() as connection:
            self._continuity.check_primary(connection)
            offset = self._continuity.fetch_head(connection).offset
        self._replica_gate.add_head(offset)
        return self._generation, offset

    def plan_backfill(self, table: TableSchema, start: Checkpoint) -> list[bytes]:
        with open_table(self._pool, table) as (connection, layout):
            bounds = plan_bounds(connection, table, layout, self._chunk_row_count)
        return [condition.encode() for condition in format_ranges(table, bounds)]

    def read_chunk(self, table: TableSchema, descriptor: bytes) -> Chunk:
        with open_table(self._pool, table) as (connection, layout):
            condition = f"{descriptor.decode()} AND {format_predicate(table, layout)}"
            parts = [table.arrow_schema.empty_table(), *read_rows(connection, table, layout, condition)]
            head = self._continuity.fetch_head(connection)
            return Chunk(pa.concat_tables(parts), (self._generation, head.offset))

    def create_checksums(self, table: TableSchema, start: Checkpoint) -> TableChecksums:
        return MySqlChecksums(self._pool, table, self._chunk_row_count)

    def close(self) -> None:
        self._replica_gate.close()
        self._pool.close()

    def _read_visible_batch(self, duration: float) -> LogBatch:
        if self._held is None:
            self._read_groups(duration)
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

    def _open_log(self, request: SessionRequest) -> None:
        connection = self._pool.open_stream_connection()
        self._server = server = connection.server
        token = self._checkpoint and msgspec.msgpack.decode(self._checkpoint.resume_token, type=_ResumeToken)
        self._failover_prefix = ""
        if token:
            start, gtids, states = self._find_resumed_position(connection, token)
            self._unseen_origins = set(token.unseen_origins or ())
        else:
            (start, gtids), states = self._find_first_position(connection), TableStates()
            self._unseen_origins = gtids.list_origins() - {server.origin}
        replication = token.replication if token and not self._failover_prefix else None
        self._continuity = ContinuityChecker(self._pool, connection, start, replication)
        head_offset = self._continuity.fetch_head(connection).offset
        self._log = TableLog(self._context, server.database, request.tables, states)
        self._skipped_tables = dict(self._log.problems)
        self._layouts = LayoutLoader(self._pool, self._log)
        self._min_offset = self._layouts.read_first_layouts()
        if not token or self._failover_prefix:
            self._min_offset = max(self._min_offset, head_offset, self._layouts.comparison_offset)
        self._reader = BinlogReader(connection, self._log, start, gtids)
        self._continuity.check_progress(self._reader.boundary, None)

    def _find_resumed_position(
        self, connection: Connection, token: _ResumeToken
    ) -> tuple[Boundary, GtidSet, TableStates]:
        label, server = self._context.label, connection.server
        if (token.is_mariadb, token.database) != (server.is_mariadb, server.database):
            raise LogGapError(f"{label}: the URL leads to another database")
        if token.unseen_origins is None:
            raise LogGapError(f"{label} was captured by a release that could miss a gap in the binary log")
        gtids = parse_gtid_set(connection, token.gtids)
        if token.is_from_server(server):
            return token.boundary, gtids, token.tables
        if get_origin(token.server_id) == server.origin:
            raise LogGapError(f"{describe_server(connection)}, which has the server_id of the captured one")
        with self._pool.open_temporary_connection() as other:
            position = find_continuation(other, gtids, set(token.unseen_origins))
        self._generation, self._failover_prefix = self._generation + 1, describe_server(connection)
        return Boundary(position), gtids, msgspec.structs.replace(token.tables, storage_ids={})

    def _find_first_position(self, connection: Connection) -> tuple[Boundary, GtidSet]:
        """Return a position whose commits are visible, and GTIDs that include at least those."""
        if connection.server.is_mariadb:
            return Boundary(fetch_committed_position(connection)), fetch_gtid_set(connection)
        head, barrier = fetch_head(connection), CommitBarrier(0, (), None)
        with self._context.waits.track(_COMMIT_WAIT_SUBJECT):
            while not self._poll_barrier(barrier):
                pass
        return Boundary(head), fetch_gtid_set(connection)

    def _read_groups(self, duration: float) -> None:
        self._layouts.update_layouts(self._reader.boundary.position.offset)
        deadline = time.monotonic() + duration
        while True:
            stop_offset = self._layouts.next_offset
            self._reader.read_groups(deadline, stop_offset)
            self._check_continuity()
            self._skipped_tables |= self._log.problems
            self._layouts.update_layouts(self._reader.boundary.position.offset)
            if stop_offset is None or self._reader.boundary.position.offset < stop_offset:
                return

    def _check_continuity(self) -> None:
        reader = self._reader
        if self._failover_prefix and reader.gtids.has_repetition:
            raise LogGapError(f"{self._failover_prefix}, {OTHER_TRANSACTIONS_CAUSE}")
        self._continuity.check_progress(reader.boundary, reader.file_end)
        reader.file_end = None
        self._unseen_origins |= reader.empty_origins - {self._server.origin}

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
        self._check_replication(has_advanced)
        if log.gaps and not has_advanced:  # A gap in one table needs a new offset.
            raise LogGapError(*next(iter(log.gaps.values())).split("\nHint: ", 1))
        gaps = self._skipped_tables | log.gaps if has_advanced and self._checkpoint else {}
        log.gaps, self._skipped_tables = {}, dict(log.problems)
        server, gtids = self._server, self._reader.gtids
        gtid_text = str(gtids) if gtids.is_complete else None
        token = _ResumeToken(
            *(server.server_id, server.is_mariadb, server.database, boundary, gtid_text),
            *(log.get_states(), sorted(self._unseen_origins), self._continuity.replication),
        )
        checkpoint = Checkpoint(Position(*offset, str(boundary.position)), msgspec.msgpack.encode(token))
        return LogBatch(changes, checkpoint, table_gaps=gaps, table_errors=dict(log.problems))

    def _check_replication(self, has_advanced: bool) -> None:
        if has_advanced or time.monotonic() - self._replication_checked_at > _IDLE_CHECK_INTERVAL_SECONDS:
            self._replication_checked_at = time.monotonic()
            if self._continuity.find_unlogged_replication() and self._checkpoint:
                cause = "has applied transactions as a replica without logging them (log_slave_updates)"
                self._log.gaps |= dict.fromkeys(self._log.layouts, f"{self._context.label} {cause}")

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
