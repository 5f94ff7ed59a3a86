"""Has a private PostgreSQL analyze a view against empty tables, and emits the tree as DuckDB SQL.

`emitter.translation` has the argument for why the result has PostgreSQL's rows.
"""

import atexit
import functools
import os
import tempfile
import threading
import uuid
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from pathlib import Path

from crossfeed.model.dialects import InputTable, PostgresSql, TranslatedSql
from crossfeed.model.errors import ConfigError, TransientError
from crossfeed.model.schema import Column
from crossfeed.model.types import quote_identifier
from crossfeed.planner.postgres_tables import find_table_names
from crossfeed.planner.sandbox import get_empty_sandbox
from crossfeed.planner.source_types.ascii_case import ASCII_TEXT
from crossfeed.planner.syntax import MAX_SQL_LENGTH, build_refusal
from crossfeed.planner.table_names import VIEW_SCHEMA
from crossfeed.serving.admission import Cancellation
from crossfeed.serving.errors import SqlError, SqlState, limit_nesting
from crossfeed.serving.sql.analysis.conversion import convert_tree
from crossfeed.serving.sql.analysis.node_text import parse_node_text
from crossfeed.serving.sql.analysis.scalars import ASCII_COLLATION_OIDS
from crossfeed.serving.sql.emitter.context import Table, TranslationContext
from crossfeed.serving.sql.postgres.analyzer import Analysis, Analyzer, Caller
from crossfeed.serving.sql.postgres.clock import ClockWordReplacer
from crossfeed.serving.sql.postgres.relations import (
    ASCII_VARCHAR_TYPE,
    VARCHAR_TYPE,
    Relation,
    assign_enum_names,
)
from crossfeed.serving.sql.postgres.server import PostgresServer
from crossfeed.serving.sql.views.emitter import ViewEmitter, erase_type
from crossfeed.serving.sql.views.rewrites import rewrite_for_planner
from crossfeed.serving.wire.startup import DEFAULT_USER_NAME

_SETTINGS = {"datestyle": "ISO, MDY", "search_path": VIEW_SCHEMA, "timezone": "UTC"}
_STATEMENT_TIMEOUT = "10s"
_IDLE_TIMEOUT_SECONDS = 5.0
_CACHED_TRANSLATION_COUNT = 4096
_TRANSIENT_STATE_CLASSES = ("08", "53", "57P", "58")
_QUERY_SUFFIX = " is not supported in a query that reads a view"


class _PrivateServer:
    """One PostgreSQL for all translations of a process. It stops while it is idle."""

    def __init__(self, program_directory: Path | None) -> None:
        directory = Path(tempfile.gettempdir()) / f"crossfeed-views-{uuid.uuid4().hex}"
        self._analyzer = Analyzer(PostgresServer(directory, program_directory))
        self._lock = threading.Lock()
        self._stop_timer: threading.Timer | None = None
        atexit.register(self._stop)

    @contextmanager
    def use_analyzer(self) -> Iterator[Analyzer]:
        with self._lock:
            if self._stop_timer:
                self._stop_timer.cancel()
            try:
                self._analyzer.server.ensure_running()
                yield self._analyzer
            finally:
                self._stop_timer = threading.Timer(_IDLE_TIMEOUT_SECONDS, self._stop)
                self._stop_timer.daemon = True
                self._stop_timer.start()

    def _stop(self) -> None:
        with self._lock:
            self._analyzer.server.stop()


@functools.cache
def _get_server(program_directory: Path | None, process_id: int) -> _PrivateServer:
    return _PrivateServer(program_directory)


@functools.lru_cache(_CACHED_TRANSLATION_COUNT)
def translate_view(sql: PostgresSql, tables: tuple[InputTable, ...]) -> TranslatedSql:
    """`tables` are those that `find_table_names` finds. Raises `ConfigError` for what is not supported."""
    try:
        with _get_server(sql.program_directory, os.getpid()).use_analyzer() as analyzer, limit_nesting():
            return _emit_view(analyzer, sql, tables)
    except SqlError as error:
        if error.state.startswith(_TRANSIENT_STATE_CLASSES):
            raise TransientError(f"the PostgreSQL that analyzes views has failed: {error.message}") from None
        if error.state == SqlState.FEATURE_NOT_SUPPORTED and error.message.endswith(_QUERY_SUFFIX):
            raise _build_dialect_refusal(error.message.removesuffix(_QUERY_SUFFIX)) from None
        raise ConfigError(error.message, error.hint) from None


def _build_dialect_refusal(construct: str) -> ConfigError:
    return ConfigError(
        f"{construct} is not supported in a view in PostgreSQL's dialect",
        "Apply it in the queries that read the view, or write the view in DuckDB's dialect.",
    )


