"""Garbage collection of one build's objects.

An object may be deleted once no manifest can refer to it again and no reader still follows one that did.

- An object that the committed manifest lacks is *dead* if its attempt has ended. Only the coordinator
  commits, it never returns to an attempt, and it has fenced all earlier epochs. Objects of later epochs
  are left alone, since this coordinator may itself have been fenced. Age alone never makes an object dead.
- Readers pin the manifest that they hold. A reader that has lost its connection loses its pin, and may
  then miss an object. That costs it a reload from the newest manifest, never a wrong answer.

A commit names the objects that it removes. Only those of failed attempts and earlier epochs need a listing.
"""

import math
from collections.abc import Collection, Iterable

from crossfeed.cluster.transport.messages import Attempt
from crossfeed.storage.manifest import Manifest

_RECONNECT_TIME = 5.0
_MAX_PIN_DURATION = 24 * 3600.0


class GarbageTracker:
    def __init__(self, epoch: int) -> None:
        self._epoch = epoch
        self._dead_since: dict[str, tuple[int, float]] = {}

    @property
    def has_dead_objects(self) -> bool:
        return bool(self._dead_since)

    def add_dead_objects(self, names: Iterable[str], sequence: int, now: float) -> None:
        """Record that no manifest from `sequence` on refers to `names`."""
        for name in names:
            self._dead_since.setdefault(name, (sequence, now))

    def add_listing(
        self, names: Iterable[str], manifest: Manifest, running_attempts: Collection[Attempt], now: float
    ) -> None:
        """Find the dead objects among `names`. The other arguments must be newer than the listing."""
        dead_names = (
            name
            for name in set(filter(Attempt.is_object_name, names)) - manifest.get_object_names()
            if (attempt := Attempt.parse_object_name(name)).epoch <= self._epoch
            and attempt not in running_attempts
        )
        self.add_dead_objects(dead_names, manifest.head.sequence, now)

    def pop_garbage(self, pins: Iterable[int], now: float, kept_names: Collection[str]) -> list[str]:
        """Return the objects to delete, and forget them. New readers still need `kept_names`."""
        oldest_pin = min(pins, default=math.inf)
        names = [
            name
            for name, (sequence, dead_at) in self._dead_since.items()
            if name not in kept_names
            and now - dead_at >= (_RECONNECT_TIME if sequence <= oldest_pin else _MAX_PIN_DURATION)
        ]
        for name in names:
            del self._dead_since[name]
        return names
