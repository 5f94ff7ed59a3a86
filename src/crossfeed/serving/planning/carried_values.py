"""Converts values of any DuckDB type to flat Arrow columns, and back."""

import re

from crossfeed.model.types import get_carried_type

STATE_TYPE = "AGGREGATE_STATE"
# A cast to text and back does not restore these.
_UNCARRIED_TYPES = ("UNION(", "VARIANT", "TUPLE(", '"NULL"', "GEOMETRY", "TYPE", STATE_TYPE)


def is_carried(sql_type: str) -> bool:
    """Return whether a value of `sql_type` can be restored from the type's name and its text."""
    return not any(name in sql_type for name in _UNCARRIED_TYPES)


def list_carrying_types(sql_type: str) -> list[str]:
    """Return the types through which a value of `sql_type` is cast to a flat one."""
    return list(dict.fromkeys([_replace_nested_json(sql_type), get_carried_type(sql_type)]))


def build_carried_value(value_sql: str, sql_type: str) -> str:
    return _build_casts(value_sql, *list_carrying_types(sql_type))


def build_restored_value(value_sql: str, sql_type: str) -> str:
    return _build_casts(value_sql, _replace_nested_json(sql_type), sql_type)


def _build_casts(value_sql: str, *sql_types: str) -> str:
    for sql_type in dict.fromkeys(sql_types):
        value_sql = f"CAST({value_sql} AS {sql_type})"
    return value_sql


def _replace_nested_json(sql_type: str) -> str:
    """DuckDB cannot read back the text of a list of JSON values that has a NULL."""
    return re.sub(r"""("[^"]*"|'[^']*')|\bJSON(?=[\[,)])""", lambda match: match[1] or "VARCHAR", sql_type)
