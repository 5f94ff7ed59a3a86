"""The operators with which `candidates` refers to groups. A group's hash is the same on every shard."""

import functools
from collections.abc import Sequence

import numpy as np
import pyarrow as pa

from crossfeed.columnar.arrays import get_validity, is_variable_width
from crossfeed.columnar.hashing import hash_columns
from crossfeed.model.types import get_carried_type
from crossfeed.serving.scan.kernel import HASH_BIT_COUNT, Opcode, build_word_set, hash_words
from crossfeed.serving.scan.operands import (
    Operand,
    UnsupportedError,
    build_gather,
    decode_operand,
    shift_operand,
)
from crossfeed.serving.scan_requests import Call, Operator, Value
from crossfeed.serving.store.words import NULL_WORD, Words, encode_words

_TEMPLATE = "error('only the scan kernel has this operator')"


def build_hash(keys: Sequence[Value], bit_count: int = HASH_BIT_COUNT) -> Call:
    """A hash with fewer bits is a prefix of the whole one."""
    whole = Call(_TEMPLATE, tuple(keys), "HASH", sql_type="BIGINT")
    if bit_count == HASH_BIT_COUNT:
        return whole
    return Call(_TEMPLATE, (whole,), "HASH PREFIX", sql_type="BIGINT", texts=(str(bit_count),))


def build_hash_test(keys: Sequence[Value], hashes: bytes, is_negated: bool = False) -> Call:
    operator: Operator = "HASH NOT IN" if is_negated else "HASH IN"
    return Call(_TEMPLATE, (build_hash(keys),), operator, sql_type="BOOLEAN", words=hashes)


def build_positive_part(value: Value, sql_type: str) -> Call:
    return Call(_TEMPLATE, (value,), "POSITIVE_PART", sql_type=sql_type)


def compute_hashes(keys: Sequence[pa.Array]) -> Words:
    """Return `build_hash` of each row, for keys for which the kernel has compiled that."""
    inputs = [_hash_strings(key) if is_variable_width(key.type) else encode_words(key) for key in keys]
    first, *others = (words for words in inputs if words is not None)
    assert len(others) + 1 == len(keys)
    return functools.reduce(hash_words, others or [first], first)


def apply_kernel_operator(call: Call, operands: Sequence[Operand]) -> Operand:
    """`call` has one of `KERNEL_OPERATORS`. Raises UnsupportedError."""
    if call.operator == "HASH":
        state, *others = map(_build_hash_input, operands)
        for operand in others or [state]:
            state = Operand(Opcode.HASH, (state, operand), (0, 0), "BIGINT", 0, 2**HASH_BIT_COUNT - 1, False)
        return state
    if call.operator == "HASH PREFIX":
        return shift_operand(operands[0], HASH_BIT_COUNT - int(call.texts[0]))
    operand = decode_operand(operands[0])
    if call.operator == "POSITIVE_PART":
        bounds = (0, max(operand.maximum, 0))
        clamped = Operand(Opcode.CLAMP, (operand,), bounds, operand.sql_type, *bounds, operand.is_nullable)
        return operand if operand.minimum >= 0 else clamped
    table = build_word_set(np.frombuffer(call.words, np.int64).copy())
    is_member, expected = (
        Operand(Opcode.MEMBER, (operand,), table=(table, 0)),
        int(call.operator == "HASH IN"),
    )
    return Operand(Opcode.IN_RANGE, (is_member,), (expected, expected))


def _build_hash_input(key: Operand) -> Operand:
    """Return words that are equal for equal values of `key`, whatever codes a shard has for them."""
    if key.sql_type in ("FLOAT", "DOUBLE") or get_carried_type(key.sql_type) != key.sql_type:
        raise UnsupportedError
    if key.dictionary is None or key.sql_type not in ("VARCHAR", "BLOB"):
        return decode_operand(key)
    return build_gather(key, 0, np.append(NULL_WORD, _hash_strings(key.dictionary)), "BIGINT")


def _hash_strings(strings: pa.Array) -> Words:
    return np.where(
        get_validity(strings), (hash_columns([strings]) >> np.uint64(2)).view(np.int64), NULL_WORD
    )
