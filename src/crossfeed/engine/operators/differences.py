"""Tables of an aggregate's differences, which have its output's columns under their stored names."""

from collections.abc import Mapping, Sequence

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from crossfeed.columnar.arrays import Indexes, find_representatives, get_array, get_arrays, take_arrays
from crossfeed.columnar.hashing import assign_group_ids_by_hash
from crossfeed.engine.operators.accumulators import add_differences, compute_differences, get_difference_type
from crossfeed.engine.relations.error_causes import EXISTENCE_BIT, get_column_bit
from crossfeed.engine.relations.layout import ERROR_CAUSE_COLUMN, ERROR_MASK_COLUMN, RelationLayout
from crossfeed.engine.relations.relation import SignedRows
from crossfeed.model.operations import Aggregate

ERROR_NAMES = (ERROR_MASK_COLUMN, ERROR_CAUSE_COLUMN)
# The difference of a `value` accumulator has a priority, and the highest one replaces the others.
_NO_CHANGE, _DELETED, _ADDED = range(3)


def _get_priority_name(name: str) -> str:
    return f"{name}_priority"


def _find_maximum_rows(priorities: np.ndarray, group_ids: Indexes, group_count: int) -> Indexes:
    ranked_rows = np.zeros(group_count, np.int64)
    np.maximum.at(ranked_rows, group_ids, priorities.astype(np.int64) << 32 | np.arange(len(group_ids)))
    return ranked_rows & 0xFFFFFFFF


def _group_rows(keys: Mapping[str, pa.Array]) -> tuple[dict[str, pa.Array], Indexes, int]:
    """Return the distinct rows of `keys`, the index among them of each row, and their number."""
    first, *others = keys.values()
    group_ids, group_count = assign_group_ids_by_hash([first, *(k for k in others if k.null_count < len(k))])
    rows = find_representatives(group_ids, group_count)
    return dict(zip(keys, take_arrays(keys.values(), rows), strict=True)), group_ids, group_count


