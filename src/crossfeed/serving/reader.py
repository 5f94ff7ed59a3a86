"""One session's DuckDB connection: its snapshot, and the queries that run in it.

Every query runs in a read-only DuckDB snapshot. The first query of the client's transaction that reads rows
of a view, or of a table in the `crossfeed` schema, *pins* its snapshot until `end_transaction`. If DuckDB
loses a pinned snapshot earlier, later reads fail. They never move to a newer one.

Describing a statement must not pin. asyncpg prepares without a Sync, so its implicit transaction stays open
until the statement is executed, which may be much later.
"""

import json
import time
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager, suppress
from dataclasses import dataclass, replace

import duckdb
import msgspec
import pyarrow as pa

from crossfeed.config.gateway import GatewayConfig
from crossfeed.serving import pg_types, status
from crossfeed.serving.access import (
    QueryReferences,
    build_undefined_table_error,
    check_column_count,
    check_query,
)
from crossfeed.serving.admission import POLL_INTERVAL_SECONDS, AdmissionQueue, Cancellation
from crossfeed.serving.commands import Query
from crossfeed.serving.database import QueryDatabase, ViewStates
from crossfeed.serving.dialect import translate_query
from crossfeed.serving.encoding import build_value_expression, encode_values
from crossfeed.serving.errors import SqlError, SqlState, translate_duckdb_error
from crossfeed.serving.lexer import quote_literal
from crossfeed.serving.parameters import build_inference_probe, read_inferred_types
from crossfeed.serving.pg_types import PgType, ResultColumn, describe_column
from crossfeed.serving.results import MessageChunks, RowStream
from crossfeed.serving.settings import SessionSettings
from crossfeed.serving.startup import Login

_VECTOR_ROW_COUNT = 2048
_CHUNK_BYTES = 2 * 2**20
_MAX_CHUNK_BYTES = 2**30


@dataclass(frozen=True)
class ReaderContext:
    """What all sessions share.

    Attributes:
        view_queue: Admits queries that read views.
        metadata_queue: Admits the others, so that health checks and `\\d` do not wait behind scans.
        confirm_version: Blocks until a new snapshot would not be behind any that a client has seen.
    """

    config: GatewayConfig
    database: QueryDatabase
    view_queue: AdmissionQueue
    metadata_queue: AdmissionQueue
    confirm_version: Callable[[Cancellation], None]


@dataclass(frozen=True)
class RowFormat:
    """How to send a result.

    Attributes:
        binary_flags: The wire protocol's format codes: none, one for all columns, or one per column.
        encode_rows: Builds a message per row from the columns' wire values.
        expected_columns: The description that the client already has, if any.
    """

    binary_flags: Sequence[bool]
    encode_rows: Callable[[list[pa.Array]], pa.Array]
    expected_columns: list[ResultColumn] | None = None


def expand_format_flags(flags: Sequence[bool], count: int) -> list[bool]:
    """Return whether each of `count` values is binary."""
    if len(flags) > 1 and len(flags) != count:
        raise SqlError(SqlState.PROTOCOL_VIOLATION, f"got {len(flags)} format codes for {count} values")
    return list(flags) if len(flags) > 1 else [any(flags)] * count


