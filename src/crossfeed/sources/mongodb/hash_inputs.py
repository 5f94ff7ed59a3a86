"""The text of a value that is hashed: as an aggregation expression, and computed from a decoded column.

`$toHashedIndexKey` truncates numbers to integers, so only strings are hashed. An expression gives null for
a value that it cannot format exactly, and such a document is always fetched. Otherwise its text equals the
local text of a stored value only if `scalars` converts the document's value to that stored value.
"""

import hashlib
import math
import struct
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from bson import Binary, DatetimeMS, Decimal128, Int64, ObjectId

from crossfeed.model.types import get_arrow_type
from crossfeed.sources.hash_inputs import evaluate_expression, join_bytes
from crossfeed.sources.mongodb.columns import split_shard_keys
from crossfeed.sources.mongodb.pipeline import Expression
from crossfeed.sources.mongodb.raw_bson import is_array_index
from crossfeed.sources.mongodb.scalars import (
    MILLISECONDS_PER_DAY,
    ConversionError,
    KeyType,
    format_json,
    parse_json,
)

_VALUE = "$$value"
_TEXT = {"$toString": _VALUE}
_NUMBER_TYPES = ("int", "long", "double", "decimal")
_MAX_JSON_DEPTH = 6
_MAX_JSON_ELEMENT_COUNT = 1000  # `$reduce` copies the text so far for each element.
_CANONICAL_BINARY_TYPE = 30
_UNMATCHED_TEXT = "?"


class Expressions:
    """Builds the expressions. Only MongoDB 8.0 and later convert binary data to text."""

    def __init__(self, can_convert_binary: bool) -> None:
        self._uuid: Expression = None
        self._hex: Expression = None
        if can_convert_binary:
            # Any other subtype gives base64, which has no hyphen.
            self._uuid = {"$cond": [{"$eq": [{"$indexOfBytes": [_TEXT, "-"]}, 8]}, _TEXT, None]}
            self._hex = {"$convert": {"input": _VALUE, "to": "string", "format": "hex"}}

    def build_key(self, value: Expression = "$_id") -> Expression:
        """Return the `KeyType` and the text of the key `value`."""
        texts = {
            ("objectId",): (KeyType.OBJECT_ID, _TEXT),
            ("string",): (KeyType.STRING, _VALUE),
            _NUMBER_TYPES: (KeyType.NUMBER, _build_scaled_integer(0)),
            ("object", "date", "bool", "null"): (KeyType.JSON, _build_json(_MAX_JSON_DEPTH)),
            ("binData",): (KeyType.UUID, self._uuid),
        }
        cases = {types: {"$concat": [str(int(key_type)), text]} for types, (key_type, text) in texts.items()}
        return _bind_value(value, _build_type_switch(cases))

    def build_shard_key_field(self, path: str) -> Expression:
        return _bind_value(self.build_key({"$ifNull": [f"${path}", None]}), _build_length_prefixed(_VALUE))

    def build_field(self, path: str, sql_type: str) -> Expression:
        """Return "n" for NULL, or else the length of the value's text, ":" and the text."""
        text = _bind_value(self._build_text(sql_type), _build_length_prefixed(_VALUE))
        field: Expression = {"$cond": [{"$eq": [{"$ifNull": [_VALUE, None]}, None]}, "n", text]}
        first_name, *names = path.split(".")
        return _bind_path(f"${first_name}", names, field)

    def _build_text(self, sql_type: str) -> Expression:
        arrow_type = get_arrow_type(sql_type)
        if sql_type == "JSON":
            return _build_json(_MAX_JSON_DEPTH)
        if pa.types.is_integer(arrow_type):
            return {"$cond": [{"$eq": [{"$type": _VALUE}, "string"]}, _VALUE, _build_scaled_integer(0)]}
        if pa.types.is_decimal(arrow_type):
            return _build_scaled_integer(arrow_type.scale)
        if pa.types.is_temporal(arrow_type):
            ticks = {"$multiply": [{"$toLong": _VALUE}, 1 if sql_type == "DATE" else 1000]}
            return _build_type_switch({("date",): {"$toString": ticks}})
        cases: dict[str, dict[tuple[str, ...], Expression]] = {
            "VARCHAR": {("string", "objectId", "int", "long", "decimal"): _TEXT, ("binData",): self._uuid},
            "UUID": {("binData",): self._uuid},
            "BLOB": {("binData",): self._hex},
            "BOOLEAN": {("bool",): _TEXT},
            "DOUBLE": {("double",): _build_double(), _NUMBER_TYPES: _build_converted_double()},
        }
        return _build_type_switch(cases[sql_type])


