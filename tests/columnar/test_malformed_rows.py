import pyarrow as pa

from crossfeed.columnar.arrays import drop_malformed_rows


def test_end_of_day_is_a_valid_time():
    microseconds = [0, 86_400_000_000, None, 86_400_000_001, -1]
    rows = pa.table({"time": pa.array(microseconds).view(pa.time64("us"))})
    assert drop_malformed_rows(rows)["time"].cast(pa.int64()).to_pylist() == microseconds[:3]
