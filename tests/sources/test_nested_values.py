import pyarrow as pa

from crossfeed.sources import nested_values
from crossfeed.sources.error_cells import Cells
from crossfeed.sources.warehouse import format_as_text


def test_repeated_map_keys_cost_no_queries_of_their_own(monkeypatch):
    row_counts = []

    def count_and_format(values, sql_type):
        row_counts.append(len(values))
        return format_as_text(values, sql_type)

    monkeypatch.setattr(nested_values, "format_as_text", count_and_format)
    rows = [[[("a", 1)], [("a", 2)]], None, [[], [("a", 1), ("b", 2), ("a", 3)]], [None]] * 100
    values = pa.array(rows, pa.list_(pa.map_(pa.large_string(), pa.int32())))[4:]
    texts, errors = nested_values.format_cells(Cells.from_causes(values, {}), "MAP(VARCHAR, INTEGER)[]")
    assert texts.to_pylist() == ["[{a=1}, {a=2}]", None, None, "[NULL]"] * 99
    assert errors.is_valid().to_pylist() == [False, False, True, False] * 99
    assert row_counts == [396]
