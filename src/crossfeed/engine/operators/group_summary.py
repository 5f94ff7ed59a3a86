"""The operator of a `GroupSummary`. Its input has all rows of a group in one partition.

DuckDB aggregates each batch of changed groups again, and the results are compared with the stored ones.
"""

from collections.abc import Iterable, Iterator, Sequence
from fractions import Fraction

import numpy as np
import pyarrow as pa

from crossfeed.columnar.arrays import (
    Indexes,
    compare_arrays,
    expand_ranges,
    get_arrays,
    normalize_key,
    sort_unique,
    split_by_value,
)
from crossfeed.columnar.hashing import assign_group_ids_by_hash
from crossfeed.engine.operators.base import LocalOperator, RangeState
from crossfeed.engine.ordering.sorted_rows import GROUP_SIZE, KeyColumns, SortedRows, SortKey, get_slots
from crossfeed.engine.relations.layout import GROUP_HASH_COLUMN
from crossfeed.engine.relations.relation import AFTER_STEP, UNCHANGED
from crossfeed.model.deltas import Delta
from crossfeed.model.operations import GroupSummary
from crossfeed.model.partitions import PARTITION_COLUMN
from crossfeed.model.schema import Column
from crossfeed.model.types import get_carried_type

_HASH_INDEX = (GROUP_HASH_COLUMN,)
_MAX_RECOMPUTED_ROW_COUNT = 1000  # Aggregating these takes as long as a query for one large group.
_MAX_RECOMPUTED_MEDIAN_ROW_COUNT = 8  # For quantiles whose large groups all share two queries.


class GroupSummaryOperator(LocalOperator):
    """A group's row has the key of one of its input rows."""

    def __init__(self, operation: GroupSummary, state: RangeState) -> None:
        super().__init__(operation, state)
        [input_name] = operation.inputs
        self._evaluator = state.evaluator
        self._input, layout = state.relations[input_name], state.layouts[input_name]
        self._group_names = layout.get_stored_names(operation.partition_by)
        self._output_names = list(state.layouts[operation.name].stored_names.values())
        arguments = [name for call in operation.calls for name in call.arguments]
        self._argument_names = list(dict.fromkeys(layout.get_stored_names(arguments)))
        values = {
            column.name: f"CAST({layout.stored_names[column.name]} AS {column.type})"
            for column in state.plan.get_columns(input_name)
        }
        self._results = operation.columns[len(operation.partition_by) :]
        self._calls = [call.format_sql([values[name] for name in call.arguments]) for call in operation.calls]
        self.relation.create_index(_HASH_INDEX)

    def iterate_deltas(self, batch_row_count: int) -> Iterator[Delta]:
        rows = self._input
        hashes = rows.read_column(GROUP_HASH_COLUMN, np.concatenate([rows.deleted, rows.added])).unique()
        _, old_slots = self.relation.probe(_HASH_INDEX, [hashes], UNCHANGED)
        hash_indexes, slots = rows.probe(_HASH_INDEX, [hashes], AFTER_STEP)
        batches = (slots[part] for part in split_by_value(hash_indexes, batch_row_count))
        return self.replace_rows(old_slots, map(self._aggregate_groups, batches))

    def _aggregate_groups(self, slots: Indexes) -> pa.Table:
        group_ids, _ = assign_group_ids_by_hash(self._input.read_columns(self._group_names, slots))
        return self._aggregate_rows(slots, group_ids)

    def _aggregate_rows(self, slots: Indexes, group_ids: Indexes) -> pa.Table:
        if len(slots) == 0:
            return self.relation.schema.empty_table()
        first_rows, *results = self._evaluate_calls(
            zip(self._calls, self._results, strict=True), slots, group_ids
        )
        return self._build_rows(slots[first_rows.to_numpy()], results)

    def _evaluate_calls(
        self, calls: Iterable[tuple[str, Column]], slots: Indexes, group_ids: Indexes
    ) -> list[pa.Array]:
        """Return the first index in `slots` of each group, and the results of `calls` for those groups."""
        items = ", ".join(
            f"CAST(CAST({sql} AS {column.type}) AS {get_carried_type(column.type)}) AS result{index}"
            for index, (sql, column) in enumerate(calls)
        )
        arrays = self._input.read_columns(self._argument_names, slots)
        columns = dict(zip(self._argument_names, arrays, strict=True))
        result = self._evaluator.evaluate_query(
            f"SELECT min(position) AS first_row, {items} FROM rows GROUP BY group_id",
            pa.table(columns | {"group_id": group_ids, "position": np.arange(len(slots))}),
        )
        return get_arrays(result, result.column_names)

    def _build_rows(self, slots: Indexes, results: Sequence[pa.Array]) -> pa.Table:
        """`slots` has one input row of each group."""
        names, schema = [PARTITION_COLUMN, GROUP_HASH_COLUMN, *self._input.key_names], self.relation.schema
        arrays = self._input.read_columns([*names, *self._group_names], slots)
        rows = pa.table(dict(zip([*names, *self._output_names], [*arrays, *results], strict=True)))
        return rows.select(schema.names).cast(schema)


