"""The comparison of a stored view with DuckDB's own result for the view's SQL over the mirrors.

The plan is not used, so this checks the planner as well as the engine. Each source table becomes a DuckDB
view with all of the table's columns, because the SQL may name some that the result does not depend on.
Those have no mirror, and are NULL. DuckDB lacks types such as `citext`, so SQL that operates on one is run
with the planner's rewrite of its expressions. So is SQL whose result in DuckDB depends on the order of rows.
"""

import functools
import itertools
from collections.abc import Callable, Mapping, Sequence
from contextlib import closing, suppress

import duckdb

from crossfeed.engine.operators.accumulators import sum_exactly
from crossfeed.model.cell_errors import get_value_column_name, is_error_column
from crossfeed.model.clock import CLOCK_DESCRIPTION, CLOCK_TIME_COLUMN
from crossfeed.model.errors import DataError
from crossfeed.model.plan import Plan
from crossfeed.model.schema import HIDDEN_COLUMN_PREFIX, TableDescription
from crossfeed.model.types import get_carried_type, quote_identifier
from crossfeed.planner.binder import DescribeTable
from crossfeed.planner.clauses.grouping import EXACT_SUM_FUNCTIONS
from crossfeed.planner.dialects import translate_views
from crossfeed.planner.planner import create_binder
from crossfeed.planner.references import parse_views
from crossfeed.planner.sandbox import CLOCK_CALL, Sandbox, get_catalog_name
from crossfeed.planner.syntax import Node, get_name_path, iterate_nodes
from crossfeed.storage.records import ViewDefinition
from crossfeed.verification.database import STORED_SCHEMA, define_columns, insert_rows
from crossfeed.verification.error_suppression import (
    register_guard_functions,
    suppress_cast_errors,
    suppress_errors,
    suppress_uncaught_errors,
)
from crossfeed.verification.planned_columns import restore_planned_columns
from crossfeed.verification.report import EXAMPLE_COUNT, Difference, format_value_sql
from crossfeed.verification.rewrites import keep_filters_above_windows, widen_products
from crossfeed.verification.tied_rows import StoredHashes, has_ambiguous_windows, remove_tie_breakers
from crossfeed.verification.version_copy import VersionCopy

_DESCRIPTIONS = {"< 0": "in the join but not in the view", "> 0": "in the view but not in the join"}
_EXPRESSION_ERRORS = (
    duckdb.DataError,
    duckdb.InvalidInputException,
    duckdb.NotImplementedException,
    duckdb.SyntaxException,
)

_Rewrite = Callable[[Node], None]
_SUPPRESSIONS: list[list[_Rewrite]] = [
    [],
    [suppress_cast_errors],
    [suppress_errors],
    [suppress_errors, suppress_uncaught_errors],
    [suppress_errors, suppress_uncaught_errors, remove_tie_breakers],
]


