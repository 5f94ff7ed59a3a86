"""A connection between two nodes, with requests, notifications and failure detection."""

import asyncio
import itertools
import logging
import struct
from collections.abc import Awaitable, Callable, Sequence
from typing import TypeVar

import msgspec
import pyarrow as pa

from crossfeed.cluster.transport.messages import Done, Failure, Message
from crossfeed.model.addresses import Address
from crossfeed.model.errors import (
    CrossfeedError,
    DataError,
    TableAlteredError,
    TransientError,
    UnreadableObjectError,
)

Handler = Callable[["Connection", Message, bytes], Awaitable[Message | None]]
"""Handles a message and its payload. Handlers start in the order of arrival, and run concurrently."""
ReplyT = TypeVar("ReplyT")

_MAX_SILENT_INTERVAL_COUNT = 6
_FRAME_PREFIX = struct.Struct("<IQ")
"""The sizes of the header and the payload. A heartbeat has 0, and its sender's timeout in milliseconds."""
_logger = logging.getLogger(__name__)


class PeerUnreachableError(TransientError):
    def __init__(self, message: str, address: Address) -> None:
        super().__init__(message)
        self.address = address


class _Envelope(msgspec.Struct, array_like=True):
    """`request_id` is 0 for a notification, positive for a request, and negated for its reply."""

    request_id: int
    message: Message


_DECODER = msgspec.msgpack.Decoder(_Envelope)


