"""The template of `to_char` for timestamps."""

import re

from crossfeed.model.types import quote_literal
from crossfeed.serving.sql.templates.table import TemplateTable, escape_braces, format_sql, get_constant
from crossfeed.serving.sql.values.calls import Call
from crossfeed.serving.sql.values.expression import Expression

TEMPLATES = TemplateTable()

_YEAR = "if(year({0}) > 0, year({0}), 1 - year({0}))"
_HOUR_12 = "(hour({0}) + 11) % 12 + 1"
# Keyword -> an integer, and the width to which it is padded with zeros.
_DATE_NUMBERS = {
    "YYYY": (_YEAR, 4),
    "YY": (f"{_YEAR} % 100", 2),
    "IYYY": (_YEAR.replace("year(", "isoyear("), 4),
    "Q": ("quarter({0})", 1),
    "MM": ("month({0})", 2),
    "IW": ("week({0})", 2),
    "WW": ("(dayofyear({0}) + 6) // 7", 2),
    "DDD": ("dayofyear({0})", 3),
    "DD": ("day({0})", 2),
    "D": ("dayofweek({0}) + 1", 1),
    "ID": ("isodow({0})", 1),
}
_TIME_NUMBERS = {
    "HH24": ("hour({0})", 2),
    "HH12": (_HOUR_12, 2),
    "HH": (_HOUR_12, 2),
    "MI": ("minute({0})", 2),
    "SS": ("second({0})", 2),
    "MS": ("millisecond({0}) % 1000", 3),
    "US": ("microsecond({0}) % 1000000", 6),
}
_NUMBERS = _DATE_NUMBERS | _TIME_NUMBERS
# Keyword -> a specifier of strftime, and the width to which it is padded with spaces.
_NAMES = {"MONTH": ("%B", 9), "MON": ("%b", 0), "DAY": ("%A", 9), "DY": ("%a", 0)}
_MERIDIEMS = ("AM", "PM")
# Keywords without a template that start like one of the others.
_OTHER_KEYWORDS = ("YYY", "IDDD", "SSSS")
_KEYWORDS = [
    *(
        spelling
        for word in (*_NUMBERS, *_NAMES, *_MERIDIEMS, *_OTHER_KEYWORDS)
        for spelling in (word, word.lower())
    ),
    *map(str.capitalize, _NAMES),
]
_TOKEN = re.compile(
    rf"(?P<fill_mode>FM|fm)?(?P<keyword>{'|'.join(sorted(_KEYWORDS, key=len, reverse=True))})"
    r'|"(?P<quoted>[^"\\]*)"|(?P<plain>[^A-Za-z"\\]+)|.'
)


def reads_minutes(pattern: str) -> bool:
    """Return whether the result of `to_char` for `pattern` may change within an hour."""
    return any(
        not token.lastgroup or (token["keyword"] or "").upper() in ("MI", "SS", "MS", "US", *_OTHER_KEYWORDS)
        for token in _TOKEN.finditer(pattern)
    )


@TEMPLATES.register("to_char(timestamp,text)", "to_char(timestamptz,text)", constants=[1])
def _translate_to_char(_: Call, value: Expression, format_value: Expression) -> str | None:
    parts, has_time = [], False
    for token in _TOKEN.finditer(get_constant(format_value)):
        if not token.lastgroup or (token["keyword"] or "").upper() in _OTHER_KEYWORDS:
            return None
        if keyword := token["keyword"]:
            parts.append(_build_field(keyword, is_padded=not token["fill_mode"]))
            has_time |= keyword.upper() in (*_TIME_NUMBERS, *_MERIDIEMS)
        else:
            parts.append(escape_braces(quote_literal(token[token.lastgroup])))
    pattern = f"CASE WHEN isfinite({{0}}) THEN concat({', '.join(parts)}) END"
    return (
        format_sql(pattern, f"CAST({value.sql} AS {'TIMESTAMP' if has_time else 'DATE'})") if parts else None
    )


def _build_field(keyword: str, is_padded: bool) -> str:
    if keyword.upper() in _NUMBERS:
        sql, width = _NUMBERS[keyword.upper()]
        return f"printf('%0{width}d', {sql})" if is_padded or keyword.upper() in ("MS", "US") else sql
    specifier, width = _NAMES.get(keyword.upper(), ("%p", 0))
    sql = f"strftime({{0}}, '{specifier}')"
    if not keyword.istitle():
        sql = f"{'upper' if keyword.isupper() else 'lower'}({sql})"
    return f"rpad({sql}, {width}, ' ')" if is_padded and width else sql
