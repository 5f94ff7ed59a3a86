"""Classes of SQL functions, for deciding where an expression may run and whether its result may be reused."""

import re
from collections.abc import Collection, Iterable, Mapping
from dataclasses import dataclass
from functools import cached_property

import duckdb

CLOCK_KEYWORDS = frozenset(
    {"current_date", "current_time", "current_timestamp", "localtime", "localtimestamp"}
)
VALUE_KEYWORDS = CLOCK_KEYWORDS | {
    *("current_catalog", "current_role", "current_schema", "current_user", "session_user", "user")
}
"""DuckDB parses these as column references, and calls the function only if there is no such column."""
CLOCK_FUNCTIONS = frozenset(
    {"current_date", "current_localtime", "current_localtimestamp", "get_current_time"}
    | {"get_current_timestamp", "now", "today", "transaction_timestamp"}
)
# DuckDB gives these the same stability as the functions that depend on the time zone alone.
_SESSION_FUNCTIONS = {"age", "current_setting", "getvariable", "in_search_path", "txid_current"}
# These are volatile only so that DuckDB does not fold them. The fallback counts its rows by the query's id.
_REPEATABLE_FUNCTIONS = {"crossfeed_call_postgres", "current_connection_id", "current_query_id", "error"}


@dataclass(frozen=True)
class FunctionClasses:
    """Function names. Each set includes the macros that call one of its functions.

    Attributes:
        catalog_macros: The functions of catalog.sql, which replace DuckDB's own or add to them.
        unnesting: These return any number of rows for one input row.
        unstable: The result depends on more than the arguments and the time zone.
        volatile: The result differs from call to call.
    """

    names: frozenset[str]
    catalog_macros: frozenset[str]
    aggregates: frozenset[str]
    unnesting: frozenset[str]
    unstable: frozenset[str]
    volatile: frozenset[str]

    @cached_property
    def not_row_wise(self) -> frozenset[str]:
        """The functions whose result does not follow from one row, the same in every process."""
        return self.aggregates | self.unnesting | self.unstable


def read_function_classes(instance: duckdb.DuckDBPyConnection, catalog_schema: str) -> FunctionClasses:
    rows = instance.execute("""
        SELECT function_name, bool_or(schema_name = $1), bool_or(function_type = 'aggregate'),
            bool_or(stability = 'VOLATILE'), coalesce(string_agg(lower(macro_definition)), '')
        FROM duckdb_functions() GROUP BY ALL
    """, [catalog_schema]).fetchall()  # fmt: skip
    macros, aggregates, volatile = ({row[0] for row in rows if row[index]} for index in (1, 2, 3))
    volatile -= _REPEATABLE_FUNCTIONS
    callees = {row[0]: set(re.findall(r"\w+", re.sub(r"'[^']*'", "", row[4]))) for row in rows if row[4]}
    # A macro's parameter may have the name of an aggregate, such as `list`.
    calls = {row[0]: set(re.findall(r'(\w+)"?\(', row[4])) for row in rows if row[4]}
    return FunctionClasses(
        frozenset(row[0].lower() for row in rows),
        frozenset(macros),
        _add_callers(aggregates, calls),
        _add_callers({"unlist", "unnest"}, calls),
        _add_callers(volatile | macros | VALUE_KEYWORDS | CLOCK_FUNCTIONS | _SESSION_FUNCTIONS, callees),
        _add_callers(volatile, callees),
    )


def _add_callers(names: Iterable[str], callees: Mapping[str, Collection[str]]) -> frozenset[str]:
    closure = frozenset(names)
    callers = {macro for macro, called in callees.items() if not closure.isdisjoint(called)}
    return closure if callers <= closure else _add_callers(closure | callers, callees)
