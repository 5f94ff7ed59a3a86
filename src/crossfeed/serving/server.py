"""Accepts PostgreSQL clients, and gives each a thread.

DuckDB's calls block, so a session is a thread with a blocking socket. The event loop accepts connections,
runs `confirm_version`, and interrupts statements that are canceled or past their timeout.
"""

import asyncio
import concurrent.futures
import contextlib
import errno
import itertools
import logging
import secrets
import select
import socket
import threading
import time
from collections.abc import Awaitable, Callable
from dataclasses import dataclass, field

from crossfeed.config.gateway import GatewayConfig
from crossfeed.model.errors import ConfigError, TransientError
from crossfeed.serving.admission import POLL_INTERVAL_SECONDS, AdmissionQueue, Cancellation
from crossfeed.serving.database import QueryDatabase
from crossfeed.serving.errors import FatalSqlError, SqlError, SqlState, build_sql_error
from crossfeed.serving.instance import has_exceeded_memory
from crossfeed.serving.protocol import ClientSocket
from crossfeed.serving.reader import ReaderContext
from crossfeed.serving.session import Session
from crossfeed.serving.startup import Authenticator, CancelRequest, is_loopback_address

_STARTUP_TIMEOUT_SECONDS = 10.0
# Connections beyond max_connections that may be in start-up, so that cancel requests still get through.
_SPARE_CONNECTION_COUNT = 100
_METADATA_SLOT_COUNT = 4

_logger = logging.getLogger(__name__)


def check_listen_address(config: GatewayConfig, host: str) -> None:
    """Raise ConfigError if `host` does not resolve, or would expose the views without a password."""
    try:
        addresses = socket.getaddrinfo(host or None, 0, type=socket.SOCK_STREAM, flags=socket.AI_PASSIVE)
    except (socket.gaierror, UnicodeError) as error:
        raise ConfigError(f"cannot resolve the listen address {host!r}: {error}") from None
    if not config.users and not all(is_loopback_address(str(address[4][0])) for address in addresses):
        raise ConfigError(
            f"the listen address {host!r} is not a loopback address, and the gateway has no users",
            'listen on 127.0.0.1, or add [gateway.users.NAME] with password = "${VARIABLE}"',
        )


async def serve_clients(
    database: QueryDatabase,
    config: GatewayConfig,
    host: str,
    port: int,
    confirm_version: Callable[[], Awaitable[None]],
) -> None:
    """Serve `database` until cancelled. On return, no session uses it any more.

    `confirm_version` is awaited before each transaction takes its snapshot. If it raises TransientError,
    the client's statement fails. Raises OSError if the address cannot be bound.
    """
    check_listen_address(config, host)
    server = _Server(database, config, confirm_version)
    with contextlib.ExitStack() as stack:
        tasks = [
            asyncio.create_task(server.accept_clients(stack.enter_context(listener)))
            for listener in _open_listeners(host, port)
        ]
        tasks += [asyncio.create_task(server.watch_statements()), asyncio.create_task(server.watch_memory())]
        try:
            await asyncio.gather(*tasks)
        finally:
            for task in tasks:
                task.cancel()
            await asyncio.wait(tasks)
            await server.close_connections()


def _open_listeners(host: str, port: int) -> list[socket.socket]:
    """Listen on each address of `host`, except those of an address family that this machine lacks."""
    listeners = []
    addresses = socket.getaddrinfo(host or None, port, type=socket.SOCK_STREAM, flags=socket.AI_PASSIVE)
    for family, _, _, _, address in dict.fromkeys(addresses):
        try:
            listeners.append(socket.create_server(address, family=family, backlog=1024))
        except OSError as error:
            is_last_option = address == addresses[-1][4] and not listeners
            if is_last_option or error.errno not in (errno.EADDRNOTAVAIL, errno.EAFNOSUPPORT):
                raise
    return listeners


@dataclass(eq=False)
class _Connection:
    client: ClientSocket
    cancellation: Cancellation = field(default_factory=Cancellation)


