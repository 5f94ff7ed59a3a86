"""Rewrites PostgreSQL spellings that DuckDB lacks or reads differently."""

from collections.abc import Iterator

from crossfeed.model.types import quote_literal
from crossfeed.serving.sql.lexer import Token, TokenKind, join_tokens
from crossfeed.serving.sql.parameters import parse_array_text
from crossfeed.serving.store.instance import CATALOG_SCHEMA, INFORMATION_SCHEMA, SystemCatalog

# In DuckDB, FLOAT has 4 bytes and NUMERIC has 3 decimal places. Both would round PostgreSQL's values.
_WIDENED_TYPES = {"float": "DOUBLE", "numeric": "DECIMAL(38,10)", "decimal": "DECIMAL(38,10)"}
_OBJECT_IDENTIFIER_TYPES = ("regclass", "regtype", "regnamespace", "regproc")
_LOOKAHEAD = 8

# asyncpg looks up array types with a recursive query over domains, ranges and composite types.
_ASYNCPG_TYPE_QUERY = """
    SELECT t.oid, 'pg_catalog' AS ns, t.typname AS name, t.typtype AS kind, NULL::BIGINT AS basetype,
        t.typelem AS elemtype, encode(e.typdelim) AS elemdelim, NULL::BIGINT AS range_subtype,
        NULL::VARCHAR[] AS attrtypoids, NULL::VARCHAR[] AS attrnames, 0 AS depth, NULL AS basetype_name,
        e.typname AS elemtype_name, NULL AS range_subtype_name
    FROM pg_type t LEFT JOIN pg_type e ON e.oid = t.typelem
    WHERE list_contains($1::oid[], t.oid)
"""


def substitute_client_query(sql: str) -> str:
    """Return an equivalent of a driver's built-in query that DuckDB cannot run, or else `sql`."""
    return _ASYNCPG_TYPE_QUERY if sql.lstrip().startswith("WITH RECURSIVE typeinfo_tree(") else sql


def translate_query(tokens: list[Token], catalog: SystemCatalog) -> str:
    """Return the DuckDB text of a query."""
    return join_tokens(_rewrite_expressions(list(_rewrite_qualifiers(tokens, catalog))))


def _get_name(token: Token) -> str:
    return token.value if token.kind is TokenKind.QUOTED_NAME else token.keyword


def _rewrite_qualifiers(tokens: list[Token], catalog: SystemCatalog) -> Iterator[Token]:
    names = [_get_name(token) for token in tokens] + [""] * _LOOKAHEAD
    index = 0
    while index < len(tokens):
        token = tokens[index]
        match names[index : index + 4]:
            case ["pg_catalog", ".", name, _] if (CATALOG_SCHEMA, name) in catalog.tables:
                yield token._replace(text=CATALOG_SCHEMA)
            case ["information_schema", ".", _, _]:
                yield token._replace(text=INFORMATION_SCHEMA)
            case ["pg_catalog", ".", _, _] | [
                "crossfeed",
                ".",
                "public" | "crossfeed" | "pg_catalog" | "information_schema",
                ".",
            ]:
                yield token._replace(kind=TokenKind.SPACE, text="")
                index += 1
            case _:
                yield token
        index += 1


def _rewrite_expressions(tokens: list[Token]) -> Iterator[Token]:
    # A removed qualifier leaves an empty token, which passes its leading space on.
    tokens = [
        token._replace(follows_space=True) if index and not tokens[index - 1].text else token
        for index, token in enumerate(tokens)
        if token.text
    ]
    keywords = [token.keyword for token in tokens] + [""] * _LOOKAHEAD
    index = 0
    while index < len(tokens):
        token = tokens[index]
        text, length = token.text, 1
        match keywords[index : index + 6]:
            case ["operator", "(", *_] if ")" in keywords[index : index + _LOOKAHEAD]:
                length = keywords.index(")", index) + 1 - index
                text = " " + "".join(keywords[index + 2 : index + length - 1]) + " "
            case ["json_build_object" | "jsonb_build_object", "(", *_]:
                text = "json_object"
            case ["collate", "default" | '"default"', *_]:
                text, length = "", 2
            case [name, following, *_] if name in _WIDENED_TYPES and following != "(":
                if keywords[index - 1] == "::" or (keywords[index - 1] == "as" and following in (")", "[")):
                    text = _WIDENED_TYPES[name]
            case ["=", "any", "(", _, ")", _] if _is_array_literal(tokens[index + 3]):
                # Unlike a list's elements, those of IN take the type of the left operand.
                elements = _format_elements(tokens[index + 3])
                text, length = (f" IN ({elements})" if elements else "= ANY([])"), 5
            case ["<", ">", "all", "(", _, ")"] | ["!", "=", "all", "(", _, ")"] if _is_array_literal(
                tokens[index + 4]
            ):
                elements = _format_elements(tokens[index + 4])
                text, length = (f" NOT IN ({elements})" if elements else "<> ALL([])"), 6
            case [_, "::", type_name, *_] if token.kind is TokenKind.STRING and (
                type_name in _OBJECT_IDENTIFIER_TYPES
            ):
                text, length = f" to_{type_name}({token.text})", 3
            case ["cast", "(", _, "as", type_name, ")"] if type_name in _OBJECT_IDENTIFIER_TYPES and (
                tokens[index + 2].kind is TokenKind.STRING
            ):
                text, length = f"to_{type_name}({tokens[index + 2].text}", 5
            case [_, "::", "bytea", *_] if token.kind is TokenKind.STRING and token.value.startswith("\\x"):
                # DuckDB would read only the first two digits as hexadecimal.
                text = f" unhex({quote_literal(token.value[2:])})"
            case [_, "::", _, "[", "]", _] if _is_array_literal(token):
                text = f"[{_format_elements(token)}]"
        yield token._replace(text=text)
        index += length


def _is_array_literal(token: Token) -> bool:
    return token.kind is TokenKind.STRING and token.value.startswith("{") and token.value.endswith("}")


def _format_elements(token: Token) -> str:
    return ", ".join(
        "NULL" if text is None else quote_literal(text) for text in parse_array_text(token.value)
    )
