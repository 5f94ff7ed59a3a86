"""A least-recently-used cache with a limit in bytes."""

import threading
from collections import OrderedDict
from collections.abc import Hashable
from typing import Generic, TypeVar

_ENTRY_OVERHEAD_BYTES = 4096

ValueT = TypeVar("ValueT")


class SizedCache(Generic[ValueT]):
    """Thread-safe."""

    def __init__(self, max_bytes: int) -> None:
        self._free_bytes = max_bytes
        self._lock = threading.Lock()
        self._entries: OrderedDict[Hashable, tuple[ValueT, int]] = OrderedDict()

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
            while self._free_bytes < 0:
                _, (_, evicted_bytes) = self._entries.popitem(last=False)
                self._free_bytes += evicted_bytes
