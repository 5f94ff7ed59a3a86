"""One session's DuckDB connection: its snapshot, and the queries that run in it.

The first query of the client's transaction that reads rows of a view, or of a table in the `crossfeed`
schema, *pins* its snapshot until `end_transaction`. If a pinned snapshot is lost earlier, later reads fail.
They never move to a newer one. The snapshot includes a read-only DuckDB transaction wherever DuckDB resolves
a view's name: in its own dialect, and with query nodes.

Describing a statement must not pin. asyncpg prepares without a Sync, so its implicit transaction stays open
until the statement is executed, which may be much later.
"""

import json
import time
from collections.abc import Callable, Iterator, Sequence
from contextlib import AbstractContextManager, ExitStack, contextmanager, suppress
from dataclasses import replace
from functools import partial
from typing import Any

import duckdb
import msgspec
import pyarrow as pa

from crossfeed.cluster.transport.messages import HeadRead
from crossfeed.model.schema import Column
from crossfeed.model.types import quote_literal
from crossfeed.serving.admission import POLL_INTERVAL_SECONDS, Cancellation
from crossfeed.serving.context import ReaderContext, SnapshotConfirmation
from crossfeed.serving.errors import (
    ResultChangedError,
    SqlError,
    SqlState,
    translate_query_errors,
    translate_transient_errors,
)
from crossfeed.serving.planning.runner import PlanRunner
from crossfeed.serving.sharding.client import UNAVAILABLE_TIMEOUT, SnapshotLostError
from crossfeed.serving.sharding.query import ShardedQuery
from crossfeed.serving.sql import status
from crossfeed.serving.sql.access import (
    QueryReferences,
    build_undefined_table_error,
    check_column_count,
)
from crossfeed.serving.sql.commands import Parameters, Query, build_query
from crossfeed.serving.sql.compiler import DuckDbQuery, QueryCompiler, list_references
from crossfeed.serving.sql.egress import encode_egress_variable
from crossfeed.serving.sql.postgres.analyzer import Analysis
from crossfeed.serving.sql.postgres.connection import ConnectionLostError
from crossfeed.serving.sql.postgres.front_end import SET_CONFIG_REQUEST, FrontEnd
from crossfeed.serving.sql.postgres.zone_dependence import depends_on_time_zone
from crossfeed.serving.sql.settings import SessionSettings
from crossfeed.serving.sql.values.expression import get_cast_name
from crossfeed.serving.sql.wait_target import Heads, WaitTarget
from crossfeed.serving.store.database import list_snapshot_ids
from crossfeed.serving.store.view_state import SnapshotScope, ViewStates
from crossfeed.serving.wire import pg_types
from crossfeed.serving.wire.chunks import VECTOR_ROW_COUNT, ChunkEncoder, RowFormat, expand_format_flags
from crossfeed.serving.wire.encoding import (
    build_value_expression,
    encode_data_rows,
    encode_values,
    format_values,
)
from crossfeed.serving.wire.pg_types import PgType, ResultColumn, describe_column
from crossfeed.serving.wire.protocol import decode_data_row
from crossfeed.serving.wire.results import MessageChunks, QueryResult, RowStream
from crossfeed.serving.wire.startup import Login
from crossfeed.storage.records import ShardId

_PLAN_COLUMN = ResultColumn("QUERY PLAN", pg_types.TEXT)


class _ColumnsChangedError(Exception):
    """A view was redefined between a query's analysis and its snapshot."""


