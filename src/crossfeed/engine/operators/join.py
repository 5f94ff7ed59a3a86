"""The operator of a `Stage`: a delta join, a filter and a projection.

    d(stage) = project(filter(d(inputs[0] ⋈ inputs[1] ⋈ ...)))

Expressions are evaluated only for added tuples. If any decides which rows exist or where they are stored, the
stage records its output rows in a lineage, and takes the deleted ones from there.
"""

from collections.abc import Sequence

import pyarrow as pa

from crossfeed.columnar.arrays import get_arrays
from crossfeed.engine.distribution.hot_keys import HotKeyJoin
from crossfeed.engine.distribution.partitioning import assign_group_partitions, assign_partitions, hash_groups
from crossfeed.engine.joins.delta_join import DeltaJoin
from crossfeed.engine.joins.fill import Driver, DriverDelta
from crossfeed.engine.joins.limited_join import LimitedJoin
from crossfeed.engine.joins.lineage import Lineage
from crossfeed.engine.joins.tuple_evaluator import EvaluatedTuples
from crossfeed.engine.joins.tuples import TupleReader
from crossfeed.engine.operators.base import Operator, OperatorResult, OperatorRun, RangeState
from crossfeed.engine.relations.error_causes import sample_recorded_errors
from crossfeed.engine.relations.layout import get_fact_errors_name, get_lineage_name
from crossfeed.engine.relations.relation import UNCHANGED
from crossfeed.engine.step import Step, StepContext
from crossfeed.model.deltas import Delta
from crossfeed.model.hot_keys import NO_HOT_KEYS, KeyDigests
from crossfeed.model.plan import Stage
from crossfeed.model.row_errors import ViewErrors


class JoinOperator(Operator):
    """An output row's partition follows from `stage.partition_by`, or else is that of its tuple."""

    def __init__(self, stage: Stage, state: RangeState) -> None:
        self._stage = stage
        self._state = state
        self._layout = state.layouts[stage.name]
        self._reader = TupleReader(stage, state.relations, state.layouts)
        self._reader.create_indexes()
        self._hot_keys = HotKeyJoin(
            state.plan, stage, state.relations, state.layouts, state.router, state.spreadable_names
        )
        self._driver = Driver(state.relations[stage.inputs[0]])
        output_names = [output.column.name for output in stage.outputs]
        self._partition_indexes = list(map(output_names.index, stage.partition_by))
        relation = state.relations.get(get_lineage_name(stage.name))
        self._lineage = Lineage(relation, self._reader) if relation else None
        is_view = stage.name == state.plan.view.name
        self._fact_errors = state.relations.get(get_fact_errors_name(state.plan)) if is_view else None

    def list_inputs(self, step: Step) -> Sequence[str]:
        return self._stage.inputs

    def run_step(self, context: StepContext, deltas: Sequence[Delta | None]) -> OperatorRun:
        step, delta = context.step, None
        copies = yield from self._hot_keys.exchange_copies(step.hot_keys)
        with self._hot_keys.include_copies(step.hot_keys, copies):
            reports = self._hot_keys.build_reports(step.hot_keys, step.hot_key_row_count, step.first_row_id)
            for name, report in reports.items():
                context.hot_key_reports[name].append(report)
            driver = self._driver.compute_delta(fill := step.fills.get(self._stage.name))
            if fill:
                context.watermarks[self._stage.name] = self._driver.propose_watermark(fill)
            if any(deltas) or copies or len(driver.added):
                delta = self._compute_delta(step, driver)
        errors = self._reader.sample_right_key_errors(1, self._state.router.range_index)
        if self._fact_errors and not self._state.plan.binding:
            errors += sample_recorded_errors(self._fact_errors)
        return OperatorResult(delta, ViewErrors(errors))

    def clear_caches(self) -> None:
        self._driver.clear_cache()

    def _compute_delta(self, step: Step, driver: DriverDelta) -> Delta:
        reader, hot_keys = self._reader, step.hot_keys.get(self._stage.name, NO_HOT_KEYS)
        join = DeltaJoin(reader, self._state.evaluator, self._lineage, step.max_join_growth, driver)
        key_column_count = 1 + self._layout.key_count
        select_own_tuples = self._hot_keys.select_own_tuples
        truncation_flags = []
        if self._lineage:
            if self._stage.match_limit:
                limited_join = LimitedJoin(reader, self._state.evaluator, self._lineage, driver)
                added = join.evaluator.evaluate_tuples(limited_join.update_prefixes())
                truncation_flags = [limited_join.get_truncation_flags(added.tuples)]
            else:
                self._lineage.delete_tuples(select_own_tuples(join.find_deleted_candidates()))
                tuples = self._lineage.select_new_tuples(select_own_tuples(join.find_added()))
                added = join.evaluator.evaluate_tuples(tuples)
            self._lineage.delete_keys(added.tuples)
            deleted_keys, deleted_values = self._lineage.read_deleted()
        else:
            deleted = select_own_tuples(join.find_deleted_candidates())
            added = join.evaluator.evaluate_tuples(select_own_tuples(join.find_added()))
            deleted_keys = self._hot_keys.read_keys(reader, deleted)
            deleted_values = [
                join.evaluator.read_copied_output(self._stage.outputs[index], deleted)
                for index in self._partition_indexes
            ]
        added_keys = self._hot_keys.read_keys(reader, added.tuples)
        added_values = [added.values[index] for index in self._partition_indexes]
        if self._lineage:
            self._lineage.add_tuples(added.tuples, added_keys, added_values + truncation_flags)

        names = self._layout.schema.names
        inserted = [*self._route_keys(added_keys, added_values, hot_keys.after), *added.values]
        inserted += [hash_groups(added_values)] if self._stage.placement == "group" else []
        inserted += [added.error_masks, added.causes] if self._layout.error_names else []
        delta = Delta(
            pa.table(
                self._route_keys(deleted_keys, deleted_values, hot_keys.before), names[:key_column_count]
            ),
            pa.table(inserted, names),
        )
        self._record_fact_errors(delta.deleted, added_keys, added)
        return delta

    def _route_keys(
        self, keys: list[pa.Array], values: Sequence[pa.Array], hot_keys: KeyDigests
    ) -> list[pa.Array]:
        """Replace the tuple's partition, which leads `keys`, by that of the partition key's `values`."""
        if self._stage.placement == "group":
            return [assign_group_partitions(values), *keys[1:]]
        return [assign_partitions(values, keys[1:], hot_keys), *keys[1:]] if values else keys

    def _record_fact_errors(
        self, deleted: pa.Table, added_keys: Sequence[pa.Array], added: EvaluatedTuples
    ) -> None:
        """Workers do not hold the view's rows, so they keep those with an error in a relation of its own."""
        if (errors := self._fact_errors) is None:
            return
        if len(errors.error_slots):
            keys = get_arrays(deleted, errors.key_names)
            errors.delete_slots(errors.probe(errors.key_names, keys, UNCHANGED)[1])
        if added.causes.null_count < len(added.causes):
            rows = pa.table([*added_keys, added.causes], errors.schema.names)
            errors.add_rows(rows.filter(added.causes.is_valid()))
