"""The words that PostgreSQL reads as a date or a time relative to the start of its own transaction."""

import re
from collections.abc import Sequence

from crossfeed.model.types import quote_literal
from crossfeed.serving.sql.values.calls import Call
from crossfeed.serving.sql.values.catalog import CompositeType
from crossfeed.serving.wire.pg_types import PgType

CLOCK_WORDS = "now|today|tomorrow|yesterday"
CLOCK_WORD = re.compile(rf"\b(?:{CLOCK_WORDS})\b", re.IGNORECASE | re.ASCII)
_QUOTED_WORDS = "|".join(r'["\\]*'.join(word) for word in CLOCK_WORDS.split("|"))
POSSIBLE_CLOCK_WORD = re.compile(f"(?i)(^|[^a-z])({_QUOTED_WORDS})([^a-z]|$)")
"""Also matches beside a digit, and with the quotes and escapes of an array, a range or a row."""
RECORD_FUNCTION = re.compile("(?P<type>jsonb?)_(?P<verb>to|populate)_record(set)?")
CHECK_FUNCTION = "information_schema.check_clock_words"
COMPUTED_WORD_MESSAGE = (
    "casting computed text such as 'now' or 'today' to a date or a time is not supported: "
    "use a literal, now() or current_date"
)
_TYPE_NAME = re.compile(r"_?(date|time\w*|(date|ts|tstz)(multi)?range)")


def accepts_clock_words(pg_type: PgType) -> bool:
    return (pg_type.element or pg_type).category not in ("C", "E") and bool(
        _TYPE_NAME.fullmatch(pg_type.name)
    )


def contains_time(pg_type: PgType) -> bool:
    return accepts_clock_words(pg_type) or bool(list_time_fields(pg_type))


def list_time_fields(pg_type: PgType) -> list[str] | None:
    """Return the fields of a row type that contain a date or a time. Those of `record` are unknown."""
    row_type = pg_type.element or pg_type
    if isinstance(row_type, CompositeType):
        return [name for name, field_type in row_type.fields if contains_time(field_type)]
    return None if row_type.name == "record" else []


def guard_document_argument(call: Call, arguments: list[str]) -> list[str]:
    """Return PostgreSQL's SQL for the `arguments` of `call`, with a check of a document's time fields."""
    match = RECORD_FUNCTION.fullmatch(call.function.name)
    if not match or match["verb"] != "populate" or (keys := list_time_fields(call.result_type)) == []:
        return arguments
    base, document, *others = arguments
    return [base, f"{CHECK_FUNCTION}({document}, {build_key_array(keys)})", *others]


def build_key_array(keys: Sequence[str] | None) -> str:
    return "NULL" if keys is None else f"ARRAY[{', '.join(map(quote_literal, sorted(set(keys))))}]"
