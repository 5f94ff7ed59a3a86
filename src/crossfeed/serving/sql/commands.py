"""Classifies statements. Only the query inside a command ever reaches DuckDB."""

from collections.abc import Callable
from dataclasses import dataclass, replace
from typing import NamedTuple

from crossfeed.config.sql_views import DropViews
from crossfeed.serving.errors import SqlError, SqlState
from crossfeed.serving.sql.definition_syntax import DefineView, parse_definition
from crossfeed.serving.sql.lexer import Token, TokenKind, TokenStream, join_tokens, tokenize_sql
from crossfeed.serving.sql.subscription_syntax import Subscribe, parse_subscription
from crossfeed.serving.wire.protocol import CopyFormat

_QUERY_KEYWORDS = {
    "select",
    "with",
    "values",
    "table",
    "from",
    "(",
    "pivot",
    "unpivot",
    "describe",
    "summarize",
}
_WRITE_KEYWORDS = {
    *("alter", "analyze", "attach", "call", "checkpoint", "cluster", "comment", "create", "delete", "detach"),
    *("do", "drop", "export", "force", "grant", "import", "insert", "install", "load", "merge"),
    *("pragma", "refresh", "reindex", "revoke", "truncate", "update", "use", "vacuum"),
}
_UNSUPPORTED_KEYWORDS = {"listen", "notify"}
_TRANSACTION_MODES = (
    *("isolation level serializable", "isolation level repeatable read", "isolation level read committed"),
    *("isolation level read uncommitted", "read only", "read write", "deferrable", "not deferrable", ","),
)
_LOCK_MODES = ("in access share mode", "in row share mode", "in share mode")
_INERT_EXPLAIN_OPTIONS = ("buffers", "costs", "memory", "settings", "summary", "timing", "verbose", "wal")
_SETTING_PHRASES = {
    "time zone": "timezone",
    "names": "client_encoding",
    "schema": "search_path",
    "session authorization": "session_authorization",
    "xml option": "xmloption",
    "transaction isolation level": "transaction_isolation",
}


class Parameters(NamedTuple):
    """As in Parse and Bind. An OID of 0 leaves the type open, and an unbound statement has no values."""

    type_oids: tuple[int, ...] = ()
    values: tuple[bytes | None, ...] = ()
    binary_flags: tuple[bool, ...] = ()


NO_PARAMETERS = Parameters()


@dataclass(frozen=True)
class Query:
    """`prefix` is `EXPLAIN`, `EXPLAIN ANALYZE` or empty.

    `literal_settings` are those under which its literals were read, if it was prepared or declared earlier.
    `saved_queries` has, by name, the expanded text of each saved query that `tokens` include.
    """

    tokens: list[Token]
    prefix: str = ""
    parameters: Parameters = NO_PARAMETERS
    literal_settings: dict[str, str] | None = None
    saved_queries: dict[str, list[Token]] | None = None


@dataclass(frozen=True)
class Prepare:
    name: str
    type_names: list[str]
    query: Query


@dataclass(frozen=True)
class Execute:
    name: str
    arguments: list[str]


@dataclass(frozen=True)
class CopyOut:
    query: Query
    format: CopyFormat


@dataclass(frozen=True)
class DeclareCursor:
    name: str
    query: Query
    is_binary: bool
    is_holdable: bool


@dataclass(frozen=True)
class Fetch:
    """FETCH or MOVE. A `row_count` of None means all rows."""

    tag: str
    name: str
    row_count: int | None


@dataclass(frozen=True)
class Show:
    name: str


@dataclass(frozen=True)
class Set:
    """SET or RESET. A `value` of None means the default."""

    tag: str
    name: str
    value: str | None
    is_local: bool = False


@dataclass(frozen=True)
class EndTransaction:
    is_commit: bool
    is_chained: bool


@dataclass(frozen=True)
class Control:
    """Any other command, such as BEGIN, or SAVEPOINT with a `name`. An absent `name` means ALL."""

    action: str
    name: str | None = None


Command = (
    Query
    | Prepare
    | Execute
    | CopyOut
    | DeclareCursor
    | Fetch
    | Show
    | Set
    | EndTransaction
    | Control
    | DefineView
    | DropViews
    | Subscribe
)


