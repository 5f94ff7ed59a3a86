"""Views whose layers a test commits itself, with no pipeline."""

import numpy as np
import pyarrow as pa
from msgspec.structs import replace

from crossfeed.model.partitions import PartitionRange
from crossfeed.model.plan import Plan
from crossfeed.model.positions import Position
from crossfeed.model.schema import Column
from crossfeed.storage.layers import LayerWriter, PieceKind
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


class StoredView:
    """The only build in the catalog. Each version advances the source's position by 1, from `offset`."""

    def __init__(self, storage, columns, overlay_columns=(), build=1, offset=0):
        self._storage, self._offset = storage, offset
        self.manifest = read_manifest(storage.objects, ManifestRef())
        record = ViewRecord("view", build, 1, "view", tuple(columns), 2, overlay_columns)
        self._record = OwnedRecord.acquire(
            storage.metadata, get_view_key(build), ViewRecord, lambda _: record
        )
        catalog = Catalog((ViewDefinition("view", build, "", (), Plan((), ())),), build + 1)
        OwnedRecord.acquire(storage.metadata, CATALOG_KEY, Catalog, lambda _: catalog)

    @property
    def version(self):
        return self._record.value.version or 0

    def commit_delta(self, deleted_ids, inserted_ids, inserted_columns, patches=()):
        def build_rows(ids, columns):
            keys = {"partition": np.zeros(len(ids), np.uint16), "id0": ids // 2, "id1": ids % 2}
            return [pa.table(keys | columns)]

        record, version = self._record.value, self.version + 1
        name = f"{get_view_key(record.build)}/{version}"
        writer = LayerWriter(self._storage.objects, f"{name}-rows", PartitionRange())
        writer.add_tables("view", PieceKind.DELETED, build_rows(np.array(deleted_ids, np.int64), {}))
        writer.add_tables(
            "view", PieceKind.INSERTED, build_rows(np.array(inserted_ids, np.int64), inserted_columns)
        )
        writer.add_tables("view", PieceKind.PATCHES, patches)
        self.manifest = self.manifest.append_layers(self._storage.objects, name, [writer.finish()])
        offset = self._offset + version
        cursor = Cursor(ShardId("erp", 0), version, Position(1, offset), str(offset), 0.0)
        self._record.write(replace(record, version=version, manifest=self.manifest.head, cursors=(cursor,)))


class RandomView(StoredView):
    """Orders with an amount, and the tier of one of 5 customers as an overlay.

    Attributes:
        expected: The rows at each version, from a model that shares no code with the exporter.
    """

    def __init__(self, storage, names=("order_id", "amount", "tier"), **options):
        super().__init__(storage, map(Column, names, ("BIGINT", "BIGINT", "VARCHAR")), ((2,),), **options)
        self.expected = {}
        self._names, self._random = names, np.random.default_rng(1)
        self._amounts, self._tiers, self._next_id = {}, [None] * 5, 0

    def commit_changes(self, insert_count=0, update_count=0, delete_count=0, patched_customer=None):
        deleted = self._random.permutation(list(self._amounts))[: update_count + delete_count].tolist()
        inserted = [*deleted[:update_count], *range(self._next_id, self._next_id + insert_count)]
        self._next_id += insert_count
        for order_id in deleted:
            del self._amounts[order_id]
        self._amounts |= {order_id: int(self._random.integers(10**6)) for order_id in inserted}
        patches = []
        if patched_customer is not None:
            tier = self._tiers[patched_customer] = f"tier {self.version}"
            values = pa.array([tier], pa.large_string())
            patches.append(
                pa.table({"ref0": [patched_customer + 1], "sequence": [self.version], "c2": values})
            )
        columns = [*self._build_columns(inserted), np.array(inserted, np.int64) % 5 + 1]
        self.commit_delta(
            deleted, inserted, dict(zip(("c0", "c1", "c2", "ref0"), columns, strict=True)), patches
        )
        self.expected[self.version] = pa.table(self._build_columns(list(self._amounts)), self._names)

    def _build_columns(self, ids):
        return [
            pa.array(ids, pa.int64()),
            pa.array([self._amounts[order_id] for order_id in ids], pa.int64()),
            pa.array([self._tiers[order_id % 5] for order_id in ids], pa.large_string()),
        ]
