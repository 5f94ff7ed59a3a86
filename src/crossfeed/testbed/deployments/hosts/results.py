"""How hosts learn each other's progress and results: read-only HTTP, with MessagePack bodies."""

import threading
import time
from collections.abc import Callable
from contextlib import suppress
from http import HTTPStatus
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from typing import Any, TypeVar

import msgspec
import urllib3

from crossfeed.model.addresses import Address
from crossfeed.model.errors import CrossfeedError, TransientError
from crossfeed.testbed.servers.ports import get_bind_host

ValueT = TypeVar("ValueT")

_LONG_POLL_SECONDS = 20


class ResultServer(ThreadingHTTPServer):
    """Serves a host's results by name. A request waits until the result is published."""

    request_queue_size = 2048

    def __init__(self, address: Address) -> None:
        super().__init__((get_bind_host(address.host), address.port), _RequestHandler)
        self._results: dict[str, Callable[[bytes], object]] = {}
        self._failure: str | None = None
        self._condition = threading.Condition()
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def publish_value(self, name: str, value: object) -> None:
        self.publish_function(name, lambda _: value, None)

    def publish_function(self, name: str, compute: Callable[[Any], object], argument_type: Any) -> None:
        """Publish a result that depends on the request's argument, such as a position."""
        with self._condition:
            self._results[name] = lambda body: compute(msgspec.msgpack.decode(body, type=argument_type))
            self._condition.notify_all()

    def publish_failure(self, message: str) -> None:
        """Fail the requests for results that are not published."""
        with self._condition:
            self._failure = message
            self._condition.notify_all()

    def create_response(self, name: str, body: bytes) -> tuple[HTTPStatus, bytes]:
        with self._condition:
            self._condition.wait_for(lambda: name in self._results or self._failure, _LONG_POLL_SECONDS)
        if name in self._results:
            try:
                return HTTPStatus.OK, msgspec.msgpack.encode(self._results[name](body))
            except Exception as error:
                return HTTPStatus.INTERNAL_SERVER_ERROR, repr(error).encode()
        if self._failure:
            return HTTPStatus.INTERNAL_SERVER_ERROR, self._failure.encode()
        return HTTPStatus.NO_CONTENT, b""


class _RequestHandler(BaseHTTPRequestHandler):
    server: ResultServer

    def do_POST(self) -> None:
        argument = self.rfile.read(int(self.headers["Content-Length"]))
        status, body = self.server.create_response(self.path[1:], argument)
        with suppress(ConnectionError):
            self.send_response_only(status)
            self.send_header("Content-Length", str(len(body)))
            self.end_headers()
            self.wfile.write(body)


def fetch_result(
    address: Address,
    name: str,
    value_type: type[ValueT],
    argument: object = None,
    unreachable_timeout: float = 300.0,
) -> ValueT:
    """Wait for a result, for as long as its host is never unreachable for `unreachable_timeout` seconds."""
    body, reached_at = msgspec.msgpack.encode(argument), time.monotonic()
    timeout = urllib3.Timeout(connect=10, read=2 * unreachable_timeout)
    while True:
        try:
            with urllib3.HTTPConnectionPool(*address, timeout=timeout, retries=False) as pool:
                response = pool.request("POST", f"/{name}", body=body)
        except urllib3.exceptions.HTTPError as error:
            if time.monotonic() - reached_at > unreachable_timeout:
                raise TransientError(f"cannot fetch {name} from {address}: {error}") from None
            time.sleep(1)
            continue
        if response.status == HTTPStatus.OK:
            return msgspec.msgpack.decode(response.data, type=value_type)
        if response.status != HTTPStatus.NO_CONTENT:
            raise CrossfeedError(f"{address.host} has failed: {response.data.decode()}")
        reached_at = time.monotonic()