class SnapshotReader:
    """Runs one session's queries. Only `cancellation` may be used from another thread."""

    def __init__(
        self,
        context: ReaderContext,
        login: Login,
        settings: SessionSettings,
        cancellation: Cancellation,
        write_warning: Callable[[str], None],
    ) -> None:
        self._context = context
        self._database = context.database
        self._login = login
        self._settings = settings
        self._cancellation = cancellation
        self._write_warning = write_warning
        self._cursor = self._database.open_cursor()
        self._parser = self._database.open_cursor()
        memory_bytes = self._database.query_limits.memory_bytes
        self._cursor.execute(f"SET errors_as_json = true; SET operator_memory_limit = '{memory_bytes}B'")
        self._variables: dict[str, str] = {}
        self._time_zone = "UTC"
        self._is_pinned = False
        self._snapshot: ViewStates = {}
        self._snapshot_error: SqlError | None = None
        self._running_stream: RowStream | None = None
        self.snapshot_deadline: float | None = None

    def describe_query(self, query: Query, reads_rows: bool = False) -> list[ResultColumn]:
        """Return the result columns of `query` without running it. `reads_rows` is set for a cursor."""
        sql, references = self._check_query(query)
        with self._enter_query(references, self._context.metadata_queue, reads_rows):
            if query.prefix:
                return [ResultColumn("QUERY PLAN", pg_types.TEXT)]
            if references.calls_wait_for:
                return [ResultColumn("wait_for", pg_types.BOOL)]
            return _describe_relation(self._cursor.sql(sql), references)

    def infer_parameter_types(self, query: Query, types: Sequence[PgType | None]) -> dict[int, PgType]:
        """Return the types, by index, that `query` implies for the parameters that are None in `types`."""
        sql, references = self._check_query(Query(build_inference_probe(query.tokens, types)))
        with self._enter_query(references, self._context.metadata_queue, reads_rows=False):
            [(plan,)] = self._cursor.execute(
                "SELECT json_serialize_plan($1, optimize := false)", [sql]
            ).fetchall()
        return read_inferred_types(query.tokens, json.loads(plan))

    def start_query(self, query: Query, row_format: RowFormat) -> tuple[list[ResultColumn], RowStream]:
        """Run `query` until it has produced its first rows."""
        sql, references = self._check_query(query)
        if references.calls_wait_for and not query.prefix:
            self._wait_for_position(sql, references)
            sql, references = "SELECT true AS wait_for", QueryReferences()
        queue = self._context.view_queue if references.view_names else self._context.metadata_queue
        with self._enter_query(references, queue, reads_rows=True) as views:
            if query.prefix:
                plan = self._cursor.execute(f"{query.prefix} {sql}").fetchall()[0][1]
                sql = f'SELECT unnest(string_split({quote_literal(plan.rstrip())}, chr(10))) AS "QUERY PLAN"'
                references = replace(references, column_names=[])
            relation = self._cursor.sql(sql)
            columns = _describe_relation(relation, references)
            _check_result_types(columns, row_format.expected_columns)
            flags = expand_format_flags(row_format.binary_flags, len(columns))
            expressions = [
                f"{build_value_expression(f'#{index + 1}', column.type, flags[index])} AS c{index}"
                for index, column in enumerate(columns)
            ]
            batches = relation.select(", ".join(expressions)).to_arrow_reader(_VECTOR_ROW_COUNT)
            encoder = _ChunkEncoder(batches, columns, flags, row_format)
            first_chunk, later_chunks = encoder.encode_chunk(), None
            if not encoder.is_finished:
                later_chunks = self._stream_chunks(encoder, queue)
                next(later_chunks)
            stream = RowStream(first_chunk, later_chunks)
            self._running_stream = stream if later_chunks else None
        for name in sorted(references.view_names):
            for warning in status.build_staleness_warnings(views[name].status, time.time()):
                self._write_warning(warning)
        return columns, stream

    def spool_running_stream(self) -> None:
        """DuckDB runs one query per connection, so a half-read result moves to disk before the next."""
        if self._running_stream:
            self._running_stream.spool_rows(self._database.cache_directory)

    def recover_from_error(self) -> None:
        """Continue after ROLLBACK TO SAVEPOINT. An error at run time has aborted DuckDB's transaction."""
        self.spool_running_stream()
        try:
            self._cursor.execute("SELECT 1").fetchall()
        except duckdb.TransactionException:
            message = "an earlier error released this transaction's snapshot"
            self._release_snapshot(
                SqlError(SqlState.SERIALIZATION_FAILURE, message, "start a new transaction")
            )

    def expire_snapshot(self) -> None:
        """Release the snapshot if it is older than `transaction_timeout_seconds`."""
        if self.snapshot_deadline is not None and time.monotonic() >= self.snapshot_deadline:
            timeout = self._context.config.transaction_timeout_seconds
            message = f"the transaction has been open for more than {timeout:g} seconds"
            self._release_snapshot(SqlError(SqlState.TRANSACTION_TIMEOUT, message, "end it with ROLLBACK"))

    def end_transaction(self) -> None:
        self._release_snapshot(None)
        self._snapshot_error = None

    def close(self) -> None:
        self.end_transaction()
        self._cursor.close()
        self._parser.close()

    def _release_snapshot(self, error: SqlError | None) -> None:
        if self._running_stream:
            self._running_stream.close(error)
        # An interrupt may have stopped the transaction from beginning.
        if self.snapshot_deadline is not None:
            with suppress(duckdb.TransactionException):
                self._cursor.rollback()
        if self._is_pinned:
            self._snapshot_error = error
        self._is_pinned, self._snapshot, self.snapshot_deadline = False, {}, None

    def _get_views(self) -> ViewStates:
        return self._snapshot if self._is_pinned else self._database.get_latest_views()

    def _select_readable(self, views: ViewStates) -> ViewStates:
        return {name: state for name, state in views.items() if self._login.can_read(name)}

    def _check_query(self, query: Query) -> tuple[str, QueryReferences]:
        catalog = self._database.system_catalog
        sql = translate_query(query.tokens, catalog)
        references = check_query(self._parser, sql, self._get_views(), catalog)
        for name in references.view_names:
            if not self._login.can_read(name):
                raise SqlError(SqlState.INSUFFICIENT_PRIVILEGE, f"permission denied for view {name}")
        return sql, references

    @contextmanager
    def _hold_slot(self, queue: AdmissionQueue, is_continuation: bool) -> Iterator[None]:
        with (
            queue.hold_slot(self._cancellation, is_continuation),
            self._cancellation.allow_interrupt(self._cursor.interrupt),
        ):
            try:
                yield
            except (duckdb.Error, OSError, pa.ArrowException) as error:
                raise translate_duckdb_error(error) from error

    @contextmanager
    def _enter_query(
        self, references: QueryReferences, queue: AdmissionQueue, reads_rows: bool
    ) -> Iterator[ViewStates]:
        """Wait for a slot in `queue`, and prepare the connection for a query with `references`."""
        self.spool_running_stream()
        self.expire_snapshot()
        if references.needs_snapshot and self._snapshot_error:
            raise self._snapshot_error
        needs_pin = reads_rows and references.needs_snapshot
        if not self._is_pinned:
            self._release_snapshot(None)
            # A restarted gateway may still be loading a view that is published.
            published_names = {name for name, state in self._get_views().items() if state.is_published}
            if needs_pin or references.view_names - published_names:
                self._context.confirm_version(self._cancellation)
        try:
            with self._hold_slot(queue, is_continuation=False):
                if not self._is_pinned:
                    self.snapshot_deadline = (
                        time.monotonic() + self._context.config.transaction_timeout_seconds
                    )
                    self._snapshot = self._database.begin_snapshot(self._cursor)
                    self._is_pinned = needs_pin
                views = self._select_readable(self._snapshot)
                for name in references.view_names:
                    if name not in views:
                        raise build_undefined_table_error(name)
                    status.check_view_published(views[name])
                self._update_variables(views, references)
                yield views
        finally:
            if not self._is_pinned and not self._running_stream:
                self._release_snapshot(None)

    def _update_variables(self, views: ViewStates, references: QueryReferences) -> None:
        """Set the DuckDB variables that catalog.sql reads."""
        variables = {
            "settings": json.dumps(self._settings.values),
            "relations": status.encode_relations_variable(views, self._database.system_catalog),
        }
        if references.reads_status:
            variables["status"] = status.encode_status_variable(views, time.time())
        for name, value in variables.items():
            if value != self._variables.get(name):
                self._cursor.execute(f"SET VARIABLE {name} = $1", [value])
                self._variables[name] = value
        if (time_zone := self._settings.get_value("timezone")) != self._time_zone:
            self._cursor.execute("SET SESSION TimeZone = $1", [time_zone])
            self._time_zone = time_zone

    def _stream_chunks(self, encoder: "_ChunkEncoder", queue: AdmissionQueue) -> MessageChunks:
        """Hold a slot while a chunk is computed, and none while the client reads it.

        The caller discards the first item, so that closing the generator always runs its cleanup.
        """
        try:
            yield None
            while not encoder.is_finished:
                with self._hold_slot(queue, is_continuation=True):
                    chunk = encoder.encode_chunk()
                yield chunk
        finally:
            encoder.batches.close()
            self._running_stream = None

    def _wait_for_position(self, sql: str, references: QueryReferences) -> None:
        """Block until the views include the target that `sql`, a call of `crossfeed.wait_for`, returns."""
        called_at = time.time()
        rows = []
        if not references.view_names:
            with self._enter_query(QueryReferences(), self._context.metadata_queue, reads_rows=True):
                rows = self._cursor.sql(sql).limit(2).fetchall()
        if [len(row) for row in rows] != [1] or not isinstance(rows[0][0], dict) or references.needs_snapshot:
            raise SqlError(
                SqlState.FEATURE_NOT_SUPPORTED,
                "crossfeed.wait_for must be a statement of its own",
                "SELECT crossfeed.wait_for('erp', '0/1A2B3C4D')",
            )
        target = msgspec.convert(rows[0][0], status.WaitTarget)
        while not status.has_reached_target(self._select_readable(self._get_views()), target, called_at):
            if self._is_pinned:
                raise SqlError(
                    SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                    "this transaction has already read an earlier version",
                    "end the transaction, then call crossfeed.wait_for before any query of a view",
                )
            with self._cancellation.allow_interrupt(lambda: None):
                time.sleep(POLL_INTERVAL_SECONDS)