def format_keys(texts: pa.Array, key_types: pa.Array) -> pa.Array:
    """The local equivalent of `Expressions.build_key`."""
    is_json = pc.equal(key_types, int(KeyType.JSON))
    texts = pc.replace_with_mask(texts, is_json, _format_column(texts.filter(is_json), "JSON"))
    return join_bytes([key_types.cast(pa.large_string()), texts])


def format_shard_keys(shard_keys: pa.Array, field_count: int) -> pa.Array:
    """The local equivalent of `Expressions.build_shard_key_field`, for all fields."""
    fields = [_prefix_lengths(format_keys(*field)) for field in split_shard_keys(shard_keys, field_count)]
    # A row that was stored under an earlier shard key must differ.
    has_all_fields = pc.equal(pc.count_substring(shard_keys, ","), field_count)
    return join_bytes([*fields, pc.if_else(has_all_fields, "", _UNMATCHED_TEXT)])


def format_fields(values: pa.Array, sql_type: str) -> pa.Array:
    """The local equivalent of `Expressions.build_field`."""
    return _prefix_lengths(_format_column(values, sql_type)).fill_null(b"n")


def _prefix_lengths(texts: pa.Array) -> pa.Array:
    return join_bytes([pc.binary_length(texts).cast(pa.large_string()), b":", texts])


def _bind_value(value: Expression, result: Expression) -> Expression:
    return {"$let": {"vars": {"value": value}, "in": result}}


def _bind_path(reference: str, names: list[str], result: Expression) -> Expression:
    """Bind the value at the path `names` below `reference`, or give null if it is inside an array."""
    is_inside_array = []
    while names and not (is_array_index(names[0]) and int(names[0]) < 2**31):
        is_inside_array.append({"$isArray": reference})
        reference, names = f"{reference}.{names[0]}", names[1:]
    value: Expression = reference
    if names:
        element = {"$arrayElemAt": [reference, int(names[0])]}
        value = {"$cond": [{"$isArray": reference}, element, f"{reference}.{names[0]}"]}
        result = _bind_path(_VALUE, names[1:], result)
    bound = _bind_value(value, result)
    return {"$cond": [{"$or": is_inside_array}, None, bound]} if is_inside_array else bound


def _build_type_switch(cases: dict[tuple[str, ...], Expression]) -> Expression:
    branches = [{"case": {"$in": [{"$type": _VALUE}, types]}, "then": then} for types, then in cases.items()]
    return {"$switch": {"branches": branches, "default": None}}


def _build_length_prefixed(text: Expression) -> Expression:
    return {"$concat": [{"$toString": {"$strLenBytes": {"$ifNull": [text, ""]}}}, ":", text]}


def _try_convert(value: Expression, type_name: str) -> Expression:
    return {"$convert": {"input": value, "to": type_name, "onError": None}}


