"""One object store over several buckets, for more requests per second than one bucket takes."""

import itertools
import zlib
from collections import defaultdict
from collections.abc import Sequence

from crossfeed.model.concurrency import map_concurrently
from crossfeed.storage.object_store import ObjectStore
from crossfeed.storage.records import CAPTURE_RECORD_PREFIX


class ShardedObjectStore(ObjectStore):
    """An object's name decides which of `stores` holds it, so their number and order must never change.

    All objects of one source shard are in one store, so that each capture lists only that one.
    """

    def __init__(self, stores: Sequence[ObjectStore]) -> None:
        self._stores = stores

    def put(self, name: str, data: bytes) -> None:
        self._find_store(name).put(name, data)

    def get(self, name: str, offset: int = 0, size: int | None = None) -> bytes:
        return self._find_store(name).get(name, offset, size)

    def list_names(self, prefix: str) -> list[str]:
        capture_store = self._find_capture_store(prefix)
        stores = [capture_store] if capture_store else self._stores
        return [name for names in map_concurrently(lambda s: s.list_names(prefix), stores) for name in names]

    def delete(self, names: Sequence[str]) -> None:
        groups = defaultdict(list)
        for name in names:
            groups[self._find_store(name)].append(name)
        map_concurrently(lambda store: store.delete(groups[store]), groups)

    def choose_balanced_name(self, prefix: str, index: int) -> str:
        names = (f"{prefix}n{number}" for number in itertools.count())
        return next(
            name for name in names if self._find_store(name) is self._stores[index % len(self._stores)]
        )

    def get_bucket_index(self, name: str) -> int:
        return self._stores.index(self._find_store(name))

    def get_wait_seconds(self) -> float:
        return max(store.get_wait_seconds() for store in self._stores)

    def has_failed_recently(self) -> bool:
        return any(store.has_failed_recently() for store in self._stores)

    def unblock_endpoints(self) -> None:
        for store in self._stores:
            store.unblock_endpoints()

    def probe_writes(self, size: int = 1) -> bool:
        return all(map_concurrently(lambda store: store.probe_writes(size), self._stores))

    def _find_store(self, name: str) -> ObjectStore:
        return self._find_capture_store(name) or self._stores[zlib.crc32(name.encode()) % len(self._stores)]

    def _find_capture_store(self, name: str) -> ObjectStore | None:
        parts = name.split("/")
        if not name.startswith(CAPTURE_RECORD_PREFIX) or len(parts) < 3 or not parts[2].isdecimal():
            return None
        return self._stores[(zlib.crc32(parts[1].encode()) + int(parts[2])) % len(self._stores)]
