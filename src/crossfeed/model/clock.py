"""The `clock` source: a table of one row, whose column `now` is the current time of every view."""

import re

from crossfeed.model.dialects import PostgresSql
from crossfeed.model.schema import Column, TableDescription, TableSchema

CLOCK_SOURCE = "clock"
CLOCK_TABLE = "time"
CLOCK_KEY_COLUMN = "id"
CLOCK_TIME_COLUMN = "now"
CLOCK_DESCRIPTION = TableDescription(
    TableSchema(
        CLOCK_SOURCE,
        CLOCK_TABLE,
        (Column(CLOCK_KEY_COLUMN, "BOOLEAN"), Column(CLOCK_TIME_COLUMN, "TIMESTAMP WITH TIME ZONE")),
        (CLOCK_KEY_COLUMN,),
    ),
    estimated_row_count=1,
)

CLOCK_KEYWORDS = {
    "current_timestamp": "{now}",
    "current_date": "CAST({now} AS DATE)",
    "current_time": "CAST({now} AS TIME WITH TIME ZONE)",
    "localtimestamp": "CAST({now} AS TIMESTAMP)",
    "localtime": "CAST(CAST({now} AS TIMESTAMP) AS TIME)",
}
"""The SQL of each name that is written without parentheses."""

CLOCK_FUNCTIONS = {
    **dict.fromkeys(("now", "get_current_timestamp", "transaction_timestamp"), "{now}"),
    **dict.fromkeys(("today", "current_date"), CLOCK_KEYWORDS["current_date"]),
    "get_current_time": CLOCK_KEYWORDS["current_time"],
    "current_localtimestamp": CLOCK_KEYWORDS["localtimestamp"],
    "current_localtime": CLOCK_KEYWORDS["localtime"],
    "ago": "{now} - CAST($1 AS INTERVAL)",
}

_CLOCK_NAME_PATTERN = re.compile(
    rf'\b({"|".join(CLOCK_KEYWORDS)})\b|\b({"|".join(CLOCK_FUNCTIONS)})"?\s*(\(|--|/\*)', re.IGNORECASE
)
_AGE_PATTERN = re.compile(r'\bage"?\s*(\(|--|/\*)', re.IGNORECASE)
"""PostgreSQL's `age` of one argument reads `current_date`."""


def may_read_clock(sql: str) -> bool:
    """A false match, as in a comment, costs only an idle capture process."""
    return bool(
        _CLOCK_NAME_PATTERN.search(sql) or (isinstance(sql, PostgresSql) and _AGE_PATTERN.search(sql))
    )
