"""Splits a program into *stages*: each filter, and the rest. The kernel can call a function for each.

A function depends on a stage's *shape* and on its columns' widths, but on no literal, bound or address. It is
compiled once the interpreter has spent about as long on that shape as compiling takes. Until then, and for any
instruction that has no translation, the interpreter runs the stage.
"""

import threading
from collections import OrderedDict, defaultdict
from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np

from crossfeed.serving.scan.kernel import Opcode
from crossfeed.serving.scan.native.functions import Function, compile_stage
from crossfeed.serving.scan.native.values import ColumnFormat, Step, is_translated
from crossfeed.serving.store.segments import BLOCK_ROW_COUNT
from crossfeed.serving.store.words import NULL_WORD

MIN_COMPILED_ROW_COUNT = 6_000_000
MIN_SCANNED_ROW_COUNT = 200_000
"""For fewer rows, splitting a program takes longer than interpreting it."""
_MAX_SHAPE_COUNT = 2048
_MAX_STEP_COUNT = 200
_TABLE_OPCODES = {Opcode.GATHER, Opcode.EXTRACT, Opcode.TEST_BIT, Opcode.SET_BITS}
_FIXED_OPCODES = {
    *(Opcode.LOGICAL, Opcode.DIVIDE, Opcode.LIMB, Opcode.EMIT),
    *(Opcode.ACCUMULATE, Opcode.SUM_DOUBLES, Opcode.MAXIMUM),
}
_FIXED_PARAMETERS = {NULL_WORD, -1, 0, 1, 2**32}
_INPUT_COUNTS = {
    **dict.fromkeys(
        (Opcode.LOAD, Opcode.ADDRESS, Opcode.CONSTANT, Opcode.SKIP_INSIDE, Opcode.SKIP_CONSTANT), 0
    ),
    **{Opcode.COMPACT: 0, Opcode.IF: 3, Opcode.ACCUMULATE: 3},
    **dict.fromkeys(
        (Opcode.ADD, Opcode.MULTIPLY, Opcode.DIVIDE, Opcode.LESS, Opcode.EQUAL, Opcode.LOGICAL), 2
    ),
    **dict.fromkeys((Opcode.ADD_DOUBLES, Opcode.MULTIPLY_DOUBLES, Opcode.DIVIDE_DOUBLES, Opcode.COMBINE), 2),
}

Row = tuple[int, ...]

_lock = threading.Lock()
# The function of a shape, or else the number of rows that have been interpreted for it.
_functions: OrderedDict[tuple[tuple[Step, ...], tuple[ColumnFormat, ...]], Function | int] = OrderedDict()


@dataclass(frozen=True, eq=False)
class Stage:
    """The instructions up to a filter, or after the last one.

    Attributes:
        column_indexes: Of the program's columns that `steps` load, in the order of their own numbers.
        arguments: Six words for each step: its two parameters, and the descriptor of its table.
    """

    steps: tuple[Step, ...]
    column_indexes: tuple[int, ...]
    arguments: np.ndarray

    def find_function(self, formats: Sequence[ColumnFormat], row_count: int) -> Function | None:
        """Count `row_count` rows whose columns have `formats`. Return None if they must be interpreted."""
        key = (self.steps, tuple(formats[index] for index in self.column_indexes))
        with _lock:
            entry = _functions.pop(key, 0)
            if isinstance(entry, int):
                entry += row_count
                entry = compile_stage(*key) if entry >= MIN_COMPILED_ROW_COUNT else entry
            _functions[key] = entry
            if len(_functions) > _MAX_SHAPE_COUNT:
                _functions.popitem(last=False)
        return None if isinstance(entry, int) else entry


def add_calls(
    instructions: Sequence[Row], tables: Sequence[Row], first_column: int
) -> tuple[list[Row], list[Stage]]:
    """Put a `CALL` before each stage that has a translation. Stage `i` is the column `first_column + i`."""
    rows: list[Row] = []
    stages: list[Stage] = []
    start = 0
    for end, row in enumerate(instructions, 1):
        if row[0] == Opcode.FILTER or end == len(instructions):
            if stage := _build_stage(instructions[start:end], tables):
                rows.append((Opcode.CALL.value, 0, 0, 0, 0, first_column + len(stages), end - start))
                stages.append(stage)
            rows += instructions[start:end]
            start = end
    return rows, stages


def add_functions(
    stages: Sequence[Stage], columns: np.ndarray, block_counts: np.ndarray, owners: list[object]
) -> np.ndarray:
    """Return the `columns` of `run_program` with those of `stages`. `owners` must outlive the run.

    A stage's descriptor has the addresses of its function and of its arguments.
    """
    segments_by_formats = defaultdict(list)
    for index, descriptors in enumerate(columns.tolist()):
        segments_by_formats[tuple((abs(width), not zones) for _, width, _, zones in descriptors)].append(
            index
        )
    calls = np.zeros((len(columns), len(stages), 4), np.int64)
    for formats, indexes in segments_by_formats.items():
        row_count = int(block_counts[indexes].sum()) * BLOCK_ROW_COUNT
        for index, stage in enumerate(stages):
            if function := stage.find_function(formats, row_count):
                owners.append(function)
                calls[indexes, index, :2] = function.address, stage.arguments.ctypes.data
    return np.concatenate([columns, calls], axis=1)


def _build_stage(rows: Sequence[Row], tables: Sequence[Row]) -> Stage | None:
    steps, arguments = [], []
    producers: dict[int, int] = {}
    column_indexes: dict[int, int] = {}
    for index, (code, target, *registers, first, second) in enumerate(rows):
        opcode, table = Opcode(code), tables[first] if code in _TABLE_OPCODES else (0,) * 4
        if not is_translated(opcode) or index > _MAX_STEP_COUNT:
            return None
        arguments.append([first, second, *table])
        input_count = second if opcode == Opcode.ACCUMULATE else _INPUT_COUNTS.get(opcode, 1)
        fixed = [
            item if opcode in _FIXED_OPCODES or item in _FIXED_PARAMETERS else None
            for item in (first, second)
        ]
        if opcode == Opcode.LOAD:
            fixed[0] = column_indexes.setdefault(first, len(column_indexes))
        elif opcode in _TABLE_OPCODES:
            fixed[0] = table[1] if opcode == Opcode.GATHER else 0
        elif opcode in (Opcode.SKIP_INSIDE, Opcode.FILTER, Opcode.IN_RANGE) and first == NULL_WORD:
            return None
        steps.append(Step(opcode, tuple(producers[item] for item in registers[:input_count]), *fixed))
        producers[target] = index
    return Stage(tuple(steps), tuple(column_indexes), np.array(arguments, np.int64))
