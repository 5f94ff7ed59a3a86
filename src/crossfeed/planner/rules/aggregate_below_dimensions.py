"""Aggregates facts before their join to small tables, so that a change to those costs groups and not facts.

    Σ f(fact) * g(dimension) over facts ⋈ dimensions
        = Σ (Σ f(fact) over a lower group) * g(dimension) over lower groups ⋈ dimensions

A lower group has the facts that agree in every column which the join, a condition or a key of the upper group
reads. So they have the same matches, whatever the kind of join. Only integers and decimals are multiplied, in
38 digits: a rounded product does not distribute. Lower groups keep their rows' errors, which therefore block
the view only if the join keeps them. For the same reason, neither a lower sum nor the product of one side's
factors may overflow: the join can drop it, or multiply it by zero or NULL.
"""

import math
import re
from collections.abc import Mapping, Sequence
from contextlib import suppress
from typing import NamedTuple

from msgspec.structs import replace

from crossfeed.model.operations import Accumulator, Aggregate, Operation
from crossfeed.model.plan import Expression, InputColumn, Join, Output, Plan, Stage, conjoin_expressions
from crossfeed.model.row_errors import OWN_ERROR_BIT_COUNT
from crossfeed.model.schema import Column
from crossfeed.model.types import get_carried_type
from crossfeed.planner.clauses.state import transform_expression
from crossfeed.planner.dimensions import estimate_row_count, is_key, rearrange_inputs
from crossfeed.planner.emit import make_unique_name
from crossfeed.planner.sandbox import Sandbox, get_empty_sandbox
from crossfeed.planner.stability import ExpressionAnalyzer, list_operands
from crossfeed.planner.syntax import Node, build_column_reference

# Fewer facts are joined again within about 0.1 s.
MIN_FACT_ROW_COUNT = 1_000_000
# The lower groups are up to this many times the upper ones, and each that a step changes is written.
MAX_COMBINATION_COUNT = 10_000
# Nearly every fact has its own value of such a type, and would have its own lower group.
_MEASURE_TYPES = ("TIMESTAMP", "DECIMAL")
_EXACT_TYPE_PATTERN = re.compile(r"U?(?:TINYINT|SMALLINT|INTEGER|BIGINT)|DECIMAL\((\d+),(\d+)\)")
_INTEGER_WIDTHS = {"TINYINT": 3, "SMALLINT": 5, "INTEGER": 10, "BIGINT": 19, "UBIGINT": 20}
_MAX_WIDTH = 38
# A lower group has fewer than 10 ** 10 facts. A wider argument has an `exact_sum`, which cannot overflow.
_MAX_SUMMED_WIDTH = _MAX_WIDTH - 10


class _NotDistributiveError(Exception):
    pass


class _Factor(NamedTuple):
    """`width` is the number of its digits, of which `scale` are decimal places."""

    expression: Expression
    type: str
    width: int
    scale: int


def aggregate_below_dimensions(plan: Plan, row_counts: Mapping[str, int]) -> Plan:
    for stage in plan.join_stages:
        readers = [item for item in plan.stages if stage.name in item.inputs]
        match readers:
            case [Aggregate(inputs=[_], defers_errors=False) as aggregate] if stage.is_streamed:
                if dimensions := _choose_dimensions(plan, stage, aggregate, row_counts):
                    with suppress(_NotDistributiveError):
                        sandbox = get_empty_sandbox()
                        plan = _AggregateSplitter(plan, stage, aggregate, dimensions, sandbox).build_plan()
    return plan


