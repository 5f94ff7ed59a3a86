"""Strings in columns of other types, as applications write them by mistake or on purpose.

A lookup must find every string that converts to its key. So the types that usually are keys accept one
spelling of each value, which `candidates` adds to the query. A lookup by any other type reads all strings.
"""

import re
from datetime import UTC, date, datetime, timedelta
from decimal import Decimal
from typing import Any

import pyarrow as pa

from crossfeed.model.types import get_arrow_type

UUID_PATTERN = "[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}"
_INTEGER_PATTERN = "0|-?[1-9][0-9]{0,39}"
_NUMBER_PATTERN = r"[-+]?([0-9]{1,100}(\.[0-9]{0,100})?|\.[0-9]{1,100})([eE][-+]?[0-9]{1,3})?"
_DATE_PATTERN = "[0-9]{4}-[0-9]{2}-[0-9]{2}"
_TIME_PATTERN = r"[T ][0-9]{2}:[0-9]{2}(:[0-9]{2}(\.[0-9]{1,6}0*)?)?"
_EPOCH = datetime(1970, 1, 1, tzinfo=UTC)


def has_one_spelling(sql_type: str) -> bool:
    """Return whether the only string that converts to a value is the text of its Arrow form."""
    return sql_type in ("BOOLEAN", "DATE", "UUID") or pa.types.is_integer(get_arrow_type(sql_type))


def has_many_spellings(sql_type: str) -> bool:
    return sql_type.startswith(("DOUBLE", "DECIMAL", "TIMESTAMP"))


def parse_string(text: str, sql_type: str) -> Any:
    """Return an Arrow input of `sql_type`, or a `Decimal` that has yet to fit it. Raises `ValueError`."""
    if sql_type == "BOOLEAN" and text in ("true", "false"):
        return text == "true"
    if sql_type == "UUID" and re.fullmatch(UUID_PATTERN, text):
        return text
    if sql_type == "DATE" and re.fullmatch(_DATE_PATTERN, text):
        return (date.fromisoformat(text) - _EPOCH.date()).days
    if pa.types.is_integer(get_arrow_type(sql_type)) and re.fullmatch(_INTEGER_PATTERN, text):
        return Decimal(text)
    if sql_type.startswith(("DOUBLE", "DECIMAL")) and re.fullmatch(_NUMBER_PATTERN, text):
        return Decimal(text)
    offset_pattern = "[-+]00:?00" if sql_type == "TIMESTAMP" else "[-+][0-9]{2}:?[0-9]{2}"
    timestamp_pattern = f"{_DATE_PATTERN}({_TIME_PATTERN}(Z|{offset_pattern})?)?"
    if sql_type.startswith("TIMESTAMP") and re.fullmatch(timestamp_pattern, text):
        moment = datetime.fromisoformat(text)
        return (moment.replace(tzinfo=moment.tzinfo or UTC) - _EPOCH) // timedelta(microseconds=1)
    raise ValueError(f"the string is no spelling of a {sql_type} value")
