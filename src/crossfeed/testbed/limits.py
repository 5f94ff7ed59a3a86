"""The query limits of a managed store, which `Proxy` enforces in front of a real server.

A refused request never reaches the server. The client gets what such a store answers: error 16500 with a
`RetryAfterMs` from a document store, 503 `SlowDown` from S3, and error 202 from ClickHouse. The protocols of
PostgreSQL and Valkey have no such answer, so their requests are only counted. A connection above the limit is
reset.
"""

import re
import time
from collections import deque
from collections.abc import Iterator, Mapping
from typing import Any, Literal, NamedTuple

import msgspec

from crossfeed.testbed.mongo_wire import decode_body, encode_reply, pop_message

Protocol = Literal["mongodb", "s3", "clickhouse", "other"]

_UNMETERED_MONGO_COMMANDS = {"hello", "ismaster", "saslstart", "saslcontinue", "endsessions", ""}
_CONTENT_LENGTH_PATTERN = re.compile(rb"\r\ncontent-length: *(\d+)", re.IGNORECASE)
_HTTP_REFUSALS = {
    "s3": (
        "503 Service Unavailable\r\nContent-Type: application/xml",
        "<Error><Code>SlowDown</Code></Error>",
    ),
    "clickhouse": (
        "500 Internal Server Error\r\nX-ClickHouse-Exception-Code: 202",
        "Code: 202. (TOO_MANY_SIMULTANEOUS_QUERIES)",
    ),
}


class QueryLimits(msgspec.Struct, frozen=True):
    """The limits of one server, over all connections. None is no limit.

    Attributes:
        queries_per_second: In any window of one second.
        max_keys_per_request: The values in a MongoDB command's `$in` lists.
        max_request_bytes: The size of a MongoDB command before compression.
        max_concurrent_requests: Requests whose reply has not begun.
        latency_seconds: Added to every request.
    """

    queries_per_second: int | None = None
    max_keys_per_request: int | None = None
    max_request_bytes: int | None = None
    max_connections: int | None = None
    max_concurrent_requests: int | None = None
    latency_seconds: float = 0.0


DOCUMENT_STORE_LIMITS = QueryLimits(2_000, 10_000, 2 << 20, max_connections=100)
WAREHOUSE_LIMITS = QueryLimits(5_500, max_concurrent_requests=8, latency_seconds=0.03)


class RequestCounts(msgspec.Struct):
    """What a proxy has seen since its limits were set. The counts and peaks include refused requests."""

    request_count: int = 0
    peak_requests_per_second: int = 0
    peak_keys_per_request: int = 0
    peak_concurrent_requests: int = 0
    peak_connections: int = 0
    refusal_counts: dict[str, int] = {}
    """By the name of the `QueryLimits` attribute."""


class Limiter:
    """The state that a server's connections share."""

    def __init__(self, protocol: Protocol) -> None:
        self.protocol = protocol
        self.connections: set[RequestGate] = set()
        self.waiting_connections: set[RequestGate] = set()
        self.set_limits(QueryLimits())

    def set_limits(self, limits: QueryLimits) -> None:
        self.limits = limits
        self.counts = RequestCounts()
        self._request_times: deque[float] = deque()
        self._admission_times: deque[float] = deque()

    def open_gate(self) -> "RequestGate | None":
        """Return the gate of a new connection, or None if the connection is refused."""
        self.counts.peak_connections = max(self.counts.peak_connections, len(self.connections) + 1)
        if self._find_exceeded_limit(max_connections=len(self.connections) + 1):
            return None
        gate_types = {"mongodb": _MongoGate, "s3": _HttpGate, "clickhouse": _HttpGate}
        gate = gate_types.get(self.protocol, RequestGate)(self)
        self.connections.add(gate)
        return gate

    def admit_request(self, gate: "RequestGate", key_count: int = 0, byte_count: int = 0) -> str | None:
        """Count a request. Return the name of the limit that refuses it, if any."""
        self.count_request(key_count)
        exceeded_limit = self._find_exceeded_limit(
            max_keys_per_request=key_count,
            max_request_bytes=byte_count,
            queries_per_second=len(self._admission_times) + 1,
            max_concurrent_requests=len(self.waiting_connections) + 1,
        )
        if not exceeded_limit:
            self._admission_times.append(time.monotonic())
            self.waiting_connections.add(gate)
        return exceeded_limit

    def count_request(self, key_count: int = 0) -> None:
        now, counts = time.monotonic(), self.counts
        self._request_times.append(now)
        for times in (self._request_times, self._admission_times):
            while times and times[0] <= now - 1:
                times.popleft()
        counts.request_count += 1
        counts.peak_requests_per_second = max(counts.peak_requests_per_second, len(self._request_times))
        counts.peak_keys_per_request = max(counts.peak_keys_per_request, key_count)
        counts.peak_concurrent_requests = max(
            counts.peak_concurrent_requests, len(self.waiting_connections) + 1
        )

    def get_retry_delay(self) -> float:
        """Return the seconds until `queries_per_second` admits another request."""
        return self._admission_times[0] + 1 - time.monotonic() if self._admission_times else 1.0

    def _find_exceeded_limit(self, **amounts: int) -> str | None:
        for name, amount in amounts.items():
            limit = getattr(self.limits, name)
            if limit is not None and amount > limit:
                self.counts.refusal_counts[name] = self.counts.refusal_counts.get(name, 0) + 1
                return name
        return None