def parse_command(tokens: list[Token]) -> Command:
    """Parse one statement. Raises SqlError for anything that could write."""
    stream = TokenStream(tokens)
    if parse := _PARSERS.get(stream.peek_keyword()):
        command = parse(stream, stream.take_token().keyword)
        stream.expect_end()
        return command
    return _parse_query(tokens)


def bind_parameters(command: Command, parameters: Parameters) -> Command:
    if isinstance(command, CopyOut | DeclareCursor):
        return replace(command, query=replace(command.query, parameters=parameters))
    return replace(command, parameters=parameters) if isinstance(command, Query) else command


def count_parameters(tokens: list[Token]) -> int:
    if tokens and tokens[0].keyword == "prepare":
        return 0
    return max((int(token.text[1:]) for token in tokens if token.kind is TokenKind.PARAMETER), default=0)


def build_query(sql: str) -> Query:
    return Query(list(tokenize_sql(sql)))


def build_read_only_error(operation: str) -> SqlError:
    return SqlError(
        SqlState.READ_ONLY_SQL_TRANSACTION, f"cannot execute {operation}: Crossfeed's views are read-only"
    )


def _parse_query(tokens: list[Token], prefix: str = "") -> Query:
    stream = TokenStream(tokens)
    keyword = stream.peek_keyword()
    if keyword in _WRITE_KEYWORDS:
        raise build_read_only_error(keyword.upper())
    if keyword in _UNSUPPORTED_KEYWORDS:
        raise SqlError(SqlState.FEATURE_NOT_SUPPORTED, f"{keyword.upper()} is not supported")
    if keyword == "subscribe":
        hint = "write COPY (SUBSCRIBE view) TO STDOUT, or DECLARE name CURSOR FOR SUBSCRIBE view"
        raise SqlError(SqlState.FEATURE_NOT_SUPPORTED, "SUBSCRIBE needs COPY or a cursor", hint)
    if keyword not in _QUERY_KEYWORDS:
        raise stream.build_syntax_error()
    return Query(tokens, prefix)


def _parse_explain(stream: TokenStream, _: str) -> Command:
    """An option that only adds or omits details of PostgreSQL's own plans has no effect."""
    is_analyzed = bool(stream.accept("analyze", "analyse"))
    stream.accept("verbose")
    names = ("analyze", "analyse", "format", "generic_plan", "serialize", *_INERT_EXPLAIN_OPTIONS)
    option = stream.accept(*(f"( {name}" for name in names))
    while option:
        name, value = option.split()[-1], " ".join(token.value for token in stream.take_until(",", ")"))
        is_enabled = value not in ("false", "off", "0", "none", "text")
        if name in ("analyze", "analyse"):
            is_analyzed = is_enabled
        elif is_enabled and name not in _INERT_EXPLAIN_OPTIONS:
            option_text = f"{name} {value}".strip().upper()
            raise SqlError(SqlState.FEATURE_NOT_SUPPORTED, f"EXPLAIN option {option_text} is not supported")
        option = stream.expect(*names) if stream.expect(",", ")") == "," else None
    return _parse_query(stream.take_remainder(), "EXPLAIN ANALYZE" if is_analyzed else "EXPLAIN")


def _parse_definition(stream: TokenStream, keyword: str) -> Command:
    if (command := parse_definition(stream, keyword)) is None:
        raise build_read_only_error(keyword.upper())
    if isinstance(command, DefineView):
        _parse_query(command.tokens)
    return command


def _parse_lock(stream: TokenStream, _: str) -> Command:
    """A shared lock keeps the tables unchanged for the transaction, as fixing its snapshot does."""
    stream.accept("table")
    names = TokenStream([*(tokens := stream.take_remainder()), Token(TokenKind.WORD, "in")]).take_until("in")
    options = TokenStream(tokens[len(names) :])
    if not options.accept(*_LOCK_MODES):
        raise build_read_only_error("LOCK in an exclusive mode")
    options.accept("nowait")
    options.expect_end()
    return Control("LOCK TABLE", join_tokens(names))


def _parse_prepare(stream: TokenStream, _: str) -> Command:
    name, type_names = stream.take_token().value, _parse_optional_list(stream)
    stream.expect("as")
    return Prepare(name, type_names, _parse_query(stream.take_remainder()))


def _parse_execute(stream: TokenStream, _: str) -> Command:
    return Execute(stream.take_token().value, _parse_optional_list(stream))


