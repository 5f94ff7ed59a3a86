"""The exporter process checks the table's commits between two exports."""

import pytest

from crossfeed.export.exporter import TableExporter
from crossfeed.export.location import TableLocation, get_commit_name
from tests.export.readers import count_text_rows, read_with_deltalake
from tests.export.views import RandomView
from tests.sources.delta.lake import Lake, build_rates
from tests.system.rebuild.support import ObservedPipeline

pytestmark = [pytest.mark.system, pytest.mark.slow]

CONFIG = """
storage.url = "data"
sources.warehouse = { type = "delta", urls = ["lake"], tables.rates.primary_key = ["id"] }
views.rates = { sql = "FROM warehouse.rates", export = { url = "export", interval_seconds = 3600 } }
"""


def test_truncated_commit_is_published_again_before_the_next_interval(tmp_path):
    Lake(tmp_path / "lake").create(build_rates(range(3)))
    (tmp_path / "crossfeed.toml").write_text(CONFIG)
    path = tmp_path / "export" / get_commit_name(0)
    with ObservedPipeline(tmp_path / "crossfeed.toml") as pipeline:
        pipeline.wait_for(path.with_name("_last_checkpoint").exists)
        contents = path.read_bytes()
        path.write_bytes(b"".join(contents.splitlines(True)[:-1]))
        pipeline.wait_for(lambda: path.read_bytes() == contents)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a reader has nothing to compare the log with")
def test_reader_gets_no_other_rows_before_the_next_check(storage, export):
    view, exporter = RandomView(storage), TableExporter(storage, "view", export, 1)
    for _ in range(2):
        view.commit_changes(10)
        exporter.export_latest_version()
    TableLocation(export).store.delete([get_commit_name(1)])
    assert count_text_rows(read_with_deltalake(export)) == count_text_rows(view.expected[view.version])
