"""What the coordinator does for captures, in place of requests to the metadata store from every shard.

It commits their records (see `record_relay`), sends them the views' records (see `view_relay`), and tells a
standby when its shard's capture has become silent. The last is only a hint to take the lease early.
"""

import asyncio

from msgspec.structs import replace

from crossfeed.cluster.coordinator.nodes.membership import Membership
from crossfeed.cluster.coordinator.steps.segment_cache import SegmentCache
from crossfeed.cluster.runtime.lease import LEASE_DURATION, get_capture_lease_key
from crossfeed.cluster.transport.connection import Connection
from crossfeed.cluster.transport.messages import (
    CaptureHeartbeat,
    CaptureReport,
    Message,
    ReadViews,
    RecordStored,
    RegisterBatch,
    RenewLease,
    WaitForCaptureLoss,
)
from crossfeed.cluster.transport.record_relay import RecordRelay
from crossfeed.cluster.transport.view_relay import ViewRelay
from crossfeed.storage.metadata_store import MetadataStore
from crossfeed.storage.records import ShardId

CaptureMessage = (
    CaptureReport | RegisterBatch | RenewLease | CaptureHeartbeat | WaitForCaptureLoss | ReadViews
)

_TICK_INTERVAL = 0.25
_MAX_SILENT_TICK_COUNT = round(LEASE_DURATION / _TICK_INTERVAL)


class SilenceDetector:
    """Counts ticks instead of seconds, so that a stall of this process does not look like a capture's."""

    def __init__(self) -> None:
        self._silent_tick_counts: dict[ShardId, int] = {}
        self._losses: dict[ShardId, asyncio.Event] = {}

    def record_message(self, shard_id: ShardId) -> None:
        self._silent_tick_counts[shard_id] = 0

    async def wait_for_loss(self, shard_id: ShardId) -> None:
        """A silence is reported once, so that its successor has a whole lease duration to send a message."""
        await self._losses.setdefault(shard_id, asyncio.Event()).wait()

    def count_tick(self) -> None:
        counts = {shard_id: count + 1 for shard_id, count in self._silent_tick_counts.items()}
        if 2 * sum(count > _MAX_SILENT_TICK_COUNT // 2 for count in counts.values()) > len(counts):
            counts = {}  # This process is probably the one that is cut off. The leases still expire.
        for shard_id in [key for key in self._losses if counts.get(key, 0) > _MAX_SILENT_TICK_COUNT]:
            del counts[shard_id]
            self._losses.pop(shard_id).set()
        self._silent_tick_counts = counts


class CaptureService:
    """`metadata` is not fenced, since each write has the revision of the capture that requests it."""

    def __init__(self, metadata: MetadataStore, segments: SegmentCache, version_interval: float) -> None:
        self._segments = segments
        self._records = RecordRelay(metadata, version_interval)
        self._views = ViewRelay(metadata)
        self._silences = SilenceDetector()

    async def detect_silences(self) -> None:
        """Run during one term of the coordinator."""
        self._silences = SilenceDetector()
        while True:
            await asyncio.sleep(_TICK_INTERVAL)
            self._silences.count_tick()

    async def handle_message(
        self, membership: Membership, connection: Connection, message: CaptureMessage
    ) -> Message | None:
        match message:
            case RegisterBatch(report):
                self._silences.record_message(report.shard_id)
                revision = await self._records.compare_and_swap(
                    report.shard_id.key, report.revision, report.record
                )
                if revision:
                    known = membership.captures.get(report.shard_id)
                    if known is None or known.revision < revision:  # After a timeout, capture has gone on.
                        self._add_report(membership, connection, replace(report, revision=revision))
                return RecordStored(revision, membership.range_count)
            case RenewLease(shard_id, expected_revision, lease):
                key = get_capture_lease_key(shard_id)
                return RecordStored(await self._records.compare_and_swap(key, expected_revision, lease))
            case CaptureReport():
                self._silences.record_message(message.shard_id)
                self._add_report(membership, connection, message)
            case CaptureHeartbeat():
                self._silences.record_message(message.shard_id)
            case WaitForCaptureLoss():
                await self._silences.wait_for_loss(message.shard_id)
            case ReadViews():
                return await self._views.read_views(message)
        return None

    def _add_report(self, membership: Membership, connection: Connection, report: CaptureReport) -> None:
        self._segments.add_headers(report.segments, report.record.log)
        membership.handle_message(connection, report)
