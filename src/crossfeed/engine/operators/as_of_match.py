"""The operator of an `AsOfMatch`. Both inputs are in ordered indexes, so no pair of rows is stored or tested.

A changed left row seeks its predecessor on the right. A right row that comes or goes at time `t` can alter
only the left rows from `t` up to the next right row, and none if another right row keeps that time.
"""

from collections.abc import Iterator, Sequence
from functools import partial

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from crossfeed.columnar.arrays import Indexes, Mask, expand_ranges, get_array, get_validity
from crossfeed.engine.operators.base import LocalOperator, RangeState
from crossfeed.engine.ordering.ordered_index import Entries
from crossfeed.engine.ordering.sorted_rows import (
    GROUP_SIZE,
    KeyColumns,
    Ranges,
    SortedRows,
    SortKey,
    get_slots,
    is_unknown,
    mark_unknown,
)
from crossfeed.engine.relations.error_causes import (
    CAUSE_TYPE,
    append_column_indexes,
    coalesce_causes,
    find_deciding_errors,
    find_error_cells,
    get_column_bit,
    read_causes,
    sample_cell_errors,
)
from crossfeed.engine.relations.layout import ERROR_CAUSE_COLUMN, ERROR_MASK_COLUMN
from crossfeed.engine.relations.relation import BEFORE_STEP, UNCHANGED
from crossfeed.model.deltas import Delta
from crossfeed.model.operations import AsOfMatch
from crossfeed.model.row_errors import ErrorSample


