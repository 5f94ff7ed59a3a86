"""Operands: expressions in the kernel's instructions, with what is known of their words."""

import re
from dataclasses import dataclass
from functools import cache

import numpy as np
import pyarrow as pa

from crossfeed.model.types import get_arrow_type
from crossfeed.serving.scan.kernel import Opcode
from crossfeed.serving.scan.text_search import TextSearch
from crossfeed.serving.store.segments import Encoding
from crossfeed.serving.store.words import MAX_WORD, NULL_WORD, Words, decode_words, encode_words

_MAX_FOLDED_TABLE_LENGTH = 16384
_INTEGER_BITS = {"TINYINT": 8, "SMALLINT": 16, "INTEGER": 32, "BIGINT": 64, "HUGEINT": 128}


class UnsupportedError(Exception):
    """The kernel cannot compute an expression exactly, so DuckDB must."""


class MemoryLimitError(UnsupportedError):
    """The result needs more than `ScanContext.max_state_bytes`. DuckDB can spill to disk."""


@dataclass(frozen=True, eq=False)
class Operand:
    """An instruction with its inputs.

    Attributes:
        parameters: For `LOAD`, a column's index, or its complement for the column's NULL flags.
        sql_type: The type of the values, which the words stand for directly or as codes in `dictionary`.
        minimum: With `maximum`, bounds the words that are not NULL, in the rows that the scan returns.
        table: For `GATHER`, the packed words and their base.
        dimension_index: Marks a dimension's slot, which a program replaces by the entry of one match.
        search: For `LOAD`, what computes the column instead.
    """

    opcode: Opcode
    inputs: tuple["Operand", ...] = ()
    parameters: tuple[int, int] = (0, 0)
    sql_type: str = "BOOLEAN"
    minimum: int = 0
    maximum: int = 1
    is_nullable: bool = True
    dictionary: pa.Array | None = None
    table: tuple[np.ndarray, int] | None = None
    dimension_index: int | None = None
    search: TextSearch | None = None

    @property
    def domain_size(self) -> int:
        """The number of possible words, with NULL."""
        return self.maximum - self.minimum + 2

    def decode_values(self, words: Words) -> pa.Array:
        """Return the values in their carried type."""
        if self.dictionary is None and self.sql_type == "HUGEINT":
            return decode_words(words, pa.int64()).cast(pa.large_string())
        return Encoding(get_arrow_type(self.sql_type), self.dictionary).decode_values(words)

    def decode_digits(self, digits: Words) -> pa.Array:
        """Like `decode_values`, for the digits that `combine_operands` gives the words."""
        return self.decode_values(np.where(digits, digits + (self.minimum - 1), NULL_WORD))


def build_constant(word: int, sql_type: str = "BIGINT") -> Operand:
    bound = 0 if word == NULL_WORD else word
    return Operand(Opcode.CONSTANT, (), (word, 0), sql_type, bound, bound, word == NULL_WORD)


def build_gather(index: Operand, first_word: int, table: Words, sql_type: str) -> Operand:
    """Return `table[1 + index - first_word]`, or `table[0]` where `index` is NULL."""
    reachable = table if index.is_nullable else table[1:]
    words = reachable[reachable != NULL_WORD]
    bounds = (int(words.min()), int(words.max())) if len(words) else (0, 0)
    inputs, parameters = (index,), (0, first_word - 1)
    if index.opcode == Opcode.GATHER and index.table and len(index.table[0]) <= _MAX_FOLDED_TABLE_LENGTH:
        packed, base = index.table
        inner = packed if packed.itemsize == 8 else np.where(packed, packed + np.int64(base), NULL_WORD)
        table = table.take(np.maximum(inner, first_word - 1) - (first_word - 1), mode="clip")
        inputs, parameters = (index.inputs[0],), index.parameters
    is_nullable = len(words) < len(reachable)
    return Operand(Opcode.GATHER, inputs, parameters, sql_type, *bounds, is_nullable, table=(table, 0))


def decode_operand(operand: Operand) -> Operand:
    """Return an operand whose words are the values' own, and no dictionary codes."""
    if operand.dictionary is None:
        return operand
    if (words := encode_words(operand.dictionary)) is None:
        raise UnsupportedError
    return build_gather(operand, 0, np.append(NULL_WORD, words), operand.sql_type)


def shift_operand(operand: Operand, bit_count: int) -> Operand:
    bounds = operand.minimum >> bit_count, operand.maximum >> bit_count
    return Operand(Opcode.SHIFT, (operand,), (bit_count, 0), "BIGINT", *bounds, operand.is_nullable)


def combine_operands(operands: list[Operand], prefix: Operand | None = None) -> Operand:
    """Return a number with one digit for each operand, in which NULL is 0, after the digits of `prefix`."""
    combined = prefix or build_constant(0)
    for operand in operands:
        if (maximum := (combined.maximum + 1) * operand.domain_size - 1) >= MAX_WORD:
            raise UnsupportedError
        # The first digit needs no register of zeros.
        inputs, factor = (
            ((combined, operand), operand.domain_size) if combined.maximum else ((operand,) * 2, 0)
        )
        combined = Operand(Opcode.COMBINE, inputs, (factor, operand.minimum - 1), "BIGINT", 0, maximum, False)
    return combined


def split_combined(numbers: Words, operands: list[Operand]) -> list[pa.Array]:
    """Return the values of `operands` for which `combine_operands` gives `numbers`."""
    arrays = []
    for operand in reversed(operands[1:]):
        numbers, digits = np.divmod(numbers, operand.domain_size)
        arrays.append(operand.decode_digits(digits))
    return [*(operand.decode_digits(numbers) for operand in operands[:1]), *reversed(arrays)]


@cache
def get_exact_limits(sql_type: str) -> tuple[int, int, int] | None:
    """Return the scale, the least word and the greatest word of an integer or decimal type."""
    if match := re.fullmatch(r"DECIMAL\((\d+),(\d+)\)", sql_type):
        scale, maximum = int(match[2]), 10 ** int(match[1]) - 1
        return scale, max(-maximum, -MAX_WORD), min(maximum, MAX_WORD)
    if bits := _INTEGER_BITS.get(sql_type):
        return 0, max(-(2 ** (bits - 1)), -MAX_WORD), min(2 ** (bits - 1) - 1, MAX_WORD)
    if sql_type.startswith("U") and (bits := _INTEGER_BITS.get(sql_type[1:])) and bits < 128:
        return 0, 0, min(2**bits - 1, MAX_WORD)
    return None
