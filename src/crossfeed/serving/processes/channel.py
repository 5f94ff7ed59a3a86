"""Pickled messages between the writer and one of its readers, over a socket pair."""

import asyncio
import itertools
import logging
import pickle
import socket
from collections import deque
from collections.abc import Awaitable, Callable
from typing import Any, NamedTuple

from crossfeed.model.errors import CrossfeedError, TransientError

Handler = Callable[[Any], Awaitable[Any] | None]
"""Is called with each message in order. For a request, it returns what computes the reply."""
_STREAM_BUFFER_SIZE = 8 << 20
_logger = logging.getLogger(__name__)


class ChannelClosedError(TransientError):
    pass


class Failure(NamedTuple):
    """An error in a form that can be pickled, whatever the parameters of its constructor."""

    error_type: type[CrossfeedError]
    attributes: dict[str, Any]

    @staticmethod
    def from_error(error: Exception) -> "Failure":
        if not isinstance(error, CrossfeedError):
            _logger.error("internal error", exc_info=error)
            error = TransientError(f"internal error: {type(error).__name__}")
        return Failure(type(error), vars(error))

    def build_error(self) -> CrossfeedError:
        error = self.error_type.__new__(self.error_type, self.attributes["message"])
        vars(error).update(self.attributes)
        return error


class _Request(NamedTuple):
    """A `message` of None cancels the earlier request with this id."""

    request_id: int
    message: Any


class _Reply(NamedTuple):
    request_id: int
    value: Any


def encode_message(message: Any) -> bytes:
    data = pickle.dumps(message, 5)
    return len(data).to_bytes(8) + data


class Channel:
    """Must be created in the event loop. Messages arrive in the order of the calls that send them."""

    def __init__(self, connection: socket.socket, handler: Handler) -> None:
        self._connection = connection
        self._handler = handler
        self._loop = asyncio.get_running_loop()
        self._stream: asyncio.StreamWriter | None = None
        self._frames: deque[bytes] = deque()
        self._request_ids = itertools.count()
        self._replies: dict[int, asyncio.Future[Any]] = {}
        self._tasks: dict[int, asyncio.Task[None]] = {}
        self.is_closed = False

    def send_frame(self, frame: bytes) -> None:
        """Thread-safe. It never blocks."""
        if not self.is_closed:
            self._frames.append(frame)
            if asyncio._get_running_loop() is self._loop:
                self._flush_frames()
            else:
                self._loop.call_soon_threadsafe(self._flush_frames)

    def notify(self, message: Any) -> None:
        """Thread-safe."""
        self.send_frame(encode_message(message))

    def request(self, message: Any) -> asyncio.Future[Any]:
        """Send `message` at once. Cancelling the result cancels the peer's handler."""

        def end_request(reply: asyncio.Future[Any]) -> None:
            del self._replies[request_id]
            if reply.cancelled():
                self.notify(_Request(request_id, None))

        request_id = next(self._request_ids)
        self._replies[request_id] = reply = self._loop.create_future()
        reply.add_done_callback(end_request)
        self.notify(_Request(request_id, message))
        if self.is_closed:
            self._fail_requests()
        return reply

    def wait_for_reply(self, message: Any) -> Any:
        """Like `request`, for other threads than the event loop's."""

        async def fetch_reply() -> Any:
            return await self.request(message)

        return asyncio.run_coroutine_threadsafe(fetch_reply(), self._loop).result()

    async def run(self) -> None:
        """Return when the peer has ended."""
        reader, self._stream = await asyncio.open_unix_connection(
            sock=self._connection, limit=_STREAM_BUFFER_SIZE
        )
        self._flush_frames()
        try:
            while True:
                try:
                    data = await reader.readexactly(int.from_bytes(await reader.readexactly(8)))
                except (OSError, EOFError):
                    return
                self._receive_message(pickle.loads(data))
        finally:
            self.is_closed = True
            self._stream.transport.abort()
            self._fail_requests()
            for task in self._tasks.values():
                task.cancel()

    def _flush_frames(self) -> None:
        if self._stream and self._frames and not self._stream.is_closing():
            self._stream.write(b"".join([self._frames.popleft() for _ in range(len(self._frames))]))

    def _fail_requests(self) -> None:
        for reply in self._replies.values():
            if not reply.done():
                reply.set_exception(ChannelClosedError("another process of this node has ended"))

    def _receive_message(self, message: Any) -> None:
        match message:
            case _Reply(request_id, value):
                if (reply := self._replies.get(request_id)) and not reply.done():
                    if isinstance(value, Failure):
                        reply.set_exception(value.build_error())
                    else:
                        reply.set_result(value)
            case _Request(request_id, None):
                if task := self._tasks.get(request_id):
                    task.cancel()
            case _Request(request_id, request):
                result = self._handler(request)
                self._tasks[request_id] = task = asyncio.create_task(self._send_reply(request_id, result))
                task.add_done_callback(lambda _: self._tasks.pop(request_id))
                if asyncio.iscoroutine(result):  # The task may be canceled before it has started.
                    task.add_done_callback(lambda _: result.close())
            case _:
                self._handler(message)

    async def _send_reply(self, request_id: int, result: Awaitable[Any] | None) -> None:
        try:
            self.notify(_Reply(request_id, result and await result))
        except Exception as error:
            self.notify(_Reply(request_id, Failure.from_error(error)))
