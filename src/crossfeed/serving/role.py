"""The gateway and query node processes."""

import asyncio
import itertools
from collections.abc import Awaitable, Callable
from contextlib import suppress
from functools import partial

from crossfeed.cluster.configuration.reload import ConfigWatcher
from crossfeed.cluster.runtime.node import CoordinatorLink, Node, retry_transient_errors
from crossfeed.cluster.transport.connection import Connection
from crossfeed.cluster.transport.messages import GatewayReport, HeadRead, Message, ReadHead, ViewReport
from crossfeed.cluster.transport.network import describe_bind_error
from crossfeed.model.errors import ConfigError, TransientError
from crossfeed.serving.context import ReaderContext, SnapshotConfirmation
from crossfeed.serving.sharding.client import QueryNodeClient
from crossfeed.serving.sharding.query_node import QueryNode
from crossfeed.serving.sharding.served_views import ServedViews
from crossfeed.serving.sql.egress import read_egress
from crossfeed.serving.store.build_reports import build_served_report
from crossfeed.serving.store.checkpoints import remove_other_directories
from crossfeed.serving.store.database import QueryDatabase
from crossfeed.serving.store.follower import Follower
from crossfeed.serving.store.version_bounds import UpperBoundWriter
from crossfeed.serving.store.view_state import SnapshotScope
from crossfeed.serving.warmup import compile_serving_kernels
from crossfeed.serving.wire.server import check_listen_address, serve_clients
from crossfeed.storage.definition_records import REQUEST_FENCE_KEY
from crossfeed.storage.file_lock import acquire_file_lock
from crossfeed.storage.pipeline_guard import PipelineGuard
from crossfeed.storage.records import read_view_snapshot

_PIN_CHECK_INTERVAL = 1.0
_REQUEST_POLL_INTERVAL = 1.0
_RESTART_CHECK_INTERVAL = 5.0
_STATUS_REPORT_INTERVAL = 0.25


async def run_gateway(node: Node, watcher: ConfigWatcher, is_sharded: bool) -> None:
    """Serve SQL clients, from the query nodes if `is_sharded`, and otherwise from a copy of all rows."""
    config, address, metadata = node.config, node.listen_address, node.storage.metadata
    check_listen_address(config.gateway, address.host)
    # With a metadata file there is one gateway, so it needs no confirmation that it is not behind another.
    is_exclusive = config.metadata is None and not is_sharded
    name = "gateway" if is_exclusive else f"gateway-{address.port}"
    acquire_file_lock(config.local_directory / f"{name}.lock", "another gateway")
    if config.metadata is None and is_sharded:
        acquire_file_lock(config.local_directory / "gateway.lock", "a gateway without shards", is_shared=True)
    database = _open_database(node, name)
    create_context = partial(ReaderContext, config.gateway, database, partial(read_egress, metadata))
    guard = PipelineGuard(node.storage)

    if is_sharded:
        committed = await retry_transient_errors(lambda: asyncio.to_thread(read_view_snapshot, metadata))
        client = QueryNodeClient(node.network)
        views = ServedViews(database, metadata, client, committed, guard)
        create_context = partial(create_context, views.confirm_version, client)
        await retry_transient_errors(views.refresh_views)
        await asyncio.gather(
            views.run(),
            client.run(),
            _serve_views(
                node,
                watcher,
                create_context,
                views.receive_report,
                lambda: GatewayReport({}),
                lambda: views.refresh_error,
            ),
            asyncio.to_thread(compile_serving_kernels, database),
        )
        return

    async def follow_views() -> None:
        await asyncio.to_thread(compile_serving_kernels, database)
        await follower.run()

    async def confirm_version(scope: SnapshotScope) -> SnapshotConfirmation | None:
        withhold_outdated_views = await follower.wait_for_committed_versions(metadata, scope)
        return lambda views: upper_bounds.cover_snapshot(withhold_outdated_views(views))

    def build_report() -> GatewayReport:
        return GatewayReport(
            follower.get_pins(),
            checkpoint_pins=follower.get_checkpoint_pins(),
            unreadable_object_names=follower.list_unreadable_objects(),
        )

    upper_bounds = UpperBoundWriter(metadata)
    follower = Follower(database, node.storage.objects, is_exclusive, guard=guard)
    await retry_transient_errors(lambda: follower.read_committed_records(metadata))
    await asyncio.gather(
        follow_views(),
        follower.poll_committed_records(metadata),
        _serve_views(
            node,
            watcher,
            partial(create_context, None if is_exclusive else confirm_version),
            follower.receive_report,
            build_report,
            lambda: None if is_exclusive else follower.metadata_error,
        ),
    )


async def run_query_node(node: Node, shard_count: int) -> None:
    if not shard_count:
        raise ConfigError(
            "a query node needs gateway.shard_count",
            "Set it to half the number of query nodes, for two replicas.",
        )
    for name in (f"query-{index}" for index in itertools.count()):
        with suppress(ConfigError):
            acquire_file_lock(node.config.local_directory / f"{name}.lock", "another query node", timeout=0)
            break
    await QueryNode(node, _open_database(node, name), shard_count).run()


def _open_database(node: Node, locked_name: str) -> QueryDatabase:
    cache_directory = node.config.local_directory / "cache" / locked_name
    checkpoint_name = f"checkpoints-{node.storage.pipeline_id}"
    remove_other_directories(cache_directory, [checkpoint_name])
    return QueryDatabase(node.config.gateway, cache_directory, checkpoint_name)


def _serve_views(
    node: Node,
    watcher: ConfigWatcher,
    create_context: Callable[..., ReaderContext],
    receive_report: Callable[[ViewReport], None],
    build_report: Callable[[], GatewayReport],
    get_metadata_error: Callable[[], TransientError | None],
) -> Awaitable[object]:
    async def handle_message(connection: Connection, message: Message, payload: bytes) -> None:
        assert isinstance(message, ViewReport)
        receive_report(message)

    async def report_pins() -> None:
        last_report = None
        while True:
            await asyncio.sleep(_PIN_CHECK_INTERVAL)
            if (report := build_report()) != last_report:
                link.notify(last_report := report)

    async def report_served_views() -> None:
        while True:
            views = context.database.get_latest_views()
            error = get_metadata_error()
            for server in context.analyzers.list_servers():
                if problem := server.find_problem():
                    error = TransientError(f"its PostgreSQL server {problem}")
            link.notify(build_served_report(node.listen_address, views, error))
            await asyncio.sleep(_STATUS_REPORT_INTERVAL * node.config.polling_scale)

    async def restart_servers() -> None:
        while True:
            await asyncio.sleep(_RESTART_CHECK_INTERVAL)
            for server in context.analyzers.list_servers():
                await asyncio.to_thread(server.restart_if_ended)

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

    async def accept_clients() -> None:
        try:
            await serve_clients(context, *node.listen_address, watcher.subscribe)
        except OSError as error:
            raise describe_bind_error(node.listen_address, error) from None

    link = CoordinatorLink(node, handle_message, build_report)
    context = create_context(
        read_head=lambda shard_id: link.request(ReadHead(shard_id), HeadRead),
        get_time=node.clock.get_time,
        # With a metadata file, the coordinator is on this machine.
        is_time_known=lambda: node.clock.has_sample or node.config.metadata is None,
    )
    return asyncio.gather(
        link.run(),
        link.synchronize_clock(),
        report_pins(),
        report_served_views(),
        restart_servers(),
        follow_requests(),
        accept_clients(),
    )