class _Server:
    def __init__(
        self, database: QueryDatabase, config: GatewayConfig, confirm_version: Callable[[], Awaitable[None]]
    ) -> None:
        self._loop = asyncio.get_running_loop()
        self._confirm_version = confirm_version
        self._authenticator = Authenticator(config)
        view_queue = AdmissionQueue(database.query_limits.slot_count)
        metadata_queue = AdmissionQueue(_METADATA_SLOT_COUNT)
        self._context = ReaderContext(
            config, database, view_queue, metadata_queue, self._wait_for_confirmation
        )
        self._max_session_count = config.max_connections
        self._session_slots = threading.Semaphore(config.max_connections)
        self._connections: dict[bytes, _Connection] = {}
        self._process_ids = itertools.count(1)

    async def accept_clients(self, listener: socket.socket) -> None:
        listener.setblocking(False)
        while True:
            try:
                client_socket, _ = await self._loop.sock_accept(listener)
            except OSError as error:
                _logger.warning("cannot accept a client: %s", error)
                await asyncio.sleep(1)
                continue
            if len(self._connections) >= self._max_session_count + _SPARE_CONNECTION_COUNT:
                client_socket.close()
                continue
            key = (next(self._process_ids) % 2**31).to_bytes(4) + secrets.token_bytes(4)
            self._connections[key] = _Connection(ClientSocket(client_socket))
            threading.Thread(target=self._serve_connection, args=[key], name="session", daemon=True).start()

    async def watch_statements(self) -> None:
        """Interrupt each running statement that is canceled, past its timeout, or without a client."""
        while True:
            await asyncio.sleep(POLL_INTERVAL_SECONDS)
            for connection in list(self._connections.values()):
                if connection.cancellation.running_seconds and _has_disconnected(connection.client):
                    error = FatalSqlError(SqlState.QUERY_CANCELED, "the client closed the connection")
                    connection.cancellation.cancel_statement(error)
                connection.cancellation.interrupt_if_canceled()

    async def watch_memory(self) -> None:
        """Cancel the longest-running statement before queries take the memory that the writer needs."""
        database = self._context.database
        with database.open_cursor() as cursor:
            while True:
                await asyncio.sleep(POLL_INTERVAL_SECONDS)
                cancellations = [connection.cancellation for connection in list(self._connections.values())]
                oldest = max(cancellations, key=lambda item: item.running_seconds, default=None)
                if (
                    oldest
                    and oldest.running_seconds > POLL_INTERVAL_SECONDS
                    and (has_exceeded_memory(cursor, database.query_limits))
                ):
                    oldest.cancel_statement(
                        build_sql_error("out of memory", "the query's state cannot be spilled to disk")
                    )

    async def close_connections(self) -> None:
        error = FatalSqlError(SqlState.ADMIN_SHUTDOWN, "the gateway is shutting down")
        while connections := list(self._connections.values()):
            for connection in connections:
                connection.cancellation.cancel_statement(error)
                with contextlib.suppress(OSError):
                    # SSLSocket.shutdown would switch the session's thread to plaintext.
                    socket.socket.shutdown(connection.client.socket, socket.SHUT_RDWR)
            await asyncio.sleep(POLL_INTERVAL_SECONDS)

    def _serve_connection(self, key: bytes) -> None:
        client = self._connections[key].client
        try:
            with contextlib.suppress(OSError):
                try:
                    self._run_session(key)
                except SqlError as error:
                    client.write_error(FatalSqlError(error.state, error.message, error.hint))
                    client.flush()
        finally:
            client.socket.close()
            del self._connections[key]

    def _run_session(self, key: bytes) -> None:
        connection = self._connections[key]
        client = connection.client
        client.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, True)
        client.socket.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, True)
        client.deadline = time.monotonic() + _STARTUP_TIMEOUT_SECONDS
        request = self._authenticator.accept_client(client)
        if isinstance(request, CancelRequest):
            if target := self._connections.get(request.key):
                error = SqlError(SqlState.QUERY_CANCELED, "canceling statement due to user request")
                target.cancellation.cancel_statement(error)
            return
        if not self._session_slots.acquire(blocking=False):
            raise FatalSqlError(
                SqlState.TOO_MANY_CONNECTIONS,
                f"the gateway already has {self._max_session_count} connections",
                "close some, or raise gateway.max_connections",
            )
        try:
            Session(client, self._context, request, connection.cancellation, key).serve_messages()
        finally:
            self._session_slots.release()

    def _wait_for_confirmation(self, cancellation: Cancellation) -> None:
        async def confirm_version() -> None:
            await self._confirm_version()

        future = asyncio.run_coroutine_threadsafe(confirm_version(), self._loop)
        try:
            while not concurrent.futures.wait([future], POLL_INTERVAL_SECONDS).done:
                cancellation.raise_if_canceled()
            future.result()
        except TransientError as error:
            raise SqlError(SqlState.CANNOT_CONNECT_NOW, error.message, error.hint) from None
        finally:
            future.cancel()


def _has_disconnected(client: ClientSocket) -> bool:
    """Return whether the client has closed its end. Only Linux reports this without a read."""
    poller = select.poll()
    with contextlib.suppress(ValueError):
        poller.register(client.socket, getattr(select, "POLLRDHUP", 0))
    return bool(poller.poll(0))
