"""A gateway's listening sockets, and the count of its connections."""

import asyncio
import errno
import itertools
import logging
import secrets
import socket
import threading
from collections.abc import Callable
from contextlib import ExitStack

from crossfeed.config.gateway import GatewayConfig
from crossfeed.model.errors import ConfigError
from crossfeed.serving.errors import FatalSqlError, SqlState
from crossfeed.serving.wire.startup import is_loopback_address

KEY_LENGTH = 8
# Connections beyond max_connections that may be in start-up, so that cancel requests still get through.
_SPARE_CONNECTION_COUNT = 100
_logger = logging.getLogger(__name__)


def is_loopback_host(host: str) -> bool:
    try:
        addresses = socket.getaddrinfo(host or None, 0, type=socket.SOCK_STREAM, flags=socket.AI_PASSIVE)
    except (socket.gaierror, UnicodeError) as error:
        raise ConfigError(f"cannot resolve the listen address {host!r}: {error}") from None
    return all(is_loopback_address(str(address[4][0])) for address in addresses)


def check_listen_address(config: GatewayConfig, host: str) -> None:
    """Raise ConfigError if `host` does not resolve, or would expose the views without a password or TLS."""
    if is_loopback_host(host):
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


def bind_listeners(host: str, port: int) -> list[socket.socket]:
    """Bind each address of `host`, except those of an address family that this machine lacks.

    Connections are refused until `accept_clients` is called. Raises OSError.
    """
    listeners = []
    addresses = socket.getaddrinfo(host or None, port, type=socket.SOCK_STREAM, flags=socket.AI_PASSIVE)
    for family, _, _, _, address in dict.fromkeys(addresses):
        try:
            with ExitStack() as stack:
                listener = stack.enter_context(socket.socket(family))
                listener.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, True)
                if family == socket.AF_INET6:
                    listener.setsockopt(socket.IPPROTO_IPV6, socket.IPV6_V6ONLY, True)
                listener.bind(address)
                stack.pop_all()
            listeners.append(listener)
        except OSError as error:
            is_last_option = address == addresses[-1][4] and not listeners
            if is_last_option or error.errno not in (errno.EADDRNOTAVAIL, errno.EAFNOSUPPORT):
                raise
    return listeners


async def accept_clients(listener: socket.socket, add_client: Callable[[socket.socket], None]) -> None:
    """`add_client` gets non-blocking sockets. Raises OSError if another process has taken the address."""
    with listener:
        listener.listen(1024)
        listener.setblocking(False)
        while True:
            try:
                client, _ = await asyncio.get_running_loop().sock_accept(listener)
            except OSError as error:
                _logger.warning("cannot accept a client: %s", error)
                await asyncio.sleep(1)
            else:
                add_client(client)


class ConnectionRegistry:
    """A connection's *key* is the process id and the secret of its BackendKeyData. Thread-safe."""

    def __init__(self, max_session_count: int) -> None:
        self._max_session_count = max_session_count
        self._lock = threading.Lock()
        self._process_ids = itertools.count(1)
        self._connection_keys: set[bytes] = set()
        self._session_keys: set[bytes] = set()

    def add_connection(self) -> bytes | None:
        """Return a new key, or None if there are too many connections."""
        with self._lock:
            if len(self._connection_keys) >= self._max_session_count + _SPARE_CONNECTION_COUNT:
                return None
            key = (next(self._process_ids) % 2**31).to_bytes(4) + secrets.token_bytes(4)
            self._connection_keys.add(key)
            return key

    def open_session(self, key: bytes) -> None:
        """Count a connection that has logged in. Raises FatalSqlError."""
        with self._lock:
            if len(self._session_keys) >= self._max_session_count:
                raise FatalSqlError(
                    SqlState.TOO_MANY_CONNECTIONS,
                    f"the gateway already has {self._max_session_count} connections",
                    "close some, or raise gateway.max_connections",
                )
            self._session_keys |= {key} & self._connection_keys

    def close_connection(self, key: bytes) -> None:
        with self._lock:
            self._connection_keys.discard(key)
            self._session_keys.discard(key)
