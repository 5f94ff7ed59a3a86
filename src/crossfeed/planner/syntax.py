"""DuckDB's own syntax tree, in the JSON form of `json_serialize_sql`."""

import itertools
from collections.abc import Collection, Iterator
from contextlib import contextmanager
from typing import Any

from crossfeed.model.errors import ConfigError
from crossfeed.model.names import find_name_matches

Node = dict[str, Any]

MAX_SQL_LENGTH = 100_000
MAX_NESTING_DEPTH = 128
_FUNCTION_SCHEMAS = {"main", "system", "pg_catalog"}


def build_refusal(construct: str, hint: str | None = None) -> ConfigError:
    """Return the error for SQL that uses the unsupported `construct`."""
    return ConfigError(f"{construct} is not supported in view SQL", hint)


def build_nesting_error() -> ConfigError:
    return ConfigError(f"expressions, joins and subqueries are nested more than {MAX_NESTING_DEPTH} deep")


@contextmanager
def name_view_in_errors(view_name: str) -> Iterator[None]:
    """Prefix the message of a `ConfigError` raised in the block with `view_name`."""
    try:
        try:
            yield
        except RecursionError:
            raise build_nesting_error() from None
    except ConfigError as error:
        raise ConfigError(f'view "{view_name}": {error.message}', error.hint) from None


def iterate_children(node: Node) -> Iterator[Node]:
    """Yield the nearest expressions, table references and queries below `node`, in written order."""
    for value in node.values():
        items = value if isinstance(value, list) else [value]
        for item in itertools.chain(*items) if items and isinstance(items[0], list) else items:
            if isinstance(item, dict):
                yield from [item] if "type" in item else iterate_children(item)


def iterate_nodes(root: Node) -> Iterator[Node]:
    """Yield `root` and all its descendants, parents first. Refuses nesting past `MAX_NESTING_DEPTH`."""
    stack = [(root, 0)]
    while stack:
        node, depth = stack.pop()
        if depth > MAX_NESTING_DEPTH:
            raise build_nesting_error()
        yield node
        stack.extend((child, depth + 1) for child in reversed(list(iterate_children(node))))


def iterate_parts(root: Any) -> Iterator[Node]:
    """Yield all dictionaries in the JSON `root`, at any depth."""
    pending = [root]
    while pending:
        if isinstance(value := pending.pop(), dict):
            yield value
            pending += value.values()
        elif isinstance(value, list):
            pending += value


def overwrite_node(node: Node, replacement: Node) -> None:
    """Give `node` the contents of `replacement`, which may be one of its descendants."""
    replacement = dict(replacement)
    node.clear()
    node.update(replacement)


def split_conjuncts(node: Node | None) -> list[Node]:
    """Return the operands of the possibly nested `AND` in `node`, in written order."""
    if node is None:
        return []
    if node["type"] != "CONJUNCTION_AND":
        return [node]
    return [conjunct for child in node["children"] for conjunct in split_conjuncts(child)]


def join_conjuncts(conjuncts: list[Node]) -> Node | None:
    """The inverse of `split_conjuncts`."""
    if len(conjuncts) <= 1:
        return conjuncts[0] if conjuncts else None
    return {"class": "CONJUNCTION", "type": "CONJUNCTION_AND", "alias": "", "children": conjuncts}


def build_column_reference(*names: str) -> Node:
    return {"class": "COLUMN_REF", "type": "COLUMN_REF", "alias": "", "column_names": list(names)}


def get_name_path(node: Node) -> list[str]:
    """Return the parts of the dotted name of a table reference or a function call."""
    return [part for part in node["qualified_name"]["path"] if part]


def has_receiver(call: Node) -> bool:
    """Return whether the qualifier of `call` is its first argument, as in `name.lower()`."""
    *qualifier, _ = get_name_path(call)
    return bool(qualifier) and qualifier[0].lower() not in _FUNCTION_SCHEMAS


def get_common_table_expressions(select: Node) -> dict[str, Node]:
    """Return the definitions in the `WITH` clause of `select` by lowercase name, in written order."""
    return {entry["key"].lower(): entry["value"] for entry in select["cte_map"]["map"]}


def find_view_name(name: str, view_names: Collection[str]) -> str:
    """Return the configured spelling of the view that the unqualified table `name` refers to."""
    matches = find_name_matches(name, view_names)
    if not matches:
        raise ConfigError(
            f'"{name}" is not a view or a common table expression',
            f"Qualify a source's table with the source's name, as in SOURCE.{name}.",
        )
    return matches[0]
