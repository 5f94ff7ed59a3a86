"""Tables in memory-mapped files: widening, reuse of space, background merges and a full disk."""

from decimal import Decimal

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pytest

from crossfeed.columnar.indexed_table import ANY_STATE, IndexedTable
from crossfeed.columnar.record_store import RecordStore
from crossfeed.model.errors import TransientError
from tests.columnar.cache_files import (
    evict_cache_files,
    limit_file_size,
    measure_cache_files,
    use_cache_files,
)


@pytest.fixture(autouse=True)
def cache_directory(tmp_path):
    with use_cache_files(tmp_path):
        yield tmp_path


def create_rows(keys, version=0, padding=0):
    text = pc.binary_join_element_wise(pa.array(keys).cast(pa.string()), "x" * padding, str(version), ":")
    return pa.table({"key": keys, "text": text.cast(pa.large_string())})


def create_table(rows):
    table = IndexedTable(rows.schema)
    table.create_index(("key",))
    table.insert(rows, 1)
    return table


def find_slots(table, keys):
    rows, slots = table.probe(("key",), [pa.array(keys)], ANY_STATE)
    assert np.array_equal(rows, np.arange(len(keys))), "each key must match exactly one row"
    return slots


def read_by_key(table, keys):
    return table.read_rows(["key", "text"], find_slots(table, keys))


def test_record_has_only_the_bytes_that_vary():
    records, values = RecordStore(), np.arange(200)
    words = np.array([(1 << 50) + values, np.full(200, -7), values - 100])
    fields = np.array([records.add_field(row[0]) for row in words])
    records.write(fields, values, words)
    assert records.record_size == 1 + 0 + 2
    assert np.array_equal(records.read(fields, values), words)


@pytest.mark.parametrize(
    ("arrow_type", "values"),
    [
        (pa.int64(), [5, 300, 1 << 40, -1, None, 2**63 - 1, -(2**63), 0]),
        (pa.uint64(), [None, 0, 2**64 - 1, 2**63]),
        (pa.float64(), [1.0, 0.1, -2.5, float("inf"), None]),
        (pa.decimal128(38, 0), [Decimal(1), Decimal(-1), None, Decimal(10**38 - 1), Decimal(1 - 10**38)]),
        (pa.large_string(), ["", None, "a", "é" * 4, "b" * 17, "c" * 41, "d" * 40, "e" * 900, "f"]),
        (pa.large_binary(), [b"\xff" * 41, b"\xff" * 8, b"\0" * 39, None]),
    ],
)
def test_earlier_rows_survive_wider_values(arrow_type, values):
    table, written = IndexedTable(pa.schema({"value": arrow_type, "number": pa.int64()})), []
    for value in values:
        rows = pa.table({"value": pa.array([value] * 3000, arrow_type), "number": range(3000)})
        written.append((table.insert(rows, 1), rows))
        for slots, expected in written:
            assert table.read_rows(["value", "number"], slots).equals(expected)


def test_disk_use_is_flat_under_updates_of_long_values(cache_directory):
    keys, random, sizes = np.arange(40_000), np.random.default_rng(1), []
    table, versions = create_table(create_rows(keys, 0, 200)), np.zeros(len(keys), np.int64)
    for version in range(1, 200):
        updated = random.choice(keys[:30_000], 2000, replace=False)
        old_slots = find_slots(table, updated)
        table.insert(create_rows(updated, version, 200), 1)
        table.remove(old_slots)
        versions[updated] = version
        sizes.append(measure_cache_files(cache_directory))
    assert 8e6 < max(sizes) < 40e6, "8 MB are live, and 90 MB were written"
    assert len(table.states) < 2 * len(keys)
    expected = [f"{key}:{'x' * 200}:{version}" for key, version in enumerate(versions)]
    assert read_by_key(table, keys)["text"].to_pylist() == expected
    assert list(cache_directory.iterdir()) == []
    del table
    assert measure_cache_files(cache_directory) == 0


def test_reused_slot_matches_once_while_indexes_merge_in_the_background():
    keys = np.arange(1_200_000)
    table, highest_slots = create_table(create_rows(keys)), []
    for version in range(30):
        # The same keys in the same order, so that a key often gets a slot that it had before.
        table.remove(find_slots(table, keys[:80_000]))
        highest_slots.append(table.insert(create_rows(keys[:80_000], version), 1).max())
    assert min(highest_slots) < len(keys)
    expected = pa.concat_tables([create_rows(keys[:80_000], 29), create_rows(keys[80_000:])])
    assert read_by_key(table, keys).equals(expected)


def test_rows_are_read_back_from_disk(cache_directory):
    keys = np.random.default_rng(1).permutation(100_000)
    table = create_table(create_rows(np.sort(keys), padding=50))
    evict_cache_files(cache_directory)
    assert read_by_key(table, keys).equals(create_rows(keys, padding=50))


def test_probes_of_a_key_with_many_removed_rows():
    table = create_table(create_rows(np.zeros(500_000, np.int64)))
    table.remove(np.arange(499_999))
    assert set(find_slots(table, np.zeros(500_000, np.int64))) == {499_999}


@pytest.mark.parametrize("padding", [0, 30, 100])
def test_insert_that_fails_for_lack_of_disk_space_has_no_effect(padding):
    keys = np.arange(400_000)
    rows = create_rows(keys, padding=padding)
    table = create_table(rows[:1000])
    with limit_file_size(3 << 20), pytest.raises(TransientError, match="cannot extend a cache file"):
        table.insert(rows[1000:], 1)
    assert (
        len(table.probe(("key",), [pa.array(keys)], ANY_STATE)[0]) == np.count_nonzero(table.states) == 1000
    )
    table.insert(rows[1000:], 1)
    assert read_by_key(table, keys).equals(rows)


def test_retries_on_a_full_disk_use_no_more_slots():
    rows = create_rows(np.arange(100_000), padding=100)
    table = create_table(rows[:1])
    for _ in range(10):
        with limit_file_size(3 << 20), pytest.raises(TransientError):
            table.insert(rows[1:], 1)
    assert table.insert(rows[1:], 1).max() == 99_999


def test_values_of_failed_inserts_count_as_garbage():
    rows = create_rows(np.arange(100_000), padding=100)
    table, control = create_table(rows[:1]), create_table(rows[:1])
    with limit_file_size(3 << 20), pytest.raises(TransientError):
        table.insert(rows[1:], 1)
    live_sizes = []
    for item in (table, control):
        item.insert(rows[1:2], 1)
        live_sizes.append([getattr(column, "heap_size", None) for column in item._columns.values()])
    assert any(live_sizes[1]) and live_sizes[0] == live_sizes[1]
