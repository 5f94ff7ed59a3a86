"""Templates for text and `bytea`."""

import re
from typing import NamedTuple

from crossfeed.model.types import quote_literal
from crossfeed.serving.errors import SqlState
from crossfeed.serving.sql.templates.result_sizes import build_checked_pattern
from crossfeed.serving.sql.templates.table import TemplateTable, build_error, format_sql, get_constant
from crossfeed.serving.sql.values.calls import Call
from crossfeed.serving.sql.values.comparison import build_equality_key
from crossfeed.serving.sql.values.expression import Expression
from crossfeed.serving.sql.values.text_format import format_text

TEMPLATES = TemplateTable()

_MAX_PADDED_LENGTH = 10_000
_NEGATIVE_LENGTH_ERROR = build_error("negative substring length not allowed", "22011")
_ZERO_POSITION_ERROR = build_error("field position must not be zero", SqlState.INVALID_PARAMETER_VALUE)
# DuckDB lacks the case pairs of Unicode 16, and maps ß to ẞ.
_NEW_CAPITALS = "\u1c89\ua7cb\ua7cc\ua7da\ua7dc" + "".join(map(chr, range(0x10D50, 0x10D66)))
_NEW_SMALL_LETTERS = "\u1c8a\u0264\ua7cd\ua7db\u019b" + "".join(map(chr, range(0x10D70, 0x10D86)))
_LOWER_CASE = (
    f"CASE WHEN strlen({{0}}) > length({{0}}) AND regexp_matches({{0}}, '[{_NEW_CAPITALS}]') "
    f"THEN translate(lower({{0}}), '{_NEW_CAPITALS}', '{_NEW_SMALL_LETTERS}') ELSE lower({{0}}) END"
)
_UPPER_CASE = (
    f"CASE WHEN strlen({{0}}) > length({{0}}) AND regexp_matches({{0}}, '[ß{_NEW_SMALL_LETTERS}]') "
    "THEN translate(list_aggregate(list_transform(string_split({0}, 'ß'), lambda part: upper(part)), "
    f"'string_agg', 'ß'), '{_NEW_SMALL_LETTERS}', '{_NEW_CAPITALS}') ELSE upper({{0}}) END"
)

TEMPLATES.add_patterns(
    {
        "textcat(text,text) byteacat(bytea,bytea)": "({0} || {1})",
        "text(bool)": "CAST({0} AS VARCHAR)",
        "rtrim(text)": "rtrim({0}, ' ')",
        "ltrim(text)": "ltrim({0}, ' ')",
        "btrim(text)": "trim({0}, ' ')",
        "rtrim(text,text)": "rtrim({0}, {1})",
        "ltrim(text,text)": "ltrim({0}, {1})",
        "btrim(text,text)": "trim({0}, {1})",
        "length(text) char_length(text) character_length(text)": "CAST(length({0}) AS INTEGER)",
        "length(bpchar) char_length(bpchar)": "CAST(length(rtrim({0}, ' ')) AS INTEGER)",
        "octet_length(text)": "CAST(strlen({0}) AS INTEGER)",
        "length(bytea) octet_length(bytea)": "CAST(octet_length({0}) AS INTEGER)",
        "upper(text)": _UPPER_CASE,
        "left(text,int4)": "left({0}, {1})",
        # PostgreSQL's negation of the least integer overflows.
        "right(text,int4)": "if({1} = -2147483648, {0}, right({0}, {1}))",
        "strpos(text,text) position(text,text)": "CAST(strpos({0}, {1}) AS INTEGER)",
        "starts_with(text,text)": "prefix({0}, {1})",
        "translate(text,text,text)": "translate({0}, {1}, {2})",
        "ascii(text)": "ascii({0})",
        "md5(text) md5(bytea)": "md5({0})",
        "gen_random_uuid() uuidv4()": "uuidv4()",
    }
)


class LowerCase(NamedTuple):
    """The origin of the lower case of `text`."""

    text: Expression


@TEMPLATES.register("lower(text)")
def _translate_lower_case(call: Call, text: Expression) -> Expression:
    return Expression(build_lower_case(text.sql), call.result_type, origin=LowerCase(text))


def build_lower_case(sql: str) -> str:
    return format_sql(_LOWER_CASE, sql)


def _is_positive_constant(value: Expression) -> bool:
    return int(value.constant or 0) > 0


@TEMPLATES.register("text(bpchar)")
def _translate_char_cast(_: Call, value: Expression) -> str:
    return build_equality_key(value)


