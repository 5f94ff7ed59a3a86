"""Errors as PostgreSQL clients receive them."""

import json
import logging
import os
import re
from collections.abc import Iterator
from contextlib import contextmanager
from enum import StrEnum
from typing import Any, Self

import duckdb
import pyarrow as pa

from crossfeed.model.errors import CrossfeedError, TransientError
from crossfeed.model.json_depth import DEPTH_MESSAGE

_logger = logging.getLogger(__name__)


class SqlState(StrEnum):
    """The SQLSTATE codes in use, under PostgreSQL's condition names."""

    WARNING = "01000"
    PROTOCOL_VIOLATION = "08P01"
    FEATURE_NOT_SUPPORTED = "0A000"
    CARDINALITY_VIOLATION = "21000"
    DATA_EXCEPTION = "22000"
    NUMERIC_VALUE_OUT_OF_RANGE = "22003"
    DIVISION_BY_ZERO = "22012"
    CHARACTER_NOT_IN_REPERTOIRE = "22021"
    INVALID_PARAMETER_VALUE = "22023"
    INVALID_TEXT_REPRESENTATION = "22P02"
    INVALID_BINARY_REPRESENTATION = "22P03"
    ACTIVE_SQL_TRANSACTION = "25001"
    READ_ONLY_SQL_TRANSACTION = "25006"
    NO_ACTIVE_SQL_TRANSACTION = "25P01"
    IN_FAILED_SQL_TRANSACTION = "25P02"
    TRANSACTION_TIMEOUT = "25P04"
    INVALID_SQL_STATEMENT_NAME = "26000"
    INVALID_AUTHORIZATION_SPECIFICATION = "28000"
    INVALID_PASSWORD = "28P01"
    INVALID_CURSOR_NAME = "34000"
    INVALID_SAVEPOINT_SPECIFICATION = "3B001"
    INVALID_CATALOG_NAME = "3D000"
    SERIALIZATION_FAILURE = "40001"
    SYNTAX_ERROR_OR_ACCESS_RULE_VIOLATION = "42000"
    INSUFFICIENT_PRIVILEGE = "42501"
    SYNTAX_ERROR = "42601"
    AMBIGUOUS_COLUMN = "42702"
    UNDEFINED_COLUMN = "42703"
    UNDEFINED_OBJECT = "42704"
    GROUPING_ERROR = "42803"
    UNDEFINED_FUNCTION = "42883"
    UNDEFINED_TABLE = "42P01"
    UNDEFINED_PARAMETER = "42P02"
    DUPLICATE_CURSOR = "42P03"
    DUPLICATE_PREPARED_STATEMENT = "42P05"
    INSUFFICIENT_RESOURCES = "53000"
    DISK_FULL = "53100"
    OUT_OF_MEMORY = "53200"
    TOO_MANY_CONNECTIONS = "53300"
    PROGRAM_LIMIT_EXCEEDED = "54000"
    STATEMENT_TOO_COMPLEX = "54001"
    TOO_MANY_COLUMNS = "54011"
    OBJECT_NOT_IN_PREREQUISITE_STATE = "55000"
    QUERY_CANCELED = "57014"
    ADMIN_SHUTDOWN = "57P01"
    CANNOT_CONNECT_NOW = "57P03"
    INTERNAL_ERROR = "XX000"


class SqlError(CrossfeedError):
    """Fails the current statement. `state` is a SqlState, or any SQLSTATE that PostgreSQL has raised."""

    detail = ""
    routine = ""

    def __init__(self, state: str, message: str, hint: str | None = None) -> None:
        super().__init__(message, hint)
        self.state = state

    def copy(self) -> Self:
        """Return an equal error to raise. A stored error would keep the raising frames and their arrays."""
        error = type(self).__new__(type(self), *self.args)
        vars(error).update(vars(self))
        return error


class ResultChangedError(SqlError):
    """A statement's columns differ from its description. Drivers prepare it again if they see `routine`."""

    routine = "RevalidateCachedQuery"

    def __init__(self) -> None:
        super().__init__(
            SqlState.FEATURE_NOT_SUPPORTED,
            "cached plan must not change result type",
            "prepare the statement again; if no view has changed, cast its parameters",
        )


class OverloadError(SqlError):
    """A query has not got its turn. `waiter_count` queries wait in the queue that has refused it."""

    def __init__(self, cause: str, waiter_count: int) -> None:
        super().__init__(
            SqlState.INSUFFICIENT_RESOURCES,
            f"the server is overloaded: {cause}",
            "repeat it later, add cores or gateways, or raise gateway.queue_timeout_seconds",
        )
        self.waiter_count = waiter_count


class FatalSqlError(SqlError):
    """Ends the session."""


