"""Derives a condition on column bounds under which no late-bound expression of a view can fail.

A subexpression of one input is a *term*. Workers evaluate it for each row of that input, so it may be
anything. Above the terms, only operators whose failures depend on magnitudes alone are understood: |x + y| <=
|x| + |y| and |x * y| = |x| * |y| bound each result, which must fit its type. Any other operator leaves no
condition, and workers then evaluate the expression for every joined row that changes.
"""

import itertools
import math
import re
from collections.abc import Sequence

from crossfeed.model.errors import ConfigError
from crossfeed.model.plan import Binding, Expression, InputColumn, Plan
from crossfeed.model.schema import Column
from crossfeed.model.sql_functions import get_function_traits
from crossfeed.model.types import get_carried_type
from crossfeed.planner.bands import TIME_TYPES
from crossfeed.planner.sandbox import Sandbox, build_empty_query, get_empty_sandbox
from crossfeed.planner.syntax import Node, iterate_children, iterate_nodes

_UNBOUNDED = "'inf'::DOUBLE"
# A magnitude does not tell whether a value is negative, so none is known to fit an unsigned type.
_LIMITS = {"TINYINT": 2.0**7, "SMALLINT": 2.0**15, "INTEGER": 2.0**31, "BIGINT": 2.0**63, "HUGEINT": 2.0**127}
_LIMITS |= {f"U{name}": 0.0 for name in _LIMITS} | {"FLOAT": 1e38, "DOUBLE": math.inf}
_TOTAL_OPERATORS = ("operator_cast", "operator_is_null", "operator_is_not_null")
_UNIT_FUNCTIONS = ("date_diff", "datediff", "date_part", "datepart")
_UNITS = ("year", "month", "week", "day", "hour", "minute", "second")
_MAX_EPOCH_SECONDS = 1e12
_ROUNDING_MARGIN = 0.999
_ROUNDING_FUNCTIONS = {"abs", "ceil", "ceiling", "floor", "round", "trunc"}


class _UnknownOperatorError(Exception):
    pass


def build_binding(plan: Plan, fact_input_count: int) -> Binding:
    view = plan.view
    conditions = filter(None, [view.filter, *(join.condition for join in view.joins)])
    expressions = [conjunct for condition in conditions for conjunct in condition.list_conjuncts()]
    expressions += [output.expression for output in view.outputs if not output.expression.is_column]
    types = {
        InputColumn(index, column.name): get_carried_type(column.type)
        for index, name in enumerate(view.inputs)
        for column in plan.get_columns(name)
    }
    sandbox = get_empty_sandbox()
    analysis = _Analysis(types, sandbox)
    try:
        for expression in expressions:
            if any(argument.input_index >= fact_input_count for argument in expression.arguments):
                analysis.add_expression(expression)
    except (_UnknownOperatorError, ConfigError, RecursionError):
        return Binding(fact_input_count)
    return Binding(fact_input_count, tuple(analysis.terms), " AND ".join(analysis.conditions) or "true")


def _find_limit(sql_type: str) -> float | None:
    """Return the magnitude below which every value fits `sql_type`, or None if that is not numeric."""
    match = re.fullmatch(r"DECIMAL\((\d+),(\d+)\)", sql_type)
    return 10.0 ** (int(match[1]) - int(match[2])) if match else _LIMITS.get(sql_type)


