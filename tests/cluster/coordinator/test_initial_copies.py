"""The copying of a mirror, with real connections to compactors."""

import asyncio
from contextlib import suppress

from crossfeed.cluster.coordinator.builds.initial_copies import _copy_ranges
from crossfeed.cluster.coordinator.nodes.membership import Membership
from crossfeed.cluster.runtime.node import ignore_message
from crossfeed.cluster.transport.messages import CopyMirror, MirrorCopied
from crossfeed.cluster.transport.network import Network
from crossfeed.config.pipeline import ClusterConfig
from crossfeed.model.addresses import Address
from crossfeed.model.errors import TransientError
from crossfeed.model.partitions import ALL_PARTITIONS
from tests.planner.catalog import plan_sql


def test_compactor_that_has_failed_is_left_out_of_the_next_attempt():
    table = plan_sql("SELECT order_id FROM erp.orders").mirrors[0].table
    request = CopyMirror(table, [], None, [], ALL_PARTITIONS, "seed")

    async def copy_range(connection, message, payload):
        return MirrorCopied(1)

    async def fail_copy(connection, message, payload):
        raise TransientError("this compactor cannot reach the bucket")

    async def copy_twice():
        membership, network = Membership(4, 0, 0), Network(ClusterConfig(), "pipeline")
        for handler in (fail_copy, copy_range):
            address = await network.listen(Address("127.0.0.1", 0), None, handler)
            membership.compactors.append(await network.connect(address, ignore_message))
        with suppress(TransientError):
            await _copy_ranges(request, membership)
        return await _copy_ranges(request, membership)

    assert asyncio.run(copy_twice()) == (1, 1, 1, 1)