_ENCODED_ERROR = re.compile(r"(?:Could not convert string ')?SQLSTATE (\w{5}): (.*?)(' to BOOL|$)")
_PYTHON_EXCEPTION = re.compile(
    r"(?s)(?:[\w ]+ Error: )?Python exception occurred while executing the UDF: ValueError: "
    r"(.*?)(\n\nAt:\n|$)"
)
_STATES_BY_MESSAGE = {
    "invalid input syntax": SqlState.INVALID_TEXT_REPRESENTATION,
    "division by zero": SqlState.DIVISION_BY_ZERO,
    "Division by zero": SqlState.DIVISION_BY_ZERO,
    "must appear in the GROUP BY": SqlState.GROUPING_ERROR,
    "Ambiguous reference to column": SqlState.AMBIGUOUS_COLUMN,
    "does not have a column named": SqlState.UNDEFINED_COLUMN,
    "Referenced column": SqlState.UNDEFINED_COLUMN,
    "Referenced table": SqlState.UNDEFINED_TABLE,
    "Table with name": SqlState.UNDEFINED_TABLE,
    "Function with name": SqlState.UNDEFINED_FUNCTION,
    "No function matches": SqlState.UNDEFINED_FUNCTION,
    "More than one row returned": SqlState.CARDINALITY_VIOLATION,
    DEPTH_MESSAGE: SqlState.STATEMENT_TOO_COMPLEX,
    "Max expression depth": SqlState.STATEMENT_TOO_COMPLEX,
    "the value is out of range": SqlState.NUMERIC_VALUE_OUT_OF_RANGE,
}
_STATES_BY_EXCEPTION_TYPE = {
    "parser": SqlState.SYNTAX_ERROR,
    "binder": SqlState.SYNTAX_ERROR_OR_ACCESS_RULE_VIOLATION,
    "catalog": SqlState.UNDEFINED_OBJECT,
    "conversion": SqlState.INVALID_TEXT_REPRESENTATION,
    "out of range": SqlState.NUMERIC_VALUE_OUT_OF_RANGE,
    "invalid input": SqlState.INVALID_PARAMETER_VALUE,
    "out of memory": SqlState.OUT_OF_MEMORY,
    "not implemented": SqlState.FEATURE_NOT_SUPPORTED,
    "permission": SqlState.INSUFFICIENT_PRIVILEGE,
    "internal": SqlState.INTERNAL_ERROR,
}


def release_tracebacks(error: BaseException | None) -> None:
    """Free the frames of a handled `error` and of its causes, which futures and streams keep in cycles."""
    while error and error.__traceback__:
        error.__traceback__ = None
        error = error.__cause__ or error.__context__


def encode_error(state: str, message: str, hint: str | None = None) -> str:
    """Return the text with which a function raises this error inside DuckDB."""
    return f"SQLSTATE {state}: {message}" + (f"\n{hint}" if hint else "")


def build_sql_error(exception_type: str, message: str) -> SqlError:
    """Return the PostgreSQL error for one of DuckDB's."""
    if match := _PYTHON_EXCEPTION.match(message):
        message = match[1]
    default = _STATES_BY_EXCEPTION_TYPE.get(exception_type.lower(), SqlState.DATA_EXCEPTION)
    state = next((state for text, state in _STATES_BY_MESSAGE.items() if text in message), default)
    first_line, _, other_lines = re.sub(r"^[A-Za-z ]+ Error: ", "", message).partition("\n")
    if match := _ENCODED_ERROR.match(first_line):
        return SqlError(match[1], match[2], other_lines.strip() or None)
    if state is SqlState.OUT_OF_MEMORY:
        return SqlError(
            state, f"out of memory: {first_line}", "narrow the query, or raise gateway.memory_limit"
        )
    return SqlError(state, first_line, other_lines.strip() or None)


def translate_duckdb_error(error: Exception) -> SqlError:
    """Convert the error of a connection with `errors_as_json`. An Arrow stream raises it as `OSError`."""
    text = str(error)
    try:
        fields: dict[str, Any] = json.JSONDecoder().raw_decode(text, text.index('{"exception_type"'))[0]
    except ValueError:
        fields = {"exception_type": text.partition(" Error: ")[0], "exception_message": text}
    if isinstance(error, duckdb.FatalException):
        _logger.error("restarting, because DuckDB cannot be used any more: %s", text.partition("\n")[0])
        os._exit(1)
    return build_sql_error(fields["exception_type"], fields["exception_message"])


@contextmanager
def limit_nesting() -> Iterator[None]:
    try:
        yield
    except RecursionError:
        raise SqlError(SqlState.STATEMENT_TOO_COMPLEX, "the query is nested too deeply") from None


@contextmanager
def translate_transient_errors() -> Iterator[None]:
    try:
        yield
    except TransientError as error:
        raise SqlError(SqlState.CANNOT_CONNECT_NOW, error.message, error.hint) from None


@contextmanager
def translate_query_errors() -> Iterator[None]:
    try:
        with translate_transient_errors():
            yield
    except MemoryError as error:
        raise build_sql_error("out of memory", "an allocation exceeds the node's free memory") from error
    except (duckdb.Error, OSError, pa.ArrowException) as error:
        raise translate_duckdb_error(error) from error
    except UnicodeDecodeError as error:  # DuckDB's message quotes the bytes of a BLOB.
        raise translate_duckdb_error(ValueError(error.object.decode(errors="replace"))) from error
