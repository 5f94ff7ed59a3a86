"""The operator of an `Aggregate`.

    state_after(group) = state_before(group) + Σ added(group) - Σ deleted(group)

Each range first adds up its own changed rows, and sends one difference for each group to the group's owner.
So a hot group costs its owner one row per range and step. The output relation is the only state.

A range whose differences exceed the step's memory spills them by the hash of their group, and tells all
ranges. They then exchange a few buckets in each round, so that every group is still written once.

Deferred errors are no differences: a group's cause must name a row that still has one. So every range sends
all of its errors in every step, and a group that is written gets exactly those.
"""

import functools
import math
from collections.abc import Sequence

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from crossfeed.columnar.arrays import compare_arrays, get_array, get_arrays, normalize_key
from crossfeed.columnar.indexed_table import NO_LIMIT
from crossfeed.columnar.spilled_rows import BUCKET_COUNT, SpilledRows
from crossfeed.engine.distribution.partitioning import assign_group_partitions, hash_groups
from crossfeed.engine.distribution.routing import ALL_RANGES, Delivery
from crossfeed.engine.operators.base import ExclusiveRound, Operator, OperatorResult, OperatorRun, RangeState
from crossfeed.engine.operators.differences import ERROR_NAMES, Differences
from crossfeed.engine.relations.error_causes import get_column_bit, sample_recorded_errors, split_group_errors
from crossfeed.engine.relations.layout import ERROR_MASK_COLUMN, GROUP_HASH_COLUMN
from crossfeed.engine.relations.relation import UNCHANGED, SignedRows
from crossfeed.engine.step import Step, StepContext
from crossfeed.model.deltas import Delta
from crossfeed.model.operations import Aggregate
from crossfeed.model.partitions import PARTITION_COLUMN
from crossfeed.model.row_errors import ErrorSample, ViewErrors

_DIFFERENCES, _ROUND_COUNTS = ("differences", 0), ("rounds", 0)


