"""The coordinator's choice of runners while workers come and go, over real connections."""

import asyncio
import math
import time
from collections import Counter

import pytest

from crossfeed.cluster.coordinator.nodes.membership import Membership
from crossfeed.cluster.coordinator.nodes.replica_set import ReplicaSet
from crossfeed.cluster.transport.connection import PeerUnreachableError
from crossfeed.cluster.transport.messages import (
    Done,
    HandoverDone,
    NodeState,
    ReleaseReplica,
    ReplicaId,
    WorkerHello,
)
from crossfeed.cluster.transport.network import Network
from crossfeed.config.pipeline import ClusterConfig
from crossfeed.model.addresses import Address
from crossfeed.storage.manifest import ManifestRef
from crossfeed.storage.records import ViewDefinition
from tests.planner.catalog import plan_sql

pytestmark = pytest.mark.slow

DEFINITION = ViewDefinition("view", 1, "", (), plan_sql("SELECT order_id FROM erp.orders"))
HEAD = ManifestRef(1, "head")


class Cluster:
    """Workers only record what they hold. They finish loading a replica while `may_load` is set."""

    def __init__(self, range_count, standby_count=1, shrink_delay=0.2):
        self.membership = Membership(range_count, standby_count, shrink_delay)
        self.replicas = ReplicaSet(DEFINITION, self.membership)
        self.may_load = asyncio.Event()
        self.may_load.set()
        self.held = {}
        self._network = Network(ClusterConfig(), "pipeline")

    async def add_worker(self, announced=(), is_disk_full=False):
        async def handle_hello(connection, message, payload):
            self.membership.handle_message(connection, message)

        async def handle_request(connection, message, payload):
            if isinstance(message, ReleaseReplica):
                self.held[connection].discard(message.replica_id)
            elif isinstance(message, HandoverDone):
                connection.close()
            elif is_disk_full:
                raise PeerUnreachableError("the disk is full", address)
            elif message.replica_id not in self.held[connection]:
                self.held[connection].add(message.replica_id)
                await self.may_load.wait()

        address = await self._network.listen(Address("127.0.0.1", 0), None, handle_hello)
        connection = await self._network.connect(address, handle_request)
        self.held[connection] = set(dict(announced))
        await connection.request(WorkerHello(address, list(announced)), Done)
        return connection

    def count_copies(self):
        return Counter(replica_id.range_count for held in self.held.values() for replica_id in held)

    async def wait_for_runners(self, runner_count, copy_counts):
        async with asyncio.timeout(60):
            while True:
                runners = self.replicas.find_runners(HEAD) or []
                if len(runners) == runner_count and self.count_copies() == copy_counts:
                    return runners
                await asyncio.sleep(0.01)


def test_old_ranges_run_until_the_new_ones_are_loaded():
    async def grow_and_shrink():
        cluster = Cluster(range_count=2)
        connections = [await cluster.add_worker() for _ in range(3)]
        await cluster.wait_for_runners(2, {2: 4})
        cluster.may_load.clear()
        await cluster.wait_for_runners(2, {2: 4, 3: 2})
        cluster.may_load.set()
        runners = await cluster.wait_for_runners(3, {3: 6})
        assert len({runner.worker for runner in runners}) == 3

        connections[0].close()
        del cluster.held[connections[0]]
        await cluster.wait_for_runners(2, {2: 4})

    asyncio.run(grow_and_shrink())


def test_demoted_worker_gives_up_its_range_and_no_copy_moves():
    async def demote_worker():
        cluster = Cluster(range_count=3)
        for _ in range(3):
            await cluster.add_worker()
        demoted = (await cluster.wait_for_runners(3, {3: 6}))[0].worker
        copies = {worker: set(worker.replica_ids) for worker in cluster.membership.workers}
        cluster.membership.demote_worker(demoted.address)
        async with asyncio.timeout(60):
            while demoted in [runner.worker for runner in await cluster.wait_for_runners(3, {3: 6})]:
                await asyncio.sleep(0.01)
        assert {worker: worker.replica_ids for worker in cluster.membership.workers} == copies

    asyncio.run(demote_worker())


