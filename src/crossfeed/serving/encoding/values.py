"""Encodes result rows as wire messages, a column at a time.

There are two stages. `build_value_expression` gives the DuckDB expression that does the formatting that
needs DuckDB's types or the session's time zone. `encode_values` turns its Arrow output into wire values.
Only Arrow and NumPy kernels touch the rows of a large result.
"""

import math
import re
from collections.abc import Callable, Sequence
from fractions import Fraction
from functools import partial

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from crossfeed.columnar.arrays import get_offsets_and_data
from crossfeed.model.types import get_arrow_type, normalize_type
from crossfeed.serving.encoding.data_rows import frame_many_rows
from crossfeed.serving.encoding.word_texts import WordFormat, format_words
from crossfeed.serving.sql.values.expression import NATIVE_TYPES, Expression, get_duckdb_type
from crossfeed.serving.sql.values.text_format import format_json, format_text
from crossfeed.serving.sql.values.time_zones import get_text_pattern
from crossfeed.serving.store.words import encode_words
from crossfeed.serving.wire import pg_types
from crossfeed.serving.wire.pg_types import PgType
from crossfeed.serving.wire.protocol import CopyFormat

# PostgreSQL counts from 2000-01-01.
EPOCH_DAYS = 10_957
EPOCH_MICROSECONDS = EPOCH_DAYS * 86_400 * 10**6
_BYTES = pa.large_binary()

# Arrow's interval counts nanoseconds, which overflow silently at 292 years' worth of hours.
_INTERVAL_FIELDS = (
    "CASE WHEN {0} IS NOT NULL THEN struct_pack(months := year({0}) * 12 + month({0}), days := day({0}), "
    "microseconds := hour({0}) * 3600000000 + minute({0}) * 60000000 + microsecond({0})) END"
)
_JSON_TEXT = f"if(typeof({{0}}) IN ('VARCHAR', 'JSON'), {{0}}::VARCHAR, {format_json('{0}')})"
_TEXT_EXPRESSIONS = {
    pg_types.BOOL: "CASE WHEN {0} THEN 't' WHEN NOT {0} THEN 'f' END",
    pg_types.BYTEA: "'\\x' || lower(hex({0}))",
    pg_types.FLOAT4: format_text(Expression("{0}", pg_types.FLOAT4)),
    pg_types.FLOAT8: "{0}::DOUBLE",  # Binding the SQL for its text takes 10 ms.
    pg_types.INTERVAL: _INTERVAL_FIELDS,
    pg_types.JSON: _JSON_TEXT,
}
_BINARY_EXPRESSIONS = {
    pg_types.BOOL: "{0}::TINYINT",
    pg_types.NUMERIC: "{0}::VARCHAR",
    pg_types.INTERVAL: _INTERVAL_FIELDS,
    pg_types.UUID: "unhex(replace({0}::VARCHAR, '-', ''))",
    pg_types.JSON: _JSON_TEXT,
}
_FIXED_WIDTH_TYPES = {
    pg_types.BOOL: "i1",
    pg_types.INT2: "i2",
    pg_types.INT4: "i4",
    pg_types.INT8: "i8",
    pg_types.FLOAT4: "f4",
    pg_types.FLOAT8: "f8",
    pg_types.TIME: "i8",
    pg_types.DATE: "i4",
    pg_types.TIMESTAMP: "i8",
    pg_types.TIMESTAMPTZ: "i8",
}
_EPOCH_OFFSETS = {
    pg_types.DATE: EPOCH_DAYS,
    pg_types.TIMESTAMP: EPOCH_MICROSECONDS,
    pg_types.TIMESTAMPTZ: EPOCH_MICROSECONDS,
}
_WORD_FORMATS = {
    pg_types.DATE: WordFormat.DATE,
    pg_types.TIMESTAMP: WordFormat.TIMESTAMP,
    pg_types.TIMESTAMPTZ: WordFormat.UTC_TIMESTAMP,
}
_PLAIN_DOUBLE_RANGE = (1e-4, 1e10)  # Outside it, Arrow and PostgreSQL differ in their use of exponents.
# Below this, a loop is faster than the kernels' fixed cost.
_MIN_VECTORIZED_ROW_COUNT = 100
# The binary format of these is their text, as is that of an enum.
_TEXTUAL_TYPE_NAMES = {"bpchar", "citext", "json", "name", "text", "varchar"}
_SPECIAL_NUMERICS = {"NaN": b"\xc0\0\0\0", "Infinity": b"\xd0\0\0\x20", "-Infinity": b"\xf0\0\0\x20"}
_MAX_DIGIT_MATRIX_BYTES = 2**24

