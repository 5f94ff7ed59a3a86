"""The conversion of raw BSON values to Arrow columns.

Vectorized readers take the common pairs of BSON type and column type. Every value that they leave goes
through `scalars`, which defines the result; a reader only ever takes a value on which both agree.
"""

from collections.abc import Iterator, Sequence

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from bson.binary import OLD_BINARY_SUBTYPE, UUID_SUBTYPE
from bson.errors import InvalidBSON
from numpy.typing import NDArray

from crossfeed.model.cell_errors import CellError
from crossfeed.model.types import get_arrow_type
from crossfeed.sources.mongodb import raw_bson
from crossfeed.sources.mongodb.raw_bson import RawValues
from crossfeed.sources.mongodb.scalars import (
    MAX_DATE_MILLISECONDS,
    MILLISECONDS_PER_DAY,
    ConversionError,
    KeyType,
    convert_encoded_key,
    convert_scalar,
)

Part = tuple[NDArray[np.intp], pa.Array]
"""Row indexes, ascending, and their converted values."""

_HEX_DIGIT_PAIRS = np.frombuffer(bytes(range(256)).hex().encode(), np.uint16)
_POWERS_OF_TEN = 10 ** np.arange(19, dtype=np.int64)
_DECIMAL128_EXPONENT_BIAS = 6176


def convert_column(values: RawValues, sql_type: str) -> tuple[pa.Array, dict[int, CellError]]:
    """Return `values` as a column of `sql_type`, and by index the errors of those that are NULL instead."""
    parts = list(_read_common_values(values, sql_type))
    is_null = (values.types == raw_bson.MISSING) | (values.types == raw_bson.NULL)
    is_null |= (values.types == raw_bson.UNDEFINED) | (values.types == raw_bson.INSIDE_ARRAY)
    causes = dict.fromkeys(values.find_type(raw_bson.INSIDE_ARRAY).tolist(), CellError.ARRAY)
    remaining = _find_remaining(parts, ~is_null)
    scalars = []
    for index in remaining.tolist():
        try:
            scalars.append(convert_scalar(values.get_python(index), sql_type))
        except (ConversionError, InvalidBSON) as error:
            scalars.append(None)
            causes[index] = error.cause if isinstance(error, ConversionError) else CellError.INVALID_UTF8
    parts.append((remaining, pa.array(scalars, get_arrow_type(sql_type))))
    return _merge_parts(parts, len(values)), causes


def convert_keys(values: RawValues) -> tuple[pa.Array, pa.Array]:
    """Return the text and the `KeyType` of each `_id` in `values`."""
    key_types = np.empty(len(values), np.uint8)
    parts = []
    for key_type, part in _read_texts(values):
        key_types[part[0]] = key_type
        parts.append(part)
    remaining = _find_remaining(parts, np.ones(len(values), np.bool_))
    keys = [convert_encoded_key(values.get_encoded(index)) for index in remaining.tolist()]
    key_types[remaining] = [key_type for _, key_type in keys]
    parts.append((remaining, pa.array([text for text, _ in keys], pa.large_string())))
    return _merge_parts(parts, len(values)), pa.array(key_types)


def convert_shard_keys(fields: Sequence[RawValues], row_count: int) -> pa.Array:
    """Return the `KeyType` digit and the escaped text of each of `fields`, each followed by a comma."""
    parts = [pa.repeat(pa.scalar("", pa.large_string()), row_count)]
    for values in fields:
        # MongoDB routes a document without the field as if it were null.
        types = np.where(values.types == raw_bson.MISSING, raw_bson.NULL, values.types)
        texts, key_types = convert_keys(RawValues(values.data, types, values.offsets))
        escaped = pc.replace_substring(pc.replace_substring(texts, "%", "%25"), ",", "%2C")
        parts += [key_types.cast(pa.large_string()), escaped, pa.scalar(",", pa.large_string())]
    return pc.binary_join_element_wise(*parts, pa.scalar("", pa.large_string()))


