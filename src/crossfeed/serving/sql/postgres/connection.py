"""A libpq connection to the private PostgreSQL, whose errors are raised as SqlError."""

import os
import re
import select
import signal
from collections import deque
from collections.abc import Iterator, Mapping, Sequence
from contextlib import suppress
from typing import NamedTuple

import psycopg
from psycopg.pq import ConnStatus, DiagnosticField, ExecStatus, TransactionStatus
from psycopg.pq.abc import PGresult

from crossfeed.model.names import fold_case
from crossfeed.model.types import quote_identifier, quote_literal
from crossfeed.serving.errors import SqlError, SqlState
from crossfeed.serving.sql.commands import Parameters

_MAX_NOTICE_COUNT = 10_000
_GATEWAY_SETTING_NAMES = {"crossfeed.backend_pid", "crossfeed.dialect", "crossfeed.system_rows"}
_SHUTDOWN_STATES = ("57P01", "57P02")  # These can arrive before the socket closes.
# Corrupt data, a missing file and an I/O error. A client can cause them too, but not for a table's file.
_FILE_ERROR_STATES = ("XX001", "58P01", "58030")
_TABLE_FILE_PATTERN = re.compile(r"\b(base|global)/\d|^could not access status of transaction")
_INDEX_CORRUPTED_STATE = "XX002"


class ConnectionLostError(SqlError):
    """The server or one of its processes has ended. The next use restarts it."""

    def __init__(self) -> None:
        super().__init__(
            SqlState.CANNOT_CONNECT_NOW, "the gateway's PostgreSQL process has ended", "repeat the statement"
        )


class DataDirectoryError(ConnectionLostError):
    """The server's files are damaged or cannot be written, so it must start from a new data directory."""

    def __init__(self, cause: str) -> None:
        super().__init__()
        self.detail = cause


class Notice(NamedTuple):
    state: str
    message: str
    detail: str


