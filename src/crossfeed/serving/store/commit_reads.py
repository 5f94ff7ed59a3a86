"""Reads a commit's manifest node and small pieces once, for all views of its group on this node."""

import threading
import time
from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass, field

from crossfeed.model.errors import CrossfeedError
from crossfeed.model.partitions import ALL_PARTITIONS, PartitionRange
from crossfeed.model.spans import record_wait
from crossfeed.storage.layers import prefetch_layers
from crossfeed.storage.manifest import ManifestRef, read_added_layers
from crossfeed.storage.object_store import ObjectStore
from crossfeed.storage.records import ViewRecord
from crossfeed.storage.shared_reads import SharedResults, share_reads

_MAX_COMMIT_COUNT = 64
_MAX_AGE_SECONDS = 10.0  # A frozen view never applies the commit.


@dataclass
class _Reads:
    """What leads from one manifest to `head`. `records` has the views that have yet to apply it, by build."""

    head: ManifestRef
    records: dict[int, ViewRecord]
    expires_at: float
    results: SharedResults | None = None
    lock: threading.Lock = field(default_factory=threading.Lock)


class CommitReads:
    """Thread-safe. `list_served` returns the record that each build serves."""

    def __init__(
        self, store: ObjectStore, partitions: PartitionRange, list_served: Callable[[], Iterable[ViewRecord]]
    ) -> None:
        self._store = store
        self._partitions = partitions
        self._list_served = list_served
        self._lock = threading.Lock()
        self._reads: dict[ManifestRef, _Reads] = {}

    @contextmanager
    def share_reads(self, served: ViewRecord, head: ManifestRef) -> Iterator[None]:
        """The block brings the view from `served` to `head`. If it fails, the next attempt reads again."""
        known = served.manifest
        with self._lock:
            if not (reads := self._reads.get(known)) or reads.head != head:
                now = time.monotonic()
                self._reads = {key: item for key, item in self._reads.items() if now < item.expires_at}
                records = {item.build: item for item in self._list_served() if item.manifest == known}
                reads = _Reads(head, records, now + _MAX_AGE_SECONDS)
                self._reads[known] = reads
        with record_wait("object reads"), reads.lock:
            if reads.results is None:
                reads.results = self._prefetch_pieces(known, reads)
        try:
            with share_reads(reads.results):
                yield
        except CrossfeedError:
            reads.results = {}
            raise
        finally:
            with self._lock:
                reads.records = {key: item for key, item in reads.records.items() if key != served.build}
                if not reads.records and self._reads.get(known) is reads:
                    del self._reads[known]

    def _prefetch_pieces(self, known: ManifestRef, reads: _Reads) -> SharedResults:
        """Read the pieces of all views in a few concurrent requests, instead of some for each in turn."""
        results: SharedResults = {}
        views = [record.stored_view for record in reads.records.values()]
        if len(views) > 1 and reads.head.sequence - known.sequence <= _MAX_COMMIT_COUNT:
            ranges = {item.name: ALL_PARTITIONS for view in views for item in view.relations}
            ranges |= {view.fact.name: self._partitions for view in views}
            with share_reads(results), suppress(CrossfeedError):  # Each view reports its own failure.
                _, layers = read_added_layers(self._store, reads.head, [known], self._partitions)
                prefetch_layers(self._store, layers, ranges)
        return results
