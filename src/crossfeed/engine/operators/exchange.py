"""The operator of a stored stage: sends its rows to the ranges that own them, and keeps them there.

A delta of one batch travels in the round that all operators share. A range with more, or with no memory left
for that round, tells all ranges instead. They then run exclusive rounds until none has a further batch.
"""

from collections.abc import Iterator, Sequence

import pyarrow as pa

from crossfeed.engine.distribution.hot_keys import move_rows
from crossfeed.engine.distribution.routing import ALL_RANGES, Delivery, Received
from crossfeed.engine.joins.fill import DriverDelta
from crossfeed.engine.operators.base import ExclusiveRound, OperatorResult, OperatorRun, RangeState
from crossfeed.engine.operators.join import JoinOperator, Rounds, TupleChanges
from crossfeed.engine.step import StepContext
from crossfeed.model.deltas import Delta
from crossfeed.model.partitions import PARTITION_COLUMN
from crossfeed.model.plan import Stage
from crossfeed.model.row_errors import ViewErrors

_DELETED, _INSERTED, _HAS_MORE = ("rows", 0), ("rows", 1), ("more", 0)
_HAS_MORE_DELIVERY: Delivery = (_HAS_MORE, pa.table({"flag": [True]}), ALL_RANGES)


class ExchangeOperator(JoinOperator):
    def __init__(self, stage: Stage, state: RangeState) -> None:
        super().__init__(stage, state)
        self._relation = state.relations[stage.name]
        self._relation.create_index(self._relation.key_names)
        self._key_names = self._layout.get_stored_names(stage.partition_by)

    def run_step(self, context: StepContext, deltas: Sequence[Delta | None]) -> OperatorRun:
        yield from self._run_stage(context, deltas)
        if hot_keys := context.step.hot_keys.get(self._stage.name):
            yield from move_rows(self._relation, self._key_names, hot_keys, self._state.router)
        return OperatorResult(self._relation.read_delta(), ViewErrors(self._sample_key_errors()))

    def _emit_changes(self, context: StepContext, driver: DriverDelta | None) -> Rounds:
        if self._stage.placement == "local":
            for delta in self._compute_deltas(context, driver and self._find_changes(context, driver)):
                self._relation.apply_delta(delta)
            return
        if not self._hot_keys.has_hot_inputs(context.step.hot_keys):
            deliveries = self._prepare_shared_round(context, driver) if driver else []
            is_deferred = deliveries is None
            received = yield [_HAS_MORE_DELIVERY] if deliveries is None else deliveries
            self._apply_rows(received, is_whole_delta=_HAS_MORE not in received)
            if _HAS_MORE not in received:
                return
            driver = driver if is_deferred else None
        changes = driver and self._find_changes(context, driver)
        deltas, has_more = self._compute_deltas(context, changes), True
        while has_more:
            deliveries = []
            if changes and (part := next(deltas, None)) is not None:
                deliveries = self._list_deliveries(part) + [_HAS_MORE_DELIVERY] * (
                    not changes.is_single_batch
                )
            received = yield ExclusiveRound(deliveries)
            self._apply_rows(received, is_whole_delta=False)
            has_more = _HAS_MORE in received

    def _prepare_shared_round(self, context: StepContext, driver: DriverDelta) -> list[Delivery] | None:
        """Return None, without any effect, if the delta must wait for exclusive rounds."""
        if (
            not context.has_free_memory
            or not (changes := self._find_changes(context, driver)).is_single_batch
        ):
            return None
        deliveries = [
            item for delta in self._compute_deltas(context, changes) for item in self._list_deliveries(delta)
        ]
        context.reserve_memory(sum(rows.get_total_buffer_size() for _, rows, _ in deliveries))
        return deliveries

    def _compute_deltas(self, context: StepContext, changes: TupleChanges | None) -> Iterator[Delta]:
        return (delta for delta, _ in (self._iterate_deltas(context.step, changes) if changes else ()))

    def _list_deliveries(self, delta: Delta) -> list[Delivery]:
        return [
            (channel, rows, ALL_RANGES)
            if self._layout.is_replicated
            else (channel, rows, self._state.router.find_owners(rows.column(PARTITION_COLUMN).to_numpy()))
            for channel, rows in ((_DELETED, delta.deleted), (_INSERTED, delta.inserted))
        ]

    def _apply_rows(self, received: Received, is_whole_delta: bool) -> None:
        if delta := Delta.from_tables(received.get(_DELETED, []), received.get(_INSERTED, [])):
            is_compared = self._stage.cancels_updates and is_whole_delta
            self._relation.apply_delta(self._relation.cancel_updates(delta) if is_compared else delta)
