"""Arithmetic on unsigned integers of any length.

A magnitude is the first `length` *limbs* of an array: digits in base `BASE`, the least significant first,
with no leading zero. Each function returns the length of its result.
"""

import numpy as np

from crossfeed.model.exact.buffers import compile_kernel

LIMB_DIGIT_COUNT = 9
BASE = 10**LIMB_DIGIT_COUNT


@compile_kernel
def trim_zeros(limbs: np.ndarray, length: int) -> int:
    while length > 0 and limbs[length - 1] == 0:
        length -= 1
    return length


@compile_kernel
def compare_magnitudes(left: np.ndarray, left_length: int, right: np.ndarray, right_length: int) -> int:
    """Return an integer with the sign of `left - right`."""
    if left_length != right_length:
        return left_length - right_length
    for index in range(left_length - 1, -1, -1):
        if left[index] != right[index]:
            return left[index] - right[index]
    return 0


@compile_kernel
def multiply_and_add(limbs: np.ndarray, length: int, factor: int, addend: int) -> int:
    """Set `limbs` to `limbs * factor + addend`, where both are below `BASE`, and write `limbs[length]`."""
    for index in range(length):
        addend, limbs[index] = divmod(limbs[index] * factor + addend, BASE)
    limbs[length] = addend
    return trim_zeros(limbs, length + 1)


@compile_kernel
def add_magnitudes(
    larger: np.ndarray, length: int, smaller: np.ndarray, smaller_length: int, sign: int, result: np.ndarray
) -> int:
    """Set `result` to `larger + sign * smaller`."""
    carry = 0
    for index in range(length):
        addend = sign * smaller[index] if index < smaller_length else 0
        carry, result[index] = divmod(larger[index] + addend + carry, BASE)
    result[length] = carry
    return trim_zeros(result, length + 1)


@compile_kernel
def multiply_magnitudes(
    left: np.ndarray, left_length: int, right: np.ndarray, right_length: int, result: np.ndarray
) -> int:
    for index in range(right_length):
        result[index] = 0
    for shift in range(left_length):
        result[shift + right_length] = _add_multiple(result, shift, right, right_length, left[shift])
    return trim_zeros(result, left_length + right_length)


@compile_kernel
def divide_magnitudes(
    dividend: np.ndarray, length: int, divisor: np.ndarray, divisor_length: int, quotient: np.ndarray
) -> tuple[int, int]:
    """Return the lengths of `quotient` and of the remainder, which replaces `dividend`. Changes `divisor`."""
    if length < divisor_length:
        return 0, length
    # Once the divisor's leading limb is at least BASE / 2, an estimate exceeds the true limb by at most 2.
    factor = BASE // (divisor[divisor_length - 1] + 1)
    multiply_and_add(dividend, length, factor, 0)
    multiply_and_add(divisor, divisor_length, factor, 0)
    for shift in range(length - divisor_length, -1, -1):
        top = shift + divisor_length
        estimate = min((dividend[top] * BASE + dividend[top - 1]) // divisor[divisor_length - 1], BASE - 1)
        dividend[top] += _add_multiple(dividend, shift, divisor, divisor_length, -estimate)
        while dividend[top] < 0:
            estimate -= 1
            dividend[top] += _add_multiple(dividend, shift, divisor, divisor_length, 1)
        quotient[shift] = estimate
    carry = 0
    for index in range(divisor_length - 1, -1, -1):
        dividend[index], carry = divmod(carry * BASE + dividend[index], factor)
    return trim_zeros(quotient, length - divisor_length + 1), trim_zeros(dividend, divisor_length)


@compile_kernel
def _add_multiple(target: np.ndarray, shift: int, limbs: np.ndarray, length: int, factor: int) -> int:
    """Add `factor * limbs` to `target[shift : shift + length]`, and return the signed carry."""
    carry = 0
    for index in range(length):
        carry, target[shift + index] = divmod(target[shift + index] + factor * limbs[index] + carry, BASE)
    return carry
