"""Templates for `json` and `jsonb`, which are held as their text."""

import re

from crossfeed.model.types import quote_literal
from crossfeed.serving.errors import SqlState
from crossfeed.serving.sql.templates.table import TemplateTable, build_error, format_sql, get_constant
from crossfeed.serving.sql.values.calls import Call
from crossfeed.serving.sql.values.expression import Expression
from crossfeed.serving.sql.values.text_format import split_array_text

TEMPLATES = TemplateTable()

_FIRST_CHARACTER = "left(ltrim({0}, ' \t\r\n'), 1)"
_NOT_ARRAY_ERROR = build_error("cannot get array length of a non-array", SqlState.INVALID_PARAMETER_VALUE)

TEMPLATES.add_patterns(
    {
        "json_typeof(json) jsonb_typeof(jsonb)": (
            "['number', 'object', 'array', 'string', 'boolean', 'boolean', 'null']"
            f"""[strpos('{{{{["tfn', {_FIRST_CHARACTER}) + 1]"""
        ),
        "json_array_length(json) jsonb_array_length(jsonb)": (
            f"if({_FIRST_CHARACTER} <> '[', {_NOT_ARRAY_ERROR}, CAST(json_array_length({{0}}) AS INTEGER))"
        ),
    }
)


@TEMPLATES.register(
    *(f"{name}_object_field{suffix}({name},text)" for name in ("json", "jsonb") for suffix in ("", "_text")),
    *(f"json_array_element{suffix}(json,int4)" for suffix in ("", "_text")),
)
def _translate_extraction(call: Call, document: Expression, key: Expression) -> str:
    function = "json_element" if key.type.name == "int4" else "json_member"
    return _convert_result(call, f"{function}({document.sql}, {key.sql})")


@TEMPLATES.register(
    *(f"{name}_extract_path{suffix}({name},_text)" for name in ("json", "jsonb") for suffix in ("", "_text")),
    constants=[1],
)
def _translate_path_extraction(call: Call, document: Expression, path: Expression) -> str | None:
    sql, keys = document.sql, split_array_text(get_constant(path))
    for key in keys:
        if key is None:
            return None
        if re.fullmatch(r"-?[0-9]{1,9}", key):
            sql = format_sql(f"coalesce(json_member({{0}}, '{key}'), json_element({{0}}, {int(key)}))", sql)
        elif re.fullmatch(r"\s*[+-]?[0-9]+", key):
            return None
        else:
            sql = f"json_member({sql}, {quote_literal(key)})"
    return _convert_result(call, sql) if keys else None


def _convert_result(call: Call, sql: str) -> str:
    if not call.function.name.endswith("_text"):
        return sql
    return format_sql("""if(prefix({0}, '"'), json_extract_string({0}, '$'), nullif({0}, 'null'))""", sql)
