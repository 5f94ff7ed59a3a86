"""Aggregates a scan that has very many groups in disjoint ranges of one key.

A group is in exactly one range, so a range needs one thread, a part of the memory and no merge. Its groups
are final, and a query that keeps only its first rows can drop most at once. A range reads only the blocks in
which its keys occur. Estimates choose the ranges, and one that does not fit in memory is halved.
"""

import copy
import itertools
import math
from collections.abc import Callable, Iterator
from contextlib import suppress
from dataclasses import replace

import numpy as np
import pyarrow as pa

from crossfeed.serving.scan.operands import MemoryLimitError, Operand, combine_operands
from crossfeed.serving.scan.plan import Pass, ScanPlan
from crossfeed.serving.scan.programs import Filter

_MAX_UNSPLIT_STATE_BYTES = 64 << 20
_MIN_RANGE_ROW_COUNT = 2**20
_VALUE_RANGE_ROW_COUNT = 2**22
_MAX_UNSPLIT_GROUP_COUNT = 64
_SAMPLED_BLOCK_COUNT = 64
_MAX_CLUSTERED_SPREAD = 0.5
_MERGED_GROUP_COST = 40  # In units of a row that a range filters out.
# The memory that a state takes in a hash table, and while several are merged, in multiples of its size.
_HASHED_FACTOR, _MERGED_FACTOR = 2, 6

GroupFunction = Callable[[ScanPlan, list[Operand]], pa.Table]
"""Returns the groups of a plan, for keys with the given bounds."""


def compute_in_ranges(
    plan: ScanPlan, keys: list[Operand], state_bytes: int, keeps_values: bool, compute: GroupFunction
) -> pa.Table:
    """Return all groups. Each has about `state_bytes`. Raises UnsupportedError.

    If an aggregate `keeps_values`, ranges of a clustered key let those fit the CPU's caches.
    """
    group = combine_operands(keys)
    is_small = min(group.maximum, plan.max_group_count) * state_bytes <= _MAX_UNSPLIT_STATE_BYTES
    value_range_count = plan.max_row_count // _VALUE_RANGE_ROW_COUNT if keeps_values else 0
    has_many_values = (
        value_range_count > 1 and _MAX_UNSPLIT_GROUP_COUNT < group.maximum < plan.max_group_count
    )
    if plan.max_row_count < 2 * _MIN_RANGE_ROW_COUNT or (is_small and not has_many_values):
        return compute(plan, keys)
    sample, stride = plan.sample_blocks(_SAMPLED_BLOCK_COUNT)
    digits = [combine_operands([key]) for key in keys]
    spreads = [_measure_spread(sample, digit) for digit in digits]
    key_index = int(np.argmin(spreads))
    if (spread := spreads[key_index]) > _MAX_CLUSTERED_SPREAD:
        key_index, spread = int(np.argmax([digit.maximum for digit in digits])), 1.0
    if is_small and spread == 1:
        return compute(plan, keys)
    if is_small:
        ranges = _KeyRanges(plan, keys, key_index, is_clustered=True, thread_count=plan.context.thread_count)
        starts = ranges.choose_starts(np.empty(0), min(int(1 / spread), value_range_count))
        return ranges.compute_groups(starts, compute)
    numbers, sampled_digits = sample.collect_words([group, digits[key_index]])
    _, first_rows, counts = np.unique(numbers, return_index=True, return_counts=True)
    # Heaps' law. Its exponent is the share of the sample's groups that have one row.
    group_count = min(len(counts) * stride ** (np.sum(counts == 1) / max(len(counts), 1)), group.maximum)
    memory_share = group_count * state_bytes / plan.context.max_state_bytes
    # Each further range of an unclustered key reads all blocks, so fewer threads get more memory each.
    # That does not pay while other scans wait for this one's memory, and so cannot use the cores.
    thread_count = plan.context.thread_count
    if spread == 1 and plan.context.node_state.count_memory_waiters():
        thread_count = max(plan.context.choose_thread_count(), thread_count // 2)
    elif spread == 1:
        thread_count = max(thread_count // 2, 1)
    range_count = max(
        thread_count * math.ceil(_HASHED_FACTOR * memory_share),
        min(int(1 / spread), plan.max_row_count // _MIN_RANGE_ROW_COUNT),
    )
    is_merge_cheaper = _MERGED_GROUP_COST * group_count < range_count * spread * plan.max_row_count
    if is_merge_cheaper and _MERGED_FACTOR * memory_share < 1:
        with suppress(MemoryLimitError):
            return compute(plan, keys)
    ranges = _KeyRanges(plan, keys, key_index, is_clustered=spread < 1, thread_count=thread_count)
    return ranges.compute_groups(ranges.choose_starts(sampled_digits[first_rows], range_count), compute)


def _measure_spread(sample: ScanPlan, digit: Operand) -> float:
    """Return the share of the values of `digit` that a block spans."""
    low, high = np.concatenate(sample.compute_zones(digit)).T
    return (
        float(np.mean((high - low + 1.0)[low <= high]) / (digit.maximum + 1)) if (low <= high).any() else 1.0
    )


class _KeyRanges:
    """Ranges of the digit of one key, in which NULL is 0."""

    def __init__(
        self, plan: ScanPlan, keys: list[Operand], key_index: int, is_clustered: bool, thread_count: int
    ) -> None:
        self._plan = plan
        self._keys = keys
        self._key_index = key_index
        self._digit = combine_operands([keys[key_index]])
        self._zones = plan.compute_zones(self._digit) if is_clustered else None
        self._thread_count = thread_count
        self._context = copy.copy(plan.context)
        self._context.thread_count = 1
        self._context.max_state_bytes //= thread_count

    def choose_starts(self, sampled_digits: np.ndarray, range_count: int) -> list[int]:
        if self._zones:
            low, high = self._zones[0].T
            sampled_digits = low[low <= high]
        return sorted({0, *np.sort(sampled_digits)[:: len(sampled_digits) // range_count + 1][1:].tolist()})

    def compute_groups(self, starts: list[int], compute: GroupFunction) -> pa.Table:
        tables: list[pa.Table] = []

        def compute_range(start: int, end: int) -> None:
            try:
                tables.append(compute(*self._restrict_plan(start, end - 1)))
                return
            except MemoryLimitError:
                if end - start == 1:
                    raise
            compute_ranges(itertools.pairwise([start, (start + end) // 2, end]))

        def compute_ranges(ranges: Iterator[tuple[int, int]]) -> None:
            for bounds in ranges:
                compute_range(*bounds)
                if 16 * sum(map(len, tables)) * tables[0].num_columns > self._plan.context.max_state_bytes:
                    raise MemoryLimitError

        ranges = list(itertools.pairwise([*starts, self._digit.maximum + 1]))
        self._plan.share_tasks(ranges, compute_ranges, self._thread_count)
        return pa.concat_tables(tables)

    def _restrict_plan(self, low: int, high: int) -> tuple[ScanPlan, list[Operand]]:
        plan, keys = copy.copy(self._plan), self._keys.copy()
        plan.context, plan.filters = self._context, [Filter(self._digit, low, high), *plan.filters]
        if self._zones:
            plan.passes = [
                Pass(item.entries, item.selection.filter_blocks((zones[:, 0] <= high) & (zones[:, 1] >= low)))
                for item, zones in zip(plan.passes, self._zones, strict=True)
            ]
        key = keys[self._key_index]
        keys[self._key_index] = replace(
            key, minimum=key.minimum + max(low - 1, 0), maximum=key.minimum + high - 1
        )
        return plan, keys
