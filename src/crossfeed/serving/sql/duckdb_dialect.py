"""Builds the text of a query whose session has asked for DuckDB's dialect."""

import json
from collections.abc import Sequence

from crossfeed.model.types import quote_literal
from crossfeed.serving.errors import SqlError, SqlState
from crossfeed.serving.sql.lexer import Token, TokenKind, join_tokens
from crossfeed.serving.sql.values.catalog import EnumType
from crossfeed.serving.sql.values.expression import MAX_PRECISION
from crossfeed.serving.sql.values.text_format import build_constant, parse_text, split_array_text
from crossfeed.serving.wire import pg_types
from crossfeed.serving.wire.pg_types import PgType

_COLUMN_TYPE_NAMES = ("citext", "bpchar")  # DuckDB has only VARCHAR for these.
_CATALOG_NAMES = {
    "definitions",
    "information_schema",
    "regclass",
    "regtype",
    "set_config",
    "to_regclass",
    "to_regtype",
    "wait_for",
}
_TYPES_BY_NAME = {
    name: pg_type
    for pg_type in reversed(pg_types.ARRAY_TYPES)
    for name in (pg_type.name, pg_type.sql_name.split()[0])
} | {"int": pg_types.INT4, "float": pg_types.FLOAT8, "decimal": pg_types.NUMERIC, "char": pg_types.BPCHAR}


def mentions_catalog(tokens: list[Token]) -> bool:
    """Return whether the query may be one that drivers and tools send in either dialect."""
    names = [token.value for token in tokens if token.kind in (TokenKind.WORD, TokenKind.QUOTED_NAME)]
    return any(name.startswith("pg_") or name in _CATALOG_NAMES for name in names)


def read_parameter_types(tokens: list[Token]) -> dict[int, PgType]:
    """Return the types, by parameter index, that follow from a cast, LIMIT, OFFSET, ANY or ALL."""
    keywords = [token.keyword for token in tokens] + ["", "", ""]
    types = {}
    for index, token in enumerate(tokens):
        if token.kind is TokenKind.PARAMETER:
            match keywords[index - 2], keywords[index - 1], *keywords[index + 1 : index + 4]:
                case (_, _, "::", name, following) | ("cast", "(", "as", name, following) if (
                    name in _TYPES_BY_NAME
                ):
                    pg_type = pg_types.TIMESTAMPTZ if following == "with" else _TYPES_BY_NAME[name]
                    types[_get_index(token)] = pg_types.ARRAY_TYPES[pg_type] if following == "[" else pg_type
                case (_, "limit" | "offset", *_):
                    types[_get_index(token)] = pg_types.INT8
                case ("any" | "all", "(", ")", *_):
                    types[_get_index(token)] = pg_types.ARRAY_TYPES[pg_types.TEXT]
    return types


def build_query_text(tokens: list[Token], literals: Sequence[str]) -> str:
    """Return the query with `literals[n - 1]` for `$n`."""
    tokens = list(tokens)
    keywords = [token.keyword for token in tokens] + [""]
    for index, token in enumerate(tokens):
        previous, keyword, following = keywords[index - 1], keywords[index], keywords[index + 1]
        if token.kind is TokenKind.PARAMETER:
            if not 0 <= _get_index(token) < len(literals):
                raise SqlError(SqlState.UNDEFINED_PARAMETER, f"there is no parameter {token.text}")
            tokens[index] = Token(TokenKind.SYMBOL, literals[_get_index(token)] + " ")
        elif keyword == "float" and (  # DuckDB's has 4 bytes.
            (previous == "::" and following != "(") or (previous == "as" and following in (")", "["))
        ):
            tokens[index] = token._replace(text="DOUBLE")
    return join_tokens(tokens)


def build_literal(text: str | None, pg_type: PgType) -> str:
    """Return the SQL for a parameter's output text. The context gives a bare literal its type."""
    if pg_type is pg_types.TEXT or pg_type.name in _COLUMN_TYPE_NAMES or isinstance(pg_type, EnumType):
        return "NULL" if text is None else quote_literal(text)
    if pg_type.element and pg_type.element.name in _COLUMN_TYPE_NAMES:  # A list's elements are plain text.
        message = f"a parameter of the type {pg_type.sql_name} is not supported in DuckDB's dialect"
        raise SqlError(SqlState.FEATURE_NOT_SUPPORTED, message, "write IN with a parameter for each value")
    if text is None:
        return f"CAST(NULL AS {pg_type.duckdb_type})"
    if pg_type.element:
        texts = split_array_text(text)
        elements = f"""from_json({quote_literal(json.dumps(texts))}, '["VARCHAR"]')"""
        sql = f"list_transform({elements}, lambda element: {parse_text('element', pg_type.element).sql})"
    else:
        texts, sql = [text], build_constant(text, pg_type).sql
    is_numeric = (pg_type.element or pg_type) is pg_types.NUMERIC
    return f"CAST({sql} AS {_choose_numeric_type(texts, pg_type) if is_numeric else pg_type.duckdb_type})"


def _get_index(parameter: Token) -> int:
    return int(parameter.text[1:]) - 1


def _choose_numeric_type(texts: list[str | None], pg_type: PgType) -> str:
    """Return a type that holds all of `texts` exactly."""
    numbers = [text.lstrip("-").partition(".") for text in texts if text]
    suffix = "[]" if pg_type.element else ""
    if numbers and all(whole in ("NaN", "Infinity") for whole, _, _ in numbers):
        return f"DOUBLE{suffix}"
    scale = max((len(fraction) for _, _, fraction in numbers), default=0)
    precision = scale + max((len(whole) for whole, _, _ in numbers), default=1)
    if precision > MAX_PRECISION:
        raise SqlError(
            SqlState.NUMERIC_VALUE_OUT_OF_RANGE, f"a numeric parameter has more than {MAX_PRECISION} digits"
        )
    return f"DECIMAL({precision},{scale}){suffix}"
