"""Reads the few rows of a lookup as Python values, without building Arrow arrays."""

from collections.abc import Sequence
from typing import TypeAlias

import numpy as np
import pyarrow as pa

from crossfeed.serving.scan.compiler import Compiler, get_fact_index
from crossfeed.serving.scan.kernel import Opcode
from crossfeed.serving.scan.operands import Operand, UnsupportedError
from crossfeed.serving.scan.plan import ScanPlan
from crossfeed.serving.scan.programs import ADDRESS, Filter, Program, Task, emit_words
from crossfeed.serving.scan.pruning import BlockSelection
from crossfeed.serving.scan.rows import read_fact_values
from crossfeed.serving.scan_requests import Value
from crossfeed.serving.store.fact_table import FactVersion
from crossfeed.serving.store.segments import BLOCK_ROW_COUNT, WordChunk
from crossfeed.serving.store.stored_table import TableVersion
from crossfeed.serving.store.words import NULL_WORD, encode_words

Cells: TypeAlias = list[int | str | None]
"""The words or the strings of one column."""

_MAX_ROW_COUNT = 32
_MAX_BLOCK_COUNT = 64  # If the rows are too many, a stream reads the blocks again.


class CellReader:
    """Reads `values` of the rows of `version`. It does not refer to that version. Raises UnsupportedError."""

    def __init__(self, version: TableVersion, compiler: Compiler, values: Sequence[Value]) -> None:
        self._sources: list[Operand | int] = []  # A column without words is read by the rows' addresses.
        for value in values:
            if (source := compiler.find_operand(value) or get_fact_index(version, value)) is None:
                raise UnsupportedError
            self._sources.append(source)
        self.operands = [item if isinstance(item, Operand) else ADDRESS for item in self._sources]

    def read_cells(self, fact: FactVersion, tasks: Sequence[Task], window: slice) -> list[Cells]:
        """`tasks` emit `operands`. Raises UnsupportedError if `window` has many of their rows."""
        if sum(len(task.selection.blocks) for task in tasks) > _MAX_BLOCK_COUNT:
            raise UnsupportedError
        columns: list[list[int]] = [[] for _ in self._sources]
        for words in emit_words(tasks, (len(columns), BLOCK_ROW_COUNT + _MAX_ROW_COUNT)):
            words = words[:, : None if window.stop is None else window.stop - len(columns[0])]
            if len(columns[0]) + words.shape[1] > _MAX_ROW_COUNT:
                raise UnsupportedError
            for column, part in zip(columns, words.tolist(), strict=True):
                column += part
            if len(columns[0]) == window.stop:
                break
        return [
            _decode_cells(column[window], source)
            if isinstance(source, Operand)
            else _read_stored_cells(fact, source, column[window])
            for source, column in zip(self._sources, columns, strict=True)
        ]


def read_scanned_cells(plan: ScanPlan, values: Sequence[Value], window: slice) -> list[Cells]:
    """Return `values` for the rows of `plan` in `window`. Raises UnsupportedError if those are many."""
    if (
        plan.residual_indexes
        or plan.residual_view_filters
        or plan.max_row_count > _MAX_BLOCK_COUNT * BLOCK_ROW_COUNT
    ):
        raise UnsupportedError
    reader = CellReader(plan.version, plan.compiler, values)
    return reader.read_cells(plan.version.fact, plan.list_emitting_tasks(reader.operands), window)


class KeyProgram:
    """Reads `values` of the rows with any one `key`, in the version of the unfiltered `plan`.

    It does not refer to that version, which can thus be the key of a weak cache. Raises UnsupportedError.
    """

    def __init__(self, plan: ScanPlan, key: Value, values: Sequence[Value]) -> None:
        version = plan.version
        # Its bounds hold for every key, and it builds only the small tables that suit a few rows.
        compiler = Compiler(version, plan.evaluator, version.fact.segments, {}, 0)
        if (
            (key_index := get_fact_index(version, key)) is None
            or plan.passes[1:]
            or plan.residual_view_filters
        ):
            raise UnsupportedError
        self._key_index = key_index
        self._reader = CellReader(version, compiler, values)
        self._program = Program([Filter(compiler.compile_value(key)), *plan.filters], {})
        self._program.add_outputs(self._reader.operands)
        self._instructions, self._tables = self._program.assemble_arrays()
        opcodes = self._instructions[:, 0].tolist()
        self._bound_indexes = [opcodes.index(item.value) for item in (Opcode.SKIP_INSIDE, Opcode.FILTER)]

    def read_cells(self, fact: FactVersion, word: int, window: slice) -> list[Cells]:
        """`fact` is that of the version. Raises UnsupportedError if `window` has many rows."""
        index = self._key_index
        segments = [
            segment
            for segment in fact.segments
            if isinstance(chunk := segment.chunks[index], WordChunk)
            and chunk.minimum <= word <= chunk.maximum
        ]
        selection = BlockSelection.from_segments(segments).select_range(index, word, word)
        if selection.is_large:
            selection = selection.select_values(fact, index, np.array([word]))
        instructions = self._instructions.copy()
        for row in self._bound_indexes:
            instructions[row, -2:] = word
        task = Task(self._program, (instructions, self._tables), selection, fact.deleted_rows)
        return self._reader.read_cells(fact, [task] if selection.segments else [], window)


def _decode_cells(words: list[int], operand: Operand) -> Cells:
    if (dictionary := operand.dictionary) is None:
        return [None if word == NULL_WORD else word for word in words]
    if pa.types.is_large_string(dictionary.type):
        return [None if word == NULL_WORD else dictionary[word].as_py() for word in words]
    return [None if word == NULL_WORD else _convert_array(dictionary[word : word + 1])[0] for word in words]


def _read_stored_cells(fact: FactVersion, column_index: int, addresses: list[int]) -> Cells:
    return _convert_array(read_fact_values(fact, column_index, np.array(addresses))) if addresses else []


def _convert_array(array: pa.Array) -> Cells:
    if pa.types.is_large_string(array.type):
        return array.to_pylist()
    if (words := encode_words(array)) is None:
        raise UnsupportedError
    return [None if word == NULL_WORD else word for word in words.tolist()]
