"""Measures what the captures' records and leases cost the coordinator and etcd, at any number of shards.

This process runs the coordinator's `CaptureService` beside a real etcd. A second one has a coroutine for each
capture, which sends its messages on a fixed schedule. `control_plane.py` runs whole captures instead.

    python benchmarks/capture_records.py --shards 1000
"""

import asyncio
import gc
import json
import multiprocessing
import random
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor
from typing import Annotated, Any

import numpy as np
import psutil
import typer
from msgspec.structs import replace

from crossfeed.cli.loading import speed_up_imports
from crossfeed.cluster.coordinator.nodes.capture_service import CaptureService
from crossfeed.cluster.coordinator.nodes.membership import Membership
from crossfeed.cluster.coordinator.steps.segment_cache import SegmentCache
from crossfeed.cluster.runtime.node import ignore_message
from crossfeed.cluster.transport.messages import CaptureReport, RecordStored, RegisterBatch, RenewLease
from crossfeed.cluster.transport.network import Network
from crossfeed.config.pipeline import ClusterConfig
from crossfeed.model.addresses import Address
from crossfeed.model.positions import Checkpoint, Position
from crossfeed.storage.encoding import Extent
from crossfeed.storage.etcd import EtcdMetadataStore
from crossfeed.storage.records import CaptureRecord, LeaseRecord, ShardId
from crossfeed.storage.segments import Segment, SegmentPart, Stream
from crossfeed.testbed.servers import EtcdCluster

_RENEWAL_INTERVAL = 2.0


async def send_batches(address: Address, shard_count: int, interval: float, seconds: float) -> list[float]:
    """Return the seconds from each batch's due time until its registration. Half the shards have slots."""

    async def run_capture(shard_id: ShardId) -> None:
        connection = await network.connect(address, ignore_message, 60)
        streams = (Stream(f"{shard_id.key}/{name}", ((0, 1),)) for name in ("log", "state"))
        digests = tuple(random.getrandbits(32) for _ in range(shard_id.shard % 2 * shard_count // 2))
        record = CaptureRecord(1, *streams, url_digests=digests)
        revision = lease_revision = 0
        await is_connected.wait()
        due_at = time.monotonic() + random.uniform(0, interval)
        for sequence in range(round(seconds / interval)):
            await asyncio.sleep(due_at - time.monotonic())
            position, name = Position(1, sequence, str(sequence)), record.log.get_name(sequence)
            log = replace(record.log, next_sequence=sequence + 1)
            record = replace(record, log=log, checkpoint=Checkpoint(position, random.randbytes(100)))
            segment = Segment({"orders": SegmentPart(Extent(name, 0, 1, 0), 1, 1, False)}, position, 0.0)
            report = CaptureReport(shard_id, record, None, segments={name: segment}, revision=revision)
            revision = (await connection.request(RegisterBatch(report), RecordStored)).revision or 0
            assert revision, f"{shard_id} had a conflict"
            delays.append(time.monotonic() - due_at)
            due_at += interval
            if (sequence + shard_id.shard) % max(1, round(_RENEWAL_INTERVAL / interval)) == 0:
                renewal = RenewLease(shard_id, lease_revision, LeaseRecord(1, "holder", None, sequence))
                lease_revision = (await connection.request(renewal, RecordStored)).revision or 0

    network, is_connected, delays = Network(ClusterConfig(), ""), asyncio.Barrier(shard_count), list[float]()
    await asyncio.gather(*(run_capture(ShardId("erp", shard)) for shard in range(shard_count)))
    return delays


def run_captures(*arguments: Any) -> list[float]:
    gc.disable()
    return asyncio.run(send_batches(*arguments))


async def measure_costs(etcd: EtcdCluster, shard_count: int, interval: float, seconds: float) -> None:
    metadata, membership = EtcdMetadataStore(etcd.urls, "benchmark"), Membership(1, 0, 0.0)
    service = CaptureService(metadata, SegmentCache(None), interval)  # type: ignore[arg-type]

    async def handle_message(connection: Any, message: Any, payload: bytes) -> Any:
        return await service.handle_message(membership, connection, message)

    def read_totals() -> np.ndarray:
        revisions = metadata.commit_transaction({}, {"probe": b""})
        etcd_seconds = sum(psutil.Process(etcd.members[0].pid).cpu_times()[:2])
        return np.array([time.process_time(), etcd_seconds, *(revisions or {}).values()])

    address = await Network(ClusterConfig(), "").listen(Address("127.0.0.1", 0), None, handle_message)
    with ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as executor:
        first_totals, arguments = read_totals(), (address, shard_count, interval, seconds)
        delays = await asyncio.wrap_future(executor.submit(run_captures, *arguments))
    names = ("coordinator_cores", "etcd_cores", "transactions_per_second")
    result = dict(zip(names, (read_totals() - first_totals) / seconds, strict=True))
    result |= {f"delay_p{rank}": np.percentile(delays, rank) for rank in (50, 99)}
    print(json.dumps({"shards": shard_count} | {name: round(value, 3) for name, value in result.items()}))


def run_benchmark(
    shards: int = 244,
    interval: Annotated[float, typer.Option(help="The seconds between a shard's batches.")] = 0.2,
    seconds: float = 10,
) -> None:
    with speed_up_imports():  # It leaves the garbage collector with a node's settings.
        pass
    with tempfile.TemporaryDirectory() as directory, EtcdCluster(directory) as etcd:
        asyncio.run(measure_costs(etcd, shards, interval, seconds))


if __name__ == "__main__":
    typer.run(run_benchmark)
