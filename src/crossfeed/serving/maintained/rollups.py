"""Answers scans that differ in their literals, or in their range of time, from one *rollup*.

A rollup is a maintained result with fewer conditions and more keys than the scan. A condition on one column
with few values is *lifted*: the column becomes a key, and the condition selects groups. A range of a
timestamp is lifted to its UTC day, or else one of an exact number to up to 256 buckets. The rollup then
covers the whole days or buckets, and a scan reads the rest.
"""

import math
import pickle
from collections import defaultdict
from collections.abc import Mapping, Sequence
from typing import NamedTuple

import duckdb
import numpy as np
import pyarrow as pa

from crossfeed.columnar.arrays import Indexes, Mask
from crossfeed.serving.maintained.groups import Groups, combine_groups, scan_groups
from crossfeed.serving.scan.compiler import get_fact_index
from crossfeed.serving.scan.evaluation import list_columns
from crossfeed.serving.scan.operands import UnsupportedError, decode_operand, get_exact_limits
from crossfeed.serving.scan.plan import ScanPlan
from crossfeed.serving.scan.programs import Filter
from crossfeed.serving.scan.ranges import WordRange, find_word_range
from crossfeed.serving.scan_requests import Aggregate, Call, Value
from crossfeed.serving.store.words import MAX_WORD, NULL_WORD

ROWS_PER_GROUP = 32
"""With fewer scanned rows for each of its groups, a rollup is no faster than the scan."""
_MAX_DOMAIN_SIZE = 4096
_BOUND_FACTOR, _MAX_ROW_COUNT = 8, 2**26
_MIN_BUCKET_COUNT, _MAX_BUCKET_COUNT, _MAX_BUCKETED_GROUP_COUNT = 16, 256, 2**19
_MIN_USE_COUNT = 3
_MAX_GROUP_BYTES = 128
_DAY_MICROSECONDS = 86_400 * 10**6
_TIMESTAMP_TYPES = ("TIMESTAMP", "TIMESTAMP WITH TIME ZONE")


