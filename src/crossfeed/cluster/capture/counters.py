"""Totals of what this capture process has read and written since it started. A process has one shard."""

import threading
from collections.abc import Sequence

from crossfeed.cluster.messages import CaptureCounters
from crossfeed.storage.object_store import ObjectStore

_lock = threading.Lock()
_counters = CaptureCounters()


def add_to_counters(change_count: int = 0, written_byte_count: int = 0) -> None:
    global _counters
    with _lock:
        _counters = CaptureCounters(
            _counters.change_count + change_count, _counters.written_byte_count + written_byte_count
        )


def get_counters() -> CaptureCounters:
    return _counters


class CountingObjectStore(ObjectStore):
    """Counts the bytes that are written to `store`."""

    def __init__(self, store: ObjectStore) -> None:
        self._store = store

    def put(self, name: str, data: bytes) -> None:
        self._store.put(name, data)
        add_to_counters(written_byte_count=len(data))

    def get(self, name: str, offset: int = 0, size: int | None = None) -> bytes:
        return self._store.get(name, offset, size)

    def list_names(self, prefix: str) -> list[str]:
        return self._store.list_names(prefix)

    def delete(self, names: Sequence[str]) -> None:
        self._store.delete(names)
