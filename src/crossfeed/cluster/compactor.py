"""The compactor role: merges layers and copies mirrors on request, away from the workers' cores."""

import asyncio

from crossfeed.cluster.runtime.node import CoordinatorLink, Node
from crossfeed.cluster.stored_rows.mirrors import copy_mirror
from crossfeed.cluster.transport.connection import Connection
from crossfeed.cluster.transport.messages import (
    CompactorHello,
    CopyMirror,
    LayersMerged,
    MergeLayers,
    Message,
    MirrorCopied,
)
from crossfeed.columnar.allocators import start_releasing_free_memory
from crossfeed.engine.warmup import compile_kernels
from crossfeed.model.spans import record_span
from crossfeed.storage.compaction import merge_layers


async def run_compactor(node: Node) -> None:
    async def handle_message(connection: Connection, message: Message, payload: bytes) -> Message:
        if isinstance(message, CopyMirror):
            return MirrorCopied(await asyncio.to_thread(copy_mirror, node.storage.objects, message))
        assert isinstance(message, MergeLayers)
        arguments = (node.storage.objects, message.layers, message.partitions, message.name_prefix)
        with record_span("merge layers"):
            return LayersMerged(await asyncio.to_thread(merge_layers, *arguments))

    compile_kernels()
    start_releasing_free_memory()
    await CoordinatorLink(node, handle_message, CompactorHello).run()
