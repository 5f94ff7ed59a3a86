"""Totals of the statements that differ only in their literals."""

import hashlib
import itertools
import re
from bisect import bisect_left
from dataclasses import dataclass, field
from functools import lru_cache

from crossfeed.model.query_statistics import LATENCY_BOUNDS
from crossfeed.serving.sql.lexer import Token, TokenKind

MAX_SHAPE_COUNT = 5000
_MAX_TEXT_LENGTH = 2000
_MAX_TOKEN_COUNT = 1000
_STRING, _NUMBER, _PARAMETER = TokenKind.STRING, TokenKind.NUMBER, TokenKind.PARAMETER
# The lexer splits `0x1F`, `1.5_5` and `.5` into several tokens.
_LITERAL_PATTERN = re.compile(r"(?:(?<=[ (,=<>\[])-)?\.?\0[\w\0.]*")
_LIST_PATTERN = re.compile(r"(?i)(\bIN ?\(|\[) ?\0(?: ?, ?\0?)+")

ShapeKey = tuple[str, str]
"""A user's name, and the text of a statement."""


@dataclass(slots=True)
class ShapeTotals:
    """`call_count` includes the calls that were canceled or ran out of a resource."""

    call_count: int = 0
    failed_count: int = 0
    row_count: int = 0
    seconds: float = 0.0
    max_seconds: float = 0.0
    cpu_seconds: float = 0.0
    cached_count: int = 0
    maintained_count: int = 0
    rollup_count: int = 0

    def add_totals(self, other: "ShapeTotals") -> None:
        self.call_count += other.call_count
        self.failed_count += other.failed_count
        self.row_count += other.row_count
        self.seconds += other.seconds
        self.max_seconds = max(self.max_seconds, other.max_seconds)
        self.cpu_seconds += other.cpu_seconds
        self.cached_count += other.cached_count
        self.maintained_count += other.maintained_count
        self.rollup_count += other.rollup_count


@dataclass
class Statistics:
    """`latency_counts` has the queries up to each of `LATENCY_BOUNDS`, and above the previous bound."""

    shapes: dict[ShapeKey, ShapeTotals] = field(default_factory=dict)
    latency_counts: list[int] = field(default_factory=lambda: [0] * len(LATENCY_BOUNDS))
    seconds: float = 0.0
    cpu_seconds: float = 0.0
    error_count: int = 0

    def add_query(self, seconds: float) -> None:
        self.latency_counts[bisect_left(LATENCY_BOUNDS, seconds)] += 1
        self.seconds += seconds

    def get_totals(self, key: ShapeKey) -> ShapeTotals:
        if (totals := self.shapes.get(key)) is None:
            if len(self.shapes) >= MAX_SHAPE_COUNT:
                self._evict_shapes()
            totals = self.shapes[key] = ShapeTotals()
        return totals

    def add_statistics(self, other: "Statistics") -> None:
        """The texts of `other` come from `mask_literals`, and those of this object from `format_shape`."""
        for (user_name, text), totals in other.shapes.items():
            self.get_totals((user_name, format_shape(text))).add_totals(totals)
        self.latency_counts = list(map(int.__add__, self.latency_counts, other.latency_counts))
        self.seconds += other.seconds
        self.cpu_seconds += other.cpu_seconds
        self.error_count += other.error_count

    def _evict_shapes(self) -> None:
        for key in sorted(self.shapes, key=lambda key: self.shapes[key].cpu_seconds)[: MAX_SHAPE_COUNT // 10]:
            del self.shapes[key]


def mask_literals(tokens: list[Token]) -> str:
    """Return the start of a statement, with NUL for each literal and parameter. Tokens have no comments."""
    parts = [
        (" \0" if follows_space else "\0")
        if kind is _STRING or kind is _NUMBER or kind is _PARAMETER
        else (" " + text if follows_space else text)
        for kind, text, follows_space in tokens[:_MAX_TOKEN_COUNT]
    ]
    return "".join(parts)[: 4 * _MAX_TEXT_LENGTH]


@lru_cache(MAX_SHAPE_COUNT)
def format_shape(masked_text: str) -> str:
    """Number the literals of a result of `mask_literals`. As in PostgreSQL, a list of them counts as one."""
    numbers = itertools.count(1)
    text = _LIST_PATTERN.sub("\\1\0 /*, ... */", _LITERAL_PATTERN.sub("\0", masked_text.lstrip()))
    return re.sub("\0", lambda _: f"${next(numbers)}", text)[:_MAX_TEXT_LENGTH]


def compute_query_id(shape: str) -> int:
    return int.from_bytes(hashlib.sha256(shape.encode()).digest()[:8], signed=True)
