"""JSON functions that keep the digits of numbers.

DuckDB parses a JSON number with a fraction as a double, so `19.90` becomes `19.9`. It does keep strings.
So each number of a document is turned into a string that starts with a marker, the function is applied, and
the marked strings of its result become numbers again. That is needed only if the plain result has a double.

A conversion to another type first takes the marked document apart, into a value of the same shape whose
leaves are text. Each leaf then gets its numbers back, and is converted by itself.
"""

import json
import re
from collections.abc import Callable
from dataclasses import replace
from typing import Any

import duckdb
from duckdb.sqltypes import DuckDBPyType

from crossfeed.model.types import parse_type, quote_identifier, quote_literal
from crossfeed.planner.source_types.terms import Term, TermBuilder, get_operator_name, replace_operands
from crossfeed.planner.syntax import Node

CONSTRUCTORS = {"to_json", "json_quote", "json_object", "json_array", "array_to_json", "row_to_json"}
_DOCUMENT_FUNCTIONS = {
    *CONSTRUCTORS,
    *("->", "ARRAY_EXTRACT", "STRUCT_EXTRACT", "json_extract", "json_extract_path", "json_value"),
    *("json", "json_pretty", "json_normalize", "json_strip_nulls", "json_remove"),
    *("json_merge_patch", "json_deep_merge", "json_set", "json_insert", "json_replace"),
}
_TEXT_FUNCTIONS = {"->>", "json_extract_string", "json_extract_path_text"}
_CONVERSIONS = {"OPERATOR_CAST", "from_json", "from_json_strict", "json_transform", "json_transform_strict"}
_TEXT_TYPES = ("VARCHAR", "JSON")
_EXACT_TYPE_PATTERN = re.compile("VARCHAR|JSON|DECIMAL|BIGINT|HUGEINT")

# Valid JSON has no raw control character. A string is followed by an empty pair of them, which is removed.
_QUOTE_NUMBERS = r"""
replace(replace(replace(
    regexp_replace(
        CAST({value} AS VARCHAR),
        '("(?:[^"\\]|\\.)*")|(-?\d[\d.eE+-]*)', '\1' || chr(1) || '\2' || chr(2), 'g'),
    chr(1) || chr(2), ''), chr(1), '"\u0000\u0001'), chr(2), '"')::JSON
"""
_UNQUOTE_NUMBERS = r"""
regexp_replace(
    CAST({value} AS VARCHAR), '"\\u0000\\u0001([\d.eE+-]+)"|^\x00\x01([\d.eE+-]+)$', '\1\2', 'g')
"""


def rewrite_json_function(builder: TermBuilder, node: Node, operands: list[Term]) -> Term | None:
    """Return the operator of `node` applied to `operands`, or None unless it would lose digits."""
    name = get_operator_name(node)
    if name not in _DOCUMENT_FUNCTIONS | _TEXT_FUNCTIONS | _CONVERSIONS:
        return None
    types = [builder.find_type(term) if term.reads_json else "" for term in operands]
    if not any("JSON" in sql_type for sql_type in types):
        return None
    if not (result_type := builder.find_type(Term(replace_operands(node, operands)))):
        return None
    if name in _CONVERSIONS and types[0] == "JSON":
        return _rewrite_conversion(builder, node, operands[0], result_type)
    is_constructor = name in CONSTRUCTORS or (name, result_type) == ("OPERATOR_CAST", "JSON")
    if not is_constructor and "JSON" not in types:
        return None
    forms = [
        term.json_forms
        or (term, builder.build_term(_map_leaves("$1", parse_type(sql_type), _quote_leaf), term))
        if "JSON" in sql_type
        else (term, term)
        for term, sql_type in zip(operands, types, strict=True)
    ]
    plain, quoted = (Term(replace_operands(node, list(terms))) for terms in zip(*forms, strict=True))
    unquoted = _map_leaves("$2", parse_type(result_type), _unquote_leaf)
    template = rf"CASE WHEN regexp_matches(CAST($1 AS VARCHAR), '\d[.e]') THEN {unquoted} ELSE $1 END"
    return replace(builder.build_term(template, plain, quoted), json_forms=(plain, quoted))


