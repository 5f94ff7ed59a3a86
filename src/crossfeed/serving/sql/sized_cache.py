"""A least-recently-used cache with a limit in bytes."""

import threading
import weakref
from collections import OrderedDict
from collections.abc import Hashable
from typing import Any, Generic, TypeVar

_ENTRY_OVERHEAD_BYTES = 4096
_MIN_SHRUNK_BYTES = 4 << 20

ValueT = TypeVar("ValueT")


class SizedCache(Generic[ValueT]):
    """Thread-safe."""

    def __init__(self, max_bytes: int) -> None:
        self._max_bytes = self._free_bytes = max_bytes
        self._lock = threading.Lock()
        self._entries: OrderedDict[Hashable, tuple[ValueT, int]] = OrderedDict()
        with _caches_lock:
            _caches.add(self)

    def __contains__(self, key: Hashable) -> bool:
        return key in self._entries

    def get(self, key: Hashable) -> ValueT | None:
        with self._lock:
            if entry := self._entries.get(key):
                self._entries.move_to_end(key)
            return entry[0] if entry else None

    def put(self, key: Hashable, value: ValueT, byte_count: int, replaces: bool = False) -> None:
        """An existing entry stays, unless the new one `replaces` it."""
        entry = (value, byte_count + _ENTRY_OVERHEAD_BYTES)
        with self._lock:
            if replaces and key in self._entries:
                self._free_bytes += self._entries.pop(key)[1]
            if self._entries.setdefault(key, entry) is entry:
                self._free_bytes -= entry[1]
            self._evict_entries(0)

    def halve_entries(self) -> None:
        with self._lock:
            kept_bytes = max((self._max_bytes - self._free_bytes) // 2, _MIN_SHRUNK_BYTES)
            self._evict_entries(self._max_bytes - kept_bytes)

    def _evict_entries(self, min_free_bytes: int) -> None:
        while self._free_bytes < min_free_bytes:
            _, (_, evicted_bytes) = self._entries.popitem(last=False)
            self._free_bytes += evicted_bytes


_caches: weakref.WeakSet[SizedCache[Any]] = weakref.WeakSet()
_caches_lock = threading.Lock()


def shrink_caches() -> None:
    """Halve each large cache of this process. Call it while the node's memory is short."""
    with _caches_lock:
        caches = list(_caches)
    for cache in caches:
        cache.halve_entries()
