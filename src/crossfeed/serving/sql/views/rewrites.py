"""Rewrites the forms of the emitter's SQL that only a gateway's DuckDB runs, or that the planner refuses."""

from collections.abc import Iterator

import msgspec

from crossfeed.model.types import quote_literal
from crossfeed.planner.clauses.grouping import is_aggregate
from crossfeed.planner.clauses.state import iterate_expression
from crossfeed.planner.sandbox import Sandbox
from crossfeed.planner.source_types.terms import list_operands
from crossfeed.planner.syntax import Node, iterate_nodes, overwrite_node
from crossfeed.serving.sql.templates.fallback_runner import FALLBACK_FUNCTION, FallbackRequest
from crossfeed.serving.sql.templates.registry import COMMON_INPUT_PATTERNS
from crossfeed.serving.sql.templates.result_sizes import SIZE_CHECK_FUNCTION
from crossfeed.serving.sql.values.expression import raise_unsupported
from crossfeed.serving.sql.values.time_zones import OFFSET_FUNCTION
from crossfeed.serving.wire.pg_types import TYPES_BY_OID

_MERGED_FIELD = "has_merged_groups"
_TEXT_CAST_NAMES = {
    f"the cast to {item.sql_name}" for item in TYPES_BY_OID.values() if item.name in COMMON_INPUT_PATTERNS
}


def rewrite_for_planner(query: Node, sandbox: Sandbox) -> None:
    """Edit `query` in place, from its leaves."""
    for node in reversed(list(iterate_nodes(query))):
        name = node.get("function_name")
        if name == FALLBACK_FUNCTION:
            overwrite_node(node, _parse_expression(_replace_fallback(node, sandbox), sandbox))
        elif name == SIZE_CHECK_FUNCTION:
            overwrite_node(node, _parse_expression("true", sandbox))
        elif name == OFFSET_FUNCTION:
            zone = list_operands(node)[0]["literal"]["text"]
            raise_unsupported(f"the time zone {zone}, for which DuckDB has other rules than PostgreSQL,")
        elif node["type"] == "SELECT_NODE":
            _merge_correlated_groups(node)
        elif node["type"] == "JOIN":
            node["right"] = _convert_lateral_unnest(node["right"], sandbox)


def _parse_expression(sql: str, sandbox: Sandbox) -> Node:
    expression: Node = sandbox.parse_query(f"SELECT {sql}")["select_list"][0]
    return expression


def _replace_fallback(call: Node, sandbox: Sandbox) -> str:
    """Refuse a call that needs PostgreSQL. A cast needs it only for unusual text, which becomes an error."""
    request, _, _, arguments, _ = list_operands(call)
    name = msgspec.json.decode(request["literal"]["text"], type=FallbackRequest).name
    if name not in _TEXT_CAST_NAMES:
        raise_unsupported(f"this use of {name}")
    message = quote_literal(f"{name} needs text in the standard format of that type: ")
    return f"CAST(CAST({message} || {sandbox.format_expression(arguments)} AS BOOLEAN) AS VARCHAR)"


def _get_subquery(table: Node) -> Node | None:
    query = table["subquery"]["node"] if table["type"] == "SUBQUERY" else None
    return query if query and query["type"] == "SELECT_NODE" and not query["modifiers"] else None


def _iterate_references(node: Node) -> Iterator[Node]:
    """Yield the qualified column references. The emitter's aliases are unique in a statement."""
    return (part for part in iterate_nodes(node) if len(part.get("column_names", ())) == 2)


def _is_correlated(query: Node) -> bool:
    aliases = {part.get("alias") for part in iterate_nodes(query)}
    return any(part["column_names"][0] not in aliases for part in _iterate_references(query))


def _has_aggregate(items: list[Node]) -> bool:
    return any(is_aggregate(part) for item in items for part in iterate_expression(item))


def _merge_correlated_groups(select: Node) -> None:
    """Groups are emitted as a subquery in `FROM`, where the planner allows no reference to an outer query."""
    alias, groups = select["from_table"].get("alias"), _get_subquery(select["from_table"])
    if (
        not (groups and _is_correlated(groups))
        or select["group_sets"]
        or _has_aggregate(select["select_list"])
    ):
        return
    if groups.get(_MERGED_FIELD) or groups["from_table"]["type"] == "EXPRESSION_LIST":
        return
    items = {item["alias"]: item for item in groups["select_list"]}
    references = [item for item in _iterate_references(select) if item["column_names"][0] == alias]
    if not (groups["group_sets"] or _has_aggregate([items[item["column_names"][1]] for item in references])):
        return
    for reference in references:
        overwrite_node(reference, items[reference["column_names"][1]] | {"alias": reference["alias"]})
    select |= {"having": select["where_clause"], _MERGED_FIELD: True}
    select |= {key: groups[key] for key in ("from_table", "where_clause", "group_expressions", "group_sets")}


def _convert_lateral_unnest(table: Node, sandbox: Sandbox) -> Node:
    """Return `(SELECT unnest(x) AS c1)` as a table function, also if its second column is the ordinality."""
    query = _get_subquery(table)
    if not query or query["from_table"]["type"] != "EMPTY" or query["where_clause"]:
        return table
    call, *others = query["select_list"]
    if call.get("function_name") != "unnest":
        return table
    elements = sandbox.format_expression(list_operands(call)[0])
    ordinality = _parse_expression(f"unnest(generate_series(1, greatest(len({elements}))))", sandbox)
    if list(map(sandbox.format_expression, others)) not in ([], [sandbox.format_expression(ordinality)]):
        return table
    names = f"WITH ORDINALITY {table['alias']}(c1, c2)" if others else f"{table['alias']}(c1)"
    function: Node = sandbox.parse_query(f"FROM unnest({elements}) {names}")["from_table"]
    return function
