"""The coordinator's work for a version, against the count of shards, workers, views and tables.

    python benchmarks/coordinator.py SHARD_COUNT WORKER_COUNT [VIEW_COUNT TABLE_COUNT]

This process runs a real maintainer, with etcd and a local object store. A child process stands in for the
other nodes over real sockets: its workers answer at once, and its captures report a segment every 0.2 s.
"""

import asyncio
import logging
import multiprocessing
import sys
import tempfile
import time
from pathlib import Path

from msgspec.structs import replace

from crossfeed.catalog.groups import assign_groups
from crossfeed.catalog.reconciliation import add_stored_views
from crossfeed.cli.loading import speed_up_imports
from crossfeed.cluster.coordinator.builds import phases
from crossfeed.cluster.coordinator.builds.maintainer import GroupMaintainer
from crossfeed.cluster.coordinator.builds.registry import Builds
from crossfeed.cluster.coordinator.commits.group_store import GroupStore, open_group_record
from crossfeed.cluster.coordinator.nodes.membership import Membership
from crossfeed.cluster.coordinator.nodes.stragglers import StragglerDetector
from crossfeed.cluster.coordinator.steps.pacing import VersionQueue
from crossfeed.cluster.coordinator.steps.segment_cache import SegmentCache
from crossfeed.cluster.runtime.lease import COORDINATOR_FENCE_KEY
from crossfeed.cluster.transport import messages
from crossfeed.cluster.transport.network import Network
from crossfeed.config.pipeline import Config
from crossfeed.model.addresses import Address
from crossfeed.model.partitions import split_partitions
from crossfeed.model.positions import Checkpoint, Position
from crossfeed.model.schema import Column, TableDescription, TableSchema
from crossfeed.planner.planner import plan_view
from crossfeed.storage.encoding import Extent
from crossfeed.storage.group_record import GroupRecord, Live
from crossfeed.storage.layers import Piece, PieceKind
from crossfeed.storage.pipeline_storage import PipelineStorage, open_storage
from crossfeed.storage.records import (
    CaptureRecord,
    Catalog,
    Cursor,
    ShardId,
    ViewDefinition,
    ViewSnapshot,
    get_view_key,
)
from crossfeed.storage.segments import Segment, SegmentPart, Stream
from crossfeed.storage.two_phase_store import TwoPhaseMetadataStore
from crossfeed.testbed.servers.etcd import EtcdCluster

WARMUP_SECONDS, DURATION_SECONDS, BATCH_SECONDS = 3, 20, 0.2
GATEWAY_COUNT, PIECES_PER_RANGE, TABLES_PER_SEGMENT = 3, 4, 3


def plan_catalog(config, shard_count):
    def describe_table(source_name, name_parts):
        columns = tuple(Column(name, "BIGINT") for name in ("id", "parent_id", "amount"))
        schema = TableSchema(source_name, name_parts[-1], columns, ("id",))
        return TableDescription(schema, 10**7, shard_count=shard_count)

    views = []
    for build, name in enumerate(config.views, 1):
        plan = plan_view(name, config.view_sql, describe_table)
        references = {mirror.name: (mirror.table.name,) for mirror in plan.mirrors}
        views.append(ViewDefinition(name, build, "", ({},) * len(plan.mirrors), plan, references))
    builds, _ = assign_groups(config, views, [], ViewSnapshot(Catalog(), {}), len(views) + 1, {})
    return add_stored_views(Catalog().replace_builds(builds))


def define_views(view_count, table_count):
    """Each view joins a table to the view before it, in chains of eight."""
    for index in range(view_count):
        parent = f"view{index - 1}" if index % 8 else f"erp.table{(index // 8 + 1) % table_count}"
        sql = (
            f"SELECT p.id, p.parent_id, p.amount + t.amount + {index} AS amount "
            f"FROM {parent} p JOIN erp.table{index % table_count} t ON t.id = p.id"
        )
        yield f"view{index}", {"sql": sql, "group": "all" if view_count > 1 else None}


def create_position(sequence):
    return Position(1, (1 << 32) + 99_991 * sequence, f"1/{99_991 * sequence:X}")