@pytest.mark.parametrize("exclude_worker", [Membership.demote_worker, Membership.quarantine_worker])
def test_demoted_worker_does_not_run_while_its_standby_catches_up(exclude_worker):
    async def demote_worker():
        cluster, head = Cluster(range_count=2), ManifestRef(9, "later")
        for _ in range(2):
            await cluster.add_worker()
        await cluster.wait_for_runners(2, {2: 4})
        while not all(map(cluster.replicas.has_standby, range(2))):
            await asyncio.sleep(0.01)
        runners = await cluster.wait_for_runners(2, {2: 4})
        await asyncio.sleep(2.1)  # Standbys do not follow during a slow chain of versions.
        for runner in runners:
            runner.set_head(head)
        exclude_worker(cluster.membership, (demoted := runners[0].worker).address)
        while not (runners := cluster.replicas.find_runners(head)):
            await asyncio.sleep(0.01)
        assert demoted not in [runner.worker for runner in runners]

    asyncio.run(demote_worker())


def test_new_coordinator_runs_the_ranges_that_the_workers_hold():
    async def take_over():
        cluster = Cluster(range_count=8)
        cluster.may_load.clear()
        for index in range(2):
            abandoned = (ReplicaId(1, 5, index), False)
            await cluster.add_worker(
                [(ReplicaId(1, 2, index), True), (ReplicaId(1, 2, 1 - index), False), abandoned]
            )
        runners = await cluster.wait_for_runners(2, {2: 4})
        assert all(runner.replica_id in runner.worker.last_run_ids for runner in runners)

    asyncio.run(take_over())


def test_new_coordinator_loses_the_last_holder_of_the_old_ranges_during_a_resize():
    async def lose_worker():
        cluster = Cluster(range_count=2)
        cluster.may_load.clear()
        holder = await cluster.add_worker([(ReplicaId(1, 2, 0), True)])
        for _ in range(2):
            await cluster.add_worker()
        while cluster.membership.range_count != 3:
            assert cluster.replicas.find_runners(HEAD) is None
            await asyncio.sleep(0.01)
        holder.close()
        del cluster.held[holder]
        while cluster.membership.workers[0].is_connected:
            await asyncio.sleep(0.01)
        assert cluster.replicas.find_runners(HEAD) is None
        cluster.may_load.set()
        await cluster.wait_for_runners(2, {2: 4})

    asyncio.run(lose_worker())


def test_large_growth_loads_few_ranges_at_once_in_several_resizes():
    async def grow():
        cluster = Cluster(range_count=1, standby_count=0)
        await cluster.add_worker()
        await cluster.wait_for_runners(1, {1: 1})
        cluster.may_load.clear()
        for _ in range(15):
            await cluster.add_worker()
        await cluster.wait_for_runners(1, {1: 1, 4: 2})
        assert len(cluster.membership.replica_loads) == 2
        cluster.may_load.set()
        await cluster.wait_for_runners(16, {16: 16})
        assert not cluster.membership.replica_loads

    asyncio.run(grow())


def test_lost_range_loads_although_the_load_limit_is_reached():
    async def lose_range():
        cluster = Cluster(range_count=2, standby_count=0, shrink_delay=600)
        connections = [await cluster.add_worker() for _ in range(2)]
        [runner, _] = await cluster.wait_for_runners(2, {2: 2})
        cluster.membership.replica_loads |= {(runner.worker, ReplicaId(build, 2, 0)) for build in (2, 3)}
        connections[0].close()
        del cluster.held[connections[0]]
        await cluster.wait_for_runners(2, {2: 2})

    asyncio.run(lose_range())


def test_failing_loads_do_not_block_the_others():
    async def grow():
        cluster = Cluster(range_count=1, standby_count=0)
        await cluster.add_worker()
        await cluster.wait_for_runners(1, {1: 1})
        for is_disk_full in (True, True, False):
            await cluster.add_worker(is_disk_full=is_disk_full)
        await cluster.wait_for_runners(1, {1: 1, 4: 2})

    asyncio.run(grow())


