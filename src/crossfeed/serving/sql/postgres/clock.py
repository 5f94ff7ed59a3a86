"""Gives PostgreSQL the start time of the client's transaction.

Each statement has a transaction of its own on a pooled connection, so the built-in `now()` would advance. So
would the words such as `today` that the input functions of dates and times accept.
"""

import re
from collections.abc import Callable, Iterator, Sequence
from dataclasses import replace
from typing import Any

from crossfeed.model.types import quote_literal
from crossfeed.serving.errors import SqlError, SqlState, limit_nesting
from crossfeed.serving.sql.analysis.datums import find_string_literal
from crossfeed.serving.sql.analysis.node_text import RawNode, parse_node_text, remove_locations
from crossfeed.serving.sql.commands import Parameters
from crossfeed.serving.sql.lexer import Token, TokenKind, join_tokens, tokenize_sql
from crossfeed.serving.sql.postgres.analyzer import Analysis
from crossfeed.serving.sql.postgres.merged_literals import find_merged_literals
from crossfeed.serving.sql.values.catalog import RunQuery
from crossfeed.serving.sql.values.clock_words import (
    CLOCK_WORD,
    COMPUTED_WORD_MESSAGE,
    POSSIBLE_CLOCK_WORD,
    accepts_clock_words,
    contains_time,
)
from crossfeed.serving.sql.values.expression import get_cast_name
from crossfeed.serving.wire.pg_types import PgType
from crossfeed.serving.wire.protocol import decode_text

_KEYWORD_TYPES = {
    "current_date": "date",
    "current_time": "timetz",
    "current_timestamp": "timestamptz",
    "localtime": "time",
    "localtimestamp": "timestamp",
}
# The value of such a literal may have a word that its source text lacks.
_ESCAPE_OR_CONTINUATION = re.compile(r"\b(?:e|u&)'|'[ \t\f]*[\n\r]\s*'", re.IGNORECASE)
_PATH_NODE = re.compile("JSONRETURNING|TABLEFUNC")
_JSON_ESCAPE = re.compile(r"\\+(?:u([0-9a-fA-F]{4})|[fnrt])?")


def replace_clock_functions(tokens: list[Token]) -> str:
    """Return the query with the functions of setup.sql, which have the same names and types."""
    tokens = list(tokens)
    keywords = [token.keyword for token in tokens] + ["", "", ""]

    def replace_token(index: int, text: str) -> None:
        tokens[index] = tokens[index]._replace(text=text)

    for index, keyword in enumerate(keywords):
        name = tokens[index].value if keywords[index + 1 : index + 2] == ["("] else ""
        if name in ("now", "transaction_timestamp") and keywords[index + 1 : index + 3] == ["(", ")"]:
            if keywords[index - 1] == ".":
                replace_token(index - 2, " information_schema")
            else:
                replace_token(index, f" information_schema.{name}")
        elif keyword in _KEYWORD_TYPES and keywords[index - 1] not in ("as", "."):
            cast = (
                f"::{_KEYWORD_TYPES[keyword]}" if keywords[index + 1] == "(" else ""
            )  # Takes the precision.
            replace_token(index, f"information_schema.{keyword}(){cast}")
    return join_tokens(tokens)


class ClockWordReplacer:
    """Replaces each `CLOCK_WORD` by its value in the session that `run_query` belongs to."""

    def __init__(self, run_query: RunQuery, get_transaction_time: Callable[[], str]) -> None:
        self._run_query = run_query
        self._get_transaction_time = get_transaction_time

    def replace_in_literals(self, analysis: Analysis, includes_text: bool, includes_merged: bool) -> str:
        """Return the query's text, with the values in the literals that are read as dates or times.

        `includes_text` adds those of type text, which PostgreSQL casts when it runs the query.
        `includes_merged` adds those that `find_merged_literals` guesses.
        """

        def replace_literal(literal: str, pg_type: PgType) -> str:
            if not (includes_text or accepts_clock_words(pg_type)):
                return literal
            decoded = self._decode_literal(literal)
            return self._replace_words(decoded) if CLOCK_WORD.search(decoded) else literal

        if not (CLOCK_WORD.search(analysis.sql) or _ESCAPE_OR_CONTINUATION.search(analysis.sql)):
            return analysis.sql
        return _replace_literals(analysis, replace_literal, includes_merged)

    def replace_in_parameters(self, parameters: Parameters, types: Sequence[PgType]) -> Parameters:
        values = list(parameters.values)
        for index, pg_type in enumerate(types):
            if contains_time(pg_type) and (value := values[index]) and not parameters.binary_flags[index]:
                text = decode_text(value)
                text = self._replace_words(text) if accepts_clock_words(pg_type) else text
                _refuse_possible_word(text)
                values[index] = text.encode()
        return parameters._replace(values=tuple(values))

    def refuse_unreplaced_words(self, analysis: Analysis) -> None:
        """Raise SqlError if a literal whose type `contains_time` still has a `POSSIBLE_CLOCK_WORD`."""
        if POSSIBLE_CLOCK_WORD.search(analysis.sql) or _ESCAPE_OR_CONTINUATION.search(analysis.sql):
            for literal in self._list_literals(analysis, contains_time):
                _refuse_possible_word(literal)

    def refuse_document_words(self, analysis: Analysis, parameters: Parameters) -> None:
        """Raise SqlError if a node `reads_time_by_path`, and any literal or parameter has a word."""
        if _PATH_NODE.search(analysis.tree_text) and any(
            reads_time_by_path(analysis, node) for node in list_nodes(analysis)
        ):
            texts = [token.text for token in tokenize_sql(analysis.sql) if token.kind is TokenKind.STRING]
            texts += [value.decode(errors="replace") for value in parameters.values if value]
            if any(map(_has_clock_word, [*texts, *self._list_literals(analysis, lambda _: True)])):
                raise SqlError(SqlState.FEATURE_NOT_SUPPORTED, COMPUTED_WORD_MESSAGE)

    def _list_literals(self, analysis: Analysis, includes_type: Callable[[PgType], bool]) -> list[str]:
        sql = analysis.sql.encode()
        literals = {
            find_string_literal(sql, int(node["location"]))
            for node in list_nodes(analysis)
            if node["node"] == "CONST" and includes_type(analysis.catalog.get_type(int(node["consttype"])))
        }
        return [self._decode_literal(literal) for literal in literals if literal]

    def _decode_literal(self, literal: str) -> str:
        """Return an equal literal without escapes and continuations."""
        if not _ESCAPE_OR_CONTINUATION.search(literal):
            return literal
        [(text,)] = self._run_query(f"SELECT {literal}")
        return quote_literal(text or "")

    def _replace_words(self, text: str) -> str:
        if not CLOCK_WORD.search(text):
            return text
        [row] = self._run_query(
            "SELECT pg_catalog.to_char(now, 'YYYY-MM-DD HH24:MI:SS.USOF'), now::date - 1, now::date, "
            f"now::date + 1 FROM (SELECT timestamptz '{self._get_transaction_time()}') clock(now)"
        )
        values = dict(zip(("now", "yesterday", "today", "tomorrow"), row, strict=True))
        return CLOCK_WORD.sub(lambda match: values[match[0].lower()] or "", text)


