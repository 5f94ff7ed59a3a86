"""Reads a replica's offset from its own INFO, because it acknowledges to its primary only once a second."""

import threading
import time
from collections.abc import Callable
from concurrent.futures import Executor, Future, wait

from crossfeed.model.errors import CrossfeedError
from crossfeed.sources.valkey.client import Client

_INTERVAL_SECONDS = 0.05
_REPLY_WAIT_SECONDS = 0.005
_RETRY_SECONDS = 20.0


class ReplicaProbe:
    """Queries one replica in `executor`. A failure costs only lag, since the acknowledgements remain."""

    def __init__(self, connect: Callable[[], Client], replication_id: str, executor: Executor) -> None:
        self._connect = connect
        self._replication_id = replication_id
        self._executor = executor
        self._client: Client | None = None
        self._is_closed = threading.Event()
        self._pending_query: Future[None] | None = None
        self._next_query_at = 0.0
        self._offset = -1

    def poll_offset(self) -> int:
        """Return the last offset of `replication_id` that the replica is known to have applied, or -1."""
        is_idle = self._pending_query is None or self._pending_query.done()
        if is_idle and time.monotonic() >= self._next_query_at:
            self._next_query_at = time.monotonic() + _INTERVAL_SECONDS
            self._pending_query = self._executor.submit(self._fetch_offset)
            wait([self._pending_query], _REPLY_WAIT_SECONDS)
        return self._offset

    def close(self) -> None:
        self._is_closed.set()
        self._disconnect()

    def _fetch_offset(self) -> None:
        try:
            self._client = client = self._client or self._connect()
            info = client.fetch_info("replication")
        except CrossfeedError:
            self._next_query_at = time.monotonic() + _RETRY_SECONDS
            self._disconnect()
            return
        if info["role"] != "master" and info["master_replid"] == self._replication_id:
            self._offset = int(info["master_repl_offset"])
        if self._is_closed.is_set():
            self._disconnect()

    def _disconnect(self) -> None:
        client, self._client = self._client, None
        if client:
            client.close()
