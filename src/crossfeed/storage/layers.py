"""Layers: the one stored form of mirrors, stage outputs and views.

A view's state is a list of layers, oldest first. A layer holds a `Delta` of each relation, in pieces. A
step writes one layer, and compaction replaces consecutive layers by their net effect.
"""

import functools
from collections.abc import Iterable, Iterator, Mapping, Sequence
from enum import IntEnum

import msgspec
import numpy as np
import pyarrow as pa

from crossfeed.columnar.arrays import get_arrays
from crossfeed.columnar.indexed_table import ANY_STATE, IndexedTable
from crossfeed.columnar.patches import apply_patches, keep_last_patches
from crossfeed.model.concurrency import map_in_threads
from crossfeed.model.deltas import PATCH_SEQUENCE_COLUMN, get_key_names
from crossfeed.model.errors import DataError
from crossfeed.model.partitions import PartitionRange
from crossfeed.storage.encoding import Extent, ObjectBuilder, read_table
from crossfeed.storage.object_store import ObjectStore
from crossfeed.storage.prefetch import prefetch_extents

_MAX_PIECE_ROW_COUNT = 500_000
_TARGET_PIECE_SIZE = 16 << 20
_TARGET_OBJECT_SIZE = 32 << 20
_READ_THREAD_COUNT = 4


class PieceKind(IntEnum):
    """The parts of a `Delta`, in the reverse of the order in which they apply."""

    INSERTED = 0
    PATCHES = 1
    DELETED = 2