def _choose_dimensions(
    plan: Plan, stage: Stage, aggregate: Aggregate, row_counts: Mapping[str, int]
) -> set[int]:
    """Return the inputs to join after the lower aggregate. No other input's join reads them."""
    keys = [item.expression for item in stage.outputs if item.column.name in aggregate.partition_by]
    grouped = {argument for key in keys for argument in key.arguments if key.is_column}
    conjuncts = stage.filter.list_conjuncts() if stage.filter else ()
    filtered = [{argument.input_index for argument in item.arguments} for item in conjuncts]
    if estimate_row_count(plan, stage.name, row_counts) < MIN_FACT_ROW_COUNT:
        return set()
    dimensions: dict[int, int] = {}
    fact_inputs = {0}
    for right, join in reversed(list(enumerate(stage.joins, start=1))):
        name, read = (
            stage.inputs[right],
            {*join.list_left_columns(), *(join.condition.arguments if join.condition else ())},
        )
        row_count = max(estimate_row_count(plan, name, row_counts), 1)
        # A selective join may let the facts' mirror hold only their matches, which saves more.
        is_selective = {right} in filtered or (join.kind == "inner" and _has_conditions(plan, name))
        if (
            right in fact_inputs
            or is_selective
            or join.pruning_columns
            or not plan.is_replicated(name)
            or row_count * math.prod(dimensions.values()) > MAX_COMBINATION_COUNT
            or is_key(plan, stage.inputs[0], [item.name for item in grouped | read if item.input_index == 0])
        ):
            fact_inputs |= {item.input_index for item in read}
        else:
            dimensions[right], grouped = row_count, grouped | read
    return set(dimensions)


def _has_conditions(plan: Plan, name: str) -> bool:
    stage = next((item for item in plan.join_stages if item.name == name), None)
    return stage is not None and (stage.has_conditions or any(_has_conditions(plan, n) for n in stage.inputs))


def _combine_expressions(template: str, operands: Sequence[Expression]) -> Expression:
    arguments = tuple(dict.fromkeys(argument for item in operands for argument in item.arguments))
    texts = (item.format_sql(lambda column: f"a{arguments.index(column)}") for item in operands)
    return Expression(template.format(*texts), arguments)


def _is_too_wide_to_sum(sql_type: str) -> bool:
    match = _EXACT_TYPE_PATTERN.fullmatch(sql_type)
    return bool(match and int(match[1] or 0) > _MAX_SUMMED_WIDTH)


def _create_factor(expression: Expression, sql_type: str) -> _Factor:
    if not (match := _EXACT_TYPE_PATTERN.fullmatch(sql_type)):
        raise _NotDistributiveError
    width = match[1] or _INTEGER_WIDTHS.get(sql_type) or _INTEGER_WIDTHS[sql_type.removeprefix("U")]
    return _Factor(expression, sql_type, int(width), int(match[2] or 0))


def _multiply_factors(factors: Sequence[_Factor]) -> _Factor:
    """Raises `_NotDistributiveError` if the product could overflow."""
    if len(factors) == 1:
        return factors[0]
    width, scale = sum(item.width for item in factors), sum(item.scale for item in factors)
    if width > _MAX_WIDTH:
        raise _NotDistributiveError
    template = " * ".join(f"CAST({{}} AS DECIMAL(38,{item.scale}))" for item in factors)
    product = _combine_expressions(f"({template})", [item.expression for item in factors])
    return _Factor(product, f"DECIMAL(38,{scale})", width, scale)