def compare_with_join(
    database: duckdb.DuckDBPyConnection,
    definition: ViewDefinition,
    version: VersionCopy,
    view_sql: Mapping[str, str],
    describe_table: DescribeTable,
) -> tuple[Difference, ...]:
    """Compare the stored rows and the join as multisets."""
    plan, describe_table = definition.plan, restore_planned_columns(definition, view_sql, describe_table)
    view_sql = translate_views(definition.name, view_sql, describe_table)
    database.execute(f"CREATE SCHEMA {STORED_SCHEMA}")
    for mirror in plan.mirrors:
        name = f"{STORED_SCHEMA}.mirror_{mirror.name}"
        database.execute(f"CREATE TABLE {name} ({', '.join(define_columns(mirror.table.columns))})")
        shards = (version.read_mirror_rows(mirror, shard) for shard in range(mirror.shard_count))
        insert_rows(database, name, itertools.chain.from_iterable(shards))
    for sql_type, name in EXACT_SUM_FUNCTIONS.items():
        database.create_function(
            name, sum_exactly, [database.sqltype(f"{sql_type}[]")], database.sqltype("VARCHAR")
        )
    register_guard_functions(database)
    _define_clock(database, plan)
    # A table for the join's rows drops any collation, under which different strings would be equal.
    for name in ("actual", "expected"):
        database.execute(f"CREATE TABLE {STORED_SCHEMA}.{name} ({', '.join(define_columns(plan.columns))})")
    insert_rows(database, f"{STORED_SCHEMA}.actual", version.read_view_rows())
    outputs = ", ".join(f"#{number}::{get_carried_type(c.type)}" for number, c in enumerate(plan.columns, 1))
    insert_sql = (
        f"INSERT INTO {STORED_SCHEMA}.expected SELECT {outputs} FROM {quote_identifier(definition.name)}"
    )

    def compare_rows(*rewrites: _Rewrite) -> tuple[tuple[Difference, ...], bool]:
        """Return the differences, and whether an expression has failed."""
        database.execute(f"TRUNCATE {STORED_SCHEMA}.expected")
        for suppressions in _SUPPRESSIONS:
            try:
                database.execute(f"SET scalar_subquery_error_on_multiple_rows = {not suppressions}")
                _create_views(database, definition, view_sql, describe_table, [*suppressions, *rewrites])
                database.execute(insert_sql)
                break
            except _EXPRESSION_ERRORS:
                if suppressions == _SUPPRESSIONS[-1]:
                    raise
        return _find_differences(database, plan), bool(suppressions)

    differences, has_failures = compare_rows()
    if differences and has_failures:
        with suppress(duckdb.BinderException):  # A function may accept only the narrower type.
            if not compare_rows(widen_products)[0]:
                return ()
    if differences and has_ambiguous_windows(database, plan, version):
        raise DataError(
            f"view {definition.name!r} cannot be compared with its mirrors, because several windows order "
            "rows that are equal in every column that it reads, and can pair their results in any way",
            "End each window's ORDER BY with a key, or rebuild the view with `verify --repair --force`.",
        )
    if not (differences and plan.tied_rankings):
        return differences
    hashes = StoredHashes(database, plan, version)
    differences, has_failures = compare_rows(
        functools.partial(hashes.prefer_stored_rows, limits_copies=False)
    )
    if not differences or hashes.are_all_identified or not (has_failures or _has_error_cells(database, plan)):
        return differences
    if not compare_rows(functools.partial(hashes.prefer_stored_rows, limits_copies=True))[0]:
        return ()
    raise DataError(
        f"view {definition.name!r} cannot be compared with its mirrors, because error cells or failed "
        "expressions make it ambiguous which tied rows its ranking has chosen",
        "End the ranking's ORDER BY with a key, or rebuild the view with `verify --repair --force`.",
    )


def _define_clock(database: duckdb.DuckDBPyConnection, plan: Plan) -> None:
    """Give `now()` the time of the version. Without a mirror of the clock, no result depends on it."""
    microseconds = 0
    for mirror in plan.mirrors:
        if mirror.table == CLOCK_DESCRIPTION.schema:
            column = f"c{mirror.table.value_names.index(CLOCK_TIME_COLUMN)}"
            query = f"SELECT epoch_us({column}) FROM {STORED_SCHEMA}.mirror_{mirror.name}"
            [(microseconds,)] = database.sql(query).fetchall()
    database.execute(f"CREATE MACRO {CLOCK_CALL} AS make_timestamptz({microseconds})")


def _has_error_cells(database: duckdb.DuckDBPyConnection, plan: Plan) -> bool:
    return any(
        database.sql(
            f"SELECT 1 FROM {STORED_SCHEMA}.mirror_{mirror.name} WHERE c{index} NOTNULL LIMIT 1"
        ).fetchall()
        for mirror in plan.mirrors
        for index, column in enumerate(mirror.table.columns)
        if is_error_column(column.name)
        and get_value_column_name(column.name) not in mirror.table.null_on_error
    )


