"""What a statement in the binary log may do to a table. Nothing here does I/O.

A short list of DDL is known to keep every row, and is followed. Any other DDL is a gap in each table that it
may name. Any other statement is a gap in all tables, because views, triggers and functions hide what it
writes.
"""

import re
from collections.abc import Iterator, Sequence
from enum import Enum
from typing import NamedTuple

import msgspec

from crossfeed.sources.mysql.catalog import TableLayout

ADDED_COLUMN = "it was added after its table's definition was read"

_COMMENT = r"/\*(?!!|M!).*?\*/|(?:\#|--(?=[\0- ]))[^\n]*"
# A backslash, a double quote, a versioned comment and a non-ASCII name all depend on the session.
_TOKEN_PATTERN = re.compile(
    rf"""\s+|{_COMMENT}|(`(?:[ -_a-~]|``)*`|'(?:[^'\\]|'')*'|[\w$]+|(?!/\*)[!%&(-/:-@^|~])""",
    re.DOTALL | re.ASCII,
)
# `/*M!` is no prefix, because MariaDB runs its content and MySQL does not.
_PREFIX_PATTERN = re.compile(rf"(?:\s+|{_COMMENT}|/\*!\d*)*+", re.DOTALL)
_INERT_PATTERN = re.compile(
    r"(ANALYZE\s+TABLES?|FLUSH|GRANT|REVOKE|SET\s+(PASSWORD|DEFAULT\s+ROLE)|RELEASE\s+SAVEPOINT)\b"
    r"|(CREATE(\s+OR\s+REPLACE)?|ALTER|DROP|RENAME)\s+"
    r"(ALGORITHM|DEFINER|EVENT|FUNCTION|PROCEDURE|ROLE|TRIGGER|USER|VIEW)\b"
    r"|(CREATE|ALTER)\s+(DATABASE|SCHEMA)\b"
    # RDS writes these as statements every few minutes.
    r"|(INSERT\s+INTO|DELETE\s+FROM)\s+mysql\.rds_\w+\b",
    re.IGNORECASE,
)
_DDL_PATTERN = re.compile(r"(CREATE|ALTER|DROP|RENAME|TRUNCATE|REPAIR|OPTIMIZE)\b", re.IGNORECASE)
_REBUILD_PATTERN = re.compile(r"(ALTER|TRUNCATE|OPTIMIZE)\b|(CREATE|DROP)\b.*\bINDEX\b", re.I | re.DOTALL)
_DML_PATTERN = re.compile(r"(INSERT|REPLACE|UPDATE|DELETE|SELECT|WITH)\b", re.IGNORECASE)
_XA_PATTERN = re.compile(r"XA (START|END|COMMIT|ROLLBACK) (X'[0-9a-fA-F]*',X'[0-9a-fA-F]*',-?\d+)")
_NO_COLUMN_KEYWORDS = {
    *("CHECK", "CONSTRAINT", "FOREIGN", "FULLTEXT", "IF", "INDEX", "KEY", "PARTITION", "PERIOD", "PRIMARY"),
    *("SPATIAL", "SYSTEM", "UNIQUE", "VECTOR", "("),
}
_UNSAFE_KEYWORDS = {
    "AUTO_INCREMENT",
    "PARTITION",
    "PARTITIONING",
    "PRIMARY",
    "REFERENCES",
    "SERIAL",
    "VERSIONING",
}
_HARMLESS_CLAUSE_PATTERN = re.compile(
    r"ADD (UNIQUE|FULLTEXT|SPATIAL|INDEX|KEY) .*|(ALGORITHM|LOCK)( =)? \w+"
    r"|COMMENT( =)? '([^']|'')*'|(DIS|EN)ABLE KEYS"
    r"|ALTER( COLUMN)? \S+ (SET|DROP) DEFAULT\b.*|DROP (FOREIGN KEY|CHECK) \S+",
    re.DOTALL,
)


class Effect(Enum):
    TRUNCATED = "was truncated"
    REDEFINED = "was named by DDL that may change its rows"
    WRITTEN = "may have been changed by a statement that was logged without its rows (binlog_format)"


