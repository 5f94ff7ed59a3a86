"""A local copy of one version of a view and of its mirrors.

Garbage collection may delete an object a few seconds after compaction has replaced it. A download that
misses one goes on with the newest manifest, and keeps the objects that it has. Old, large layers are rarely
merged, so each attempt has less to do. The newest layers, which are replaced soonest, are copied first.
"""

import shutil
import time
from collections import Counter, defaultdict
from collections.abc import Iterator
from pathlib import Path

import pyarrow as pa

from crossfeed.cluster.stored_rows.stored_flat_view import StoredFlatView
from crossfeed.engine.relations.layout import SHARD_COLUMN, build_layout, build_layouts, build_stored_view
from crossfeed.model.concurrency import map_in_threads
from crossfeed.model.errors import TransientError
from crossfeed.model.partitions import PartitionRange
from crossfeed.model.plan import Mirror
from crossfeed.sources.warehouse import coalesce_tables
from crossfeed.storage.encoding import Extent, ObjectBuilder, read_table
from crossfeed.storage.layers import Layer, LayerFold
from crossfeed.storage.manifest import ManifestRef, read_manifest
from crossfeed.storage.object_store import LocalObjectStore, ObjectNotFoundError, ObjectStore
from crossfeed.storage.pipeline_storage import PipelineStorage
from crossfeed.storage.records import ViewDefinition, ViewRecord, read_view_snapshot
from crossfeed.verification.layer_check import check_layers
from crossfeed.verification.report import CheckResult, UnreadableVersionError

_DOWNLOAD_THREAD_COUNT = 8
_MISSING_OBJECT_TIMEOUT = 10.0


class VersionCopy:
    """The newest version of `definition`, in files below `directory`. Rows have only their data columns."""

    def __init__(self, storage: PipelineStorage, definition: ViewDefinition, directory: Path) -> None:
        self._rows = LocalObjectStore(directory / "rows")
        self._extents: dict[tuple[str, int], list[Extent]] = defaultdict(list)
        plan = definition.plan
        view = build_stored_view(plan)
        self._layouts = build_layouts(plan) | {view.fact.name: build_layout(view.columns, 0)}
        shard_counts = {mirror.semijoin.relation: 1 for mirror in plan.mirrors if mirror.semijoin}
        shard_counts |= {plan.stages[-1].name: 1} | {
            mirror.name: mirror.shard_count for mirror in plan.mirrors
        }
        shard_counts |= {stage.name: 1 for stage in (*plan.tied_rankings, *plan.tied_windows)}
        self._shard_counts = shard_counts
        objects = LocalObjectStore(directory / "objects")
        self.record, layers = _download_version(storage, definition, objects)
        assert self.record.version is not None
        self.version = self.record.version
        if faults := check_layers(objects, layers):
            raise UnreadableVersionError(CheckResult("the stored layers", self.version, None, faults))
        self.row_counts: Counter[tuple[str, int]] = Counter()
        for relation, shard_count in shard_counts.items():
            if relation == view.fact.name:
                tables = StoredFlatView(objects, view, ManifestRef()).read_all_rows(layers, keeps_rows=False)
            else:
                tables = LayerFold(objects, layers, relation, PartitionRange()).read_all_rows()
            self._write_shards(relation, shard_count, tables)
        shutil.rmtree(directory / "objects", ignore_errors=True)

    def read_view_rows(self) -> Iterator[pa.Table]:
        return self._read_shard(self.record.stored_view.fact.name, 0)

    def read_mirror_rows(self, mirror: Mirror, shard: int) -> Iterator[pa.Table]:
        """Yield one shard's rows, with `mirror.table.arrow_schema`."""
        for rows in self._read_shard(mirror.name, shard):
            yield rows.rename_columns(list(self._layouts[mirror.name].stored_names)).select(
                mirror.table.arrow_schema.names
            )

    def read_relation_rows(self, relation: str) -> Iterator[pa.Table]:
        """Yield the rows of all shards of the view, a mirror, a tied stage or a semijoin's relation."""
        for shard in range(self._shard_counts[relation]):
            yield from self._read_shard(relation, shard)

    def _write_shards(self, relation: str, shard_count: int, tables: Iterator[pa.Table]) -> None:
        names = list(self._layouts[relation].stored_names.values())
        for index, table in enumerate(tables):
            builder = ObjectBuilder(f"{relation}-{index}")
            for shard in range(shard_count):
                rows = table.filter(table[SHARD_COLUMN].to_numpy() == shard) if shard_count > 1 else table
                self._extents[relation, shard].append(builder.add_table(rows.select(names)))
                self.row_counts[relation, shard] += rows.num_rows
            builder.write(self._rows)

    def _read_shard(self, relation: str, shard: int) -> Iterator[pa.Table]:
        return coalesce_tables(read_table(self._rows, extent) for extent in self._extents[relation, shard])


def _download_version(
    storage: PipelineStorage, definition: ViewDefinition, target: ObjectStore
) -> tuple[ViewRecord, tuple[Layer, ...]]:
    relation_names = build_layouts(definition.plan).keys()
    copied_names: set[str] = set()
    first_failure_times: dict[str, float] = {}

    def copy_object(name: str) -> ObjectNotFoundError | None:
        try:
            target.put(name, storage.objects.get(name))
        except ObjectNotFoundError as error:
            return error
        copied_names.add(name)
        return None

    while True:
        record = read_view_snapshot(storage.metadata).records.get(definition.build)
        if record is None:
            raise TransientError(f"view {definition.name!r} was replaced or dropped during verification")
        if cause := record.latest.errors.describe_blocking():
            raise TransientError(f"view {definition.name!r} cannot be verified, because {cause}")
        try:
            layers = tuple(
                tuple(piece for piece in layer if piece.relation in relation_names or not record.shared_group)
                for layer in read_manifest(storage.objects, record.manifest).layers
            )
            names = dict.fromkeys(
                piece.extent.object_name
                for layer in reversed(layers)
                for piece in layer
                if piece.extent.object_name not in copied_names
            )
            errors = list(filter(None, map_in_threads(copy_object, names, _DOWNLOAD_THREAD_COUNT)))
        except ObjectNotFoundError as error:
            errors = [error]
        if not errors:
            return record, layers
        # No later manifest refers to a collected object, so one that stays missing has been lost.
        for missing in errors:
            now = time.monotonic()
            if now - first_failure_times.setdefault(missing.message, now) > _MISSING_OBJECT_TIMEOUT:
                raise missing
        time.sleep(0.1)
