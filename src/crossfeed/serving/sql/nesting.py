"""Limits on the values over which DuckDB recurses without a check of its stack, which would end the process.

These are the documents of `json_contains`, the structure of `from_json`, the wildcards of a JSON path, and
JSON that is cast to VARIANT. A structure, and a path with wildcards, must be known when the query is bound,
so they are checked in its tree.
"""

import re
from collections.abc import Iterator, Mapping, Sequence
from typing import Any

import duckdb
import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from crossfeed.serving.errors import SqlError, SqlState, encode_error
from crossfeed.serving.sql.lexer import fold_case

Node = dict[str, Any]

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
_JOINING_FUNCTIONS = {"concat", "list_value"}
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


def check_nesting(node: Node, aliases: Mapping[str, Sequence[Node]]) -> None:
    """Raise SqlError if `node` could recurse too deeply. `aliases` has the select lists' named items."""
    name = fold_case(node.get("function_name", ""))
    arguments = [item["expression"] for item in node.get("arguments", ())]
    if node.get("class") == "TYPE":
        _refuse_variant(node["type_name"])
    elif node.get("syntax_type") == "SINGLE_ARROW":
        _check_path(node["expr"], aliases)
    elif name in _PATH_FUNCTIONS and len(arguments) + len(node["qualified_name"]["path"]) > 2:
        _check_path(arguments[-1], aliases)
    elif name in _STRUCTURE_FUNCTIONS and arguments:
        structure = _join_constants(list(_walk_expression(arguments[-1], aliases, set())))
        if _measure_depth(structure) > MAX_DEPTH:
            raise SqlError(SqlState.STATEMENT_TOO_COMPLEX, _DEPTH_MESSAGE)
        for type_name in re.findall(r'"(\w+)[][\d]*"(?!\s*:)', structure):
            _refuse_variant(type_name)


def _refuse_variant(type_name: str) -> None:
    if fold_case(type_name) == "variant":
        raise SqlError(SqlState.FEATURE_NOT_SUPPORTED, "the type VARIANT is not supported", "use JSON")


def _check_path(path: Node, aliases: Mapping[str, Sequence[Node]]) -> None:
    nodes = list(_walk_expression(path, aliases, set()))
    is_constant = all(node.get("class") not in ("COLUMN_REF", "SUBQUERY") for node in nodes)
    if is_constant and _join_constants(nodes).count("*") > MAX_DEPTH:
        raise SqlError(SqlState.STATEMENT_TOO_COMPLEX, _DEPTH_MESSAGE)


def _join_constants(nodes: Sequence[Node]) -> str:
    """Return all text of a constant expression. Raises SqlError if it could compute a longer one."""
    for node in nodes:
        name = node.get("function_name")
        if name and not node.get("is_operator") and fold_case(name) not in _JOINING_FUNCTIONS:
            message = f"a constant JSON path or structure cannot be computed with {name}"
            raise SqlError(SqlState.FEATURE_NOT_SUPPORTED, message, "write it as a literal")
    return "".join(node["literal"].get("text", "") for node in nodes if "literal" in node)


def _walk_expression(
    part: Any, aliases: Mapping[str, Sequence[Node]], seen_names: set[str]
) -> Iterator[Node]:
    """Yield the nodes of `part`, with an alias's expression in place of the first reference to it."""
    if isinstance(part, dict):
        name = fold_case(".".join(part["column_names"])) if part.get("class") == "COLUMN_REF" else None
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
