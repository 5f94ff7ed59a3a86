"""Rewrites a view's SQL where DuckDB's result would differ from the one that the manual specifies."""

from contextlib import closing

from crossfeed.planner.sandbox import Sandbox
from crossfeed.planner.source_types.terms import list_operands
from crossfeed.planner.syntax import Node, iterate_nodes, overwrite_node


def keep_filters_above_windows(query: Node) -> None:
    """DuckDB moves a filter on a partition column below its window, even if it tells `-0.0` from `0.0`."""
    for node in list(iterate_nodes(query)):
        for key in node.get("partitions", ()):
            operator = {"class": "OPERATOR", "type": "OPERATOR_COALESCE", "alias": ""}
            overwrite_node(key, operator | {"children": [dict(key), dict(key)]})


def widen_products(query: Node) -> None:
    """Compute the products that a sum may read with 38 digits, as an aggregate with two levels does."""
    with closing(Sandbox()) as sandbox:
        widening = sandbox.parse_query("SELECT 1::HUGEINT * 1")["select_list"][0]
    one, factor = widening["arguments"]
    pending: list[Node] = []
    for node in iterate_nodes(query):
        if node.get("function_name", "").lower() in ("sum", "avg", "mean"):
            pending += list_operands(node)
        elif node["type"] == "SELECT_NODE" and not node["group_expressions"]:
            pending += node["select_list"]
    while pending:
        if (node := pending.pop()).get("function_name") == "*":
            left, right = node["arguments"]
            pending += [left["expression"], right["expression"]]
            wide_left = widening | {"arguments": [one, factor | {"expression": left["expression"]}]}
            node["arguments"] = [left | {"expression": wide_left}, right]