class Piece(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """A table of one relation's delta, for the rows within `partitions`."""

    relation: str
    kind: PieceKind
    partitions: PartitionRange
    row_count: int
    extent: Extent


Layer = tuple[Piece, ...]


class LayerWriter:
    """Writes one range's pieces of a layer to objects whose names start with `name_prefix`."""

    def __init__(self, store: ObjectStore, name_prefix: str, partitions: PartitionRange) -> None:
        self._store = store
        self._name_prefix = name_prefix
        self._partitions = partitions
        self._pieces: list[Piece] = []
        self._builder = ObjectBuilder(f"{name_prefix}-0")

    def add_tables(self, relation: str, kind: PieceKind, tables: Iterable[pa.Table]) -> None:
        """Store `tables`, which have one schema, merging small ones and splitting large ones."""
        pending: list[pa.Table] = []
        pending_size = 0
        for table in tables:
            pending.append(table)
            pending_size += table.get_total_buffer_size()
            if pending_size >= _TARGET_PIECE_SIZE:
                self._add_pieces(relation, kind, pending)
                pending, pending_size = [], 0
        if pending:
            self._add_pieces(relation, kind, pending)

    def finish(self) -> Layer:
        """Make all pieces durable, and return them."""
        self._flush_object()
        return tuple(self._pieces)

    def _add_pieces(self, relation: str, kind: PieceKind, tables: Sequence[pa.Table]) -> None:
        table = pa.concat_tables(tables)
        for start in range(0, table.num_rows, _MAX_PIECE_ROW_COUNT):
            rows = table.slice(start, _MAX_PIECE_ROW_COUNT)
            extent = self._builder.add_table(rows)
            self._pieces.append(Piece(relation, kind, self._partitions, rows.num_rows, extent))
            if self._builder.size >= _TARGET_OBJECT_SIZE:
                self._flush_object()

    def _flush_object(self) -> None:
        if self._builder.size:
            self._builder.write(self._store)
            self._builder = ObjectBuilder(f"{self._name_prefix}-{len(self._pieces)}")


def prefetch_layers(
    store: ObjectStore, layers: Sequence[Layer], ranges: Mapping[str, PartitionRange]
) -> dict[Extent, bytes]:
    """Read the small pieces that folds of `layers` need. `ranges` has the partitions of each relation."""
    pieces = (piece for layer in layers for piece in layer if piece.relation in ranges)
    return prefetch_extents(store, (p.extent for p in pieces if p.partitions.overlaps(ranges[p.relation])))


class LayerFold:
    """The net effect of consecutive `layers` on the `partitions` of one relation.

    Layers are read newest first. Each deleted key cancels the nearest earlier insert of that key, so
    memory holds only the keys that are not cancelled yet and the newest patches, never all rows.
    Folds of several relations save requests by sharing the result of `prefetch_layers` as `prefetched`.
    """

    def __init__(
        self,
        store: ObjectStore,
        layers: Sequence[Layer],
        relation: str,
        partitions: PartitionRange,
        prefetched: Mapping[Extent, bytes] | None = None,
    ) -> None:
        self._store = store
        self._prefetched = prefetched or prefetch_layers(store, layers, {relation: partitions})
        self._relation = relation
        self._partitions = partitions
        self._pieces = [
            piece
            for layer in reversed(layers)
            for piece in sorted(layer, key=lambda piece: piece.kind)
            if piece.relation == relation and piece.partitions.overlaps(partitions)
        ]
        self._deleted_keys: IndexedTable | None = None
        self._patches: dict[str, pa.Table] = {}

    def read_inserted(self) -> Iterator[pa.Table]:
        """Yield the rows that are inserted and not deleted afterwards, with all later patches applied."""
        tables = map_in_threads(self._read_piece, self._pieces, _READ_THREAD_COUNT)
        for piece, table in zip(self._pieces, tables, strict=True):
            if piece.kind == PieceKind.DELETED:
                self._deleted_keys = self._deleted_keys or IndexedTable(table.schema)
                self._deleted_keys.insert(table, 1)
            elif piece.kind == PieceKind.PATCHES:
                self._add_patches(table)
            elif (rows := self._cancel_deleted_rows(table)).num_rows:
                yield functools.reduce(apply_patches, self._patches.values(), rows)

    def get_patches(self) -> list[pa.Table]:
        """Return the patches for rows that are older than the layers. Exhaust `read_inserted` first."""
        return list(self._patches.values())

    def read_deleted(self) -> Iterator[pa.Table]:
        """Yield the deleted keys of rows that are older than the layers. Exhaust `read_inserted` first."""
        keys = self._deleted_keys
        if keys is not None and len(slots := np.flatnonzero(keys.states)):
            yield keys.read_rows(keys.schema.names, slots)

    def read_all_rows(self) -> Iterator[pa.Table]:
        """Like `read_inserted`, for layers that start from the empty relation."""
        yield from self.read_inserted()
        for keys in self.read_deleted():
            raise DataError(
                f"the stored relation {self._relation} deletes {keys.num_rows} rows that it lacks"
            )

    def _read_piece(self, piece: Piece) -> pa.Table:
        table = read_table(self._store, piece.extent, self._prefetched.get(piece.extent))
        is_all_needed = piece.kind == PieceKind.PATCHES or self._partitions.contains(piece.partitions)
        return table if is_all_needed else self._partitions.filter_rows(table)

    def _add_patches(self, table: pa.Table) -> None:
        # Ranges of one merged layer may hold different patches of a reference, so read order is not enough.
        name = table.column_names[0]
        patches = pa.concat_tables([self._patches.get(name, table[:0]), table])
        self._patches[name] = keep_last_patches(patches.sort_by(PATCH_SEQUENCE_COLUMN))

    def _cancel_deleted_rows(self, table: pa.Table) -> pa.Table:
        if self._deleted_keys is None or table.num_rows == 0:
            return table
        key_names = tuple(get_key_names(table.schema))
        rows, slots = self._deleted_keys.probe(key_names, get_arrays(table, key_names), ANY_STATE)
        if len(rows) == 0:
            return table
        self._deleted_keys.remove(slots)
        is_kept = np.ones(table.num_rows, np.bool_)
        is_kept[rows] = False
        return table.filter(is_kept)
