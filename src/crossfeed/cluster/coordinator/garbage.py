"""Garbage collection of one build's objects.

An object may be deleted once no manifest can refer to it again and no reader still follows one that did.

- An object that the committed manifest lacks is *dead* if its attempt has ended. Only the coordinator
  commits, it never returns to an attempt, and it has fenced all earlier epochs. Objects of later epochs
  are left alone, since this coordinator may itself have been fenced. Age alone never makes an object dead.
- Readers pin the manifest that they hold. A reader that has lost its connection loses its pin, and may
  then miss an object. That costs it a reload from the newest manifest, never a wrong answer.
"""

from collections.abc import Collection, Iterable

from crossfeed.cluster.messages import Attempt
from crossfeed.storage.manifest import Manifest

_RECONNECT_TIME = 5.0
_MAX_PIN_DURATION = 24 * 3600.0


class GarbageTracker:
    def __init__(self, epoch: int) -> None:
        self._epoch = epoch
        self._dead_since: dict[str, tuple[int, float]] = {}

    def find_garbage(
        self,
        listed_names: Iterable[str],
        manifest: Manifest,
        running_attempts: Collection[Attempt],
        pins: Iterable[int],
        now: float,
    ) -> list[str]:
        """Return the objects to delete. All arguments must be newer than the listing."""
        live_names = manifest.get_object_names()
        self._dead_since = {
            name: self._dead_since.get(name, (manifest.head.sequence, now))
            for name in listed_names
            if name not in live_names
            and (attempt := Attempt.parse_object_name(name)).epoch <= self._epoch
            and attempt not in running_attempts
        }
        oldest_pin = min(pins, default=manifest.head.sequence)
        return [
            name
            for name, (sequence, dead_at) in self._dead_since.items()
            if now - dead_at >= (_RECONNECT_TIME if sequence <= oldest_pin else _MAX_PIN_DURATION)
        ]
