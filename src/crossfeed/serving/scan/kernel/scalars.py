"""The instructions that compute one word for each row, from other registers or from a table."""

from typing import Any

import numba
import numpy as np

from crossfeed.model.exact.quotients import compute_quotient_part
from crossfeed.serving.scan.kernel.opcodes import (
    BUCKET_MICROSECONDS,
    HASH_BIT_COUNT,
    HIGH_LIMB_EXPONENT,
    LOW_LIMB_EXPONENT,
    Opcode,
)
from crossfeed.serving.store.packed_words import unpack_block
from crossfeed.serving.store.words import MAX_WORD, NULL_WORD


@numba.njit(inline="always")
def to_double(word: int) -> float:
    return np.int64(word ^ ((word >> 63) & MAX_WORD)).view(np.float64)


@numba.njit(inline="always")
def _to_word(value: float) -> Any:
    bits = np.float64(value).view(np.int64)
    return bits ^ ((bits >> 63) & MAX_WORD)


@numba.njit(inline="always")
def _hash_pair(a: int, b: int) -> Any:
    first, second = np.uint64(a ^ (a >> 32)), np.uint64(b ^ (b >> 32))
    state = first * np.uint64(0x9E3779B97F4A7C15) + second * np.uint64(0xBF58476D1CE4E5BA)
    return state >> np.uint64(64 - HASH_BIT_COUNT)


@numba.njit(cache=True, nogil=True)
def hash_words(a: np.ndarray, b: np.ndarray) -> np.ndarray:
    """Return the results of `Opcode.HASH`."""
    hashes = np.empty(len(a), np.int64)
    for row in range(len(a)):
        hashes[row] = _hash_pair(a[row], b[row])
    return hashes


@numba.njit(error_model="numpy")
def _divide(opcode: int, out: Any, a: Any, b: Any, p: int, count: int) -> None:
    if opcode == Opcode.DIVIDE:
        for row in range(count):
            # Integer division has no vector instruction. The estimate is off by one at most.
            dividend, divisor = abs(a[row]) & MAX_WORD, max(b[row], 1)
            quotient = np.int64(min(dividend / divisor, 2.0**60))
            remainder = dividend - quotient * divisor
            error = np.int64(remainder >= divisor) - np.int64(remainder < 0)
            quotient, remainder = quotient + error, remainder - error * divisor
            is_negative = a[row] < 0
            is_directed = (p == 1) & is_negative | (p == 2) & ~is_negative
            quotient += is_directed & (remainder > 0) | (p == 3) & (remainder >= divisor - remainder)
            out[row] = (
                NULL_WORD if min(a[row], b[row]) == NULL_WORD else -quotient if is_negative else quotient
            )
    elif opcode == Opcode.DIVIDE_DOUBLES:
        for row in range(count):
            word = _to_word(to_double(a[row]) / to_double(b[row]))
            out[row] = NULL_WORD if min(a[row], b[row]) == NULL_WORD else word
    elif opcode == Opcode.FLOOR:
        for row in range(count):
            value = to_double(a[row])
            out[row] = np.int64(value) - p if abs(value) < 2.0**62 else NULL_WORD
    else:
        for row in range(count):
            value = to_double(a[row]) * 2.0**HIGH_LIMB_EXPONENT
            low = (value - np.trunc(value)) * 2.0 ** (LOW_LIMB_EXPONENT - HIGH_LIMB_EXPONENT)
            is_exact = (abs(value) < 2.0**62) & (low == np.trunc(low))
            out[row] = np.int64(value if p == HIGH_LIMB_EXPONENT else low) if is_exact else NULL_WORD


