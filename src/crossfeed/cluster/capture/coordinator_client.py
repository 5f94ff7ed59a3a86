"""A capture's messages to the coordinator."""

import asyncio
import time
from collections import deque
from contextlib import suppress
from functools import partial
from typing import TypeVar

from msgspec.structs import replace

from crossfeed.cluster.runtime.lease import get_lease_duration
from crossfeed.cluster.runtime.node import CoordinatorLink, Node
from crossfeed.cluster.transport.connection import Handler
from crossfeed.cluster.transport.messages import (
    CaptureHeartbeat,
    CaptureReport,
    Done,
    Message,
    ReadViews,
    RecordStored,
    RegisterBatch,
    RenewLease,
    ViewsRead,
    WaitForCaptureLoss,
)
from crossfeed.cluster.transport.record_relay import request_swap
from crossfeed.model.errors import TransientError
from crossfeed.storage.records import LeaseRecord, ShardId
from crossfeed.storage.segments import Segment

ReplyT = TypeVar("ReplyT")

_RESENT_HEADER_COUNT = 32
_HEARTBEAT_INTERVAL = 0.6
_REGISTRATION_TIMEOUT = 5.0
_DIRECT_WRITE_INTERVAL = 0.2
"""Times `polling_scale`, the mean time between a shard's writes while there is no coordinator."""
_RECONNECT_POLL_INTERVAL = 0.5


class CoordinatorClient:
    """Construct it in the event loop. Its other methods that are not coroutines are for other threads."""

    def __init__(self, node: Node, shard_id: ShardId, handler: Handler) -> None:
        self.link = CoordinatorLink(node, handler, self._create_hello)
        self.range_count = 0
        self._config = node.config
        self._shard_id = shard_id
        self._loop = asyncio.get_running_loop()
        self._last_report: CaptureReport | None = None
        self._reported_at = 0.0
        self._recent_segments: deque[tuple[str, Segment]] = deque(maxlen=_RESENT_HEADER_COUNT)
        self._holder_epoch = self._lost_epoch = 0

    def send_report(self, report: CaptureReport) -> None:
        self._remember_report(report)
        self._loop.call_soon_threadsafe(self.link.notify, report)

    def register_batch(self, report: CaptureReport) -> int | None:
        """Return the revision with which the coordinator has stored and adopted `report`, or None."""
        retry_seconds = _DIRECT_WRITE_INTERVAL * (self._config.polling_scale - 1)

        def send_request() -> RecordStored:
            reply = self._send_request(RegisterBatch(report), RecordStored, _REGISTRATION_TIMEOUT)
            self.range_count = reply.range_count
            return reply

        if revision := request_swap(send_request, retry_seconds):
            self._remember_report(replace(report, revision=revision))
        return revision

    def renew_lease(self, revision: int, lease: LeaseRecord) -> int | None:
        request = RenewLease(self._shard_id, revision, lease)
        timeout = get_lease_duration(self._config.polling_scale) / 3
        return request_swap(partial(self._send_request, request, RecordStored, timeout), retry_seconds=0)

    def request_views(self, request: ReadViews) -> ViewsRead:
        return self._send_request(request, ViewsRead)

    def forget_reports(self) -> None:
        """Call when this process becomes a standby."""
        self._last_report = None

    def is_holder_lost(self, holder: LeaseRecord) -> bool:
        """Also make `holder` the one whose loss `wait_for_losses` records."""
        self._holder_epoch = holder.epoch
        return holder.epoch == self._lost_epoch

    async def wait_for_losses(self) -> None:
        """Run while this process is a standby. With few shards, the lease itself expires as soon."""
        while self._config.polling_scale > 1:
            with suppress(TransientError):
                await self.link.request(WaitForCaptureLoss(self._shard_id), Done)
                self._lost_epoch = self._holder_epoch
            await asyncio.sleep(_RECONNECT_POLL_INTERVAL)

    async def send_heartbeats(self) -> None:
        """Run while this process holds the lease. A recent report replaces the heartbeat."""
        while self._config.polling_scale > 1:
            if time.monotonic() - self._reported_at > _HEARTBEAT_INTERVAL:
                self.link.notify(CaptureHeartbeat(self._shard_id))
            await asyncio.sleep(_HEARTBEAT_INTERVAL)

    def _remember_report(self, report: CaptureReport) -> None:
        self._last_report, self._reported_at = report, time.monotonic()
        self._loop.call_soon_threadsafe(self._recent_segments.extend, report.segments.items())

    def _create_hello(self) -> CaptureReport | None:
        """A new coordinator would otherwise read the header of every segment since the last version."""
        report = self._last_report
        return report and replace(report, segments=dict(self._recent_segments))

    def _send_request(
        self, message: Message, reply_type: type[ReplyT], timeout: float | None = None
    ) -> ReplyT:
        reply = asyncio.run_coroutine_threadsafe(self.link.request(message, reply_type), self._loop)
        try:
            return reply.result(timeout)
        except TimeoutError:
            reply.cancel()
            raise TransientError(f"the coordinator has not answered within {timeout} s") from None
