"""Pipelined versions, with a real store and with workers that return small shares."""

import asyncio
import threading
from contextlib import nullcontext
from types import SimpleNamespace

import pyarrow as pa
import pytest
from msgspec.structs import replace

from crossfeed.cluster.coordinator.builds.phases import set_builds, set_mirror_sets
from crossfeed.cluster.coordinator.builds.transitions import BuildState
from crossfeed.cluster.coordinator.commits.group_store import GroupStore, open_group_record
from crossfeed.cluster.coordinator.nodes.membership import Membership
from crossfeed.cluster.coordinator.nodes.replica_set import ReplicaSet, ReplicaState
from crossfeed.cluster.coordinator.nodes.stragglers import StragglerDetector
from crossfeed.cluster.coordinator.nodes.worker_pool import Worker
from crossfeed.cluster.coordinator.steps.attempts import VersionChain
from crossfeed.cluster.coordinator.steps.scheduling import StepInput
from crossfeed.cluster.coordinator.steps.version_planner import PlannedStep, PlannedVersion, VersionPlanner
from crossfeed.cluster.transport.messages import (
    Done,
    FlushWrites,
    QueryReplica,
    ReplicaActivity,
    ReplicaId,
    RunStep,
    StageInputs,
    StepDone,
)
from crossfeed.config.pipeline import ClusterConfig
from crossfeed.engine.warmup import compile_kernels
from crossfeed.model.errors import TransientError
from crossfeed.model.partitions import split_partitions
from crossfeed.storage.encoding import Extent, read_table
from crossfeed.storage.layers import LayerWriter, PieceKind
from crossfeed.storage.manifest import read_manifest
from crossfeed.storage.metadata_store import SqliteMetadataStore
from crossfeed.storage.object_store import LocalObjectStore
from crossfeed.storage.pipeline_storage import PipelineStorage
from crossfeed.storage.records import ViewDefinition, read_view_snapshot
from crossfeed.storage.segments import SegmentPart
from tests.planner.catalog import plan_sql

DEFINITION = ViewDefinition("view", 1, "", (), plan_sql("SELECT order_id FROM erp.orders"))
RANGE_COUNT = 10


class GatedStore(LocalObjectStore):
    """Its writes wait until the second version's step has begun."""

    def __init__(self, root, failing_part):
        super().__init__(root)
        self.failing_part, self.has_successor, self.requests = failing_part, threading.Event(), []

    def put(self, name, data):
        self.has_successor.wait()
        if self.failing_part == "commit":
            raise TransientError("the store is full")
        super().put(name, data)

    async def run_step(self, request, reply_type):
        self.requests.append(request)
        if request.target.sequence == 2:
            self.has_successor.set()
            if self.failing_part == "successor":
                raise TransientError("the worker is lost")
        index = request.replica_id.range_index
        writer = LayerWriter(self, f"unwritten-{index}", split_partitions(RANGE_COUNT)[index])
        writer.add_tables("view", PieceKind.INSERTED, [pa.table({"id": [request.target.sequence, index]})])
        pieces, data = writer.finish_or_defer(request.max_deferred_size)
        return StepDone(pieces, 1, deferred_data=data)


def create_chain(storage, membership=None, replicas=None):
    compile_kernels()
    membership = membership or Membership(RANGE_COUNT, 0, 0.0)
    record = open_group_record(storage, read_view_snapshot(storage.metadata), 1, 1)
    record.write(record.value)
    store = GroupStore(storage, record, "view", membership)
    worker = Worker(SimpleNamespace(request=storage.objects.run_step), None)
    return VersionChain(
        store,
        replicas or ReplicaSet(DEFINITION, membership),
        [ReplicaState(worker, ReplicaId(1, RANGE_COUNT, index), 0, False) for index in range(RANGE_COUNT)],
        VersionPlanner(builds=None),
        StragglerDetector(membership),
        ClusterConfig(),
        BuildState(),
    )


def commit_two_versions(storage, run=asyncio.run, membership=None, replicas=None):
    chain = create_chain(storage, membership, replicas)
    store = chain.store

    def plan_version(parent):
        return PlannedVersion([PlannedStep()], parent)

    async def plan_successor(parent):
        return plan_version(parent) if parent.version == 1 else None

    run(chain.commit_versions(store.record, plan_version(store.record), plan_successor, lambda: None))


