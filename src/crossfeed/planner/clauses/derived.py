"""Builds the derived relations of a logical tree.

Each is planned apart from the block that reads it. So a column that passes through one keeps its variable.
"""

import functools
import re
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass, replace
from typing import Literal

from crossfeed.model.operations import (
    Accumulator,
    Aggregate,
    AsOfMatch,
    ConstantRows,
    FunctionCall,
    GroupSummary,
    Reach,
    Threshold,
    TopRows,
    UnionAll,
    Unnest,
    Window,
    WindowFunction,
)
from crossfeed.model.plan import MatchLimit
from crossfeed.model.row_errors import OWN_ERROR_BIT_COUNT
from crossfeed.model.types import get_carried_type
from crossfeed.planner.clock_calls import reads_clock
from crossfeed.planner.emit import make_unique_name
from crossfeed.planner.logical import (
    Applied,
    AsOfRequest,
    Block,
    Derived,
    LeftJoin,
    LogicalView,
    Predicate,
    Projection,
    UniqueProjection,
)
from crossfeed.planner.pipeline import DIMENSION_ROW_COUNT, REPLICATION_SIZE_RATIO
from crossfeed.planner.scalar import Scalar, Variable, cast_scalar, compose_scalar
from crossfeed.planner.syntax import build_refusal

TRUE = Scalar(("true",), "BOOLEAN")
_UNKNOWN_LIMIT = 0  # The rule `limit_row_numbers` replaces it.
# A group's minimum is first found in this many parts, so that a hot group is shared by as many workers.
_EXTREME_PART_COUNT = 32
MIN_RANKED_VALUE_ROW_COUNT = 1_000_000
# Values of these types repeat in a large group, and equal ones have equal bits.
_REPEATED_TYPE_PATTERN = re.compile(r"BOOLEAN|DATE|U?(TINYINT|SMALLINT|INTEGER)|DECIMAL\(\d+,\d+\)")


@dataclass(frozen=True)
class Call:
    """An `Accumulator` over expressions. A `value` is that of the group's first row in `order`."""

    function: Literal["count", "sum", "exact_sum", "value"]
    arguments: tuple[Scalar, ...] = ()
    is_distinct: bool = False
    order: tuple[tuple[Scalar, str], ...] = ()


@dataclass(frozen=True)
class DerivedCall:
    """A `WindowFunction` or a `FunctionCall` over expressions. Its texts are format strings."""

    pieces: tuple[str | Scalar, ...]
    reach: Reach | None = None
    continuation: str = ""
    quantile: tuple[str, str] | None = None

    @property
    def arguments(self) -> tuple[Scalar, ...]:
        """A constant stays in the SQL, because some functions require one."""
        return tuple(dict.fromkeys(p for p in self.pieces if isinstance(p, Scalar) and not _is_constant(p)))

    def format_sql(self) -> str:
        def format_operand(operand: Scalar) -> str:
            if not _is_constant(operand):
                return f"{{{self.arguments.index(operand)}}}"
            return operand.format_sql(str).replace("{", "{{").replace("}", "}}")

        return "".join(piece if isinstance(piece, str) else format_operand(piece) for piece in self.pieces)


def create_variable(value: Scalar, default_name: str) -> Variable:
    return replace(value.variable) if value.variable else Variable(default_name, value.type, value.is_varchar)


