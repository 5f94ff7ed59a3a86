"""The key, slot and hash of every row at the last poll, and their stored form."""

from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from functools import cached_property

import msgspec
import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from crossfeed.model.cell_errors import is_error_column
from crossfeed.model.changes import add_null_columns
from crossfeed.model.schema import TableSchema
from crossfeed.sources.clickhouse.queries import ROW_HASH, SLOT


@dataclass(frozen=True)
class IndexUpdate:
    """Removes the entries at `removed_indexes`, then appends `added_entries`."""

    removed_indexes: NDArray[np.int64]
    added_entries: pa.Table

    def combine_with(self, later: "IndexUpdate", entry_count: int) -> "IndexUpdate":
        """Return one update for both. This one leaves `entry_count` entries, to which `later` applies."""
        kept_count = entry_count - self.added_entries.num_rows
        is_original = later.removed_indexes < kept_count
        removed, indexes = np.sort(self.removed_indexes), later.removed_indexes[is_original]
        original_indexes = indexes + np.searchsorted(removed - np.arange(len(removed)), indexes, "right")
        of_added = IndexUpdate(later.removed_indexes[~is_original] - kept_count, later.added_entries)
        return IndexUpdate(
            np.union1d(removed, original_indexes), RowIndex(self.added_entries).apply_update(of_added).entries
        )


@dataclass(frozen=True)
class RowIndex:
    """`entries` has the primary key's columns, `SLOT` and `ROW_HASH`."""

    entries: pa.Table

    @staticmethod
    def create_empty(table: TableSchema) -> "RowIndex":
        fields = [*table.select_columns(()).arrow_schema, (SLOT, pa.uint16()), (ROW_HASH, pa.uint64())]
        return RowIndex(pa.schema(fields).empty_table())

    @cached_property
    def slots(self) -> NDArray[np.uint16]:
        return self.entries[SLOT].to_numpy()

    @cached_property
    def row_hashes(self) -> NDArray[np.uint64]:
        return self.entries[ROW_HASH].to_numpy()

    @cached_property
    def digest(self) -> int:
        return int(self.row_hashes.sum(dtype=np.uint64))

    def conform_to(self, table: TableSchema) -> "RowIndex | None":
        """Return the index with the error columns of `table`, or None if it is of another primary key."""
        schema = RowIndex.create_empty(table).entries.schema
        stored, expected = (
            [field for field in item if not is_error_column(field.name)]
            for item in (self.entries.schema, schema)
        )
        return RowIndex(add_null_columns(self.entries, schema)) if stored == expected else None

    def apply_update(self, update: IndexUpdate) -> "RowIndex":
        is_kept = np.ones(self.entries.num_rows, np.bool_)
        is_kept[update.removed_indexes] = False
        return RowIndex(
            pa.concat_tables([self.entries.filter(is_kept), update.added_entries]).combine_chunks()
        )


class _StoredUpdate(msgspec.Struct, frozen=True):
    removed_indexes: bytes
    added_entries: bytes


class _StoredState(msgspec.Struct, frozen=True):
    updates: dict[str, _StoredUpdate]
    format_version: int = 1


def encode_updates(updates: Mapping[str, IndexUpdate]) -> bytes:
    """Serialize one update per table name."""
    stored = {}
    for name, update in updates.items():
        sink = pa.BufferOutputStream()
        options = pa.ipc.IpcWriteOptions(compression="zstd")
        with pa.ipc.new_stream(sink, update.added_entries.schema, options=options) as writer:
            writer.write_table(update.added_entries)
        indexes = update.removed_indexes.astype("<i8").tobytes()
        stored[name] = _StoredUpdate(indexes, sink.getvalue().to_pybytes())
    return msgspec.msgpack.encode(_StoredState(stored))


def encode_snapshot(indexes: Mapping[str, RowIndex]) -> bytes:
    """Serialize `indexes` as updates of empty ones."""
    no_indexes = np.empty(0, np.int64)
    return encode_updates({name: IndexUpdate(no_indexes, index.entries) for name, index in indexes.items()})


def decode_state(state: Sequence[bytes]) -> dict[str, RowIndex]:
    """Return the indexes that a snapshot and the later updates produce, by table name."""
    indexes: dict[str, RowIndex] = {}
    for data in state:
        for name, stored in msgspec.msgpack.decode(data, type=_StoredState).updates.items():
            entries = pa.ipc.open_stream(stored.added_entries).read_all()
            update = IndexUpdate(np.frombuffer(stored.removed_indexes, "<i8"), entries)
            indexes[name] = indexes[name].apply_update(update) if name in indexes else RowIndex(entries)
    return indexes
