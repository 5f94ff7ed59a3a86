"""One object store over several buckets, for more requests per second than one bucket takes.

Every version uses most buckets, so it would wait for the slowest. Its small objects therefore have a second
bucket, to which a slow or failed request is hedged (journal/decisions/storage/slow-bucket.md).
"""

import itertools
import statistics
import time
import zlib
from collections import defaultdict, deque
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor, as_completed, wait
from typing import TypeVar

from crossfeed.model.concurrency import map_concurrently
from crossfeed.storage.history import COPY_DIRECTORY
from crossfeed.storage.object_store import ObjectNotFoundError, ObjectStore
from crossfeed.storage.record_copies import RECORD_COPY_DIRECTORY
from crossfeed.storage.records import CAPTURE_RECORD_PREFIX, VIEW_RECORD_PREFIX

ResultT = TypeVar("ResultT")

_RECORD_COPY_PREFIX = f"{RECORD_COPY_DIRECTORY}/"
_HEDGED_PREFIXES = (
    CAPTURE_RECORD_PREFIX,
    VIEW_RECORD_PREFIX,
    f"{COPY_DIRECTORY}/",
    _RECORD_COPY_PREFIX + CAPTURE_RECORD_PREFIX,
)
"""No such name is ever written with other contents, so its two buckets cannot disagree."""
_MAX_HEDGED_SIZE = 2 << 20
_MIN_HEDGE_DELAY = 0.1
_HEDGE_DELAY_FACTOR = 4
_SAMPLE_COUNT = 32


class _Hedger:
    """Hedges requests that take far longer than the recent ones. If all buckets are slow, few are hedged."""

    def __init__(self) -> None:
        self._executor = ThreadPoolExecutor(512)
        self._durations = deque([0.0], maxlen=_SAMPLE_COUNT)

    def send_request(
        self, send: Callable[[ObjectStore], ResultT], stores: Sequence[ObjectStore], size: int
    ) -> ResultT:
        """Return the first result from the two `stores`. An object is missing only if both say so."""

        def time_request(store: ObjectStore) -> tuple[ResultT, float]:
            started_at = time.monotonic()
            return send(store), time.monotonic() - started_at

        delay = max(_MIN_HEDGE_DELAY, _HEDGE_DELAY_FACTOR * statistics.median(self._durations.copy()))
        futures = [self._executor.submit(time_request, stores[0])]
        if not wait(futures, delay if size <= _MAX_HEDGED_SIZE else None).done or futures[0].exception():
            futures.append(self._executor.submit(time_request, stores[1]))
        winner = next((future for future in as_completed(futures) if not future.exception()), None)
        result, seconds = (
            winner or min(futures, key=lambda future: isinstance(future.exception(), ObjectNotFoundError))
        ).result()
        self._durations.append(seconds)
        return result


class ShardedObjectStore(ObjectStore):
    """An object's name decides which of `stores` hold it, so their number and order must never change.

    All objects of one source shard have the same stores, so that each capture lists only those.
    """

    def __init__(self, stores: Sequence[ObjectStore]) -> None:
        self._stores = stores
        self._writes, self._reads = _Hedger(), _Hedger()

    def put(self, name: str, data: bytes) -> None:
        stores = self._list_stores(name)
        if len(stores) == 1 or len(data) > _MAX_HEDGED_SIZE:
            stores[0].put(name, data)
        else:
            self._writes.send_request(lambda store: store.put(name, data), stores, len(data))

    def get(self, name: str, offset: int = 0, size: int | None = None) -> bytes:
        stores = self._list_stores(name)
        if len(stores) == 1:
            return stores[0].get(name, offset, size)
        try:
            return self._reads.send_request(lambda store: store.get(name, offset, size), stores, size or 0)
        except ObjectNotFoundError:
            if not name.startswith(_RECORD_COPY_PREFIX):
                raise
        # Earlier builds chose the bucket of a capture's record copy by its whole name.
        return self._stores[zlib.crc32(name.encode()) % len(self._stores)].get(name, offset, size)

    def list_names(self, prefix: str) -> list[str]:
        stores = self._stores if _hash_capture_name(prefix) is None else self._list_stores(prefix)
        listings = map_concurrently(lambda store: store.list_names(prefix), stores)
        return list(dict.fromkeys(itertools.chain.from_iterable(listings)))

    def delete(self, names: Sequence[str]) -> None:
        groups = defaultdict(list)
        for name in names:
            for store in self._list_stores(name):
                groups[store].append(name)
        map_concurrently(lambda store: store.delete(groups[store]), groups)

    def choose_balanced_name(self, prefix: str, index: int) -> str:
        names = (f"{prefix}n{number}" for number in itertools.count())
        return next(name for name in names if self.get_bucket_index(name) == index % len(self._stores))

    def get_bucket_index(self, name: str) -> int:
        return _hash_name(name) % len(self._stores)

    def get_wait_seconds(self) -> float:
        return max(store.get_wait_seconds() for store in self._stores)

    def has_failed_recently(self) -> bool:
        return any(store.has_failed_recently() for store in self._stores)

    def unblock_endpoints(self) -> None:
        for store in self._stores:
            store.unblock_endpoints()

    def probe_writes(self, size: int = 1) -> bool:
        """If some stores seem to fail, only those are probed, since every capture may do this at once."""
        suspects = [
            store for store in self._stores if store.has_failed_recently() or store.get_wait_seconds()
        ]
        return all(map_concurrently(lambda store: store.probe_writes(size), suspects or self._stores))

    def _list_stores(self, name: str) -> list[ObjectStore]:
        """Return the store of `name`, and then the one for hedged requests if it has one."""
        store_count = len(self._stores)
        quotient, index = divmod(_hash_name(name), store_count)
        if not name.startswith(_HEDGED_PREFIXES):
            return [self._stores[index]]
        return [self._stores[index], self._stores[(index + 1 + quotient % (store_count - 1)) % store_count]]


def _hash_name(name: str) -> int:
    capture_hash = _hash_capture_name(name)
    return zlib.crc32(name.encode()) if capture_hash is None else capture_hash


def _hash_capture_name(name: str) -> int | None:
    parts = (name := name.removeprefix(_RECORD_COPY_PREFIX)).split("/")
    if not name.startswith(CAPTURE_RECORD_PREFIX) or len(parts) < 3 or not parts[2].isdecimal():
        return None
    return zlib.crc32(parts[1].encode()) + int(parts[2])
