"""Parses `SUBSCRIBE view [AFTER version]`."""

from dataclasses import dataclass

from crossfeed.serving.errors import SqlError, SqlState
from crossfeed.serving.sql.definition_syntax import parse_view_name
from crossfeed.serving.sql.lexer import Token, TokenStream
from crossfeed.serving.wire.protocol import CopyFormat

_MAX_VERSION_DIGIT_COUNT = 18


@dataclass(frozen=True)
class Subscribe:
    """It has either the format of its COPY or the name of its cursor."""

    view_name: str
    after_version: int | None
    copy_format: CopyFormat | None = None
    cursor_name: str = ""
    is_binary: bool = False


def parse_subscription(tokens: list[Token]) -> Subscribe | None:
    """Return None if `tokens` are another statement."""
    stream = TokenStream(tokens)
    if not stream.accept("subscribe to", "subscribe"):
        return None
    name, version = parse_view_name(stream), None
    if stream.accept("after"):
        if not (text := stream.take_token().value).isdecimal() or len(text) > _MAX_VERSION_DIGIT_COUNT:
            raise SqlError(SqlState.SYNTAX_ERROR, "AFTER needs a version, written as a number")
        version = int(text)
    stream.expect_end()
    return Subscribe(name, version)
