"""Assembles operands into the kernel's programs, and runs those on blocks."""

import itertools
from collections.abc import Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass, field, replace
from typing import NamedTuple

import numpy as np

from crossfeed.columnar.arrays import Indexes
from crossfeed.serving.scan.kernel import SCRATCH_REGISTER_COUNT, Counter, Opcode, run_program
from crossfeed.serving.scan.operands import Operand
from crossfeed.serving.scan.pruning import BlockSelection
from crossfeed.serving.scan.text_search import TextSearch
from crossfeed.serving.store.delete_bitmaps import DeletedRows
from crossfeed.serving.store.segments import BLOCK_ROW_COUNT, WordChunk
from crossfeed.serving.store.words import NULL_WORD

_MIN_TASK_BLOCK_COUNT, _MAX_TASK_BLOCK_COUNT = 512, 4096
_TASKS_PER_THREAD = 3
_MAX_TASK_SEGMENT_COUNT = 32  # A task keeps its segments' chunks in memory.
_REGISTER_LENGTH = BLOCK_ROW_COUNT + 40  # The padding gives registers different sets of the CPU's cache.
ADDRESS = Operand(Opcode.ADDRESS)


class Filter(NamedTuple):
    """Keeps the rows in which `operand` is between the words `low` and `high`."""

    operand: Operand
    low: int = 1
    high: int = 1
    keeps_most_rows: bool = False


class _Instruction(NamedTuple):
    """`inputs` are the indexes of earlier instructions."""

    opcode: Opcode
    inputs: list[int]
    parameters: tuple[int, int]


class Program:
    """Starts with `filters`. `entries` replaces the slots of dimensions, by their indexes."""

    def __init__(self, filters: Sequence[Filter], entries: Mapping[int, Operand]) -> None:
        self.columns: list[int | TextSearch] = []
        self.register_count = 0
        self._entries = entries
        self._instructions: list[_Instruction] = []
        self._tables: list[tuple[int, int, int, int]] = []
        self._table_arrays: list[np.ndarray] = []  # Keeps the addresses valid.
        self._valid_results: dict[Operand, int] = {}
        self.add_filters(filters)

    def add_filters(self, filters: Sequence[Filter]) -> None:
        for operand, low, high, keeps_most_rows in filters:
            if operand.opcode == Opcode.LOAD and operand.dimension_index is None and not keeps_most_rows:
                self.add_instruction(Opcode.SKIP_INSIDE, (), (low, high))
            self.add_instruction(Opcode.MASK if keeps_most_rows else Opcode.FILTER, [operand], (low, high))

    def add_instruction(
        self, opcode: Opcode, inputs: Sequence[Operand] = (), parameters: tuple[int, int] = (0, 0)
    ) -> int:
        """Return the instruction's index."""
        self._instructions.append(_Instruction(opcode, list(map(self.add_operand, inputs)), parameters))
        if opcode in (Opcode.FILTER, Opcode.COMPACT):  # These may change which rows the registers have.
            self._valid_results.clear()
        return len(self._instructions) - 1

    def add_operand(self, operand: Operand) -> int:
        """Return the index of the instruction that computes `operand`, which is added if there is none."""
        if operand.dimension_index is not None:
            operand = self._entries.get(operand.dimension_index, operand)
        if operand not in self._valid_results:
            opcode, inputs, (first, second) = operand.opcode, operand.inputs, operand.parameters
            if opcode == Opcode.LOAD:
                if (column := operand.search or first) not in self.columns:
                    self.columns.append(column)
                first = self.columns.index(column)
            elif operand.table:
                (array, base), first = operand.table, len(self._tables)
                fields = opcode == Opcode.GATHER and _pack_fields(array, base)
                self._tables.append(fields or (array.ctypes.data, array.itemsize, base, len(array)))
                self._table_arrays.append(array)
                if fields:
                    opcode = Opcode.EXTRACT
                elif (bucket := inputs[0]).opcode == Opcode.BUCKET and bucket.inputs[0].opcode == Opcode.LOAD:
                    self.add_instruction(Opcode.SKIP_CONSTANT)
                    # Copies, since no other instruction may rely on registers that can be skipped.
                    inputs = (replace(bucket, inputs=(replace(bucket.inputs[0]),)),)
            self._valid_results[operand] = self.add_instruction(opcode, inputs, (first, second))
        return self._valid_results[operand]

    def add_outputs(self, operands: Sequence[Operand]) -> None:
        self.add_instruction(Opcode.COMPACT)
        for index, operand in enumerate(operands):
            self.add_instruction(Opcode.EMIT, [operand], (index, 0))

    def assemble_arrays(self) -> tuple[np.ndarray, np.ndarray]:
        """Return the `program` and the `tables` of `run_program`.

        A register is reused after its last read, so that all of them fit the CPU's first cache.
        """
        last_reads = {
            source: index for index, item in enumerate(self._instructions) for source in item.inputs
        }
        rows: list[tuple[int, ...]] = []
        free_registers: list[int] = []
        for index, (opcode, inputs, parameters) in enumerate(self._instructions):
            target = free_registers.pop() if free_registers else self.register_count
            self.register_count = max(self.register_count, target + 1)
            sources = [rows[source][1] for source in inputs] + [0] * (3 - len(inputs))
            rows.append((opcode.value, target, *sources, *parameters))
            free_registers += [
                rows[item][1] for item in {*inputs, index} if last_reads.get(item, item) == index
            ]
        return np.array(rows, np.int64), np.array(self._tables, np.int64).reshape(-1, 4)