def _build_scaled_integer(scale: int) -> Expression:
    """Return the digits of a number times `10**scale`, if that is an integer."""
    decimal, integer = {"$toDecimal": _VALUE}, _try_convert(_VALUE, "long")
    # `$toDecimal` rounds a double to 15 digits. If they convert back, they are its shortest text.
    is_short = [{"$lt": [{"$abs": _VALUE}, 2.0**53]}, {"$eq": [_try_convert(decimal, "double"), _VALUE]}]
    fraction = {"$cond": [{"$and": is_short}, decimal, None]}
    double = {"$cond": [{"$eq": [integer, _VALUE]}, {"$toDecimal": integer}, fraction]}
    number = _build_type_switch({("double",): double, _NUMBER_TYPES: decimal})
    truncated = {"$trunc": [_VALUE, 0]}
    digits = _bind_value(
        {"$multiply": [number, Decimal128(f"1E{scale}")]},
        {"$cond": [{"$eq": [truncated, _VALUE]}, {"$toString": truncated}, None]},
    )
    return digits if scale else {"$cond": [{"$in": [{"$type": _VALUE}, ["int", "long"]]}, _TEXT, digits]}


def _build_double() -> Expression:
    """Return a double's exponent and 53-bit significand, because `$toString` rounds in older servers."""
    estimate = {"$max": [-1074, {"$min": [1023, {"$floor": {"$log": [{"$abs": _VALUE}, 2]}}]}]}
    fraction = {"$divide": [_VALUE, {"$pow": [2.0, "$$estimate"]}]}
    # The logarithm is rounded, so the estimate may be off by one.
    correction = {
        "$cond": [{"$lt": [{"$abs": fraction}, 1]}, -1, {"$toInt": {"$gte": [{"$abs": fraction}, 2]}}]
    }
    significand = {"$multiply": [fraction, {"$pow": [2.0, {"$subtract": [52, "$$correction"]}]}]}
    exponent = {"$add": ["$$estimate", "$$correction"]}
    text = {"$concat": [{"$toString": {"$toInt": exponent}}, "p", {"$toString": {"$toLong": significand}}]}
    corrected = {"$let": {"vars": {"correction": correction}, "in": text}}
    is_special = {"$in": [_VALUE, [0.0, math.nan, math.inf, -math.inf]]}
    return {"$cond": [is_special, _TEXT, {"$let": {"vars": {"estimate": estimate}, "in": corrected}}]}


def _build_converted_double() -> Expression:
    double = _try_convert(_VALUE, "double")
    is_short = [{"$lt": [{"$abs": double}, 2.0**53]}, {"$eq": [{"$toDecimal": double}, _VALUE]}]
    is_exact = {"$or": [{"$eq": [double, _VALUE]}, {"$and": is_short}]}
    return {"$cond": [is_exact, _bind_value(double, _build_double()), None]}


def _build_json(depth: int) -> Expression:
    """Return a type letter and a self-delimiting text. `_format_json_value` is the local equivalent."""
    scalars = {
        ("string",): ("s", _build_length_prefixed(_VALUE)),
        ("int", "long"): ("i", _TEXT),
        ("double",): ("f", _build_double()),
        ("null",): ("n", ""),
        ("bool",): ("b", _TEXT),
        ("date",): ("t", {"$toString": {"$toLong": _VALUE}}),
        ("objectId",): ("o", _TEXT),
        ("decimal",): ("d", _TEXT),
        ("binData",): ("x", {"$toString": {"$toHashedIndexKey": _VALUE}}),
    }
    cases: dict[tuple[str, ...], Expression] = {
        types: {"$concat": [letter, text, ";"]} for types, (letter, text) in scalars.items()
    }
    if depth:
        is_array = {"$isArray": _VALUE}
        # Mapping a long array exceeds the server's memory limit. One excess element shows that it is long.
        prefix = {"$slice": [_VALUE, _MAX_JSON_ELEMENT_COUNT + 1]}
        elements = {"$map": {"input": prefix, "in": {"k": "", "v": "$$this"}}}
        entry = [_VALUE, _build_length_prefixed("$$this.k"), _bind_value("$$this.v", _build_json(depth - 1))]
        opening = {"$cond": [is_array, "[", "{"]}
        text = {"$reduce": {"input": "$$entries", "initialValue": opening, "in": {"$concat": entry}}}
        is_small = {"$lte": [{"$size": "$$entries"}, _MAX_JSON_ELEMENT_COUNT]}
        cases["object", "array"] = {
            "$let": {
                "vars": {"entries": {"$cond": [is_array, elements, {"$objectToArray": _VALUE}]}},
                "in": {"$cond": [is_small, {"$concat": [text, ";"]}, None]},
            }
        }
    return _build_type_switch(cases)


