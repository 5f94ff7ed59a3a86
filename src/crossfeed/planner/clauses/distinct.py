"""Rewrites the forms of `DISTINCT` as grouping or ranking."""

from crossfeed.planner.clauses.select import find_select_item
from crossfeed.planner.sandbox import Sandbox
from crossfeed.planner.syntax import Node, build_refusal, iterate_nodes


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
        _check_star_names(query, [*targets, *(item["expression"] for item in orders)])
        [condition] = sandbox.parse_query("SELECT row_number() OVER () = 1")["select_list"]
        condition["left"] |= {
            "partitions": [find_select_item(target, items) for target in targets],
            "orders": [item | {"expression": find_select_item(item["expression"], items)} for item in orders],
        }
        return plain | {"qualify": condition}
    grouped = sandbox.parse_query("SELECT * FROM (SELECT 1) AS distinct_rows GROUP BY ALL")
    grouped["from_table"]["subquery"]["node"] = plain
    return grouped


def _check_star_names(query: Node, keys: list[Node]) -> None:
    """Refuse `keys` that may name an output of `*` which differs from the input column of that name."""
    names = {key["column_names"][0].lower() for key in keys if len(key.get("column_names", ())) == 1}
    has_merged_name = any(
        node["ref_type"] == "NATURAL" or not names.isdisjoint(map(str.lower, node["using_columns"]))
        for node in iterate_nodes(query["from_table"])
        if node["type"] == "JOIN" and node["join_type"] != "INNER"
    )
    for star in (item for item in query["select_list"] if names and item["class"] == "STAR"):
        if star["replace_list"] or star["rename_list"] or (star["relation_name"] and has_merged_name):
            raise build_refusal(
                "DISTINCT ON with REPLACE, RENAME, or table.* over an outer join with USING,",
                "List the columns, or qualify the names in DISTINCT ON and ORDER BY.",
            )
