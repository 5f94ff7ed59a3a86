"""Workers that exchange rows over sockets, with the test as their coordinator."""

import asyncio
import itertools
from types import SimpleNamespace

import pyarrow as pa
import pytest

from crossfeed.cluster.runtime.node import ignore_message
from crossfeed.cluster.transport.messages import (
    Attempt,
    Done,
    FlushWrites,
    ReplicaId,
    RunStep,
    StageInputs,
    StepDone,
    SynchronizeReplica,
)
from crossfeed.cluster.transport.network import Network
from crossfeed.cluster.worker.role import Worker
from crossfeed.config.pipeline import ClusterConfig
from crossfeed.engine.step import Step
from crossfeed.model.addresses import Address
from crossfeed.model.changes import Changes
from crossfeed.model.errors import TransientError
from crossfeed.model.partitions import PartitionRange
from crossfeed.model.schema import TableDescription
from crossfeed.planner.planner import plan_view
from crossfeed.storage.layers import LayerFold
from crossfeed.storage.manifest import Manifest, ManifestRef
from crossfeed.storage.object_store import LocalObjectStore
from crossfeed.storage.segments import write_segment
from tests.planner.catalog import build_table

TABLE = build_table("db.items", "id BIGINT; value BIGINT").schema
SQL = "SELECT value, count(*) AS n FROM db.items GROUP BY value"
PLAN = plan_view("view", {"view": SQL}, lambda *_: TableDescription(TABLE, 0))


class Coordinator:
    def __init__(self, directory, range_count):
        self.store = LocalObjectStore(directory)
        self.manifest = Manifest(ManifestRef(), (), ())
        self.replica_ids = [ReplicaId(1, range_count, index) for index in range(range_count)]
        self._peers, self._connections = {}, []
        self._attempts = (Attempt(1, number) for number in itertools.count(1))

    async def start_workers(self):
        network = Network(ClusterConfig(), "pipeline")
        node = SimpleNamespace(
            storage=SimpleNamespace(objects=self.store),
            network=network,
            listen_address=Address("127.0.0.1", 0),
            advertised_host=None,
        )
        for index in range(len(self.replica_ids)):
            self._peers[index] = await Worker(node).listen()
            self._connections.append(await network.connect(self._peers[index], ignore_message))
        await self.synchronize_replicas()

    async def request_all(self, create_request, reply_type=Done):
        pairs = zip(self._connections, self.replica_ids, strict=True)
        return await asyncio.gather(*(item.request(create_request(key), reply_type) for item, key in pairs))

    async def synchronize_replicas(self):
        await self.request_all(lambda key: SynchronizeReplica(key, (PLAN,), self.manifest.head))

    def write_reads(self, values):
        """Return the reads of range 0. `values` maps ids to values."""
        rows = pa.table([list(values), list(values.values())], schema=TABLE.arrow_schema)
        name = next(self._attempts).get_object_name(1, "segment")
        segment = write_segment(self.store, name, {"items": Changes.from_rows(rows)})
        return [((PLAN.mirrors[0].name, 0), segment.parts["items"].extent)]

    def stage_inputs(self, values):
        attempt, reads = next(self._attempts), self.write_reads(values)
        requests = {
            key: StageInputs(key, attempt, self._peers, reads * (key.range_index == 0))
            for key in self.replica_ids
        }
        return attempt, asyncio.create_task(self.request_all(requests.get))

    async def commit_version(self, reads=(), staged_attempt=None, is_relayed=False):
        attempt, base = next(self._attempts), self.manifest.head
        target = ManifestRef(base.sequence + 1, attempt.get_object_name(1, "manifest"))
        step = Step(100_000 * attempt.number, False, True, is_relayed=is_relayed)
        arguments = (attempt, 0, base, target, self._peers, step)
        results = await self.request_all(
            lambda key: RunStep(
                key,
                *arguments,
                list(reads) * (key.range_index == 0),
                staged_attempt=staged_attempt,
                defers_writes=True,
            ),
            StepDone,
        )
        await self.request_all(lambda key: FlushWrites(key, attempt))
        layer = tuple(piece for result in results for piece in result.pieces)
        self.manifest = self.manifest.append_layers(self.store, target.name, [layer])

    def read_view(self):
        fold = LayerFold(self.store, self.manifest.layers, PLAN.stages[-1].name, PartitionRange())
        return {row["c0"]: row["c1"] for table in fold.read_all_rows() for row in table.to_pylist()}


