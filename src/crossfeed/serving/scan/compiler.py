"""Compiles a scan's expressions to operands.

The kernel implements exact arithmetic, comparisons and logic. DuckDB evaluates any other expression once for
each combination of words that its inputs can have, if those are few, and the kernel looks the result up. If
that evaluation fails, perhaps on a value that no selected row has, the expression is left to DuckDB.
"""

from collections.abc import Callable, Hashable, Mapping, Sequence
from contextlib import suppress

import duckdb
import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from crossfeed.columnar.arrays import compare_arrays
from crossfeed.model.plan import InputColumn
from crossfeed.serving.scan.evaluation import Evaluator, list_columns
from crossfeed.serving.scan.group_hashes import apply_kernel_operator
from crossfeed.serving.scan.kernel import BUCKET_MICROSECONDS, Opcode, build_word_set
from crossfeed.serving.scan.lowering import can_split_range, nest_branches, split_range
from crossfeed.serving.scan.operands import (
    Operand,
    UnsupportedError,
    build_constant,
    combine_operands,
    decode_operand,
    split_combined,
)
from crossfeed.serving.scan.operators import apply_operator
from crossfeed.serving.scan.ranges import MIRRORED_OPERATORS, find_members, find_word_range, parse_words
from crossfeed.serving.scan.text_search import TextSearch
from crossfeed.serving.scan_requests import KERNEL_OPERATORS, Call, Value
from crossfeed.serving.store.segments import ColumnSegment, WordChunk
from crossfeed.serving.store.stored_table import TableVersion
from crossfeed.serving.store.words import MAX_WORD, NULL_WORD, encode_words

_BOOLEAN_OPERATORS = {"AND", "OR", "NOT", "IS NULL", *MIRRORED_OPERATORS}
_KERNEL_ARGUMENT_COUNTS = {"IF": 3, "COALESCE": 2, "BETWEEN": 0}
_SMALL_TABLE_LENGTH = 4096
_MAX_SMALL_DOMAIN_SIZE = 2**16
_MAX_TABLE_LENGTH = 2**21
_BUCKET_ALIGNMENT = 1024
_MAX_COMPARED_MEMBER_COUNT = 4


def get_fact_index(version: TableVersion, value: Value) -> int | None:
    """Return the index of `value` among the columns of a segment, if it is one."""
    if isinstance(value, InputColumn) and value.input_index == 0:
        return [column.name for column in version.view.fact.columns].index(value.name)
    return None


