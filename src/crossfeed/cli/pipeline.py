"""The commands that run a pipeline."""

import asyncio
import logging
import os
import signal
import socket
import threading
from collections.abc import Awaitable, Callable
from contextlib import ExitStack, suppress
from enum import StrEnum
from functools import partial
from typing import TYPE_CHECKING, Annotated, NoReturn

import typer

from crossfeed.cli.loading import speed_up_imports
from crossfeed.cli.options import DEFAULT_GATEWAY_ADDRESS, ConfigPath, WorkerCount
from crossfeed.model.addresses import Address, parse_address, raise_connection_limit
from crossfeed.model.errors import CONFIG_ERROR_EXIT_CODE, ConfigError, CrossfeedError, TransientError
from crossfeed.monitoring.logs import configure_logging

if TYPE_CHECKING:
    from crossfeed.cluster.configuration.apply import SupervisorConfig
    from crossfeed.cluster.configuration.reload import ConfigWatcher
    from crossfeed.cluster.runtime.node import Node
    from crossfeed.config.pipeline import Config
    from crossfeed.storage.pipeline_storage import PipelineStorage

_REPLACEMENT_CHECK_INTERVAL = 5.0
_logger = logging.getLogger(__name__)


class Role(StrEnum):
    CAPTURE = "capture"
    WORKER = "worker"
    COORDINATOR = "coordinator"
    COMPACTOR = "compactor"
    GATEWAY = "gateway"
    EXPORTER = "exporter"
    QUERY = "query"
    VERIFIER = "verifier"


def run_pipeline(
    config_path: ConfigPath,
    workers: WorkerCount = 2,
    listen: Annotated[str, typer.Option(metavar="HOST:PORT", help="The address for SQL clients.")] = (
        DEFAULT_GATEWAY_ADDRESS
    ),
    query_nodes: Annotated[
        int, typer.Option(min=0, max=4096, help="Shard the views' rows over this many query nodes.")
    ] = 0,
) -> None:
    """Run every role on this machine, and resume from storage. SIGHUP reloads sources, views and users."""
    signal.signal(signal.SIGHUP, signal.SIG_IGN)  # The file has yet to be read.
    with speed_up_imports():
        from crossfeed.cluster.configuration.reload import ConfigWatcher
        from crossfeed.cluster.runtime.supervisor import list_node_arguments, supervise

    watcher, address = ConfigWatcher(config_path), parse_address(listen)
    configure_logging("supervisor", watcher.config.monitoring.log_format)
    threading.excepthook = _exit_on_thread_error
    changes: SupervisorConfig | None = None

    def prepare_storage() -> None:
        nonlocal changes
        changes = _prepare_storage(watcher, address, shutdown)

    def list_nodes(config: "Config") -> list[list[str]]:
        has_exports = changes.has_exports if changes else bool(config.exports)
        config = config.add_clock_source(is_required=bool(changes and changes.reads_clock))
        return list_node_arguments(config_path, config, workers, address, query_nodes, has_exports)

    with ExitStack() as shutdown:
        exit_code = supervise(lambda: watcher.file_config, list_nodes, prepare_storage)
    raise typer.Exit(exit_code)


def _checkpoint_metadata(storage: "PipelineStorage") -> None:
    with suppress(TransientError):  # On a full disk, the commits stay durable in the log.
        storage.metadata.checkpoint_log()