def _parse_optional_list(stream: TokenStream) -> list[str]:
    items = []
    has_item = bool(stream.accept("("))
    while has_item:
        items.append(join_tokens(stream.take_until(",", ")")))
        has_item = stream.expect(",", ")") == ","
    return items


def _skip_transaction_modes(stream: TokenStream) -> None:
    """Every transaction reads one snapshot and writes nothing, which satisfies every isolation level."""
    while stream.accept(*_TRANSACTION_MODES):
        pass


def _parse_begin(stream: TokenStream, _: str) -> Command:
    stream.accept("work", "transaction")
    _skip_transaction_modes(stream)
    return Control("BEGIN")


def _parse_end(stream: TokenStream, keyword: str) -> Command:
    stream.accept("work", "transaction")
    if keyword == "rollback" and stream.accept("to savepoint", "to"):
        return Control("ROLLBACK TO", stream.take_token().value)
    is_chained = stream.accept("and chain", "and no chain") == "and chain"
    return EndTransaction(keyword in ("commit", "end"), is_chained)


def _parse_savepoint(stream: TokenStream, keyword: str) -> Command:
    if keyword == "release":
        stream.accept("savepoint")
    return Control(keyword.upper(), stream.take_token().value)


def _parse_name_or_all(stream: TokenStream, keyword: str) -> Command:
    stream.accept("prepare")
    action = "CLOSE CURSOR" if keyword == "close" else keyword.upper()
    return Control(action, None if stream.accept("all", "*") else stream.take_token().value)


def _parse_discard(stream: TokenStream, _: str) -> Command:
    target = stream.expect("all", "plans", "sequences", "temp", "temporary")
    return Control("DISCARD " + target.removesuffix("orary").upper())


def _parse_setting_name(stream: TokenStream) -> str:
    if phrase := stream.accept(*_SETTING_PHRASES):
        return _SETTING_PHRASES[phrase]
    name = stream.take_token().value
    while stream.accept("."):
        name += "." + stream.take_token().value
    return name.lower()


def _parse_set(stream: TokenStream, _: str) -> Command:
    if stream.accept("constraints all deferred", "constraints all immediate"):
        return Control("SET CONSTRAINTS")
    scope = stream.accept("session", "local")
    is_local = scope == "local"
    if stream.accept("transaction", "characteristics as transaction"):
        _skip_transaction_modes(stream)
        return Control("SET")
    is_authorization = scope == "session" and stream.accept("authorization")
    name = "session_authorization" if is_authorization else _parse_setting_name(stream)
    if name == "timezone" and stream.accept("interval"):
        offset, fields = stream.take_token().value, stream.accept("hour to minute", "hour")
        return Set("SET", name, f"interval {offset} {fields or ''}".rstrip(), is_local)
    stream.accept("=", "to")
    if stream.accept("default", "local"):
        return Set("SET", name, None, is_local)
    tokens = [stream.take_token(), *stream.take_remainder()]
    if count_parameters(tokens):
        raise SqlError(
            SqlState.SYNTAX_ERROR, "SET cannot have parameters", "use set_config(name, value, false)"
        )
    return Set("SET", name, "".join(", " if token.text == "," else token.value for token in tokens), is_local)


def _parse_reset(stream: TokenStream, _: str) -> Command:
    return Control("RESET") if stream.accept("all") else Set("RESET", _parse_setting_name(stream), None)


def _parse_show(stream: TokenStream, _: str) -> Command:
    if stream.accept("all"):
        return build_query("SELECT name, setting, short_desc AS description FROM pg_settings ORDER BY name")
    return Show(_parse_setting_name(stream))


def _parse_declare(stream: TokenStream, _: str) -> Command:
    name = stream.take_token().value
    options = list(iter(lambda: stream.accept("binary", "insensitive", "no scroll", "scroll"), None))
    if "scroll" in options:
        raise SqlError(SqlState.FEATURE_NOT_SUPPORTED, "cursors can only scan forward", "omit SCROLL")
    stream.expect("cursor")
    is_holdable = stream.accept("with hold", "without hold") == "with hold"
    stream.expect("for")
    if subscribe := parse_subscription(tokens := stream.take_remainder()):
        if is_holdable:
            raise SqlError(SqlState.FEATURE_NOT_SUPPORTED, "a subscription's cursor cannot be WITH HOLD")
        return replace(subscribe, cursor_name=name, is_binary="binary" in options)
    return DeclareCursor(name, _parse_query(tokens), "binary" in options, is_holdable)


