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
from crossfeed.model.types import quote_identifier
from crossfeed.sources.postgres.connection import LONG_TIMEOUT_SECONDS, Connection
from crossfeed.sources.postgres.copy_stream import CopyStream
from crossfeed.sources.postgres.decoding import Fields, RowDecoder, split_fields
from crossfeed.sources.postgres.names import quote_table_name
from crossfeed.sources.postgres.predicates import format_predicate

_SAMPLE_PAGES_PER_CHUNK = 20
_DENSITY_SAMPLE_PAGES = 200
_MAX_CHUNK_BYTES = 16 << 20
_DECODE_BYTES = 4 << 20
_READ_INTERVAL_SECONDS = 0.005
_CANCELLATION_CHECK_SECONDS = 0.2
_SILENCE_TIMEOUT_SECONDS = 30
_COPY_HEADER_SIZE = 19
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
    connection: Connection, table: TableSchema, leaf_oids: list[int], chunk_row_count: int
) -> list[bytes]:
    """Return descriptors of about `chunk_row_count` rows each, or fewer if the captured values are large."""
    page_count = fetch_page_count(connection, leaf_oids)
    fraction = min(1, _DENSITY_SAMPLE_PAGES / max(page_count, 1))
    sums = ", ".join(f"sum(pg_column_size({quote_identifier(column.name)}))" for column in table.columns)
    [(sample_size, *column_sizes)] = connection.query(
        f"SELECT count(*), {sums} FROM {format_sample(table, fraction)}"
    )
    row_count, byte_count = max(sample_size, 1) / fraction, sum(filter(None, column_sizes)) / fraction
    chunk_count = max(row_count / chunk_row_count, byte_count / _MAX_CHUNK_BYTES)
    fraction = min(1, max(fraction, _SAMPLE_PAGES_PER_CHUNK * chunk_count / max(page_count, 1)))
    step = max(1, round(row_count * fraction / chunk_count))
    aliases = [f"key_{index}" for index in range(len(table.primary_key))]
    key = ", ".join(map(quote_identifier, table.primary_key))
    boundaries = connection.query(
        f"SELECT ARRAY[{', '.join(f'concat({alias})' for alias in aliases)}] "
        f"FROM (SELECT {key}, row_number() OVER (ORDER BY {key}) FROM {format_sample(table, fraction)}) "
        f"AS sample({', '.join(aliases)}, rank) WHERE rank > 1 AND mod(rank - 1, {step}) = 0 ORDER BY rank",
        timeout=LONG_TIMEOUT_SECONDS,
    )
    bounds = [None, *(boundary for (boundary,) in boundaries), None]
    return [msgspec.json.encode(KeyRange(1, *pair)) for pair in itertools.pairwise(bounds)]


def read_rows(connection: Connection, decoder: RowDecoder, descriptor: bytes) -> pa.Table:
    """Return the needed rows in the key range `descriptor`, as of one snapshot."""
    condition = format_range(connection, decoder.table, msgspec.json.decode(descriptor, type=KeyRange))
    condition += f" AND {format_predicate(connection, decoder.table, decoder.column_types)}"
    return pa.concat_tables(copy_rows(connection, decoder, condition, _SILENCE_TIMEOUT_SECONDS))


def format_range(connection: Connection, table: TableSchema, key_range: KeyRange) -> str:
    """Return the SQL condition for the keys in `key_range`."""
    key = ", ".join(map(quote_identifier, table.primary_key))
    conditions = [
        f"({key}) {operator} ({sql.SQL(', ').join(map(sql.Literal, bound)).as_string(connection)})"
        for operator, bound in ((">=", key_range.lower), ("<", key_range.upper))
        if bound
    ]
    return " AND ".join(conditions) or "true"


def copy_rows(
    connection: Connection, decoder: RowDecoder, condition: str, silence_timeout: float
) -> Iterator[pa.Table]:
    """Yield the rows that satisfy the SQL `condition`, as of one snapshot."""
    table = decoder.table
    # COPY takes its snapshot before its locks. A table that is rewritten in between would appear empty.
    connection.query(f"BEGIN; SELECT FROM {quote_table_name(table.name)} LIMIT 0")
    connection.start_copy(
        f"COPY (SELECT {decoder.format_select_list()} "
        f"FROM {quote_table_name(table.name)} WHERE {condition}) "
        "TO STDOUT (FORMAT binary)",
        silence_timeout,
    )
    stream = CopyStream(connection)
    header_size = _COPY_HEADER_SIZE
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
    connection.query("COMMIT")


def format_sample(table: TableSchema, fraction: float) -> str:
    return f"{quote_table_name(table.name)} TABLESAMPLE SYSTEM ({100 * fraction})"


def _decode_rows(stream: CopyStream, decoder: RowDecoder, header_size: int) -> pa.Table:
    """Decode all messages but the last. Each is a 16-bit field count followed by one row's fields."""
    columns = decoder.table.columns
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
