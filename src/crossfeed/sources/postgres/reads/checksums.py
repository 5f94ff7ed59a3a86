"""Bucket checksums of a PostgreSQL table.

A row's hash input is `record_send` of its columns, each cast to one of a few types. That format gives every
field a type and a length, which is -1 for NULL, and it does not depend on the session's settings. The input
starts with a random salt, so that a collision cannot be prepared and does not repeat.

If the first key column is an integer or a UUID, its order is known here, and each query reads one key range.
Otherwise the table is a single range. A keyless table's buckets are those of all of its columns.
"""

import secrets
import struct
from collections.abc import Callable, Sequence
from contextlib import AbstractContextManager

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from crossfeed.columnar.arrays import Indexes, Mask, get_array, get_arrays, get_validity, get_values
from crossfeed.columnar.hashing import Hashes
from crossfeed.model.errors import DataError, TransientError
from crossfeed.model.schema import TableSchema
from crossfeed.model.types import get_arrow_type
from crossfeed.sources.checksums import BUCKET_ROW_COUNT, AddRows, TableChecksums, count_preceding_bounds
from crossfeed.sources.hash_inputs import (
    SUM_BITS,
    compute_md5,
    evaluate_expression,
    get_lengths,
    join_bytes,
    join_elements,
    pack_values,
    parse_texts,
)
from crossfeed.sources.postgres.client.connection import LONG_TIMEOUT_SECONDS, Connection, ConnectionPool
from crossfeed.sources.postgres.client.names import quote_column_name, quote_table_name
from crossfeed.sources.postgres.reads import backfill
from crossfeed.sources.postgres.schema.catalog import Catalog, fetch_catalog
from crossfeed.sources.postgres.schema.table_identity import lock_table
from crossfeed.sources.postgres.schema.tables import check_table
from crossfeed.sources.postgres.values.decoding import RowDecoder
from crossfeed.sources.postgres.values.key_arrays import encode_fixed_width
from crossfeed.sources.postgres.values.predicates import format_predicate
from crossfeed.sources.postgres.values.types import (
    BYTEA_OID,
    FIXED_WIDTH_TYPES,
    INTEGER_FORMATS,
    ColumnType,
    format_text,
    is_decimal_type,
)
from crossfeed.sources.warehouse import check_column_types

_INTERVAL_OID = 1186
_INTERVAL_FIELDS = (
    "{'microseconds': (hour(value) * 60 + minute(value)) * 60000000 + microsecond(value), "
    "'days': day(value), 'months': year(value) * 12 + month(value)}"
)
_ORDERED_FORMATS = (*INTEGER_FORMATS, "uuid")
# A key's hash need only spread keys evenly, so integers take a multiplication instead of MD5.
_MULTIPLIER, _MODULUS = 1_583_458_089, 2**31 - 1
_TIMEOUT_SECONDS_PER_ROW = 50e-6


