"""Computes on the text of `numeric` values, with PostgreSQL's result scales.

A sum has the larger scale of its operands, and a product the sum of their scales. A quotient has at least 16
significant digits, by an estimate in base 10,000. Ties round away from zero.

The caller allocates the output and the three limb arrays. For operands of n characters together, no text or
magnitude exceeds 2 * n + `EXTRA_DIGIT_COUNT` digits, plus the scale to which it is rounded.
"""

from typing import NamedTuple

import numpy as np

from crossfeed.model.exact.buffers import compile_kernel
from crossfeed.model.exact.magnitudes import (
    LIMB_DIGIT_COUNT,
    add_magnitudes,
    compare_magnitudes,
    divide_magnitudes,
    multiply_and_add,
    multiply_magnitudes,
    trim_zeros,
)

ADD, SUBTRACT, MULTIPLY, DIVIDE, MODULO, COMPARE = range(6)
ROUND, TRUNCATE, FLOOR, CEILING = range(4)
INVALID_INPUT, DIVISION_BY_ZERO = -1, -2
EXTRA_DIGIT_COUNT = 48

_ZERO, _NINE, _POINT, _MINUS = b"09.-"
_NAN_TEXT, _INFINITY_TEXT = tuple(b"NaN"), tuple(b"-Infinity")
_INFINITY, _NAN, _INVALID = 2, 3, 4
_MIN_SIGNIFICANT_DIGITS = 16
_MAX_QUOTIENT_SCALE = 1000
_EXPONENT_BIAS = 500_000  # Gives every exponent that PostgreSQL allows six digits.

Strings = tuple[np.ndarray, np.ndarray]
Limbs = tuple[np.ndarray, np.ndarray, np.ndarray]


class _Number(NamedTuple):
    """The location of a number in a byte array.

    Attributes:
        sign: -1, 0 or 1 if the number is finite, else `-_INFINITY`, `_INFINITY`, `_NAN` or `_INVALID`.
        point: The index that follows the integer digits.
        exponent: The power of ten of the first digit other than 0, or 0 if there is none.
    """

    sign: int
    point: int
    exponent: int
    scale: int


@compile_kernel
def combine_numbers(
    operation: int, left: Strings, right: Strings, validity: np.ndarray, limbs: Limbs, output: Strings
) -> int:
    """Return 0, or the negative code of the first error."""
    offsets, data = output
    for row in range(len(validity)):
        end = offsets[row]
        if validity[row]:
            a, b = _parse_number(left, row), _parse_number(right, row)
            if max(a.sign, b.sign) == _INVALID:
                return INVALID_INPUT
            if operation in (DIVIDE, MODULO) and b.sign == 0 and a.sign != _NAN:
                return DIVISION_BY_ZERO
            if operation == COMPARE:
                order = _compare_numbers(left[1], a, right[1], b, limbs)
                limbs[0][0] = 1
                end = _write_number(limbs[0], min(abs(order), 1), order, 0, 0, data, end)
            elif max(abs(a.sign), abs(b.sign)) > 1:
                end = _combine_special_numbers(operation, left[1], a, b.sign, limbs[0], data, end)
            else:
                sign, length, scale = _combine_finite_numbers(operation, left[1], a, right[1], b, limbs)
                result = limbs[0] if operation == MODULO else limbs[2]
                end = _write_number(result, length, sign, scale, int(operation == DIVIDE), data, end)
        offsets[row + 1] = end
    return 0


@compile_kernel
def round_numbers(
    mode: int, numbers: Strings, scales: np.ndarray, validity: np.ndarray, limbs: Limbs, output: Strings
) -> int:
    """Return 0 or `INVALID_INPUT`. `scales` are 0 for `FLOOR` and `CEILING`."""
    offsets, data = output
    for row in range(len(validity)):
        end = offsets[row]
        if validity[row]:
            number = _parse_number(numbers, row)
            if number.sign == _INVALID:
                return INVALID_INPUT
            if abs(number.sign) > 1:
                end = _write_special_number(number.sign, data, end)
            else:
                increment = 5 if mode == ROUND else 0
                if mode == (FLOOR if number.sign < 0 else CEILING):
                    for power in range(-number.scale, 0):
                        increment = 10 if _get_digit(numbers[1], number, power) else increment
                length = _load_magnitude(numbers[1], number, scales[row] + 1, limbs[0])
                length = multiply_and_add(limbs[0], length, 1, increment)
                end = _write_number(limbs[0], length, number.sign, scales[row], 1, data, end)
        offsets[row + 1] = end
    return 0


