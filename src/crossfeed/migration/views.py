"""Computes each build's stages and view again from its own mirrors, which format 2 stores as format 1 did.

During a staged fan-out the mirrors are past the published positions, so the result is simply the next
version. A partial mirror has every row that the view needs, so it needs no lookup.
"""

import logging
from collections.abc import Iterator, Sequence

from msgspec.structs import replace

from crossfeed.cluster.stored_rows.mirrors import split_mirror_rows
from crossfeed.config.pipeline import Config
from crossfeed.engine.dataflow import Dataflow
from crossfeed.engine.distribution.routing import Channel
from crossfeed.engine.local_steps import run_local_step
from crossfeed.engine.relations.layout import build_stored_view
from crossfeed.engine.step import Step
from crossfeed.migration.flat_rows import FLAT_RELATION
from crossfeed.migration.manifests import create_name_prefix, write_unrelated_manifest
from crossfeed.model.changes import Changes
from crossfeed.model.hot_keys import advance_hot_keys
from crossfeed.model.partitions import ALL_PARTITIONS
from crossfeed.model.plan import Plan
from crossfeed.model.row_errors import merge_errors
from crossfeed.storage.layers import Layer, LayerFold, LayerWriter, list_stored_ranges
from crossfeed.storage.manifest import read_manifest
from crossfeed.storage.object_store import ObjectStore
from crossfeed.storage.owned_record import OwnedRecord
from crossfeed.storage.pipeline_storage import PipelineStorage
from crossfeed.storage.records import (
    ViewRecord,
    get_view_key,
    read_view_snapshot,
)

_MAX_RANGE_COUNT = 12
_logger = logging.getLogger(__name__)


def recompute_views(config: Config, storage: PipelineStorage) -> None:
    views = read_view_snapshot(storage.metadata)
    for definition in views.catalog.definitions:
        record = views.records.get(definition.build)
        if record and record.latest.stored_view.fact.name == FLAT_RELATION:
            _logger.info("computing view %r from its mirrors", record.name)
            latest = _recompute_view(config, storage.objects, definition.plan, record.latest)
            key, revision = get_view_key(record.build), views.record_revisions[record.build]
            OwnedRecord(storage.metadata, key, record, revision).write(record.advance(latest))


def _recompute_view(config: Config, store: ObjectStore, plan: Plan, record: ViewRecord) -> ViewRecord:
    old_layers, prefix = read_manifest(store, record.manifest).layers, create_name_prefix(record)
    ranges = list_stored_ranges((p for layer in old_layers for p in layer), _MAX_RANGE_COUNT)
    dataflows = [Dataflow([plan], ranges, index) for index in range(len(ranges))]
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
            errors=merge_errors(result.errors[plan.view.name] for result in results),
        )
    return replace(
        record,
        stored_view=build_stored_view(plan),
        version=record.version and record.version + 1,
        manifest=write_unrelated_manifest(store, record.manifest, prefix, layers),
    )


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
