import asyncio
import functools
import time
from types import SimpleNamespace

import pytest

from crossfeed.cluster.coordinator.nodes.membership import Membership
from crossfeed.cluster.coordinator.nodes.stragglers import StragglerDetector
from crossfeed.cluster.coordinator.nodes.worker_pool import Worker
from crossfeed.cluster.coordinator.steps.step_runner import SlowWorkerError, StoreWaitError, run_step
from crossfeed.cluster.runtime.node import ignore_message
from crossfeed.cluster.transport.connection import PeerUnreachableError
from crossfeed.cluster.transport.messages import (
    Attempt,
    GroupStepDone,
    NodeProbed,
    ProbeNode,
    QueryReplica,
    ReplicaActivity,
    ReplicaId,
    RunStep,
    StepDone,
)
from crossfeed.cluster.transport.network import Network
from crossfeed.config.pipeline import ClusterConfig
from crossfeed.engine.step import Step
from crossfeed.model.addresses import Address
from crossfeed.model.errors import TransientError
from crossfeed.storage.manifest import ManifestRef


async def run_on_workers(
    busy_times, store_wait_seconds=0.0, has_standby=lambda range_index: True, is_fallback=False, cpu_share=0.0
):
    """Run a step on workers that finish only after they have twice been asked for their `busy_times`."""
    queries = []

    async def handle_message(connection, message, payload):
        if isinstance(message, QueryReplica):
            queries.append(message)
            busy_seconds = busy_times[message.replica_id.range_index]
            return ReplicaActivity(busy_seconds, store_wait_seconds, cpu_share * busy_seconds)
        while len(queries) < 2 * len(busy_times):
            await asyncio.sleep(0.01)
        return StepDone((), message.replica_id.range_index)

    network = Network(ClusterConfig(), "pipeline")
    address = await network.listen(Address("127.0.0.1", 0), None, handle_message)
    workers, requests = [], []
    for index in range(len(busy_times)):
        workers.append(Worker(await network.connect(address, ignore_message), Address("worker", index)))
        replica_id, head = ReplicaId(1, len(busy_times), index), ManifestRef()
        requests.append(RunStep(replica_id, Attempt(1, 1), 0, head, head, {}, Step(1, False, True), []))
    stragglers = StragglerDetector(Membership(1, 1, 0.0))
    step = run_step(workers, requests, 0.05, has_standby, stragglers, fallback_workers=workers * is_fallback)
    return [done.next_row_id for done in await step]


def test_fallback_worker_has_a_longer_timeout(monkeypatch):
    assert asyncio.run(run_on_workers([0.1, 9.0], is_fallback=True)) == [0, 1]
    monkeypatch.setattr("crossfeed.cluster.coordinator.steps.step_runner._FALLBACK_TIMEOUT", 0.0)
    with pytest.raises(SlowWorkerError):
        asyncio.run(run_on_workers([0.1, 9.0], is_fallback=True))


@pytest.mark.parametrize("busy_times", [[0.1, 9.0, 0.2], [0.1, 9.0]])
def test_worker_that_is_much_slower_than_the_others_is_named(busy_times):
    with pytest.raises(SlowWorkerError, match="worker:1 has spent 9 s"):
        asyncio.run(run_on_workers(busy_times))


def test_worker_that_computes_for_much_longer_than_the_others_finishes_its_step():
    assert asyncio.run(run_on_workers([0.1, 60.0, 0.2], cpu_share=0.9)) == [0, 1, 2]


def test_step_that_progresses_stays_on_a_demoted_worker():
    async def handle_request(message, reply_type):
        if isinstance(message, QueryReplica):
            samples.append(seconds := time.monotonic() - started_at)
            return ReplicaActivity(seconds, cpu_seconds=0.6 * seconds)
        while len(samples) < 3:
            await asyncio.sleep(0.01)
        return StepDone((), 1)

    worker, head = Worker(SimpleNamespace(request=handle_request), Address("worker", 0)), ManifestRef()
    request = RunStep(ReplicaId(1, 1, 0), Attempt(1, 1), 0, head, head, {}, Step(1, False, True), [])
    membership, samples, started_at = Membership(1, 1, 0.0), [], time.monotonic()
    membership.demote_worker(worker.address)
    step = run_step([worker], [request], 600, lambda _: True, StragglerDetector(membership))
    assert asyncio.run(step) == [StepDone((), 1)]


def test_only_the_standby_of_the_slow_range_matters():
    with pytest.raises(SlowWorkerError):
        asyncio.run(run_on_workers([0.1, 9.0], has_standby=lambda range_index: range_index == 1))
    assert asyncio.run(run_on_workers([0.1, 9.0], has_standby=lambda range_index: range_index == 0)) == [0, 1]


def test_worker_that_waits_for_the_object_store_is_no_straggler():
    with pytest.raises(StoreWaitError, match="worker:1 has waited 8 s for the object store"):
        asyncio.run(run_on_workers([0.1, 9.0], store_wait_seconds=8.0))


