"""The message loop of one authenticated connection: the simple and the extended query protocol."""

import logging
import math
import time
from collections.abc import Callable
from contextlib import suppress
from functools import partial

from crossfeed.columnar.allocators import release_free_memory
from crossfeed.serving.administration.activity import SessionActivity
from crossfeed.serving.admission import Cancellation
from crossfeed.serving.context import ReaderContext
from crossfeed.serving.errors import FatalSqlError, SqlError, SqlState, release_tracebacks
from crossfeed.serving.sessions.executor import Executor, Portal, TransactionStatus
from crossfeed.serving.sessions.reader import SnapshotReader
from crossfeed.serving.sessions.subscription import CLIENT_TIMEOUT_SECONDS, Subscription
from crossfeed.serving.sql.commands import (
    NO_PARAMETERS,
    Command,
    CopyOut,
    DeclareCursor,
    Parameters,
    Query,
    parse_command,
)
from crossfeed.serving.sql.lexer import split_statements
from crossfeed.serving.sql.settings import REPORTED_NAMES, SessionSettings
from crossfeed.serving.wire.chunks import expand_format_flags
from crossfeed.serving.wire.protocol import ClientSocket, MessageBody, encode_string
from crossfeed.serving.wire.startup import Login

_IDLE_CHECK_INTERVAL = 0.25
_logger = logging.getLogger(__name__)


