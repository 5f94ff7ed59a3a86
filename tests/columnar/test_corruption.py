"""A table whose files are damaged raises an error, and never returns other rows."""

import numpy as np
import pyarrow as pa
import pytest

from crossfeed.columnar.hash_index import HashIndex
from crossfeed.columnar.indexed_table import ANY_STATE, NO_LIMIT, IndexedTable
from crossfeed.columnar.record_store import RecordStore
from crossfeed.model.errors import TransientError
from tests.columnar.cache_files import evict_cache_files, flip_bits, list_cache_files, use_cache_files

PAGE_SIZE = 4096


@pytest.fixture(autouse=True)
def cache_directory(tmp_path):
    with use_cache_files(tmp_path):
        yield tmp_path


def expect_corruption():
    return pytest.raises(TransientError, match="is corrupt")


def map_files(directory):
    return [np.memmap(path, mode="r+") for path in list_cache_files(directory)]


def create_records(field_count, slot_count):
    """Field i has i % 8 + 1 significant bytes."""
    words = np.random.default_rng(1).integers(1 << 63, size=(field_count, slot_count))
    words >>= 8 * (7 - np.arange(field_count)[:, None] % 8)
    records = RecordStore()
    fields, slots = np.array([records.add_field(0) for _ in words]), np.arange(slot_count)
    records.write(fields, slots, words)
    assert np.array_equal(records.read(fields, slots), words)
    return records, fields, slots, words


def create_index(key_count):
    random = np.random.default_rng(1)
    keys, states = random.integers(1 << 31, size=key_count, dtype=np.uint64), np.ones(140_000, np.uint8)
    index = HashIndex()
    index.add(np.resize(keys, 70_000), np.arange(70_000), states)
    assert set(index.probe(keys, states, ANY_STATE, NO_LIMIT)[1]) == set(range(70_000))
    return index, keys, states


@pytest.mark.parametrize("field_count", [1, 5, 40])
def test_every_bit_of_a_record_is_verified(cache_directory, field_count):
    records, fields, slots, _ = create_records(field_count, 10)
    [data] = map_files(cache_directory)
    for offset, bit in np.ndindex(3 * records.record_size + 12, 8):
        data[offset] ^= 1 << bit
        with expect_corruption():
            records.read(fields, slots)
        data[offset] ^= 1 << bit


def test_neither_widening_nor_a_write_makes_a_damaged_record_valid(cache_directory):
    records, fields, slots, words = create_records(5, 100)
    map_files(cache_directory)[0][10] ^= 1
    records.write(np.array([records.add_field(0)]), slots[1:], words[:1, 1:].copy())
    with expect_corruption():
        records.write(fields[:1], slots[:1], words[:1, :1].copy())
    with expect_corruption():
        records.read(fields, slots[:1])


@pytest.mark.parametrize("damage", ["zeroed", "misplaced", "outdated"])
def test_page_of_other_valid_records_is_detected(cache_directory, damage):
    records, fields, slots = RecordStore(), np.array([0]), np.arange(4096)
    records.add_field(0)
    records.write(fields, slots, slots[None] * 0x10001)  # With the checksum, a record divides a page.
    [data] = map_files(cache_directory)
    pages = {"zeroed": 0, "misplaced": data[PAGE_SIZE:][:PAGE_SIZE], "outdated": data[:PAGE_SIZE].copy()}
    records.write(fields, slots[:1], np.array([[7]]))
    data[:PAGE_SIZE] = pages[damage]
    with expect_corruption():
        records.read(fields, slots[:1])


def test_long_value_is_verified_again_after_an_eviction(cache_directory):
    rows = pa.table({"text": pa.array([f"{index:100}" for index in range(100)], pa.large_string())})
    table = IndexedTable(rows.schema)
    slots = table.insert(rows, 1)
    [heap] = [data for data in map_files(cache_directory) if bytes(data[:50]).isspace()]
    evict_cache_files(cache_directory)
    for offset in range(300):
        assert table.read_rows(["text"], slots).equals(rows)
        heap[offset] ^= 1 << offset % 8
        with expect_corruption():
            table.read_column("text", slots)
        heap[offset] ^= 1 << offset % 8


@pytest.mark.parametrize("key_count", [1, 500, 70_000])
def test_flipped_index_entry_neither_hides_a_row_nor_names_another_slot(cache_directory, key_count):
    index, keys, states = create_index(key_count)
    entries = map_files(cache_directory)[0].view(np.uint64)
    for bit, position in enumerate(np.linspace(0, 69_999, 64, dtype=int)):
        entries[position] ^= 1 << bit
        with expect_corruption():
            index.probe(keys, states, ANY_STATE, NO_LIMIT)
        entries[position] ^= 1 << bit


@pytest.mark.parametrize("value", [0, 0x7F, 0xFF])
def test_overwritten_index_fails_each_probe(cache_directory, value):
    index, keys, states = create_index(500)
    map_files(cache_directory)[0][:] = value
    for key in keys.reshape(-1, 1):
        with expect_corruption():
            index.probe(key, states, ANY_STATE, 1)


def test_merge_does_not_copy_a_damaged_entry(cache_directory):
    index, keys, states = create_index(70_000)
    flip_bits(*list_cache_files(cache_directory), np.random.default_rng(1))
    with expect_corruption():
        index.add(keys, np.arange(70_000, 140_000), states)
