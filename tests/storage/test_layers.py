"""Layers, manifests and compaction, against a dictionary as the reference."""

import itertools
import random

import pyarrow as pa
import pytest

from crossfeed.model.partitions import PARTITION_COUNT, PartitionRange, split_partitions
from crossfeed.storage.compaction import choose_layers_to_merge, merge_layers
from crossfeed.storage.encoding import Extent
from crossfeed.storage.layers import LayerFold, LayerWriter, Piece, PieceKind
from crossfeed.storage.manifest import Manifest, ManifestRef, read_added_layers, read_manifest
from crossfeed.storage.object_store import LocalObjectStore, ObjectNotFoundError

pytestmark = pytest.mark.slow

SCHEMA = pa.schema(
    [
        ("partition", pa.uint16()),
        ("id0", pa.int64()),
        ("id1", pa.int64()),
        ("c0", pa.int64()),
        ("c1", pa.int64()),
    ]
)
EMPTY = Manifest(ManifestRef(), (), ())


def write_layer(store, name, deleted, inserted, ranges):
    pieces = []
    for index, partitions in enumerate(ranges):
        writer = LayerWriter(store, f"{name}-{index}", partitions)
        for rows, kind in ((deleted, PieceKind.DELETED), (inserted, PieceKind.INSERTED)):
            table = pa.Table.from_pylist([dict(zip(SCHEMA.names, row, strict=True)) for row in rows], SCHEMA)
            table = table.drop_columns(["c0", "c1"]) if kind == PieceKind.DELETED else table
            writer.add_tables("view", kind, [partitions.filter_rows(table)])
        pieces += writer.finish()
    return tuple(pieces)


def read_rows(store, layers, partitions):
    tables = LayerFold(store, layers, "view", partitions).read_all_rows()
    return sorted(tuple(row.values()) for table in tables for row in table.to_pylist())


@pytest.mark.parametrize("seed", range(12))
def test_rows_survive_merges_of_any_slice_and_changes_of_range_count(tmp_path, seed):
    generator, store, manifest, expected = random.Random(seed), LocalObjectStore(tmp_path), EMPTY, {}
    for step in range(25):
        keys = generator.sample(list(itertools.product(range(6), range(6))), 10)
        deleted = [expected.pop(key) for key in keys if key in expected]
        # A key that is inserted again may land in another partition.
        inserted = {
            key: (generator.randrange(PARTITION_COUNT), *key, step, generator.randrange(3))
            for key in keys[:7]
        }
        ranges = split_partitions(generator.randint(1, 3))
        expected |= inserted
        layer = write_layer(store, f"step{step}", deleted, inserted.values(), ranges)
        manifest = manifest.append_layers(store, f"node{step}", [layer])
        if step % 4 == 3:
            start, end = sorted(generator.sample(range(len(manifest.layers) + 1), 2))
            merged = [
                merge_layers(
                    store,
                    manifest.layers[start:end],
                    partitions,
                    f"merge{step}-{partitions.start}",
                )
                for partitions in split_partitions(generator.randint(1, 3))
            ]
            manifest = manifest.replace_layers(store, f"merged{step}", start, end, sum(merged, ()))
            store.delete([n for n in store.list_names(".") if n[2:] not in manifest.get_object_names()])
        assert read_manifest(store, manifest.head) == manifest
        for partitions in split_partitions(2):
            in_range = [row for row in expected.values() if partitions.start <= row[0] < partitions.end]
            assert read_rows(store, manifest.layers, partitions) == sorted(in_range)


def create_layer(inserted_count, deleted_count=0):
    extent = Extent("name", 0, 0, 0)
    counts = ((PieceKind.INSERTED, inserted_count), (PieceKind.DELETED, deleted_count))
    return tuple(Piece("view", kind, PartitionRange(), count, extent) for kind, count in counts)


def test_follower_gets_the_layers_that_compaction_replaced(tmp_path):
    store = LocalObjectStore(tmp_path)
    first = EMPTY.append_layers(store, "first", [create_layer(1)])
    second = first.append_layers(store, "second", [create_layer(2)])
    merged = second.replace_layers(store, "merged", 0, 2, create_layer(3))
    assert read_added_layers(store, merged.head, [first.head]) == (first.head, (create_layer(2),))
    abandoned = ManifestRef(second.head.sequence, "abandoned")
    assert read_added_layers(store, merged.head, [first.head, abandoned])[0] == first.head
    with pytest.raises(ObjectNotFoundError):
        read_added_layers(store, merged.head, [abandoned])


def test_manifest_chain_is_bounded_without_compaction(tmp_path):
    store, manifest = LocalObjectStore(tmp_path), EMPTY
    for index in range(140):
        manifest = manifest.append_layers(store, f"node{index}", [create_layer(index)])
    assert len(manifest.chain_names) < 130
    assert read_manifest(store, manifest.head) == manifest


def test_compaction_bounds_layers_space_and_write_amplification():
    live_count, batch_size, step_count = 10_000_000, 10_000, 4000
    layers, rewritten_count = [create_layer(live_count)], 0
    for _ in range(step_count):
        layers.append(create_layer(batch_size, batch_size))
        if bounds := choose_layers_to_merge(layers):
            inserted, deleted = (
                sum(layer[kind].row_count for layer in layers[slice(*bounds)]) for kind in (0, 1)
            )
            merged = create_layer(inserted - deleted) if bounds[0] == 0 else create_layer(inserted, deleted)
            layers[slice(*bounds)] = [merged]
            rewritten_count += merged[0].row_count
        assert len(layers) <= 96
        assert sum(layer[0].row_count for layer in layers) <= 1.5 * live_count
    assert rewritten_count <= 3 * batch_size * step_count


def test_backlog_of_layers_is_merged_at_once():
    layers = [create_layer(10_000_000)] + [create_layer(10, 10)] * 5000
    assert choose_layers_to_merge(layers) == (1, len(layers))


def test_merge_of_many_small_pieces_reads_each_object_once(tmp_path):
    read_names = []

    class RecordingStore(LocalObjectStore):
        def get(self, name, offset=0, size=None):
            read_names.append(name)
            return super().get(name, offset, size)

    store, layers = RecordingStore(tmp_path), []
    for index in range(5):
        writer = LayerWriter(store, f"step{index}", PartitionRange())
        for relation in ("mirror", "stage", "view"):
            rows = pa.Table.from_pylist([dict.fromkeys(SCHEMA.names, index)], SCHEMA)
            writer.add_tables(relation, PieceKind.INSERTED, [rows])
        layers.append(writer.finish())
    merged = merge_layers(store, layers, PartitionRange(), "merged")
    assert sorted(read_names) == [f"step{index}-0" for index in range(5)]
    assert read_rows(store, [merged], PartitionRange()) == [(index,) * 5 for index in range(5)]


@pytest.mark.parametrize(
    ("live_count", "dead_limit"), [(10**6, 500_000), (6 * 10**7, 2 * 10**7), (4 * 10**8, 10**8)]
)
def test_large_view_keeps_a_smaller_share_of_dead_rows(live_count, dead_limit):
    def choose_layers(dead_count):
        counts = {PieceKind.INSERTED: live_count + dead_count, PieceKind.DELETED: dead_count}
        return choose_layers_to_merge(
            [(Piece("view", kind, None, count, None),) for kind, count in counts.items()]
        )

    assert (choose_layers(dead_limit - 1), choose_layers(dead_limit)) == (None, (0, 2))