@compile_kernel
def write_sort_keys(numbers: Strings, validity: np.ndarray, limbs: Limbs, output: Strings) -> int:
    """Write the sign, the exponent and the significant digits. A negative number has their complements."""
    offsets, data = output
    for row in range(len(validity)):
        number, start = _parse_number(numbers, row), offsets[row] + 1
        if validity[row] and number.sign == _INVALID:
            return INVALID_INPUT
        data[start - 1], end = _ZERO + _INFINITY + number.sign, start
        if abs(number.sign) == 1:
            exponent, digits_start = _EXPONENT_BIAS + number.exponent, start + 6
            for index in range(digits_start - 1, start - 1, -1):
                exponent, data[index] = exponent // 10, _ZERO + exponent % 10
            for index in range(number.exponent + number.scale + 1):
                digit = _get_digit(numbers[1], number, number.exponent - index)
                data[digits_start + index] = _ZERO + digit
                end = digits_start + index + 1 if digit else end
        if number.sign == -1:
            for index in range(start, end):
                data[index] = _ZERO + _NINE - data[index]
            data[end] = _NINE + 1
            end += 1
        offsets[row + 1] = end
    return 0


@compile_kernel
def _compare_numbers(left: np.ndarray, a: _Number, right: np.ndarray, b: _Number, limbs: Limbs) -> int:
    if a.sign != b.sign or abs(a.sign) != 1:
        return a.sign - b.sign
    scale = max(a.scale, b.scale)
    a_length, b_length = _load_magnitude(left, a, scale, limbs[0]), _load_magnitude(right, b, scale, limbs[1])
    return a.sign * compare_magnitudes(limbs[0], a_length, limbs[1], b_length)


@compile_kernel
def _combine_finite_numbers(
    operation: int, left: np.ndarray, a: _Number, right: np.ndarray, b: _Number, limbs: Limbs
) -> tuple[int, int, int]:
    """Return the result's sign, length and scale. A quotient has one digit beyond its scale."""
    x, y, result = limbs
    scale = a_scale = b_scale = max(a.scale, b.scale)
    if operation == MULTIPLY:
        scale, a_scale, b_scale = a.scale + b.scale, a.scale, b.scale
    elif operation == DIVIDE:
        weight = (
            a.exponent // 4 - b.exponent // 4 - (_get_leading_group(left, a) <= _get_leading_group(right, b))
        )
        scale = min(max(_MIN_SIGNIFICANT_DIGITS - 4 * weight, scale), _MAX_QUOTIENT_SCALE)
        a_scale, b_scale = scale + 1 + b.scale, b.scale
    x_length, y_length = _load_magnitude(left, a, a_scale, x), _load_magnitude(right, b, b_scale, y)
    if operation == MULTIPLY:
        return a.sign * b.sign, multiply_magnitudes(x, x_length, y, y_length, result), scale
    if operation in (DIVIDE, MODULO):
        length, remainder_length = divide_magnitudes(x, x_length, y, y_length, result)
        if operation == MODULO:
            return a.sign, remainder_length, scale
        return a.sign * b.sign, multiply_and_add(result, length, 1, 5), scale
    b_sign = -b.sign if operation == SUBTRACT else b.sign
    if compare_magnitudes(x, x_length, y, y_length) >= 0:
        return a.sign, add_magnitudes(x, x_length, y, y_length, a.sign * b_sign, result), scale
    return b_sign, add_magnitudes(y, y_length, x, x_length, a.sign * b_sign, result), scale