class PostgresChecksums(TableChecksums):
    max_bucket_count = 1 << 23

    def __init__(
        self,
        pool: ConnectionPool,
        table: TableSchema,
        range_row_count: int,
        get_captured_catalog: Callable[[], Catalog] | None = None,
        acquire_connection: Callable[[], AbstractContextManager[Connection]] | None = None,
    ) -> None:
        """`acquire_connection` lends the connection on which one range is summed and fetched.

        `get_captured_catalog` returns the catalog of the session whose log the rows must agree with.
        """
        self._get_captured_catalog = get_captured_catalog
        self._acquire_connection = acquire_connection or pool.acquire
        self._key_names = table.primary_key or table.value_names
        self._table = table
        self._salt = secrets.token_hex(4)
        with pool.acquire() as connection:
            self._catalog = catalog = fetch_catalog(connection, [table.name]).catalog
            check_table(connection, catalog, table.name)
            self._types = catalog.resolve_column_types(table.name)
            sql_types = {name: column_type.sql_type for name, column_type in self._types.items()}
            check_column_types(f"{pool.context.label}: table {table.name!r}", table, sql_types, DataError)
            captured = get_captured_catalog() if get_captured_catalog else catalog
            captured_types = captured.resolve_column_types(table.name)
            if any(self._types[name] != captured_types[name] for name in table.value_names):
                raise TransientError(
                    f"{pool.context.label}: table {table.name!r} was renamed or altered as its repair began"
                )
            self._range_table = msgspec.structs.replace(table, primary_key=table.primary_key[:1])
            self._ranges = [backfill.KeyRange(1, None, None)]
            if table.primary_key and self._types[table.primary_key[0]].wire_format in _ORDERED_FORMATS:
                descriptors = backfill.plan_chunks(connection, self._range_table, catalog, range_row_count)
                self._ranges = [msgspec.json.decode(data, type=backfill.KeyRange) for data in descriptors]
        self.range_count = len(self._ranges)
        # The integer hash is NULL for a NULL, which the columns of a keyless table can have.
        self._has_integer_key = bool(table.primary_key) and all(
            self._types[name].wire_format in INTEGER_FORMATS for name in self._key_names
        )

    def assign_ranges(self, rows: pa.Table) -> Indexes:
        if self.range_count == 1:
            return super().assign_ranges(rows)
        values = get_array(rows, self._table.primary_key[0])
        bounds = pa.array([key_range.lower[0] for key_range in self._ranges if key_range.lower])
        return count_preceding_bounds(values, bounds.cast(values.type))

    def hash_keys(self, rows: pa.Table) -> Hashes:
        if not self._has_integer_key:
            return self._hash_columns(rows, self._key_names)
        hashes = np.zeros(rows.num_rows, np.int64)
        for column in get_arrays(rows, self._key_names):
            keys = column.cast(pa.int64()).to_numpy()
            hashes = (hashes + ((keys ^ (keys >> 31)) & _MODULUS)) * _MULTIPLIER % _MODULUS
        return hashes.astype(np.uint64)

    def hash_rows(self, rows: pa.Table) -> Hashes:
        return self._hash_columns(rows, self._table.value_names)

    def fetch_differing_buckets(self, range_index: int, sums: Hashes, add_rows: AddRows) -> Mask:
        table = self._table
        bucket = f"mod({self._format_key_hash()}, {len(sums)})"
        timeout = LONG_TIMEOUT_SECONDS + len(sums) * BUCKET_ROW_COUNT * _TIMEOUT_SECONDS_PER_ROW
        packed_sums = (sums % np.uint64(1 << SUM_BITS)).astype(">u8").tobytes()
        captured = self._get_captured_catalog() if self._get_captured_catalog else None
        with (
            self._acquire_connection() as connection,
            lock_table(
                connection, captured or self._catalog, table, allows_new_partitions=not captured
            ) as scope,
        ):
            in_range = backfill.format_range(
                connection, self._catalog, self._range_table, self._ranges[range_index]
            )
            in_range += f" AND {format_predicate(connection, table, self._types)} AND {scope}"
            [[packed_buckets]] = connection.query_binary(
                f"""
                SELECT string_agg(int4send(bucket), '') FROM generate_series(0, {len(sums) - 1}) AS bucket
                LEFT JOIN (
                    SELECT {bucket}, sum({self._format_hash(table.value_names)})
                    FROM {quote_table_name(table.name)} WHERE {in_range} GROUP BY 1
                ) AS sums(bucket_index, total) ON bucket_index = bucket
                WHERE int8send(mod(coalesce(total, 0), {1 << SUM_BITS})::int8)
                    <> substr($1, 8 * bucket + 1, 8)
                """,
                [packed_sums],
                [BYTEA_OID],
                timeout,
            )
            differs = np.zeros(len(sums), np.bool_)
            if packed_buckets:
                differs[np.frombuffer(packed_buckets, ">i4")] = True
                bitmap = np.packbits(differs, bitorder="little").tobytes().hex()
                condition = f"{in_range} AND get_bit(decode('{bitmap}', 'hex'), {bucket}) = 1"
                decoder = RowDecoder(connection.context.label, table, self._types)
                for rows in backfill.copy_rows(connection, decoder, condition, timeout):
                    add_rows(rows)
        return differs

    def _format_key_hash(self) -> str:
        if not self._has_integer_key:
            return self._format_hash(self._key_names)
        text = "0"
        for name in self._key_names:
            key = f"{quote_column_name(name)}::int8"
            text = f"mod(({text} + (({key} # ({key} >> 31)) & {_MODULUS})) * {_MULTIPLIER}, {_MODULUS})"
        return text

    def _format_hash(self, names: Sequence[str]) -> str:
        fields = ", ".join(_format_field(quote_column_name(name), self._types[name]) for name in names)
        digest = f"md5('{self._salt}'::bytea || record_send(ROW({fields})))"
        return f"('x' || {digest})::bit({SUM_BITS})::int8"

    def _hash_columns(self, rows: pa.Table, names: Sequence[str]) -> Hashes:
        record = _encode_record(get_arrays(rows, names), [self._types[name] for name in names])
        return compute_md5(join_bytes([self._salt.encode(), *record])).byteswap() >> np.uint64(64 - SUM_BITS)


