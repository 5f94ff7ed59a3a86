"""The compactor role: merges layers on request, away from the workers' cores."""

import asyncio

from crossfeed.cluster.connection import Connection
from crossfeed.cluster.messages import CompactorHello, LayersMerged, MergeLayers, Message
from crossfeed.cluster.node import CoordinatorLink, Node
from crossfeed.storage.compaction import merge_layers


async def run_compactor(node: Node) -> None:
    async def handle_message(connection: Connection, message: Message, payload: bytes) -> LayersMerged:
        assert isinstance(message, MergeLayers)
        arguments = (
            node.storage.objects,
            message.layers,
            message.partitions,
            message.name_prefix,
            message.has_older_layers,
        )
        return LayersMerged(await asyncio.to_thread(merge_layers, *arguments))

    await CoordinatorLink(node, handle_message, CompactorHello).run()
