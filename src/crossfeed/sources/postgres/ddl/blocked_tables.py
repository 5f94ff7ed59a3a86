"""Captured tables whose rows are unknown while a transaction is open. Only their views wait for long.

- A transaction that has altered a table may have its commit in the log before the catalog shows it. So the
  table's rows at later positions are unknown until it has ended, and the catalog shows what it did.
- The log lacks what a transaction wrote to a table before that was published. So no scan of the table may
  start until it has ended, and the log has passed its commit. No lookup may use an earlier snapshot.

Most such transactions are short, and the whole log waits for them. After `MAX_WAIT_SECONDS` it goes on, and
each checkpoint has an error for the table. Its changes are still captured, so it needs no repair.
"""

import time
from collections.abc import Collection
from contextlib import suppress

from crossfeed.model.errors import TransientError
from crossfeed.sources.postgres.client.connection import Connection
from crossfeed.sources.postgres.client.transactions import (
    Snapshot,
    fetch_head_lsn,
    list_writers,
    wait_until_visible,
)
from crossfeed.sources.postgres.ddl.schema_changes import SchemaMonitor
from crossfeed.sources.postgres.log.pgoutput import Messages

MAX_WAIT_SECONDS = 5.0
_DDL_WAIT_SUBJECT = "a transaction that alters a captured table or its publication to end"


class BlockedTables:
    """Follows the tables of `monitor`. `writer_xids` is an earlier session's attribute.

    Attributes:
        errors: By table name, why its rows are unknown as of the last successful `check_catalog`.
        writer_xids: By table name, the open transactions that wrote to it before it was published.
    """

    def __init__(self, monitor: SchemaMonitor, writer_xids: dict[str, list[int]]) -> None:
        self.errors: dict[str, str] = {}
        self.writer_xids = {
            name: xids for name, xids in writer_xids.items() if name in monitor.schema.columns
        }
        self._monitor = monitor
        self._deadline: float | None = None

    def wait_for_writers(self, connection: Connection, new_names: Collection[str]) -> None:
        """Wait for the open transactions that have written to the newly published tables `new_names`."""
        schema = self._monitor.schema
        for name in new_names:
            if xids := list_writers(connection, [item.oid for item in schema.catalog.tables[name].relations]):
                self.writer_xids[name] = xids
        all_xids = [xid for xids in self.writer_xids.values() for xid in xids]
        if self.writer_xids.keys() == schema.columns.keys():
            wait_until_visible(connection, all_xids)
        else:
            with suppress(TransientError):
                wait_until_visible(connection, all_xids, MAX_WAIT_SECONDS)

    def wait_for_child_writers(self, connection: Connection, table_name: str, oids: list[int]) -> None:
        """Wait for the writers of the newly published children `oids`, or leave the table to a repair."""
        xids = list_writers(connection, oids)
        try:
            wait_until_visible(connection, xids, MAX_WAIT_SECONDS)
        except TransientError:
            self.writer_xids[table_name] = self.writer_xids.get(table_name, []) + xids
            self._monitor.add_gap(table_name, "a child joined it, and was written before it was published")

    def check_catalog(self, connection: Connection, messages: Messages) -> Snapshot | None:
        """Return the catalog's snapshot if the log can go on with `messages`, and otherwise None."""
        monitor, label = self._monitor, connection.context.label
        monitor.new_table_names.update(self.writer_xids)  # A writer can also have created a partition.
        is_overdue = self._deadline is not None and time.monotonic() > self._deadline
        snapshot, altered_names = monitor.check_catalog(connection, is_overdue)
        self._deadline = (self._deadline or time.monotonic() + MAX_WAIT_SECONDS) if altered_names else None
        # An invisible transaction may be the one that alters the table, and its rows may have another layout.
        if snapshot is None or (
            altered_names
            and not (
                is_overdue
                and altered_names != monitor.schema.columns.keys()
                and snapshot.is_visible(snapshot.widen_xids(messages.read_xids())).all()
            )
        ):
            connection.context.waits.set_wait("ddl", _DDL_WAIT_SUBJECT)
            return None
        connection.context.waits.set_wait("ddl", None)
        self.errors = {
            name: f"{label}: an open transaction is altering table {name!r}" for name in sorted(altered_names)
        }
        for name, xids in list(self.writer_xids.items()):
            if running_xids := [xid for xid in xids if not snapshot.is_visible([xid]).all()]:
                self.errors[name] = (
                    f"{label}: table {name!r} is waiting for transaction {running_xids[0] & 0xFFFFFFFF} to "
                    "end (backend_xid in pg_stat_activity)"
                )
            else:
                del self.writer_xids[name]
                monitor.min_checkpoint_lsn, monitor.has_unlogged_changes = fetch_head_lsn(connection), True
        return snapshot
