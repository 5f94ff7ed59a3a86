"""Runs one process's share of a gateway's sessions, each in a thread.

DuckDB's calls block, so a session is a thread with a blocking socket. The event loop runs `confirm_version`,
and interrupts statements that are canceled or past their timeout.
"""

import asyncio
import contextlib
import logging
import select
import socket
import threading
import time
from dataclasses import dataclass, field
from typing import Any, Protocol

from crossfeed.config.gateway import UserConfig
from crossfeed.serving.administration.messages import CollectActivity, SignalSession
from crossfeed.serving.admission import POLL_INTERVAL_SECONDS, Cancellation
from crossfeed.serving.context import ReaderContext
from crossfeed.serving.definitions.service import StoredDefinitions
from crossfeed.serving.errors import FatalSqlError, SqlError, SqlState, translate_transient_errors
from crossfeed.serving.sessions.session import Session
from crossfeed.serving.subscriptions.history import SubscriptionHistory
from crossfeed.serving.watchdog import watch_queries
from crossfeed.serving.wire.protocol import ClientSocket
from crossfeed.serving.wire.startup import STARTUP_TIMEOUT_SECONDS, Authenticator, CancelRequest, Login
from crossfeed.sources.keepalive import enable_keepalive

_DISCONNECTION_POLL_INTERVAL, _TERMINATION_TIMEOUT = 0.5, 2.0

_logger = logging.getLogger(__name__)


class SessionDirectory(Protocol):
    """The connections of all of a gateway's processes, by key. Its methods may block."""

    def open_session(self, key: bytes) -> None:
        """Raises FatalSqlError if there are too many."""

    def close_connection(self, key: bytes) -> None: ...

    def cancel_statement(self, key: bytes) -> None: ...


@dataclass(eq=False)
class _Connection:
    client: ClientSocket
    cancellation: Cancellation = field(default_factory=Cancellation)
    login: Login | None = None
    termination_error: FatalSqlError | None = None

    def terminate(self, error: FatalSqlError, direction: int = socket.SHUT_RDWR) -> None:
        """With SHUT_RD, the client can still be sent `error`."""
        self.termination_error = error
        self.cancellation.cancel_statement(error)
        with contextlib.suppress(OSError):
            # SSLSocket.shutdown would switch the session's thread to plaintext.
            socket.socket.shutdown(self.client.socket, direction)


