"""The gateway process."""

import asyncio
import shutil

from crossfeed.cluster.connection import Connection
from crossfeed.cluster.messages import GatewayReport, Message, ViewReport
from crossfeed.cluster.network import describe_bind_error
from crossfeed.cluster.node import CoordinatorLink, Node, retry_transient_errors
from crossfeed.engine.warmup import compile_kernels
from crossfeed.serving.database import QueryDatabase
from crossfeed.serving.follower import Follower
from crossfeed.serving.server import check_listen_address, serve_clients
from crossfeed.storage.file_lock import acquire_file_lock

_PIN_REPORT_INTERVAL = 1.0


async def run_gateway(node: Node) -> None:
    config, address = node.config, node.listen_address
    check_listen_address(config.gateway, address.host)
    # With a metadata file there is one gateway, so it needs no confirmation that it is not behind another.
    is_exclusive = config.metadata is None
    name = "gateway" if is_exclusive else f"gateway-{address.port}"
    acquire_file_lock(config.local_directory / f"{name}.lock", "another gateway")
    cache_directory = config.local_directory / "cache" / name
    shutil.rmtree(cache_directory, ignore_errors=True)
    cache_directory.mkdir(parents=True)

    database = QueryDatabase(config.gateway, cache_directory)
    follower = Follower(database, node.storage, is_exclusive)
    await retry_transient_errors(follower.read_committed_records)

    async def handle_message(connection: Connection, message: Message, payload: bytes) -> None:
        assert isinstance(message, ViewReport)
        follower.receive_report(message)

    async def confirm_version() -> None:
        if not is_exclusive:
            await follower.wait_for_committed_versions()

    async def report_pins() -> None:
        while True:
            await asyncio.sleep(_PIN_REPORT_INTERVAL)
            link.notify(GatewayReport(follower.get_pins()))

    async def serve() -> None:
        try:
            await serve_clients(database, config.gateway, address.host, address.port, confirm_version)
        except OSError as error:
            raise describe_bind_error(address, error) from None

    link = CoordinatorLink(node, handle_message, lambda: GatewayReport(follower.get_pins()))
    await asyncio.gather(
        link.run(), follower.run(), report_pins(), serve(), asyncio.to_thread(compile_kernels)
    )
