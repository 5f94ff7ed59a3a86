"""A TCP proxy that counts, limits, delays and cuts the traffic between clients and one server."""

import functools
import json
import socket
import sys
import threading
from concurrent.futures import Executor
from typing import Any, Literal, NamedTuple, Self
from urllib.parse import urlsplit

import msgspec

from crossfeed.model.addresses import Address
from crossfeed.model.errors import CrossfeedError
from crossfeed.testbed.limits import Protocol, QueryLimits, RequestCounts
from crossfeed.testbed.servers.ports import LOOPBACK_HOST, PortReservation
from crossfeed.testbed.servers.process import GuardedProcess


class ByteCounts(NamedTuple):
    """TCP payload bytes forwarded since the proxy started, over all connections."""

    to_server: int
    from_server: int


class Proxy:
    """Forwards connections from `port` to `server_port`, in a child process with its own GIL.

    It listens on a free loopback port unless `listen_address` is given. Methods are thread-safe, and
    return after they have taken effect. It can refuse requests only if it knows the server's `protocol`.
    With a `launcher`, it connects to the server from the network namespace of that executor's thread.
    """

    def __init__(
        self,
        server_port: int,
        listen_address: Address | None = None,
        protocol: Protocol = "other",
        server_host: str = LOOPBACK_HOST,
        launcher: Executor | None = None,
    ) -> None:
        self._protocol = protocol
        self._server_host = server_host
        self._launcher = launcher
        self.server_port = server_port
        self._reservation = PortReservation()
        self.host, self.port = listen_address or (LOOPBACK_HOST, self._reservation.port)
        self._lock = threading.Lock()

    def __enter__(self) -> Self:
        control_socket, child_socket = socket.socketpair()
        with control_socket, child_socket, socket.create_server((self.host, self.port)) as listener:
            descriptors = [child_socket.fileno(), listener.fileno()]
            arguments = map(str, [*descriptors, self._server_host, self.server_port, self._protocol])
            command = [sys.executable, "-P", "-m", "crossfeed.testbed.relay", *arguments]
            start_relay = functools.partial(GuardedProcess, command, pass_fds=descriptors)
            self._process = self._launcher.submit(start_relay).result() if self._launcher else start_relay()
            self._control = control_socket.makefile("rwb", buffering=0)
        self.get_byte_counts()  # The first reply shows that the child is ready.
        return self

    def __exit__(self, *exception_info: object) -> None:
        self._process.kill()
        self._control.close()

    @property
    def pid(self) -> int:
        return self._process.child.pid

    def rewrite_url(self, url: str) -> str:
        """Return the server's `url` with the proxy's host and port."""
        parts = urlsplit(url)
        credentials, separator, _ = parts.netloc.rpartition("@")
        return parts._replace(netloc=f"{credentials}{separator}{self.host}:{self.port}").geturl()

    def get_byte_counts(self) -> ByteCounts:
        return ByteCounts(*self._call_relay("get_byte_counts"))

    def get_request_counts(self) -> RequestCounts:
        return RequestCounts(**self._call_relay("get_request_counts"))

    def set_limits(self, limits: QueryLimits) -> None:
        """Enforce `limits`, and reset the request counts."""
        supported = QueryLimits(
            max_connections=limits.max_connections, latency_seconds=limits.latency_seconds
        )
        if self._protocol == "other" and limits != supported:
            raise ValueError(f"protocol 'other' supports only max_connections and latency_seconds: {limits}")
        self._call_relay("set_limits", msgspec.to_builtins(limits))

    def set_delay(self, seconds: float, *, log_only: bool = False) -> None:
        """Deliver the server's bytes `seconds` after they arrived, including bytes already queued.

        Delays overlap instead of adding up, until a connection has 64 MiB queued. With `log_only`,
        only PostgreSQL replication streams, Valkey PSYNC streams and MongoDB change streams are
        delayed, so the source is late but answers queries at once.
        """
        if not seconds >= 0:
            raise ValueError(f"seconds must be at least 0, not {seconds}")
        self._call_relay("set_delay", seconds, log_only)

    def set_bandwidth(self, bytes_per_second: float) -> None:
        """Limit what the server sends on each connection that carries no log. 0 is no limit."""
        self._call_relay("set_bandwidth", bytes_per_second)

    def cut(self, mode: Literal["reset", "blackhole"] = "reset") -> None:
        """Make the server unreachable until `restore`.

        "reset" aborts existing and new connections. "blackhole" keeps them open but forwards
        nothing, not even a close; they continue without loss after `restore`.
        """
        if mode not in ("reset", "blackhole"):
            raise ValueError(f"mode must be 'reset' or 'blackhole', not {mode!r}")
        self._call_relay("set_cut_mode", mode)

    def restore(self) -> None:
        """End a cut. The delay is unchanged."""
        self._call_relay("set_cut_mode", None)

    def _call_relay(self, method_name: str, *arguments: object) -> Any:
        with self._lock:
            self._control.write(json.dumps([method_name, *arguments]).encode() + b"\n")
            reply = self._control.readline()
        if not reply:
            raise CrossfeedError(f"The proxy process for port {self.server_port} has exited.")
        return json.loads(reply)