def build_aggregate(
    block: Block,
    keys: Mapping[Variable, Scalar],
    calls: Mapping[Call, Variable],
    is_global: bool = False,
    is_correlated: bool = False,
    summaries: Mapping[DerivedCall, Variable] | None = None,
) -> Applied:
    """Return the groups of `block`. Without `keys` there is one, which may be empty if it `is_global`.

    `summaries` are the aggregates that need all rows of a changed group.
    If it `is_correlated`, it has groups that the SQL never computes, whose errors must not block the view.
    """
    keys = keys or {Variable("all", "BOOLEAN"): TRUE}
    summaries = summaries or {}
    is_projected = all(call.function == "value" for call in calls)  # Most changes alter only the row count.
    calls = {Call("count"): Variable("count", "BIGINT"), **calls}
    values = dict(keys)
    defers_errors = is_correlated and len(keys) + len(calls) + len(summaries) <= OWN_ERROR_BIT_COUNT
    scalars = [item for call in calls for item in (*call.arguments, *dict(call.order))]
    scalars += [item for summary in summaries for item in summary.arguments]
    arguments = {scalar: _store_value(values, scalar) for scalar in scalars}
    ranks_values = not (is_correlated or summaries) and _has_only_repeated_extremes(block, calls)
    if not ranks_values:
        values |= _pass_variables(block.scans[0].indicator for call in calls if call.function == "value")
    rows = _build_projection(block, values)
    key_names = tuple(map(rows.get_name, keys))
    if is_projected and len(calls) <= 2 and not summaries:  # Only a group's first row in one order matters.
        sort_names = tuple(
            (rows.get_name(arguments[key]), item) for call in calls for key, item in call.order
        )
        rows = _limit_matches(rows, keys.values(), MatchLimit(sort_names, 1))

    def group_rows(inputs: Sequence[Derived], variables: Iterable[Variable], operation: Aggregate) -> Applied:
        named = _name_variables(variables, {name: rows.variables[name] for name in operation.partition_by})
        row_count = (
            rows.estimated_row_count if any(values[v].variables for v in values if v in named.values()) else 1
        )
        return Applied(
            named, [*named.values()][len(operation.partition_by)], row_count, operation, tuple(inputs)
        )

    @functools.cache
    def count_values(*variables: Variable) -> Applied:
        operation = Aggregate(
            partition_by=tuple(dict.fromkeys([*key_names, *map(rows.get_name, variables)])),
            accumulators=(Accumulator("count"),),
            reports_errors=not defers_errors,
        )
        return group_rows([rows], [Variable("count", "BIGINT")], operation)

    inputs: dict[object, Derived] = {None: rows}
    accumulators = []
    for call in calls:
        input_key: object = None
        variables = [arguments[scalar] for scalar in call.arguments]
        if call.function == "value":
            order = [(Scalar.from_variable(arguments[key]), direction) for key, direction in call.order]
            ranked = count_values(*variables) if ranks_values else rows
            inputs[input_key := call] = _build_first_rows(
                ranked, list(keys), order, variables, not defers_errors
            )
        elif call.is_distinct:
            inputs[input_key := call.arguments] = count_values(*variables)
        argument_names = tuple(map(inputs[input_key].get_name, variables))
        accumulators.append(Accumulator(call.function, list(inputs).index(input_key), argument_names))
    for summary_call, result in summaries.items():
        input_key = GroupSummary, summary_call.quantile and summary_call.arguments
        if input_key not in inputs:
            shared = {
                c: v for c, v in summaries.items() if (GroupSummary, c.quantile and c.arguments) == input_key
            }
            inputs[input_key] = _build_summary(rows, list(keys), shared, arguments)
        accumulators.append(
            Accumulator("value", list(inputs).index(input_key), (inputs[input_key].get_name(result),))
        )
    operation = Aggregate(
        partition_by=key_names,
        accumulators=tuple(accumulators),
        is_global=is_global,
        defers_errors=defers_errors,
    )
    return replace(
        group_rows(list(inputs.values()), [*calls.values(), *summaries.values()], operation),
        is_projected=is_projected or defers_errors,
    )


def build_top_rows(
    block: Block,
    keys: Sequence[Scalar],
    order: Sequence[tuple[Scalar, str]],
    passed: Sequence[Variable],
    limit: int = _UNKNOWN_LIMIT,
    has_tie_breaker: bool = False,
    reports_errors: bool = True,
) -> Applied:
    """Return the first rows of each group, with the variables `passed`. Its `indicator` is their number."""
    values, partition_by, sort_keys = _store_keys(keys, order)
    optional = frozenset(passed).difference(values)
    rows = _build_projection(block, values | _pass_variables(passed), partition_by, optional)
    sort_names = tuple((rows.get_name(variable), direction) for variable, direction in sort_keys)
    rows = _limit_matches(rows, keys, MatchLimit(sort_names, limit))
    operation = TopRows(
        partition_by=rows.partition_by,
        order=sort_names,
        limit=limit,
        has_tie_breaker=has_tie_breaker,
        reports_errors=reports_errors,
    )
    number = Variable("row_number", "BIGINT")
    variables = _name_variables([number], rows.variables)
    return Applied(variables, number, rows.estimated_row_count, operation, (rows,), optional=optional)