def _find_differences(database: duckdb.DuckDBPyConnection, plan: Plan) -> tuple[Difference, ...]:
    database.execute(
        f"""
        CREATE OR REPLACE TABLE {STORED_SCHEMA}.differences AS
        SELECT * EXCLUDE (weight), sum(weight) AS total FROM (
            SELECT *, 1 AS weight FROM {STORED_SCHEMA}.actual
            UNION ALL SELECT *, -1 FROM {STORED_SCHEMA}.expected
        ) GROUP BY ALL HAVING total <> 0
        """
    )
    return tuple(filter(None, (_describe_rows(database, plan, sign) for sign in _DESCRIPTIONS)))


def _create_views(
    database: duckdb.DuckDBPyConnection,
    definition: ViewDefinition,
    view_sql: Mapping[str, str],
    describe_table: DescribeTable,
    rewrites: Sequence[_Rewrite],
) -> None:
    """Create the configured view, the views that it reads, and the source tables that they name."""
    table_names: dict[str, str] = {}
    with closing(Sandbox()) as sandbox:
        queries = parse_views(definition.name, view_sql, sandbox)
        binder = create_binder(queries, view_sql, describe_table, sandbox)
        rewritten = {definition.name: binder.bind_view(definition.name).syntax}
        is_rewritten = binder.rewriter.has_source_types or binder.rewriter.has_order_dependence
        is_rewritten |= suppress_uncaught_errors in rewrites  # The casts of text keys are explicit there.
        for view_name, query in (rewritten if is_rewritten else queries).items():
            for node in iterate_nodes(query):
                if node["type"] != "BASE_TABLE" or len(path := get_name_path(node)) == 1:
                    continue
                table = describe_table(path[0], tuple(path[1:]))
                path[0] = get_catalog_name(path[0])
                # DuckDB ignores letter case, which may be all that tells two source tables apart.
                while table_names.setdefault(".".join(path).lower(), table.schema.name) != table.schema.name:
                    path[0] += " "
                node["qualified_name"] = {"path": path}
                _create_source_view(database, list(map(quote_identifier, path)), table, definition.plan)
            for rewrite_query in (*rewrites, keep_filters_above_windows):
                rewrite_query(query)
            sql = sandbox.format_query(query)
            database.execute(f"CREATE OR REPLACE VIEW {quote_identifier(view_name)} AS {sql}")


def _create_source_view(
    database: duckdb.DuckDBPyConnection, path: list[str], table: TableDescription, plan: Plan
) -> None:
    values = {column.name: f"NULL::{column.type}" for column in table.schema.columns}
    values |= dict.fromkeys(table.unsupported_columns, "NULL::VARCHAR")
    rows = "WHERE false"
    for mirror in plan.mirrors:
        if (mirror.table.source, mirror.table.name) == (table.schema.source, table.schema.name):
            values |= {
                column.name: f"c{index}::{column.type}" for index, column in enumerate(mirror.table.columns)
            }
            rows = f"FROM {STORED_SCHEMA}.mirror_{mirror.name}"
    select_list = ", ".join(
        f"{value} AS {quote_identifier(name)}"
        for name, value in values.items()
        if not name.startswith(HIDDEN_COLUMN_PREFIX)
    )
    database.execute(f"ATTACH IF NOT EXISTS ':memory:' AS {path[0]}")
    if len(path) == 3:
        database.execute(f"CREATE SCHEMA IF NOT EXISTS {path[0]}.{path[1]}")
    database.execute(f"CREATE OR REPLACE VIEW {'.'.join(path)} AS SELECT {select_list} {rows}")


def _describe_rows(database: duckdb.DuckDBPyConnection, plan: Plan, sign: str) -> Difference | None:
    rows = f"FROM {STORED_SCHEMA}.differences WHERE total {sign}"
    [(row_count,)] = database.sql(f"SELECT sum(abs(total)) {rows}").fetchall()
    if not row_count:
        return None
    texts = ", ".join(format_value_sql(f"c{index}") for index in range(len(plan.columns)))
    examples = tuple(
        ", ".join(f"{column.name} = {text}" for column, text in zip(plan.columns, row, strict=True))
        for row in database.sql(f"SELECT {texts} {rows} ORDER BY c0 LIMIT {EXAMPLE_COUNT}").fetchall()
    )
    return Difference(_DESCRIPTIONS[sign], row_count, examples)
