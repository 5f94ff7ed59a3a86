"""Compiled loops over the row images of the binary log, and over the rows of a query's result.

A field is a start and a length in a byte buffer. The starts of one column ascend, also those of NULLs.
The loops share one file because numba's cache does not notice a change to a callee in another file.

A date or a time of day is exchanged in MySQL's *packed* form, which holds invalid dates too:
`(((year * 13 + month) << 5 | day) << 17 | hour << 12 | minute << 6 | second) << 24 | microsecond`.
"""

import numba
import numpy as np
from numpy.typing import NDArray

from crossfeed.columnar.intrinsics import get_address, load_byte, prefetch_line
from crossfeed.model.changes import Operation

Bytes = NDArray[np.uint8]
Integers = NDArray[np.int64]

NULL = -1
WRITE_ROWS, UPDATE_ROWS, DELETE_ROWS = range(3)
PARTIAL_IMAGE, MALFORMED_EVENT = -1, -2
INVALID_TIME = np.iinfo(np.int64).min

_compile = numba.njit(cache=True, nogil=True)
_inline = numba.njit(inline="always")
_UPSERT, _DELETE = Operation.UPSERT.value, Operation.DELETE.value
_PREFETCH_DISTANCE = 24  # The fields of a column are a whole row apart, so each is a cache miss.
_DECIMAL_BYTE_COUNTS = np.array([0, 1, 1, 2, 2, 3, 3, 4, 4, 4])
_POWERS_OF_TEN = 10 ** np.arange(10)
_MONTH_LENGTHS = np.array([0, 31, 28, 31, 30, 31, 30, 31, 31, 30, 31, 30, 31])
_MICROSECONDS_PER_DAY = 86_400_000_000


@_inline
def _read_little_endian(address: int, start: int, width: int) -> int:
    value = 0
    for index in range(width):
        value |= np.int64(load_byte(address + start + index)) << 8 * index  # type: ignore[assignment]
    return value


@_inline
def _read_big_endian(address: int, start: int, width: int) -> int:
    value = 0
    for index in range(width):
        value = value << 8 | np.int64(load_byte(address + start + index))  # type: ignore[assignment]
    return value


@_inline
def _read_packed_integer(address: int, start: int) -> tuple[int, int]:
    """Return a length-encoded integer, and the index after it."""
    first = np.int64(load_byte(address + start))
    if first < 252:
        return first, start + 1  # type: ignore[return-value]
    width = 2 if first == 252 else 3 if first == 253 else 8
    return _read_little_endian(address, start + 1, width), start + 1 + width


@_inline
def _get_bit(address: int, start: int, index: int) -> int:
    return np.int64(load_byte(address + start + (index >> 3))) >> (index & 7) & 1  # type: ignore[return-value]


