"""PostgreSQL's text of numbers, dates and timestamps, from their words. Arrow's casts take far longer."""

from enum import IntEnum
from typing import Any

import numba
import numpy as np
import pyarrow as pa

from crossfeed.columnar.arrays import build_array
from crossfeed.columnar.intrinsics import as_pointer, get_address
from crossfeed.serving.store.words import NULL_WORD, Words

_DAY_MICROSECONDS = 86_400 * 10**6
_FIRST_DAY, _LAST_DAY = -719_162, 2_932_896  # Of the years 1 to 9999.
_MAX_TEXT_LENGTH = 29
_POWERS_OF_TEN = 10 ** np.arange(20, dtype=np.uint64)
_DIGIT_PAIRS = np.frombuffer("".join(f"{number:02}" for number in range(100)).encode(), np.uint16)


class WordFormat(IntEnum):
    NUMBER = 0
    DATE = 1
    TIMESTAMP = 2
    UTC_TIMESTAMP = 3


def format_words(words: Words, word_format: WordFormat, scale: int = 0) -> pa.Array | None:
    """Return None if a date is infinite, or its year does not have four digits."""
    offsets = np.empty(len(words) + 1, np.int64)
    data = np.empty(len(words) * (_MAX_TEXT_LENGTH + scale), np.uint8)
    if (null_count := _write_texts(words, word_format.value, scale, offsets, data)) < 0:
        return None
    validity = words != NULL_WORD if null_count else None
    return build_array(pa.large_string(), [offsets, data[: offsets[-1]]], validity)


@numba.njit(inline="always")
def _write_digits(address: int, number: Any, digit_count: int) -> Any:
    """Write the last `digit_count` digits of `number`, and return its others."""
    remaining = np.uint64(number)
    for index in range(digit_count - 2, -1, -2):
        as_pointer(address + index, np.uint16)[0] = _DIGIT_PAIRS[remaining % np.uint64(100)]
        remaining //= np.uint64(100)
    if digit_count & 1:
        as_pointer(address, np.uint8)[0] = remaining % np.uint64(10) + np.uint64(ord("0"))
        remaining //= np.uint64(10)
    return remaining


@numba.njit
def _write_number(address: int, word: int, scale: int) -> int:
    """Like the other writers, return the address after the text."""
    as_pointer(address, np.uint8)[0] = ord("-")
    address, magnitude, digit_count = address + (word < 0), np.uint64(abs(word)), scale + 1
    while digit_count < len(_POWERS_OF_TEN) and magnitude >= _POWERS_OF_TEN[digit_count]:
        digit_count += 1
    point = address + digit_count - scale
    if scale:
        as_pointer(point, np.uint8)[0] = ord(".")
        magnitude = _write_digits(point + 1, magnitude, scale)
    _write_digits(address, magnitude, digit_count - scale)
    return point + (scale + 1 if scale else 0)


@numba.njit
def _write_date(address: int, day: int) -> int:
    """This is Howard Hinnant's `civil_from_days`, whose years start in March."""
    era, era_day = divmod(day + 719_468, 146_097)
    era_year = (era_day - era_day // 1460 + era_day // 36_524 - era_day // 146_096) // 365
    year_day = era_day - (365 * era_year + era_year // 4 - era_year // 100)
    month_index = (5 * year_day + 2) // 153
    text = as_pointer(address, np.uint8)
    text[4] = text[7] = ord("-")
    _write_digits(address, 400 * era + era_year + (month_index >= 10), 4)
    _write_digits(address + 5, (month_index + 2) % 12 + 1, 2)
    _write_digits(address + 8, year_day - (153 * month_index + 2) // 5 + 1, 2)
    return address + 10


@numba.njit
def _write_time(address: int, microseconds: int, has_zone: bool) -> int:
    (seconds, fraction), text, length = divmod(microseconds, 10**6), as_pointer(address, np.uint8), 9
    text[0], text[3], text[6], text[9] = ord(" "), ord(":"), ord(":"), ord(".")
    _write_digits(address + 1, seconds // 3600, 2)
    _write_digits(address + 4, seconds // 60 % 60, 2)
    _write_digits(address + 7, seconds % 60, 2)
    if fraction:
        _write_digits(address + 10, fraction, 6)
        length = 16
        while text[length - 1] == ord("0"):
            length -= 1
    text[length], text[length + 1], text[length + 2] = ord("+"), ord("0"), ord("0")
    return address + length + 3 * has_zone


@numba.njit(cache=True, nogil=True)
def _write_texts(
    words: np.ndarray, word_format: int, scale: int, offsets: np.ndarray, data: np.ndarray
) -> int:
    """Return the number of NULLs, or -1 for a date out of range."""
    address, null_count, offsets[0] = get_address(data), 0, 0
    for row, word in enumerate(words):
        if word == NULL_WORD:
            null_count += 1
        elif word_format == WordFormat.NUMBER:
            address = _write_number(address, word, scale)
        else:
            day, microseconds = (
                (word, 0) if word_format == WordFormat.DATE else divmod(word, _DAY_MICROSECONDS)
            )
            if not _FIRST_DAY <= day <= _LAST_DAY:
                return -1
            address = _write_date(address, day)
            if word_format != WordFormat.DATE:
                address = _write_time(address, microseconds, word_format == WordFormat.UTC_TIMESTAMP)
        offsets[row + 1] = address - get_address(data)
    return null_count
