"""Connections to a server, within the query budget. No exception of the driver leaves this module."""

import socket
import ssl
import threading
from collections.abc import Callable, Iterator
from contextlib import closing, contextmanager, suppress
from typing import Any, NamedTuple
from urllib.parse import parse_qsl, unquote, unquote_to_bytes, urlsplit

import pymysql

from crossfeed.config.sources import MySqlConfig
from crossfeed.model.errors import ConfigError, CrossfeedError, LogGapError, TableLockedError, TransientError
from crossfeed.sources.context import ShardContext
from crossfeed.sources.keepalive import enable_keepalive

Context = ShardContext[MySqlConfig]

TIMEOUT_SECONDS = 10
SCAN_TIMEOUT_SECONDS = 3600
_SSL_MODES = ("disabled", "preferred", "required", "verify_ca", "verify_identity")
_URL_OPTIONS = ("ssl_mode", "ssl_ca", "ssl_cert", "ssl_key")
_URL_HINT = (
    "Write mysql://USER:PASSWORD@HOST:PORT/DATABASE, with special characters percent-encoded. The options "
    f"are {', '.join(_URL_OPTIONS)}, and ssl_mode is one of {', '.join(_SSL_MODES)}."
)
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
_NO_SUCH_TABLE, _LOCK_TIMEOUT, _BINLOG_UNREADABLE = 1146, 1205, 1236


class ServerIdentity(NamedTuple):
    """`server_id` differs between a primary and its replicas. `database` is as the server spells it."""

    is_mariadb: bool
    version: tuple[int, ...]
    server_id: str
    database: str
    account: str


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
    """One thread uses it at a time. Any thread may `close` it."""

    _driver: Any

    def __init__(self, context: Context) -> None:
        self.context, self.is_closed = context, False
        with self.translate_errors():
            self._driver = _MeteredConnection(
                **_parse_url(context),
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

    def has_server_thread(self) -> bool:
        """Ask on another connection whether the server still runs a command of this one."""
        with closing(Connection(self.context)) as other:
            condition = f"id = {self._driver.thread_id()} AND command <> 'Sleep'"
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
        if code in _ACCESS_ERROR_CODES or "CERTIFICATE_VERIFY_FAILED" in message:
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
        self._is_closed = False

    def open_connection(self) -> Connection:
        """Return a new connection, which `close` closes."""
        connection = Connection(self.context)
        with self._lock:
            self._server_id = self._server_id or connection.server.server_id
            if not self._is_closed and self._server_id == connection.server.server_id:
                self._open.add(connection)
                return connection
        connection.close()
        problem = "the session is closed" if self._is_closed else "the URL now leads to another server"
        raise TransientError(f"{self.context.label}: {problem}")

    @contextmanager
    def acquire(self, is_new: bool = False) -> Iterator[Connection]:
        """Lend a connection. With `is_new`, it replaces the idle ones."""
        with self._lock:
            replaced, self._idle = (self._idle, []) if is_new else ([], self._idle)
            idle = self._idle.pop() if self._idle else None
        for connection in replaced:
            self._discard(connection)
        connection = idle or self.open_connection()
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

    def _discard(self, connection: Connection) -> None:
        with self._lock:
            self._open.discard(connection)
        connection.close()


def _parse_url(context: Context) -> dict[str, Any]:
    """Return the driver's arguments. A message quotes no part of the URL, which may hold a password."""
    try:
        url = urlsplit(context.url)
        options, port = dict(parse_qsl(url.query, strict_parsing=bool(url.query))), url.port
    except ValueError:
        raise ConfigError(f"{context.label}: the URL is malformed", _URL_HINT) from None
    mode = options.get("ssl_mode", "verify_identity" if "ssl_ca" in options else "preferred").lower()
    database = unquote(url.path.removeprefix("/"))
    has_all_parts = url.scheme in ("mysql", "mariadb") and url.hostname and url.username and database
    is_ambiguous = url.fragment or "@" in url.path + url.query
    if not has_all_parts or is_ambiguous or mode not in _SSL_MODES or options.keys() - {*_URL_OPTIONS}:
        raise ConfigError(f"{context.label}: the URL lacks a part, or has an unknown option", _URL_HINT)
    arguments = {
        "host": url.hostname,
        "port": port or 3306,
        "user": unquote(url.username or ""),
        "password": unquote_to_bytes(url.password or ""),
        "database": database,
        "ssl_disabled": mode == "disabled",
    }
    if mode == "disabled" or (mode == "preferred" and "ssl_cert" not in options):
        return arguments
    try:
        tls = ssl.create_default_context(cafile=options.get("ssl_ca"))
        if "ssl_cert" in options:
            tls.load_cert_chain(options["ssl_cert"], options.get("ssl_key"))
    except OSError as error:
        raise ConfigError(f"{context.label}: cannot load ssl_ca, ssl_cert or ssl_key: {error}") from None
    tls.check_hostname = mode == "verify_identity"
    tls.verify_mode = ssl.CERT_REQUIRED if mode.startswith("verify") else ssl.CERT_NONE
    return arguments | {"ssl": tls}
