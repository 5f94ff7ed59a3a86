"""Reads segment parts once for all the views of a worker."""

import threading
from collections import OrderedDict
from collections.abc import Sequence

from crossfeed.model.changes import Changes
from crossfeed.model.concurrency import map_concurrently
from crossfeed.storage.encoding import Extent
from crossfeed.storage.object_store import ObjectStore
from crossfeed.storage.segments import read_changes

_MAX_PART_SIZE, _MAX_TOTAL_SIZE, _MIN_CHARGED_SIZE = 1 << 20, 16 << 20, 8 << 10


class SegmentReader:
    """Thread-safe. It keeps the most recent small parts, for which a request costs more than the rows."""

    def __init__(self, store: ObjectStore) -> None:
        self._store = store
        self._parts: OrderedDict[Extent, tuple[Changes, int]] = OrderedDict()
        self._total_size = 0
        self._lock = threading.Lock()

    def read_parts(self, extents: Sequence[Extent]) -> list[Changes]:
        with self._lock:
            parts = {extent: self._parts[extent][0] for extent in extents if extent in self._parts}
        missing = [extent for extent in extents if extent not in parts]
        parts.update(zip(missing, map_concurrently(self._read_part, missing), strict=True))
        return [parts[extent] for extent in extents]

    def _read_part(self, extent: Extent) -> Changes:
        changes = read_changes(self._store, extent)
        size = max(changes.rows.get_total_buffer_size(), _MIN_CHARGED_SIZE)
        with self._lock:
            if size <= _MAX_PART_SIZE and extent not in self._parts:
                self._parts[extent] = (changes, size)
                self._total_size += size
            while self._total_size > _MAX_TOTAL_SIZE:
                self._total_size -= self._parts.popitem(last=False)[1][1]
        return changes