def build_window(
    block: Block,
    keys: Sequence[Scalar],
    order: Sequence[tuple[Scalar, str]],
    calls: Mapping[DerivedCall, Variable],
    has_tie_breaker: bool = False,
    reports_errors: bool = True,
) -> Applied:
    """Return the rows of `block`, with the results of `calls` over their partitions."""
    values, partition_by, sort_keys = _store_keys(keys, order)
    arguments = {scalar: _store_value(values, scalar) for call in calls for scalar in call.arguments}
    rows = _extend_rows(block, values, partition_by)
    functions = (
        WindowFunction(
            call.format_sql(),
            tuple(rows.get_name(arguments[scalar]) for scalar in call.arguments),
            call.reach or Reach(None, None),
            call.continuation,
        )
        for call in calls
    )
    operation = Window(
        partition_by=rows.partition_by,
        order=tuple((rows.get_name(variable), direction) for variable, direction in sort_keys),
        functions=tuple(functions),
        has_tie_breaker=has_tie_breaker,
        reports_errors=reports_errors,
    )
    variables = _name_variables(calls.values(), rows.variables)
    return Applied(
        variables, rows.indicator, rows.estimated_row_count, operation, (rows,), optional=rows.optional
    )


def build_as_of_match(left: Block, match: AsOfRequest, kind: type[AsOfMatch] = AsOfMatch) -> Applied:
    """Return the rows of `left`, with the variables `match.results`."""
    pairs, time_count = [*(match.pairs or [(TRUE, TRUE)]), *match.times], len(match.times)
    left_values: dict[Variable, Scalar] = {}
    right_values: dict[Variable, Scalar] = {}
    left_columns = [_store_value(left_values, value) for value, _ in pairs]
    right_columns = [_store_value(right_values, value) for _, value in pairs]
    for value in match.checked_values:
        _store_value(right_values, value)
    left_count, right_count = map(_estimate_row_count, (left, match.right))
    is_replicated = right_count <= DIMENSION_ROW_COUNT and right_count * REPLICATION_SIZE_RATIO <= left_count
    is_replicated |= kind is Threshold
    key_count = 0 if is_replicated else len(pairs) - time_count
    left_rows = _extend_rows(left, left_values, left_columns[:key_count])
    right_rows = _build_projection(match.right, right_values, right_columns[:key_count])
    operation = kind(
        partition_by=left_rows.partition_by,
        left_columns=tuple(map(left_rows.get_name, left_columns)),
        right_columns=tuple(map(right_rows.get_name, right_columns)),
        time_count=time_count,
        is_strict=match.is_strict,
        is_forward=match.is_forward,
    )
    inputs = (left_rows, replace(right_rows, is_replicated=is_replicated))
    variables = _name_variables(match.results, left_rows.variables)
    optional = left_rows.optional.difference(right_values)
    return Applied(variables, left_rows.indicator, left_count, operation, inputs, optional=optional)


def build_threshold(
    left: Block, value: Scalar, operator: str, right: Block, threshold: Scalar, result: Variable
) -> Applied:
    """Return the rows of `left` with the `result` of `value operator threshold`. `right` has one row."""
    is_strict, is_forward = "=" not in operator, "<" in operator
    match = AsOfRequest(right, (), ((value, threshold),), (result,), is_strict, is_forward)
    return build_as_of_match(left, match, Threshold)


def build_single_row(block: Block, key: Variable, values: Mapping[Variable, Scalar]) -> Projection:
    """Return `values` of the only row of `block`. An update that leaves them unchanged ends there."""
    rows = _build_projection(block, {**_pass_variables([key]), **values}, [key])
    return UniqueProjection(rows.variables, key, 1, rows.source, rows.partition_by, is_projected=True)


def build_constant_rows(sql: str, row_count: int, variables: Sequence[Variable]) -> Applied:
    """`sql` returns the carried types of `variables`, of which the last is never NULL."""
    operation = ConstantRows(sql=sql, row_count=row_count)
    return Applied(_name_variables(variables), variables[-1], row_count, operation, ())


def build_copy(block: Block, values: Sequence[Scalar]) -> tuple[Block, list[Scalar]]:
    """Return the rows of `block` with only new variables, and `values` as those."""
    variables, indicator = (
        [create_variable(value, "value") for value in values],
        Variable("exists", "BOOLEAN"),
    )
    rows = _build_projection(block, dict(zip(variables, values, strict=True)) | {indicator: TRUE})
    copies = [
        replace(Scalar.from_variable(variable), source_type=value.source_type)
        for variable, value in zip(variables, values, strict=True)
    ]
    return Block((replace(rows, indicator=indicator),)), copies


