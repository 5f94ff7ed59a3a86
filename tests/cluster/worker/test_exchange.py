import asyncio

import pytest

from crossfeed.cluster.transport.connection import PeerUnreachableError
from crossfeed.cluster.transport.messages import Attempt, ReplicaId, RunStep
from crossfeed.cluster.transport.network import Network
from crossfeed.cluster.worker.exchange import Exchange, StepPeers
from crossfeed.config.pipeline import ClusterConfig
from crossfeed.engine.distribution.routing import Hop, Round
from crossfeed.engine.step import Step
from crossfeed.model.addresses import Address
from crossfeed.storage.manifest import ManifestRef


@pytest.mark.parametrize("sender_count", [1, 2], ids=["after the last round", "during a round"])
def test_sender_fails_if_its_message_may_be_lost(sender_count):
    async def close_connection(connection, message, payload):
        connection.close()

    async def run_step():
        network, peers, head = Network(ClusterConfig(), "pipeline"), StepPeers(), ManifestRef()
        exchange = Exchange(network)
        exchange.own_address = Address("127.0.0.1", 0)
        addresses = {
            0: exchange.own_address,
            1: await network.listen(exchange.own_address, None, close_connection),
        }
        request = RunStep(
            ReplicaId(1, 2, 0), Attempt(1, 1), 0, head, head, addresses, Step(1, False, True), []
        )
        await exchange.run_round(request, Round([], [Hop([0, 1], [0, 1], sender_count)]), peers)
        await exchange.confirm_delivery(peers)

    with pytest.raises(PeerUnreachableError):
        asyncio.run(run_step())
