"""A session: the log of one slot, and the reads that are tied to its positions."""

import functools
import time
from collections.abc import Iterable
from contextlib import ExitStack, closing

import msgspec
import numpy as np
import pyarrow as pa
from msgspec.structs import replace

from crossfeed.model.changes import Changes, concatenate_changes
from crossfeed.model.errors import DataError, LogGapError, TransientError
from crossfeed.model.positions import Checkpoint, LogOffset, Position
from crossfeed.model.schema import TableSchema
from crossfeed.sources.context import ShardContext
from crossfeed.sources.log_batch import LogBatch, StateUpdate
from crossfeed.sources.log_filter import filter_changes
from crossfeed.sources.postgres.client.connection import (
    Connection,
    ConnectionPool,
    has_several_hosts,
    translate_errors,
)
from crossfeed.sources.postgres.client.transactions import (
    Snapshot,
    fetch_head_lsn,
    format_lsn,
    wait_until_visible,
)
from crossfeed.sources.postgres.ddl.blocked_tables import BlockedTables
from crossfeed.sources.postgres.ddl.captured_schema import CapturedSchema
from crossfeed.sources.postgres.ddl.partition_log import PartitionLog, discard_empty_partitions
from crossfeed.sources.postgres.ddl.schema_changes import SchemaMonitor
from crossfeed.sources.postgres.failover.commit_gate import CommitGate
from crossfeed.sources.postgres.failover.primary_monitor import PrimaryMonitor
from crossfeed.sources.postgres.failover.reported_standbys import ReportedStandbys
from crossfeed.sources.postgres.failover.restores import Marker, check_restore, emit_marker
from crossfeed.sources.postgres.failover.standby import StandbyState
from crossfeed.sources.postgres.log import slot
from crossfeed.sources.postgres.log.log_reader import LogReader
from crossfeed.sources.postgres.log.moved_rows import Key, MovedRows
from crossfeed.sources.postgres.log.pgoutput import BEGIN, INSERT, RELATION, LogPart, Messages, get_commit_lsn
from crossfeed.sources.postgres.log.replication import connect_replication
from crossfeed.sources.postgres.log.table_log import IndexedMessages, TableLog
from crossfeed.sources.postgres.reads import backfill
from crossfeed.sources.postgres.reads.checksums import PostgresChecksums
from crossfeed.sources.postgres.reads.held_snapshots import HistoryLimits, SnapshotPool
from crossfeed.sources.postgres.reads.keyless import ChangeSpool, KeylessSnapshot
from crossfeed.sources.postgres.reads.lookups import Lookups
from crossfeed.sources.postgres.schema.catalog import Catalog
from crossfeed.sources.postgres.schema.deferred_tables import DeferredTables
from crossfeed.sources.postgres.schema.publication import (
    publish_generated_columns,
    remove_unpublishable_tables,
)
from crossfeed.sources.postgres.values.decoding import RowDecoder
from crossfeed.sources.postgres.values.opaque_values import print_values
from crossfeed.sources.reads import Chunk, Page
from crossfeed.sources.session import SessionRequest, SourceSession
from crossfeed.sources.snapshot_history import LoggedChanges

_FORMAT_VERSION = 1
_STATE_VERSION = 2  # Version 1 can list partitions with rows as empty.
_MARKER_READ_SECONDS, _MARKER_TIMEOUT_SECONDS = 0.02, 0.5


class ResumeToken(msgspec.Struct, frozen=True):
    """What identifies the log up to a checkpoint.

    Attributes:
        invisible_xids: Only from an earlier release: commits before the checkpoint that queries did not see.
        last_begin: The Begin message of the last transaction before the checkpoint, if there was one.
        marker: The last one before the checkpoint. See `restores`.
    """

    format_version: int
    log_identity: slot.LogIdentity
    invisible_xids: list[int]
    last_begin: bytes = b""
    marker: Marker = Marker()


class SessionState(msgspec.Struct, frozen=True):
    """The state snapshot, which is stored only when it changes.

    Attributes:
        deferred_names: The tables whose changes the log omits. See `deferred_tables`.
        writer_xids: See `BlockedTables`.
        standbys: By `UrlHost.name`.
        reported_standbys: By their names on the primary.
    """

    format_version: int
    schema: CapturedSchema
    inexact_keys: dict[str, list[Key]]
    deferred_names: list[str] = []
    writer_xids: dict[str, list[int]] = {}
    standbys: dict[str, StandbyState] = {}
    reported_standbys: dict[str, StandbyState] = {}


