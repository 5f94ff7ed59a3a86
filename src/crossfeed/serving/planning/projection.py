"""Finishes a query in Arrow if it only selects, merges, sorts and limits the few rows of one scan.

DuckDB needs about 5 ms to register a table and run such a query
(journal/decisions/serving/query-overhead.md). Only what both evaluate alike is accepted: columns, casts of
exact numbers that lose nothing, the functions of `model.exact`, groups of types other than floating point,
and finite doubles. After any failure, DuckDB runs the query.
"""

import functools
import operator
from collections.abc import Mapping, Sequence
from typing import NamedTuple

import pyarrow as pa
import pyarrow.compute as pc

from crossfeed.model.exact import EXACT_FUNCTIONS, load_function
from crossfeed.model.types import get_arrow_type
from crossfeed.serving.planning import syntax
from crossfeed.serving.planning.array_functions import (
    EVALUATION_ERRORS,
    InexactError,
    Operand,
    SortKey,
    cast_values,
    divide_doubles,
    normalize_type,
    require,
    require_finite_doubles,
    sort_rows,
)
from crossfeed.serving.planning.syntax import Node

MAX_ROW_COUNT = 20_000
# A sum of `MAX_ROW_COUNT` such values has at most 38 digits. Arrow does not report an overflow.
_MAX_SUMMAND_PRECISION = 33
_SELECT_FIELDS = {
    *("type", "modifiers", "cte_map", "select_list", "from_table", "where_clause"),
    *("aggregate_handling", "group_expressions", "group_sets"),
}
_TABLE_FIELDS = {
    *("type", "alias", "column_name_alias", "subquery"),
    *("schema_name", "table_name", "qualified_name"),
}
_CAST_TYPES = {
    *("BOOLEAN", "SMALLINT", "INTEGER", "BIGINT", "HUGEINT", "DECIMAL", "DOUBLE"),
    *("DATE", "TIMESTAMP", "TIMESTAMP WITH TIME ZONE", "VARCHAR"),
}


class _Grouping(NamedTuple):
    """`aggregates` has a column and a function for each. The result has the name `column_function`."""

    keys: list[str]
    aggregates: list[tuple[str, str]]

    def merge_rows(self, columns: Mapping[str, pa.Array]) -> dict[str, pa.Array]:
        inputs = {name: columns[name] for name in [*self.keys, *(name for name, _ in self.aggregates)]}
        require(not any(pa.types.is_floating(values.type) for values in inputs.values()))
        sum_types = {}
        for name in (name for name, function in self.aggregates if function == "sum"):
            require(name not in self.keys and [column for column, _ in self.aggregates].count(name) == 1)
            scale = getattr(inputs[name].type, "scale", 0)
            inputs[name] = cast_values(inputs[name], pa.decimal128(_MAX_SUMMAND_PRECISION, scale))
            sum_types[f"{name}_sum"] = pa.decimal128(38, scale)
        groups = pa.table(inputs).group_by(self.keys, use_threads=False).aggregate(self.aggregates)
        results = {name: groups[name].combine_chunks() for name in groups.column_names}
        return results | {name: results[name].cast(sum_type) for name, sum_type in sum_types.items()}


class _Select(NamedTuple):
    """`positive_name` is the column of the condition `column > 0`, which omits an empty group."""

    positive_name: str | None
    grouping: _Grouping | None
    outputs: Mapping[str, Operand]
    order: Sequence[SortKey]
    rows: slice


class Projection(NamedTuple):
    """`selects` are nested queries of the table `table_name`, from the innermost."""

    table_name: str
    selects: Sequence[_Select]

    @property
    def max_row_count(self) -> int | None:
        """The number of leading rows that suffice, if any does."""
        first = self.selects[0]
        return None if first.order or first.grouping or first.positive_name else first.rows.stop

    @property
    def is_grouped(self) -> bool:
        return any(select.grouping for select in self.selects)

    def evaluate(self, rows: pa.RecordBatch) -> list[pa.Array] | None:
        """Return the result's columns, or None if DuckDB must compute them."""
        columns = {name: normalize_type(rows[name]) for name in rows.schema.names}
        try:
            for select in self.selects:
                if select.positive_name:
                    require(pa.types.is_signed_integer(columns[select.positive_name].type))
                    mask = pc.greater(columns[select.positive_name], 0)
                    columns = {name: values.filter(mask) for name, values in columns.items()}
                if select.grouping:
                    columns = select.grouping.merge_rows(columns)
                if select.order:
                    indexes = sort_rows(columns, select.order)[select.rows]
                    columns = {name: values.take(indexes) for name, values in columns.items()}
                else:
                    columns = {name: values[select.rows] for name, values in columns.items()}
                columns = {name: operand(columns) for name, operand in select.outputs.items()}
        except EVALUATION_ERRORS:
            return None
        return list(columns.values())


@functools.lru_cache(2048)
def match_projection(sql: str) -> Projection | None:
    try:
        query = syntax.parse_query(sql)
        return _match_select(query, [str(index) for index in range(len(query.get("select_list", ())))])
    except InexactError:
        return None


