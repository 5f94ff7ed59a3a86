"""The operator of a `Window`. Its input has all rows of a partition in one range.

A changed row can alter only the results of the rows whose frames reach it. An ordered index finds those
*affected* rows, and then the rows that their frames reach. DuckDB evaluates the functions over all such
segments in one query, and only the rows whose result differs from the stored one are written. A function
with a `continuation` needs no earlier rows, given the stored result of the row before a segment.
For the same reason, a change stops affecting such a function at the first row whose result stays the same.

Affected rows are written in batches, by ascending rank, so a batch continues from the results of the last.
A function whose frame has no bound and no continuation needs a whole partition in one batch.
"""

from collections import defaultdict
from collections.abc import Iterator, Sequence

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from crossfeed.columnar.arrays import Indexes, Mask, compare_arrays, expand_ranges, get_arrays
from crossfeed.columnar.indexed_table import NO_LIMIT
from crossfeed.engine.operators.base import LocalOperator, RangeState
from crossfeed.engine.ordering.sorted_rows import (
    GROUP_SIZE,
    KeyColumns,
    Ranges,
    RankedEntries,
    SortedRows,
    SortKey,
)
from crossfeed.engine.ordering.sorting import sort_columns
from crossfeed.engine.relations.error_causes import sample_deciding_errors
from crossfeed.engine.relations.relation import AFTER_STEP, UNCHANGED
from crossfeed.model.deltas import Delta
from crossfeed.model.operations import Reach, Window
from crossfeed.model.row_errors import ErrorSample
from crossfeed.model.types import get_carried_type

# A continued function is evaluated for a suffix up to this length at once, and for a longer one in trials.
_MAX_UNTRIED_LENGTH = 32
_FIRST_TRIAL_LENGTH = 1
_TRIAL_GROWTH = 16


