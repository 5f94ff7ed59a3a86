"""Finds the parts of HAVING that a scan can apply, so that no aggregate fails in a removed group."""

from collections.abc import Mapping, Sequence

from crossfeed.model.plan import InputColumn
from crossfeed.model.schema import Column
from crossfeed.serving.planning.sources import Source
from crossfeed.serving.planning.values import build_choice
from crossfeed.serving.scan_requests import Call, Value
from crossfeed.serving.sql import syntax
from crossfeed.serving.sql.syntax import Node

# Equal values of these types are identical, and no comparison with that kind of literal fails on a row.
_LITERAL_KINDS_BY_TYPE = {
    **dict.fromkeys(("VARCHAR", "DATE", "UUID"), "STRING"),
    **dict.fromkeys(("TINYINT", "SMALLINT", "INTEGER", "BIGINT"), "INTEGER"),
    "BOOLEAN": "BOOLEAN",
}
_PREDICATE_TYPE_PREFIXES = ("COMPARE_", "OPERATOR_IS_NULL", "OPERATOR_IS_NOT_NULL")
_PATTERN_FUNCTIONS = {"~~", "!~~", "~~*", "!~~*", "regexp_matches", "regexp_full_match"}


def list_key_conditions(select: Node, source: Source, view_columns: Sequence[Column]) -> list[Value]:
    """Return the conditions that read only grouped columns. `source` has the pushed parts of WHERE."""
    if (
        not select.get("having")
        or select.get("where_clause")
        or len(select["group_sets"]) > 1
        or source.is_joined
        or not source.is_preserved
        or not _aggregates_expression(select, source)
    ):
        return []
    key_types = _get_key_types(select, source, view_columns)
    conditions = []
    for condition in syntax.split_conjunction(select["having"]):
        value = source.converter.find_value(condition)
        if value and _is_total_predicate(condition, source, key_types):
            for earlier in reversed(source.conditions):  # It must not fail on a row that WHERE excludes.
                value = build_choice(earlier, value, Call("NULL"))
            conditions.append(value)
    return conditions


def _is_total_predicate(node: Node, source: Source, key_types: Mapping[str, str]) -> bool:
    """Return whether `node` only compares keys with literals, so that it cannot fail or split a group."""
    if node["class"] == "CONJUNCTION" or node["type"] == "OPERATOR_NOT":
        return all(_is_total_predicate(child, source, key_types) for child in node["children"])
    if node["class"] == "COLUMN_REF":
        return key_types.get(source.find_column_name(node) or "") == "BOOLEAN"
    is_pattern = syntax.get_function_name(node) in _PATTERN_FUNCTIONS and not syntax.get_column_path(node)
    operands = [item for item in syntax.walk_tree(node) if "class" in item and item is not node]
    variables = [item for item in operands if item["class"] != "CONSTANT"]
    if len(variables) != 1 or not (is_pattern or node["type"].startswith(_PREDICATE_TYPE_PREFIXES)):
        return False
    if is_pattern and node["arguments"][0] != {"name": "", "expression": variables[0]}:
        return False  # A key may be an invalid pattern.
    kind = _LITERAL_KINDS_BY_TYPE.get(key_types.get(source.find_column_name(variables[0]) or "", ""))
    literals = [item.get("literal", {}) for item in operands if item["class"] == "CONSTANT"]
    return bool(kind) and all(literal.get("kind") == kind for literal in literals)


def _aggregates_expression(select: Node, source: Source) -> bool:
    return any(
        argument["expression"]["class"] != "COLUMN_REF"
        for node in syntax.walk_tree(syntax.list_output_clauses(select), syntax.is_query)
        if syntax.get_function_name(node) in source.functions.aggregates
        for argument in node["arguments"]
    )


def _get_key_types(select: Node, source: Source, view_columns: Sequence[Column]) -> dict[str, str]:
    """Return the type of each grouped column of the view that no alias hides."""
    types: dict[Value, str] = {InputColumn(0, column.name): column.type for column in view_columns}
    items = select["select_list"]
    keys = [
        node if source.find_column_name(node) else syntax.find_output(select, node) or node
        for node in select["group_expressions"]
    ]
    names = set(map(source.find_column_name, items if syntax.is_grouped_by_all(select) else keys))
    return {
        name: types[source.columns[name][1]]
        for name in names
        if name
        and source.columns[name][1] in types
        and not syntax.find_output(select, syntax.build_column(name))
    }
