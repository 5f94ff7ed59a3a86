import random
from datetime import date
from decimal import Decimal

import numpy as np
import pyarrow as pa
import pytest

from crossfeed.columnar.arrays import assign_group_ids, compare_arrays
from crossfeed.columnar.hashing import assign_group_ids_by_hash, compute_partitions, hash_columns
from crossfeed.columnar.indexed_table import ANY_STATE, IndexedTable

VALUES = {
    pa.int64(): range(-300, 300),
    pa.int16(): range(-3, 3),
    pa.bool_(): [True, False],
    pa.float32(): [0.5, -1.25],
    pa.date32(): [date(1969, 1, 1), date(2030, 1, 1)],
    pa.decimal128(30, 2): [Decimal("1.00"), Decimal("-1.00"), Decimal(2**64) / 100],
    pa.large_string(): ["", "a", "a\0", "ß" * 9, "exactly8", "x" * 300],
    pa.large_binary(): [b"", b"\0", b"\0\0"],
}


@pytest.mark.parametrize("key_names", [("c0",), ("c1",), ("c2", "c3"), ("c4", "c5"), ("c6",), ("c7", "c1")])
def test_probes_match_a_dictionary_through_inserts_and_removals(key_names):
    generator = random.Random(1)
    schema = pa.schema([(f"c{index}", arrow_type) for index, arrow_type in enumerate(VALUES)])
    table, expected = IndexedTable(schema), {}

    def create_rows(count):
        columns = [generator.choices([*values, None], k=count + 3) for values in VALUES.values()]
        return pa.table(columns, schema=schema).slice(3)

    for _ in range(60):
        rows = create_rows(generator.randrange(80))
        expected |= zip(table.insert(rows, 1).tolist(), rows.to_pylist(), strict=True)
        removed = generator.sample(sorted(expected), generator.randrange(len(expected) // 2 + 1))
        table.remove(np.array(removed, np.int64))
        expected = {slot: row for slot, row in expected.items() if slot not in removed}

        keys = create_rows(20).select(key_names)
        found = table.probe(key_names, [column.combine_chunks() for column in keys.columns], ANY_STATE)
        assert sorted(zip(*found, strict=True)) == sorted(
            (index, slot)
            for index, key in enumerate(keys.to_pylist())
            for slot, row in expected.items()
            if all(value is not None and row[name] == value for name, value in key.items())
        )
        stored = table.read_rows(schema.names, np.array([*expected, -1])).to_pylist()
        assert stored == [*expected.values(), dict.fromkeys(schema.names)]


def test_keys_with_equal_hashes_do_not_match():
    # The second column's word is added to the first column's hash, so a difference can be cancelled.
    first_hashes = hash_columns([pa.array([1, 2])]).view(np.int64)
    keys = pa.table({"a": [1, 2], "b": np.zeros(2, np.int64) - first_hashes})
    columns = [column.combine_chunks() for column in keys.columns]
    assert len(set(hash_columns(columns))) == 1
    assert assign_group_ids_by_hash(columns)[1] == 2
    table = IndexedTable(keys.schema)
    slots = table.insert(keys, 1)
    rows, found = table.probe(("a", "b"), columns, ANY_STATE)
    assert (rows.tolist(), found.tolist()) == ([0, 1], slots.tolist())


def test_float_keys_compare_as_in_sql_but_values_compare_by_bits():
    left, right = pa.array([0.0, float("nan")]), pa.array([-0.0, -float("nan")])
    assert hash_columns([left]).tolist() == hash_columns([right]).tolist()
    assert assign_group_ids([pa.concat_arrays([left, right])])[1] == 2
    assert not compare_arrays(left, right).any()


def test_partitions_of_stored_rows_never_change():
    keys = [pa.array([1, -1], pa.int32()), pa.array(["a", "a longer key"], pa.large_string())]
    assert compute_partitions(keys[:1]).tolist() == compute_partitions([pa.array([1, -1])]).tolist()
    assert [compute_partitions(columns).tolist() for columns in (keys[:1], keys[1:], keys)] == [
        [9282, 14646],
        [3925, 4960],
        [9077, 9504],
    ]
