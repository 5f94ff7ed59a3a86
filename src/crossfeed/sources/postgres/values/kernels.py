"""Compiled loops over PostgreSQL's binary formats.

A field is a start and a length in a byte buffer. The length is `NULL` or `UNCHANGED` if it has no value.
The loops share one file because numba's cache does not notice a change to a callee in another file.
"""

import numba
import numpy as np
from numpy.typing import NDArray

from crossfeed.columnar.intrinsics import get_address, load_word, prefetch_line, store_word, swap_bytes
from crossfeed.model.cell_errors import CellError

Bytes = NDArray[np.uint8]
Integers = NDArray[np.int64]

NULL = -1
UNCHANGED = -2
SKIP_MARKER = 128
"""In a tuple, the byte `SKIP_MARKER + n` stands for `n + 1` fields that `projection` has removed."""

_compile = numba.njit(cache=True, nogil=True)
_NEW_TUPLE, _BINARY_VALUE, _TEXT_VALUE, _UNCHANGED_VALUE, _UPDATE = b"NbtuU"
_NUMERIC_NEGATIVE, _NUMERIC_NAN, _NUMERIC_NEGATIVE_INFINITY = 0x4000, 0xC000, 0xF000
_NAN_TEXT, _INFINITY_TEXT = np.array(list(b"NaN"), np.uint8), np.array(list(b"Infinity"), np.uint8)
_POWERS_OF_TEN = np.array([1, 10, 100, 1000, 10000])
_PREFETCH_DISTANCE = 24
_HEX_DIGITS = np.array(list(b"0123456789abcdef"), np.uint8)
_UUID_DIGIT_INDEXES = np.delete(np.arange(36, dtype=np.uint8), [8, 13, 18, 23])


@numba.njit(inline="always")
def _get_later_index(row: int, row_count: int) -> int:
    """Return the row to prefetch. A column's fields are a whole tuple apart, so each is a cache miss."""
    return min(row + _PREFETCH_DISTANCE, row_count - 1)


@_compile
def _read_integer(data: Bytes, start: int, width: int) -> int:
    value = np.int64(np.int8(data[start]))
    for index in range(1, width):
        value = (value << 8) | data[start + index]
    return value  # type: ignore[return-value]


@_compile
def _read_int16(data: Bytes, start: int) -> int:
    return np.int64(np.int8(data[start])) << 8 | data[start + 1]


@_compile
def _read_int32(data: Bytes, start: int) -> int:
    return _read_int16(data, start) << 16 | _read_int16(data, start + 2) & 0xFFFF


@_compile
def read_integers(
    data: Bytes, starts: Integers, is_valid: NDArray[np.bool_], width: int, out: Integers
) -> None:
    """Read signed big-endian integers of `width` bytes."""
    for row in range(len(starts)):
        prefetch_line(get_address(data) + starts[_get_later_index(row, len(starts))])
        if not is_valid[row]:
            out[row] = 0
        elif starts[row] + 8 <= len(data):
            out[row] = np.int64(swap_bytes(load_word(get_address(data) + starts[row]))) >> 64 - 8 * width
        else:
            out[row] = _read_integer(data, starts[row], width)


@_compile
def gather_bytes(data: Bytes, starts: Integers, offsets: Integers, out: Bytes) -> None:
    """Copy the field at each of `starts` to `out[offsets[row]:offsets[row + 1]]`."""
    for row in range(len(starts)):
        prefetch_line(get_address(data) + starts[_get_later_index(row, len(starts))])
        source, target, size = starts[row], offsets[row], offsets[row + 1] - offsets[row]
        if source + size + 8 <= len(data) and target + size + 8 <= len(out):
            for index in range(0, size, 8):  # Later fields overwrite the excess.
                store_word(get_address(out) + target + index, load_word(get_address(data) + source + index))
        else:
            for index in range(size):
                out[target + index] = data[source + index]


