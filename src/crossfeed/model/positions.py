"""Positions in a source shard's log."""

from collections.abc import Collection

import msgspec

LogOffset = tuple[int, int]
"""`(generation, offset)`: the ordered part of a position."""


class Position(msgspec.Struct, frozen=True):
    """A transaction boundary in the log of one source shard.

    Attributes:
        generation: Starts at 1 and rises when the source's log is replaced.
        offset: Orders the positions of one generation. Fits in 64 unsigned bits.
        text: The position in the source's own notation, as `crossfeed.positions` shows it.
        table_texts: Replaces `text` for a store that has one log per table. Each may begin with `NAME=`.
    """

    generation: int
    offset: int
    text: str = ""
    table_texts: dict[str, str] = {}

    @property
    def log_offset(self) -> LogOffset:
        return (self.generation, self.offset)

    def format_for_tables(self, table_names: Collection[str]) -> str:
        """Return the position text for a view that reads `table_names` from this shard."""
        if not self.table_texts:
            return self.text
        if len(table_names) == 1:
            return self.table_texts[next(iter(table_names))]
        return ",".join(
            f"{name}={self.table_texts[name].removeprefix(f'{name}=')}" for name in sorted(table_names)
        )


class Checkpoint(msgspec.Struct, frozen=True):
    """A position, plus the connector-specific `resume_token` that continues the log from it."""

    position: Position
    resume_token: bytes = b""
