from collections import Counter

import numpy as np
import pyarrow as pa
import pytest

from crossfeed.config.gateway import GatewayConfig
from crossfeed.serving.admission import Cancellation
from crossfeed.serving.execution.database import QueryDatabase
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
    database = QueryDatabase(GatewayConfig(threads=1), tmp_path)
    result = pa.concat_tables(net_rows.sum_weights(tables, database, Cancellation()))
    database.close()
    rows = [tuple(row.values()) for row in result.to_pylist()]
    assert Counter(rows) == Counter((*row, weight) for row, weight in expected.items() if weight)
    assert [row[-1] > 0 for row in rows] == sorted(row[-1] > 0 for row in rows)
