"""What the Delta Lake, Iceberg and ClickHouse connectors share.

They poll, and none of these stores enforces a primary key, so the key comes from the configuration and the
connector checks it.
"""

import math
from abc import abstractmethod
from collections.abc import Collection, Generator, Iterable, Iterator, Mapping, Sequence
from functools import cache
from typing import Any

import duckdb
import pyarrow as pa
import pyarrow.compute as pc

from crossfeed.model.changes import Changes, concatenate_changes
from crossfeed.model.errors import ConfigError, CrossfeedError, InvalidKeyError
from crossfeed.model.names import match_name
from crossfeed.model.private_database import Optimizer, open_database
from crossfeed.model.schema import RAW_KEY_COLUMN, TableSchema
from crossfeed.model.types import quote_identifier
from crossfeed.sources.context import ShardContext
from crossfeed.sources.log_batch import LogBatch
from crossfeed.sources.session import SourceSession

BATCH_BYTE_COUNT = 32 << 20


def resolve_primary_key(
    context: ShardContext[Any],
    table_name: str,
    column_names: Collection[str],
    unsupported: Mapping[str, str],
    default_key: Sequence[str] = (),
) -> tuple[str, ...]:
    """Return the table's configured primary key, or else `default_key`, spelled as in `column_names`."""
    section_name = table_name if table_name.isidentifier() else f'"{table_name}"'
    section = f"[sources.{context.source_name}.tables.{section_name}]"
    declared_name = match_name(table_name, context.config.tables)
    declared_key = context.config.tables[declared_name].primary_key if declared_name else ()
    if not (declared_key or default_key):
        raise ConfigError(
            f"{context.label}: table {table_name!r} has no primary_key in the configuration",
            f'Add the section {section} with primary_key = ["COLUMN"], naming the columns that identify '
            f"a row. The columns are: {', '.join(column_names)}.",
        )
    key_names = []
    for name in declared_key or default_key:
        column_name = match_name(name, column_names)
        if column_name is None:
            reason = unsupported.get(match_name(name, unsupported) or "", "it does not exist")
            raise ConfigError(
                f"{context.label}: primary_key column {name!r} of table {table_name!r} is unusable: {reason}",
                f"Correct primary_key in {section}. The columns are: {', '.join(column_names)}.",
            )
        key_names.append(column_name)
    return tuple(dict.fromkeys(key_names))


def check_column_types(
    label: str, table: TableSchema, actual_types: Mapping[str, str], error_type: type[CrossfeedError]
) -> None:
    """Raise `error_type` unless `actual_types` has every column of `table`, with the same type."""
    for column in table.value_columns:
        actual_type = actual_types.get(column.name)
        if actual_type != column.type:
            problem = f"has the type {actual_type}" if actual_type else "is missing or unsupported"
            raise error_type(
                f"{label}: column {column.name!r} {problem}, but {column.type} is expected",
                "Restore the column, or remove it from the views.",
            )


def connect_duckdb() -> duckdb.DuckDBPyConnection:
    """Open a private in-memory database whose text forms do not depend on the machine's time zone."""
    return open_database(Optimizer.SAFE, threads=2, async_threads=0)


_get_shared_database = cache(connect_duckdb)


def open_cursor() -> duckdb.DuckDBPyConnection:
    """Open a connection for small queries. It shares one database, whose creation takes about 25 ms."""
    return _get_shared_database().cursor()


@cache
def get_sql_type(arrow_type: pa.DataType) -> str:
    with open_cursor() as connection:
        return str(connection.from_arrow(pa.schema([("value", arrow_type)]).empty_table()).types[0])


def format_as_text(values: pa.Array | pa.ChunkedArray, sql_type: str) -> pa.ChunkedArray:
    """Return nested `values` as the DuckDB text that carries `sql_type`."""
    with open_cursor() as cursor:
        relation = cursor.from_arrow(pa.table({"value": values})).project(f"value::{sql_type}::VARCHAR")
        return relation.to_arrow_table()[0].cast(pa.large_string())


