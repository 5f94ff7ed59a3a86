"""The operator of a `TopRows`. Its input has all rows of a group in one partition.

A changed group is ranked again, and the result is compared with the stored one. A small group is read whole.
For one of n rows, a cache holds a *prefix* of its order that is sqrt(n) rows longer than the limit. Without
the deleted rows, and with the added rows that sort before its last one, it is still a prefix. The group is
read again only once that is shorter than the limit. A large group is then put into `SortedRuns`, which supply
its later prefixes. Groups are ranked in batches, and one that exceeds a batch is first cut to its prefix.
"""

import math
from collections.abc import Iterator
from typing import NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from crossfeed.columnar.arrays import Indexes, Mask, find_members, split_by_value
from crossfeed.columnar.hashing import assign_group_ids_by_hash
from crossfeed.columnar.indexed_table import ANY_STATE, NO_LIMIT, NO_SLOTS, IndexedTable
from crossfeed.engine.joins.tuples import split_tuples
from crossfeed.engine.operators.base import LocalOperator, RangeState
from crossfeed.engine.ordering.sorted_runs import SortedRuns
from crossfeed.engine.ordering.sorting import compute_ranks, sort_columns
from crossfeed.engine.relations.error_causes import (
    EXISTENCE_BIT,
    find_deciding_errors,
    sample_cell_errors,
    sample_deciding_errors,
)
from crossfeed.engine.relations.layout import ERROR_MASK_COLUMN, GROUP_HASH_COLUMN
from crossfeed.engine.relations.relation import AFTER_STEP, UNCHANGED
from crossfeed.model.deltas import Delta
from crossfeed.model.operations import TopRows
from crossfeed.model.row_errors import ErrorSample

_HASH_INDEX = (GROUP_HASH_COLUMN,)
_PREFIX_SCHEMA = pa.schema([(GROUP_HASH_COLUMN, pa.uint64()), ("slot", pa.int64()), ("capacity", pa.int64())])
_MIN_CACHED_EXCESS_ROW_COUNT = 16
# The rows beyond the limit in a prefix from `SortedRuns`. Only groups with a longer prefix are put there.
_INDEXED_EXCESS_ROW_COUNT = 64


class _Ranking(NamedTuple):
    """Slots of the input, each with its index in its group and the length to which that group is cached."""

    slots: Indexes = NO_SLOTS
    ranks: Indexes = NO_SLOTS
    capacities: Indexes = NO_SLOTS


