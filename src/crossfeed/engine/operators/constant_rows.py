"""The operator of `ConstantRows`."""

from collections.abc import Sequence

import numpy as np
import pyarrow as pa

from crossfeed.columnar.hashing import compute_partitions
from crossfeed.engine.operators.base import Operator, OperatorResult, OperatorRun, RangeState
from crossfeed.engine.relations.relation import UNCHANGED
from crossfeed.engine.step import Step, StepContext
from crossfeed.model.deltas import Delta
from crossfeed.model.operations import ConstantRows


class ConstantRowsOperator(Operator):
    """A row's key is its number. A range adds its rows in the first step that finds it without any."""

    def __init__(self, operation: ConstantRows, state: RangeState) -> None:
        self._sql = operation.sql
        self._state = state
        self._relation = state.relations[operation.name]
        self._is_filled = False

    def clear_caches(self) -> None:
        self._is_filled = False

    def list_inputs(self, step: Step) -> Sequence[str]:
        return ()

    def run_step(self, context: StepContext, deltas: Sequence[Delta | None]) -> OperatorRun:
        yield from ()
        relation, router = self._relation, self._state.router
        if not (self._is_filled or UNCHANGED[relation.states].any()):
            values = self._state.evaluator.evaluate_query(self._sql)
            ids = pa.array(np.arange(1, values.num_rows + 1))
            partitions = compute_partitions([ids])
            rows = pa.table([partitions, ids, *values.columns], relation.schema.names).cast(relation.schema)
            relation.add_rows(rows.filter(router.find_owners(partitions) == router.range_index))
        self._is_filled = True
        return OperatorResult(relation.read_delta())
