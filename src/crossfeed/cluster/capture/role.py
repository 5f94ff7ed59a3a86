"""The capture process of one source shard. It waits as a standby until it holds the shard's lease."""

import asyncio
import logging
import threading
import time

from crossfeed.cluster.capture.active_capture import HANDOVER_TIMEOUT, ActiveCapture, get_url, has_shard
from crossfeed.cluster.capture.coordinator_client import CoordinatorClient
from crossfeed.cluster.capture.counters import CaptureTotals
from crossfeed.cluster.capture.heads import HeadService
from crossfeed.cluster.capture.lookups import LookupService
from crossfeed.cluster.capture.url_files import UrlFiles
from crossfeed.cluster.configuration.reload import ConfigWatcher
from crossfeed.cluster.runtime.health import measure_source_delay
from crossfeed.cluster.runtime.lease import HANDOVER_DELAY, Lease, get_capture_lease_key
from crossfeed.cluster.runtime.node import Node
from crossfeed.cluster.transport.connection import Connection
from crossfeed.cluster.transport.messages import Message, ReadHead
from crossfeed.columnar.allocators import start_releasing_free_memory
from crossfeed.config.pipeline import Config
from crossfeed.model.errors import (
    ConfigError,
    FencedError,
    TransientError,
)
from crossfeed.sources.rate_limit import use_capture_budget
from crossfeed.sources.registry import create_source
from crossfeed.storage.pipeline_guard import PipelineGuard
from crossfeed.storage.records import ShardId

_logger = logging.getLogger(__name__)


def prepare_capture(config: Config, shard_id: ShardId) -> None:
    """Import and compile the connector, which would delay a start or takeover. Call before `run_capture`."""
    if not has_shard(config, shard_id):
        choices = [
            f"--source {name} --shard 0..{len(item.urls) - 1}" for name, item in config.sources.items()
        ]
        raise ConfigError(
            f"the configuration has no shard {shard_id.shard} of source {shard_id.source!r}",
            f"Use one of: {'; '.join(choices)}.",
        )
    start_releasing_free_memory()
    source = create_source(*shard_id, config.sources[shard_id.source], pipeline_id="")
    threading.Thread(target=source.compile_kernels, daemon=True).start()


async def run_capture(node: Node, watcher: ConfigWatcher, shard_id: ShardId) -> None:
    loop = asyncio.get_running_loop()
    totals = CaptureTotals()
    lookups, heads = LookupService(totals.meter), HeadService()

    earlier_configs = [node.config]  # The last with each of the shard's URLs, oldest first.

    def remember_config(config: Config) -> None:
        nonlocal earlier_configs
        if has_shard(config, shard_id):
            url = get_url(config, shard_id)
            earlier_configs = [*(item for item in earlier_configs if get_url(item, shard_id) != url), config]
            source = create_source(*shard_id, config.sources[shard_id.source], node.storage.pipeline_id)
            UrlFiles(config.local_directory, node.storage.pipeline_id, shard_id).write_configured_url(source)

    watcher.handle_change = remember_config
    remember_config(watcher.config)

    async def handle_message(connection: Connection, message: Message, payload: bytes) -> Message | None:
        if isinstance(message, ReadHead):
            return await heads.read_head()
        return await lookups.handle_message(connection, message, payload)

    coordinator = CoordinatorClient(node, shard_id, handle_message)
    link = coordinator.link

    async def hand_over_if_partitioned(lease: Lease) -> None:
        # If the standby is partitioned from the coordinator too, each captures for this long in turn.
        await asyncio.sleep(HANDOVER_TIMEOUT)
        while not (node.config.metadata and link.is_partitioned):
            await asyncio.sleep(0.5)
        _logger.warning("handing over, because this process cannot reach the coordinator")
        lease.abandon()

    def measure_delay() -> float:
        """A slow route to the source delays capture as a slow host does."""
        config = watcher.config if has_shard(watcher.config, shard_id) else node.config
        source = create_source(*shard_id, config.sources[shard_id.source], node.storage.pipeline_id)
        return max(measure_source_delay(source), node.measure_delay())

    def capture_while_elected() -> None:
        while True:
            losses = asyncio.run_coroutine_threadsafe(coordinator.wait_for_losses(), loop)
            lease = Lease(
                node.storage.metadata,
                get_capture_lease_key(shard_id),
                time_scale=node.config.polling_scale,
                store=node.storage.objects,
                measure_delay=measure_delay,
                has_exited=coordinator.is_holder_lost,
                check_pipeline=PipelineGuard(node.storage).check_pipeline,
                relay_renewal=coordinator.renew_lease if node.config.polling_scale > 1 else None,
            )
            losses.cancel()
            heartbeats = asyncio.run_coroutine_threadsafe(coordinator.send_heartbeats(), loop)
            handover = asyncio.run_coroutine_threadsafe(hand_over_if_partitioned(lease), loop)
            try:
                with use_capture_budget(node.storage.pipeline_id, *shard_id):
                    return ActiveCapture(
                        node, watcher, shard_id, lease, coordinator, totals, lookups, heads, earlier_configs
                    ).run()
            except (FencedError, TransientError) as error:
                _logger.warning("waiting as a standby: %s", error)
            finally:
                coordinator.forget_reports()
                heartbeats.cancel()
                handover.cancel()
                lease.abandon()
            time.sleep(HANDOVER_DELAY)

    tasks = map(
        asyncio.ensure_future,
        (link.run(), link.synchronize_clock(), asyncio.to_thread(capture_while_elected)),
    )
    finished, _ = await asyncio.wait(list(tasks), return_when=asyncio.FIRST_COMPLETED)
    finished.pop().result()
