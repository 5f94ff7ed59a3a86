"""The rows that a scan reads: the blocks that its conditions leave, and the filters for their rows.

A fact row appears once for each combination of its dimensions' matches. The first *pass* binds every
dimension's first match. Each other combination has a pass of its own, over only the blocks that have a slot
with so many matches.
"""

import copy
import itertools
import math
import os
import threading
from collections.abc import Callable, Iterable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import suppress
from dataclasses import dataclass
from typing import TypeVar

import duckdb
import numpy as np

from crossfeed.columnar.arrays import Mask
from crossfeed.serving.node_state import NodeState, WorkClass
from crossfeed.serving.scan.compiler import Compiler, get_fact_index
from crossfeed.serving.scan.evaluation import EvaluationContext, Evaluator
from crossfeed.serving.scan.kernel import Opcode
from crossfeed.serving.scan.operands import Operand, UnsupportedError, decode_operand
from crossfeed.serving.scan.programs import (
    Filter,
    Program,
    Task,
    Workspace,
    build_further_entry,
    emit_words,
    split_tasks,
)
from crossfeed.serving.scan.pruning import BlockSelection, RowSubset
from crossfeed.serving.scan.ranges import find_members, find_word_range
from crossfeed.serving.scan_requests import Call, Value
from crossfeed.serving.store.segments import BLOCK_ROW_COUNT, WordChunk
from crossfeed.serving.store.stored_table import TableVersion
from crossfeed.serving.store.words import MAX_WORD
from crossfeed.serving.work_classes import admit_work, get_work_class

TaskT = TypeVar("TaskT")
ResultT = TypeVar("ResultT")

_MAX_CACHED_TABLE_LENGTH = 2**15