@pytest.mark.parametrize("busy_times", [[8.0, 9.0, 3.0], [9.0]])
def test_step_that_is_slow_on_every_worker_completes(busy_times):
    assert asyncio.run(run_on_workers(busy_times)) == list(range(len(busy_times)))


@pytest.mark.parametrize(("may_forward", "expected_message_count"), [(True, 10), (False, 100)])
def test_forwarded_step_takes_one_message_per_group(may_forward, expected_message_count):
    messages, head = [], ManifestRef()

    async def handle_request(message, reply_type):
        messages.append(message)
        if isinstance(message, RunStep):
            return StepDone((), message.replica_id.range_index)
        return GroupStepDone([StepDone((), address.port) for address, _ in message.requests])

    workers = [Worker(SimpleNamespace(request=handle_request), Address("worker", i)) for i in range(100)]
    requests = [
        RunStep(ReplicaId(1, 100, index), Attempt(1, 1), 0, head, head, {}, Step(1, False, True), [])
        for index in range(100)
    ]
    stragglers = StragglerDetector(Membership(1, 1, 0.0))
    results = asyncio.run(run_step(workers, requests, 600, lambda _: True, stragglers, may_forward))
    assert [result.next_row_id for result in results] == list(range(100))
    assert len(messages) == expected_message_count


@pytest.mark.parametrize(("is_demoted", "is_fallback"), [(False, False), (True, False), (True, True)])
def test_demoted_worker_cannot_have_its_peer_quarantined(is_demoted, is_fallback):
    """Unless the retry would run on it again."""

    async def report_peer(message, reply_type):
        raise PeerUnreachableError("the connection was lost", Address("worker", 1))

    worker, head = Worker(SimpleNamespace(request=report_peer), Address("worker", 0)), ManifestRef()
    request = RunStep(ReplicaId(1, 1, 0), Attempt(1, 1), 0, head, head, {}, Step(1, False, True), [])
    membership = Membership(1, 1, 0.0)
    if is_demoted:
        membership.demote_worker(worker.address)
    arguments = [worker], [request], 600, lambda _: True, StragglerDetector(membership)
    with pytest.raises(TransientError) as raised:
        asyncio.run(run_step(*arguments, fallback_workers=[worker] * is_fallback))
    assert isinstance(raised.value, PeerUnreachableError) == (is_fallback or not is_demoted)


@pytest.mark.parametrize(
    ("delays", "is_demoted"),
    [([1.0, 0.5], True), ([0.2, 0.1], False), ([1.0, 1.0], False), ([0.1, 1.0], False)],
)
def test_slow_worker_is_demoted_before_its_report_can_quarantine_a_peer(delays, is_demoted):
    membership, head, probed_indexes = Membership(1, 1, 0.0), ManifestRef(), []

    async def handle_request(index, message, reply_type):
        if not isinstance(message, ProbeNode):
            raise PeerUnreachableError("the connection was lost", Address("worker", 1))
        probed_indexes.append(index)
        return NodeProbed(delays[index])

    for index in range(2):
        connection = SimpleNamespace(request=functools.partial(handle_request, index), closed=asyncio.Event())
        membership.workers.append(Worker(connection, Address("worker", index)))
    request = RunStep(ReplicaId(1, 1, 0), Attempt(1, 1), 0, head, head, {}, Step(1, False, True), [])
    arguments = membership.workers[:1], [request], 600, lambda _: True, StragglerDetector(membership)

    async def run_steps():
        return await asyncio.gather(*(run_step(*arguments) for _ in range(3)), return_exceptions=True)

    assert set(map(type, asyncio.run(run_steps()))) == {
        TransientError if is_demoted else PeerUnreachableError
    }
    assert list(map(membership.is_demoted, membership.workers)) == [is_demoted, False]
    assert sorted(probed_indexes) == [0, 1], "the reports of all views share one probe"


def test_step_leaves_a_fallback_worker_once_a_healthy_standby_has_caught_up():
    answers = [False, False, True]

    async def wait_forever(message, reply_type):
        await asyncio.Event().wait()

    worker, head = Worker(SimpleNamespace(request=wait_forever), Address("worker", 0)), ManifestRef()
    request = RunStep(ReplicaId(1, 1, 0), Attempt(1, 1), 0, head, head, {}, Step(1, False, True), [])
    membership = Membership(1, 1, 0.0)
    membership.demote_worker(worker.address)
    arguments = [worker], [request], 600, lambda _: True, StragglerDetector(membership)
    step = run_step(*arguments, fallback_workers=[worker], has_healthy_standby=lambda _: answers.pop(0))
    with pytest.raises(TransientError, match="worker:0 is slow"):
        asyncio.run(asyncio.wait_for(step, 60))
    assert not answers