BinaryConverter = Callable[[pa.Array, PgType], pa.Array]
"""Converts text to the binary format of a type that this module does not know."""


def build_value_expression(operand: str, pg_type: PgType, is_binary: bool, text_zone: str | None) -> str:
    """Return the DuckDB expression whose result `encode_values` expects for the column `operand`.

    With `text_zone`, a `timestamptz` is formatted by PostgreSQL's rules for that zone.
    """
    if pg_type.element:
        element = build_value_expression("x", pg_type.element, is_binary, text_zone)
        return f"list_transform({operand}, lambda x: {element})"
    if text_zone and pg_type is pg_types.TIMESTAMPTZ and not is_binary:
        return get_text_pattern(text_zone).format(operand)
    if is_binary:
        return _BINARY_EXPRESSIONS.get(pg_type, f"{{0}}::{get_duckdb_type(pg_type)}").format(operand)
    return _TEXT_EXPRESSIONS.get(pg_type, "{0}::VARCHAR").format(operand)


def format_values(values: pa.Array, pg_type: PgType, is_binary: bool, time_zone: str) -> pa.Array | None:
    """Return what `build_value_expression` gives for `values`, or None if only DuckDB can compute it."""
    if pa.types.is_large_string(values.type) or pa.types.is_string(values.type):
        return values if get_duckdb_type(pg_type) == "VARCHAR" else None
    if pg_type is pg_types.NUMERIC:
        return format_decimals(values)
    if pg_type not in _FIXED_WIDTH_TYPES or values.type != get_arrow_type(
        normalize_type(pg_type.duckdb_type)
    ):
        return None
    if pg_type is pg_types.BOOL:
        return values.cast(pa.int8()) if is_binary else pc.if_else(values, "t", "f")
    if is_binary or pg_type is pg_types.FLOAT8:
        return values
    word_format = WordFormat.NUMBER if pa.types.is_integer(values.type) else _WORD_FORMATS.get(pg_type)
    if word_format is None or (pg_type is pg_types.TIMESTAMPTZ and time_zone != "UTC"):
        return None
    return None if (words := encode_words(values)) is None else format_words(words, word_format)


def format_decimals(values: pa.Array) -> pa.Array | None:
    """Return None for another type, and for large values with a scale at which Arrow writes exponents."""
    if not pa.types.is_decimal(values.type):
        return None
    if pa.types.is_decimal128(values.type) and (words := encode_words(values)) is not None:
        return format_words(words, WordFormat.NUMBER, values.type.scale)
    return values.cast(pa.large_string()) if values.type.scale <= 6 else None


def encode_values(
    values: pa.Array, pg_type: PgType, is_binary: bool, convert_to_binary: BinaryConverter
) -> pa.Array:
    """Return each value's wire form, without its length. NULL stays NULL."""
    if pg_type.element:
        elements = encode_values(values.values, pg_type.element, is_binary, convert_to_binary)
        encoded = (_encode_binary_arrays if is_binary else _encode_text_arrays)(values, elements, pg_type)
    elif is_binary and not _has_binary_encoder(pg_type):
        encoded = convert_to_binary(values, pg_type)
    else:
        encoded = (_encode_binary if is_binary else _encode_text)(values, pg_type).cast(_BYTES)
    if encoded.null_count != values.null_count:
        return pc.if_else(values.is_valid(), encoded, None)
    return encoded


