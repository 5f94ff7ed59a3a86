"""The constructs that are not functions in PostgreSQL, and the comparisons that keys decide."""

from collections.abc import Callable, Sequence
from dataclasses import replace

from crossfeed.serving.sql.templates.intervals import build_interval_length
from crossfeed.serving.sql.values import nodes
from crossfeed.serving.sql.values.comparison import (
    build_comparable_decimal,
    build_equality_key,
    build_sort_key,
    convert_to_text_numeric,
    has_equal_variants,
    has_key,
    unify_representations,
)
from crossfeed.serving.sql.values.expression import (
    MAX_PRECISION,
    Choice,
    Expression,
    get_duckdb_type,
    raise_unsupported,
)
from crossfeed.serving.sql.values.text_format import (
    build_constant,
    format_record,
    parse_record_field,
    split_array_text,
)
from crossfeed.serving.wire.pg_types import BOOL, INT8, PgType

_KEY_BUILDERS = {
    **dict.fromkeys(["=", "<>"], build_equality_key),
    **dict.fromkeys(["<", "<=", ">", ">="], build_sort_key),
}
_TYPE_FAMILIES = {"int2": "int8", "int4": "int8", "name": "text", "varchar": "text"}


def is_decided_by_keys(operator: str | None, left: PgType, right: PgType) -> bool:
    return (
        operator in _KEY_BUILDERS
        and _TYPE_FAMILIES.get(left.name, left.name) == _TYPE_FAMILIES.get(right.name, right.name)
        and has_key(left, is_ordered=operator not in ("=", "<>"))
    )


def build_comparison_keys(operator: str, values: Sequence[Expression]) -> list[str]:
    """Return keys with which the first of `values` can be compared with each of the others."""
    decimals = [value for value in values if value.precision and value.scale < MAX_PRECISION]
    # The common case is a column against an average. The DECIMAL must be an operand of every comparison.
    if len(decimals) == 1 and not decimals[0].is_constant and (len(values) == 2 or decimals[0] is values[0]):
        values = [
            value if value.precision else build_comparable_decimal(value, decimals[0]) for value in values
        ]
    return list(map(_KEY_BUILDERS[operator], unify_representations(values)))


def build_connective(keyword: str, conditions: Sequence[Expression]) -> Expression:
    if not conditions:
        return build_constant("t" if keyword == "AND" else "f", BOOL)
    operands = [condition.sql for condition in conditions]
    return Expression(nodes.build_junction("AND" if keyword == "AND" else "OR", operands), BOOL)


def build_predicate(value: Expression, keywords: str) -> Expression:
    if value.type.name != "record" and value.type.category != "C":
        if keywords == "IS NOT NULL":
            return Expression(nodes.build_value_test(value.sql), BOOL)
        sql = nodes.build_operator(
            "IS NULL" if keywords == "IS NULL" else "", f"({{0}} {keywords})", value.sql
        )
        return Expression(sql, BOOL)
    fields = value.fields or raise_unsupported(f"{keywords} on a computed row")
    return build_connective("AND", [Expression(f"({field.sql} {keywords})", BOOL) for _, field in fields])


def build_case(conditions: Sequence[str], results: Sequence[Expression]) -> Expression:
    """The last of `results` is the default."""

    def choose_result(choices: Sequence[str]) -> str:
        return nodes.build_choice(conditions, choices) if conditions else choices[-1]

    choice = _build_choice(unify_representations(results), choose_result)
    return replace(choice, origin=Choice(results, choose_result))


def build_coalesce(values: Sequence[Expression]) -> Expression:
    case = build_case([nodes.build_value_test(value.sql) for value in values[:-1]], values)
    sql = nodes.build_coalesce([value.sql for value in unify_representations(values)])
    return replace(case, sql=sql, origin=Choice(values, nodes.build_coalesce))


def build_extremum(function_name: str, values: Sequence[Expression]) -> Expression:
    """Return `greatest` or `least`, which is the first of the values that compare equal."""
    values = unify_representations(values)
    keys = list(map(_build_extremum_key, values))
    extremum = f"{function_name}({', '.join(keys)})"
    # DuckDB decodes the result for a FLOAT or a list from its sort key, which has no negative zero.
    is_exact = values[0].type.name == "float8" or not has_equal_variants(values[0].type)

    def choose_result(choices: Sequence[str]) -> str:
        index = f"list_position([{', '.join(keys)}], {extremum})"
        return extremum if is_exact and choices == keys else f"list_extract([{', '.join(choices)}], {index})"

    return _build_choice(values, choose_result)


def _build_extremum_key(value: Expression) -> str:
    """DuckDB's `greatest` and `least` compare intervals field by field, unlike its operators."""
    if value.type.name == "interval":
        return build_interval_length(value.sql)
    if value.type.element and value.type.element.name == "interval":
        return f"list_transform({value.sql}, lambda element: {build_interval_length('element')})"
    return build_sort_key(value)


def _build_choice(values: Sequence[Expression], choose_result: Callable[[Sequence[str]], str]) -> Expression:
    scales = {value.scale_sql for value in values if not value.is_null} or {None}
    scale_sql = (
        choose_result([value.display_scale_sql for value in values]) if len(scales) > 1 else scales.pop()
    )
    return values[0].replace_sql(choose_result([value.sql for value in values]), scale_sql)


def build_array(elements: Sequence[Expression], pg_type: PgType) -> Expression:
    if all(element.is_constant for element in elements):
        texts = (element.constant for element in elements)
        items = ("NULL" if text is None else _quote_element(text) for text in texts)
        return build_constant(f"{{{','.join(items)}}}", pg_type)
    items = (convert_to_text_numeric(element).sql for element in elements)
    return Expression(
        f"CAST([{', '.join(items)}] AS {get_duckdb_type(pg_type)})", pg_type, origin=list(elements)
    )


def _quote_element(text: str) -> str:
    return '"' + text.replace("\\", "\\\\").replace('"', '\\"') + '"'


def find_elements(array: Expression) -> list[Expression] | None:
    """Return the elements of a constant or of an array constructor."""
    if array.constant is not None and array.type.element:
        return [build_constant(text, array.type.element) for text in split_array_text(array.constant)]
    return array.origin if isinstance(array.origin, list) else None


def build_subscript(array: Expression, indexes: Sequence[Expression], pg_type: PgType) -> Expression:
    """Return an element, or a slice if there are two `indexes`. DuckDB would count from the end below 0."""
    bounds = ", ".join(f"CASE WHEN {index.sql} < 0 THEN 0 ELSE {index.sql} END" for index in indexes)
    return Expression(
        f"{'list_slice' if len(indexes) == 2 else 'list_extract'}({array.sql}, {bounds})", pg_type
    )


def build_row(
    names: Sequence[str], values: Sequence[Expression], pg_type: PgType, text_zone: str | None
) -> Expression:
    return Expression(
        format_record(values, text_zone), pg_type, fields=tuple(zip(names, values, strict=True))
    )


def select_field(row: Expression, index: int, pg_type: PgType) -> Expression:
    return row.fields[index][1] if row.fields else parse_record_field(row.sql, index, pg_type)


def build_ordinality(lengths: Sequence[str]) -> Expression:
    """Number the rows of the set-returning calls of one select list, whose row counts are `lengths`."""
    return Expression(f"unnest(generate_series(1, greatest({', '.join(lengths)})))", INT8)