class Connection:
    """Both ends send a frame every other interval or more, and close when the other is silent for too long.

    Requests have no timeout of their own: they fail when the connection closes. Closing also cancels
    the handlers that are running for it.

    Heartbeats cost a process time for each of its connections. So each end asks for the timeout that it can
    afford, in every heartbeat, and both use the longer one.
    """

    def __init__(
        self,
        reader: asyncio.StreamReader,
        writer: asyncio.StreamWriter,
        handler: Handler,
        peer_name: str,
        get_silence_timeout: Callable[[], float],
    ) -> None:
        self.peer_name = peer_name
        self.closed = asyncio.Event()
        self._reader = reader
        self._writer = writer
        self._handler = handler
        self._request_ids = itertools.count(1)
        self._replies: dict[int, asyncio.Future[Message]] = {}
        self._silent_interval_count = 0
        self._has_sent_recently = False
        self._peer_timeout = 0.0
        self._tasks: set[asyncio.Task[None]] = set()
        self._start_task(self._read_frames())
        self._start_task(self._exchange_heartbeats(get_silence_timeout))

    def notify(self, message: Message, payload: Sequence[pa.Buffer] = ()) -> None:
        """Send `message` without waiting. It is lost if the connection closes."""
        self._send(_Envelope(0, message), payload)

    async def request(
        self, message: Message, reply_type: type[ReplyT], payload: Sequence[pa.Buffer] = ()
    ) -> ReplyT:
        """Send `message` and return the reply. Raises the handler's `DataError`, or `TransientError`."""
        if self.closed.is_set():
            raise TransientError(f"the connection to {self.peer_name} is closed")
        request_id = next(self._request_ids)
        self._replies[request_id] = asyncio.get_running_loop().create_future()
        try:
            self._send(_Envelope(request_id, message), payload)
            reply = await self._replies[request_id]
        finally:
            del self._replies[request_id]
        if isinstance(reply, Failure):
            if reply.unreachable_peer:
                raise PeerUnreachableError(reply.message, reply.unreachable_peer)
            if reply.unreadable_object_name:
                raise UnreadableObjectError(reply.message, reply.unreadable_object_name)
            if reply.is_table_altered:
                raise TableAlteredError(reply.message)
            if reply.is_data_error:
                raise DataError(reply.message, output_names=reply.output_names)
            raise TransientError(reply.message)
        if not isinstance(reply, reply_type):  # A node of another role has taken over the address.
            raise TransientError(f"{self.peer_name} does not handle {type(message).__name__}")
        return reply

    def close(self) -> None:
        self.closed.set()
        self._writer.transport.abort()
        for task in self._tasks:
            task.cancel()
        for reply in self._replies.values():
            if not reply.done():
                reply.set_result(Failure(f"the connection to {self.peer_name} was lost", False))

    def _start_task(self, coroutine: Awaitable[None]) -> None:
        task = asyncio.ensure_future(coroutine)
        self._tasks.add(task)
        task.add_done_callback(self._tasks.discard)

    def _send(self, envelope: _Envelope, payload: Sequence[pa.Buffer] = ()) -> None:
        header = msgspec.msgpack.encode(envelope)
        prefix = _FRAME_PREFIX.pack(len(header), sum(buffer.size for buffer in payload))
        self._write_frame(b"".join([prefix, header, *payload]))

    def _write_frame(self, frame: bytes) -> None:
        if not self._writer.is_closing():
            self._has_sent_recently = True
            self._writer.write(frame)

    async def _exchange_heartbeats(self, get_silence_timeout: Callable[[], float]) -> None:
        announced_timeout = silence_timeout = 0.0
        # Counting intervals instead of seconds keeps a stall of this process from looking like the peer's.
        while self._silent_interval_count < _MAX_SILENT_INTERVAL_COUNT:
            if (own_timeout := get_silence_timeout()) == announced_timeout and self._has_sent_recently:
                self._has_sent_recently = False
            else:
                self._write_frame(_FRAME_PREFIX.pack(0, round(1000 * own_timeout)))
            announced_timeout, silence_timeout = own_timeout, max(own_timeout, self._peer_timeout)
            await asyncio.sleep(silence_timeout / _MAX_SILENT_INTERVAL_COUNT)
            self._silent_interval_count += 1
        _logger.warning("%s has been silent for %.0f s", self.peer_name, silence_timeout)
        self.close()

    async def _read_bytes(self, size: int) -> bytes:
        """Read `size` bytes. Every part of a large frame counts as a sign of life."""
        parts = []
        while size:
            if not (part := await self._reader.read(size)):
                raise ConnectionResetError
            parts.append(part)
            size -= len(part)
            self._silent_interval_count = 0
        return b"".join(parts)

    async def _read_frames(self) -> None:
        try:
            while True:
                header_size, payload_size = _FRAME_PREFIX.unpack(await self._read_bytes(_FRAME_PREFIX.size))
                if header_size == 0:
                    self._peer_timeout = payload_size / 1000
                    continue
                envelope = _DECODER.decode(await self._read_bytes(header_size))
                payload = await self._read_bytes(payload_size)
                if envelope.request_id >= 0:
                    self._start_task(self._handle_message(envelope, payload))
                elif (reply := self._replies.get(-envelope.request_id)) and not reply.done():
                    reply.set_result(envelope.message)
        except OSError:
            pass
        except msgspec.DecodeError as error:
            _logger.error("%s sent a message that this release cannot read: %s", self.peer_name, error)
        finally:
            self.close()

    async def _handle_message(self, envelope: _Envelope, payload: bytes) -> None:
        reply: Message = Failure("the request was superseded", False)
        try:
            reply = await self._handler(self, envelope.message, payload) or Done()
        except CrossfeedError as error:
            address = error.address if isinstance(error, PeerUnreachableError) else None
            object_name = error.object_name if isinstance(error, UnreadableObjectError) else ""
            reply = Failure(
                str(error),
                isinstance(error, DataError),
                address,
                object_name,
                isinstance(error, TableAlteredError),
                error.output_names if isinstance(error, DataError) else (),
            )
        except Exception as error:
            _logger.exception("handling %s failed", type(envelope.message).__name__)
            reply = Failure(f"internal error: {error!r}", False)
        finally:
            if envelope.request_id:
                self._send(_Envelope(-envelope.request_id, reply))
