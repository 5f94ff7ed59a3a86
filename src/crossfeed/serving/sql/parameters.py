"""Turns bound parameters into quoted DuckDB literals, and infers the types that a client leaves open."""

import json
import re
import string
import struct
import uuid
from collections.abc import Sequence
from decimal import Decimal, InvalidOperation
from typing import Any

import numpy as np

from crossfeed.model.types import quote_literal
from crossfeed.serving.errors import SqlError, SqlState
from crossfeed.serving.sql.lexer import Token, TokenKind
from crossfeed.serving.wire import pg_types
from crossfeed.serving.wire.encoding import EPOCH_DAYS, EPOCH_MICROSECONDS
from crossfeed.serving.wire.pg_types import PgType
from crossfeed.serving.wire.protocol import MessageBody, decode_text

_MARKER_PREFIX = "crossfeed parameter "
_MAX_DECIMAL_PRECISION = 38
_ARRAY_ELEMENT_PATTERN = re.compile(
    r'\s*+(?:"((?:[^"\\]|\\.)*+)"\s*|((?:[^,{}"\\]|\\.)++))(?:,|\Z)', re.DOTALL | re.ASCII
)
_NUMBER_FORMATS = {
    pg_types.BOOL: "!?",
    pg_types.INT2: "!h",
    pg_types.INT4: "!i",
    pg_types.INT8: "!q",
    pg_types.OID: "!I",
    pg_types.FLOAT4: "!f",
    pg_types.FLOAT8: "!d",
}
_ALIASED_TYPES = {pg_type.name: pg_type for pg_type in (pg_types.OID, pg_types.JSON, pg_types.JSONB)}
_SPECIAL_NUMERICS = {0xC000: "NaN", 0xD000: "Infinity", 0xF000: "-Infinity"}


def count_parameters(tokens: list[Token]) -> int:
    return max((int(token.text[1:]) for token in tokens if token.kind is TokenKind.PARAMETER), default=0)


def substitute_parameters(tokens: list[Token], literals: Sequence[Token]) -> list[Token]:
    """Replace `$n` with `literals[n - 1]`."""
    for token in tokens:
        if token.kind is TokenKind.PARAMETER and not 1 <= int(token.text[1:]) <= len(literals):
            raise SqlError(SqlState.UNDEFINED_PARAMETER, f"there is no parameter {token.text}")
    return [
        literals[int(token.text[1:]) - 1] if token.kind is TokenKind.PARAMETER else token for token in tokens
    ]


def build_literal(value: bytes | None, pg_type: PgType | None, is_binary: bool) -> Token:
    """Return the SQL for a parameter's wire `value`. Without `pg_type`, the context decides the type."""
    if value is None:
        return Token(TokenKind.SYMBOL, f"CAST(NULL AS {pg_type.duckdb_type})" if pg_type else "NULL ")
    if pg_type is None:
        return Token(TokenKind.STRING, quote_literal(decode_text(value)))
    scalar_type = pg_type.element or pg_type
    try:
        texts = _decode_elements(value, pg_type, is_binary)
    except (ValueError, InvalidOperation, OverflowError, struct.error):
        state = SqlState.INVALID_BINARY_REPRESENTATION if is_binary else SqlState.INVALID_TEXT_REPRESENTATION
        raise SqlError(state, f"invalid input for type {pg_type.sql_name}: {value[:100]!r}") from None
    type_name = _choose_numeric_type(texts) if scalar_type is pg_types.NUMERIC else scalar_type.duckdb_type
    if pg_type.element:
        elements = f"""from_json({quote_literal(json.dumps(texts))}, '["VARCHAR"]')"""
        return Token(TokenKind.SYMBOL, f"CAST({elements} AS {type_name}[])")
    return Token(TokenKind.SYMBOL, f"CAST({quote_literal(str(texts[0]))} AS {type_name})")


def parse_array_text(text: str) -> list[str | None]:
    """Parse a one-dimensional array in PostgreSQL's notation, such as `{1,NULL,"a b"}`."""
    text = text.strip(string.whitespace)
    body = text[1:-1].strip(string.whitespace)
    elements: list[str | None] = []
    offset = 0
    while match := _ARRAY_ELEMENT_PATTERN.match(body, offset):
        offset = match.end()
        element = match[2].rstrip(string.whitespace) if match[1] is None else match[1]
        is_null = match[1] is None and element.upper() == "NULL"
        elements.append(None if is_null else re.sub(r"(?s)\\(.)", r"\1", element))
    if offset < len(body) or text[:1] + text[-1:] != "{}":
        raise SqlError(SqlState.INVALID_TEXT_REPRESENTATION, f"not a one-dimensional array: {text[:100]}")
    return elements


