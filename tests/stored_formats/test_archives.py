"""What any release has stored still opens. An archive is never rewritten: a released format adds one."""

import pyarrow as pa
import pytest
from deltalake import DeltaTable

from tests.stored_formats.archive import append_rows, extract_archive, read_tables, wait_until_exact
from tests.stored_formats.archive_format_2 import STATES as FORMAT_2_STATES
from tests.stored_formats.archive_states import STATES as FORMAT_1_STATES
from tests.system.rebuild.support import ObservedPipeline

pytestmark = [pytest.mark.system, pytest.mark.slow]

ARCHIVE_NAMES = [
    "format-1",
    "format-2",
    "format-3",
    *(f"format-1-{state}" for state in FORMAT_1_STATES),
    *(f"format-{version}-{state}" for version in (2, 3) for state in FORMAT_2_STATES),
]


@pytest.mark.parametrize("name", ARCHIVE_NAMES)
def test_archived_pipeline_resumes_without_a_reload(tmp_path, name):
    def append_to_tables():
        """New rates join stored orders, and new orders join stored rates."""
        for table_name, start, stop in (("rates", 8, 11), ("orders", 500, 600)):
            old_rows, new_rows = tables[table_name], append_rows(tmp_path, table_name, start, stop)
            tables[table_name] = pa.concat_tables([old_rows, new_rows.cast(old_rows.schema)])
            wait_until_exact(pipeline, tables)

    extract_archive(name, tmp_path)
    tables = read_tables(tmp_path)
    paths = (tmp_path / "lake").rglob("*.parquet")
    data_files = {path: path.read_bytes() for path in paths if "_change_data" not in path.parts}
    for path in data_files:  # Only the pipeline has these rows now.
        path.unlink()

    with ObservedPipeline(tmp_path / "crossfeed.toml") as pipeline:
        wait_until_exact(pipeline, tables)
        if name.endswith("-layered-views"):
            sql = "SELECT view_name FROM crossfeed.views WHERE group_name = 'priced' ORDER BY 1"
            pipeline.wait_for(lambda: pipeline.query(sql) == [("daily",), ("priced",), ("totals",)])
        append_to_tables()
        for path, contents in data_files.items():
            path.write_bytes(contents)
        DeltaTable(tmp_path / "lake/orders").delete("order_id % 7 = 1")
        DeltaTable(tmp_path / "lake/rates").update({"rate": "rate + 2"})
        wait_until_exact(pipeline, read_tables(tmp_path))
    assert "Traceback" not in pipeline.log_path.read_text()
