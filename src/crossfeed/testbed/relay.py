"""The child process of `Proxy`: its arguments are `CONTROL_FD LISTENER_FD SERVER_HOST SERVER_PORT PROTOCOL`.

Everything that a socket receives, including its end of stream, passes through one FIFO queue, so no
change of delay or cut mode reorders or drops bytes. Memory is bounded because a socket is not read
while its queue or its peer's write buffer is full.
"""

import asyncio
import contextlib
import enum
import json
import math
import socket
import struct
import sys
import time
from collections import deque
from typing import Any, cast

import msgspec

from crossfeed.testbed.limits import Limiter, Protocol, QueryLimits, RequestGate
from crossfeed.testbed.log_traffic import LogTrafficDetector

_MAX_QUEUED_BYTES = 64 << 20
_QUEUE_ENTRY_OVERHEAD_BYTES = 128
_MAX_THROTTLED_PAUSE_SECONDS = 2.0  # A client takes a longer silence for an outage.
# PostgreSQL's reply to START_REPLICATION. A server whose log is late still sends it at once.
_COPY_BOTH_RESPONSE = b"W\0\0\0\x07\0\0\0"


class _StreamEnd(enum.Enum):
    HALF_CLOSE = enum.auto()
    CLOSE = enum.auto()


class _Relay:
    """The state that all connections share. `Proxy` calls the public methods by name."""

    def __init__(self, server_host: str, server_port: int, protocol: Protocol) -> None:
        self.server_address = (server_host, server_port)
        self.limiter = Limiter(protocol)
        self.delay_seconds = 0.0
        self.log_only = False
        self.bytes_per_second = 0.0
        self.cut_mode: str | None = None
        self.bytes_to_server = 0
        self.bytes_from_server = 0
        self.endpoints: set[_Endpoint] = set()
        self.change_stream_cursor_ids: set[int] = set()

    def get_byte_counts(self) -> tuple[int, int]:
        return self.bytes_to_server, self.bytes_from_server

    def get_request_counts(self) -> dict[str, Any]:
        return msgspec.to_builtins(self.limiter.counts)

    def set_limits(self, limits: dict[str, Any]) -> None:
        self.limiter.set_limits(QueryLimits(**limits))
        self._update_endpoints()

    def set_delay(self, seconds: float, log_only: bool) -> None:
        self.delay_seconds, self.log_only = seconds, log_only
        self._update_endpoints()

    def set_bandwidth(self, bytes_per_second: float) -> None:
        self.bytes_per_second = bytes_per_second
        self._update_endpoints()

    def set_cut_mode(self, mode: str | None) -> None:
        self.cut_mode = mode
        self._update_endpoints()

    def _update_endpoints(self) -> None:
        for endpoint in list(self.endpoints):
            endpoint.apply_relay_state()


class _Endpoint(asyncio.Protocol):
    """One of a connection's two sockets, with the queue of what it has received for `peer`."""

    peer: "_Endpoint"

    def __init__(self, relay: _Relay, detector: LogTrafficDetector) -> None:
        self.relay = relay
        self.detector = detector
        self.transport: asyncio.Transport | None = None
        self.is_writable = False
        self.is_closed = False
        self.has_forwarded_end = False
        self._queue: deque[tuple[float, bytes | _StreamEnd]] = deque()
        self._queued_bytes = 0
        self._has_received_end = False
        self._throttled_until = 0.0
        self._timer: asyncio.TimerHandle | None = None

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        assert isinstance(transport, asyncio.Transport)
        self.transport = transport
        # asyncio sets this only on sockets that were created with an explicit IPPROTO_TCP.
        transport.get_extra_info("socket").setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.relay.endpoints.add(self)
        self.apply_relay_state()
        self.resume_writing()

    def data_received(self, data: bytes) -> None:
        self._enqueue_data(data, time.monotonic())

    def _enqueue_data(self, data: bytes, arrival_time: float) -> None:
        self._queued_bytes += len(data) + _QUEUE_ENTRY_OVERHEAD_BYTES
        self._queue.append((arrival_time, data))
        if self._timer is None or self._queued_bytes >= _MAX_QUEUED_BYTES:
            self.forward_queue()

    def eof_received(self) -> bool:
        self._enqueue_end(_StreamEnd.HALF_CLOSE)
        return True

    def connection_lost(self, error: Exception | None) -> None:
        self.transport = None
        self.is_closed = True
        if self.peer.is_closed:
            self.relay.endpoints -= {self, self.peer}
        self._enqueue_end(_StreamEnd.CLOSE)

    def pause_writing(self) -> None:
        self.is_writable = False

    def resume_writing(self) -> None:
        self.is_writable = True
        # Deferred, because closing a transport inside its own write callback is not supported.
        asyncio.get_running_loop().call_soon(self.peer.forward_queue)

    def apply_relay_state(self) -> None:
        if self.relay.cut_mode == "reset":
            self.reset_connection()
        else:
            self.forward_queue()

    def reset_connection(self) -> None:
        """Close the socket with a TCP RST."""
        if self.transport is not None:
            linger = struct.pack("ii", 1, 0)
            self.transport.get_extra_info("socket").setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, linger)
            self.transport.abort()
        self.relay.endpoints.discard(self)

    def forward_queue(self) -> None:
        """Write the queue entries that are due to `peer`, and apply backpressure."""
        if self._timer is not None:
            self._timer.cancel()
            self._timer = None
        delay_seconds, bytes_per_second = self._get_delay(), self._get_bandwidth()
        while self._queue and self._can_forward():
            arrival_time, item = self._queue[0]
            due_time = max(arrival_time + delay_seconds, self._throttled_until if bytes_per_second else 0)
            if (remaining_seconds := due_time - time.monotonic()) > 0:
                self._timer = asyncio.get_running_loop().call_later(remaining_seconds, self.forward_queue)
                break
            self._queue.popleft()
            self._forward_item(item)
            if bytes_per_second and isinstance(item, bytes):
                pause_seconds = min(len(item) / bytes_per_second, _MAX_THROTTLED_PAUSE_SECONDS)
                self._throttled_until = time.monotonic() + pause_seconds
        if self.transport is not None and not self._has_received_end:
            if self._can_forward() and self._queued_bytes < _MAX_QUEUED_BYTES:
                self.transport.resume_reading()
            else:
                self.transport.pause_reading()

    def _enqueue_end(self, end: _StreamEnd) -> None:
        self._has_received_end = True
        self._queue.append((time.monotonic(), end))
        self.forward_queue()

    def _can_forward(self) -> bool:
        return self.relay.cut_mode is None and self.peer.is_writable

    def _forward_item(self, item: bytes | _StreamEnd) -> None:
        destination = self.peer.transport
        if isinstance(item, bytes):
            self._queued_bytes -= len(item) + _QUEUE_ENTRY_OVERHEAD_BYTES
        if destination is None or destination.is_closing():
            return
        if isinstance(item, bytes):
            self._count_bytes(len(item))
            destination.write(item)
        elif item is _StreamEnd.CLOSE or self.peer.has_forwarded_end:
            destination.close()
        else:
            self.has_forwarded_end = True
            with contextlib.suppress(OSError):  # The destination may have been reset.
                destination.write_eof()

    def _get_delay(self) -> float:
        raise NotImplementedError

    def _get_bandwidth(self) -> float:
        return 0

    def _count_bytes(self, byte_count: int) -> None:
        raise NotImplementedError


