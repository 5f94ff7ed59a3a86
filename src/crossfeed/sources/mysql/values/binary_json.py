"""MySQL's binary JSON, which row events have, as the text that a query returns for it.

The format is described in `json_binary.h` of the server's source.
"""

import base64
import json
import struct
from decimal import Decimal

import numpy as np

from crossfeed.sources.mysql.values.kernels import format_decimals

_SMALL_OBJECT, _LARGE_OBJECT, _SMALL_ARRAY, _LARGE_ARRAY, _LITERAL = range(5)
_DOUBLE, _STRING = 11, 12
_LITERALS = ("null", "true", "false")
_INTEGER_FORMATS = {5: "<h", 6: "<H", 7: "<i", 8: "<I", 9: "<q", 10: "<Q"}
_TIMESTAMP, _DATE, _TIME, _DATETIME, _VAR_STRING, _DECIMAL = 7, 10, 11, 12, 253, 246
_quote_string = json.encoder.encode_basestring


def format_json(value: bytes) -> bytes:
    """An empty value, which a column gets if it is added as NOT NULL, reads as JSON's null."""
    return (_format_value(value, value[0], 1) if value else "null").encode(errors="surrogateescape")


def format_double(value: float) -> str:
    """Return the shortest digits in the notation of the server's `my_gcvt`."""
    number = Decimal(repr(value)).normalize()
    point_index, digit_count = number.adjusted() + 1, len(number.as_tuple().digits)
    is_fixed = point_index >= -14 and (point_index <= 15 or digit_count > point_index)
    return f"{number:f}" if is_fixed else f"{number:e}".replace("+", "")


def _format_value(data: bytes, kind: int, start: int) -> str:
    if kind <= _LARGE_ARRAY:
        return _format_container(data, kind, start)
    if kind == _LITERAL:
        return _LITERALS[data[start]]
    if kind in _INTEGER_FORMATS:
        return str(struct.unpack_from(_INTEGER_FORMATS[kind], data, start)[0])
    if kind == _DOUBLE:
        text = format_double(struct.unpack_from("<d", data, start)[0])
        return text if "." in text or "e" in text else f"{text}.0"
    if kind == _STRING:
        return _format_string(_read_bytes(data, start))
    return _format_opaque_value(data[start], _read_bytes(data, start + 1))


def _format_container(data: bytes, kind: int, start: int) -> str:
    code, width = ("I", 4) if kind in (_LARGE_OBJECT, _LARGE_ARRAY) else ("H", 2)
    count, index, prefixes = struct.unpack_from(f"<{code}", data, start)[0], start + 2 * width, []
    is_object = kind <= _LARGE_OBJECT
    for _ in range(count if is_object else 0):
        offset, length = struct.unpack_from(f"<{code}H", data, index)
        prefixes.append(f"{_format_string(data[start + offset : start + offset + length])}: ")
        index += width + 2
    members = []
    for prefix in prefixes or [""] * count:
        member_kind, offset = struct.unpack_from(f"<B{code}", data, index)
        is_inline = _LITERAL <= member_kind <= (8 if width == 4 else 6)
        members.append(prefix + _format_value(data, member_kind, index + 1 if is_inline else start + offset))
        index += width + 1
    return f"{{{', '.join(members)}}}" if is_object else f"[{', '.join(members)}]"


def _format_string(value: bytes) -> str:
    return _quote_string(value.decode(errors="surrogateescape"))


def _read_bytes(data: bytes, index: int) -> bytes:
    """Return the bytes that follow their count, which has seven bits in each byte."""
    length = shift = 0
    while True:
        length, shift, index = length | (data[index] & 127) << shift, shift + 7, index + 1
        if data[index - 1] < 128:
            return data[index : index + length]


def _format_opaque_value(field_type: int, value: bytes) -> str:
    if field_type == _DECIMAL:
        data, starts = np.frombuffer(bytearray(value), np.uint8), np.array([2])
        return f"{Decimal(format_decimals(data, starts, starts, value[0], value[1]).tobytes().decode()):f}"
    if field_type == _VAR_STRING:
        return _format_string(value)
    if field_type not in (_TIMESTAMP, _DATE, _TIME, _DATETIME):
        encoded = base64.encodebytes(value).decode().removesuffix("\n")
        return _quote_string(f"base64:type{field_type}:{encoded}")
    signed = int.from_bytes(value, "little", signed=True)
    packed = abs(signed)
    hour = packed >> 36 & (1023 if field_type == _TIME else 31)
    clock = f"{hour:02}:{packed >> 30 & 63:02}:{packed >> 24 & 63:02}.{packed & 0xFFFFFF:06}"
    date = f"{(packed >> 46) // 13:04}-{(packed >> 46) % 13:02}-{packed >> 41 & 31:02}"
    texts = {_TIME: "-" * (signed < 0) + clock, _DATE: date}
    return _quote_string(texts.get(field_type, f"{date} {clock}"))
