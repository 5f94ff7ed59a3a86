"""One session's snapshot, and the DuckDB connection on which its queries run.

The first query of the client's transaction that reads rows of a view, or of a table in the `crossfeed`
schema, *pins* its snapshot until `end_transaction`. If a pinned snapshot is lost earlier, later reads fail.
They never move to a newer one. The snapshot includes a read-only DuckDB transaction in DuckDB's dialect,
where DuckDB resolves the views' names.

Describing a statement must not pin. asyncpg prepares without a Sync, so its implicit transaction stays open
until the statement is executed, which may be much later.
"""

import json
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress

import duckdb

from crossfeed.model.schema import Column
from crossfeed.serving.administration.egress import encode_egress_variable
from crossfeed.serving.administration.row_filters import check_row_filter, filter_views
from crossfeed.serving.admission import Cancellation
from crossfeed.serving.context import ReaderContext
from crossfeed.serving.errors import (
    SqlError,
    SqlState,
    translate_query_errors,
    translate_transient_errors,
)
from crossfeed.serving.execution.database import list_snapshot_ids
from crossfeed.serving.node_state import NodeField
from crossfeed.serving.sessions import status
from crossfeed.serving.sessions.filter_checks import check_filters_apply
from crossfeed.serving.sql.access import (
    QueryReferences,
    build_undefined_table_error,
)
from crossfeed.serving.sql.settings import SessionSettings
from crossfeed.serving.sql.values.time_zones import get_duckdb_zone
from crossfeed.serving.store.view_state import SnapshotConfirmation, SnapshotScope, ViewStates
from crossfeed.serving.wire.results import RowStream
from crossfeed.serving.wire.startup import Login


