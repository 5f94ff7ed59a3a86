"""Brings a table to a view's records, from the layers in the object store."""

import itertools
from collections import deque
from collections.abc import Iterable, Iterator

import pyarrow as pa

from crossfeed.model.concurrency import prefetch_items
from crossfeed.model.partitions import ALL_PARTITIONS, PartitionRange
from crossfeed.serving.store.buffers import BufferPool
from crossfeed.serving.store.checkpoints import Checkpoint
from crossfeed.serving.store.stored_table import RelationDelta, StoredTable, TableVersion, coalesce_tables
from crossfeed.storage.layers import Layer, LayerFold, Piece, PieceKind, prefetch_layers, read_pieces
from crossfeed.storage.manifest import read_added_layers, read_manifest
from crossfeed.storage.object_store import ObjectStore
from crossfeed.storage.records import ViewRecord

_MAX_BATCH_BYTES = 64 << 20
_MAX_FOLDED_SIZE = 8 << 20  # Compressed.


class TableReplica:
    """The fact rows in `partitions`, and all dimensions. For one thread at a time.

    Invariant: applying the pending pieces and then layers to `table` gives the rows of `record`. So a version
    of any size needs little memory, and one that an error interrupts is continued, not undone.
    """

    def __init__(
        self,
        pool: BufferPool,
        store: ObjectStore,
        record: ViewRecord,
        partitions: PartitionRange,
        checkpoint: Checkpoint,
    ) -> None:
        """Load all rows of `record`, or else start from the earlier record of `checkpoint`."""
        saved = checkpoint.read_version()
        record = saved.record if saved else record
        view = record.stored_view
        self.record = record
        self.table = StoredTable(pool, view)
        self._store = store
        self._ranges = {item.name: ALL_PARTITIONS for item in view.relations} | {view.fact.name: partitions}
        self._pending: deque[Piece] = deque()
        self._layers: deque[Layer] = deque()
        layers = read_manifest(store, record.manifest, partitions).layers
        loaded_ranges = self._ranges.copy()
        if saved:
            checkpoint.restore_rows(saved, self.table)
            del loaded_ranges[view.fact.name]
        prefetched = prefetch_layers(store, layers, loaded_ranges)
        for name, held_range in loaded_ranges.items():
            fold = LayerFold(store, layers, name, held_range, prefetched)
            for rows in prefetch_items(coalesce_tables(fold.read_all_rows())):
                self.table.apply_delta({name: RelationDelta(None, [rows])})

    def advance_to(self, record: ViewRecord) -> int:
        """Return the stored size of what was applied. ObjectNotFoundError means that it was collected."""
        fact_range = self._ranges[record.stored_view.fact.name]
        _, layers = read_added_layers(self._store, record.manifest, [self.record.manifest], fact_range)
        self._layers += (
            tuple(piece for piece in layer if piece.relation in self._ranges) for layer in layers
        )
        self.record, stored_size = record, sum(map(_get_stored_size, [self._pending, *self._layers]))
        self._apply_pending_pieces()
        while self._layers:
            sizes = itertools.accumulate(map(_get_stored_size, self._layers))
            if (layer_count := sum(size <= _MAX_FOLDED_SIZE for size in sizes)) > 1:
                self._apply_folded_layers(layer_count)
            else:
                layer = self._layers.popleft()
                self._pending += sorted(
                    layer, key=lambda item: (item.relation, item.kind != PieceKind.DELETED)
                )
                self._apply_pending_pieces()
        return stored_size

    def freeze_version(self) -> TableVersion:
        assert not (self._pending or self._layers)
        return self.table.freeze_version(self.record.stored_view)

    def _apply_folded_layers(self, layer_count: int) -> None:
        """Apply the net effect, so that a node that is behind pays a delta's fixed cost only once."""
        layers, delta = list(itertools.islice(self._layers, layer_count)), {}
        prefetched = prefetch_layers(self._store, layers, self._ranges)
        for name in {piece.relation for layer in layers for piece in layer}:
            fold = LayerFold(self._store, layers, name, self._ranges[name], prefetched)
            inserted = list(fold.read_inserted())
            delta[name] = RelationDelta(next(fold.read_deleted(), None), inserted)
        self.table.apply_delta(delta)
        for _ in layers:
            self._layers.popleft()

    def _apply_pending_pieces(self) -> None:
        pending = tuple(self._pending)
        prefetched = prefetch_layers(self._store, [pending], self._ranges) if pending else {}
        for piece, tables in _group_pieces(read_pieces(self._store, pending, self._ranges, prefetched)):
            is_delete = piece.kind == PieceKind.DELETED
            delta = RelationDelta(pa.concat_tables(tables)) if is_delete else RelationDelta(None, tables)
            self.table.apply_delta({piece.relation: delta})
            for _ in tables:
                self._pending.popleft()


def _get_stored_size(pieces: Iterable[Piece]) -> int:
    return sum(piece.extent.size for piece in pieces)


def _group_pieces(pieces: Iterable[tuple[Piece, pa.Table]]) -> Iterator[tuple[Piece, list[pa.Table]]]:
    """Yield the tables of consecutive pieces that have one relation and kind, with one such piece."""
    first, tables, byte_count = None, [], 0
    for piece, table in pieces:
        if first and (
            (first.relation, first.kind) != (piece.relation, piece.kind) or byte_count > _MAX_BATCH_BYTES
        ):
            yield first, tables
            first, tables, byte_count = None, [], 0
        first, byte_count = first or piece, byte_count + table.get_total_buffer_size()
        tables.append(table)
    if first:
        yield first, tables