class WindowOperator(LocalOperator):
    def __init__(self, operation: Window, state: RangeState) -> None:
        super().__init__(operation, state)
        [input_name] = operation.inputs
        self._operation = operation
        self._evaluator = state.evaluator
        self._input, self._input_layout = state.relations[input_name], state.layouts[input_name]
        self._types = {column.name: column.type for column in operation.columns}
        self._results = operation.columns[-len(operation.functions) :]
        self._result_names = state.layouts[operation.name].get_stored_names(c.name for c in self._results)
        self._order_names = [name for name, _ in operation.order]
        self._tie_breaker_name = self._order_names[-1] if operation.has_tie_breaker else None
        sort_keys = [SortKey(self._types[name], direction) for name, direction in operation.order]
        self._rows = SortedRows(self._input, sort_keys, self._read_keys)
        self._functions: dict[Reach, list[int]] = defaultdict(list)
        for index, function in enumerate(operation.functions):
            self._functions[function.reach].append(index)
        # By input slot, the slot of its output row, or -1 if this operator has not written that row.
        self._output_slots = np.empty(0, np.int32)

    def clear_caches(self) -> None:
        self._rows.clear()
        self._output_slots = np.empty(0, np.int32)

    def iterate_deltas(self, batch_row_count: int) -> Iterator[Delta]:
        changes = self._rows.apply_step()
        if missing_count := len(self._input.states) - len(self._output_slots):
            self._output_slots = np.pad(self._output_slots, (0, missing_count), constant_values=-1)
        self._output_slots[self._input.added] = -1
        parts = [
            self._find_continued_rows(changes, reach, batch_row_count)
            if reach.is_continued
            else self._find_neighbors(changes, changes, reach, reach.following, reach.preceding)
            for reach in self._functions
        ]
        affected = Ranges(*map(np.concatenate, zip(*parts, strict=True))).merge_overlaps()
        del changes, parts
        yield from self.iterate_deletes(self._input, batch_row_count)
        if len(cuts := affected.find_cuts(batch_row_count)):
            cuts = self._rows.find_starts(
                self._rows.read_ranked_entries(cuts), min(map(self._get_batch_prefix_size, self._functions))
            )
        for part in affected.split_at(cuts):
            self._update_rows(part)

    def sample_errors(self) -> ErrorSample:
        if not self._operation.reports_errors:
            return ErrorSample()
        arguments = (name for function in self._operation.functions for name in function.arguments)
        names = {*self._operation.partition_by, *self._order_names, *arguments} - {self._tie_breaker_name}
        return sample_deciding_errors(self._input, self._input_layout, filter(None, names))

    def _get_batch_prefix_size(self, reach: Reach) -> int:
        """Return the size of the prefix whose rows are in one batch, since their frames have them all."""
        is_bounded = reach.following is not None and (reach.is_continued or reach.preceding is not None)
        return self._rows.prefix_sizes[len(self._list_order_names(reach))] if is_bounded else GROUP_SIZE

    def _find_continued_rows(self, changes: RankedEntries, reach: Reach, batch_row_count: int) -> Ranges:
        """Return segments from `changes` that each end with their partition, or with unaltered results.

        A segment is evaluated as if no earlier change reached it. One that does grows until they merge.
        One of over `batch_row_count` rows grows without a trial.
        """
        rows, length = self._rows, _FIRST_TRIAL_LENGTH
        block_size = rows.prefix_sizes[len(self._list_order_names(reach))]
        starts, limits = rows.find_starts(changes, block_size), rows.find_ends(changes, GROUP_SIZE)
        is_long = limits - starts > _MAX_UNTRIED_LENGTH
        ends, long_changes = limits.copy(), changes.select_rows(is_long)
        ends[is_long] = self._find_neighbors(long_changes, long_changes, reach, 0, length).ends
        segments, settled_starts = Ranges(starts, ends).merge_overlaps(), starts[:0]
        while is_long.any():
            last = rows.read_ranked_entries(segments.ends - 1)
            is_tried = (segments.ends < rows.find_ends(last, GROUP_SIZE)) & ~np.isin(
                segments.starts, settled_starts
            )
            if not is_tried.any():
                break
            is_growing = is_tried & (segments.ends - segments.starts > batch_row_count)
            [tried] = (is_tried & ~is_growing).nonzero()
            batch_numbers = np.cumsum(segments.ends[tried] - segments.starts[tried]) // batch_row_count
            block_starts = rows.find_starts(last, block_size)
            for batch in filter(len, np.split(tried, np.flatnonzero(np.diff(batch_numbers)) + 1)):
                ranges = Ranges(segments.starts[batch], segments.ends[batch])
                ranks = self._find_altered_ranks(reach, ranges, block_starts[batch])
                is_growing[np.searchsorted(segments.ends, ranks, side="right")] = True
            length = min(length * _TRIAL_GROWTH, NO_LIMIT)
            settled_starts, ends = segments.starts[~is_growing], segments.ends.copy()
            last = last.select_rows(is_growing)
            ends[is_growing] = self._find_neighbors(last, last, reach, 0, length).ends
            segments = Ranges(segments.starts, ends).merge_overlaps()
        return segments

    def _find_altered_ranks(self, reach: Reach, segments: Ranges, starts: Indexes) -> Indexes:
        """Return the ranks, from `starts` to the ends of `segments`, whose stored results are outdated."""
        ranks, indexes = expand_ranges(starts, segments.ends - starts), self._functions[reach]
        names, slots = [self._result_names[index] for index in indexes], self._rows.read_slots(ranks)
        stored = self.relation.read_columns(names, self._find_stored_slots(slots))
        pairs = zip(self._evaluate_functions(reach, indexes, segments, ranks, slots), stored, strict=True)
        is_equal: Mask = np.logical_and.reduce([compare_arrays(*pair) for pair in pairs])
        return ranks[~is_equal]

    def _update_rows(self, affected: Ranges) -> None:
        ranks = expand_ranges(affected.starts, affected.ends - affected.starts)
        slots = self._rows.read_slots(ranks)
        results: dict[str, pa.Array] = {}
        for reach, indexes in self._functions.items():
            arrays = self._evaluate_functions(reach, indexes, affected, ranks, slots)
            results |= {self._result_names[index]: item for index, item in zip(indexes, arrays, strict=True)}
        is_written = ~UNCHANGED[self._input.states[slots]]
        [old_rows] = (~is_written).nonzero()
        old_slots = self._find_stored_slots(slots[old_rows])
        pairs = zip(results.values(), self.relation.read_columns(list(results), old_slots), strict=True)
        is_changed = ~np.logical_and.reduce([compare_arrays(new, stored, old_rows) for new, stored in pairs])
        is_written[old_rows] = is_changed
        rows = self._input.read_rows(self._input.schema.names, slots[is_written])
        for name, array in results.items():
            rows = rows.append_column(name, array.filter(is_written))
        self.relation.delete_slots(old_slots[is_changed])
        added_count = len(self.relation.added)
        self.relation.add_rows(rows)
        self._output_slots[slots[is_written]] = self.relation.added[added_count:]

    def _evaluate_functions(
        self,
        reach: Reach,
        indexes: Sequence[int],
        affected: Ranges,
        affected_ranks: Indexes,
        affected_slots: Indexes,
    ) -> list[pa.Array]:
        """Return the results of the functions at `indexes` for the rows at `affected_ranks`."""
        first, last = (
            self._rows.read_ranked_entries(affected.starts),
            self._rows.read_ranked_entries(affected.ends - 1),
        )
        preceding = 0 if reach.is_continued else reach.preceding
        segments = self._find_neighbors(first, last, reach, preceding, reach.following).merge_overlaps()
        lengths = segments.ends - segments.starts
        ranks, segment_ids = (
            expand_ranges(segments.starts, lengths),
            np.repeat(np.arange(len(lengths)), lengths),
        )
        slots = affected_slots if len(ranks) == len(affected_ranks) else self._rows.read_slots(ranks)
        order_names = self._list_order_names(reach)
        arguments = (name for index in indexes for name in self._operation.functions[index].arguments)
        names = list(dict.fromkeys([*order_names, *arguments]))
        columns = {f"c{index}": array for index, array in enumerate(self._read_columns(names, slots))}
        columns |= {"segment": pa.array(segment_ids), "position": pa.array(np.arange(len(slots)))}
        values = {name: f"CAST(c{index} AS {self._types[name]})" for index, name in enumerate(names)}
        order = [f"{values[name]} {item}" for name, item in self._operation.order[: len(order_names)]]
        if reach.breaks_ties:
            key_names = self._input.key_names
            columns |= zip(key_names, self._input.read_columns(key_names, slots), strict=True)
            order += key_names
        if reach.is_continued:
            columns |= {
                n: a.take(segment_ids) for n, a in self._read_carries(reach, indexes, segments).items()
            }
        window = "PARTITION BY segment" + (f" ORDER BY {', '.join(order)}" if order else "")
        items = ", ".join(self._format_function(index, values, window) for index in indexes)
        result = self._evaluator.evaluate_query(f"SELECT position, {items} FROM rows", pa.table(columns))
        positions, *arrays = get_arrays(result, result.column_names)
        rows = np.empty(len(slots), np.int64)
        rows[positions.to_numpy()] = np.arange(len(slots))
        rows = rows if len(ranks) == len(affected_ranks) else rows[np.searchsorted(ranks, affected_ranks)]
        types = (self.relation.schema.field(self._result_names[index]).type for index in indexes)
        return [array.take(rows).cast(arrow_type) for array, arrow_type in zip(arrays, types, strict=True)]

    def _format_function(self, index: int, values: dict[str, str], window: str) -> str:
        function, sql_type = self._operation.functions[index], self._results[index].type
        call = function.format_sql([values[name] for name in function.arguments], window)
        sql = f"CAST({call} AS {sql_type})"
        if function.reach.is_continued:
            sql = function.continuation.format(partial=sql, previous=f"CAST(previous{index} AS {sql_type})")
        return f"CAST({sql} AS {get_carried_type(sql_type)}) AS result{index}"

    def _read_carries(self, reach: Reach, indexes: Sequence[int], segments: Ranges) -> dict[str, pa.Array]:
        """Return the number of rows before each of `segments`, and the stored results of the last of them."""
        first = self._rows.read_ranked_entries(segments.starts)
        offsets = segments.starts - self._rows.find_starts(first, GROUP_SIZE)
        ends = segments.starts[offsets > 0]
        starts = self._rows.find_starts(self._rows.read_ranked_entries(ends - 1), self._rows.prefix_sizes[-1])
        slots = self._rows.read_slots(expand_ranges(starts, ends - starts))
        if len(slots) > len(ends):
            blocks = pa.array(np.repeat(np.arange(len(ends)), ends - starts))
            arrays = self._read_columns(self._order_names, slots)
            keys = map(
                self._evaluator.compute_sort_keys, arrays, map(self._types.__getitem__, self._order_names)
            )
            ids = self._input.read_columns(self._input.key_names, slots)
            directions = ["ASC", *(item for _, item in self._operation.order), *["ASC"] * len(ids)]
            slots = slots[sort_columns([blocks, *keys, *ids], directions)[np.cumsum(ends - starts) - 1]]
        stored_slots = np.full(len(offsets), -1)
        stored_slots[offsets > 0] = self._find_stored_slots(slots)
        previous = self.relation.read_columns([self._result_names[i] for i in indexes], stored_slots)
        carries = {f"previous{index}": array for index, array in zip(indexes, previous, strict=True)}
        return carries | {"row_offset": pa.array(offsets)}

    def _find_neighbors(
        self,
        first: RankedEntries,
        last: RankedEntries,
        reach: Reach,
        preceding: int | None,
        following: int | None,
    ) -> Ranges:
        """Return the whole blocks from `preceding` before each of `first` to `following` after its `last`."""
        rows, block_size = self._rows, self._rows.prefix_sizes[len(self._list_order_names(reach))]
        if preceding and reach.is_range:
            starts = rows.find_starts(rows.move_first_key(first, -preceding), block_size)
        else:
            starts = rows.find_starts(first, GROUP_SIZE if preceding is None else block_size)
        if following and reach.is_range:
            ends = rows.find_ends(rows.move_first_key(last, following), block_size)
        else:
            ends = rows.find_ends(last, GROUP_SIZE if following is None else block_size)
        if preceding and not reach.is_range:
            starts = rows.move_starts(first, starts, preceding, block_size)
        if following and not reach.is_range:
            ends = rows.move_ends(last, ends, following, block_size)
        return Ranges(starts, ends)

    def _list_order_names(self, reach: Reach) -> list[str]:
        has_extra_key = self._operation.has_tie_breaker and not reach.breaks_ties
        return self._order_names[:-1] if has_extra_key else self._order_names

    def _find_stored_slots(self, input_slots: Indexes) -> Indexes:
        slots = self._output_slots[input_slots].astype(np.int64)
        if (is_missing := slots < 0).any():
            keys = self._input.read_columns(self._input.key_names, input_slots[is_missing])
            slots[is_missing] = self.relation.probe(self.relation.key_names, keys, AFTER_STEP)[1]
        return slots

    def _read_keys(self, slots: Indexes) -> KeyColumns:
        key_count = len(self._operation.partition_by)
        arrays = self._read_columns([*self._operation.partition_by, *self._order_names], slots)
        return KeyColumns(arrays[:key_count], arrays[key_count:])

    def _read_columns(self, names: Sequence[str], slots: Indexes) -> list[pa.Array]:
        """The tie breaker loses its error bit, since `verify` cannot tell an error cell from NULL."""
        arrays = self._input.read_columns(self._input_layout.get_stored_names(names), slots)
        return [
            pc.shift_left(array, pa.scalar(1, array.type)) if name == self._tie_breaker_name else array
            for name, array in zip(names, arrays, strict=True)
        ]
