"""What a standby coordinator does to shorten its takeover, and to continue the pipeline's clock exactly."""

import asyncio
import time
from contextlib import suppress

from crossfeed.cluster.runtime.node import CLOCK_SAMPLE_INTERVAL, Node, wait_for_event
from crossfeed.cluster.transport.connection import Connection
from crossfeed.cluster.transport.messages import ClockRead, ReadClock
from crossfeed.model.errors import CrossfeedError, TransientError
from crossfeed.sources.registry import create_source
from crossfeed.storage.manifest import Manifest, read_manifest
from crossfeed.storage.records import LeaseRecord, read_view_snapshot

_POLL_INTERVAL = 0.2
_MIN_FOLLOW_INTERVAL = 1.0
_MAX_FOLLOW_SHARE = 0.2
_CONNECTOR_LOAD_DELAY = 5.0
"""Longer than a restarted coordinator waits for its own lease."""


class Standby:
    """Notices when the active coordinator exits, and keeps recent `manifests`, by group."""

    def __init__(self, node: Node) -> None:
        self.manifests: dict[int, Manifest] = {}
        self._node = node
        self._holder: LeaseRecord | None = None
        self._exited_epoch = 0

    def has_exited(self, holder: LeaseRecord) -> bool:
        """Also make `holder` the one that is watched. Any thread may call this."""
        self._holder = holder
        return holder.epoch == self._exited_epoch

    async def run(self) -> None:
        await asyncio.gather(self._watch_holder(), self._follow_manifests(), self._load_connectors())

    async def _load_connectors(self) -> None:
        """A new coordinator estimates the tables, and loading that code would delay its first versions."""

        def load_connector(name: str) -> None:
            with suppress(CrossfeedError):
                create_source(name, 0, self._node.config.sources[name], pipeline_id="").compile_kernels()

        await asyncio.sleep(_CONNECTOR_LOAD_DELAY)
        for name in self._node.config.sources:
            await asyncio.to_thread(load_connector, name)

    async def _watch_holder(self) -> None:
        """A refused connection counts only after an accepted one, since a firewall may refuse all."""
        connected_epoch = 0
        while True:
            if (holder := self._holder) and holder.address:
                try:
                    connection = await self._node.network.connect(
                        holder.address, self._node.answer_settings_request
                    )
                except CrossfeedError as error:
                    if (
                        isinstance(error.__cause__, ConnectionRefusedError)
                        and holder.epoch == connected_epoch
                    ):
                        self._exited_epoch = holder.epoch
                else:
                    connected_epoch = holder.epoch
                    try:
                        await self._sample_clock(connection)
                    finally:
                        connection.close()
            await asyncio.sleep(_POLL_INTERVAL)

    async def _sample_clock(self, connection: Connection) -> None:
        """Return when `connection` has closed."""
        while not connection.closed.is_set():
            sent_at = time.monotonic()
            with suppress(TransientError):
                reply = await connection.request(ReadClock(), ClockRead)
                self._node.clock.add_sample(sent_at, reply.unix_time, time.monotonic())
            await wait_for_event(connection.closed, CLOCK_SAMPLE_INTERVAL)

    async def _follow_manifests(self) -> None:
        def read_manifests() -> dict[int, Manifest]:
            storage = self._node.storage
            return {
                group: read_manifest(storage.objects, record.manifest, known=self.manifests.get(group))
                for group, record in read_view_snapshot(storage.metadata).groups.items()
            }

        while True:
            started_at = time.monotonic()
            with suppress(TransientError):
                self.manifests = await asyncio.to_thread(read_manifests)
            await asyncio.sleep(
                max(_MIN_FOLLOW_INTERVAL, (time.monotonic() - started_at) / _MAX_FOLLOW_SHARE)
            )
