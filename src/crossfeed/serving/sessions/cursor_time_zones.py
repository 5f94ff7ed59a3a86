"""Converts a cursor's encoded rows after SET TimeZone. PostgreSQL formats each row when it is fetched."""

import re
from collections.abc import Sequence

import pyarrow as pa

from crossfeed.serving.encoding.values import encode_data_rows
from crossfeed.serving.errors import SqlError, SqlState
from crossfeed.serving.sql.postgres.front_end import FrontEnd
from crossfeed.serving.wire.chunks import expand_format_flags
from crossfeed.serving.wire.pg_types import ResultColumn
from crossfeed.serving.wire.protocol import decode_data_row

_ZONED_TYPE_NAME = re.compile(r"_?(timestamptz|tstz(multi)?range)")
_TIME_WITH_OFFSET = re.compile(rb"-\d\d \d\d:\d\d:[\d.]+[+-]\d\d")


def convert_time_zone(
    rows: pa.Array, columns: Sequence[ResultColumn], binary_flags: Sequence[bool], front_end: FrontEnd
) -> pa.Array:
    """Return the DataRow messages `rows` in the session's zone. An instant's text has its exact offset."""
    flags = expand_format_flags(binary_flags, len(columns))
    fields = zip(*map(decode_data_row, rows.to_pylist()), strict=True)
    arrays = []
    for column, is_binary, values in zip(columns, flags, fields, strict=True):
        array, scalar_type = pa.array(values, pa.large_binary()), column.type.element or column.type
        is_row = scalar_type.name in ("record", "_record") or scalar_type.category == "C"
        if not is_binary and _ZONED_TYPE_NAME.fullmatch(column.type.name):
            array = front_end.reformat_values(array, column.type, is_binary=False)
        elif not is_binary and is_row and any(map(_TIME_WITH_OFFSET.search, filter(None, values))):
            raise SqlError(
                SqlState.FEATURE_NOT_SUPPORTED,
                f'the row values of column "{column.name}" cannot be fetched after a change of TimeZone',
                "set TimeZone before DECLARE",
            )
        arrays.append(array)
    return encode_data_rows(arrays) if arrays else rows
