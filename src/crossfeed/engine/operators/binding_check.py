"""Finds the errors in the flat rows of a view whose dimensions are bound when it is read.

The check is the delta join of the view's whole stage, of which only the tuples with an error are stored. That
costs a dimension's fan-out, so a range skips it if no flat row can have an error before or after the step:
none is recorded, no fact row or dimension row has one, and the bounds show that no expression can fail.
"""

from collections.abc import Sequence

from crossfeed.columnar.arrays import get_validity
from crossfeed.engine.distribution.hot_keys import HotKeyJoin
from crossfeed.engine.joins.bounds import TermBounds
from crossfeed.engine.joins.delta_join import DeltaJoin
from crossfeed.engine.joins.fill import Driver, DriverDelta
from crossfeed.engine.joins.lineage import Lineage
from crossfeed.engine.joins.tuples import TupleReader, take_tuples
from crossfeed.engine.operators.base import Operator, OperatorResult, OperatorRun, RangeState
from crossfeed.engine.relations.error_causes import sample_recorded_errors
from crossfeed.engine.relations.layout import get_checked_stage, get_fact_errors_name, get_flat_errors_name
from crossfeed.engine.step import Step, StepContext
from crossfeed.model.deltas import Delta
from crossfeed.model.plan import Binding
from crossfeed.model.row_errors import ViewErrors


class BindingCheckOperator(Operator):
    """Runs after `fact_operator_name`, which computes the fact rows. It has no output."""

    def __init__(self, binding: Binding, fact_operator_name: str, state: RangeState) -> None:
        stage = get_checked_stage(state.plan)
        self._state = state
        self._first_dimension = binding.fact_input_count
        self._input_names = [fact_operator_name, *stage.inputs]
        # Readers evaluate the conjuncts on dimensions in order, so a later one must not hide a failure.
        self._reader = TupleReader(stage, state.relations, state.layouts, binding.fact_input_count)
        self._reader.create_indexes()
        self._hot_keys = HotKeyJoin(
            state.plan, stage, state.relations, state.layouts, state.router, state.spreadable_names
        )
        self._driver = Driver(state.relations[stage.inputs[0]])
        self._errors = Lineage(state.relations[get_flat_errors_name(state.plan)], self._reader)
        self._bounds = TermBounds(binding, self._reader, state.evaluator)
        names = {
            get_flat_errors_name(state.plan),
            get_fact_errors_name(state.plan),
            *stage.inputs[binding.fact_input_count :],
        }
        self._relations_with_errors = [item for name, item in state.relations.items() if name in names]

    def list_inputs(self, step: Step) -> Sequence[str]:
        return self._input_names

    def run_step(self, context: StepContext, deltas: Sequence[Delta | None]) -> OperatorRun:
        hot_keys = context.step.hot_keys
        copies = yield from self._hot_keys.exchange_copies(hot_keys)
        has_errors = any(len(item.list_error_slots()) for item in self._relations_with_errors)
        with self._hot_keys.include_copies(hot_keys, copies):
            driver = self._driver.compute_delta(context.step.fills.get(self._reader.stage.name))
            if (any(deltas) or copies) and (has_errors or not self._bounds.excludes_failures()):
                self._check_changed_tuples(driver, context.get_batch_row_count(self._reader.relations))
        errors = self._reader.sample_right_key_errors(self._first_dimension, self._state.router.range_index)
        return OperatorResult(None, ViewErrors(errors + sample_recorded_errors(self._errors.relation)))

    def clear_caches(self) -> None:
        self._driver.clear_cache()

    def close(self) -> None:
        self._bounds.close()

    def _check_changed_tuples(self, driver: DriverDelta, batch_row_count: int) -> None:
        join = DeltaJoin(self._reader, self._state.evaluator, self._errors, driver, batch_row_count)
        for batch in join.iterate_deleted() if len(self._errors.relation.list_error_slots()) else ():
            self._errors.delete_tuples(batch)
        checked_count = 0
        for batch in map(self._hot_keys.select_own_tuples, join.iterate_added()):
            tuples, causes = join.evaluator.find_errors(self._errors.select_new_tuples(batch))
            if causes.null_count < len(causes):
                tuples = take_tuples(tuples, get_validity(causes))
                keys = self._hot_keys.read_keys(self._reader, tuples)
                self._errors.add_tuples(tuples, keys, [causes.drop_null()])
            checked_count += len(batch[0])
        self._bounds.record_checked_rows(checked_count)
