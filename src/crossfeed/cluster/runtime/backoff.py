"""Exponential backoff for work that is expensive for a source, and that fails until a user intervenes."""

import time


class Backoff:
    """The delay doubles with each attempt, from `first_delay` up to `max_delay` seconds."""

    def __init__(self, first_delay: float, max_delay: float) -> None:
        self._first_delay = first_delay
        self._max_delay = max_delay
        self.reset()

    def reset(self) -> None:
        self._delay = 0.0
        self._due_at = 0.0

    def is_due(self) -> bool:
        return time.monotonic() >= self._due_at

    def record_attempt(self, duration: float = 0.0) -> None:
        """Start the next delay, which is never shorter than the `duration` of the attempt."""
        self._delay = max(min(2 * self._delay, self._max_delay), self._first_delay, duration)
        self._due_at = time.monotonic() + self._delay
