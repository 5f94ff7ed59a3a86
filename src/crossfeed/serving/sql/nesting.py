"""Limits on the values over which DuckDB recurses without a check of its stack, which would end the process.

These are the documents of `json_contains`, the structure of `from_json`, the wildcards of a JSON path, and
JSON that is cast to VARIANT. A structure, and a path with wildcards, must be known when the query is bound,
so they are checked in its tree.
"""

import re
from collections.abc import Iterable, Iterator, Mapping, Sequence
from typing import Any

import duckdb
import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from crossfeed.serving.errors import SqlError, SqlState, encode_error
from crossfeed.serving.sql.functions import FunctionClasses
from crossfeed.serving.sql.lexer import fold_case

Node = dict[str, Any]
Aliases = Mapping[str, Sequence[Node]]

MAX_DEPTH = 1000
_DEPTH_FUNCTION = "crossfeed_check_depth"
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
_JSON_STRING = re.compile(rb'"(?:[^"\\]++|\\.)*+"', re.DOTALL)
_DEPTH_MESSAGE = f"a JSON value or path has more than {MAX_DEPTH} levels"


def register_depth_function(instance: duckdb.DuckDBPyConnection) -> None:
    """Define the function with which catalog.sql's `json_contains` checks its arguments."""

    def check_documents(texts: pa.ChunkedArray) -> pa.ChunkedArray:
        for text in texts.filter(pc.greater(pc.binary_length(texts), MAX_DEPTH)).to_pylist():
            if _measure_depth(text) > MAX_DEPTH:
                raise ValueError(encode_error(SqlState.STATEMENT_TOO_COMPLEX, _DEPTH_MESSAGE))
        return texts

    instance.create_function(  # type: ignore[call-overload]
        _DEPTH_FUNCTION, check_documents, ["VARCHAR"], "VARCHAR", type="arrow"
    )


def add_aliases(aliases: Aliases, select_list: Sequence[Node]) -> Aliases:
    """Return the aliases in scope in a select whose enclosing selects have `aliases`."""
    added: dict[str, list[Node]] = {}
    for item in select_list:
        if name := fold_case(item.get("alias", "")):
            added.setdefault(name, [*aliases.get(name, ())]).append(item)
    return {**aliases, **added} if added else aliases


def check_nesting(node: Node, aliases: Aliases, functions: FunctionClasses) -> None:
    """Raise SqlError if `node` could recurse too deeply. `aliases` has the named select items in scope."""
    name = fold_case(node.get("function_name", ""))
    arguments = [item["expression"] for item in node.get("arguments", ())]
    if node.get("class") == "TYPE":
        _refuse_variant(node["type_name"])
    elif node.get("syntax_type") == "SINGLE_ARROW":
        _check_path(node["expr"], aliases, functions)
    elif node.get("type") in ("ARRAY_EXTRACT", "STRUCT_EXTRACT"):
        # DuckDB puts the key of a JSON value into a path without escaping it.
        _check_wildcards(map(_get_literal_text, _walk_expression(node["children"][1:], aliases, set())))
    elif node.get("class") == "COLUMN_REF":
        _check_wildcards(node["column_names"][1:])
    elif name in _PATH_FUNCTIONS and len(arguments) + _has_receiver(node) > 1:
        _check_path(arguments[-1], aliases, functions)
    elif name in _STRUCTURE_FUNCTIONS and arguments:
        structure = _join_constants(_walk_expression(arguments[-1], aliases, set()))
        if _measure_depth(structure) > MAX_DEPTH:
            raise SqlError(SqlState.STATEMENT_TOO_COMPLEX, _DEPTH_MESSAGE)
        for type_name in re.findall(r'"(\w+)[][\d]*"(?!\s*:)', structure):
            _refuse_variant(type_name)


def _has_receiver(call: Node) -> bool:
    """Return whether the qualifiers of `call` are its first argument, as in `table.column.json_type()`."""
    qualifiers = list(map(fold_case, call["qualified_name"]["path"][:-1]))
    return qualifiers not in ([], ["main"], ["system"], ["system", "main"])


def _refuse_variant(type_name: str) -> None:
    if fold_case(type_name) == "variant":
        raise SqlError(SqlState.FEATURE_NOT_SUPPORTED, "the type VARIANT is not supported", "use JSON")


def _check_path(path: Node, aliases: Aliases, functions: FunctionClasses) -> None:
    constant_aliases: dict[str, bool] = {}

    def is_constant(part: Any) -> bool:
        """A name that may be either a column or the alias of a constant counts as the alias."""
        if not isinstance(part, dict):
            return not isinstance(part, list) or all(map(is_constant, part))
        if part.get("class") == "COLUMN_REF":
            if (name := _get_alias_name(part)) not in constant_aliases:
                constant_aliases[name] = False  # Inside its own expression, the name is a column's.
                constant_aliases[name] = any(map(is_constant, aliases.get(name, ())))
            return constant_aliases[name]
        name = fold_case(part.get("function_name", ""))
        varies = name in functions.aggregates or name in functions.unnesting or name in functions.volatile
        return (
            not varies and part.get("class") not in ("SUBQUERY", "WINDOW") and is_constant([*part.values()])
        )

    nodes = _walk_expression(path, aliases, set())
    # DuckDB folds `typeof(column)` and `column || NULL`, so the literals of any path may become a constant.
    _check_wildcards([_join_constants(nodes)] if is_constant(path) else map(_get_literal_text, nodes))


def _check_wildcards(texts: Iterable[str]) -> None:
    if sum(text.count("*") for text in texts) > MAX_DEPTH:
        raise SqlError(SqlState.STATEMENT_TOO_COMPLEX, _DEPTH_MESSAGE)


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
                f"a constant JSON path or structure cannot be computed with {name}",
                "write it as a literal; if a column has the name of an alias, qualify it with its table",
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


def _measure_depth(text: str) -> int:
    codes = np.frombuffer(_JSON_STRING.sub(b"", text.encode()), np.uint8)
    brackets = codes[np.isin(codes, list(b"[]{}"))]
    return int(np.where(np.isin(brackets, list(b"[{")), 1, -1).cumsum().max(initial=0))
