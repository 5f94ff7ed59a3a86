"""The operator of an `Aggregate`.

    state_after(group) = state_before(group) + Σ added(group) - Σ deleted(group)

Each range first adds up its own changed rows, and sends one difference for each group to the group's owner.
So a hot group costs its owner one row per range and step. The output relation is the only state.

Deferred errors are no differences: a group's cause must name a row that still has one. So every range sends
all of its errors in every step, and a group that is written gets exactly those.
"""

from collections.abc import Sequence

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from crossfeed.columnar.arrays import Indexes, get_array, get_arrays
from crossfeed.columnar.hashing import assign_group_ids_by_hash
from crossfeed.engine.distribution.partitioning import assign_group_partitions, hash_groups
from crossfeed.engine.distribution.routing import Delivery
from crossfeed.engine.operators.accumulators import (
    add_differences,
    compute_differences,
    convert_to_state,
    get_difference_type,
)
from crossfeed.engine.operators.base import Operator, OperatorResult, OperatorRun, RangeState
from crossfeed.engine.relations.error_causes import get_column_bit, sample_recorded_errors, split_group_errors
from crossfeed.engine.relations.layout import ERROR_CAUSE_COLUMN, ERROR_MASK_COLUMN, GROUP_HASH_COLUMN
from crossfeed.engine.relations.relation import UNCHANGED
from crossfeed.engine.step import Step, StepContext
from crossfeed.model.deltas import Delta
from crossfeed.model.operations import Aggregate
from crossfeed.model.partitions import PARTITION_COLUMN
from crossfeed.model.row_errors import ErrorSample, ViewErrors

# The difference of a `value` accumulator has a priority, and the highest one replaces the others.
_NO_CHANGE, _STORED, _DELETED, _ADDED = range(4)


def _get_priority_name(name: str) -> str:
    return f"{name}_priority"


def _find_maximum_rows(priorities: np.ndarray, group_ids: Indexes, group_count: int) -> Indexes:
    ranked_rows = np.zeros(group_count, np.int64)
    np.maximum.at(ranked_rows, group_ids, priorities.astype(np.int64) << 32 | np.arange(len(group_ids)))
    return ranked_rows & 0xFFFFFFFF