class Differences:
    """A NULL is no difference.

    Attributes:
        identity_names: The columns that tell groups apart: `key_names`, and the errors if they are kept.
    """

    def __init__(self, aggregate: Aggregate, layouts: Mapping[str, RelationLayout]) -> None:
        self._aggregate, layout = aggregate, layouts[aggregate.name]
        self._input_layouts = [layouts[name] for name in aggregate.inputs]
        self._state_types = {item.name: item.type for item in layout.schema}
        names, key_count = list(layout.stored_names.values()), len(aggregate.partition_by)
        self.key_names, self.count_name = names[:key_count], names[key_count]
        self._accumulators = dict(zip(names[key_count:], aggregate.accumulators, strict=True))
        self._value_names = [name for name, item in self._accumulators.items() if item.function == "value"]
        self._sum_names = [name for name in self._accumulators if name not in self._value_names]
        error_names = ERROR_NAMES * bool(layout.error_names)
        self._kept_error_names = error_names * aggregate.keeps_errors
        self.defers_errors = bool(error_names) and aggregate.defers_errors
        self.identity_names = [*self.key_names, *self._kept_error_names]
        fields = [
            item.with_type(get_difference_type(item.type)) if item.name in self._sum_names else item
            for item in map(layout.schema.field, [*names, *error_names])
        ]
        self.schema = pa.schema([*fields, *((_get_priority_name(n), pa.int8()) for n in self._value_names)])
        self._types = {item.name: item.type for item in self.schema}

    def list_input_names(self, input_index: int) -> list[str]:
        """Return the stored columns that `reduce_rows` reads."""
        items = (item for item in self._accumulators.values() if item.input_index == input_index)
        names = dict.fromkeys([*self._aggregate.partition_by, *(n for item in items for n in item.arguments)])
        return [*self._input_layouts[input_index].get_stored_names(names), *self._kept_error_names]

    def reduce_rows(self, input_index: int, rows: SignedRows) -> pa.Table:
        """Return one difference for each group of `rows`. Rows without error columns have no error."""
        stored_names, deleted_count = self._input_layouts[input_index].stored_names, rows.deleted_count
        arrays = (rows.columns[stored_names[name]] for name in self._aggregate.partition_by)
        keys = dict(zip(self.key_names, arrays, strict=True))
        if self._kept_error_names and ERROR_MASK_COLUMN in rows.columns:
            keys[ERROR_MASK_COLUMN] = self._convert_error_masks(rows.columns[ERROR_MASK_COLUMN])
            keys[ERROR_CAUSE_COLUMN] = rows.columns[ERROR_CAUSE_COLUMN]
        columns, group_ids, group_count = _group_rows(keys)
        for name, item in self._accumulators.items():
            if item.input_index != input_index:
                continue
            values = rows.columns[stored_names[item.arguments[0]]] if item.arguments else None
            if name in self._value_names:
                last_rows = _find_maximum_rows(np.zeros(len(group_ids)), group_ids, group_count)
                is_deleted = last_rows < deleted_count
                columns[name] = pc.take(values, pa.array(last_rows, mask=is_deleted))
                columns[_get_priority_name(name)] = pa.array(
                    np.where(is_deleted, _DELETED, _ADDED), pa.int8()
                )
            else:
                result_type = self._types[name]
                columns[name] = compute_differences(
                    item, values, deleted_count, group_ids, group_count, result_type
                )
        return self.build_table(columns)

    def build_table(self, columns: dict[str, pa.Array]) -> pa.Table:
        row_count = len(columns[self.key_names[0]])
        arrays = [
            columns[n] if n in columns else pa.nulls(row_count, item) for n, item in self._types.items()
        ]
        return pa.Table.from_arrays(arrays, schema=self.schema)

    def add_tables(self, tables: Sequence[pa.Table]) -> pa.Table:
        """Return one difference for each group."""
        table = pa.concat_tables(tables).combine_chunks()
        keys = dict(zip(self.identity_names, get_arrays(table, self.identity_names), strict=True))
        columns, group_ids, group_count = _group_rows(keys)
        if group_count == table.num_rows:
            return table
        for name in self._sum_names:
            parts = [(get_array(table, name), group_ids)]
            columns[name] = add_differences(parts, group_count, self._types[name])
        for name in self._value_names:
            priorities = get_array(table, _get_priority_name(name)).fill_null(_NO_CHANGE)
            rows = _find_maximum_rows(priorities.to_numpy(), group_ids, group_count)
            columns[name], columns[_get_priority_name(name)] = (
                get_array(table, name).take(rows),
                priorities.take(rows),
            )
        if self.defers_errors and table[ERROR_MASK_COLUMN].null_count < len(group_ids):
            groups = (
                table.select(ERROR_NAMES)
                .append_column("group", [group_ids])
                .group_by("group", use_threads=False)
            )
            errors = groups.aggregate([(ERROR_MASK_COLUMN, "max"), (ERROR_CAUSE_COLUMN, "min")]).sort_by(
                "group"
            )
            columns[ERROR_MASK_COLUMN] = get_array(errors, f"{ERROR_MASK_COLUMN}_max")
            columns[ERROR_CAUSE_COLUMN] = get_array(errors, f"{ERROR_CAUSE_COLUMN}_min")
        return self.build_table(columns)

    def add_to_state(self, differences: pa.Table, stored: pa.Table, rows: Indexes) -> dict[str, pa.Array]:
        """Return the new state of each group of `differences`, whose `rows` have the states `stored`."""
        group_ids = np.arange(differences.num_rows)
        columns = {n: get_array(differences, n) for n in self._types if n in self._state_types}
        for name in self._sum_names:
            parts = [(columns[name], group_ids), (get_array(stored, name), rows)]
            columns[name] = add_differences(parts, len(group_ids), self._state_types[name])
        for name in self._value_names:
            priorities = get_array(differences, _get_priority_name(name)).fill_null(_NO_CHANGE).to_numpy()
            [kept] = (priorities[rows] == _NO_CHANGE).nonzero()
            sources = group_ids.copy()
            sources[rows[kept]] = len(group_ids) + kept
            columns[name] = pa.concat_arrays([columns[name], get_array(stored, name)]).take(sources)
        return columns

    def _convert_error_masks(self, masks: pa.Array) -> pa.Array:
        """Return the error masks of the output for those of input 0."""
        input_names, bits = list(self._input_layouts[0].stored_names), masks.fill_null(0).to_numpy()
        sources = [
            *((name,) for name in self._aggregate.partition_by),
            *(a.arguments for a in self._accumulators.values()),
        ]
        converted = bits & EXISTENCE_BIT
        for index, names in enumerate(sources):
            for name in names:
                converted |= (bits & get_column_bit(input_names.index(name)) != 0) * get_column_bit(index)
        return pa.array(converted, mask=converted == 0)
