"""Finds the tables that a query in PostgreSQL's dialect reads, from its tokens alone.

Digests and dependencies need them where no PostgreSQL runs, and DuckDB's parser rejects some of that dialect.
Only these tables are declared for the analysis, so one that is missed here is an error there.
"""

import itertools
from collections.abc import Iterator
from typing import NamedTuple

import duckdb

from crossfeed.planner.table_names import VIEW_SCHEMA, list_table_names


class Token(NamedTuple):
    """`start` and `end` are byte offsets."""

    text: str
    start: int
    end: int


class TableLocation(NamedTuple):
    """`path` is as in view SQL of DuckDB's dialect. The name has the bytes from `start` to `end`."""

    path: tuple[str, ...]
    start: int
    end: int


def list_tokens(sql: str) -> list[Token]:
    """Comments are left out."""
    encoded, tokens = sql.encode(), []
    for (start, kind), (end, _) in itertools.pairwise([*duckdb.tokenize(sql), (len(encoded), None)]):
        if kind != duckdb.token_type.comment:
            text = encoded[start:end].decode().strip()
            tokens.append(Token(text, start, start + len(text.encode())))
    return tokens


def find_table_names(sql: str) -> Iterator[TableLocation]:
    """Yield the references to source tables and views, in written order."""
    tokens = list_tokens(sql)
    for table in list_table_names([token.text for token in tokens], is_duckdb=False):
        path = table.path[1:] if table.path[:-1] == (VIEW_SCHEMA,) else table.path
        yield TableLocation(path, tokens[table.start].start, tokens[table.end - 1].end)
