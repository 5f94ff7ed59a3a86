"""Connections to a server, within the query budget. No exception of the driver leaves this module."""

import socket
import threading
from collections.abc import Callable, Iterator
from contextlib import closing, contextmanager, suppress
from typing import Any, NamedTuple

import pymysql

from crossfeed.config.sources import MySqlConfig
from crossfeed.model.addresses import Address
from crossfeed.model.errors import ConfigError, CrossfeedError, LogGapError, TableLockedError, TransientError
from crossfeed.sources.context import ShardContext
from crossfeed.sources.keepalive import enable_keepalive
from crossfeed.sources.mysql.urls import TLS_HINT, build_driver_arguments, parse_url

Context = ShardContext[MySqlConfig]

TIMEOUT_SECONDS = 10
SCAN_TIMEOUT_SECONDS = 3600
# Results keep each column's own character set, which is how the binary log has them. An invalid date can
# be the bound of a key range. A generated primary key is in row events, so the catalog must show it.
_SESSION_SETTINGS = (
    "SET time_zone = '+00:00', sql_mode = 'ALLOW_INVALID_DATES', character_set_results = NULL, "
    "sql_quote_show_create = 1, sql_select_limit = 18446744073709551615, sql_big_selects = 1, "
    "sql_auto_is_null = 0, lock_wait_timeout = 1, net_write_timeout = 600, wait_timeout = 600, "
    "completion_type = 0 /*!80030 , show_gipk_in_create_table_and_information_schema = ON */"
)
_ACCESS_ERROR_CODES = (1044, 1045, 1049, 1130, 1251, 1698, 1820, 1862, 3118, 3159, 4151)
_PRIVILEGE_ERROR_CODES = (1142, 1143, 1227)
_NO_SUCH_TABLE, _LOCK_TIMEOUT, _BINLOG_UNREADABLE, _TLS_UNAVAILABLE = 1146, 1205, 1236, 2026


class ServerIdentity(NamedTuple):
    """`server_id` differs between a primary and its replicas. `database` is as the server spells it."""

    is_mariadb: bool
    version: tuple[int, ...]
    server_id: str
    database: str
    account: str

    @property
    def origin(self) -> str:
        return get_origin(self.server_id)


def get_origin(server_id: str) -> str:
    """Return the part of a `ServerIdentity.server_id` that is in the GTIDs of the server's transactions."""
    return server_id.partition(" at ")[0]


def quote_name(name: str) -> str:
    return "`" + name.replace("`", "``") + "`"


def quote_text(text: str) -> str:
    """Return a constant that needs no escapes, and takes the collation of its other operand."""
    return f"_utf8mb4 X'{text.encode().hex()}'"


class _MeteredConnection(pymysql.Connection):
    record_bytes: Callable[[int], None]

    def _read_bytes(self, num_bytes: int) -> bytes:
        self.record_bytes(num_bytes)
        return super()._read_bytes(num_bytes)  # type: ignore[misc]


