"""The conversion of one BSON value to a column's type. This module defines what "without loss" means.

A double and a decimal are the same number if the decimal is the double's shortest round-trip text, so 19.99
fits `DECIMAL(12,2)`. A `DOUBLE` column takes the nearest value of any number in its range.
"""

import math
from decimal import Context, Decimal
from enum import IntEnum
from typing import Any

import numpy as np
import pyarrow as pa
from bson import Binary, Code, DatetimeConversion, DatetimeMS, Decimal128, ObjectId, json_util
from bson.binary import UUID_SUBTYPE
from bson.errors import BSONError, InvalidBSON

from crossfeed.model.cell_errors import CellError
from crossfeed.model.types import get_arrow_type
from crossfeed.sources.mongodb.raw_bson import decode_value
from crossfeed.sources.mongodb.strings import parse_string

MILLISECONDS_PER_DAY = 86_400_000
MAX_DATE_MILLISECONDS = 9 * 10**15
"""About 285,000 years, within which the microseconds of a `TIMESTAMP` fit in 64 bits."""

RAW_KEY_FIELD = "$bson"
"""No `_id` has this field, since the server refuses its name."""
_DECIMAL_CONTEXT = Context(prec=800)  # Holds every double exactly.
_JSON_OPTIONS = json_util.RELAXED_JSON_OPTIONS
_PARSE_OPTIONS = _JSON_OPTIONS.with_options(datetime_conversion=DatetimeConversion.DATETIME_MS)


class KeyType(IntEnum):
    """Tells apart `_id` values that have the same text. The numbers are stored."""

    OBJECT_ID = 0
    STRING = 1
    NUMBER = 2
    UUID = 3
    DECIMAL = 4
    """A decimal128 fraction that equals no double."""
    JSON = 5


class ConversionError(Exception):
    """The value has no lossless form in the column's type."""

    def __init__(self, cause: CellError = CellError.WRONG_TYPE) -> None:
        super().__init__(cause)
        self.cause = cause


def is_supported_type(sql_type: str) -> bool:
    arrow_type = get_arrow_type(sql_type)
    return (
        sql_type in ("BOOLEAN", "DOUBLE", "DATE", "VARCHAR", "BLOB", "UUID", "JSON")
        or pa.types.is_integer(arrow_type)
        or pa.types.is_decimal(arrow_type)
        or pa.types.is_timestamp(arrow_type)
    )


def format_json(value: Any) -> str:
    """Return `value` as compact relaxed Extended JSON."""
    return json_util.dumps(value, json_options=_JSON_OPTIONS, ensure_ascii=False, separators=(",", ":"))


def parse_json(text: str) -> Any:
    """The inverse of `format_json`. A document's own field names can make its text invalid Extended JSON."""
    try:
        return json_util.loads(text, json_options=_PARSE_OPTIONS, parse_int=_parse_integer)
    except (ValueError, TypeError, LookupError, ArithmeticError, AttributeError, RecursionError, BSONError):
        raise ConversionError from None


def _parse_integer(text: str) -> int | float:
    return int(text) if -(2**63) <= int(text) < 2**63 else float(text)


def convert_encoded_key(encoded: bytes) -> tuple[str, KeyType]:
    """Like `convert_key`, for `RawValues.get_encoded`. A value with invalid UTF-8 keeps its bytes as hex."""
    try:
        return convert_key(decode_value(encoded))
    except InvalidBSON:
        return format_json({RAW_KEY_FIELD: encoded.hex()}), KeyType.JSON


def convert_key(value: Any) -> tuple[str, KeyType]:
    """Return the text and type of an `_id`. Numbers that MongoDB treats as one key get one result."""
    if isinstance(value, ObjectId):
        return str(value), KeyType.OBJECT_ID
    if _is_string(value):
        return value, KeyType.STRING
    if _is_uuid(value):
        return str(value.as_uuid()), KeyType.UUID
    if not _is_number(value):
        return format_json(_normalize_numbers(value)), KeyType.JSON
    number = value.to_decimal() if isinstance(value, Decimal128) else Decimal(value)
    if not number.is_finite():
        return "nan" if number.is_nan() else repr(float(number)), KeyType.NUMBER
    if number == number.to_integral_value():
        return format(number.to_integral_value(), "f") if number else "0", KeyType.NUMBER
    if Decimal(float(number)) == number:
        return repr(float(number)), KeyType.NUMBER
    return str(number.normalize(_DECIMAL_CONTEXT)), KeyType.DECIMAL


