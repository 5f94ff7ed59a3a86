"""The DuckDB table that stores one view's rows under their hidden keys."""

from collections.abc import Iterable, Iterator, Sequence
from dataclasses import dataclass

import duckdb
import numpy as np
import pyarrow as pa

from crossfeed.model.deltas import OverlayColumns, get_data_name, get_reference_name
from crossfeed.model.schema import Column, build_arrow_schema
from crossfeed.model.types import quote_identifier
from crossfeed.serving.overlays import Overlay, execute_with_input

STORAGE_SCHEMA = "storage"
VIEW_SCHEMA = "public"
_INSERT_BYTES = 128 * 2**20
# DuckDB filters the scan by the set of k0 values only if the join has one equality and its build side has a
# filter. Hence this always-true filter, and xor for the other key columns (journal/gateway-apply.md).
_FILTERED_KEYS = "(FROM input_rows WHERE bit_count(k0) <= 64)"


@dataclass(frozen=True)
class TableLayout:
    """The positional columns of a view's rows: `key_count` keys, `columns`, and a reference per overlay."""

    columns: tuple[Column, ...]
    key_count: int
    overlay_columns: OverlayColumns = ()


class StoredTable:
    """A table with the columns `k0, k1, ...` (the key), `c0, c1, ...` and `ref0, ref1, ...`."""

    def __init__(self, table_id: int, layout: TableLayout) -> None:
        self.name = f"{STORAGE_SCHEMA}.rows_{table_id}"
        self.table_id = table_id
        self.layout = layout
        keys = [Column(f"k{index}", "BIGINT") for index in range(layout.key_count)]
        data = [Column(get_data_name(index), column.type) for index, column in enumerate(layout.columns)]
        references = [
            Column(get_reference_name(index), "BIGINT") for index in range(len(layout.overlay_columns))
        ]
        self._stored_columns = [*keys, *data, *references]
        self.key_schema = build_arrow_schema(keys)
        self.row_schema = build_arrow_schema(self._stored_columns)
        self.overlays = [
            Overlay(f"{self.name}_{reference.name}", [reference, *(data[index] for index in indexes)])
            for reference, indexes in zip(references, layout.overlay_columns, strict=True)
        ]

    def get_overlay_entries(self) -> list[pa.Table]:
        return [overlay.entries for overlay in self.overlays]

    def write_overlays(self, connection: duckdb.DuckDBPyConnection, entries: Sequence[pa.Table]) -> None:
        """Store each overlay's `entries`. Call `set_overlay_entries` once the transaction has committed."""
        for overlay, overlay_entries in zip(self.overlays, entries, strict=True):
            overlay.write_entries(connection, overlay_entries)

    def set_overlay_entries(self, entries: Sequence[pa.Table]) -> None:
        for overlay, overlay_entries in zip(self.overlays, entries, strict=True):
            overlay.entries = overlay_entries

    def create(self, connection: duckdb.DuckDBPyConnection) -> None:
        for name, columns in [
            (self.name, self._stored_columns),
            *((o.name, o.columns) for o in self.overlays),
        ]:
            definitions = ", ".join(f"{column.name} {column.type}" for column in columns)
            connection.execute(f"CREATE TABLE {name} ({definitions})")

    def drop(self, connection: duckdb.DuckDBPyConnection) -> None:
        for name in (self.name, *(overlay.name for overlay in self.overlays)):
            connection.execute(f"DROP TABLE IF EXISTS {name}")

    def build_query(self, rows_sql: str, entries: Sequence[pa.Table]) -> str:
        """Return a query of the relation `rows_sql` through those overlays that have `entries`."""
        values = {name: f"t.{name}" for name in self.row_schema.names}
        joins = []
        for index, overlay in enumerate(self.overlays):
            if entries[index].num_rows:
                joins.append(overlay.build_join(f"o{index}"))
                for name in overlay.data_names:
                    values[name] = f"if(o{index}.{overlay.reference_name} IS NULL, t.{name}, o{index}.{name})"
        select_list = ", ".join(f"{value} AS {name}" for name, value in values.items())
        return f"SELECT {select_list} FROM {rows_sql} t {' '.join(joins)}"

    def expose_as(
        self, connection: duckdb.DuckDBPyConnection, view_name: str, entries: Sequence[pa.Table]
    ) -> None:
        """Point the SQL view `view_name` at this table and its overlay `entries`, without hidden columns."""
        select_list = ", ".join(
            f"{get_data_name(index)} AS {quote_identifier(column.name)}"
            for index, column in enumerate(self.layout.columns)
        )
        connection.execute(
            f"CREATE OR REPLACE VIEW {VIEW_SCHEMA}.{quote_identifier(view_name)} "
            f"AS SELECT {select_list} FROM ({self.build_query(self.name, entries)})"
        )

    def insert_rows(self, connection: duckdb.DuckDBPyConnection, rows: pa.Table) -> None:
        """Append `rows`, which have `row_schema`. INSERT casts each carried type to the declared one."""
        execute_with_input(connection, f"INSERT INTO {self.name} FROM input_rows", rows)

    def delete_keys(self, connection: duckdb.DuckDBPyConnection, keys: pa.Table) -> None:
        """Delete the rows with `keys`, which have `key_schema`."""
        sql = f"DELETE FROM {self.name} t USING {_FILTERED_KEYS} d WHERE {self._build_key_condition()}"
        execute_with_input(connection, sql, keys)

    def copy_rows(self, connection: duckdb.DuckDBPyConnection, source: "StoredTable", condition: str) -> None:
        """Append the rows of `source` that satisfy `condition`, sorted, through this table's overlays."""
        query = self.build_query(f"(FROM {source.name} WHERE {condition})", self.get_overlay_entries())
        connection.execute(f"INSERT INTO {self.name} {query} ORDER BY k0")

    def copy_keys(self, connection: duckdb.DuckDBPyConnection, source: "StoredTable", keys: pa.Table) -> None:
        """Like `copy_rows`, for the rows that have `keys`, in which a key may be repeated."""
        rows_sql = f"(FROM {source.name} t SEMI JOIN {_FILTERED_KEYS} d ON {self._build_key_condition()})"
        query = self.build_query(rows_sql, self.get_overlay_entries())
        execute_with_input(connection, f"INSERT INTO {self.name} {query}", keys)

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
            pending_bytes += batch.nbytes
            if pending_bytes >= _INSERT_BYTES:
                yield pa.concat_tables(pending)
                pending, pending_bytes = [], 0
        if pending:
            yield pa.concat_tables(pending)

    def _build_key_condition(self) -> str:
        other_keys = [f"xor(t.{name}, d.{name}) = 0" for name in self.key_schema.names[1:]]
        return " AND ".join(["t.k0 = d.k0", *other_keys])