def normalize_floats(values: pa.Array) -> pa.Array:
    """Return `values` with the same bits for both zeros and for every NaN, if they are floats."""
    if not pa.types.is_floating(values.type):
        return values
    nan, zero = (pa.scalar(value, values.type) for value in (math.nan, 0.0))
    return pc.if_else(pc.is_nan(values), nan, pc.add(values, zero))


def join_identifiers(names: Iterable[str]) -> str:
    """Return `names` as a quoted SQL column list."""
    return ", ".join(map(quote_identifier, names))


def format_key_match(table: TableSchema, left_name: str, right_name: str) -> str:
    """Return the SQL condition under which rows of two relations have the same key."""
    names = map(quote_identifier, table.key_names)
    return " AND ".join(f"{left_name}.{name} IS NOT DISTINCT FROM {right_name}.{name}" for name in names)


def check_unique_keys(
    connection: duckdb.DuckDBPyConnection, relation_name: str, table: TableSchema, label: str
) -> None:
    """Raise `InvalidKeyError` if a key in the relation is NULL or occurs twice. `label` names the table."""
    key_columns = [quote_identifier(name) for name in table.primary_key]
    has_null = " OR ".join(f"{column} IS NULL" for column in key_columns)
    if RAW_KEY_COLUMN in table.columns:
        has_null = f"({has_null}) AND {quote_identifier(RAW_KEY_COLUMN.name)} IS NULL"
    key_texts = ", ".join(f"coalesce({column}::VARCHAR, 'NULL')" for column in key_columns)
    violation = connection.execute(
        f"SELECT {has_null}, count(*), {key_texts} FROM {relation_name} "
        f"GROUP BY {join_identifiers(table.key_names)} HAVING count(*) > 1 OR {has_null} LIMIT 1"
    ).fetchone()
    if violation is None:
        return
    is_null, row_count, *values = violation
    key = ", ".join(f"{name} = {value}" for name, value in zip(table.primary_key, values, strict=True))
    problem = "a row with a NULL in its primary key" if is_null else f"{row_count} rows with the primary key"
    raise InvalidKeyError(
        f"{label} has {problem} ({key})",
        "Remove the offending rows, and capture continues. If they are valid, set primary_key to columns "
        "that are unique and never NULL.",
    )


def coalesce_tables(tables: Iterable[pa.Table]) -> Iterator[pa.Table]:
    """Concatenate consecutive `tables` into non-empty tables of about `BATCH_BYTE_COUNT` bytes."""
    parts: list[pa.Table] = []
    byte_count = 0
    for table in tables:
        if table.num_rows:
            parts.append(table)
            byte_count += table.nbytes
        if byte_count >= BATCH_BYTE_COUNT:
            yield pa.concat_tables(parts)
            parts, byte_count = [], 0
    if parts:
        yield pa.concat_tables(parts)


def group_changes(parts: Iterable[tuple[str, Changes]]) -> Generator[LogBatch, None, dict[str, Changes]]:
    """Yield full batches of `(table name, changes)`, and return the rest, which precedes the checkpoint."""
    changes: dict[str, Changes] = {}
    for name, part in parts:
        if sum(pending.rows.nbytes for pending in changes.values()) >= BATCH_BYTE_COUNT:
            yield LogBatch(changes, None)
            changes = {}
        changes[name] = concatenate_changes([changes[name], part]) if name in changes else part
    return changes


class PollingSession(SourceSession):
    """A session whose log is a sequence of polls, each of which is one transaction."""

    _poll_batches: Generator[LogBatch, None, None] | None = None

    @abstractmethod
    def run_poll(self, duration: float) -> Generator[LogBatch, None, None]:
        """Yield the batches of one poll. Only the last has a checkpoint. An idle poll takes `duration`."""

    def read_log(self, duration: float) -> LogBatch:
        batches = self._poll_batches or self.run_poll(duration)
        batch = next(batches)
        if batch.checkpoint is None:
            self._poll_batches = batches
        else:
            self._poll_batches = None
            batches.close()
        return batch

    def close(self) -> None:
        # Dropping the generator releases the files of an unfinished poll, even if it is still running.
        self._poll_batches = None
