"""Rows of keyless tables as multisets. A row is identified by a digest of all of its values."""

import hashlib
from collections.abc import Iterator

import numpy as np
import pyarrow as pa
from msgspec.structs import replace

from crossfeed.columnar.arrays import (
    Indexes,
    get_array,
    get_arrays,
    get_validity,
    get_values,
    is_variable_width,
)
from crossfeed.columnar.hashing import assign_group_ids_by_hash
from crossfeed.model.changes import Changes, Operation
from crossfeed.model.schema import HIDDEN_COLUMN_PREFIX, Column, TableSchema
from crossfeed.sources.hash_inputs import get_lengths, join_bytes, pack_values
from crossfeed.sources.reads import DEFAULT_CHUNK_ROW_COUNT, limit_chunk_row_count

DIGEST_COLUMN = Column(f"{HIDDEN_COLUMN_PREFIX}digest", "BLOB")
WEIGHT_COLUMN = Column(f"{HIDDEN_COLUMN_PREFIX}copy_count", "BIGINT")


def build_weighted_schema(table: TableSchema) -> TableSchema:
    """Return the keyed table that has each distinct row of the keyless `table` once, with its weight."""
    columns = (*table.columns, DIGEST_COLUMN, WEIGHT_COLUMN)
    return replace(table, columns=columns, primary_key=(DIGEST_COLUMN.name,))


def add_weights(changes: Changes, sign: int = 1) -> pa.Table:
    """Return the rows of `changes` with their digests, and with the weight `sign`, negated for a delete."""
    weights = pa.array(np.where(changes.operations == Operation.DELETE, -sign, sign))
    rows = changes.rows.append_column(DIGEST_COLUMN.name, _compute_digests(changes.rows))
    return rows.append_column(WEIGHT_COLUMN.name, weights)


def consolidate_rows(weighted: pa.Table) -> pa.Table:
    """Return each distinct row of `weighted` with the sum of its weights, unless that is 0."""
    group_ids, group_count = assign_group_ids_by_hash([get_array(weighted, DIGEST_COLUMN.name)])
    indexes, weights = np.zeros((2, group_count), np.int64)
    indexes[group_ids] = np.arange(len(group_ids))
    np.add.at(weights, group_ids, get_weights(weighted))
    rows = weighted.drop_columns(WEIGHT_COLUMN.name).take(indexes[weights != 0])
    return rows.append_column(WEIGHT_COLUMN.name, pa.array(weights[weights != 0]))


def get_weights(weighted: pa.Table) -> Indexes:
    return weighted[WEIGHT_COLUMN.name].to_numpy()


def expand_rows(weighted: pa.Table, weights: Indexes) -> Iterator[Changes]:
    """Yield, in parts of a chunk's size, the changes that add `weights` copies of the `weighted` rows."""
    rows, ends = weighted.drop_columns([DIGEST_COLUMN.name, WEIGHT_COLUMN.name]), np.abs(weights).cumsum()
    operations = np.where(weights < 0, Operation.DELETE, Operation.UPSERT).astype(np.uint8)
    change_count = int(ends.max(initial=0))
    part_row_count = limit_chunk_row_count(DEFAULT_CHUNK_ROW_COUNT, rows.nbytes / max(rows.num_rows, 1))
    for start in range(0, change_count, part_row_count):
        numbers = np.arange(start, min(start + part_row_count, change_count))
        yield Changes(rows, operations).take(ends.searchsorted(numbers, "right"))


def _compute_digests(rows: pa.Table) -> pa.Array:
    """The input has each value's length and bits. Mirrors store the digest, so it must never change."""
    fields = []
    for column in get_arrays(rows, rows.column_names):
        is_binary = is_variable_width(column.type)
        values = column if is_binary else pack_values(get_values(column), get_validity(column))
        lengths = get_lengths(values, null_length=-1).astype("<i8")
        fields += [pack_values(lengths), values.cast(pa.large_binary()).fill_null(b"")]
    digests = (hashlib.blake2b(data, digest_size=16).digest() for data in join_bytes(fields).to_pylist())
    return pa.array(digests, pa.large_binary())
