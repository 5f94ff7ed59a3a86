"""Concurrent merges and garbage collection, with a real directory and real connections to compactors."""

import asyncio
import math
import threading

import msgspec
import pytest

from crossfeed.cluster.coordinator.commits.group_store import GroupStore, open_group_record
from crossfeed.cluster.coordinator.nodes.membership import Membership
from crossfeed.cluster.runtime.node import ignore_message
from crossfeed.cluster.transport.messages import LayersMerged
from crossfeed.cluster.transport.network import Network
from crossfeed.config.pipeline import ClusterConfig, Config
from crossfeed.model.addresses import Address
from crossfeed.model.errors import TransientError
from crossfeed.model.partitions import ALL_PARTITIONS
from crossfeed.model.positions import Checkpoint, Position
from crossfeed.storage.encoding import Extent
from crossfeed.storage.group_record import NO_STORED_VIEW, GroupRecord, Live
from crossfeed.storage.layers import Piece, PieceKind
from crossfeed.storage.manifest import read_added_layers, read_manifest
from crossfeed.storage.metadata_store import ABSENT, SqliteMetadataStore
from crossfeed.storage.object_store import LocalObjectStore, ObjectNotFoundError
from crossfeed.storage.pipeline_storage import PipelineStorage
from crossfeed.storage.records import (
    CaptureRecord,
    Catalog,
    Cursor,
    ShardId,
    Stream,
    ViewRecord,
    ViewSnapshot,
    get_view_key,
    read_view_snapshot,
)
from crossfeed.storage.subscription_records import store_version

CONFIG = Config.model_construct(views={})


def test_later_layers_are_merged_during_a_long_merge_and_only_live_objects_remain(tmp_path):
    objects = LocalObjectStore(tmp_path)
    storage = PipelineStorage("pipeline", SqliteMetadataStore(tmp_path / "metadata"), objects)
    membership = Membership(range_count=1, standby_count=0, shrink_delay=0)
    record = open_group_record(storage, read_view_snapshot(storage.metadata), 1, 1)
    store = GroupStore(storage, record, "view", membership)
    first_merge_may_end, merges, commit_count = asyncio.Event(), [], 0

    def write_layer(name, first_commit, count):
        """A layer stands for `count` commits from `first_commit` on."""
        objects.put(name, b"")
        return (Piece("view", PieceKind.INSERTED, ALL_PARTITIONS, count, Extent(name, first_commit, 0, 0)),)

    async def merge_layers(connection, message, payload):
        merges.append(message)
        if len(merges) == 1:
            await first_merge_may_end.wait()
        row_count = sum(piece.row_count for [piece] in message.layers)
        return LayersMerged(write_layer(message.name_prefix, message.layers[0][0].extent.offset, row_count))

    async def fail_merge(connection, message, payload):
        raise TransientError("this compactor cannot reach the bucket")

    async def commit_layer():
        nonlocal commit_count
        with store.start_attempt() as attempt:
            layer = write_layer(attempt.get_object_name(1, "step"), commit_count, 1)
            await store.commit_layers(store.record, store.get_target(attempt, 1), [layer])
        commit_count += 1

    def read_committed():
        return read_manifest(objects, store.record.manifest)

    async def run_commits():
        network = Network(ClusterConfig(), "pipeline")
        for handler in (fail_merge, merge_layers):
            address = await network.listen(Address("127.0.0.1", 0), None, handler)
            membership.compactors.append(await network.connect(address, ignore_message))
        write_layer("views/builds/1/0-1-orphan", 0, 0)
        background = asyncio.gather(
            store.compact_continuously(), store.collect_garbage_continuously(list, lambda: CONFIG)
        )
        while len(merges) < 3:
            await commit_layer()
            await store.commit_finished_merge()
        first_merge_may_end.set()
        async with asyncio.timeout(120):
            while read_committed().get_object_names() != set(objects.list_names("views")):
                await store.commit_finished_merge()
                await asyncio.sleep(0.2)
        background.cancel()

    asyncio.run(run_commits())
    pieces = [piece for [piece] in read_committed().layers]
    assert len(pieces) < 100
    assert [p.extent.offset + index for p in pieces for index in range(p.row_count)] == [*range(commit_count)]


def read_time_of_first_version(tmp_path, capture_offset):
    """The version is at offset 5, and is stored as in format 2."""
    storage = PipelineStorage("id", SqliteMetadataStore(tmp_path / "metadata"), LocalObjectStore(tmp_path))
    shard_id, checkpoint = ShardId("erp", 0), Checkpoint(Position(1, capture_offset), b"")
    capture = CaptureRecord(1, Stream("log"), Stream("state"), checkpoint, complete_at=100.0)
    storage.metadata.compare_and_swap(shard_id.key, ABSENT, msgspec.msgpack.encode(capture))
    record = ViewRecord(
        "view", 1, 1, NO_STORED_VIEW, 1, cursors=(Cursor(shard_id, 0, Position(1, 5), "", 0.0),)
    )
    storage.metadata.compare_and_swap(get_view_key(1), ABSENT, msgspec.msgpack.encode(record))
    [cursor] = read_view_snapshot(storage.metadata).records[1].cursors
    return cursor.complete_at