def _pack_fields(table: np.ndarray, base: int) -> tuple[int, int, int, int] | None:
    """Return the descriptor for `EXTRACT`, which is a vector instruction, if `table` fits one word."""
    if len(table) > 63:
        return None
    null_code = NULL_WORD if table.itemsize == 8 else 0
    words = {index: code + base for index, code in enumerate(table.tolist()) if code != null_code}
    base = min(words.values(), default=0) - 1
    width = (max(words.values(), default=0) - base).bit_length()
    if width * len(table) > 63:
        return None
    return sum((word - base) << index * width for index, word in words.items()), width, base, len(table)


def build_further_entry(slot: Operand, slots: Indexes, first_entry: int) -> Operand:
    """Return an operand that maps `slots` to consecutive entries, and others to NULL."""
    table = np.zeros(slots[-1] - slots[0] + 2, np.min_scalar_type(len(slots)))
    table[slots - slots[0] + 1] = np.arange(1, len(slots) + 1)
    inputs = (replace(slot, dimension_index=None),)
    return Operand(Opcode.GATHER, inputs, (0, int(slots[0]) - 1), table=(table, first_entry - 1))


def allocate_aligned(row_count: int, width: int) -> np.ndarray:
    """Return a matrix of zeros that starts a cache line. An unaligned vector touches two."""
    words = np.zeros(row_count * width + 7, np.int64)
    return words[-words.ctypes.data % 64 // 8 :][: row_count * width].reshape(row_count, width)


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
    program_arrays: tuple[np.ndarray, np.ndarray]
    selection: BlockSelection
    deleted_rows: DeletedRows

    def run_blocks(self, workspace: Workspace) -> Iterator[None]:
        """Yield each time that the caller must make room in `workspace`."""
        program, segments, blocks = self.program, self.selection.segments, self.selection.blocks
        arrays = []  # Keeps the addresses valid.
        descriptors: list[int] = []
        for segment in segments:
            for index in program.columns:
                if isinstance(index, TextSearch):
                    arrays.append(flags := index.compute_flags(segment, blocks, self.deleted_rows))
                    descriptors += (flags.ctypes.data, 1, -1, 0)
                    continue
                chunk = segment.chunks[index] if index >= 0 else segment.chunks[~index].load_null_flags()
                assert isinstance(chunk, WordChunk)
                array, address = chunk.buffer.load_array()
                arrays.append(array)
                descriptors += (
                    address,
                    chunk.width,
                    chunk.base,
                    0 if chunk.has_nulls else chunk.zones_address,
                )
        columns = np.array(descriptors, np.int64).reshape(len(segments), len(program.columns), 4)
        sizes = np.array([(segment.number, segment.row_count) for segment in segments], np.int64)
        registers = allocate_aligned(program.register_count + SCRATCH_REGISTER_COUNT, _REGISTER_LENGTH)
        (instructions, tables), counters = self.program_arrays, workspace.counters
        counters[Counter.NEXT_BLOCK] = 0
        while True:
            targets = (registers, workspace.states, workspace.buckets, workspace.output, counters)
            run_program(instructions, blocks, sizes, columns, tables, *self.deleted_rows, *targets)
            if counters[Counter.NEXT_BLOCK] == len(blocks):
                return
            yield


def emit_words(tasks: Iterable[Task], shape: tuple[int, int]) -> Iterator[np.ndarray]:
    """Run `tasks` that emit words. Yield new arrays of at most `shape`, with a row for each operand."""
    workspace = Workspace(output=np.empty(shape, np.int64))
    pauses = (pause for task in tasks for pause in task.run_blocks(workspace))
    for _ in itertools.chain(pauses, [None]):
        if row_count := workspace.counters[Counter.OUTPUT_ROW_COUNT]:
            yield workspace.output[:, :row_count]
            workspace.output, workspace.counters[Counter.OUTPUT_ROW_COUNT] = np.empty(shape, np.int64), 0


def split_tasks(
    program: Program, selection: BlockSelection, deleted_rows: DeletedRows, thread_count: int
) -> Iterator[Task]:
    segments, starts, first = selection.segments, selection.find_segment_starts(), 0
    block_count = len(selection.blocks) // (_TASKS_PER_THREAD * thread_count)
    block_count = min(max(block_count, _MIN_TASK_BLOCK_COUNT), _MAX_TASK_BLOCK_COUNT)
    arrays = program.assemble_arrays()
    for end in range(1, len(starts)):
        is_full = starts[end] - starts[first] >= block_count or end - first == _MAX_TASK_SEGMENT_COUNT
        if is_full or end == len(segments):
            blocks = selection.blocks[starts[first] : starts[end]]
            yield Task(program, arrays, BlockSelection(segments[first:end], blocks), deleted_rows)
            first = end
