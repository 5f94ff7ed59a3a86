"""Translates a call by the template of its exact signature, or else to a call of PostgreSQL itself."""

from crossfeed.serving.sql.templates import (
    aggregates,
    arrays,
    date_fields,
    date_formats,
    dates,
    floats,
    integers,
    intervals,
    json_values,
    numerics,
    patterns,
    strings,
    windows,
)
from crossfeed.serving.sql.templates.fallback import build_fallback_call, build_fallback_cast
from crossfeed.serving.sql.templates.table import Template
from crossfeed.serving.sql.templates.zoned_calls import adapt_call
from crossfeed.serving.sql.values.calls import Call
from crossfeed.serving.sql.values.expression import Expression, bind_once, get_duckdb_type
from crossfeed.serving.sql.values.text_format import format_text
from crossfeed.serving.wire.pg_types import NUMERIC, TEXT, PgType

TEMPLATES: dict[str, Template] = {
    **aggregates.TEMPLATES,
    **arrays.TEMPLATES,
    **date_fields.TEMPLATES,
    **date_formats.TEMPLATES,
    **dates.TEMPLATES,
    **floats.TEMPLATES,
    **integers.TEMPLATES,
    **intervals.TEMPLATES,
    **json_values.TEMPLATES,
    **numerics.TEMPLATES,
    **patterns.TEMPLATES,
    **strings.TEMPLATES,
    **windows.TEMPLATES,
}

_DATE_TEXT = r"[1-9]\d{3}-\d\d-\d\d"
_TIMESTAMP_TEXT = rf"{_DATE_TEXT}[ T]([01]\d|2[0-3]):[0-5]\d:[0-5]\d(\.\d{{1,6}})?"
# The text that DuckDB's cast and PostgreSQL's input function read alike, by type.
COMMON_INPUT_PATTERNS = {
    **dict.fromkeys(["int2", "int4", "int8"], r"-?\d+"),
    **dict.fromkeys(["float4", "float8"], r"-?\d{1,20}(\.\d{1,30})?"),
    "bool": "true|false",
    "date": _DATE_TEXT,
    "timestamp": f"{_DATE_TEXT}|{_TIMESTAMP_TEXT}Z?",
    "timestamptz": rf"{_TIMESTAMP_TEXT}(Z|[+-](0\d|1[0-4])(:[0-5]\d)?)",
    "uuid": "[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}|[0-9a-f]{32}",
}


def translate_call(call: Call) -> Expression:
    """For a set-returning function, the result's SQL is a list of values of the result's type."""
    template = TEMPLATES.get(call.function.signature) if call.function.schema == "pg_catalog" else None
    adapted = template and adapt_call(call)
    return (template and adapted and template.translate_call(adapted)) or build_fallback_call(call)


def translate_text_cast(value: Expression, target: PgType, time_zone: str, date_style: str) -> Expression:
    """Apply the input function of `target` to the output text of `value`."""
    if target is NUMERIC:
        return Expression(f"numeric_input({format_text(value)})", NUMERIC)
    if not (pattern := COMMON_INPUT_PATTERNS.get(target.name)):
        return build_fallback_cast(value, target, time_zone, date_style)

    def build_cast(text: str) -> str:
        return (
            f"CASE WHEN NOT regexp_full_match({text}, '{pattern}') "
            f"THEN {build_fallback_cast(Expression(text, TEXT), target, time_zone, date_style).sql} "
            f"ELSE CAST({text} AS {get_duckdb_type(target)}) END"
        )

    return Expression(bind_once(format_text(value), build_cast), target)
