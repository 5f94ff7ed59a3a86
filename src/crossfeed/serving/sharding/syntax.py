"""Reading and building the JSON syntax trees of DuckDB's parser."""

import functools
import json
from collections.abc import Callable, Iterator, Sequence
from typing import Any

import duckdb

from crossfeed.model.private_database import open_private_database
from crossfeed.serving.sql.access import Node
from crossfeed.serving.sql.lexer import fold_case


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


def decode_query(tree_text: str) -> Node:
    """Return the query node in a result of `json_serialize_sql`. Equal expressions get equal trees."""

    def drop_locations(node: Node) -> Node:
        node.pop("query_location", None)
        node.pop("query_location_length", None)
        return node

    return json.loads(tree_text, object_hook=drop_locations)["statements"][0]["node"]


def parse_query(sql: str) -> Node:
    return decode_query(_serialize_query(sql))


def parse_template(sql: str) -> Node:
    """Like `parse_query`, for text that has no user values and so recurs."""
    return decode_query(_serialize_template(sql))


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


def build_conjunction(conditions: Sequence[Node]) -> Node | None:
    if len(conditions) < 2:
        return conditions[0] if conditions else None
    return {"class": "CONJUNCTION", "type": "CONJUNCTION_AND", "alias": "", "children": list(conditions)}


def split_conjunction(condition: Node | None) -> list[Node]:
    if condition and condition["type"] == "CONJUNCTION_AND":
        return [part for child in condition["children"] for part in split_conjunction(child)]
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


def list_children(tree: Any) -> list[Node]:
    """Return the nodes directly below a node, or in a list."""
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