class SessionServer:
    def __init__(self, context: ReaderContext, allows_anonymous: bool, directory: SessionDirectory) -> None:
        self._context = context
        self._authenticator = Authenticator(context.config, allows_anonymous)
        self._directory = directory
        self._connections: dict[bytes, _Connection] = {}
        self._next_poll_at = 0.0
        self._is_draining = False

    async def run(self) -> None:
        """Serve until cancelled. On return, no session uses the database any more."""
        try:
            await watch_queries(self._context.database, self._poll_connections)
        finally:
            await self._close_connections()

    def start_connection(self, key: bytes, client: socket.socket) -> None:
        self._connections[key] = _Connection(ClientSocket(client))
        threading.Thread(target=self._serve_connection, args=[key], name="session", daemon=True).start()

    def cancel_statement(self, key: bytes) -> None:
        if target := self._connections.get(key):
            error = SqlError(SqlState.QUERY_CANCELED, "canceling statement due to user request")
            target.cancellation.cancel_statement(error)

    async def answer_administration(self, request: CollectActivity | SignalSession) -> Any:
        if isinstance(request, CollectActivity):
            return self._context.activity.collect_activity(request.lists_sessions)
        for key, target in list(self._connections.items()):
            is_permitted = target.login and request.user_name in (None, target.login.user_name)
            if int.from_bytes(key[:4]) != request.process_id or not is_permitted:
                continue
            if request.terminates:
                message = "terminating connection due to administrator command"
                target.terminate(error := FatalSqlError(SqlState.ADMIN_SHUTDOWN, message), socket.SHUT_RD)
                self._context.loop.call_later(_TERMINATION_TIMEOUT, target.terminate, error)
            else:
                self.cancel_statement(key)
        return None

    async def drain_sessions(self) -> None:
        """End each session after its running statement."""
        self._is_draining = True
        while connections := list(self._connections.values()):
            for connection in connections:
                with contextlib.suppress(OSError):
                    socket.socket.shutdown(connection.client.socket, socket.SHUT_RD)
            await asyncio.sleep(POLL_INTERVAL_SECONDS)

    def find_problem(self) -> str | None:
        """Return why queries fail."""
        problems = filter(None, (server.find_problem() for server in self._context.analyzers.list_servers()))
        return next((f"its PostgreSQL server {problem}" for problem in problems), None)

    def _poll_connections(self) -> list[Cancellation]:
        """Cancel each running statement whose client has gone, and return every session's cancellation."""
        connections = list(self._connections.values())
        if is_due := time.monotonic() >= self._next_poll_at:
            self._next_poll_at = time.monotonic() + _DISCONNECTION_POLL_INTERVAL
            self._context.analyzers.resume_backends()
        for connection in connections if is_due and not self._is_draining else ():
            if connection.cancellation.running_seconds and _has_disconnected(connection.client):
                error = FatalSqlError(SqlState.QUERY_CANCELED, "the client closed the connection")
                connection.cancellation.cancel_statement(error)
        return [connection.cancellation for connection in connections]

    def set_definitions(self, definitions: StoredDefinitions) -> None:
        self._context.definitions = definitions

    def set_subscription_history(self, history: SubscriptionHistory) -> None:
        self._context.subscription_history = history

    def set_users(self, users: dict[str, UserConfig]) -> None:
        """Also end each session whose user has lost a right. Any thread may call this."""
        self._context.config = self._context.config.model_copy(update={"users": users})
        self._authenticator.set_users(users)
        for connection in list(self._connections.values()):
            if (login := connection.login) and self._authenticator.is_revoked(login):
                _logger.info("ending a session of user %r, whose rights have changed", login.user_name)
                connection.terminate(_build_revocation_error(login))

    async def _close_connections(self) -> None:
        error = _build_shutdown_error()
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
                except ConnectionResetError:
                    if (cause := self._connections[key].termination_error) or self._is_draining:
                        client.write_error(cause or _build_shutdown_error())
                        client.flush()
        finally:
            self._directory.close_connection(key)
            client.close()
            del self._connections[key]

    def _run_session(self, key: bytes) -> None:
        connection = self._connections[key]
        client = connection.client
        client.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, True)
        enable_keepalive(client.socket)
        client.deadline = time.monotonic() + STARTUP_TIMEOUT_SECONDS
        request = self._authenticator.accept_client(client)
        if isinstance(request, CancelRequest):
            self._directory.cancel_statement(request.key)
            return
        connection.login = request
        if self._authenticator.is_revoked(request):  # `set_users` may have run during the login.
            raise _build_revocation_error(request)
        with translate_transient_errors():
            self._directory.open_session(key)
        connection.cancellation.user_name = request.user_name
        Session(client, self._context, request, connection.cancellation, key).serve_messages()


def _build_shutdown_error() -> FatalSqlError:
    return FatalSqlError(SqlState.ADMIN_SHUTDOWN, "the gateway is shutting down")


def _build_revocation_error(login: Login) -> FatalSqlError:
    return FatalSqlError(SqlState.ADMIN_SHUTDOWN, f'the rights of user "{login.user_name}" have changed')


def _has_disconnected(client: ClientSocket) -> bool:
    """Return whether the client has closed its end. Only Linux reports this without a read."""
    poller = select.poll()
    with contextlib.suppress(ValueError):
        poller.register(client.socket, getattr(select, "POLLRDHUP", 0))
    return bool(poller.poll(0))