async def run_other_nodes(config, address, shard_count, worker_count, table_count):
    network, ranges = Network(config.cluster, "benchmark"), split_partitions(worker_count)

    def create_pieces(name, partitions):
        return tuple(
            Piece("table0", PieceKind.INSERTED, partitions, 20, Extent(name, 900 * index, 900, 1 << 31))
            for index in range(PIECES_PER_RANGE)
        )

    def run_step(request):
        name = request.attempt.get_object_name(request.replica_id.build, "0-group")
        activity = {"table0": messages.MirrorActivity(20, 900, 20, None, {})}
        return messages.StepDone(create_pieces(name, ranges[request.replica_id.range_index]), 1, activity)

    async def handle_message(connection, message, payload):
        match message:
            case messages.RunStep():
                return run_step(message)
            case messages.RunGroupStep():
                return messages.GroupStepDone([run_step(request) for _, request in message.requests])
            case messages.MergeLayers():
                return messages.LayersMerged(create_pieces(f"{message.name_prefix}-0", message.partitions))
        return None

    hellos = [messages.WorkerHello(Address("127.0.0.1", 1 + index), []) for index in range(worker_count)]
    for hello in [*hellos, messages.CompactorHello(), *[messages.GatewayReport({})] * GATEWAY_COUNT]:
        (await network.connect(address, handle_message)).notify(hello)
    captures = [await network.connect(address, handle_message) for _ in range(shard_count)]
    started_at = time.monotonic()
    for sequence in range(10**9):
        for shard, connection in enumerate(captures):
            shard_id, position = ShardId("erp", shard), create_position(sequence + 1)
            log = Stream(f"{shard_id.key}/log", ((0, 1),), 0, sequence + 1)
            part = SegmentPart(Extent(log.get_name(sequence), 300, 2000, 1 << 31), 40, 2000, False)
            names = {f"table{(sequence + index) % table_count}" for index in range(TABLES_PER_SEGMENT)}
            segments = {log.get_name(sequence): Segment(dict.fromkeys(names, part), position, time.time())}
            record = CaptureRecord(1, log, Stream("state"), Checkpoint(position), time.time())
            connection.notify(messages.CaptureReport(shard_id, record, None, segments=segments))
        await asyncio.sleep(started_at + (sequence + 1) * BATCH_SECONDS - time.monotonic())


def run_child(*arguments):
    asyncio.run(run_other_nodes(*arguments))


def create_live_record(group, definitions):
    record = phases.set_builds(GroupRecord(group, 1, 1), definitions, ())
    for build, mirror_set in record.mirror_sets.items():
        shard_ids = definitions[build].get_tables_by_shard()
        cursors = tuple(Cursor(shard_id, 0, create_position(0), "", 0.0) for shard_id in shard_ids)
        record = phases.set_mirror_sets(record, replace(mirror_set, version=1, cursors=cursors))
    return replace(record, outputs=dict.fromkeys(record.outputs, Live(0)), needs_step=False)


async def run_coordinator(config, shard_count, worker_count, table_count):
    base = open_storage(config)
    metadata = TwoPhaseMetadataStore(base, COORDINATOR_FENCE_KEY, 1)
    storage = PipelineStorage(base.pipeline_id, metadata, base.objects)
    [(group, definitions)] = plan_catalog(config, shard_count).collect_groups().items()
    membership, segments = Membership(worker_count, 1, 60.0), SegmentCache(storage.objects)
    stragglers, queue = StragglerDetector(membership), VersionQueue(worker_count)
    builds = Builds(membership, segments, lambda: config, storage, stragglers, queue)
    record = open_group_record(storage, ViewSnapshot(Catalog(), {}), group, 1)
    record.write(create_live_record(group, definitions))
    maintainer = GroupMaintainer(definitions, GroupStore(storage, record, "view", membership), builds)
    builds.set_maintainers({group: maintainer})

    async def handle_message(connection, message, payload):
        if isinstance(message, messages.CaptureReport):
            segments.add_headers(message.segments)
        membership.handle_message(connection, message)

    async def repeat_reports():
        while True:
            await asyncio.sleep(0.25)
            membership.refresh()
            maintainer.publish_reports(0.225)

    network = Network(config.cluster, "benchmark")
    address = await network.listen(Address("127.0.0.1", 0), None, handle_message)
    arguments = (config, address, shard_count, worker_count, table_count)
    child = multiprocessing.get_context("spawn").Process(target=run_child, args=arguments, daemon=True)
    child.start()
    tasks = [asyncio.create_task(maintainer.run()), asyncio.create_task(repeat_reports())]
    with speed_up_imports():
        while record.value.version < 3 and not tasks[0].done():
            await asyncio.sleep(0.1)
    await asyncio.sleep(WARMUP_SECONDS)
    first_version, first_cpu_time = record.value.version, time.process_time()
    for task in (await asyncio.wait(tasks, timeout=DURATION_SECONDS))[0]:
        task.result()
    version_count = record.value.version - first_version
    print(
        f"{version_count / DURATION_SECONDS:.1f} versions/s, "
        f"{1000 * (time.process_time() - first_cpu_time) / version_count:.1f} ms of CPU each, "
        f"record {len(metadata.get(get_view_key(group)).value):,} B"
    )
    child.kill()


def main(shard_count, worker_count, view_count="1", table_count="1"):
    logging.disable()  # The views stop until the child has started, and its connections stay open at the end.
    with tempfile.TemporaryDirectory() as directory, EtcdCluster(Path(directory) / "etcd") as etcd:
        config = Config.model_validate(
            {
                "storage": {"url": f"{directory}/objects", "local_directory": f"{directory}/local"},
                "metadata": {"urls": etcd.urls},
                "sources": {"erp": {"type": "postgres", "urls": ["postgresql://unused/erp"]}},
                "views": dict(define_views(int(view_count), int(table_count))),
            }
        )
        counts = map(int, (shard_count, worker_count, table_count))
        asyncio.run(run_coordinator(config, *counts))


if __name__ == "__main__":
    main(*sys.argv[1:])
