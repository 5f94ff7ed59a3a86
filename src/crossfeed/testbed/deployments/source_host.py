"""The sources and the load generator of a fault test, on a machine of their own.

At 40,000 changes/s they need six cores, which would otherwise be missing for the cluster under test.

Each connection gets a new data set, which is deleted when it closes. The test sends a `_DatasetRequest`, then
the `LoadRates`, then `true` to end the load. Each is a line of JSON, and so are the answers. The last is
followed by the files of the commit record. The stores have no passwords, so use a private network.
"""

import socket
import time
from collections.abc import Callable
from concurrent.futures import Executor
from contextlib import ExitStack
from io import BufferedRWPair
from pathlib import Path
from typing import Annotated, Any, Self, TypeVar
from urllib.parse import parse_qsl

import msgspec

from crossfeed.cluster.transport.network import describe_bind_error
from crossfeed.model.addresses import Address
from crossfeed.model.errors import CrossfeedError
from crossfeed.testbed.environment import PROXY_PROTOCOLS, FreightEnvironment
from crossfeed.testbed.freight.dataset import Dataset
from crossfeed.testbed.freight.tables import FreightSize
from crossfeed.testbed.limits import QueryLimits
from crossfeed.testbed.load.generator import LoadGenerator, LoadRates, TableLoad
from crossfeed.testbed.proxy import Proxy
from crossfeed.testbed.record import CommitRecord

ValueT = TypeVar("ValueT")
_TableName = Annotated[str, msgspec.Meta(pattern=r"^\w+$")]

_TIMEOUT_SECONDS = 3600
_MAX_CLOCK_OFFSET_SECONDS = 0.2


class _DatasetRequest(msgspec.Struct, frozen=True):
    """Arguments of `FreightEnvironment`."""

    size: FreightSize
    seed: int
    mongo_history_seconds: int | None
    has_order_id_index: bool


class _DatasetReply(msgspec.Struct, frozen=True):
    dataset: Dataset
    ports: dict[str, int]
    sent_at: float


def serve_datasets(address: Address, directory: Path, report_progress: Callable[[str], None]) -> None:
    """Serve one test after another, on the port of `address` and the next four, until interrupted."""
    try:
        listener = socket.create_server(address)
    except OSError as error:
        raise describe_bind_error(address, error) from None
    with listener:
        while True:
            report_progress(f"Waiting for a fault test on {address}")
            try:
                with listener.accept()[0] as connection, connection.makefile("rwb") as stream:
                    _serve_dataset(stream, address, directory, report_progress)
            except (OSError, CrossfeedError, msgspec.DecodeError) as error:
                report_progress(f"The test ended early: {error}")


def _serve_dataset(
    stream: BufferedRWPair, address: Address, directory: Path, report_progress: Callable[[str], None]
) -> None:
    environment = FreightEnvironment(
        **msgspec.structs.asdict(_read_value(stream, _DatasetRequest)),
        limits={"warehouse": QueryLimits()},
        parent_directory=directory,
        report_progress=report_progress,
    )
    with environment, ExitStack() as proxies:
        ports = {source: address.port + offset for offset, source in enumerate(environment.servers, 1)}
        for source, [server] in environment.servers.items():
            proxies.enter_context(Proxy(server.port, Address(address.host, ports[source])))
        _write_value(stream, _DatasetReply(environment.dataset, ports, time.time()))
        with environment.create_load(_read_value(stream, LoadRates)) as load:
            _write_value(stream, True)
            _read_value(stream, bool)
            _write_value(stream, load.stop())
        paths = list(environment.record.directory.glob("*/*.parquet"))
        _write_value(stream, [(path.parent.name, path.stat().st_size) for path in paths])
        for path in paths:
            stream.write(path.read_bytes())
        stream.flush()
        stream.read()  # The pipeline reads the sources until the test closes the connection.


