"""Brings a table to a view's records, from the layers in the object store."""

import itertools
import math
from collections import defaultdict, deque
from collections.abc import Iterable, Iterator, Sequence
from functools import partial

import pyarrow as pa

from crossfeed.columnar.cancellation import DeletedKeys
from crossfeed.model.concurrency import map_in_threads, prefetch_items
from crossfeed.model.partitions import ALL_PARTITIONS, PartitionRange
from crossfeed.model.spans import record_wait
from crossfeed.serving.store.buffers import BufferPool
from crossfeed.serving.store.checkpoints import StoreCheckpoint
from crossfeed.serving.store.index_builds import choose_thread_count
from crossfeed.serving.store.stored_table import RelationDelta, StoredTable, TableVersion, coalesce_tables
from crossfeed.storage.encoding import Extent
from crossfeed.storage.layers import (
    Layer,
    LayerFold,
    Piece,
    PieceKind,
    list_stored_ranges,
    prefetch_layers,
    read_pieces,
)
from crossfeed.storage.manifest import read_added_pieces, read_manifest
from crossfeed.storage.object_store import ObjectStore
from crossfeed.storage.records import ViewRecord

_MAX_BATCH_BYTES = 64 << 20
_MIN_RELOAD_COMMIT_COUNT = 256
"""Twice the manifest nodes that a load may read."""
_LOADED_ROWS_PER_REQUEST = 10_000
"""About how many rows a load adds in the time of one request to the object store."""


