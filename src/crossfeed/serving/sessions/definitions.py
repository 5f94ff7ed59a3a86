"""One session's CREATE and DROP statements, and its use of saved queries."""

from collections.abc import Callable
from dataclasses import replace
from typing import Any, TypeVar

import msgspec

from crossfeed.config.sql_views import CreateView, DropViews, SqlView, SqlViews, ViewStatement
from crossfeed.planner.table_names import list_table_names
from crossfeed.serving.admission import Cancellation
from crossfeed.serving.context import ReaderContext
from crossfeed.serving.definitions.saved_queries import expand_saved_queries, find_name, mentions_saved_query
from crossfeed.serving.definitions.service import RefreshDefinitions
from crossfeed.serving.errors import SqlError, SqlState, limit_nesting
from crossfeed.serving.sessions.view_changes import apply_view_change
from crossfeed.serving.sql.analysis.node_text import has_whole_row_reference
from crossfeed.serving.sql.commands import Query
from crossfeed.serving.sql.definition_syntax import DefineView
from crossfeed.serving.sql.lexer import Token, join_tokens
from crossfeed.serving.sql.postgres.analyzer import Analysis
from crossfeed.serving.sql.settings import SessionSettings
from crossfeed.serving.sql.syntax import VIEW_SCHEMA
from crossfeed.serving.sql.system_catalog import STATUS_SCHEMA
from crossfeed.serving.store.view_state import SnapshotScope
from crossfeed.serving.wire.pg_types import ResultColumn
from crossfeed.serving.wire.startup import Login

_CATALOG_SCHEMAS = (STATUS_SCHEMA, "pg_catalog", "information_schema")

ResultT = TypeVar("ResultT")


