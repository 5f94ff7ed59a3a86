"""Layers: the one stored form of mirrors, stage outputs and views.

A view's state is a list of layers, oldest first. A layer holds a `Delta` of each relation, in pieces. A
step writes one layer, and compaction replaces consecutive layers by their net effect.
"""

from collections import Counter, defaultdict
from collections.abc import Collection, Iterable, Iterator, Mapping, Sequence
from enum import IntEnum

import msgspec
import pyarrow as pa
from msgspec.structs import replace

from crossfeed.columnar.cancellation import DeletedKeys
from crossfeed.model.concurrency import map_in_threads
from crossfeed.model.deltas import Delta
from crossfeed.model.errors import DataError
from crossfeed.model.partitions import PARTITION_COUNT, PartitionRange, split_partitions
from crossfeed.storage.encoding import Extent, ObjectBuilder, read_table
from crossfeed.storage.object_store import ObjectStore
from crossfeed.storage.prefetch import prefetch_extents

RANGES_PER_OBJECT = 32
_MAX_PIECE_ROW_COUNT = 500_000
_TARGET_PIECE_SIZE = 16 << 20
_TARGET_OBJECT_SIZE = 32 << 20
_MAX_BATCH_SIZE = 8 << 20  # A fold handles small pieces together, up to this many decoded bytes.
_READ_THREAD_COUNT = 4
_MAX_INLINED_SIZE = 4 << 10


class PieceKind(IntEnum):
    """The parts of a `Delta`, in the reverse of the order in which they apply. The numbers are stored."""

    INSERTED = 0
    DELETED = 3