def _normalize_numbers(value: Any) -> Any:
    """Give equal numbers in `value` one type, because a replacement may change their type inside an `_id`."""
    if isinstance(value, dict):
        return {name: _normalize_numbers(child) for name, child in value.items()}
    if isinstance(value, list):
        return list(map(_normalize_numbers, value))
    if not _is_number(value):
        return value
    number = value.to_decimal() if isinstance(value, Decimal128) else Decimal(value)
    if number.is_nan():
        return math.nan
    if number.copy_abs() <= 2**63 and number == int(number):
        return int(number)
    if Decimal(float(number)) == number:
        return float(number)
    return Decimal128(number.normalize(_DECIMAL_CONTEXT))


def convert_scalar(value: Any, sql_type: str) -> Any:
    """Return the non-null `value` as an Arrow input of `sql_type`, or raise `ConversionError`."""
    arrow_type = get_arrow_type(sql_type)
    if sql_type == "JSON":
        return format_json(value)
    if sql_type in ("VARCHAR", "UUID") and _is_uuid(value):
        return str(value.as_uuid())
    if sql_type == "VARCHAR" and (_is_string(value) or isinstance(value, ObjectId)):
        return str(value)
    if sql_type == "BLOB" and isinstance(value, bytes):
        return bytes(value)
    if sql_type == "BOOLEAN" and isinstance(value, bool):
        return value
    if isinstance(value, DatetimeMS) and abs(int(value)) <= MAX_DATE_MILLISECONDS:
        if pa.types.is_timestamp(arrow_type):
            return int(value) * 1000
        if sql_type == "DATE" and int(value) % MILLISECONDS_PER_DAY == 0:
            return int(value) // MILLISECONDS_PER_DAY
    if _is_number(value):
        return _convert_number(value, sql_type)
    if _is_string(value):
        try:
            parsed = parse_string(value, sql_type)
        except ValueError:
            raise ConversionError(CellError.INVALID_TEXT) from None
        return _convert_number(parsed, sql_type) if isinstance(parsed, Decimal) else parsed
    if isinstance(value, DatetimeMS) and pa.types.is_temporal(arrow_type):
        is_in_range = abs(int(value)) <= MAX_DATE_MILLISECONDS
        raise ConversionError(CellError.INEXACT if is_in_range else CellError.OUT_OF_RANGE)
    if isinstance(value, dict | list):
        raise ConversionError(CellError.OBJECT if isinstance(value, dict) else CellError.ARRAY)
    raise ConversionError


def _convert_number(value: int | float | Decimal | Decimal128, sql_type: str) -> Any:
    arrow_type = get_arrow_type(sql_type)
    number = _to_decimal(value)
    if sql_type == "VARCHAR":
        return str(int(value) if isinstance(value, int) else value)
    if sql_type == "DOUBLE":
        if number.is_nan():
            return math.nan
        if math.isinf(float(number)) and number.is_finite():
            raise ConversionError(CellError.OUT_OF_RANGE)
        return float(number)
    if pa.types.is_integer(arrow_type):
        limits = np.iinfo(arrow_type.to_pandas_dtype())
        scale, minimum, maximum = 0, limits.min, limits.max
    elif pa.types.is_decimal(arrow_type):
        scale, minimum, maximum = arrow_type.scale, 1 - 10**arrow_type.precision, 10**arrow_type.precision - 1
    else:
        raise ConversionError
    if not number.is_finite():
        raise ConversionError(CellError.NOT_A_NUMBER if number.is_nan() else CellError.INFINITE)
    unscaled = number.scaleb(scale, _DECIMAL_CONTEXT)
    if not minimum <= unscaled <= maximum:
        raise ConversionError(CellError.OUT_OF_RANGE)
    if unscaled != int(unscaled):
        raise ConversionError(CellError.INEXACT)
    is_integer = pa.types.is_integer(arrow_type)
    return int(unscaled) if is_integer else Decimal(int(unscaled)).scaleb(-scale, _DECIMAL_CONTEXT)


def _to_decimal(value: int | float | Decimal | Decimal128) -> Decimal:
    if isinstance(value, Decimal128):
        return value.to_decimal()
    # The shortest text of a large integral double, such as 2**62, is another integer.
    return Decimal(repr(value) if isinstance(value, float) and not value.is_integer() else value)


def _is_number(value: Any) -> bool:
    return isinstance(value, int | float | Decimal128) and not isinstance(value, bool)


def _is_string(value: Any) -> bool:
    return isinstance(value, str) and not isinstance(value, Code)


def _is_uuid(value: Any) -> bool:
    return isinstance(value, Binary) and value.subtype == UUID_SUBTYPE and len(value) == 16
