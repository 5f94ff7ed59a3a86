"""Distinct counts and quantiles, from one sort of numbers whose digits are a row's group and its value."""

import threading
from collections.abc import Callable, Iterator

import numpy as np
import pyarrow as pa

from crossfeed.columnar.arrays import Indexes
from crossfeed.serving.scan.kernel import Opcode, find_runs, set_flags
from crossfeed.serving.scan.operands import Operand, UnsupportedError
from crossfeed.serving.scan.plan import ScanPlan
from crossfeed.serving.scan.programs import Filter, Task
from crossfeed.serving.store.words import MAX_WORD, NULL_WORD, Words

_BATCH_ROW_COUNT = 2**15


class SortedValues:
    """The values of `operand` that are not NULL, by `group`. Raises UnsupportedError."""

    def __init__(self, plan: ScanPlan, group: Operand, operand: Operand, is_distinct: bool) -> None:
        self._plan = plan
        self._operand = operand
        self._is_distinct = is_distinct
        self._numbers = np.empty(0, np.int64)
        self._combined = Operand(Opcode.COMBINE, (group, operand), (operand.domain_size, operand.minimum - 1))
        self._number_count = (group.maximum + 1) * operand.domain_size
        self._dtype = np.dtype(np.uint32 if self._number_count < 2**32 else np.int64)
        self._uses_flags = is_distinct and self._number_count <= self._dtype.itemsize * plan.max_row_count
        byte_count = self._number_count if self._uses_flags else self._dtype.itemsize * plan.max_row_count
        if self._number_count >= MAX_WORD or byte_count > plan.context.max_state_bytes:
            raise UnsupportedError

    def count_values(self, groups: Indexes) -> pa.Array:
        if self._uses_flags:
            flags = self._mark_numbers().reshape(-1, self._operand.domain_size)
            if len(groups) > self._operand.domain_size:
                return pa.array(np.count_nonzero(flags, axis=1)[groups])
            return pa.array([np.count_nonzero(flags[group]) for group in groups], pa.int64())
        return pa.array(self._find_runs(groups)[1])

    def find_quantile(self, groups: Indexes, fraction: float) -> pa.Array:
        def read_words(indexes: Indexes) -> Words:
            digits = self._numbers[indexes].astype(np.int64) % self._operand.domain_size
            return digits + (self._operand.minimum - 1)

        return _read_quantile(self._operand, *self._find_runs(groups), fraction, read_words)

    def _find_runs(self, groups: Indexes) -> tuple[Indexes, Indexes]:
        """Return the start and the length of the values of each of the ascending `groups`."""
        if not len(self._numbers):
            self._numbers = self._sort_numbers()
        starts, lengths = np.empty((2, len(groups)), np.int64)
        find_runs(self._numbers, np.ascontiguousarray(groups), self._operand.domain_size, starts, lengths)
        return starts, lengths

    def _mark_numbers(self) -> np.ndarray:
        """Return whether each number occurs, which needs no sort."""
        flags = np.zeros(self._number_count, np.bool_)
        self._consume_numbers(lambda numbers: set_flags(flags, numbers))
        return flags

    def _sort_numbers(self) -> np.ndarray:
        numbers, end, lock = np.empty(self._plan.max_row_count, self._dtype), 0, threading.Lock()

        def append_numbers(batch: Indexes) -> None:
            nonlocal end
            with lock:
                start, end = end, end + len(batch)
            numbers[start : start + len(batch)] = batch

        self._consume_numbers(append_numbers)
        numbers = numbers[:end]
        numbers.sort()
        return numbers[np.append(True, numbers[1:] != numbers[:-1])] if self._is_distinct and end else numbers

    def _consume_numbers(self, consume: Callable[[Indexes], None]) -> None:
        def run_tasks(tasks: Iterator[Task]) -> None:
            for [batch] in self._plan.emit_words(tasks, (1, _BATCH_ROW_COUNT)):
                consume(batch)

        filters = [Filter(self._operand, -MAX_WORD, MAX_WORD)] if self._operand.is_nullable else []
        tasks = self._plan.list_emitting_tasks([self._combined], filters)
        self._plan.share_tasks(tasks, run_tasks, len(tasks) // 4)


class WideSortedValues:
    """Like `SortedValues`, for quantiles of words such as doubles', which leave no digit for the group."""

    def __init__(self, plan: ScanPlan, group: Operand, operand: Operand) -> None:
        if group.maximum >= 2**16 or 32 * plan.max_row_count > plan.context.max_state_bytes:
            raise UnsupportedError
        self._plan = plan
        self._group = group
        self._operand = operand
        self._words = self._counts = np.empty(0, np.int64)

    def find_quantile(self, groups: Indexes, fraction: float) -> pa.Array:
        if not len(self._counts):
            self._sort_words()
        starts = np.cumsum(self._counts) - self._counts
        return _read_quantile(self._operand, starts[groups], self._counts[groups], fraction, self._words.take)

    def _sort_words(self) -> None:
        filters = [Filter(self._operand, -MAX_WORD, MAX_WORD)]
        tasks = self._plan.list_emitting_tasks([self._group, self._operand], filters)
        batches = self._plan.emit_words(tasks, (2, _BATCH_ROW_COUNT))
        groups, words = np.concatenate([np.empty((2, 0), np.int64), *batches], axis=1)
        self._counts = np.bincount(groups, minlength=self._group.maximum + 1)
        self._words = words[np.argsort(groups.astype(np.uint16), kind="stable")]  # A radix sort.
        for run in np.split(self._words, np.cumsum(self._counts[self._counts > 0])):
            run.sort()


def _read_quantile(
    operand: Operand,
    starts: Indexes,
    counts: Indexes,
    fraction: float,
    read_words: Callable[[Indexes], Words],
) -> pa.Array:
    """Return the result that `Aggregate` describes, for runs of sorted words."""
    index = (counts - 1) * fraction
    lower, upper = np.floor(index).astype(np.int64), np.ceil(index).astype(np.int64)
    arrays, has_values = [pa.array(counts)], counts > 0
    for indexes in (lower, upper, np.minimum(lower + 1, counts - 1)):
        words = np.full(len(counts), NULL_WORD)
        words[has_values] = read_words((starts + indexes)[has_values])
        arrays.append(operand.decode_values(words))
    return pa.StructArray.from_arrays(arrays, ["count", "lower", "upper", "next"])
