"""Keys whose equality and order in DuckDB are those of the values in PostgreSQL."""

from collections.abc import Callable, Sequence

from crossfeed.planner.source_types.comparisons import format_enum_rank
from crossfeed.serving.sql.values import nodes
from crossfeed.serving.sql.values.catalog import EnumType
from crossfeed.serving.sql.values.expression import (
    MAX_PRECISION,
    NATIVE_TYPES,
    Expression,
    Padding,
    bind_once,
    raise_unsupported,
)
from crossfeed.serving.sql.values.text_format import format_text
from crossfeed.serving.wire.pg_types import NUMERIC, PgType

_PLAIN_TYPES = {*NATIVE_TYPES, "text", "varchar", "name", "unknown"}
_JSON_TRAILING_ZEROS = r"""'("(?:[^"\\]|\\.)*")|(\.\d*[1-9])0*|\.0+', '\1\2', 'g'"""


def unify_representations(values: Sequence[Expression]) -> list[Expression]:
    """Return `values`, which have one PostgreSQL type, in one DuckDB type.

    No digit is lost: a value that the common `DECIMAL` cannot hold is an error.
    """
    if values[0].type is not NUMERIC:
        return list(values)
    known = [value for value in values if not value.is_null] or values
    if not all(value.precision for value in known):
        return [convert_to_text_numeric(value) for value in values]
    scale = max(value.scale for value in known)
    precision = min(max((value.precision or 0) - value.scale for value in known) + scale, MAX_PRECISION)
    return [widen_decimal(value, precision, scale) for value in values]


def widen_decimal(value: Expression, precision: int, scale: int) -> Expression:
    """Return the same number, with the same display scale, as a `DECIMAL` whose `scale` is no smaller."""
    if (value.precision, value.scale) == (precision, scale):
        return value
    operand = value.sql if not value.is_constant else "NULL" if value.is_null else f"'{value.constant}'"
    scale_sql = value.scale_sql if value.scale == scale or value.is_null else value.display_scale_sql
    sql = nodes.build_cast(operand, f"DECIMAL({precision},{scale})")
    return Expression(sql, NUMERIC, precision, scale, scale_sql, value.is_constant, value.constant)


def convert_to_text_numeric(value: Expression) -> Expression:
    """Return `value` in the DuckDB type that `get_duckdb_type` gives. Only a `DECIMAL` changes."""
    if not value.precision:
        return value
    return Expression(format_text(value), NUMERIC, is_constant=value.is_constant, constant=value.constant)


def has_key(pg_type: PgType, is_ordered: bool) -> bool:
    """Return whether every value of `pg_type` has a sort key, or else an equality key."""
    name = (pg_type := pg_type.element or pg_type).name
    if name == "jsonb":
        return not is_ordered
    return name in _PLAIN_TYPES or name in ("numeric", "bpchar", "citext") or isinstance(pg_type, EnumType)


def has_equal_variants(pg_type: PgType) -> bool:
    """Return whether DuckDB deems values equal that functions tell apart, such as 1 month and 30 days."""
    return (pg_type.element or pg_type).name in ("interval", "float4", "float8")


def is_float_array(pg_type: PgType) -> bool:
    """DuckDB's aggregates keep a list as a sort key, which has no negative zero. The list's text has one."""
    return pg_type.name in ("_float4", "_float8")


def pass_as_text(value: Expression, select_text: Callable[[str], str]) -> Expression:
    """Return the value whose text `select_text` picks among the texts of `value`."""
    text = select_text(f"CAST({value.sql} AS VARCHAR)")
    return value.replace_sql(f"CAST({text} AS {value.duckdb_type})")


def build_equality_key(value: Expression) -> str:
    """Return SQL that is NULL where `value` is, and equal for equal values of one representation."""
    if value.type is NUMERIC and not value.precision:
        return rf"regexp_replace({value.sql}, '(\.\d*[1-9])0+$|\.0+$', '\1')"
    if value.type.name == "jsonb":
        return f"regexp_replace({value.sql}, {_JSON_TRAILING_ZEROS})"
    if isinstance(value.type, EnumType):
        return value.sql
    return _build_key(value, build_equality_key)


def build_sort_key(value: Expression) -> str:
    """Like `build_equality_key`, and the keys also have the order of the values."""
    if value.type is NUMERIC and not value.precision:
        return nodes.build_exact_call("numeric_sort_key", value.sql)
    if isinstance(value.type, EnumType):
        return f"CAST({format_enum_rank(value.type.labels, value.sql)} AS INTEGER)"
    return _build_key(value, build_sort_key)


def _build_key(value: Expression, build_part_key: Callable[[Expression], str]) -> str:
    name = value.type.name
    if name in _PLAIN_TYPES or value.precision:
        return value.sql
    if name == "bpchar":
        return value.origin.stored_sql if isinstance(value.origin, Padding) else f"rtrim({value.sql}, ' ')"
    if name == "citext":
        return f"lower({value.sql})"
    if value.type.element:
        key = build_part_key(Expression("element", value.type.element))
        return value.sql if key == "element" else f"list_transform({value.sql}, lambda element: {key})"
    if value.fields:
        return f"row({', '.join(build_part_key(field) for _, field in value.fields)})"
    return raise_unsupported(f"sorting or grouping by type {value.type.sql_name}")


def build_comparable_decimal(number: Expression, other: Expression) -> Expression:
    """Return a `DECIMAL` that compares with every value of the `DECIMAL` `other` as the text `number` does.

    It has one more digit than `other`, which is not zero if `number` is out of range or has been truncated.
    """
    assert other.precision
    precision, scale = min(other.precision + 1, MAX_PRECISION), other.scale + 1
    greatest = f"{'9' * (precision - scale)}.{'9' * scale}"

    def convert_text(text: str) -> str:
        truncated = rf"regexp_replace({text}, '(\.\d{{{other.scale}}})0*([1-9])\d*', '\1\2')"
        bound = f"CASE prefix({text}, '-') WHEN true THEN '-{greatest}' WHEN false THEN '{greatest}' END"
        target = f"DECIMAL({precision},{scale})"
        return f"coalesce(TRY_CAST({truncated} AS {target}), CAST({bound} AS {target}))"

    return Expression(bind_once(number.sql, convert_text), NUMERIC, precision, scale)