@numba.njit(cache=True, nogil=True, _nrt=False)  # It allocates nothing, so it needs no reference counts.
def split_row_events(
    data: Bytes,
    events: Integers,
    widths: Integers,
    outputs: Integers,
    key_count: int,
    starts: Integers,
    lengths: Integers,
    operations: Bytes,
) -> int:
    """Find the fields of each change. Return the row count, `PARTIAL_IMAGE` or `MALFORMED_EVENT`.

    `events` has rows of kind, start and end. A column's width is its bytes, or minus those of its length.
    `outputs` has each column's row in `starts` and `lengths`, or -1. The first `key_count` are the key.
    An update of the key gives a delete and an upsert. The result is complete if the row count is at most
    `len(operations) - 2`.
    """
    address = get_address(data)
    row_count, last_row, column_count = 0, len(operations) - 1, len(widths)
    for event in range(len(events)):
        kind, end = events[event, 0], events[event, 2]
        actual_count, index = _read_packed_integer(address, events[event, 1])
        if actual_count != column_count:
            return MALFORMED_EVENT
        before_bitmap = index
        after_bitmap = index + (column_count + 7 >> 3) * (kind == UPDATE_ROWS)
        index = after_bitmap + (column_count + 7 >> 3)
        before_count = after_count = 0
        for column in range(column_count):
            is_before, is_after = (
                _get_bit(address, before_bitmap, column),
                _get_bit(address, after_bitmap, column),
            )
            before_count += is_before
            after_count += is_after
            lacks_key = kind != WRITE_ROWS and outputs[column] < key_count and not is_before
            if outputs[column] >= 0 and (lacks_key or (kind != DELETE_ROWS and not is_after)):
                return PARTIAL_IMAGE
        is_old_row = kind != WRITE_ROWS
        while index < end:
            bitmap, null_bitmap = before_bitmap if is_old_row else after_bitmap, index
            index += (before_count if is_old_row else after_count) + 7 >> 3
            row, present_count = min(row_count, last_row), 0
            for line in range(4):
                prefetch_line(address + index + 1024 + 64 * line)
            for column in range(column_count):
                length = NULL
                if _get_bit(address, bitmap, column):
                    if not _get_bit(address, null_bitmap, present_count):
                        length = widths[column]
                        if length < 0:
                            if index - length > end:
                                return MALFORMED_EVENT
                            index, length = index - length, _read_little_endian(address, index, -length)
                    present_count += 1
                output = outputs[column]
                if output >= 0:
                    starts[output, row] = index
                    lengths[output, row] = NULL if is_old_row and output >= key_count else length
                index += max(length, 0)
            if index > end:
                return MALFORMED_EVENT
            operations[row] = _DELETE if is_old_row else _UPSERT
            row_count += 1
            if kind == UPDATE_ROWS:
                if not is_old_row and row < last_row and _repeats_key(data, starts, lengths, key_count, row):
                    for output in range(len(starts)):
                        starts[output, row - 1] = starts[output, row]
                        lengths[output, row - 1] = lengths[output, row]
                    operations[row - 1] = _UPSERT
                    row_count -= 1
                is_old_row = not is_old_row
    return row_count


@_inline
def _repeats_key(data: Bytes, starts: Integers, lengths: Integers, key_count: int, row: int) -> bool:
    is_equal = True
    for key in range(key_count):
        is_equal &= lengths[key, row] == lengths[key, row - 1]
        for index in range(lengths[key, row] if is_equal else 0):
            is_equal &= data[starts[key, row] + index] == data[starts[key, row - 1] + index]
    return is_equal


@_compile
def split_result_rows(
    data: Bytes, index: int, end: int, is_payload: bool, starts: Integers, lengths: Integers
) -> tuple[int, int, bool]:
    """Find the fields of the packets from `index` on, or of the one row that is given without a header.

    Return the row count, the next index, and whether the packet there is no row, or is continued.
    """
    row, address = 0, get_address(data)
    while row < starts.shape[1] and index + 4 * (not is_payload) < end:
        if is_payload:
            row_end = end
        else:
            size = _read_little_endian(address, index, 3)
            if size == 0xFFFFFF or data[index + 4] >= 254:
                return row, index, True
            row_end = index + 4 + size
            if row_end > end:
                break
            index += 4
        for column in range(len(starts)):
            if index >= row_end or data[index] == 251:
                length, index = NULL, min(index + 1, row_end)
            else:
                length, index = _read_packed_integer(address, index)
                length = min(length, row_end - index)
            starts[column, row], lengths[column, row] = index, length
            index += max(length, 0)
        row, index = row + 1, row_end
    return row, index, False


@_compile
def read_integers(data: Bytes, starts: Integers, lengths: Integers, is_big_endian: bool) -> Integers:
    """Read unsigned integers, each as wide as its field."""
    values, address = np.empty(len(starts), np.int64), get_address(data)
    for row in range(len(starts)):
        prefetch_line(address + starts[min(row + _PREFETCH_DISTANCE, len(starts) - 1)])
        if is_big_endian:
            values[row] = _read_big_endian(address, starts[row], lengths[row])
        else:
            values[row] = _read_little_endian(address, starts[row], lengths[row])
    return values


