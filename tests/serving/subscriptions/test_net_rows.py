from collections import Counter

import numpy as np
import pyarrow as pa
import pytest

from crossfeed.serving.subscriptions import net_rows


@pytest.mark.parametrize("max_bytes", [2**30, 1000], ids=["in_memory", "spilled"])
def test_weights_of_equal_rows_are_added(tmp_path, monkeypatch, max_bytes):
    monkeypatch.setattr(net_rows, "MAX_MEMORY_BYTES", max_bytes)
    generator, values = (
        np.random.default_rng(1),
        [None, b"", b"1.0", b"1.00", b"\xff\0", *(b"%d" % n for n in range(40))],
    )
    tables, expected = [], Counter()
    for weight in (1, -1) * 5:
        cells = [
            pa.array(values, pa.large_binary()).take(generator.integers(0, len(values), 900))
            for _ in range(2)
        ]
        tables.append(pa.table([*cells, np.full(900, weight)], ["c0", "c1", net_rows.WEIGHT]))
        for row in zip(*(column.to_pylist() for column in cells), strict=True):
            expected[row] += weight
    result = pa.concat_tables(net_rows.sum_weights(tables, tmp_path, lambda: None))
    rows = [tuple(row.values()) for row in result.to_pylist()]
    assert Counter(rows) == Counter((*row, weight) for row, weight in expected.items() if weight)
    assert [row[-1] > 0 for row in rows] == sorted(row[-1] > 0 for row in rows)


def build_part(values, weight):
    cells = [pa.array(values, pa.large_binary()), pa.nulls(len(values), pa.large_binary())]
    return pa.table([*cells, np.full(len(values), weight)], ["c0", "c1", net_rows.WEIGHT])


@pytest.mark.parametrize(("weights", "expected"), [([1] * 9, [9]), ([1] * 6 + [-1] * 6, [])])
def test_copies_of_a_row_that_exceeds_the_buffer_are_added(tmp_path, monkeypatch, weights, expected):
    monkeypatch.setattr(net_rows, "MAX_MEMORY_BYTES", 1000)
    parts = [build_part([b"x" * 5000], weight) for weight in weights]
    tables = net_rows.sum_weights(parts, tmp_path, lambda: None)
    assert [weight for table in tables for weight in table[net_rows.WEIGHT].to_pylist()] == expected


def test_memory_does_not_grow_with_the_row_count(tmp_path, monkeypatch):
    monkeypatch.setattr(net_rows, "MAX_MEMORY_BYTES", 2**17)
    parts = (build_part([b"%0100d" % (n * 100 + i) for i in range(100)], n % 2 or -1) for n in range(1000))
    initial_bytes, sizes, row_count = pa.total_allocated_bytes(), [], 0
    for table in net_rows.sum_weights(parts, tmp_path, lambda: sizes.append(pa.total_allocated_bytes())):
        sizes.append(pa.total_allocated_bytes())
        row_count += len(table)
    assert row_count == 100_000 and max(sizes) - initial_bytes < 8 * net_rows.MAX_MEMORY_BYTES