class AggregateOperator(Operator):
    def __init__(self, aggregate: Aggregate, state: RangeState) -> None:
        self._aggregate = aggregate
        self._state = state
        self._relation = state.relations[aggregate.name]
        self._relation.create_index((GROUP_HASH_COLUMN,))
        self._differences = Differences(aggregate, state.layouts)
        self._key_names = self._differences.key_names
        self._inputs = [state.relations[name] for name in aggregate.inputs]
        self._listeners = [functools.partial(self._add_rows, index) for index in range(len(self._inputs))]
        for relation, listener in zip(self._inputs, self._listeners, strict=True):
            relation.stream_listeners.append(listener)
        self.clear_caches()

    def list_inputs(self, step: Step) -> Sequence[str]:
        return self._aggregate.inputs

    def clear_caches(self) -> None:
        self._pending: list[pa.Table] = []
        self._spilled: SpilledRows | None = None

    def close(self) -> None:
        for relation, listener in zip(self._inputs, self._listeners, strict=True):
            relation.stream_listeners.remove(listener)

    def run_step(self, context: StepContext, deltas: Sequence[Delta | None]) -> OperatorRun:
        errors = self._read_errors(context)
        for index in range(len(self._inputs)):
            self._read_stored_changes(index, context)
        if self._aggregate.is_global and not UNCHANGED[self._relation.states].any():
            empty_group = self._differences.build_table({self._key_names[0]: pa.array([True])})
            if self._find_owners(empty_group)[0] == self._state.router.range_index:
                self._add_differences(empty_group, context)

        batch_row_count = context.get_batch_row_count([self._relation, self._relation])
        if self._spilled:
            round_count = min(math.ceil(self._spilled.row_count / batch_row_count), BUCKET_COUNT)
            received = yield [(_ROUND_COUNTS, pa.table({"count": [round_count]}), ALL_RANGES)]
        else:
            deliveries, self._pending = self._list_deliveries(self._pending), []
            received = yield deliveries
        if _ROUND_COUNTS in received:
            spilled = self._spill_rows(received[_DIFFERENCES])
            round_count = max(max(table["count"].to_pylist()) for table in received[_ROUND_COUNTS])
            for buckets in np.array_split(range(BUCKET_COUNT), round_count):
                received = yield ExclusiveRound(self._list_deliveries(list(spilled.read_rows(buckets))))
                self._update_groups(received[_DIFFERENCES], context)
            self._spilled = None
        else:
            self._update_groups(received[_DIFFERENCES], context)
        return OperatorResult(self._relation.read_delta(), ViewErrors(errors))

    def _read_errors(self, context: StepContext) -> ErrorSample:
        """Return the errors that block the view, and add any deferred ones to the differences."""
        aggregate, relation = self._aggregate, self._inputs[0]
        if aggregate.keeps_errors or not (aggregate.reports_errors and len(relation.list_error_slots())):
            return ErrorSample()
        if not self._differences.defers_errors:
            return sample_recorded_errors(relation)
        layout = self._state.layouts[aggregate.inputs[0]]
        errors, rows = split_group_errors(relation, layout, aggregate.partition_by)
        columns = dict(zip([*self._key_names, *ERROR_NAMES], rows.columns, strict=True))
        bits = sum(map(get_column_bit, range(len(self._key_names), len(aggregate.columns))))
        columns[ERROR_MASK_COLUMN] = pc.bit_wise_or(columns[ERROR_MASK_COLUMN], bits)
        if rows.num_rows:
            self._add_differences(
                self._differences.add_tables([self._differences.build_table(columns)]), context
            )
        return errors

    def _read_stored_changes(self, input_index: int, context: StepContext) -> None:
        relation, names = self._inputs[input_index], self._differences.list_input_names(input_index)
        if (delta := relation.read_delta()) is None:
            return
        for part in delta.split(context.get_batch_row_count(row_size=relation.estimate_row_size(names))):
            old, new = (
                relation.read_columns(names, slots) for slots in (part.deleted_slots, part.added_slots)
            )
            columns = dict(zip(names, map(pa.concat_arrays, zip(old, new, strict=True)), strict=True))
            self._add_rows(input_index, SignedRows(columns, len(part.deleted_slots)), context)

    def _add_rows(self, input_index: int, rows: SignedRows, context: StepContext) -> None:
        self._add_differences(self._differences.reduce_rows(input_index, rows), context)

    def _add_differences(self, differences: pa.Table, context: StepContext) -> None:
        self._pending.append(differences)
        if context.has_free_memory and not self._spilled:
            context.reserve_memory(differences.get_total_buffer_size())
        else:
            self._spill_rows([])

    def _spill_rows(self, tables: Sequence[pa.Table]) -> SpilledRows:
        """Spill `tables` and the pending differences."""
        self._spilled = self._spilled or SpilledRows(self._differences.schema)
        for table in (*self._pending, *tables):
            self._spilled.add_rows(table, hash_groups(get_arrays(table, self._key_names)).to_numpy())
        self._pending = []
        return self._spilled

    def _list_deliveries(self, tables: Sequence[pa.Table]) -> list[Delivery]:
        if not tables:
            return []
        differences = tables[0] if len(tables) == 1 else self._differences.add_tables(tables)
        return [(_DIFFERENCES, differences, self._find_owners(differences))]

    def _find_owners(self, differences: pa.Table) -> np.ndarray:
        partitions = assign_group_partitions(get_arrays(differences, self._key_names))
        return self._state.router.find_owners(partitions.to_numpy())

    def _update_groups(self, tables: Sequence[pa.Table], context: StepContext) -> None:
        if not tables:
            return
        relation, identity_names = self._relation, self._differences.identity_names
        differences = self._differences.add_tables(tables)
        keys = get_arrays(differences, self._key_names)
        hashes = hash_groups(keys)
        rows, slots = relation.find_candidates((GROUP_HASH_COLUMN,), [hashes], UNCHANGED, NO_LIMIT)
        names = [name for name in relation.schema.names if name not in (PARTITION_COLUMN, GROUP_HASH_COLUMN)]
        stored = relation.read_rows(names, slots)
        pairs = zip(get_arrays(differences, identity_names), get_arrays(stored, identity_names), strict=True)
        matches = [compare_arrays(normalize_key(new), normalize_key(old), rows) for new, old in pairs]
        if not (is_match := np.logical_and.reduce(matches)).all():
            rows, slots, stored = rows[is_match], slots[is_match], stored.filter(is_match)

        columns = self._differences.add_to_state(differences, stored, rows)
        is_equal = np.ones(len(rows), np.bool_)
        for name in columns.keys() - identity_names:
            is_equal &= compare_arrays(columns[name], get_array(stored, name), rows)
        relation.delete_slots(slots[~is_equal])
        is_added = (columns[self._differences.count_name].to_numpy() > 0) | self._aggregate.is_global
        is_added[rows[is_equal]] = False
        row_ids = np.zeros(differences.num_rows, np.int64)
        row_ids[rows] = stored[relation.key_names[0]].to_numpy()
        [new_rows] = (is_added & (row_ids == 0)).nonzero()
        row_ids[new_rows] = context.allocate_row_ids(len(new_rows))
        columns |= {relation.key_names[0]: pa.array(row_ids), GROUP_HASH_COLUMN: hashes}
        columns[PARTITION_COLUMN] = assign_group_partitions(keys)
        groups = pa.table(columns, schema=relation.schema)
        relation.add_rows(groups if is_added.all() else groups.filter(is_added))
