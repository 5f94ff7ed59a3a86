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
from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager
from itertools import chain
from typing import NamedTuple

import duckdb
import pyarrow as pa

from crossfeed.model.changes import Changes, build_deletes
from crossfeed.model.errors import report_corruption
from crossfeed.model.private_database import is_corruption_error
from crossfeed.model.schema import Column, TableSchema
from crossfeed.model.types import get_arrow_type
from crossfeed.sources.lake.pruning import Condition, Conditions
from crossfeed.sources.warehouse import (
    check_unique_keys,
    coalesce_tables,
    connect_duckdb,
    format_key_match,
    join_identifiers,
    open_cursor,
)

_MEMORY_LIMIT = "512MB"
_FETCH_ROW_COUNT = 2048
_MAX_PRUNING_KEY_COUNT = 100_000
_SMALL_FEED_BYTE_COUNT = 8 << 20


class KeySource(NamedTuple):
    """The keys of one version. `read_keys(key_table, conditions)` yields at least those that may pass."""

    label: str
    read_keys: Callable[[TableSchema, Conditions], Iterable[pa.Table]]


def check_all_keys(keys: KeySource, table: TableSchema) -> None:
    """Raise `DataError` unless all of the version's primary keys are unique and not NULL."""
    with _connect_spilling() as connection:
        _check_keys(connection, keys, table, None)


def consolidate_feed(
    table: TableSchema, weighted_rows: Iterable[tuple[pa.Table, object]], final_keys: KeySource | None
) -> Iterator[Changes]:
    """Yield the net deletes, then the net upserts. All reads and the check of `final_keys` come first."""
    # Positional names cannot collide with `weight`.
    aliases = {column.name: f"c{index}" for index, column in enumerate(table.columns)}
    columns = join_identifiers(aliases.values())
    keys = join_identifiers(aliases[name] for name in table.key_names)
    named_keys = ", ".join(f"{aliases[name]} AS {join_identifiers([name])}" for name in table.key_names)
    # GROUP BY treats 0.0 and -0.0 as equal, but an update from one to the other is a change.
    float_aliases = [aliases[c.name] for c in table.columns if c.type in ("FLOAT", "DOUBLE")]
    groups = ", ".join([columns, *(f"signbit({alias})" for alias in float_aliases)])
    values = ", ".join(f"first({a}) AS {a}" if a in float_aliases else a for a in aliases.values())
    feed = coalesce_tables(
        rows.rename_columns(list(aliases.values())).append_column("weight", [weights])
        for rows, weights in weighted_rows
    )
    if (first_batch := next(feed, None)) is None:
        return
    # A batch this small is the last one. Starting a database would take longer than consolidating it.
    with open_cursor() if first_batch.nbytes < _SMALL_FEED_BYTE_COUNT else _connect_spilling() as connection:
        _create_table(connection, "feed", chain([first_batch], feed), "SELECT * FROM batch")
        connection.execute(
            f"CREATE TEMP TABLE net_rows AS SELECT {values}, sum(weight)::BIGINT AS weight FROM feed "
            f"GROUP BY {groups} HAVING sum(feed.weight) != 0; DROP TABLE feed; "
            f"CREATE TEMP TABLE net_keys AS SELECT {keys}, sum(weight)::BIGINT AS weight FROM net_rows "
            f"GROUP BY {keys} HAVING sum(net_rows.weight) != 0; "
            f"CREATE TEMP VIEW added_keys AS SELECT {named_keys} FROM net_keys WHERE net_keys.weight > 0"
        )
        if final_keys and connection.execute("SELECT 1 FROM added_keys LIMIT 1").fetchone():
            _check_keys(connection, final_keys, table, "added_keys")
        key_schema = pa.schema([table.arrow_schema.field(name) for name in table.key_names])
        for rows in _fetch_tables(connection, f"SELECT {keys} FROM net_keys WHERE weight < 0", key_schema):
            yield build_deletes(rows, table)
        query = f"SELECT {columns} FROM net_rows WHERE weight > 0"
        yield from map(Changes.from_rows, _fetch_tables(connection, query, table.arrow_schema))


def _check_keys(
    connection: duckdb.DuckDBPyConnection, keys: KeySource, table: TableSchema, key_relation: str | None
) -> None:
    """Check the `keys` that are in `key_relation`, or all of them if it is None."""
    key_table = table.select_columns(())
    query, conditions = "SELECT * FROM batch", []
    if key_relation:
        check_unique_keys(connection, key_relation, table, keys.label)
        query += f" SEMI JOIN {key_relation} ON {format_key_match(table, 'batch', key_relation)}"
        conditions = [
            [item]
            for column in key_table.value_columns
            for item in _describe_values(connection, key_relation, column)
        ]
    if _create_table(connection, "stored_keys", keys.read_keys(key_table, conditions), query):
        check_unique_keys(connection, "stored_keys", table, keys.label)


def _describe_values(
    connection: duckdb.DuckDBPyConnection, relation_name: str, column: Column
) -> list[Condition]:
    """Return the set of the values in the relation's `column`, or their range if they are many."""
    values = connection.sql(f"SELECT {join_identifiers([column.name])} AS value FROM {relation_name}")

    def fetch_values(relation: duckdb.DuckDBPyRelation) -> pa.Array:
        return relation.to_arrow_table()[0].combine_chunks().cast(get_arrow_type(column.type))

    if values.filter("value IS NULL").limit(1).fetchall():
        return []  # Statistics do not show where an error cell is.
    if len(listed := fetch_values(values.limit(_MAX_PRUNING_KEY_COUNT))) < _MAX_PRUNING_KEY_COUNT:
        return [Condition(column, "IN", listed)]
    return [
        Condition(column, ">=", fetch_values(values.min("value"))),
        Condition(column, "<=", fetch_values(values.max("value"))),
    ]


@contextmanager
def _connect_spilling() -> Iterator[duckdb.DuckDBPyConnection]:
    with tempfile.TemporaryDirectory(prefix="crossfeed-lake-") as directory, connect_duckdb() as connection:
        connection.execute("SET temp_directory = ?", [directory])
        connection.execute(f"SET memory_limit = '{_MEMORY_LIMIT}'; SET preserve_insertion_order = false")
        try:
            yield connection
        except (duckdb.Error, OSError) as error:
            if is_corruption_error(error):
                raise report_corruption(directory) from error
            raise


def _create_table(
    connection: duckdb.DuckDBPyConnection, name: str, batches: Iterable[pa.Table], query: str
) -> bool:
    """Store the result of `query` over each `batch`. Return false, and create nothing, if there is no row."""
    is_created = False
    for batch in coalesce_tables(batches):
        connection.register("batch", batch)
        connection.execute(
            f"INSERT INTO {name} {query}" if is_created else f"CREATE TEMP TABLE {name} AS {query}"
        )
        connection.unregister("batch")
        is_created = True
    return is_created


def _fetch_tables(connection: duckdb.DuckDBPyConnection, query: str, schema: pa.Schema) -> Iterator[pa.Table]:
    batches = connection.sql(query).to_arrow_reader(_FETCH_ROW_COUNT)
    return coalesce_tables(pa.table(batch.columns, names=schema.names).cast(schema) for batch in batches)