class Statement(NamedTuple):
    """The content of a query event.

    Attributes:
        text: Has one character for each byte, whatever the client's character set was.
        is_uncertain: Whether it may apply to a temporary table, or is one phase of a two-phase `ALTER`.
    """

    database: str
    text: str
    is_uncertain: bool = False


def format_xid(format_id: int, global_length: int, data: bytes) -> str:
    return f"x'{data[:global_length].hex()}',x'{data[global_length:].hex()}',{format_id}"


def parse_xa_statement(statement: Statement) -> tuple[str, str] | None:
    """Return the verb, and the identifier as `format_xid` writes it."""
    match = _XA_PATTERN.match(statement.text)
    return match and (match[1], match[2].lower())


def find_effect(statement: Statement, database: str, name: str, layout: TableLayout) -> TableLayout | Effect:
    """Return the layout that the table `database.name` has afterwards, if it keeps its rows."""
    text = _remove_prefix(statement.text)
    if not text or _INERT_PATTERN.match(text):
        return layout
    if _DML_PATTERN.match(text):
        return Effect.WRITTEN
    is_about_database = re.search(r"\b(DATABASE|SCHEMA)\b", text, re.IGNORECASE)
    is_mentioned = _may_mention(text, name) or (is_about_database and _may_mention(text, database))
    is_new_table = re.match(r"CREATE\s+TABLE\b", text, re.IGNORECASE)
    if not _DDL_PATTERN.match(text) or re.match(r"CREATE\b.*\bSELECT\b", _remove_quotes(text), re.I | re.S):
        # It may contain DDL, as `SET STATEMENT ... FOR ALTER TABLE` does.
        return Effect.REDEFINED if is_mentioned and not is_new_table else Effect.WRITTEN
    if not is_mentioned:
        return layout
    tokens = _split_tokens(statement.text)
    if tokens is None:
        return layout if is_new_table else Effect.REDEFINED
    effect = _follow_statement(tokens, statement.database, (database, name), layout)
    if effect is not None and (effect is layout or not statement.is_uncertain):
        return effect
    names = {(first.lower(), second.lower()) for first, second in _list_names(tokens, statement.database)}
    is_named = (database.lower(), name.lower()) in names or (
        is_about_database and database.lower() in {item for _, item in names}
    )
    return Effect.REDEFINED if is_named else layout


def may_rebuild_table(statement: Statement, name: str) -> bool:
    """Return whether InnoDB may give the table `name` new ids, if `find_effect` follows the statement."""
    text = _remove_prefix(statement.text)
    return bool(_REBUILD_PATTERN.match(text)) and _may_mention(text, name)


def _remove_prefix(text: str) -> str:
    prefix = _PREFIX_PATTERN.match(text)
    return text[prefix.end() if prefix else 0 :]


def _remove_quotes(text: str) -> str:
    tokens = _split_tokens(text)
    return text if tokens is None else " ".join(token for token in tokens if token[0] not in "`'")


def _may_mention(text: str, name: str) -> bool:
    """Only plain ASCII names have the same bytes in every character set and with every kind of quote."""
    return name.lower() in text.lower() or not re.fullmatch(r"[\w$ -]+", name, re.ASCII)


def _split_tokens(text: str) -> list[str] | None:
    """Return None unless every session would split `text` like this."""
    tokens, index = [], 0
    while match := _TOKEN_PATTERN.match(text, index):
        tokens += [match[1]] if match[1] else []
        index = match.end()
    if index < len(text):
        return None
    return tokens[:-1] if tokens[-1:] == [";"] else tokens


def _unquote(token: str) -> str:
    return token[1:-1].replace("``", "`") if token.startswith("`") else token


