"""Passes each client of a gateway to the reader with the fewest connections."""

import asyncio
import socket
from collections.abc import Awaitable
from contextlib import suppress
from typing import Any

from crossfeed.cluster.runtime.node import wait_for_event
from crossfeed.serving.administration.collector import ActivityCollector
from crossfeed.serving.processes import messages
from crossfeed.serving.processes.channel import ChannelClosedError
from crossfeed.serving.processes.pool import ReaderPool, ReaderProcess
from crossfeed.serving.wire.connections import KEY_LENGTH, ConnectionRegistry
from crossfeed.serving.wire.startup import CANCEL_REQUEST_PREFIX, STARTUP_TIMEOUT_SECONDS

_RETRY_DELAY = 0.01


class ClientRouter:
    """Runs in the writer's event loop, and knows which reader has each session."""

    def __init__(self, pool: ReaderPool, max_session_count: int) -> None:
        self._pool = pool
        self._registry = ConnectionRegistry(max_session_count)
        self._readers: dict[bytes, ReaderProcess] = {}
        self._tasks: set[asyncio.Task[None]] = set()
        self.collector = ActivityCollector(pool.broadcast_request)

    def add_client(self, client: socket.socket) -> None:
        if key := self._registry.add_connection():
            self._tasks.add(task := asyncio.create_task(self._route_client(key, client)))
            task.add_done_callback(self._tasks.remove)
        else:
            client.close()

    def remove_reader(self, reader: ReaderProcess) -> None:
        for key in [key for key, owner in self._readers.items() if owner is reader]:
            self._close_connection(key)

    async def drain_sessions(self) -> None:
        """Call it once no more clients are added."""
        for task in self._tasks:
            task.cancel()
        readers = set(self._readers.values())
        await asyncio.gather(
            *(item.channel.request(messages.DrainSessions()) for item in readers), return_exceptions=True
        )

    def handle_message(self, message: Any) -> Awaitable[Any] | None:
        match message:
            case messages.OpenSession(key):
                return self._open_session(key)
            case messages.CloseConnection(key):
                self._close_connection(key)
            case messages.CancelStatement(key):
                return self._cancel_statement(key)
        return self.collector.handle_message(message)

    async def _open_session(self, key: bytes) -> None:
        self._registry.open_session(key)

    async def _cancel_statement(self, key: bytes) -> None:
        """A client sends its next statement once this has returned, so it waits for the reader."""
        if reader := self._readers.get(key):
            with suppress(ChannelClosedError):
                await reader.channel.request(messages.CancelStatement(key))

    def _close_connection(self, key: bytes) -> None:
        self._registry.close_connection(key)
        if reader := self._readers.pop(key, None):
            reader.load -= 1

    async def _route_client(self, key: bytes, client: socket.socket) -> None:
        """A probe of the port, and a cancel request without TLS, need no reader."""
        with client, suppress(OSError):
            data = await _peek_bytes(client, length := len(CANCEL_REQUEST_PREFIX) + KEY_LENGTH)
            if len(data) == length and data.startswith(CANCEL_REQUEST_PREFIX):
                await self._cancel_statement(client.recv(length)[-KEY_LENGTH:])
            elif data:
                await self._send_client(key, client)
                return
        self._close_connection(key)

    async def _send_client(self, key: bytes, client: socket.socket) -> None:
        client.setblocking(True)
        while True:
            reader = await self._pool.acquire_reader(is_lasting=True)
            try:
                socket.send_fds(reader.client_sink, [key], [client.fileno()])
            except OSError:  # The reader is busy with earlier clients, or has just ended.
                reader.load -= 1
                await asyncio.sleep(_RETRY_DELAY)
            else:
                self._readers[key] = reader
                return


async def _peek_bytes(client: socket.socket, max_length: int) -> bytes:
    """Raises BlockingIOError if the client sends nothing."""
    loop, is_readable = asyncio.get_running_loop(), asyncio.Event()
    loop.add_reader(client, is_readable.set)
    try:
        await wait_for_event(is_readable, STARTUP_TIMEOUT_SECONDS)
    finally:
        loop.remove_reader(client)
    return client.recv(max_length, socket.MSG_PEEK)