class RemoteEnvironment(FreightEnvironment):
    """A data set of `serve_datasets` at `address`. Its proxies are on this machine.

    The proxies' processes are started by `launcher`, whose thread must be able to reach `address`.
    """

    def __init__(self, address: Address, launcher: Executor, size: FreightSize, **options: Any) -> None:
        super().__init__(size, **options)
        self._address = address
        self._launcher = launcher

    def __enter__(self) -> Self:
        with ExitStack() as resources:
            self._create_directory(resources)
            reply = self._request_dataset(resources)

            def start_proxy(source: str) -> Proxy:
                protocol = PROXY_PROTOCOLS.get(source, "other")
                proxy = Proxy(reply.ports[source], None, protocol, self._address.host, self._launcher)
                return resources.enter_context(proxy)

            for source in reply.ports:
                self.proxies[source] = [start_proxy(source)]
                self.proxies[source][0].set_limits(self._limits.get(source, QueryLimits()))
            urls = reply.dataset.urls
            urls["erp"] = [start_proxy("erp").rewrite_url(url) for url in urls["erp"]]
            self.dataset = Dataset(str(self.directory), self._seed, self.size, urls)
            self.record = CommitRecord(self.dataset.record_directory)
            self.write_config()
            self._resources = resources.pop_all()
        return self

    def create_load(
        self, rates: LoadRates | None = None, duration_seconds: float | None = None
    ) -> LoadGenerator:
        assert duration_seconds is None
        return _RemoteLoad(self.dataset, rates or LoadRates(), self._stream)

    def _request_dataset(self, resources: ExitStack) -> _DatasetReply:
        try:
            connection = self._launcher.submit(socket.create_connection, self._address, _TIMEOUT_SECONDS)
            self._stream = resources.enter_context(
                resources.enter_context(connection.result()).makefile("rwb")
            )
        except OSError as error:
            raise CrossfeedError(
                f"Cannot connect to {self._address}: {error}.",
                hint="Run `crossfeed fault-test-sources` there.",
            ) from None
        request = _DatasetRequest(
            self.size, self._seed, self._mongo_history_seconds, self._has_order_id_index
        )
        _write_value(self._stream, request)
        reply = _read_value(self._stream, _DatasetReply)
        if abs(offset := time.time() - reply.sent_at) > _MAX_CLOCK_OFFSET_SECONDS:
            raise CrossfeedError(
                f"The clock of {self._address.host} is off by {offset:.2f} s, which would distort the lag.",
                hint="Synchronize the clocks of both machines.",
            )
        return reply

    def _build_storage_options(self) -> dict[str, str]:
        return dict(parse_qsl(self.dataset.urls["warehouse"][0].partition("?")[2]))


class _RemoteLoad(LoadGenerator):
    def __init__(self, dataset: Dataset, rates: LoadRates, stream: BufferedRWPair) -> None:
        super().__init__(dataset, rates)
        self._stream = stream

    def start(self, start_time: float = 0.0) -> None:
        _write_value(self._stream, self._rates)
        _read_value(self._stream, bool)

    def stop(self) -> dict[str, TableLoad]:
        if self._loads is None:
            _write_value(self._stream, True)
            self._loads = _read_value(self._stream, dict[str, TableLoad])
            for index, (name, size) in enumerate(_read_value(self._stream, list[tuple[_TableName, int]])):
                (directory := self._dataset.record_directory / name).mkdir(parents=True, exist_ok=True)
                (directory / f"{index}.parquet").write_bytes(self._stream.read(size))
        return self._loads


def _write_value(stream: BufferedRWPair, value: object) -> None:
    stream.write(msgspec.json.encode(value) + b"\n")
    stream.flush()


def _read_value(stream: BufferedRWPair, value_type: type[ValueT]) -> ValueT:
    if not (line := stream.readline()):
        raise CrossfeedError("The other machine has closed the connection. Its output has the cause.")
    return msgspec.json.decode(line, type=value_type)