class SessionDefinitions:
    def __init__(
        self,
        context: ReaderContext,
        login: Login,
        settings: SessionSettings,
        cancellation: Cancellation,
        confirm_version: Callable[[SnapshotScope], object],
        list_view_names: Callable[[Query], set[str]],
        analyze_query: Callable[[Query], Analysis | None],
    ) -> None:
        self._list_view_names = list_view_names
        self._analyze_query = analyze_query
        self._pinned_views: SqlViews = {}
        self._context = context
        self._login = login
        self._settings = settings
        self._cancellation = cancellation
        self._confirm_version = confirm_version

    def run_expanded(
        self, query: Query, handle_query: Callable[[Query], ResultT], reads_rows: bool = False
    ) -> ResultT:
        """Call `handle_query` with the saved queries expanded, as they are stored now.

        Another gateway may have changed them, so this one asks before it uses one or reports a missing table.
        That table may also be a materialized view of which it has not yet been told. From a transaction's
        first use that `reads_rows`, it keeps the saved queries of that moment.
        """
        views = self._context.database.get_latest_views()  # Waits for the updates that other readers have.
        definitions = self._context.definitions
        names = definitions.saved_names.union(map(str.lower, self._pinned_views))
        if names and mentions_saved_query(query.tokens, names):
            self._refresh_definitions()
            return handle_query(self._expand_query(query, reads_rows))
        try:
            return handle_query(query)
        except SqlError as error:
            if error.state != SqlState.UNDEFINED_TABLE:
                raise
            self._refresh_definitions()
            self._confirm_version(SnapshotScope(frozenset()))
            has_same_views = self._context.database.get_latest_views().keys() == views.keys()
            if has_same_views and self._context.definitions is definitions:
                raise
        return handle_query(self._expand_query(query, reads_rows))

    def end_transaction(self) -> None:
        self._pinned_views = {}

    def execute_statement(
        self, command: DefineView | DropViews, describe_query: Callable[[Query], list[ResultColumn]]
    ) -> str:
        """Return the command's tag, once this gateway serves the result."""
        if not self._login.can_define_views:
            hint = "it needs a user with can_define_views = true"
            raise SqlError(SqlState.INSUFFICIENT_PRIVILEGE, "permission denied to define views", hint)
        self._ask_writer(RefreshDefinitions())
        statement: ViewStatement
        if isinstance(command, DefineView):
            view = self._build_view(command, describe_query)
            statement = CreateView(command.name, view, command.replaces, command.skips_existing)
        else:
            statement = command
        apply_view_change(self._context, self._cancellation, statement)
        verb = "CREATE" if isinstance(command, DefineView) else "DROP"
        return f"{verb} {'MATERIALIZED VIEW' if command.is_materialized else 'VIEW'}"

    def _ask_writer(self, request: Any) -> Any:
        return self._context.wait_for_writer(self._cancellation, request)

    def _refresh_definitions(self) -> None:
        if self._context.confirm_version or not self._context.definitions.file_names:
            self._ask_writer(RefreshDefinitions())

    def _expand_query(self, query: Query, reads_rows: bool) -> Query:
        def reads_whole_row(tokens: list[Token]) -> bool:
            body = Query(tokens, literal_settings=query.literal_settings)
            analysis = self._analyze_query(body) if dialect != "duckdb" else None
            return analysis is not None and has_whole_row_reference(analysis.tree_text)

        views, dialect = {**self._context.definitions.sql_views, **self._pinned_views}, self._settings.dialect
        bodies: dict[str, list[Token]] = {}
        with limit_nesting():
            tokens = expand_saved_queries(query.tokens, views, self._login, dialect, bodies, reads_whole_row)
        if bodies and reads_rows:
            self._pinned_views = {name: view for name, view in views.items() if not view.is_materialized}
        return replace(query, tokens=tokens, saved_queries=bodies) if bodies else query

    def _check_inputs(self, query: Query) -> None:
        """Rights, DROP and expansion rely on the names that the tokens show, so those must be all."""
        tables = list_table_names([token.text for token in query.tokens], self._settings.dialect == "duckdb")
        found_names = {table.view_name.lower() for table in tables if table.view_name}
        if missed := [name for name in self._list_view_names(query) if name.lower() not in found_names]:
            message = f'a saved query cannot read view "{min(missed)}" in this way'
            raise SqlError(SqlState.FEATURE_NOT_SUPPORTED, message, "name it in a FROM clause")

    def _build_view(
        self, command: DefineView, describe_query: Callable[[Query], list[ResultColumn]]
    ) -> SqlView:
        definitions, dialect, tokens = self._context.definitions, self._settings.dialect, command.tokens
        known_names = [*definitions.sql_views, *definitions.file_names]
        view_names, reads_source, end = set(), False, 0
        stored_tokens: list[Token] = []
        for table in list_table_names([token.text for token in tokens], dialect == "duckdb"):
            if table.view_name is None:
                reads_source |= table.path[0] not in _CATALOG_SCHEMAS
            elif (name := find_name(table.view_name, known_names, dialect)) or table.path[-1][:3] != "pg_":
                view_names.add(name or table.view_name)
            # View SQL knows no database, and in DuckDB's dialect it takes the schema for a source.
            omits_schema = table.path[:-1] == (VIEW_SCHEMA,) and dialect == "duckdb" and not table.is_shadowed
            start = table.end - (1 if omits_schema else 2 * len(table.path) - 1)
            if start > table.start:
                stored_tokens += [*tokens[end : table.start], tokens[start]._replace(follows_space=True)]
                end = start + 1
        sql = join_tokens(stored_tokens + tokens[end:])
        view = SqlView(
            sql,
            "duckdb" if dialect == "duckdb" else "postgres",
            command.is_materialized,
            self._login.user_name,
            tuple(sorted(view_names)),
            reads_source,
        )
        if command.is_materialized or _needs_source(view, definitions.sql_views):
            return view
        columns = describe_query(Query(tokens))
        self.run_expanded(Query(tokens), self._check_inputs)
        if len({column.name for column in columns}) < len(columns):
            raise SqlError("42701", f'two columns of view "{command.name}" have the same name')
        return msgspec.structs.replace(
            view, columns=tuple((column.name, _get_duckdb_type(column)) for column in columns)
        )


def _needs_source(view: SqlView, views: SqlViews) -> bool:
    saved = (views[name] for name in view.view_names if name in views and not views[name].is_materialized)
    return view.reads_source or any(not item.columns for item in saved)


def _get_duckdb_type(column: ResultColumn) -> str:
    _, pg_type, modifier = column
    if pg_type.name == "numeric" and modifier >= 0:
        precision, scale = divmod(modifier - 4, 2**16)
        if scale <= precision <= 38:
            return f"DECIMAL({precision},{scale})"
    return pg_type.duckdb_type or "VARCHAR"
