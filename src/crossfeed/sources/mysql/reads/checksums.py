"""Bucket checksums of a MySQL table.

A row's hash input is a random salt and the text of each column, with its length, or a mark for NULL. A
value without a size limit is hashed first, since a concatenation beyond `max_allowed_packet` is NULL. The
hash is SHA-256, because MySQL 9.6 has no MD5.

If the first key column is an integer, its order is known here, and each query reads one key range.
Otherwise the table is a single range.
"""

import secrets
from collections.abc import Sequence

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from crossfeed.columnar.arrays import Indexes, Mask, get_array
from crossfeed.columnar.hashing import Hashes
from crossfeed.model.errors import TableAlteredError
from crossfeed.model.schema import TableSchema
from crossfeed.sources.checksums import AddRows, TableChecksums, count_preceding_bounds
from crossfeed.sources.hash_inputs import SUM_BITS, evaluate_expression, join_bytes
from crossfeed.sources.mysql.connection import ConnectionPool, quote_name
from crossfeed.sources.mysql.reads.backfill import format_ranges, open_table, plan_bounds
from crossfeed.sources.mysql.reads.filters import format_predicate
from crossfeed.sources.mysql.reads.results import read_fields, read_rows
from crossfeed.sources.mysql.values.decoding import format_selection
from crossfeed.sources.mysql.values.types import ColumnType, FieldType

_HEX_DIGIT_COUNT = SUM_BITS // 4
_LONG_FIELD_TYPES = (FieldType.BLOB, FieldType.JSON)
_TIME_FORMATS = {"datetime": "%Y%m%d%H%i%s%f", "timestamp": "%Y%m%d%H%i%s%f"}


class MySqlChecksums(TableChecksums):
    max_bucket_count = 1 << 17

    def __init__(self, pool: ConnectionPool, table: TableSchema, range_row_count: int) -> None:
        self._pool, self._table, self._salt = pool, table, secrets.token_hex(4)
        with open_table(pool, table) as (connection, layout):
            self._types = {name: layout.get_type(name) for name in table.value_names}
            self._filter = format_predicate(table, layout)
            self._has_integer_key = self._types[table.primary_key[0]].kind == "integer"
            bounds = plan_bounds(connection, table, layout, range_row_count) if self._has_integer_key else []
        first_values = sorted({int(bound[0]) for bound in bounds})
        self._bounds = pa.array(first_values, table.arrow_schema.field(table.primary_key[0]).type)
        self._ranges = format_ranges(table, [[str(value)] for value in first_values])
        self.range_count = len(self._ranges)

    def assign_ranges(self, rows: pa.Table) -> Indexes:
        if self.range_count == 1:
            return super().assign_ranges(rows)
        return count_preceding_bounds(get_array(rows, self._table.primary_key[0]), self._bounds)

    def hash_keys(self, rows: pa.Table) -> Hashes:
        return self._compute_hashes(rows, self._table.primary_key)

    def hash_rows(self, rows: pa.Table) -> Hashes:
        return self._compute_hashes(rows, self._table.value_names)

    def fetch_differing_buckets(self, range_index: int, sums: Hashes, add_rows: AddRows) -> Mask:
        table, condition = self._table, f"{self._ranges[range_index]} AND {self._filter}"
        bucket = f"{self._format_hash(table.primary_key)} % {len(sums)}"
        query = (
            f"SELECT {bucket}, sum({self._format_hash(table.value_names)}) % {1 << SUM_BITS} "
            f"FROM {quote_name(table.name)} WHERE {condition} GROUP BY 1"
        )
        source_sums = np.zeros(len(sums), np.uint64)
        with open_table(self._pool, table) as (connection, layout):
            if any(layout.get_type(name) != item for name, item in self._types.items()):
                raise TableAlteredError(f"{self._pool.context.label}: table {table.name!r} was altered")
            for columns in read_fields(connection, query, 2):
                buckets, values = (
                    c.gather_bytes().view(pa.large_string()).cast(pa.uint64()) for c in columns
                )
                source_sums[buckets.to_numpy()] = values.to_numpy()
            differs = source_sums != sums % np.uint64(1 << SUM_BITS)
            if not differs.all():
                condition += f" AND {bucket} IN ({','.join(map(str, np.flatnonzero(differs)))})"
            for rows in read_rows(connection, table, layout, condition) if differs.any() else ():
                add_rows(rows)
        return differs

    def _format_hash(self, names: Sequence[str]) -> str:
        texts = (_format_source_text(name, self._types[name]) for name in names)
        parts = ", ".join(f"ifnull(concat(length({text}), ':', {text}), 'N')" for text in texts)
        digest = f"sha2(concat('{self._salt}', {parts}), 256)"
        return f"cast(conv(left({digest}, {_HEX_DIGIT_COUNT}), 16, 10) AS unsigned)"

    def _compute_hashes(self, rows: pa.Table, names: Sequence[str]) -> Hashes:
        parts: list[pa.Array | bytes] = [self._salt.encode()]
        for name in names:
            texts = _compute_text(get_array(rows, name), self._types[name]).cast(pa.large_binary())
            parts.append(join_bytes([pc.binary_length(texts).cast(pa.string()), b":", texts]).fill_null(b"N"))
        expression = f"('0x' || sha256(value)[:{_HEX_DIGIT_COUNT}])::UBIGINT"
        return evaluate_expression(expression, join_bytes(parts)).to_numpy()


def _format_source_text(name: str, column_type: ColumnType) -> str:
    text = quote_name(name)
    if column_type.kind in _TIME_FORMATS:
        text = f"date_format({text}, '{_TIME_FORMATS[column_type.kind]}')"
    elif column_type.kind == "time":
        text = f"time_format({text}, '%H:%i:%s.%f')"
    elif column_type.kind in ("enum", "set", "json", "uuid") or column_type.charset == "latin1":
        text = f"convert({text} USING utf8mb4)"
    else:
        text = format_selection(name, column_type)
    return f"cast({f'sha2({text}, 256)' if column_type.field_type in _LONG_FIELD_TYPES else text} AS binary)"


def _compute_text(values: pa.Array, column_type: ColumnType) -> pa.Array:
    """Return what `_format_source_text` gives, except for some very large or small floats."""
    if column_type.field_type in _LONG_FIELD_TYPES:
        return evaluate_expression("sha256(value)", values)
    if column_type.kind in _TIME_FORMATS:
        return evaluate_expression("strftime(value, '%Y%m%d%H%M%S%f')", values.view(pa.timestamp("us")))
    if column_type.kind == "float":
        return evaluate_expression(r"regexp_replace(value::DOUBLE::VARCHAR, '\.0$|\+', '')", values)
    if pa.types.is_decimal(values.type):
        return evaluate_expression(r"regexp_replace(value::VARCHAR, '^(-?)\.', '\10.')", values)
    return values if column_type.kind == "binary" else values.cast(pa.large_string())
