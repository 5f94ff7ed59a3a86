"""The inverse of `scalars`: BSON values such that each value which decodes to a given one equals one of them.

Equality is the server's, under which numbers of all types compare by value. A collation only makes more
strings equal. So `$in` of the candidates finds every document that decodes to the value, and possibly others.
"""

import json
from collections.abc import Callable, Iterable, Iterator
from contextlib import suppress
from decimal import Decimal
from typing import Any

import bson
import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from bson import Decimal128, Regex
from bson.binary import UUID_SUBTYPE
from bson.errors import BSONError
from bson.raw_bson import RawBSONDocument

from crossfeed.columnar.arrays import Indexes, get_arrays
from crossfeed.sources.hash_inputs import evaluate_expression, get_lengths, join_bytes, pack_values
from crossfeed.sources.mongodb import raw_bson
from crossfeed.sources.mongodb.scalars import MILLISECONDS_PER_DAY, RAW_KEY_FIELD, ConversionError, parse_json
from crossfeed.sources.mongodb.strings import UUID_PATTERN, has_one_spelling

_SCHEMA = pa.schema({"index": pa.int64(), "type": pa.uint8(), "value": pa.large_binary()})
OBJECT_ID_PATTERN = "^[0-9a-f]{24}$"
_INTEGER_PATTERN = "^-?[0-9]{1,18}$"
_OTHER_NUMBER_PATTERN = r"(?i)^-?([0-9]{19,}|[0-9]+\.[0-9]+|[0-9]+(\.[0-9]+)?e[-+][0-9]+|s?nan|inf|infinity)$"
_RAW_KEY_PATTERN = rf'^\{{"\{RAW_KEY_FIELD}":"([0-9a-f]{{2}}){{8,}}"\}}$'
_RAW_KEY_TYPES = (raw_bson.STRING, raw_bson.DOCUMENT)
_LENIENT_OPTIONS = bson.DEFAULT_CODEC_OPTIONS.with_options(unicode_decode_error_handler="replace")
_JSON_KEY_PATTERN = r"^(\{|true$|false$|null$)"


def has_candidates(sql_type: str) -> bool:
    """A `BLOB` may have any of 256 subtypes, and the text of `JSON` does not determine the value."""
    return sql_type not in ("BLOB", "JSON")


def encode_candidates(
    values: pa.Array, sql_type: str, is_id: bool = False, includes_spellings: bool = False
) -> pa.Table:
    """Return the BSON `type` and `value` of each candidate, ordered by the `index` in the non-null `values`.

    `is_id` selects the conversion of the `_id` column, which also has texts for values that are no scalars.
    `includes_spellings` adds the string of each value whose type `has_one_spelling`.
    """
    parts = [_SCHEMA.empty_table(), *_encode_parts(values, sql_type)]
    if includes_spellings and has_one_spelling(sql_type):
        parts.append(_encode_strings(values.cast(pa.large_string())))
    if is_id:
        parts.append(_encode_scalars(*_select_matches(values, _JSON_KEY_PATTERN), _list_json_keys))
        indexes, raw_keys = _select_matches(values, _RAW_KEY_PATTERN)
        encoded = [bytes.fromhex(json.loads(text)[RAW_KEY_FIELD]) for text in raw_keys.to_pylist()]
        pairs = zip(indexes.tolist(), encoded, strict=True)
        parts.append(build_candidates(pair for pair in pairs if _is_one_value(pair[1])))
    return pa.concat_tables(parts).sort_by("index")


def build_candidates(encoded_values: Iterable[tuple[int, bytes]]) -> pa.Table:
    """Return the candidates for pairs of an index and a result of `RawValues.get_encoded`."""
    rows = [{"index": index, "type": data[4], "value": data[7:-1]} for index, data in encoded_values]
    return pa.Table.from_pylist(rows, _SCHEMA)


def build_in_condition(candidates: pa.Table, operator: str = "$in") -> RawBSONDocument:
    """Return `{operator: candidates}`."""
    types, values = get_arrays(candidates, ["type", "value"])
    names = pa.array(np.arange(len(values))).cast(pa.large_string())
    elements = join_bytes([pack_values(types.to_numpy()), names, b"\0", values])
    array = _encode_document(elements.buffers()[2][: get_lengths(elements).sum()].to_pybytes())
    return RawBSONDocument(_encode_document(bytes([raw_bson.ARRAY]) + operator.encode() + b"\0" + array))


def _is_one_value(encoded: bytes) -> bool:
    """Another table can have any text as a key, and its bytes must not corrupt the query."""
    try:
        return list(bson.decode(encoded, _LENIENT_OPTIONS)) == ["v"] and encoded[4] in _RAW_KEY_TYPES
    except BSONError:
        return False