def test_range_that_none_of_its_workers_can_load_moves_to_another():
    async def place_range():
        cluster = Cluster(range_count=1)
        for is_disk_full in (True, True, False):
            await cluster.add_worker(is_disk_full=is_disk_full)
        [runner] = await cluster.wait_for_runners(1, {1: 1})
        assert runner.worker is cluster.membership.workers[2]

    asyncio.run(place_range())


def test_worker_that_was_demoted_last_is_chosen_last():
    async def demote_both_workers():
        cluster = Cluster(range_count=2)
        for _ in range(2):
            await cluster.add_worker()
        await cluster.wait_for_runners(2, {2: 4})
        for worker in (workers := cluster.membership.workers):
            cluster.membership.demote_worker(worker.address)
        assert cluster.membership.get_placement(2) == [workers, workers]

    asyncio.run(demote_both_workers())


def test_standby_is_healthy_only_if_loaded_and_neither_demoted_nor_quarantined():
    async def add_standby():
        cluster = Cluster(range_count=1)
        await cluster.add_worker()
        [runner] = await cluster.wait_for_runners(1, {1: 1})
        cluster.replicas.needs_one_range = True
        cluster.membership.demote_worker(runner.worker.address)
        cluster.may_load.clear()
        await cluster.add_worker()
        assert await cluster.wait_for_runners(1, {1: 2}) == [runner]
        assert not cluster.replicas.has_healthy_standby(0)
        cluster.may_load.set()
        async with asyncio.timeout(60):
            while not cluster.replicas.has_healthy_standby(0):
                await asyncio.sleep(0.01)
        [standby] = cluster.replicas.find_runners(HEAD)
        assert standby is not runner
        standby.worker.quarantined_until = time.monotonic() - 0.001
        assert not cluster.replicas.has_healthy_standby(0)
        for exclude_worker in (Membership.quarantine_worker, Membership.demote_worker):
            exclude_worker(cluster.membership, standby.worker.address)
            assert not cluster.replicas.has_healthy_standby(0)
            cluster.membership.end_other_quarantines(runner.worker)

    asyncio.run(add_standby())


def test_worker_that_fails_again_in_its_quarantine_yields_to_a_demoted_standby():
    async def fail_steps():
        cluster, head = Cluster(range_count=1), ManifestRef(9, "later")
        cluster.replicas.needs_one_range = True
        await cluster.add_worker()
        [runner] = await cluster.wait_for_runners(1, {1: 1})
        cluster.may_load.clear()
        await cluster.add_worker()
        cluster.membership.demote_worker((standby := cluster.membership.workers[1]).address)
        runner.worker.quarantined_until = math.inf
        assert await cluster.wait_for_runners(1, {1: 2}) == [runner]
        runner.has_failed_step = True
        assert await cluster.wait_for_runners(1, {1: 2}) == [runner], "no other replica is loaded"
        cluster.may_load.set()
        while not cluster.replicas.has_standby(0):
            await asyncio.sleep(0.01)
        await asyncio.sleep(2.1)  # The standby is then too far behind to count as warm.
        runner.set_head(head)
        while not (runners := cluster.replicas.find_runners(head)):
            await asyncio.sleep(0.01)
        assert runners[0].worker is standby

    asyncio.run(fail_steps())


def test_stopping_worker_runs_its_range_until_another_has_loaded_it():
    async def stop_worker():
        cluster = Cluster(1, standby_count=0, shrink_delay=math.inf)
        stopping = await cluster.add_worker()
        await cluster.wait_for_runners(1, {1: 1})
        cluster.may_load.clear()
        successor = await cluster.add_worker()
        await stopping.request(NodeState(is_stopping=True), Done)
        await cluster.wait_for_runners(1, {1: 2})
        assert not stopping.closed.is_set()
        cluster.may_load.set()
        await cluster.wait_for_runners(1, {1: 1})
        cluster.membership.refresh()
        await asyncio.wait_for(stopping.closed.wait(), 60)
        assert cluster.held[successor]

    asyncio.run(stop_worker())
