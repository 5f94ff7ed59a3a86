"""Executes one session's commands: transactions, portals, cursors and COPY."""

from collections.abc import Callable, Sequence
from contextlib import closing
from dataclasses import dataclass, field, replace
from enum import Enum
from functools import partial

import pyarrow as pa

from crossfeed.config.sql_views import DropViews
from crossfeed.serving.administration.activity import SessionActivity
from crossfeed.serving.admission import Cancellation
from crossfeed.serving.encoding.copy_out import start_copy
from crossfeed.serving.encoding.values import encode_copy_rows, encode_data_rows, get_contiguous_bytes
from crossfeed.serving.errors import SqlError, SqlState
from crossfeed.serving.sessions.cursor_time_zones import convert_time_zone
from crossfeed.serving.sessions.reader import SnapshotReader
from crossfeed.serving.sessions.subscription import Subscription
from crossfeed.serving.sql.commands import (
    Command,
    Control,
    CopyOut,
    DeclareCursor,
    EndTransaction,
    Execute,
    Fetch,
    Parameters,
    Prepare,
    Query,
    Set,
    Show,
    bind_parameters,
    build_query,
    count_parameters,
    parse_command,
)
from crossfeed.serving.sql.definition_syntax import DefineView
from crossfeed.serving.sql.lexer import Token
from crossfeed.serving.sql.settings import REPORTED_NAMES, SessionSettings, SettingsState
from crossfeed.serving.sql.subscription_syntax import Subscribe
from crossfeed.serving.wire import pg_types
from crossfeed.serving.wire.chunks import RowFormat, expand_format_flags
from crossfeed.serving.wire.pg_types import PgType, ResultColumn
from crossfeed.serving.wire.protocol import ClientSocket, encode_string
from crossfeed.serving.wire.results import RowStream

MAX_PORTAL_COUNT = 64
MAX_PREPARED_TOKEN_COUNT = 1_000_000
MAX_SAVEPOINT_COUNT = 10_000
_MAX_PARAMETER_COUNT = 65_535
_BINARY_COPY_HEADER = b"PGCOPY\n\xff\r\n\0" + bytes(8)
_BINARY_COPY_TRAILER = b"\xff\xff"


class TransactionStatus(Enum):
    """As in ReadyForQuery. An implicit transaction, which ends at Sync, counts as IDLE."""

    IDLE = b"I"
    ACTIVE = b"T"
    FAILED = b"E"


@dataclass
class PreparedStatement:
    """A parsed statement. `columns` is the result description that the client has been given.

    `portal_columns` is the last description of one of its portals. JDBC reuses that for later portals.
    `dialect` is the session's when it was prepared.
    """

    tokens: list[Token]
    type_oids: tuple[int, ...]
    literal_settings: dict[str, str]
    dialect: str
    columns: list[ResultColumn] | None = None
    portal_columns: list[ResultColumn] | None = None

    def parse_command(self) -> Command | None:
        command = parse_command(self.tokens) if self.tokens else None
        return (
            replace(command, literal_settings=self.literal_settings)
            if isinstance(command, Query)
            else command
        )

    def fix_parameter_types(self, types: Sequence[PgType]) -> None:
        """An inferred enum stays open. While views differ in its labels, each has a type of its own."""
        self.type_oids = tuple(
            oid if (pg_type.element or pg_type).category == "E" else pg_type.oid
            for oid, pg_type in zip(self.type_oids, types, strict=False)
        )


@dataclass
class Portal:
    """A command with its parameters bound, or a cursor. `command` is None for an empty query.

    `binary_flags` is None for a cursor until its first FETCH, and in the simple query protocol.
    `time_zone` is the one in which the rows of `stream` are encoded. `accepted_zone` is one for which
    their values are known to be right. `commit_zone` is the one in which PostgreSQL computes a held cursor.
    `declared_settings` gave a cursor's text its meaning. `is_on_row` is set while it has a current row.
    """

    command: Command | None
    binary_flags: Sequence[bool] | None = None
    columns: list[ResultColumn] | None = None
    stream: RowStream | None = None
    cursor: DeclareCursor | None = None
    is_held: bool = False
    was_executed: bool = False
    subscription: Subscription | None = None
    statement: PreparedStatement | None = None
    number: int = 0
    time_zone: str | None = None
    accepted_zone: str | None = None
    commit_zone: str | None = None
    declared_settings: dict[str, str] = field(default_factory=dict)
    is_on_row: bool = False