class Connection:
    """To the URL's host, or to `address`. One thread uses it at a time. Any thread may `close` it."""

    _driver: Any

    def __init__(self, context: Context, address: Address | None = None) -> None:
        self.context, self.is_closed, self.url = context, False, parse_url(context.label, context.url)
        with self.translate_errors():
            self._driver = _MeteredConnection(
                **build_driver_arguments(context.label, self.url, address or self.url.address),
                autocommit=True,
                connect_timeout=TIMEOUT_SECONDS,
                read_timeout=TIMEOUT_SECONDS,
                write_timeout=TIMEOUT_SECONDS,
                program_name="crossfeed",
                defer_connect=True,
            )
            self._driver.record_bytes = context.record_bytes
            for _ in range(3):  # The handshake, and the driver's two statements.
                context.charge_request()
            self._driver.connect()
        self.socket: socket.socket = vars(self._driver)["_sock"]
        self.thread_id: int = self._driver.thread_id()
        try:
            enable_keepalive(self.socket)
            self.server = self._prepare_session()
        except BaseException:
            self.close()
            raise

    def query(self, sql: str, timeout: float = TIMEOUT_SECONDS) -> list[tuple[Any, ...]]:
        self.context.charge_request()
        with self.translate_errors(), self._driver.cursor() as cursor:
            self._driver._read_timeout = timeout
            cursor.execute(sql)
            return list(cursor.fetchall())

    def send_command(self, command: int, arguments: bytes) -> None:
        """Send a request whose reply the caller reads from `socket`."""
        self.context.charge_request()
        with self.translate_errors():
            self._driver._execute_command(command, arguments)

    def fetch_client_address(self, thread_id: int) -> str | None:
        """Return the host and the port of that thread's client, or None if this user has no such thread."""
        rows = self.query(f"SELECT host FROM information_schema.processlist WHERE id = {thread_id}")
        return rows[0][0] if rows else None

    def has_server_thread(self) -> bool:
        """Ask on another connection whether the server still runs a command of this one."""
        with closing(Connection(self.context)) as other:
            condition = f"id = {self.thread_id} AND command <> 'Sleep'"
            rows = other.query(f"SELECT 1 FROM information_schema.processlist WHERE {condition}")
            return bool(rows) and other.server == self.server

    def close(self) -> None:
        self.is_closed = True
        with suppress(OSError):
            self.socket.shutdown(socket.SHUT_RDWR)
        with suppress(OSError, pymysql.Error):
            self._driver.close()

    @contextmanager
    def translate_errors(self) -> Iterator[None]:
        try:
            yield
        except pymysql.Error as error:
            code, message = error.args if len(error.args) == 2 else (0, str(error))
            raise self.build_error(code, message or "the connection is closed") from None
        except (OSError, ValueError, AttributeError) as error:  # The last two follow a concurrent `close`.
            raise TransientError(f"{self.context.label}: {error}") from None

    def build_error(self, code: int, server_message: str) -> CrossfeedError:
        message = f"{self.context.label}: {server_message}"
        if code == _TLS_UNAVAILABLE or "CERTIFICATE_VERIFY_FAILED" in message:
            return ConfigError(message, TLS_HINT)
        if code in _ACCESS_ERROR_CODES:
            hint = "Check the URL's user, password, database and TLS options."
            return ConfigError(message, self.format_grants() if hasattr(self, "server") else hint)
        if code in _PRIVILEGE_ERROR_CODES:
            return ConfigError(message, self.format_grants())
        if code == _NO_SUCH_TABLE:
            return ConfigError(message, "Create the table, or remove it from the views.")
        if code == _LOCK_TIMEOUT:
            return TableLockedError(f"{self.context.label}: another session holds a lock on a table")
        if code == _BINLOG_UNREADABLE and "same server_" not in message:
            return LogGapError(message)
        return TransientError(message)

    def format_grants(self) -> str:
        return (
            f"Run: GRANT REPLICATION SLAVE, REPLICATION CLIENT ON *.* TO {self.server.account}; "
            f"GRANT SELECT ON {quote_name(self.server.database)}.* TO {self.server.account};"
        )

    def _prepare_session(self) -> ServerIdentity:
        is_mariadb = "mariadb" in self._driver.server_version.lower()
        unique_id = "concat(@@server_id, ' at ', @@hostname, ':', @@port)" if is_mariadb else "@@server_uuid"
        [(version, server_id, database, account)] = self.query(
            f"SELECT @@version, {unique_id}, database(), current_user()"
        )
        numbers = tuple(int(part) for part in version.partition("-")[0].split(".")[:3] if part.isdigit())
        if numbers < ((10, 5) if is_mariadb else (8, 0)):
            raise ConfigError(
                f"{self.context.label}: version {version} is not supported",
                "Upgrade to MySQL 8.0 or MariaDB 10.5, or later.",
            )
        self.query(f"{_SESSION_SETTINGS}, {'max_statement_time' if is_mariadb else 'max_execution_time'} = 0")
        self.query("SET SESSION TRANSACTION ISOLATION LEVEL READ COMMITTED, READ ONLY")
        user, _, host = account.rpartition("@")
        return ServerIdentity(
            is_mariadb, numbers, server_id, database, f"{quote_name(user)}@{quote_name(host)}"
        )


class ConnectionPool:
    """Connections to one server. A URL that comes to lead to another one is a `TransientError`."""

    def __init__(self, context: Context) -> None:
        self.context = context
        self._lock = threading.Lock()
        self._idle: list[Connection] = []
        self._open: set[Connection] = set()
        self._server_id: str | None = None
        self._stream_thread: tuple[int, str | None] | None = None
        self._is_closed = False

    def open_stream_connection(self) -> Connection:
        """Return the first connection. The server of each later one must have its thread.

        A copy of a server's disk has the same identifiers, and may run at the same time.
        """
        connection = self._open_connection()
        self._stream_thread = connection.thread_id, connection.fetch_client_address(connection.thread_id)
        return connection

    @contextmanager
    def open_temporary_connection(self) -> Iterator[Connection]:
        connection = self._open_connection()
        try:
            yield connection
        finally:
            self._discard(connection)

    @contextmanager
    def acquire(self, is_new: bool = False) -> Iterator[Connection]:
        """Lend a connection. With `is_new`, it replaces the idle ones."""
        with self._lock:
            replaced, self._idle = (self._idle, []) if is_new else ([], self._idle)
            idle = self._idle.pop() if self._idle else None
        for connection in replaced:
            self._discard(connection)
        connection = idle or self._open_connection()
        try:
            yield connection
        except BaseException:
            self._discard(connection)
            raise
        with self._lock:
            self._idle.append(connection)

    def close(self) -> None:
        with self._lock:
            self._is_closed, connections = True, list(self._open)
        for connection in connections:
            self._discard(connection)

    def _open_connection(self) -> Connection:
        connection = Connection(self.context)
        with self._lock:
            self._server_id = self._server_id or connection.server.server_id
            self._open.add(connection)
        try:
            if self._is_closed:
                raise TransientError(f"{self.context.label}: the session is closed")
            if self._server_id != connection.server.server_id:
                raise TransientError(f"{self.context.label}: the URL now leads to another server")
            if (thread := self._stream_thread) and connection.fetch_client_address(thread[0]) != thread[1]:
                raise TransientError(
                    f"{self.context.label}: the URL now leads to a server that is not sending the binary log"
                )
        except BaseException:
            self._discard(connection)
            raise
        return connection

    def _discard(self, connection: Connection) -> None:
        with self._lock:
            self._open.discard(connection)
        connection.close()
