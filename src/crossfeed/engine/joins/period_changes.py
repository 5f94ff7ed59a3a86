"""Drops the changes to validity periods that cannot change any tuple, such as those of a future rate card.

All stored times are between two bounds, or NULL. A test is monotone in the time, so if it has the same result
at both bounds, it has that for every time between them. So without a visit to any left row:

- A row that fails one test at both bounds and at NULL matches nothing.
- An update changes nothing if it alters only the period, and each test that it alters has one result at both
  bounds for both rows, and one at NULL. The old row's tuples then stand for those of the new one. But a later
  input's change would find neither, so this needs the later inputs to be unchanged.
"""

from collections.abc import Mapping
from typing import NamedTuple

import numpy as np
import pyarrow as pa

from crossfeed.columnar.arrays import Indexes, Mask, compare_arrays, get_validity, get_values, take_arrays
from crossfeed.columnar.hashing import assign_group_ids_by_hash
from crossfeed.engine.expressions import ExpressionEvaluator
from crossfeed.engine.joins.tuples import TupleReader, split_tuples
from crossfeed.model.errors import DataError
from crossfeed.model.plan import Expression, InputColumn
from crossfeed.planner.periods import PeriodJoin

IS_ENABLED = True
"""Without it, every changed period visits all left rows of its key. Tests compare the two."""

_SAMPLE_COUNT = 3  # The two bounds, and NULL.


class InputDelta(NamedTuple):
    """The slots that a join uses in place of the delta of its input `right`."""

    right: int
    deleted: Indexes
    added: Indexes


class PeriodChanges:
    """Every inserted row widens the bounds, and no delete narrows them, so they hold in every version."""

    def __init__(self, period: PeriodJoin, reader: TupleReader, evaluator: ExpressionEvaluator) -> None:
        self._period, self._reader, self._evaluator = period, reader, evaluator
        self._relation, self._stored_names = (
            reader.relations[period.right],
            reader.layouts[period.right].stored_names,
        )
        self._left = reader.relations[period.time.input_index]
        self._time_name = reader.layouts[period.time.input_index].stored_names[period.time.name]
        self._bounds: tuple[int, ...] = ()
        for [slots] in split_tuples([np.flatnonzero(self._left.states)]):
            self._include_rows({self._time_name: self._left.read_column(self._time_name, slots)})
        self._left.insert_listeners.append(self._include_rows)

    def close(self) -> None:
        self._left.insert_listeners.remove(self._include_rows)

    def find_effective_delta(self, max_row_count: int) -> InputDelta | None:
        """Return None if every changed row must be joined."""
        deleted, added = self._relation.deleted, self._relation.added
        slots = np.concatenate([deleted, added])
        if not (IS_ENABLED and self._bounds and 0 < _SAMPLE_COUNT * len(slots) <= max_row_count):
            return None
        if len(self._relation.copy_slots) or any(len(item.error_slots) for item in self._reader.relations):
            return None
        try:
            results = [self._evaluate_test(test, slots) for test in self._period.tests]
        except DataError:
            return None
        is_kept = np.logical_and.reduce([result.any(axis=0) for result in results])
        if not any(item.read_delta() for item in self._reader.relations[self._period.right + 1 :]):
            old_rows, new_rows = self._find_updates(slots)
            is_equal = self._compare_updates(slots, old_rows, new_rows, results)
            is_kept[old_rows[is_equal]] = is_kept[new_rows[is_equal]] = False
        if is_kept.all():
            return None
        return InputDelta(
            self._period.right, deleted[is_kept[: len(deleted)]], added[is_kept[len(deleted) :]]
        )

    def _include_rows(self, arrays: Mapping[str, pa.Array]) -> None:
        array = arrays[self._time_name]
        values = (values := get_values(array)).view(f"i{values.itemsize}")
        if len(values := values[get_validity(array)] if array.null_count else values):
            extremes = (*self._bounds, int(values.min()), int(values.max()))
            self._bounds = min(extremes), max(extremes)

    def _evaluate_test(self, test: Expression, slots: Indexes) -> Mask:
        """Return a row of results for `slots` at each bound, and one at NULL."""
        time_type = self._left.schema.field(self._time_name).type
        samples = pa.array([*self._bounds, None], f"int{time_type.bit_width}").view(time_type)

        def read_column(column: InputColumn) -> pa.Array:
            if column == self._period.time:
                return take_arrays([samples], np.arange(_SAMPLE_COUNT).repeat(len(slots)))[0]
            return self._relation.read_column(self._stored_names[column.name], np.tile(slots, _SAMPLE_COUNT))

        results = self._evaluator.evaluate_condition(test, read_column, _SAMPLE_COUNT * len(slots))
        return results.reshape(_SAMPLE_COUNT, -1)

    def _find_updates(self, slots: Indexes) -> tuple[Indexes, Indexes]:
        """Return the indexes in `slots` of the deleted and the added rows that have the same key."""
        relation, deleted_count = self._relation, len(self._relation.deleted)
        key_ids, key_count = assign_group_ids_by_hash(relation.read_columns(relation.key_names, slots))
        old_rows = np.full(key_count, -1)
        old_rows[key_ids[:deleted_count]] = np.arange(deleted_count)
        old_rows = old_rows[key_ids[deleted_count:]]
        return old_rows[old_rows >= 0], deleted_count + np.flatnonzero(old_rows >= 0)

    def _compare_updates(
        self, slots: Indexes, old_rows: Indexes, new_rows: Indexes, results: list[Mask]
    ) -> Mask:
        names = self._relation.schema.names
        old, new = (self._relation.read_columns(names, slots[rows]) for rows in (old_rows, new_rows))
        is_same = dict(zip(names, map(compare_arrays, old, new), strict=True))
        bound_names = {self._stored_names[name] for name in self._period.bound_names}
        masks = [mask for name, mask in is_same.items() if name not in bound_names]
        for test, result in zip(self._period.tests, results, strict=True):
            arguments = (item.name for item in test.arguments if item != self._period.time)
            is_unaltered = np.logical_and.reduce([is_same[self._stored_names[name]] for name in arguments])
            before, after = result[:, old_rows], result[:, new_rows]
            masks.append(is_unaltered | ((before == after).all(axis=0) & (before[0] == before[1])))
        is_equal: Mask = np.logical_and.reduce(masks)
        return is_equal
