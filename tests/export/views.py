"""Views whose layers a test commits itself, with no pipeline."""

import numpy as np
import pyarrow as pa
from msgspec.structs import replace

from crossfeed.model.deltas import Delta
from crossfeed.model.partitions import PartitionRange
from crossfeed.model.plan import Expression, InputColumn, Output, Plan
from crossfeed.model.positions import Position
from crossfeed.model.schema import Column
from crossfeed.model.stored_view import Dimension, StoredRelation, StoredView
from crossfeed.storage.layers import LayerWriter
from crossfeed.storage.manifest import ManifestRef, read_manifest
from crossfeed.storage.metadata_store import SqliteMetadataStore
from crossfeed.storage.object_store import LocalObjectStore
from crossfeed.storage.owned_record import OwnedRecord
from crossfeed.storage.pipeline_storage import PipelineStorage
from crossfeed.storage.records import (
    CATALOG_KEY,
    Catalog,
    Cursor,
    ShardId,
    ViewDefinition,
    ViewRecord,
    get_view_key,
)


def create_storage(directory):
    return PipelineStorage(
        "id", SqliteMetadataStore(directory / "metadata"), LocalObjectStore(directory / "objects")
    )


class CommittedView:
    """The only build in the catalog. Each version advances the source's position by 1, from `offset`.

    If it `has_dimension`, the last column's values are in a dimension, and fact rows have their keys.
    """

    def __init__(self, storage, columns, has_dimension=False, build=1, offset=0):
        self._storage, self._offset, self._dimension_keys = storage, offset, set()
        self.manifest = read_manifest(storage.objects, ManifestRef())
        view = StoredView.from_flat_relation("view", 2, tuple(columns))
        if has_dimension:
            *fact_columns, last = view.columns
            key = Column("key", "BIGINT")
            view = StoredView(
                StoredRelation("view", 2, (*fact_columns, key)),
                (*view.outputs[:-1], Output(last, Expression("a0", (InputColumn(1, last.name),)))),
                (Dimension(StoredRelation("dimension", 2, (key, last)), "left", ("key",), ("key",)),),
            )
        record = ViewRecord("view", build, 1, view)
        self._record = OwnedRecord.acquire(
            storage.metadata, get_view_key(build), ViewRecord, lambda _: record
        )
        catalog = Catalog((ViewDefinition("view", build, "", (), Plan((), ())),), build + 1)
        OwnedRecord.acquire(storage.metadata, CATALOG_KEY, Catalog, lambda _: catalog)

    @property
    def version(self):
        return self._record.value.version or 0

    def commit_dimension(self, values):
        self.commit_delta([], [], {}, values)

    def commit_delta(self, deleted_ids, inserted_ids, inserted_columns, dimension_values=None):
        def build_rows(ids, **columns):
            ids = np.array(ids, np.int64)
            return pa.table(
                {"partition": np.zeros(len(ids), np.uint16), "id0": ids // 2, "id1": ids % 2} | columns
            )

        record, version = self._record.value, self.version + 1
        name = f"{get_view_key(record.build)}/{version}"
        writer = LayerWriter(self._storage.objects, f"{name}-rows", PartitionRange())
        writer.add_deltas(
            {"view": Delta(build_rows(deleted_ids), build_rows(inserted_ids, **inserted_columns))}
        )
        if dimension_values:
            keys, values = list(dimension_values), pa.array(dimension_values.values(), pa.large_string())
            deleted = build_rows([key + 2 for key in keys if key in self._dimension_keys])
            writer.add_deltas({"dimension": Delta(deleted, build_rows(np.add(keys, 2), c0=keys, c1=values))})
            self._dimension_keys.update(keys)
        self.manifest = self.manifest.append_layers(self._storage.objects, name, [writer.finish()])
        offset = self._offset + version
        cursor = Cursor(ShardId("erp", 0), version, Position(1, offset), str(offset), 0.0)
        self._record.write(replace(record, version=version, manifest=self.manifest.head, cursors=(cursor,)))


class RandomView(CommittedView):
    """Orders with an amount, and the tier of one of 5 customers as a dimension.

    Attributes:
        expected: The rows at each version, from a model that shares no code with the exporter.
    """

    def __init__(self, storage, names=("order_id", "amount", "tier"), **options):
        super().__init__(storage, map(Column, names, ("BIGINT", "BIGINT", "VARCHAR")), True, **options)
        self.expected = {}
        self._names, self._random = names, np.random.default_rng(1)
        self._amounts, self._tiers, self._next_id = {}, [None] * 5, 0

    def commit_changes(self, insert_count=0, update_count=0, delete_count=0, changed_customer=None):
        deleted = self._random.permutation(list(self._amounts))[: update_count + delete_count].tolist()
        inserted = [*deleted[:update_count], *range(self._next_id, self._next_id + insert_count)]
        self._next_id += insert_count
        for order_id in deleted:
            del self._amounts[order_id]
        self._amounts |= {order_id: int(self._random.integers(10**6)) for order_id in inserted}
        tiers = {}
        if changed_customer is not None:
            tiers[changed_customer] = self._tiers[changed_customer] = f"tier {self.version}"
        columns = [*self._build_columns(inserted)[:2], np.array(inserted, np.int64) % 5]
        self.commit_delta(deleted, inserted, dict(zip(("c0", "c1", "c2"), columns, strict=True)), tiers)
        self.expected[self.version] = pa.table(self._build_columns(list(self._amounts)), self._names)

    def _build_columns(self, ids):
        return [
            pa.array(ids, pa.int64()),
            pa.array([self._amounts[order_id] for order_id in ids], pa.int64()),
            pa.array([self._tiers[order_id % 5] for order_id in ids], pa.large_string()),
        ]