@compile_kernel
def _combine_special_numbers(
    operation: int, left: np.ndarray, a: _Number, b_sign: int, limbs: np.ndarray, data: np.ndarray, end: int
) -> int:
    """Write the result for operands of which one is infinite or NaN."""
    if max(a.sign, b_sign) == _NAN:
        sign = 0
    elif operation in (ADD, SUBTRACT):
        sign = a.sign + (b_sign if operation == ADD else -b_sign)
    elif operation == MULTIPLY or (operation == DIVIDE and abs(b_sign) == 1):
        sign = a.sign * b_sign
    elif abs(a.sign) == _INFINITY:
        sign = 0
    elif operation == DIVIDE:
        data[end] = _ZERO
        return end + 1
    else:
        return _write_number(limbs, _load_magnitude(left, a, a.scale, limbs), a.sign, a.scale, 0, data, end)
    return _write_special_number(np.sign(sign) * _INFINITY if sign else _NAN, data, end)


@compile_kernel
def _parse_number(strings: Strings, row: int) -> _Number:
    offsets, data = strings
    start, end, sign = offsets[row], offsets[row + 1], 1
    if start < end and data[start] == _MINUS:
        start, sign = start + 1, -1
    point, first_index = end, -1
    for index in range(start, end):
        if _ZERO <= data[index] <= _NINE:
            first_index = index if first_index < 0 and data[index] != _ZERO else first_index
        elif data[index] == _POINT and point == end:
            point = index
        elif data[start] == _INFINITY_TEXT[1]:
            return _Number(sign * _INFINITY, 0, 0, 0)
        else:
            return _Number(_NAN if data[start] == _NAN_TEXT[0] else _INVALID, 0, 0, 0)
    scale = max(end - point - 1, 0)
    if first_index < 0:
        return _Number(0, point, 0, scale)
    return _Number(sign, point, point - first_index - (first_index < point), scale)


@compile_kernel
def _get_digit(data: np.ndarray, number: _Number, power: int) -> int:
    if number.sign == 0 or not -number.scale <= power <= number.exponent:
        return 0
    return data[number.point - power - (power >= 0)] - _ZERO


@compile_kernel
def _get_leading_group(data: np.ndarray, number: _Number) -> int:
    """Return the first digit in base 10,000."""
    group = 0
    for power in range(number.exponent, number.exponent // 4 * 4 - 1, -1):
        group = group * 10 + _get_digit(data, number, power)
    return group


@compile_kernel
def _load_magnitude(data: np.ndarray, number: _Number, scale: int, limbs: np.ndarray) -> int:
    """Set `limbs` to the integer part of `abs(number) * 10 ** scale`, and return its length."""
    length = max((number.exponent + scale) // LIMB_DIGIT_COUNT + 1, 0)
    for index in range(length):
        lowest_power, limb = index * LIMB_DIGIT_COUNT - scale, 0
        for power in range(min(lowest_power + LIMB_DIGIT_COUNT - 1, number.exponent), lowest_power - 1, -1):
            limb = limb * 10 + _get_digit(data, number, power)
        limbs[index] = limb
    return trim_zeros(limbs, length)


@compile_kernel
def _write_number(
    limbs: np.ndarray, length: int, sign: int, scale: int, dropped_count: int, data: np.ndarray, start: int
) -> int:
    """Write a magnitude without its last `dropped_count` digits, which is 0 or 1. Return the end index."""
    digit_count, limb = (
        max(length - 1, 0) * LIMB_DIGIT_COUNT - dropped_count,
        limbs[length - 1] if length else 0,
    )
    while limb:
        digit_count, limb = digit_count + 1, limb // 10
    if digit_count <= 0:
        scale = max(scale, 0)
    elif sign < 0:
        data[start] = _MINUS
        start += 1
    point = start + max(digit_count - scale, 1)
    end = point + scale + 1 if scale > 0 else point
    for index in range(start, end):
        data[index] = _ZERO
    data[point] = _POINT
    for index in range(length):
        remaining, power = np.uint64(limbs[index]), index * LIMB_DIGIT_COUNT - dropped_count - scale
        while remaining:
            if power >= -scale:
                data[point - power - (power >= 0)] += remaining % np.uint64(10)
            remaining, power = remaining // np.uint64(10), power + 1
    return end


@compile_kernel
def _write_special_number(sign: int, data: np.ndarray, end: int) -> int:
    for index in range(sign == _INFINITY, len(_NAN_TEXT) if sign == _NAN else len(_INFINITY_TEXT)):
        data[end] = _NAN_TEXT[index] if sign == _NAN else _INFINITY_TEXT[index]
        end += 1
    return end