def test_first_version_of_format_2_gets_the_time_of_its_position(tmp_path):
    assert read_time_of_first_version(tmp_path, 5) == 100.0


def test_first_version_behind_its_log_does_not_get_the_time_of_a_later_position(tmp_path):
    assert read_time_of_first_version(tmp_path, 6) == 0.0  # Readers are told that its lag is unknown.


def test_history_after_a_restore_does_not_continue_a_lost_version(tmp_path):
    """Both copies of the storage start from one state. A gateway has saved the rows of `lost_head`."""

    def commit_versions(directory, version_count):
        storage = PipelineStorage("id", SqliteMetadataStore(directory / "metadata"), objects)
        record = open_group_record(storage, read_view_snapshot(storage.metadata), 1, 1)
        store = GroupStore(storage, record, "view", Membership(1, 0, 0))
        for _ in range(version_count):
            with store.start_attempt() as attempt:
                asyncio.run(store.commit_layers(store.record, store.get_target(attempt, 1), [()]))
        return store.record.manifest

    objects = LocalObjectStore(tmp_path / "lost")
    lost_head = commit_versions(tmp_path / "lost", 2)
    objects = LocalObjectStore(tmp_path / "restored")
    with pytest.raises(ObjectNotFoundError, match="does not descend"):
        read_added_layers(objects, commit_versions(tmp_path / "restored", 3), [lost_head])


def open_group_store(directory, group=1):
    metadata = SqliteMetadataStore(directory / "metadata")
    storage = PipelineStorage("pipeline", metadata, LocalObjectStore(directory / "objects"))
    record = open_group_record(storage, read_view_snapshot(metadata), group, 1)
    return storage, GroupStore(storage, record, "view", Membership(1, 0, 0))


@pytest.mark.parametrize(
    "has_subscriber",
    [
        False,
        pytest.param(
            True,
            marks=pytest.mark.xfail(
                strict=True, raises=AssertionError, reason="a pin keeps all later garbage of its group"
            ),
        ),
    ],
)
def test_object_that_no_version_of_a_view_needs_is_deleted(tmp_path, monkeypatch, has_subscriber):
    monkeypatch.setattr(
        "crossfeed.cluster.coordinator.commits.group_store._GARBAGE_COLLECTION_INTERVAL", 0.01
    )
    monkeypatch.setattr("crossfeed.cluster.coordinator.commits.garbage._RECONNECT_TIME", 0)
    (storage, store), name, passes = open_group_store(tmp_path), "views/builds/1/0-1-orphan", []

    def list_replica_pins():
        passes.append(None)
        return []

    async def collect_garbage():
        for version in (1, 2):
            with store.start_attempt() as attempt:
                record = msgspec.structs.replace(store.record, outputs={1: Live(0)})
                await store.commit_layers(record, store.get_target(attempt, 1), [()])
            if has_subscriber and version == 1:
                store_version(storage.metadata, 1, version, store.record.manifest, math.inf)
        storage.objects.put(name, b"")
        task = asyncio.create_task(store.collect_garbage_continuously(list_replica_pins, lambda: CONFIG))
        while len(passes) < 3 and name in storage.objects.list_names("views") and not task.done():
            await asyncio.sleep(0.01)
        task.cancel()

    asyncio.run(collect_garbage())
    assert name not in storage.objects.list_names("views")


@pytest.mark.xfail(strict=True, raises=TimeoutError, reason="waiting commits fill the default executor")
def test_commits_that_wait_for_a_full_bucket_leave_a_thread_for_the_catalog(tmp_path, monkeypatch):
    stores, has_space = [open_group_store(tmp_path, group)[1] for group in range(1, 38)], threading.Event()
    monkeypatch.setattr("crossfeed.storage.owned_record.OwnedRecord.write", lambda *_: has_space.wait())

    async def run_beside_commits():
        commits = asyncio.gather(*(store.commit_record(store.record) for store in stores))
        await asyncio.sleep(0)
        try:
            await asyncio.wait_for(asyncio.to_thread(list), 2)
        finally:
            has_space.set()
            await commits

    asyncio.run(run_beside_commits())


def test_group_that_is_added_after_a_restore_is_withheld_like_the_others(tmp_path):
    metadata, objects = SqliteMetadataStore(tmp_path / "metadata"), LocalObjectStore(tmp_path)
    storage = PipelineStorage("pipeline", metadata, objects)
    groups = {1: GroupRecord(1, 1), 2: GroupRecord(2, 1, withheld_until=5.0)}
    views = ViewSnapshot(Catalog(), {}, groups=groups)
    records = [open_group_record(storage, views, group, 2).value for group in (1, 2, 3)]
    assert [record.withheld_until for record in records] == [0.0, 5.0, 5.0]
