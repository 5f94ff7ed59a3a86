"""Sorts a scan's words within each group, as numbers whose digits are a row's group and its word.

The groups' sizes are known from their states. So ranges of groups that fit in memory are sorted in turn, and
each group's position among the sorted numbers needs no search.
"""

import threading
from collections.abc import Iterator, Sequence
from typing import NamedTuple

import numpy as np
import pyarrow as pa

from crossfeed.columnar.arrays import Indexes, Mask
from crossfeed.serving.scan.distinct_summaries import summarize_numbers, summarize_words
from crossfeed.serving.scan.group_states import GroupStates
from crossfeed.serving.scan.operands import MemoryLimitError, Operand, combine_operands
from crossfeed.serving.scan.plan import ScanPlan
from crossfeed.serving.scan.programs import Filter, Task
from crossfeed.serving.store.segments import BLOCK_ROW_COUNT
from crossfeed.serving.store.words import MAX_WORD, Words

_BATCH_ROW_COUNT = 2**17
_MIN_ROWS_PER_THREAD = 2**20
_RANKED_BYTES_PER_ROW = 48


class SortedRange(NamedTuple):
    """The ascending `numbers` of the groups at `indexes`, and where each group `starts` in them.

    The last digit of a number, in the base `digit_count`, is an index into `words`, or else an offset from
    `null_word`.
    """

    indexes: slice
    starts: Indexes
    numbers: np.ndarray
    digit_count: int
    null_word: int
    words: Words | None

    def mark_distinct(self) -> Mask:
        return np.append(True, self.numbers[1:] != self.numbers[:-1])

    def read_words(self, positions: Indexes) -> Words:
        digits = self.numbers[positions].astype(np.int64) % self.digit_count
        return digits + self.null_word if self.words is None else self.words[digits]


def count_distinct_words(states: GroupStates, operand: Operand) -> Indexes:
    """`states` must be ordered, and must count `operand`."""
    counts = states.get_counts(operand)
    results = np.zeros_like(counts)
    for item in sort_words(states, operand, counts):
        has_words = counts[item.indexes] > 0
        is_first = item.mark_distinct()
        results[item.indexes][has_words] = np.add.reduceat(is_first, item.starts[has_words], dtype=np.uint32)
    return results


def summarize_distinct_words(states: GroupStates, operand: Operand) -> pa.Array:
    """Like `count_distinct_words`, with the results in the form of `distinct_summaries`."""
    no_words, parts = np.empty(0, np.int64), list[pa.Array]()
    for item in sort_words(states, operand, states.get_counts(operand)):
        parts.append(summarize_words(item.indexes.start - sum(map(len, parts)), no_words, no_words))
        if item.words is None and max(-item.null_word, int(item.numbers[-1])) < MAX_WORD // 2:
            bases = states.numbers[item.indexes] * item.digit_count - item.null_word
            parts.append(summarize_numbers(item.numbers, item.starts, bases))
        else:
            words = item.read_words(np.arange(len(item.numbers)))
            parts.append(summarize_numbers(words, item.starts, np.zeros(len(item.starts), np.int64)))
        if sum(part.nbytes for part in parts) > states.plan.context.max_state_bytes:
            raise MemoryLimitError
    parts.append(summarize_words(len(states.numbers) - sum(map(len, parts)), no_words, no_words))
    return pa.concat_arrays(parts)


def list_distinct_words(states: GroupStates, operand: Operand) -> np.ndarray:
    """Like `count_distinct_words`. Return rows of the groups' indexes, their words and the words' counts."""
    parts = [np.empty((3, 0), np.int64)]
    for item in sort_words(states, operand, states.get_counts(operand)):
        positions = np.flatnonzero(item.mark_distinct())
        lengths = np.diff(np.searchsorted(positions, item.starts), append=len(positions))
        groups = np.repeat(np.arange(item.indexes.start, item.indexes.stop), lengths)
        parts.append(
            np.array([groups, item.read_words(positions), np.diff(positions, append=len(item.numbers))])
        )
        if sum(part.nbytes for part in parts) > states.plan.context.max_state_bytes:
            raise MemoryLimitError
    return np.concatenate(parts, axis=1)


