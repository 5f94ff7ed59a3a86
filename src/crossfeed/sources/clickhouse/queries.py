"""The checksum queries of one table, and the decoding of their rows.

A row's hash covers the RowBinary encoding of its captured columns. That encoding has a NULL marker and
length prefixes, so different rows have different inputs. Hashing the columns directly would make the hash
of any row with a NULL itself NULL, which `sum` skips.

A row's slot is 16 bits of its key's hash. Its bucket is the slot modulo the poll's bucket count. Equal
keys must share a slot, so that hash has one form for both zeros of a float, and one for every NaN.

Every query sees only the rows that pass the table's predicate. So a poll reports a row that begins to pass as
an upsert and one that ceases to as a delete, also if it is the predicate that has changed.
"""

import base64
import hashlib
from collections.abc import Iterable

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from crossfeed.model.errors import DataError
from crossfeed.model.schema import Column, TableSchema
from crossfeed.sources.clickhouse.catalog import CatalogTable
from crossfeed.sources.clickhouse.client import quote_name
from crossfeed.sources.clickhouse.filters import build_condition
from crossfeed.sources.error_cells import build_rows

SLOT_COUNT = 1 << 16
# An alias would hide a source column of the same name, hence the prefix.
SLOT = "_crossfeed_slot"
ROW_HASH = "_crossfeed_hash"
BUCKET = "_crossfeed_bucket"
IS_ROW = "_crossfeed_is_row"
DIGEST_CHANGE = "_crossfeed_digest_change"


class TableQueries:
    def __init__(self, catalog_table: CatalogTable, table: TableSchema) -> None:
        self.label = catalog_table.label
        self._mappings = {column.name: catalog_table.columns[column.name] for column in table.value_columns}
        self._aliases = {name: f"_crossfeed_{index}" for index, name in enumerate(self._mappings)}
        self.condition = build_condition(
            table, self._build_operand, self._build_failure_condition, catalog_table.allows_pruning
        )
        self._source = f"{catalog_table.row_source} AND {self.condition}"
        self._row_hash = _build_hash(map(self._build_value, self._mappings))
        self._slot = f"toUInt16({_build_hash(map(self._build_key_value, table.primary_key))} % {SLOT_COUNT})"
        encodings = [
            (mapping.sql_type, catalog_table.type_names[name].count("Nullable("))
            for name, mapping in self._mappings.items()
        ]
        # RowBinary has no names or types, so hashes and slots are comparable only under one fingerprint.
        hash_inputs = repr((self._row_hash, self._slot, encodings))
        self.hash_fingerprint = hashlib.blake2b(hash_inputs.encode(), digest_size=8).hexdigest()

    def build_digest_query(self) -> str:
        """Select the sum of all row hashes. Sums of UInt64 wrap around."""
        return f"SELECT sum({self._row_hash}) FROM {self._source}"

    def build_row_size_query(self) -> str:
        """Select the mean uncompressed bytes of a row."""
        size = f"byteSize({', '.join(map(self._build_value, self._mappings))})"
        return f"SELECT assumeNotNull(sum({size}) / (count() + 1)) FROM {self._source}"

    def build_diff_query(self, bucket_sums: NDArray[np.uint64], column_names: Iterable[str]) -> str:
        """Select every row of each bucket whose sum of row hashes differs from `bucket_sums`.

        A differing bucket without rows gives one row whose `IS_ROW` is 0. `DIGEST_CHANGE` is the digest
        that the first scan saw, minus the total of `bucket_sums`.
        """
        bucket_count = len(bucket_sums)
        negated_sums = base64.b64encode(np.negative(bucket_sums).astype("<u8").tobytes()).decode()
        return f"""
            SELECT * FROM ({self._build_row_query(column_names)}) AS table_rows
            ALL RIGHT JOIN (
                SELECT {BUCKET}, sum(bucket_change) OVER () AS {DIGEST_CHANGE}
                FROM (
                    SELECT {BUCKET}, sum({ROW_HASH}) AS bucket_change
                    FROM (
                        SELECT toUInt32({self._slot} % {bucket_count}) AS {BUCKET},
                            {self._row_hash} AS {ROW_HASH}
                        FROM {self._source}
                        UNION ALL
                        SELECT toUInt32(arrayJoin(range({bucket_count}))) AS {BUCKET},
                            reinterpretAsUInt64(
                                substring(base64Decode('{negated_sums}'), {BUCKET} * 8 + 1, 8)
                            )
                    )
                    GROUP BY {BUCKET} HAVING bucket_change != 0
                )
            ) AS differing_buckets ON toUInt32({SLOT} % {bucket_count}) = {BUCKET}"""

    def list_diff_names(self, column_names: Iterable[str]) -> list[str]:
        """Return the result columns of `build_diff_query`, in order."""
        return [
            IS_ROW,
            SLOT,
            ROW_HASH,
            *(self._aliases[name] for name in column_names),
            BUCKET,
            DIGEST_CHANGE,
        ]

    def build_chunk_query(self, slots: Iterable[int]) -> str:
        """Select every row whose slot is one of the non-empty `slots`."""
        return f"{self._build_row_query(self._mappings)} AND {SLOT} IN ({','.join(map(str, slots))})"

    def decode_rows(self, result: pa.Table, table: TableSchema) -> pa.Table:
        """Return the columns of `table` from part of a query's result."""

        def build_error(column: Column, index: int, cause: str) -> DataError:
            return DataError(
                f"{self.label}: a value of column {column.name!r} does not fit: {cause}",
                "Correct the value, or capture an ALIAS column that converts it, such as hex(column).",
            )

        names = (column.name for column in table.value_columns)
        cells = {name: self._mappings[name].decode_cells(result[self._aliases[name]]) for name in names}
        return build_rows(table, cells, build_error, lambda name, index: result[self._aliases[name]][index])

    def _build_row_query(self, column_names: Iterable[str]) -> str:
        columns = ", ".join(f"{self._build_value(name)} AS {self._aliases[name]}" for name in column_names)
        return (
            f"SELECT 1 AS {IS_ROW}, {self._slot} AS {SLOT}, {self._row_hash} AS {ROW_HASH}, {columns} "
            f"FROM {self._source}"
        )

    def _build_value(self, column_name: str) -> str:
        return self._mappings[column_name].template.format(quote_name(column_name))

    def _build_failure_condition(self, column_name: str) -> str:
        return (self._mappings[column_name].failure_template or "0").format(self._build_value(column_name))

    def _build_key_value(self, column_name: str) -> str:
        value = self._build_value(column_name)
        cast = {"FLOAT": "toFloat32", "DOUBLE": "toFloat64"}.get(self._mappings[column_name].sql_type)
        return f"if(isNaN({value}), {cast}(nan), if({value} = 0, {cast}(0), {value}))" if cast else value

    def _build_operand(self, column_name: str) -> str:
        mapping = self._mappings[column_name]
        return (mapping.operand_template or mapping.template).format(quote_name(column_name))


def _build_hash(values: Iterable[str]) -> str:
    return f"sipHash64(formatRowNoNewline('RowBinary', {', '.join(values)}))"