def _prepare_storage(watcher: "ConfigWatcher", address: Address, shutdown: ExitStack) -> "SupervisorConfig":
    """Check that this is the only `run` and that its ports are free, then plan and store the views."""
    with speed_up_imports():
        from crossfeed.cluster.configuration.apply import SupervisorConfig
        from crossfeed.cluster.transport.network import describe_bind_error
        from crossfeed.migration.runner import open_readable_storage
        from crossfeed.monitoring.server import bind_server
        from crossfeed.serving.wire.connections import check_listen_address
        from crossfeed.sources.rate_limit import share_query_budgets
        from crossfeed.storage.file_lock import acquire_file_lock
        from crossfeed.storage.marker import StorageMismatchError, check_marker

    config = watcher.config
    check_listen_address(config.gateway, address.host)
    acquire_file_lock(config.local_directory / "run.lock", "another `crossfeed run`")
    try:
        socket.create_server(address, family=socket.getaddrinfo(*address)[0][0]).close()
    except OSError as error:
        raise describe_bind_error(address, error) from None
    bind_server(config.monitoring).server_close()
    storage = open_readable_storage(config)
    share_query_budgets(storage)
    try:
        check_marker(storage)
    except StorageMismatchError as error:
        raise ConfigError(error.message, error.hint) from None
    except TransientError as error:  # Each capture repeats the check before it writes.
        _logger.warning("%s", error)
    changes = SupervisorConfig(watcher, storage)
    shutdown.callback(_checkpoint_metadata, storage)
    _logger.info("connect with: psql -h %s -p %d -U crossfeed crossfeed", *address)
    return changes


def run_node(
    role: Annotated[Role, typer.Argument(metavar="ROLE", help=f"One of: {', '.join(Role)}.")],
    config_path: ConfigPath,
    listen: Annotated[
        str | None,
        typer.Option(
            metavar="HOST:PORT",
            help=f"For a gateway, the address for SQL clients (default {DEFAULT_GATEWAY_ADDRESS}). For a"
            " worker, query node or coordinator, the address for other nodes (default: any free port on"
            " loopback).",
        ),
    ] = None,
    advertise: Annotated[
        str | None, typer.Option(metavar="HOST", help="The name by which other nodes reach this one.")
    ] = None,
    zone: Annotated[
        str, typer.Option(metavar="NAME", help="Copies and replicas are spread over zones, and then hosts.")
    ] = "",
    source: Annotated[str, typer.Option(help="For capture, the source's name.")] = "",
    shard: Annotated[int, typer.Option(help="For capture, the index into the source's urls.")] = 0,
    workers: WorkerCount = 2,
    shard_count: Annotated[
        int, typer.Option(min=0, max=4096, help="For a gateway or query node, overrides gateway.shard_count.")
    ] = 0,
    index: Annotated[int, typer.Option(hidden=True, help="Tells apart the children of `run`.")] = 0,
) -> None:
    """Run one role of a cluster."""
    # A node's recovery path is the same after any exit.
    signal.signal(signal.SIGINT, signal.SIG_DFL)
    with speed_up_imports():
        from crossfeed.cluster.configuration.reload import ConfigWatcher
        from crossfeed.cluster.configuration.settings_check import build_settings_report
        from crossfeed.cluster.runtime.clock import CoordinatorClock
        from crossfeed.cluster.runtime.node import Node, retry_transient_errors
        from crossfeed.cluster.transport.network import Network
        from crossfeed.columnar.arena import set_arena_directory
        from crossfeed.migration import runner as migration
        from crossfeed.monitoring.compilation import log_compilation_progress
        from crossfeed.sources.rate_limit import share_query_budgets
        from crossfeed.storage.pipeline_guard import PipelineGuard

    watcher = ConfigWatcher(config_path, role, source, shard)
    config = watcher.config
    process_name = f"capture:{source}:{shard}" if role is Role.CAPTURE else role
    configure_logging(process_name, config.monitoring.log_format)
    logging.getLogger("crossfeed").setLevel(config.monitoring.log_level.upper())
    log_compilation_progress()
    set_arena_directory(config.local_directory)
    raise_connection_limit()
    threading.excepthook = _exit_on_thread_error
    address = parse_address(listen or (DEFAULT_GATEWAY_ADDRESS if role is Role.GATEWAY else "127.0.0.1:0"))
    shard_count = shard_count or config.gateway.shard_count
    with speed_up_imports():
        run_role = _load_role(role, watcher, source, shard, workers, shard_count)
    watcher.wait_for_start()
    if role is not Role.COORDINATOR:  # A coordinator also applies the file's definitions.
        watcher.follow_signals(lambda: watcher.adopt_file(watcher.load_file()))

    def open_storage() -> "PipelineStorage":
        if role is Role.WORKER:
            return migration.open_migrated_storage(config)
        if role in (Role.GATEWAY, Role.QUERY, Role.COORDINATOR):
            return migration.open_readable_storage(config)
        return migration.wait_for_migrated_storage(config)

    async def start_node() -> None:
        storage = await retry_transient_errors(lambda: asyncio.to_thread(open_storage))
        share_query_budgets(storage)
        clock = await retry_transient_errors(
            lambda: asyncio.to_thread(CoordinatorClock.from_record, storage.metadata, role is Role.CAPTURE)
        )
        network = Network(config.cluster, storage.pipeline_id)
        report_settings = partial(build_settings_report, watcher)
        node = Node(config, storage, network, address, advertise, clock, report_settings, zone)
        tasks = [
            run_role(node),
            node.shutdown.exit_at_signal(),
            PipelineGuard(storage).raise_on_replacement(_REPLACEMENT_CHECK_INTERVAL * config.polling_scale),
        ]
        finished, _ = await asyncio.wait(
            list(map(asyncio.ensure_future, tasks)), return_when=asyncio.FIRST_COMPLETED
        )
        finished.pop().result()

    asyncio.run(_exit_on_error(start_node()))


