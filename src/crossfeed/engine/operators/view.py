"""The operator of a view's stage. Workers do not hold its rows, so each batch is stored at once."""

from collections.abc import Sequence

import pyarrow as pa

from crossfeed.columnar.arrays import get_arrays
from crossfeed.engine.joins.fill import DriverDelta
from crossfeed.engine.operators.base import OperatorResult, OperatorRun, RangeState
from crossfeed.engine.operators.join import JoinOperator, Rounds
from crossfeed.engine.relations.error_causes import sample_recorded_errors
from crossfeed.engine.relations.layout import get_fact_errors_name
from crossfeed.engine.relations.relation import UNCHANGED, Relation
from crossfeed.engine.step import StepContext
from crossfeed.model.deltas import Delta
from crossfeed.model.plan import Stage
from crossfeed.model.row_errors import ViewErrors


class ViewOperator(JoinOperator):
    """The keys of the rows with an error are in a relation of their own."""

    def __init__(self, stage: Stage, state: RangeState) -> None:
        super().__init__(stage, state)
        self._errors = state.relations.get(get_fact_errors_name(state.plan))

    def run_step(self, context: StepContext, deltas: Sequence[Delta | None]) -> OperatorRun:
        yield from self._run_stage(context, deltas)
        errors = self._sample_key_errors()
        if self._errors and not self._state.plan.binding:
            errors += sample_recorded_errors(self._errors)
        return OperatorResult(None, ViewErrors(errors))

    def _emit_changes(self, context: StepContext, driver: DriverDelta | None) -> Rounds:
        yield from ()
        if driver is None:
            return
        for delta, causes in self._iterate_deltas(context.step, self._find_changes(context, driver)):
            if self._errors:
                _record_errors(self._errors, delta, causes)
            if delta:
                context.write_delta(self._stage.name, delta)


def _record_errors(errors: Relation, delta: Delta, causes: pa.Array) -> None:
    if len(errors.error_slots):
        keys = get_arrays(delta.deleted, errors.key_names)
        errors.delete_slots(errors.probe(errors.key_names, keys, UNCHANGED)[1])
    if causes.null_count < len(causes):
        *key_names, cause_name = errors.schema.names
        errors.add_rows(
            delta.inserted.select(key_names).append_column(cause_name, causes).filter(causes.is_valid())
        )
