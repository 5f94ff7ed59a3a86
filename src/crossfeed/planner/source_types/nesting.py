"""Tracks the source types of the values in structs, maps and lists of lists.

A value that is read back has the type with which it went in. Where that is not known, it can be output, but a
comparison that would differ from one of plain text is refused.
"""

import re
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import replace
from typing import Literal

from crossfeed.model.types import SourceType, parse_type
from crossfeed.planner.source_types import list_functions
from crossfeed.planner.source_types.comparisons import BINARY_COLLATION
from crossfeed.planner.source_types.terms import Term, TermBuilder, get_operator_name
from crossfeed.planner.syntax import Node, build_refusal

# Names are without the prefix `list_` or `array_`.
_CONSTRUCTORS = {"row", "zip", "struct_pack", "struct_insert", "struct_update", "struct_concat"}
_MEMBER_ACCESSES = {"STRUCT_EXTRACT", "ARRAY_EXTRACT", "struct_extract", "struct_extract_at", "extract"}
_MAP_MEMBERS = {"map_keys": "key"} | dict.fromkeys(
    ("map_values", "map_extract", "map_extract_value", "element_at"), "value"
)
_CHOICES = {
    *("OPERATOR_COALESCE", "OPERATOR_TRY", "CASE_EXPR", "if", "ifnull", "nullif", "greatest", "least"),
    *list_functions.CONCATENATIONS,
}
_COMBINATIONS = {*_CHOICES, "ARRAY_CONSTRUCTOR", "value", "pack", "resize", "map_concat"}
_SELECTIONS = {
    *(list_functions.EXTRACTIONS | list_functions.SELECTIONS),
    *(list_functions.ORDERINGS | list_functions.DEDUPLICATIONS),
    *("flatten", "repeat", "map_entries", "struct_values"),
}
_CONVERSION_PATTERN = re.compile(
    r"OPERATOR_CAST|to_string|string_agg|listagg|group_concat|struct_keys|concat_ws|format|printf|typeof|json|->"
)


class NestedType(SourceType, frozen=True):
    """The `source_type` of such a value, or of a list of them. No plan stores one.

    | `shape` | `members` |
    |---|---|
    | `fields` | Each field of a struct by its lowercase name, or the `key` and the `value` of a map |
    | `lists` | The innermost elements |
    | `unknown` | The types that any text in the value may have |
    """

    shape: Literal["fields", "lists", "unknown"] = "unknown"
    members: tuple[tuple[str, SourceType | None], ...] = ()


def erase_nested_type(term: Term) -> Term:
    return replace(term, source_type=None) if isinstance(term.source_type, NestedType) else term


def assign_source_type(term: Term, source_type: SourceType | None, sql_type: str) -> Term:
    """Return `term`, which has `sql_type`, with `source_type` for what is below all its levels of lists."""
    if isinstance(source_type, NestedType) and source_type.shape == "lists":
        [(_, source_type)] = source_type.members
    if source_type is None or "VARCHAR" not in sql_type:
        return replace(term, source_type=None)
    if not isinstance(source_type, NestedType) and sql_type.count("[") > 1:
        source_type = NestedType("other", shape="lists", members=(("", source_type),))
    return replace(term, source_type=source_type, is_list=sql_type.endswith("]"))


def find_member_type(source_type: SourceType | None, key: str | int) -> SourceType | None:
    """Return the type of the field whose name, or whose position from 1, is `key`."""
    members = _get_fields(source_type)
    if isinstance(key, int):
        key = dict(enumerate(members, 1)).get(key, "")
    return members.get(_fold_case(key), _build_unknown_type([source_type]))


def merge_types(types: Sequence[SourceType | None]) -> SourceType | None:
    """Return the type of a value that has one of `types`."""
    if len(set(types)) == 1:
        return types[0]
    names = {tuple(_get_fields(item)) for item in types if item}
    if len(names) != 1 or () in names:
        return _build_unknown_type(types)
    return _build_fields_type(
        {name: merge_types([find_member_type(item, name) for item in types]) for name in names.pop()}
    )