def create_storage(directory, failing_part=None):
    metadata = SqliteMetadataStore(directory / "metadata")
    return PipelineStorage("pipeline", metadata, GatedStore(directory / "objects", failing_part))


def test_successor_runs_during_the_commit_and_small_shares_are_bundled(tmp_path):
    commit_two_versions(storage := create_storage(tmp_path))
    objects, record = storage.objects, read_view_snapshot(storage.metadata).groups[1]
    first, second = objects.requests[0], objects.requests[-1]
    assert (second.base, second.committed_sequence) == (first.target, 0)
    assert (record.version, record.manifest) == (2, second.target)
    manifest = read_manifest(objects, record.manifest)
    rows = [read_table(objects, p.extent)["id"].to_pylist() for layer in manifest.layers for p in layer]
    assert rows == [[sequence, index] for sequence in (1, 2) for index in range(RANGE_COUNT)]
    assert set(objects.list_names("views")) == manifest.get_object_names()
    assert len(manifest.get_object_names()) == 4
    assert read_manifest(objects, record.manifest, known=read_manifest(objects, first.target)) == manifest


@pytest.mark.parametrize(("failing_part", "expected_version"), [("commit", 0), ("successor", 1)])
def test_failure_discards_only_the_later_versions(tmp_path, failing_part, expected_version):
    storage = create_storage(tmp_path, failing_part)
    with pytest.raises(TransientError):
        commit_two_versions(storage)
    assert read_view_snapshot(storage.metadata).groups[1].version == expected_version


def test_cancellation_does_not_wait_for_a_blocked_commit(tmp_path):
    storage, is_blocked, may_commit = create_storage(tmp_path), threading.Event(), threading.Event()

    def block_write(name, data):
        is_blocked.set()
        may_commit.wait()

    async def block_successor(request, reply_type):
        if request.target.sequence == 1:
            return await run_step(request, reply_type)
        storage.objects.has_successor.set()
        return await asyncio.Event().wait()

    async def cancel_chain(coroutine):
        task = asyncio.create_task(coroutine)
        await asyncio.to_thread(lambda: is_blocked.wait() and storage.objects.has_successor.wait())
        task.cancel()
        done, _ = await asyncio.wait([task], timeout=30)
        may_commit.set()
        assert done

    run_step, storage.objects.run_step, storage.objects.put = (
        storage.objects.run_step,
        block_successor,
        block_write,
    )
    commit_two_versions(storage, lambda coroutine: asyncio.run(cancel_chain(coroutine)))


def test_failed_commit_does_not_discard_a_cancellation(tmp_path):
    storage = create_storage(tmp_path, "commit")

    async def block_successor(request, reply_type):
        reply = await run_step(request, reply_type)
        return reply if request.target.sequence == 1 else await asyncio.Event().wait()

    async def cancel_chain(coroutine):
        task = asyncio.create_task(coroutine)
        await asyncio.to_thread(storage.objects.has_successor.wait)
        while any(item.get_coro().__name__ == "_commit_version" for item in asyncio.all_tasks()):
            await asyncio.sleep(0.01)
        task.cancel()
        with pytest.raises(asyncio.CancelledError):
            await task

    run_step, storage.objects.run_step = storage.objects.run_step, block_successor
    commit_two_versions(storage, lambda coroutine: asyncio.run(cancel_chain(coroutine)))


def test_successor_leaves_a_worker_that_was_demoted_during_its_parent(tmp_path):
    storage, membership = create_storage(tmp_path), Membership(RANGE_COUNT, 0, 0.0)

    async def block_successor(request, reply_type):
        if isinstance(request, QueryReplica):
            return ReplicaActivity(0.0)
        membership.demote_worker(None)
        reply = await run_step(request, reply_type)
        return reply if request.target.sequence == 1 else await asyncio.Event().wait()

    run_step, storage.objects.run_step = storage.objects.run_step, block_successor
    replicas = SimpleNamespace(
        has_standby=lambda range_index: True, has_healthy_standby=lambda range_index: False
    )
    with pytest.raises(TransientError, match="is slow"):
        commit_two_versions(
            storage, lambda chain: asyncio.run(asyncio.wait_for(chain, 30)), membership, replicas
        )
    assert read_view_snapshot(storage.metadata).groups[1].version == 1


