"""Reading and building the JSON syntax trees of DuckDB's parser."""

import functools
import json
from collections.abc import Callable, Iterator, Sequence
from typing import Any

import duckdb

from crossfeed.model.names import fold_case
from crossfeed.model.private_database import open_private_database
from crossfeed.serving.admission import check_cancellation

Node = dict[str, Any]

VIEW_SCHEMA = "public"
# These take a name from the text of an unnamed argument.
_NAMING_FUNCTIONS = ("alias", "struct_insert", "struct_pack", "struct_update", "union_value")


class NodeSet:
    """Compares nodes by identity."""

    def __init__(self) -> None:
        self._nodes: dict[int, Node] = {}

    def add_node(self, node: Node) -> bool:
        """Return whether `node` is new."""
        is_new = id(node) not in self._nodes
        self._nodes[id(node)] = node
        return is_new


@functools.cache
def _open_parser() -> duckdb.DuckDBPyConnection:
    """Return a database that only converts between text and trees, and never binds a query."""
    return open_private_database(enable_external_access=False)


def _serialize_query(sql: str) -> str:
    with _open_parser().cursor() as cursor:
        return str(cursor.execute("SELECT json_serialize_sql($1, skip_null := true)", [sql]).fetchall()[0][0])


_serialize_template = functools.lru_cache(256)(_serialize_query)


def _decode_query(tree_text: str) -> Node:
    """Return the query node in a result of `json_serialize_sql`. Equal expressions get equal trees."""

    def drop_locations(node: Node) -> Node:
        node.pop("query_location", None)
        node.pop("query_location_length", None)
        return node

    return json.loads(tree_text, object_hook=drop_locations)["statements"][0]["node"]


def parse_query(sql: str) -> Node:
    return _decode_query(_serialize_query(sql))


def parse_template(sql: str) -> Node:
    """Like `parse_query`, for text that has no user values and so recurs."""
    return _decode_query(_serialize_template(sql))


def parse_expression(template: str) -> Node:
    return parse_template(f"SELECT {template}")["select_list"][0]


def format_query(query: Node) -> str:
    tree_text = json.dumps({"error": False, "statements": [{"node": query}]})
    with _open_parser().cursor() as cursor:
        return str(cursor.execute("SELECT json_deserialize_sql($1)", [tree_text]).fetchall()[0][0])


def format_expression(expression: Node) -> str:
    query = parse_template("SELECT 1") | {"select_list": [expression | {"alias": ""}]}
    return format_query(query).removeprefix("SELECT ")


def build_column(*path: str) -> Node:
    return {"class": "COLUMN_REF", "type": "COLUMN_REF", "alias": "", "column_names": list(path)}


def build_conjunction(conditions: Sequence[Node], keyword: str = "AND") -> Node | None:
    if len(conditions) < 2:
        return conditions[0] if conditions else None
    return {
        "class": "CONJUNCTION",
        "type": f"CONJUNCTION_{keyword}",
        "alias": "",
        "children": list(conditions),
    }


def split_conjunction(condition: Node | None, keyword: str = "AND") -> list[Node]:
    if condition and condition["type"] == f"CONJUNCTION_{keyword}":
        return [part for child in condition["children"] for part in split_conjunction(child, keyword)]
    return [condition] if condition else []


def build_select(table: Node, conditions: Sequence[Node] = ()) -> Node:
    """Return `SELECT * FROM table WHERE conditions`."""
    return parse_template("FROM t") | {"from_table": table, "where_clause": build_conjunction(conditions)}


def build_subquery_table(query: Node, replaced_table: Node) -> Node:
    """Return `query` as a table that has the aliases and the sample of `replaced_table`."""
    return {
        "type": "SUBQUERY",
        "alias": replaced_table.get("alias", ""),
        "column_name_alias": replaced_table.get("column_name_alias", []),
        "sample": replaced_table.get("sample"),
        "subquery": {"node": query},
    }


def replace_node(node: Node, replacement: Node) -> None:
    node.clear()
    node.update(replacement)


def replace_expression(node: Node, replacement: Node) -> None:
    replace_node(node, replacement | {"alias": node["alias"]})


def list_children(tree: Any) -> list[Node]:
    """Return the nodes directly below a node, or in a list."""
    check_cancellation()
    children = []
    for value in filter(None, tree.values() if isinstance(tree, dict) else tree):
        if type(value) is dict:
            children.append(value)
        elif type(value) is list:
            children += list_children(value)
    return children


