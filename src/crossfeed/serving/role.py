"""The writer process of a gateway or of a query node."""

import asyncio
import itertools
import sys
import time
from collections.abc import Awaitable, Callable, Collection, Coroutine
from contextlib import suppress
from dataclasses import dataclass, field
from functools import partial
from typing import Any

from msgspec.structs import replace

from crossfeed.cluster.configuration.reload import ConfigWatcher
from crossfeed.cluster.runtime.node import CoordinatorLink, Node, retry_transient_errors
from crossfeed.cluster.transport.connection import Connection
from crossfeed.cluster.transport.messages import (
    GatewayReport,
    GroupReport,
    HeadRead,
    Message,
    ReadHead,
    ViewReport,
)
from crossfeed.cluster.transport.network import Network, describe_bind_error
from crossfeed.columnar.allocators import start_releasing_free_memory
from crossfeed.model.errors import ConfigError, TransientError
from crossfeed.serving.administration.egress import read_egress
from crossfeed.serving.definitions.service import DefinitionService
from crossfeed.serving.node_state import NodeField
from crossfeed.serving.processes import messages
from crossfeed.serving.processes.client_router import ClientRouter
from crossfeed.serving.processes.fork_server import ForkServer
from crossfeed.serving.processes.memory_control import MemoryControl
from crossfeed.serving.processes.messages import ReaderSettings, Root
from crossfeed.serving.processes.pool import ReaderPool, ReaderProcess
from crossfeed.serving.processes.query_node import QueryNode
from crossfeed.serving.sharding.client import QueryNodeClient
from crossfeed.serving.sharding.served_views import ServedViews
from crossfeed.serving.store.build_reports import build_served_report
from crossfeed.serving.store.checkpoints import remove_other_directories
from crossfeed.serving.store.follower import Follower
from crossfeed.serving.store.instance import choose_process_count, get_row_bytes, read_memory_limit
from crossfeed.serving.store.version_bounds import UpperBoundWriter
from crossfeed.serving.store.view_state import SnapshotConfirmation, SnapshotScope
from crossfeed.serving.store.view_store import ViewStore
from crossfeed.serving.subscriptions.history import SubscriptionHistory
from crossfeed.serving.warmup import compile_store_kernels
from crossfeed.serving.wire.connections import (
    accept_clients,
    bind_listeners,
    check_listen_address,
    is_loopback_host,
)
from crossfeed.storage.definition_records import REQUEST_FENCE_KEY
from crossfeed.storage.file_lock import acquire_file_lock
from crossfeed.storage.pipeline_guard import PipelineGuard
from crossfeed.storage.records import read_view_snapshot
from crossfeed.storage.serving_records import QueryNodeEntry

_PIN_CHECK_INTERVAL = 1.0
_REQUEST_POLL_INTERVAL = 1.0
_STATUS_REPORT_INTERVAL = 0.25
_CLOCK_UPDATE_INTERVAL = 0.05
_SWITCH_INTERVAL = 0.0005


@dataclass(frozen=True)
class _ViewSource:
    """What keeps a gateway's views current. Clients are refused until `wait_until_loaded` has returned."""

    receive_report: Callable[[ViewReport], None]
    confirm_version: Callable[[SnapshotScope], Coroutine[None, None, SnapshotConfirmation | None]]
    get_metadata_error: Callable[[], TransientError | None]
    build_report: Callable[[], GatewayReport] = lambda: GatewayReport({})
    wait_until_loaded: Callable[[], Awaitable[None]] = field(default=partial(asyncio.sleep, 0))


class _SharedQueryNodeClient(QueryNodeClient):
    """Leases the served versions. Each reader has a client of its own, for its queries."""

    def __init__(self, network: Network, pool: ReaderPool) -> None:
        super().__init__(network)
        self._pool = pool

    def set_nodes(self, entries: Collection[QueryNodeEntry]) -> None:
        if entries != self._entries:
            self._pool.publisher.set_roots({Root.QUERY_NODES: entries})
        super().set_nodes(entries)