class PostgresSession(SourceSession):
    def __init__(self, context: ShardContext, request: SessionRequest, history_limits: HistoryLimits) -> None:
        self._context = context
        self._request = request
        self._pool = ConnectionPool(context)
        self._generation = (
            request.checkpoint.position.generation if request.checkpoint else request.first_generation
        )
        self._lsn = request.checkpoint.position.offset if request.checkpoint else 0
        self._checkpoint: Checkpoint | None = None  # None if changes have been returned since the last one.
        self._table_errors: dict[str, str] = {}
        self._deferred = DeferredTables(request.tables)
        self._delayed_parts: list[LogPart] = []  # The last one is next.
        self._current_xid = 0
        self._needs_history = False
        self._last_begin = b""
        self._marker, self._marker_deadline = Marker(), 0.0
        self._marked_lsns: tuple[int, int] | None = (self._lsn, 0)
        self._stored_state = request.state[-1] if request.state else b""
        self._moved_rows: dict[str, MovedRows] = {}
        self._spools: dict[str, ChangeSpool] = {}
        self._resources = ExitStack()
        self._snapshot_pool = SnapshotPool(self._pool, history_limits)
        state = SessionState(_STATE_VERSION, CapturedSchema(), {})
        if self._stored_state:
            state = msgspec.msgpack.decode(self._stored_state, type=SessionState)
        try:
            with self._pool.acquire_reserved() as connection:
                self._start_capture(connection, state)
            self._primary_monitor = PrimaryMonitor(
                self._pool, state.standbys, ReportedStandbys(state.reported_standbys)
            )
        except BaseException:
            self.close()
            raise
        self._lookups = Lookups(
            self._pool, self._snapshot_pool, self._monitor.schema, self._generation, request.chunk_row_count
        )
        published_lsn = request.checkpoint.position.offset if request.checkpoint else 0
        self._gate = CommitGate(self._pool, self._primary_monitor, published_lsn)

    def read_log(self, duration: float) -> LogBatch:
        self._primary_monitor.check_primary()
        self._gate.report_skipped_standbys()
        with translate_errors(self._context):
            self._update_marker()
            if self._checkpoint:
                self._deferred.check_causes(self._pool)
            self._check_moved_rows(removal.table_name for removal in self._monitor.partitions.removals)
            if changes := self._partition_log.read_changes(self._lsn):
                self._checkpoint = None
                return LogBatch(changes, None)
            part = self._take_part(duration)
            is_current = self._checkpoint and not self._blocked.errors
            if part is None or (is_current and part.lsn == self._lsn and RELATION not in part.messages.kinds):
                if not self._monitor.is_reading_due():
                    return self._repeat_checkpoint()
                part = part or LogPart(Messages.from_bytes(), self._lsn if self._checkpoint else None)
            with self._pool.acquire_reserved() as connection:
                if snapshot := self._blocked.check_catalog(connection, part.messages):
                    self._monitor.skip_unobserved_positions(connection, self._lsn, part.lsn or self._lsn)
            self._check_stale_decoder()
            if snapshot is None or self._monitor.partitions.removals:
                self._delayed_parts.append(part)
                time.sleep(0 if snapshot else duration)
                return self._repeat_checkpoint()
            if not self._gate.wait_for_part(part, snapshot, duration):
                self._delayed_parts.append(part)
                return self._repeat_checkpoint()
            if not snapshot.is_visible(snapshot.widen_xids(part.messages.read_xids())).all():
                self._delayed_parts.append(part)  # The catalog may lack the DDL of an awaited commit.
                return self.read_log(duration)
            changes, logged = self._decode_changes(part.messages, snapshot)
            self._lsn = part.lsn or self._lsn
            if part.lsn:
                self._restart_stale_decoder()
            for name, spool in self._spools.items():
                spool.add_changes(logged.get(name), self._lsn)
            self._update_marker()
            if (
                part.lsn is None
                or self._lsn < self._marker.end_lsn
                or not self._monitor.allows_checkpoint(self._lsn)
            ):
                self._checkpoint = None
                self._snapshot_pool.add_changes(logged, None)
                return LogBatch(changes, None)
            self._snapshot_pool.add_changes(logged, self._lsn)
            return self._build_checkpoint_batch(changes)

    def acknowledge(self, checkpoint: Checkpoint) -> None:
        with translate_errors(self._context):
            self._log.acknowledge(checkpoint.position.offset)

    def fetch_head(self) -> LogOffset:
        with self._pool.acquire_reserved() as connection:
            lsn = fetch_head_lsn(connection)
        self._gate.add_head(lsn)
        return (self._generation, lsn)

    def describe_unknown_lag(self) -> str:
        return self._primary_monitor.describe_unknown_lag()

    def is_head_sufficient(self) -> bool:
        return self._primary_monitor.rule_out_promotion()

    def plan_backfill(self, table: TableSchema, start: Checkpoint) -> list[bytes]:
        with self._context.meter.attribute_to("backfill"), self._pool.acquire() as connection:
            return backfill.plan_chunks(
                connection, table, self._monitor.schema.catalog, self._request.chunk_row_count
            )

    def read_chunk(self, table: TableSchema, descriptor: bytes) -> Chunk:
        decoder = self._create_scan_decoder(table)
        with self._context.meter.attribute_to("backfill"), self._pool.acquire() as connection:
            rows = backfill.read_rows(connection, self._monitor.schema.catalog, decoder, descriptor)
            return Chunk(rows, (self._generation, fetch_head_lsn(connection)))

    def retain_history(self, oldest_offset: LogOffset | None) -> LogOffset | None:
        oldest_lsn = oldest_offset and max(oldest_offset, (self._generation, 0))[1]
        start_lsn = self._snapshot_pool.retain_history(oldest_lsn, self._lsn)
        self._needs_history = oldest_offset is not None
        if self._checkpoint and start_lsn is not None and start_lsn <= self._lsn:
            self._gate.pass_checkpoint(self._lsn)
        return None if start_lsn is None else (self._generation, start_lsn)

    def look_up_rows(self, table: TableSchema, keys: pa.Table, position: Position) -> pa.Table:
        with self._context.meter.attribute_to("lookup"):
            return self._lookups.look_up_rows(table, keys, position)

    def read_page(self, table: TableSchema, token: bytes, position: Position) -> Page:
        with self._context.meter.attribute_to("lookup"):
            return self._lookups.read_page(table, token, position)

    def create_checksums(self, table: TableSchema, start: Checkpoint) -> PostgresChecksums:
        return PostgresChecksums(self._pool, table, self._request.chunk_row_count, self._get_catalog)

    def create_snapshot(self, table: TableSchema, start: Checkpoint) -> KeylessSnapshot:
        return KeylessSnapshot(
            self._pool, self._create_scan_decoder(table), self._get_catalog, self._spools[table.name]
        )

    def try_end_backfill(self, table: TableSchema) -> bool:
        if table.name in self._table_errors:
            return False
        moved_rows = self._moved_rows.get(table.name)
        with translate_errors(self._context):
            if moved_rows and not moved_rows.try_end_backfill(self._pool):
                return False
        self._partition_log.backfilling_tables.discard(table.name)
        self._spools.pop(table.name, None)
        return True

    def is_table_exact(self, table: TableSchema) -> bool:
        moved_rows = self._moved_rows.get(table.name)
        return table.name not in self._table_errors and not (moved_rows and moved_rows.list_keys())

    def close(self) -> None:
        self._pool.close()
        self._resources.close()

    def _start_capture(self, connection: Connection, state: SessionState) -> None:
        request = self._request
        stored_columns, stored_oids = state.schema.columns, _list_membership_oids(state.schema)
        remove_unpublishable_tables(connection, request.tables)
        replication = (
            self._resume_slot(connection, state)
            if request.checkpoint
            else self._create_slot(connection, state)
        )
        tables, self._first_checkpoint_lsn = self._deferred.captured_tables, self._lsn
        for name in state.schema.columns.keys() & state.deferred_names:
            self._monitor.add_gap(name, "it could not be captured for a time")
        if state.format_version < _STATE_VERSION:
            discard_empty_partitions(connection, self._monitor)
        self._blocked = BlockedTables(self._monitor, state.writer_xids)
        new_names = {name for name, _ in _list_membership_oids(state.schema) - stored_oids}
        new_names |= state.schema.columns.keys() - stored_columns  # The monitor removes redefined tables.
        self._monitor.new_table_names = set(new_names if request.checkpoint else state.schema.columns)
        if new_names or state.schema.columns != stored_columns:
            # The log lacks what open transactions wrote before their table was published, and older tuples
            # may lack a new column. So the first checkpoint must come after both.
            self._blocked.wait_for_writers(connection, new_names)
            self._first_checkpoint_lsn, self._marked_lsns = fetch_head_lsn(connection), None
            kinds = {state.schema.catalog.tables[name].root.kind for name in new_names}
            if (
                "p" in kinds and self._monitor.partitions.has_stale_decoder
            ):  # Their earlier attachments are unknown.
                self._monitor.partitions.decoder_restart_lsns.add(self._first_checkpoint_lsn)
        self._table_logs = {table.name: self._create_table_log(table, stored_columns) for table in tables}
        decoders = {name: table_log.decoder for name, table_log in self._table_logs.items()}
        self._partition_log = PartitionLog(
            self._pool, self._monitor, self._blocked, decoders, request.backfilling_tables
        )
        self._resources.callback(self._partition_log.close)
        for name in sorted(request.backfilling_tables & self._table_logs.keys()):
            self._moved_rows[name] = MovedRows(
                self._table_logs[name].decoder, state.inexact_keys.get(name, [])
            )
            self._resources.callback(self._moved_rows[name].close)
        self._log = LogReader(self._pool, tables, replication, self._lsn, self._last_begin)
        self._resources.callback(self._log.close)
        # Only now can no other client advance the slot.
        slot.check_slot(connection, self._lsn)

    def _create_slot(self, connection: Connection, state: SessionState) -> Connection:
        """Start at the log's head. Return the replication connection."""
        publish_generated_columns(connection)
        self._monitor = SchemaMonitor(connection, self._request.tables, state.schema)
        self._deferred.check_prerequisites(connection, state.schema.catalog)
        replication = self._resources.enter_context(closing(connect_replication(self._pool)))
        self._log_identity, _ = slot.identify_log(replication)
        slot.drop_slot(connection)
        # The slot decodes each change with the catalog of its time, so the publication must exist first.
        self._publish_tables(connection)
        self._lsn = slot.create_slot(replication)
        return replication

    def _resume_slot(self, connection: Connection, state: SessionState) -> Connection:
        """Check that the log continues from the checkpoint. Return the replication connection."""
        assert self._request.checkpoint
        token = msgspec.msgpack.decode(self._request.checkpoint.resume_token, type=ResumeToken)
        self._last_begin, self._marker = token.last_begin, token.marker
        replication = self._resources.enter_context(closing(connect_replication(self._pool)))
        self._log_identity, end_lsn = slot.identify_log(replication)
        if has_several_hosts(self._context):
            slot.check_former_primary(self._context.label, token.log_identity, self._log_identity)
        slot.check_log_identity(
            self._context.label, token.log_identity, self._lsn, self._log_identity, end_lsn
        )
        if token.log_identity.timeline != self._log_identity.timeline:  # One of them is now the primary.
            state.reported_standbys.clear()
            for name, standby in state.standbys.items():
                state.standbys[name] = replace(standby, missed_lsn=0)
        slot.check_slot(connection, self._lsn)
        self._monitor = SchemaMonitor(connection, self._request.tables, state.schema)
        self._deferred.check_prerequisites(connection, state.schema.catalog)
        slot.release_slot(connection)
        check_restore(self._pool, connection, replication, self._lsn, self._last_begin, self._marker)
        wait_until_visible(connection, token.invisible_xids)
        if replication.closed:
            replication = self._resources.enter_context(closing(connect_replication(self._pool)))
        self._publish_tables(connection)
        return replication

    def _update_marker(self) -> None:
        """Emit a marker if the next checkpoint has a new lower bound, which the marker then replaces."""
        min_lsns = (self._first_checkpoint_lsn, self._monitor.min_checkpoint_lsn)
        if min_lsns != self._marked_lsns:
            with self._pool.acquire_reserved() as connection:
                self._marker, self._marked_lsns = emit_marker(connection), min_lsns
            self._marker_deadline = time.monotonic() + _MARKER_TIMEOUT_SECONDS

    def _check_stale_decoder(self) -> None:
        if (xid := self._monitor.partitions.detaching_xid) and self._log.has_streamed_transaction:
            raise TransientError(
                f"{self._context.label}: transaction {xid} tried to detach or drop a partition, whose later "
                "changes PostgreSQL 14 may send only on a new connection"
            )

    def _restart_stale_decoder(self) -> None:
        """Call between transactions, before an attached partition is read or a checkpoint follows it."""
        if passed_lsns := {lsn for lsn in self._monitor.partitions.decoder_restart_lsns if lsn <= self._lsn}:
            self._log.restart_decoding()
            self._monitor.partitions.decoder_restart_lsns -= passed_lsns

    def _take_part(self, duration: float) -> LogPart | None:
        """Return the next part, split at a childless LSN or where the gate has blocked it."""
        if (part := self._delayed_parts.pop() if self._delayed_parts else self._read_part(duration)) is None:
            return None
        passed_lsn, blocked_lsn = max(self._lsn, get_commit_lsn(self._last_begin)), self._gate.blocked_lsn
        childless_lsns = [lsn for lsn in self._monitor.childless_lsns if not passed_lsn < blocked_lsn < lsn]
        for lsn in (*reversed(childless_lsns), blocked_lsn):
            if lsn == part.lsn or not self._monitor.allows_split():
                break
            if lsn > passed_lsn and lsn >= self._marker.end_lsn and (parts := part.split_at(lsn)):
                self._delayed_parts.append(parts[1])
                return parts[0]
        return part

    def _read_part(self, duration: float) -> LogPart | None:
        """End a part soon after a new marker, before further DDL can postpone the checkpoint again."""
        if self._lsn < self._marker.end_lsn and time.monotonic() < self._marker_deadline:
            duration = min(duration, _MARKER_READ_SECONDS)
        return self._log.read_part(duration)

    def _publish_tables(self, connection: Connection) -> None:
        self._deferred.update_publication(connection, self._monitor.schema.catalog)
        self._monitor.capture_all_columns(connection, self._deferred.captured_tables)

    def _get_catalog(self) -> Catalog:
        return self._monitor.schema.catalog

    def _repeat_checkpoint(self) -> LogBatch:
        return LogBatch({}, self._checkpoint, table_errors=self._table_errors)

    def _create_table_log(self, table: TableSchema, stored_columns: dict[str, list[str]]) -> TableLog:
        column_types = self._monitor.schema.catalog.resolve_column_types(table.name)
        new_columns = {column.name for column in table.value_columns} - set(
            stored_columns.get(table.name, ())
        )
        decoder = RowDecoder(self._context.label, table, column_types, self._print_values)
        return TableLog(decoder, new_columns, functools.partial(self._skip_changes, table.name))

    def _create_scan_decoder(self, table: TableSchema) -> RowDecoder:
        return RowDecoder(self._context.label, table, self._table_logs[table.name].decoder.column_types)

    def _skip_changes(self, table_name: str, cause: str) -> None:
        with self._pool.acquire_reserved() as connection:
            self._monitor.skip_changes(connection, table_name, cause)

    def _print_values(self, values: pa.Array, type_oid: int) -> pa.Array:
        with self._pool.acquire_reserved() as connection:
            return print_values(connection, values, type_oid, self._monitor.schema.catalog.types)

    def _decode_changes(
        self, messages: Messages, snapshot: Snapshot
    ) -> tuple[dict[str, Changes], dict[str, LoggedChanges]]:
        """Return by table the changes that views need, and all changes."""
        xids = snapshot.widen_xids(messages.read_xids())
        xids = np.concatenate([[self._current_xid], xids])
        self._current_xid = int(xids[-1])
        self._last_begin = messages.read_begin(-1) or self._last_begin
        indexed, schema = IndexedMessages.build(messages), self._monitor.schema
        self._check_altered_tables(indexed)
        changes, logged, transaction_indexes = {}, {}, np.cumsum(messages.kinds == BEGIN)
        row_xids = xids[transaction_indexes[indexed.change_indexes]]
        for name, table_log in self._table_logs.items():
            leaf_oids = {leaf.oid for leaf in schema.catalog.tables[name].leaves}
            wire_changes = table_log.extract_changes(
                self._partition_log.select_messages(name, indexed, row_xids),
                leaf_oids,
                schema.empty_partitions,
                schema.catalog.types,
                self._monitor.build_truncation_predicate,
            )
            # No view reads a table's changes before its gap, and they may have other types.
            if wire_changes is None or name in self._monitor.gaps:
                continue
            if wire_changes.range_deletes:
                self._check_moved_rows([name])
            change_xids = xids[transaction_indexes[wire_changes.message_indexes]]
            if moved_rows := self._moved_rows.get(name):
                moved_rows.track_changes(wire_changes, change_xids)
            if wire_changes.truncate:
                change_xids = np.append(change_xids, xids[transaction_indexes[wire_changes.truncation_index]])
            try:
                logged[name] = LoggedChanges(wire_changes.decode(table_log.decoder), change_xids)
            except DataError as error:
                self._monitor.add_gap(name, error.message.removeprefix(f"{self._context.label}: "))
                continue
            table_log.check_enum_labels(wire_changes, schema.catalog)
            is_insert = messages.kinds[wire_changes.message_indexes] == INSERT
            needed = filter_changes(table_log.decoder.table, logged[name].changes, is_insert)
            if len(needed) or needed.truncate or needed.range_deletes:
                changes[name] = needed
        return changes, logged

    def _check_moved_rows(self, table_names: Iterable[str]) -> None:
        """End the log if `MovedRows` may follow a row that has changed without a row event."""
        for name in table_names:
            if name in self._moved_rows and self._moved_rows[name].list_keys():
                raise LogGapError(
                    f"{self._context.label}: DDL changed table {name!r} while its backfill was recovering "
                    "rows whose key had changed"
                )

    def _check_altered_tables(self, indexed: IndexedMessages) -> None:
        schema = self._monitor.schema
        for name in schema.altered_until.keys() & self._table_logs.keys():
            leaf_oids = {leaf.oid for leaf in schema.catalog.tables[name].leaves}
            column_names = set(schema.columns[name]).difference(self._table_logs[name].new_columns)
            for _, relation in indexed.relations:
                if relation.oid in leaf_oids:
                    with self._pool.acquire_reserved() as connection:
                        self._monitor.check_column_order(connection, name, relation, column_names)

    def _build_checkpoint_batch(self, changes: dict[str, Changes]) -> LogBatch:
        schema = self._monitor.schema
        self._check_moved_rows(self._monitor.gaps)
        for name, moved_rows in self._moved_rows.items():
            if completions := moved_rows.complete_rows(self._lsn, schema.catalog):
                changes[name] = (
                    concatenate_changes([changes[name], completions]) if name in changes else completions
                )
        if self._monitor.has_unlogged_changes:
            self._snapshot_pool.history = None  # No earlier snapshot can be compensated from the log.
        self._partition_log.update_empty_partitions(self._lsn)
        if not self._needs_history:  # Otherwise views also wait until the log has reached a snapshot.
            self._gate.pass_checkpoint(self._lsn)
        gaps = self._monitor.pass_checkpoint(self._lsn)
        for name, table_log in self._table_logs.items():
            table_log.new_columns = ()
            is_spooled = (
                name in self._partition_log.backfilling_tables and not table_log.decoder.table.primary_key
            )
            if is_spooled and name not in self._spools:
                self._spools[name] = ChangeSpool(self._lsn)
        token = ResumeToken(_FORMAT_VERSION, self._log_identity, [], self._last_begin, self._marker)
        position = Position(self._generation, self._lsn, format_lsn(self._lsn))
        self._checkpoint = Checkpoint(position, msgspec.msgpack.encode(token))
        inexact_keys = {name: moved_rows.list_keys() for name, moved_rows in self._moved_rows.items()}
        state = msgspec.msgpack.encode(
            SessionState(
                _STATE_VERSION,
                schema,
                inexact_keys,
                sorted(self._deferred.errors),
                self._blocked.writer_xids,
                self._primary_monitor.get_host_states(),
                self._primary_monitor.reported.get_states(),
            )
        )
        state_update = None if state == self._stored_state else StateUpdate(state, is_snapshot=True)
        self._stored_state = state
        self._table_errors = self._deferred.errors | self._blocked.errors
        return LogBatch(changes, self._checkpoint, state_update, gaps, self._table_errors)


def _list_membership_oids(schema: CapturedSchema) -> set[tuple[str, int]]:
    """Return each captured table's row in the publication, which a change of its filter replaces."""
    memberships = {name: schema.catalog.tables[name].membership for name in schema.columns}
    return {(name, membership.oid if membership else 0) for name, membership in memberships.items()}