class ScanContext:
    """What all scans of a node share.

    `max_state_bytes` limits the groups or sorted values of one.
    """

    def __init__(
        self,
        open_cursor: Callable[[], duckdb.DuckDBPyConnection],
        thread_count: int,
        niceness: int,
        max_state_bytes: int,
        node_state: NodeState | None = None,
    ) -> None:
        self.evaluation = EvaluationContext(open_cursor)
        self.thread_count = thread_count
        self.executor = ThreadPoolExecutor(thread_count, "scan", os.nice, (niceness,))
        self.max_state_bytes = max_state_bytes
        self.node_state = node_state or NodeState()

    def choose_thread_count(self) -> int:
        """Each reader has a pool, so without this share, a busy node would run hundreds of threads.

        A large scan outlasts the others that run now, so it shares the threads only with large ones.
        """
        count_queries = self.node_state.count_working_queries
        if get_work_class() == WorkClass.LARGE:
            return math.ceil(self.thread_count / max(count_queries(WorkClass.LARGE), 1))
        return max(2 * self.thread_count // max(count_queries() + 1, 2), 1)


@dataclass
class Pass:
    entries: dict[int, Operand]
    selection: BlockSelection


class ScanPlan:
    """`check_canceled` raises to end the scan. Lookup tables may be as long as for `table_row_count` rows.

    Attributes:
        residual_indexes: Those of the `conditions` that the kernel does not apply.
        residual_view_filters: The same, of `view_filters`.
        is_reduced: Whether rows that pass `conditions` may have been removed.
        max_group_count: What `conditions` allow, apart from collisions of hashes.
    """

    def __init__(
        self,
        context: ScanContext,
        version: TableVersion,
        view_filters: Sequence[Value],
        conditions: Sequence[Value],
        check_canceled: Callable[[], None],
        table_row_count: int = 0,
    ) -> None:
        self.context = context
        self.version = version
        self.view_filters = view_filters
        self.conditions = conditions
        self.is_reduced = False
        hash_tests = (item for item in conditions if isinstance(item, Call) and item.operator == "HASH IN")
        self.max_group_count = min((len(item.words) // 8 for item in hash_tests), default=MAX_WORD)
        self._deleted_rows = version.fact.deleted_rows
        self._max_pass_row_count = MAX_WORD
        self.evaluator = Evaluator(context.evaluation, version.view, check_canceled)
        self.check_canceled = check_canceled
        selection, ranges, range_conditions = self._apply_ranges(conditions)
        word_ranges = {index: (low, high) for index, (_, low, high) in ranges.items()}
        self.compiler = Compiler(
            version,
            self.evaluator,
            selection.segments,
            word_ranges,
            max(selection.max_row_count, table_row_count),
        )
        self.filters = [
            Filter(self.compiler.compile_value(value), low, high) for value, low, high in ranges.values()
        ]
        self.residual_indexes = [
            index
            for index, condition in enumerate(conditions)
            if condition not in range_conditions and not self._add_filter(condition)
        ]
        for index, dimension in enumerate(version.view.dimensions):
            if dimension.kind == "inner":
                self.filters.append(Filter(self.compiler.compile_match_test(index)))
        self.residual_view_filters = [item for item in view_filters if not self._add_filter(item)]
        self.filters.sort(key=lambda item: (item.keeps_most_rows, _reads_large_table(item.operand)))
        self.passes = self._list_passes(selection)

    @property
    def max_row_count(self) -> int:
        return sum(min(item.selection.max_row_count, self._max_pass_row_count) for item in self.passes)

    @property
    def is_complete(self) -> bool:
        """Whether the kernel returns exactly the rows that pass the conditions."""
        return not (self.residual_indexes or self.residual_view_filters or self.is_reduced)

    def replan_scan(self, version: TableVersion, conditions: Sequence[Value]) -> "ScanPlan":
        """Return the plan of another scan of the same view."""
        return ScanPlan(self.context, version, self.view_filters, conditions, self.check_canceled)

    def compile_unfiltered(self, value: Value) -> Operand | None:
        """Return an operand whose bounds hold for all rows of the version."""
        return Compiler(self.version, self.evaluator, self.version.fact.segments, {}, 0).find_operand(value)

    def add_filters(self, filters: Sequence[Filter]) -> "ScanPlan":
        """Return a copy with further `filters`."""
        plan = copy.copy(self)
        plan.filters = [*filters, *self.filters]
        return plan

    def restrict_rows(self, rows: RowSubset) -> "ScanPlan":
        """Return a copy that reads only `rows`, which are live and within the blocks of the first pass."""
        plan = copy.copy(self)
        plan._deleted_rows, plan._max_pass_row_count = rows.deleted_rows, rows.max_row_count
        plan.passes = [Pass({}, rows.selection), *self._restrict_further_passes(rows.selection)]
        return plan

    def restrict_range(self, column: Value, low: int, high: int) -> "ScanPlan":
        """Return a copy that reads only the rows in which the fact's `column` is from `low` to `high`."""
        plan = self.add_filters([Filter(self.compiler.compile_value(column), low, high)])
        index = get_fact_index(self.version, column)
        assert index is not None
        plan.passes = [
            Pass(item.entries, item.selection.select_range(index, low, high)) for item in self.passes
        ]
        return plan

    def select_blocks(self, is_read: Mask) -> "ScanPlan":
        """Return a copy that reads only some blocks. `is_read` has an element for each of the first pass."""
        plan, selection = copy.copy(self), self.passes[0].selection.filter_blocks(is_read)
        plan.passes = [Pass({}, selection), *self._restrict_further_passes(selection)]
        return plan

    def list_tasks(self, finish_program: Callable[[Program], None]) -> list[Task]:
        tasks: list[Task] = []
        for item in self.passes:
            entry_filters = [Filter(entry, 0, MAX_WORD) for entry in item.entries.values()]
            finish_program(program := Program([*entry_filters, *self.filters], item.entries))
            tasks += split_tasks(program, item.selection, self._deleted_rows, self.context.thread_count)
        return tasks

    def list_emitting_tasks(self, operands: Sequence[Operand], filters: Sequence[Filter] = ()) -> list[Task]:
        """Return tasks for `emit_words`, which also apply `filters`."""

        def add_outputs(program: Program) -> None:
            program.add_filters(filters)
            program.add_outputs(operands)

        return self.list_tasks(add_outputs)

    def emit_words(self, tasks: Iterable[Task], shape: tuple[int, int]) -> Iterator[np.ndarray]:
        """Yield new arrays of at most `shape`, with a row for each operand."""
        return emit_words(self.watch_tasks(tasks), shape)

    def collect_words(self, operands: Sequence[Operand]) -> np.ndarray:
        """Return a row of words for each operand. The plan must be small."""
        shape = (len(operands), self.max_row_count + BLOCK_ROW_COUNT)
        return next(
            self.emit_words(self.list_emitting_tasks(operands), shape), np.empty((len(operands), 0), np.int64)
        )

    def sample_blocks(self, block_count: int) -> tuple["ScanPlan", int]:
        """Return a plan for at most `block_count` evenly spaced blocks, and their distance."""
        selection, sample = self.passes[0].selection, copy.copy(self)
        stride = len(selection.blocks) // block_count + 1
        is_read = np.zeros(len(selection.blocks), np.bool_)
        is_read[stride // 2 :: stride] = True
        sample.passes = [Pass({}, selection.filter_blocks(is_read))]
        return sample, stride

    def compute_zones(self, operand: Operand) -> list[np.ndarray]:
        """Return bounds on the words of `operand`, by pass and block. NULL is the least word."""
        results = []
        for item in self.passes:
            zones = np.zeros((item.selection.blocks.max(initial=0) + 1, 2), np.int64)
            program = Program([], item.entries)
            program.add_operand(Operand(Opcode.ZONE, (operand,), table=(zones, 0)))
            for task in self.watch_tasks(split_tasks(program, item.selection, self._deleted_rows, 1)):
                next(task.run_blocks(Workspace()), None)
            # Rows that fail a filter need not be within the operand's bounds.
            results.append(zones[item.selection.blocks].clip(operand.minimum, operand.maximum))
        return results

    def limit_state_bytes(self, max_bytes: int) -> "ScanPlan":
        """Return a copy whose groups or sorted values are computed in parts of `max_bytes`."""
        plan = copy.copy(self)
        plan.context = copy.copy(self.context)
        plan.context.max_state_bytes = max_bytes
        return plan

    def watch_tasks(self, tasks: Iterable[TaskT]) -> Iterator[TaskT]:
        for task in tasks:
            self.check_canceled()
            yield task

    def share_tasks(
        self, tasks: Sequence[TaskT], run_tasks: Callable[[Iterator[TaskT]], ResultT], max_thread_count: int
    ) -> list[ResultT]:
        """Call `run_tasks` in this thread, and in those of the pool that become free before the tasks end."""
        admit_work(self.max_row_count)
        remaining, has_failed = iter(tasks), threading.Event()

        def run_share() -> ResultT:
            try:
                return run_tasks(itertools.takewhile(lambda _: not has_failed.is_set(), remaining))
            except BaseException:
                has_failed.set()
                raise

        thread_count = min(len(tasks), max_thread_count, self.context.choose_thread_count())
        futures = [self.context.executor.submit(run_share) for _ in range(thread_count - 1)]
        try:
            result = run_share()
        finally:
            wait(futures := [future for future in futures if not future.cancel()])
        return [result, *(future.result() for future in futures)]

    def _restrict_further_passes(self, selection: BlockSelection) -> Iterator[Pass]:
        for item in self.passes[1:]:
            is_read = np.isin(item.selection.blocks, selection.blocks, assume_unique=True)
            yield Pass(item.entries, item.selection.filter_blocks(is_read))

    def _apply_ranges(
        self, conditions: Sequence[Value]
    ) -> tuple[BlockSelection, dict[int, tuple[Value, int, int]], set[Value]]:
        """Also return the ranges of stored columns by index, and the conditions that those imply."""
        fact, range_conditions = self.version.fact, set()
        ranges: dict[int, tuple[Value, int, int]] = {}
        segments = list(fact.segments)
        for condition in conditions:
            found = find_word_range(condition, self.evaluator)
            if found and (index := get_fact_index(self.version, found.value)) is not None:
                chunks = [c for segment in segments if isinstance(c := segment.chunks[index], WordChunk)]
                if len(chunks) == len(segments):
                    _, low, high = ranges.get(index, found)
                    ranges[index] = (found.value, low := max(low, found.low), high := min(high, found.high))
                    pairs = zip(segments, chunks, strict=True)
                    segments = [
                        item for item, chunk in pairs if chunk.minimum <= high and chunk.maximum >= low
                    ]
                    range_conditions.add(condition)
        selection = BlockSelection.from_segments(segments)
        for index, (_, low, high) in ranges.items():
            selection = selection.select_range(index, low, high)
            fact.filter_counts.ranges[index] += low < high
        for condition in conditions:
            members = selection.is_large and find_members(condition, self.evaluator)
            if members and (index := get_fact_index(self.version, members[0])) is not None:
                selection = selection.select_values(fact, index, members[1])
        return selection, ranges, range_conditions

    def _add_filter(self, condition: Value) -> bool:
        with suppress(UnsupportedError):
            if (operand := decode_operand(self.compiler.compile_value(condition))).sql_type == "BOOLEAN":
                is_range = operand.opcode == Opcode.IN_RANGE
                if (operand.opcode, operand.parameters[0]) != (Opcode.CONSTANT, 1):
                    item = Filter(operand.inputs[0], *operand.parameters) if is_range else Filter(operand)
                    keeps_most_rows = isinstance(condition, Call) and condition.operator == "HASH NOT IN"
                    self.filters.append(item._replace(keeps_most_rows=keeps_most_rows))
                return True
        return False

    def _list_passes(self, selection: BlockSelection) -> list[Pass]:
        passes, fact = [Pass({}, selection)], self.version.fact
        for index, dimension in enumerate(self.version.dimensions):
            for earlier, matches in itertools.product(list(passes), dimension.further_matches):
                selection = earlier.selection.select_values(
                    fact, self.version.get_slot_index(index), matches.slots
                )
                if selection.segments:
                    entry = build_further_entry(
                        self.compiler.compile_slot(index), matches.slots, matches.first_entry
                    )
                    passes.append(Pass(earlier.entries | {index: entry}, selection))
        return passes


def _reads_large_table(operand: Operand) -> bool:
    """Such a filter, as on a large dimension, runs after those that cost a tenth as much."""
    operands = {operand}
    while operands:
        if any(item.table and len(item.table[0]) > _MAX_CACHED_TABLE_LENGTH for item in operands):
            return True
        operands = {source for item in operands for source in item.inputs}
    return False
