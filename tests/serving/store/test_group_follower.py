"""A node's copies of the views of one shared group."""

import asyncio
from collections import Counter
from unittest.mock import AsyncMock

import pyarrow as pa
from msgspec.structs import replace

from crossfeed.cluster.transport.messages import ViewReport
from crossfeed.model.partitions import ALL_PARTITIONS, split_partitions
from crossfeed.model.schema import Column
from crossfeed.model.stored_view import StoredView
from crossfeed.serving.store.follower import Follower
from crossfeed.serving.store.view_store import ViewStore
from crossfeed.storage.layers import LayerWriter, PieceKind
from crossfeed.storage.manifest import Manifest, ManifestRef
from crossfeed.storage.object_store import LocalObjectStore
from crossfeed.storage.records import ViewRecord

NAMES = {build: f"view{build}" for build in range(1, 9)}


class CountingStore(LocalObjectStore):
    def __init__(self, root):
        super().__init__(root)
        self.read_counts = Counter()

    def get(self, name, *arguments):
        self.read_counts[name] += 1
        return super().get(name, *arguments)


def commit_rows(store, manifest):
    """Add a row to each view. Return the new manifest, and the records by build."""
    version = manifest.head.sequence + 1
    writer, records = LayerWriter(store, f"layer{version}", ALL_PARTITIONS), {}
    rows = pa.table({"partition": pa.array([0], pa.uint16()), "id0": [version], "c0": [version]})
    for name in NAMES.values():
        writer.add_tables(name, PieceKind.INSERTED, [rows])
    manifest = manifest.append_layers(store, f"node{version}", [writer.finish()])
    for build, name in NAMES.items():
        view = StoredView.from_flat_relation(name, 1, (Column("value", "BIGINT"),))
        records[build] = ViewRecord(
            name, build, 1, view, version, manifest.head, shared_group=9, group_version=version
        )
    return manifest, records


def test_views_become_visible_together_and_each_object_is_read_once(tmp_path):
    store, swaps = CountingStore(tmp_path / "objects"), []
    views = ViewStore(tmp_path / "cache", 1 << 30, swaps.append)
    follower = Follower(views, store, is_only_gateway=True)

    async def wait_for_version(version):
        while [state.status.version for state in views.get_latest_views().values()] != [version] * len(NAMES):
            await asyncio.sleep(0.01)

    async def commit_versions():
        manifest, records = commit_rows(store, Manifest(ManifestRef(), (), ()))
        follower.receive_catalog(NAMES, 10, records)
        task = asyncio.create_task(follower.run())
        await wait_for_version(1)
        swaps.clear()
        for version in (2, 3):
            manifest, records = commit_rows(store, manifest)
            for record in records.values():
                follower.receive_report(ViewReport(record, "", False))
            await wait_for_version(version)
        task.cancel()

    asyncio.run(commit_versions())
    assert [[state.status.version for state in swap.values()] for swap in swaps] == [[2] * 8, [3] * 8]
    assert [count for name, count in store.read_counts.items() if name.startswith(("node3", "layer3"))] == [
        1,
        1,
    ]


def test_query_node_reads_each_object_once_and_again_after_damage(tmp_path):
    store, views = CountingStore(tmp_path / "objects"), ViewStore(tmp_path / "cache", 1 << 30, lambda _: None)
    follower = Follower(views, store, True, split_partitions(2)[0], publish_version=AsyncMock())

    async def wait_for_version(version):
        while list(follower.get_served_sequences().values()) != [version] * len(NAMES):
            await asyncio.sleep(0.01)

    def report_records(records):
        for record in records.values():
            follower.receive_report(ViewReport(replace(record, shared_group=0), "", False))

    async def commit_versions():
        manifest, records = commit_rows(store, Manifest(ManifestRef(), (), ()))
        follower.receive_catalog(NAMES, 10, {key: replace(r, shared_group=0) for key, r in records.items()})
        task = asyncio.create_task(follower.run())
        await wait_for_version(1)
        manifest, records = commit_rows(store, manifest)
        report_records(records)
        await wait_for_version(2)

        manifest, records = commit_rows(store, manifest)
        path = tmp_path / "objects" / "layer3-0"
        contents = path.read_bytes()
        path.write_bytes(bytes(len(contents)))
        report_records(records)
        while len(follower.get_errors()) < len(NAMES):
            await asyncio.sleep(0.01)
        path.write_bytes(contents)
        await wait_for_version(3)
        assert {state.table.fact.row_count for state in views.get_latest_views().values()} == {3}
        task.cancel()

    asyncio.run(commit_versions())
    assert (store.read_counts["node2-0"], store.read_counts["layer2-0"]) == (1, 1)
