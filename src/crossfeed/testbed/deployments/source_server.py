"""One source of the freight data set, served to other hosts on three consecutive ports.

The pipeline uses the first port, which enforces the store's query limits, and the load generator the second.
The third sends each client the first port's `Usage`. The stores have no passwords, so use a private
network.
"""

import signal
import socket
import threading
from collections.abc import Callable, Mapping
from enum import StrEnum
from pathlib import Path
from typing import NoReturn

import msgspec

from crossfeed.model.addresses import Address
from crossfeed.testbed.environment import (
    DEFAULT_LIMITS,
    PROXY_PROTOCOLS,
    build_server,
    create_erp_database,
    format_sources_and_views,
)
from crossfeed.testbed.freight.tables import FreightSize
from crossfeed.testbed.limits import WAREHOUSE_LIMITS
from crossfeed.testbed.proxy import Proxy
from crossfeed.testbed.runner.history import Usage
from crossfeed.testbed.runner.resources import ResourceMonitor
from crossfeed.testbed.servers import MinioServer

PIPELINE_PORT_OFFSET, LOAD_PORT_OFFSET, COUNTER_PORT_OFFSET = range(3)


class SourceName(StrEnum):
    ERP = "erp"
    TMS = "tms"
    CRM = "crm"
    WAREHOUSE = "warehouse"


_URL_TEMPLATES = {
    "erp": "postgresql://postgres@{}/erp",
    "tms": "mongodb://{}/db?directConnection=true",
    "crm": "valkey://{}/0",
    "warehouse": f"s3://{MinioServer.bucket}/warehouse",
}


def serve_source(
    source: str,
    address: Address,
    directory: Path,
    size: FreightSize,
    log_delay_seconds: float,
    report_progress: Callable[[str], None],
) -> NoReturn:
    """Serve an empty store until this process is interrupted. The warehouse is a bucket of MinIO.

    From SIGUSR1 until SIGUSR2, the pipeline gets the store's log `log_delay_seconds` late.
    """
    protocol = PROXY_PROTOCOLS.get(source, "other")
    server = MinioServer(directory) if source == "warehouse" else build_server(source, directory, size)
    with (
        server,
        Proxy(server.port, _add_offset(address, PIPELINE_PORT_OFFSET), protocol) as pipeline_proxy,
        Proxy(server.port, _add_offset(address, LOAD_PORT_OFFSET)),
    ):

        def switch_delay(signal_number: int, frame: object) -> None:
            # The interrupted thread may hold the proxy's lock.
            seconds = log_delay_seconds if signal_number == signal.SIGUSR1 else 0
            threading.Thread(target=lambda: pipeline_proxy.set_delay(seconds, log_only=True)).start()

        signal.signal(signal.SIGUSR1, switch_delay)
        signal.signal(signal.SIGUSR2, switch_delay)
        pipeline_proxy.set_limits(DEFAULT_LIMITS.get(source, WAREHOUSE_LIMITS))
        if source == "erp":
            create_erp_database(server)
        with socket.create_server(_add_offset(address, COUNTER_PORT_OFFSET)) as listener:
            report_progress(f"{source} is ready on {address}")
            while True:
                with listener.accept()[0] as client:
                    usage = ResourceMonitor(dict).read_usage({source: [pipeline_proxy]})
                    client.sendall(msgspec.json.encode(usage))


def fetch_usage(address: Address) -> Usage:
    counter_address = _add_offset(address, COUNTER_PORT_OFFSET)
    with socket.create_connection(counter_address, timeout=60) as connection, connection.makefile() as file:
        return msgspec.json.decode(file.read(), type=Usage)


def build_urls(addresses: Mapping[str, Address], port_offset: int) -> dict[str, list[str]]:
    return {
        source: [_URL_TEMPLATES[source].format(_add_offset(address, port_offset))]
        for source, address in addresses.items()
    }


def build_warehouse_options(address: Address, port_offset: int) -> dict[str, str]:
    """Return deltalake's settings for the bucket. They are valid as options and as environment variables."""
    return {
        "AWS_ENDPOINT_URL": f"http://{_add_offset(address, port_offset)}",
        "AWS_ACCESS_KEY_ID": str(MinioServer.default_settings["MINIO_ROOT_USER"]),
        "AWS_SECRET_ACCESS_KEY": str(MinioServer.default_settings["MINIO_ROOT_PASSWORD"]),
        "AWS_REGION": "us-east-1",
        "AWS_ALLOW_HTTP": "true",
    }


def format_config(addresses: Mapping[str, Address], views: Mapping[str, str]) -> str:
    """Return the sections `[sources]` and `[views]` of a pipeline that reads the sources at `addresses`."""
    options = build_warehouse_options(addresses["warehouse"], PIPELINE_PORT_OFFSET)
    urls = build_urls(addresses, PIPELINE_PORT_OFFSET)
    return format_sources_and_views(urls, views, {"warehouse": {"storage_options": options}})


def _add_offset(address: Address, port_offset: int) -> Address:
    return Address(address.host, address.port + port_offset)
