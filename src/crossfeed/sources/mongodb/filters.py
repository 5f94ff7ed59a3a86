"""A predicate as a query filter that keeps every document whose row passes it in DuckDB.

A comparison is left to the server only for the BSON types in which both systems agree. A document with any
other type passes, and so does one whose value may not fit its column, so that the decoder can report it.
"""

import math
from collections.abc import Iterator, Mapping
from dataclasses import dataclass
from typing import Any

import pyarrow as pa

from crossfeed.model.predicates import Comparison, Predicate
from crossfeed.model.schema import Column
from crossfeed.model.types import get_arrow_type
from crossfeed.sources.mongodb import raw_bson
from crossfeed.sources.mongodb.candidates import build_in_condition, encode_candidates
from crossfeed.sources.mongodb.error_filters import ALL_TYPES, Filter, list_error_filters
from crossfeed.sources.mongodb.raw_bson import RawValues, list_prefixes
from crossfeed.sources.predicates import parse_constants

_OPERATORS = {"<": "$lt", "<=": "$lte", ">": "$gt", ">=": "$gte"}
_INTEGER_TYPES = {raw_bson.INT32, raw_bson.INT64}
_NUMBER_TYPES = _INTEGER_TYPES | {raw_bson.DOUBLE, raw_bson.DECIMAL128}


@dataclass(frozen=True)
class QueryField:
    """A column that a query can compare. `is_id` marks the key column `_id`, which is never NULL."""

    column: Column
    path: str
    is_id: bool = False


def build_filter(
    predicate: Predicate, fields: Mapping[str, QueryField], has_collation: bool, path_prefix: str = ""
) -> Filter:
    """Return a filter for the clauses of `predicate` whose columns are all in `fields`.

    With `has_collation`, the server may consider different strings equal, and order them in any way.
    """
    clauses = []
    for clause in predicate:
        if clause and all(comparison.column in fields for comparison in clause):
            alternatives: list[Filter] = []
            for comparison in clause:
                alternatives += _list_alternatives(
                    comparison, fields[comparison.column], has_collation, path_prefix
                )
            for field in dict.fromkeys(fields[comparison.column] for comparison in clause):
                alternatives += list_error_filters(field.path, field.column.type, path_prefix)
            clauses.append({"$or": alternatives})
    return {"$and": clauses} if clauses else {}


def _list_alternatives(
    comparison: Comparison, field: QueryField, has_collation: bool, path_prefix: str
) -> Iterator[Filter]:
    path = path_prefix + field.path
    if comparison.operator == "IS ERROR":
        return
    yield _build_comparison(comparison, field, has_collation, path)
    other_types = ALL_TYPES - _get_compared_types(comparison, field.column.type)
    yield {path: {"$type": sorted(other_types if field.is_id else other_types - {raw_bson.NULL})}}
    for ancestor in list_prefixes(field.path)[:-1]:
        yield {path_prefix + ancestor: {"$type": raw_bson.ARRAY}}


def _get_compared_types(comparison: Comparison, sql_type: str) -> set[int]:
    if comparison.modulus:
        return _INTEGER_TYPES
    if sql_type == "VARCHAR" and comparison.operator == "IN":
        return _NUMBER_TYPES | {raw_bson.STRING, raw_bson.OBJECT_ID, raw_bson.BINARY}
    if pa.types.is_temporal(get_arrow_type(sql_type)):
        return {raw_bson.DATE}
    types = {"VARCHAR": {raw_bson.STRING}, "UUID": {raw_bson.BINARY}, "BOOLEAN": {raw_bson.BOOLEAN}}
    return types.get(sql_type, _NUMBER_TYPES)


def _build_comparison(comparison: Comparison, field: QueryField, has_collation: bool, path: str) -> Filter:
    """Return a filter that is right, or too wide, for NULL and for the compared types."""
    operator, sql_type = comparison.operator, field.column.type
    is_not_null = {path: {"$ne": None}}
    if operator in ("IS NULL", "IS NOT NULL"):
        return {path: None} if operator == "IS NULL" else is_not_null
    values = parse_constants(comparison, sql_type)
    condition = build_in_condition(encode_candidates(values, sql_type, field.is_id))
    constants = RawValues.from_document(condition.raw).get_python(0)["$in"]
    if pa.types.is_integer(values.type):
        constants = [constant for constant in constants if not isinstance(constant, float)]
    if comparison.modulus:
        return _compare_remainder(comparison, path, constants) if comparison.modulus < 2**63 else is_not_null
    if operator == "IN":
        return {path: {"$in": constants}}
    if sql_type == "VARCHAR":
        if has_collation:
            return is_not_null
        constants = values.to_pylist()
    # Other candidates are rounded: a timestamp to milliseconds, and a fraction to a double or a decimal.
    is_exact = pa.types.is_integer(values.type) or sql_type in ("VARCHAR", "UUID", "BOOLEAN", "DATE")
    if operator == "NOT IN":
        return {path: {"$nin": [None, *constants]}} if is_exact else is_not_null
    if sql_type == "DOUBLE" and math.isnan(constants[0]):
        return is_not_null
    name = _OPERATORS[operator if is_exact else f"{operator[0]}="]
    alternatives: list[Filter] = [{path: {name: constant}} for constant in constants]
    if sql_type == "DOUBLE" and operator[0] == ">":
        alternatives.append({path: math.nan})  # DuckDB's greatest number is MongoDB's least.
    return {"$or": alternatives}


def _compare_remainder(comparison: Comparison, path: str, constants: list[Any]) -> Filter:
    remainder = {"$mod": [f"${path}", comparison.modulus]}
    condition: Filter = {"$in": [remainder, constants]}
    if comparison.operator == "NOT IN":
        condition = {"$not": condition}
    elif comparison.operator != "IN":
        condition = {_OPERATORS[comparison.operator]: [remainder, constants[0]]}
    return {"$expr": {"$cond": [{"$isNumber": f"${path}"}, condition, False]}}
