"""Makes the expressions that call the clock read it from the clock's table.

A clock value is a relation of one row, which is left-joined on a constant key. In the view's last stage it is
a late-bound dimension. A threshold test becomes a `Threshold` over the one table that has its value, and
otherwise over the joined rows. `clock_expressions` defines both terms.
"""

from collections.abc import Callable, Mapping
from dataclasses import replace
from functools import partial

from crossfeed.model.clock import CLOCK_KEY_COLUMN, CLOCK_TIME_COLUMN
from crossfeed.model.schema import TableDescription
from crossfeed.planner.clauses.derived import TRUE, build_equalities, build_single_row, build_threshold
from crossfeed.planner.clock_calls import reads_clock
from crossfeed.planner.clock_expressions import ClockExpression, ThresholdTest
from crossfeed.planner.logical import (
    Block,
    Derived,
    LeftJoin,
    LogicalView,
    Predicate,
    Scan,
    is_infallible_filter,
    rewrite_views,
)
from crossfeed.planner.sandbox import CLOCK_CALL, Sandbox
from crossfeed.planner.scalar import Scalar, Variable, compose_scalar

USES_THRESHOLDS = True
"""Without it, a change of a clock value visits every row. Tests compare the two."""

_Step = Predicate | LeftJoin


def join_clock(
    view: LogicalView, describe_clock: Callable[[], TableDescription], sandbox: Sandbox
) -> LogicalView:
    def rewrite_view(view: LogicalView) -> LogicalView:
        assert isinstance(view.root, Block)
        rewriter = _BlockRewriter(view.root, describe_clock, sandbox)
        outputs = tuple((name, rewriter.rewrite_output(value)) for name, value in view.outputs)
        return LogicalView(rewriter.build_block(), outputs)

    return rewrite_views(view, rewrite_view)