def _parse_fetch(stream: TokenStream, keyword: str) -> Command:
    stream.accept("forward", "next")
    if stream.accept("prior", "first", "last", "absolute", "relative", "backward", "-"):
        raise SqlError(SqlState.FEATURE_NOT_SUPPORTED, "cursors can only scan forward")
    row_count: int | None = 1
    if stream.accept("all"):
        row_count = None
    elif stream.peek_keyword().isdecimal():
        row_count = int(stream.take_token().text)
    stream.accept("from", "in")
    return Fetch(keyword.upper(), stream.take_token().value, row_count)


def _parse_copy(stream: TokenStream, _: str) -> Command:
    source = stream.take_until("to", "from")
    if stream.expect("to", "from") == "from":
        raise build_read_only_error("COPY FROM")
    if not stream.accept("stdout"):
        raise SqlError(
            SqlState.INSUFFICIENT_PRIVILEGE,
            "COPY can write only to STDOUT",
            "psql's \\copy writes the result to a file on your own machine",
        )
    table = TokenStream([*source, Token(TokenKind.SYMBOL, "(")]).take_until("(")
    parenthesized = source[len(table) + 1 : -1]
    if table:
        query = build_query(f"SELECT {join_tokens(parenthesized) or '*'} FROM {join_tokens(table)}")
    elif subscribe := parse_subscription(parenthesized):
        if (copy_format := _parse_copy_format(stream)).name == "binary":
            raise SqlError(
                SqlState.FEATURE_NOT_SUPPORTED, "a binary subscription needs a cursor instead of COPY"
            )
        return replace(subscribe, copy_format=copy_format)
    else:
        query = _parse_query(parenthesized)
    return CopyOut(query, _parse_copy_format(stream))


def _parse_copy_format(stream: TokenStream) -> CopyFormat:
    """Parse both the parenthesized option list and the older syntax, such as `CSV HEADER`."""
    name, delimiter, null, has_header = "text", None, None, False
    while not stream.is_at_end:
        match stream.take_token().value:
            case "with" | "(" | ")" | "," | "format":
                pass
            case "text" | "csv" | "binary" as format_name:
                name = format_name
            case "header":
                has_header = not stream.accept("false", "off", "0", "'false'", "'off'")
                stream.accept("true", "on", "1", "'true'", "'on'")
            case "delimiter":
                stream.accept("as")
                delimiter = stream.take_token().value
            case "null":
                stream.accept("as")
                null = stream.take_token().value
            case "encoding":
                stream.expect("'utf8'", "'utf-8'")
            case option:
                raise SqlError(
                    SqlState.FEATURE_NOT_SUPPORTED,
                    f"COPY option {option.upper()} is not supported",
                    "the options are FORMAT, HEADER, DELIMITER and NULL",
                )
    if delimiter is None:
        delimiter = "," if name == "csv" else "\t"
    if len(delimiter.encode()) != 1 or delimiter.isalnum() or delimiter in '\r\n\\."':
        raise SqlError(SqlState.INVALID_PARAMETER_VALUE, f"{delimiter!r} cannot be the COPY delimiter")
    if null is None:
        null = "" if name == "csv" else "\\N"
    return CopyFormat(name, delimiter, null, has_header and name != "binary")


_PARSERS: dict[str, Callable[[TokenStream, str], Command]] = {
    **dict.fromkeys(["begin", "start"], _parse_begin),
    **dict.fromkeys(["commit", "end", "rollback", "abort"], _parse_end),
    **dict.fromkeys(["savepoint", "release"], _parse_savepoint),
    **dict.fromkeys(["close", "deallocate", "unlisten"], _parse_name_or_all),
    **dict.fromkeys(["fetch", "move"], _parse_fetch),
    **dict.fromkeys(["create", "drop"], _parse_definition),
    "copy": _parse_copy,
    "declare": _parse_declare,
    "discard": _parse_discard,
    "execute": _parse_execute,
    "explain": _parse_explain,
    "lock": _parse_lock,
    "prepare": _parse_prepare,
    "reset": _parse_reset,
    "set": _parse_set,
    "show": _parse_show,
}