class Decision(NamedTuple):
    """`data` is for the server, or it is the reply to a refused request."""

    data: bytes
    is_refusal: bool = False


class RequestGate:
    """The requests of one connection. This class knows no protocol, and counts each round trip."""

    def __init__(self, limiter: Limiter) -> None:
        self.limiter = limiter
        self.buffer = bytearray()

    def check_requests(self, data: bytes, is_log: bool) -> Iterator[Decision]:
        """Decide on the requests that the client's `data` completes. A log's acknowledgements are none."""
        if not is_log and self not in self.limiter.waiting_connections:
            self.limiter.count_request()
            self.limiter.waiting_connections.add(self)
        yield Decision(data)

    def record_reply(self) -> None:
        self.limiter.waiting_connections.discard(self)

    def close(self) -> None:
        self.record_reply()
        self.limiter.connections.discard(self)


class _MongoGate(RequestGate):
    def check_requests(self, data: bytes, is_log: bool) -> Iterator[Decision]:
        self.buffer += data
        while message := pop_message(self.buffer):
            command, limit_name = decode_body(message), None
            if next(iter(command), "").lower() not in _UNMETERED_MONGO_COMMANDS:
                limit_name = self.limiter.admit_request(self, _count_keys(command), len(command.raw))
            if limit_name:
                yield Decision(encode_reply(message, self._build_error(limit_name)), is_refusal=True)
            else:
                yield Decision(message)

    def _build_error(self, limit_name: str) -> dict[str, Any]:
        if limit_name in ("max_keys_per_request", "max_request_bytes"):
            limit = getattr(self.limiter.limits, limit_name)
            return {"ok": 0.0, "code": 2, "errmsg": f"The request exceeds {limit_name} = {limit}"}
        delay = self.limiter.get_retry_delay() if limit_name == "queries_per_second" else 0.0
        reason = f"Error=16500, RetryAfterMs={max(int(delay * 1000), 0) + 1}, Details='TooManyRequests (429)'"
        return {"ok": 0.0, "code": 16500, "errmsg": reason}


class _HttpGate(RequestGate):
    """HTTP/1.1 without pipelining or chunked request bodies."""

    def check_requests(self, data: bytes, is_log: bool) -> Iterator[Decision]:
        self.buffer += data
        header_end = self.buffer.find(b"\r\n\r\n")
        match = _CONTENT_LENGTH_PATTERN.search(self.buffer, 0, header_end)
        if header_end < 0 or len(self.buffer) < header_end + 4 + (int(match[1]) if match else 0):
            return
        request, self.buffer = bytes(self.buffer), bytearray()
        if not self.limiter.admit_request(self):
            yield Decision(request)
            return
        header, body = _HTTP_REFUSALS[self.limiter.protocol]
        reply = f"HTTP/1.1 {header}\r\nContent-Length: {len(body)}\r\n\r\n"
        yield Decision((reply if request.startswith(b"HEAD ") else reply + body).encode(), is_refusal=True)


def _count_keys(value: Any) -> int:
    if isinstance(value, Mapping):
        return sum(len(child) if name == "$in" else _count_keys(child) for name, child in value.items())
    return sum(map(_count_keys, value)) if isinstance(value, list) else 0