def _match_select(query: Node, names: Sequence[str]) -> Projection:
    require(query["type"] == "SELECT_NODE" and syntax.list_fields(query) <= _SELECT_FIELDS)
    require(query["aggregate_handling"] == "STANDARD_HANDLING" and not query["cte_map"]["map"])
    table = query["from_table"]
    require(syntax.list_fields(table) <= _TABLE_FIELDS)
    if table["type"] == "SUBQUERY":
        source = _match_select(table["subquery"]["node"], table["column_name_alias"])
    else:
        require(table.get("schema_name") == "temp" and not table["column_name_alias"])
        source = Projection(table["table_name"], [])
    order: list[SortKey] = []
    rows = slice(None)
    for modifier in query["modifiers"]:
        if modifier["type"] == "ORDER_MODIFIER":
            # A bare name there may be the alias of an output.
            require(
                all(len(syntax.get_column_path(node)) != 1 for node in syntax.walk_tree(modifier["orders"]))
            )
            order = [
                SortKey(
                    _match_operand(item["expression"], table["alias"]),
                    item["type"] == "DESCENDING",
                    item["null_order"] == "NULLS FIRST",
                )
                for item in modifier["orders"]
            ]
        else:
            require(modifier.get("limit_type") == "ROW_COUNT")
            offset = _match_count(modifier["offset"]) if modifier.get("offset") else 0
            rows = slice(offset, offset + _match_count(modifier.get("limit")))
    operands = [_match_operand(item, table["alias"]) for item in query["select_list"]]
    names = names or [item["alias"] for item in query["select_list"]]
    require(len(set(names)) == len(operands))
    select = _Select(
        _match_condition(query), _match_grouping(query), dict(zip(names, operands, strict=True)), order, rows
    )
    return Projection(source.table_name, [*source.selects, select])


def _match_condition(query: Node) -> str | None:
    if not (condition := query.get("where_clause")):
        return None
    require(condition["type"] == "COMPARE_GREATERTHAN" and _match_count(condition["right"]) == 0)
    return _match_column(condition["left"], query["from_table"]["alias"])


def _match_grouping(query: Node) -> _Grouping | None:
    alias = query["from_table"]["alias"]
    keys = [_match_column(node, alias) for node in query["group_expressions"]]
    require(query["group_sets"] == ([list(range(len(keys)))] if keys else []))
    nodes = syntax.walk_tree([query["select_list"], query["modifiers"]])
    aggregates = sorted({aggregate for node in nodes if (aggregate := _match_aggregate(node, alias))})
    return _Grouping(keys, aggregates) if keys or aggregates else None


def _match_aggregate(node: Node, table_alias: str) -> tuple[str, str] | None:
    if (name := syntax.get_function_name(node)) not in ("sum", "min", "max"):
        return None
    require(
        len(node["arguments"]) == 1 and not syntax.list_fields(node) & {"distinct", "filter", "export_state"}
    )
    return _match_column(node["arguments"][0]["expression"], table_alias), str(name)


def _match_column(node: Node, table_alias: str) -> str:
    require(node["class"] == "COLUMN_REF" and node["column_names"][:-1] in ([], [table_alias]))
    return str(node["column_names"][-1])


def _match_operand(node: Node, table_alias: str) -> Operand:
    if node["class"] == "CAST":
        name, children = node["type_expr"]["type_name"], node["type_expr"]["children"]
        require(name in _CAST_TYPES and len(children) == (2 if name == "DECIMAL" else 0))
        sql_type = "DECIMAL({},{})".format(*map(_match_count, children)) if children else name
        arrow_type = get_arrow_type("DECIMAL(38,0)" if name == "HUGEINT" else sql_type)
        operand = _match_operand(node["child"], table_alias)
        return lambda columns: cast_values(operand(columns), arrow_type)
    if (name := syntax.get_function_name(node)) in EXACT_FUNCTIONS:
        function, types = load_function(name), list(map(get_arrow_type, EXACT_FUNCTIONS[name][2]))
        operands = [_match_operand(item["expression"], table_alias) for item in node["arguments"]]
        return lambda columns: function(*map(cast_values, (operand(columns) for operand in operands), types))
    match name, [item["expression"] for item in node.get("arguments", ())]:
        case "/", [dividend, divisor]:
            left, right = _match_operand(dividend, table_alias), _match_operand(divisor, table_alias)
            return lambda columns: divide_doubles(left(columns), right(columns))
        case "if", [{"type": "OPERATOR_NOT", "children": [test]}, _, value]:
            require(
                syntax.get_function_name(test) == "isfinite" and test["arguments"][0]["expression"] == value
            )
            operand = _match_operand(value, table_alias)
            return lambda columns: require_finite_doubles(operand(columns))
    if node["class"] == "CONSTANT":
        constant = pa.scalar(_match_count(node), pa.int32())
        return lambda columns: pa.repeat(constant, len(next(iter(columns.values()))))
    if node["type"] == "OPERATOR_COALESCE":
        require(len(node["children"]) == 2 and _match_count(node["children"][1]) == 0)
        require(syntax.get_function_name(node["children"][0]) == "sum")
        total = _match_operand(node["children"][0], table_alias)
        return lambda columns: total(columns).fill_null(0)
    aggregate = _match_aggregate(node, table_alias)
    return operator.itemgetter("_".join(aggregate) if aggregate else _match_column(node, table_alias))


def _match_count(node: Node | None) -> int:
    if (count := syntax.find_integer(node)) is None or not 0 <= count < 2**31:
        raise InexactError
    return count