def encode_data_rows(columns: Sequence[pa.Array], message_type: bytes = b"D") -> pa.Array:
    """Return a DataRow message per row. A binary COPY row has the same body, in message type `d`."""
    if len(columns[0]) < _MIN_VECTORIZED_ROW_COUNT:
        return frame_data_rows([column.to_pylist() for column in columns], message_type)
    return frame_many_rows(columns, message_type)


def frame_data_rows(columns: Sequence[Sequence[bytes | None]], message_type: bytes = b"D") -> pa.Array:
    """Like `encode_data_rows`, for a few rows."""
    fields = [
        [b"\xff" * 4 if value is None else len(value).to_bytes(4) + value for value in column]
        for column in columns
    ]
    bodies = [len(columns).to_bytes(2) + b"".join(row) for row in zip(*fields, strict=True)]
    return pa.array([message_type + (len(body) + 4).to_bytes(4) + body for body in bodies], _BYTES)


def encode_copy_rows(columns: Sequence[pa.Array], copy_format: CopyFormat) -> pa.Array:
    """Return a CopyData message per row."""
    if copy_format.name == "binary":
        return encode_data_rows(columns, b"d")
    escape = (
        partial(_escape_csv, is_only_column=len(columns) == 1)
        if copy_format.name == "csv"
        else _escape_copy_text
    )
    fields = [escape(column, copy_format).fill_null(copy_format.null.encode()) for column in columns]
    lines = pc.binary_join_element_wise(*fields, pa.scalar(copy_format.delimiter.encode(), _BYTES))
    return _frame_messages(b"d", _concatenate(lines, b"\n"))


def get_contiguous_bytes(values: pa.Array) -> memoryview:
    """Return the concatenation of the large binary `values`, without a copy."""
    _, offset_buffer, data_buffer = values.buffers()
    offsets = np.frombuffer(offset_buffer, np.int64)
    return memoryview(data_buffer)[offsets[values.offset] : offsets[values.offset + len(values)]]


def format_double(number: float) -> str:
    """Return the shortest digits that are nearer to `number` than to any other double, as PostgreSQL does."""
    if not math.isfinite(number):
        return "NaN" if math.isnan(number) else "Infinity" if number > 0 else "-Infinity"
    if abs(number) < 1e15:
        return repr(number).removesuffix(".0")
    exact = Fraction(abs(number))
    low, high = (exact + Fraction(math.nextafter(abs(number), 0))) / 2, exact + Fraction(math.ulp(number)) / 2
    # At a power of two, the shortest digits need not be the nearest ones of their length.
    texts = [repr(number)] * (abs(number) >= 1e16) + [f"{number:.{count}e}" for count in range(14, 18)]
    return re.sub(r"\.?0*e", "e", next(text for text in texts if low < abs(Fraction(text)) < high))


def _format_doubles(values: pa.Array) -> pa.Array:
    magnitudes, texts = np.abs(values.fill_null(0).to_numpy()), values.cast(pa.string())
    lowest, highest = _PLAIN_DOUBLE_RANGE
    is_unusual = ~((magnitudes >= lowest) & (magnitudes < highest) | (magnitudes == 0))
    if not is_unusual.any():
        return texts
    replacements = pa.array(map(format_double, values.filter(is_unusual).to_pylist()), pa.string())
    return pc.replace_with_mask(texts, pa.array(is_unusual), replacements)


def _encode_text(values: pa.Array, pg_type: PgType) -> pa.Array:
    if pg_type is pg_types.FLOAT8:
        return _format_doubles(values)
    if pg_type is pg_types.INTERVAL:
        return _format_intervals(values)
    if pg_type is pg_types.NUMERIC:
        # DuckDB omits the leading zero when the precision equals the scale.
        return _replace_where_present(values, r"^(-?)\.", r"\10.", _has_leading_point)
    if pg_type in _EPOCH_OFFSETS:
        return _replace_where_present(values, r" \(BC\)(.*)", r"\1 BC", _has_era)
    return values


