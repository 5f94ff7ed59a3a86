"""The exchange: sends a delta's rows to the ranges that own them, and keeps them there as a relation."""

from collections.abc import Sequence

from crossfeed.engine.distribution.hot_keys import move_rows
from crossfeed.engine.distribution.routing import ALL_RANGES, Delivery
from crossfeed.engine.operators.base import Operator, OperatorResult, OperatorRun, RangeState
from crossfeed.engine.step import Step, StepContext
from crossfeed.model.deltas import Delta
from crossfeed.model.partitions import PARTITION_COLUMN


class ExchangeOperator(Operator):
    """Maintains the relation `name` from the deltas of the operator `input_name` in all ranges."""

    def __init__(self, name: str, input_name: str, state: RangeState) -> None:
        self._name = name
        self._input_name = input_name
        self._router = state.router
        self._relation, self._layout = state.relations[name], state.layouts[name]
        self._key_names = self._layout.get_stored_names(state.plan.get_partition_key(name))
        self._relation.create_index(self._relation.key_names)
        self._stage = state.plan.get_join_stage(name)
        self._channels = [(name, 0), (name, 1)]

    def list_inputs(self, step: Step) -> Sequence[str]:
        return [self._input_name]

    def run_step(self, context: StepContext, deltas: Sequence[Delta | None]) -> OperatorRun:
        [delta] = deltas
        if self._stage.placement != "local":
            received = yield self._list_deliveries(delta) if delta else []
            delta = (
                Delta.from_tables(*(received[channel] for channel in self._channels)) if received else None
            )
        if delta:
            self._relation.apply_delta(
                self._relation.cancel_updates(delta) if self._stage.cancels_updates else delta
            )
        if hot_keys := context.step.hot_keys.get(self._name):
            yield from move_rows(self._relation, self._key_names, hot_keys, self._router)
        return OperatorResult(self._relation.read_delta())

    def _list_deliveries(self, delta: Delta) -> list[Delivery]:
        return [
            (channel, rows, ALL_RANGES)
            if self._layout.is_replicated
            else (channel, rows, self._router.find_owners(rows.column(PARTITION_COLUMN).to_numpy()))
            for channel, rows in zip(self._channels, (delta.deleted, delta.inserted), strict=True)
        ]
