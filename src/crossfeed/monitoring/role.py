"""The coordinator process together with its monitoring."""

import asyncio

from crossfeed.cluster.coordinator.role import run_coordinator
from crossfeed.cluster.node import Node
from crossfeed.cluster.reload import ConfigWatcher
from crossfeed.monitoring.monitor import Monitor
from crossfeed.monitoring.server import bind_server


async def run_monitored_coordinator(node: Node, watcher: ConfigWatcher, range_count: int) -> None:
    monitor = Monitor(lambda: watcher.config, node.storage)
    page_url = bind_server(node.config.monitoring).start_serving(monitor)
    await asyncio.gather(
        run_coordinator(node, watcher, range_count, monitor.attach_coordinator), monitor.run(page_url)
    )
