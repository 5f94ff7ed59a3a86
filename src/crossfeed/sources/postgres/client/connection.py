"""Connections with timeouts, and the translation of driver errors."""

import re
import socket
import struct
import threading
import time
from collections.abc import Iterator, Sequence
from contextlib import AbstractContextManager, closing, contextmanager, suppress
from typing import Any

import psycopg
from psycopg import generators, pq
from psycopg.abc import Params, PQGen, Query
from psycopg.conninfo import conninfo_attempts, conninfo_to_dict

from crossfeed.model.errors import (
    ConfigError,
    CrossfeedError,
    DataError,
    LogGapError,
    TableLockedError,
    TransientError,
)
from crossfeed.sources import keepalive
from crossfeed.sources.context import ShardContext
from crossfeed.sources.postgres.client import pooler
from crossfeed.sources.rate_limit import ThrottledError, retry_throttled

RESPONSE_TIMEOUT_SECONDS = 10
OTHER_HOST_TIMEOUT_SECONDS = 2
LONG_TIMEOUT_SECONDS = 600
"""For requests that scan a sample of a table or wait for the application's open transactions."""

# Keys are stored as text in chunk descriptors, so their format must not depend on the role's settings.
# The search path includes the schemas of types such as citext, whose operators must agree with their order.
_SESSION_SETTINGS = """
SET DateStyle = ISO; SET IntervalStyle = postgres; SET TimeZone = UTC; SET extra_float_digits = 3;
SET bytea_output = hex; SET row_security = off; SET synchronous_commit = local; SET jit = off;
SET xmloption = content;
SET default_transaction_isolation = 'read committed'; SET default_transaction_read_only = off;
SET statement_timeout = 0; SET lock_timeout = '5s'; SET idle_in_transaction_session_timeout = '10min';
SELECT pg_catalog.set_config('search_path', pg_catalog.concat_ws(',', 'pg_catalog',
    (SELECT pg_catalog.string_agg(DISTINCT opcnamespace::regnamespace::text, ',') FROM pg_catalog.pg_opclass
     JOIN pg_catalog.pg_am ON pg_am.oid = opcmethod WHERE opcdefault AND amname = 'btree')), false);
SELECT set_config(name, '0', false) FROM pg_settings
WHERE name IN ('transaction_timeout', 'idle_session_timeout')
"""
_SERVER_QUERY = f"""
SELECT extract(epoch FROM pg_catalog.pg_postmaster_start_time()), pg_catalog.pg_is_in_recovery(),
    pg_catalog.pg_backend_pid(), pg_catalog.current_setting('{pooler.TOKEN_SETTING}', true),
    (SELECT source = 'client' FROM pg_catalog.pg_settings WHERE name = 'application_name')
"""
_ADDRESS_KEYS = ("host", "hostaddr", "port")
_RECEIVED_BYTE_COUNT = struct.Struct("128xQ")  # tcpi_bytes_received in Linux's struct tcp_info.
_CONNECTION_LIMIT_PATTERN = (
    "too many (clients|connections)|connection slots are reserved|exceeds .?max_wal_senders"
)
# libpq reports no SQLSTATE for a failed connection.
_CONNECTION_HINTS = {
    "password": "Correct the user name and password in the source's URL.",
    "pg_hba.conf": "Add a line for this user, database and client address to pg_hba.conf, and reload it.",
    "certificate|SSL was required|sslmode": "Correct sslmode and sslrootcert in the source's URL.",
    "(database|role) .* does not exist": "Correct the user and database names in the source's URL.",
    "permission denied|not permitted to log in|replication role": (
        "Give the role the LOGIN and REPLICATION attributes, and CONNECT on the database."
    ),
}