async def run_gateway(node: Node, fork_server: ForkServer, watcher: ConfigWatcher, is_sharded: bool) -> None:
    """Serve SQL clients, from the query nodes if `is_sharded`, and otherwise from a copy of all rows."""
    config, address, metadata = node.config, node.listen_address, node.storage.metadata
    check_listen_address(config.gateway, address.host)
    # With a metadata file there is one gateway, so it needs no confirmation that it is not behind another.
    is_exclusive = config.metadata is None and not is_sharded
    name = "gateway" if is_exclusive else f"gateway-{address.port}"
    acquire_file_lock(config.local_directory / f"{name}.lock", "another gateway")
    if config.metadata is None and is_sharded:
        acquire_file_lock(config.local_directory / "gateway.lock", "a gateway without shards", is_shared=True)
    pool, store = _open_store(
        node,
        fork_server,
        name,
        serves_clients=True,
        allows_anonymous=is_loopback_host(address.host),
        is_sharded=is_sharded,
        needs_confirmation=not is_exclusive,
    )
    guard = PipelineGuard(node.storage)

    if is_sharded:
        committed = await retry_transient_errors(lambda: asyncio.to_thread(read_view_snapshot, metadata))
        client = _SharedQueryNodeClient(node.network, pool)
        views = ServedViews(store, metadata, client, committed, guard)
        await retry_transient_errors(views.refresh_views)
        source = _ViewSource(views.receive_report, views.confirm_version, lambda: views.refresh_error)
        await asyncio.gather(views.run(), client.run(), _serve_views(node, watcher, pool, store, source))
        return

    async def follow_views() -> None:
        await asyncio.to_thread(compile_store_kernels, store.buffer_pool)
        await follower.run()

    def build_report() -> GatewayReport:
        return GatewayReport(
            follower.get_pins(),
            checkpoint_pins=follower.get_checkpoint_pins(),
            unreadable_object_names=follower.list_unreadable_objects(),
        )

    async def wait_until_loaded() -> None:
        """Meanwhile, clients choose another gateway. The only one accepts them, and fails their queries."""
        if not is_exclusive:
            await asyncio.gather(follower.wait_until_loaded(), pool.wait_until_ready())

    follower = Follower(store, node.storage.objects, is_exclusive, guard=guard)
    await retry_transient_errors(lambda: follower.read_committed_records(metadata))
    source = _ViewSource(
        follower.receive_report,
        partial(follower.wait_for_committed_versions, metadata),
        lambda: None if is_exclusive else follower.metadata_error,
        build_report,
        wait_until_loaded,
    )
    await asyncio.gather(
        follow_views(),
        follower.poll_committed_records(metadata),
        _serve_views(node, watcher, pool, store, source),
    )


async def run_query_node(node: Node, fork_server: ForkServer, shard_count: int) -> None:
    if not shard_count:
        raise ConfigError(
            "a query node needs gateway.shard_count",
            "Set it to half the number of query nodes, for two replicas.",
        )
    for name in (f"query-{index}" for index in itertools.count()):
        with suppress(ConfigError):
            acquire_file_lock(node.config.local_directory / f"{name}.lock", "another query node", timeout=0)
            break
    await QueryNode(node, *_open_store(node, fork_server, name), shard_count).run()


def _open_store(
    node: Node, fork_server: ForkServer, locked_name: str, **reader_options: bool
) -> tuple[ReaderPool, ViewStore]:
    # Applying a version gives up the GIL thousands of times, and a busy thread then keeps it this long.
    sys.setswitchinterval(_SWITCH_INTERVAL)
    start_releasing_free_memory()  # A load would leave gigabytes in the allocators.
    config, pipeline_id = node.config.gateway, node.storage.pipeline_id
    cache_directory = node.config.local_directory / "cache" / locked_name
    remove_other_directories(cache_directory, [checkpoint_name := f"checkpoints-{pipeline_id}"])
    settings = ReaderSettings(
        config.model_copy(update={"users": {}}),  # They are a root, since they can change.
        node.config.cluster,
        pipeline_id,
        cache_directory,
        choose_process_count(config),
        **reader_options,
    )
    pool, row_bytes = ReaderPool(fork_server, settings), get_row_bytes(config, read_memory_limit(config))
    has_copies = config.save_to_bucket and node.config.metadata is not None
    store = ViewStore(cache_directory, row_bytes, pool.publisher.set_roots, checkpoint_name, has_copies)
    pool.count_row_bytes = store.buffer_pool.count_resident_bytes
    MemoryControl(pool.state, read_memory_limit(config), store.buffer_pool).start_threads()
    return pool, store