class ReadTransaction:
    """The state of a session's current transaction. Only `cancellation` may be used from another thread.

    Attributes:
        is_last_statement: Set while the transaction is known to end after the running statement.
        running_stream: The half-read result that occupies `cursor`, or a connection to PostgreSQL.
        time_zone: The `TimeZone` of `cursor`.
    """

    def __init__(
        self, context: ReaderContext, login: Login, settings: SessionSettings, cancellation: Cancellation
    ) -> None:
        self._context = context
        self._database = context.database
        self._login = login
        self._settings = settings
        self._cancellation = cancellation
        self.cursor = self._database.open_query_cursor()
        self._database.fallback_runner.attach_cancellation(self.cursor, cancellation)
        self._variables: dict[str, str] = {}
        self.time_zone = "UTC"
        self.is_pinned = False
        self._has_transaction = False
        self._snapshot: ViewStates = {}
        self._snapshot_error: SqlError | None = None
        self.running_stream: RowStream | None = None
        self.snapshot_deadline: float | None = None
        self.is_last_statement = False

    @property
    def has_running_stream(self) -> bool:
        return self.running_stream is not None

    def get_views(self) -> ViewStates:
        return self._snapshot if self.is_pinned else self._database.get_latest_views()

    def get_readable_views(self) -> ViewStates:
        return status.select_readable(self.get_views(), self._login)

    def spool_running_stream(self, should_pause: Callable[[], bool] = lambda: False) -> None:
        """DuckDB runs one query per connection, so a half-read result moves to disk before the next."""
        if self.running_stream:
            self.running_stream.spool_rows(self._database.cache_directory, should_pause)

    def recover_from_error(self) -> None:
        """Continue after ROLLBACK TO SAVEPOINT. An error at run time has aborted DuckDB's transaction."""
        self.spool_running_stream()
        try:
            self.cursor.execute("SELECT 1").fetchall()
        except duckdb.TransactionException:
            message = "an earlier error released this transaction's snapshot"
            self.release_snapshot(
                SqlError(SqlState.SERIALIZATION_FAILURE, message, "start a new transaction")
            )

    def expire_snapshot(self) -> None:
        """Release the snapshot if it is older than `transaction_timeout_seconds`, or than memory allows."""
        if self.snapshot_deadline is None:
            return
        timeout = self._context.config.transaction_timeout_seconds
        if time.monotonic() >= self.snapshot_deadline:
            message = f"the transaction has been open for more than {timeout:g} seconds"
            self.release_snapshot(SqlError(SqlState.TRANSACTION_TIMEOUT, message, "end it with ROLLBACK"))
        elif self.snapshot_deadline - timeout < self._database.node_state.values[NodeField.MIN_SNAPSHOT_TIME]:
            message = "the transaction has lost its version: old versions exceed the node's free memory"
            hint = "start a new transaction, or raise gateway.memory_limit"
            self.release_snapshot(SqlError(SqlState.SERIALIZATION_FAILURE, message, hint))

    def end_transaction(self) -> None:
        self.release_snapshot(None)
        self._snapshot_error = None

    def close(self) -> None:
        self.end_transaction()
        self.cursor.close()

    def release_snapshot(self, error: SqlError | None) -> None:
        if self.running_stream:
            self.running_stream.close(error)
        # An interrupt may have stopped the transaction from beginning.
        if self._has_transaction:
            self._has_transaction = False
            with suppress(duckdb.TransactionException):
                self.cursor.rollback()
        if self.is_pinned:
            self._snapshot_error = error
        self.is_pinned, self._snapshot, self.snapshot_deadline = False, {}, None
        if self._context.query_nodes:
            self._context.query_nodes.pins.pop(self, None)

    def adopt_snapshot(self, views: ViewStates) -> None:
        """Begin a transaction that reads `views`. The caller keeps them on the query nodes."""
        self.end_transaction()
        self._snapshot, self.is_pinned = filter_views(self._database, views, self._login.row_filters), True

    def confirm_version(self, scope: SnapshotScope) -> SnapshotConfirmation | None:
        if not self._context.confirm_version:
            return None
        confirm = self._cancellation.wait_for_coroutine(
            self._context.confirm_version(scope), self._context.loop
        )
        return translate_transient_errors()(confirm) if confirm else None

    @contextmanager
    def allow_interrupt(self) -> Iterator[None]:
        with self._cancellation.allow_interrupt(self.cursor.interrupt), translate_query_errors():
            yield

    @contextmanager
    def enter_query(self, references: QueryReferences, reads_rows: bool) -> Iterator[ViewStates]:
        """Prepare the connection for a query with `references`."""
        self.spool_running_stream()
        self.expire_snapshot()
        if references.needs_snapshot and self._snapshot_error:
            raise self._snapshot_error
        needs_pin, confirm_snapshot = reads_rows and references.needs_snapshot, None
        if not self.is_pinned:
            self.release_snapshot(None)
            # A restarted gateway may still be loading a view that is published.
            published_names = {name for name, state in self.get_views().items() if state.is_published}
            if needs_pin or references.view_names - published_names:
                has_later_queries = needs_pin and not self.is_last_statement
                confirm_snapshot = self.confirm_version(
                    SnapshotScope(
                        frozenset(references.view_names), references.reads_status, has_later_queries
                    )
                )
        try:
            with self.allow_interrupt():
                latest_views = self._begin_transaction()
                if not self.is_pinned:
                    self.snapshot_deadline = (
                        time.monotonic() + self._context.config.transaction_timeout_seconds
                    )
                    self._snapshot = latest_views
                    if confirm_snapshot:
                        self._snapshot = confirm_snapshot(self._snapshot)
                    self._snapshot = filter_views(self._database, self._snapshot, self._login.row_filters)
                    self.is_pinned = needs_pin
                    if needs_pin and self._context.query_nodes:
                        self._context.query_nodes.pins[self] = list_snapshot_ids(self._snapshot)
                views = status.select_readable(self._snapshot, self._login)
                for name in references.view_names:
                    if name not in views:
                        raise build_undefined_table_error(name)
                    status.check_view_published(views[name])
                    check_row_filter(views[name])
            statuses = [views[name].status for name in references.view_names]
            check_filters_apply(self._context, self._login, statuses, self._cancellation)
            with self.allow_interrupt():
                self._update_variables(views, references)
                yield views
        finally:
            if not self.is_pinned and not self.running_stream:
                self.release_snapshot(None)

    @contextmanager
    def close_stream(self, release_resources: Callable[[], None]) -> Iterator[None]:
        try:
            yield
        finally:
            release_resources()
            self.running_stream = None

    def _begin_transaction(self) -> ViewStates:
        """Begin DuckDB's transaction if the query needs one, and return the latest views."""
        if self._has_transaction or self._settings.dialect != "duckdb":
            return self._database.get_latest_views()
        self._has_transaction = True
        views = self._database.begin_snapshot(self.cursor)
        if not list_view_columns(self._snapshot).items() <= list_view_columns(views).items():
            message = "a view was redefined before this transaction changed its dialect"
            self._snapshot_error = SqlError(
                SqlState.SERIALIZATION_FAILURE, message, "start a new transaction"
            )
            raise self._snapshot_error
        return views

    def _update_variables(self, views: ViewStates, references: QueryReferences) -> None:
        """Set the DuckDB variables that catalog.sql reads."""
        variables = {}
        if self._settings.dialect == "duckdb":
            variables["settings"] = json.dumps(self._settings.values)
        if references.reads_status:
            shown = status.hide_group_names(views, self._login, self._context.definitions.group_names)
            variables["status"] = status.encode_status_variable(shown, self._context.get_latest_time())
        if references.reads_egress:
            variables["egress"] = encode_egress_variable(self._context.read_egress(), views, self._login)
        for name, value in variables.items():
            if value != self._variables.get(name):
                self.cursor.execute(f"SET VARIABLE {name} = $1", [value])
                self._variables[name] = value
        if (time_zone := self._settings.get_value("timezone")) != self.time_zone:
            self.cursor.execute("SET SESSION TimeZone = $1", [get_duckdb_zone(time_zone)])
            self.time_zone = time_zone


def list_view_columns(views: ViewStates) -> dict[str, tuple[Column, ...]]:
    return {name: state.table.view.columns for name, state in views.items() if state.table}