class Connection(psycopg.Connection[tuple[Any, ...]]):
    """An autocommit connection whose requests observe the query budget, a timeout and `cancelled`."""

    context: ShardContext
    cancelled: threading.Event
    server_start_time: object
    is_standby: bool
    server_pid: int
    startup_token: str | None
    has_startup_name: bool
    timeout: float = RESPONSE_TIMEOUT_SECONDS
    last_request_time = 0.0
    _recorded_byte_count = 0

    @property
    def stores_utf8(self) -> bool:
        """Whether text has the same bytes in the server as here."""
        return self.info.parameter_status("server_encoding") in ("UTF8", "SQL_ASCII")

    def query(
        self, statement: Query, parameters: Params | None = None, timeout: float = RESPONSE_TIMEOUT_SECONDS
    ) -> list[tuple[Any, ...]]:
        """Run `statement` and return its rows."""
        self._charge_request()
        self.timeout = timeout
        cursor = self.execute(statement, parameters)  # type: ignore[arg-type]
        return cursor.fetchall() if cursor.description else []

    def query_binary(
        self,
        statement: str,
        parameters: Sequence[bytes | None],
        type_oids: Sequence[int] | None,
        timeout: float = LONG_TIMEOUT_SECONDS,
    ) -> list[list[bytes | None]]:
        """Run `statement` with parameters and results in the binary wire format."""
        result = self.fetch_binary_result(statement, parameters, type_oids, timeout)
        return [
            [result.get_value(row, column) for column in range(result.nfields)]
            for row in range(result.ntuples)
        ]

    def fetch_binary_result(
        self,
        statement: str,
        parameters: Sequence[bytes | None],
        type_oids: Sequence[int] | None,
        timeout: float,
    ) -> pq.abc.PGresult:
        """Like `query_binary`, but create no Python object for a value."""
        self._charge_request()
        formats = [pq.Format.BINARY] * len(parameters)
        self.pgconn.send_query_params(statement.encode(), parameters, type_oids, formats, pq.Format.BINARY)
        return self.read_results(timeout)[0]

    def fetch_results(
        self, statements: str, timeout: float = RESPONSE_TIMEOUT_SECONDS
    ) -> list[pq.abc.PGresult]:
        """Run `statements` in one request, and return the result of each."""
        self._charge_request()
        self.pgconn.send_query(statements.encode())
        return self.read_results(timeout)

    def start_copy(self, statement: str, timeout: float = RESPONSE_TIMEOUT_SECONDS) -> None:
        """Send a statement that makes the server stream CopyData messages."""
        self.fetch_results(statement, timeout)

    def read_results(self, timeout: float = RESPONSE_TIMEOUT_SECONDS) -> list[pq.abc.PGresult]:
        """Return the pending request's results, or raise its error."""
        self.timeout = timeout
        results = self.wait(generators.execute(self.pgconn))
        for result in results:
            if result.status == pq.ExecStatus.FATAL_ERROR:
                raise psycopg.errors.error_from_result(result)
        return results

    def is_terminated(self) -> bool:
        """Return whether the server has closed this idle connection. Sends nothing."""
        with suppress(psycopg.Error):
            self.pgconn.consume_input()  # The server's last message.
            self.pgconn.consume_input()
        return self.closed

    def record_received_bytes(self) -> None:
        """Add the TCP payload that has arrived since the last call to the meter. It includes TLS records."""
        with suppress(OSError, psycopg.Error):  # A Unix socket, or a closed one.
            with socket.fromfd(self.fileno(), socket.AF_INET, socket.SOCK_STREAM) as duplicate:
                info = duplicate.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _RECEIVED_BYTE_COUNT.size)
            [byte_count] = _RECEIVED_BYTE_COUNT.unpack(info)
            self.context.record_bytes(byte_count - self._recorded_byte_count)
            self._recorded_byte_count = byte_count

    def check_deadline(self, deadline: float) -> None:
        """Raise `TransientError` if the monotonic `deadline` has passed or the session is closed."""
        if self.cancelled.is_set():
            raise TransientError(f"{self.context.label}: the session is closed")
        if time.monotonic() > deadline:
            raise TransientError(f"{self.context.label}: timeout while waiting for PostgreSQL to respond")

    def wait(self, gen: PQGen[Any], *arguments: Any, **options: Any) -> Any:
        try:
            return super().wait(self._enforce_timeout(gen), *arguments, **options)
        finally:
            self.record_received_bytes()

    def _charge_request(self) -> None:
        self.context.charge_request()
        self.last_request_time = time.monotonic()

    def _enforce_timeout(self, operation: PQGen[Any]) -> PQGen[Any]:
        deadline = time.monotonic() + self.timeout
        try:
            state = next(operation)
            while True:
                ready = yield state
                if not ready:
                    self.check_deadline(deadline)
                state = operation.send(ready)
        except StopIteration as stop:
            return stop.value


def open_connection(context: ShardContext, cancelled: threading.Event, **overrides: Any) -> Connection:
    """Connect to the shard's primary server, but not through a pooler. `overrides` are libpq parameters."""
    connection = _identify_session(_connect(context, cancelled, overrides))
    if connection.server_pid != connection.info.backend_pid or not connection.has_startup_name:
        token, options = pooler.add_token(connection.info.options)
        connection.close()
        connection = _identify_session(_connect(context, cancelled, overrides | {"options": options}))
        if connection.startup_token != token:
            connection.close()
            raise pooler.build_pooler_error(context.label)
    return connection