def _load_role(
    role: Role, watcher: "ConfigWatcher", source: str, shard: int, range_count: int, shard_count: int
) -> Callable[["Node"], Awaitable[None]]:
    """Load the role's code, without using the storage or the network, and return its main function."""
    match role:
        case Role.CAPTURE:
            from crossfeed.cluster.capture.role import prepare_capture, run_capture
            from crossfeed.storage.records import ShardId

            prepare_capture(watcher.config, ShardId(source, shard))
            return lambda node: run_capture(node, watcher, ShardId(source, shard))
        case Role.WORKER:
            from crossfeed.cluster.worker.role import prepare_worker, run_worker

            prepare_worker()
            return run_worker
        case Role.COORDINATOR:
            from crossfeed.monitoring.role import run_monitored_coordinator

            return lambda node: run_monitored_coordinator(node, watcher, range_count)
        case Role.COMPACTOR:
            from crossfeed.cluster.compactor import run_compactor

            return run_compactor
        case Role.EXPORTER:
            from crossfeed.export.role import run_exporter

            return lambda node: run_exporter(node, watcher)
        case Role.VERIFIER:
            from crossfeed.verification.role import run_verifier

            return lambda node: run_verifier(node, watcher)
        case Role.GATEWAY:
            from crossfeed.serving.processes.fork_server import ForkServer
            from crossfeed.serving.role import run_gateway

            return partial(run_gateway, fork_server=ForkServer(), watcher=watcher, is_sharded=shard_count > 0)
        case Role.QUERY:
            from crossfeed.serving.processes.fork_server import ForkServer
            from crossfeed.serving.role import run_query_node

            return partial(run_query_node, fork_server=ForkServer(), shard_count=shard_count)


def _exit_on_thread_error(failure: threading.ExceptHookArgs) -> NoReturn:
    """A node must not go on without one of its background threads."""
    _logger.error("internal error", exc_info=failure.exc_value)
    os._exit(1)


async def _exit_on_error(role: Awaitable[None]) -> NoReturn:
    """Run `role`. Exit at once if it fails, since a normal exit would wait for its blocked threads."""
    exit_code = 1
    try:
        await role
        exit_code = 0
    except CrossfeedError as error:
        _logger.error("%s", error)
        exit_code = CONFIG_ERROR_EXIT_CODE if isinstance(error, ConfigError) else 1
    except Exception:
        _logger.exception("internal error")
    os._exit(exit_code)