class _BlockRewriter:
    """The new block has, in order: the tests of single tables, `_steps`, the tests of the joined rows, the
    conditions that read those, and the clock values of the outputs, which so pass through no `Threshold`.
    """

    def __init__(
        self, block: Block, describe_clock: Callable[[], TableDescription], sandbox: Sandbox
    ) -> None:
        self._describe_clock = describe_clock
        self._sandbox = sandbox
        self._scans = block.scans
        self._steps: list[_Step] = []
        self._last_conditions: list[Predicate] = []
        self._output_values: dict[Scalar, Variable] = {}
        self._table_tests: dict[ThresholdTest, Variable] = {}
        self._joined_tests: dict[ThresholdTest, Variable] = {}
        for step in block.steps:
            if isinstance(step, LeftJoin):
                step = self._rewrite_join(step)
                self._steps.append(step)
                continue
            step = _rewrite_predicate(step, partial(self._rewrite_operand, allows_joined_tests=not step.keys))
            is_last = not set(self._joined_tests.values()).isdisjoint(step.condition.variables)
            (self._last_conditions if is_last else self._steps).append(step)

    def rewrite_output(self, value: Scalar) -> Scalar:
        return self._rewrite_scalar(value, self._output_values, allows_joined_tests=True)

    def build_block(self) -> Block:
        scans, steps = list(self._scans), self._steps
        for index, scan in enumerate(scans):
            if tests := {
                test: result for test, result in self._table_tests.items() if _has_variables(scan, test.value)
            }:
                filters = [step for step in steps if is_infallible_filter(step, scan)]
                steps = [step for step in steps if step not in filters]
                [scans[index]] = self._add_thresholds(Block((scan,), tuple(filters)), tests).scans
        block = self._add_thresholds(Block(tuple(scans), tuple(steps)), self._joined_tests)
        joins = self._build_joins(self._output_values, self._scans[0].indicator)
        return block.add_steps(*self._last_conditions, *joins)

    def _rewrite_operand(self, scalar: Scalar, allows_joined_tests: bool = False) -> Scalar:
        """Rewrite a condition or a key, and join its clock values to the rows that have its variables."""
        values: dict[Scalar, Variable] = {}
        rewritten = self._rewrite_scalar(scalar, values, allows_joined_tests)
        variables = Block(self._scans, tuple(self._steps)).variables
        anchor = next((item for item in scalar.variables if item in variables), self._scans[0].indicator)
        self._steps += self._build_joins(values, anchor)
        return rewritten

    def _rewrite_scalar(
        self, scalar: Scalar, values: dict[Scalar, Variable], allows_joined_tests: bool
    ) -> Scalar:
        def add_value(value: Scalar) -> Variable:
            return values.setdefault(value, Variable("clock", value.type))

        def add_test(test: ThresholdTest) -> Variable | None:
            is_in_table = any(_has_variables(scan, test.value) for scan in self._scans)
            if not USES_THRESHOLDS or not (is_in_table or allows_joined_tests):
                return None
            tests = self._table_tests if is_in_table else self._joined_tests
            return tests.setdefault(test, Variable("test", "BOOLEAN"))

        return ClockExpression(self._sandbox, add_value, add_test).rewrite_scalar(scalar)

    def _rewrite_join(self, join: LeftJoin) -> LeftJoin:
        right = _BlockRewriter(join.right, self._describe_clock, self._sandbox)

        def rewrite_on_own_side(scalar: Scalar) -> Scalar:
            is_right = join.right.variables >= set(scalar.variables) > set()
            return right.rewrite_output(scalar) if is_right else self._rewrite_operand(scalar)

        predicates = tuple(_rewrite_predicate(item, rewrite_on_own_side) for item in join.predicates)
        return replace(join, predicates=predicates, right=right.build_block())

    def _add_thresholds(self, block: Block, tests: Mapping[ThresholdTest, Variable]) -> Block:
        for test, result in tests.items():
            clock = self._scan_clock()
            threshold = _bind_clock_value(test.threshold, clock)
            block = Block(
                (build_threshold(block, test.value, test.operator, Block((clock,)), threshold, result),)
            )
        return block

    def _build_joins(self, values: Mapping[Scalar, Variable], anchor: Variable) -> list[LeftJoin]:
        """Return the join of any `values` to the rows that have the variable `anchor`."""
        if not values:
            return []
        clock = self._scan_clock()
        key = clock.variables[CLOCK_KEY_COLUMN]
        outputs = {result: _bind_clock_value(value, clock) for value, result in values.items()}
        right = Block((build_single_row(Block((clock,)), key, outputs),))
        return [LeftJoin(right, build_equalities([(TRUE, Scalar.from_variable(key))], right), (anchor,))]

    def _scan_clock(self) -> Scan:
        table = self._describe_clock()
        return Scan(
            "now()", table, {item.name: Variable(item.name, item.type) for item in table.schema.columns}
        )


def _bind_clock_value(value: Scalar, clock: Scan) -> Scalar:
    now = Scalar.from_variable(clock.variables[CLOCK_TIME_COLUMN])
    first, *others = value.format_sql(str).split(CLOCK_CALL)
    pieces: list[str | Scalar] = [first]
    for text in others:
        pieces += [now, text]
    return compose_scalar(value.type, *pieces, is_fallible=True)


def _has_variables(scan: Scan | Derived, scalar: Scalar) -> bool:
    return set(scan.variables.values()).issuperset(scalar.variables)


def _rewrite_predicate(predicate: Predicate, rewrite_operand: Callable[[Scalar], Scalar]) -> Predicate:
    if not reads_clock(predicate.condition):
        return predicate
    if not predicate.keys:
        return Predicate(rewrite_operand(predicate.condition), predicate.scope)
    left, right = map(rewrite_operand, predicate.keys)
    return Predicate(compose_scalar("BOOLEAN", "(", left, " = ", right, ")"), predicate.scope, (left, right))
