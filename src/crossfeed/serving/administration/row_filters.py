"""A user's row filters, as further filters of the stored views in that user's snapshot.

Adding a condition to each query would leave the order of evaluation to the planner, so an error in one of the
user's own conditions could quote a hidden row. It would also need every planner and shortcut to cooperate.
A view's flat rows are instead defined by `StoredView.filters`, which every scan already applies, and whose
hidden rows never fail. So the user's transaction gets versions with those filters, and never sees others.

Whatever identifies rows by a snapshot id instead of a version must add `get_row_filter` to it.
"""

import dataclasses
import weakref
from collections.abc import Mapping
from functools import lru_cache

import msgspec

from crossfeed.model.errors import ConfigError
from crossfeed.model.names import fold_case
from crossfeed.model.plan import Expression, InputColumn
from crossfeed.model.schema import Column
from crossfeed.model.stored_view import StoredView
from crossfeed.model.types import quote_identifier
from crossfeed.planner.queries.row_filters import rewrite_row_filter
from crossfeed.planner.sandbox import borrow_sandbox
from crossfeed.serving.errors import SqlError, SqlState, translate_query_errors
from crossfeed.serving.execution.database import QueryDatabase
from crossfeed.serving.planning.values import ValueConverter
from crossfeed.serving.scan.values import ViewBinder
from crossfeed.serving.scan_requests import Value
from crossfeed.serving.sql import syntax
from crossfeed.serving.sql.access import check_query
from crossfeed.serving.store.stored_table import TableVersion
from crossfeed.serving.store.view_state import ViewState, ViewStates

_PLAIN_CLASSES = {"BETWEEN", "COLUMN_REF", "COMPARISON", "CONJUNCTION", "CONSTANT"}
_NULL_TESTS = {"OPERATOR_IS_NULL", "OPERATOR_IS_NOT_NULL"}
_PLAIN_OPERATORS = {"COMPARE_IN", "COMPARE_NOT_IN", "OPERATOR_NOT", *_NULL_TESTS}


@dataclasses.dataclass(frozen=True, eq=False)
class FilteredVersion(TableVersion):
    """It has no rows if `row_filter` has a `problem`."""

    row_filter: str = ""
    problem: str = ""


_filtered_versions: weakref.WeakKeyDictionary[TableVersion, dict[str, FilteredVersion]] = (
    weakref.WeakKeyDictionary()
)


def filter_views(database: QueryDatabase, views: ViewStates, row_filters: Mapping[str, str]) -> ViewStates:
    """`row_filters` has the views' names in folded case."""
    if not row_filters:
        return views
    return {
        name: dataclasses.replace(state, table=filter_version(database, state.table, text))
        if state.table and (text := row_filters.get(fold_case(name)))
        else state
        for name, state in views.items()
    }


def filter_version(database: QueryDatabase, version: TableVersion, row_filter: str) -> TableVersion:
    if not row_filter:
        return version
    versions = _filtered_versions.setdefault(version, {})
    if row_filter not in versions:
        view, problem = _filter_view(database, version.view, row_filter)
        values = {field.name: getattr(version, field.name) for field in dataclasses.fields(version)}
        # Maintained results and rollups are shared by all users of the table.
        values |= {"view": view, "results": None}
        versions[row_filter] = FilteredVersion(**values, row_filter=row_filter, problem=problem)
    return versions[row_filter]


def get_row_filter(state: ViewState) -> str:
    return state.table.row_filter if isinstance(state.table, FilteredVersion) else ""


def check_row_filter(state: ViewState, explains: bool = False) -> None:
    """Raise if the view's filter does not bind, or if a plan would show the counts of hidden rows."""
    if isinstance(state.table, FilteredVersion) and (state.table.problem or explains):
        cause = (
            f"its row filter {state.table.problem}" if state.table.problem else "EXPLAIN ignores row filters"
        )
        raise SqlError(
            SqlState.INSUFFICIENT_PRIVILEGE, f"permission denied for view {state.status.name}: {cause}"
        )


@lru_cache(1024)
def _filter_view(database: QueryDatabase, view: StoredView, row_filter: str) -> tuple[StoredView, str]:
    try:
        filters, problem = _bind_filter(database, view, row_filter), ""
    except (ConfigError, SqlError, ValueError) as error:
        cause = error if isinstance(error, ValueError) else error.message
        filters, problem = [Expression("false", ())], f"is invalid: {cause}"
    return msgspec.structs.replace(view, filters=(*view.filters, *filters)), problem


