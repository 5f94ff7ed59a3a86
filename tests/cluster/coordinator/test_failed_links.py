"""Which of two workers leaves the steps when the connection between them fails."""

import asyncio
from types import SimpleNamespace

import pytest

from crossfeed.cluster.coordinator.nodes.membership import Membership
from crossfeed.cluster.coordinator.nodes.stragglers import StragglerDetector
from crossfeed.cluster.coordinator.nodes.worker_pool import Worker
from crossfeed.cluster.coordinator.steps.step_runner import run_step
from crossfeed.cluster.transport.connection import PeerUnreachableError
from crossfeed.cluster.transport.messages import Attempt, NodeProbed, ProbeNode, ReplicaId, RunStep
from crossfeed.engine.step import Step
from crossfeed.model.addresses import Address
from crossfeed.storage.manifest import ManifestRef


@pytest.mark.parametrize(
    ("reports", "disconnected_indexes", "expected_indexes"),
    [
        pytest.param([(0, 1)], [], [1], id="one link"),
        pytest.param([(0, 1), (0, 2)], [], [0], id="partitioned worker reports first"),
        pytest.param([(0, 1), (2, 0), (0, 2)], [], [0], id="partitioned worker is reported later"),
        pytest.param([(0, 1), (0, 2), (1, 2), (1, 3)], [], [0, 1, 2], id="two do not release each other"),
        pytest.param([(0, 1), (0, 2)], [1], [1, 2], id="killed peer does not count"),
    ],
)
def test_worker_with_the_most_failed_links_is_quarantined(reports, disconnected_indexes, expected_indexes):
    async def handle_request(message, reply_type):
        if isinstance(message, ProbeNode):
            return NodeProbed(0.0)
        raise PeerUnreachableError("the connection was lost", message.peers[0])

    membership, head = Membership(1, 1, 0.0), ManifestRef()
    workers, stragglers = membership.workers, StragglerDetector(membership)
    for index in range(4):
        connection = SimpleNamespace(request=handle_request, closed=asyncio.Event())
        workers.append(Worker(connection, Address("worker", index)))
    for reporter_index, peer_index in reports:
        peers = {0: workers[peer_index].address}
        request = RunStep(ReplicaId(1, 1, 0), Attempt(1, 1), 0, head, head, peers, Step(1, False, True), [])
        with pytest.raises(PeerUnreachableError) as raised:
            asyncio.run(run_step([workers[reporter_index]], [request], 600, lambda _: True, stragglers))
        membership.quarantine_worker(raised.value.address)
        if peer_index in disconnected_indexes:
            workers[peer_index].connection.closed.set()
    assert [index for index, worker in enumerate(workers) if worker.is_quarantined] == expected_indexes
