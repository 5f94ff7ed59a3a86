"""Gives each build a format 2 record whose rows are those of its last format 1 version, for readers.

Format 1 stored a view flat, which is a format 2 view without dimensions, apart from two mechanisms:

- A *patch* sets columns in all older rows that have its reference, which is its first column.
- During a staged fan-out, readers hide the rows that have the fan-out's tag, and show the held cursors. A
  patch whose reference is the tag column deletes the rows that a finished fan-out has replaced.

A view that uses neither keeps its pieces. Any other is written again, in one pass.
"""

import functools
from collections.abc import Iterator, Sequence
from typing import Any

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from msgspec.structs import replace

from crossfeed.columnar.arrays import get_array
from crossfeed.columnar.cancellation import DeletedKeys
from crossfeed.config.pipeline import Config
from crossfeed.migration.manifests import create_name_prefix, write_unrelated_manifest
from crossfeed.model.concurrency import count_cores, map_in_threads
from crossfeed.model.errors import TransientError
from crossfeed.model.partitions import PartitionRange
from crossfeed.model.plan import Plan
from crossfeed.model.schema import Column
from crossfeed.model.stored_view import StoredView
from crossfeed.storage.encoding import read_header, read_table
from crossfeed.storage.layers import Layer, LayerWriter, Piece, PieceKind, list_stored_ranges
from crossfeed.storage.manifest import ManifestRef
from crossfeed.storage.object_store import ObjectStore
from crossfeed.storage.pipeline_storage import PipelineStorage
from crossfeed.storage.records import VIEW_RECORD_PREFIX, Cursor, ViewRecord, read_catalog
from crossfeed.storage.serving_records import SERVED_RECORD_PREFIX

FLAT_RELATION = "format 1 rows"
_PATCHES_KIND = 2
_TAG_COLUMN, _PATCH_SEQUENCE_COLUMN = "tag", "sequence"


class _Piece(Piece, frozen=True):
    """May have a kind that format 2 lacks."""

    kind: int  # type: ignore[assignment]


_Layers = list[list[_Piece]]


class _Node(msgspec.Struct):
    parent: ManifestRef
    added_layers: _Layers
    has_snapshot: bool


class _FanOut(msgspec.Struct):
    tag: int


class _RemovedFields(msgspec.Struct):
    """The fields of a format 1 `ViewRecord` that describe its rows."""

    relation: str
    columns: tuple[Column, ...]
    key_count: int
    fan_out: _FanOut | None
    held_cursors: tuple[Cursor, ...]


def publish_flat_rows(config: Config, storage: PipelineStorage) -> None:
    metadata = storage.metadata
    plans = {definition.build: definition.plan for definition in read_catalog(metadata).definitions}
    for key, entry in metadata.get_prefix(VIEW_RECORD_PREFIX).items():
        fields = msgspec.msgpack.decode(entry.value)
        if (plan := plans.get(fields["build"])) is None:
            metadata.delete(key)
        elif "stored_view" not in fields:
            value = msgspec.msgpack.encode(_convert_record(storage.objects, plan, fields))
            if metadata.compare_and_swap(key, entry.revision, value) is None:
                raise TransientError(
                    f"view {fields['name']!r} has changed during its migration",
                    "Stop all nodes of the previous release.",
                )
    for key in metadata.get_prefix(SERVED_RECORD_PREFIX):  # None is ahead of its committed record.
        metadata.delete(key)