class QuantileOperator(GroupSummaryOperator):
    """A large group is represented by the two values around each quantile, which an ordered index finds."""

    def __init__(self, operation: GroupSummary, state: RangeState) -> None:
        super().__init__(operation, state)
        self._quantiles = operation.quantiles
        self._max_recomputed_count = _MAX_RECOMPUTED_ROW_COUNT
        if all(name == "quantile_disc" or float(fraction) == 0.5 for name, fraction in self._quantiles):
            self._max_recomputed_count = min(_MAX_RECOMPUTED_ROW_COUNT, _MAX_RECOMPUTED_MEDIAN_ROW_COUNT)
        [name] = operation.calls[0].arguments
        [sql_type] = (item.type for item in state.plan.get_columns(operation.inputs[0]) if item.name == name)
        self._rows = SortedRows(self._input, [SortKey(sql_type, "ASC NULLS LAST")], self._read_keys)

    def clear_caches(self) -> None:
        self._rows.clear()

    def iterate_deltas(self, batch_row_count: int) -> Iterator[Delta]:
        rows, changes = self._rows, self._rows.apply_step()
        starts, ends = rows.find_range(changes, GROUP_SIZE).merge_overlaps()
        is_large = ends - starts > self._max_recomputed_count
        sizes = (ends - starts)[~is_large]
        slots = rows.read_slots(expand_ranges(starts[~is_large], sizes))

        def iterate_groups() -> Iterator[pa.Table]:
            group_ids = np.repeat(np.arange(len(sizes)), sizes)
            for part in split_by_value(group_ids, batch_row_count):
                yield self._aggregate_rows(slots[part], group_ids[part])
            large_starts, group_count = starts[is_large], max(batch_row_count // 2, 1)
            for start in range(0, len(large_starts), group_count):
                large = large_starts[start : start + group_count]
                first = rows.read_entries(large)
                counts = rows.find_value_ends(first) - large
                results = [self._compute_quantile(index, large, counts) for index in range(len(self._calls))]
                yield self._build_rows(get_slots(first), results)

        return self.replace_rows(self._find_stored_groups(get_slots(changes.entries)), iterate_groups())

    def _compute_quantile(self, index: int, starts: Indexes, counts: Indexes) -> pa.Array:
        """DuckDB interpolates, so that the digits are those that it gives for the whole group."""
        (name, fraction), counts = self._quantiles[index], np.maximum(counts, 1)
        positions = (counts - 1) * float(fraction)
        if name == "quantile_disc":
            numerator, denominator = Fraction(fraction).as_integer_ratio()
            positions = np.array([max(n * numerator - 1, 0) // denominator for n in counts.tolist()])
        pairs = starts[:, None] + np.stack([np.floor(positions), np.ceil(positions)], axis=1).astype(np.int64)
        weights, groups, arrays = positions % 1, [], []
        for weight in np.unique(weights).tolist():
            [selected] = (weights == weight).nonzero()
            sql = self._calls[index]
            if name == "quantile_cont":
                sql = f"quantile_cont({self._argument_names[0]}, '{weight!r}'::DOUBLE)"
            width = 2 if weight else 1  # Interpolation between two copies of a value can change it.
            slots = self._rows.read_slots(pairs[selected, :width].ravel())
            group_ids = np.repeat(selected, width)
            first_rows, values = self._evaluate_calls([(sql, self._results[index])], slots, group_ids)
            groups.append(group_ids[first_rows.to_numpy()])
            arrays.append(values)
        return pa.concat_arrays(arrays).take(np.argsort(np.concatenate(groups)))

    def _find_stored_groups(self, slots: Indexes) -> Indexes:
        """Return the output rows of the groups of the input's `slots`, but no others with the same hash."""
        hashes, *keys = self._input.read_columns([GROUP_HASH_COLUMN, *self._group_names], slots)
        rows, stored = self.relation.probe(_HASH_INDEX, [hashes], UNCHANGED)
        pairs = zip(keys, self.relation.read_columns(self._output_names[: len(keys)], stored), strict=True)
        masks = [compare_arrays(normalize_key(new), normalize_key(old), rows) for new, old in pairs]
        return sort_unique(stored[np.logical_and.reduce(masks)])

    def _read_keys(self, slots: Indexes) -> KeyColumns:
        *keys, values = self._input.read_columns([*self._group_names, *self._argument_names], slots)
        return KeyColumns(keys, [values])
