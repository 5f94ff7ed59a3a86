"""Computes each build's stages and view again from its own mirrors, which format 2 stores as format 1 did.

That drops the patches of overlays and both snapshots of a staged fan-out. During such a fan-out the mirrors
are at the record's cursors, which are at or past the published positions, so the result is simply the next
version. A partial mirror has every row that the view needs, so it needs no lookup.
"""

import logging
from collections.abc import Iterator, Sequence
from typing import Any
from uuid import uuid4

import msgspec
from msgspec.structs import replace

from crossfeed.cluster.messages import Attempt
from crossfeed.cluster.mirrors import split_mirror_rows
from crossfeed.config.pipeline import Config
from crossfeed.engine.dataflow import Dataflow
from crossfeed.engine.layout import build_stored_view
from crossfeed.engine.local_steps import run_local_step
from crossfeed.engine.routing import Channel
from crossfeed.engine.step import Step
from crossfeed.model.changes import Changes
from crossfeed.model.errors import TransientError
from crossfeed.model.hot_keys import advance_hot_keys
from crossfeed.model.partitions import ALL_PARTITIONS, PARTITION_COUNT, split_partitions
from crossfeed.model.plan import Plan
from crossfeed.model.row_errors import merge_errors
from crossfeed.storage.encoding import read_header
from crossfeed.storage.layers import Layer, LayerFold, LayerWriter, Piece
from crossfeed.storage.manifest import Manifest, ManifestRef
from crossfeed.storage.object_store import ObjectStore
from crossfeed.storage.owned_record import read_record
from crossfeed.storage.pipeline_storage import PipelineStorage
from crossfeed.storage.records import CATALOG_KEY, VIEW_RECORD_PREFIX, Catalog, ViewRecord
from crossfeed.storage.serving_records import SERVED_RECORD_PREFIX

_MAX_RANGE_COUNT = 12
_logger = logging.getLogger(__name__)

_RawLayers = list[list[list[Any]]]


class _Format1Node(msgspec.Struct):
    """The view's own pieces can be of kinds that format 2 lacks, so pieces are decoded only for mirrors."""

    parent: ManifestRef
    added_layers: _RawLayers
    has_snapshot: bool


def recompute_views(config: Config, storage: PipelineStorage) -> None:
    metadata = storage.metadata
    catalog = read_record(metadata, CATALOG_KEY, Catalog) or Catalog()
    plans = {definition.build: definition.plan for definition in catalog.definitions}
    for key, entry in metadata.get_prefix(VIEW_RECORD_PREFIX).items():
        fields = msgspec.msgpack.decode(entry.value)
        if (plan := plans.get(fields["build"])) is None:
            metadata.delete(key)
        elif "stored_view" not in fields:
            _logger.info("computing view %r from its mirrors", fields["name"])
            record = msgspec.convert(fields | {"stored_view": build_stored_view(plan)}, ViewRecord)
            value = msgspec.msgpack.encode(_recompute_view(config, storage.objects, plan, record))
            if metadata.compare_and_swap(key, entry.revision, value) is None:
                raise TransientError(
                    f"view {record.name!r} has changed during its migration",
                    "Stop all nodes of the previous release.",
                )
    for key in metadata.get_prefix(SERVED_RECORD_PREFIX):
        metadata.delete(key)


def _recompute_view(config: Config, store: ObjectStore, plan: Plan, record: ViewRecord) -> ViewRecord:
    old_layers = _read_mirror_layers(store, plan, record.manifest)
    widths = (piece.partitions.end - piece.partitions.start for layer in old_layers for piece in layer)
    ranges = split_partitions(min(PARTITION_COUNT // min(widths, default=PARTITION_COUNT), _MAX_RANGE_COUNT))
    dataflows = [Dataflow(plan, ranges, index) for index in range(len(ranges))]
    # The next coordinator has a later epoch, and so collects the old objects and those of failed attempts.
    prefix = Attempt(record.epoch, 0).get_object_name(record.build, f"migrated-{uuid4().hex}")
    record = replace(record, hot_keys={})
    layers: list[Layer] = []
    for inputs in _read_mirrors(store, plan, old_layers):
        step = Step(record.next_row_id, False, False, {}, record.hot_keys, config.cluster.hot_key_rows)
        results, pieces = run_local_step(dataflows, step, inputs), []
        for index, (dataflow, result) in enumerate(zip(dataflows, results, strict=True)):
            dataflow.end_version(0)
            dataflow.commit(0)
            writer = LayerWriter(store, f"{prefix}-{len(layers)}-{index}", ranges[index])
            writer.add_deltas(result.deltas)
            pieces += [replace(p, partitions=dataflow.get_held_range(p.relation)) for p in writer.finish()]
        layers.append(tuple(pieces))
        record = replace(
            record,
            next_row_id=max(result.next_row_id for result in results),
            hot_keys=advance_hot_keys(record.hot_keys, [result.hot_key_reports for result in results]),
            errors=merge_errors(result.errors for result in results),
        )
    # The parent does not exist, so whoever follows an old manifest reads all rows again.
    parent = Manifest(ManifestRef(record.manifest.sequence, f"{prefix}-parent"), tuple(layers), ())
    record = replace(record, manifest=parent.replace_layers(store, f"{prefix}-manifest", 0, 0, ()).head)
    if record.version is None:
        return record
    return replace(record, version=None).advance(replace(record, version=record.version + 1))


def _read_mirrors(
    store: ObjectStore, plan: Plan, layers: Sequence[Layer]
) -> Iterator[dict[Channel, Changes]]:
    for mirror in plan.mirrors:
        tables = LayerFold(store, layers, mirror.name, ALL_PARTITIONS).read_all_rows()
        for batch in split_mirror_rows(replace(mirror.table, columns=mirror.table.value_columns), tables):
            yield {
                (mirror.name, shard): Changes.from_rows(rows).conform_to(mirror.table)
                for shard, rows in batch.items()
            }


def _read_mirror_layers(store: ObjectStore, plan: Plan, head: ManifestRef) -> list[Layer]:
    names = {mirror.name for mirror in plan.mirrors}
    layers: list[Layer] = []
    while head.sequence:
        part_indexes = range(head.part_count)
        nodes = [read_header(store, f"{head.name}-{index}", _Format1Node)[0] for index in part_indexes]
        parts = [node.added_layers for node in nodes]
        if nodes[0].has_snapshot:
            parts = [read_header(store, f"{head.name}-snapshot-{i}", _RawLayers)[0] for i in part_indexes]
        for shares in reversed(list(zip(*parts, strict=True))):
            pieces = (msgspec.convert(item, Piece) for share in shares for item in share if item[0] in names)
            layers.append(tuple(dict.fromkeys(pieces)))  # A piece is in every part that it overlaps.
        head = ManifestRef() if nodes[0].has_snapshot else nodes[0].parent
    return layers[::-1]
