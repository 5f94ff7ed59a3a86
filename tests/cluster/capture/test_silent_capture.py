"""With many shards, a standby learns of its capture's loss from the coordinator."""

import asyncio
import time
from unittest.mock import MagicMock

from crossfeed.cluster.capture.coordinator_client import CoordinatorClient
from crossfeed.cluster.coordinator.nodes.capture_service import CaptureService
from crossfeed.cluster.runtime.lease import COORDINATOR_LEASE_KEY, Lease, get_capture_lease_key
from crossfeed.cluster.runtime.node import Node, ignore_message
from crossfeed.cluster.transport.messages import WaitForCaptureLoss
from crossfeed.cluster.transport.network import Network
from crossfeed.config.pipeline import ClusterConfig
from crossfeed.model.addresses import Address
from crossfeed.storage.metadata_store import SqliteMetadataStore
from crossfeed.storage.owned_record import OwnedRecord
from crossfeed.storage.records import LeaseRecord, ShardId

SHARD_ID = ShardId("erp", 0)


def test_standby_takes_an_unexpired_lease_from_a_silent_capture(tmp_path, monkeypatch):
    async def handle_message(connection, message, payload):
        if isinstance(message, WaitForCaptureLoss):  # The holder's last message.
            service._silences.record_message(SHARD_ID)
        return await service.handle_message(MagicMock(), connection, message)

    def count_tick_with_other_shards(detector):
        for shard in (1, 2):
            detector.record_message(ShardId("erp", shard))
        count_tick(detector)

    async def take_lease():
        network, address = Network(config.cluster, ""), Address("127.0.0.1", 0)
        tasks = [asyncio.create_task(service.detect_silences())]
        coordinator = LeaseRecord(1, "coordinator", await network.listen(address, None, handle_message))
        OwnedRecord.acquire(metadata, COORDINATOR_LEASE_KEY, LeaseRecord, lambda _: coordinator)
        node = Node(config, MagicMock(metadata=metadata), network, address)
        client = CoordinatorClient(node, SHARD_ID, ignore_message)
        tasks += map(asyncio.create_task, (client.link.run(), client.wait_for_losses()))
        return await asyncio.to_thread(Lease, metadata, key, has_exited=client.is_holder_lost)

    metadata, key = SqliteMetadataStore(tmp_path / "metadata"), get_capture_lease_key(SHARD_ID)
    config = MagicMock(cluster=ClusterConfig(), polling_scale=6)
    service = CaptureService(metadata, MagicMock(), 0.2)
    count_tick = type(service._silences).count_tick
    monkeypatch.setattr(type(service._silences), "count_tick", count_tick_with_other_shards)
    monkeypatch.setattr("crossfeed.cluster.runtime.lease.get_lease_duration", lambda time_scale: 3600)
    OwnedRecord.acquire(metadata, key, LeaseRecord, lambda _: LeaseRecord(7, "silent", None))
    started_at, lease = time.monotonic(), asyncio.run(take_lease())
    lease.abandon()
    assert lease.epoch == 8 and time.monotonic() - started_at >= 3