class Session:
    """Serves one client."""

    def __init__(
        self,
        client: ClientSocket,
        context: ReaderContext,
        login: Login,
        cancellation: Cancellation,
        key: bytes,
    ) -> None:
        self._client, client_address = client, client.socket.getpeername()[:2]
        self._cancellation = cancellation
        self._key = key
        self._transaction_timeout = context.config.transaction_timeout_seconds
        self._idle_streams = context.idle_streams
        self._settings = SessionSettings(
            context.config,
            login,
            int.from_bytes(key[:4]),
            context.analyzers.version,
            context.analyzers.read_setting_defaults,
        )
        self._reader = SnapshotReader(context, login, self._settings, cancellation, client.write_warning)
        self._transaction = self._reader.transaction
        self._activity = SessionActivity(
            context.activity,
            int.from_bytes(key[:4]),
            client_address,
            cancellation,
            lambda: self._settings.peek_value("application_name"),
        )
        open_subscription = partial(Subscription, context, login, self._settings, cancellation)
        self._executor = Executor(
            client, self._reader, self._settings, cancellation, self._activity, open_subscription
        )
        self._reported_values: dict[str, str] = {}
        self._checked_values: dict[str, str] = {}
        self._is_statement_running = False
        self._is_skipping = False
        self._handlers: dict[bytes, Callable[[MessageBody], None]] = {
            b"Q": self._handle_query,
            b"P": self._handle_parse,
            b"B": self._handle_bind,
            b"D": self._handle_describe,
            b"E": self._handle_execute,
            b"C": self._handle_close,
            b"H": lambda _: client.flush(),
            b"S": lambda _: self._end_implicit_transaction(),
        }

    def serve_messages(self) -> None:
        """Run until the client terminates. Raises OSError or FatalSqlError when the connection ends."""
        try:
            self._client.write_message(b"K", self._key)
            self._write_ready()
            self._handle_messages()
        finally:
            self._activity.close()
            self._executor.close_portals()
            self._reader.close()

    def _handle_messages(self) -> None:
        while True:
            message_type, body = self._read_message()
            if message_type == b"X":
                return
            if message_type not in self._handlers:
                raise FatalSqlError(SqlState.PROTOCOL_VIOLATION, f"unsupported message type {message_type!r}")
            # After an error, the extended protocol ignores messages until Sync.
            if self._is_skipping and message_type != b"S":
                continue
            self._is_skipping = not self._handle_message(message_type, body)
            if message_type in b"QS":
                self._is_skipping = False
                self._write_ready()

    def _read_message(self) -> tuple[bytes, MessageBody]:
        with self._idle_streams.track_reader(self._transaction, self._cancellation.user_name):
            while True:
                deadline = self._transaction.snapshot_deadline
                is_checked = deadline or self._transaction.has_running_stream
                if fetch_deadline := self._executor.get_subscription_deadline():
                    deadline = min(deadline or math.inf, fetch_deadline)
                check_at = min(deadline or math.inf, time.monotonic() + _IDLE_CHECK_INTERVAL)
                self._client.deadline = check_at if is_checked else deadline
                try:
                    received = self._client.read_message()
                    self._client.deadline = deadline
                    return received
                except TimeoutError as error:
                    if error.errno:
                        raise
                if fetch_deadline and time.monotonic() >= fetch_deadline:
                    message = f"a subscription has not been fetched for {CLIENT_TIMEOUT_SECONDS:g} seconds"
                    raise FatalSqlError(SqlState.ADMIN_SHUTDOWN, message, "resume it with AFTER")
                self._transaction.expire_snapshot()
                if self._idle_streams.is_over_limit(self._transaction):
                    self._is_statement_running = False
                    self._cancellation.start_statement(self._transaction_timeout)
                    with suppress(SqlError):  # The next fetch raises it.
                        self._transaction.spool_running_stream(self._client.has_input)
                    release_free_memory()

    def _handle_message(self, message_type: bytes, body: MessageBody) -> bool:
        """Return whether the message succeeded. One timeout covers a statement's Parse through Execute."""
        if not self._is_statement_running:
            self._cancellation.start_statement(self._settings.statement_timeout_seconds)
        if message_type in b"QPBDE":
            self._activity.start_statement()
        self._is_statement_running = message_type in b"PBD"
        self._transaction.is_last_statement = False
        try:
            self._handlers[message_type](body)
            return True
        except (FatalSqlError, OSError):
            raise
        except SqlError as error:
            self._activity.finish_statement(error)
            self._client.write_error(error)
            release_tracebacks(error)
        except Exception as error:
            _logger.exception("internal error in a gateway session")
            raise FatalSqlError(SqlState.INTERNAL_ERROR, f"internal error: {type(error).__name__}") from error
        self._is_statement_running = False
        self._client.flush()
        self._executor.fail_transaction()
        return False

    def _write_ready(self) -> None:
        values = self._settings.values
        for name in REPORTED_NAMES if values is not self._checked_values else ():
            if (value := values[name.lower()]) != self._reported_values.get(name):
                self._reported_values[name] = value
                self._client.write_message(b"S", encode_string(name) + encode_string(value))
        self._checked_values = values
        self._activity.set_idle(self._executor.status.value)
        self._client.write_message(b"Z", self._executor.status.value)
        self._client.flush()

    def _end_implicit_transaction(self) -> None:
        if self._executor.status is TransactionStatus.IDLE:
            self._executor.end_transaction(is_committed=True)

    def _mark_last_statement(self, ends_request: bool) -> None:
        self._transaction.is_last_statement = ends_request and self._executor.status is TransactionStatus.IDLE

    def _handle_query(self, body: MessageBody) -> None:
        statements = split_statements(body.read_string())
        commands: list[Command | None] = list(map(parse_command, statements))
        for number, command in enumerate(commands or [None], 1):
            self._cancellation.start_statement(self._settings.statement_timeout_seconds)
            self._activity.start_statement()
            self._activity.tokens = statements[number - 1] if statements else []
            portal = Portal(self._executor.bind_command(command, NO_PARAMETERS))
            self._executor.add_portal("", portal)
            self._mark_last_statement(number == len(commands))
            columns, formats = self._executor.describe_portal(portal)
            if columns is not None:
                self._client.write_row_description(columns, formats)
            self._executor.execute_portal(portal, None)
        self._end_implicit_transaction()

    def _handle_parse(self, body: MessageBody) -> None:
        name = body.read_string()
        statements = split_statements(body.read_string())
        type_oids = tuple(int.from_bytes(body.read_bytes(4)) for _ in range(body.read_uint16()))
        if len(statements) > 1:
            raise SqlError(SqlState.SYNTAX_ERROR, "cannot insert multiple commands into a prepared statement")
        self._activity.tokens = tokens = statements[0] if statements else []
        self._executor.check_command_allowed(parse_command(tokens) if tokens else None)
        self._executor.add_statement(name, tokens, type_oids)
        self._client.write_message(b"1")

    def _handle_bind(self, body: MessageBody) -> None:
        portal_name = body.read_string()
        statement = self._executor.get_statement(body.read_string())
        self._activity.tokens = statement.tokens
        parameter_flags = _read_format_flags(body)
        values = tuple(body.read_value() for _ in range(body.read_uint16()))
        result_flags = _read_format_flags(body)
        if len(values) != len(statement.type_oids):
            raise SqlError(
                SqlState.PROTOCOL_VIOLATION,
                f"Bind has {len(values)} parameters, and the statement has {len(statement.type_oids)}",
            )
        flags = tuple(expand_format_flags(parameter_flags, len(values)))
        command = self._executor.bind_statement(statement, Parameters(statement.type_oids, values, flags))
        self._executor.add_portal(
            portal_name, Portal(command, result_flags, statement.columns, statement=statement)
        )
        self._client.write_message(b"2")

    def _handle_describe(self, body: MessageBody) -> None:
        kind, name = body.read_bytes(1), body.read_string()
        if kind == b"P":
            self._mark_last_statement(self._client.is_sync_next(name))
            self._client.write_row_description(
                *self._executor.describe_portal(self._executor.get_portal(name))
            )
            return
        statement = self._executor.get_statement(name)
        command = self._executor.bind_statement(statement, Parameters(statement.type_oids))
        statement.columns = self._executor.describe_command(command)
        query = command.query if isinstance(command, CopyOut | DeclareCursor) else command
        oids = statement.type_oids
        if isinstance(query, Query) and oids:
            statement.fix_parameter_types(types := self._reader.infer_parameter_types(query))
            oids = tuple(pg_type.oid for pg_type in types)
        self._client.write_message(b"t", len(oids).to_bytes(2) + b"".join(oid.to_bytes(4) for oid in oids))
        self._client.write_row_description(statement.columns, [False] * len(statement.columns or ()))

    def _handle_execute(self, body: MessageBody) -> None:
        portal = self._executor.get_portal(body.read_string())
        self._mark_last_statement(self._client.is_sync_next())
        self._executor.execute_portal(portal, max(body.read_int32(), 0) or None)

    def _handle_close(self, body: MessageBody) -> None:
        kind, name = body.read_bytes(1), body.read_string()
        if kind == b"P":
            self._executor.close_portal(name)
        else:
            self._executor.statements.pop(name, None)
        self._client.write_message(b"3")


def _read_format_flags(body: MessageBody) -> list[bool]:
    return [body.read_uint16() == 1 for _ in range(body.read_uint16())]
