"""Rewrites `DISTINCT`, `EXCEPT` and `INTERSECT` as grouping, and `DISTINCT ON` and `LIMIT` as ranking."""

from crossfeed.model.schema import HIDDEN_COLUMN_PREFIX
from crossfeed.planner.clauses.select import find_select_item
from crossfeed.planner.sandbox import Sandbox
from crossfeed.planner.syntax import Node, build_refusal, iterate_nodes


def rewrite_modifiers(query: Node, sandbox: Sandbox) -> Node:
    """If the result still has modifiers, its `QUALIFY` has the same effect, and only one of them applies."""
    modifiers = {key: value for modifier in query["modifiers"] for key, value in modifier.items()}
    if modifiers.get("distinct_on_targets") or "limit" in modifiers:
        return query | {"qualify": _build_rank_condition(query, modifiers, sandbox)}
    if query.get("setop_type") in ("EXCEPT", "INTERSECT"):
        return _rewrite_set_operation(query, sandbox)
    if not modifiers and query.get("setop_all", True):
        return query
    grouped = sandbox.parse_query("SELECT * FROM (SELECT 1) AS distinct_rows GROUP BY ALL")
    changes: Node = {"modifiers": []} if modifiers else {"setop_all": True}
    grouped["from_table"]["subquery"]["node"] = query | changes
    return grouped


def _rewrite_set_operation(query: Node, sandbox: Sandbox) -> Node:
    """Count the copies of each row on either side of a union."""
    side, copies = f"{HIDDEN_COLUMN_PREFIX}is_left", f"{HIDDEN_COLUMN_PREFIX}copy_count"
    left, right = f"count(*) FILTER ({side})", f"count(*) FILTER (NOT {side})"
    if query["setop_type"] == "INTERSECT":
        count = f"least({left}, {right})"
    else:
        count = f"{left} - {right}" if query["setop_all"] else f"CAST({right} = 0 AS INTEGER)"
    union = f"SELECT *, true AS {side} FROM (SELECT 1) a UNION ALL SELECT *, false FROM (SELECT 1) b"
    groups = f"FROM ({union}) both_sides GROUP BY ALL HAVING {count} > 0"
    sql = f"SELECT * EXCLUDE ({side}) {groups}"
    if query["setop_all"]:
        counted = f"SELECT * EXCLUDE ({side}), {count} AS {copies} {groups}"
        sql = f"SELECT counted.* EXCLUDE ({copies}) FROM ({counted}) counted, unnest(range({copies}))"
    result = sandbox.parse_query(sql) | {"cte_map": query["cte_map"]}
    *others, last = query["children"]
    first = query | {"children": others, "cte_map": {"map": []}} if len(others) > 1 else others[0]
    branches = next(node for node in iterate_nodes(result) if node["type"] == "SET_OPERATION_NODE")[
        "children"
    ]
    for branch, child in zip(branches, (first, last), strict=True):
        branch["from_table"]["subquery"]["node"] = child
    return result


def _build_rank_condition(query: Node, modifiers: Node, sandbox: Sandbox) -> Node:
    construct = "LIMIT" if "limit" in modifiers else "DISTINCT ON"
    if query["qualify"]:
        raise build_refusal(f"{construct} together with QUALIFY", "Nest subqueries.")
    targets, orders = modifiers.get("distinct_on_targets", []), modifiers.get("orders", [])
    _check_star_names(query, [*targets, *(item["expression"] for item in orders)], construct)
    offset = _read_row_count(modifiers["offset"]) if modifiers.get("offset") else 0
    is_percentage = modifiers.get("limit_type") == "PERCENTAGE"
    count = _read_row_count(None if is_percentage else modifiers["limit"]) if "limit" in modifiers else 1
    sql = f"SELECT row_number() OVER () BETWEEN {offset + 1} AND {offset + count}"
    condition: Node = sandbox.parse_query(sql)["select_list"][0]
    items = query["select_list"]
    condition["input"] |= {
        "partitions": [find_select_item(target, items) for target in targets],
        "orders": [item | {"expression": find_select_item(item["expression"], items)} for item in orders],
    }
    return condition


def _read_row_count(node: Node | None) -> int:
    if not node or not node.get("literal", {}).get("text", "").isdigit():
        raise build_refusal("a LIMIT or an OFFSET other than a number of rows, or OFFSET without LIMIT,")
    return int(node["literal"]["text"])


def _check_star_names(query: Node, keys: list[Node], construct: str) -> None:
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
                f"{construct} with REPLACE, RENAME, or table.* over an outer join with USING,",
                "List the columns, or qualify the names in DISTINCT ON and ORDER BY.",
            )
