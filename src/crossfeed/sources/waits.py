"""What a shard's capture is waiting for. A wait that lasts is shown in the status and in the log."""

import threading
import time
from collections.abc import Callable, Hashable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass

REPORT_DELAY = 10.0


@dataclass
class Wait:
    """`subject` completes the phrase "waiting for", and may be replaced while the wait lasts.

    Every reader of the shard's views can see it, so it must quote no key or value.
    """

    subject: str
    started_at: float
    group: Hashable


class WaitTracker:
    """Capture tracks each call to a connector, which adds the specific waits inside it. Thread-safe."""

    def __init__(self, get_time: Callable[[], float] = time.monotonic) -> None:
        self._get_time = get_time
        self._waits: dict[Hashable, Wait] = {}

    @contextmanager
    def track(self, subject: str) -> Iterator[Wait]:
        """Track a wait that lasts as long as the block. Once overdue, it hides the waits that enclose it."""
        key = object()
        self._waits[key] = wait = Wait(subject, self._get_time(), threading.get_ident())
        try:
            yield wait
        finally:
            self._waits.pop(key, None)

    def set_wait(self, key: str, subject: str | None) -> None:
        """Start or continue the wait `key`, which spans several calls. A `subject` of None ends it."""
        if subject is None:
            self._waits.pop(key, None)
        else:
            self._waits.setdefault(key, Wait(subject, self._get_time(), key)).subject = subject

    def clear(self) -> None:
        """End all waits, because their session has ended."""
        self._waits.clear()

    def describe_overdue(self) -> str | None:
        """Return the subjects of the waits that have lasted for `REPORT_DELAY` seconds, oldest first."""
        started_before = self._get_time() - REPORT_DELAY
        waits = self._waits.copy().values()
        subjects = {wait.group: wait.subject for wait in waits if wait.started_at <= started_before}
        return ", and for ".join(dict.fromkeys(subjects.values())) or None