def _convert_record(store: ObjectStore, plan: Plan, fields: dict[str, Any]) -> ViewRecord:
    old = msgspec.convert(fields, _RemovedFields)
    view = StoredView.from_flat_relation(FLAT_RELATION, old.key_count, old.columns)
    record = msgspec.convert(fields | {"stored_view": view}, ViewRecord)
    old_layers, prefix = _read_layers(store, record.manifest), create_name_prefix(record)
    new_names = {mirror.name: mirror.name for mirror in plan.mirrors}
    # In the order of a `LayerFold`.
    pieces = [
        piece
        for layer in reversed(old_layers)
        for piece in sorted(layer, key=lambda piece: piece.kind)
        if piece.relation == old.relation and record.version is not None
    ]

    def rewrite_range(partitions: PartitionRange) -> Layer:
        writer = LayerWriter(store, f"{prefix}-{partitions.start}", partitions)
        rows = _read_visible_rows(store, pieces, partitions, old.fan_out)
        writer.add_tables(FLAT_RELATION, PieceKind.INSERTED, rows)
        return writer.finish()

    layers: list[Layer] = []
    if old.fan_out or any(piece.kind not in list(PieceKind) for piece in pieces):
        layers += map_in_threads(rewrite_range, list_stored_ranges(pieces), count_cores())
    elif pieces:
        new_names[old.relation] = FLAT_RELATION
    layers += (
        tuple(replace(p, relation=new_names[p.relation]) for p in layer if p.relation in new_names)
        for layer in old_layers
    )
    record = replace(record, manifest=write_unrelated_manifest(store, record.manifest, prefix, layers))
    if not old.held_cursors:
        return record
    held = {cursor.shard_id: cursor for cursor in old.held_cursors}
    return replace(record, cursors=tuple(held.get(c.shard_id, c) for c in record.cursors), unpublished=record)


def _read_visible_rows(
    store: ObjectStore, pieces: Sequence[_Piece], partitions: PartitionRange, fan_out: _FanOut | None
) -> Iterator[pa.Table]:
    deleted_keys, patches = DeletedKeys(), dict[str, pa.Table]()
    for piece in (piece for piece in pieces if piece.partitions.overlaps(partitions)):
        table = read_table(store, piece.extent)
        if piece.kind == _PATCHES_KIND:
            name = table.column_names[0]
            patches[name] = _keep_newest_patches(pa.concat_tables([patches.get(name, table[:0]), table]))
        elif (table := partitions.filter_rows(table)) and (
            rows := deleted_keys.cancel_rows([(piece.kind == PieceKind.DELETED, table)])
        ):
            rows = functools.reduce(_apply_patches, patches.values(), rows)
            yield rows.filter(pc.field(_TAG_COLUMN) != fan_out.tag) if fan_out else rows


def _keep_newest_patches(patches: pa.Table) -> pa.Table:
    patches = patches.sort_by([(_PATCH_SEQUENCE_COLUMN, "descending")])
    return patches.take(np.unique(patches.column(0).to_numpy(), return_index=True)[1])


def _apply_patches(rows: pa.Table, patches: pa.Table) -> pa.Table:
    reference, *names = (name for name in patches.column_names if name != _PATCH_SEQUENCE_COLUMN)
    indexes = pc.index_in(get_array(rows, reference), value_set=get_array(patches, reference))
    if reference == _TAG_COLUMN:
        return rows.filter(indexes.is_null())
    for name in names:
        values = pc.if_else(indexes.is_valid(), get_array(patches, name).take(indexes), get_array(rows, name))
        rows = rows.set_column(rows.column_names.index(name), name, values)
    return rows


def _read_layers(store: ObjectStore, head: ManifestRef) -> _Layers:
    layers: _Layers = []
    while head.sequence:
        part_indexes = range(head.part_count)
        nodes = [read_header(store, f"{head.name}-{index}", _Node)[0] for index in part_indexes]
        parts = [node.added_layers for node in nodes]
        if nodes[0].has_snapshot:
            parts = [read_header(store, f"{head.name}-snapshot-{i}", _Layers)[0] for i in part_indexes]
        for shares in reversed(list(zip(*parts, strict=True))):
            # A piece is in every part that it overlaps.
            layers.append(list(dict.fromkeys(piece for share in shares for piece in share)))
        head = ManifestRef() if nodes[0].has_snapshot else nodes[0].parent
    return layers[::-1]