class TableReplica:
    """The fact rows in `partitions`, and all dimensions. For one thread at a time.

    Invariant: applying the pending pieces to `table` gives the rows of `record`. So a version
    of any size needs little memory, and one that an error interrupts is continued, not undone.
    """

    def __init__(
        self,
        pool: BufferPool,
        store: ObjectStore,
        record: ViewRecord,
        partitions: PartitionRange,
        checkpoint: StoreCheckpoint,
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
        layers = read_manifest(store, record.manifest, partitions).layers
        loaded_ranges = self._ranges.copy()
        if saved:
            checkpoint.restore_rows(saved, self.table)
            del loaded_ranges[view.fact.name]
        prefetched = prefetch_layers(store, layers, loaded_ranges)
        for name in (dimension.relation.name for dimension in view.dimensions):
            fold = LayerFold(store, layers, name, ALL_PARTITIONS, prefetched)
            for rows in prefetch_items(coalesce_tables(fold.read_all_rows())):
                self.table.apply_delta({name: RelationDelta(None, [rows])})
        if not saved:
            self._load_fact_rows(layers, prefetched)

    def is_reload_faster(self, record: ViewRecord) -> bool:
        """Return whether loading `record` beats `advance_to`, which reads each commit's node in turn."""
        row_count = self.table.fact.row_count + sum(item.row_count for item in self.table.dimensions)
        commit_count = record.manifest.sequence - self.record.manifest.sequence
        return commit_count > _MIN_RELOAD_COMMIT_COUNT + row_count // _LOADED_ROWS_PER_REQUEST

    def advance_to(self, record: ViewRecord) -> int:
        """Return the stored size of what was applied. ObjectNotFoundError means that it was collected."""
        fact_range = self._ranges[fact_name := self.record.stored_view.fact.name]
        with record_wait("object reads"):
            layers = read_added_pieces(self._store, record.manifest, self.record.manifest, fact_range)
        for layer in layers:
            pieces = (piece for name in self._ranges for piece in layer.get(name, ()))
            self._pending += sorted(pieces, key=lambda piece: piece.kind != PieceKind.DELETED)
        self.record, pending = record, tuple(self._pending)
        with record_wait("object reads"):
            prefetched = prefetch_layers(self._store, [pending], self._ranges) if pending else {}
        fact_pieces = (piece for piece in pending if piece.relation == fact_name)
        thread_count = choose_thread_count(
            int(sum(abs(_estimate_added_rows(item, fact_range)) for item in fact_pieces))
        )
        thread_count = self.table.fact.limit_load_threads(thread_count)
        # A batch has a segment for each thread. About five batches are in memory.
        max_bytes = max(
            min(thread_count * _MAX_BATCH_BYTES, self.table.buffers.pool.max_bytes // 20), _MAX_BATCH_BYTES
        )
        read_some = partial(read_pieces, self._store, ranges=self._ranges, prefetched=prefetched)
        tables = read_some(pending)
        if thread_count:  # `read_pieces` decodes small pieces in the caller's thread.
            tables = map_in_threads(lambda piece: next(read_some([piece])), pending, 2 * thread_count)
        batches = _group_pieces(tables, max_bytes)
        batches = prefetch_items(batches) if thread_count else batches
        deltas = ((len(batch), _fold_pieces(batch, fact_name, thread_count)) for batch in batches)
        for piece_count, delta in prefetch_items(deltas) if thread_count else deltas:
            self.table.apply_delta(delta)
            for _ in range(piece_count):
                self._pending.popleft()
        return sum(piece.extent.size for piece in pending)

    def freeze_version(self) -> TableVersion:
        assert not self._pending
        return self.table.freeze_version(self.record.stored_view)

    def _load_fact_rows(self, layers: Sequence[Layer], prefetched: dict[Extent, bytes]) -> None:
        """Fold the ranges of several workers at a time, while other threads encode the rows."""

        def read_range(partitions: PartitionRange) -> Iterator[pa.Table]:
            fold = LayerFold(self._store, layers, name, partitions.intersect(held), prefetched)
            return prefetch_items(coalesce_tables(fold.read_all_rows()))

        def read_tables() -> Iterator[pa.Table]:
            for start in range(0, len(ranges), fold_count):
                for tables in itertools.zip_longest(*map(read_range, ranges[start : start + fold_count])):
                    self.table.buffers.pool.evict_buffers()
                    yield from filter(None, tables)

        held = self._ranges[name := self.record.stored_view.fact.name]
        pieces = [piece for layer in layers for piece in layer if piece.relation == name]
        row_count = max(math.ceil(sum(_estimate_added_rows(piece, held) for piece in pieces)), 0)
        fold_count = max(self.table.fact.limit_load_threads(choose_thread_count(row_count)) // 2, 1)
        ranges = list(filter(held.overlaps, list_stored_ranges(pieces))) if fold_count > 1 else [held]
        self.table.load_fact_rows(read_tables(), row_count)


def _estimate_added_rows(piece: Piece, partitions: PartitionRange) -> float:
    row_count = piece.row_count * piece.partitions.intersect(partitions).width / piece.partitions.width
    return -row_count if piece.kind == PieceKind.DELETED else row_count


def _group_pieces(
    pieces: Iterable[tuple[Piece, pa.Table]], max_bytes: int
) -> Iterator[list[tuple[Piece, pa.Table]]]:
    batch, byte_count = [], 0
    for piece, table in pieces:
        batch.append((piece, table))
        byte_count += table.get_total_buffer_size()
        if byte_count > max_bytes:
            yield batch
            batch, byte_count = [], 0
    if batch:
        yield batch


def _fold_pieces(
    pieces: Sequence[tuple[Piece, pa.Table]], fact_name: str, thread_count: int
) -> dict[str, RelationDelta]:
    """Return the net effect, so that a node that is behind pays a delta's fixed cost only once.

    A fact row is deleted in the partition in which it was inserted, so each range is folded by itself.
    """

    def fold_range(partitions: PartitionRange) -> RelationDelta:
        return _fold_history(
            [
                (piece, table if partitions.contains(piece.partitions) else partitions.filter_rows(table))
                for piece, table in fact_history
                if piece.partitions.overlaps(partitions)
            ]
        )

    histories = defaultdict(list)
    for piece, table in reversed(pieces):
        histories[piece.relation].append((piece, table))
    fact_history = histories.pop(fact_name, []) if thread_count else []
    delta = {name: _fold_history(history) for name, history in histories.items()}
    if fact_history:
        ranges = list_stored_ranges([piece for piece, _ in fact_history])
        parts = list(map_in_threads(fold_range, ranges, thread_count))
        deleted = [part.deleted_keys for part in parts if part.deleted_keys]
        inserted = [table for part in parts for table in part.inserted]
        delta[fact_name] = RelationDelta(pa.concat_tables(deleted) if deleted else None, inserted)
    return delta


def _fold_history(history: Sequence[tuple[Piece, pa.Table]]) -> RelationDelta:
    """`history` has the newest piece first."""
    batch = [(piece.kind == PieceKind.DELETED, table) for piece, table in history]
    deleted_keys = DeletedKeys()
    inserted = deleted_keys.cancel_rows(batch) if batch else None
    return RelationDelta(deleted_keys.read_remaining(), [inserted] if inserted else [])
