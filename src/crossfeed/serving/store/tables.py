"""The DuckDB tables that store one view's rows under their hidden keys.

DuckDB deletes by scanning, so the cost of deleting even a few keys follows the table. Changes to a large
table are therefore *pending* at first: deleted keys go to a table of tombstones, which hide rows of the base
table, and inserted rows go to a small table of recent rows. A *merge* applies many versions to the base table
in one scan (journal/gateway-apply.md).

A merge may read the pending changes from a snapshot while the writer adds more. Each has the number of its
delta, and those past the snapshot stay pending. That is exact because every deleted key gets a tombstone,
even if its row was recent, so the tombstone also hides the copy that the merge puts in the base table.

Only base tables are in the database file. After any DDL in a database, DuckDB refuses to checkpoint it
until all older transactions have ended, so whatever is often replaced lives in the in-memory database.
"""

from collections.abc import Iterable, Iterator, Sequence
from dataclasses import dataclass, replace
from typing import NamedTuple

import duckdb
import numpy as np
import pyarrow as pa

from crossfeed.model.deltas import get_data_name
from crossfeed.model.schema import Column, build_arrow_schema
from crossfeed.model.types import quote_identifier
from crossfeed.serving.store.maintenance_timer import MaintenanceTimer
from crossfeed.serving.store.overlays import Overlay, OverlayState, execute_with_input
from crossfeed.serving.store.patches import TAG_COLUMN, OverlayColumns, is_deletion_patch

FILE_SCHEMA = "cache.storage"
MEMORY_SCHEMA = "memory.storage"
VIEW_SCHEMA = "public"
SMALL_TABLE_ROW_COUNT = 500_000
# Pending changes per row. At the first share a merge starts, and at the second the writer waits for it.
_MERGED_PENDING_SHARE = 1 / 64
_MAX_PENDING_SHARE = 1 / 16
_MIN_PENDING_LIMIT = 500_000
_MAX_FOREGROUND_MERGE_COUNT = 100_000
_DELTA_COLUMN = Column("delta_number", "BIGINT")
_INSERT_BYTES = 128 * 2**20


class Writer(NamedTuple):
    """A connection for each database, because a transaction can write to only one."""

    file: duckdb.DuckDBPyConnection
    memory: duckdb.DuckDBPyConnection


@dataclass(frozen=True)
class TableLayout:
    """A view's positional columns: `key_count` keys, `columns`, a reference per overlay, and any tag."""

    columns: tuple[Column, ...]
    key_count: int
    overlay_columns: OverlayColumns = ()
    has_tags: bool = False


@dataclass(frozen=True)
class TableDelta:
    """A `crossfeed.model.deltas.Delta` in the positional columns of a `TableLayout`.

    `hidden_tag` replaces that of the table's state, unless it is None.
    """

    deleted_keys: pa.Table
    inserted: Sequence[pa.Table] = ()
    patches: Sequence[pa.Table] = ()
    hidden_tag: int | None = None

    @property
    def ends_fan_out(self) -> bool:
        return any(map(is_deletion_patch, self.patches))

    @property
    def change_count(self) -> int:
        return sum(table.num_rows for table in (self.deleted_keys, *self.inserted))


@dataclass(frozen=True)
class TableState:
    """What the writer knows of a table's contents.

    Attributes:
        dead_count: The rows that have been deleted from the base table.
        pending_count: The tombstones and recent rows that have been written since the last merge.
        hidden_tag: The tag of the staged fan-out, or 0.
        delta_number: The number of the last delta that was left pending.
    """

    overlays: tuple[OverlayState, ...]
    row_count: int = 0
    dead_count: int = 0
    pending_count: int = 0
    hidden_tag: int = 0
    delta_number: int = 0


