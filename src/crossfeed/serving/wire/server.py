"""Accepts PostgreSQL clients, and gives each a thread.

DuckDB's calls block, so a session is a thread with a blocking socket. The event loop accepts connections,
runs `confirm_version`, and interrupts statements that are canceled or past their timeout.
"""

import asyncio
import contextlib
import errno
import itertools
import logging
import secrets
import select
import socket
import threading
import time
from collections.abc import Callable
from dataclasses import dataclass, field

from crossfeed.config.gateway import GatewayConfig, UserConfig
from crossfeed.config.pipeline import Config
from crossfeed.model.errors import ConfigError
from crossfeed.serving.admission import POLL_INTERVAL_SECONDS, Cancellation
from crossfeed.serving.context import ReaderContext
from crossfeed.serving.errors import FatalSqlError, SqlError, SqlState
from crossfeed.serving.watchdog import watch_queries
from crossfeed.serving.wire.protocol import ClientSocket
from crossfeed.serving.wire.session import Session
from crossfeed.serving.wire.startup import Authenticator, CancelRequest, Login, is_loopback_address

_STARTUP_TIMEOUT_SECONDS = 10.0
# Connections beyond max_connections that may be in start-up, so that cancel requests still get through.
_SPARE_CONNECTION_COUNT = 100
_DISCONNECTION_POLL_INTERVAL = 0.5

_logger = logging.getLogger(__name__)


def _is_loopback_host(host: str) -> bool:
    try:
        addresses = socket.getaddrinfo(host or None, 0, type=socket.SOCK_STREAM, flags=socket.AI_PASSIVE)
    except (socket.gaierror, UnicodeError) as error:
        raise ConfigError(f"cannot resolve the listen address {host!r}: {error}") from None
    return all(is_loopback_address(str(address[4][0])) for address in addresses)


def check_listen_address(config: GatewayConfig, host: str) -> None:
    """Raise ConfigError if `host` does not resolve, or would expose the views without a password or TLS."""
    if _is_loopback_host(host):
        return
    if not config.users:
        raise ConfigError(
            f"the listen address {host!r} is not a loopback address, and the gateway has no users",
            'listen on 127.0.0.1, or add [gateway.users.NAME] with password = "${VARIABLE}"',
        )
    if not (config.tls_certificate_file or config.allow_plaintext):
        raise ConfigError(
            f"the listen address {host!r} is not a loopback address, and the gateway has no certificate",
            "set gateway.tls_certificate_file and gateway.tls_key_file, or gateway.allow_plaintext = true",
        )


async def serve_clients(
    context: ReaderContext,
    host: str,
    port: int,
    subscribe: Callable[[Callable[[Config], None]], None] = lambda handler: None,
) -> None:
    """Serve until cancelled. On return, no session uses the database any more.

    `subscribe` registers a handler of new configurations. Raises OSError if the address cannot be bound.
    """
    check_listen_address(context.config, host)
    server = _Server(context, allows_anonymous=_is_loopback_host(host))
    subscribe(lambda config: server.set_users(config.gateway.users))
    with contextlib.ExitStack() as stack:
        listeners = list(map(stack.enter_context, _open_listeners(host, port)))
        stack.callback(context.analyzers.stop_servers)
        await asyncio.to_thread(context.analyzers.start_server)
        tasks = [asyncio.create_task(server.accept_clients(listener)) for listener in listeners]
        tasks.append(asyncio.create_task(watch_queries(context.database, server.poll_connections)))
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
    login: Login | None = None

    def terminate(self, error: FatalSqlError) -> None:
        self.cancellation.cancel_statement(error)
        with contextlib.suppress(OSError):
            # SSLSocket.shutdown would switch the session's thread to plaintext.
            socket.socket.shutdown(self.client.socket, socket.SHUT_RDWR)


class _Server:
    def __init__(self, context: ReaderContext, allows_anonymous: bool) -> None:
        self._context = context
        self._authenticator = Authenticator(context.config, allows_anonymous)
        self._max_session_count = context.config.max_connections
        self._session_slots = threading.Semaphore(self._max_session_count)
        self._connections: dict[bytes, _Connection] = {}
        self._next_poll_at = 0.0
        self._process_ids = itertools.count(1)

    async def accept_clients(self, listener: socket.socket) -> None:
        listener.setblocking(False)
        while True:
            try:
                client_socket, _ = await self._context.loop.sock_accept(listener)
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

    def poll_connections(self) -> list[Cancellation]:
        """Cancel each running statement whose client has gone, and return every session's cancellation."""
        connections = list(self._connections.values())
        if is_due := time.monotonic() >= self._next_poll_at:
            self._next_poll_at = time.monotonic() + _DISCONNECTION_POLL_INTERVAL
            self._context.analyzers.resume_backends()
        for connection in connections if is_due else ():
            if connection.cancellation.running_seconds and _has_disconnected(connection.client):
                error = FatalSqlError(SqlState.QUERY_CANCELED, "the client closed the connection")
                connection.cancellation.cancel_statement(error)
        return [connection.cancellation for connection in connections]

    def set_users(self, users: dict[str, UserConfig]) -> None:
        """Also end each session whose user has lost a right. Any thread may call this."""
        self._context.config = self._context.config.model_copy(update={"users": users})
        self._authenticator.set_users(users)
        for connection in list(self._connections.values()):
            if (login := connection.login) and self._authenticator.is_revoked(login):
                _logger.info("ending a session of user %r, whose rights have changed", login.user_name)
                connection.terminate(_build_revocation_error(login))

    async def close_connections(self) -> None:
        error = FatalSqlError(SqlState.ADMIN_SHUTDOWN, "the gateway is shutting down")
        while connections := list(self._connections.values()):
            for connection in connections:
                connection.terminate(error)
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
            client.close()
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
        connection.login = request
        if self._authenticator.is_revoked(request):  # `set_users` may have run during the login.
            raise _build_revocation_error(request)
        if not self._session_slots.acquire(blocking=False):
            raise FatalSqlError(
                SqlState.TOO_MANY_CONNECTIONS,
                f"the gateway already has {self._max_session_count} connections",
                "close some, or raise gateway.max_connections",
            )
        connection.cancellation.user_name = request.user_name
        try:
            Session(client, self._context, request, connection.cancellation, key).serve_messages()
        finally:
            self._session_slots.release()


def _build_revocation_error(login: Login) -> FatalSqlError:
    return FatalSqlError(SqlState.ADMIN_SHUTDOWN, f'the rights of user "{login.user_name}" have changed')


def _has_disconnected(client: ClientSocket) -> bool:
    """Return whether the client has closed its end. Only Linux reports this without a read."""
    poller = select.poll()
    with contextlib.suppress(ValueError):
        poller.register(client.socket, getattr(select, "POLLRDHUP", 0))
    return bool(poller.poll(0))
