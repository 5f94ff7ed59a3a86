"""Group commit of the captures' records, so that etcd's transactions do not grow with the number of shards.

A capture sends the compare-and-swap that registers a batch to the coordinator, inside its report. The
coordinator commits those of many shards in one transaction, and adopts each report only after that. With
many shards, the renewals of their leases join those transactions.

The coordinator is only a proxy. It writes the capture's value if the record has the capture's revision, so a
fenced capture registers nothing, and neither does a late request. After a lost request or reply, capture
repeats the same compare-and-swap, in the end directly, and reads the record back if that fails.

A direct write costs etcd ten times as much. So neither a slow store nor another shard's conflict may cause
many of them, or the store would stay overloaded.
"""

import asyncio
import random
import time
from collections.abc import Callable, Mapping
from concurrent.futures import ThreadPoolExecutor
from typing import NamedTuple

import msgspec

from crossfeed.cluster.transport.messages import RecordStored
from crossfeed.config.pipeline import Config
from crossfeed.model.concurrency import map_in_threads
from crossfeed.model.errors import TransientError
from crossfeed.storage.metadata_store import MAX_TRANSACTION_KEY_COUNT, MetadataStore

_MAX_COMMIT_INTERVAL, _COMMITS_PER_VERSION = 0.02, 10
_MIN_BATCH_RATE, _BATCH_RATE_PER_RANGE, _MAX_BATCH_RATE = 200, 50, 1250
"""Of all shards, in batches a second. Each costs a worker about 1.5 ms, and the coordinator 0.4 ms
(journal/decisions/cluster/capture-records.md)."""
_THREAD_COUNT = 8
_RETRY_DELAY = 0.1


class _Swap(NamedTuple):
    expected_revision: int
    value: bytes
    revision: asyncio.Future[int | None]


class RecordRelay:
    """The coordinator's side. Under load, it commits ten times in each `version_interval`, or more."""

    def __init__(self, metadata: MetadataStore, version_interval: float) -> None:
        self._metadata = metadata
        self._commit_interval = min(_MAX_COMMIT_INTERVAL, version_interval / _COMMITS_PER_VERSION)
        self._swaps: dict[str, _Swap] = {}
        self._committer: asyncio.Task[None] | None = None
        # The event loop's own threads may all be waiting for the object store.
        self._executor = ThreadPoolExecutor(_THREAD_COUNT, "record-relay")

    async def compare_and_swap(self, key: str, expected_revision: int, value: msgspec.Struct) -> int | None:
        """Return the revision of `value`, or None after a conflict. Raises `TransientError`."""
        if key in self._swaps:
            raise TransientError(f"an earlier write of {key} is still queued")
        revision = asyncio.get_running_loop().create_future()
        self._swaps[key] = _Swap(expected_revision, msgspec.msgpack.encode(value), revision)
        if self._committer is None or self._committer.done():
            self._committer = asyncio.create_task(self._commit_continuously())
        result: int | None = await revision
        return result

    async def _commit_continuously(self) -> None:
        while self._swaps:
            swaps, self._swaps, started_at = list(self._swaps.items()), {}, time.monotonic()
            count = -(-len(swaps) // MAX_TRANSACTION_KEY_COUNT)
            await asyncio.gather(*(self._answer_swaps(dict(swaps[index::count])) for index in range(count)))
            await asyncio.sleep(started_at + self._commit_interval - time.monotonic())

    async def _answer_swaps(self, swaps: Mapping[str, _Swap]) -> None:
        commit = asyncio.get_running_loop().run_in_executor(self._executor, self._commit_swaps, swaps)
        await asyncio.wait([commit])
        error = commit.exception()
        for key, swap in swaps.items():
            if swap.revision.done():  # A closed connection cancels it.
                continue
            if error:
                swap.revision.set_exception(TransientError(str(error)))
            else:
                swap.revision.set_result(commit.result().get(key))

    def _commit_swaps(self, swaps: Mapping[str, _Swap]) -> dict[str, int]:
        """Return the revisions of the keys that have their new values, perhaps from an earlier request."""
        revisions: dict[str, int] = {}
        while swaps:
            expected_revisions = {key: swap.expected_revision for key, swap in swaps.items()}
            writes = {key: swap.value for key, swap in swaps.items()}
            if committed := self._metadata.commit_transaction(expected_revisions, writes):
                return revisions | committed
            entries = zip(swaps, map_in_threads(self._metadata.get, swaps, _THREAD_COUNT), strict=True)
            stored = {key: entry for key, entry in entries if entry}
            revisions |= {key: entry.revision for key, entry in stored.items() if entry.value == writes[key]}
            swaps = {
                key: swaps[key]
                for key in stored.keys() - revisions.keys()
                if stored[key].revision == expected_revisions[key]
            }
        return revisions


def get_batch_duration(config: Config, range_count: int) -> float:
    """`range_count` is the coordinator's, or 0 if that is not known."""
    interval = config.cluster.version_interval_seconds
    shard_count = sum(len(source.urls) for source in config.sources.values())
    rate = min(max(_MIN_BATCH_RATE, _BATCH_RATE_PER_RANGE * range_count), _MAX_BATCH_RATE)
    return max(interval, shard_count / rate) if config.polling_scale > 1 else interval


def request_swap(send_request: Callable[[], RecordStored], retry_seconds: float) -> int | None:
    """Capture's side of `RecordRelay.compare_and_swap`. After None, it must find the outcome itself.

    It repeats a failed request for about `retry_seconds`. That bounds the direct writes of many shards
    while there is no coordinator, whose takeover needs the metadata store.
    """
    deadline = time.monotonic() + retry_seconds * random.uniform(0.5, 1.5)
    while True:
        try:
            return send_request().revision
        except TransientError:
            if time.monotonic() + _RETRY_DELAY > deadline:
                return None
        time.sleep(_RETRY_DELAY)
