"""The DuckDB table that stores one view's rows under their hidden keys."""

from collections.abc import Iterable, Iterator
from dataclasses import dataclass

import duckdb
import numpy as np
import pyarrow as pa

from crossfeed.model.schema import Column
from crossfeed.model.types import get_arrow_type, quote_identifier

STORAGE_SCHEMA = "storage"
VIEW_SCHEMA = "public"
_INSERT_BYTES = 128 * 2**20
# DuckDB filters the scan by the set of k0 values only if the join has one equality and its build side has a
# filter. Hence this always-true filter, and xor for the other key columns (journal/gateway-apply.md).
_FILTERED_KEYS = "(FROM input_rows WHERE bit_count(k0) <= 64)"


@dataclass(frozen=True)
class StoredTable:
    """A table with the columns `k0, k1, ...` (the key) and `c0, c1, ...` (the view's `columns`)."""

    table_id: int
    columns: tuple[Column, ...]
    key_count: int

    @property
    def name(self) -> str:
        return f"{STORAGE_SCHEMA}.rows_{self.table_id}"

    @property
    def key_schema(self) -> pa.Schema:
        return pa.schema([(f"k{index}", pa.int64()) for index in range(self.key_count)])

    @property
    def row_schema(self) -> pa.Schema:
        fields = [(f"c{index}", get_arrow_type(column.type)) for index, column in enumerate(self.columns)]
        return pa.schema([*self.key_schema, *fields])

    def create(self, connection: duckdb.DuckDBPyConnection) -> None:
        definitions = [f"{name} BIGINT" for name in self.key_schema.names]
        definitions += [f"c{index} {column.type}" for index, column in enumerate(self.columns)]
        connection.execute(f"CREATE TABLE {self.name} ({', '.join(definitions)})")

    def drop(self, connection: duckdb.DuckDBPyConnection) -> None:
        connection.execute(f"DROP TABLE IF EXISTS {self.name}")

    def expose_as(self, connection: duckdb.DuckDBPyConnection, view_name: str) -> None:
        """Point the SQL view `view_name` at this table, without the key."""
        select_list = ", ".join(
            f"c{index} AS {quote_identifier(column.name)}" for index, column in enumerate(self.columns)
        )
        connection.execute(
            f"CREATE OR REPLACE VIEW {VIEW_SCHEMA}.{quote_identifier(view_name)} "
            f"AS SELECT {select_list} FROM {self.name}"
        )

    def insert_rows(self, connection: duckdb.DuckDBPyConnection, rows: pa.Table) -> None:
        """Append `rows`, which have `row_schema`. INSERT casts each carried type to the declared one."""
        _execute_with_input(connection, f"INSERT INTO {self.name} FROM input_rows", rows)

    def delete_keys(self, connection: duckdb.DuckDBPyConnection, keys: pa.Table) -> None:
        """Delete the rows with `keys`, which have `key_schema`."""
        sql = f"DELETE FROM {self.name} t USING {_FILTERED_KEYS} d WHERE {self._build_key_condition()}"
        _execute_with_input(connection, sql, keys)

    def copy_keys(self, connection: duckdb.DuckDBPyConnection, source: "StoredTable", keys: pa.Table) -> None:
        """Append the rows of `source` that have `keys`, in which a key may be repeated."""
        join = f"{source.name} t SEMI JOIN {_FILTERED_KEYS} d ON {self._build_key_condition()}"
        _execute_with_input(connection, f"INSERT INTO {self.name} FROM {join}", keys)

    def copy_key_columns(self, rows: pa.Table) -> pa.Table:
        """Return the leading columns of `rows` with `key_schema`. A slice could keep a whole batch alive."""
        columns = [np.array(column.to_numpy()) for column in rows.columns[: self.key_count]]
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


def _execute_with_input(connection: duckdb.DuckDBPyConnection, sql: str, rows: pa.Table) -> None:
    if rows.num_rows:
        connection.register("input_rows", rows)
        connection.execute(sql)
        connection.unregister("input_rows")
