"""One session's use of the private PostgreSQL."""

import json
import re
from collections.abc import Callable, Generator, Iterator, Mapping, Sequence
from contextlib import AbstractContextManager, suppress
from datetime import UTC, datetime
from functools import partial
from typing import Any

import pyarrow as pa

from crossfeed.model.types import quote_literal
from crossfeed.serving.admission import Cancellation
from crossfeed.serving.errors import SqlError, SqlState
from crossfeed.serving.sql.analysis.node_text import are_trees_equal
from crossfeed.serving.sql.commands import Parameters, Query
from crossfeed.serving.sql.lexer import tokenize_sql
from crossfeed.serving.sql.postgres.analyzer import Analysis, Analyzer, Caller
from crossfeed.serving.sql.postgres.clock import (
    ClockWordReplacer,
    build_unreplaced_word_error,
    differ_only_in_times,
    normalize_time_literals,
    replace_clock_functions,
)
from crossfeed.serving.sql.postgres.computed_casts import convert_computed_texts
from crossfeed.serving.sql.postgres.connection import list_rows
from crossfeed.serving.sql.postgres.documents import guard_documents
from crossfeed.serving.sql.postgres.relations import Relation
from crossfeed.serving.sql.settings import SessionSettings
from crossfeed.serving.sql.values.catalog import Catalog
from crossfeed.serving.sql.values.clock_words import accepts_clock_words
from crossfeed.serving.sql.values.expression import get_cast_name
from crossfeed.serving.wire.chunks import CHUNK_BYTES, RowFormat, expand_format_flags
from crossfeed.serving.wire.pg_types import PgType, ResultColumn
from crossfeed.serving.wire.protocol import decode_text

# The SQLSTATEs with which the functions of setup.sql send their arguments.
SET_CONFIG_REQUEST = "CF001"
WAIT_FOR_REQUEST = "CF002"
_REQUEST_CLASS = "CF"
_SETTINGS_READ_PATTERN = re.compile("current_setting|pg_settings|pg_show_all_settings", re.IGNORECASE)
_INVALID_QUERY_CLASSES = ("22", "42")
_MAX_COLUMN_COUNT = 1600
_ROW_OVERHEAD_BYTES = 100
_ROW_WITHOUT_COLUMNS = b"D\0\0\0\6\0\0"

Row = list[bytes | None]


