"""Backfill in primary key ranges.

Only the server orders and compares keys, so the ranges partition the key space under any type and
collation. The first and last range are unbounded. Boundaries come from a sample of the table's pages, so
their quality affects only the sizes of the chunks.
"""

import itertools
from collections.abc import Iterator

import msgspec
import numpy as np
import pyarrow as pa
from psycopg import sql

from crossfeed.model.errors import DataError
from crossfeed.model.schema import TableSchema
from crossfeed.sources.postgres.client.connection import LONG_TIMEOUT_SECONDS, Connection
from crossfeed.sources.postgres.client.copy_stream import COPY_HEADER_SIZE, CopyStream
from crossfeed.sources.postgres.client.names import quote_column_name, quote_table_name
from crossfeed.sources.postgres.schema.catalog import Catalog
from crossfeed.sources.postgres.schema.table_identity import lock_table
from crossfeed.sources.postgres.values.decoding import Fields, RowDecoder, split_fields
from crossfeed.sources.postgres.values.predicates import format_predicate
from crossfeed.sources.postgres.values.types import FIXED_WIDTH_TYPES, ColumnType
from crossfeed.sources.reads import CHUNK_BYTE_COUNT

_SAMPLE_PAGES_PER_CHUNK = 20
_DENSITY_SAMPLE_PAGES = 200
_DECODE_BYTES = 4 << 20
_READ_INTERVAL_SECONDS = 0.005
_CANCELLATION_CHECK_SECONDS = 0.2
_SILENCE_TIMEOUT_SECONDS = 30
_PAGE_COUNT_QUERY = """
SELECT coalesce(sum(pg_relation_size(oid)), 0)::bigint / current_setting('block_size')::int
FROM unnest(%s::oid[]) AS oid
"""


class KeyRange(msgspec.Struct, frozen=True):
    """A chunk descriptor. The bounds are keys in PostgreSQL's text format, and `upper` is exclusive."""

    format_version: int
    lower: list[str] | None
    upper: list[str] | None


def fetch_page_count(connection: Connection, leaf_oids: list[int]) -> int:
    [(page_count,)] = connection.query(_PAGE_COUNT_QUERY, [leaf_oids])
    return page_count


def plan_chunks(
    connection: Connection, table: TableSchema, catalog: Catalog, chunk_row_count: int
) -> list[bytes]:
    """Return descriptors of about `chunk_row_count` rows each, or fewer if the captured values are large."""
    with lock_table(connection, catalog, table, allows_new_partitions=True):
        bounds = [None, *_sample_boundaries(connection, table, catalog, chunk_row_count), None]
    return [msgspec.json.encode(KeyRange(1, *pair)) for pair in itertools.pairwise(bounds)]


def _sample_boundaries(
    connection: Connection, table: TableSchema, catalog: Catalog, chunk_row_count: int
) -> list[list[str]]:
    types = catalog.resolve_column_types(table.name)
    page_count = fetch_page_count(connection, [leaf.oid for leaf in catalog.tables[table.name].leaves])
    fraction = min(1, _DENSITY_SAMPLE_PAGES / max(page_count, 1))
    sample = format_sample(table, fraction)
    size = " + ".join(_format_size(connection, name, types[name], sample) for name in table.value_names)
    # The share of a chunk that a row fills.
    weight = f"greatest({1 / chunk_row_count}::float8, ({size}) / {CHUNK_BYTE_COUNT}::float8)"
    [(sample_weight,)] = connection.query(f"SELECT coalesce(sum({weight}), 0) FROM {sample}")
    fraction = min(1, max(fraction, _SAMPLE_PAGES_PER_CHUNK * sample_weight / fraction / max(page_count, 1)))
    aliases = [f"key_{index}" for index in range(len(table.primary_key))]
    key = ", ".join(map(quote_column_name, table.primary_key))
    boundaries = connection.query(
        f"SELECT ARRAY[{', '.join(f'concat({alias})' for alias in aliases)}] "
        f"FROM (SELECT {key}, {weight} / {fraction}, sum({weight} / {fraction}) "
        f"OVER (ORDER BY {key} ROWS UNBOUNDED PRECEDING) "
        f"FROM {format_sample(table, fraction)}) AS sample({', '.join(aliases)}, weight, total) "
        "WHERE total > weight AND ceil(total - 1e-9) > ceil(total - weight - 1e-9) ORDER BY total",
        timeout=LONG_TIMEOUT_SECONDS,
    )
    return [boundary for (boundary,) in boundaries]