@TEMPLATES.register(
    "substr(text,int4)", "substring(text,int4)", "substr(text,int4,int4)", "substring(text,int4,int4)"
)
def _translate_substring(_: Call, text: Expression, *bounds: Expression) -> str:
    """A start below 1 lies before the text in PostgreSQL, and counts from its end in DuckDB."""
    arguments = [value.sql for value in (text, *bounds)]
    if all(map(_is_positive_constant, bounds)):
        return f"substr({', '.join(arguments)})"
    if len(bounds) == 1:
        return format_sql("substr({0}, if({1} < 1, 1, {1}))", *arguments)
    return format_sql(
        f"CASE WHEN {{2}} < 0 AND {{0}} IS NOT NULL AND {{1}} IS NOT NULL THEN {_NEGATIVE_LENGTH_ERROR} "
        "WHEN {1} < 1 AND {2} >= 0 THEN left({0}, greatest({1} + {2}, 1) - 1) ELSE substr({0}, {1}, {2}) END",
        *arguments,
    )


@TEMPLATES.register("replace(text,text,text)")
def _translate_replace(_: Call, *values: Expression) -> str:
    pattern = build_checked_pattern("replace", [value.constant for value in values])
    return format_sql(pattern or "replace({0}, {1}, {2})", *(value.sql for value in values))


@TEMPLATES.register("split_part(text,text,int4)")
def _translate_split_part(_: Call, text: Expression, delimiter: Expression, position: Expression) -> str:
    if delimiter.constant and _is_positive_constant(position):
        return f"split_part({text.sql}, {delimiter.sql}, {position.sql})"
    return format_sql(
        f"CASE WHEN {{0}} IS NULL OR {{1}} IS NULL OR {{2}} IS NULL THEN NULL WHEN {{2}} = 0 "
        f"THEN {_ZERO_POSITION_ERROR} "
        "WHEN {1} = '' THEN if({2} IN (1, -1), {0}, '') ELSE split_part({0}, {1}, {2}) END",
        text.sql,
        delimiter.sql,
        position.sql,
    )


@TEMPLATES.register(
    *(f"{side}pad(text,int4{fill})" for side in "lr" for fill in ("", ",text")), constants=[1]
)
def _translate_padding(
    call: Call, text: Expression, length: Expression, fill: Expression | None = None
) -> str | None:
    if (fill and not fill.constant) or int(get_constant(length)) > _MAX_PADDED_LENGTH:
        return None
    return f"{call.function.name}({text.sql}, {length.sql}, {fill.sql if fill else quote_literal(' ')})"


@TEMPLATES.register("varchar(varchar,int4,bool)", "bpchar(bpchar,int4,bool)", constants=[1, 2])
def _translate_type_modifier(
    call: Call, text: Expression, modifier: Expression, is_explicit: Expression
) -> str | None:
    length = int(get_constant(modifier)) - 4
    if is_explicit.constant != "t" or length <= 0:
        return None
    if call.function.name == "varchar":
        return f"left({text.sql}, {length})"
    return f"rpad({text.sql}, {length}, ' ')" if length <= _MAX_PADDED_LENGTH else None


@TEMPLATES.register("textanycat(text,anynonarray)", "anytextcat(anynonarray,text)")
def _translate_concatenation(_: Call, *operands: Expression) -> str | None:
    """The operator applies the cast to text, which for a few types is not the output function."""
    if any(value.type.name in ("bpchar", "inet", "cidr", "xml") for value in operands):
        return None
    texts = [
        f"CAST({value.sql} AS VARCHAR)" if value.type.name == "bool" else format_text(value)
        for value in operands
    ]
    return f"({' || '.join(texts)})"


@TEMPLATES.register("concat(any)", "concat_ws(text,any)")
def _translate_concat(call: Call, *values: Expression) -> str | None:
    return None if call.is_variadic else f"{call.function.name}({', '.join(map(format_text, values))})"


@TEMPLATES.register("format(text,any)", constants=[0])
def _translate_format(call: Call, format_value: Expression, *values: Expression) -> str | None:
    parts, remaining_values = [], list(values)
    for piece in re.split("(%.?)", get_constant(format_value)):
        if piece == "%s" and remaining_values:
            parts.append(format_text(remaining_values.pop(0)))
        elif piece == "%%" or "%" not in piece:
            parts.append(quote_literal(piece.removeprefix("%")))
        else:
            return None
    return None if call.is_variadic or remaining_values else f"concat({', '.join(parts)})"
