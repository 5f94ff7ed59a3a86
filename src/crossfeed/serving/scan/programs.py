"""Assembles operands into the kernel's programs, and runs those on blocks."""

from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass, field, replace
from typing import NamedTuple

import numpy as np

from crossfeed.columnar.arrays import Indexes
from crossfeed.serving.scan.kernel import Counter, Opcode, run_program
from crossfeed.serving.scan.operands import Operand
from crossfeed.serving.scan.pruning import BlockSelection
from crossfeed.serving.store.delete_bitmaps import DeletedRows
from crossfeed.serving.store.segments import BLOCK_ROW_COUNT, WordChunk

_TASK_BLOCK_COUNT = 2048
_MAX_TASK_SEGMENT_COUNT = 32  # A task keeps its segments' chunks in memory.
_REGISTER_LENGTH = BLOCK_ROW_COUNT + 40  # The padding gives registers different sets of the CPU's cache.


class Filter(NamedTuple):
    """Keeps the rows in which `operand` is between the words `low` and `high`."""

    operand: Operand
    low: int = 1
    high: int = 1


class Program:
    """Starts with `filters`. `entries` replaces the slots of dimensions, by their indexes."""

    def __init__(self, filters: Sequence[Filter], entries: Mapping[int, Operand]) -> None:
        self.column_indexes: list[int] = []
        self.register_count = 1
        self._entries = entries
        self._instructions: list[tuple[int, ...]] = []
        self._tables: list[tuple[np.ndarray, int]] = []
        self._registers: dict[Operand, int] = {}
        self.add_filters(filters)

    def add_filters(self, filters: Sequence[Filter]) -> None:
        for operand, low, high in filters:
            if operand.opcode == Opcode.LOAD and operand.dimension_index is None:
                self._instructions.append((Opcode.SKIP_INSIDE, self._add_column(operand), 0, 0, 0, low, high))
            self.add_instruction(Opcode.FILTER, [operand], (low, high))
            self._registers.clear()

    def add_instruction(
        self, opcode: Opcode, inputs: Sequence[Operand] = (), parameters: tuple[int, int] = (0, 0)
    ) -> int:
        """Return the register of the result."""
        sources = [*map(self._get_register, inputs), 0, 0, 0][:3]
        target = len(self._registers)
        self.register_count = max(self.register_count, target + 1)
        self._instructions.append((opcode, target, *sources, *parameters))
        return target

    def build_arrays(self) -> tuple[np.ndarray, np.ndarray]:
        """Return the `program` and the `tables` of `run_program`."""
        tables = [(array.ctypes.data, array.itemsize, base, len(array)) for array, base in self._tables]
        return np.array(self._instructions, np.int64), np.array(tables, np.int64).reshape(-1, 4)

    def _add_column(self, operand: Operand) -> int:
        if operand.parameters[0] not in self.column_indexes:
            self.column_indexes.append(operand.parameters[0])
        return self.column_indexes.index(operand.parameters[0])

    def _get_register(self, operand: Operand) -> int:
        if operand.dimension_index is not None:
            operand = self._entries.get(operand.dimension_index, operand)
        if operand not in self._registers:
            inputs, (first, second) = operand.inputs, operand.parameters
            if operand.opcode == Opcode.LOAD:
                first = self._add_column(operand)
            elif operand.table:
                first = len(self._tables)
                self._tables.append(operand.table)
                if (bucket := inputs[0]).opcode == Opcode.BUCKET and bucket.inputs[0].opcode == Opcode.LOAD:
                    self.add_instruction(Opcode.SKIP_CONSTANT)
                    # Copies, since no other instruction may rely on registers that can be skipped.
                    inputs = (replace(bucket, inputs=(replace(bucket.inputs[0]),)),)
            self._registers[operand] = self.add_instruction(operand.opcode, inputs, (first, second))
        return self._registers[operand]


def build_further_entry(slot: Operand, slots: Indexes, first_entry: int) -> Operand:
    """Return an operand that maps `slots` to consecutive entries, and others to NULL."""
    table = np.zeros(slots[-1] - slots[0] + 2, np.min_scalar_type(len(slots)))
    table[slots - slots[0] + 1] = np.arange(1, len(slots) + 1)
    inputs = (replace(slot, dimension_index=None),)
    return Operand(Opcode.GATHER, inputs, (0, int(slots[0]) - 1), table=(table, first_entry - 1))


@dataclass
class Workspace:
    """The arrays that one thread's calls of `run_program` write to."""

    states: np.ndarray = field(default_factory=lambda: np.empty((0, 0), np.int64))
    buckets: np.ndarray = field(default_factory=lambda: np.empty(0, np.int32))
    output: np.ndarray = field(default_factory=lambda: np.empty((0, 0), np.int64))
    counters: np.ndarray = field(default_factory=lambda: np.zeros(len(Counter), np.int64))


class Task(NamedTuple):
    """A few milliseconds of a scan."""

    program: Program
    selection: BlockSelection
    deleted_rows: DeletedRows

    def run_blocks(self, workspace: Workspace) -> Iterator[None]:
        """Yield each time that the caller must make room in `workspace`."""
        program, segments, blocks = self.program, self.selection.segments, self.selection.blocks
        arrays = []  # Keeps the addresses valid.
        descriptors: list[int] = []
        for segment in segments:
            for index in program.column_indexes:
                chunk = segment.chunks[index]
                assert isinstance(chunk, WordChunk)
                array, address = chunk.buffer.load_array()
                arrays.append(array)
                descriptors += (
                    address,
                    chunk.width,
                    chunk.base,
                    0 if chunk.has_nulls else chunk.zones_address,
                )
        columns = np.array(descriptors, np.int64).reshape(len(segments), len(program.column_indexes), 4)
        sizes = np.array([(segment.number, segment.row_count) for segment in segments], np.int64)
        registers = np.empty((program.register_count + 3, _REGISTER_LENGTH), np.int64)
        (instructions, tables), counters = program.build_arrays(), workspace.counters
        counters[Counter.NEXT_BLOCK] = 0
        while True:
            targets = (registers, workspace.states, workspace.buckets, workspace.output, counters)
            run_program(instructions, blocks, sizes, columns, tables, *self.deleted_rows, *targets)
            if counters[Counter.NEXT_BLOCK] == len(blocks):
                return
            yield


def split_tasks(program: Program, selection: BlockSelection, deleted_rows: DeletedRows) -> Iterator[Task]:
    segments, starts, first = selection.segments, selection.find_segment_starts(), 0
    for end in range(1, len(starts)):
        is_full = starts[end] - starts[first] >= _TASK_BLOCK_COUNT or end - first == _MAX_TASK_SEGMENT_COUNT
        if is_full or end == len(segments):
            blocks = selection.blocks[starts[first] : starts[end]]
            yield Task(program, BlockSelection(segments[first:end], blocks), deleted_rows)
            first = end