class _AggregateSplitter:
    """Replaces `stage` by a lower stage, the lower aggregate, and a stage that joins that to `dimensions`."""

    def __init__(
        self, plan: Plan, stage: Stage, aggregate: Aggregate, dimensions: set[int], sandbox: Sandbox
    ) -> None:
        self._plan, self._stage, self._aggregate = plan, stage, aggregate
        self._sandbox = sandbox
        self._dimensions = sorted(dimensions)
        self._analyzer = ExpressionAnalyzer(plan, stage, sandbox)
        self._lower_outputs: dict[Expression, Column] = {}
        self._lower_keys: dict[Column, None] = {}
        self._lower_accumulators = {Accumulator("count"): Column("count", "BIGINT")}

    def build_plan(self) -> Plan:
        stage, aggregate, key_count = self._stage, self._aggregate, len(self._aggregate.partition_by)
        outputs = {output.column.name: output for output in stage.outputs}
        upper_outputs = [self._convert_key(outputs[name]) for name in aggregate.partition_by]
        accumulators = []
        for item, column in zip(aggregate.accumulators, aggregate.columns[key_count:], strict=True):
            argument = outputs[item.arguments[0]] if item.arguments else None
            upper_outputs.append(Output(column, self._convert_argument(item, argument, column)))
            function = "sum" if item.function == "count" else item.function
            accumulators.append(Accumulator(function, 0, (column.name,)))
        conjuncts = stage.filter.list_conjuncts() if stage.filter else ()
        used_names = [item.name for item in (*self._plan.mirrors, *self._plan.stages)]
        lower_name, groups_name = (
            make_unique_name(f"{stage.name}_{n}", used_names) for n in ("facts", "groups")
        )
        upper = replace(
            stage,
            inputs=(groups_name, *(stage.inputs[index] for index in self._dimensions)),
            joins=tuple(self._convert_join(stage.joins[index - 1]) for index in self._dimensions),
            filter=conjoin_expressions([self._convert_expression(c) for c in conjuncts if self._is_upper(c)]),
            outputs=tuple(upper_outputs),
            key_inputs=(0, *(i for i, index in enumerate(self._dimensions, 1) if index in stage.key_inputs)),
        )
        lower = replace(
            stage,
            name=lower_name,
            filter=conjoin_expressions([item for item in conjuncts if not self._is_upper(item)]),
            outputs=tuple(Output(column, item) for item, column in self._lower_outputs.items()),
            key_inputs=tuple(index for index in stage.key_inputs if index not in self._dimensions),
        )
        lower = rearrange_inputs(
            lower, [i for i in range(len(stage.inputs)) if i not in self._dimensions], {}
        )
        groups = Aggregate(
            name=groups_name,
            inputs=(lower_name,),
            columns=(*self._lower_keys, *self._lower_accumulators.values()),
            partition_by=tuple(column.name for column in self._lower_keys),
            accumulators=tuple(self._lower_accumulators),
            keeps_errors=True,
        )
        if max(len(groups.columns), len(lower.outputs)) > OWN_ERROR_BIT_COUNT:
            raise _NotDistributiveError
        replacements: dict[str, list[Stage | Operation]] = {
            stage.name: [lower, groups, upper],
            aggregate.name: [replace(aggregate, accumulators=tuple(accumulators))],
        }
        stages = (new for old in self._plan.stages for new in replacements.get(old.name, [old]))
        return replace(self._plan, stages=tuple(stages))

    def _is_upper(self, expression: Expression) -> bool:
        return any(argument.input_index in self._dimensions for argument in expression.arguments)

    def _store_output(self, expression: Expression, column: Column) -> Column:
        name = make_unique_name(f"fact_{column.name}", [item.name for item in self._lower_outputs.values()])
        return self._lower_outputs.setdefault(expression, replace(column, name=name))

    def _add_key(self, expression: Expression, column: Column) -> InputColumn:
        if column.type in ("FLOAT", "DOUBLE"):  # A group would not tell -0.0 from 0.0.
            raise _NotDistributiveError
        self._lower_keys[stored := self._store_output(expression, column)] = None
        return InputColumn(0, stored.name)

    def _add_accumulator(
        self, accumulator: Accumulator, argument: Output | None, sql_type: str
    ) -> Expression:
        names = (self._store_output(argument.expression, argument.column).name,) if argument else ()
        column = Column(f"{accumulator.function}_{len(self._lower_accumulators)}", sql_type)
        column = self._lower_accumulators.setdefault(replace(accumulator, arguments=names), column)
        return Expression("a0", (InputColumn(0, column.name),))

    def _convert_column(self, column: InputColumn) -> InputColumn:
        """Return the upper stage's name of `column`. A fact's column becomes a key of the lower groups."""
        if column.input_index in self._dimensions:
            return InputColumn(1 + self._dimensions.index(column.input_index), column.name)
        if column not in self._analyzer.columns:  # A row id.
            raise _NotDistributiveError
        return self._add_key(Expression("a0", (column,)), self._analyzer.columns[column])

    def _convert_join(self, join: Join) -> Join:
        conjuncts = join.condition.list_conjuncts() if join.condition else ()
        converted = replace(join, condition=None).map_columns(self._convert_column)
        return replace(
            converted, condition=conjoin_expressions(list(map(self._convert_expression, conjuncts)))
        )

    def _convert_expression(self, expression: Expression) -> Expression:
        """Its largest parts that read only facts become keys: a day, and not its timestamp."""
        arguments: dict[InputColumn, int] = {}

        def replace_part(node: Node) -> Node | None:
            if node.get("class", "TYPE") == "TYPE":
                return node
            part = self._analyzer.extract_expression(node, expression)
            if not part.arguments:
                return node
            if self._is_upper(part):
                if not part.is_column:
                    return None
                column = self._convert_column(part.arguments[0])
            elif get_carried_type(sql_type := self._analyzer.find_type(node, expression)) != sql_type:
                return None
            elif (
                sql_type.startswith(_MEASURE_TYPES) and self._lower_outputs.get(part) not in self._lower_keys
            ):
                raise _NotDistributiveError
            else:
                column = self._add_key(part, Column("key", sql_type))
            return build_column_reference(f"a{arguments.setdefault(column, len(arguments))}")

        node = transform_expression(self._analyzer.parse_expression(expression), replace_part)
        return Expression(self._sandbox.format_expression(node), tuple(arguments))

    def _convert_key(self, key: Output) -> Output:
        if self._is_upper(key.expression):
            return Output(key.column, self._convert_expression(key.expression))
        return Output(key.column, Expression("a0", (self._add_key(key.expression, key.column),)))

    def _convert_argument(
        self, accumulator: Accumulator, argument: Output | None, result: Column
    ) -> Expression:
        """Return what a joined lower group adds to `accumulator`, whose column is `result`."""
        if argument is None or not self._is_upper(argument.expression):
            if argument and accumulator.function == "sum" and _is_too_wide_to_sum(argument.column.type):
                digits = self._add_accumulator(Accumulator("exact_sum"), argument, "VARCHAR")
                return _combine_expressions(f"CAST({{}} AS {result.type})", [digits])
            return self._add_accumulator(accumulator, argument, result.type)
        if accumulator.function == "exact_sum":
            raise _NotDistributiveError
        expression = argument.expression
        if accumulator.function == "count" and self._reads_only_dimensions(expression):
            count = self._add_accumulator(accumulator, None, "BIGINT")
            operands = [expression.map_arguments(self._convert_column), count]
            return _combine_expressions("CASE WHEN ({}) IS NOT NULL THEN {} END", operands)
        factors = self._list_factors(self._analyzer.parse_expression(expression), expression)
        upper = _multiply_factors([item for item in factors if self._is_upper(item.expression)])
        multiplier = upper.expression.map_arguments(self._convert_column)
        fact_factors = [item for item in factors if not self._is_upper(item.expression)]
        lower = _multiply_factors(fact_factors) if fact_factors else None
        fact = lower and Output(Column("factor", lower.type), lower.expression)
        if accumulator.function == "count":
            count = self._add_accumulator(accumulator, fact, "BIGINT")
            return _combine_expressions("CASE WHEN ({}) IS NOT NULL THEN {} END", [multiplier, count])
        scale = lower.scale if lower else 0
        if result.type != f"DECIMAL(38,{scale + upper.scale})":
            raise _NotDistributiveError
        if lower is None:
            total = self._add_accumulator(Accumulator("count"), None, "BIGINT")
        elif lower.width <= _MAX_SUMMED_WIDTH:
            total = self._add_accumulator(accumulator, fact, f"DECIMAL(38,{scale})")
        else:
            digits = self._add_accumulator(Accumulator("exact_sum"), fact, "VARCHAR")
            # The second test makes an error in the facts count for any multiplier.
            template = "CASE WHEN ({0}) <> 0 THEN {1} WHEN {1} IS NOT NULL THEN '0' END"
            total = _combine_expressions(template, [multiplier, digits])
        template = f"(CAST({{}} AS DECIMAL(38,{scale})) * CAST({{}} AS DECIMAL(38,{upper.scale})))"
        return _combine_expressions(template, [total, multiplier])

    def _reads_only_dimensions(self, expression: Expression) -> bool:
        return all(argument.input_index in self._dimensions for argument in expression.arguments)

    def _list_factors(self, node: Node, expression: Expression) -> list[_Factor]:
        """Return parts of `node` whose product it is, each of one side."""
        part = self._analyzer.extract_expression(node, expression)
        whole = _create_factor(part, self._analyzer.find_type(node, expression))
        if not self._is_upper(part) or self._reads_only_dimensions(part):
            return [whole]
        if node["class"] == "FUNCTION" and node["function_name"] == "*":
            return [factor for item in list_operands(node) for factor in self._list_factors(item, expression)]
        raise _NotDistributiveError