class AsOfMatchOperator(LocalOperator):
    def __init__(self, operation: AsOfMatch, state: RangeState) -> None:
        super().__init__(operation, state)
        self._operation = operation
        self._left, self._right = (state.relations[name] for name in operation.inputs)
        self._left_layout, self._right_layout = (state.layouts[name] for name in operation.inputs)
        self._key_count = len(operation.left_columns) - operation.time_count
        results = operation.columns[-operation.time_count :]
        self._result_names = state.layouts[operation.name].get_stored_names(item.name for item in results)
        types = {column.name: column.type for column in operation.columns}
        time_types = [types[name] for name in operation.left_columns[self._key_count :]]
        direction = "DESC" if operation.is_forward else "ASC"
        # NULL passes no comparison, so it is before all times on the left, and after them on the right.
        left_keys, right_keys = (
            [SortKey(item, f"{direction} NULLS {side}") for item in time_types] for side in ("FIRST", "LAST")
        )
        self._left_rows = SortedRows(self._left, left_keys, partial(self._read_keys, False))
        self._right_rows = SortedRows(self._right, right_keys, partial(self._read_keys, True))
        self._block_size = self._left_rows.prefix_sizes[-1]

    def clear_caches(self) -> None:
        self._left_rows.clear()
        self._right_rows.clear()

    def iterate_deltas(self, batch_row_count: int) -> Iterator[Delta]:
        left, changes = self._left, self._left_rows.apply_step().entries
        affected = self._find_affected_rows(self._right_rows.apply_step().entries)
        yield from self.iterate_deletes(left, batch_row_count)
        for start in range(0, len(changes), batch_row_count):
            batch = changes[start : start + batch_row_count]
            yield Delta.from_tables(
                [], [self._match_rows(batch[~BEFORE_STEP[left.states[get_slots(batch)]]])]
            )
        for starts, ends in affected.split_at(affected.find_cuts(batch_row_count)):
            old = self._left_rows.read_entries(expand_ranges(starts, ends - starts))
            old = old[UNCHANGED[left.states[get_slots(old)]]]
            updates = Delta(left.read_rows(left.key_names, get_slots(old)), self._match_rows(old))
            yield self.relation.cancel_updates(updates)

    def sample_errors(self) -> ErrorSample:
        key_names = self._operation.right_columns[: self._key_count]
        return sample_cell_errors(self._right, self._right_layout, key_names)

    def _find_affected_rows(self, changes: Entries) -> Ranges:
        """Return the left rows whose match may differ after the `changes` of the right side."""
        left, right, size = self._left_rows, self._right_rows, self._block_size
        starts, ends = self._find_first_matches(changes), left.find_ends(changes, GROUP_SIZE)
        block = right.find_range(changes, size)
        has_next = block.ends < right.find_ends(changes, GROUP_SIZE)
        ends[has_next] = self._find_first_matches(right.read_entries(block.ends[has_next]))
        sizes = block.ends - block.starts
        _, block_ids = np.unique(2 * block.starts + (sizes > 0), return_inverse=True)
        signs = np.where(BEFORE_STEP[self._right.states[get_slots(changes)]], -1, 1)
        is_kept = (sizes > 0) & (sizes > np.bincount(block_ids, signs)[block_ids])
        ends[is_kept] = starts[is_kept]
        has_error = is_unknown(changes)
        starts[has_error], ends[has_error] = left.find_range(changes[has_error], GROUP_SIZE)
        return Ranges(starts, ends).merge_overlaps()

    def _find_first_matches(self, right_entries: Entries) -> Indexes:
        """Return the rank of the first left row that each of `right_entries` passes the inequality with."""
        left = self._left_rows
        find_ranks = left.find_ends if self._operation.is_strict else left.find_starts
        return find_ranks(right_entries, self._block_size)

    def _build_results(self, entries: Entries, matches: Indexes, is_known: Mask) -> Sequence[pa.Array]:
        """`matches` are right slots, or -1. A left row `is_known` if it has no NULL key and no error."""
        time_names = self._right_layout.get_stored_names(self._operation.right_columns[self._key_count :])
        return self._right.read_columns(time_names, matches)

    def _match_rows(self, entries: Entries) -> pa.Table:
        """Return the output for the left rows `entries`."""
        right, slots = self._right_rows, get_slots(entries)
        rows = self._left.read_rows(self._left.schema.names, slots)
        names = self._left_layout.get_stored_names(self._operation.left_columns[: self._key_count + 1])
        is_complete = np.logical_and.reduce([get_validity(get_array(rows, name)) for name in names])
        find_ends = right.find_starts if self._operation.is_strict else right.find_ends
        starts, ends = right.find_starts(entries, GROUP_SIZE), find_ends(entries, self._block_size)
        error_slots = np.full(len(slots), -1)
        if len(self._right.error_slots):
            unknown = mark_unknown(entries)
            has_error = is_complete & (starts < find_ends(unknown, self._block_size))
            error_slots[has_error] = right.read_slots(starts[has_error])
            starts = right.find_ends(unknown, GROUP_SIZE + 1)
        is_matched = is_complete & (starts < ends)
        matches = np.full(len(slots), -1)
        matches[is_matched] = right.read_slots(ends[is_matched] - 1)
        is_failed = self._find_left_errors(slots) | (error_slots >= 0)
        matches[is_failed] = -1
        results = self._build_results(entries, matches, is_complete & ~is_failed)
        columns = dict(zip(rows.column_names, rows.columns, strict=True))
        columns |= zip(self._result_names, results, strict=True)
        if ERROR_MASK_COLUMN in self.relation.schema.names:
            columns |= self._mark_errors(slots, is_failed, error_slots)
        return pa.table(columns, schema=self.relation.schema)

    def _find_left_errors(self, slots: Indexes) -> Mask:
        if not self._left.has_errors(slots):
            return np.zeros(len(slots), np.bool_)
        names = self._operation.left_columns
        return np.logical_or.reduce(
            [find_error_cells(self._left, self._left_layout, n, slots) for n in names]
        )

    def _mark_errors(self, slots: Indexes, is_failed: Mask, right_slots: Indexes) -> dict[str, pa.Array]:
        """Return the error columns of the left rows `slots`, whose match is an error where `is_failed`."""
        masks, causes = np.zeros(len(slots), np.int64), pa.nulls(len(slots), CAUSE_TYPE)
        names = list(self._left_layout.stored_names)
        cell_errors = [np.zeros(len(slots), np.bool_)] * len(names)
        if self._left.has_errors(slots):
            masks = self._left.read_column(ERROR_MASK_COLUMN, slots).fill_null(0).to_numpy()
            causes = read_causes(self._left, slots)
            cell_errors = [find_error_cells(self._left, self._left_layout, name, slots) for name in names]
        if (right_slots >= 0).any():
            causes = coalesce_causes(causes, read_causes(self._right, right_slots))
        for index in range(len(names), len(self._operation.columns)):
            masks = masks | is_failed * get_column_bit(index)
            cell_errors.append(is_failed)
        return {
            ERROR_MASK_COLUMN: pc.if_else(masks != 0, masks, None),
            ERROR_CAUSE_COLUMN: append_column_indexes(causes, cell_errors),
        }

    def _read_keys(self, is_right: bool, slots: Indexes) -> KeyColumns:
        operation, has_error = self._operation, None
        relation, layout = (self._right, self._right_layout) if is_right else (self._left, self._left_layout)
        names = operation.right_columns if is_right else operation.left_columns
        arrays = relation.read_columns(layout.get_stored_names(names), slots)
        if is_right and relation.has_errors(slots):
            has_error = find_deciding_errors(relation, layout, layout.stored_names, slots)
            time_errors = [
                find_error_cells(relation, layout, name, slots) for name in names[self._key_count :]
            ]
            has_error &= get_validity(arrays[self._key_count]) | time_errors[0]
            # A row whose time is not wholly known may precede any left row.
            is_undated = np.logical_or.reduce(time_errors)
            arrays[self._key_count] = pc.if_else(is_undated, None, arrays[self._key_count])
        return KeyColumns(arrays[: self._key_count], arrays[self._key_count :], has_error)