class Connection:
    """Used by one thread at a time, except for `interrupt`.

    Attributes:
        custom_names: The clients' own settings that it has had. After RESET they are empty, and not NULL.
        notices: The messages that the latest statement has sent.
    """

    def __init__(self, connection: psycopg.Connection, user_name: str) -> None:
        self.user_name = user_name
        self.settings: Mapping[str, str] | None = {}
        self.custom_names: set[str] = set()
        self.notices: deque[Notice] = deque(maxlen=_MAX_NOTICE_COUNT)
        self._connection = connection
        self._libpq = connection.pgconn
        self._process_id = self._libpq.backend_pid
        self._libpq.nonblocking = 0
        notices = self.notices
        self._libpq.notice_handler = lambda notice: notices.append(_read_notice(notice))
        self._was_interrupted = False

    @property
    def is_reusable(self) -> bool:
        """A late interrupt would cancel the next statement, so an interrupted connection is not reused."""
        return not self._was_interrupted and self._libpq.transaction_status == TransactionStatus.IDLE

    @property
    def is_terminated(self) -> bool:
        """Whether the server has closed this idle connection."""
        return self._wait_for_input(timeout_milliseconds=0)

    def apply_settings(self, settings: Mapping[str, str]) -> None:
        """Make `settings` the only ones that differ from the server's."""
        if settings != self.settings:
            statements = [
                f"SET {'.'.join(map(quote_identifier, name.split('.')))} = {_quote_setting(name, value)}"
                for name, value in settings.items()
            ]
            self.settings = None
            self.custom_names |= {name for name in settings if "." in name} - _GATEWAY_SETTING_NAMES
            self.run_script("; ".join(["RESET ALL", *statements]))
            self.settings = settings

    def run_script(self, sql: str) -> PGresult:
        """Run the gateway's own statements, and return the last one's result."""
        self.notices.clear()
        return self._check_result(self._libpq.exec_(sql.encode()))

    def run_statement(
        self,
        sql: str,
        values: Sequence[bytes | None] = (),
        type_oids: Sequence[int] | None = None,
        binary_flags: Sequence[bool] | None = None,
        is_binary_result: bool = False,
    ) -> PGresult:
        self.notices.clear()
        return self._check_result(
            self._libpq.exec_params(sql.encode(), list(values), type_oids, binary_flags, is_binary_result)
        )

    def fetch_rows(self, sql: str) -> list[list[str | None]]:
        rows = list_rows(self.run_statement(sql))
        return [[None if value is None else value.decode() for value in row] for row in rows]

    def describe_statement(self, sql: str, type_oids: Sequence[int] = ()) -> PGresult:
        """Analyze `sql` without running it. An OID of 0 leaves the parameter's type to PostgreSQL."""
        self.notices.clear()
        self._check_result(self._libpq.prepare(b"", sql.encode(), type_oids))
        self._libpq.send_describe_prepared(b"")
        [description] = self._read_results()
        return description

    def stream_rows(
        self, sql: str, parameters: Parameters, is_binary: bool, transaction_time: str
    ) -> Iterator[list[bytes | None]]:
        """Run a client's query in a read-only transaction, and yield its rows as they arrive."""
        self.run_script(f"BEGIN READ ONLY; SET LOCAL crossfeed.transaction_time = '{transaction_time}'")
        self._libpq.send_query_params(
            sql.encode(), list(parameters.values), parameters.type_oids, parameters.binary_flags, is_binary
        )
        self._libpq.set_single_row_mode()  # A chunk of rows would have no bound in bytes.
        for result in self._read_results():
            yield from list_rows(result)
        self._check_result(self._libpq.exec_(b"ROLLBACK"))

    def interrupt(self) -> None:
        """Cancel the running statement. Unlike a cancel request, the signal never blocks."""
        self._was_interrupted = True
        with suppress(ProcessLookupError):
            os.kill(self._process_id, signal.SIGINT)
        self.resume_backend()

    def resume_backend(self) -> None:
        """A paused process handles neither statements nor SIGINT. A running one ignores SIGCONT."""
        with suppress(ProcessLookupError):
            os.kill(self._process_id, signal.SIGCONT)

    def close(self) -> None:
        self._connection.close()

    def _read_results(self) -> Iterator[PGresult]:
        """`get_result` and `describe_prepared` would wait with the interpreter locked.

        That is a deadlock if the server waits for a lock of another thread's transaction.
        """
        while True:
            while self._libpq.is_busy():
                self._wait_for_input()
                self._libpq.consume_input()
            if (result := self._libpq.get_result()) is None:
                return
            yield self._check_result(result)

    def _wait_for_input(self, timeout_milliseconds: int | None = None) -> bool:
        poller = select.poll()
        poller.register(self._libpq.socket, select.POLLIN)
        return bool(poller.poll(timeout_milliseconds))

    def _check_result(self, result: PGresult) -> PGresult:
        if result.status != ExecStatus.FATAL_ERROR:
            return result
        state, message, detail = _read_notice(result)
        if state == _INDEX_CORRUPTED_STATE or (
            state in _FILE_ERROR_STATES and _TABLE_FILE_PATTERN.search(message)
        ):
            raise DataDirectoryError(message)
        if not state or state in _SHUTDOWN_STATES or self._libpq.status == ConnStatus.BAD:
            raise ConnectionLostError
        error = SqlError(state, message, _get_field(result, DiagnosticField.MESSAGE_HINT) or None)
        error.detail = detail
        raise error


def list_rows(result: PGresult) -> list[list[bytes | None]]:
    columns = range(result.nfields)
    return [[result.get_value(row, column) for column in columns] for row in range(result.ntuples)]


def _read_notice(result: PGresult) -> Notice:
    fields = (DiagnosticField.SQLSTATE, DiagnosticField.MESSAGE_PRIMARY, DiagnosticField.MESSAGE_DETAIL)
    return Notice(*(_get_field(result, field) for field in fields))


def _get_field(result: PGresult, field: DiagnosticField) -> str:
    return (result.error_field(field) or b"").decode(errors="replace")


def _quote_setting(name: str, value: str) -> str:
    if name != "search_path":
        return quote_literal(value)
    items = re.findall(r'"((?:[^"]|"")*)"|([^\s,]+)', value)
    schemas = [quoted.replace('""', '"') or fold_case(plain) for quoted, plain in items]
    return ", ".join(map(quote_literal, schemas or [""]))
