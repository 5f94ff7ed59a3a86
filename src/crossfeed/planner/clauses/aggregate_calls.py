"""Lowers aggregate calls to DuckDB's own, in forms whose result does not depend on the rows' order.

So the engine, which evaluates them over parts of the rows, and `verify` compute the same digits.
"""

import re
from collections.abc import Callable, Sequence
from dataclasses import dataclass, replace

from crossfeed.model.errors import ConfigError
from crossfeed.model.types import get_carried_type
from crossfeed.planner.clauses.derived import DerivedCall
from crossfeed.planner.clauses.state import NULL_TYPE, Bound, QueryState
from crossfeed.planner.expressions import infer_type, normalize_call
from crossfeed.planner.restrictions import SUPPORTED_AGGREGATES
from crossfeed.planner.scalar import Scalar, Variable, compose_scalar
from crossfeed.planner.source_types.ascii_case import ASCII_TEXT
from crossfeed.planner.source_types.numerics import NUMERIC
from crossfeed.planner.source_types.terms import format_parameters, list_operands
from crossfeed.planner.syntax import Node, build_refusal

SUMMED_TYPES = {
    "BOOLEAN": "INTEGER",
    NULL_TYPE: "INTEGER",
    "HUGEINT": "DECIMAL(38,0)",
    "UHUGEINT": "DOUBLE",
    "FLOAT": "DOUBLE",
}
EXACT_TYPE_PATTERN = re.compile(r"U?(?:TINYINT|SMALLINT|INTEGER|BIGINT)|DECIMAL\(\d+,(\d+)\)")

_ADDITION = "coalesce({previous} + {partial}, {previous}, {partial})"
_QUANTILES = ("quantile_cont", "quantile_disc", "median", "mad")
_SELECTIONS = ("list", "first", "last", "any_value")
_FRACTION_DIGIT_COUNT = 28
# A double of a magnitude from 2^-60 to 2^67 is (high + low / 2^90) / 2^22 for two integers below 2^90.
_HIGH_SCALE, _LOW_SCALE = f"'{2**22}'::DOUBLE", f"'{2**90}'::DOUBLE"
_IS_ORDINARY = f"($1 = 0 OR abs($1) BETWEEN '{2.0**-60!r}'::DOUBLE AND '{2**67}'::DOUBLE)"


@dataclass(frozen=True)
class CallTemplate:
    """An aggregate or window call, in which `$1` is the first of `operands`.

    Attributes:
        stored_type: The type to which the result is cast, if any.
        continuation: As in `operations.WindowFunction`.
        typed_operand: The operand whose source type the result has.
    """

    sql: str
    operands: Sequence[Bound]
    stored_type: str = ""
    continuation: str = ""
    typed_operand: Bound | None = None

    def build_call(self, suffix: str = "") -> DerivedCall:
        """Return the call followed by the SQL `suffix`."""
        texts = enumerate(re.split(r"\$(\d+)", self.sql + suffix))
        return DerivedCall(tuple(self.operands[int(text) - 1].value if i % 2 else text for i, text in texts))

    def create_variable(self, state: QueryState, suffix: str = "") -> Variable:
        call = compose_scalar("", *self.build_call(suffix).pieces)
        return Variable(self.sql.partition("(")[0], self.stored_type or infer_type(call, state.sandbox))

    def build_result(self, state: QueryState, variable: Variable, suffix: str = "") -> Bound:
        """Return `variable`, which holds the result of the call followed by `suffix`."""
        sql = f"CAST({self.sql}{suffix} AS {self.stored_type})" if self.stored_type else self.sql + suffix
        source_type = self.typed_operand.value.source_type if self.typed_operand else None
        syntax = state.build_syntax(sql, *(item.syntax for item in self.operands))
        return Bound(replace(Scalar.from_variable(variable), source_type=source_type), syntax)


@dataclass(frozen=True)
class AggregateCall:
    """A call with bound operands. Its first argument is NULL where `condition`, its `FILTER`, is not true.

    If a quantile `is_reversed`, its fraction counts from the greatest value.
    """

    name: str
    arguments: Sequence[Bound]
    order: Sequence[tuple[Bound, str]]
    condition: Bound | None
    is_distinct: bool
    is_reversed: bool = False

    @property
    def operands(self) -> list[Bound]:
        return [*self.arguments, *(key for key, _ in self.order), *filter(None, [self.condition])]


