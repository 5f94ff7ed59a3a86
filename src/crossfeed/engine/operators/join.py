"""What the operators of a `Stage` have in common: a delta join, a filter and a projection.

    d(stage) = project(filter(d(inputs[0] ⋈ inputs[1] ⋈ ...)))

The delta is computed in batches, whose order does not matter: all deletes refer to the rows before the step.
If an expression decides which rows exist or where they are stored, a stable stage evaluates it again for the
deleted tuples. Any other records its output rows in a lineage, and takes the deleted ones from there.
"""

import itertools
import math
from abc import abstractmethod
from collections import defaultdict
from collections.abc import Generator, Hashable, Iterable, Iterator, Sequence
from typing import NamedTuple

import pyarrow as pa

from crossfeed.columnar.indexed_table import NO_SLOTS
from crossfeed.engine.distribution.hot_keys import HotKeyJoin
from crossfeed.engine.distribution.partitioning import assign_group_partitions, assign_partitions, hash_groups
from crossfeed.engine.distribution.routing import Delivery, Received
from crossfeed.engine.joins.delta_join import DeltaJoin
from crossfeed.engine.joins.fill import Driver, DriverDelta
from crossfeed.engine.joins.limited_join import LimitedJoin
from crossfeed.engine.joins.lineage import Lineage
from crossfeed.engine.joins.period_changes import PeriodChanges
from crossfeed.engine.joins.tuple_evaluator import EvaluatedTuples, TupleEvaluator
from crossfeed.engine.joins.tuples import (
    DriverFilter,
    TupleReader,
    Tuples,
    find_driver_filter,
    peek_single,
    split_tuples,
)
from crossfeed.engine.joins.unchanged_tuples import UpdateFilter
from crossfeed.engine.operators.base import Operator, RangeState
from crossfeed.engine.relations.layout import get_lineage_name
from crossfeed.engine.relations.relation import Relation
from crossfeed.engine.step import Step, StepContext
from crossfeed.model.deltas import Delta
from crossfeed.model.errors import TransientError
from crossfeed.model.hot_keys import NO_HOT_KEYS, HotKeyReport, KeyDigests
from crossfeed.model.partitions import PARTITION_COLUMN
from crossfeed.model.plan import Stage
from crossfeed.model.row_errors import ErrorSample
from crossfeed.planner.periods import find_period_join

USES_DRIVER_FILTERS = True
"""Without it, a filter on input 0 is evaluated after the joins. Tests compare the two."""

_PARTS_PER_BATCH = 4

Rounds = Generator[list[Delivery], Received, None]


class TupleChanges(NamedTuple):
    """`batches` has deleted and added tuples. Finding them changes no state, so they may be left unread."""

    driver: DriverDelta
    evaluator: TupleEvaluator
    batches: Iterator[tuple[Tuples, Tuples]]
    is_single_batch: bool
    shared_searches: dict[Hashable, Tuples] | None = None
    limited_join: LimitedJoin | None = None

    def get_shared_searches(self) -> dict[Hashable, Tuples]:
        """Return where to keep what is derived from a batch. Only a single one can be shared."""
        return self.shared_searches if self.shared_searches is not None and self.is_single_batch else {}


def _limit_tuples(pairs: Iterator[tuple[Tuples, Tuples]], max_count: int) -> Iterator[tuple[Tuples, Tuples]]:
    count = 0
    for deleted, added in pairs:
        if (count := count + max(len(deleted[0]), len(added[0]))) > max_count:
            raise TransientError(f"a join changes over {max_count} rows, so the step is split into slices")
        yield deleted, added