@_compile
def format_uuids(data: Bytes, starts: Integers) -> Bytes:
    """Return a matrix with the text form of the UUID at each of `starts`."""
    text = np.full((len(starts), 36), ord("-"), np.uint8)
    for row in range(len(starts)):
        for index in range(16):
            value = data[starts[row] + index]
            text[row, _UUID_DIGIT_INDEXES[2 * index]] = _HEX_DIGITS[value >> 4]
            text[row, _UUID_DIGIT_INDEXES[2 * index + 1]] = _HEX_DIGITS[value & 15]
    return text


@_compile
def read_numerics(
    data: Bytes,
    starts: Integers,
    lengths: Integers,
    precision: int,
    scale: int,
    out: NDArray[np.uint32],
    errors: Bytes,
) -> None:
    """Write each value times 10**scale as a 128-bit integer to a row of the zeroed `out`.

    Write a `CellError` to `errors` where that is not a finite integer of at most `precision` digits.
    """
    for row in range(len(starts)):
        prefetch_line(get_address(data) + starts[_get_later_index(row, len(starts))])
        start = starts[row]
        if lengths[row] < 0:
            continue
        if lengths[row] < 8 or lengths[row] != 8 + 2 * _read_int16(data, start):
            errors[row] = CellError.WRONG_TYPE.value
            continue
        digit_count = (lengths[row] - 8) // 2
        sign = _read_int16(data, start + 4)
        if sign != 0 and sign != _NUMERIC_NEGATIVE:
            is_nan = sign & 0xFFFF == _NUMERIC_NAN
            errors[row] = CellError.NOT_A_NUMBER.value if is_nan else CellError.INFINITE.value
            continue
        if digit_count == 0:
            continue
        # Digits are in base 10,000. `remaining` counts the decimal digits of the result yet to be read.
        remaining = 4 * (_read_int16(data, start + 2) + 1) + scale
        first_digit = _read_int16(data, start + 8)
        leading_zero_count = (first_digit < 10) + (first_digit < 100) + (first_digit < 1000)
        if remaining - leading_zero_count > precision:
            errors[row] = CellError.OUT_OF_RANGE.value
            continue
        index = 0
        while index < digit_count or remaining > 0:
            carry = _read_int16(data, start + 8 + 2 * index) if index < digit_count else 0
            used = min(max(remaining, 0), 4)
            if used < 4:
                if carry % _POWERS_OF_TEN[4 - used]:
                    errors[row] = CellError.INEXACT.value
                carry //= _POWERS_OF_TEN[4 - used]
            for limb in range(4):
                carry += np.int64(out[row, limb]) * _POWERS_OF_TEN[used]
                out[row, limb] = carry & 0xFFFFFFFF
                carry >>= 32
            remaining -= 4
            index += 1
        if sign == _NUMERIC_NEGATIVE:
            carry = 1
            for limb in range(4):
                carry += np.int64(out[row, limb]) ^ 0xFFFFFFFF
                out[row, limb] = carry & 0xFFFFFFFF
                carry >>= 32


