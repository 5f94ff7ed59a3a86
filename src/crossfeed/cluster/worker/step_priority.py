"""Keeps a worker's standbys from delaying its steps.

Every exchange waits for all ranges, and among a hundred workers some standby is always catching up. So a step
never waits for one. The standby pauses instead (journal/decisions/engine/fixed-cost-of-a-step.md).
"""

import threading
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager

_MAX_PAUSE_SECONDS = 0.25


class StepPriority:
    def __init__(self) -> None:
        self._computing_count = 0
        self._is_idle = threading.Event()
        self._is_idle.set()

    @contextmanager
    def mark_computing(self) -> Iterator[None]:
        """Call it on the event loop, around the computing of a step."""
        self._computing_count += 1
        self._is_idle.clear()
        try:
            yield
        finally:
            self._computing_count -= 1
            if self._computing_count == 0:
                self._is_idle.set()

    def create_pause(self) -> Callable[[], None]:
        """Return a function that waits while a step computes, for `_MAX_PAUSE_SECONDS` in all calls."""
        remaining_seconds = _MAX_PAUSE_SECONDS

        def pause() -> None:
            nonlocal remaining_seconds
            started_at = time.monotonic()
            self._is_idle.wait(max(remaining_seconds, 0))
            remaining_seconds -= time.monotonic() - started_at

        return pause
