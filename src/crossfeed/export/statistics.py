"""The statistics of a data file, by which readers skip it. A bound that JSON might distort is left out."""

import datetime
import json
from contextlib import suppress
from typing import Any

import pyarrow as pa
import pyarrow.compute as pc

_MAX_COLUMN_COUNT = 32
_MAX_TEXT_LENGTH = 64


def format_statistics(rows: pa.Table) -> str:
    names = rows.column_names[:_MAX_COLUMN_COUNT]
    columns = {name: rows[name] for name in names if not pa.types.is_nested(rows[name].type)}
    bounds = {name: pair for name, values in columns.items() if (pair := _find_bounds(values))}
    statistics = {
        "numRecords": rows.num_rows,
        "minValues": {name: low for name, (low, _) in bounds.items()},
        "maxValues": {name: high for name, (_, high) in bounds.items()},
        "nullCount": {name: values.null_count for name, values in columns.items()},
        "tightBounds": False,  # They also cover the rows that a deletion vector removes later.
    }
    return json.dumps(statistics, separators=(",", ":"))


def _find_bounds(values: pa.ChunkedArray) -> tuple[Any, Any] | None:
    is_supported = (pa.types.is_integer, pa.types.is_large_string, pa.types.is_temporal)
    if values.null_count == len(values) or not any(test(values.type) for test in is_supported):
        return None
    with suppress(OverflowError):  # A date outside the years 1 to 9999.
        low, high = pc.min_max(values).as_py().values()
        match low:
            case datetime.datetime():
                high += datetime.timedelta(microseconds=999)
                return low.isoformat(timespec="milliseconds"), high.isoformat(timespec="milliseconds")
            case datetime.date():
                return low.isoformat(), high.isoformat()
            case str() if max(len(low), len(high)) > _MAX_TEXT_LENGTH:
                return None
        return low, high
    return None