@dataclass
class Executor:
    client: ClientSocket
    reader: SnapshotReader
    settings: SessionSettings
    cancellation: Cancellation
    activity: SessionActivity
    open_subscription: Callable[[Subscribe], Subscription]
    status: TransactionStatus = TransactionStatus.IDLE
    statements: dict[str, PreparedStatement] = field(default_factory=dict)
    portals: dict[str, Portal] = field(default_factory=dict)
    _savepoints: list[tuple[str | None, SettingsState, int]] = field(default_factory=list)
    _portal_count: int = 0

    def get_subscription_deadline(self) -> float | None:
        subscriptions = (portal.subscription for portal in self.portals.values())
        return min((item.deadline for item in subscriptions if item), default=None) if self.portals else None

    def check_command_allowed(self, command: Command | None) -> None:
        ends_failure = isinstance(command, EndTransaction) or (
            isinstance(command, Control) and command.action == "ROLLBACK TO"
        )
        if self.status is TransactionStatus.FAILED and command and not ends_failure:
            raise SqlError(
                SqlState.IN_FAILED_SQL_TRANSACTION,
                "current transaction is aborted, commands ignored until end of transaction block",
            )

    def add_statement(self, name: str, tokens: list[Token], type_oids: tuple[int, ...]) -> None:
        if name and name in self.statements:
            raise SqlError(
                SqlState.DUPLICATE_PREPARED_STATEMENT, f'prepared statement "{name}" already exists'
            )
        token_count = (
            sum(len(statement.tokens) + 100 for statement in self.statements.values()) if name else 0
        )
        if token_count > MAX_PREPARED_TOKEN_COUNT:
            raise SqlError(
                SqlState.PROGRAM_LIMIT_EXCEEDED,
                "the session has too many prepared statements",
                "DEALLOCATE some",
            )
        type_oids += (0,) * (min(count_parameters(tokens), _MAX_PARAMETER_COUNT) - len(type_oids))
        self.statements[name] = PreparedStatement(
            tokens, type_oids, self.settings.get_analysis_values(), self.settings.dialect
        )

    def bind_statement(self, statement: PreparedStatement, parameters: Parameters) -> Command | None:
        return self.bind_command(statement.parse_command(), parameters)

    def bind_command(self, command: Command | None, parameters: Parameters) -> Command | None:
        """Return `command` with `parameters`. EXECUTE becomes its statement's query."""
        self.check_command_allowed(command)
        if not isinstance(command, Execute):
            return command and bind_parameters(command, parameters)
        statement = self.get_statement(command.name)
        self._check_settings({"crossfeed.dialect": statement.dialect}, "PREPARE")
        query = statement.parse_command()
        query = query and bind_parameters(query, Parameters(statement.type_oids))
        if not isinstance(query, Query):
            raise SqlError(
                SqlState.FEATURE_NOT_SUPPORTED, f'prepared statement "{command.name}" is not a query'
            )
        types = self.reader.infer_parameter_types(query)
        if len(types) != len(command.arguments):
            raise SqlError(
                SqlState.SYNTAX_ERROR, f'wrong number of parameters for prepared statement "{command.name}"'
            )
        return bind_parameters(query, self.reader.evaluate_arguments(command.arguments, types))

    def get_statement(self, name: str) -> PreparedStatement:
        if name not in self.statements:
            raise SqlError(SqlState.INVALID_SQL_STATEMENT_NAME, f'prepared statement "{name}" does not exist')
        return self.statements[name]

    def get_portal(self, name: str) -> Portal:
        if name not in self.portals:
            raise SqlError(SqlState.INVALID_CURSOR_NAME, f'cursor "{name}" does not exist')
        return self.portals[name]

    def add_portal(self, name: str, portal: Portal) -> None:
        if name and name in self.portals:
            raise SqlError(SqlState.DUPLICATE_CURSOR, f'cursor "{name}" already exists')
        self.close_portal(name)
        if name and len(self.portals.keys() - {""}) >= MAX_PORTAL_COUNT:
            raise SqlError(
                SqlState.PROGRAM_LIMIT_EXCEEDED, f"the session has {MAX_PORTAL_COUNT} open cursors"
            )
        self._portal_count += 1
        self.portals[name], portal.number = portal, self._portal_count

    def close_portal(self, name: str) -> None:
        if (portal := self.portals.pop(name, None)) and portal.stream:
            portal.stream.close()
        if portal and portal.subscription:
            portal.subscription.close()

    def close_portals(self, kept_count: int = 0) -> None:
        """Close all but those among the session's first `kept_count`."""
        for name in [name for name, portal in self.portals.items() if portal.number > kept_count]:
            self.close_portal(name)

    def describe_command(self, command: Command | None) -> list[ResultColumn] | None:
        """Return the result columns of `command` without running it, or None if it returns no rows."""
        match command:
            case Query():
                return self.reader.describe_query(command)
            case Show(name):
                title = next((title for title in REPORTED_NAMES if title.lower() == name), name)
                return [ResultColumn(title, pg_types.TEXT)]
            case Fetch("FETCH", name):
                return self.get_portal(name).columns
        return None

    def describe_portal(self, portal: Portal) -> tuple[list[ResultColumn] | None, list[bool]]:
        """Return the result columns of `portal`, and whether each is binary."""
        self.check_command_allowed(portal.command)
        self._track_query(portal)
        if isinstance(portal.command, Fetch) and portal.command.tag == "FETCH":
            portal = self._open_cursor(portal.command.name, portal.binary_flags)
        elif isinstance(portal.command, Query | Show) and not portal.cursor:
            self._start_portal(portal)
            if portal.statement:
                portal.statement.portal_columns = portal.columns
        return portal.columns, expand_format_flags(portal.binary_flags or (), len(portal.columns or ()))

    def execute_portal(self, portal: Portal, max_row_count: int | None) -> None:
        """Run `portal` and write its rows, then CommandComplete or PortalSuspended."""
        self.check_command_allowed(portal.command)
        self._track_query(portal)
        self._run_portal(portal, max_row_count)
        portal.was_executed = True
        self.activity.finish_statement()

    def _track_query(self, portal: Portal) -> None:
        command = portal.command
        self.activity.is_call = not (portal.was_executed or isinstance(command, Fetch))
        if isinstance(command, Fetch):
            command = self.get_portal(command.name).command
        query = command.query if isinstance(command, CopyOut | DeclareCursor) else command
        self.activity.query_tokens = query.tokens if isinstance(query, Query) and not query.prefix else None

    def _run_portal(self, portal: Portal, max_row_count: int | None) -> None:
        match command := portal.command:
            case None:
                self.client.write_message(b"I")
                return
            case Query() | Show():
                if portal.statement and portal.columns is None:
                    portal.columns = portal.statement.portal_columns
                row_count = self._write_rows(self._start_portal(portal), max_row_count, portal)
                if row_count == max_row_count:
                    self.client.write_message(b"s")
                    return
                tag = "SHOW" if isinstance(command, Show) else f"SELECT {row_count}"
            case Fetch() if subscription := self.get_portal(command.name).subscription:
                flags = self._open_cursor(command.name, portal.binary_flags).binary_flags or ()
                client = None if command.tag == "MOVE" else self.client
                row_count = subscription.write_rows(client, command.row_count, flags)
                tag = f"{command.tag} {row_count}"
            case Subscribe(copy_format=None):
                self._require_transaction("DECLARE CURSOR")
                self.add_portal(command.cursor_name, cursor := Portal(command))
                try:
                    cursor.subscription = self.open_subscription(command)
                except SqlError:
                    self.close_portal(command.cursor_name)
                    raise
                cursor.columns, tag = cursor.subscription.columns, "DECLARE CURSOR"
            case Subscribe():
                with closing(self.open_subscription(command)) as subscription:
                    subscription.copy_rows(self.client, command)
            case Fetch():
                cursor = self._open_cursor(command.name, portal.binary_flags)
                stream, is_discarded = self._start_portal(cursor), command.tag == "MOVE"
                if command.row_count == 0 and cursor.is_on_row and not is_discarded:
                    raise SqlError(SqlState.FEATURE_NOT_SUPPORTED, "cursors can only scan forward")
                row_count = self._write_rows(stream, command.row_count, cursor, is_discarded)
                if command.row_count != 0:
                    cursor.is_on_row = row_count == command.row_count
                tag = f"{command.tag} {row_count}"
            case CopyOut():
                tag = f"COPY {self._copy_rows(command)}"
            case DeclareCursor():
                tag = self._declare_cursor(command)
            case Prepare():
                tag = self._prepare_query(command)
            case DefineView() | DropViews():
                if self.status is not TransactionStatus.IDLE:
                    message = "views cannot be created or dropped inside a transaction block"
                    raise SqlError(SqlState.ACTIVE_SQL_TRANSACTION, message, "switch on autocommit")
                self.reader.end_transaction()  # The next statement must see the result.
                tag = self.reader.definitions.execute_statement(command, self.reader.describe_query)
            case Set():
                self.settings.set_value(command.name, command.value, command.is_local)
                tag = command.tag
            case EndTransaction():
                if command.is_chained:
                    self._require_transaction(f"{'COMMIT' if command.is_commit else 'ROLLBACK'} AND CHAIN")
                is_committed = command.is_commit and self.status is not TransactionStatus.FAILED
                self.end_transaction(is_committed)
                if command.is_chained:
                    self._execute_control(Control("BEGIN"))
                tag = "COMMIT" if is_committed else "ROLLBACK"
            case Control():
                tag = self._execute_control(command)
        self.client.write_message(b"C", encode_string(tag))

    def fail_transaction(self) -> None:
        """Record that a command has failed."""
        if self.status is TransactionStatus.IDLE:
            self.end_transaction(is_committed=False)
            return
        self.status = TransactionStatus.FAILED
        if not self._savepoints:
            self.reader.end_transaction()

    def end_transaction(self, is_committed: bool) -> None:
        self.status = TransactionStatus.IDLE
        held_portals = []
        for name, portal in list(self.portals.items()):
            if is_committed and portal.cursor and portal.cursor.is_holdable:
                held_portals.append(portal)
            elif not portal.is_held:
                self.close_portal(name)
        for portal in held_portals:
            self._start_portal(portal)
            self.reader.transaction.spool_running_stream()
            portal.is_held = True
            portal.commit_zone = portal.commit_zone or self.settings.get_value("timezone")
        self._savepoints.clear()
        self.reader.end_transaction()
        self.settings.end_transaction(is_committed)

    def _start_portal(self, portal: Portal) -> RowStream:
        if portal.stream:
            return portal.stream
        self._check_settings(portal.declared_settings, "DECLARE")
        portal.time_zone = self.settings.get_value("timezone")
        if portal.binary_flags is None:
            portal.binary_flags = [bool(portal.cursor and portal.cursor.is_binary)]
        if isinstance(portal.command, Query):
            row_format = RowFormat(portal.binary_flags, encode_data_rows, portal.columns)
            portal.columns, portal.stream = self.reader.start_query(portal.command, row_format)
        else:
            assert isinstance(portal.command, Show)
            value = pa.array([self.reader.front_end.read_setting(portal.command.name)], pa.large_binary())
            portal.columns = self.describe_command(portal.command)
            portal.stream = RowStream(encode_data_rows([value]))
        portal.accepted_zone = self.settings.get_value("timezone")  # The query may have called `set_config`.
        return portal.stream

    def _check_settings(self, values: dict[str, str], keyword: str) -> None:
        """A query is planned at its first use, which must have the `values` of its declaration."""
        for name, value in values.items():
            if self.settings.get_value(name) != value:
                message = f"{name} has changed since {keyword}"
                raise SqlError(SqlState.FEATURE_NOT_SUPPORTED, message, f"set it before {keyword}")

    def _check_time_zone(self, portal: Portal) -> None:
        """Rows are computed ahead of their FETCH, so their expressions cannot follow a new zone."""
        zone = portal.commit_zone or self.settings.get_value("timezone")
        if zone == portal.accepted_zone:
            return
        if isinstance(portal.command, Query) and self.reader.reads_time_zone(portal.command):
            raise SqlError(
                SqlState.FEATURE_NOT_SUPPORTED,
                "a started cursor whose expressions use the zone cannot be read after a change of TimeZone",
                "set TimeZone before DECLARE",
            )
        portal.accepted_zone = zone

    def _write_rows(
        self,
        stream: RowStream,
        max_row_count: int | None,
        portal: Portal | None = None,
        is_discarded: bool = False,
    ) -> int:
        if portal:
            with stream.close_on_error():
                self._check_time_zone(portal)
        row_count = 0
        while row_count != max_row_count:
            try:
                self.cancellation.raise_if_canceled()
            except SqlError:  # Clients discard the rows of a failed statement, so a retry would skip them.
                message = "the cursor cannot be run, because an earlier fetch from it was canceled"
                stream.close(SqlError(SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, message))
                raise
            rows = stream.take_rows(None if max_row_count is None else max_row_count - row_count)
            if not len(rows):
                break
            row_count += len(rows)
            self.activity.row_count += len(rows)
            if not is_discarded:
                if portal and portal.time_zone != self.settings.get_value("timezone"):
                    with stream.close_on_error():
                        rows = convert_time_zone(
                            rows, portal.columns or (), portal.binary_flags or (), self.reader.front_end
                        )
                self.client.deadline = self.reader.transaction.snapshot_deadline
                self.client.write_bytes(get_contiguous_bytes(rows))
        return row_count

    def _prepare_query(self, command: Prepare) -> str:
        casts = ", ".join(f"CAST(NULL AS {name})" for name in command.type_names)
        columns = self.reader.describe_query(build_query(f"SELECT {casts}")) if casts else []
        type_oids, tokens = tuple(column.type.oid for column in columns), command.query.tokens
        type_oids += (0,) * (count_parameters(tokens) - len(type_oids))
        types = self.reader.infer_parameter_types(Query(tokens, parameters=Parameters(type_oids)))
        self.add_statement(command.name, tokens, type_oids)
        self.statements[command.name].fix_parameter_types(types)
        return "PREPARE"

    def _declare_cursor(self, command: DeclareCursor) -> str:
        if not command.is_holdable:
            self._require_transaction("DECLARE CURSOR")
        columns = self.reader.describe_query(command.query, reads_rows=True)
        query = replace(command.query, literal_settings=self.settings.get_analysis_values())
        if query.parameters.values:
            types = self.reader.infer_parameter_types(query)
            parameters = self.reader.front_end.normalize_time_parameters(query.parameters, types)
            query = replace(query, parameters=parameters)
        settings = {name: self.settings.get_value(name) for name in ("crossfeed.dialect", "search_path")}
        self.add_portal(
            command.name, Portal(query, columns=columns, cursor=command, declared_settings=settings)
        )
        return "DECLARE CURSOR"

    def _open_cursor(self, name: str, binary_flags: Sequence[bool] | None) -> Portal:
        """Return the cursor `name`. Its rows are encoded once, so the first FETCH fixes the format."""
        portal = self.get_portal(name)
        if not (isinstance(portal.command, Query) or portal.subscription):
            raise SqlError(SqlState.INVALID_CURSOR_NAME, f'portal "{name}" is not a cursor')
        if portal.binary_flags is None:
            portal.binary_flags = binary_flags
        if not isinstance(portal.command, Subscribe):
            self._start_portal(portal)
        elif portal.binary_flags is None:
            portal.binary_flags = [portal.command.is_binary]
        expand_flags = partial(expand_format_flags, count=len(portal.columns or ()))
        if binary_flags is not None and expand_flags(binary_flags) != expand_flags(portal.binary_flags or ()):
            raise SqlError(
                SqlState.FEATURE_NOT_SUPPORTED, f'cursor "{name}" cannot change between text and binary rows'
            )
        return portal

    def _copy_rows(self, command: CopyOut) -> int:
        is_binary = command.format.name == "binary"
        encode_rows = partial(encode_copy_rows, copy_format=command.format)
        columns, stream = self.reader.start_query(command.query, RowFormat([is_binary], encode_rows))
        try:
            start_copy(self.client, columns, command.format)
            # Clients expect the binary header in the same message as the first row, or as the trailer.
            prefix = _BINARY_COPY_HEADER if is_binary else b""
            row_count = 0
            if prefix and len(first_row := stream.take_rows(1)):
                self.client.write_message(b"d", prefix + get_contiguous_bytes(first_row)[5:])
                prefix, row_count, self.activity.row_count = b"", 1, 1
            row_count += self._write_rows(stream, None)
        finally:
            stream.close()
        if is_binary:
            self.client.write_message(b"d", prefix + _BINARY_COPY_TRAILER)
        self.client.write_message(b"c")
        return row_count

    def _execute_control(self, command: Control) -> str:
        action, name = command.action, command.name
        match action:
            case "BEGIN":
                self.reader.front_end.begin_transaction()
                self.status = TransactionStatus.ACTIVE
            case "LOCK TABLE":
                self._require_transaction(action)
                self.reader.describe_query(build_query(f"SELECT 1 FROM {name}"), reads_rows=True)
            case "SAVEPOINT":
                self._require_transaction(action)
                if len(self._savepoints) >= MAX_SAVEPOINT_COUNT:
                    raise SqlError(
                        SqlState.PROGRAM_LIMIT_EXCEEDED, f"more than {MAX_SAVEPOINT_COUNT} savepoints"
                    )
                self._savepoints.append((name, self.settings.save_state(), self._portal_count))
            case "RELEASE":
                del self._savepoints[self._find_savepoint(command) :]
            case "ROLLBACK TO":
                del self._savepoints[self._find_savepoint(command) + 1 :]
                _, settings, portal_count = self._savepoints[-1]
                self.settings.restore_state(settings)
                self.close_portals(portal_count)
                if self.status is TransactionStatus.FAILED:
                    self.reader.transaction.recover_from_error()
                self.status = TransactionStatus.ACTIVE
                return "ROLLBACK"
            case "CLOSE CURSOR" if name:
                self.get_portal(name)
                self.close_portal(name)
            case "DEALLOCATE" if name:
                self.get_statement(name)
                del self.statements[name]
            case _:
                if action in ("CLOSE CURSOR", "DISCARD ALL"):
                    self.close_portals()
                if action in ("DEALLOCATE", "DISCARD ALL"):
                    self.statements.clear()
                if action in ("RESET", "DISCARD ALL"):
                    self.settings.reset_values()
                return f"{action} ALL" if action in ("CLOSE CURSOR", "DEALLOCATE") else action
        return action

    def _find_savepoint(self, command: Control) -> int:
        self._require_transaction(command.action)
        for index in reversed(range(len(self._savepoints))):
            if self._savepoints[index][0] == command.name:
                return index
        raise SqlError(SqlState.INVALID_SAVEPOINT_SPECIFICATION, f'savepoint "{command.name}" does not exist')

    def _require_transaction(self, action: str) -> None:
        if self.status is TransactionStatus.IDLE:
            raise SqlError(
                SqlState.NO_ACTIVE_SQL_TRANSACTION, f"{action} can only be used in transaction blocks"
            )