def build_union(branches: Sequence[tuple[Block, Sequence[Scalar]]], variables: Sequence[Variable]) -> Applied:
    """Return the rows of all `branches`, each of which has a value for each of `variables`."""
    indicator = Variable("exists", "BOOLEAN")
    optional = frozenset([*variables, indicator])
    inputs = tuple(
        _build_projection(block, dict(zip(variables, values, strict=True)) | {indicator: TRUE}, (), optional)
        for block, values in branches
    )
    row_count = sum(item.estimated_row_count for item in inputs)
    return Applied(inputs[0].variables, indicator, row_count, UnionAll(), inputs, optional=optional)


def build_unnest(
    block: Block, values: Scalar, element: Variable, keeps_empty: bool, computed: Mapping[Variable, Scalar]
) -> Applied:
    """Return a row of `block` for each `element` of the list `values`. Its `indicator` is their number.

    The variables `computed` are evaluated once for each list, so that no element stores their arguments.
    """
    if values.type != (list_type := f"{get_carried_type(element.type)}[]"):
        values = cast_scalar(values, list_type)
    if keeps_empty:
        values = compose_scalar(
            list_type, "CASE WHEN len(", values, ") > 0 THEN ", values, " ELSE [NULL] END"
        )
    passed, number = {**_pass_variables(block.list_variables()), **computed}, Variable("number", "BIGINT")
    rows = _build_projection(block, passed | {Variable("list", list_type): values}, (), passed)
    variables = _name_variables([*passed, element, number])
    return Applied(variables, number, rows.estimated_row_count, Unnest(), (rows,), optional=rows.optional)


def build_left_join(left: Block, right: Block, pairs: Sequence[tuple[Scalar, Scalar]]) -> Block:
    """Return the join on `pairs` of a left and a right key. Without any, `right` is one group."""
    left_variables = () if pairs else (left.scans[0].indicator,)
    pairs = pairs or [(TRUE, Scalar.from_variable(right.scans[0].primary_key[0]))]
    return left.add_steps(LeftJoin(right, build_equalities(pairs, right), left_variables))


def build_equalities(pairs: Sequence[tuple[Scalar, Scalar]], right: Block) -> tuple[Predicate, ...]:
    """Return the predicates of a join to `right` on `pairs` of a left and a right key."""
    conditions = (compose_scalar("BOOLEAN", "(", value, " = ", key, ")") for value, key in pairs)
    scope = frozenset(right.scans)
    return tuple(Predicate(item, scope, pair) for item, pair in zip(conditions, pairs, strict=True))


def check_correlation(block: Block, values: Iterable[Scalar]) -> None:
    """Refuse `values`, and conditions of `block`, that read a column from outside `block`."""
    scalars, variables = [*values, *(item.condition for item in block.list_predicates())], block.variables
    if not all(variables.issuperset(scalar.variables) for scalar in scalars):
        raise build_refusal(
            "this reference from a subquery to an enclosing query",
            "Refer only to the query directly around the subquery, and only in the subquery's WHERE.",
        )


def _is_constant(value: Scalar) -> bool:
    return not (value.variables or reads_clock(value))


def _has_only_repeated_extremes(block: Block, calls: Iterable[Call]) -> bool:
    """Return whether `min` and `max` should rank each group's distinct values, so that no row is stored."""
    return _estimate_row_count(block) >= MIN_RANKED_VALUE_ROW_COUNT and all(
        call.arguments == tuple(dict(call.order)) and _REPEATED_TYPE_PATTERN.fullmatch(call.arguments[0].type)
        for call in calls
        if call.function == "value"
    )


def _build_first_rows(
    rows: Projection | Applied,
    keys: Sequence[Variable],
    order: Sequence[tuple[Scalar, str]],
    passed: Sequence[Variable],
    reports_errors: bool,
) -> Applied:
    key_values = list(map(Scalar.from_variable, keys))
    row, value = map(
        Scalar.from_variable, [rows.indicator if isinstance(rows, Projection) else passed[0], *passed]
    )
    part = compose_scalar("UBIGINT", "(hash(", row, ", ", value, f") % {_EXTREME_PART_COUNT})")
    candidates = build_top_rows(
        Block((rows,)), [*key_values, part], order, passed, 1, reports_errors=reports_errors
    )
    return build_top_rows(Block((candidates,)), key_values, order, passed, 1, reports_errors=reports_errors)