class _Range(NamedTuple):
    """`value` is between the words `low` and `high`. `bucket` is its word divided by `bucket_width`."""

    value: Value
    low: int
    high: int
    bucket: Call
    bucket_width: int

    @property
    def whole_buckets(self) -> tuple[int, int]:
        """The first and the last bucket within the range."""
        return -(-self.low // self.bucket_width), (self.high + 1) // self.bucket_width - 1


class RollupUse(NamedTuple):
    """How a rollup with `conditions`, and at least `keys` and `measures`, answers the scan of `plan`."""

    plan: ScanPlan
    scan_keys: tuple[Value, ...]
    measures: tuple[Aggregate, ...]
    conditions: tuple[Value, ...]
    lifted_conditions: tuple[Value, ...]
    lifted_range: _Range | None

    @property
    def keys(self) -> tuple[Value, ...]:
        bucket = [self.lifted_range.bucket] if self.lifted_range else []
        return tuple(dict.fromkeys([*self.scan_keys, *list_columns(self.lifted_conditions), *bucket]))

    @property
    def max_group_count(self) -> int:
        return max(self.plan.version.fact.row_count // max(ROWS_PER_GROUP, 1), 1)

    @property
    def max_bytes(self) -> int:
        return _MAX_GROUP_BYTES * self.plan.max_row_count // max(ROWS_PER_GROUP, 1)

    @property
    def min_use_count(self) -> int:
        """Without a condition on time, a build reads all rows, so smaller scans must add up to that."""
        get_type = self.plan.evaluator.get_type
        if any(get_type(column) in _TIMESTAMP_TYPES for column in list_columns(self.conditions)):
            return _MIN_USE_COUNT
        return _MIN_USE_COUNT * max(
            self.plan.version.fact.row_count // max(2 * self.plan.max_row_count, 1), 1
        )

    @property
    def covered_range(self) -> tuple[Value, int, int] | None:
        """The value of the lifted range, and its first and last word that the rollup covers."""
        if not (item := self.lifted_range):
            return None
        first, last = item.whole_buckets
        return item.value, first * item.bucket_width, (last + 1) * item.bucket_width - 1

    def select_groups(self, rollup: Groups, keys: Sequence[Value], measures: Sequence[Aggregate]) -> Groups:
        """Return the scan's groups in `covered_range`. `rollup` has `keys` and `measures`.

        Raises UnsupportedError.
        """
        if self.lifted_range:
            buckets = rollup.keys[:, keys.index(self.lifted_range.bucket)]
            first, last = self.lifted_range.whole_buckets
            rows = np.flatnonzero((buckets - first).view(np.uint64) <= last - first)
        else:
            rows = np.arange(len(rollup))
        for condition in self.lifted_conditions:
            [column] = list_columns([condition])
            rows = rows[self._test_groups(condition, column, rollup, rows, keys.index(column))]
        indexes = list(map(keys.index, self.scan_keys)), list(map(measures.index, self.measures))
        empty = rollup.select_groups(np.empty(0, np.int64), *indexes)
        base = empty if self.scan_keys else empty.add_empty_group()
        return combine_groups(self.measures, base, rollup.select_groups(rows, *indexes)).groups

    def add_edges(self, groups: Groups) -> Groups:
        """Add the rows of the lifted range that are in no whole bucket."""
        if not (self.lifted_range and self.covered_range):
            return groups
        value, first, last = self.covered_range
        operand = decode_operand(self.plan.compiler.compile_value(value))
        for low, high in ((self.lifted_range.low, first - 1), (last + 1, self.lifted_range.high)):
            is_possible = max(low, operand.minimum) <= min(high, operand.maximum)
            if is_possible and (plan := restrict_words(self.plan, value, low, high)).max_row_count:
                part = scan_groups(plan, self.scan_keys, self.measures)
                groups = combine_groups(self.measures, groups, part).groups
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


def restrict_words(plan: ScanPlan, value: Value, low: int, high: int) -> ScanPlan:
    """Like `ScanPlan.restrict_range`, for any `value`."""
    if get_fact_index(plan.version, value) is not None:
        return plan.restrict_range(value, low, high)
    return plan.add_filters([Filter(decode_operand(plan.compiler.compile_value(value)), low, high)])


def plan_rollup_uses(
    plan: ScanPlan, keys: tuple[Value, ...], measures: tuple[Aggregate, ...]
) -> list[RollupUse]:
    """Return those whose rollups may be small. Extrema and multisets cost too much for each group."""
    compiler = plan.compiler
    if any(item.function not in ("count", "sum") for item in measures):
        return []
    if any(compiler.compile_key(key).domain_size > 4 * _MAX_DOMAIN_SIZE for key in keys):
        return []
    kept, lifted = [], []
    domain_sizes = {key: compiler.compile_key(key).domain_size for key in keys}
    for condition in plan.conditions:
        columns = list_columns([condition])
        operand = compiler.find_operand(columns[0]) if len(columns) == 1 else None
        is_liftable = operand and operand.sql_type not in ("FLOAT", "DOUBLE", *_TIMESTAMP_TYPES)
        # The plan's own bounds on a column are narrowed by its conditions.
        operand = plan.compile_unfiltered(columns[0]) if is_liftable else None
        if operand and operand.domain_size <= _MAX_DOMAIN_SIZE:
            lifted.append(condition)
            domain_sizes[columns[0]] = operand.domain_size
        elif columns or not _is_constant_true(plan, condition):
            kept.append(condition)
    ranges: dict[Value, dict[Value, WordRange]] = defaultdict(dict)
    for condition in kept:
        if found := find_word_range(condition, plan.evaluator):
            ranges[found.value][condition] = found
    use = RollupUse(plan, keys, measures, tuple(kept), tuple(lifted), None)
    # A bound on the groups is loose, since keys are correlated and most combinations have no row.
    max_bound = _BOUND_FACTOR * min(plan.version.fact.row_count, _MAX_ROW_COUNT) / max(ROWS_PER_GROUP, 1e-9)
    time_uses = (_lift_days(use, value, items, domain_sizes, max_bound) for value, items in ranges.items())
    number_uses = (_lift_buckets(use, value, items, domain_sizes) for value, items in ranges.items())
    uses = [next(filter(None, time_uses), None), next(filter(None, number_uses), None)]
    if not uses[0] and math.prod(domain_sizes.values()) <= max_bound:
        uses[0] = use
    return list(filter(None, uses))


def _lift_range(
    use: RollupUse, ranges: Mapping[Value, WordRange], bucket: Call, width: int
) -> RollupUse | None:
    values, lows, highs = zip(*ranges.values(), strict=True)
    lifted_range = _Range(values[0], max(lows), min(highs), bucket, width)
    if lifted_range.whole_buckets[0] > lifted_range.whole_buckets[1]:
        return None
    conditions = tuple(condition for condition in use.conditions if condition not in ranges)
    return use._replace(conditions=conditions, lifted_range=lifted_range)


def _lift_days(
    use: RollupUse,
    value: Value,
    ranges: Mapping[Value, WordRange],
    domain_sizes: Mapping[Value, int],
    max_bound: float,
) -> RollupUse | None:
    if (
        get_fact_index(use.plan.version, value) is None
        or use.plan.evaluator.get_type(value) not in _TIMESTAMP_TYPES
    ):
        return None
    if not (operand := use.plan.compile_unfiltered(value)):
        return None
    sizes = (size for key, size in domain_sizes.items() if list_columns([key]) != [value])
    if min(operand.domain_size // _DAY_MICROSECONDS + 1, _MAX_DOMAIN_SIZE) * math.prod(sizes) > max_bound:
        return None
    day = Call("CAST({0} AS DATE)", (value,), "HOURLY", "UTC", "DATE")
    return _lift_range(use, ranges, day, _DAY_MICROSECONDS)


def _lift_buckets(
    use: RollupUse, value: Value, ranges: Mapping[Value, WordRange], domain_sizes: Mapping[Value, int]
) -> RollupUse | None:
    bucket_count = min(_MAX_BUCKETED_GROUP_COUNT // math.prod(domain_sizes.values()), _MAX_BUCKET_COUNT)
    if bucket_count < _MIN_BUCKET_COUNT or not (
        limits := get_exact_limits(use.plan.evaluator.get_type(value))
    ):
        return None
    if not (operand := use.plan.compile_unfiltered(value)) or operand.dictionary is not None:
        return None
    bit_count = max(operand.domain_size.bit_length() - bucket_count.bit_length() + 1, 1)
    scale = limits[0]
    template = f"(CAST(CAST({{0}} AS DECIMAL(38,{scale})) * {10**scale} AS BIGINT) >> {bit_count})"
    bucket = Call(template, (value,), "SHIFT", sql_type="BIGINT", texts=(str(bit_count),))
    return _lift_range(use, ranges, bucket, 1 << bit_count)


def _is_constant_true(plan: ScanPlan, condition: Value) -> bool:
    operand = plan.compiler.find_operand(condition)
    return operand is not None and (operand.minimum, operand.is_nullable, operand.dictionary) == (
        1,
        False,
        None,
    )


def _get_time_zone(value: Value) -> str:
    return value.time_zone if isinstance(value, Call) else "UTC"