def _rewrite_conversion(builder: TermBuilder, node: Node, document: Term, result_type: str) -> Term | None:
    name = get_operator_name(node)
    is_cast = name == "OPERATOR_CAST"
    if (is_cast and result_type in _TEXT_TYPES) or not _EXACT_TYPE_PATTERN.search(result_type):
        return None
    is_strict = not node["try_cast"] if is_cast else name.endswith("_strict")
    cast = "CAST" if is_strict else "TRY_CAST"

    def format_conversion(value: str, sql_type: DuckDBPyType) -> str:
        if is_cast:
            return f"{cast}({value} AS {sql_type})"
        return f"{name}({value}, {quote_literal(json.dumps(str(sql_type)))})"

    def convert_leaf(value: str, sql_type: DuckDBPyType) -> str:
        if str(sql_type) in _TEXT_TYPES:
            return _unquote_leaf(value, sql_type)
        text = _UNQUOTE_NUMBERS.format(value=value)
        converted = format_conversion(f"CAST({text} AS JSON)", sql_type)
        if not re.fullmatch(r"DECIMAL.*|U?(BIG|HUGE)INT", str(sql_type)):
            return converted
        # Below 2 ** 52, a double is precise enough for an integer. A JSON string is no DOUBLE.
        minimum = 0 if sql_type.id == "decimal" else 2**52
        exact = f"{cast}({text} AS {sql_type})"
        return f"CASE WHEN abs(TRY_CAST({text} AS DOUBLE)) >= {minimum} THEN {exact} ELSE {converted} END"

    sql_type = parse_type(result_type)
    parts = format_conversion(_QUOTE_NUMBERS.format(value="$1"), _build_text_shape(sql_type))
    return builder.build_term(_map_leaves(parts, sql_type, convert_leaf), document)


def _quote_leaf(value: str, sql_type: DuckDBPyType) -> str:
    return _QUOTE_NUMBERS.format(value=value) if str(sql_type) == "JSON" else value


def _unquote_leaf(value: str, sql_type: DuckDBPyType) -> str:
    return f"CAST({_UNQUOTE_NUMBERS.format(value=value)} AS {sql_type})"


def _build_text_shape(sql_type: DuckDBPyType) -> DuckDBPyType:
    """Return `sql_type` with JSON in place of each leaf but VARCHAR. A map's keys are no leaves."""
    children: dict[str, Any] = (
        dict(sql_type.children) if sql_type.id in ("list", "array", "map", "struct") else {}
    )
    if sql_type.id == "list":
        return duckdb.list_type(_build_text_shape(children["child"]))
    if sql_type.id == "array":
        return duckdb.array_type(_build_text_shape(children["child"]), children["size"])
    if sql_type.id == "map":
        return duckdb.map_type(children["key"], _build_text_shape(children["value"]))
    if sql_type.id == "struct":
        return duckdb.struct_type({name: _build_text_shape(child) for name, child in children.items()})
    return sql_type if sql_type.id == "varchar" else parse_type("JSON")


def _map_leaves(value: str, sql_type: DuckDBPyType, convert: Callable[[str, DuckDBPyType], str]) -> str:
    """Return SQL that applies `convert` to each leaf of `value`, which has the shape of `sql_type`."""
    if sql_type.id not in ("list", "array", "map", "struct"):
        return convert(value, sql_type)
    children: dict[str, Any] = dict(sql_type.children)
    if sql_type.id == "struct":
        fields = ", ".join(
            f"{quote_identifier(name)} := "
            + _map_leaves(f"struct_extract(element, {quote_literal(name)})", child, convert)
            for name, child in children.items()
        )
        body = f"CASE WHEN element IS NOT NULL THEN struct_pack({fields}) END"
        return f"list_transform([{value}], lambda element: {body})[1]"
    if sql_type.id == "map":
        item = _map_leaves("struct_extract(element, 'value')", children["value"], convert)
        entry = f"struct_pack(key := struct_extract(element, 'key'), value := {item})"
        return f"map_from_entries(list_transform(map_entries({value}), lambda element: {entry}))"
    # As a direct argument of `list_transform`, the operator `->` would be read as a lambda.
    item = _map_leaves("element", children["child"], convert)
    elements = f"list_transform(coalesce({value}), lambda element: {item})"
    return elements if sql_type.id == "list" else f"CAST({elements} AS {sql_type})"