def build_inference_probe(tokens: list[Token], types: Sequence[PgType | None]) -> list[Token]:
    """Return the query with a marked string literal for each parameter of unknown type.

    DuckDB does not report parameters' types. It does cast a string literal to the type that its context
    needs, so `read_inferred_types` finds the types in the casts of the probe's plan.
    """
    probe = substitute_parameters(tokens, [build_literal(None, pg_type, False) for pg_type in types])
    for index, token in enumerate(tokens):
        if token.kind is TokenKind.PARAMETER and types[int(token.text[1:]) - 1] is None:
            if _is_row_count(tokens, index):
                probe[index] = Token(TokenKind.NUMBER, "1")
            elif [previous.keyword for previous in tokens[index - 2 : index]] in (["any", "("], ["all", "("]):
                is_cast = any(following.text == "::" for following in tokens[index + 1 : index + 2])
                probe[index - 2] = probe[index - 2] if is_cast else Token(TokenKind.SYMBOL, "")
                probe[index] = _build_marker(token.text[1:] + ("" if is_cast else "[]"))
            else:
                probe[index] = _build_marker(token.text[1:])
    return probe


def read_inferred_types(tokens: list[Token], plan: Any) -> dict[int, PgType]:
    """Return the types, by parameter index, that `tokens` and the JSON `plan` of their probe imply."""
    types = {}
    for index, token in enumerate(tokens):
        if token.kind is TokenKind.PARAMETER and (pg_type := _get_syntactic_type(tokens, index)):
            types[int(token.text[1:]) - 1] = pg_type
    nodes = [(plan, None)]
    while nodes:
        node, cast_type = nodes.pop()
        if isinstance(node, list):
            nodes += [(child, cast_type) for child in node]
        elif isinstance(node, dict) and node.get("type") == "VALUE_CONSTANT":
            value = node["value"].get("value")
            if isinstance(value, str) and (match := re.fullmatch(_MARKER_PREFIX + r"(\d+)(\[\])?", value)):
                pg_type = _get_plan_type(cast_type) if cast_type else pg_types.TEXT
                types.setdefault(
                    int(match[1]) - 1, pg_types.ARRAY_TYPES.get(pg_type, pg_type) if match[2] else pg_type
                )
        elif isinstance(node, dict):
            cast_type = node["return_type"] if node.get("type") == "OPERATOR_CAST" else None
            nodes += [(child, cast_type) for child in node.values()]
    return types


def _build_marker(suffix: str) -> Token:
    return Token(TokenKind.STRING, quote_literal(_MARKER_PREFIX + suffix))


def _is_row_count(tokens: list[Token], index: int) -> bool:
    keywords = [token.keyword for token in tokens[max(index - 2, 0) : index] if token.text != "("]
    return (bool(keywords) and keywords[-1] in ("limit", "offset")) or keywords in (
        ["fetch", "first"],
        ["fetch", "next"],
    )


def _get_syntactic_type(tokens: list[Token], index: int) -> PgType | None:
    """Return the type of the parameter at `index` in the cases where the plan does not show it."""
    match [token.keyword for token in tokens[index + 1 : index + 4]]:
        case ["::", name, *rest] if name in _ALIASED_TYPES:
            return pg_types.ARRAY_TYPES[_ALIASED_TYPES[name]] if rest == ["["] else _ALIASED_TYPES[name]
    return pg_types.INT8 if _is_row_count(tokens, index) else None


def _get_plan_type(plan_type: Any) -> PgType:
    if plan_type["id"] == "LIST":
        return pg_types.ARRAY_TYPES.get(_get_plan_type(plan_type["type_info"]["child_type"]), pg_types.JSON)
    return pg_types.get_scalar_type(plan_type["id"])


def _decode_elements(value: bytes, pg_type: PgType, is_binary: bool) -> list[str | None]:
    """Return DuckDB's text for each element of an array, or for a scalar."""
    if not pg_type.element:
        return [_decode_binary(value, pg_type) if is_binary else _convert_text(decode_text(value), pg_type)]
    if not is_binary:
        texts = parse_array_text(decode_text(value))
        return [None if text is None else _convert_text(text, pg_type.element) for text in texts]
    body = MessageBody(value)
    dimension_count, _, _ = body.read_int32(), body.read_int32(), body.read_int32()
    if dimension_count > 1:
        raise SqlError(SqlState.FEATURE_NOT_SUPPORTED, "an array parameter must have one dimension")
    length, _ = (body.read_int32(), body.read_int32()) if dimension_count else (0, 1)
    elements = [body.read_value() for _ in range(length)]
    return [None if element is None else _decode_binary(element, pg_type.element) for element in elements]


