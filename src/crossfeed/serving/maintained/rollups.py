"""Answers scans that differ in their literals, or in their range of time, from one *rollup*.

A rollup is a maintained result with fewer conditions and more keys than the scan. A condition on one column
with few values is *lifted*: the column becomes a key, and the condition selects groups. A range of a
timestamp is lifted to its UTC day. The rollup then covers the whole days, and a scan reads the rest.
"""

import pickle
from collections.abc import Callable, Sequence
from typing import NamedTuple

import duckdb
import numpy as np
import pyarrow as pa

from crossfeed.columnar.arrays import Indexes, Mask
from crossfeed.serving.maintained.groups import Groups, combine_groups
from crossfeed.serving.scan.compiler import get_fact_index
from crossfeed.serving.scan.evaluation import list_columns
from crossfeed.serving.scan.operands import UnsupportedError
from crossfeed.serving.scan.plan import ScanPlan
from crossfeed.serving.scan.ranges import find_word_range
from crossfeed.serving.scan.requests import Aggregate, Call, Value
from crossfeed.serving.store.words import MAX_WORD, NULL_WORD

ROWS_PER_GROUP = 32
"""With fewer scanned rows for each of its groups, a rollup is no faster than the scan."""
_MAX_DOMAIN_SIZE = 4096
_MIN_USE_COUNT = 3
_MAX_GROUP_BYTES = 128
_DAY_MICROSECONDS = 86_400 * 10**6
_TIMESTAMP_TYPES = ("TIMESTAMP", "TIMESTAMP WITH TIME ZONE")

GroupScanner = Callable[[ScanPlan, Sequence[Value], Sequence[Aggregate]], Groups]


