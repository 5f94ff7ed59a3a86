"""Group commit of the captures' records, so that etcd's transactions do not grow with the number of shards.

A capture sends the compare-and-swap that registers a batch to the coordinator, inside its report. The
coordinator commits those of many shards in one transaction, and adopts each report only after that. With
many shards, the renewals of their leases join those transactions.

The coordinator is only a proxy. It writes the capture's value if the record has the capture's revision, so a
fenced capture registers nothing, and neither does a late request. After a lost request or reply, capture
repeats the same compare-and-swap, in the end directly, and reads the record back if that fails.
"""

import asyncio
import random
import time
from collections.abc import Callable, Sequence
from contextlib import suppress
from typing import NamedTuple

import msgspec

from crossfeed.cluster.transport.messages import RecordStored
from crossfeed.model.errors import TransientError
from crossfeed.storage.metadata_store import MAX_TRANSACTION_KEY_COUNT, MetadataRefusedError, MetadataStore

_MAX_COMMIT_INTERVAL, _COMMITS_PER_VERSION = 0.02, 10
_REPLY_TIMEOUT = 0.5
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

    async def compare_and_swap(self, key: str, expected_revision: int, value: msgspec.Struct) -> int | None:
        """Return the new revision. None means that the capture must find the outcome itself."""
        if key in self._swaps:
            return None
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
            await asyncio.gather(*(self._commit_swaps(swaps[index::count]) for index in range(count)))
            await asyncio.sleep(started_at + self._commit_interval - time.monotonic())

    async def _commit_swaps(self, swaps: Sequence[tuple[str, _Swap]]) -> None:
        """One conflict fails all `swaps`. That is rare, since it takes a takeover or a repeated request."""
        expected_revisions = {key: swap.expected_revision for key, swap in swaps}
        writes, revisions = {key: swap.value for key, swap in swaps}, None
        try:
            with suppress(TransientError, MetadataRefusedError):
                revisions = await asyncio.to_thread(
                    self._metadata.commit_transaction, expected_revisions, writes
                )
        finally:
            for key, swap in swaps:
                if not swap.revision.done():  # A closed connection cancels it.
                    swap.revision.set_result(revisions[key] if revisions else None)


def request_swap(send_request: Callable[[float], RecordStored], retry_seconds: float) -> int | None:
    """Capture's side of `RecordRelay.compare_and_swap`. `send_request` takes a timeout.

    Without an answer it repeats the request for about `retry_seconds`. That bounds the direct writes of many
    shards while there is no coordinator, whose takeover needs the metadata store.
    """
    deadline = time.monotonic() + retry_seconds * random.uniform(0.5, 1.5)
    while True:
        try:
            timeout = max(_REPLY_TIMEOUT, deadline - time.monotonic())
            return send_request(timeout).revision
        except TransientError:
            if time.monotonic() + _RETRY_DELAY > deadline:
                return None
        time.sleep(_RETRY_DELAY)
