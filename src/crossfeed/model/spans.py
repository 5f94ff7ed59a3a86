"""Timed units of a node's work, logged at the level `debug`. The test bed reports where their time goes."""

import logging
import re
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from contextvars import ContextVar

import msgspec

_LINE_PATTERN = re.compile(r"\] span (\{.*\})$", re.MULTILINE)
_logger = logging.getLogger(__name__)
_current_waits: ContextVar[dict[str, float]] = ContextVar("waits")


class Span(msgspec.Struct, frozen=True):
    """Work of one node that has succeeded.

    Attributes:
        key: Equal in the spans of `phase` that several nodes run for the same result, such as one step.
        started_at: A Unix time.
        cpu_seconds: Of the whole process, so it includes concurrent spans.
        wait_seconds: By what was awaited.
    """

    phase: str
    key: str
    started_at: float
    seconds: float
    cpu_seconds: float
    wait_seconds: dict[str, float]

    @property
    def ended_at(self) -> float:
        return self.started_at + self.seconds


@contextmanager
def record_span(phase: str, key: object = "") -> Iterator[None]:
    waits: dict[str, float] = {}
    token = _current_waits.set(waits)
    started_at, start_time, start_cpu_time = time.time(), time.monotonic(), time.process_time()
    try:
        yield
    finally:
        _current_waits.reset(token)
    if _logger.isEnabledFor(logging.DEBUG):
        times = started_at, time.monotonic() - start_time, time.process_time() - start_cpu_time
        span = Span(phase, str(key), *times, waits)
        _logger.debug("span %s", msgspec.json.encode(span).decode())


@contextmanager
def record_wait(cause: str) -> Iterator[None]:
    """Add the block's duration to the context's span, if it has one. Waits must not be nested."""
    start_time = time.monotonic()
    yield
    waits = _current_waits.get({})
    waits[cause] = waits.get(cause, 0.0) + time.monotonic() - start_time


def parse_spans(log_text: str) -> list[Span]:
    """Skips a line that is torn, as by a killed process or by another writer of the log."""
    spans = []
    for text in _LINE_PATTERN.findall(log_text):
        with suppress(msgspec.DecodeError):
            spans.append(msgspec.json.decode(text, type=Span))
    return spans
