"""The headers of recent segments. Captures report them, so few are read from the object store."""

import threading
from collections import OrderedDict
from collections.abc import Iterable, Iterator, Mapping
from concurrent.futures import Future, ThreadPoolExecutor

from crossfeed.model.concurrency import map_concurrently
from crossfeed.storage.object_store import ObjectStore
from crossfeed.storage.segments import Segment, Stream, parse_stream_name, read_segment

_MAX_REPORTED_COUNT, _MAX_LOADED_COUNT = 262_144, 65_536
_READ_THREAD_COUNT = 64
_READ_AHEAD_COUNT = 64


class SegmentCache:
    """Thread-safe. A reported header stays until every build has read its segment, or the cache is full.

    Those that were loaded from the store are evicted separately. They precede the reported ones in a backlog,
    and would otherwise evict the headers that are needed next.
    """

    def __init__(self, store: ObjectStore) -> None:
        self._store = store
        self._reported: OrderedDict[str, Segment] = OrderedDict()
        self._loaded: OrderedDict[str, Segment] = OrderedDict()
        self._first_sequences: dict[str, int] = {}
        self._reads: dict[str, Future[Segment]] = {}
        self._executor = ThreadPoolExecutor(_READ_THREAD_COUNT, "header-reader")
        self._lock = threading.Lock()

    def add_headers(self, headers: Mapping[str, Segment], log: Stream | None = None) -> None:
        """`log` is the stream of `headers`, as their capture reports it."""
        with self._lock:
            self._reported.update(headers)
            while len(self._reported) > _MAX_REPORTED_COUNT:
                self._reported.popitem(last=False)
            if log:
                self._first_sequences[log.prefix] = log.first_sequence
                while self._reported and self._is_released(next(iter(self._reported))):
                    self._reported.popitem(last=False)

    def get_header(self, name: str) -> Segment | None:
        return self._reported.get(name) or self._loaded.get(name)

    def read_header(self, name: str) -> Segment:
        if (header := self.get_header(name)) is None:
            header = read_segment(self._store, name)
            with self._lock:
                self._loaded[name] = header
                if len(self._loaded) > _MAX_LOADED_COUNT:
                    self._loaded.popitem(last=False)
        return header

    def prefetch_headers(self, names: Iterable[str]) -> None:
        map_concurrently(self.read_header, [name for name in names if self.get_header(name) is None])

    def iterate_headers(self, log: Stream, sequences: range) -> Iterator[tuple[int, Segment]]:
        """Yield the header of each of `sequences`. A missing one is read together with those after it."""
        for index, sequence in enumerate(sequences):
            if self.get_header(name := log.get_name(sequence)) is None:
                self.prefetch_headers(map(log.get_name, sequences[index : index + _READ_AHEAD_COUNT]))
            yield sequence, self.read_header(name)

    def start_reads(self, names: Iterable[str]) -> list[Future[Segment]]:
        """Read those of `names` that are missing in the background, in order. Failures are not kept."""
        missing = [name for name in names if self.get_header(name) is None]
        with self._lock:
            if len(self._reads) < _MAX_LOADED_COUNT:
                added = [name for name in dict.fromkeys(missing) if name not in self._reads]
                self._reads |= {name: self._executor.submit(self._run_read, name) for name in added}
            return [self._reads[name] for name in missing if name in self._reads]

    def _run_read(self, name: str) -> Segment:
        try:
            return self.read_header(name)
        finally:
            with self._lock:
                del self._reads[name]

    def _is_released(self, name: str) -> bool:
        prefix, sequence, _ = parse_stream_name(name)
        return sequence < self._first_sequences.get(prefix, 0)
