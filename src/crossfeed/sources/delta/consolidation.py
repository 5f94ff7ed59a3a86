"""Conversion of a range of commits to changes by primary key, in bounded memory.

The feed is a Z-set: the table at the end of a range is the table at its start plus the weighted rows.
Suppose that keys are unique at the start. Then each key has at most one row of negative net weight, and
its row count at the end is its count at the start (0 or 1) plus its net weight. So only a key of positive
net weight can be duplicated or NULL at the end. The feed cannot tell, because an append does not mention
the row that already has its key, so those keys are counted in the data files of the final version.

Once that check passes, keys are unique at the end too. The rows of positive weight are then upserts, and a
key of negative net weight is a delete. Versions inside the range may hold duplicates, since no position
refers to them.
"""

import tempfile
from collections.abc import Iterable, Iterator
from contextlib import contextmanager

import duckdb
import pyarrow as pa

from crossfeed.model.changes import Changes
from crossfeed.model.errors import DataError
from crossfeed.model.schema import TableSchema
from crossfeed.sources.delta.actions import parse_changed_files
from crossfeed.sources.delta.data_files import DataFileReader
from crossfeed.sources.delta.snapshot import Snapshot
from crossfeed.sources.warehouse import (
    build_deletes,
    check_unique_keys,
    coalesce_tables,
    connect_duckdb,
    join_identifiers,
)

_MEMORY_LIMIT = "512MB"
_FETCH_ROW_COUNT = 2048


def check_snapshot_keys(snapshot: Snapshot, table: TableSchema) -> None:
    """Raise `DataError` unless all of the snapshot's primary keys are unique and not NULL."""
    with _connect_spilling() as connection:
        _check_keys(connection, snapshot, table, None)


def read_net_changes(snapshot: Snapshot, table: TableSchema, start_version: int) -> Iterator[Changes]:
    """Yield the deletes, then the upserts, that turn the table at `start_version` into `snapshot`."""
    # Positional names cannot collide with `weight`.
    aliases = {column.name: f"c{index}" for index, column in enumerate(table.columns)}
    columns = join_identifiers(aliases.values())
    keys = join_identifiers(aliases[name] for name in table.primary_key)
    named_keys = ", ".join(f"{aliases[name]} AS {join_identifiers([name])}" for name in table.primary_key)
    # GROUP BY treats 0.0 and -0.0 as equal, but an update from one to the other is a change.
    float_aliases = [aliases[c.name] for c in table.columns if c.type in ("FLOAT", "DOUBLE")]
    groups = ", ".join([columns, *(f"signbit({alias})" for alias in float_aliases)])
    values = ", ".join(f"first({a}) AS {a}" if a in float_aliases else a for a in aliases.values())
    feed = (
        rows.rename_columns(list(aliases.values())).append_column("weight", [weights])
        for rows, weights in _read_feed(snapshot, table, start_version)
    )
    with _connect_spilling() as connection:
        if not _create_table(connection, "feed", feed, "SELECT * FROM batch"):
            return
        connection.execute(
            f"CREATE TABLE net_rows AS SELECT {values}, sum(weight)::BIGINT AS weight FROM feed "
            f"GROUP BY {groups} HAVING sum(feed.weight) != 0; DROP TABLE feed; "
            f"CREATE TABLE net_keys AS SELECT {keys}, sum(weight)::BIGINT AS weight FROM net_rows "
            f"GROUP BY {keys} HAVING sum(net_rows.weight) != 0; "
            f"CREATE VIEW added_keys AS SELECT {named_keys} FROM net_keys WHERE net_keys.weight > 0"
        )
        if connection.execute("SELECT 1 FROM added_keys LIMIT 1").fetchone():
            _check_keys(connection, snapshot, table, "added_keys")
        key_schema = pa.schema([table.arrow_schema.field(name) for name in table.primary_key])
        for rows in _fetch_tables(connection, f"SELECT {keys} FROM net_keys WHERE weight < 0", key_schema):
            yield build_deletes(rows, table)
        query = f"SELECT {columns} FROM net_rows WHERE weight > 0"
        yield from map(Changes.from_rows, _fetch_tables(connection, query, table.arrow_schema))


def _read_feed(
    snapshot: Snapshot, table: TableSchema, start_version: int
) -> Iterator[tuple[pa.Table, object]]:
    directory = snapshot.directory
    reader = DataFileReader(directory, table, snapshot.columns)
    for version in range(start_version + 1, snapshot.version + 1):
        for file, weight in parse_changed_files(directory.open_commit(version).read()):
            if file.partition_values is None and snapshot.partition_columns:
                raise DataError(f"{directory.label}: version {version} omits the partition of {file.path}")
            yield from reader.read_weighted_rows(file, weight)


def _check_keys(
    connection: duckdb.DuckDBPyConnection, snapshot: Snapshot, table: TableSchema, key_relation: str | None
) -> None:
    """Check the snapshot's keys that are in `key_relation`, or all of them if it is None."""
    label = f"{snapshot.directory.label} at version {snapshot.version}"
    key_table = table.select_columns(())
    query, integer_ranges = "SELECT * FROM batch", {}
    if key_relation:
        check_unique_keys(connection, key_relation, table, label)
        query += f" SEMI JOIN {key_relation} USING ({join_identifiers(table.primary_key)})"
        for field in key_table.arrow_schema:
            if pa.types.is_integer(field.type):
                column = join_identifiers([field.name])
                bounds_query = f"SELECT min({column}), max({column}) FROM {key_relation}"
                integer_ranges[field.name] = connection.execute(bounds_query).fetchall()[0]
    reader = DataFileReader(snapshot.directory, key_table, snapshot.columns)
    keys = (rows for file, _ in snapshot.list_files(integer_ranges) for rows in reader.read_rows(file))
    if _create_table(connection, "stored_keys", keys, query):
        check_unique_keys(connection, "stored_keys", table, label)


@contextmanager
def _connect_spilling() -> Iterator[duckdb.DuckDBPyConnection]:
    with tempfile.TemporaryDirectory(prefix="crossfeed-delta-") as directory, connect_duckdb() as connection:
        connection.execute("SET temp_directory = ?", [directory])
        connection.execute(f"SET memory_limit = '{_MEMORY_LIMIT}'; SET preserve_insertion_order = false")
        yield connection


def _create_table(
    connection: duckdb.DuckDBPyConnection, name: str, batches: Iterable[pa.Table], query: str
) -> bool:
    """Store the result of `query` over each `batch`. Return false, and create nothing, if there is no row."""
    is_created = False
    for batch in coalesce_tables(batches):
        connection.register("batch", batch)
        connection.execute(f"INSERT INTO {name} {query}" if is_created else f"CREATE TABLE {name} AS {query}")
        connection.unregister("batch")
        is_created = True
    return is_created


def _fetch_tables(connection: duckdb.DuckDBPyConnection, query: str, schema: pa.Schema) -> Iterator[pa.Table]:
    batches = connection.sql(query).to_arrow_reader(_FETCH_ROW_COUNT)
    return coalesce_tables(pa.table(batch.columns, names=schema.names).cast(schema) for batch in batches)