def split_shard_keys(shard_keys: pa.Array, field_count: int) -> Iterator[tuple[pa.Array, pa.Array]]:
    """Yield the texts and `KeyType`s of the first `field_count` fields. Absent fields have empty texts."""
    padding = pa.scalar(f"{KeyType.STRING:d}," * field_count, pa.large_string())
    fields = pc.split_pattern(
        pc.binary_join_element_wise(shard_keys, padding, pa.scalar("", padding.type)), ","
    )
    for index in range(field_count):
        field = pc.list_element(fields, index)
        escaped = pc.utf8_slice_codeunits(field, 1)
        texts = pc.replace_substring(pc.replace_substring(escaped, "%2C", ","), "%25", "%")
        yield texts, pc.utf8_slice_codeunits(field, 0, 1).cast(pa.uint8())


def _find_remaining(parts: list[Part], mask: NDArray[np.bool_]) -> NDArray[np.intp]:
    for indexes, _ in parts:
        mask[indexes] = False
    return np.flatnonzero(mask)


def _merge_parts(parts: list[Part], row_count: int) -> pa.Array:
    for indexes, array in parts:
        if len(indexes) == row_count:
            return array
    rows = np.concatenate([indexes for indexes, _ in parts])
    order = np.full(row_count, -1, np.int64)
    order[rows] = np.arange(len(rows))
    return pa.concat_arrays([array for _, array in parts]).take(pa.array(order, mask=order < 0))