class JoinOperator(Operator):
    """An output row's partition follows from `stage.partition_by`, or else is that of its tuple."""

    def __init__(self, stage: Stage, state: RangeState) -> None:
        self._stage = stage
        self._state = state
        self._layout = state.layouts[stage.name]
        self._reader = reader = TupleReader(stage, state.relations, state.layouts)
        reader.create_indexes()
        self._hot_keys = HotKeyJoin(
            state.plan, stage, state.relations, state.layouts, state.router, state.spreadable_names
        )
        self._driver = Driver(state.relations[stage.inputs[0]])
        output_names = [output.column.name for output in stage.outputs]
        self._partition_indexes = list(map(output_names.index, stage.partition_by))
        self._partition_outputs = [stage.outputs[index] for index in self._partition_indexes]
        relation = state.relations.get(get_lineage_name(stage.name))
        self._lineage = Lineage(relation, reader) if relation else None
        period = None if self._lineage else find_period_join(state.plan, stage)
        self._periods = period and PeriodChanges(period, reader, state.evaluator)
        self._driver_filter: DriverFilter | None = None
        self._has_common_join = False
        self._no_tuples = [NO_SLOTS] * len(stage.inputs)
        self._update_filter = UpdateFilter(reader)
        self._finds_candidates = bool(self._lineage) and any(map(reader.is_selective, reader.joins))
        has_computed_key = not all(output.expression.is_column for output in self._partition_outputs)
        self._evaluates_deletes = stage.is_streamed or (
            not self._lineage and (stage.has_conditions or has_computed_key)
        )
        # Without unread columns, nearly every update changes the output, so comparing gains nothing.
        # An aggregate adds a pair up as fast as it is compared, and writes no group that stays equal.
        self._drops_unchanged = self._update_filter.has_unread_columns and not (
            self._finds_candidates or stage.is_streamed
        )
        for relation, names in zip(reader.relations, self._update_filter.stored_names, strict=True):
            if self._drops_unchanged or self._evaluates_deletes:
                relation.column_cache.shared_names.update(names)
        for index in stage.key_inputs if self._drops_unchanged else ():
            reader.relations[index].column_cache.shared_names.update(reader.relations[index].key_names)
        reader.relations[0].column_cache.shared_names.update([PARTITION_COLUMN] * self._drops_unchanged)

    @staticmethod
    def plan_searches(operators: Iterable["JoinOperator"]) -> None:
        """Evaluate a filter on input 0 before the joins, if all `operators` with the same first join have it.

        Otherwise one shared search without the filters costs less than a search for each.
        """
        candidates: dict[str, dict[JoinOperator, DriverFilter | None]] = defaultdict(dict)
        for operator in (item for item in operators if item._stage.joins):
            prefix = operator._reader.unconditional_prefixes.get(1, operator._stage.name)
            is_eligible = USES_DRIVER_FILTERS and not operator._lineage
            candidates[prefix][operator] = find_driver_filter(operator._stage) if is_eligible else None
        for filters in candidates.values():
            is_common = len({item and item.key for item in filters.values()}) == 1
            for operator, driver_filter in filters.items():
                operator._driver_filter = driver_filter if is_common else None
                operator._has_common_join = len(filters) > 1

    def list_inputs(self, step: Step) -> Sequence[str]:
        return self._stage.inputs

    def clear_caches(self) -> None:
        self._driver.clear_cache()

    def close(self) -> None:
        if self._periods:
            self._periods.close()

    @abstractmethod
    def _emit_changes(self, context: StepContext, driver: DriverDelta | None) -> Rounds:
        """`driver` is None if no input has changed. While an input has hot keys, rounds must be exclusive."""

    def _run_stage(self, context: StepContext, deltas: Sequence[Delta | None]) -> Rounds:
        step = context.step
        is_filling, has_hot_inputs = (
            self._stage.name in step.fills,
            self._hot_keys.has_hot_inputs(step.hot_keys),
        )
        if not (any(deltas) or is_filling or has_hot_inputs):
            self._driver.clear_cache()
            for name in self._hot_keys.spreadable_names:  # All ranges must report on the same relations.
                context.hot_key_reports[name].append(HotKeyReport({}, ()))
            yield from self._emit_changes(context, None)
            return
        copies = yield from self._hot_keys.exchange_copies(step.hot_keys)
        with self._hot_keys.include_copies(step.hot_keys, copies):
            reports = self._hot_keys.build_reports(step.hot_keys, step.hot_key_row_count, step.first_row_id)
            for name, report in reports.items():
                context.hot_key_reports[name].append(report)
            driver = self._driver.compute_delta(fill := step.fills.get(self._stage.name))
            if fill:
                context.watermarks[self._stage.name] = self._driver.propose_watermark(fill)
            yield from self._emit_changes(
                context, driver if any(deltas) or copies or len(driver.added) else None
            )

    def _sample_key_errors(self) -> ErrorSample:
        return self._reader.sample_right_key_errors(1, self._state.router.range_index)

    def _find_changes(self, context: StepContext, driver: DriverDelta) -> TupleChanges:
        reader, no_tuples = self._reader, self._no_tuples
        has_hot_inputs = self._hot_keys.has_hot_inputs(context.step.hot_keys)
        sizes = map(Relation.estimate_row_size, reader.relations, self._update_filter.stored_names)
        batch_row_count = context.get_batch_row_count(row_size=sum(sizes) + 8 * len(reader.relations))
        is_limited = len(reader.relations) > 1 and self._stage.name not in context.step.fills
        if is_limited:  # A step that will be abandoned should not compute a larger batch first.
            batch_row_count = min(batch_row_count, context.step.max_joined_row_count)
        input_delta = self._periods.find_effective_delta(batch_row_count) if self._periods else None
        is_shared = not (has_hot_inputs or input_delta or self._stage.name in context.step.fills)
        searches = context.get_shared_searches() if is_shared else None
        join = DeltaJoin(
            reader,
            self._state.evaluator,
            self._lineage,
            driver,
            batch_row_count,
            searches,
            not self._finds_candidates,
            input_delta,
            self._driver_filter,
            context.max_search_size if is_shared and self._has_common_join else 0,
        )
        if self._stage.match_limit and self._lineage:
            return self._find_limited_changes(self._lineage, driver, join.evaluator, batch_row_count)
        drops_unchanged = self._drops_unchanged and not has_hot_inputs
        only_deleted, deleted = peek_single(
            join.iterate_deleted(self._evaluates_deletes or drops_unchanged), no_tuples
        )
        only_added, added = peek_single(join.iterate_added(), no_tuples)
        is_single_batch = only_deleted is not None and only_added is not None
        if not is_single_batch:  # The search holds several batches, and smaller ones stay in the CPU's cache.
            part_size = math.ceil(batch_row_count / _PARTS_PER_BATCH)
            deleted, added = (
                itertools.chain.from_iterable(split_tuples(item, part_size) for item in batches)
                for batches in (deleted, added)
            )
        pairs: Iterator[tuple[Tuples, Tuples]] = itertools.zip_longest(deleted, added, fillvalue=no_tuples)
        if self._finds_candidates and not is_single_batch:  # The lineage must first lose all deleted tuples.
            pairs = itertools.chain(
                ((item, no_tuples) for item in deleted), ((no_tuples, item) for item in added)
            )

        if is_limited:
            pairs = _limit_tuples(pairs, context.step.max_joined_row_count)
        changes = TupleChanges(driver, join.evaluator, pairs, is_single_batch, searches)

        def select_changed(deleted: Tuples, added: Tuples) -> tuple[Tuples, Tuples]:
            has_pairs = drops_unchanged and len(deleted[0]) and len(added[0])
            if has_pairs and not any(map(join.evaluator.may_have_errors, (deleted, added))):
                return self._update_filter.drop_unchanged(deleted, added, changes.get_shared_searches())
            return self._hot_keys.select_own_tuples(deleted), self._hot_keys.select_own_tuples(added)

        return changes._replace(batches=itertools.starmap(select_changed, pairs))

    def _find_limited_changes(
        self, lineage: Lineage, driver: DriverDelta, evaluator: TupleEvaluator, batch_row_count: int
    ) -> TupleChanges:
        """Reading a batch deletes from the lineage, and gives only the added tuples."""
        join = LimitedJoin(self._reader, self._state.evaluator, lineage, driver)
        batches = join.list_batches(batch_row_count)
        pairs = ((self._no_tuples, join.update_prefixes(batch)) for batch in batches)
        return TupleChanges(driver, evaluator, pairs, len(batches) == 1, limited_join=join)

    def _iterate_deltas(self, step: Step, changes: TupleChanges) -> Iterator[tuple[Delta, pa.Array]]:
        """Yield each batch's delta, and the cause of the error in each of its inserted rows."""
        hot_keys = step.hot_keys.get(self._stage.name, NO_HOT_KEYS)
        deleted_count = len(self._lineage.relation.deleted) if self._lineage else 0
        for deleted, tuples in changes.batches:
            if not (len(deleted[0]) or len(tuples[0]) or self._stage.match_limit):
                continue
            if self._lineage:
                added = self._update_lineage(self._lineage, changes, deleted, tuples)
                deleted_keys, deleted_values = self._lineage.read_deleted(deleted_count)
                deleted_count = len(self._lineage.relation.deleted)
            else:
                added = changes.evaluator.evaluate_tuples(tuples)
                deleted_keys, deleted_values = self._read_deleted(changes.evaluator, deleted)
            deleted_keys = self._route_keys(deleted_keys, deleted_values, hot_keys.before)
            deleted_rows = pa.table(deleted_keys, self._layout.schema.names[: len(deleted_keys)])
            yield Delta(deleted_rows, self._build_rows(added, hot_keys.after)), added.causes

    def _read_deleted(
        self, evaluator: TupleEvaluator, tuples: Tuples
    ) -> tuple[list[pa.Array], list[pa.Array]]:
        """Return the keys of the rows that `tuples` gave, and their values of the partition key."""
        if self._evaluates_deletes:
            tuples, values, *_ = evaluator.evaluate_tuples(tuples, self._partition_outputs)
        else:
            values = [evaluator.read_copied_output(output, tuples) for output in self._partition_outputs]
        return self._hot_keys.read_keys(self._reader, tuples), values

    def _update_lineage(
        self, lineage: Lineage, changes: TupleChanges, deleted: Tuples, tuples: Tuples
    ) -> EvaluatedTuples:
        """Return the evaluated `tuples`."""
        truncation_flags = []
        if limited_join := changes.limited_join:
            added = changes.evaluator.evaluate_tuples(tuples)
            truncation_flags = [limited_join.get_truncation_flags(added.tuples)]
        else:
            lineage.delete_tuples(deleted)
            added = changes.evaluator.evaluate_tuples(lineage.select_new_tuples(tuples))
        lineage.delete_keys(added.tuples)
        values = [added.values[index] for index in self._partition_indexes] + truncation_flags
        lineage.add_tuples(added.tuples, self._hot_keys.read_keys(self._reader, added.tuples), values)
        return added

    def _build_rows(self, added: EvaluatedTuples, hot_keys: KeyDigests) -> pa.Table:
        values = [added.values[index] for index in self._partition_indexes]
        keys = self._hot_keys.read_keys(self._reader, added.tuples)
        arrays = [*self._route_keys(keys, values, hot_keys), *added.values]
        arrays += [hash_groups(values)] if self._stage.placement == "group" else []
        arrays += [added.error_masks, added.causes] if self._layout.error_names else []
        return pa.table(arrays, self._layout.schema.names)

    def _route_keys(
        self, keys: list[pa.Array], values: Sequence[pa.Array], hot_keys: KeyDigests
    ) -> list[pa.Array]:
        """Replace the tuple's partition, which leads `keys`, by that of the partition key's `values`."""
        if self._stage.placement == "group":
            return [assign_group_partitions(values), *keys[1:]]
        return [assign_partitions(values, keys[1:], hot_keys), *keys[1:]] if values else keys