@numba.njit
def compute_words(opcode: int, out: Any, a: Any, b: Any, c: Any, p: int, q: int, count: int) -> None:
    if opcode == Opcode.CONSTANT:
        for row in range(count):
            out[row] = p
    elif opcode == Opcode.BUCKET:
        for row in range(count):
            # Integer division has no vector instruction. The estimate is off by one at most.
            bucket = np.int64(a[row] * (1 / BUCKET_MICROSECONDS))
            remainder = a[row] - bucket * BUCKET_MICROSECONDS
            bucket += np.int64(remainder >= BUCKET_MICROSECONDS) - np.int64(remainder < 0)
            bucket -= np.int64(remainder < -BUCKET_MICROSECONDS)
            out[row] = NULL_WORD if a[row] == NULL_WORD else bucket
    elif opcode == Opcode.ADD:
        for row in range(count):
            out[row] = NULL_WORD if min(a[row], b[row]) == NULL_WORD else a[row] * p + b[row] * q
    elif opcode == Opcode.MULTIPLY:
        for row in range(count):
            out[row] = NULL_WORD if min(a[row], b[row]) == NULL_WORD else a[row] * b[row]
    elif opcode == Opcode.SHIFT:
        for row in range(count):
            out[row] = NULL_WORD if a[row] == NULL_WORD else a[row] >> p
    elif opcode == Opcode.CLAMP:
        for row in range(count):
            out[row] = NULL_WORD if a[row] == NULL_WORD else min(max(a[row], p), q)
    elif opcode == Opcode.TO_DOUBLE:
        for row in range(count):
            out[row] = NULL_WORD if a[row] == NULL_WORD else _to_word(np.divide(a[row], p))
    elif opcode == Opcode.ADD_DOUBLES:
        for row in range(count):
            word = _to_word(to_double(a[row]) + to_double(b[row]) * q)
            out[row] = NULL_WORD if min(a[row], b[row]) == NULL_WORD else word
    elif opcode == Opcode.MULTIPLY_DOUBLES:
        for row in range(count):
            word = _to_word(to_double(a[row]) * to_double(b[row]))
            out[row] = NULL_WORD if min(a[row], b[row]) == NULL_WORD else word
    elif opcode in (Opcode.DIVIDE, Opcode.DIVIDE_DOUBLES, Opcode.FLOOR, Opcode.LIMB):
        _divide(opcode, out, a, b, p, count)
    elif opcode == Opcode.LESS:
        for row in range(count):
            out[row] = NULL_WORD if min(a[row], b[row]) == NULL_WORD else np.int64(a[row] < b[row])
    elif opcode == Opcode.QUOTIENT:
        for row in range(count):
            is_null = min(a[row], b[row]) == NULL_WORD or b[row] == 0
            out[row] = NULL_WORD if is_null else compute_quotient_part(a[row], p >> 8, b[row], p & 255, q)
    elif opcode == Opcode.EQUAL:
        for row in range(count):
            out[row] = NULL_WORD if min(a[row], b[row]) == NULL_WORD else np.int64(a[row] == b[row])
    elif opcode == Opcode.IN_RANGE:
        for row in range(count):
            out[row] = NULL_WORD if a[row] == NULL_WORD else np.int64((p <= a[row]) & (a[row] <= q))
    elif opcode == Opcode.IS_NULL:
        for row in range(count):
            out[row] = a[row] == NULL_WORD
    elif opcode == Opcode.LOGICAL:
        for row in range(count):
            out[row] = p if (a[row] == p) | (b[row] == p) else min(a[row], b[row])
    elif opcode == Opcode.COMBINE:
        for row in range(count):
            out[row] = a[row] * p + (max(b[row], q) - q)
    elif opcode == Opcode.HASH:
        for row in range(count):
            out[row] = _hash_pair(a[row], b[row])
    else:
        for row in range(count):
            if_true, if_false = b[row], c[row]
            out[row] = if_true if a[row] == 1 else if_false


@numba.njit
def look_up_words(opcode: int, out: Any, a: Any, table: Any, null_word: int, count: int) -> None:
    """The descriptor of `EXTRACT` has the fields in place of an address, and a width in bits."""
    fields, width, base, length = table[0], table[1], table[2], np.uint64(table[3])
    for row in range(count):
        element = np.uint64(a[row]) - np.uint64(null_word)
        out[row] = element if element < length else np.uint64(0)
    if opcode == Opcode.GATHER:
        unpack_block(table, 0, out, False, out, count)
    else:
        for row in range(count):
            code = (fields >> out[row] * width) & ((1 << width) - 1)
            out[row] = NULL_WORD if code == 0 else code + base


@numba.njit
def fill_if_constant(zone: Any, table: Any, null_bucket: int, out: Any, count: int) -> bool:
    first = zone[0] // BUCKET_MICROSECONDS - null_bucket
    length = zone[1] // BUCKET_MICROSECONDS - null_bucket + 1 - first
    if first < 1 or first + length > table[3] or length > count:
        return False
    unpack_block(table, first, out, True, out, length)
    word, differences = out[0], 0
    for index in range(length):
        differences |= out[index] ^ word
    for row in range(count):
        out[row] = word
    return differences == 0
