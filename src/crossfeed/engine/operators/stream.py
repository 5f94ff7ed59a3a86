"""The operator of a streamed stage: evaluates deleted and added tuples, and passes both to its aggregates.

Only the rows with an error are stored, where the aggregates read them as they read any stored input. A
deleted tuple is looked up among those first, because a cause's text depends on the rest of its batch.
"""

from collections.abc import Sequence

import numpy as np
import pyarrow as pa

from crossfeed.columnar.arrays import get_validity
from crossfeed.engine.joins.fill import DriverDelta
from crossfeed.engine.joins.tuple_evaluator import EvaluatedTuples, TupleEvaluator
from crossfeed.engine.joins.tuples import Tuples, take_tuples
from crossfeed.engine.operators.base import OperatorResult, OperatorRun, RangeState
from crossfeed.engine.operators.join import JoinOperator, Rounds, TupleChanges
from crossfeed.engine.relations.relation import UNCHANGED, SignedRows
from crossfeed.engine.step import StepContext
from crossfeed.model.deltas import Delta
from crossfeed.model.errors import DataError
from crossfeed.model.plan import Stage
from crossfeed.model.row_errors import ViewErrors


class StreamOperator(JoinOperator):
    def __init__(self, stage: Stage, state: RangeState) -> None:
        super().__init__(stage, state)
        self._errors = state.relations[stage.name]

    def run_step(self, context: StepContext, deltas: Sequence[Delta | None]) -> OperatorRun:
        yield from self._run_stage(context, deltas)
        return OperatorResult(self._errors.read_delta(), ViewErrors(self._sample_key_errors()))

    def _emit_changes(self, context: StepContext, driver: DriverDelta | None) -> Rounds:
        yield from ()
        if driver is None:
            return
        changes = self._find_changes(context, driver)
        for deleted, added in changes.batches:
            arrays, deleted_count = self._evaluate_batch(changes, deleted, added)
            if len(arrays[0]):
                columns = dict(zip(self._layout.stored_names.values(), arrays, strict=True))
                for listener in self._errors.stream_listeners:
                    listener(SignedRows(columns, deleted_count), context)

    def _evaluate_batch(
        self, changes: TupleChanges, deleted: Tuples, added: Tuples
    ) -> tuple[list[pa.Array], int]:
        """Return the outputs of the rows without an error, and the number of deleted ones, which lead."""
        if len(self._errors.error_slots) == 0:
            tuples = self._reader.concatenate_changes(deleted, added, changes.get_shared_searches())
            if result := changes.evaluator.try_evaluate_changes(tuples, len(deleted[0])):
                return result
        old = self._evaluate_deleted(changes.evaluator, deleted)
        new = self._store_errors(changes.evaluator.evaluate_tuples(added))
        return list(map(pa.concat_arrays, zip(old, new, strict=True))), len(old[0])

    def _evaluate_deleted(self, evaluator: TupleEvaluator, tuples: Tuples) -> list[pa.Array]:
        """Delete the stored errors of `tuples`, and return the outputs of the others."""
        if len(self._errors.error_slots):
            rows, slots = self._errors.probe(
                self._errors.key_names, self._reader.read_keys(tuples), UNCHANGED
            )
            self._errors.delete_slots(slots)
            tuples = self._reader.select_tuples(tuples, np.bincount(rows, minlength=len(tuples[0])) == 0)
        _, values, _, causes = evaluator.evaluate_tuples(tuples)
        if causes.null_count < len(causes):
            raise DataError(
                f"an expression of {self._stage.name} fails for a row on which it has succeeded before"
            )
        return values

    def _store_errors(self, added: EvaluatedTuples) -> list[pa.Array]:
        """Store the rows of `added` that have an error, and return the outputs of the others."""
        if added.causes.null_count == len(added.causes):
            return added.values
        has_error = get_validity(added.causes)
        failed = EvaluatedTuples(
            take_tuples(added.tuples, has_error),
            [array.filter(has_error) for array in added.values],
            added.error_masks.drop_null(),
            added.causes.drop_null(),
        )
        self._errors.add_rows(self._build_rows(failed, {}))
        return [array.filter(~has_error) for array in added.values]