class SnapshotReader:
    """Runs one session's queries. Only `cancellation` may be used from another thread.

    `is_last_statement` is set while the transaction is known to end after the running statement.
    """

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
        self._cursor = self._database.open_query_cursor()
        self._database.fallback_runner.attach_cancellation(self._cursor, cancellation)
        analyzer = context.analyzers.get_analyzer(login.view_names)
        self.front_end = FrontEnd(analyzer, login.user_name, settings, cancellation, self._handle_request)
        self._compiler = QueryCompiler(
            context, login, settings, self.front_end, cancellation, self._get_views, self._confirm_version
        )
        self._variables: dict[str, str] = {}
        self._time_zone = "UTC"
        self._is_pinned = False
        self._has_transaction = False
        self._snapshot: ViewStates = {}
        self._snapshot_error: SqlError | None = None
        self._running_stream: RowStream | None = None
        self.snapshot_deadline: float | None = None
        self.is_last_statement = False

    @property
    def has_running_stream(self) -> bool:
        return self._running_stream is not None

    def describe_query(self, query: Query, reads_rows: bool = False) -> list[ResultColumn]:
        """Return the result columns of `query` without running it. `reads_rows` is set for a cursor."""
        if analysis := self._compiler.analyze_query(query):
            if reads_rows and analysis.relations:
                with self._enter_query(list_references(analysis), reads_rows):
                    pass
            return [_PLAN_COLUMN] if query.prefix else analysis.columns
        if not (parameters := query.parameters).values:
            count = len(parameters.type_oids)
            query = replace(
                query, parameters=Parameters(parameters.type_oids, (None,) * count, (False,) * count)
            )
        sql, references, *_ = self._compiler.build_duckdb_query(query, None)
        with self._enter_query(references, reads_rows), self._hold_slot(QueryReferences()):
            return [_PLAN_COLUMN] if query.prefix else _describe_relation(self._cursor.sql(sql), references)

    def infer_parameter_types(self, query: Query) -> list[PgType]:
        return self._compiler.infer_parameter_types(query)

    def reads_time_zone(self, query: Query) -> bool:
        """Return whether `query` may read TimeZone for each row. DuckDB's dialect reads it only once."""
        analysis = self._compiler.analyze_query(query)
        return analysis is not None and not query.prefix and depends_on_time_zone(analysis)

    def evaluate_arguments(self, arguments: Sequence[str], types: Sequence[PgType]) -> Parameters:
        """Return the values of the `arguments` of EXECUTE."""
        casts = [
            f"CAST({sql} AS {get_cast_name(pg_type)})" for sql, pg_type in zip(arguments, types, strict=True)
        ]
        query = build_query(f"SELECT {', '.join([*casts, 'NULL'])}")
        _, stream = self.start_query(query, RowFormat([False], encode_data_rows))
        values = tuple(decode_data_row(stream.take_rows(1)[0].as_py())[:-1])
        stream.close()
        return Parameters(tuple(pg_type.oid for pg_type in types), values, (False,) * len(types))

    def start_query(self, query: Query, row_format: RowFormat) -> tuple[list[ResultColumn], RowStream]:
        """Run `query` until it has produced its first rows."""
        retry_deadline = 0.0 if self._is_pinned else time.monotonic() + UNAVAILABLE_TIMEOUT
        restart_deadline = time.monotonic() + UNAVAILABLE_TIMEOUT
        while True:
            analysis = self._compiler.analyze_query(query)
            if analysis and not analysis.relations:
                return self._open_postgres_result(query, analysis, row_format)
            try:
                duckdb_query = self._compiler.build_duckdb_query(query, analysis)
            except ConnectionLostError:  # Translation reads PostgreSQL's catalog.
                if time.monotonic() > restart_deadline:
                    raise
                time.sleep(POLL_INTERVAL_SECONDS)
                continue
            try:
                return self._open_result(query.prefix, duckdb_query, row_format)
            except _ColumnsChangedError:
                pass  # The snapshot is pinned now, so the next analysis has its columns.
            except SnapshotLostError:
                if time.monotonic() > retry_deadline:
                    raise
                # The client has seen nothing of the snapshot, so the statement may take a newer one.
                self._release_snapshot(None)
                time.sleep(POLL_INTERVAL_SECONDS)

    def spool_running_stream(self, should_pause: Callable[[], bool] = lambda: False) -> None:
        """DuckDB runs one query per connection, so a half-read result moves to disk before the next."""
        if self._running_stream:
            self._running_stream.spool_rows(self._database.cache_directory, should_pause)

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
        self.front_end.end_transaction()

    def close(self) -> None:
        self.end_transaction()
        self._cursor.close()
        self._compiler.close()

    def _release_snapshot(self, error: SqlError | None) -> None:
        if self._running_stream:
            self._running_stream.close(error)
        # An interrupt may have stopped the transaction from beginning.
        if self._has_transaction:
            self._has_transaction = False
            with suppress(duckdb.TransactionException):
                self._cursor.rollback()
        if self._is_pinned:
            self._snapshot_error = error
        self._is_pinned, self._snapshot, self.snapshot_deadline = False, {}, None
        if self._context.query_nodes:
            self._context.query_nodes.pins.pop(self, None)

    def _get_views(self) -> ViewStates:
        return self._snapshot if self._is_pinned else self._database.get_latest_views()

    def _select_readable(self, views: ViewStates) -> ViewStates:
        return status.select_readable(views, self._login)

    def _open_postgres_result(
        self, query: Query, analysis: Analysis, row_format: RowFormat
    ) -> tuple[list[ResultColumn], RowStream]:
        columns = [_PLAN_COLUMN] if query.prefix else analysis.columns
        _check_result_types(columns, row_format.expected_columns)
        self.spool_running_stream()
        hold_slot = partial(self._hold_slot, QueryReferences())
        chunks = self.front_end.run_query(query, analysis, columns, row_format, hold_slot)
        first_chunk, is_last = next(chunks)
        if is_last:
            return columns, RowStream(first_chunk)

        def read_later_chunks() -> MessageChunks:
            with self._close_stream(chunks.close):
                yield None
                yield from (chunk for chunk, _ in chunks)

        next(later_chunks := read_later_chunks())
        self._running_stream = RowStream(first_chunk, later_chunks)
        return columns, self._running_stream

    def _open_result(
        self, prefix: str, query: DuckDbQuery, row_format: RowFormat
    ) -> tuple[list[ResultColumn], RowStream]:
        sql, references = query.sql, query.references
        with self._enter_query(references, reads_rows=True) as views:
            for name, columns in query.view_columns:
                if (table := views[name].table) and table.view.columns != columns:
                    raise _ColumnsChangedError
            compute_result = partial(self._compute_result, prefix, query, row_format)
            snapshot_ids = frozenset(views[name].status.snapshot_id for name in references.view_names)
            if references.is_deterministic and snapshot_ids and all(snapshot_ids) and not prefix:
                inputs = (
                    snapshot_ids,
                    tuple(query.columns or ()),
                    self._time_zone,
                    tuple(row_format.binary_flags),
                    row_format.encode_rows,
                )
                cache = self._context.result_cache
                result = cache.get_or_compute((sql, inputs), compute_result, self._cancellation)
                if not result.later_chunks:  # Only a complete result can be another statement's.
                    self._check_description(query, result.columns, row_format.expected_columns)
            else:
                result = compute_result()
            stream = RowStream(result.first_chunk, result.later_chunks)
            self._running_stream = stream if result.later_chunks else None
            if result.later_chunks:
                self._context.idle_streams.wait_for_capacity(self._cancellation)
        for name in sorted(references.view_names):
            for warning in status.build_staleness_warnings(
                views[name].status, self._context.get_latest_time()
            ):
                self._write_warning(warning)
        return result.columns, stream

    def _compute_result(self, prefix: str, query: DuckDbQuery, row_format: RowFormat) -> QueryResult:
        sql, references = query.sql, query.references
        with ExitStack() as resources:
            columns = (
                [_PLAN_COLUMN]
                if prefix
                else query.columns or _describe_relation(self._cursor.sql(sql), references)
            )
            self._check_description(query, columns, row_format.expected_columns)
            flags = expand_format_flags(row_format.binary_flags, len(columns))
            is_generated, batches = query.columns is not None, None
            runner = self._create_runner(references, prefix, resources) if references.view_names else None
            is_sharded = isinstance(runner, ShardedQuery)
            if isinstance(runner, ShardedQuery):  # It holds no slot while the query nodes work.
                forwarded_sql = (
                    query.columns and references.is_deterministic and runner.forward_query(sql, query.columns)
                )
                sql = forwarded_sql or runner.prepare_steps(sql, is_generated)
            with self._hold_slot(references, is_continuation=is_sharded):
                if runner and not is_sharded:
                    sql = runner.prepare_steps(sql, is_generated)
                if runner and is_generated and not prefix:
                    batches = self._format_rows(runner.project_rows(sql), columns, flags)
                if runner and not batches:
                    runner.register_tables()
                if prefix:
                    [(_, plan), *_] = self._cursor.execute(f"{prefix} {sql}").fetchall()
                    plan = "\n".join([*(runner.explanations if runner else ()), plan.rstrip()])
                    sql = f"SELECT unnest(split({quote_literal(plan)}, chr(10)))"
                batches = batches or self._run_in_duckdb(sql, columns, flags, query.text_zone)
                encode = partial(encode_values, convert_to_binary=self.front_end.convert_to_binary)
                column_encoders = [
                    partial(encode, pg_type=column.type, is_binary=flag)
                    for column, flag in zip(columns, flags, strict=True)
                ]
                encoder = ChunkEncoder(resources.enter_context(batches), column_encoders, row_format)
                first_chunk, later_chunks = encoder.encode_chunk(), None
            if not encoder.is_finished:
                later_chunks = self._stream_chunks(encoder, references, resources.pop_all())
                next(later_chunks)
        return QueryResult(columns, first_chunk, later_chunks)

    def _check_description(
        self, query: DuckDbQuery, columns: list[ResultColumn], expected_columns: list[ResultColumn] | None
    ) -> None:
        """DuckDB names a column by its expression, which includes the values of the parameters."""
        if (
            query.description_sql
            and expected_columns
            and _list_names(columns) != _list_names(expected_columns)
        ):
            described = _describe_relation(self._cursor.sql(query.description_sql), query.references)
            if len(described) == len(columns) == len(expected_columns):
                columns = [
                    column if column.name == other.name else column._replace(name=expected.name)
                    for column, other, expected in zip(columns, described, expected_columns, strict=True)
                ]
        _check_result_types(columns, expected_columns)

    def _create_runner(self, references: QueryReferences, prefix: str, resources: ExitStack) -> PlanRunner:
        if not self._context.query_nodes:
            versions = {
                name: table for name in references.view_names if (table := self._snapshot[name].table)
            }
            return resources.enter_context(
                self._database.create_local_query(self._cursor, versions, self._time_zone, self._cancellation)
            )
        sharded = ShardedQuery(
            self._context,
            self._cursor,
            self._snapshot,
            references.view_names,
            self._time_zone,
            self._cancellation,
            is_dry_run=prefix == "EXPLAIN",
        )
        resources.callback(sharded.close)
        return sharded

    def _format_rows(
        self, arrays: list[pa.Array] | None, columns: list[ResultColumn], flags: list[bool]
    ) -> pa.RecordBatchReader | None:
        formatted = {
            str(index): format_values(values, columns[index].type, flags[index], self._time_zone)
            for index, values in enumerate(arrays or ())
        }
        if not formatted or any(values is None for values in formatted.values()):
            return None
        return pa.table(formatted).to_reader()

    def _run_in_duckdb(
        self, sql: str, columns: list[ResultColumn], flags: list[bool], text_zone: str | None
    ) -> pa.RecordBatchReader:
        expressions = [
            f"{build_value_expression(f'#{index + 1}', column.type, flags[index], text_zone)} AS c{index}"
            for index, column in enumerate(columns)
        ]
        return self._cursor.sql(f"SELECT {', '.join(expressions)} FROM ({sql})").to_arrow_reader(
            VECTOR_ROW_COUNT
        )

    def _hold_slot(
        self, references: QueryReferences, is_continuation: bool = False
    ) -> AbstractContextManager[None]:
        queue = self._database.query_queue if references.view_names else self._context.metadata_queue
        return queue.hold_slot(self._cancellation, is_continuation)

    @contextmanager
    def _allow_interrupt(self) -> Iterator[None]:
        with self._cancellation.allow_interrupt(self._cursor.interrupt), translate_query_errors():
            yield

    @contextmanager
    def _enter_query(self, references: QueryReferences, reads_rows: bool) -> Iterator[ViewStates]:
        """Prepare the connection for a query with `references`."""
        self.spool_running_stream()
        self.expire_snapshot()
        if references.needs_snapshot and self._snapshot_error:
            raise self._snapshot_error
        needs_pin, confirm_snapshot = reads_rows and references.needs_snapshot, None
        if not self._is_pinned:
            self._release_snapshot(None)
            # A restarted gateway may still be loading a view that is published.
            published_names = {name for name, state in self._get_views().items() if state.is_published}
            if needs_pin or references.view_names - published_names:
                has_later_queries = needs_pin and not self.is_last_statement
                confirm_snapshot = self._confirm_version(
                    SnapshotScope(
                        frozenset(references.view_names), references.reads_status, has_later_queries
                    )
                )
        try:
            with self._allow_interrupt():
                latest_views = self._begin_transaction()
                if not self._is_pinned:
                    self.snapshot_deadline = (
                        time.monotonic() + self._context.config.transaction_timeout_seconds
                    )
                    self._snapshot = latest_views
                    if confirm_snapshot:
                        self._snapshot = confirm_snapshot(self._snapshot)
                    self._is_pinned = needs_pin
                    if needs_pin and self._context.query_nodes:
                        self._context.query_nodes.pins[self] = list_snapshot_ids(self._snapshot)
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

    def _begin_transaction(self) -> ViewStates:
        """Begin DuckDB's transaction if the query needs one, and return the latest views."""
        if self._has_transaction or not (self._settings.dialect == "duckdb" or self._context.query_nodes):
            return self._database.get_latest_views()
        self._has_transaction = True
        views = self._database.begin_snapshot(self._cursor)
        if not _list_columns(self._snapshot).items() <= _list_columns(views).items():
            message = "a view was redefined before this transaction changed its dialect"
            self._snapshot_error = SqlError(
                SqlState.SERIALIZATION_FAILURE, message, "start a new transaction"
            )
            raise self._snapshot_error
        return views

    def _confirm_version(self, scope: SnapshotScope) -> SnapshotConfirmation | None:
        if not self._context.confirm_version:
            return None
        confirm = self._cancellation.wait_for_coroutine(
            self._context.confirm_version(scope), self._context.loop
        )
        return translate_transient_errors()(confirm) if confirm else None

    def _update_variables(self, views: ViewStates, references: QueryReferences) -> None:
        """Set the DuckDB variables that catalog.sql reads."""
        variables = {}
        if self._settings.dialect == "duckdb":
            variables["settings"] = json.dumps(self._settings.values)
        if references.reads_status:
            variables["status"] = status.encode_status_variable(views, self._context.get_latest_time())
        if references.reads_egress:
            variables["egress"] = encode_egress_variable(self._context.read_egress(), views, self._login)
        for name, value in variables.items():
            if value != self._variables.get(name):
                self._cursor.execute(f"SET VARIABLE {name} = $1", [value])
                self._variables[name] = value
        if (time_zone := self._settings.get_value("timezone")) != self._time_zone:
            self._cursor.execute("SET SESSION TimeZone = $1", [time_zone])
            self._time_zone = time_zone

    def _stream_chunks(
        self, encoder: ChunkEncoder, references: QueryReferences, resources: ExitStack
    ) -> MessageChunks:
        """Hold a slot while a chunk is computed, and none while the client reads it.

        The caller discards the first item, so that closing the generator always runs its cleanup.
        """
        with self._close_stream(resources.close), resources:
            yield None
            while not encoder.is_finished:
                with self._allow_interrupt(), self._hold_slot(references, is_continuation=True):
                    chunk = encoder.encode_chunk()
                yield chunk

    @contextmanager
    def _close_stream(self, release_resources: Callable[[], None]) -> Iterator[None]:
        try:
            yield
        finally:
            release_resources()
            self._running_stream = None

    def _handle_request(self, state: str, arguments: list[Any]) -> None:
        if state == SET_CONFIG_REQUEST:
            name, value, is_local = arguments
            self._settings.set_value(name.lower(), value, is_local)
        else:
            source, position, shard, view_name = arguments
            self._wait_for_position(WaitTarget(source, position, shard, view_name, self._context.get_time()))

    def _wait_for_position(self, target: WaitTarget) -> None:
        heads: dict[ShardId, HeadRead] = {}
        started_at = time.monotonic()
        while True:
            elapsed_seconds = time.monotonic() - started_at  # The clock may have been corrected since.
            target = msgspec.structs.replace(target, called_at=self._context.get_time() - elapsed_seconds)
            if missing := target.list_missing_heads(self._select_readable(self._get_views()), heads):
                request = self._context.read_heads(missing)
                heads |= self._cancellation.wait_for_coroutine(request, self._context.loop)
            views = self._select_readable(self._get_views())
            if target.is_reached(views, heads) and (self._is_pinned or self._confirm_target(target, heads)):
                return
            if self._is_pinned and not target.list_missing_heads(views, heads):
                raise SqlError(
                    SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                    "this transaction has already read an earlier version",
                    "end the transaction, then call crossfeed.wait_for before any query of a view",
                )
            with self._cancellation.allow_interrupt(lambda: None):
                time.sleep(POLL_INTERVAL_SECONDS)

    def _confirm_target(self, target: WaitTarget, heads: Heads) -> bool:
        """The client's next query may go to another gateway, which may also know a newly published view."""
        view_names = target.list_view_names(self._select_readable(self._get_views()))
        confirm_snapshot = self._confirm_version(SnapshotScope(view_names))
        views = confirm_snapshot(self._get_views()) if confirm_snapshot else self._get_views()
        return target.is_reached(self._select_readable(views), heads)


def _list_columns(views: ViewStates) -> dict[str, tuple[Column, ...]]:
    return {name: state.table.view.columns for name, state in views.items() if state.table}


def _describe_relation(relation: duckdb.DuckDBPyRelation, references: QueryReferences) -> list[ResultColumn]:
    names = relation.columns
    check_column_count(len(names))
    if len(references.column_names) == len(names):
        names = [name or default for name, default in zip(references.column_names, names, strict=True)]
    return [
        describe_column(name, duckdb_type) for name, duckdb_type in zip(names, relation.types, strict=True)
    ]


def _check_result_types(columns: list[ResultColumn], expected_columns: list[ResultColumn] | None) -> None:
    """As in PostgreSQL, the names are part of a result's type."""
    if expected_columns and [(column.name, column.type.oid) for column in columns] != [
        (column.name, column.type.oid) for column in expected_columns
    ]:
        raise ResultChangedError


def _list_names(columns: list[ResultColumn]) -> list[str]:
    return [column.name for column in columns]