def _identify_session(connection: Connection) -> Connection:
    try:
        [row] = connection.query(_SERVER_QUERY)
    except BaseException:
        connection.close()
        raise
    connection.server_start_time, connection.is_standby, connection.server_pid = row[:3]
    connection.startup_token, connection.has_startup_name = row[3:]
    return connection


def _connect(context: ShardContext, cancelled: threading.Event, overrides: dict[str, Any]) -> Connection:
    defaults = {
        "connect_timeout": RESPONSE_TIMEOUT_SECONDS,
        "application_name": "crossfeed",
        "target_session_attrs": "primary",
        "keepalives_idle": keepalive.IDLE_SECONDS,
        "keepalives_interval": keepalive.INTERVAL_SECONDS,
        "keepalives_count": keepalive.PROBE_COUNT,
    }
    parameters: dict[str, Any] = defaults | parse_url(context) | {"client_encoding": "UTF8"} | overrides
    try:
        connection = Connection.connect(autocommit=True, **parameters)
    except psycopg.Error as error:
        # The first line is the last host's error, and later lines have those of all hosts.
        lines = str(error).splitlines()
        line = next((line for line in lines if re.search(_CONNECTION_LIMIT_PATTERN, line)), lines[0])
        cause = " ".join(line.split("connection failed: ", 1)[-1].split())
        message = f"{context.label}: cannot connect to PostgreSQL: {cause}"
        if re.search(_CONNECTION_LIMIT_PATTERN, cause):
            raise ThrottledError(message) from None
        if re.search(pooler.REFUSED_PARAMETER_PATTERN, cause):
            raise pooler.build_pooler_error(context.label) from None
        for pattern, hint in _CONNECTION_HINTS.items():
            if re.search(pattern, cause):
                raise ConfigError(message, hint) from None
        hint = "Check that the source's URL has the host and port of a running primary server."
        raise TransientError(message, hint) from None
    connection.context, connection.cancelled = context, cancelled
    return connection


def count_hosts(context: ShardContext) -> int:
    parameters = parse_url(context)
    return 1 + max(parameters.get(key, "").count(",") for key in ("host", "hostaddr"))


def has_several_hosts(context: ShardContext) -> bool:
    return count_hosts(context) > 1


def list_addresses(context: ShardContext) -> list[dict[str, str]]:
    """Resolve the URL's hosts, and return the libpq parameters that select each address."""
    attempts = conninfo_attempts(parse_url(context))
    return [{key: str(attempt.get(key, "")) for key in _ADDRESS_KEYS} for attempt in attempts]


def probe_server(
    context: ShardContext, cancelled: threading.Event, **overrides: Any
) -> tuple[object, dict[str, str]]:
    """Return the start time of a new connection's server, or None for a standby, and its address."""
    with closing(open_connection(context, cancelled, **overrides)) as connection:
        address = {key: str(getattr(connection.info, key)) for key in _ADDRESS_KEYS}
    return None if connection.is_standby else connection.server_start_time, address


def _probe_hosts(
    context: ShardContext, cancelled: threading.Event
) -> tuple[list[dict[str, str]], list[dict[str, str]]]:
    """Return the URL's addresses, starting with the one that libpq chooses, and one for each primary."""
    primaries: dict[object, dict[str, str]] = {}  # By start time, since a server can have several addresses.

    def probe_host(**overrides: Any) -> dict[str, str]:
        start_time, address = probe_server(context, cancelled, **overrides)
        return primaries.setdefault(start_time, address) if start_time else address

    addresses = [probe_host()]
    for address in list_addresses(context):
        if any(value not in ("", addresses[0][key]) for key, value in address.items()):
            addresses.append(address)
            with suppress(CrossfeedError, psycopg.Error):
                probe_host(connect_timeout=OTHER_HOST_TIMEOUT_SECONDS, **address)
    return addresses, list(primaries.values())


def _sort_hosts(context: ShardContext, cancelled: threading.Event) -> dict[str, str]:
    """Return the libpq parameters that list the URL's hosts with the primary first.

    Raise `TransientError` for two primaries, since the application may be writing to either.
    """
    addresses, primaries = _probe_hosts(context, cancelled)
    if len(primaries) > 1:
        names = " and ".join(f"{item['host']}:{item['port']}" for item in primaries)
        raise TransientError(
            f"{context.label}: the URL is ambiguous, because the servers {names} accept writes",
            "Stop the one that the application does not use, or remove it from the URL.",
        )
    host_lists = {key: ",".join(address[key] for address in addresses) for key in addresses[0]}
    is_balanced = "load_balance_hosts" in parse_url(context)
    return host_lists | ({"load_balance_hosts": "disable"} if is_balanced else {})