class _ChunkEncoder:
    """Groups DuckDB's vectors into chunks of about `_CHUNK_BYTES`, and encodes them."""

    def __init__(
        self,
        batches: pa.RecordBatchReader,
        columns: list[ResultColumn],
        flags: list[bool],
        row_format: RowFormat,
    ) -> None:
        self.batches = batches
        self.is_finished = False
        self._column_formats = [(column.type, flag) for column, flag in zip(columns, flags, strict=True)]
        self._encode_rows = row_format.encode_rows

    def encode_chunk(self) -> pa.Array:
        try:
            pending, pending_bytes = [], 0
            for batch in self.batches:
                pending.append(batch)
                pending_bytes += batch.get_total_buffer_size()
                if pending_bytes >= _CHUNK_BYTES:
                    break
            else:
                self.is_finished = True
            if pending_bytes > _MAX_CHUNK_BYTES:
                raise SqlError(
                    SqlState.PROGRAM_LIMIT_EXCEEDED,
                    f"{_VECTOR_ROW_COUNT} result rows take more than {_MAX_CHUNK_BYTES} bytes",
                )
        except BaseException:
            self.batches.close()
            raise
        if not pending:
            return pa.array([], pa.large_binary())
        columns = zip(pa.concat_batches(pending).columns, self._column_formats, strict=True)
        return self._encode_rows([encode_values(values, *column_format) for values, column_format in columns])


def _describe_relation(relation: duckdb.DuckDBPyRelation, references: QueryReferences) -> list[ResultColumn]:
    names = relation.columns
    check_column_count(len(names))
    if len(references.column_names) == len(names):
        names = [name or default for name, default in zip(references.column_names, names, strict=True)]
    return [
        describe_column(name, duckdb_type) for name, duckdb_type in zip(names, relation.types, strict=True)
    ]


def _check_result_types(columns: list[ResultColumn], expected_columns: list[ResultColumn] | None) -> None:
    if expected_columns and [column.type for column in columns] != [
        column.type for column in expected_columns
    ]:
        raise SqlError(
            SqlState.FEATURE_NOT_SUPPORTED,
            "cached plan must not change result type",
            "prepare the statement again; if no view has changed, cast its parameters",
        )