def _format_field(value: str, column_type: ColumnType) -> str:
    """Return the SQL expression whose binary form `_encode_field` computes."""
    if column_type.element:
        # An array that the decoder refuses becomes a byte string that no list of records equals.
        element = _format_field("element", column_type.element)
        return (
            f"CASE WHEN array_ndims({value}) > 1 OR array_lower({value}, 1) <> 1 THEN '!'::bytea "
            f"WHEN {value} IS NOT NULL THEN (SELECT coalesce(string_agg(record_send(ROW({element})), '' "
            f"ORDER BY rank), '') FROM unnest({value}) WITH ORDINALITY AS elements(element, rank)) END"
        )
    if column_type.sql_type in FIXED_WIDTH_TYPES:
        return f"{value}::{FIXED_WIDTH_TYPES[column_type.sql_type][0]}"
    if column_type.wire_format in ("bytea", "interval"):
        return f"{value}::{column_type.wire_format}"
    text = format_text(
        f"trim_scale({value})" if is_decimal_type(column_type.sql_type) else value, column_type
    )
    # The binary form of text has the client's encoding, but the database's in a parallel worker.
    return f"convert_to({text}, 'UTF8')"


def _encode_record(columns: Sequence[pa.Array], types: Sequence[ColumnType]) -> list[pa.Array | bytes]:
    parts: list[pa.Array | bytes] = [struct.pack(">i", len(columns))]
    for column, column_type in zip(columns, types, strict=True):
        type_oid, values = _encode_field(column, column_type)
        lengths = pack_values(get_lengths(values, null_length=-1).astype(">i4"))
        parts += [struct.pack(">i", type_oid), lengths, values.cast(pa.large_binary()).fill_null(b"")]
    return parts


def _encode_field(values: pa.Array, column_type: ColumnType) -> tuple[int, pa.Array]:
    """Return the type OID and the binary form of the carried `values`."""
    if element_type := column_type.element:
        is_text = pa.types.is_large_string(get_arrow_type(element_type.sql_type))
        lists = parse_texts(values, column_type.sql_type, "value::VARCHAR[]" if is_text else "value")
        records = join_bytes(_encode_record([lists.flatten()], [element_type]))
        return BYTEA_OID, _mark_unparsed(values, join_elements(lists, records))
    if column_type.sql_type in FIXED_WIDTH_TYPES:
        return FIXED_WIDTH_TYPES[column_type.sql_type][1], encode_fixed_width(values, column_type)
    if column_type.wire_format == "interval":
        fields = parse_texts(values, "INTERVAL", _INTERVAL_FIELDS).flatten()
        parts = [
            pack_values(get_values(field).astype(dtype), get_validity(field))
            for field, dtype in zip(fields, (">u8", ">u4", ">u4"), strict=True)
        ]
        return _INTERVAL_OID, _mark_unparsed(values, join_bytes(parts))
    if is_decimal_type(column_type.sql_type):
        # DuckDB omits the zero before the point if the type has no integer digits.
        values = evaluate_expression("value::VARCHAR", values)
        if get_arrow_type(column_type.sql_type).scale:
            values = pc.replace_substring_regex(values, r"^(-?)\.", r"\10.")
            values = pc.ascii_rtrim(pc.ascii_rtrim(values, "0"), ".")
    return BYTEA_OID, values


def _mark_unparsed(texts: pa.Array, encoded: pa.Array) -> pa.Array:
    """Keep a text that could not be parsed from matching NULL."""
    return pc.if_else(texts.is_valid(), encoded.fill_null(b"?"), encoded)
