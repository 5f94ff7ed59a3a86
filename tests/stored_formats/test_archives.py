"""What any release has stored still opens. An archive is never rewritten: a new format adds one."""

import tarfile

import pyarrow as pa
import pytest

from crossfeed.storage.records import FORMAT_VERSION
from tests.rebuild.support import ObservedPipeline
from tests.stored_formats.archive import ARCHIVE_DIRECTORY, append_rows, read_tables, wait_until_exact


@pytest.mark.parametrize("format_version", range(1, FORMAT_VERSION + 1))
def test_archived_pipeline_resumes_without_a_reload(tmp_path, format_version):
    with tarfile.open(ARCHIVE_DIRECTORY / f"format-{format_version}.tar.xz") as archive:
        archive.extractall(tmp_path, filter="data")
    tables = read_tables(tmp_path)
    for path in (tmp_path / "lake").glob("*/*.parquet"):  # Only the pipeline has these rows now.
        path.unlink()

    with ObservedPipeline(tmp_path / "crossfeed.toml") as pipeline:
        wait_until_exact(pipeline, tables)
        # New rates join stored orders, and new orders join stored rates.
        for name, start, stop in (("rates", 8, 11), ("orders", 500, 600)):
            new_rows = append_rows(tmp_path, name, start, stop)
            tables[name] = pa.concat_tables([tables[name], new_rows.cast(tables[name].schema)])
            wait_until_exact(pipeline, tables)