class BackfillWorkers(LocalObjectStore):
    """No step ends before the two next chunks are being staged, and no flush before the next step begins."""

    CHUNK_COUNT = 6

    def __init__(self, root, failing_type):
        super().__init__(root)
        self.failing_type, self.staged_chunks, self.joined_chunks = failing_type, {}, {}

    async def run_step(self, request, reply_type):
        if isinstance(request, FlushWrites):
            chunk = self.joined_chunks[request.attempt]
            is_last = chunk + 1 == (3 if self.failing_type is StageInputs else self.CHUNK_COUNT)
            while not is_last and chunk + 1 not in self.joined_chunks.values():
                await asyncio.sleep(0.001)
        elif isinstance(request, StageInputs):
            for _, extent in request.reads:
                self.staged_chunks[request.attempt] = extent.offset
            while (chunk := self.staged_chunks.get(request.attempt)) is None:
                await asyncio.sleep(0.001)
        else:
            assert request.defers_writes == bool(request.staged_attempt)
            assert not (request.staged_attempt and request.reads)
            chunk = self.joined_chunks[request.attempt] = self.staged_chunks.get(request.staged_attempt, 0)
            while min(chunk + 2, self.CHUNK_COUNT - 1) not in self.staged_chunks.values():
                await asyncio.sleep(0.001)
        if type(request) is self.failing_type and chunk == 3:
            raise TransientError("the worker is lost")
        return StepDone((), request.step.first_row_id + 10) if isinstance(request, RunStep) else Done()


def load_chunks(storage):
    """The version that loads the chunk after the last one also changes another field."""

    async def plan_chunks(parent):
        mirror_set = parent.mirror_sets[1]
        index = mirror_set.loaded_chunk_counts.get("orders/0", 0)
        mirror_set = replace(mirror_set, loaded_chunk_counts={"orders/0": index + 1})
        if index == BackfillWorkers.CHUNK_COUNT:
            mirror_set = replace(mirror_set, version=1)
        part = SegmentPart(Extent("chunk", index, 1, 0), 1, 1, False)
        step = PlannedStep(StepInput([[(("orders", 0), part)]]))
        return PlannedVersion([step], set_mirror_sets(parent, mirror_set))

    async def commit_versions():
        base = set_builds(chain.store.record, {1: DEFINITION}, ())
        await chain.commit_versions(base, await plan_chunks(base), None, lambda: None, plan_chunks)

    chain = create_chain(storage)
    chain.planner.definitions = {1: DEFINITION}
    asyncio.run(asyncio.wait_for(commit_versions(), 120))


@pytest.mark.parametrize("failing_type", [None, StageInputs, RunStep, FlushWrites])
def test_backfill_overlaps_staging_joins_and_flushes_and_commits_only_durable_chunks(tmp_path, failing_type):
    workers = BackfillWorkers(tmp_path / "objects", failing_type)
    storage = PipelineStorage("pipeline", SqliteMetadataStore(tmp_path / "metadata"), workers)
    with pytest.raises(TransientError) if failing_type else nullcontext():
        load_chunks(storage)
    record, chunk_count = read_view_snapshot(storage.metadata).groups[1], 3 if failing_type else 6
    assert record.mirror_sets[1].loaded_chunk_counts == {"orders/0": chunk_count}
    assert (record.next_row_id, record.manifest.sequence) == (1 + 10 * chunk_count, chunk_count)
    assert record.mirror_sets[1].version is None


@pytest.mark.parametrize("needs_step", [False, True])
def test_backfill_without_a_stored_chunk_commits_one_empty_version(tmp_path, needs_step):
    async def run_step(request, reply_type):
        return StepDone((), 1) if isinstance(request, RunStep) else Done()

    async def plan_chunks(parent):
        has_step = parent.needs_step and chain.store.record.version < 5
        return PlannedVersion([PlannedStep()], parent) if has_step else None

    objects = LocalObjectStore(tmp_path / "objects")
    objects.run_step = run_step
    chain = create_chain(PipelineStorage("pipeline", SqliteMetadataStore(tmp_path / "metadata"), objects))
    base = replace(chain.store.record, needs_step=needs_step)
    first = PlannedVersion([PlannedStep()], base)
    asyncio.run(chain.commit_versions(base, first, None, lambda: None, plan_chunks))
    assert chain.store.record.manifest.sequence == 1
