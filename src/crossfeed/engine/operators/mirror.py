"""The source of a dataflow: a table's changes go to the owners of their keys, which resolve them."""

from collections.abc import Generator, Sequence

import numpy as np

from crossfeed.columnar.collapse import collapse_changes
from crossfeed.engine.distribution.routing import Delivery, Received
from crossfeed.engine.mirrors.partial_mirror import PartialResolver
from crossfeed.engine.mirrors.range_deletes import delete_changed_keys, delete_stored_keys
from crossfeed.engine.mirrors.resolve import MirrorResolver
from crossfeed.engine.mirrors.sharded_changes import ShardedChanges, list_deliveries, list_range_deletes
from crossfeed.engine.operators.base import Operator, OperatorResult, OperatorRun, RangeState
from crossfeed.engine.relations.error_causes import sample_cell_errors
from crossfeed.engine.step import Step, StepContext
from crossfeed.model.changes import Changes, Operation
from crossfeed.model.deltas import Delta
from crossfeed.model.errors import DataError
from crossfeed.model.plan import Mirror
from crossfeed.model.row_errors import ViewErrors

_ShardChanges = list[tuple[int, Changes]]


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
        channels = [channel for channel in context.inputs if channel[0] == name]
        range_deletes = [item for key in channels for item in list_range_deletes(key, context.inputs[key])]
        changes = [
            (channel[1], self._collapse_changes(context.inputs.pop(channel), access is not None))
            for channel in channels
        ]
        if step.has_partial_moves and not access:
            changes = yield from self._complete_moves(changes, step)
        owned = yield from self._exchange_changes(changes, range_deletes, by_old_key=False)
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

    def _collapse_changes(self, changes: Changes, is_partial: bool) -> Changes:
        table = self._mirror.table
        if changes.rows.schema != table.arrow_schema:
            raise DataError(f"the columns of {table.label} have changed since the view was planned")
        changes = delete_changed_keys(changes, table, self._evaluator)
        # Even if its log is not filtered, a repair deletes a partial mirror's rows that fail the predicate.
        return collapse_changes(changes, table.key_names, is_filtered=is_partial)

    def _complete_moves(
        self, changes: _ShardChanges, step: Step
    ) -> Generator[list[Delivery], Received, _ShardChanges]:
        """Send updates of primary keys to the owner of the old key, which fills in the unchanged columns."""
        moves, others, is_exact = [], [], step.is_mirror_exact(self._mirror.name)
        for shard, part in changes:
            is_move = part.operations == Operation.MOVE
            if is_move.any():
                moves.append((shard, part.take(np.flatnonzero(is_move))))
            rest = part.take(np.flatnonzero(~is_move))
            others.append((shard, Changes(rest.rows, rest.operations, rest.unchanged, None, rest.truncate)))
        if owned := (yield from self._exchange_changes(moves, by_old_key=True)):
            for shard, part in owned.split_by_shard().items():
                others.append((shard, self._resolver.complete_moves(shard, part, is_exact)))
        return others

    def _exchange_changes(
        self, changes: _ShardChanges, range_deletes: Sequence[Delivery] = (), *, by_old_key: bool
    ) -> Generator[list[Delivery], Received, ShardedChanges | None]:
        """Return the changes of all ranges whose key this one owns."""
        name = self._mirror.name
        deliveries = list(range_deletes)
        for shard, part in changes:
            partitions = self._resolver.compute_partitions(part.old_keys if by_old_key else part.rows)
            deliveries += list_deliveries((name, shard), part, self._router.find_owners(partitions))
        if received := (yield deliveries):
            return ShardedChanges.from_received(received, name, self._mirror.table.arrow_schema)
        return None
