"""A change stream that reads a backlog with several cursors.

One server thread runs a cursor, and limits it to about 60,000 events a second. Cursors that divide the keys
would each scan the whole oplog. Cursors that divide time do not, because the server seeks to a start time.

So during a backlog, further cursors read *slices* that start at later times. Once the current cursor has
passed the next slice's start, its later events are dropped, and that slice's cursor becomes the current one.
That is the same step as resuming a session at a position, so the events are those of a single cursor.
"""

import math
import threading
from collections import deque
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from typing import Any, NamedTuple

import numpy as np

from crossfeed.model.errors import TransientError
from crossfeed.sources.mongodb.client import Client, Cursor, CursorBatch, to_timestamp
from crossfeed.sources.mongodb.sharding import fetch_primary_ids

_REPLY_EVENT_COUNT = 10_000
# A slice's last reply reaches into the next slice, so small replies waste less.
_SLICE_REPLY_COUNT = 25
_SLICE_REPLY_EVENT_COUNT = 2_500
_MAX_SLICE_BYTES = 32 << 20
_LARGE_REPLY_BYTES = 1 << 20
_MIN_WAIT_MS = 5


class _Reader:
    """One cursor, which starts after `start_time`, and the replies that were fetched ahead of their use."""

    def __init__(self, open_cursor: Callable[[int], Cursor], start_time: int) -> None:
        self._open_cursor = open_cursor
        self.cursor = open_cursor(start_time)
        self.replies: deque[StreamReply] = deque()

    def fetch_reply(self, event_count: int, wait_ms: int = _MIN_WAIT_MS) -> "StreamReply":
        batch = self.cursor.fetch_batch(batchSize=event_count, maxTimeMS=wait_ms)
        if not self.cursor.is_exhausted:
            return StreamReply(
                batch, len(batch.documents) == event_count or batch.byte_count >= _LARGE_REPLY_BYTES
            )
        # dropDatabase ends the stream. It is alone at its time, and follows a drop of each collection.
        self.cursor.close()
        self.cursor = self._open_cursor(batch.token_time)
        return StreamReply(CursorBatch(batch.documents, batch.token_time + 1), True)


class StreamReply(NamedTuple):
    """The stream has now returned every event before `batch.token_time`."""

    batch: CursorBatch
    has_backlog: bool


class _Slice(NamedTuple):
    """`reader` fetches ahead until `stop_event` is set. A late log fills a slice only at its own pace."""

    start_time: int
    reader: Future[_Reader]
    stop_event: threading.Event


