"""Binds the tables that depend on no source: `VALUES`, series, constant lists, and a missing `FROM`."""

from crossfeed.model.errors import ConfigError
from crossfeed.model.types import get_carried_type
from crossfeed.planner.clauses.derived import build_constant_rows
from crossfeed.planner.clauses.joins import FromItem
from crossfeed.planner.clauses.state import NULL_TYPE
from crossfeed.planner.clock_calls import has_clock_call
from crossfeed.planner.logical import Block
from crossfeed.planner.restrictions import SERIES_FUNCTIONS, check_unresolved_name
from crossfeed.planner.sandbox import Sandbox
from crossfeed.planner.scalar import Scalar, Variable
from crossfeed.planner.scope import Scope, ScopeColumn
from crossfeed.planner.source_types.bare_casts import is_numeric_cast
from crossfeed.planner.syntax import Node, build_refusal, iterate_nodes

MAX_CONSTANT_ROW_COUNT = 1_000_000


def reads_columns(table: Node) -> bool:
    return any(node.get("class") == "COLUMN_REF" for node in iterate_nodes(table))


def is_constant_series(table: Node) -> bool:
    return table["function"]["function_name"].lower() in SERIES_FUNCTIONS and not reads_columns(table)


def convert_series_to_unnest(table: Node, sandbox: Sandbox) -> Node:
    """Return the table function `table` as an `unnest` with the same names."""
    if (name := table["function"]["function_name"].lower()) not in SERIES_FUNCTIONS:
        return table
    call = sandbox.parse_query("SELECT unnest(1)")["select_list"][0]
    call["arguments"][0]["expression"] = table["function"]
    names = {"alias": table["alias"] or name, "column_name_alias": table["column_name_alias"] or [name]}
    return table | {"function": call} | names


def bind_constant_table(table: Node, sandbox: Sandbox) -> FromItem:
    if table["type"] == "EMPTY":
        rows = build_constant_rows("SELECT true", 1, [Variable("exists", "BOOLEAN")])
        return FromItem(Block((rows,)), Scope(()), table, table)
    if has_clock_call(table):
        raise build_refusal("now() or current_date in VALUES or in this table function", "Use a SELECT.")
    for node in iterate_nodes(table):
        if node.get("class") == "COLUMN_REF":
            check_unresolved_name(node["column_names"][0])
        if node.get("class") in ("SUBQUERY", "COLLATE") or ("class" in node and is_numeric_cast(node)):
            raise build_refusal(
                "a subquery, COLLATE or a cast to numeric without a precision, in VALUES or a table function,"
            )
    if table["type"] == "EXPRESSION_LIST" and reads_columns(table):
        raise build_refusal("a column or a lambda in VALUES", "Use unnest() of a list.")
    sql = sandbox.format_query(sandbox.parse_query("SELECT *") | {"from_table": table})
    variables = [
        Variable(column.name, "INTEGER" if column.type == NULL_TYPE else column.type)
        for column in sandbox.describe_query(sql)
    ]
    casts = ", ".join(
        f"CAST(#{number} AS {get_carried_type(v.type)})" for number, v in enumerate(variables, 1)
    )
    sql = f"SELECT {casts}, true FROM ({sql})"
    [(row_count,)] = sandbox.fetch_rows(f"SELECT count(*) FROM ({sql} LIMIT {MAX_CONSTANT_ROW_COUNT + 1})")
    if row_count > MAX_CONSTANT_ROW_COUNT:
        raise ConfigError(f"a table function returns more than {MAX_CONSTANT_ROW_COUNT:,} rows")
    rows = build_constant_rows(sql, row_count, [*variables, Variable("exists", "BOOLEAN")])
    qualifier = ((table["alias"] or table["function"]["function_name"]).lower(),)
    columns = tuple(ScopeColumn(qualifier, item.name, Scalar.from_variable(item)) for item in variables)
    return FromItem(Block((rows,)), Scope(columns), table, table)
