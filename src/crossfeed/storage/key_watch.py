"""Reads of a key that is written regularly, such as a lease, without a request for each.

A stream can be late, or end unnoticed. So its value must never confirm a version, and a write that is based
on it must compare its revision.
"""

import math
import threading
import time
from contextlib import suppress

from crossfeed.model.errors import TransientError
from crossfeed.storage.metadata_store import Entry, MetadataRefusedError, MetadataStore

_RECONNECT_DELAY = 5.0


class KeyWatch:
    """The stream opens at the second `get_entry`, so a key that is read once needs none."""

    def __init__(self, metadata: MetadataStore, key: str, max_age: float) -> None:
        self._metadata = metadata
        self._key = key
        self._max_age = max_age
        self._read_count = 0
        self._last_change: tuple[float, Entry | None] = (-math.inf, None)
        self._is_closed = threading.Event()

    def get_entry(self) -> Entry | None:
        """Return the last streamed value if it is less than `max_age` seconds old, and otherwise read it."""
        received_at, entry = self._last_change
        if time.monotonic() - received_at < self._max_age:
            return entry
        self._read_count += 1
        if self._read_count == 2:
            threading.Thread(target=self._follow_changes, daemon=True).start()
        return self._metadata.get(self._key)

    def close(self) -> None:
        self._is_closed.set()

    def _follow_changes(self) -> None:
        while True:
            with suppress(TransientError, MetadataRefusedError):
                for entry in self._metadata.stream_changes(self._key):
                    if self._is_closed.is_set():
                        break
                    self._last_change = (time.monotonic(), entry)
            if self._is_closed.wait(_RECONNECT_DELAY):
                return