def _format_column(values: pa.Array, sql_type: str) -> pa.Array:
    if sql_type == "JSON":
        return pa.array([text and _format_json_text(text) for text in values.to_pylist()], pa.large_string())
    if sql_type == "DOUBLE":
        return _format_doubles(values)
    if sql_type == "BLOB":
        values = evaluate_expression("hex(value)", values)
    elif sql_type == "DATE":
        values = pc.multiply(values.view(pa.int32()).cast(pa.int64()), MILLISECONDS_PER_DAY)
    elif pa.types.is_timestamp(values.type):
        values = values.view(pa.int64())
    elif pa.types.is_decimal(values.type):
        values = values.view(pa.decimal128(values.type.precision, 0))
    return values.cast(pa.large_string())


def _format_doubles(values: pa.Array) -> pa.Array:
    numbers = values.fill_null(1.0).to_numpy()
    is_special = (numbers == 0) | ~np.isfinite(numbers)
    fractions, exponents = np.frexp(np.where(is_special, 1.0, numbers))
    significands = pa.array((fractions * 2**53).astype(np.int64), mask=np.asarray(values.is_null()))
    texts = join_bytes([pa.array(exponents - 1).cast(pa.string()), b"p", significands.cast(pa.string())])
    patterns, indexes = np.unique(numbers[is_special].view(np.int64), return_inverse=True)
    special_texts = pa.array(map(_format_double, patterns.view(np.float64)), pa.large_binary())
    return pc.replace_with_mask(texts, pa.array(is_special), special_texts.take(indexes))


def _format_double(number: float) -> str:
    if number == 0 or not math.isfinite(number):
        return f"{number:g}".replace("inf", "Infinity").replace("nan", "NaN")
    fraction, exponent = math.frexp(number)
    return f"{exponent - 1}p{int(fraction * 2**53)}"


def _format_json_text(text: str) -> str:
    try:
        value = parse_json(text)
        return _format_json_value(value) if format_json(value) == text else _UNMATCHED_TEXT
    except (ConversionError, KeyError, ValueError):
        return _UNMATCHED_TEXT


def _format_json_value(value: Any) -> str:
    value_type = type(value)
    if value_type in (dict, list):
        entries = value.items() if value_type is dict else (("", element) for element in value)
        texts = (f"{len(name.encode())}:{name}{_format_json_value(child)}" for name, child in entries)
        return f"{'{' if value_type is dict else '['}{''.join(texts)};"
    return f"{_JSON_SCALAR_FORMATS[value_type](value)};"


def _format_binary(value: bytes) -> str:
    """Compute `$toHashedIndexKey`: MD5 of a zero seed, the canonical type and the BSON value."""
    header = struct.pack("<iiiB", 0, _CANONICAL_BINARY_TYPE, len(value), getattr(value, "subtype", 0))
    digest = hashlib.md5(header + value, usedforsecurity=False).digest()
    return f"x{int.from_bytes(digest[:8], 'little', signed=True)}"


_JSON_SCALAR_FORMATS: dict[type, Any] = {
    str: lambda value: f"s{len(value.encode())}:{value}",
    int: "i{}".format,
    Int64: "i{:d}".format,
    float: lambda value: f"f{_format_double(value)}",
    type(None): lambda value: "n",
    bool: lambda value: f"b{str(value).lower()}",
    DatetimeMS: lambda value: f"t{int(value)}",
    ObjectId: "o{}".format,
    Decimal128: "d{}".format,
    bytes: _format_binary,
    Binary: _format_binary,
}