def format_direction(order_item: Node) -> str:
    nulls = "NULLS FIRST" if order_item["null_order"] == "NULLS FIRST" else "NULLS LAST"
    return f"{'DESC' if order_item['type'] == 'DESCENDING' else 'ASC'} {nulls}"


def guard_value(state: QueryState, condition: Bound, bound: Bound) -> Bound:
    return state.bind_template(
        "CASE WHEN $1 THEN $2 END", condition, bound, source_type=bound.value.source_type
    )


def bind_call(state: QueryState, node: Node, bind_value: Callable[[Node], Bound]) -> AggregateCall:
    """Bind the operands of the aggregate `node`, which may be a window."""
    is_window = node["class"] == "WINDOW"
    name = SUPPORTED_AGGREGATES[node["function_name"].lower()]
    condition_node = node["filter_expr" if is_window else "filter"]
    orders = node["arg_orders"] if is_window else node["order_bys"]["orders"]
    arguments = list(map(bind_value, list_operands({"arguments": normalize_call(node)["arguments"]})))
    condition = bind_value(condition_node) if condition_node else None
    is_additive = name in ("count", "sum", "avg", "min", "max", "arg_min", "arg_max")
    order = [(bind_value(item["expression"]), format_direction(item)) for item in orders if not is_additive]
    if is_additive and len(arguments) > 1 + name.startswith("arg_"):
        raise build_refusal(f"the aggregate function {name}() with {len(arguments)} arguments")
    if name != "count" and not arguments and not order:
        raise ConfigError(f"the aggregate function {name}() has no argument")
    if name in ("quantile_cont", "quantile_disc", "mode") and len(arguments) == (name != "mode"):
        (value, direction), *_ = order or [(arguments.pop(), "")]  # WITHIN GROUP
        if name != "mode" and direction.startswith("DESC"):
            raise build_refusal(f"{name}() WITHIN GROUP in descending order", "Subtract the fraction from 1.")
        arguments = [value, *arguments]
    if condition:
        condition = state.bind_template("CAST($1 AS BOOLEAN)", condition)
        # A later constant can be a parameter, such as a fraction or a separator, which must stay constant.
        arguments = [
            guard_value(state, condition, item) if is_additive or index == 0 or item.value.variables else item
            for index, item in enumerate(arguments or [state.bind_template("true")])
        ]
        order = [(guard_value(state, condition, key), direction) for key, direction in order]
    # DuckDB reads only the direction of a single sort key, and ignores it for `quantile` and in a window.
    is_reversible = not is_window and node["function_name"].lower() in ("quantile_cont", "quantile_disc")
    is_reversed = is_reversible and [item["type"] for item in orders] == ["DESCENDING"]
    return AggregateCall(name, arguments, order, condition, node["distinct"], is_reversed)


def build_ordered_call(state: QueryState, call: AggregateCall) -> CallTemplate:
    """Return `call` with its arguments as further sort keys, which leaves no ties between distinct rows."""
    state.rewriter.has_order_dependence = True
    name, arguments = call.name, list(call.arguments)
    compares_values = call.is_distinct or name in (*_QUANTILES, "mode", "histogram", "entropy")
    for index, argument in enumerate(arguments):
        source_type = None if argument.value.source_type == ASCII_TEXT else argument.value.source_type
        if source_type == NUMERIC and name not in (*_SELECTIONS, "string_agg", "quantile_disc", "mode"):
            argument = state.bind_template("CAST($1 AS DOUBLE)", argument)
        elif source_type and name == "string_agg" and not call.is_distinct:
            argument = state.bind_value(state.build_syntax("$1 || ''", state.create_reference(argument)))
        elif source_type and (compares_values or name not in _SELECTIONS or argument.value.type != "VARCHAR"):
            raise build_refusal(
                f"{name}({'DISTINCT' * call.is_distinct}) of a PostgreSQL type such as citext or numeric",
                "Cast the argument to text or to a DECIMAL.",
            )
        if compares_values and argument.value.variables:
            argument = state.bind_key(argument, is_ordered=False)
            if argument.value.type in ("FLOAT", "DOUBLE"):
                argument = state.bind_template("CASE WHEN $1 = 0 THEN abs($1) ELSE $1 END", argument)
        arguments[index] = argument
    order = [(state.bind_key(key, is_ordered=True), direction) for key, direction in call.order]
    if call.is_distinct:  # DuckDB sorts the distinct values only by themselves.
        positions = {argument.value: index for index, argument in enumerate(call.arguments)}
        if any(key.value not in positions for key, _ in call.order):
            raise build_refusal(f"{name}(DISTINCT) with ORDER BY on other than its arguments")
        order = [(arguments[positions[key.value]], direction) for key, direction in call.order]
    for argument in arguments:
        order.append((state.bind_key(argument, is_ordered=True), "ASC NULLS LAST"))
        if not compares_values and re.search("FLOAT|DOUBLE|INTERVAL", argument.value.type):
            order.append((state.bind_template("CAST($1 AS VARCHAR)", argument), "ASC NULLS LAST"))
        elif argument.value.source_type:
            order.append((state.bind_template("$1", argument), "ASC NULLS LAST"))
    order = [] if name in _QUANTILES else [item for item in order if item[0].value.variables]
    keys = ", ".join(f"${number} {item}" for number, (_, item) in enumerate(order, len(arguments) + 1))
    keys = "$1 DESC" if call.is_reversed else keys
    operands = [*arguments, *(key for key, _ in order)]
    sql = f"{name}({'DISTINCT ' * call.is_distinct}{format_parameters(len(arguments))}"
    sql += f" ORDER BY {keys})" if keys else ")"
    if call.condition and name not in _QUANTILES:  # Those skip NULL.
        operands.append(call.condition)
        sql += f" FILTER (WHERE ${len(operands)})"
    keeps_type = name in _SELECTIONS or (
        name == "string_agg" and arguments[0].value.source_type == ASCII_TEXT
    )
    return CallTemplate(sql, operands, typed_operand=arguments[0] if keeps_type else None)