class Piece(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """A table of one relation's delta, for the rows within `partitions`.

    `data` is empty, or a copy of the bytes at `extent` that saves readers a request.
    """

    relation: str
    kind: PieceKind
    partitions: PartitionRange
    row_count: int
    extent: Extent
    data: bytes = b""


Layer = tuple[Piece, ...]


class LayerWriter:
    """Writes one range's pieces of a layer to objects whose names start with `name_prefix`.

    Small pieces of the relations in `inlined_names` also carry their data. Writers that run at the same time
    should have consecutive values of `writer_index`, which spread them evenly over the buckets.
    """

    def __init__(
        self,
        store: ObjectStore,
        name_prefix: str,
        partitions: PartitionRange,
        inlined_names: Collection[str] = (),
        writer_index: int | None = None,
    ) -> None:
        self._inlined_names = inlined_names
        self._store = store
        self._name_prefix = name_prefix
        self._partitions = partitions
        self._pieces: list[Piece] = []
        name = f"{name_prefix}-0"
        self._builder = ObjectBuilder(
            name if writer_index is None else store.choose_balanced_name(name, writer_index)
        )

    def add_tables(self, relation: str, kind: PieceKind, tables: Iterable[pa.Table]) -> None:
        """Store `tables`, which have one schema, merging small ones and splitting large ones."""
        pending: list[pa.Table] = []
        pending_size = 0
        for table in tables:
            pending.append(table)
            pending_size += table.get_total_buffer_size()
            if pending_size >= _TARGET_PIECE_SIZE:
                self._add_pieces(relation, kind, pending, pending_size)
                pending, pending_size = [], 0
        if pending:
            self._add_pieces(relation, kind, pending, pending_size)

    def add_deltas(self, deltas: Mapping[str, Delta]) -> None:
        for relation, delta in deltas.items():
            self.add_tables(relation, PieceKind.DELETED, [delta.deleted])
            self.add_tables(relation, PieceKind.INSERTED, [delta.inserted])

    def finish(self) -> Layer:
        """Make all pieces durable, and return them."""
        self._flush_object()
        return tuple(self._pieces)

    def can_defer(self, max_size: int) -> bool:
        return self._builder.size <= max_size and all(
            piece.extent.object_name == self._builder.name for piece in self._pieces
        )

    def finish_or_defer(self, max_size: int) -> tuple[Layer, bytes]:
        """Like `finish`, but return up to `max_size` bytes unwritten, for `bundle_layers`."""
        if self.can_defer(max_size):
            return tuple(self._pieces), self._builder.get_data()
        return self.finish(), b""

    def finish_unwritten(self) -> tuple[Layer, dict[str, bytes]]:
        """Like `finish`, but return the last object by name, for the caller to write."""
        return tuple(self._pieces), {
            self._builder.name: self._builder.get_data()
        } if self._builder.size else {}

    def _add_pieces(self, relation: str, kind: PieceKind, tables: Sequence[pa.Table], size: int) -> None:
        table = pa.concat_tables(tables) if len(tables) > 1 else tables[0]
        piece_count = max(1, size // _TARGET_PIECE_SIZE)
        row_count = min(1 + table.num_rows // piece_count, _MAX_PIECE_ROW_COUNT)
        for start in range(0, table.num_rows, row_count):
            rows = table.slice(start, row_count) if row_count < table.num_rows else table
            extent = self._builder.add_table(rows)
            is_inlined = relation in self._inlined_names and extent.size <= _MAX_INLINED_SIZE
            data = self._builder.get_last_table_data() if is_inlined else b""
            self._pieces.append(Piece(relation, kind, self._partitions, rows.num_rows, extent, data))
            if self._builder.size >= _TARGET_OBJECT_SIZE:
                self._flush_object()

    def _flush_object(self) -> None:
        if self._builder.size:
            self._builder.write(self._store)
            self._builder = ObjectBuilder(f"{self._name_prefix}-{len(self._pieces)}")


def bundle_layers(name_prefix: str, shares: Sequence[tuple[Layer, bytes]]) -> tuple[Layer, dict[str, bytes]]:
    """Join the ranges' results of `finish_or_defer`. Return the layer, and the objects that it still needs.

    Neighboring ranges share an object, so its readers do not grow with the cluster.
    """
    pieces: list[Piece] = []
    objects: dict[str, bytes] = {}
    for range_index, (share, data) in enumerate(shares):
        if data:
            name = f"{name_prefix}-{range_index // RANGES_PER_OBJECT}"
            offset = len(objects.get(name, b""))
            objects[name] = objects.get(name, b"") + data
            share = tuple(
                replace(
                    piece, extent=replace(piece.extent, object_name=name, offset=offset + piece.extent.offset)
                )
                for piece in share
            )
        pieces += share
    return tuple(pieces), objects


def group_by_relation(layer: Layer) -> dict[str, list[Piece]]:
    pieces = defaultdict(list)
    for piece in layer:
        pieces[piece.relation].append(piece)
    return dict(pieces)


def list_stored_ranges(pieces: Iterable[Piece], max_count: int = PARTITION_COUNT) -> list[PartitionRange]:
    """Split all partitions into up to `max_count` ranges, of the width that has most rows of `pieces`."""
    row_counts = Counter({1: 0})
    for piece in pieces:
        row_counts[round(PARTITION_COUNT / piece.partitions.width)] += piece.row_count
    return split_partitions(min(row_counts.most_common(1)[0][0], max_count))


def prefetch_layers(
    store: ObjectStore, layers: Sequence[Layer], ranges: Mapping[str, PartitionRange]
) -> dict[Extent, bytes]:
    """Read the small pieces that folds of `layers` need. `ranges` has the partitions of each relation."""
    pieces = (piece for layer in layers for piece in layer if piece.relation in ranges)
    needed = [piece for piece in pieces if piece.partitions.overlaps(ranges[piece.relation])]
    inlined = {piece.extent: piece.data for piece in needed if piece.data}
    return inlined | prefetch_extents(store, (piece.extent for piece in needed if not piece.data))


def read_pieces(
    store: ObjectStore,
    pieces: Sequence[Piece],
    ranges: Mapping[str, PartitionRange],
    prefetched: Mapping[Extent, bytes],
) -> Iterator[tuple[Piece, pa.Table]]:
    """Yield each of `pieces` with its rows in the range of its relation."""

    def read_piece(piece: Piece) -> pa.Table:
        table, partitions = (
            read_table(store, piece.extent, prefetched.get(piece.extent)),
            ranges[piece.relation],
        )
        return table if partitions.contains(piece.partitions) else partitions.filter_rows(table)

    # A prefetched piece is small, and handing it to a thread would cost more than decoding it.
    remote_pieces = [piece for piece in pieces if piece.extent not in prefetched]
    remote_tables = map_in_threads(read_piece, remote_pieces, _READ_THREAD_COUNT)
    for piece in pieces:
        yield piece, read_piece(piece) if piece.extent in prefetched else next(remote_tables)


class LayerFold:
    """The net effect of consecutive `layers` on the `partitions` of one relation.

    Layers are read newest first. Each deleted key cancels the nearest earlier insert of that key, so
    memory holds only the keys that are not cancelled yet, never all rows.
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
        self._deleted_keys = DeletedKeys()

    def read_inserted(self) -> Iterator[pa.Table]:
        """Yield the rows that are inserted and not deleted afterwards."""
        batch: list[tuple[bool, pa.Table]] = []
        batch_size = 0
        ranges = {self._relation: self._partitions}
        for piece, table in read_pieces(self._store, self._pieces, ranges, self._prefetched):
            size = table.get_total_buffer_size()
            if batch_size + size > _MAX_BATCH_SIZE:
                yield from self._fold_batch(batch)
                batch, batch_size = [], 0
            if table.num_rows:
                batch.append((piece.kind == PieceKind.DELETED, table))
                batch_size += size
        yield from self._fold_batch(batch)

    def read_deleted(self) -> Iterator[pa.Table]:
        """Yield the deleted keys of older rows, if any, in one table. Exhaust `read_inserted` first."""
        if keys := self._deleted_keys.read_remaining():
            yield keys

    def read_all_rows(self) -> Iterator[pa.Table]:
        """Like `read_inserted`, for layers that start from the empty relation."""
        yield from self.read_inserted()
        for keys in self.read_deleted():
            raise DataError(
                f"the stored relation {self._relation} deletes {keys.num_rows} rows that it lacks"
            )

    def _fold_batch(self, batch: Sequence[tuple[bool, pa.Table]]) -> Iterator[pa.Table]:
        if batch and (rows := self._deleted_keys.cancel_rows(batch)):
            yield rows
