"""The effect of the log's transactions on the captured tables. Nothing here does I/O.

With stock settings, a row event has no column names, so it can be read only with the layout that its table
had at that position. A layout is read from the catalog together with the log's head, under the table's
metadata lock, and holds from exactly that head. It then follows the DDL that `statements` lists. After any
other DDL the table has no layout, and so a gap, until the log reaches the head of a new reading. A layout is
never applied to events that precede its reading, so no history of definitions is inferred.
"""

from collections import defaultdict
from collections.abc import Iterable, Sequence

import msgspec
import numpy as np

from crossfeed.model.changes import Changes, concatenate_changes
from crossfeed.model.errors import ConfigError
from crossfeed.model.schema import TableSchema
from crossfeed.sources.mysql.catalog import TableLayout, check_layout
from crossfeed.sources.mysql.connection import Context
from crossfeed.sources.mysql.log.row_events import (
    LayoutMismatchError,
    RowEvents,
    UndecodableEventError,
    decode_row_events,
)
from crossfeed.sources.mysql.log.statements import Effect, Statement, find_effect, may_rebuild_table

_MAX_PREPARED_SIZE = 32 << 20
_MAX_STORED_PREPARED_SIZE = 128 << 10


class PreparedTransaction(msgspec.Struct, frozen=True):
    """An XA transaction that is in the log, but not yet committed.

    Attributes:
        complete_tables: The tables of which `events` has all changes. Its commit is a gap in any other.
        events: The table's name, its table map, the kind of row event and that event's body.
    """

    complete_tables: frozenset[str]
    events: list[tuple[str, bytes, int, bytes]]

    def omit_tables(self, names: Iterable[str]) -> "PreparedTransaction":
        tables = self.complete_tables.difference(names)
        return PreparedTransaction(tables, [event for event in self.events if event[0] in tables])


class TableStates(msgspec.Struct, frozen=True):
    """The part of the resume token that `TableLog` continues from. A table has a layout or a problem."""

    layouts: dict[str, TableLayout] = {}
    problems: dict[str, str] = {}
    prepared: dict[str, PreparedTransaction] = {}
    storage_ids: dict[str, list[int]] = {}


