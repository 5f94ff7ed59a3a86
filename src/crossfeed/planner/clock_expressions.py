"""Splits an expression that reads the clock into parts that change at different rates.

A *clock value* is a largest part that reads the clock and no row, such as `CAST(now() - INTERVAL 90 DAY AS
DATE)`. It is computed once for each tick, and a tick that leaves it unchanged ends there. A *threshold test*
compares a row's value with a clock value, so a tick changes it only for the rows between the old and the new.
"""

import re
from collections.abc import Callable
from dataclasses import dataclass, replace

from crossfeed.model.errors import ConfigError
from crossfeed.planner.bands import TIME_TYPES
from crossfeed.planner.clock_calls import has_clock_call, reads_clock
from crossfeed.planner.expressions import bind_expression
from crossfeed.planner.join_keys import convert_to_ordered_type
from crossfeed.planner.sandbox import CLOCK_CALL, Sandbox
from crossfeed.planner.scalar import Scalar, Variable
from crossfeed.planner.scope import Scope
from crossfeed.planner.source_types.terms import Term, TermBuilder, list_operands, map_children
from crossfeed.planner.syntax import Node, build_column_reference

_OPERATORS = {
    "COMPARE_LESSTHAN": "<",
    "COMPARE_LESSTHANOREQUALTO": "<=",
    "COMPARE_GREATERTHAN": ">",
    "COMPARE_GREATERTHANOREQUALTO": ">=",
    "COMPARE_EQUAL": "=",
    "COMPARE_NOTEQUAL": "<>",
}
_MIRRORED_CHARACTERS = str.maketrans("<>", "><")
_STORED_TYPE_PATTERN = re.compile(r"[A-Z_ ]+|DECIMAL\([\d,]+\)")
_DATE_DIFF_NAMES = ("date_diff", "datediff")
_CALENDAR_UNITS = ("year", "quarter", "month", "day", "hour", "minute", "second")
_MAX_OFFSET_DAYS = 1_000_000
_SOLVABLE_YEARS = "BETWEEN 1971 AND 9998"
_SOLVABLE_TIME = (
    f"CASE WHEN $1 IS NULL OR year($1) {_SOLVABLE_YEARS} THEN $1 "
    f"WHEN CAST('the year of an expression of now() in a difference is not {_SOLVABLE_YEARS}' "
    "AS BOOLEAN) THEN $1 END"
)
_DAY_MICROSECONDS = 86_400_000_000
# An interval compares as its length with 30 days to a month.
_INTERVAL_MICROSECONDS = "epoch_us($1 - to_months(12 * year($1)::INT)) + year($1) * 360 * 86400000000"


@dataclass(frozen=True)
class ThresholdTest:
    """`value operator threshold`. Both have one fixed-width type, and `operator` is an inequality."""

    value: Scalar
    operator: str
    threshold: Scalar