@_compile
def format_numerics(data: Bytes, starts: Integers, lengths: Integers) -> tuple[Integers, Bytes]:
    """Return the offsets and the bytes of each value's text, with the decimal places that it displays."""
    capacity = 0
    for start in starts[lengths >= 8]:
        capacity += 16 + 4 * max(_read_int16(data, start + 2), 0) + max(_read_int16(data, start + 6), 0)
    offsets, text, size = np.zeros(len(starts) + 1, np.int64), np.empty(capacity, np.uint8), 0
    for row in range(len(starts)):
        if lengths[row] >= 8:
            size = _write_numeric(data, starts[row], (lengths[row] - 8) // 2, text, size)
        offsets[row + 1] = size
    return offsets, text[:size]


@_compile
def _write_numeric(data: Bytes, start: int, digit_count: int, text: Bytes, size: int) -> int:
    weight, sign = _read_int16(data, start + 2), _read_int16(data, start + 4) & 0xFFFF
    if sign == _NUMERIC_NEGATIVE or sign == _NUMERIC_NEGATIVE_INFINITY:  # noqa: SIM109
        text[size] = ord("-")
        size += 1
    if sign >= _NUMERIC_NAN:
        word = _NAN_TEXT if sign == _NUMERIC_NAN else _INFINITY_TEXT
        text[size : size + len(word)] = word
        return size + len(word)
    first = size
    for exponent in range(4 * max(weight, 0) + 3, -_read_int16(data, start + 6) - 1, -1):
        index = weight - (exponent >> 2)
        group = _read_int16(data, start + 8 + 2 * index) if 0 <= index < digit_count else 0
        digit = group // _POWERS_OF_TEN[exponent & 3] % 10
        if exponent == -1:
            text[size] = ord(".")
            size += 1
        if digit or size > first or exponent == 0:
            text[size] = ord("0") + digit
            size += 1
    return size


@_compile
def split_fields(
    data: Bytes,
    starts: Integers,
    ends: Integers,
    offsets: Integers,
    out_starts: Integers,
    out_lengths: Integers,
) -> bool:
    """Split each range of `data` into length-prefixed fields, as in a COPY row or an array.

    A range's fields go to the indexes from `offsets[row]` to `offsets[row + 1]`. Return whether they
    exactly fill every range.
    """
    for row in range(len(starts)):
        position = starts[row]
        for index in range(offsets[row], offsets[row + 1]):
            if position + 4 > ends[row]:
                return False
            length = _read_int32(data, position)
            out_starts[index] = position + 4
            out_lengths[index] = length
            position += 4 + max(length, 0)
        if position != ends[row]:
            return False
    return True


@_compile
def split_tuples(
    data: Bytes,
    positions: Integers,
    kinds: Bytes,
    layout_indexes: Integers,
    layouts: Integers,
    key_count: int,
    starts: Integers,
    lengths: Integers,
    is_move: NDArray[np.bool_],
) -> None:
    """Locate the fields of pgoutput Insert, Update and Delete messages, whose tuples are at `positions`.

    `layouts[layout_indexes[row], i]` is the output column of a tuple's field `i`, or -1. The first
    `key_count` output columns are the primary key. `starts` and `lengths` are indexed by column and row,
    and have `key_count` further columns for the old key.
    """
    column_count = len(starts) - key_count
    for row in range(len(positions)):
        position = positions[row]
        layout = layout_indexes[row]
        has_old_tuple = kinds[row] == _UPDATE and data[position] != _NEW_TUPLE
        for tuple_index in range(2 if has_old_tuple else 1):
            field_count = _read_int16(data, position + 1)
            position += 3
            field = -1
            while (field := field + 1) < field_count:
                marker = data[position]
                position += 1
                if marker >= SKIP_MARKER:
                    field += np.int64(marker) - SKIP_MARKER  # type: ignore[assignment]
                    continue
                length = NULL
                if marker == _BINARY_VALUE or marker == _TEXT_VALUE:  # noqa: SIM109
                    length = _read_int32(data, position)
                    position += 4
                column = layouts[layout, field]
                if column >= 0 and marker != _UNCHANGED_VALUE:
                    starts[column, row] = position
                    lengths[column, row] = length
                elif column >= 0 and lengths[column, row] < 0:  # Otherwise the old tuple has the value.
                    lengths[column, row] = UNCHANGED
                position += max(length, 0)
            if tuple_index == 0:
                for column in range(key_count):
                    starts[column_count + column, row] = starts[column, row]
                    lengths[column_count + column, row] = lengths[column, row]
        for column in range(key_count if has_old_tuple else 0):
            old_column = column_count + column
            if lengths[column, row] != lengths[old_column, row]:
                is_move[row] = True
                break
            for index in range(lengths[column, row]):
                if data[starts[column, row] + index] != data[starts[old_column, row] + index]:
                    is_move[row] = True


def compile_kernels() -> None:
    """Run each loop on zero rows."""
    data, integers, flags = np.empty(0, np.uint8), np.empty(0, np.int64), np.empty(0, np.bool_)
    matrix = np.empty((0, 0), np.int64)
    read_integers(data, integers, flags, 0, integers)
    gather_bytes(data, integers, integers, data)
    read_numerics(data, integers, integers, 0, 0, np.empty((0, 4), np.uint32), data)
    format_numerics(data, integers, integers)
    format_uuids(data, integers)
    split_fields(data, integers, integers, integers, integers, integers)
    split_tuples(data, integers, data, integers, matrix, 0, matrix, matrix, flags)
