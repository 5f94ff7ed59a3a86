"""Reads the few rows of a lookup as Python values, without building Arrow arrays."""

from collections.abc import Sequence
from typing import TypeAlias

import numpy as np
import pyarrow as pa

from crossfeed.serving.scan.compiler import get_fact_index
from crossfeed.serving.scan.operands import Operand, UnsupportedError
from crossfeed.serving.scan.plan import ScanPlan
from crossfeed.serving.scan.requests import Value
from crossfeed.serving.scan.rows import ADDRESS, read_fact_values
from crossfeed.serving.store.segments import BLOCK_ROW_COUNT
from crossfeed.serving.store.words import NULL_WORD, encode_words

Cells: TypeAlias = list[int | str | None]
"""The words or the strings of one column."""

_MAX_ROW_COUNT = 32
_MAX_BLOCK_COUNT = 64  # If the rows are too many, a stream reads the blocks again.


def read_cells(plan: ScanPlan, values: Sequence[Value], window: slice) -> list[Cells]:
    """Return `values` for the rows of `plan` in `window`. Raises UnsupportedError if those are many."""
    if (
        plan.residual_indexes
        or plan.residual_view_filters
        or plan.max_row_count > _MAX_BLOCK_COUNT * BLOCK_ROW_COUNT
    ):
        raise UnsupportedError
    operands = [plan.compiler.find_operand(value) for value in values]
    tasks = plan.list_emitting_tasks([operand or ADDRESS for operand in operands])
    columns: list[list[int]] = [[] for _ in values]
    for words in plan.emit_words(tasks, (len(values), BLOCK_ROW_COUNT + _MAX_ROW_COUNT)):
        words = words[:, : None if window.stop is None else window.stop - len(columns[0])]
        if len(columns[0]) + words.shape[1] > _MAX_ROW_COUNT:
            raise UnsupportedError
        for column, part in zip(columns, words.tolist(), strict=True):
            column += part
        if len(columns[0]) == window.stop:
            break
    return [
        _decode_cells(column[window], operand) if operand else _read_stored_cells(plan, value, column[window])
        for value, operand, column in zip(values, operands, columns, strict=True)
    ]


def _decode_cells(words: list[int], operand: Operand) -> Cells:
    if (dictionary := operand.dictionary) is None:
        return [None if word == NULL_WORD else word for word in words]
    if pa.types.is_large_string(dictionary.type):
        return [None if word == NULL_WORD else dictionary[word].as_py() for word in words]
    return [None if word == NULL_WORD else _convert_array(dictionary[word : word + 1])[0] for word in words]


def _read_stored_cells(plan: ScanPlan, value: Value, addresses: list[int]) -> Cells:
    if (index := get_fact_index(plan.version, value)) is None:
        raise UnsupportedError
    return _convert_array(read_fact_values(plan, index, np.array(addresses))) if addresses else []


def _convert_array(array: pa.Array) -> Cells:
    if pa.types.is_large_string(array.type):
        return array.to_pylist()
    if (words := encode_words(array)) is None:
        raise UnsupportedError
    return [None if word == NULL_WORD else word for word in words.tolist()]