class _ServerEndpoint(_Endpoint):
    gate: RequestGate

    def data_received(self, data: bytes) -> None:
        self.gate.record_reply()
        self.detector.observe_response(data)
        if self.relay.log_only and data.startswith(_COPY_BOTH_RESPONSE):
            self._enqueue_data(_COPY_BOTH_RESPONSE, -math.inf)
            data = data.removeprefix(_COPY_BOTH_RESPONSE)
        super().data_received(data)
        if self.detector.log_age_seconds:
            self.forward_queue()

    def _get_delay(self) -> float:
        if not self.relay.log_only:
            return self.relay.delay_seconds
        # A change stream is pulled. The full delay on each reply would limit it to one batch per delay.
        return max(self.relay.delay_seconds - self.detector.log_age_seconds, 0) if self.detector.is_log else 0

    def _get_bandwidth(self) -> float:
        return 0 if self.detector.is_log else self.relay.bytes_per_second

    def _count_bytes(self, byte_count: int) -> None:
        self.relay.bytes_from_server += byte_count


class _ClientEndpoint(_Endpoint):
    peer: _ServerEndpoint

    def __init__(self, relay: _Relay) -> None:
        super().__init__(relay, LogTrafficDetector(relay.change_stream_cursor_ids))
        self.peer = _ServerEndpoint(relay, self.detector)
        self.peer.peer = self
        self._connect_task: asyncio.Task[None] | None = None
        self._gate = relay.limiter.open_gate()
        if self._gate:
            self.peer.gate = self._gate

    def data_received(self, data: bytes) -> None:
        for decision in self.peer.gate.check_requests(data, self.detector.is_log):
            if decision.is_refusal:
                self.detector.is_log = False
                self.peer.data_received(decision.data)
            else:
                self.detector.observe_request(
                    decision.data, self.relay.log_only and self.relay.delay_seconds > 0
                )
                super().data_received(decision.data)

    def connection_lost(self, error: Exception | None) -> None:
        if self._gate:
            self._gate.close()
        super().connection_lost(error)

    def apply_relay_state(self) -> None:
        if not self._gate:
            self.reset_connection()
            return
        if self._connect_task is None and self.relay.cut_mode is None:
            self._connect_task = asyncio.create_task(self._connect_to_server())
        super().apply_relay_state()

    async def _connect_to_server(self) -> None:
        loop = asyncio.get_running_loop()
        try:
            await loop.create_connection(lambda: self.peer, *self.relay.server_address)
        except OSError:
            self.reset_connection()

    def _get_delay(self) -> float:
        return self.relay.limiter.limits.latency_seconds

    def _count_bytes(self, byte_count: int) -> None:
        self.relay.bytes_to_server += byte_count


async def _run_relay(control_descriptor: int, listener_descriptor: int, relay: _Relay) -> None:
    listener = socket.socket(fileno=listener_descriptor)
    await asyncio.get_running_loop().create_server(
        lambda: _ClientEndpoint(relay), sock=listener, backlog=1024
    )
    reader, writer = await asyncio.open_connection(sock=socket.socket(fileno=control_descriptor))
    async for line in reader:
        method_name, *arguments = json.loads(line)
        writer.write(json.dumps(getattr(relay, method_name)(*arguments)).encode() + b"\n")


if __name__ == "__main__":
    asyncio.run(
        _run_relay(
            int(sys.argv[1]),
            int(sys.argv[2]),
            _Relay(sys.argv[3], int(sys.argv[4]), cast(Protocol, sys.argv[5])),
        )
    )
