"""One view's plan, run over one range of partitions.

All ranges run a step together, in rounds of exchange:

1. Only if the step has primary key updates with unchanged columns: these go to the owner of the old key,
   which completes them.
2. Changes go to the owner of their primary key, which resolves them against its mirror.
3. For each level of the plan but the last, stage outputs go to the owners of their partitions.

A partial mirror is resolved after the level that it depends on, and has rounds of its own. A stage whose
inputs have hot keys is preceded by a round for their copies, and by another if those keys change.
"""

from collections import defaultdict
from collections.abc import Generator, Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass, field
from graphlib import TopologicalSorter
from typing import Any

import numpy as np
import pyarrow as pa

from crossfeed.columnar.arrays import Indexes
from crossfeed.columnar.collapse import collapse_changes
from crossfeed.columnar.indexed_table import NO_LIMIT
from crossfeed.engine.expressions import ExpressionEvaluator
from crossfeed.engine.hot_keys import HotKeyOperator
from crossfeed.engine.layout import build_layouts
from crossfeed.engine.partial_mirror import Lookups, PartialAccess, PartialMirrorOperator
from crossfeed.engine.relation import Relation
from crossfeed.engine.resolve import MirrorResolver
from crossfeed.engine.routing import ALL_RANGES, Channel, Delivery, Received, Round, Router
from crossfeed.engine.sharded_changes import ShardedChanges, list_deliveries
from crossfeed.engine.stage import StageOperator
from crossfeed.engine.staging import (
    StagedJoin,
    apply_held_delta,
    compute_cancelled_delta,
    delete_old_snapshot,
)
from crossfeed.model.access import LookupTotals
from crossfeed.model.changes import Changes, Operation
from crossfeed.model.deltas import Delta
from crossfeed.model.errors import DataError
from crossfeed.model.fan_outs import FanOut
from crossfeed.model.hot_keys import NO_HOT_KEYS, HotKeyReport, HotKeys, get_step_hot_keys
from crossfeed.model.partitions import PARTITION_COLUMN, PartitionRange
from crossfeed.model.plan import Plan

_DELETED, _INSERTED = 0, 1
# A slice writes each row twice, so staging a smaller fan-out would shorten no step.
_MIN_STAGED_SLICE_COUNT = 3


@dataclass(frozen=True)
class Step:
    """What all ranges must agree on in one step.

    Attributes:
        first_row_id: Greater than every row id that the view has used, and than that of any earlier step.
        has_partial_moves: Whether any range's input has a `MOVE` with unchanged columns.
        is_exact: False until the log has been replayed over the backfill.
        partial_accesses: By the name of each partial mirror.
        stageable_relations: The view's inputs for which a large fan-out rejects the step.
        slice_row_count: The rows of the view's input 0 that each range should stage in the next step.
        max_slice_count: The slices in which the fan-out must end. It overrides `slice_row_count`.
        hot_keys: By the name of each relation that has any.
        hot_key_row_count: The rows from which a key is reported as hot.
    """

    first_row_id: int
    has_partial_moves: bool
    is_exact: bool
    partial_accesses: dict[str, PartialAccess] = field(default_factory=dict)
    fan_out: FanOut | None = None
    stageable_relations: tuple[str, ...] = ()
    slice_row_count: int = 0
    max_slice_count: int = NO_LIMIT
    hot_keys: dict[str, HotKeys] = field(default_factory=dict)
    hot_key_row_count: int = NO_LIMIT


@dataclass(frozen=True)
class StepResult:
    """The deltas that this range stores, by relation name, and a bound above the row ids it used.

    Attributes:
        rejected_relation: An input whose fan-out should be staged. If set, the step must be rolled back.
        watermark_limit: The end of this range's next slice, while a fan-out is staged.
        hot_key_reports: By the name of each spreadable relation.
    """

    deltas: dict[str, Delta]
    next_row_id: int
    lookups: dict[str, LookupTotals]
    rejected_relation: str | None = None
    watermark_limit: int = 0
    hot_key_reports: dict[str, HotKeyReport] = field(default_factory=dict)


def _build_hot_key_reports(operator: StageOperator, step: Step) -> dict[str, HotKeyReport]:
    return operator.hot_key_operator.build_reports(step.hot_keys, step.hot_key_row_count, step.first_row_id)