class FrontEnd:
    """`handle_request` gets the SQLSTATE and the arguments of each call of a function such as `set_config`.

    `build_settings` returns the further settings that a query's text needs.
    """

    def __init__(
        self,
        analyzer: Analyzer,
        user_name: str,
        settings: SessionSettings,
        cancellation: Cancellation,
        handle_request: Callable[[str, list[Any]], None],
        build_settings: Callable[[str], dict[str, str]],
    ) -> None:
        self._build_settings = build_settings
        self._analyzer = analyzer
        self._user_name = user_name
        self._settings = settings
        self._cancellation = cancellation
        self._handle_request = handle_request
        self._transaction_time: str | None = None
        self._clock_words = ClockWordReplacer(self.fetch_rows, self.begin_transaction)

    @property
    def has_interval_style(self) -> bool:
        """Whether IntervalStyle differs from its default."""
        return self._settings.get_value("intervalstyle") != "postgres"

    def begin_transaction(self) -> str:
        """Return the transaction's start time, which its first call fixes."""
        self._transaction_time = self._transaction_time or f"{datetime.now(UTC):%F %T.%f}+00"
        return self._transaction_time

    def end_transaction(self) -> None:
        self._transaction_time = None

    def analyze_query(
        self,
        relations: Sequence[Relation],
        sql: str,
        type_oids: tuple[int, ...],
        literal_settings: Mapping[str, str] | None = None,
    ) -> Analysis:
        caller = self._get_caller()
        if literal_settings and literal_settings != caller.settings:
            # PostgreSQL resolves the names of a prepared statement again, and keeps its literals.
            settings = {**literal_settings, "search_path": caller.settings["search_path"]}
            earlier = Caller(self._user_name, settings, self._cancellation)
            sql = self._fix_literals(earlier, relations, sql, type_oids)
        analysis = self._replace_clock_words(caller, relations, sql, type_oids, includes_text=True)
        if analysis.relations:
            return analysis
        try_analysis = partial(self._try_analysis, caller, relations, type_oids=type_oids)
        return guard_documents(convert_computed_texts(analysis, try_analysis), try_analysis)

    def find_catalog(self, relations: Sequence[Relation]) -> Catalog | None:
        return self._analyzer.find_catalog(relations)

    def fetch_rows(self, sql: str) -> list[list[str | None]]:
        """Run a short query with all of the session's settings."""
        caller = Caller(self._user_name, self._settings.get_execution_values(), self._cancellation)
        return self._fetch_rows(caller, sql)

    def read_setting(self, name: str) -> str:
        if name in self._settings.values:
            return self._settings.get_value(name)
        return self.fetch_rows(f"SELECT pg_catalog.current_setting({quote_literal(name)})")[0][0] or ""

    def format_parameters(self, parameters: Parameters, types: Sequence[PgType]) -> tuple[str | None, ...]:
        """Return the text that each parameter's output function gives. Raises SqlError for invalid input."""
        check_parameter_count(parameters, len(types))
        with suppress(ValueError):
            return tuple(map(_format_plain_value, parameters.values, types, parameters.binary_flags))
        parameters = self._clock_words.replace_in_parameters(parameters, types)
        texts: Row = []
        for start in range(0, len(types), _MAX_COLUMN_COUNT):
            group = slice(start, start + _MAX_COLUMN_COUNT)
            oids = [pg_type.oid for pg_type in types[group]]
            sql = "SELECT " + ", ".join(f"${index + 1}" for index in range(len(oids)))
            with self._analyzer.borrow_connection(self._get_caller()) as connection:
                result = connection.run_statement(
                    sql, parameters.values[group], oids, parameters.binary_flags[group]
                )
            texts += list_rows(result)[0]
        return tuple(None if text is None else text.decode() for text in texts)

    def normalize_time_parameters(self, parameters: Parameters, types: Sequence[PgType]) -> Parameters:
        """Return `parameters` with dates and times that mean the same under every TimeZone and DateStyle."""
        if not any(map(accepts_clock_words, types)):
            return parameters
        values = list(parameters.values)
        for index, text in enumerate(self.format_parameters(parameters, types)):
            if text and accepts_clock_words(types[index]) and not parameters.binary_flags[index]:
                values[index] = text.encode()
        return parameters._replace(values=tuple(values))

    def convert_to_binary(self, texts: pa.Array, pg_type: PgType) -> pa.Array:
        """Convert values from the wire protocol's text format to its binary format."""
        return self.reformat_values(texts, pg_type, is_binary=True)

    def reformat_values(self, texts: pa.Array, pg_type: PgType, is_binary: bool) -> pa.Array:
        """Read `texts` as `pg_type`, and return their output under the session's current settings."""
        sql = f"SELECT CAST(value AS {get_cast_name(pg_type)}) FROM pg_catalog.json_array_elements_text($1)"
        document = json.dumps(texts.cast(pa.large_string()).to_pylist())
        with self._analyzer.server.borrow_connection(
            self._user_name, self._settings.get_analysis_values()
        ) as connection:
            result = connection.run_statement(sql, [document.encode()], is_binary_result=is_binary)
        return pa.array([value for (value,) in list_rows(result)], pa.large_binary())

    def run_query(
        self,
        query: Query,
        analysis: Analysis,
        columns: list[ResultColumn],
        row_format: RowFormat,
        hold_slot: Callable[[], AbstractContextManager[None]],
    ) -> Generator[tuple[pa.Array, bool], None, None]:
        """Run a query that reads no view. Yield each chunk of its messages, and whether it is the last."""
        check_parameter_count(query.parameters, len(analysis.parameter_types))
        parameters = self._clock_words.replace_in_parameters(query.parameters, analysis.parameter_types)
        tokens = list(tokenize_sql(analysis.sql))
        self._clock_words.refuse_document_words(analysis, parameters)
        flags = expand_format_flags(row_format.binary_flags, len(columns))
        settings = self._settings.get_execution_values() | self._build_settings(analysis.sql)
        if self.has_interval_style:
            settings["intervalstyle"] = self._settings.get_value("intervalstyle")
        if not _SETTINGS_READ_PATTERN.search(analysis.sql):
            del settings["statement_timeout"]  # The backend's timer would run on between fetches.
        with self._analyzer.server.borrow_connection(self._user_name, settings) as connection:
            stream = connection.stream_rows(
                f"{query.prefix} {replace_clock_functions(tokens)}",
                parameters._replace(type_oids=tuple(pg_type.oid for pg_type in analysis.parameter_types)),
                all(flags),  # libpq has one format for all columns.
                self.begin_transaction(),
            )
            is_last = False
            while not is_last:
                with hold_slot(), self._cancellation.allow_interrupt(connection.interrupt):
                    rows, is_last = _read_chunk(stream)
                chunk = self._encode_rows(rows, columns, flags, row_format)
                if not is_last:
                    yield chunk, False
            notices = list(connection.notices)
        for notice in notices:
            if notice.state.startswith(_REQUEST_CLASS):
                self._handle_request(notice.state, json.loads(notice.message))
        yield chunk, True

    def _fix_literals(
        self, earlier: Caller, relations: Sequence[Relation], sql: str, type_oids: tuple[int, ...]
    ) -> str:
        """Return a query that now has the tree which `sql` has under the settings of `earlier`."""
        original = self._replace_clock_words(earlier, relations, sql, type_oids, includes_text=False)
        with self._analyzer.borrow_connection(earlier) as connection:
            sql = normalize_time_literals(original, connection.fetch_rows)
        analysis = self._try_analysis(self._get_caller(), relations, sql, type_oids)
        if not analysis or not are_trees_equal(analysis.tree_text, original.tree_text):
            raise SqlError(
                SqlState.FEATURE_NOT_SUPPORTED,
                "this spelling of a time literal is not supported after a change of TimeZone or DateStyle",
                "write each copy of the literal alike, or prepare the statement again",
            )
        return sql

    def _replace_clock_words(
        self,
        caller: Caller,
        relations: Sequence[Relation],
        sql: str,
        type_oids: tuple[int, ...],
        includes_text: bool,
    ) -> Analysis:
        """A merged sort key gets a node once its copy is replaced. A merged group key must be guessed."""
        replacer = ClockWordReplacer(partial(self._fetch_rows, caller), self.begin_transaction)
        original = self._analyzer.analyze_query(caller, relations, sql, type_oids)
        for includes_merged in (False, True):
            analysis: Analysis | None = original
            while analysis:
                if (
                    sql := replacer.replace_in_literals(analysis, includes_text, includes_merged)
                ) == analysis.sql:
                    break
                analysis = self._try_analysis(caller, relations, sql, type_oids)
            if analysis and (analysis is original or differ_only_in_times(analysis, original)):
                replacer.refuse_unreplaced_words(analysis)
                return analysis
        raise build_unreplaced_word_error()

    def _try_analysis(
        self, caller: Caller, relations: Sequence[Relation], sql: str, type_oids: tuple[int, ...]
    ) -> Analysis | None:
        """Return None if a rewrite has made `sql` invalid."""
        try:
            return self._analyzer.analyze_query(caller, relations, sql, type_oids)
        except SqlError as error:
            if error.state.startswith(_INVALID_QUERY_CLASSES):
                return None
            raise

    def _fetch_rows(self, caller: Caller, sql: str) -> list[list[str | None]]:
        with self._analyzer.borrow_connection(caller) as connection:
            return connection.fetch_rows(sql)

    def _get_caller(self) -> Caller:
        return Caller(self._user_name, self._settings.get_analysis_values(), self._cancellation)

    def _encode_rows(
        self, rows: list[Row], columns: list[ResultColumn], flags: list[bool], row_format: RowFormat
    ) -> pa.Array:
        if not rows or not columns:
            return pa.array([_ROW_WITHOUT_COLUMNS] * len(rows), pa.large_binary())
        arrays = [pa.array(values, pa.large_binary()) for values in zip(*rows, strict=True)]
        for index, is_binary in enumerate(() if all(flags) else flags):
            if is_binary:
                arrays[index] = self.convert_to_binary(arrays[index], columns[index].type)
        return row_format.encode_rows(arrays)


def check_parameter_count(parameters: Parameters, expected_count: int) -> None:
    if len(parameters.values) < expected_count:
        raise SqlError(SqlState.UNDEFINED_PARAMETER, f"there is no parameter ${expected_count}")


def _format_plain_value(value: bytes | None, pg_type: PgType, is_binary: bool) -> str | None:
    """Save a round trip for the commonest parameters. Raises ValueError for any other."""
    if value is None:
        return None
    if pg_type.name in ("text", "varchar"):
        return decode_text(value)
    if pg_type.name in ("int2", "int4", "int8") and is_binary and len(value) == pg_type.length:
        return str(int.from_bytes(value, signed=True))
    raise ValueError(f"only PostgreSQL can read this value of type {pg_type.name}")


def _read_chunk(stream: Iterator[Row]) -> tuple[list[Row], bool]:
    rows, byte_count = [], 0
    for row in stream:
        rows.append(row)
        byte_count += _ROW_OVERHEAD_BYTES + sum(len(value) for value in row if value)
        if byte_count >= CHUNK_BYTES:
            return rows, False
    return rows, True
