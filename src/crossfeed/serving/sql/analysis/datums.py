"""Decodes the bytes of a constant in a node tree, which are in the server's memory layout."""

import re
import struct
import sys
import uuid
from collections.abc import Callable
from datetime import date

_DAYS_PER_400_YEARS = 146_097
_MICROSECONDS_PER_DAY = 86_400 * 10**6
_EPOCH_ORDINAL = date(2000, 1, 1).toordinal()
_SPECIAL_NUMERICS = {0xC000: "NaN", 0xD000: "Infinity", 0xF000: "-Infinity"}
_CONTINUATION = r"'(?:[ \t\f]++|--[^\n\r]*+|(?!))*+[\n\r](?:\s++|--[^\n\r]*+|(?!))*+'"
_STRING_LITERAL = re.compile(
    rf"""
      [eE]'(?:[^'\\]++|\\.|''|{_CONTINUATION}|(?!))*+'
    | (?:[uU]&)?'(?:[^']++|''|{_CONTINUATION}|(?!))*+'(?:\s*(?i:uescape)\s*'.')?
    | (\$[^$]*\$).*?\1
    """.encode(),
    re.VERBOSE | re.DOTALL,
)


def decode_datum(token: str, type_name: str) -> str | None:
    """Return the value's output text, or None if the type has no decoder. A `timestamptz` is in UTC."""
    if not (decode := _DECODERS.get(type_name)):
        return None
    length, _, *numbers, _ = token.split()
    return decode(bytes(int(number) & 255 for number in numbers[: int(length)]))


def find_string_literal(query_text: bytes, offset: int) -> str | None:
    """Return the source text of the string constant that starts at `offset`."""
    match = _STRING_LITERAL.match(query_text, offset) if offset >= 0 else None
    return match[0].decode() if match else None


def _decode_integer(data: bytes) -> int:
    return int.from_bytes(data, sys.byteorder, signed=True)


def _decode_numeric(data: bytes) -> str:
    """See `NumericChoice` in PostgreSQL's numeric.c. The digits are in base 10,000."""
    header, *digits = struct.unpack_from(f"={len(data) // 2 - 2}H", data, 4)
    if header >= 0xC000:
        return _SPECIAL_NUMERICS[header]
    if header & 0x8000:
        is_negative, scale, weight = header & 0x2000, header >> 7 & 0x3F, (header & 0x3F) - (header & 0x40)
    else:
        is_negative, scale, weight = header & 0x4000, header & 0x3FFF, (digits.pop(0) ^ 0x8000) - 0x8000
    integer_length = 4 * max(weight + 1, 0)
    text = "0000" * (-weight - 1) + "".join(f"{digit:04}" for digit in digits)
    text = text.ljust(integer_length + scale, "0")
    fraction = f".{text[integer_length:][:scale]}" if scale else ""
    return f"{'-' if is_negative else ''}{text[:integer_length].lstrip('0') or '0'}{fraction}"


def _find_infinity(data: bytes) -> str | None:
    limit = 1 << 8 * len(data) - 1
    return {limit - 1: "infinity", -limit: "-infinity"}.get(_decode_integer(data))


def _format_date(day_count: int, time_text: str = "") -> str:
    cycle_count, day_index = divmod(day_count, _DAYS_PER_400_YEARS)
    day = date.fromordinal(_EPOCH_ORDINAL + day_index)
    year = day.year + 400 * cycle_count
    return f"{max(year, 1 - year):04}-{day.month:02}-{day.day:02}{time_text}{'' if year > 0 else ' BC'}"


def _format_time(microseconds: int) -> str:
    seconds, fraction = divmod(abs(microseconds), 10**6)
    text = f"{'-' if microseconds < 0 else ''}{seconds // 3600:02}:{seconds // 60 % 60:02}:{seconds % 60:02}"
    return f"{text}.{fraction:06}".rstrip("0") if fraction else text


def _decode_timestamp(data: bytes, zone: str = "") -> str:
    day_count, microseconds = divmod(_decode_integer(data), _MICROSECONDS_PER_DAY)
    return _find_infinity(data) or _format_date(day_count, f" {_format_time(microseconds)}{zone}")


def _decode_interval(data: bytes) -> str:
    infinity = _find_infinity(data[:8])
    if infinity and infinity == _find_infinity(data[8:12]) == _find_infinity(data[12:]):
        return infinity
    microseconds, days, months = struct.unpack("=qii", data)
    years = int(months / 12)
    counts = {"year": years, "mon": months - 12 * years, "day": days}
    parts = [f"{count} {unit}{'' if count == 1 else 's'}" for unit, count in counts.items() if count]
    if microseconds or not parts:
        parts.append(_format_time(microseconds))
    return re.sub(r"(-\d+ [a-z]+ )(?=\d)", r"\1+", " ".join(parts))


_DECODERS: dict[str, Callable[[bytes], str]] = {
    "bool": lambda data: "t" if data[0] else "f",
    **dict.fromkeys(["int2", "int4", "int8"], lambda data: str(_decode_integer(data))),
    **dict.fromkeys(["text", "varchar", "bpchar", "citext", "json"], lambda data: data[4:].decode()),
    **dict.fromkeys(["name", "unknown"], lambda data: data.partition(b"\0")[0].decode()),
    "bytea": lambda data: rf"\x{data[4:].hex()}",
    "uuid": lambda data: str(uuid.UUID(bytes=data)),
    "numeric": _decode_numeric,
    "date": lambda data: _find_infinity(data) or _format_date(_decode_integer(data)),
    "time": lambda data: _format_time(_decode_integer(data)),
    "timestamp": _decode_timestamp,
    "timestamptz": lambda data: _decode_timestamp(data, "+00"),
    "interval": _decode_interval,
}
