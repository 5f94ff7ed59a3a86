"""Rewrites a query so that an expression which fails is NULL.

DuckDB may evaluate an expression before the join or the condition that excludes its row. The operand of a
`TRY` is never rewritten, because a failure must make all of it NULL, as in `TRY(coalesce(x::INT, 0))`.
"""

import functools
from collections.abc import Iterator, Set
from contextlib import closing

import duckdb

from crossfeed.model.private_database import open_private_database
from crossfeed.planner.clauses.grouping import is_aggregate, is_scalar
from crossfeed.planner.clauses.state import iterate_expression
from crossfeed.planner.sandbox import Sandbox
from crossfeed.planner.syntax import Node, iterate_children, iterate_nodes

_OPERATION_CLASSES = ("FUNCTION", "CAST", "OPERATOR", "BETWEEN", "COMPARISON")
_ZONE_FUNCTION = "try_time_zone"
_WIDTH_FUNCTION = "try_bucket_width"


def suppress_cast_errors(query: Node) -> None:
    _guard_outputs(query)
    for node, _ in _iterate_unguarded_nodes(query):
        if node.get("class") == "CAST":
            node["try_cast"] = True


def suppress_errors(query: Node) -> None:
    """Put each operation in a `TRY` of its own, so that `GROUP BY` expressions still match."""
    _guard_outputs(query)
    for node, aliases in _iterate_unguarded_nodes(query, enters_lambdas=False):
        if node.get("class") in _OPERATION_CLASSES and _can_guard(node, aliases) and not _may_join(node):
            _guard_node(node)


def register_guard_functions(database: duckdb.DuckDBPyConnection) -> None:
    """Define the functions that `suppress_uncaught_errors` calls."""
    open_connection = functools.cache(open_private_database)

    @functools.lru_cache(maxsize=4096)
    def is_time_zone(name: str) -> bool:
        try:
            with open_connection().cursor() as cursor:
                cursor.execute("SELECT timezone($1, TIMESTAMP '2000-01-01')", [name]).fetchall()
        except duckdb.NotImplementedException:
            return False
        return True

    database.create_function(
        "is_time_zone",
        lambda name: is_time_zone(name),
        [database.sqltype("VARCHAR")],
        database.sqltype("BOOLEAN"),
    )
    database.execute(f"CREATE MACRO {_ZONE_FUNCTION}(name) AS CASE WHEN is_time_zone(name) THEN name END")
    database.execute(
        f"CREATE MACRO {_WIDTH_FUNCTION}(width) AS "
        "CASE WHEN epoch(width::INTERVAL) > 0 THEN width::INTERVAL END"
    )


def suppress_uncaught_errors(query: Node) -> None:
    """Make an unknown time zone and a nonpositive bucket width NULL, because `TRY` catches neither."""
    with closing(Sandbox()) as sandbox:
        zone, width = sandbox.parse_query(f"SELECT {_ZONE_FUNCTION}(), {_WIDTH_FUNCTION}()")["select_list"]
    guards = {"timezone": zone, "time_bucket": width}
    for call in [node for node in iterate_nodes(query) if node.get("function_name", "").lower() in guards]:
        if len(arguments := call["arguments"]) > 1:
            guard = guards[call["function_name"].lower()] | {"arguments": arguments[:1]}
            call["arguments"] = [arguments[0] | {"expression": guard}, *arguments[1:]]


def _guard_outputs(query: Node) -> None:
    """Make a computed column NULL as a whole if a part fails, which is how the engine hashes it for ties."""
    for node, _ in _iterate_unguarded_nodes(query):
        if node.get("aggregate_handling") == "STANDARD_HANDLING" and not node["group_expressions"]:
            aliases = _find_nonscalar_aliases(node)
            for item in node["select_list"]:
                if item["alias"] and item["class"] != "COLUMN_REF" and _can_guard(item, aliases):
                    _guard_node(item)


def _iterate_unguarded_nodes(
    node: Node, aliases: Set[str] = frozenset(), enters_lambdas: bool = True
) -> Iterator[tuple[Node, Set[str]]]:
    """Yield the nodes outside any `TRY`, children first, each with the nonscalar aliases in its scope."""
    if node["type"] == "OPERATOR_TRY" or (node.get("class") == "LAMBDA" and not enters_lambdas):
        return
    if node["type"] == "SELECT_NODE":
        aliases = _find_nonscalar_aliases(node)
    for child in iterate_children(node):
        precedes_outputs = child is node.get("from_table") or child is node.get("where_clause")
        hides_aliases = precedes_outputs or ("class" in node and is_aggregate(node))
        yield from _iterate_unguarded_nodes(child, frozenset() if hides_aliases else aliases, enters_lambdas)
    yield node, aliases


def _find_nonscalar_aliases(select: Node) -> set[str]:
    """Return the aliases that stand for an aggregate, a window or an `unnest`, which `TRY` rejects."""
    aliases: set[str] = set()
    for item in select["select_list"]:
        if not is_scalar(item) or _reads_alias(item, aliases):
            aliases.add(item["alias"].lower())
    return aliases


def _list_column_paths(node: Node) -> list[tuple[str, ...]]:
    parts = (part for part in iterate_expression(node) if part["class"] == "COLUMN_REF")
    return [tuple(map(str.lower, part["column_names"])) for part in parts]


def _reads_alias(node: Node, aliases: Set[str]) -> bool:
    return any(path[0] in aliases for path in _list_column_paths(node))


def _can_guard(node: Node, aliases: Set[str]) -> bool:
    classes = {part["class"] for part in iterate_expression(node)}
    return (
        "COLUMN_REF" in classes
        and "STAR" not in classes
        and is_scalar(node)
        and not _reads_alias(node, aliases)
    )


def _may_join(node: Node) -> bool:
    """Return whether `node` may be an equality of two tables, which a hash join needs in that form."""
    paths = _list_column_paths(node)
    return node["type"] == "COMPARE_EQUAL" and len({path[:-1] or path for path in paths}) > 1


def _guard_node(node: Node) -> None:
    operand, alias = node | {"alias": ""}, node.get("alias", "")
    node.clear()
    node |= {"class": "OPERATOR", "type": "OPERATOR_TRY", "alias": alias, "children": [operand]}