class ChangeStream:
    """The events after `start_time`, through `stages`, which keep each event's cluster time as `t`.

    Attributes:
        process_ids: Listed before a reply of the current cursor, so they precede any restore of the server.
        config_version: Read at the same time, so the cursor's server has continued its oplog in that version.
        shard_primary_ids: By shard, the process on which mongos has opened every cursor. Empty if unknown.
    """

    def __init__(
        self, client: Client, options: dict[str, Any], stages: list[dict[str, Any]], start_time: int
    ) -> None:
        self._client = client
        self._options = options
        self._stages = stages
        self._max_slice_count = client.config.backfill_parallelism - 1
        self._executor = ThreadPoolExecutor(self._max_slice_count + 1, "change-stream")
        self._slices: deque[_Slice] = deque()
        self._progress: deque[tuple[int, int]] = deque(maxlen=2 * _SLICE_REPLY_COUNT)  # Seconds, and events.
        self.process_ids = client.list_process_ids()
        self.config_version: int | None = None
        self.shard_primary_ids = fetch_primary_ids(client) if client.is_sharded else {}
        self._reader = _Reader(self._open_cursor, start_time)

    def close(self) -> None:
        self._executor.shutdown(wait=False, cancel_futures=True)
        self._reader.cursor.close()

    def fetch_reply(self, wait_seconds: float = 0.0) -> StreamReply:
        """Return the next events. If there are none, the server waits up to `wait_seconds` for one."""
        if self._reader.replies:
            reply = self._reader.replies.popleft()
        else:
            self.process_ids = self._client.list_process_ids()
            self.config_version = self._client.get_config_version()
            event_count = _SLICE_REPLY_EVENT_COUNT if self._slices else _REPLY_EVENT_COUNT
            reply = self._reader.fetch_reply(event_count, max(int(wait_seconds * 1000), _MIN_WAIT_MS))
        if not reply.has_backlog:
            self._discard_slices()
            return reply
        if self._slices and reply.batch.token_time > self._slices[0].start_time:
            start_time, future, stop_event = self._slices.popleft()
            stop_event.set()
            reply = StreamReply(_drop_later_events(reply.batch, start_time), True)
            self._start_slices(reply.batch)
            previous, self._reader = self._reader, future.result()
            # The old cursor shows that the new one is on the same server process, and not on a restored one.
            if not previous.cursor.kill():
                raise TransientError(f"{self._client.label}: the server has lost the change stream's cursor")
        else:
            self._start_slices(reply.batch)
        return reply

    def _open_cursor(self, start_time: int) -> Cursor:
        options = self._options | {"startAtOperationTime": to_timestamp(start_time + 1)}
        pipeline = [{"$changeStream": options}, *self._stages]
        cursor = Cursor(self._client, {"aggregate": 1, "pipeline": pipeline, "cursor": {"batchSize": 0}})
        cursor.fetch_batch()
        if known_ids := self.shard_primary_ids:
            for name, process_id in fetch_primary_ids(self._client).items() - known_ids.items():
                if process_id and known_ids.get(name):  # Only a session's start can rule out a restore.
                    raise TransientError(f"{self._client.label}: shard {name!r} has a new primary")
                self.shard_primary_ids = self.shard_primary_ids | {name: ""}
        return cursor

    def _start_slices(self, batch: CursorBatch) -> None:
        """Size the slices by the oplog's recent events per second. Only whole seconds are predictable."""
        self._progress.append((batch.token_time >> 32, len(batch.documents)))
        seconds, event_counts = zip(*self._progress, strict=True)
        seconds_per_event = (seconds[-1] - seconds[0]) / max(sum(event_counts[1:]), 1)
        length = max(math.floor(seconds_per_event * _SLICE_REPLY_COUNT * _SLICE_REPLY_EVENT_COUNT), 1) << 32
        while len(self._progress) > 1 and len(self._slices) < self._max_slice_count:
            start_time = (self._slices[-1].start_time if self._slices else batch.token_time) + length
            if start_time >= self._client.last_head:
                break
            stop_event = threading.Event()
            future = self._executor.submit(self._read_slice, start_time, length, stop_event)
            self._slices.append(_Slice(start_time, future, stop_event))

    def _read_slice(self, start_time: int, length: int, stop_event: threading.Event) -> _Reader:
        reader, byte_count = _Reader(self._open_cursor, start_time), 0
        while True:
            reader.replies.append(reply := reader.fetch_reply(_SLICE_REPLY_EVENT_COUNT))
            byte_count += reply.batch.byte_count
            if (
                reply.batch.token_time > start_time + length
                or byte_count >= _MAX_SLICE_BYTES
                or not reply.has_backlog
                or stop_event.is_set()
            ):
                return reader

    def _discard_slices(self) -> None:
        self._progress.clear()
        while self._slices:
            _, future, stop_event = self._slices.pop()
            stop_event.set()
            self._executor.submit(lambda future: future.result().cursor.kill(), future)


def _drop_later_events(batch: CursorBatch, end_time: int) -> CursorBatch:
    (times,) = batch.documents.find_fields(["t"])
    return CursorBatch(
        batch.documents.take(np.flatnonzero(times.read_fixed("<u8") <= end_time)), end_time + 1
    )
