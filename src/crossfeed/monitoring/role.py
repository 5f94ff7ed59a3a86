"""The coordinator process together with its monitoring."""

import asyncio

from crossfeed.cluster.configuration.reload import ConfigWatcher
from crossfeed.cluster.coordinator.role import run_coordinator
from crossfeed.cluster.runtime.node import Node
from crossfeed.monitoring.monitor import Monitor, find_recent_page_url
from crossfeed.monitoring.server import bind_server
from crossfeed.storage.object_store import ObjectStore

_STORE_PROBE_INTERVAL = 2.0


async def run_monitored_coordinator(node: Node, watcher: ConfigWatcher, range_count: int) -> None:
    monitor = Monitor(lambda: watcher.config, node.storage)
    previous_url = await asyncio.to_thread(find_recent_page_url, node.storage.metadata)
    page_url = bind_server(node.config.monitoring, previous_url).start_serving(monitor)
    await asyncio.gather(
        run_coordinator(node, watcher, range_count, monitor.attach_coordinator),
        monitor.run(page_url),
        _probe_object_store(node.storage.objects),
    )


async def _probe_object_store(store: ObjectStore) -> None:
    """Only coordinators do this, because a probe that fails can be followed by a large write."""
    while True:
        store.unblock_endpoints()
        await asyncio.sleep(_STORE_PROBE_INTERVAL)