def sort_words(
    states: GroupStates, operand: Operand, counts: Indexes, filters: Sequence[Filter] = ()
) -> Iterator[SortedRange]:
    """`counts` has each group's number of words that pass `filters` and are not NULL.

    Raises MemoryLimitError if one group does not fit in memory.
    """
    plan, group, ends, first = states.plan, states.group, np.cumsum(counts), 0
    number_count = (group.maximum + 1) * operand.domain_size
    dtype, is_ranked = np.dtype(np.uint32 if number_count <= 2**32 else np.int64), number_count > MAX_WORD
    max_row_count = plan.context.max_state_bytes // (_RANKED_BYTES_PER_ROW if is_ranked else dtype.itemsize)
    filters = [*filters, *[Filter(operand, -MAX_WORD, MAX_WORD)] * operand.is_nullable]
    while first < len(counts):
        offset = ends[first] - counts[first]
        if (end := int(np.searchsorted(ends, offset + max_row_count, "right"))) == first:
            raise MemoryLimitError
        indexes, row_count = slice(first, end), int(ends[end - 1] - offset)
        group_filter = Filter(group, int(states.numbers[first]), int(states.numbers[end - 1]))
        range_filters = [*filters, *[group_filter] * (end - first < len(counts))]
        if is_ranked:
            groups, words = _collect_words(plan, [group, operand], range_filters, row_count, dtype)
            distinct_words, ranks = np.unique(words, return_inverse=True)
            if group.maximum * row_count >= MAX_WORD // 2:
                groups = np.searchsorted(states.numbers, groups)
            numbers, digit_count = groups * len(distinct_words) + ranks, len(distinct_words)
        else:
            [numbers] = _collect_words(
                plan, [combine_operands([operand], group)], range_filters, row_count, dtype
            )
            distinct_words, digit_count = None, operand.domain_size
        if row_count:
            _sort_in_threads(plan, numbers)
            starts = ends[indexes] - counts[indexes] - offset
            yield SortedRange(indexes, starts, numbers, digit_count, operand.minimum - 1, distinct_words)
        first = end


def _collect_words(
    plan: ScanPlan, operands: Sequence[Operand], filters: Sequence[Filter], row_count: int, dtype: np.dtype
) -> np.ndarray:
    words, end, lock = np.empty((len(operands), row_count), dtype), 0, threading.Lock()

    def run_tasks(tasks: Iterator[Task]) -> None:
        nonlocal end
        for batch in plan.emit_words(
            tasks, (len(operands), min(row_count, _BATCH_ROW_COUNT) + BLOCK_ROW_COUNT)
        ):
            with lock:
                start, end = end, end + batch.shape[1]
            words[:, start : start + batch.shape[1]] = batch

    plan.share_tasks(
        plan.list_emitting_tasks(operands, filters), run_tasks, plan.max_row_count // _MIN_ROWS_PER_THREAD
    )
    assert end == row_count
    return words


def _sort_in_threads(plan: ScanPlan, numbers: np.ndarray) -> None:
    """Split `numbers` at medians, and sort the parts. Cancellation is noticed between those steps."""

    def split_parts(parts: Iterator[np.ndarray]) -> None:
        for part in plan.watch_tasks(parts):
            part.partition(len(part) // 2)

    def sort_parts(parts: Iterator[np.ndarray]) -> None:
        for part in plan.watch_tasks(parts):
            part.sort()

    parts = [numbers]
    while len(parts[0]) > 2 * _MIN_ROWS_PER_THREAD and len(parts) < 2 * plan.context.thread_count:
        plan.share_tasks(parts, split_parts, len(parts))
        parts = [half for part in parts for half in np.split(part, [len(part) // 2])]
    plan.share_tasks(parts, sort_parts, len(parts))
