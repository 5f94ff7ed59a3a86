"""The headers of recent segments. Captures report them, so few are read from the object store."""

import threading
from collections import OrderedDict
from collections.abc import Iterable, Mapping

from crossfeed.model.concurrency import map_concurrently
from crossfeed.storage.object_store import ObjectStore
from crossfeed.storage.segments import Segment, read_segment

_MAX_HEADER_COUNT = 65_536


class SegmentCache:
    """Thread-safe. The oldest headers are evicted first."""

    def __init__(self, store: ObjectStore) -> None:
        self._store = store
        self._headers: OrderedDict[str, Segment] = OrderedDict()
        self._lock = threading.Lock()

    def add_headers(self, headers: Mapping[str, Segment]) -> None:
        with self._lock:
            self._headers.update(headers)
            while len(self._headers) > _MAX_HEADER_COUNT:
                self._headers.popitem(last=False)

    def read_header(self, name: str) -> Segment:
        if (header := self._headers.get(name)) is None:
            header = read_segment(self._store, name)
            self.add_headers({name: header})
        return header

    def prefetch_headers(self, names: Iterable[str]) -> None:
        map_concurrently(self.read_header, [name for name in names if name not in self._headers])