class Dataflow:
    """The state of `plan` for `ranges[range_index]`. For use by one thread at a time.

    Updates of a dimension become patches if they would rewrite `min_patched_row_count` rows in all ranges.
    """

    def __init__(
        self, plan: Plan, ranges: Sequence[PartitionRange], range_index: int, min_patched_row_count: int
    ) -> None:
        self._min_patched_row_count = max(1, min_patched_row_count // len(ranges))
        self.layouts = build_layouts(plan)
        self._range = ranges[range_index]
        self._router = Router(ranges, range_index)
        self._has_uncommitted_step = False
        self._next_row_id = 0
        self._staged_join: StagedJoin | None = None

        *stages, view_stage = plan.stages
        self.relations = {
            n: Relation(item.schema) for n, item in self.layouts.items() if n != view_stage.name
        }
        self._resolvers = {
            mirror.name: MirrorResolver(mirror, self.layouts[mirror.name], self.relations[mirror.name])
            for mirror in plan.mirrors
        }
        evaluator = ExpressionEvaluator()
        self._operators = {
            stage.name: StageOperator(
                stage,
                () if stage is view_stage else stage.partition_by,
                self.relations,
                self.layouts,
                evaluator,
                HotKeyOperator(plan, stage, self.relations, self.layouts, self._router),
            )
            for stage in plan.stages
        }
        self._consumers = {
            name: self._operators[stage.name] for stage in plan.stages for name in stage.inputs
        }
        self._view_operator = self._operators.pop(view_stage.name)
        for stage in stages:
            self.relations[stage.name].create_index(self.relations[stage.name].key_names)
        self._partial_mirrors = {
            mirror.name: PartialMirrorOperator(
                mirror, self._resolvers[mirror.name], self.relations, self.layouts, self._router, evaluator
            )
            for mirror in plan.mirrors
        }
        self._stage_inputs = {stage.name: stage.inputs for stage in stages}
        self._semijoin_inputs = {m.name: (m.semijoin.relation,) for m in plan.mirrors if m.semijoin}

    def get_held_range(self, relation_name: str) -> PartitionRange:
        """Return the partitions of a relation that this dataflow holds."""
        return PartitionRange() if self.layouts[relation_name].is_replicated else self._range

    def run_step(
        self, step: Step, inputs: Mapping[Channel, Changes]
    ) -> Generator[Round | Lookups, Any, StepResult]:
        """Run one step. A `yield` gives a request and takes its reply.

        `inputs` are the changes that this range has read, by mirror name and shard. Within one step, all
        changes to one key of a shard must be in the inputs of one range.
        """
        self._next_row_id, self._has_uncommitted_step = step.first_row_id, True
        deferred = yield from self._resolve_inputs(step, inputs)
        del inputs  # Frees a large step's input before the join allocates its output.

        lookups, hot_keys = {}, get_step_hot_keys(step.hot_keys, step.fan_out)
        reports: dict[str, HotKeyReport] = {}
        for names in self._list_levels(step):
            if operators := [self._operators[name] for name in names if name in self._operators]:
                reports |= yield from self._run_stages(step, operators, hot_keys)
            for name in filter(step.partial_accesses.__contains__, names):
                lookups[name] = yield from self._partial_mirrors[name].resolve_changes(
                    step.partial_accesses[name], deferred[name], self._allocate_row_ids, hot_keys
                )

        view, held_names = self._view_operator, step.fan_out.relations if step.fan_out else ()
        copies = yield from view.hot_key_operator.exchange_copies(hot_keys)
        with view.hot_key_operator.include_copies(hot_keys, copies):
            reports |= _build_hot_key_reports(view, step)
            patches = view.extract_patches(step.first_row_id, self._min_patched_row_count, held_names)
            min_staged_row_count = _MIN_STAGED_SLICE_COUNT * step.slice_row_count
            if rejected := view.find_large_fan_out(step.stageable_relations, min_staged_row_count):
                return StepResult({}, step.first_row_id, {}, rejected, hot_key_reports=reports)
            view_delta, watermark_limit = (
                self._stage_fan_out(step, step.fan_out, patches)
                if step.fan_out
                else (view.compute_delta(patches), 0)
            )
        deltas = {name: self._read_owned_delta(name, step) for name in self.relations} | {
            view.name: view_delta
        }
        for relation in self.relations.values():
            relation.end_step()
        return StepResult(
            {name: delta for name, delta in deltas.items() if delta},
            self._next_row_id + 1,
            lookups,
            watermark_limit=watermark_limit,
            hot_key_reports=reports,
        )

    def commit(self) -> None:
        for relation in self.relations.values():
            relation.commit()
        self._has_uncommitted_step = False

    def roll_back(self) -> None:
        for relation in self.relations.values():
            relation.roll_back()
        if self._has_uncommitted_step:
            self.clear_caches()
        self._has_uncommitted_step = False

    def clear_caches(self) -> None:
        """Must be called when the relations change other than by a step."""
        self._staged_join = None
        for operator in self._partial_mirrors.values():
            operator.clear_cache()

    def _stage_fan_out(self, step: Step, fan_out: FanOut, patches: Sequence[pa.Table]) -> tuple[Delta, int]:
        """Return the view's delta, and the end of the next slice."""
        held = {name: self.relations[name] for name in fan_out.relations}
        if fan_out.is_cancelled and fan_out.is_ending:
            result = compute_cancelled_delta(self._view_operator, held, fan_out.tag, patches), 0
        else:
            has_changed = any(len(item.added) + len(item.deleted) for item in held.values())
            if not self._staged_join or self._staged_join.tag != fan_out.tag or has_changed:
                self._staged_join = StagedJoin(self._view_operator, held, fan_out.tag)
            delta = self._staged_join.compute_delta(fan_out, step.first_row_id, patches)
            limit = self._staged_join.find_watermark_limit(
                fan_out, step.slice_row_count, step.max_slice_count
            )
            result = delta, limit
        if fan_out.is_ending:
            self._staged_join = None
            for relation in held.values():
                delete_old_snapshot(relation, fan_out.tag)
        return result

    def _resolve_inputs(
        self, step: Step, inputs: Mapping[Channel, Changes]
    ) -> Generator[Round, Any, dict[str, dict[int, Changes]]]:
        """Apply all ranges' changes to the full mirrors. Return those of the partial ones, by shard."""
        changes = [(channel, self._collapse(channel[0], part, step)) for channel, part in inputs.items()]
        if step.has_partial_moves:
            changes = yield from self._complete_moves(changes, step)
        deferred: dict[str, dict[int, Changes]] = defaultdict(dict)
        for name, owned in (yield from self._exchange_changes(changes, by_old_key=False)).items():
            resolver = self._resolvers[name]
            if name in step.partial_accesses:
                deferred[name] = owned.split_by_shard()
            elif owned.truncated_shards:
                for shard, part in owned.split_by_shard().items():
                    resolver.apply_changes(shard, part, step.is_exact, self._allocate_row_ids)
            else:
                resolver.apply_changes(owned.shards, owned.changes, step.is_exact, self._allocate_row_ids)
        return deferred

    def _list_levels(self, step: Step) -> list[list[str]]:
        """Group the relations, in dependency order, by the rounds of exchange that must precede them."""
        inputs: dict[str, tuple[str, ...]] = dict(self._stage_inputs)
        for name, access in step.partial_accesses.items():
            inputs[name] = self._semijoin_inputs[name] if access.is_keyed else ()
        depths: dict[str, int] = {}
        levels = defaultdict(list)
        for name in TopologicalSorter(inputs).static_order():
            depths[name] = max((depths[n] for n in inputs.get(name, ())), default=0) + (
                name in self._operators
            )
            levels[depths[name]].append(name)
        return [levels[depth] for depth in sorted(levels)]

    def _allocate_row_ids(self, count: int) -> Indexes:
        """Ranges interleave their ids, so they need no coordination within a step."""
        start, self._next_row_id = self._next_row_id, self._next_row_id + count * self._router.range_count
        return np.arange(start, self._next_row_id, self._router.range_count) + self._router.range_index

    def _collapse(self, mirror_name: str, changes: Changes, step: Step) -> Changes:
        table = self._resolvers[mirror_name].table
        if changes.rows.schema != table.arrow_schema:
            raise DataError(f"the columns of {table.label} have changed since the view was planned")
        # Even if its log is not filtered, a repair deletes a partial mirror's rows that fail the predicate.
        return collapse_changes(changes, table.primary_key, is_filtered=mirror_name in step.partial_accesses)

    def _complete_moves(
        self, changes: Sequence[tuple[Channel, Changes]], step: Step
    ) -> Generator[Round, Any, list[tuple[Channel, Changes]]]:
        moves, others = [], []
        for channel, part in changes:
            if channel[0] in step.partial_accesses:
                others.append((channel, part))
                continue
            is_move = part.operations == Operation.MOVE
            if is_move.any():
                moves.append((channel, part.take(np.flatnonzero(is_move))))
            rest = part.take(np.flatnonzero(~is_move))
            others.append((channel, Changes(rest.rows, rest.operations, rest.unchanged, None, rest.truncate)))
        for name, owned in (yield from self._exchange_changes(moves, by_old_key=True)).items():
            for shard, part in owned.split_by_shard().items():
                others.append(
                    ((name, shard), self._resolvers[name].complete_moves(shard, part, step.is_exact))
                )
        return others

    def _exchange_changes(
        self, changes: Iterable[tuple[Channel, Changes]], *, by_old_key: bool
    ) -> Generator[Round, Any, dict[str, ShardedChanges]]:
        """Return, by mirror name, the changes of all ranges whose key this one owns."""
        deliveries: list[Delivery] = []
        for channel, part in changes:
            keys = part.old_keys if by_old_key else part.rows
            owners = self._router.find_owners(self._resolvers[channel[0]].compute_partitions(keys))
            deliveries += list_deliveries(channel, part, owners)
        received = yield from self._router.exchange_rows(deliveries)
        return {
            name: ShardedChanges.from_received(received, name, self._resolvers[name].table.arrow_schema)
            for name in sorted({name for name, _ in received})
        }

    def _run_stages(
        self, step: Step, operators: Sequence[StageOperator], hot_keys: Mapping[str, HotKeys]
    ) -> Generator[Round, Any, dict[str, HotKeyReport]]:
        """Compute the stages of one level, and apply their deltas in the ranges that own the rows."""
        copies, reports = {}, {}
        for operator in operators:
            copies[operator.name] = yield from operator.hot_key_operator.exchange_copies(hot_keys)

        def compute_deltas() -> Iterator[Delivery]:
            for operator in operators:
                with operator.hot_key_operator.include_copies(hot_keys, copies[operator.name]):
                    reports.update(_build_hot_key_reports(operator, step))
                    delta = operator.compute_delta(hot_keys=hot_keys.get(operator.name, NO_HOT_KEYS))
                yield from self._list_deliveries(operator.name, delta) if delta else ()

        self._apply_deltas((yield from self._router.exchange_rows(compute_deltas())), step.fan_out)
        for name in (operator.name for operator in operators if operator.name in hot_keys):
            yield from self._consumers[name].hot_key_operator.move_rows(name, hot_keys[name])
        return reports

    def _list_deliveries(self, name: str, delta: Delta) -> Iterator[Delivery]:
        for kind, table in ((_DELETED, delta.deleted), (_INSERTED, delta.inserted)):
            if self.layouts[name].is_replicated:
                yield (name, kind), table, ALL_RANGES
            else:
                yield (name, kind), table, self._router.find_owners(table.column(PARTITION_COLUMN).to_numpy())

    def _apply_deltas(self, tables: Received, fan_out: FanOut | None) -> None:
        for name in {name for name, _ in tables}:
            delta = Delta.from_tables(tables.pop((name, _DELETED), []), tables.pop((name, _INSERTED), []))
            if fan_out and fan_out.is_starting and name in fan_out.relations:
                apply_held_delta(self.relations[name], delta, fan_out.tag)
            else:
                self.relations[name].apply_delta(delta)

    def _read_owned_delta(self, name: str, step: Step) -> Delta | None:
        """One range stores all of a replicated relation's delta, so that its readers need one request."""
        relation = self.relations[name]
        is_chosen = step.first_row_id % self._router.range_count == self._router.range_index
        is_owned = is_chosen or not self.layouts[name].is_replicated
        return relation.read_delta() if is_owned and len(relation.added) + len(relation.deleted) else None
