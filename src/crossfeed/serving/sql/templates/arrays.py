"""Templates for arrays, and for the set-returning functions, whose SQL is a list of their rows."""

from crossfeed.serving.errors import SqlState
from crossfeed.serving.sql.templates.table import (
    TemplateTable,
    build_error,
    escape_braces,
    format_sql,
    get_constant,
)
from crossfeed.serving.sql.values.calls import Call
from crossfeed.serving.sql.values.comparison import build_equality_key
from crossfeed.serving.sql.values.expression import Expression, get_duckdb_type
from crossfeed.serving.sql.values.text_format import format_text

TEMPLATES = TemplateTable()
TEMPLATES.add_patterns(
    {
        "cardinality(anyarray)": "CAST(len({0}) AS INTEGER)",
        "array_length(anyarray,int4) array_upper(anyarray,int4)": (
            "CASE WHEN {1} = 1 THEN CAST(nullif(len({0}), 0) AS INTEGER) END"
        ),
        "array_cat(anycompatiblearray,anycompatiblearray)": (
            "CASE WHEN {0} IS NOT NULL OR {1} IS NOT NULL THEN list_concat({0}, {1}) END"
        ),
        "unnest(anyarray)": "{0}",
    }
)

SERIES_SIGNATURES = ("generate_series(int4,int4)", "generate_series(int8,int8)")
# DuckDB builds the lists for 2,048 rows at once, and neither counts their memory nor cancels the work.
_MAX_CONSTANT_SERIES_LENGTH = 10_000_000
_MAX_SERIES_LENGTH = 100_000


@TEMPLATES.register(*SERIES_SIGNATURES)
def _translate_series(call: Call, start: Expression, stop: Expression) -> str:
    has_one_list = call.is_evaluated_once or (start.is_constant and stop.is_constant)
    limit = _MAX_CONSTANT_SERIES_LENGTH if has_one_list else _MAX_SERIES_LENGTH
    error = build_error(
        f"this generate_series is limited to {limit:,} values: "
        "call it in FROM, with bounds that read no other row",
        SqlState.PROGRAM_LIMIT_EXCEEDED,
    )
    checked_stop = f"if(CAST({{1}} AS HUGEINT) - {{0}} >= {limit}, {error}, {{1}})"
    pattern = f"CAST(generate_series({{0}}, {checked_stop}) AS {get_duckdb_type(call.result_type)}[])"
    return format_sql(pattern, start.sql, stop.sql)


@TEMPLATES.register(*(f"array{name}(anyarray,anyarray)" for name in ("contains", "contained", "overlap")))
def _translate_containment(call: Call, *arrays: Expression) -> str:
    keys = list(map(build_equality_key, arrays))
    if call.function.name == "arrayoverlap":
        return "list_has_any({}, {})".format(*keys)
    if call.function.name == "arraycontained":
        keys.reverse()
    # DuckDB ignores NULL elements, and PostgreSQL never finds one.
    return format_sql("if(list_has_all({0}, {1}), list_count({1}) = len({1}), list_has_all({0}, {1}))", *keys)


@TEMPLATES.register("array_to_string(anyarray,text)", constants=[1])
def _translate_join(_: Call, array: Expression, separator: Expression) -> str | None:
    if not array.type.element:
        return None
    text = escape_braces(format_text(Expression("element", array.type.element)))
    return format_sql(
        f"CASE WHEN {{0}} IS NOT NULL "
        f"THEN coalesce(list_aggregate(list_transform({{0}}, lambda element: {text}), "
        f"'string_agg', {escape_braces(separator.sql)}), '') END",
        array.sql,
    )


@TEMPLATES.register("string_to_array(text,text)", "string_to_table(text,text)", constants=[1])
def _translate_split(_: Call, text: Expression, delimiter: Expression) -> str | None:
    if not get_constant(delimiter):
        return None
    return format_sql("CASE WHEN {0} = '' THEN [] ELSE string_split({0}, {1}) END", text.sql, delimiter.sql)
