"""Encodes a few rows from the kernel's words, a cell at a time.

Arrow needs about 100 µs a column to decode and format values, however few they are.
"""

import struct
from collections.abc import Callable, Sequence
from datetime import date, datetime, timedelta
from functools import lru_cache, partial
from typing import Any

import pyarrow as pa

from crossfeed.serving.encoding.values import EPOCH_DAYS, EPOCH_MICROSECONDS, format_double, frame_data_rows
from crossfeed.serving.scan.operands import get_exact_limits
from crossfeed.serving.sql.values.expression import get_duckdb_type
from crossfeed.serving.sql.values.literals import format_moment
from crossfeed.serving.store.words import MAX_WORD
from crossfeed.serving.wire import pg_types
from crossfeed.serving.wire.pg_types import PgType

CellEncoder = Callable[[Any], bytes]
"""Takes a word or a string. Raises ValueError or OverflowError for a value whose format it does not know."""

_EPOCH = datetime(1970, 1, 1)
_EPOCH_ORDINAL = _EPOCH.toordinal()


@lru_cache(1024)
def find_cell_encoder(sql_type: str, pg_type: PgType, is_binary: bool, time_zone: str) -> CellEncoder | None:
    """Return the encoder for a stored column of `sql_type` that a client reads as `pg_type`."""
    if sql_type == "VARCHAR":
        is_text = pg_type in (pg_types.TEXT, pg_types.VARCHAR)
        return str.encode if is_text or (get_duckdb_type(pg_type) == "VARCHAR" and not is_binary) else None
    if pg_type is pg_types.NUMERIC and (limits := get_exact_limits(sql_type)):
        return None if is_binary else partial(_format_decimal, scale=limits[0])
    if pg_type is pg_types.TIMESTAMPTZ and not is_binary and time_zone != "UTC":
        return None
    return (_BINARY_ENCODERS if is_binary else _TEXT_ENCODERS).get(pg_type)


def encode_cells(columns: Sequence[Sequence[Any]], encoders: Sequence[CellEncoder]) -> pa.Array | None:
    """Return a DataRow message for each row, or None if a value is unusual."""
    try:
        return frame_data_rows(
            [
                [None if cell is None else encode_cell(cell) for cell in cells]
                for cells, encode_cell in zip(columns, encoders, strict=True)
            ]
        )
    except (ValueError, OverflowError):
        return None


def _format_decimal(word: int, scale: int) -> bytes:
    if not scale:
        return b"%d" % word
    whole, fraction = divmod(abs(word), 10**scale)
    return b"%s%d.%0*d" % (b"-" if word < 0 else b"", whole, scale, fraction)


def _pack_double(word: int) -> bytes:
    return (word ^ MAX_WORD if word < 0 else word).to_bytes(8, signed=True)


def _format_double(word: int) -> bytes:
    return format_double(*struct.unpack(">d", _pack_double(word))).encode()


def _format_timestamp(word: int) -> bytes:
    return format_moment(_EPOCH + timedelta(microseconds=word)).encode()


def _pack_moment(word: int, epoch: int, byte_count: int) -> bytes:
    if abs(word) >= 2 ** (8 * byte_count - 1) - 1:
        raise ValueError("PostgreSQL has other words for the infinities")
    return (word - epoch).to_bytes(byte_count, signed=True)


_INTEGER_TYPES = (pg_types.INT2, pg_types.INT4, pg_types.INT8)
_TEXT_ENCODERS: dict[PgType, CellEncoder] = {
    **dict.fromkeys(_INTEGER_TYPES, b"%d".__mod__),
    pg_types.BOOL: lambda word: b"t" if word else b"f",
    pg_types.FLOAT8: _format_double,
    pg_types.DATE: lambda word: date.fromordinal(_EPOCH_ORDINAL + word).isoformat().encode(),
    pg_types.TIMESTAMP: _format_timestamp,
    pg_types.TIMESTAMPTZ: lambda word: _format_timestamp(word) + b"+00",
}
_BINARY_ENCODERS: dict[PgType, CellEncoder] = {
    **{
        item: partial(int.to_bytes, length=item.length, signed=True)
        for item in (*_INTEGER_TYPES, pg_types.BOOL)
    },
    pg_types.FLOAT8: _pack_double,
    pg_types.DATE: partial(_pack_moment, epoch=EPOCH_DAYS, byte_count=4),
    **dict.fromkeys(
        (pg_types.TIMESTAMP, pg_types.TIMESTAMPTZ),
        partial(_pack_moment, epoch=EPOCH_MICROSECONDS, byte_count=8),
    ),
}
