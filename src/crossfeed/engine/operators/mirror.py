"""The source of a dataflow: a table's changes go to the owners of their keys, which resolve them."""

from collections.abc import Generator, Sequence

import numpy as np

from crossfeed.engine.distribution.routing import Delivery, Received
from crossfeed.engine.mirrors.change_routing import (
    ShardChanges,
    collapse_inputs,
    list_change_deliveries,
    select_keys,
)
from crossfeed.engine.mirrors.partial_mirror import PartialResolver
from crossfeed.engine.mirrors.range_deletes import delete_stored_keys
from crossfeed.engine.mirrors.resolve import MirrorResolver
from crossfeed.engine.mirrors.sharded_changes import ShardedChanges
from crossfeed.engine.operators.base import Operator, OperatorResult, OperatorRun, RangeState
from crossfeed.engine.relations.error_causes import sample_cell_errors
from crossfeed.engine.step import Step, StepContext
from crossfeed.model.changes import Changes, Operation
from crossfeed.model.deltas import Delta
from crossfeed.model.plan import Mirror
from crossfeed.model.row_errors import ViewErrors


class MirrorOperator(Operator):
    def __init__(self, mirror: Mirror, state: RangeState) -> None:
        self._mirror = mirror
        self._router = state.router
        self._evaluator = state.evaluator
        self._relation, self._layout = state.relations[mirror.name], state.layouts[mirror.name]
        self._resolver = MirrorResolver(mirror, self._layout, self._relation)
        self.partial_resolver = PartialResolver(
            mirror, self._resolver, state.relations, state.layouts, state.router, state.evaluator
        )

    def list_inputs(self, step: Step) -> Sequence[str]:
        access, semijoin = step.partial_accesses.get(self._mirror.name), self._mirror.semijoin
        return [semijoin.relation] if access and access.is_keyed and semijoin else []

    def run_step(self, context: StepContext, deltas: Sequence[Delta | None]) -> OperatorRun:
        step, name = context.step, self._mirror.name
        access, is_exact = step.partial_accesses.get(name), step.is_mirror_exact(name)
        received = context.take_staged_rows(name)
        if received is None:
            if partitions := step.key_partitions.get(name):
                select_keys(self._mirror, context.inputs, partitions)
            changes, deliveries = collapse_inputs(
                self._mirror, context.inputs, access is not None, self._evaluator
            )
            if step.has_partial_moves and not access:
                changes = yield from self._complete_moves(changes, step)
            received = yield deliveries + list_change_deliveries(self._mirror, changes, self._router)
        owned = self._decode_changes(received)
        owned = owned and delete_stored_keys(owned, self._resolver, self._evaluator)
        if access:
            context.lookups[name] = yield from self.partial_resolver.resolve_changes(
                access, owned.split_by_shard() if owned else {}, context.allocate_row_ids, step.hot_keys
            )
        elif owned and owned.truncated_shards:
            for shard, part in owned.split_by_shard().items():
                self._resolver.apply_changes(shard, part, is_exact, context.allocate_row_ids)
        elif owned:
            self._resolver.apply_changes(owned.shards, owned.changes, is_exact, context.allocate_row_ids)
        cells = sample_cell_errors(self._relation, self._layout, self._layout.companion_names)
        return OperatorResult(self._relation.read_delta(), ViewErrors(cells=cells))

    def _complete_moves(
        self, changes: ShardChanges, step: Step
    ) -> Generator[list[Delivery], Received, ShardChanges]:
        """Send updates of primary keys to the owner of the old key, which fills in the unchanged columns."""
        moves, others, is_exact = [], [], step.is_mirror_exact(self._mirror.name)
        for shard, part in changes:
            is_move = part.operations == Operation.MOVE
            if is_move.any():
                moves.append((shard, part.take(np.flatnonzero(is_move))))
            rest = part.take(np.flatnonzero(~is_move))
            others.append((shard, Changes(rest.rows, rest.operations, rest.unchanged, None, rest.truncate)))
        received = yield list_change_deliveries(self._mirror, moves, self._router, by_old_key=True)
        if owned := self._decode_changes(received):
            for shard, part in owned.split_by_shard().items():
                others.append((shard, self._resolver.complete_moves(shard, part, is_exact)))
        return others

    def _decode_changes(self, received: Received) -> ShardedChanges | None:
        """Return the changes of all ranges whose key this one owns."""
        if received:
            return ShardedChanges.from_received(received, self._mirror.name, self._mirror.table.arrow_schema)
        return None