def read_rows(connection: Connection, catalog: Catalog, decoder: RowDecoder, descriptor: bytes) -> pa.Table:
    """Return the needed rows in the key range `descriptor`, as of one snapshot."""
    condition = format_range(
        connection, catalog, decoder.table, msgspec.json.decode(descriptor, type=KeyRange)
    )
    condition += f" AND {format_predicate(connection, decoder.table, decoder.column_types)}"
    with lock_table(connection, catalog, decoder.table) as scope:
        condition += f" AND {scope}"
        return pa.concat_tables(copy_rows(connection, decoder, condition, _SILENCE_TIMEOUT_SECONDS))


def format_range(connection: Connection, catalog: Catalog, table: TableSchema, key_range: KeyRange) -> str:
    """Return the SQL condition for the keys in `key_range`."""
    key = catalog.format_key(table)
    conditions = [
        f"({key}) {operator} ({sql.SQL(', ').join(map(sql.Literal, bound)).as_string(connection)})"
        for operator, bound in ((">=", key_range.lower), ("<", key_range.upper))
        if bound
    ]
    return " AND ".join(conditions) or "true"


def copy_rows(
    connection: Connection, decoder: RowDecoder, condition: str, silence_timeout: float
) -> Iterator[pa.Table]:
    """Yield the rows that satisfy the SQL `condition`, as of one snapshot. Call within `lock_table`.

    COPY takes its snapshot before its own locks. A table that is rewritten in between would appear empty.
    """
    table = decoder.table
    connection.start_copy(
        f"COPY (SELECT {decoder.format_select_list()} "
        f"FROM {quote_table_name(table.name)} WHERE {condition}) "
        "TO STDOUT (FORMAT binary)",
        silence_timeout,
    )
    stream = CopyStream(connection)
    header_size = COPY_HEADER_SIZE
    while not stream.has_ended:
        stream.receive()
        # The last message may be the trailer, so it is never decoded as a row.
        if stream.has_ended or (stream.byte_count >= _DECODE_BYTES and stream.message_count > 1):
            yield _decode_rows(stream, decoder, header_size)
            header_size = 0
            stream.discard(stream.message_count - 1)
        else:
            stream.wait_for_input(_READ_INTERVAL_SECONDS, _CANCELLATION_CHECK_SECONDS)
        connection.check_deadline(stream.last_receive_time + silence_timeout)


def format_sample(table: TableSchema, fraction: float) -> str:
    return f"{quote_table_name(table.name)} TABLESAMPLE SYSTEM ({100 * fraction})"


def _format_size(connection: Connection, name: str, column_type: ColumnType, sample: str) -> str:
    """Return SQL that estimates the uncompressed size of a value without reading it from the TOAST table."""
    value = quote_column_name(name)
    if column_type.wire_format == "bytea":
        return f"coalesce(octet_length({value}), 0)::int8"
    if column_type.sql_type == "VARCHAR" and column_type.wire_format == "text":
        return f"coalesce(octet_length({value}::text), 0)::int8"
    if column_type.sql_type in FIXED_WIDTH_TYPES or column_type.wire_format in (
        "numeric",
        "uuid",
        "interval",
    ):
        return f"coalesce(pg_column_size({value}), 0)::int8"
    is_compressed = f"pg_column_compression({value}) IS NOT NULL"
    [(ratio,)] = connection.query(
        "SELECT coalesce(sum(octet_length(value::text))::float8 / sum(pg_column_size(value)), 1) "
        f"FROM (SELECT {value} FROM {sample} WHERE {is_compressed} LIMIT 20) AS compressed(value)",
        timeout=LONG_TIMEOUT_SECONDS,
    )
    return f"coalesce(pg_column_size({value}), 0) * CASE WHEN {is_compressed} THEN {ratio}::float8 ELSE 1 END"


def _decode_rows(stream: CopyStream, decoder: RowDecoder, header_size: int) -> pa.Table:
    """Decode all messages but the last. Each is a 16-bit field count followed by one row's fields."""
    columns = decoder.table.value_columns
    starts, ends = stream.offsets[:-2] + 2, stream.offsets[1:-1]
    starts[:1] += header_size
    fields = split_fields(stream.data, starts, ends, np.arange(len(starts) + 1) * len(columns))
    if fields is None:
        raise DataError(f"{decoder.label}: COPY of table {decoder.table.name!r} sent a malformed row")
    return decoder.decode(
        {
            column.name: Fields(
                stream.data,
                fields.starts[index :: len(columns)].copy(),
                fields.lengths[index :: len(columns)].copy(),
            )
            for index, column in enumerate(columns)
        }
    )
