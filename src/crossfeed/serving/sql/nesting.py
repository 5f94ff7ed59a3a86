"""Limits on the values over which DuckDB recurses without a check of its stack, which would end the process.

These are the documents of `json_contains`, the structure of `from_json`, the wildcards of a JSON path, and
JSON that is cast to VARIANT. Structures and literal paths are checked here, in the query's tree.
`path_guards` checks the other paths, and `json_depth` the documents.
"""

import re
from collections.abc import Iterable, Iterator, Mapping, Sequence
from typing import Any

from crossfeed.model.json_depth import DEPTH_MESSAGE, MAX_DEPTH, measure_depth
from crossfeed.model.names import fold_case
from crossfeed.serving.errors import SqlError, SqlState

Node = dict[str, Any]
Aliases = Mapping[str, Sequence[Node]]

_STRUCTURE_FUNCTIONS = {"from_json", "from_json_strict", "json_transform", "json_transform_strict"}
_PATH_FUNCTIONS = {
    *(
        "->>",
        "json_array_length",
        "json_exists",
        "json_extract",
        "json_extract_path",
        "json_extract_path_text",
    ),
    *("json_extract_string", "json_keys", "json_type", "json_value"),
}
_TEXT_FUNCTIONS = {"concat", "list_value", "lower", "ltrim", "rtrim", "trim", "upper"}
"""These repeat no part of their arguments."""


def add_aliases(aliases: Aliases, select_list: Sequence[Node]) -> Aliases:
    """Return the aliases in scope in a select whose enclosing selects have `aliases`."""
    added: dict[str, list[Node]] = {}
    for item in select_list:
        if name := fold_case(item.get("alias", "")):
            added.setdefault(name, [*aliases.get(name, ())]).append(item)
    return {**aliases, **added} if added else aliases


def check_nesting(node: Node, aliases: Aliases) -> None:
    """Raise SqlError if `node` could recurse too deeply. `aliases` has the named select items in scope."""
    name = fold_case(node.get("function_name", ""))
    if node.get("class") == "TYPE":
        _refuse_variant(node["type_name"])
    elif path := _find_path(node):
        _check_wildcards([_get_literal_text(path)])
    elif node.get("class") == "COLUMN_REF":
        _check_wildcards(node["column_names"][1:])
    elif name in _STRUCTURE_FUNCTIONS and (argument := _find_second_argument(node)):
        structure = _join_constants(_walk_expression(argument, aliases, set()))
        if measure_depth(structure) > MAX_DEPTH:
            raise SqlError(SqlState.STATEMENT_TOO_COMPLEX, DEPTH_MESSAGE)
        for type_name in re.findall(r'"(\w+)[][\d]*"(?!\s*:)', structure):
            _refuse_variant(type_name)


def find_computed_path(node: Node) -> Node | None:
    """Return the operand of `node` that needs a guard of `path_guards`."""
    path = _find_path(node)
    return path if path and path["class"] != "CONSTANT" else None


def _find_path(node: Node) -> Node | None:
    if node.get("syntax_type") == "SINGLE_ARROW":
        return node["expr"]
    if node.get("type") in ("ARRAY_EXTRACT", "STRUCT_EXTRACT"):
        return node["children"][-1]  # DuckDB puts the key of a JSON value into a path without escaping it.
    if fold_case(node.get("function_name", "")) in _PATH_FUNCTIONS:
        return _find_second_argument(node)
    return None


def _find_second_argument(call: Node) -> Node | None:
    """Return the path or the structure of `call`, whose first parameter is named `json`."""
    arguments = call.get("arguments", ())
    if any(item["expression"]["type"] == "OPERATOR_UNPACK" for item in arguments):
        raise SqlError(SqlState.FEATURE_NOT_SUPPORTED, f"UNPACK is not supported in {call['function_name']}")
    if len(arguments) + has_receiver(call) < 2:
        return None
    return next((item["expression"] for item in arguments[::-1] if fold_case(item["name"]) != "json"), None)


def has_receiver(call: Node) -> bool:
    """Return whether the qualifiers of `call` are its first argument, as in `table.column.json_type()`."""
    qualifiers = list(map(fold_case, call["qualified_name"]["path"][:-1]))
    return qualifiers not in ([], ["main"], ["system"], ["system", "main"])


def _refuse_variant(type_name: str) -> None:
    if fold_case(type_name) == "variant":
        raise SqlError(SqlState.FEATURE_NOT_SUPPORTED, "the type VARIANT is not supported", "use JSON")


def _check_wildcards(texts: Iterable[str]) -> None:
    if sum(text.count("*") for text in texts) > MAX_DEPTH:
        raise SqlError(SqlState.STATEMENT_TOO_COMPLEX, DEPTH_MESSAGE)


def _join_constants(nodes: Iterable[Node]) -> str:
    """Return all text of a constant expression. Raises SqlError if it could compute a longer one."""
    texts = []
    for node in nodes:
        name = ".".join(node.get("column_names", ())) or node.get("function_name")
        if (
            name
            and not node.get("is_operator")
            and fold_case(node.get("function_name", "")) not in _TEXT_FUNCTIONS
        ):
            raise SqlError(
                SqlState.FEATURE_NOT_SUPPORTED,
                f"a JSON structure cannot be computed with {name}",
                "write it as a literal",
            )
        texts.append(_get_literal_text(node))
    return "".join(texts)


def _get_literal_text(node: Node) -> str:
    return str(node.get("literal", {}).get("text", ""))


def _get_alias_name(reference: Node) -> str:
    """Return the alias that a column reference would name, also in `name.field` and `alias.name`."""
    first, *others = map(fold_case, reference["column_names"])
    return others[0] if first == "alias" and others else first


def _walk_expression(part: Any, aliases: Aliases, seen_names: set[str]) -> Iterator[Node]:
    """Yield the nodes of `part`, with an alias's expression in place of the first reference to it."""
    if isinstance(part, dict):
        name = _get_alias_name(part) if part.get("class") == "COLUMN_REF" else None
        if name and name in aliases and name not in seen_names:
            seen_names.add(name)
            part = list(aliases[name])
        else:
            yield part
            part = list(part.values())
    for child in part if isinstance(part, list) else ():
        yield from _walk_expression(child, aliases, seen_names)