class ClockExpression:
    """Rewrites one scalar. The callbacks return the variable that has a clock value, or a test's result.

    `add_test` may return None, and the comparison then reads the clock value.
    """

    def __init__(
        self,
        sandbox: Sandbox,
        add_value: Callable[[Scalar], Variable],
        add_test: Callable[[ThresholdTest], Variable | None],
    ) -> None:
        self._sandbox = sandbox
        self._add_value = add_value
        self._add_test = add_test
        self._names: dict[Variable, str] = {}
        self._builder = TermBuilder(Scope(()), sandbox)

    def rewrite_scalar(self, scalar: Scalar) -> Scalar:
        """The binder took each clock value for a constant, so all traits of `scalar` stay true."""
        if not reads_clock(scalar):
            return scalar
        sql = scalar.format_sql(self._name_variable)
        node = self._sandbox.parse_query(f"SELECT {sql}")["select_list"][0]
        return replace(scalar, parts=self._bind_node(self._rewrite_node(node)).parts, conjuncts=())

    def _name_variable(self, variable: Variable) -> str:
        name = self._names.setdefault(variable, f"variable{len(self._names)}")
        self._builder.scope.aliases[name] = Scalar.from_variable(variable)
        return name

    def _bind_node(self, node: Node) -> Scalar:
        return bind_expression(node, self._builder.scope, self._sandbox)

    def _build_node(self, template: str, *operands: Node) -> Node:
        return self._builder.build_term(template, *map(Term, operands)).node

    def _rewrite_node(self, node: Node, is_in_try: bool = False, is_in_lambda: bool = False) -> Node:
        """An error in a variable blocks the view even in `TRY`, or in a lambda that is never called.

        So those get no threshold tests, whose results can be errors.
        """
        if not has_clock_call(node):
            return node
        if _is_clock_value(node) and _can_store(self._bind_node(node)):
            return (
                self._extract_with_failure(node) if is_in_try or is_in_lambda else self._extract_value(node)
            )
        if not (is_in_try or is_in_lambda) and (test := self._rewrite_comparison(node)):
            return test
        is_in_try |= node["type"] == "OPERATOR_TRY"
        is_in_lambda |= node["class"] == "LAMBDA"
        return map_children(
            self._truncate_clock_values(node),
            lambda child: self._rewrite_node(child, is_in_try, is_in_lambda),
        )

    def _extract_value(self, node: Node) -> Node:
        return build_column_reference(self._name_variable(self._add_value(self._bind_node(node))))

    def _extract_with_failure(self, node: Node) -> Node:
        """Return an expression that fails if `node` does, and whose variables have no errors."""
        templates = ("coalesce(TRY(CAST($1 IS NULL AS VARCHAR)), 'an expression of now() failed')", "TRY($1)")
        outcome, value = (self._extract_value(self._build_node(item, node)) for item in templates)
        return self._build_node("CASE WHEN NOT CAST($1 AS BOOLEAN) THEN $2 END", outcome, value)

    def _rewrite_comparison(self, node: Node) -> Node | None:
        if node["type"] == "COMPARE_BETWEEN":
            operands = node["input"], node["lower"], node["upper"]
            types = {self._builder.find_type(Term(operand)) for operand in operands}
            if types <= {*TIME_TYPES} or types <= {"INTEGER", "BIGINT"} or types == {"INTERVAL"}:
                return self._rewrite_node(self._build_node("$1 >= $2 AND $1 <= $3", *operands))
        if (operator := _OPERATORS.get(node["type"])) is None:
            return None
        sides = node["left"], node["right"]
        for (left, right), text in ((sides, operator), (sides[::-1], _mirror_operator(operator))):
            left, text, right = self._solve_difference(left, text, right) or (left, text, right)
            if not (self._is_row_value(left) and _is_clock_value(right)):
                continue
            keys = convert_to_ordered_type(self._bind_node(left), self._bind_node(right), self._sandbox)
            if keys is None:
                return None
            operators, template = {"=": ((">=", "<="), "$1 AND $2"), "<>": (("<", ">"), "$1 OR $2")}.get(
                text, ((text,), "$1")
            )
            results = [self._add_test(ThresholdTest(keys[0], item, keys[1])) for item in operators]
            references = [build_column_reference(self._name_variable(item)) for item in results if item]
            return self._build_node(template, *references) if references else None
        return None

    def _solve_difference(
        self, difference: Node, operator: str, limit: Node
    ) -> tuple[Node, str, Node] | None:
        """Convert a comparison such as `current_date - day > 30` to `day < current_date - 30`.

        The difference fails for some infinite and extreme times, so the row's side still computes it, from
        the year 9999. Only times before 280,000 BC fail for that year and not for the current one.
        """
        if (
            not (terms := self._split_difference(difference))
            or has_clock_call(limit)
            or _find_free_names(limit)
        ):
            return None
        is_age = _is_clock_value(terms[0])
        clock, row = terms if is_age else terms[::-1]
        if not (_is_clock_value(clock) and self._is_row_value(row)):
            return None
        clock_type, row_type, limit_type = (self._bind_node(item).type for item in (clock, row, limit))
        if clock_type == row_type == "DATE" and limit_type in ("INTEGER", "BIGINT"):
            length, unit_count, offset = "$1", 1, "{}"
        elif clock_type in TIME_TYPES[1:] and row_type in TIME_TYPES and limit_type == "INTERVAL":
            length, unit_count, offset = _INTERVAL_MICROSECONDS, _DAY_MICROSECONDS, "to_microseconds({})"
        else:
            return None
        sql = self._sandbox.format_expression(self._build_node(f"TRY({length})", limit))
        [(count,)] = self._sandbox.fetch_rows(f"SELECT {sql}")
        if count is None or abs(count) > _MAX_OFFSET_DAYS * unit_count or not self._is_solvable(clock):
            return None
        clock = self._build_node(_SOLVABLE_TIME, clock)
        threshold = self._build_node(f"$1 + {offset.format(-count if is_age else count)}", clock)
        if difference.get("function_name") != "-" or clock_type != "DATE":  # That difference is a BIGINT.
            row = self._build_node(
                "CASE WHEN $1 IS NOT NULL THEN $2 END", self._substitute_latest_time(difference), row
            )
        return row, _mirror_operator(operator) if is_age else operator, threshold

    def _is_solvable(self, clock: Node) -> bool:
        """Return whether the clock value is in `_SOLVABLE_YEARS` at a sample time."""
        sql = self._sandbox.format_expression(clock).replace(CLOCK_CALL, "TIMESTAMPTZ '2025-01-01'")
        try:
            return self._sandbox.fetch_rows(f"SELECT year({sql}) {_SOLVABLE_YEARS}") == [(True,)]
        except ConfigError:
            return False

    def _substitute_latest_time(self, node: Node) -> Node:
        """Replace each clock value in `node` by a time after `_SOLVABLE_YEARS`."""
        if _is_clock_value(node):
            return self._build_node(f"CAST('9999-12-31' AS {self._bind_node(node).type})")
        return map_children(node, self._substitute_latest_time)

    def _split_difference(self, node: Node) -> tuple[Node, Node] | None:
        """Return the minuend and the subtrahend."""
        operands = list_operands(node)
        if (
            node["class"] == "CAST"
            and self._builder.find_type(Term(node)) == "INTEGER"
            and not node["try_cast"]
        ):
            is_day_count = self._builder.find_type(Term(node["child"])) == "BIGINT"
            return self._split_difference(node["child"]) if is_day_count else None
        if node.get("function_name") == "-" and len(operands) == 2:
            return operands[0], operands[1]
        if self._find_date_diff_unit(node) != "day":
            return None
        start, end = (self._build_node("CAST($1 AS DATE)", item) for item in operands[1:])
        return end, start

    def _truncate_clock_values(self, node: Node) -> Node:
        """`date_diff` counts the boundaries of its unit, so it needs the time only to that unit."""
        if not (unit := self._find_date_diff_unit(node)):
            return node

        def truncate_operand(operand: Node) -> Node:
            if not _is_clock_value(operand):
                return operand
            return self._build_node(
                f"CAST(date_trunc('{unit}', $1) AS {self._bind_node(operand).type})", operand
            )

        return map_children(node, truncate_operand)

    def _find_date_diff_unit(self, node: Node) -> str | None:
        if node.get("function_name", "").lower() not in _DATE_DIFF_NAMES:
            return None
        part, *times = map(Term, list_operands(node))
        unit = (part.literal_text or "").lower().removesuffix("s")
        has_times = all(self._builder.find_type(item) in TIME_TYPES for item in times)
        return unit if has_times and unit in _CALENDAR_UNITS else None

    def _is_row_value(self, node: Node) -> bool:
        """The parameter of a lambda has no value for a row."""
        names = _find_free_names(node)
        return bool(names) and names <= self._builder.scope.aliases.keys() and not has_clock_call(node)


def _mirror_operator(operator: str) -> str:
    return operator if operator == "<>" else operator.translate(_MIRRORED_CHARACTERS)


def _find_free_names(node: Node) -> set[str]:
    """Return the columns, and the parameters of enclosing lambdas, that `node` reads."""
    if node.get("syntax_type") == "LAMBDA_KEYWORD":
        return _find_free_names(node["expr"]) - _find_free_names(node["lhs"])
    return set(node.get("column_names", ())[:1]).union(*map(_find_free_names, list_operands(node)))


def _is_clock_value(node: Node) -> bool:
    return node["class"] != "LAMBDA" and has_clock_call(node) and not _find_free_names(node)


def _can_store(value: Scalar) -> bool:
    return bool(_STORED_TYPE_PATTERN.fullmatch(value.type)) and not value.is_collated
