"""PostgreSQL's `numeric` operations on Arrow arrays of its text."""

import math
import re
from collections.abc import Callable
from decimal import Decimal
from functools import partial

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from crossfeed.model.exact import numeric_kernels as kernels
from crossfeed.model.exact.buffers import build_strings, get_integers, get_string_buffers, get_validity

# Bounds the time of one call, which is quadratic in it and cannot be interrupted.
MAX_DIGIT_COUNT = 8000
_CANONICAL_PATTERN = r"^(-?[1-9]\d*(\.\d+)?|0(\.\d+)?|-0\.\d*[1-9]\d*)$"
_DIGITS = r"\d+(?:_\d+)*"
_INPUT_PATTERN = re.compile(
    rf"\s*(nan|[+-]?(inf|infinity|({_DIGITS}(\.({_DIGITS})?)?|\.{_DIGITS})(e[+-]?\d{{1,3}})?))\s*",
    re.ASCII | re.IGNORECASE,
)
_MESSAGES = {
    kernels.INVALID_INPUT: "invalid input syntax for type numeric",
    kernels.DIVISION_BY_ZERO: "division by zero",
}


def parse_numerics(texts: pa.Array) -> pa.Array:
    """Return the output text for input text in decimal notation, such as ` +1e-3`."""
    is_irregular = pc.invert(pc.match_substring_regex(texts, _CANONICAL_PATTERN)).fill_null(False)
    replacements = list(map(_parse_numeric, texts.filter(is_irregular).to_pylist()))
    return (
        pc.replace_with_mask(texts, is_irregular, pa.array(replacements, texts.type))
        if replacements
        else texts
    )


def _parse_numeric(text: str) -> str:
    if not _INPUT_PATTERN.fullmatch(text):
        raise ValueError(f'{_MESSAGES[kernels.INVALID_INPUT]}: "{text}"')
    return format(Decimal(text), "zf")


def _combine_numerics(operation: int, left: pa.Array, right: pa.Array) -> pa.Array:
    operands = get_string_buffers(left), get_string_buffers(right)
    lengths = np.diff(operands[0][0] + operands[1][0])
    if operation in (kernels.MULTIPLY, kernels.DIVIDE, kernels.MODULO):
        _check_digit_counts(lengths)
    return _run_kernel(
        partial(kernels.combine_numbers, operation, *operands), lengths, get_validity(left, right)
    )


def _round_numerics(mode: int, numbers: pa.Array, scales: pa.Array | None = None) -> pa.Array:
    if scales is None:
        scales = pa.array(np.zeros(len(numbers), np.int64))
    strings, scale_values = get_string_buffers(numbers), get_integers(scales)
    _check_digit_counts(scale_values)
    kernel = partial(kernels.round_numbers, mode, strings, scale_values)
    return _run_kernel(
        kernel, np.diff(strings[0]) + np.maximum(scale_values, 0), get_validity(numbers, scales)
    )


def _check_digit_counts(digit_counts: np.ndarray) -> None:
    if digit_counts.max(initial=0) > MAX_DIGIT_COUNT:
        raise ValueError(f"the value is out of range: numeric operands may have {MAX_DIGIT_COUNT} digits")


def _run_kernel(kernel: Callable[..., int], lengths: np.ndarray, validity: np.ndarray) -> pa.Array:
    capacities = 2 * lengths + kernels.EXTRA_DIGIT_COUNT
    limbs = tuple(np.empty((3, capacities.max(initial=0)), np.int64))
    output = np.zeros(len(lengths) + 1, np.int64), np.empty(capacities.sum(), np.uint8)
    if error_code := kernel(validity, limbs, output):
        raise ValueError(_MESSAGES[error_code])
    return build_strings(*output, validity)


def compare_numerics(left: pa.Array, right: pa.Array) -> pa.Array:
    """Return -1, 0 or 1. NaN equals itself and exceeds every other value."""
    return _combine_numerics(kernels.COMPARE, left, right).cast(pa.int32())


def build_sort_keys(numbers: pa.Array) -> pa.Array:
    """Return text whose bytes have the equality and the order of the numbers."""
    strings = get_string_buffers(numbers)
    return _run_kernel(partial(kernels.write_sort_keys, strings), np.diff(strings[0]), get_validity(numbers))


def compute_square_roots(numbers: pa.Array) -> pa.Array:
    """Round the root of each variance to the scale of that variance, as `stddev` does."""
    return pa.array([text and _compute_square_root(text) for text in numbers.to_pylist()], pa.string())


def _compute_square_root(text: str) -> str:
    if text.isalpha():
        return text
    scale = len(text.partition(".")[2])
    root = (math.isqrt(int(text.replace(".", "")) * 10 ** (scale + 2)) + 5) // 10
    return format(Decimal(f"{root}e-{scale}"), "f")


add_numerics = partial(_combine_numerics, kernels.ADD)
subtract_numerics = partial(_combine_numerics, kernels.SUBTRACT)
multiply_numerics = partial(_combine_numerics, kernels.MULTIPLY)
divide_numerics = partial(_combine_numerics, kernels.DIVIDE)
compute_remainders = partial(_combine_numerics, kernels.MODULO)
round_numerics = partial(_round_numerics, kernels.ROUND)
truncate_numerics = partial(_round_numerics, kernels.TRUNCATE)
compute_floors = partial(_round_numerics, kernels.FLOOR)
compute_ceilings = partial(_round_numerics, kernels.CEILING)
