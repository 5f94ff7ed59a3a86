"""Opens every DuckDB database, with settings under which no known fault of DuckDB 2.0.1 is reachable.

Views are evaluated with no optimizer pass, and the results that check them with only the passes that joins
need. So a fault in a pass cannot make both wrong in the same way. journal/decisions/planner/duckdb-faults.md
has each fault and the cost of avoiding it. Enable a pass again when
tests/serving/planning/test_duckdb_faults.py passes with it.
"""

from enum import Enum, auto
from pathlib import Path

import duckdb

from crossfeed.model.exact import register_exact_functions
from crossfeed.model.json_depth import register_depth_checks

_FAULTY_PASSES = frozenset(
    {
        "common_subexpressions",  # Merges expressions that differ in the sign of a zero.
        "expression_rewriter",  # Comparisons of date_trunc, TRY_CAST and UHUGEINT; empty regex groups.
        "partial_aggregate_pushdown",  # Scales a decimal sum twice.
        "statistics_propagation",  # Assumes that date_sub is monotonic.
        "top_n_window_elimination",  # Returns another column's values.
    }
)
_JOIN_PASSES = frozenset(
    {"filter_pushdown", "join_order", "build_side_probe_side", "unused_columns", "column_lifetime"}
)
# This replaces the IEJoin operator, which is wrong for semi and anti joins that have a further condition.
_NESTED_LOOP_JOIN_THRESHOLD = 1 << 62
_DEFAULT_NESTED_LOOP_JOIN_THRESHOLD = 5
# A table scan skips row groups by a filter's bounds, for which it also assumes that date_sub is monotonic.
# It derives no bounds from a call whose `part` is not constant.
_DATE_SUB_MACRO = (
    "(part, first, last) AS system.main.date_sub(part || left(concat(first, last), 0), first, last)"
)
DATE_SUB_NAMES = ("date_sub", "datesub")
_CORRUPTION_MESSAGES = ("Computed AES tag differs", "Corrupt database file", "Corrupt temporary file")


class Optimizer(Enum):
    """Which of DuckDB's optimizer passes a database runs."""

    NONE = auto()
    JOINS = auto()
    """Those without which a join can take quadratic time. None rewrites a scalar expression."""
    SAFE = auto()
    """All that have no known fault."""


def open_database(
    optimizer: Optimizer, path: Path | str = ":memory:", **settings: bool | int | str
) -> duckdb.DuckDBPyConnection:
    """Open a database that works in UTC, has the functions of `exact`, and loads no extension."""
    connection = duckdb.connect(
        path,
        config={
            "autoinstall_known_extensions": False,
            "autoload_known_extensions": False,
            "nested_loop_join_threshold": _NESTED_LOOP_JOIN_THRESHOLD,
            # Spill files have no checksum, but encryption adds one. The built-in cipher counts as unsafe for
            # keeping secrets, which is not its purpose here.
            "force_mbedtls_unsafe": True,
            "temp_file_encryption": True,
            **settings,
        },
    )
    passes = frozenset(name for (name,) in connection.execute("FROM duckdb_optimizers()").fetchall())
    disabled_passes = {
        Optimizer.NONE: passes,
        Optimizer.JOINS: passes - _JOIN_PASSES,
        Optimizer.SAFE: _FAULTY_PASSES,
    }[optimizer]
    connection.execute(f"SET disabled_optimizers = '{','.join(disabled_passes)}'")
    if optimizer is not Optimizer.NONE:
        for name in DATE_SUB_NAMES:
            connection.execute(f"CREATE MACRO {name}{_DATE_SUB_MACRO}")
    register_exact_functions(connection)
    register_depth_checks(connection)
    return connection.execute("SET GLOBAL TimeZone = 'UTC'")


def open_private_database(**settings: bool | int | str) -> duckdb.DuckDBPyConnection:
    """Open an empty database for parsing SQL and evaluating expressions. It starts no thread."""
    # By default, every database starts four I/O threads per core
    # (journal/decisions/cluster/end-to-end-throughput.md).
    return open_database(Optimizer.NONE, ":memory:", **{"threads": 1, "async_threads": 0, **settings})


def set_range_joins(connection: duckdb.DuckDBPyConnection, is_enabled: bool) -> None:
    """Let `connection` join on inequalities by sorting, which is safe without semi and anti joins."""
    threshold = _DEFAULT_NESTED_LOOP_JOIN_THRESHOLD if is_enabled else _NESTED_LOOP_JOIN_THRESHOLD
    connection.execute(f"SET SESSION nested_loop_join_threshold = {threshold}")


def is_corruption_error(error: Exception) -> bool:
    """Return whether DuckDB raised `error` because it read other bytes from a file than it had written."""
    return any(message in str(error) for message in _CORRUPTION_MESSAGES)