def _bind_filter(database: QueryDatabase, view: StoredView, row_filter: str) -> list[Expression]:
    columns = {fold_case(column.name): column for column in view.columns}
    nulls = ", ".join(f"NULL::{column.type} AS {quote_identifier(column.name)}" for column in view.columns)
    with translate_query_errors(), database.open_query_cursor() as cursor:
        cursor.extract_statements(f"SELECT ({row_filter}\n)")  # Raises for a syntax error.
        root = syntax.parse_expression(f"({row_filter}\n)")
        sql = f"SELECT {syntax.format_expression(root)} FROM (SELECT {nulls})"
        if not check_query(cursor, sql, (), database.system_catalog, is_client_text=True).is_deterministic:
            raise ValueError("it depends on more than the row")
    with borrow_sandbox() as sandbox:
        root = syntax.parse_expression(rewrite_row_filter(row_filter, view.columns, sandbox))

    def resolve_column(node: syntax.Node) -> Value | None:
        column = columns.get(fold_case(".".join(node.get("column_names", ()))))
        return InputColumn(0, column.name) if column else None

    converter = ValueConverter(resolve_column, database.system_catalog.functions.not_row_wise)
    filters = []
    for part in syntax.split_conjunction(root):
        nodes = [node for node in syntax.walk_tree(part) if "class" in node]
        read_columns = {
            columns[fold_case(item.name)]
            for item in map(resolve_column, nodes)
            if isinstance(item, InputColumn)
        }
        if (value := converter.find_value(part)) is None:
            raise ValueError("it has a subquery, an aggregate or a qualified name")
        expression = _build_expression(ViewBinder(view, "UTC").bind_value(value))
        if _can_fail(nodes, read_columns):  # The error would quote a hidden row.
            expression = Expression(f"TRY(CAST({expression.sql} AS BOOLEAN))", expression.arguments)
        else:
            _check_literals(database, nodes, *read_columns)
        filters.append(expression)
    return filters


def _check_literals(database: QueryDatabase, nodes: list[syntax.Node], column: Column) -> None:
    """Raise `SqlError` if a string is not valid for the type of the `column` that it is compared with."""
    casts = [f"CAST({text} AS {column.type})::VARCHAR" for text in _list_literals(nodes) if text[0] == "'"]
    with translate_query_errors(), database.open_query_cursor() as cursor:
        cursor.sql(f"SELECT [{', '.join(casts)}]").fetchall()


def _list_literals(nodes: list[syntax.Node]) -> list[str]:
    return [syntax.format_expression(node) for node in nodes if node["class"] == "CONSTANT"]


def _can_fail(nodes: list[syntax.Node], columns: set[Column]) -> bool:
    """Return false only for comparisons of one column with literals, for which DuckDB does not parse it."""
    if len(columns) != 1 or not all(
        node["class"] in _PLAIN_CLASSES or node["type"] in _PLAIN_OPERATORS for node in nodes
    ):
        return True
    [column] = columns
    # A column that no comparison has as its operand is cast to BOOLEAN.
    operands = syntax.walk_tree(nodes[0], _is_simple_comparison)
    if column.type != "BOOLEAN" and any(node.get("class") == "COLUMN_REF" for node in operands):
        return True
    is_integer = column.type in ("SMALLINT", "INTEGER", "BIGINT")
    return not all(
        text.startswith("'") or (is_integer and text.isdecimal()) for text in _list_literals(nodes)
    )


def _is_simple_comparison(node: syntax.Node) -> bool:
    """Return whether `node` compares or tests only columns and literals."""
    if node.get("class") in (None, "COLUMN_REF", "CONJUNCTION") or node["type"] == "OPERATOR_NOT":
        return False
    _, *operands = syntax.walk_tree(node)
    return all(item.get("class") in (None, "COLUMN_REF", "CONSTANT") for item in operands)


def _build_expression(root: Value) -> Expression:
    indexes: dict[InputColumn, int] = {}

    def format_value(value: Value) -> str:
        if isinstance(value, InputColumn):
            return f"a{indexes.setdefault(value, len(indexes))}"
        return f"({value.template.format(*map(format_value, value.arguments))})"

    sql = format_value(root)
    return Expression(sql, tuple(indexes))
