"""Manifests whose nodes are split into parts."""

import threading
from collections import Counter

from hypothesis import given, settings
from hypothesis import strategies as st

from crossfeed.model.partitions import ALL_PARTITIONS, find_overlapping_ranges, split_partitions
from crossfeed.storage.encoding import Extent
from crossfeed.storage.layers import RANGES_PER_OBJECT, Piece, PieceKind
from crossfeed.storage.manifest import (
    Manifest,
    ManifestRef,
    choose_part_count,
    read_added_layers,
    read_manifest,
)

partition_ranges = st.integers(1, 40).flatmap(lambda count: st.sampled_from(split_partitions(count)))


class MemoryStore(dict):
    read_byte_count = 0
    put = dict.__setitem__

    def get(self, name, offset=0, size=None):
        data = self[name][offset:][:size]
        self.read_byte_count += len(data)
        return data


def create_layer(range_count):
    ranges = [ALL_PARTITIONS, *split_partitions(range_count)]
    return tuple(
        Piece("view", PieceKind.INSERTED, item, 1, Extent(f"object-{index}", 0, 0, 0))
        for index, item in enumerate(ranges)
    )


@given(partition_ranges, st.integers(1, 1000))
def test_overlapping_ranges_equal_those_of_a_scan(partitions, range_count):
    expected = [i for i, item in enumerate(split_partitions(range_count)) if item.overlaps(partitions)]
    assert list(find_overlapping_ranges(partitions, range_count)) == expected


@settings(deadline=None)
@given(
    st.lists(st.tuples(st.integers(1, 30), st.integers(1, 7), st.booleans()), max_size=6), partition_ranges
)
def test_reader_gets_each_overlapping_piece_once_while_the_counts_change(commits, partitions):
    def count_pieces(layers, selected):
        return [Counter(piece for piece in layer if piece.partitions.overlaps(selected)) for layer in layers]

    store, manifest, added = MemoryStore(), Manifest(ManifestRef(), (), ()), []
    for index, (range_count, part_count, is_merge) in enumerate(commits):
        layer = create_layer(range_count)
        if is_merge:
            manifest = manifest.replace_layers(store, f"node{index}", 0, 2, layer, part_count)
        else:
            manifest = manifest.append_layers(store, f"node{index}", [layer], part_count)
            added.append(layer)
    actual = read_manifest(store, manifest.head, partitions)
    assert count_pieces(actual.layers, ALL_PARTITIONS) == count_pieces(manifest.layers, partitions)
    assert actual.chain_names == manifest.chain_names
    _, followed = read_added_layers(store, manifest.head, [ManifestRef()], partitions)
    assert count_pieces(followed, ALL_PARTITIONS) == count_pieces(added, partitions)


def test_follower_of_one_range_reads_no_more_in_a_larger_cluster():
    byte_counts = []
    for range_count in (RANGES_PER_OBJECT, 1000):
        store, layer, part_count = MemoryStore(), create_layer(range_count), choose_part_count(range_count)
        head = Manifest(ManifestRef(), (), ()).append_layers(store, "node", [layer], part_count).head
        read_added_layers(store, head, [ManifestRef()], split_partitions(range_count)[7])
        byte_counts.append(store.read_byte_count)
    assert byte_counts[1] < 1.2 * byte_counts[0]


def test_standby_needs_fewer_round_trips_than_it_has_missed_versions(monkeypatch):
    store, manifest, reader_threads = MemoryStore(), Manifest(ManifestRef(), (), ()), []
    for index in range(32):
        manifest = manifest.append_layers(store, f"manifest-{index}", [create_layer(1)])

    def record_read(*arguments):
        reader_threads.append(threading.current_thread())
        return MemoryStore.get(store, *arguments)

    monkeypatch.setattr(store, "get", record_read)
    assert len(read_added_layers(store, manifest.head, [ManifestRef()])[1]) == 32
    assert reader_threads.count(threading.current_thread()) < 32, "all reads were sequential"


def test_new_reader_needs_no_node_before_the_last_snapshot():
    store, manifest = MemoryStore(), Manifest(ManifestRef(), (), ())
    for index in range(50):
        known, manifest = manifest, manifest.append_layers(store, f"node{index}", [create_layer(1)])
        if index % 20 == 3:
            manifest = manifest.replace_layers(store, f"merge{index}", 0, 2, create_layer(1))
        for name in store.keys() - manifest.get_object_names():
            del store[name]
        assert (
            read_manifest(store, manifest.head)
            == read_manifest(store, manifest.head, known=known)
            == manifest
        )