def walk_tree(tree: Any, is_leaf: Callable[[Node], bool] = lambda node: False) -> Iterator[Node]:
    """Yield the nodes of a node or a list, parents first, except those below a node that `is_leaf`."""
    pending = list_children([tree])[::-1]
    while pending:
        node = pending.pop()
        children = [] if is_leaf(node) else list_children(node)
        yield node
        pending += reversed(children)


def list_fields(node: Node) -> set[str]:
    """Return the names of the fields that are set."""
    return {name for name, value in node.items() if value}


def is_query(node: Node) -> bool:
    return "cte_map" in node


def get_function_name(node: Node) -> str | None:
    """Return the name of a scalar or aggregate call. A window call has none."""
    return fold_case(node["function_name"]) if node.get("class") == "FUNCTION" else None


def get_column_path(node: Node) -> list[str]:
    """Return the parts of a column reference, or of the receiver in a call such as `city.upper()`."""
    if node.get("class") == "COLUMN_REF":
        return list(map(fold_case, node["column_names"]))
    return list(map(fold_case, node["qualified_name"]["path"][:-1])) if "function_name" in node else []


def find_modifier(query: Node, modifier_type: str) -> Node | None:
    return next((modifier for modifier in query["modifiers"] if modifier["type"] == modifier_type), None)


def is_grouped(query: Node) -> bool:
    """Return whether `query` has GROUP BY or HAVING."""
    return bool(query["group_sets"] or query.get("having") or is_grouped_by_all(query))


def is_grouped_by_all(query: Node) -> bool:
    return bool(query["aggregate_handling"] == "FORCE_AGGREGATES")


def is_ordered_by_all(query: Node) -> bool:
    """DuckDB represents ORDER BY ALL as a star, which stands for the select list."""
    order = find_modifier(query, "ORDER_MODIFIER")
    expressions = [item["expression"] for item in order["orders"]] if order else []
    return [item["class"] for item in expressions] == ["STAR"] and expressions == [
        parse_expression("COLUMNS(*)")
    ]


def is_plain_star(node: Node) -> bool:
    return node["class"] == "STAR" and node == parse_expression("*")


def is_arrow(node: Node) -> bool:
    """Return whether `node` is `a -> b`, which the parser cannot tell from a lambda."""
    return node.get("class") == "LAMBDA" and node["syntax_type"] != "LAMBDA_KEYWORD"


def wrap_arrow(node: Node) -> Node:
    """Return `node` as an argument of `invoke`, which would read `a -> b` as a lambda."""
    return parse_expression("coalesce(NULL)") | {"children": [node]} if is_arrow(node) else node


def reads_text(node: Node) -> bool:
    return get_function_name(node) in _NAMING_FUNCTIONS and not all(
        item["name"] for item in node["arguments"]
    )


def find_integer(node: Node | None) -> int | None:
    """Return the value of an integer literal that is not negative."""
    literal = (node or {}).get("literal", {})
    return int(literal["text"]) if literal.get("kind") == "INTEGER" and literal["text"].isdecimal() else None


def list_tables(table: Node) -> list[Node]:
    """Return the tables that a FROM clause joins."""
    return [*list_tables(table["left"]), *list_tables(table["right"])] if table["type"] == "JOIN" else [table]


def list_output_clauses(select: Node) -> list[Any]:
    return [select.get(key) for key in ("select_list", "group_expressions", "having", "qualify", "modifiers")]


def find_output(select: Node, node: Node) -> Node | None:
    """Return the item of the select list whose position or alias `node` is."""
    items = select["select_list"]
    if number := find_integer(node):
        has_star = any(item.get("class") == "STAR" for item in walk_tree(items[:number], is_query))
        return items[number - 1] if number <= len(items) and not has_star else None
    path = get_column_path(node) if node["class"] == "COLUMN_REF" else []
    return next((item for item in reversed(items) if [fold_case(item["alias"])] == path), None)


def list_output_references(select: Node) -> list[Node]:
    """Return the ORDER BY items that mean outputs, whatever columns the tables have."""
    order = find_modifier(select, "ORDER_MODIFIER")
    expressions = [item["expression"] for item in order["orders"]] if order else []
    return [node for node in expressions if find_output(select, node) or is_ordered_by_all(select)]
