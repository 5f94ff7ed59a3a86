"""Query filters for the documents in which a field may be an error cell, as `scalars` defines those.

A filter lists the values that certainly convert, and keeps every other. So it can only be too wide.
"""

from collections.abc import Iterator
from typing import Any

import numpy as np
import pyarrow as pa
from bson import Binary, DatetimeMS
from bson.binary import UUID_SUBTYPE

from crossfeed.model.types import get_arrow_type
from crossfeed.sources.mongodb import raw_bson
from crossfeed.sources.mongodb.raw_bson import is_array_index, list_prefixes
from crossfeed.sources.mongodb.scalars import MAX_DATE_MILLISECONDS, MILLISECONDS_PER_DAY
from crossfeed.sources.mongodb.strings import UUID_PATTERN

Filter = dict[str, Any]

_MIN_KEY, _MAX_KEY = -1, 127
ALL_TYPES = {_MIN_KEY, *range(raw_bson.DOUBLE, raw_bson.DECIMAL128 + 1), _MAX_KEY}
_MAX_INT64 = 2**63 - 1


def list_error_filters(field_path: str, sql_type: str, path_prefix: str = "") -> Iterator[Filter]:
    """Yield filters of which one matches if the field at `field_path` does not convert to `sql_type`."""
    path = path_prefix + field_path
    yield {
        path: {"$type": sorted(ALL_TYPES - {raw_bson.NULL})},
        "$nor": list(_list_convertible_values(path, sql_type)),
    }
    # A condition on an array is met by any one of its elements.
    next_names = [*field_path.split(".")[1:], ""]
    for prefix, next_name in zip(list_prefixes(field_path), next_names, strict=True):
        if not is_array_index(next_name):
            yield {path_prefix + prefix: {"$type": raw_bson.ARRAY}}


def _list_convertible_values(path: str, sql_type: str) -> Iterator[Filter]:
    """A range matches only values of its bounds' type, and a pattern only valid UTF-8."""
    arrow_type = get_arrow_type(sql_type)

    def match_strings(pattern: str) -> Filter:
        return {path: {"$type": raw_bson.STRING, "$regex": pattern}}

    if sql_type in ("VARCHAR", "UUID"):
        yield match_strings(rf"^{UUID_PATTERN}\z" if sql_type == "UUID" else ".?")
        yield {path: {"$gte": Binary(bytes(16), UUID_SUBTYPE), "$lte": Binary(b"\xff" * 16, UUID_SUBTYPE)}}
    if sql_type == "VARCHAR":
        yield {path: {"$type": ["objectId", "number"]}}
    elif sql_type == "BOOLEAN":
        yield {path: {"$type": raw_bson.BOOLEAN}}
    elif sql_type == "DOUBLE":
        yield {path: {"$type": [raw_bson.DOUBLE, raw_bson.INT32, raw_bson.INT64]}}
    elif pa.types.is_temporal(arrow_type):
        dates = {
            path: {"$gte": DatetimeMS(-MAX_DATE_MILLISECONDS), "$lte": DatetimeMS(MAX_DATE_MILLISECONDS)}
        }
        is_midnight = {"$eq": [{"$mod": [{"$toLong": f"${path}"}, MILLISECONDS_PER_DAY]}, 0]}
        is_date = {"$eq": [{"$type": f"${path}"}, "date"]}
        yield dates | ({"$expr": {"$cond": [is_date, is_midnight, False]}} if sql_type == "DATE" else {})
    elif pa.types.is_decimal(arrow_type):
        maximum = 10 ** (arrow_type.precision - arrow_type.scale) - 1
        yield from _list_numbers(path, -maximum, maximum, arrow_type.scale)
    elif pa.types.is_integer(arrow_type):
        limits = np.iinfo(arrow_type.to_pandas_dtype())
        yield from _list_numbers(path, limits.min, limits.max, 0)
        sign, digit_count = "-?" if limits.min else "", len(str(limits.max)) - 1
        yield match_strings(rf"^(0|{sign}[1-9][0-9]{{0,{digit_count - 1}}})\z")


def _list_numbers(path: str, minimum: int, maximum: int, scale: int) -> Iterator[Filter]:
    in_range, value = {"$gte": max(minimum, -_MAX_INT64), "$lte": min(maximum, _MAX_INT64)}, f"${path}"
    yield {path: in_range | {"$type": [raw_bson.INT32, raw_bson.INT64]}}
    has_scale = {"$eq": [{"$round": [value, scale]}, value]}
    yield {path: in_range, "$expr": {"$cond": [{"$isNumber": value}, has_scale, False]}}
