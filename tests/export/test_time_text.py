import pyarrow as pa

from crossfeed.export.schema import ExportSchema
from crossfeed.model.schema import Column


def test_time_is_exported_as_duckdb_casts_it():
    times = pa.array([64_800_000_000, 86_400_000_000, 500_000, None], pa.time64("us"))
    rows = ExportSchema([Column("closes_at", "TIME")]).convert_rows(pa.table({"c0": times}))
    assert rows["c0"].to_pylist() == ["18:00:00", "24:00:00", "00:00:00.5", None]
