"""Parses CREATE and DROP of views."""

from dataclasses import dataclass

from crossfeed.config.sql_views import DropViews
from crossfeed.model.names import truncate_identifier
from crossfeed.model.types import quote_identifier
from crossfeed.serving.errors import SqlError, SqlState
from crossfeed.serving.sql.lexer import Token, TokenKind, TokenStream, join_tokens, tokenize_sql


@dataclass(frozen=True)
class DefineView:
    name: str
    tokens: list[Token]
    is_materialized: bool
    replaces: bool
    skips_existing: bool


def parse_definition(stream: TokenStream, keyword: str) -> DefineView | DropViews | None:
    """`keyword` is `create` or `drop`, and precedes `stream`. Return None for an object other than a view."""
    replaces = keyword == "create" and bool(stream.accept("or replace"))
    if not (kind := stream.accept("materialized view", "view")):
        return None
    if keyword == "drop":
        skips_missing, names = bool(stream.accept("if exists")), [parse_view_name(stream)]
        while stream.accept(","):
            names.append(parse_view_name(stream))
        cascades = stream.accept("cascade", "restrict") == "cascade"
        return DropViews(tuple(names), kind != "view", skips_missing, cascades)
    skips_existing, name = not replaces and bool(stream.accept("if not exists")), parse_view_name(stream)
    column_list = join_tokens(stream.take_until("as", "with"))
    stream.expect("as")
    tokens = stream.take_remainder()
    if [token.keyword for token in tokens[-2:]] == ["with", "data"]:
        tokens = tokens[:-2]
    _check_query(tokens, column_list)
    if column_list:
        sql = f"SELECT * FROM ({join_tokens(tokens)}) {quote_identifier(name)} {column_list}"
        tokens = list(tokenize_sql(sql))
    return DefineView(name, tokens, kind != "view", replaces, skips_existing)


def parse_view_name(stream: TokenStream) -> str:
    parts = [stream.take_token()]
    while stream.accept("."):
        parts.append(stream.take_token())
    if any(part.kind not in (TokenKind.WORD, TokenKind.QUOTED_NAME) for part in parts):
        raise stream.build_syntax_error()
    *qualifiers, name = (part.value for part in parts)
    if not name:
        raise SqlError(SqlState.SYNTAX_ERROR, "zero-length delimited identifier")
    if qualifiers not in ([], ["public"], ["crossfeed", "public"]):
        message = f'views can be defined only in the schema "public", and not in "{".".join(qualifiers)}"'
        raise SqlError(SqlState.FEATURE_NOT_SUPPORTED, message)
    if name.lower().startswith("pg_"):
        raise SqlError(SqlState.FEATURE_NOT_SUPPORTED, f'the name "{name}" is reserved for the catalog')
    return truncate_identifier(name)


def _check_query(tokens: list[Token], column_list: str) -> None:
    """The text of a saved query is put in parentheses, which it must not close."""
    stream = TokenStream([*tokens, Token(TokenKind.SYMBOL, ")")])
    if not tokens or len(stream.take_until(")")) < len(tokens) or column_list[:1] not in ("", "("):
        raise SqlError(SqlState.SYNTAX_ERROR, "syntax error in the view's query or column list")
    if any(token.kind is TokenKind.PARAMETER for token in tokens):
        raise SqlError(SqlState.FEATURE_NOT_SUPPORTED, "a view's query cannot have parameters")