def differ_only_in_times(first: Analysis, second: Analysis) -> bool:
    """Return whether two trees are equal but for the constants that are read as dates or times."""

    def mask_times(analysis: Analysis) -> RawNode:
        nodes = list_nodes(replace(analysis, tree_text=remove_locations(analysis.tree_text)))
        for node in nodes:
            if is_time_input(analysis, node):
                node.get("arg", node).pop("constvalue", None)
        return nodes[0]

    with limit_nesting():
        return mask_times(first) == mask_times(second)


def normalize_time_literals(analysis: Analysis, run_query: RunQuery) -> str:
    """Return the query's text, with dates and times that mean the same under every TimeZone and DateStyle."""

    def normalize_literal(literal: str, pg_type: PgType) -> str:
        if not accepts_clock_words(pg_type):
            return literal
        [(text,)] = run_query(f"SELECT CAST({literal} AS {get_cast_name(pg_type)})")
        return quote_literal(text or "")

    return _replace_literals(analysis, normalize_literal, includes_merged=True)


def _replace_literals(
    analysis: Analysis, replace_literal: Callable[[str, PgType], str], includes_merged: bool
) -> str:
    text = analysis.sql.encode()
    type_oids = {
        int(node["location"]): int(node["consttype"])
        for node in _list_inputs(analysis)
        if node["node"] == "CONST"
    }
    merged = find_merged_literals(analysis) if type_oids and includes_merged else {}
    type_oids |= {offset: type_oids[kept] for offset, kept in merged.items() if kept in type_oids}
    for offset in sorted(type_oids, reverse=True):
        if literal := find_string_literal(text, offset):
            replacement = replace_literal(literal, analysis.catalog.get_type(type_oids[offset]))
            text = text[:offset] + replacement.encode() + text[offset + len(literal.encode()) :]
    return text.decode()


def _has_clock_word(text: str) -> bool:
    """Return whether `text` has a `CLOCK_WORD`, as it is or when read as JSON."""
    decoded = _JSON_ESCAPE.sub(lambda match: chr(int(match[1], 16)) if match[1] else " ", text)
    return any(map(POSSIBLE_CLOCK_WORD.search, {text, decoded}))


def _refuse_possible_word(text: str) -> None:
    if POSSIBLE_CLOCK_WORD.search(text):
        raise build_unreplaced_word_error()


def build_unreplaced_word_error() -> SqlError:
    return SqlError(
        SqlState.FEATURE_NOT_SUPPORTED,
        "this use of a literal such as 'now' or 'today' is not supported",
        "use now() or current_date",
    )


def reads_time_by_path(analysis: Analysis, node: RawNode) -> bool:
    """Return whether `node` is SQL/JSON syntax or an XMLTABLE with an output that `contains_time`."""
    if node["node"] == "JSONRETURNING":
        oids = [node["typid"]]
    elif node["node"] == "TABLEFUNC":
        oids = node["coltypes"][1:]  # The first item is the list's type.
    else:
        return False
    return any(contains_time(analysis.catalog.get_type(int(oid))) for oid in oids)


def _list_inputs(analysis: Analysis) -> list[RawNode]:
    """Return the nodes whose text is read by an input function that `accepts_clock_words`."""
    return [node.get("arg", node) for node in list_nodes(analysis) if is_time_input(analysis, node)]


def is_time_input(analysis: Analysis, node: RawNode) -> bool:
    """Return whether `node` is a constant or a cast through an input function that `accepts_clock_words`."""
    oid = node["resulttype"] if node["node"] == "COERCEVIAIO" else node.get("consttype")
    return oid is not None and accepts_clock_words(analysis.catalog.get_type(int(oid)))


def list_nodes(analysis: Analysis) -> list[RawNode]:
    def find_nodes(part: Any) -> Iterator[RawNode]:
        if isinstance(part, dict):
            yield part
            part = list(part.values())
        for child in part if isinstance(part, list) else ():
            yield from find_nodes(child)

    with limit_nesting():
        return list(find_nodes(parse_node_text(analysis.tree_text)))
