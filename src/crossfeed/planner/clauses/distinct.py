"""Rewrites the forms of `DISTINCT` as grouping or ranking."""

from crossfeed.planner.clauses.select import find_select_item
from crossfeed.planner.sandbox import Sandbox
from crossfeed.planner.syntax import Node, build_refusal


def rewrite_distinct(query: Node, sandbox: Sandbox) -> Node:
    modifiers = {modifier["type"]: modifier for modifier in query["modifiers"]}
    distinct = modifiers.get("DISTINCT_MODIFIER")
    plain: Node = query | {"modifiers": []}
    if query.get("setop_all") is False:
        plain |= {"setop_all": True}
    elif not distinct:
        return query
    elif targets := distinct["distinct_on_targets"]:
        if query["qualify"]:
            raise build_refusal("DISTINCT ON together with QUALIFY", "Nest subqueries.")
        items, orders = query["select_list"], modifiers.get("ORDER_MODIFIER", {}).get("orders", [])
        [condition] = sandbox.parse_query("SELECT row_number() OVER () = 1")["select_list"]
        condition["left"] |= {
            "partitions": [find_select_item(target, items) for target in targets],
            "orders": [item | {"expression": find_select_item(item["expression"], items)} for item in orders],
        }
        return plain | {"qualify": condition}
    grouped = sandbox.parse_query("SELECT * FROM (SELECT 1) AS distinct_rows GROUP BY ALL")
    grouped["from_table"]["subquery"]["node"] = plain
    return grouped