class StoredTable:
    """Rows with the columns `k0, k1, ...` (the key), `c0, c1, ...`, `ref0, ref1, ...` and possibly `tag`.

    Methods that write return the new state, which the caller assigns to `state` once it has committed.
    """

    def __init__(self, table_id: int, layout: TableLayout, merge_timer: MaintenanceTimer) -> None:
        self.name = f"{FILE_SCHEMA}.rows_{table_id}"
        self.table_id = table_id
        self.layout = layout
        self.merge_timer = merge_timer
        prefix = f"{MEMORY_SCHEMA}.rows_{table_id}"
        self._recent, self._tombstones = f"{prefix}_recent", f"{prefix}_tombstones"
        keys = [Column(f"k{index}", "BIGINT") for index in range(layout.key_count)]
        data = [Column(get_data_name(index), column.type) for index, column in enumerate(layout.columns)]
        references = [Column(f"ref{index}", "BIGINT") for index in range(len(layout.overlay_columns))]
        tags = [Column(TAG_COLUMN, "BIGINT")] if layout.has_tags else []
        columns = [*keys, *data, *references, *tags]
        self.key_schema = build_arrow_schema(keys)
        self.row_schema = build_arrow_schema(columns)
        self._overlays = [
            Overlay(f"{prefix}_{reference.name}", [reference, *(data[index] for index in indexes)])
            for reference, indexes in zip(references, layout.overlay_columns, strict=True)
        ]
        self._columns_by_table = {
            self.name: columns,
            self._recent: [*columns, _DELTA_COLUMN],
            self._tombstones: [*keys, _DELTA_COLUMN],
        }
        self._columns_by_table |= {overlay.name: overlay.columns for overlay in self._overlays}
        self.state = TableState(tuple(overlay.empty_state for overlay in self._overlays))

    def create(self, connection: duckdb.DuckDBPyConnection) -> None:
        """`connection` must not be in a transaction."""
        for name, columns in self._columns_by_table.items():
            definitions = ", ".join(f"{item.name} {item.type}" for item in columns)
            connection.execute(f"CREATE OR REPLACE TABLE {name} ({definitions})")

    def drop(self, writer: Writer) -> None:
        for name in self._columns_by_table:
            (writer.file if name == self.name else writer.memory).execute(f"DROP TABLE IF EXISTS {name}")

    def build_view_statement(self, view_name: str, state: TableState) -> str:
        """Return the SQL that points the view `view_name` at this table, without its hidden columns."""
        select_list = ", ".join(
            f"{get_data_name(index)} AS {quote_identifier(column.name)}"
            for index, column in enumerate(self.layout.columns)
        )
        query = self._apply_overlays(self._build_live_rows() if state.pending_count else self.name, state)
        name = f"{VIEW_SCHEMA}.{quote_identifier(view_name)}"
        condition = f" WHERE {TAG_COLUMN} <> {state.hidden_tag}" if state.hidden_tag else ""
        return f"CREATE OR REPLACE VIEW {name} AS SELECT {select_list} FROM ({query}){condition}"

    def update_view(self, connection: duckdb.DuckDBPyConnection, view_name: str, state: TableState) -> None:
        """Redefine the view `view_name`, if the new `state` needs other SQL than the committed one."""
        sql = self.build_view_statement(view_name, state)
        if sql != self.build_view_statement(view_name, self.state):
            connection.execute(sql)

    def append_rows(self, connection: duckdb.DuckDBPyConnection, rows: pa.Table) -> TableState:
        """Add `rows`, which have `row_schema`, while no change is pending. INSERT casts the carried types."""
        execute_with_input(connection, f"INSERT INTO {self.name} FROM input_rows", rows)
        return replace(self.state, row_count=self.state.row_count + rows.num_rows)

    def can_defer(self, delta: TableDelta) -> bool:
        """Return whether `delta` may be left pending."""
        state = self.state
        pending_count = state.pending_count + delta.change_count
        limit = max(state.row_count * _MAX_PENDING_SHARE, _MIN_PENDING_LIMIT)
        return pending_count <= limit and not delta.ends_fan_out

    def prefers_merge(self, delta: TableDelta) -> bool:
        """Return whether the writer should merge `delta` at once, if the base table is not locked.

        Only that leaves no tombstone, which is worth a delay if a scan is likely before the next version.
        """
        pending_count = self.state.pending_count
        needs_scan = self.state.row_count >= SMALL_TABLE_ROW_COUNT and (delta.deleted_keys or pending_count)
        is_due = self.merge_timer.has_frequent_scans() and self.merge_timer.is_due()
        return not needs_scan or (is_due and pending_count <= _MAX_FOREGROUND_MERGE_COUNT)

    def needs_merge(self) -> bool:
        state = self.state
        is_due = state.row_count < SMALL_TABLE_ROW_COUNT or self.merge_timer.is_due()
        return state.pending_count > (0 if is_due else state.row_count * _MERGED_PENDING_SHARE)

    def merge_pending(self, connection: duckdb.DuckDBPyConnection, keys: pa.Table | None = None) -> int:
        """Apply the pending changes to the base table, and delete `keys` in the same scan.

        Return the count of deleted rows. The commit must be atomic with that of `remove_merged`.
        """
        connection.register("input_rows", self.key_schema.empty_table() if keys is None else keys)
        all_keys = f"({_select_changes(self._tombstones)} UNION ALL FROM input_rows)"
        [(deleted_count,)] = connection.execute(self._build_delete(self.name, all_keys)).fetchall()
        join = f"ANTI JOIN input_rows d ON {self._build_key_condition('d')}" if keys else ""
        connection.execute(f"INSERT INTO {self.name} FROM {_select_changes(self._recent)} t {join}")
        connection.unregister("input_rows")
        return deleted_count

    def remove_merged(
        self, connection: duckdb.DuckDBPyConnection, state: TableState, merged: TableState, deleted_count: int
    ) -> TableState:
        """Remove the changes that were pending in the state `merged`, which `merge_pending` has read."""
        for name in (self._recent, self._tombstones):
            connection.execute(
                f"CREATE OR REPLACE TABLE {name} AS FROM {name} "
                f"WHERE {_DELTA_COLUMN.name} > {merged.delta_number}"
            )
        pending_count = state.pending_count - merged.pending_count
        return replace(state, dead_count=state.dead_count + deleted_count, pending_count=pending_count)

    def write_delta(
        self, writer: Writer, state: TableState, delta: TableDelta, is_deferred: bool
    ) -> TableState:
        """Leave `delta` pending, which must end the transaction, or merge it with all that is pending.

        Its tables have `key_schema` and `row_schema`.
        """
        keys = delta.deleted_keys
        query = f"SELECT *, {state.delta_number + 1} FROM input_rows" if is_deferred else "FROM input_rows"
        if is_deferred:
            sql = f"{self._build_delete(self._recent)}; " if state.pending_count else ""
            execute_with_input(writer.memory, f"{sql}INSERT INTO {self._tombstones} {query}", keys)
            pending_count = state.pending_count + delta.change_count
            state = replace(state, pending_count=pending_count, delta_number=state.delta_number + 1)
        else:
            state = self._merge_pending(writer, state, keys)
        if delta.ends_fan_out:
            count = self.delete_old_snapshots(writer.file, 0)
            state = replace(state, row_count=state.row_count - count, dead_count=state.dead_count + count)
        if delta.hidden_tag is not None:
            state = replace(state, hidden_tag=delta.hidden_tag)
        connection, target = (writer.memory, self._recent) if is_deferred else (writer.file, self.name)
        for rows in delta.inserted:
            execute_with_input(connection, f"INSERT INTO {target} {query}", rows)
        entries = [overlay.compute_entries(delta.patches, delta.inserted) for overlay in state.overlays]
        state = replace(state, row_count=state.row_count + delta.change_count - 2 * keys.num_rows)
        return self.write_overlays(writer.memory, state, entries)

    def write_overlays(
        self, connection: duckdb.DuckDBPyConnection, state: TableState, entries: Sequence[pa.Table]
    ) -> TableState:
        """Store each overlay's `entries`."""
        changes = zip(self._overlays, state.overlays, entries, strict=True)
        return replace(
            state, overlays=tuple(item.write_entries(connection, old, new) for item, old, new in changes)
        )

    def delete_keys(self, connection: duckdb.DuckDBPyConnection, keys: pa.Table) -> None:
        """Delete the rows with `keys`, which have `key_schema`, while no change is pending."""
        execute_with_input(connection, self._build_delete(self.name), keys)

    def delete_old_snapshots(self, connection: duckdb.DuckDBPyConnection, staged_tag: int) -> int:
        """Delete and count the old rows of all fan-outs but `staged_tag`, while no change is pending."""
        if not self.layout.has_tags:
            return 0
        sql = f"DELETE FROM {self.name} WHERE {TAG_COLUMN} < 0 AND {TAG_COLUMN} <> {-staged_tag}"
        return connection.execute(sql).fetchall()[0][0]

    def copy_rows(self, connection: duckdb.DuckDBPyConnection, source: "StoredTable", condition: str) -> None:
        """Append the rows of `source` that satisfy `condition`, sorted, through this table's overlays."""
        query = self._apply_overlays(f"(FROM {source._build_live_rows()} WHERE {condition})", self.state)
        connection.execute(f"INSERT INTO {self.name} {query} ORDER BY k0")

    def copy_keys(self, connection: duckdb.DuckDBPyConnection, source: "StoredTable", keys: pa.Table) -> None:
        """Like `copy_rows`, for the rows that have `keys`, in which a key may be repeated."""
        join = f"SEMI JOIN {_filter_keys('input_rows')} s ON {self._build_key_condition('s')}"
        query = self._apply_overlays(source._build_live_rows(join), self.state)
        execute_with_input(connection, f"INSERT INTO {self.name} {query}", keys)

    def copy_pending(
        self, connection: duckdb.DuckDBPyConnection, source: "StoredTable", last_copied_number: int
    ) -> None:
        """Add the pending changes of `source` after the delta `last_copied_number`, as delta 0."""
        rows = self._apply_overlays(_select_changes(source._recent, last_copied_number), self.state)
        keys = f"FROM {_select_changes(source._tombstones, last_copied_number)}"
        for name, query in ((self._recent, rows), (self._tombstones, keys)):
            connection.execute(f"INSERT INTO {name} SELECT *, 0 FROM ({query})")

    def copy_key_columns(self, rows: pa.Table) -> pa.Table:
        """Return the leading columns of `rows` with `key_schema`. A slice could keep a whole batch alive."""
        columns = [np.array(column.to_numpy()) for column in rows.columns[: self.layout.key_count]]
        return pa.table(columns, schema=self.key_schema)

    def coalesce_batches(self, batches: Iterable[pa.Table]) -> Iterator[pa.Table]:
        """Convert positional `batches` to `row_schema`, and merge small ones to save INSERT statements."""
        schema = self.row_schema
        pending: list[pa.Table] = []
        pending_bytes = 0
        for batch in batches:
            if not batch.num_rows:
                continue
            pending.append(batch.rename_columns(schema.names).cast(schema))
            pending_bytes += batch.get_total_buffer_size()
            if pending_bytes >= _INSERT_BYTES:
                yield pa.concat_tables(pending)
                pending, pending_bytes = [], 0
        if pending:
            yield pa.concat_tables(pending)

    def _merge_pending(self, writer: Writer, state: TableState, keys: pa.Table) -> TableState:
        if not state.pending_count:
            self.delete_keys(writer.file, keys)
            return replace(state, dead_count=state.dead_count + keys.num_rows)
        return self.remove_merged(writer.memory, state, state, self.merge_pending(writer.file, keys))

    def _build_live_rows(self, join: str = "") -> str:
        """Return a subquery of the rows `t` after all pending changes, which also pass `join`."""
        tombstones = f"ANTI JOIN {self._tombstones} d ON {self._build_key_condition('d')}"
        recent = _select_changes(self._recent)
        return f"(FROM {self.name} t {join} {tombstones} UNION ALL FROM {recent} t {join})"

    def _apply_overlays(self, rows_sql: str, state: TableState) -> str:
        values = {name: f"t.{name}" for name in self.row_schema.names}
        for overlay in state.overlays:
            values |= overlay.values
        select_list = ", ".join(f"{value} AS {name}" for name, value in values.items())
        return (
            f"SELECT {select_list} FROM {rows_sql} t {' '.join(overlay.join for overlay in state.overlays)}"
        )

    def _build_delete(self, table_name: str, keys_name: str = "input_rows") -> str:
        condition = self._build_key_condition("d")
        return f"DELETE FROM {table_name} t USING {_filter_keys(keys_name)} d WHERE {condition}"

    def _build_key_condition(self, alias: str) -> str:
        other_keys = [f"xor(t.{name}, {alias}.{name}) = 0" for name in self.key_schema.names[1:]]
        return " AND ".join([f"t.k0 = {alias}.k0", *other_keys])


def _select_changes(table_name: str, after_number: int | None = None) -> str:
    condition = "" if after_number is None else f" WHERE {_DELTA_COLUMN.name} > {after_number}"
    return f"(SELECT * EXCLUDE ({_DELTA_COLUMN.name}) FROM {table_name}{condition})"


def _filter_keys(keys_name: str) -> str:
    """Add a filter that is always true.

    DuckDB filters a scan by the set of k0 values only if the join has one equality and its build side has a
    filter. That is also why the other key columns are compared with xor.
    """
    return f"(FROM {keys_name} WHERE bit_count(k0) <= 64)"
