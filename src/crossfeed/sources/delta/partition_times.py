"""The instants of timestamp partition values.

The protocol lets a writer store such a value as a local time of its own zone, which the log does not record.
"""

import re
from datetime import datetime
from zoneinfo import ZoneInfo

import numpy as np

from crossfeed.model.cell_errors import CellError
from crossfeed.sources.delta.schema import DeltaColumn

_ZONE_PATTERN = re.compile(r"\d:\d\d(\.\d*)?\s*([A-Za-z]|[+-]\d)")
_FRACTION_PATTERN = re.compile(r"\.\d+")


def resolve_partition_text(text: str, column: DeltaColumn) -> str | CellError:
    """Return the partition value `text` with any instant in UTC, or why it has no single instant."""
    if column.partition_time_zone is None:
        return text
    try:
        time = datetime.fromisoformat(text)
    except ValueError:  # DuckDB also parses zone names, and years outside 1 to 9999.
        is_known = column.partition_time_zone == "UTC" or _ZONE_PATTERN.search(text)
        return text if is_known else CellError.INVALID_TEXT
    if time.tzinfo is None:
        if not column.partition_time_zone:
            return CellError.NO_TIME_ZONE
        time = time.replace(tzinfo=ZoneInfo(column.partition_time_zone))
        if time.utcoffset() != time.replace(fold=1).utcoffset():
            return CellError.AMBIGUOUS_TIME
    # `datetime` has neither nanoseconds nor the year 10000, which the last local day can reach in UTC.
    seconds = np.datetime64(time.replace(tzinfo=None), "s") - np.timedelta64(time.utcoffset(), "s")
    fraction = _FRACTION_PATTERN.search(text)
    return f"{seconds}{fraction[0] if fraction else ''}Z"
