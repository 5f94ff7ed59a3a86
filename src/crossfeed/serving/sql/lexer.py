"""Splits PostgreSQL text into statements and tokens.

Access control does not depend on this module: PostgreSQL's or DuckDB's own parser checks the final text.
"""

import re
from collections.abc import Iterable, Iterator
from enum import Enum
from typing import NamedTuple

from crossfeed.model.names import fold_case
from crossfeed.serving.errors import SqlError, SqlState

MAX_TOKEN_COUNT = 200_000


class TokenKind(Enum):
    SPACE = "space"
    STRING = "string"
    WORD = "word"
    QUOTED_NAME = "quoted_name"
    NUMBER = "number"
    PARAMETER = "parameter"
    SYMBOL = "symbol"


# Before Python 3.11.5, as on Debian 12, a possessive group keeps the text of its failed iteration.
# A last alternative `(?!)`, which never matches, resets the position.
_TOKEN_PATTERN = re.compile(
    r"""
      (?P<space>(?:[ \t\r\n\f\v\ufeff]++|--[^\r\n]*+|(?!))++)
    | (?P<comment>/\*)
    | (?P<string>  # PostgreSQL joins two strings that have a line break between them.
          [eE]'(?:[^'\\]++|\\.|'(?:[ \t]*+[\r\n]\s*+)?'|(?!))*+'
        | '(?:[^']++|'(?:[ \t]*+[\r\n]\s*+)?'|(?!))*+'
        | (?P<tag>\$(?:[^\W\d]\w*)?\$).*?(?P=tag))
    | (?P<quoted_name>"(?:[^"]++|""|(?!))*+")
    | (?P<unterminated>['"]|\$(?:[^\W\d]\w*)?\$)
    | (?P<word>[A-Za-z_\x80-\U0010ffff][\w$\x80-\U0010ffff]*+)
    | (?P<number>[0-9][0-9_]*+(?:\.[0-9]*+)?(?:[eE][+-]?[0-9]++)?)
    | (?P<parameter>\$[0-9]{1,5})
    | (?P<symbol>::|.)
    """,
    re.VERBOSE | re.DOTALL,
)
_KINDS_BY_GROUP: dict[str | None, TokenKind] = {kind.value: kind for kind in TokenKind}
_COMMENT_DELIMITER_PATTERN = re.compile(r"/\*|\*/")
_ESCAPED_CHARACTERS = {"b": "\b", "f": "\f", "n": "\n", "r": "\r", "t": "\t"}


class Token(NamedTuple):
    """A token, and whether whitespace or a comment precedes it."""

    kind: TokenKind
    text: str
    follows_space: bool = True

    @property
    def keyword(self) -> str:
        """The text in lower case. A quoted token keeps its quotes, so it never equals a keyword."""
        return fold_case(self.text)

    @property
    def value(self) -> str:
        """The name or string that the token denotes."""
        text = self.text
        if self.kind is TokenKind.QUOTED_NAME:
            return text[1:-1].replace('""', '"')
        if self.kind is not TokenKind.STRING:
            return self.keyword
        if text[0] == "'":
            return text[1:-1].replace("''", "'")
        if text[0] == "$":
            tag_length = text.index("$", 1) + 1
            return text[tag_length:-tag_length]
        return re.sub(r"[\\'](.)", lambda match: _ESCAPED_CHARACTERS.get(match[1], match[1]), text[2:-1])


def split_statements(sql: str) -> list[list[Token]]:
    """Return the tokens of each non-empty statement in `sql`."""
    statements: list[list[Token]] = [[]]
    for index, token in enumerate(tokenize_sql(sql)):
        if index == MAX_TOKEN_COUNT:
            raise SqlError(
                SqlState.STATEMENT_TOO_COMPLEX,
                f"the query has more than {MAX_TOKEN_COUNT} tokens",
                "pass a long list of values as one array parameter: column = ANY($1)",
            )
        if token.text == ";":
            statements.append([])
        else:
            statements[-1].append(token)
    return [tokens for tokens in statements if tokens]


def tokenize_sql(sql: str) -> Iterator[Token]:
    offset = 0
    follows_space = True
    while match := _TOKEN_PATTERN.match(sql, offset):
        if match.lastgroup == "unterminated":
            raise SqlError(SqlState.SYNTAX_ERROR, f"unterminated quoted text at or near {sql[offset:][:40]}")
        offset = _find_comment_end(sql, offset) if match.lastgroup == "comment" else match.end()
        is_space = match.lastgroup in ("space", "comment")
        if not is_space:
            yield Token(_KINDS_BY_GROUP[match.lastgroup], match[0], follows_space)
        follows_space = is_space


def locate_tokens(sql: str) -> dict[int, Token]:
    """Return the tokens of `sql`, which has no comments, by their byte offset."""
    text, tokens, end = sql.encode(), {}, 0
    for token in tokenize_sql(sql):
        offset = text.index(token.text.encode(), end)
        tokens[offset], end = token, offset + len(token.text.encode())
    return tokens


def join_tokens(tokens: Iterable[Token]) -> str:
    return "".join(" " + token.text if token.follows_space else token.text for token in tokens).lstrip()


def _find_comment_end(sql: str, start: int) -> int:
    depth = 0
    for delimiter in _COMMENT_DELIMITER_PATTERN.finditer(sql, start):
        depth += 1 if delimiter[0] == "/*" else -1
        if depth == 0:
            return delimiter.end()
    raise SqlError(SqlState.SYNTAX_ERROR, "unterminated /* comment")


class TokenStream:
    """A position in one statement's tokens, for recursive-descent parsing."""

    def __init__(self, tokens: list[Token]) -> None:
        self._tokens = tokens
        self._index = 0

    @property
    def is_at_end(self) -> bool:
        return self._index == len(self._tokens)

    def peek_keyword(self) -> str:
        return "" if self.is_at_end else self._tokens[self._index].keyword

    def accept(self, *phrases: str) -> str | None:
        """Consume and return the first of `phrases` (keywords separated by spaces) that comes next."""
        for phrase in phrases:
            keywords = phrase.split()
            end = self._index + len(keywords)
            if [token.keyword for token in self._tokens[self._index : end]] == keywords:
                self._index = end
                return phrase
        return None

    def expect(self, *phrases: str) -> str:
        if phrase := self.accept(*phrases):
            return phrase
        raise self.build_syntax_error()

    def expect_end(self) -> None:
        if not self.is_at_end:
            raise self.build_syntax_error()

    def take_token(self) -> Token:
        if self.is_at_end:
            raise self.build_syntax_error()
        self._index += 1
        return self._tokens[self._index - 1]

    def take_remainder(self) -> list[Token]:
        start, self._index = self._index, len(self._tokens)
        return self._tokens[start:]

    def take_until(self, *keywords: str) -> list[Token]:
        """Consume the tokens before the first of `keywords` that is outside parentheses."""
        tokens = []
        depth = 0
        while depth or self.peek_keyword() not in keywords:
            tokens.append(self.take_token())
            depth += {"(": 1, ")": -1, "[": 1, "]": -1}.get(tokens[-1].text, 0)
        return tokens

    def build_syntax_error(self) -> SqlError:
        location = "end of input" if self.is_at_end else f'or near "{self._tokens[self._index].text}"'
        return SqlError(SqlState.SYNTAX_ERROR, f"syntax error at {location}")