class AggregateOperator(Operator):
    """A table of differences has the output's data columns under their stored names, and the priorities."""

    def __init__(self, aggregate: Aggregate, state: RangeState) -> None:
        self._aggregate = aggregate
        self._state = state
        self._relation = state.relations[aggregate.name]
        self._relation.create_index((GROUP_HASH_COLUMN,))
        self._relation.create_index(self._relation.key_names)
        names, key_count = (
            list(state.layouts[aggregate.name].stored_names.values()),
            len(aggregate.partition_by),
        )
        self._key_names = names[:key_count]
        self._accumulators = dict(zip(names[key_count:], aggregate.accumulators, strict=True))
        self._value_names = [name for name, item in self._accumulators.items() if item.function == "value"]
        priorities = [pa.field(_get_priority_name(name), pa.int8()) for name in self._value_names]
        self._sum_names = [name for name, item in self._accumulators.items() if item.function == "sum"]
        fields = [
            item.with_type(get_difference_type(item.type)) if item.name in self._sum_names else item
            for item in map(self._relation.schema.field, names)
        ]
        has_errors = bool(state.layouts[aggregate.name].error_names)
        self._error_names = [ERROR_MASK_COLUMN, ERROR_CAUSE_COLUMN] * has_errors
        self._schema = pa.schema([*fields, *priorities, *map(self._relation.schema.field, self._error_names)])

    def list_inputs(self, step: Step) -> Sequence[str]:
        return self._aggregate.inputs

    def run_step(self, context: StepContext, deltas: Sequence[Delta | None]) -> OperatorRun:
        channel, router = (self._aggregate.name, 0), self._state.router
        deliveries: list[Delivery] = []
        errors, tables = self._read_errors()
        if tables := tables + [self._read_differences(index) for index, delta in enumerate(deltas) if delta]:
            differences = self._add_by_group(pa.concat_tables(tables))[0]
            deliveries.append((channel, differences, self._find_owners(differences)))
        received = (yield deliveries)[channel]
        if self._aggregate.is_global and not UNCHANGED[self._relation.states].any():
            empty_group = self._build_differences({self._key_names[0]: pa.array([True])})
            received += [empty_group] if self._find_owners(empty_group)[0] == router.range_index else []
        if received:
            self._update_groups(pa.concat_tables(received), context)
        return OperatorResult(self._relation.read_delta(), ViewErrors(errors))

    def _read_errors(self) -> tuple[ErrorSample, list[pa.Table]]:
        """Return the errors that block the view, and any deferred ones in a table of differences."""
        name, key_names = self._aggregate.inputs[0], self._aggregate.partition_by
        relation = self._state.relations[name]
        if not (self._aggregate.reports_errors and len(relation.list_error_slots())):
            return ErrorSample(), []
        if not self._error_names:
            return sample_recorded_errors(relation), []
        errors, rows = split_group_errors(relation, self._state.layouts[name], key_names)
        columns = dict(zip([*self._key_names, *self._error_names], rows.columns, strict=True))
        bits = sum(map(get_column_bit, range(len(key_names), len(self._aggregate.columns))))
        columns[ERROR_MASK_COLUMN] = pc.bit_wise_or(columns[ERROR_MASK_COLUMN], bits)
        return errors, [self._build_differences(columns)] if rows.num_rows else []

    def _find_owners(self, differences: pa.Table) -> np.ndarray:
        partitions = assign_group_partitions(get_arrays(differences, self._key_names))
        return self._state.router.find_owners(partitions.to_numpy())

    def _read_differences(self, input_index: int) -> pa.Table:
        input_name = self._aggregate.inputs[input_index]
        relation, stored_names = (
            self._state.relations[input_name],
            self._state.layouts[input_name].stored_names,
        )
        slots = np.concatenate([relation.deleted, relation.added])
        is_added = np.arange(len(slots)) >= len(relation.deleted)
        arrays = dict(
            zip(stored_names, relation.read_columns(list(stored_names.values()), slots), strict=True)
        )
        columns = dict(zip(self._key_names, (arrays[n] for n in self._aggregate.partition_by), strict=True))
        for name, item in self._accumulators.items():
            if item.input_index == input_index:
                arguments = [arrays[argument] for argument in item.arguments]
                columns[name] = compute_differences(item, arguments, is_added, self._schema.field(name).type)
                if name in self._value_names:
                    columns[_get_priority_name(name)] = pa.array(
                        np.where(is_added, _ADDED, _DELETED), pa.int8()
                    )
        return self._build_differences(columns)

    def _build_differences(self, columns: dict[str, pa.Array]) -> pa.Table:
        row_count = len(columns[self._key_names[0]])
        missing = {
            item.name: pa.nulls(row_count, item.type) for item in self._schema if item.name not in columns
        }
        return pa.table(columns | missing, schema=self._schema)

    def _add_by_group(self, differences: pa.Table) -> tuple[pa.Table, Indexes]:
        """Return one difference for each group, and the index in it of each row's group."""
        keys = get_arrays(differences, self._key_names)
        group_ids, group_count = assign_group_ids_by_hash(keys)
        rows = _find_maximum_rows(np.zeros(len(group_ids)), group_ids, group_count)
        columns = {name: key.take(rows) for name, key in zip(self._key_names, keys, strict=True)}
        for name, item in self._accumulators.items():
            if item.function == "value":
                priorities = get_array(differences, _get_priority_name(name)).fill_null(_NO_CHANGE)
                rows = _find_maximum_rows(priorities.to_numpy(), group_ids, group_count)
                columns[name] = get_array(differences, name).take(rows)
                columns[_get_priority_name(name)] = priorities.take(rows)
            else:
                columns[name] = add_differences(get_array(differences, name), group_ids, group_count)
        if self._error_names and differences[ERROR_MASK_COLUMN].null_count < len(group_ids):
            groups = (
                differences.select(self._error_names)
                .append_column("group", [group_ids])
                .group_by("group", use_threads=False)
            )
            errors = groups.aggregate([(ERROR_MASK_COLUMN, "max"), (ERROR_CAUSE_COLUMN, "min")]).sort_by(
                "group"
            )
            columns[ERROR_MASK_COLUMN] = get_array(errors, f"{ERROR_MASK_COLUMN}_max")
            columns[ERROR_CAUSE_COLUMN] = get_array(errors, f"{ERROR_CAUSE_COLUMN}_min")
        return self._build_differences(columns), group_ids

    def _update_groups(self, differences: pa.Table, context: StepContext) -> None:
        relation, layout = self._relation, self._state.layouts[self._aggregate.name]
        # Another group with one of these hashes is read too, and is written back unchanged.
        hashes = hash_groups(get_arrays(differences, self._key_names)).unique()
        _, slots = relation.probe((GROUP_HASH_COLUMN,), [hashes], UNCHANGED)
        stored = relation.read_rows(relation.schema.names, slots)
        priority = pa.array(np.full(len(slots), _STORED, np.int8))
        state = {name: get_array(stored, name) for name in layout.stored_names.values()} | dict.fromkeys(
            map(_get_priority_name, self._value_names), priority
        )
        groups, group_ids = self._add_by_group(
            pa.concat_tables([differences, self._build_differences(state)])
        )

        row_ids = np.zeros(groups.num_rows, np.int64)
        row_ids[group_ids[differences.num_rows :]] = stored[relation.key_names[0]].to_numpy()
        row_ids[row_ids == 0] = context.allocate_row_ids(groups.num_rows - len(slots))
        keys = get_arrays(groups, self._key_names)
        columns = {
            name: get_array(groups, name) for name in (*layout.stored_names.values(), *self._error_names)
        }
        columns |= {relation.key_names[0]: pa.array(row_ids), GROUP_HASH_COLUMN: hash_groups(keys)}
        columns[PARTITION_COLUMN] = assign_group_partitions(keys)
        columns |= {n: convert_to_state(columns[n], relation.schema.field(n).type) for n in self._sum_names}
        for name, item in self._accumulators.items():
            if item.function == "count":
                columns[name] = columns[name].fill_null(0)
        rows = pa.table(columns, schema=relation.schema)
        if not self._aggregate.is_global:
            rows = rows.filter(columns[next(iter(self._accumulators))].to_numpy() > 0)
        relation.apply_delta(relation.cancel_updates(Delta(stored, rows)))
