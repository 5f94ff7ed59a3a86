"""The encoding of a group's records, in which equal cursors occur once."""

import random

import msgspec
import pytest
from msgspec.structs import replace

from crossfeed.model.positions import Position
from crossfeed.storage.group_record import NO_STORED_VIEW, Frozen, GroupRecord, Live
from crossfeed.storage.manifest import ManifestRef
from crossfeed.storage.metadata_store import ABSENT, SqliteMetadataStore
from crossfeed.storage.packed_records import PackedRecords, encode_group_record
from crossfeed.storage.records import Cursor, ShardId, ViewRecord, get_view_key, read_view_snapshot


def create_cursors(source, offsets):
    return tuple(Cursor(ShardId(source, i), n, Position(1, n), str(n), 1.0) for i, n in enumerate(offsets))


def choose_cursors(generator):
    sources = generator.sample("abc", generator.randrange(4))
    return sum((create_cursors(source, generator.choices([1, 2], k=3)) for source in sources), ())


@pytest.mark.parametrize("seed", range(10))
def test_random_records_are_decoded_unchanged(tmp_path, seed):
    generator = random.Random(seed)
    records = [
        ViewRecord("view", build, 1, NO_STORED_VIEW, cursors=choose_cursors(generator)) for build in range(12)
    ]
    outputs = {build: Frozen(1, ManifestRef(), choose_cursors(generator)) for build in range(20, 25)}
    group = GroupRecord(1, 1, mirror_sets=dict(enumerate(records)), outputs={19: Live(0), **outputs})
    metadata = SqliteMetadataStore(tmp_path / "metadata")
    metadata.compare_and_swap(get_view_key(1), ABSENT, encode_group_record(group))
    assert read_view_snapshot(metadata).groups[1] == group
    views = [replace(item, unpublished=generator.choice([None, *records])) for item in records]
    encoded = msgspec.msgpack.encode(PackedRecords.pack(views))
    assert msgspec.msgpack.decode(encoded, type=PackedRecords).unpack() == views


def test_size_does_not_multiply_the_shards_by_the_tables():
    def measure_size(table_count):
        mirror_sets = {
            build: ViewRecord("table", build, 1, NO_STORED_VIEW, cursors=create_cursors("erp", range(240)))
            for build in range(table_count)
        }
        return len(encode_group_record(GroupRecord(1, 1, mirror_sets=mirror_sets)))

    assert measure_size(30) < 1.3 * measure_size(1)