def check_comparison(operands: Iterable[Term], is_ordered: bool) -> None:
    """Refuse a comparison of `operands` if a nested value in them does not compare as its text does."""
    kinds = ("citext", "collated", *(("enum", "other") if is_ordered else ()))
    nested = (term.source_type for term in operands if isinstance(term.source_type, NestedType))
    if any(item.kind in kinds and item != BINARY_COLLATION for item in _list_leaf_types(nested)):
        raise build_refusal(
            "this comparison of a PostgreSQL type such as citext or an enum in or from a nested value",
            "Compare the value before it is nested, or cast it to VARCHAR to compare its text.",
        )


def infer_source_type(builder: TermBuilder, node: Node, operands: Sequence[Term]) -> SourceType | None:
    """Return the type for `assign_source_type` of an operator to which no other rule has given one."""
    name = list_functions.get_function_name(node, operands)
    types = [None if term.kind == "numeric" else term.source_type for term in operands]
    if not any(types) or _CONVERSION_PATTERN.search(name):
        return None
    if name in _CONSTRUCTORS:
        fields: dict[str, SourceType | None] = {}
        for index, (argument, source_type) in enumerate(zip(node["arguments"], types, strict=True)):
            if name == "struct_concat" or (index == 0 and name in ("struct_insert", "struct_update")):
                if not (field_names := _list_field_names(builder.find_type(operands[index]))):
                    return _build_unknown_type(types)
                fields |= {key: find_member_type(source_type, key) for key in field_names}
            else:
                fields[_fold_case(argument["name"]) or str(index + 1)] = source_type
        return _build_fields_type(fields)
    if list_functions.is_transform(name) or name == "reduce":
        return types[1]
    is_nested = any(isinstance(item, NestedType) for item in types)
    has_list = any(term.is_list and term.source_type for term in operands)
    has_list |= get_operator_name(node) in ("list_pack", "array_value")
    if not is_nested and (name in _CHOICES or not has_list):
        return None
    sql_types = ["" if term.node["class"] == "LAMBDA" else builder.find_type(term) for term in operands]
    if name in _MEMBER_ACCESSES and sql_types[0].endswith(")"):
        literal = operands[1].node.get("literal", {})
        key = int(literal["text"]) if literal.get("kind") == "INTEGER" else literal.get("text", "")
        return find_member_type(types[0], "value" if sql_types[0].startswith("MAP") else key)
    if name in _MAP_MEMBERS:
        return find_member_type(types[0], _MAP_MEMBERS[name])
    if name == "map":
        return _build_fields_type(dict(zip(("key", "value"), types, strict=False)))
    if name == "map_from_entries" and len(entry := _get_fields(types[0])) == 2:
        return _build_fields_type(dict(zip(("key", "value"), entry.values(), strict=True)))
    if name in ("||", "concat") and not any(sql_type.endswith("]") for sql_type in sql_types):
        return None
    if name in _COMBINATIONS:
        return merge_types([item for item, sql in zip(types, sql_types, strict=True) if "VARCHAR" in sql])
    containers = [item for item, sql in zip(types, sql_types, strict=True) if item and sql != "VARCHAR"]
    return types[0] if containers and name in _SELECTIONS else _build_unknown_type(containers)


def _fold_case(field_name: str) -> str:
    """DuckDB ignores the case of ASCII letters only."""
    return field_name.encode().lower().decode()


def _list_field_names(sql_type: str) -> list[str]:
    """Return the lowercase field names of `sql_type`, or none unless it is a struct with named fields."""
    if not (sql_type.startswith("STRUCT(") and sql_type.endswith(")")):
        return []
    return [_fold_case(name) for name, _ in parse_type(sql_type).children]


def _get_fields(source_type: SourceType | None) -> dict[str, SourceType | None]:
    if isinstance(source_type, NestedType) and source_type.shape == "fields":
        return dict(source_type.members)
    return {}


def _build_fields_type(fields: Mapping[str, SourceType | None]) -> NestedType | None:
    return (
        NestedType("other", shape="fields", members=tuple(fields.items())) if any(fields.values()) else None
    )


def _build_unknown_type(types: Iterable[SourceType | None]) -> NestedType | None:
    members = tuple(("", item) for item in dict.fromkeys(_list_leaf_types(types)))
    return NestedType("other", members=members) if members else None


def _list_leaf_types(types: Iterable[SourceType | None]) -> list[SourceType]:
    leaves: list[SourceType] = []
    for item in filter(None, types):
        leaves += _list_leaf_types(t for _, t in item.members) if isinstance(item, NestedType) else [item]
    return leaves
