"""Finds the tables that a query in PostgreSQL's dialect reads, from its tokens alone.

Digests and dependencies need them where no PostgreSQL runs, and DuckDB's parser rejects some of that dialect.
Only these tables are declared for the analysis, so one that is missed here is an error there.
"""

import itertools
import re
from collections.abc import Iterator
from dataclasses import dataclass, field
from typing import NamedTuple

import duckdb

DATABASE_NAME = "crossfeed"
VIEW_SCHEMA = "public"

_IDENTIFIER_PATTERN = re.compile(r'"(?:[^"]|"")+"|[^\W\d][\w$]*')
_CLAUSE_KEYWORDS = {"select", "values", "where", "group", "having", "window", "order", "limit", "offset"}
_CLAUSE_KEYWORDS |= {"fetch", "for", "union", "except", "intersect"}


class Token(NamedTuple):
    """`start` and `end` are byte offsets."""

    text: str
    start: int
    end: int


class TableName(NamedTuple):
    """`path` is as in view SQL of DuckDB's dialect. The name has the bytes from `start` to `end`."""

    path: tuple[str, ...]
    start: int
    end: int


@dataclass
class _Level:
    """The text within one pair of brackets. It is the query of the common table `defined_name`, if set."""

    is_in_from: bool = False
    expects_table: bool = False
    defined_name: str = ""
    is_query: bool = False
    is_in_with: bool = False
    pending_name: str = ""
    common_table_names: set[str] = field(default_factory=set)


def list_tokens(sql: str) -> list[Token]:
    """Comments are left out."""
    encoded, tokens = sql.encode(), []
    for (start, kind), (end, _) in itertools.pairwise([*duckdb.tokenize(sql), (len(encoded), None)]):
        if kind != duckdb.token_type.comment:
            text = encoded[start:end].decode().strip()
            tokens.append(Token(text, start, start + len(text.encode())))
    return tokens


def find_table_names(sql: str) -> Iterator[TableName]:
    """Yield the references to source tables and views, in written order."""
    tokens, levels = list_tokens(sql), [_Level()]
    words = ["", *(token.text.lower() for token in tokens), ""]
    for index, token in enumerate(tokens):
        previous, word, level = words[index], words[index + 1], levels[-1]
        if previous == ".":
            continue
        if word in ("(", "["):
            is_definition = level.is_in_with and previous in ("as", "materialized")
            levels.append(
                _Level(level.expects_table, level.expects_table, level.pending_name * is_definition)
            )
            level.expects_table = False
        elif word in (")", "]") and len(levels) > 1:
            levels[-2].common_table_names.add(levels.pop().defined_name)
        elif word == "with" and previous in ("", "("):
            level.is_in_with, level.is_in_from, level.expects_table = True, False, False
        elif word in _CLAUSE_KEYWORDS and previous != "as":
            level.is_query, level.is_in_with, level.is_in_from, level.expects_table = (
                True,
                False,
                False,
                False,
            )
        elif level.is_in_with:
            if previous in ("with", "recursive", ","):
                level.pending_name = _fold_name(token.text)
                level.common_table_names |= {level.pending_name} if previous == "recursive" else set()
        elif word == "table" and previous in ("", "(", "union", "except", "intersect", "all"):
            level.expects_table = True
        elif word == "from" and level.is_query and previous not in ("distinct", "as", "rows"):
            level.is_in_from = level.expects_table = True
        elif level.is_in_from and word in ("join", ","):
            level.expects_table = True
        elif level.expects_table and word not in ("lateral", "only"):
            level.expects_table = False
            name = _read_table_name(tokens, index)
            if name and not any(name.path == (item,) for x in levels for item in x.common_table_names):
                yield name._replace(path=_remove_default_parts(name.path))


def _read_table_name(tokens: list[Token], index: int) -> TableName | None:
    """Return None for a function."""
    last_index, texts = index, [*(token.text for token in tokens), "", ""]
    while texts[last_index + 1] == ".":
        last_index += 2
    parts = texts[index : last_index + 1 : 2]
    if texts[last_index + 1] == "(" or not all(map(_IDENTIFIER_PATTERN.fullmatch, parts)):
        return None
    return TableName(tuple(map(_fold_name, parts)), tokens[index].start, tokens[last_index].end)


def _fold_name(text: str) -> str:
    return text[1:-1].replace('""', '"') if text.startswith('"') else text.encode().lower().decode()


def _remove_default_parts(path: tuple[str, ...]) -> tuple[str, ...]:
    path = path[1:] if len(path) > 2 and path[0] == DATABASE_NAME else path
    return path[1:] if len(path) == 2 and path[0] == VIEW_SCHEMA else path
