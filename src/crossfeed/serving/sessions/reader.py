"""One session's queries: `compiler` prepares each, and `execution` runs it in the `transaction`."""

import time
from collections.abc import Callable, Sequence
from dataclasses import replace
from functools import partial
from typing import Any

from crossfeed.model.schema import Column
from crossfeed.serving.admission import POLL_INTERVAL_SECONDS, Cancellation
from crossfeed.serving.context import ReaderContext
from crossfeed.serving.encoding.values import (
    encode_data_rows,
)
from crossfeed.serving.sessions.compiler import QueryCompiler, list_references
from crossfeed.serving.sessions.definitions import SessionDefinitions
from crossfeed.serving.sessions.execution import PLAN_COLUMN, ColumnsChangedError, QueryExecution
from crossfeed.serving.sessions.interval_style import check_interval_output
from crossfeed.serving.sessions.system_views import SystemViews
from crossfeed.serving.sessions.transaction import ReadTransaction, list_view_columns
from crossfeed.serving.sessions.wait_for import PositionWaiter
from crossfeed.serving.sessions.wait_target import WaitTarget
from crossfeed.serving.sharding.client import UNAVAILABLE_TIMEOUT, SnapshotLostError
from crossfeed.serving.sql.commands import Parameters, Query, build_query
from crossfeed.serving.sql.lexer import Token
from crossfeed.serving.sql.postgres.analyzer import Analysis
from crossfeed.serving.sql.postgres.connection import ConnectionLostError
from crossfeed.serving.sql.postgres.front_end import SET_CONFIG_REQUEST, WAIT_FOR_REQUEST, FrontEnd
from crossfeed.serving.sql.postgres.zone_dependence import depends_on_time_zone
from crossfeed.serving.sql.settings import SessionSettings
from crossfeed.serving.sql.values.expression import get_cast_name
from crossfeed.serving.wire.chunks import RowFormat
from crossfeed.serving.wire.pg_types import PgType, ResultColumn
from crossfeed.serving.wire.protocol import decode_data_row
from crossfeed.serving.wire.results import RowStream
from crossfeed.serving.wire.startup import Login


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
        self._settings = settings
        self._cancellation = cancellation
        self.transaction = transaction = ReadTransaction(context, login, settings, cancellation)
        analyzer = context.analyzers.get_analyzer(login.view_names)
        self._system_views = views = SystemViews(context, login, cancellation)
        self.front_end = FrontEnd(
            analyzer, login.user_name, settings, cancellation, self._handle_request, views.build_settings
        )
        self._compiler = QueryCompiler(
            context,
            login,
            settings,
            self.front_end,
            cancellation,
            transaction.get_views,
            transaction.confirm_version,
        )
        self._execution = QueryExecution(
            context, transaction, self._compiler, self.front_end, cancellation, write_warning
        )
        self.definitions = SessionDefinitions(
            context,
            login,
            settings,
            cancellation,
            transaction.confirm_version,
            self._list_view_names,
            self._compiler.analyze_query,
        )
        self._bound_columns: dict[str, tuple[Column, ...]] = {}
        self._bound_queries: dict[tuple[str, str], list[Token]] = {}  # By dialect and name.
        self._waiter = PositionWaiter(context, login, transaction, cancellation)

    def describe_query(self, query: Query, reads_rows: bool = False) -> list[ResultColumn]:
        """Return the result columns of `query` without running it. `reads_rows` is set for a cursor."""
        return self.definitions.run_expanded(
            query, partial(self._describe_query, reads_rows=reads_rows), reads_rows
        )

    def _bind_saved_queries(self, query: Query) -> None:
        """Raise the error of a saved query in `query` that does not bind by itself to the present columns."""
        if not query.saved_queries:
            return
        if (columns := list_view_columns(self.transaction.get_views())) != self._bound_columns:
            self._bound_columns, self._bound_queries = columns, {}
        for name, tokens in query.saved_queries.items():
            if self._bound_queries.get((self._settings.dialect, name)) != tokens:
                self._describe_query(Query(tokens, literal_settings=query.literal_settings), reads_rows=False)
                self._bound_queries[self._settings.dialect, name] = tokens

    def _list_view_names(self, query: Query) -> set[str]:
        if analysis := self._compiler.analyze_query(query):
            return list_references(analysis).view_names
        return self._compiler.build_duckdb_query(query, None).references.view_names

    def _describe_query(self, query: Query, reads_rows: bool) -> list[ResultColumn]:
        self._bind_saved_queries(query)
        if analysis := self._compiler.analyze_query(query):
            if reads_rows and analysis.relations:
                with self.transaction.enter_query(list_references(analysis), reads_rows):
                    pass
            return [PLAN_COLUMN] if query.prefix else analysis.columns
        if not (parameters := query.parameters).values:
            count = len(parameters.type_oids)
            query = replace(
                query, parameters=Parameters(parameters.type_oids, (None,) * count, (False,) * count)
            )
        sql, references, *_ = self._compiler.build_duckdb_query(query, None)
        return self._execution.describe_result(query.prefix, sql, references, reads_rows)

    def infer_parameter_types(self, query: Query) -> list[PgType]:
        return self.definitions.run_expanded(query, self._compiler.infer_parameter_types)

    def reads_time_zone(self, query: Query) -> bool:
        """Return whether `query` may read TimeZone for each row. DuckDB's dialect reads it only once."""
        analysis = self.definitions.run_expanded(query, self._compiler.analyze_query)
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
        return self.definitions.run_expanded(
            query, partial(self._admit_query, row_format=row_format), reads_rows=True
        )

    def _admit_query(self, query: Query, row_format: RowFormat) -> tuple[list[ResultColumn], RowStream]:
        queue = self._context.database.query_queue
        if queue.is_overloaded and self._names_view(query):
            with queue.reserve_slot(self._cancellation):
                return self._start_query(query, row_format)
        return self._start_query(query, row_format)

    def _names_view(self, query: Query) -> bool:
        """A wrong guess changes only whether the query waits for a slot before it is planned."""
        names = {token.text.strip('"').lower() for token in query.tokens}
        return any(name.lower() in names for name in self._context.database.get_latest_views())

    def _start_query(self, query: Query, row_format: RowFormat) -> tuple[list[ResultColumn], RowStream]:
        retry_deadline = 0.0 if self.transaction.is_pinned else time.monotonic() + UNAVAILABLE_TIMEOUT
        restart_deadline = time.monotonic() + UNAVAILABLE_TIMEOUT
        while True:
            try:
                self._bind_saved_queries(query)
                compiled = self._compiler.compile_query(query)
            except ConnectionLostError:  # Translation reads PostgreSQL's catalog.
                if time.monotonic() > restart_deadline:
                    raise
                time.sleep(POLL_INTERVAL_SECONDS)
                continue
            if isinstance(compiled, Analysis):
                return self._execution.open_postgres_result(query, compiled, row_format)
            if self.front_end.has_interval_style and not query.prefix:
                check_interval_output(query, compiled, self.describe_query(query), row_format.binary_flags)
            try:
                columns, stream = self._execution.open_result(query.prefix, compiled, row_format)
                views = self.transaction.get_views()
                if not query.saved_queries or list_view_columns(views) == self._bound_columns:
                    return columns, stream
                stream.close()  # An edit was published before the snapshot was pinned.
            except ColumnsChangedError:
                pass  # The snapshot is pinned now, so the next analysis has its columns.
            except SnapshotLostError:
                if time.monotonic() > retry_deadline:
                    raise
                # The client has seen nothing of the snapshot, so the statement may take a newer one.
                self.transaction.release_snapshot(None)
                time.sleep(POLL_INTERVAL_SECONDS)

    def end_transaction(self) -> None:
        self.transaction.end_transaction()
        self.definitions.end_transaction()
        self.front_end.end_transaction()

    def close(self) -> None:
        self.transaction.close()
        self._compiler.close()

    def _handle_request(self, state: str, arguments: list[Any]) -> None:
        if state == SET_CONFIG_REQUEST:
            name, value, is_local = arguments
            self._settings.set_value(name.lower(), value, is_local)
        elif state != WAIT_FOR_REQUEST:
            self._system_views.handle_request(state, arguments)
        else:
            source, position, shard, view_name = arguments
            self._waiter.wait_for_position(
                WaitTarget(source, position, shard, view_name, self._context.get_time())
            )
