"""Finds the expressions whose result for a row, and whether they fail on it, never changes.

Those can be evaluated again when the row is deleted, so that nothing about it needs to be stored. The result
must not depend on tables that a release updates (Unicode, time zones), on how text is parsed, or on the other
rows of a batch. The last excludes a failure under AND or OR, whose operands DuckDB reorders as it runs.
`tests/planner/test_stability.py` records results of everything listed here, against a change in DuckDB.
"""

import re
from collections.abc import Mapping, Sequence

from crossfeed.model.errors import ConfigError
from crossfeed.model.plan import Expression, InputColumn, Plan, Stage
from crossfeed.model.schema import Column
from crossfeed.model.sql_functions import get_function_traits, has_uncaught_failure
from crossfeed.model.types import get_carried_type
from crossfeed.planner.sandbox import Sandbox, build_empty_query
from crossfeed.planner.syntax import Node, iterate_children, iterate_nodes

STABLE_FUNCTIONS = {
    *("+", "-", "*", "/", "//", "%", "abs", "ceil", "floor", "round", "trunc"),
    *("greatest", "least", "nullif", "signbit", "length", "starts_with", "ends_with", "~~", "!~~"),
    *("date_trunc", "date_part", "year", "quarter", "month", "day", "hour"),
    *("to_years", "to_months", "to_days", "to_hours", "to_minutes"),
}
_STABLE_CLASSES = {"COLUMN_REF", "COMPARISON", "BETWEEN", "CASE", "CONJUNCTION"}
_STABLE_OPERATORS = {"OPERATOR_NOT", "OPERATOR_IS_NULL", "OPERATOR_IS_NOT_NULL", "OPERATOR_COALESCE"}
_LIST_COMPARISONS = {"COMPARE_IN", "COMPARE_NOT_IN"}
_EXACT_TYPE_PATTERN = re.compile(r"BOOLEAN|U?(?:TINYINT|SMALLINT|INTEGER|BIGINT|HUGEINT)|DECIMAL\(\d+,\d+\)")
_TIME_TYPES = {"DATE", "TIMESTAMP", "TIMESTAMP WITH TIME ZONE"}
_ZONE_NAME_PATTERN = re.compile(r"\d:\d\d.*[A-Za-z]{2}")


class ExpressionAnalyzer:
    """Parses the expressions of one stage, and finds the types of their parts."""

    def __init__(self, plan: Plan, stage: Stage, sandbox: Sandbox) -> None:
        self.columns: Mapping[InputColumn, Column] = {
            InputColumn(index, column.name): column
            for index, name in enumerate(stage.inputs)
            for column in plan.get_columns(name)
        }
        self._sandbox = sandbox

    def parse_expression(self, expression: Expression) -> Node:
        node: Node = self._sandbox.parse_query(f"SELECT {expression.sql}")["select_list"][0]
        return node

    def extract_expression(self, node: Node, expression: Expression) -> Expression:
        """Return the part `node` of `expression`, with only the arguments that it reads."""
        names = {item["column_names"][0] for item in iterate_nodes(node) if item.get("class") == "COLUMN_REF"}
        arguments = tuple(item for index, item in enumerate(expression.arguments) if f"a{index}" in names)
        part = Expression(self._sandbox.format_expression(node), expression.arguments)
        return Expression(part.format_sql(lambda item: f"a{arguments.index(item)}"), arguments)

    def find_type(self, node: Node, expression: Expression) -> str:
        types = (get_carried_type(self._get_type(argument)) for argument in expression.arguments)
        source = build_empty_query([Column(f"a{index}", name) for index, name in enumerate(types)])
        return self._sandbox.describe_query(
            f"SELECT {self._sandbox.format_expression(node)} FROM ({source})"
        )[0].type

    def is_stable(self, expression: Expression) -> bool:
        try:
            return all(
                item.is_column
                or (
                    not has_uncaught_failure(item.sql)
                    and self._is_node_stable(self.parse_expression(item), item)
                )
                for item in expression.list_conjuncts()
            )
        except (ConfigError, RecursionError):
            return False

    def _get_type(self, argument: InputColumn) -> str:
        return self.columns[argument].type if argument in self.columns else "BIGINT"  # A mirror's row id.

    def _is_node_stable(self, node: Node, expression: Expression) -> bool:
        operands = list_operands(node)
        if node["class"] == "CONSTANT":
            return not _ZONE_NAME_PATTERN.search(node["literal"]["text"])
        if node["class"] == "CAST":
            is_stable = self._is_cast_stable(node, expression)
        elif node["class"] == "FUNCTION":
            is_stable = node["function_name"].lower() in STABLE_FUNCTIONS
        else:
            is_stable = (
                node["class"] in _STABLE_CLASSES or node["type"] in _STABLE_OPERATORS | _LIST_COMPARISONS
            )
        # DuckDB may rewrite BETWEEN and IN as conjunctions, in each operand of which the first one occurs.
        is_rewritten = node["class"] == "BETWEEN" or node["type"] in _LIST_COMPARISONS
        reordered = operands if node["class"] == "CONJUNCTION" else operands[1:] if is_rewritten else []
        return (
            is_stable
            and not any(map(_can_fail_for_some_rows, reordered))
            and all(self._is_node_stable(operand, expression) for operand in operands)
        )

    def _is_cast_stable(self, node: Node, expression: Expression) -> bool:
        child = node["child"]
        if child["class"] == "CONSTANT":
            return True
        source, target = (self.find_type(item, expression) for item in (child, node))
        if child["class"] == "COLUMN_REF":  # A value is read from the text that carries it.
            [argument] = self.extract_expression(child, expression).arguments
            source = self._get_type(argument)
        is_exact = bool(_EXACT_TYPE_PATTERN.fullmatch(source))
        if target in ("DOUBLE", "VARCHAR"):
            return is_exact or source == target or (source, target) == ("FLOAT", "DOUBLE")
        is_number = is_exact or source == "DOUBLE"
        return bool(is_number and _EXACT_TYPE_PATTERN.fullmatch(target)) or {source, target} <= _TIME_TYPES


def list_operands(node: Node) -> Sequence[Node]:
    return [child for child in iterate_children(node) if child.get("class", "TYPE") != "TYPE"]


def _can_fail_for_some_rows(node: Node) -> bool:
    can_fail = node["class"] == "CAST" or (
        node["class"] == "FUNCTION" and get_function_traits(node["function_name"]).failure != "never"
    )
    if can_fail:
        return any(item.get("class") == "COLUMN_REF" for item in iterate_nodes(node))
    return any(map(_can_fail_for_some_rows, list_operands(node)))