def _convert_text(text: str, pg_type: PgType) -> str:
    if pg_type in (pg_types.INT2, pg_types.INT4, pg_types.INT8):
        # DuckDB would round a fraction.
        return str(int(text))
    if pg_type is pg_types.NUMERIC:
        return str(Decimal(text))
    if pg_type is pg_types.BYTEA:
        return _format_blob(bytes.fromhex(text[2:]) if text.startswith("\\x") else text.encode())
    if pg_type is pg_types.INTERVAL:
        return text.replace("+", "")
    if pg_type in (pg_types.DATE, pg_types.TIMESTAMP, pg_types.TIMESTAMPTZ):
        text = re.sub(r"^(\d+-\d+-\d+)(.*) BC", r"\1 (BC)\2", text)
        # JDBC sends a date with an offset and no time.
        return re.sub(r"^(\d+-\d+-\d+(?: \(BC\))?) ([+-]\d)", r"\1 00:00:00\2", text)
    return text


def _decode_binary(value: bytes, pg_type: PgType) -> str:
    if pg_type in _NUMBER_FORMATS:
        return str(struct.unpack(_NUMBER_FORMATS[pg_type], value)[0])
    match pg_type:
        case pg_types.BYTEA:
            return _format_blob(value)
        case pg_types.UUID:
            return str(uuid.UUID(bytes=value))
        case pg_types.JSONB:
            return decode_text(value[1:])
        case pg_types.NUMERIC:
            return _decode_binary_numeric(value)
        case pg_types.INTERVAL:
            return "{2} months {1} days {0} microseconds".format(*struct.unpack("!qii", value))
        case pg_types.TIME:
            seconds, microseconds = divmod(struct.unpack("!q", value)[0], 10**6)
            return f"{seconds // 3600:02}:{seconds // 60 % 60:02}:{seconds % 60:02}.{microseconds:06}"
        case pg_types.DATE | pg_types.TIMESTAMP | pg_types.TIMESTAMPTZ:
            (count,) = struct.unpack("!i" if pg_type is pg_types.DATE else "!q", value)
            if abs(count) >= 2 ** (8 * len(value) - 1) - 1:
                return "infinity" if count > 0 else "-infinity"
            if pg_type is pg_types.DATE:
                return str(np.datetime64(count + EPOCH_DAYS, "D"))
            offset = "+00" if pg_type is pg_types.TIMESTAMPTZ else ""
            return str(np.datetime64(count + EPOCH_MICROSECONDS, "us")) + offset
    return decode_text(value)


def _decode_binary_numeric(value: bytes) -> str:
    digit_count, weight, sign, scale = struct.unpack_from("!HhHH", value)
    if sign in _SPECIAL_NUMERICS:
        return _SPECIAL_NUMERICS[sign]
    digits = "".join(f"{digit:04}" for digit in struct.unpack_from(f"!{digit_count}H", value, 8))
    number = Decimal(f"{'-' if sign else ''}{digits or 0}e{4 * (weight + 1 - digit_count)}")
    return f"{number:.{scale}f}"


def _format_blob(data: bytes) -> str:
    return "\\x" + data.hex(" ").replace(" ", "\\x") if data else ""


def _choose_numeric_type(texts: list[str | None]) -> str:
    """Return a type that holds all of `texts` exactly."""
    numbers = [Decimal(text) for text in texts if text is not None]
    if all(number.is_finite() for number in numbers):
        scale = max([0, *(-int(number.as_tuple().exponent) for number in numbers)])
        precision = scale + max([1, *(number.adjusted() + 1 for number in numbers)])
        if precision <= _MAX_DECIMAL_PRECISION:
            return f"DECIMAL({precision},{scale})"
    if all(not number.is_finite() or Decimal(float(number)) == number for number in numbers):
        return "DOUBLE"
    raise SqlError(
        SqlState.NUMERIC_VALUE_OUT_OF_RANGE,
        f"a numeric parameter has more than {_MAX_DECIMAL_PRECISION} digits",
    )