class Compiler:
    """Compiles for at most `row_count` rows of `segments`, with words within `ranges` by column index."""

    def __init__(
        self,
        version: TableVersion,
        evaluator: Evaluator,
        segments: Sequence[ColumnSegment],
        ranges: Mapping[int, tuple[int, int]],
        row_count: int,
    ) -> None:
        self._version = version
        self._evaluator = evaluator
        self._segments = segments
        self._ranges = ranges
        self._max_table_length = min(max(row_count, _SMALL_TABLE_LENGTH), _MAX_TABLE_LENGTH)
        self._operands: dict[Value, Operand | None] = {}
        self._keys: dict[Value, Operand] = {}
        self._slots: dict[int, Operand] = {}

    def find_operand(self, value: Value) -> Operand | None:
        if value not in self._operands:
            self._operands[value] = None
            with suppress(UnsupportedError, duckdb.Error):
                if isinstance(value, Call):
                    self._operands[value] = self._compile_call(value)
                else:
                    self._operands[value] = self._compile_column(value)
        return self._operands[value]

    def compile_value(self, value: Value) -> Operand:
        """Raises UnsupportedError."""
        if (operand := self.find_operand(value)) is None:
            raise UnsupportedError
        return operand

    def compile_key(self, value: Value) -> Operand:
        """Like `compile_value`, with dictionary codes if the words are sparse, as those of `day * 86400`."""
        if value not in self._keys:
            self._keys[value] = operand = self.compile_value(value)
            is_sparse = operand.domain_size > _SMALL_TABLE_LENGTH or operand.sql_type == "DOUBLE"
            if (
                isinstance(value, Call)
                and value.operator not in KERNEL_OPERATORS
                and operand.dictionary is None
                and is_sparse
            ):
                with suppress(UnsupportedError, duckdb.Error):
                    coded = self._tabulate_call(value, self._list_small_inputs(value))
                    if coded.domain_size < operand.domain_size or operand.sql_type == "DOUBLE":
                        self._keys[value] = coded
        return self._keys[value]

    def compile_slot(self, dimension_index: int) -> Operand:
        if dimension_index not in self._slots:
            parameters = (self._version.get_slot_index(dimension_index), 0)
            slot = Operand(
                Opcode.LOAD, (), parameters, "BIGINT", 0, MAX_WORD, dimension_index=dimension_index
            )
            self._slots[dimension_index] = slot
        return self._slots[dimension_index]

    def compile_match_test(self, dimension_index: int) -> Operand:
        """Return an operand that is true where the dimension has a matching row."""
        table = (self._version.dimensions[dimension_index].has_row, 0)
        return Operand(Opcode.GATHER, (self.compile_slot(dimension_index),), (0, -1), table=table)

    def _compile_column(self, column: InputColumn) -> Operand:
        sql_type = self._evaluator.get_type(column)
        index = [item.name for item in self._version.view.relations[column.input_index].columns].index(
            column.name
        )
        if column.input_index:
            dimension = self._version.dimensions[column.input_index - 1]
            slot, dictionary = (
                self.compile_slot(column.input_index - 1),
                dimension.encodings[index].dictionary,
            )
            return _gather_codes(slot, -1, dimension.codes[index], dictionary, sql_type)
        chunks = [
            chunk for segment in self._segments if isinstance(chunk := segment.chunks[index], WordChunk)
        ]
        if len(chunks) < len(self._segments):
            raise UnsupportedError
        if (dictionary := self._version.fact.encodings[index].dictionary) is not None:
            minimum, maximum = 0, len(dictionary) - 1
        else:
            low, high = self._ranges.get(index, (-MAX_WORD, MAX_WORD))
            minimum = max(low, min((chunk.minimum for chunk in chunks), default=0))
            maximum = min(high, max((chunk.maximum for chunk in chunks), default=0))
            minimum, maximum = (minimum, maximum) if minimum <= maximum else (0, 0)
        is_nullable = index not in self._ranges and any(chunk.has_nulls for chunk in chunks)
        return Operand(Opcode.LOAD, (), (index, 0), sql_type, minimum, maximum, is_nullable, dictionary)

    def _compile_call(self, call: Call) -> Operand:
        if call.operator in KERNEL_OPERATORS:
            return apply_kernel_operator(call, list(map(self.compile_value, call.arguments)))
        if not (columns := list_columns([call])):
            bounds = (
                call.sql_type
                and not call.arguments
                and call.texts
                and parse_words(call.texts[0], call.sql_type)
            )
            if bounds and abs(bounds[0]) < MAX_WORD:
                return build_constant(bounds[0], call.sql_type)
            [array] = self._evaluator.context.get_or_compute(
                (call,), lambda: self._evaluator.evaluate_values([call], {}, 1)
            )
            if (words := encode_words(array)) is None:
                return self._tabulate_call(call, [])
            return build_constant(int(words[0]), self._evaluator.get_type(call))
        column = self.find_operand(columns[0]) if len(columns) == 1 else None
        is_coded = column is not None and column.dictionary is not None
        if is_coded:
            with suppress(UnsupportedError):
                return self._tabulate_call(call, columns)
        if len(call.arguments) > _KERNEL_ARGUMENT_COUNTS.get(call.operator, len(call.arguments)):
            if call.operator != "BETWEEN":
                return self.compile_value(nest_branches(call, self._evaluator))
            if can_split_range(call, self._evaluator):
                return self.compile_value(split_range(call))
        else:
            with suppress(UnsupportedError):
                return self._compile_operator(call)
        if not is_coded:
            with suppress(UnsupportedError):
                return self._tabulate_call(call, columns)
        with suppress(UnsupportedError):
            return self._tabulate_call(
                call, [item for item in dict.fromkeys(call.arguments) if list_columns([item])]
            )
        return self._tabulate_call(call, self._list_small_inputs(call))

    def _list_small_inputs(self, call: Call) -> list[Value]:
        """Return the outermost parts of `call` that have few words, if it reads columns only through them."""
        inputs: dict[Value, None] = {}
        pending, visited = list(call.arguments), set()
        while pending:
            if (value := pending.pop()) in visited or not list_columns([value]):
                continue
            visited.add(value)
            if (operand := self.find_operand(value)) and operand.domain_size <= _MAX_SMALL_DOMAIN_SIZE:
                inputs[value] = None
            elif isinstance(value, Call):
                pending += value.arguments
            else:
                raise UnsupportedError
        return list(inputs)

    def _compile_operator(self, call: Call) -> Operand:
        if not call.operator:
            raise UnsupportedError
        if call.operator == "HOURLY":
            return self._tabulate_buckets(call)
        if call.operator == "SEARCH":
            return self._compile_search(call)
        if call.operator == "IS NULL":
            index = get_fact_index(self._version, call.arguments[0])
            if index is not None and not self.find_operand(call.arguments[0]):
                flags = Operand(Opcode.LOAD, (), (~index, 0), is_nullable=False)
                return Operand(Opcode.IN_RANGE, (flags,), (1, 1), is_nullable=False)
            return apply_operator(call.operator, [self.compile_value(call.arguments[0])], "BOOLEAN")
        if found := find_word_range(call, self._evaluator):
            return Operand(Opcode.IN_RANGE, (decode_operand(self.compile_value(found.value)),), found[1:])
        if call.operator in ("IN", "OR") and (members := find_members(call, self._evaluator)):
            if call.operator == "IN" and not len(members[1]):
                is_empty = Call("len({0}) = 0", call.arguments[1:], time_zone=call.time_zone)
                if self._evaluator.fetch_constants(is_empty)[0]:  # Not even NULL is in an empty list.
                    return build_constant(0, "BOOLEAN")
            operand = (
                decode_operand(self.compile_value(members[0])) if isinstance(members[1], np.ndarray) else None
            )
            if operand and (call.operator == "IN" or len(members[1]) > _MAX_COMPARED_MEMBER_COUNT):
                return Operand(Opcode.MEMBER, (operand,), table=(build_word_set(members[1]), 0))
        operands = [decode_operand(self.compile_value(argument)) for argument in call.arguments]
        sql_type = "BOOLEAN" if call.operator in _BOOLEAN_OPERATORS else self._evaluator.get_type(call)
        return apply_operator(call.operator, operands, sql_type, call.texts)

    def _compile_search(self, call: Call) -> Operand:
        if (index := get_fact_index(self._version, call.arguments[0])) is None:
            raise UnsupportedError
        (needle, pattern, function), encoding = call.texts, self._version.fact.encodings[index]
        search = TextSearch(
            index, encoding, needle.encode(), bool(function), pattern[0] == "x", pattern[-1] == "x"
        )
        return Operand(Opcode.LOAD, search=search)

    def _tabulate_call(self, call: Call, inputs: Sequence[Value]) -> Operand:
        operands = [self.compile_value(value) for value in inputs]
        combined = combine_operands(operands)

        def evaluate_call() -> pa.Array:
            arrays = split_combined(np.arange(combined.maximum + 1), operands)
            known = dict(zip(inputs, arrays, strict=True))
            return self._evaluator.evaluate_values([call], known, combined.maximum + 1)[0]

        domains = [
            (item.sql_type, item.minimum, item.maximum, _Identity(item.dictionary)) for item in operands
        ]
        key = (call, tuple(inputs), *domains)
        codes, dictionary = self._get_table(key, evaluate_call, combined.maximum + 1, operands)
        index, null_word = (operands[0], operands[0].minimum - 1) if len(operands) == 1 else (combined, 0)
        return _gather_codes(index, null_word, codes, dictionary, self._evaluator.get_type(call))

    def _tabulate_buckets(self, call: Call) -> Operand:
        """Hours begin with a bucket in today's time zones. Comparing both ends of each catches other ones."""
        [argument] = call.arguments
        timestamp = decode_operand(self.compile_value(argument))
        if timestamp.sql_type not in ("TIMESTAMP", "TIMESTAMP WITH TIME ZONE"):
            raise UnsupportedError
        first, last = timestamp.minimum // BUCKET_MICROSECONDS, timestamp.maximum // BUCKET_MICROSECONDS
        # Scans of similar ranges share a table.
        alignment = max(_BUCKET_ALIGNMENT, 1 << (last - first).bit_length() >> 2)
        first, end = first // alignment * alignment, (last // alignment + 1) * alignment
        if max(-first, end) * BUCKET_MICROSECONDS >= MAX_WORD:
            raise UnsupportedError

        def evaluate_call() -> pa.Array:
            starts = np.arange(first, end) * BUCKET_MICROSECONDS
            words = np.concatenate([[NULL_WORD], starts, starts + (BUCKET_MICROSECONDS - 1)])
            [results] = self._evaluator.evaluate_values(
                [call], {argument: timestamp.decode_values(words)}, len(words)
            )
            if not compare_arrays(results[1 : 1 + len(starts)], results[1 + len(starts) :]).all():
                raise UnsupportedError
            return results[: 1 + len(starts)]

        key = (call, timestamp.sql_type, first, end)
        codes, dictionary = self._get_table(key, evaluate_call, end - first, [])
        bucket = Operand(Opcode.BUCKET, (timestamp,))
        return _gather_codes(bucket, first - 1, codes, dictionary, self._evaluator.get_type(call))

    def _get_table(
        self, key: Hashable, evaluate_call: Callable[[], pa.Array], length: int, operands: Sequence[Operand]
    ) -> tuple[np.ndarray, pa.Array]:
        """Return the `length` results of `evaluate_call` as packed codes and their dictionary."""

        def encode_results() -> tuple[np.ndarray, pa.Array] | None:
            with suppress(UnsupportedError, duckdb.Error):
                encoded = pc.dictionary_encode(evaluate_call())
                codes = encoded.indices.fill_null(-1).to_numpy() + 1
                return codes.astype(np.min_scalar_type(len(encoded.dictionary))), encoded.dictionary
            return None

        dictionaries = [item.dictionary for item in operands if item.dictionary]
        byte_count = length * (8 + sum(item.get_total_buffer_size() // len(item) for item in dictionaries))
        context = self._evaluator.context
        is_cheap = length <= self._max_table_length and byte_count <= 32 * _MAX_TABLE_LENGTH
        if (is_cheap or context.has_result(key)) and (
            table := context.get_or_compute(key, encode_results, byte_count)
        ):
            return table
        raise UnsupportedError


class _Identity:
    """Compares `value` by its identity, and keeps it alive so that no other object gets that identity."""

    def __init__(self, value: object) -> None:
        self._value = value

    def __hash__(self) -> int:
        return id(self._value)

    def __eq__(self, other: object) -> bool:
        return isinstance(other, _Identity) and other._value is self._value


def _gather_codes(
    index: Operand, null_word: int, codes: np.ndarray, dictionary: pa.Array, sql_type: str
) -> Operand:
    """Element 0 of `codes` is for a NULL `index`, and counts as that of the word `null_word`."""
    return Operand(
        Opcode.GATHER,
        (index,),
        (0, null_word),
        sql_type,
        0,
        len(dictionary) - 1,
        True,
        dictionary,
        (codes, -1),
    )
