"""Recognizes a join to validity periods, such as `o.day BETWEEN r.first_day AND r.last_day`.

Such a condition is a conjunction of *tests* that are monotone in one time of the left side: for any right
row, the times that pass a test are all those above some time, or all those below one.
"""

import re
from typing import NamedTuple

from crossfeed.model.errors import ConfigError
from crossfeed.model.plan import Expression, InputColumn, Plan, Stage
from crossfeed.planner.bands import TIME_TYPES
from crossfeed.planner.sandbox import get_empty_sandbox
from crossfeed.planner.stability import ExpressionAnalyzer, list_operands
from crossfeed.planner.syntax import Node, iterate_nodes

_INTEGER_TYPES = ("TINYINT", "SMALLINT", "INTEGER", "BIGINT")
_INEQUALITIES = {
    f"COMPARE_{side}THAN{suffix}" for side in ("LESS", "GREATER") for suffix in ("", "OREQUALTO")
}
_NARROW_NUMBER_PATTERN = re.compile(rf"{'|'.join(_INTEGER_TYPES)}|DECIMAL\((\d|1[0-8]),\d+\)")
_SHORT_LITERAL_PATTERN = re.compile(r"-?[0-9.]{1,18}")
_LOGICAL_CLASSES = ("COLUMN_REF", "COMPARISON", "BETWEEN", "CONJUNCTION")
_LOGICAL_OPERATORS = (
    "OPERATOR_NOT",
    "OPERATOR_IS_NULL",
    "OPERATOR_IS_NOT_NULL",
    "COMPARE_IN",
    "COMPARE_NOT_IN",
)


class PeriodJoin(NamedTuple):
    """A tuple with a row of the input `right` is dropped without an error unless it passes all `tests`.

    Attributes:
        tests: They read only `time` and columns of `right`.
        bound_names: The columns of `right` that the stage reads for nothing else.
    """

    right: int
    time: InputColumn
    tests: tuple[Expression, ...]
    bound_names: frozenset[str]


def find_period_join(plan: Plan, stage: Stage) -> PeriodJoin | None:
    conditional = [index for index, join in enumerate(stage.joins, start=1) if join.condition]
    if len(conditional) > 1:  # Another condition could fail, and make the time or the match unknown.
        return None
    inner = [index for index, join in enumerate(stage.joins, start=1) if join.kind == "inner"]
    for right in conditional or reversed(inner):
        condition = stage.joins[right - 1].condition or stage.filter
        conjuncts = condition.list_conjuncts() if condition else ()
        times = (_find_time(item, right) for item in conjuncts)
        if time := next(filter(None, times), None):
            try:
                tests, tested = _collect_tests(
                    ExpressionAnalyzer(plan, stage, get_empty_sandbox()), conjuncts, time, right
                )
            except (ConfigError, RecursionError):
                continue
            if tests:
                return PeriodJoin(right, time, tests, _list_bound_names(stage, right, tested))
    return None


def _find_time(conjunct: Expression, right: int) -> InputColumn | None:
    """Return the only argument that is not of the input `right`, if it is of an earlier one."""
    others = {item for item in conjunct.arguments if item.input_index != right}
    if len(others) == 1 < len({*conjunct.arguments}) and (time := others.pop()).input_index < right:
        return time
    return None


def _collect_tests(
    analyzer: ExpressionAnalyzer, conjuncts: tuple[Expression, ...], time: InputColumn, right: int
) -> tuple[tuple[Expression, ...], list[Expression]]:
    """Return the tests, and the conjuncts that they replace. None follows a conjunct that might fail."""
    tests: list[Expression] = []
    tested = []
    for conjunct in conjuncts:
        node = analyzer.parse_expression(conjunct)
        parts = _split_between(node)
        if _find_time(conjunct, right) == time and all(
            _is_monotone(p, conjunct, time, analyzer) for p in parts
        ):
            tests += [analyzer.extract_expression(part, conjunct) for part in parts]
            tested.append(conjunct)
        elif not _is_infallible(node, conjunct, analyzer):
            break
    return tuple(tests), tested


def _split_between(node: Node) -> list[Node]:
    if node["class"] != "BETWEEN":
        return [node]
    comparison = {"class": "COMPARISON", "type": "COMPARE_LESSTHANOREQUALTO", "alias": ""}
    pairs = (("lower", "input"), ("input", "upper"))
    return [comparison | {"left": node[left], "right": node[right]} for left, right in pairs]


def _is_monotone(node: Node, conjunct: Expression, time: InputColumn, analyzer: ExpressionAnalyzer) -> bool:
    def reads_time(part: Node) -> bool:
        names = {f"a{index}" for index, item in enumerate(conjunct.arguments) if item == time}
        return any(
            item.get("class") == "COLUMN_REF" and item["column_names"][0] in names
            for item in iterate_nodes(part)
        )

    def is_time(part: Node) -> bool:
        if part["class"] == "CAST" and not part["try_cast"]:
            types = (analyzer.find_type(item, conjunct) for item in (part, part["child"]))
            return all(item in TIME_TYPES for item in types) and is_time(part["child"])
        column = analyzer.columns.get(time)
        return (
            part["class"] == "COLUMN_REF"
            and column is not None
            and column.type in (*TIME_TYPES, *_INTEGER_TYPES)
        )

    operands = list(filter(reads_time, list_operands(node)))
    if len(operands) != 1:
        return False
    if node["class"] == "CONJUNCTION":
        return _is_monotone(operands[0], conjunct, time, analyzer)
    other_types = (analyzer.find_type(item, conjunct) for item in list_operands(node))
    return node["type"] in _INEQUALITIES and is_time(operands[0]) and "VARCHAR" not in other_types


def _is_infallible(node: Node, conjunct: Expression, analyzer: ExpressionAnalyzer) -> bool:
    """Recognize tests of one column against constants, in which no implicit cast can overflow."""
    if len(conjunct.arguments) != 1 or (column := analyzer.columns.get(conjunct.arguments[0])) is None:
        return False
    if node["class"] == "CONSTANT":
        if node["literal"]["kind"] == "STRING":
            return column.type == "VARCHAR"
        return bool(
            _NARROW_NUMBER_PATTERN.fullmatch(column.type)
            and _SHORT_LITERAL_PATTERN.fullmatch(node["literal"]["text"])
        )
    if node["class"] == "COLUMN_REF":
        return True
    is_logical = node["class"] in _LOGICAL_CLASSES or node["type"] in _LOGICAL_OPERATORS
    return is_logical and all(_is_infallible(item, conjunct, analyzer) for item in list_operands(node))


def _list_bound_names(stage: Stage, right: int, tested: list[Expression]) -> frozenset[str]:
    def list_names(expressions: list[Expression]) -> set[str]:
        return {
            item.name
            for expression in expressions
            for item in expression.arguments
            if item.input_index == right
        }

    join = stage.joins[right - 1]
    conjuncts = list(join.condition.list_conjuncts()) if join.condition else []
    conjuncts += stage.filter.list_conjuncts() if stage.filter else ()
    for conjunct in tested:
        conjuncts.remove(conjunct)
    keys = {*join.right_columns, *(name for _, name in join.pruning_columns)}
    keys |= {
        item.name for other in stage.joins for item in other.list_left_columns() if item.input_index == right
    }
    return frozenset(
        list_names(tested) - keys - list_names([*conjuncts, *(item.expression for item in stage.outputs)])
    )