def _has_leading_point(values: pa.Array) -> bool:
    offsets, data = get_offsets_and_data(values.cast(_BYTES))
    starts = offsets[:-1] + (data.take(offsets[:-1], mode="clip") == ord("-"))
    return bool((data.take(starts, mode="clip") == ord(".")).any())


def _has_era(values: pa.Array) -> bool:
    return b"(" in bytes(get_contiguous_bytes(values.cast(_BYTES)))


def _replace_where_present(
    values: pa.Array, pattern: str, replacement: str, may_match: Callable[[pa.Array], bool]
) -> pa.Array:
    """Replace `pattern`. `may_match` is many times cheaper than that, and matches are rare."""
    if len(values) < _MIN_VECTORIZED_ROW_COUNT:  # Arrow compiles the pattern in each call.
        has_match = any(map(re.compile(pattern).search, filter(None, values.to_pylist())))
    else:
        has_match = values.null_count < len(values) and may_match(values)
    return pc.replace_substring_regex(values, pattern, replacement) if has_match else values


def _format_intervals(values: pa.Array) -> pa.Array:
    """Format in PostgreSQL's default style, such as `-1 years -2 mons +3 days -00:00:01.5`."""
    total_months, days, microseconds = _get_interval_fields(values)
    months = np.fmod(total_months, 12)
    follows_negative = np.zeros(len(values), bool)
    parts = []
    for count, unit in ((total_months - months) // 12, " year"), (months, " mon"), (days, " day"):
        sign = pc.if_else(follows_negative & (count > 0), "+", "")
        part = _concatenate(sign, _format_integers(count), unit.encode(), pc.if_else(count == 1, " ", "s "))
        parts.append(pc.if_else(count != 0, part, None))
        follows_negative = np.where(count != 0, count < 0, follows_negative)
    seconds, fraction = np.divmod(np.abs(microseconds), 10**6)
    time = _concatenate(
        pc.if_else(microseconds < 0, "-", pc.if_else(follows_negative, "+", "")),
        _format_integers(seconds // 3600, 2),
        b":",
        _format_integers(seconds // 60 % 60, 2),
        b":",
        _format_integers(seconds % 60, 2),
        pc.if_else(fraction != 0, ".", ""),
        pc.ascii_rtrim(_format_integers(fraction, 6), "0"),
    )
    has_time = (microseconds != 0) | ((total_months == 0) & (days == 0))
    text = _concatenate(*parts, pc.if_else(has_time, time, None))
    return pc.ascii_rtrim(text.cast(pa.large_string()), " ")


def _get_interval_fields(values: pa.Array) -> list[np.ndarray]:
    return [field.fill_null(0).to_numpy() for field in values.flatten()]


def _format_integers(values: np.ndarray, width: int = 1) -> pa.Array:
    return pc.ascii_lpad(pa.array(values).cast(pa.string()), width, "0")


def _has_binary_encoder(pg_type: PgType) -> bool:
    is_textual = pg_type.name in _TEXTUAL_TYPE_NAMES or pg_type.category == "E"
    return is_textual or pg_type.name in NATIVE_TYPES or pg_type is pg_types.NUMERIC


def _encode_binary(values: pa.Array, pg_type: PgType) -> pa.Array:
    if pg_type is pg_types.NUMERIC:
        return _encode_binary_numerics(values)
    if pg_type is pg_types.INTERVAL:
        months, days, microseconds = _get_interval_fields(values)
        return _concatenate(_pack(microseconds, "i8"), _pack(days, "i4"), _pack(months, "i4"))
    if pg_type not in _FIXED_WIDTH_TYPES:
        return values
    dtype = _FIXED_WIDTH_TYPES[pg_type]
    numbers = _view_values(values, np.dtype(dtype))
    if pg_type in _EPOCH_OFFSETS:
        # DuckDB's infinities are +-maximum, and PostgreSQL's are the maximum and the minimum.
        limits = np.iinfo(numbers.dtype)
        finite = numbers - _EPOCH_OFFSETS[pg_type]
        numbers = np.where(
            numbers == limits.max, numbers, np.where(numbers == -limits.max, limits.min, finite)
        )
    return _pack(numbers, dtype)


def _encode_binary_numerics(texts: pa.Array) -> pa.Array:
    texts = texts.fill_null("0").cast(pa.large_string())
    if not len(texts):
        return texts
    if len(texts) * pc.max(pc.binary_length(texts)).as_py() > _MAX_DIGIT_MATRIX_BYTES:
        halves = texts[: len(texts) // 2], texts[len(texts) // 2 :]
        return pa.concat_arrays(list(map(_encode_binary_numerics, halves)))
    special_indexes = pc.index_in(texts, pa.array(list(_SPECIAL_NUMERICS), texts.type))
    if special_indexes.null_count == len(texts):
        return _encode_finite_numerics(texts)
    specials = pa.array([bytes(4) + value for value in _SPECIAL_NUMERICS.values()], _BYTES)
    finite = _encode_finite_numerics(pc.if_else(special_indexes.is_null(), texts, "0"))
    return pc.coalesce(specials.take(special_indexes), finite)


def _encode_finite_numerics(texts: pa.Array) -> pa.Array:
    """Convert decimal text to base-10000 digits that have no leading or trailing zero."""
    magnitudes = pc.ascii_ltrim(texts, "-")
    lengths = pc.binary_length(magnitudes).to_numpy()
    point_indexes = pc.find_substring(magnitudes, ".").to_numpy()
    scales = np.where(point_indexes < 0, 0, lengths - point_indexes - 1)
    fraction_digit_count = -(-int(scales.max()) // 4)
    zeros = pc.binary_repeat(pa.scalar("0"), pa.array(fraction_digit_count * 4 - scales))
    unscaled = _concatenate(pc.replace_substring(magnitudes, ".", ""), zeros)
    digit_count = -(-int((lengths - scales).max()) // 4) + fraction_digit_count
    padded = pc.ascii_lpad(unscaled.cast(pa.large_string()), digit_count * 4, "0")
    characters = np.frombuffer(get_contiguous_bytes(padded), np.uint8).reshape(-1, digit_count, 4)
    digits = (characters - ord("0")) @ np.array([1000, 100, 10, 1], np.int16)

    is_nonzero = digits != 0
    first_index = is_nonzero.argmax(axis=1)
    is_significant = np.logical_or.accumulate(is_nonzero, axis=1)
    is_significant &= np.logical_or.accumulate(is_nonzero[:, ::-1], axis=1)[:, ::-1]
    counts = is_significant.sum(axis=1)
    weights = np.where(counts > 0, digit_count - fraction_digit_count - 1 - first_index, 0)
    signs = pc.starts_with(texts, "-").to_numpy(zero_copy_only=False) * 0x4000
    words = np.column_stack([counts, weights, signs, scales, digits]).astype(">i2")
    is_kept = np.column_stack([np.ones((len(texts), 4), bool), is_significant])
    return _build_binary(np.concatenate([[0], np.cumsum(counts + 4) * 2]), words[is_kept])


def _encode_text_arrays(lists: pa.Array, elements: pa.Array, pg_type: PgType) -> pa.Array:
    needs_quotes = pc.match_substring_regex(elements, r'(?i)^$|^null$|[{},"\\\s\v]')
    quoted = _concatenate(b'"', pc.replace_substring_regex(elements, r'["\\]', r"\\\0"), b'"')
    items = pc.if_else(needs_quotes, quoted, elements).fill_null(b"NULL")
    return _concatenate(b"{", _join_lists(lists, items, b","), b"}")


def _encode_binary_arrays(lists: pa.Array, elements: pa.Array, pg_type: PgType) -> pa.Array:
    assert pg_type.element
    lengths = np.diff(lists.offsets.to_numpy())
    null_counts = np.concatenate([[0], np.cumsum(elements.is_null().to_numpy(zero_copy_only=False))])
    has_null = np.diff(null_counts[lists.offsets.to_numpy()]) > 0
    dimension = pc.if_else(lengths > 0, _concatenate(_pack(lengths, "i4"), (1).to_bytes(4)), None)
    items = _join_lists(lists, _concatenate(_pack_lengths(elements), elements), b"")
    element_oid = pg_type.element.oid.to_bytes(4)
    return _concatenate(_pack(lengths > 0, "i4"), _pack(has_null, "i4"), element_oid, dimension, items)


def _join_lists(lists: pa.Array, items: pa.Array, separator: bytes) -> pa.Array:
    """Join `items`, which replace the elements of `lists`. A NULL list is treated as empty."""
    offsets = pa.array(lists.offsets.to_numpy().astype(np.int64))
    return pc.binary_join(pa.LargeListArray.from_arrays(offsets, items), pa.scalar(separator, _BYTES))


def _escape_csv(values: pa.Array, copy_format: CopyFormat, is_only_column: bool) -> pa.Array:
    # Unquoted, these would read back as NULL and as the end-of-data marker.
    reserved = [copy_format.null, "\\."] if is_only_column else [copy_format.null]
    needs_quotes = pc.or_(
        pc.match_substring_regex(values, rf'["\r\n\x{ord(copy_format.delimiter):02x}]'),
        pc.is_in(values, pa.array(reserved, _BYTES)),
    )
    if not pc.any(needs_quotes).as_py():
        return values
    return pc.if_else(needs_quotes, _concatenate(b'"', pc.replace_substring(values, '"', '""'), b'"'), values)


def _escape_copy_text(values: pa.Array, copy_format: CopyFormat) -> pa.Array:
    escapes = {"\\": "\\", copy_format.delimiter: copy_format.delimiter}
    escapes |= {"\b": "b", "\f": "f", "\n": "n", "\r": "r", "\t": "t", "\v": "v"}
    characters = np.frombuffer(get_contiguous_bytes(values), np.uint8)
    counts = np.bincount(characters, minlength=128)
    for character, escape in escapes.items():
        if counts[ord(character)]:
            values = pc.replace_substring(values, character, "\\" + escape)
    return values


def _frame_messages(message_type: bytes, bodies: pa.Array) -> pa.Array:
    return _concatenate(message_type, _pack(pc.binary_length(bodies).to_numpy() + 4, "i4"), bodies)


def _pack_lengths(values: pa.Array) -> pa.Array:
    return _pack(pc.binary_length(values).fill_null(-1).to_numpy(), "i4")


def _pack(numbers: np.ndarray, dtype: str) -> pa.Array:
    """Return each number as big-endian bytes."""
    packed = numbers.astype(">" + dtype)
    return _build_binary(np.arange(len(packed) + 1) * packed.itemsize, packed)


def _build_binary(offsets: np.ndarray, data: np.ndarray) -> pa.Array:
    buffers = [None, pa.py_buffer(offsets.astype(np.int64, copy=False)), pa.py_buffer(data)]
    return pa.Array.from_buffers(_BYTES, len(offsets) - 1, buffers)


def _view_values(values: pa.Array, dtype: np.dtype) -> np.ndarray:
    """Return the data of the fixed-width `values`. Its entries for NULLs are arbitrary."""
    return np.frombuffer(values.buffers()[1] or b"", dtype, len(values), values.offset * dtype.itemsize)


def _concatenate(*parts: pa.Array | bytes) -> pa.Array:
    """Concatenate element-wise. A NULL part counts as empty."""
    arguments = [pa.scalar(part, _BYTES) if isinstance(part, bytes) else part.cast(_BYTES) for part in parts]
    return pc.binary_join_element_wise(*arguments, pa.scalar(b"", _BYTES), null_handling="replace")