class TableLog:
    """Collects changes and gaps. Those of a group count only once `commit_group` is called.

    Attributes:
        problems: Why each table that has no layout cannot be read.
        storage_ids: The results of `fetch_storage_ids` that no logged statement has outdated.
        rebuilt_names: The tables whose ids may have been outdated like that. The caller clears it.
        gaps: The causes of the gaps in committed groups. The caller removes those that it reports.
        committed_xids: The XA transactions among those groups. The caller removes them too.
    """

    def __init__(
        self, context: Context, database: str, tables: Sequence[TableSchema], states: TableStates
    ) -> None:
        self.tables = {table.name: table for table in tables}
        self.layouts = {name: item for name, item in states.layouts.items() if name in self.tables}
        self.problems = {name: item for name, item in states.problems.items() if name in self.tables}
        self.storage_ids = {name: item for name, item in states.storage_ids.items() if name in self.layouts}
        self.rebuilt_names: set[str] = set()
        self.gaps: dict[str, str] = {}
        self.committed_xids: set[str] = set()
        self.byte_count = 0
        self._context, self._database = context, database
        self._prepared = {
            xid: item.omit_tables(item.complete_tables - self.layouts.keys())
            for xid, item in states.prepared.items()
        }
        self._changes: dict[str, list[Changes]] = defaultdict(list)
        self._open_rows: list[RowEvents] = []
        self._open_gaps: dict[str, str] = {}
        self._released_names: set[str] = set()

    @property
    def open_byte_count(self) -> int:
        """The size of the buffers that the open group keeps alive."""
        return sum({id(rows.data): len(rows.data) for rows in self._open_rows}.values())

    @property
    def is_at_boundary(self) -> bool:
        """Whether the changes so far are those of whole groups."""
        return not self._released_names

    def get_states(self) -> TableStates:
        prepared, size = {}, 0
        for xid, item in self._prepared.items():
            size += sum(len(table_map) + len(body) for _, table_map, _, body in item.events)
            is_stored = size <= _MAX_STORED_PREPARED_SIZE
            prepared[xid] = item if is_stored else item.omit_tables(event[0] for event in item.events)
        return TableStates(self.layouts, self.problems, prepared, self.storage_ids)

    def take_changes(self) -> dict[str, Changes]:
        changes = {name: concatenate_changes(parts) for name, parts in self._changes.items()}
        self._changes, self.byte_count = defaultdict(list), 0
        return changes

    def set_layout(self, name: str, layout: TableLayout) -> None:
        self.layouts[name] = layout
        self.problems.pop(name, None)

    def remove_layout(self, name: str, problem: str) -> None:
        if self.layouts.pop(name, None):
            self.gaps[name] = problem
        self.problems[name] = problem
        self._forget_storage_ids(name)
        self._omit_from_prepared(name)

    def set_storage_ids(self, name: str, storage_ids: list[int]) -> None:
        if self.storage_ids.get(name, storage_ids) != storage_ids and name in self.layouts:
            self.gaps[name] = self.describe_unlogged_ddl(name, "truncated or rebuilt")
        self.storage_ids[name] = storage_ids

    def describe_unlogged_ddl(self, name: str, participle: str) -> str:
        cause = f"was {participle} by DDL that is not in the binary log (sql_log_bin)"
        return f"{self._context.label}: table {name!r} {cause}"

    def add_rows(self, rows: RowEvents) -> None:
        self._open_rows.append(rows)

    def add_gap(self, cause: str, names: Iterable[str] | None = None) -> None:
        """Add a gap to the open group, by default in all tables. `cause` completes "the table"."""
        for name in self.tables if names is None else names:
            self._open_gaps.setdefault(name, self._describe_cause(name, cause))

    def add_cascade_gaps(self) -> None:
        """The open group has changed rows while InnoDB ran the foreign keys, whose actions it does not log.

        MySQL 9.6 applies the events of an older primary like that. Any table may start a chain of actions.
        """
        for name, layout in self.layouts.items():
            if layout.cascades and (cascade := layout.find_cascade(self.tables[name])):
                cause = (
                    f"may have been changed by {cascade.action} of {cascade.constraint_name!r}, which the "
                    "binary log omits for a transaction from a primary before MySQL 9.6\nHint: Upgrade the "
                    "primary, with innodb_native_foreign_keys = OFF, or recreate the key with RESTRICT."
                )
                self.add_gap(cause, [name])

    def add_statement(self, statement: Statement) -> None:
        for name in self.tables:
            if name not in self.layouts or may_rebuild_table(statement, name):
                self._forget_storage_ids(name)
        for name, layout in list(self.layouts.items()):
            effect = find_effect(statement, self._database, name, layout)
            if effect == Effect.TRUNCATED:
                empty = self.tables[name].arrow_schema.empty_table()
                self._changes[name] = [Changes(empty, np.empty(0, np.uint8), truncate=True)]
            elif effect == Effect.WRITTEN:
                self.add_gap(effect.value, [name])
            elif isinstance(effect, Effect):
                self.remove_layout(name, self._describe_cause(name, effect.value))
            elif effect is not layout:  # Equality would ignore the order of the columns.
                self._edit_layout(name, effect)

    def commit_group(self) -> None:
        self.release_open_rows()
        self.gaps |= self._open_gaps
        self._open_gaps, self._released_names = {}, set()

    def release_open_rows(self) -> None:
        """Turn the open group's events into changes. No checkpoint may follow until the group has ended."""
        for rows in self._open_rows:
            name = rows.table_name
            self._released_names.add(name)
            if layout := self.layouts.get(name):
                try:
                    changes = decode_row_events(self._context.label, rows, self.tables[name], layout)
                except LayoutMismatchError as error:
                    self.remove_layout(name, self._describe_cause(name, str(error)))
                except UndecodableEventError as error:
                    self.add_gap(str(error), [name])
                else:
                    self._changes[name].append(changes)
                    self.byte_count += changes.rows.nbytes
        self._open_rows = []

    def roll_back_rows(self) -> None:
        """The log has such rows only if the transaction also wrote something that cannot be rolled back."""
        names = {rows.table_name for rows in self._open_rows} | self._released_names
        self.add_gap("has rows in the log that were rolled back", names)
        self._open_rows = []

    def prepare_transaction(self, xid: str) -> None:
        if self.open_byte_count > _MAX_PREPARED_SIZE:
            self.release_open_rows()
        self.add_gap("was changed by an XA transaction that is too large to hold", self._released_names)
        events = [
            (rows.table_name, rows.table_map, kind, rows.data[start:end].tobytes())
            for rows in self._open_rows
            for kind, start, end in rows.events.tolist()
        ]
        self._prepared[xid] = PreparedTransaction(frozenset(self.tables), events).omit_tables(self._open_gaps)
        self._open_rows = []

    def commit_prepared(self, xid: str) -> None:
        self.committed_xids.add(xid)
        transaction = self._prepared.pop(xid, PreparedTransaction(frozenset(), []))
        incomplete_names = self.tables.keys() - transaction.complete_tables
        self.add_gap("may have been changed by an XA transaction whose rows were not kept", incomplete_names)
        for name, table_map, kind, body in transaction.events:
            data = np.frombuffer(bytearray(body), np.uint8)
            self.add_rows(RowEvents(name, table_map, data, np.array([[kind, 0, len(body)]])))

    def discard_prepared(self, xid: str) -> None:
        self._prepared.pop(xid, None)

    def _edit_layout(self, name: str, layout: TableLayout) -> None:
        try:
            check_layout(self._context, layout, self.tables[name])
        except ConfigError as error:
            self.remove_layout(name, str(error))
        else:
            self.layouts[name] = layout
            self._omit_from_prepared(name)

    def _forget_storage_ids(self, name: str) -> None:
        self.storage_ids.pop(name, None)
        self.rebuilt_names.add(name)

    def _omit_from_prepared(self, name: str) -> None:
        for xid, item in self._prepared.items():
            if any(event[0] == name for event in item.events):
                self._prepared[xid] = item.omit_tables([name])

    def _describe_cause(self, name: str, cause: str) -> str:
        return f"{self._context.label}: table {name!r} {cause}"