def run_test(directory, range_count, function):
    async def run_function():
        coordinator = Coordinator(directory, range_count)
        await coordinator.start_workers()
        await function(coordinator)

    asyncio.run(run_function())


@pytest.mark.parametrize("range_count", [1, 3, 14])
def test_inputs_are_staged_beside_earlier_steps(tmp_path, range_count):
    async def run_steps(coordinator):
        stagings = [coordinator.stage_inputs(dict.fromkeys(range(100 - 10 * n), n)) for n in (1, 2, 3)]
        await coordinator.commit_version(
            coordinator.write_reads(dict.fromkeys(range(100), 0)), is_relayed=True
        )
        assert coordinator.read_view() == {0: 100}
        for attempt, replies in stagings:
            await coordinator.commit_version(staged_attempt=attempt)
            await replies
        assert coordinator.read_view() == {0: 10, 1: 10, 2: 10, 3: 70}

    run_test(tmp_path, range_count, run_steps)


def test_step_fails_without_its_staged_inputs(tmp_path):
    async def run_steps(coordinator):
        attempt, replies = coordinator.stage_inputs({1: 1})
        await replies
        await coordinator.synchronize_replicas()
        with pytest.raises(TransientError, match="staged inputs"):
            await coordinator.commit_version(staged_attempt=attempt)

    run_test(tmp_path, 2, run_steps)


@pytest.mark.parametrize("is_synchronized", [False, True])
def test_step_that_arrives_after_its_retry_is_refused(tmp_path, is_synchronized):
    async def run_steps(coordinator):
        await coordinator.commit_version(coordinator.write_reads({1: 1}))
        base, step = coordinator.manifest.head, Step(1, False, True)
        target = ManifestRef(base.sequence + 1, "abandoned")
        for value in (2, 3):
            await coordinator.commit_version(coordinator.write_reads({1: value}))
        if is_synchronized:
            await coordinator.synchronize_replicas()
        with pytest.raises(TransientError, match="abandoned attempt"):
            await coordinator.request_all(
                lambda key: RunStep(key, Attempt(1, 3), 0, base, target, coordinator._peers, step, []),
                StepDone,
            )
        await coordinator.commit_version(coordinator.write_reads({2: 3}))
        assert coordinator.read_view() == {3: 2}

    run_test(tmp_path, 2, run_steps)


def test_attempts_may_go_back_after_a_synchronization(tmp_path):
    """As they do after a restore of the metadata."""

    async def run_steps(coordinator):
        await coordinator.commit_version(coordinator.write_reads({1: 1}))
        coordinator._attempts = (Attempt(0, number) for number in itertools.count(5))
        await coordinator.synchronize_replicas()
        await coordinator.commit_version(coordinator.write_reads({2: 1}))
        assert coordinator.read_view() == {1: 2}

    run_test(tmp_path, 2, run_steps)


def test_flush_fails_unless_the_objects_were_written(tmp_path):
    def refuse_write(name, data):
        raise TransientError("the store is down")

    async def run_steps(coordinator):
        with pytest.raises(TransientError, match="no step of the attempt"):
            await coordinator.request_all(lambda key: FlushWrites(key, Attempt(1, 99)))
        reads = coordinator.write_reads({1: 1})
        coordinator.store.put = refuse_write
        with pytest.raises(TransientError, match="the store is down"):
            await coordinator.commit_version(reads)

    run_test(tmp_path, 2, run_steps)