class TopRowsOperator(LocalOperator):
    def __init__(self, operation: TopRows, state: RangeState) -> None:
        super().__init__(operation, state)
        [input_name] = operation.inputs
        self._operation = operation
        self._evaluator = state.evaluator
        self._input, self._input_layout = state.relations[input_name], state.layouts[input_name]
        self._rank_name = state.layouts[operation.name].stored_names[operation.columns[-1].name]
        types = {column.name: column.type for column in operation.columns}
        self._order_names = [name for name, _ in operation.order]
        self._deciding_names = self._order_names[:-1] if operation.has_tie_breaker else self._order_names
        self._order_types = [types[name] for name in self._order_names]
        self._directions = [
            "ASC",
            *(item for _, item in operation.order),
            *["ASC"] * len(self._input.key_names),
        ]
        self._input.create_index(_HASH_INDEX)
        self.relation.create_index(_HASH_INDEX)
        self._prefixes = IndexedTable(_PREFIX_SCHEMA)
        self._runs = SortedRuns(self._input)
        self._batch_row_count = NO_LIMIT

    def clear_caches(self) -> None:
        self._runs = SortedRuns(self._input)
        if len(self._prefixes.states) > 1:
            self._prefixes = IndexedTable(_PREFIX_SCHEMA)

    def iterate_deltas(self, batch_row_count: int) -> Iterator[Delta]:
        self._batch_row_count = batch_row_count
        changed = np.concatenate([self._input.deleted, self._input.added])
        hashes = self._read_hashes(changed)
        self._runs.add_rows(self._input.added, hashes[len(self._input.deleted) :])
        for part in split_by_value(hashes, batch_row_count):
            yield from self._rank_changed_groups(changed[part], hashes[part])

    def sample_errors(self) -> ErrorSample:
        if not self._operation.reports_errors:
            return ErrorSample()
        if self._operation.defers_errors:
            return sample_cell_errors(self._input, self._input_layout, self._operation.partition_by)
        names = [*self._operation.partition_by, *self._deciding_names]
        return sample_deciding_errors(self._input, self._input_layout, names)

    def _rank_changed_groups(self, changed: Indexes, changed_hashes: np.ndarray) -> Iterator[Delta]:
        hashes = pa.array(changed_hashes).unique()
        cached = self._rank_prefixes(changed, changed_hashes, hashes)
        unknown = hashes.filter(~find_members(hashes.to_numpy(), self._read_hashes(cached.slots)))
        slots, ranks, capacities = map(np.concatenate, zip(cached, *self._rank_groups(unknown), strict=True))

        is_cached, is_kept = ranks < capacities, ranks < self._operation.limit
        prefixes = [self._read_hashes(slots[is_cached]), slots[is_cached], capacities[is_cached]]
        self._prefixes.insert(pa.table(prefixes, schema=_PREFIX_SCHEMA), 1)
        _, old_slots = self.relation.probe(_HASH_INDEX, [hashes], UNCHANGED)
        batches = split_tuples([slots[is_kept], ranks[is_kept]], self._batch_row_count)
        return self.replace_rows(old_slots, (self._build_rows(*batch) for batch in batches))

    def _build_rows(self, slots: Indexes, ranks: Indexes) -> pa.Table:
        rows = self._input.read_rows(self._input.schema.names, slots)
        if (is_deferred := self._find_deferred_errors(slots)).any():
            masks = pc.bit_wise_or(rows[ERROR_MASK_COLUMN], is_deferred * EXISTENCE_BIT)
            rows = rows.set_column(rows.column_names.index(ERROR_MASK_COLUMN), ERROR_MASK_COLUMN, masks)
        return rows.append_column(self._rank_name, [ranks + 1])

    def _truncate_groups(self, slots: Indexes, row_count: int) -> Indexes:
        """Return the first `row_count` of `slots` in each group, sorting one batch at a time."""
        kept, start = NO_SLOTS, 0
        while start < len(slots):
            end = start + max(self._batch_row_count, len(kept))
            kept, start = np.concatenate([kept, slots[start:end]]), end
            order, group_ids = self._sort_rows(kept)
            kept = kept[order[compute_ranks(group_ids) < row_count]]
        return kept

    def _find_deferred_errors(self, slots: Indexes) -> Mask:
        if not (self._operation.defers_errors and self._input.has_errors(slots)):
            return np.zeros(len(slots), np.bool_)
        return find_deciding_errors(self._input, self._input_layout, self._deciding_names, slots)

    def _rank_prefixes(self, changed: Indexes, changed_hashes: np.ndarray, hashes: pa.Array) -> _Ranking:
        """Remove the prefixes of `hashes` from the cache. Return those that the changes leave long enough."""
        _, entries = self._prefixes.probe(_HASH_INDEX, [hashes], ANY_STATE)
        if len(entries) == 0:
            return _Ranking()
        columns = self._prefixes.read_columns(_PREFIX_SCHEMA.names, entries)
        cached_hashes, cached_slots, capacities = (column.to_numpy() for column in columns)
        self._prefixes.remove(entries)
        # The deleted rows take part, so that a group which has lost its whole prefix is noticed.
        changed = changed[find_members(changed_hashes, cached_hashes)]
        if len(changed) > 2 * self._batch_row_count:
            is_added = AFTER_STEP[self._input.states[changed]]
            added = self._truncate_groups(changed[is_added], capacities.max())
            changed = np.concatenate([self._truncate_groups(changed[~is_added], 1), added])
        slots = np.concatenate([cached_slots, changed])
        order, group_ids = self._sort_rows(slots)
        slots, capacities = slots[order], np.append(capacities, np.zeros(len(changed), np.int64))[order]
        is_live = AFTER_STEP[self._input.states[slots]]
        [survivors] = (is_live & (capacities > 0)).nonzero()
        last_rows = np.full(group_ids[-1] + 1, -1)
        np.maximum.at(last_rows, group_ids[survivors], survivors)
        is_known = is_live & (np.arange(len(slots)) <= last_rows[group_ids])
        is_short = (np.bincount(group_ids, is_known) < self._operation.limit)[group_ids]
        row_hashes = self._read_hashes(slots)
        is_known &= ~find_members(row_hashes, row_hashes[is_short])
        is_large = capacities > self._operation.limit + _INDEXED_EXCESS_ROW_COUNT
        for group_hash in np.unique(row_hashes[is_short & is_large]).tolist():
            self._runs.add_group(group_hash, self._find_rows(pa.array([group_hash], pa.uint64())))
        group_ids = group_ids[is_known]
        return _Ranking(slots[is_known], compute_ranks(group_ids), capacities[last_rows[group_ids]])

    def _rank_groups(self, hashes: pa.Array) -> Iterator[_Ranking]:
        limit, parts = self._operation.limit, []
        is_indexed = self._runs.find_indexed(hashes.to_numpy())
        for index in np.flatnonzero(is_indexed):
            row_count = limit + _INDEXED_EXCESS_ROW_COUNT
            slots = self._runs.find_first_rows(hashes[index].as_py(), row_count, self._sort_rows)
            is_indexed[index] = slots is not None
            parts += [] if slots is None else [slots]
        if len(slots := np.concatenate([NO_SLOTS, *parts])):
            yield self._rank_rows(slots, _INDEXED_EXCESS_ROW_COUNT)
        hash_indexes, slots = self._input.probe(_HASH_INDEX, [hashes.filter(~is_indexed)], AFTER_STEP)
        for part in split_by_value(hash_indexes, self._batch_row_count) if len(slots) else ():
            if len(batch := slots[part]) <= 2 * self._batch_row_count:
                yield self._rank_rows(batch)
            else:
                excess_count = math.isqrt(len(batch)) + _MIN_CACHED_EXCESS_ROW_COUNT + 1
                yield self._rank_rows(self._truncate_groups(batch, limit + excess_count), excess_count)

    def _rank_rows(self, slots: Indexes, excess_count: int = 0) -> _Ranking:
        """`slots` are whole groups, or else have the first `excess_count` rows beyond the limit of each."""
        limit, (order, group_ids) = self._operation.limit, self._sort_rows(slots)
        sizes = np.bincount(group_ids)
        capacities = limit + (excess_count or np.sqrt(sizes).astype(np.int64))
        capacities = capacities * (sizes > limit + _MIN_CACHED_EXCESS_ROW_COUNT)
        return _Ranking(slots[order], compute_ranks(group_ids), capacities[group_ids])

    def _find_rows(self, hashes: pa.Array) -> Indexes:
        return self._input.probe(_HASH_INDEX, [hashes], AFTER_STEP)[1]

    def _sort_rows(self, slots: Indexes) -> tuple[Indexes, Indexes]:
        """Return the indexes of `slots` by group and rank, and the group of each of those."""
        names = [*self._operation.partition_by, *self._order_names]
        stored_names = [*self._input_layout.get_stored_names(names), *self._input.key_names]
        arrays, key_count = self._input.read_columns(stored_names, slots), len(self._operation.partition_by)
        group_ids, _ = assign_group_ids_by_hash(arrays[:key_count])
        keys = map(self._evaluator.compute_sort_keys, arrays[key_count : len(names)], self._order_types)
        first_keys = 2 * group_ids - self._find_deferred_errors(slots)
        order = sort_columns([pa.array(first_keys), *keys, *arrays[len(names) :]], self._directions)
        return order, group_ids[order]

    def _read_hashes(self, slots: Indexes) -> np.ndarray:
        return self._input.read_column(GROUP_HASH_COLUMN, slots).to_numpy()
