"""Reads the commonest spellings of literals as PostgreSQL does, so that a new value needs no analysis."""

import re
from contextlib import suppress
from datetime import UTC, datetime, timedelta

import numpy as np

from crossfeed.serving.sql.lexer import Token, TokenKind
from crossfeed.serving.sql.values.clock_words import POSSIBLE_CLOCK_WORD
from crossfeed.serving.sql.values.time_zones import ZoneRules
from crossfeed.serving.wire.pg_types import PgType

_NUMBER = re.compile(r"([0-9]{1,38})(\.[0-9]{1,38})?")
_INTEGER = re.compile(r"-?[0-9]{1,19}")
_UUID = re.compile("[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}")
_MOMENT = re.compile(
    r"[1-8]\d{3}-\d\d-\d\d(?P<time>[ T]([01]\d|2[0-3]):\d\d(:\d\d(\.\d{1,6})?)?"
    r"(?P<offset>Z|[+-](0\d|1[0-5])(:[0-5]\d)?)?)?",
    re.ASCII,
)
_EPOCH = datetime(1970, 1, 1)


def classify_literal(token: Token) -> str | None:
    """Return all of `token` that PostgreSQL's choice of types and functions depends on, if it is plain."""
    text = token.text
    if token.kind is TokenKind.STRING:  # A line break may join two strings.
        is_plain = text[0] == "'" and "\n" not in text and "\r" not in text
        return "unknown" if is_plain and not POSSIBLE_CLOCK_WORD.search(text) else None
    if token.kind is not TokenKind.NUMBER or not (match := _NUMBER.fullmatch(text)):
        return None
    if match[2] or int(text) >= 2**63:
        return "numeric"
    return "int4" if int(text) < 2**31 else "int8"


def read_literal(text: str, pg_type: PgType, zone_rules: ZoneRules | None) -> str | None:
    """Return the text that `decode_datum` gives for the input `text`, or None if only PostgreSQL knows it.

    `zone_rules` are those of the session's time zone, or None for UTC.
    """
    match pg_type.name:
        case "text" | "varchar" | "bpchar":
            return text
        case "int2" | "int4" | "int8" if _INTEGER.fullmatch(text):
            return str(int(text)) if abs(int(text)) < 2 ** (8 * pg_type.length - 1) else None
        case "numeric" if match := _NUMBER.fullmatch(text):
            return f"{int(match[1])}{match[2] or ''}"
        case "uuid" if _UUID.fullmatch(text):
            return text
        case "date" | "timestamp" | "timestamptz" if match := _MOMENT.fullmatch(text):
            with suppress(ValueError):
                return _read_moment(match, pg_type.name, zone_rules)
    return None


def _read_moment(match: re.Match[str], type_name: str, zone_rules: ZoneRules | None) -> str | None:
    moment = datetime.fromisoformat(match[0])
    if type_name == "date":
        return None if match["time"] else match[0]
    if type_name == "timestamp":
        return None if match["offset"] else format_moment(moment)
    if match["offset"]:
        moment = moment.astimezone(UTC).replace(tzinfo=None)
    elif zone_rules:
        seconds = np.array([(moment - _EPOCH) // timedelta(seconds=1)])
        moment -= timedelta(seconds=int(zone_rules.find_offsets(seconds, is_local=True)[0]))
    return f"{format_moment(moment)}+00"


def format_moment(moment: datetime) -> str:
    """Return PostgreSQL's text of the naive `moment`."""
    text = moment.isoformat(" ")
    return text.rstrip("0") if moment.microsecond else text