def _read_common_values(values: RawValues, sql_type: str) -> Iterator[Part]:
    arrow_type = get_arrow_type(sql_type)
    if sql_type == "VARCHAR":
        yield from (part for _, part in _read_texts(values))
    elif sql_type == "UUID":
        yield _read_uuids(values)
    elif sql_type == "BLOB":
        indexes = values.find_type(raw_bson.BINARY)
        indexes = indexes[values.take(indexes).read_fixed("u1", 4) != OLD_BINARY_SUBTYPE]
        binaries = values.take(indexes)
        yield indexes, binaries.read_variable(5, binaries.read_fixed("<i4"))
    elif sql_type == "BOOLEAN":
        indexes, flags = _read_type(values, raw_bson.BOOLEAN, "u1")
        yield indexes, pa.array(flags != 0)
    elif sql_type == "DOUBLE":
        indexes, doubles = _read_type(values, raw_bson.DOUBLE, "<f8")
        yield indexes, pa.array(doubles)
        indexes, integers = _read_integers(values)
        fits = _is_within(integers, 2**53)
        yield indexes[fits], pa.array(integers[fits].astype(np.float64))
    elif pa.types.is_temporal(arrow_type):
        indexes, milliseconds = _read_type(values, raw_bson.DATE, "<i8")
        fits = _is_within(milliseconds, MAX_DATE_MILLISECONDS)
        if sql_type == "DATE":
            fits &= milliseconds % MILLISECONDS_PER_DAY == 0
            ticks = (milliseconds[fits] // MILLISECONDS_PER_DAY).astype(np.int32)
        else:
            ticks = milliseconds[fits] * 1000
        yield indexes[fits], pa.array(ticks, arrow_type)
    elif pa.types.is_integer(arrow_type):
        limits = np.iinfo(arrow_type.to_pandas_dtype())
        for indexes, integers in (_read_integers(values), _read_scaled_doubles(values, 0)):
            fits = (integers >= limits.min) & (integers <= limits.max)
            yield indexes[fits], pa.array(integers[fits].astype(limits.dtype))
    elif pa.types.is_decimal(arrow_type) and arrow_type.scale < len(_POWERS_OF_TEN):
        yield _build_decimals(*_read_integers(values), 0, arrow_type)
        yield _build_decimals(*_read_scaled_doubles(values, arrow_type.scale), -arrow_type.scale, arrow_type)
        yield _build_decimals(*_read_small_decimals(values), arrow_type)


def _read_type(values: RawValues, type_code: int, dtype: str) -> tuple[NDArray[np.intp], NDArray]:
    indexes = values.find_type(type_code)
    return indexes, values.take(indexes).read_fixed(dtype)


def _is_within(numbers: NDArray, limit: int | NDArray[np.int64]) -> NDArray[np.bool_]:
    return (numbers >= -limit) & (numbers <= limit)


def _read_integers(values: RawValues) -> tuple[NDArray[np.intp], NDArray[np.int64]]:
    indexes = np.flatnonzero((values.types == raw_bson.INT32) | (values.types == raw_bson.INT64))
    selected = values.take(indexes)
    integers = selected.read_fixed("<i4").astype(np.int64)
    wide_indexes, wide_integers = _read_type(selected, raw_bson.INT64, "<i8")
    integers[wide_indexes] = wide_integers
    return indexes, integers


def _read_scaled_doubles(values: RawValues, scale: int) -> tuple[NDArray[np.intp], NDArray[np.int64]]:
    """Read the doubles that are `integer / 10**scale`. Up to 15 digits, that is their shortest text."""
    indexes, doubles = _read_type(values, raw_bson.DOUBLE, "<f8")
    with np.errstate(over="ignore", invalid="ignore"):
        scaled = np.rint(doubles * 10.0**scale)
        fits = _is_within(scaled, 10**15) & (scaled / 10.0**scale == doubles)
    return indexes[fits], scaled[fits].astype(np.int64)


def _read_small_decimals(values: RawValues) -> tuple[NDArray[np.intp], NDArray[np.int64], NDArray[np.int64]]:
    """Read the finite decimal128 values whose coefficient fits in 63 bits, as coefficient and exponent."""
    indexes, low = _read_type(values, raw_bson.DECIMAL128, "<i8")
    high = values.take(indexes).read_fixed("<i8", 8)
    fits = (low >= 0) & (high & (2**49 - 1) == 0) & (high >> 61 & 3 != 3)
    exponents = (high >> 49 & 0x3FFF) - _DECIMAL128_EXPONENT_BIAS
    return indexes[fits], np.where(high < 0, -low, low)[fits], exponents[fits]


def _build_decimals(
    indexes: NDArray[np.intp],
    coefficients: NDArray[np.int64],
    exponents: int | NDArray[np.int64],
    arrow_type: pa.Decimal128Type,
) -> Part:
    digit_count = min(arrow_type.precision, len(_POWERS_OF_TEN) - 1)
    shifts = np.broadcast_to(exponents + arrow_type.scale, len(indexes))
    multipliers = _POWERS_OF_TEN[np.clip(shifts, 0, digit_count)]
    fits = (shifts >= 0) & (shifts <= digit_count)
    fits &= _is_within(coefficients, _POWERS_OF_TEN[digit_count] // multipliers - 1)
    unscaled = coefficients[fits] * multipliers[fits]
    words = np.stack([unscaled, unscaled >> 63], axis=1)
    return indexes[fits], pa.Array.from_buffers(arrow_type, len(words), [None, pa.py_buffer(words)])


def _read_texts(values: RawValues) -> Iterator[tuple[KeyType, Part]]:
    if len(indexes := values.find_type(raw_bson.STRING)):
        strings = values.take(indexes)
        try:
            texts = strings.read_variable(4, strings.read_fixed("<i4") - 1).cast(pa.large_string())
        except pa.ArrowInvalid:
            pass  # The scalar path identifies the value that is not UTF-8.
        else:
            yield KeyType.STRING, (indexes, texts)
    if len(indexes := values.find_type(raw_bson.OBJECT_ID)):
        yield KeyType.OBJECT_ID, (indexes, _build_strings(_read_hex(values.take(indexes), 0, 12)))
    if len(values.find_type(raw_bson.BINARY)):
        yield KeyType.UUID, _read_uuids(values)
    indexes, integers = _read_integers(values)
    yield KeyType.NUMBER, (indexes, pa.array(integers).cast(pa.large_string()))


def _read_uuids(values: RawValues) -> Part:
    indexes, lengths = _read_type(values, raw_bson.BINARY, "<i4")
    indexes = indexes[(lengths == 16) & (values.take(indexes).read_fixed("u1", 4) == UUID_SUBTYPE)]
    digits = _read_hex(values.take(indexes), 5, 16)
    return indexes, _build_strings(np.insert(digits, [8, 12, 16, 20], ord("-"), axis=1))


def _read_hex(values: RawValues, byte_offset: int, byte_count: int) -> NDArray[np.uint8]:
    octets = values.read_fixed(f"V{byte_count}", byte_offset).view(np.uint8)
    return _HEX_DIGIT_PAIRS[octets].view(np.uint8).reshape(-1, 2 * byte_count)


def _build_strings(characters: NDArray[np.uint8]) -> pa.Array:
    row_count, width = characters.shape
    offsets = np.arange(row_count + 1, dtype=np.int64) * width
    buffers = [None, pa.py_buffer(offsets), pa.py_buffer(characters.ravel())]
    return pa.Array.from_buffers(pa.large_string(), row_count, buffers)
