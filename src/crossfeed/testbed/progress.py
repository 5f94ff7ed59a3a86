"""The text output of the test bed's commands: progress messages and tables."""

import math
import re
import sys
import time
from collections.abc import Iterable, Sequence

_DIGITS_PATTERN = re.compile(r"[\d,.]+")


class ProgressPrinter:
    """Prints to stderr. Messages that differ only in their numbers are at least `interval_seconds` apart."""

    def __init__(self, interval_seconds: float) -> None:
        self._interval_seconds = interval_seconds
        self._last_message = ""
        self._last_time = -math.inf

    def print_message(self, message: str) -> None:
        is_same_step = _DIGITS_PATTERN.sub("", message) == _DIGITS_PATTERN.sub("", self._last_message)
        is_due = time.monotonic() - self._last_time >= self._interval_seconds
        if message != self._last_message and (is_due or not is_same_step):
            print(message, file=sys.stderr, flush=True)
            self._last_message, self._last_time = message, time.monotonic()


def format_table(rows: Iterable[Sequence[object]]) -> str:
    """Return a Markdown table with aligned columns. The first of `rows` is the header."""
    header, *body = [list(map(str, row)) for row in rows]
    widths = [max(map(len, column)) for column in zip(header, *body, strict=True)]
    rule = ["-" * width for width in widths]
    return "\n".join(f"| {' | '.join(map(str.ljust, row, widths))} |" for row in (header, rule, *body))
