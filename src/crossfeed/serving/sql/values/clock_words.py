"""The words that PostgreSQL reads as a date or a time relative to the start of its own transaction."""

import re

from crossfeed.serving.wire.pg_types import PgType

CLOCK_WORDS = "now|today|tomorrow|yesterday"
CLOCK_WORD = re.compile(rf"\b(?:{CLOCK_WORDS})\b(?!\s*\()", re.IGNORECASE | re.ASCII)
COMPUTED_WORD_MESSAGE = (
    "casting computed text such as 'now' or 'today' to a date or a time is not supported: "
    "use a literal, now() or current_date"
)
_TYPE_NAME = re.compile(r"_?(date|time\w*|(date|ts|tstz)(multi)?range)")


def accepts_clock_words(pg_type: PgType) -> bool:
    return (pg_type.element or pg_type).category != "E" and bool(_TYPE_NAME.fullmatch(pg_type.name))