def _encode_document(elements: bytes) -> bytes:
    return (len(elements) + 5).to_bytes(4, "little") + elements + b"\0"


def _encode_parts(values: pa.Array, sql_type: str) -> Iterator[pa.Table]:
    indexes = np.arange(len(values))
    if sql_type == "VARCHAR":
        yield from _encode_texts(values)
    elif sql_type == "UUID":
        yield _encode_uuids(values)
    elif sql_type == "BOOLEAN":
        yield _build_part(indexes, raw_bson.BOOLEAN, pack_values(values.cast(pa.uint8()).to_numpy()))
    elif sql_type == "DATE":
        days = values.view(pa.int32()).to_numpy().astype("<i8")
        yield _build_part(indexes, raw_bson.DATE, pack_values(days * MILLISECONDS_PER_DAY))
    elif pa.types.is_timestamp(values.type):
        yield _build_part(indexes, raw_bson.DATE, pack_values(values.view(pa.int64()).to_numpy() // 1000))
    elif pa.types.is_integer(values.type):
        fits = values.to_numpy() < 2**63
        yield _encode_integers(indexes[fits], values.filter(fits))
        yield _encode_scalars(indexes[~fits], values.filter(~fits), _list_numbers)
    else:
        yield _encode_scalars(indexes, values, _list_numbers)


def _encode_strings(texts: pa.Array) -> pa.Table:
    lengths = pack_values((get_lengths(texts) + 1).astype("<i4"))
    return _build_part(np.arange(len(texts)), raw_bson.STRING, join_bytes([lengths, texts, b"\0"]))


def _encode_texts(texts: pa.Array) -> Iterator[pa.Table]:
    yield _encode_strings(texts)
    indexes, digits = _select_matches(texts, OBJECT_ID_PATTERN)
    yield _build_part(indexes, raw_bson.OBJECT_ID, _decode_hex(digits))
    yield _encode_uuids(texts)
    yield _encode_integers(*_select_matches(texts, _INTEGER_PATTERN))
    yield _encode_scalars(*_select_matches(texts, _OTHER_NUMBER_PATTERN), _list_numbers)


def _encode_uuids(texts: pa.Array) -> pa.Table:
    indexes, uuids = _select_matches(texts, f"^{UUID_PATTERN}$")
    header = (16).to_bytes(4, "little") + bytes([UUID_SUBTYPE])
    octets = _decode_hex(pc.replace_substring(uuids, "-", ""))
    return _build_part(indexes, raw_bson.BINARY, join_bytes([header, octets]))


def _encode_integers(indexes: Indexes, values: pa.Array) -> pa.Table:
    return _build_part(indexes, raw_bson.INT64, pack_values(values.cast(pa.int64()).to_numpy()))


def _encode_scalars(indexes: Indexes, values: pa.Array, list_values: Callable[[Any], list[Any]]) -> pa.Table:
    encoded_values = []
    for index, value in zip(indexes.tolist(), values.to_pylist(), strict=True):
        for candidate in list_values(value):
            with suppress(BSONError, OverflowError, ValueError):  # No document has such a value.
                encoded_values.append((index, bson.encode({"v": candidate})))
    return build_candidates(encoded_values)


def _list_numbers(value: str | int | float | Decimal) -> list[Any]:
    """A double and the decimal with its shortest text decode alike, but the server tells them apart."""
    text = str(value)
    numbers: list[Any] = [float("nan" if "nan" in text.lower() else text)]
    with suppress(ArithmeticError):
        numbers.append(Decimal128(text))
    return numbers


def _list_json_keys(text: str) -> list[Any]:
    try:
        value = parse_json(text)
    except ConversionError:
        return []
    # `$in` would take these as a pattern or an operator. Neither can be an `_id`.
    is_operator = isinstance(value, dict) and any(name.startswith("$") for name in value)
    return [] if is_operator or isinstance(value, Regex) else [value]


def _select_matches(texts: pa.Array, pattern: str) -> tuple[Indexes, pa.Array]:
    indexes = np.flatnonzero(pc.match_substring_regex(texts, pattern))
    return indexes, texts.take(indexes)


def _decode_hex(digits: pa.Array) -> pa.Array:
    return evaluate_expression("unhex(value)", digits) if len(digits) else digits


def _build_part(indexes: Indexes, type_code: int, values: pa.Array) -> pa.Table:
    return pa.table([indexes, np.full(len(indexes), type_code, np.uint8), values], schema=_SCHEMA)
