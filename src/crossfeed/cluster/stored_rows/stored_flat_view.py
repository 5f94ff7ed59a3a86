"""Reads a view's layers as flat rows, for the export and for verification."""

from collections.abc import Iterator, Sequence

import pyarrow as pa

from crossfeed.engine.flat_view import FlatView
from crossfeed.model.concurrency import prefetch_items
from crossfeed.model.deltas import Delta
from crossfeed.model.partitions import ALL_PARTITIONS, PARTITION_COLUMN
from crossfeed.model.stored_view import StoredRelation, StoredView
from crossfeed.storage.layers import Layer, LayerFold
from crossfeed.storage.manifest import ManifestRef, read_manifest
from crossfeed.storage.object_store import ObjectStore


class StoredFlatView:
    """Follows `view` from `manifest` on. It holds the stored rows only if the view has dimensions.

    Attributes:
        deleted_keys: Of the last exhausted `read_inserted`. They include rows that a filter had excluded.
    """

    def __init__(self, store: ObjectStore, view: StoredView, manifest: ManifestRef) -> None:
        self._store = store
        self._view = view
        self._flat_view = FlatView(view)
        self.deleted_keys: list[pa.Table] = []
        if view.dimensions:
            self._load_relations(view.relations, read_manifest(store, manifest).layers)

    def read_all_rows(self, layers: Sequence[Layer], keeps_rows: bool = True) -> Iterator[pa.Table]:
        """Yield the rows of `layers`, which start from the empty view. `keeps_rows` allows further reads."""
        facts = self._fold_layers(self._view.fact, layers).read_all_rows()
        if not self._view.dimensions:
            return (rows.drop_columns(PARTITION_COLUMN) for rows in facts)
        self._load_relations(self._view.relations[1:], layers)
        return self._flat_view.bind_facts(facts, keeps_rows)

    def read_inserted(self, layers: Sequence[Layer]) -> Iterator[pa.Table]:
        """Yield the rows that the next `layers` insert."""
        folds = {relation.name: self._fold_layers(relation, layers) for relation in self._view.relations}
        if not self._view.dimensions:
            [fold] = folds.values()
            yield from (rows.drop_columns(PARTITION_COLUMN) for rows in fold.read_inserted())
            self.deleted_keys = list(fold.read_deleted())
            return
        deltas = {}
        for name, fold in folds.items():
            inserted = list(fold.read_inserted())
            deltas[name] = Delta.from_tables(list(fold.read_deleted()), inserted)
        keys, tables = self._flat_view.apply_deltas(deltas)
        self.deleted_keys = [keys] if keys.num_rows else []
        yield from tables

    def _load_relations(self, relations: Sequence[StoredRelation], layers: Sequence[Layer]) -> None:
        for relation in set(relations):
            for rows in prefetch_items(self._fold_layers(relation, layers).read_all_rows()):
                self._flat_view.relations[relation.name].load_rows(rows)

    def _fold_layers(self, relation: StoredRelation, layers: Sequence[Layer]) -> LayerFold:
        return LayerFold(self._store, layers, relation.name, ALL_PARTITIONS)
