"""PostgreSQL's quotient of two decimals as integer parts, so that a sum of quotients needs no text.

The quotient is the sum of `part * 10 ** -place` over places that are `PART_DIGIT_COUNT` apart. A part has the
digits that end at its decimal place. The one with the last digit includes the rounding, without a carry.
"""

from typing import Any

import duckdb
import numba
import numpy as np
import pyarrow as pa
from numba.extending import overload, register_jitable

QUOTIENT_FUNCTION = "numeric_quotient_part"
PART_DIGIT_COUNT = 15
MAX_OPERAND = 2**62 - 1
SCALE_PLACE = 1000
"""Asks for the quotient's scale instead of a part."""


def register_quotient_function(connection: duckdb.DuckDBPyConnection) -> None:
    """Define `QUOTIENT_FUNCTION(dividend, divisor, place)` for operands of any `DECIMAL` types."""
    connection.create_function(  # type: ignore[call-overload]
        QUOTIENT_FUNCTION,
        lambda dividends, divisors, places: _evaluate_vector(
            dividends.combine_chunks(), divisors.combine_chunks(), places.combine_chunks()
        ),
        None,
        "BIGINT",
        type="arrow",
        null_handling="special",
    )


def _subtract_products(a: int, b: int, c: int, d: int) -> int:
    return a * b - c * d


@overload(_subtract_products)
def _compile_subtract_products(a: Any, b: Any, c: Any, d: Any) -> Any:
    """Only unsigned arithmetic is certain to wrap around."""

    def subtract_products(a: Any, b: Any, c: Any, d: Any) -> Any:
        return np.int64(np.uint64(a) * np.uint64(b) - np.uint64(c) * np.uint64(d))

    return subtract_products


@register_jitable
def _count_digits(number: int) -> int:
    count = 0
    while number >= 10_000:
        number, count = number // 10_000, count + 4
    return count + (number >= 1) + (number >= 10) + (number >= 100) + (number >= 1000)


@register_jitable
def _find_leading_digit(number: int, scale: int) -> tuple[int, int]:
    """Return the weight and the value of the first digit in base 10,000."""
    if number == 0:
        return 0, 0
    weight = (_count_digits(number) - 1 - scale) >> 2
    exponent = 4 * weight + scale
    return weight, number // 10**exponent if exponent > 0 else number * 10**-exponent


@register_jitable
def compute_quotient_part(
    dividend: int, dividend_scale: int, divisor: int, divisor_scale: int, place: int
) -> int:
    """The operands are unscaled, and `divisor` is not 0. Compiled code requires them within `MAX_OPERAND`."""
    sign = -1 if (dividend < 0) != (divisor < 0) else 1
    dividend, divisor = abs(dividend), abs(divisor)
    weight, digit = _find_leading_digit(dividend, dividend_scale)
    divisor_weight, divisor_digit = _find_leading_digit(divisor, divisor_scale)
    scale = max(16 - 4 * (weight - divisor_weight - (digit <= divisor_digit)), dividend_scale, divisor_scale)
    if place == SCALE_PLACE:
        return scale
    zero_count = max(place - scale, 0)
    if zero_count >= PART_DIGIT_COUNT:
        return 0
    shift = place - zero_count + divisor_scale - dividend_scale
    digits, remainder = dividend // divisor, dividend % divisor
    if shift < 0:
        digits = digits // 10**-shift if -shift < _count_digits(digits) else 0
    while shift > 0:
        step = min(shift, PART_DIGIT_COUNT)
        # The estimate is off by one at most, so the remainder fits 64 bits although the products do not.
        estimate = int(remainder / divisor * 10**step)
        remainder = _subtract_products(remainder, 10**step, estimate, divisor)
        correction = -1 if remainder < 0 else 1 if remainder >= divisor else 0
        digits = digits % 10 ** (PART_DIGIT_COUNT - step) * 10**step + estimate + correction
        remainder, shift = remainder - correction * divisor, shift - step
    digits = digits % 10 ** (PART_DIGIT_COUNT - zero_count) + (place >= scale and 2 * remainder >= divisor)
    return sign * digits * 10**zero_count


@numba.njit(cache=True, nogil=True)
def _compute_parts(
    dividends: np.ndarray, dividend_scale: int, divisors: np.ndarray, divisor_scale: int, places: np.ndarray
) -> np.ndarray:
    parts = np.zeros(len(places), np.int64)
    for row in np.flatnonzero(divisors):
        parts[row] = compute_quotient_part(
            dividends[row], dividend_scale, divisors[row], divisor_scale, places[row]
        )
    return parts


def _evaluate_vector(dividends: pa.Array, divisors: pa.Array, places: pa.Array) -> pa.Array:
    """The result is also NULL for a divisor of 0."""
    (dividend_words, fits_dividend), (divisor_words, fits_divisor) = map(
        _read_unscaled, (dividends, divisors)
    )
    is_valid = np.logical_and.reduce(
        [array.is_valid().to_numpy(zero_copy_only=False) for array in (dividends, divisors, places)]
    )
    is_valid &= (divisor_words != 0) | ~fits_divisor
    is_compiled = is_valid & fits_dividend & fits_divisor
    numbers = places.fill_null(0).to_numpy().astype(np.int64).clip(-SCALE_PLACE, SCALE_PLACE)
    scales = dividends.type.scale, divisors.type.scale
    parts = _compute_parts(dividend_words, scales[0], divisor_words * is_compiled, scales[1], numbers)
    for row in np.flatnonzero(is_valid & ~is_compiled):
        dividend, divisor = (
            int(f"{array[row].as_py():f}".replace(".", "")) for array in (dividends, divisors)
        )
        parts[row] = compute_quotient_part(dividend, scales[0], divisor, scales[1], int(numbers[row]))
    return pa.array(parts, mask=~is_valid)


def _read_unscaled(decimals: pa.Array) -> tuple[np.ndarray, np.ndarray]:
    """Return the low 64 bits of each value, and whether it is within `MAX_OPERAND`."""
    if not pa.types.is_decimal128(decimals.type):
        raise TypeError(f"numeric_quotient_part takes DECIMAL operands, not {decimals.type}")
    words = np.frombuffer(decimals.buffers()[1], np.int64, 2 * len(decimals), 16 * decimals.offset)
    low, high = words[::2].copy(), words[1::2]
    return low, (high == low >> 63) & (low >= -MAX_OPERAND) & (low <= MAX_OPERAND)