class _Analysis:
    """Methods named `_bound_*` return SQL for a bound on a value's magnitude, over the terms' magnitudes."""

    def __init__(self, types: dict[InputColumn, str], sandbox: Sandbox) -> None:
        self.terms: list[Expression] = []
        self.conditions: dict[str, None] = {}
        self._columns = list(types)
        self._source = build_empty_query([Column(f"a{i}", name) for i, name in enumerate(types.values())])
        self._sandbox = sandbox

    def add_expression(self, expression: Expression) -> None:
        sql = expression.format_sql(lambda column: f"a{self._columns.index(column)}")
        self._bound_node(self._sandbox.parse_query(f"SELECT {sql}")["select_list"][0])

    def _bound_node(self, node: Node) -> str:
        sql_type = self._find_type(node)
        if len({column.input_index for column in self._list_columns(node)}) <= 1:
            return self._bound_term(node, sql_type)
        operands = [child for child in iterate_children(node) if child.get("class", "TYPE") != "TYPE"]
        name = str(node.get("function_name", node["type"])).lower()
        if name == "operator_cast" and not node["try_cast"]:
            return self._bound_cast(node["child"], sql_type)
        if node["class"] == "CASE":
            self._bound_casts([check["when_expr"] for check in node["case_checks"]], "BOOLEAN")
            results = [*(check["then_expr"] for check in node["case_checks"]), node["else_expr"]]
            return self._bound_casts(results, sql_type)
        if name in (
            "operator_coalesce",
            "greatest",
            "least",
            "conjunction_and",
            "conjunction_or",
            "operator_not",
        ):
            return self._bound_casts(operands, sql_type)
        if name.startswith("compare_"):
            every_operand = {"class": "OPERATOR", "type": "OPERATOR_COALESCE", "children": operands}
            self._bound_casts(operands, self._find_type(every_operand))
            self._bound_compared_numbers(operands)
        elif name in _TOTAL_OPERATORS or get_function_traits(name).failure == "never":
            for operand in operands:
                self._bound_node(operand)
        elif name != "operator_try":
            return self._bound_duration(name, operands) or self._bound_arithmetic(name, operands, sql_type)
        elif not all(
            get_function_traits(item.get("function_name", "+")).failure in ("never", "caught")
            for item in iterate_nodes(node)
        ):
            raise _UnknownOperatorError
        return _UNBOUNDED

    def _bound_compared_numbers(self, operands: Sequence[Node]) -> None:
        """A comparison of decimals keeps the largest scale, which `coalesce` trades for integer digits."""
        typed = [(node, name) for node in operands if _find_limit(name := self._find_type(node)) is not None]
        for (node, own_type), other_type in itertools.product(
            typed, dict.fromkeys(name for _, name in typed)
        ):
            if (common_type := self._sandbox.find_comparison_type(own_type, other_type)) is None:
                raise _UnknownOperatorError
            self._bound_cast(node, common_type)

    def _bound_duration(self, name: str, operands: Sequence[Node]) -> str | None:
        """Bound the difference of two times, or a part of one, in units of a second or longer."""
        if name in _UNIT_FUNCTIONS and operands[0].get("literal", {}).get("text", "").lower() in _UNITS:
            operands = operands[1:]
        elif name not in ("-", "epoch"):
            return None
        types = list(map(self._find_type, operands))
        if types == ["INTERVAL"] and name != "-":
            return f"({self._bound_node(operands[0])} + 1)"
        if len(types) != 2 or not {*TIME_TYPES}.issuperset(types):
            return None
        return f"({' + '.join(map(self._bound_time, operands))} + 1)"

    def _bound_time(self, node: Node) -> str:
        """Bound the seconds since 1970, and require a finite time that every time type holds."""
        if len({column.input_index for column in self._list_columns(node)}) > 1:
            raise _UnknownOperatorError
        sql = self._sandbox.format_expression(node)
        seconds = f"SELECT CASE WHEN isinf({sql}) THEN {_UNBOUNDED} ELSE epoch({sql}) END"
        bound = self._bound_term(self._sandbox.parse_query(seconds)["select_list"][0], "DOUBLE")
        self.conditions[f"{bound} < {_MAX_EPOCH_SECONDS:e}"] = None
        return bound

    def _bound_arithmetic(self, name: str, operands: Sequence[Node], sql_type: str) -> str:
        if None in map(_find_limit, [sql_type, *map(self._find_type, operands)]):
            raise _UnknownOperatorError
        bounds = [self._require_fit(self._bound_node(operand), sql_type) for operand in operands]
        if name in ("+", "-", "*"):
            return self._require_fit(f"({(' * ' if name == '*' else ' + ').join(bounds)})", sql_type)
        if name == "/" and sql_type in ("FLOAT", "DOUBLE"):
            return _UNBOUNDED
        has_fixed_digits = all(self._sandbox.format_expression(item).isdigit() for item in operands[1:])
        if name in _ROUNDING_FUNCTIONS and has_fixed_digits:
            return self._require_fit(f"({bounds[0]} + 1)", sql_type)
        raise _UnknownOperatorError

    def _bound_casts(self, nodes: Sequence[Node], sql_type: str) -> str:
        return f"greatest({', '.join(self._bound_cast(node, sql_type) for node in nodes)})"

    def _bound_cast(self, node: Node, sql_type: str) -> str:
        source_type = self._find_type(node)
        if sql_type in (source_type, "VARCHAR"):
            return self._bound_node(node)
        if None not in (_find_limit(source_type), _find_limit(sql_type)):
            return self._require_fit(f"({self._bound_node(node)} + 1)", sql_type)
        if len({column.input_index for column in self._list_columns(node)}) > 1:
            raise _UnknownOperatorError
        return self._bound_term(node, sql_type)

    def _bound_term(self, node: Node, sql_type: str) -> str:
        """Bound `node`, which reads one input at most, after its cast to `sql_type`."""
        is_numeric, columns = _find_limit(sql_type) is not None, self._list_columns(node)
        sql = self._sandbox.format_expression(node)
        if node["type"] != "COLUMN_REF" or self._find_type(node) != sql_type:
            sql = (
                f"CAST(CAST({sql} AS {sql_type}) AS DOUBLE)"
                if is_numeric
                else f"hash(CAST({sql} AS {sql_type}))"
            )
        elif not is_numeric:
            return _UNBOUNDED
        if columns:
            sql = Expression(sql, tuple(self._columns)).format_sql(lambda item: f"a{columns.index(item)}")
            term = Expression(sql, columns)
            self.terms += [] if term in self.terms else [term]
            bound = f"a{self.terms.index(term)}"
        else:
            bound = f"'{abs(self._sandbox.fetch_rows(f'SELECT {sql}')[0][0] or 0)}'::DOUBLE"
        return bound if is_numeric else _UNBOUNDED

    def _require_fit(self, bound: str, sql_type: str) -> str:
        if (limit := _find_limit(sql_type) or 0) < math.inf:
            self.conditions[f"{bound} < {limit * _ROUNDING_MARGIN:e}"] = None
        return bound

    def _list_columns(self, node: Node) -> tuple[InputColumn, ...]:
        names = {child["column_names"][0] for child in iterate_nodes(node) if child["type"] == "COLUMN_REF"}
        return tuple(column for index, column in enumerate(self._columns) if f"a{index}" in names)

    def _find_type(self, node: Node) -> str:
        sql = f"SELECT {self._sandbox.format_expression(node)} FROM ({self._source})"
        return self._sandbox.describe_query(sql)[0].type
