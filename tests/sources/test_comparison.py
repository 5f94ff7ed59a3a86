from contextlib import closing

import pyarrow as pa
import pytest

from crossfeed.model.schema import Column, TableSchema
from crossfeed.sources.comparison import RowComparison

TABLE = TableSchema(
    "erp", "orders", (Column("a", "VARCHAR"), Column("b", "BIGINT"), Column("x", "DOUBLE")), ("a", "b")
)


def build_rows(values_by_number):
    rows = [{"a": f"k{number % 7}", "b": number, "x": value} for number, value in values_by_number.items()]
    return pa.Table.from_pylist(rows, TABLE.arrow_schema)


@pytest.mark.parametrize("max_buffer_bytes", [1 << 20, 1500], ids=["in_memory", "spilled_twice"])
def test_differences_are_exact(max_buffer_bytes):
    stored = dict.fromkeys(range(2000), 0.0) | {5: float("nan"), 6: None}
    source = stored | {1: -0.0, 2: None, 2000: 0.0}
    del source[3]
    with closing(RowComparison(TABLE, max_buffer_bytes)) as comparison:
        for rows in (build_rows(source), build_rows({7: 0.0, 2000: 0.0})):
            comparison.add_source_rows(rows)
        for rows in (build_rows(stored), build_rows({4: 0.0})):
            comparison.add_stored_rows(rows)
        parts = list(comparison.read_differences())
    numbers = {
        name: sorted(number for part in parts for number in getattr(part, name)["b"].to_pylist())
        for name in ("missing", "extra", "changed", "changed_stored")
    }
    assert numbers == {"missing": [2000], "extra": [3], "changed": [1, 2, 4], "changed_stored": [1, 2, 4]}