def _list_names(tokens: Sequence[str], default_database: str) -> Iterator[tuple[str, str]]:
    """Yield every table that a token could name. `.name` is in the default database."""
    for index, token in enumerate(tokens):
        is_qualified = index > 1 and tokens[index - 1] == "."
        if is_qualified:
            yield _unquote(tokens[index - 2]), _unquote(token)
        if not is_qualified or tokens[index - 2].upper() in ("TABLE", "TO", "AS", "EXISTS", "TRUNCATE", ","):
            yield default_database, _unquote(token)


def _follow_statement(
    tokens: list[str], default_database: str, table: tuple[str, str], layout: TableLayout
) -> TableLayout | Effect | None:
    """Return None for a statement that is not in the list."""
    text = " ".join(tokens).upper()
    if layout.has_generated_columns and not text.startswith(("CREATE TABLE ", "TRUNCATE ")):
        return None
    if re.match(r"(OPTIMIZE|CREATE (TABLE|((FULLTEXT|SPATIAL) )?INDEX)) ", text):
        return layout
    if layout.key_index_name != "PRIMARY" and "UNIQUE" in text:  # Another index may become the key.
        return None
    if text.startswith("CREATE UNIQUE INDEX "):
        return layout
    match = re.match(r"(TRUNCATE( TABLE)?|ALTER TABLE|DROP INDEX \S+ ON) ", text)
    if not match:
        return None
    start = len(match[0].split())
    end = start + (3 if tokens[start + 1 : start + 2] == ["."] else 1)
    target = (default_database, *map(_unquote, tokens[start:end:2]))[-2:]
    if target != table:
        is_other_table = [part.lower() for part in target] != [part.lower() for part in table]
        is_plain = tokens[start].upper() not in ("IF", ".") and not {"TABLE", "RENAME"} & {
            *map(str.upper, tokens[end:])
        }
        return layout if is_other_table and is_plain else None
    if text.startswith("TRUNCATE"):
        return None if tokens[end:] else Effect.TRUNCATED
    edited: TableLayout | None = layout
    for clause in [tokens[:3]] if text.startswith("DROP") else _split_clauses(tokens[end:]):
        edited = edited and _follow_clause(clause, edited)
    return edited


def _split_clauses(tokens: Sequence[str]) -> list[list[str]]:
    clauses: list[list[str]] = [[]]
    depth = 0
    for token in tokens:
        depth += (token == "(") - (token == ")")
        if token == "," and depth == 0:
            clauses.append([])
        else:
            clauses[-1].append(token)
    return clauses


def _follow_clause(tokens: list[str], layout: TableLayout) -> TableLayout | None:
    words = [token.upper() for token in tokens]
    if words[:2] == ["ADD", "PARTITION"]:
        return layout
    if _UNSAFE_KEYWORDS.intersection(words) or len(words) < 2:
        return None
    if _HARMLESS_CLAUSE_PATTERN.fullmatch(" ".join(words)):
        return layout
    if words[0] == "DROP" and words[1] in ("INDEX", "KEY") and len(words) == 3:
        return layout if _unquote(words[2]) != layout.key_index_name.upper() else None
    name_index = 1 + (words[1] == "COLUMN")
    if layout.has_hidden_columns or name_index == len(words) or words[name_index] in _NO_COLUMN_KEYWORDS:
        return None
    name, columns = _unquote(tokens[name_index]), list(layout.columns.items())
    names = [column_name.upper() for column_name in layout.columns]
    if not all(map(str.isascii, layout.columns)):  # The server ignores accents in the names of columns.
        return None
    if words[0] == "DROP" and name_index + 1 == len(words) and name.upper() in names:
        del columns[names.index(name.upper())]
    elif words[0] == "ADD" and name.upper() not in names and "KEY" not in words:
        if words[-2] == "AFTER" and _unquote(words[-1]) in names:
            index = names.index(_unquote(words[-1])) + 1
        elif words[-1] == "FIRST" and "AFTER" not in words:
            index = 0
        elif {"AFTER", "FIRST"}.isdisjoint(words[name_index + 1 :]):
            index = len(names)
        else:
            return None
        columns.insert(index, (name, ADDED_COLUMN))
    else:
        return None
    return msgspec.structs.replace(layout, columns=dict(columns))
