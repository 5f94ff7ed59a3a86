"""Connections with timeouts, and the translation of driver errors."""

import re
import threading
import time
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from typing import Any

import psycopg
from psycopg import generators, pq
from psycopg.abc import Params, PQGen, Query
from psycopg.conninfo import conninfo_to_dict

from crossfeed.model.errors import ConfigError, CrossfeedError, DataError, LogGapError, TransientError
from crossfeed.sources.base import ShardContext

RESPONSE_TIMEOUT_SECONDS = 10
LONG_TIMEOUT_SECONDS = 600
"""For requests that scan a sample of a table or wait for the application's open transactions."""

# Keys are stored as text in chunk descriptors, so their format must not depend on the role's settings.
# The search path includes the schema of citext, because its operators must agree with its sort order.
_SESSION_SETTINGS = """
SET DateStyle = ISO; SET IntervalStyle = postgres; SET TimeZone = UTC; SET extra_float_digits = 3;
SET bytea_output = hex; SET row_security = off; SET synchronous_commit = local; SET jit = off;
SET default_transaction_isolation = 'read committed'; SET default_transaction_read_only = off;
SET statement_timeout = 0; SET lock_timeout = '5s'; SET idle_in_transaction_session_timeout = '10min';
SELECT pg_catalog.set_config('search_path', pg_catalog.concat_ws(',', 'pg_catalog',
    (SELECT extnamespace::regnamespace FROM pg_catalog.pg_extension WHERE extname = 'citext')), false)
"""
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
    timeout: float = RESPONSE_TIMEOUT_SECONDS

    def query(
        self, statement: Query, parameters: Params | None = None, timeout: float = RESPONSE_TIMEOUT_SECONDS
    ) -> list[tuple[Any, ...]]:
        """Run `statement` and return its rows."""
        self.context.rate_limiter.acquire()
        self.timeout = timeout
        cursor = self.execute(statement, parameters)  # type: ignore[arg-type]
        return cursor.fetchall() if cursor.description else []

    def query_binary(
        self,
        statement: str,
        parameters: Sequence[bytes | None],
        type_oids: Sequence[int],
        timeout: float = LONG_TIMEOUT_SECONDS,
    ) -> list[list[bytes | None]]:
        """Run `statement` with parameters and results in the binary wire format."""
        self.context.rate_limiter.acquire()
        formats = [pq.Format.BINARY] * len(parameters)
        self.pgconn.send_query_params(statement.encode(), parameters, type_oids, formats, pq.Format.BINARY)
        result = self.read_result(timeout)
        return [
            [result.get_value(row, column) for column in range(result.nfields)]
            for row in range(result.ntuples)
        ]

    def start_copy(self, statement: str, timeout: float = RESPONSE_TIMEOUT_SECONDS) -> None:
        """Send a statement that makes the server stream CopyData messages."""
        self.context.rate_limiter.acquire()
        self.pgconn.send_query(statement.encode())
        self.read_result(timeout)

    def read_result(self, timeout: float = RESPONSE_TIMEOUT_SECONDS) -> pq.abc.PGresult:
        """Return the pending request's result, or raise its error."""
        self.timeout = timeout
        result = self.wait(generators.execute(self.pgconn))[0]
        if result.status == pq.ExecStatus.FATAL_ERROR:
            raise psycopg.errors.error_from_result(result)
        return result

    def check_deadline(self, deadline: float) -> None:
        """Raise `TransientError` if the monotonic `deadline` has passed or the session is closed."""
        if self.cancelled.is_set():
            raise TransientError(f"{self.context.label}: the session is closed")
        if time.monotonic() > deadline:
            raise TransientError(f"{self.context.label}: timeout while waiting for PostgreSQL to respond")

    def wait(self, gen: PQGen[Any], *arguments: Any, **options: Any) -> Any:
        return super().wait(self._enforce_timeout(gen), *arguments, **options)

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


def _open_connection(context: ShardContext, cancelled: threading.Event, **overrides: Any) -> Connection:
    """Connect to the shard's primary server. `overrides` are libpq parameters."""
    defaults = {
        "connect_timeout": RESPONSE_TIMEOUT_SECONDS,
        "application_name": "crossfeed",
        "target_session_attrs": "primary",
    }
    parameters: dict[str, Any] = defaults | _parse_url(context) | {"client_encoding": "UTF8"} | overrides
    try:
        connection = Connection.connect(autocommit=True, **parameters)
    except psycopg.Error as error:
        cause = " ".join(str(error).removeprefix("connection failed: ").splitlines()[0].split())
        message = f"{context.label}: cannot connect to PostgreSQL: {cause}"
        for pattern, hint in _CONNECTION_HINTS.items():
            if re.search(pattern, cause):
                raise ConfigError(message, hint) from None
        hint = "Check that the source's URL has the host and port of a running primary server."
        raise TransientError(message, hint) from None
    connection.context, connection.cancelled = context, cancelled
    return connection


def _parse_url(context: ShardContext) -> dict[str, Any]:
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
        self._server_start_time: object = None
        self._lock = threading.Lock()

    @contextmanager
    def acquire(self) -> Iterator[Connection]:
        """Yield a connection, and translate driver errors. A connection that saw an error is closed."""
        with translate_errors(self.context):
            with self._lock:
                if self.cancelled.is_set():
                    raise TransientError(f"{self.context.label}: the session is closed")
                idle = self._idle.pop() if self._idle else None
            connection = idle or self.connect()
            is_reusable = False
            try:
                yield connection
                is_reusable = True
            finally:
                with self._lock:
                    if is_reusable and not self.cancelled.is_set():
                        self._idle.append(connection)
                    else:
                        connection.close()

    def connect(self, **overrides: Any) -> Connection:
        """Open a connection that the caller closes. `overrides` are libpq parameters."""
        connection = _open_connection(self.context, self.cancelled, **overrides)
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
        [(start_time,)] = connection.query("SELECT pg_postmaster_start_time()")
        with self._lock:
            self._server_start_time = self._server_start_time or start_time
        if start_time != self._server_start_time:
            raise TransientError(
                f"{self.context.label}: the URL leads to another server, or it has restarted"
            )

    def close(self) -> None:
        """Close the idle connections. Each other one is closed by the thread that is using it."""
        with self._lock:
            self.cancelled.set()
            while self._idle:
                self._idle.pop().close()
