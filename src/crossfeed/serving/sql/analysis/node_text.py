"""Parses the text in which PostgreSQL 18 prints a node tree, as for `debug_print_parse`.

A node is `{NAME :field value ...}`, a list is `(...)`, and `<>` is a null pointer or an empty list.
"""

import re
from typing import Any

from crossfeed.serving.admission import check_cancellation
from crossfeed.serving.sql.values.expression import raise_unsupported

RawNode = dict[str, Any]
"""A node's fields by name, with the node's name under the key `node`. Scalars are strings."""

_TOKEN = re.compile(r"\d+ \[[-\d ]*\]|[(){}]|(?:[^ (){}\\]++|\\.)+")
_LOCATION = re.compile(r":(\w*location|\w*list_start|\w*list_end|stmt_len)\s+-?\d+")


def parse_node_text(text: str) -> RawNode:
    # The server wraps lines by replacing a space, even an escaped one.
    tokens = _TOKEN.findall(text.replace("\n", " "))
    items: list[Any] = []
    stack = []
    for token in tokens:
        if token not in "(){}":
            items.append(token if token != "<>" else ())
        elif token in "({":
            stack.append(items)
            items = []
        else:
            value = items if token == ")" else _build_node(items)
            items = stack.pop()
            items.append(value)
    return items[0]


def has_whole_row_reference(text: str) -> bool:
    return bool(re.search(r":varattno\s+0\s", text))


def find_table_oids(text: str) -> frozenset[int]:
    """Return the OIDs of the tables that a query reads. A space in a name is escaped, so none matches."""
    return frozenset(map(int, re.findall(r":rtekind\s0\s:relid\s(\d+)", text)))


def selects_only_constants(text: str) -> bool:
    """Return whether a query is a select list of constants, such as the `SELECT 1` of a connection pool."""
    return set(re.findall(r"\{(\w+)", text)) == {"QUERY", "FROMEXPR", "TARGETENTRY", "CONST"}


def remove_locations(text: str) -> str:
    return _LOCATION.sub("", text)


def are_trees_equal(first_text: str, second_text: str) -> bool:
    """Return whether two trees differ only in their offsets into the query's text."""
    return remove_locations(first_text).split() == remove_locations(second_text).split()


def decode_name(token: str) -> str:
    """Return the name in a field, or in a list of strings, where it is quoted."""
    return re.sub(r"\\(.)", r"\1", token[1:-1] if token[0] == '"' else token)


def _build_node(items: list[Any]) -> RawNode:
    check_cancellation()
    if len(items) % 2 == 0:  # A token that is longer than a line is broken in two.
        raise_unsupported("a name with this many special characters")
    node = {key[1:]: value for key, value in zip(items[1::2], items[2::2], strict=True)}
    node["node"] = items[0]
    return node