def _emit_view(analyzer: Analyzer, sql: str, tables: Sequence[InputTable]) -> TranslatedSql:
    def fetch_rows(query: str) -> list[list[str | None]]:
        with analyzer.borrow_connection(caller) as connection:
            return connection.fetch_rows(query)

    caller = Caller(DEFAULT_USER_NAME, _SETTINGS | {"statement_timeout": _STATEMENT_TIMEOUT}, Cancellation())
    tables_by_relation = {
        _get_relation(table.path)._replace(columns=_declare_columns(table)): table for table in tables
    }
    with analyzer.server.connect_as_owner() as owner:
        for schema in {relation.schema for relation in tables_by_relation} - {VIEW_SCHEMA}:
            owner.run_script(
                f"CREATE SCHEMA IF NOT EXISTS {schema}; GRANT USAGE ON SCHEMA {schema} TO PUBLIC"
            )
    analysis = analyzer.analyze_query(caller, list(tables_by_relation), _qualify_table_names(sql), ())
    if analysis.parameter_types:
        raise build_refusal("a query parameter")
    ClockWordReplacer(fetch_rows, str).refuse_unreplaced_words(analysis)
    inputs = {
        oid: Table(_format_input(tables_by_relation[relation]), relation.columns)
        for oid, relation in analysis.relations.items()
    }
    query = convert_tree(analysis.tree_text, analysis.sql, analysis.catalog)
    emitter = ViewEmitter(query.catalog, TranslationContext(inputs, fetch_rows, _SETTINGS, ""))
    enums = {name: enum for enum, name in assign_enum_names(tables_by_relation).items()}
    result = emitter.emit_view(query.root, analysis.columns, enums, _find_ascii_outputs(analysis))
    for oid, relation in analysis.relations.items():
        table = tables_by_relation[relation]
        for name, reason in table.refusals:
            if any(
                f"{alias}.{quote_identifier(name)}" in result for alias in emitter.list_aliases(inputs[oid])
            ):
                raise ConfigError(f'the column "{name}" of {".".join(table.path)} cannot be read: {reason}')
    translated = TranslatedSql(_rewrite_sql(result))
    translated.varchar_names = frozenset(
        item.name for item in analysis.columns if item.type.name == "varchar"
    )
    return translated


def _find_ascii_outputs(analysis: Analysis) -> set[str]:
    """Return the names of the outputs in the collation `C`, which their readers must use too."""
    names = set()
    for entry, column in zip(
        parse_node_text(analysis.tree_text)["targetList"], analysis.columns, strict=False
    ):
        fields = (
            key for key in entry["expr"] if key.endswith(("collid", "collOid")) and key != "inputcollid"
        )
        if any(entry["expr"][key] in ASCII_COLLATION_OIDS for key in fields):
            names.add(column.name)
    return names


def _get_relation(path: Sequence[str]) -> Relation:
    """Each source, and each schema of a source, is a schema. A prefix keeps it apart from PostgreSQL's."""
    return Relation(quote_identifier(f":{'.'.join(path[:-1])}") if path[1:] else VIEW_SCHEMA, path[-1], ())


def _declare_columns(table: InputTable) -> tuple[Column, ...]:
    varchar_types = {None: VARCHAR_TYPE, ASCII_TEXT: ASCII_VARCHAR_TYPE}
    return tuple(
        Column(column.name, column.type, varchar_types[column.source_type])
        if column.name in table.varchar_names
        and column.type == "VARCHAR"
        and column.source_type in varchar_types
        else column
        for column in table.columns
    )


def _qualify_table_names(sql: str) -> str:
    encoded = sql.encode()
    for path, start, end in reversed(list(find_table_names(sql))):
        encoded = encoded[:start] + f" {_get_relation(path).sql_name} ".encode() + encoded[end:]
    return encoded.decode()


def _format_input(table: InputTable) -> str:
    name, refusals = ".".join(map(quote_identifier, table.path)), dict(table.refusals)
    if not any(column.source_type for column in table.columns):
        return name
    items = (
        f"{erase_type(identifier)} AS {identifier}" if column.source_type else identifier
        for column in table.columns
        if column.name not in refusals
        for identifier in [quote_identifier(column.name)]
    )
    return f"(SELECT {', '.join(items)} FROM {name})"


def _rewrite_sql(sql: str) -> str:
    if len(sql) > MAX_SQL_LENGTH:
        raise ConfigError(f"the translated SQL has {len(sql):,} characters; the limit is {MAX_SQL_LENGTH:,}")
    sandbox = get_empty_sandbox()
    query = sandbox.parse_query(sql)
    rewrite_for_planner(query, sandbox)
    return sandbox.format_query(query)