def _serve_views(
    node: Node, watcher: ConfigWatcher, pool: ReaderPool, store: ViewStore, source: _ViewSource
) -> Awaitable[object]:
    async def handle_message(connection: Connection, message: Message, payload: bytes) -> None:
        assert isinstance(message, ViewReport | GroupReport)
        for report in message.unpack() if isinstance(message, GroupReport) else [message]:
            source.receive_report(report)

    def handle_reader_message(reader: ReaderProcess, message: Any) -> Awaitable[Any] | None:
        match message:
            case SnapshotScope():
                return source.confirm_version(message)
            case messages.RaiseUpperBounds(ranks):
                return asyncio.to_thread(upper_bounds.cover_ranks, ranks)
            case ReadHead():
                return link.request(message, HeadRead)
            case messages.ReadEgress():
                return asyncio.to_thread(read_egress, node.storage.metadata)
        return definitions.handle_message(message) or router.handle_message(message)

    async def report_pins() -> None:
        last_report = None
        while True:
            await asyncio.sleep(_PIN_CHECK_INTERVAL)
            if (report := source.build_report()) != last_report:
                link.notify(last_report := report)

    async def report_served_views() -> None:
        while True:
            error = (
                TransientError(problem) if (problem := pool.find_problem()) else source.get_metadata_error()
            )
            report = build_served_report(node.listen_address, store.get_latest_views(), error)
            link.notify(replace(report, queries=router.collector.report))
            await asyncio.sleep(_STATUS_REPORT_INTERVAL * node.config.polling_scale)

    async def share_clock() -> None:
        while True:
            pool.state.values[NodeField.CLOCK_OFFSET] = node.clock.get_time() - time.monotonic()
            # With a metadata file, the coordinator is on this machine.
            pool.state.values[NodeField.IS_TIME_KNOWN] = node.clock.has_sample or node.config.metadata is None
            await asyncio.sleep(_CLOCK_UPDATE_INTERVAL)

    async def follow_requests() -> None:
        """Read the users again after each apply, also without a connection to a coordinator."""
        last_entry = None
        while True:
            with suppress(TransientError):
                entry = await asyncio.to_thread(node.storage.metadata.get, REQUEST_FENCE_KEY)
                if entry != last_entry:
                    last_entry = entry
                    await asyncio.to_thread(watcher.reload_secrets)
            await asyncio.sleep(_REQUEST_POLL_INTERVAL)

    async def serve_clients() -> None:
        try:
            listeners = bind_listeners(*node.listen_address)
            await source.wait_until_loaded()
            accepting.extend(
                asyncio.create_task(accept_clients(item, router.add_client)) for item in listeners
            )
            finished, _ = await asyncio.wait(accepting, return_when=asyncio.FIRST_COMPLETED)
            if not (task := finished.pop()).cancelled():
                task.result()
        except OSError as error:
            raise describe_bind_error(node.listen_address, error) from None

    async def drain_clients() -> None:
        for task in accepting:
            task.cancel()
        await router.drain_sessions()

    accepting: list[asyncio.Task[None]] = []
    node.shutdown.add_handover(drain_clients)
    link = CoordinatorLink(node, handle_message, source.build_report)
    upper_bounds = UpperBoundWriter(node.storage.metadata)
    router = ClientRouter(pool, node.config.gateway.max_connections)
    definitions = DefinitionService(
        node.storage.metadata,
        link,
        lambda value: pool.publisher.set_roots({Root.DEFINITIONS: value}),
        lambda: watcher.file_config,
    )
    history = SubscriptionHistory(node.storage, store.buffer_pool, node.config.gateway.history_seconds)
    pool.publisher.set_roots({Root.SUBSCRIPTION_HISTORY: history})
    pool.handle_message, pool.handle_exit = handle_reader_message, router.remove_reader
    watcher.subscribe(lambda config: pool.publisher.set_roots({Root.USERS: config.gateway.users}))
    return asyncio.gather(
        pool.run(),
        router.collector.run(),
        definitions.run(),
        link.run(),
        link.synchronize_clock(),
        share_clock(),
        report_pins(),
        report_served_views(),
        follow_requests(),
        serve_clients(),
    )