def parse_url(context: ShardContext) -> dict[str, Any]:
    """Return the URL's libpq parameters. libpq's own messages can quote parts of the password."""
    error = ConfigError(
        f"{context.label}: the URL is not a valid PostgreSQL connection URL",
        "Use postgresql://user:password@host:port/database, and percent-encode @ : / ? % and spaces "
        "in the user, password and database.",
    )
    try:
        parameters = conninfo_to_dict(context.url)
    except (psycopg.Error, UnicodeError):
        raise error from None
    has_valid_port = re.fullmatch(r"[\d,]*", str(parameters.get("port", "")))
    has_unencoded_at = "@" in str(parameters.get("host")) or re.match(r"\w+://[^/]*/[^?]*@", context.url)
    if has_unencoded_at or not has_valid_port:
        raise error
    return parameters


@contextmanager
def translate_errors(context: ShardContext) -> Iterator[None]:
    """Replace driver exceptions with Crossfeed's."""
    try:
        yield
    except psycopg.Error as error:
        raise _translate_error(context, error) from None


def _translate_error(context: ShardContext, error: psycopg.Error) -> CrossfeedError:
    cause = error.diag.message_primary or " ".join(str(error).split())
    message = f"{context.label}: {cause}"
    sqlstate = error.sqlstate or ""
    if sqlstate == "42501":
        return ConfigError(message, "Run `crossfeed check`, which prints the missing grant.")
    if sqlstate == "53400":
        return ConfigError(message, error.diag.message_hint)
    if sqlstate == "55P03":
        return TableLockedError(message)
    if sqlstate == "58P01" and "WAL segment" in cause:
        return LogGapError(message)
    if sqlstate.startswith(("22", "42", "3F", "54")):
        return DataError(message)
    return TransientError(message)


class ConnectionPool:
    """Lends each thread a connection of its own. All connections lead to one run of one server."""

    def __init__(self, context: ShardContext) -> None:
        self.context = context
        self.cancelled = threading.Event()
        self._idle: list[Connection] = []
        self.server_start_time: object = None
        self._host_parameters: dict[str, str] = {}
        self._lock = threading.Lock()
        self._reserved: list[Connection] = []
        self._reserved_lock = threading.Lock()

    def acquire(self) -> AbstractContextManager[Connection]:
        """Lend a connection, and translate driver errors. A connection that saw an error is closed."""
        return self._lend_connection(self._idle)

    @contextmanager
    def acquire_reserved(self) -> Iterator[Connection]:
        """Like `acquire`, for short requests that must go on when scans use up the server's connections."""
        with self._reserved_lock, self._lend_connection(self._reserved) as connection:
            yield connection

    @contextmanager
    def _lend_connection(self, idle: list[Connection]) -> Iterator[Connection]:
        def take_or_connect() -> Connection:
            with self._lock:
                connection = idle.pop() if idle else None
            return connection or self._connect_once()

        with translate_errors(self.context):
            connection = retry_throttled(take_or_connect)
            is_reusable = False
            try:
                yield connection
                is_reusable = True
            finally:
                with self._lock:
                    if is_reusable and not self.cancelled.is_set():
                        idle.append(connection)
                    else:
                        connection.close()

    def connect(self, **overrides: Any) -> Connection:
        """Open a connection that the caller closes. `overrides` are libpq parameters."""
        return retry_throttled(lambda: self._connect_once(**overrides))

    def _connect_once(self, **overrides: Any) -> Connection:
        if self.cancelled.is_set():
            raise TransientError(f"{self.context.label}: the session is closed")
        if not self._host_parameters and has_several_hosts(self.context):
            self._host_parameters = _sort_hosts(self.context, self.cancelled)
        connection = open_connection(self.context, self.cancelled, **self._host_parameters, **overrides)
        try:
            connection.query(_SESSION_SETTINGS)
            self._check_server(connection)
        except BaseException:
            connection.close()
            raise
        return connection

    def _check_server(self, connection: Connection) -> None:
        if connection.info.server_version < 140000:
            version = connection.info.parameter_status("server_version")
            raise ConfigError(
                f"{self.context.label}: PostgreSQL {version} has no binary logical replication",
                "Upgrade the server to PostgreSQL 14 or later.",
            )
        # During a failover the URL can lead to two primaries, and an LSN of one says nothing about the other.
        start_time = connection.server_start_time
        with self._lock:
            self.server_start_time = self.server_start_time or start_time
        if start_time != self.server_start_time:
            raise TransientError(
                f"{self.context.label}: the URL leads to another server, or it has restarted"
            )

    def close(self) -> None:
        """Close the idle connections. Each other one is closed by the thread that is using it."""
        with self._lock:
            self.cancelled.set()
            while idle := self._idle or self._reserved:
                idle.pop().close()
