"""Finds the parts of HAVING that a scan can apply, so that no aggregate fails in a removed group."""

from crossfeed.model.plan import InputColumn
from crossfeed.serving.planning import syntax
from crossfeed.serving.planning.sources import Source
from crossfeed.serving.planning.syntax import Node
from crossfeed.serving.planning.values import build_choice, is_constant
from crossfeed.serving.scan.requests import Call, Value


def list_key_conditions(select: Node, source: Source) -> list[Value]:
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
    key_names = _list_key_names(select, source)
    conditions = []
    for condition in syntax.split_conjunction(select["having"]):
        names, value = source.find_used_names(condition), source.converter.find_value(condition)
        if names and key_names.issuperset(names) and value and not is_constant(value):
            for earlier in reversed(source.conditions):  # It must not fail on a row that WHERE excludes.
                value = build_choice(earlier, value, Call("NULL"))
            conditions.append(value)
    return conditions


def _aggregates_expression(select: Node, source: Source) -> bool:
    return any(
        argument["expression"]["class"] != "COLUMN_REF"
        for node in syntax.walk_tree(syntax.list_output_clauses(select), syntax.is_query)
        if syntax.get_function_name(node) in source.functions.aggregates
        for argument in node["arguments"]
    )


def _list_key_names(select: Node, source: Source) -> set[str]:
    """Return the view's grouped columns that no alias hides."""
    items = select["select_list"]
    keys = [
        node if source.find_column_name(node) else syntax.find_output(select, node) or node
        for node in select["group_expressions"]
    ]
    names = set(map(source.find_column_name, items if syntax.is_grouped_by_all(select) else keys))
    return {
        name
        for name in names
        if name
        and isinstance(source.columns[name][1], InputColumn)
        and not syntax.find_output(select, syntax.build_column(name))
    }