def _build_summary(
    rows: Projection,
    keys: Sequence[Variable],
    calls: Mapping[DerivedCall, Variable],
    arguments: Mapping[Scalar, Variable],
) -> Applied:
    stored = [*keys, *(arguments[scalar] for call in calls for scalar in call.arguments)]
    source = dict(rows.source.outputs)
    assert isinstance(rows.source.root, Block)
    grouped = _build_projection(rows.source.root, {v: source[rows.get_name(v)] for v in stored}, keys)
    operation = GroupSummary(
        partition_by=grouped.partition_by,
        calls=tuple(
            FunctionCall(
                call.format_sql(), tuple(grouped.get_name(arguments[item]) for item in call.arguments)
            )
            for call in calls
        ),
        quantiles=tuple(call.quantile for call in calls if call.quantile),
    )
    variables = _name_variables(
        calls.values(), {name: grouped.variables[name] for name in grouped.partition_by}
    )
    return Applied(variables, keys[0], rows.estimated_row_count, operation, (grouped,))


def _extend_rows(
    block: Block, values: Mapping[Variable, Scalar], partition_by: Sequence[Variable]
) -> Projection:
    """Return the rows of `block` with `values`, and with those of its own variables that the reader uses."""
    passed = _pass_variables(block.list_variables())
    return _build_projection(block, {**values, **passed}, partition_by, passed.keys() - values.keys())


def _estimate_row_count(block: Block) -> int:
    return max(scan.estimated_row_count for scan in block.list_all_scans())


def _limit_matches(rows: Projection, keys: Iterable[Scalar], limit: MatchLimit) -> Projection:
    """Give `rows` the `limit` if they join one table to a domain that determines their group `keys`."""
    block, variables = rows.source.root, {variable for key in keys for variable in key.variables}
    assert isinstance(block, Block)
    match block.scans:
        case [table, Derived(is_repeating_domain=True) as domain] if len(block.list_all_scans()) == 2:
            if variables.issubset(domain.variables.values()):
                block = Block((table, replace(domain, is_driver=True)), block.steps)
                return replace(rows, source=replace(rows.source, root=block), match_limit=limit)
    return rows


def _build_projection(
    block: Block,
    values: Mapping[Variable, Scalar],
    partition_by: Sequence[Variable] = (),
    optional: Iterable[Variable] = (),
) -> Projection:
    check_correlation(block, values.values())
    variables = _name_variables(values)
    names = {variable: name for name, variable in variables.items()}
    return Projection(
        variables,
        block.scans[0].indicator,
        _estimate_row_count(block),
        LogicalView(block, tuple((names[variable], value) for variable, value in values.items())),
        tuple(names[variable] for variable in partition_by),
        optional=frozenset(optional),
    )


def _store_keys(
    keys: Sequence[Scalar], order: Sequence[tuple[Scalar, str]]
) -> tuple[dict[Variable, Scalar], list[Variable], list[tuple[Variable, str]]]:
    """Return the values to store, and the variables of `keys` and of `order` among them."""
    values: dict[Variable, Scalar] = {}
    partition_by = list(dict.fromkeys(_store_value(values, key) for key in keys or [TRUE]))
    return values, partition_by, [(_store_value(values, key), direction) for key, direction in order]


def _store_value(values: dict[Variable, Scalar], value: Scalar) -> Variable:
    """Return the variable that has `value` in `values`, and add one if there is none."""
    known = (variable for variable, other in values.items() if other == value)
    variable = next(known, value.variable or Variable("value", value.type, value.is_varchar))
    values[variable] = value
    return variable


def _pass_variables(variables: Iterable[Variable]) -> dict[Variable, Scalar]:
    return {variable: Scalar.from_variable(variable) for variable in variables}


def _name_variables(
    variables: Iterable[Variable], earlier: Mapping[str, Variable] | None = None
) -> dict[str, Variable]:
    named = dict(earlier or {})
    for variable in variables:
        named[make_unique_name(variable.name, named)] = variable
    return named
