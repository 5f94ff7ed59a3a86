"""An empty DuckDB database that parses, prints and binds SQL. It never runs a view's query."""

import json
import threading
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from functools import cached_property
from typing import Any

import duckdb

from crossfeed.model.dialects import ASSIGN_TYPE_FUNCTION, ERASE_TYPE_FUNCTION
from crossfeed.model.errors import ConfigError
from crossfeed.model.private_database import open_private_database
from crossfeed.model.schema import HIDDEN_COLUMN_PREFIX, Column
from crossfeed.model.types import normalize_type, quote_identifier
from crossfeed.planner.syntax import MAX_SQL_LENGTH, Node, build_refusal

CLOCK_FUNCTION = f"{HIDDEN_COLUMN_PREFIX}now"
CLOCK_CALL = f"{CLOCK_FUNCTION}()"
"""Stands for the current time until the rule `join_clock`. In the sandbox, its evaluation fails."""

_RESERVED_CATALOGS = {"main", "memory", "system", "temp", "pg_catalog", "information_schema"}
_thread_state = threading.local()
_idle_sandboxes: list["Sandbox"] = []


class Sandbox:
    """A connection with no access to files, the network or extensions. Methods raise `ConfigError`."""

    def __init__(self) -> None:
        self._connection = open_private_database(enable_external_access=False)
        failure = "CAST(concat('now() is not a constant') AS TIMESTAMP WITH TIME ZONE)"
        self._connection.execute(
            f"CREATE MACRO {CLOCK_CALL} AS {failure}; "
            f"CREATE MACRO {ERASE_TYPE_FUNCTION}(value) AS CAST(value AS VARCHAR); "
            f"CREATE MACRO {ASSIGN_TYPE_FUNCTION}(value, source_type) AS CAST(value AS VARCHAR)"
        )

    def close(self) -> None:
        self._connection.close()

    def fetch_rows(self, sql: str, *parameters: str) -> list[tuple[Any, ...]]:
        try:
            return self._connection.execute(sql, parameters).fetchall()
        except duckdb.Error as error:
            raise _convert_error(error) from None

    def parse_query(self, sql: str) -> Node:
        """Return the tree of `sql`, which must be exactly one query."""
        check_sql_text(sql)
        return self.parse_long_query(sql)

    def parse_long_query(self, sql: str) -> Node:
        """Like `parse_query`, without the limit on the length of a view."""
        result = json.loads(self.fetch_rows("SELECT json_serialize_sql(?)", sql)[0][0])
        if result["error"] and result["error_type"] == "parser":
            raise ConfigError(result["error_message"])
        if result["error"]:
            raise build_refusal("a statement other than a plain SELECT (such as PIVOT, CREATE or INSERT)")
        if len(result["statements"]) != 1:
            raise ConfigError(f"the SQL must be one SELECT statement, but has {len(result['statements'])}")
        query: Node = result["statements"][0]["node"]
        return query

    def format_query(self, query: Node) -> str:
        document = json.dumps({"error": False, "statements": [{"node": query}]})
        return str(self.fetch_rows("SELECT json_deserialize_sql(?)", document)[0][0])

    def format_expression(self, expression: Node) -> str:
        """Return the SQL of `expression` without its alias, which is also its name as a column."""
        query = self._empty_query | {"select_list": [expression | {"alias": ""}]}
        return self.format_query(query).removeprefix("SELECT ")

    @cached_property
    def _empty_query(self) -> Node:
        return self.parse_query("SELECT 1")

    def describe_query(self, sql: str) -> list[Column]:
        """Bind `sql` and return its output columns."""
        try:
            relation = self._connection.sql(sql)
            return [Column(n, str(t)) for n, t in zip(relation.columns, relation.types, strict=True)]
        except duckdb.Error as error:
            raise _convert_error(error) from None

    def create_table(self, path: Sequence[str], columns: Sequence[Column]) -> list[str]:
        """Create an empty table for the name `source.[schema.]table` in `path`, and return its own path."""
        catalog = get_catalog_name(path[0])
        names = [quote_identifier(name) for name in (catalog, *path[1:])]
        self.fetch_rows(f"ATTACH IF NOT EXISTS ':memory:' AS {names[0]}")
        if len(names) == 3:
            self.fetch_rows(f"CREATE SCHEMA IF NOT EXISTS {names[0]}.{names[1]}")
        definitions = ", ".join(f"{quote_identifier(column.name)} {column.type}" for column in columns)
        self.fetch_rows(f"CREATE OR REPLACE TABLE {'.'.join(names)} ({definitions})")
        return [catalog, *path[1:]]

    def find_comparison_type(self, left_type: str, right_type: str) -> str | None:
        """Return the type to which DuckDB casts both operands of `=`, or None if there is no scalar one."""
        if left_type == right_type:
            return left_type
        sql = f"SELECT a = b FROM ({build_empty_query([Column('a', left_type), Column('b', right_type)])})"
        result = json.loads(self.fetch_rows("SELECT json_serialize_plan(?, optimize := false)", sql)[0][0])
        if result["error"]:
            return None
        left, right = result["plans"][0]["expressions"][0]["children"]
        if left["type"] != "OPERATOR_CAST":
            return left_type
        if right["type"] != "OPERATOR_CAST":
            return right_type
        type_id, details = left["return_type"]["id"], left["return_type"]["type_info"]
        if type_id == "DECIMAL":
            return f"DECIMAL({details['width']},{details['scale']})"
        return None if details else normalize_type(type_id)


def get_empty_sandbox() -> Sandbox:
    """Return this thread's sandbox for callers that create no table. Opening one takes about 30 ms."""
    if not hasattr(_thread_state, "sandbox"):
        _thread_state.sandbox = Sandbox()
    sandbox: Sandbox = _thread_state.sandbox
    return sandbox


@contextmanager
def borrow_sandbox() -> Iterator[Sandbox]:
    """Like `get_empty_sandbox`, for a process with many threads. An error may have invalidated a sandbox."""
    try:
        sandbox = _idle_sandboxes.pop()
    except IndexError:
        sandbox = Sandbox()
    try:
        yield sandbox
    except BaseException:
        sandbox.close()
        raise
    _idle_sandboxes.append(sandbox)


def check_sql_text(sql: str) -> None:
    if len(sql) > MAX_SQL_LENGTH:
        raise ConfigError(f"the SQL has {len(sql):,} characters; the limit is {MAX_SQL_LENGTH:,}")
    if "\0" in sql:
        raise ConfigError("the SQL contains a NUL character")


def get_catalog_name(source_name: str) -> str:
    """Return the name of the DuckDB catalog that stands for a source."""
    return f"{source_name}_source" if source_name.lower() in _RESERVED_CATALOGS else source_name


def build_empty_query(columns: Sequence[Column]) -> str:
    """Return a query whose output has the names and types of `columns`."""
    items = [f"CAST(NULL AS {column.type}) AS {quote_identifier(column.name)}" for column in columns]
    return f"SELECT {', '.join(items or ['NULL'])}"


def _convert_error(error: duckdb.Error) -> ConfigError:
    if isinstance(error, duckdb.FatalException | duckdb.InternalException):
        vars(_thread_state).clear()  # Such an error can invalidate the database.
    # The excerpt after "LINE" quotes the rewritten query, not the user's text.
    return ConfigError(str(error).split("\n\nLINE ")[0].strip())