@_compile
def format_decimals(data: Bytes, starts: Integers, lengths: Integers, precision: int, scale: int) -> Bytes:
    """Return a matrix with the sign, the digits and the point of each value, including leading zeros.

    The digits are stored in big-endian groups of nine, with a shorter group at each end. The first bit is
    inverted, and so are all bits of a negative value.
    """
    integer_count, address = precision - scale, get_address(data)
    texts = np.full((len(starts), precision + 3), ord("0"), np.uint8)
    texts[:, 2 + integer_count] = ord(".")
    for row in range(len(starts)):
        prefetch_line(address + starts[min(row + _PREFETCH_DISTANCE, len(starts) - 1)])
        if lengths[row] < 0:
            continue
        index, digit, has_digits = starts[row], 0, False
        is_negative = data[index] < 128
        while digit < precision:
            count = (
                (integer_count - digit - 1) % 9 + 1 if digit < integer_count else min(precision - digit, 9)
            )
            width = _DECIMAL_BYTE_COUNTS[count]
            group = _read_big_endian(address, index, width) ^ (digit == 0) << 8 * width - 1
            group ^= ((1 << 8 * width) - 1) * is_negative
            has_digits |= group != 0
            first = 2 + digit + (digit >= integer_count)
            for target in range(first + count - 1, first - 1, -1):
                texts[row, target] += group % 10
                group //= 10
            index, digit = index + width, digit + count
        if is_negative and has_digits:
            texts[row, 0] = ord("-")
    return texts


@_compile
def read_packed_times(data: Bytes, starts: Integers, lengths: Integers, width: int) -> Integers:
    """Read `DATETIME2` or `TIME2` values, which have `width` bytes before their fraction."""
    values, address = np.zeros(len(starts), np.int64), get_address(data)
    for row in range(len(starts)):
        prefetch_line(address + starts[min(row + _PREFETCH_DISTANCE, len(starts) - 1)])
        if lengths[row] >= width:
            fraction_width = lengths[row] - width
            value = _read_big_endian(address, starts[row], lengths[row]) - (1 << 8 * lengths[row] - 1)
            fraction = abs(value) & (1 << 8 * fraction_width) - 1
            packed = (
                abs(value) >> 8 * fraction_width << 24 | fraction * _POWERS_OF_TEN[6 - 2 * fraction_width]
            )
            values[row] = -packed if value < 0 else packed
    return values


@_compile
def parse_packed_times(data: Bytes, starts: Integers, lengths: Integers, has_date: bool) -> Integers:
    """Parse `YYYY-MM-DD[ hh:mm:ss[.f]]`, or else `[-]h:mm:ss[.f]`."""
    values, parts = np.zeros(len(starts), np.int64), np.zeros(8, np.int64)
    for row in range(len(starts)):
        parts[:] = 0
        is_negative = lengths[row] > 0 and data[starts[row]] == ord("-")
        part, digit_count = 0 if has_date else 3, 0
        for index in range(starts[row] + is_negative, starts[row] + lengths[row]):
            if ord("0") <= data[index] <= ord("9"):
                parts[part] = 10 * parts[part] + data[index] - ord("0")
                digit_count += 1
            else:
                part, digit_count = min(part + 1, 7), 0
        date = (parts[0] * 13 + parts[1]) << 5 | parts[2]
        seconds = date << 17 | parts[3] << 12 | parts[4] << 6 | parts[5]
        packed = seconds << 24 | parts[6] * _POWERS_OF_TEN[max(6 - digit_count, 0)]
        values[row] = -packed if is_negative else packed
    return values


@_compile
def unpack_times(packed: Integers, has_date: bool) -> Integers:
    """Return microseconds since 1970 or since midnight. `INVALID_TIME` is no date, or no time of day."""
    values = np.full(len(packed), INVALID_TIME)
    for row in range(len(packed)):
        clock = packed[row] >> 24 & (0x1FFFF if has_date else -1)
        seconds = (clock >> 12) * 3600 + (clock >> 6 & 63) * 60 + (clock & 63)
        microseconds = seconds * 1_000_000 + (packed[row] & 0xFFFFFF)
        if not has_date:
            if packed[row] >= 0 and microseconds < _MICROSECONDS_PER_DAY:
                values[row] = microseconds
            continue
        day, year, month = packed[row] >> 41 & 31, (packed[row] >> 46) // 13, (packed[row] >> 46) % 13
        is_leap_year = year % 4 == 0 and (year % 100 != 0 or year % 400 == 0)
        if 1 <= day <= _MONTH_LENGTHS[month] + (month == 2 and is_leap_year):
            year -= month <= 2  # A year that starts in March ends with its leap day.
            day_of_year = (153 * ((month + 9) % 12) + 2) // 5 + day - 1
            days = year * 365 + year // 4 - year // 100 + year // 400 + day_of_year - 719_468
            values[row] = days * _MICROSECONDS_PER_DAY + microseconds
    return values