def find_quantile(call: AggregateCall, template: CallTemplate) -> tuple[str, str] | None:
    """Return the function and the fraction if `call` is one quantile of a column with a fixed width."""
    if call.name not in ("median", "quantile_cont", "quantile_disc") or call.is_distinct or call.is_reversed:
        return None
    value, *others = (operand.value for operand in template.operands)
    if not value.variables or get_carried_type(value.type) in ("VARCHAR", "BLOB"):
        return None
    fraction = others[0].format_sql(str).strip("()") if others else "0.5"
    return (call.name, fraction) if re.fullmatch(r"0?\.\d{1,9}", fraction) else None


class FrameAggregates:
    """Lowers the aggregates of frames. `add_call` returns the result of a call over the frame."""

    def __init__(self, state: QueryState, add_call: Callable[[CallTemplate], Bound]) -> None:
        self._state = state
        self._add_call = add_call

    def lower_call(self, call: AggregateCall) -> Bound:
        """The result is also right for the padding of a left join, which stands for no rows."""
        state, name, arguments = self._state, call.name, call.arguments
        if name == "count":
            keys = [
                state.bind_key(item, is_ordered=False) if call.is_distinct else item for item in arguments
            ]
            return state.bind_template("coalesce($1, 0)", self._add_count(keys, call.is_distinct))
        if name in ("sum", "avg"):
            return self._lower_sum(call)
        if name.startswith("arg_"):
            return self._add_first_spelling(arguments[0], arguments[-1], name[-3:])
        if name not in ("min", "max"):
            result = self._add_call(build_ordered_call(state, call))
            return state.bind_template("coalesce($1, 0)", result) if name == "regr_count" else result
        [argument] = arguments
        if state.bind_key(argument, is_ordered=True).value.parts != argument.value.parts or (
            argument.value.source_type or "INTERVAL" in argument.value.type
        ):
            return self._add_first_spelling(argument, argument, name)
        continuation = f"{'least' if name == 'min' else 'greatest'}({{previous}}, {{partial}})"
        return self._add_call(CallTemplate(f"{name}($1)", arguments, continuation=continuation))

    def _add_first_spelling(self, value: Bound, key: Bound, name: str) -> Bound:
        self._state.rewriter.has_order_dependence = True
        sql = f"arg_{name}($1, ($2, CAST($1 AS VARCHAR))) FILTER (WHERE $2 IS NOT NULL)"
        operands = [value, self._state.bind_key(key, is_ordered=True)]
        return self._add_call(CallTemplate(sql, operands, typed_operand=value))

    def _add_count(self, arguments: Sequence[Bound], is_distinct: bool = False) -> Bound:
        sql = f"count({'DISTINCT ' * is_distinct}{'$1' if arguments else '*'})"
        return self._add_call(CallTemplate(sql, arguments, continuation="" if is_distinct else _ADDITION))

    def _add_sum(self, template: str, argument: Bound, stored_type: str) -> Bound:
        value = self._state.bind_template(template, argument)
        return self._add_call(CallTemplate("sum($1)", [value], stored_type, _ADDITION))

    def _lower_sum(self, call: AggregateCall) -> Bound:
        state, [argument] = self._state, call.arguments
        is_decimal, is_numeric = (
            argument.value.type.startswith("DECIMAL"),
            argument.value.source_type == NUMERIC,
        )
        if summed_type := SUMMED_TYPES.get(argument.value.type):
            argument = state.bind_template(f"CAST($1 AS {summed_type})", argument)
        if match := EXACT_TYPE_PATTERN.fullmatch(argument.value.type):
            sql, continuation = ("sum(DISTINCT $1)", "") if call.is_distinct else ("sum($1)", _ADDITION)
            total = self._add_call(
                CallTemplate(sql, [argument], f"DECIMAL(38,{match[1] or 0})", continuation)
            )
            if call.name == "sum":
                return total if is_decimal else state.bind_template("CAST($1 AS HUGEINT)", total)
        elif call.is_distinct or not (is_numeric or argument.value.type == "DOUBLE"):
            raise build_refusal(
                f"this form of {call.name}() for the type {argument.value.type}", "Cast it to a DECIMAL."
            )
        else:
            total = self._lower_numeric_sum(argument) if is_numeric else self._lower_double_sum(argument)
        state.rewriter.has_order_dependence = True
        if call.name == "sum":
            return total
        mean = "numeric_divide($1, CAST($2 AS VARCHAR))" if is_numeric else "CAST($1 AS DOUBLE) / $2"
        count = self._add_count([argument], call.is_distinct)
        return state.bind_template(
            f"CASE WHEN $2 > 0 THEN {mean} END", total, count, source_type=total.value.source_type
        )

    def _lower_double_sum(self, argument: Bound) -> Bound:
        """Ordinary magnitudes are added exactly, as integers. The others are listed, and added in order."""
        scaled = f"CASE WHEN {_IS_ORDINARY} THEN $1 * {_HIGH_SCALE} WHEN $1 IS NOT NULL THEN 0 END"
        high, low = (
            self._add_sum(f"CAST({sql} AS DECIMAL(38,0))", argument, "DECIMAL(38,0)")
            for sql in (f"trunc({scaled})", f"({scaled} - trunc({scaled})) * {_LOW_SCALE}")
        )
        infinite = self._add_sum("CASE WHEN NOT isfinite($1) THEN $1 END", argument, "DOUBLE")
        text = self._state.bind_template(
            f"CASE WHEN isfinite($1) AND NOT {_IS_ORDINARY} THEN CAST($1 AS VARCHAR) END", argument
        )
        concatenation = "coalesce({previous} || ',' || {partial}, {previous}, {partial})"
        others = self._add_call(CallTemplate("string_agg($1)", [text], continuation=concatenation))
        return self._state.bind_template(
            "CASE WHEN isnan($3) THEN 'NaN'::DOUBLE WHEN $3 IS NOT NULL THEN $3 "
            f"ELSE (CAST($1 AS DOUBLE) + CAST($2 AS DOUBLE) / {_LOW_SCALE}) / {_HIGH_SCALE} + "
            "CASE WHEN $4 IS NULL THEN 0 "
            "ELSE list_aggregate(list_sort(CAST(string_split($4, ',') AS DOUBLE[])), 'sum') END END",
            *(high, low, infinite, others),
        )

    def _lower_numeric_sum(self, argument: Bound) -> Bound:
        """The integers and the fractions are added as decimals. A value that has more digits is an error."""
        state, count = self._state, _FRACTION_DIGIT_COUNT
        integers = self._add_sum("CAST(split_part($1, '.', 1) AS DECIMAL(38,0))", argument, "DECIMAL(38,0)")
        fraction = (
            rf"CAST(CASE WHEN length(rtrim(split_part($1, '.', 2), '0')) > {count} "
            rf"THEN 'a numeric with over {count} decimal places' "
            rf"ELSE regexp_replace($1, '\d+', '0') END AS DECIMAL(38,{count}))"
        )
        fractions = self._add_sum(fraction, argument, f"DECIMAL(38,{count})")
        scale = state.bind_template("length(split_part($1, '.', 2))", argument)
        scale = self.lower_call(AggregateCall("max", [scale], (), None, False))
        total = state.bind_template(
            "numeric_round(numeric_add(CAST($1 AS VARCHAR), CAST($2 AS VARCHAR)), $3)",
            integers,
            fractions,
            scale,
        )
        return Bound(replace(total.value, source_type=NUMERIC), total.syntax)
