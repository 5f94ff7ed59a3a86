"""Finds the tables that a query's tokens name, in either dialect.

Access control does not depend on this: a saved query is only replaced by its text, which is then checked
like the client's own. A name that is missed here fails as an unknown table.
"""

import re
from collections.abc import Iterator, Sequence
from dataclasses import dataclass, field
from typing import NamedTuple

from crossfeed.model.names import fold_case, truncate_identifier

DATABASE_NAME = "crossfeed"
VIEW_SCHEMA = "public"

_NAME_PATTERN = re.compile(r'"(?:[^"]|"")*"|[A-Za-z_\x80-\U0010ffff][\w$\x80-\U0010ffff]*')
_CLAUSE_KEYWORDS = {
    *("select", "where", "group", "having", "window", "order", "limit", "offset", "fetch", "for", "union"),
    *("intersect", "except", "qualify", "values", "with"),
}
DESCRIBE_KEYWORDS = {"describe", "desc", "show", "summarize"}
# These start a query, and its input follows them without FROM.
_INPUT_KEYWORDS = {*DESCRIBE_KEYWORDS, "pivot", "pivot_wider", "unpivot", "pivot_longer"}
_DUCKDB_KEYWORDS = {"qualify", "asof", "positional", "semi", "anti", *_INPUT_KEYWORDS}
_NON_ALIAS_KEYWORDS = {
    *_CLAUSE_KEYWORDS,
    *_DUCKDB_KEYWORDS,
    *("join", "inner", "left", "right", "full", "cross", "natural", "on", "using", "tablesample"),
}


class TableName(NamedTuple):
    """`tokens[start:end]`. `path` lacks the database, and `is_shadowed` says that a CTE has its last part."""

    start: int
    end: int
    path: tuple[str, ...]
    has_alias: bool
    is_shadowed: bool

    @property
    def view_name(self) -> str | None:
        return truncate_identifier(self.path[-1]) if self.path[:-1] in ((), (VIEW_SCHEMA,)) else None


@dataclass
class _Level:
    """The state inside one pair of parentheses. `clause` is the keyword of the current one."""

    cte_names: set[str] = field(default_factory=set)
    clause: str = ""
    expects_table: bool = False
    next_cte_name: str | None = None


def list_table_names(tokens: Sequence[str], is_duckdb: bool) -> Iterator[TableName]:
    """Omit references to common table expressions. In DuckDB's dialect, those match in any case."""

    def get_key(name: str) -> str:
        return name.lower() if is_duckdb else name

    words = (word if is_duckdb or word not in _DUCKDB_KEYWORDS else "name" for word in map(fold_case, tokens))
    levels, keywords, index = [_Level()], ["", *words, ""], 0
    while index < len(tokens):
        level, token, (previous, keyword) = levels[-1], tokens[index], keywords[index : index + 2]
        start, index = index, index + 1
        expects_table, level.expects_table = level.expects_table, False
        if level.clause == "with" and level.next_cte_name and previous == ")" and keyword != "as":
            level.cte_names.add(level.next_cte_name)
            level.next_cte_name = None
        if keyword in ("(", "["):
            levels.append(_Level(set(level.cte_names), "from" if expects_table else "", expects_table))
        elif keyword in (")", "]"):
            levels[-1:] = levels[-1:] if len(levels) == 1 else []
        elif previous == ".":
            continue
        elif keyword in _INPUT_KEYWORDS:
            if previous in ("", "(", *DESCRIBE_KEYWORDS) or (previous, level.clause) == (")", "with"):
                level.clause, level.expects_table = keyword, True
        elif keyword == "from":
            is_operator = previous == "distinct" and keywords[start - 1] in ("is", "not")
            starts_query = previous in ("", "(") and keywords[max(start - 1, 0)] != "trim"
            is_function = previous == "rows" and level.clause == "from"
            if not (is_operator or is_function or previous == "as") and (level.clause or starts_query):
                level.clause, level.expects_table = "from", True
        elif keyword in ("join", "table") or (keyword in ("lateral", "only") and expects_table):
            level.expects_table = previous != "as"
        elif keyword == ",":
            level.expects_table = level.clause == "from"
        elif keyword in _CLAUSE_KEYWORDS:
            is_cte_list = previous in ("", "(", *DESCRIBE_KEYWORDS)  # Not WITH ORDINALITY or TIME ZONE.
            if {"with": is_cte_list, "for": level.clause != ""}.get(keyword, previous != "as"):
                level.clause = keyword
                if keyword == "with" and keywords[index + 1] == "recursive":
                    level.cte_names |= set(map(get_key, _list_cte_names(tokens[index + 1 :])))
        elif level.clause == "with" and previous in ("with", "recursive", ",") and keyword != "recursive":
            level.next_cte_name = get_key(_parse_name(token))
        elif expects_table and _NAME_PATTERN.fullmatch(token):
            while keywords[index + 1] == "." and index + 1 < len(tokens):
                index += 2
            path = tuple(map(_parse_name, tokens[start:index:2]))
            path = path[1:] if len(path) > 2 and path[0] == DATABASE_NAME else path
            following, is_shadowed = keywords[index + 1], get_key(path[-1]) in level.cte_names
            if (
                following != "("
                and (keyword, following) != ("rows", "from")
                and not (is_shadowed and len(path) == 1)
            ):
                is_name = index < len(tokens) and bool(_NAME_PATTERN.fullmatch(tokens[index]))
                yield TableName(
                    start, index, path, is_name and following not in _NON_ALIAS_KEYWORDS, is_shadowed
                )


def _parse_name(token: str) -> str:
    return token[1:-1].replace('""', '"') if token.startswith('"') else fold_case(token)


def _list_cte_names(tokens: Sequence[str]) -> Iterator[str]:
    """`tokens` follow WITH RECURSIVE, under which each CTE can read all."""
    depth, is_name = 0, True
    for token in tokens:
        if depth < 0 or (not depth and fold_case(token) in ("select", "values", "table", "from")):
            return
        if is_name:
            yield _parse_name(token)
        depth += {"(": 1, ")": -1}.get(token, 0)
        is_name = not depth and token == ","