class _TimeRange(NamedTuple):
    """The fact's `column` is between the words `low` and `high`."""

    column: Value
    low: int
    high: int

    @property
    def day(self) -> Call:
        return Call("CAST({0} AS DATE)", (self.column,), "HOURLY", "UTC", "DATE")

    @property
    def whole_days(self) -> tuple[int, int]:
        """The first and the last day within the range, as words."""
        return -(-self.low // _DAY_MICROSECONDS), (self.high + 1) // _DAY_MICROSECONDS - 1


class RollupUse(NamedTuple):
    """How a rollup with `conditions`, and at least `keys` and `measures`, answers the scan of `plan`."""

    plan: ScanPlan
    scan_keys: tuple[Value, ...]
    measures: tuple[Aggregate, ...]
    conditions: tuple[Value, ...]
    lifted_conditions: tuple[Value, ...]
    time_range: _TimeRange | None

    @property
    def keys(self) -> tuple[Value, ...]:
        day = [self.time_range.day] if self.time_range else []
        return tuple(dict.fromkeys([*self.scan_keys, *list_columns(self.lifted_conditions), *day]))

    @property
    def max_group_count(self) -> int:
        return max(self.plan.version.fact.row_count // max(ROWS_PER_GROUP, 1), 1)

    @property
    def max_bytes(self) -> int:
        return _MAX_GROUP_BYTES * self.plan.max_row_count // max(ROWS_PER_GROUP, 1)

    @property
    def min_use_count(self) -> int:
        """A build reads all days, so scans of a few must have added up to that."""
        return _MIN_USE_COUNT * max(
            self.plan.version.fact.row_count // max(2 * self.plan.max_row_count, 1), 1
        )

    @property
    def whole_day_range(self) -> tuple[Value, int, int] | None:
        """The time range's column, and its first and last word that the rollup covers."""
        if not self.time_range:
            return None
        first_day, last_day = self.time_range.whole_days
        return self.time_range.column, first_day * _DAY_MICROSECONDS, (last_day + 1) * _DAY_MICROSECONDS - 1

    def select_whole_days(
        self, rollup: Groups, keys: Sequence[Value], measures: Sequence[Aggregate]
    ) -> Groups:
        """Return the scan's groups in those days. `rollup` has `keys` and `measures`.

        Raises UnsupportedError.
        """
        if self.time_range:
            days = rollup.keys[:, keys.index(self.time_range.day)]
            first_day, last_day = self.time_range.whole_days
            rows = np.flatnonzero((days - first_day).view(np.uint64) <= last_day - first_day)
        else:
            rows = np.arange(len(rollup))
        for condition in self.lifted_conditions:
            [column] = list_columns([condition])
            rows = rows[self._test_groups(condition, column, rollup, rows, keys.index(column))]
        indexes = list(map(keys.index, self.scan_keys)), list(map(measures.index, self.measures))
        empty = rollup.select_groups(np.empty(0, np.int64), *indexes)
        base = empty if self.scan_keys else empty.add_empty_group()
        return combine_groups(self.measures, base, rollup.select_groups(rows, *indexes)).groups

    def add_partial_days(self, groups: Groups, scan_groups: GroupScanner) -> Groups:
        for plan in self._list_edge_plans():
            groups = combine_groups(
                self.measures, groups, scan_groups(plan, self.scan_keys, self.measures)
            ).groups
        return groups

    def _test_groups(
        self, condition: Value, column: Value, rollup: Groups, rows: Indexes, key_index: int
    ) -> Mask:
        words, encoding = rollup.keys[rows, key_index], rollup.encodings[key_index]
        first = int(words.min(where=words != NULL_WORD, initial=MAX_WORD))
        length = max(int(words.max(initial=NULL_WORD)) + 1 - first, 0)
        if length > 4 * _MAX_DOMAIN_SIZE:
            raise UnsupportedError
        values = encoding.decode_values(np.append(NULL_WORD, first + np.arange(length)))
        is_true = Call("CASE WHEN {0} THEN true ELSE false END", (condition,), "", _get_time_zone(condition))

        def evaluate_condition() -> Mask:
            try:
                [results] = self.plan.evaluator.evaluate_values([is_true], {column: values}, len(values))
            except (duckdb.Error, pa.ArrowInvalid):
                raise UnsupportedError from None
            return results.to_numpy(zero_copy_only=False)

        # DuckDB takes over a millisecond, even for a few values.
        key = (is_true, self.plan.evaluator.get_type(column), pickle.dumps(values))
        results = self.plan.evaluator.context.get_or_compute(key, evaluate_condition, 2 * values.nbytes)
        return results.take(np.maximum(words, first - 1) - (first - 1))

    def _list_edge_plans(self) -> list[ScanPlan]:
        """Return the scans of the parts of the time range that are in no whole day."""
        if not self.time_range:
            return []
        (column, low, high), (first_day, last_day) = self.time_range, self.time_range.whole_days
        ranges = [(low, first_day * _DAY_MICROSECONDS - 1), ((last_day + 1) * _DAY_MICROSECONDS, high)]
        plans = [self.plan.restrict_range(column, *bounds) for bounds in ranges if bounds[0] <= bounds[1]]
        return [plan for plan in plans if plan.max_row_count]


def plan_rollup_use(
    plan: ScanPlan, keys: tuple[Value, ...], measures: tuple[Aggregate, ...]
) -> RollupUse | None:
    """Return None if no rollup would be small. Extrema and multisets cost too much for each group."""
    compiler = plan.compiler
    if any(item.function not in ("count", "sum") for item in measures):
        return None
    if any(compiler.compile_key(key).domain_size > 4 * _MAX_DOMAIN_SIZE for key in keys):
        return None
    kept, lifted, time_range = [], [], None
    for condition in plan.conditions:
        columns = list_columns([condition])
        operand = compiler.find_operand(columns[0]) if len(columns) == 1 else None
        is_time = operand and operand.sql_type in _TIMESTAMP_TYPES
        if is_time and (found := find_word_range(condition, plan.evaluator)):
            is_stored = get_fact_index(plan.version, found.value) is not None
            if is_stored and (not time_range or time_range.column == found.value):
                low, high = time_range[1:] if time_range else found[1:]
                time_range = _TimeRange(found.value, max(low, found.low), min(high, found.high))
                continue
        if operand and operand.sql_type not in ("FLOAT", "DOUBLE") and _has_few_values(plan, columns[0]):
            lifted.append(condition)
        elif columns or not _is_constant_true(plan, condition):
            kept.append(condition)
    if time_range and time_range.whole_days[0] > time_range.whole_days[1]:
        return None
    return RollupUse(plan, keys, measures, tuple(kept), tuple(lifted), time_range)


def _is_constant_true(plan: ScanPlan, condition: Value) -> bool:
    operand = plan.compiler.find_operand(condition)
    return operand is not None and (operand.minimum, operand.is_nullable, operand.dictionary) == (
        1,
        False,
        None,
    )


def _has_few_values(plan: ScanPlan, column: Value) -> bool:
    """The plan's own bounds on a column are narrowed by its conditions."""
    operand = plan.compile_unfiltered(column)
    return operand is not None and operand.domain_size <= _MAX_DOMAIN_SIZE


def _get_time_zone(value: Value) -> str:
    return value.time_zone if isinstance(value, Call) else "UTC"
