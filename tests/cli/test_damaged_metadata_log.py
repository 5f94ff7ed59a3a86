"""SQLite's recovery takes a damaged frame for the end of its write-ahead log."""

import shutil
from contextlib import suppress

import pytest

from crossfeed.model.errors import TransientError
from crossfeed.storage.metadata_store import SqliteMetadataStore
from crossfeed.storage.records import read_view_snapshot
from crossfeed.testbed.pipeline import Pipeline
from tests.cli.support import fetch_view_rows, write_config


def test_stopped_pipeline_leaves_no_commit_in_the_log(tmp_path, create_database):
    config_path = write_config(tmp_path, {"erp": create_database()}, {"ids": "SELECT id FROM erp.orders"})
    with Pipeline(config_path, worker_count=1) as pipeline:
        fetch_view_rows(pipeline, "ids")
        assert pipeline.stop() == 0
    assert sum(path.stat().st_size for path in tmp_path.glob("data/metadata.sqlite3-wal")) == 0
    assert read_view_snapshot(SqliteMetadataStore(tmp_path / "data/metadata.sqlite3")).is_published(1)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the earlier state has valid checksums")
def test_log_that_is_damaged_after_a_crash_is_refused_or_read_in_full(tmp_path):
    store = SqliteMetadataStore(tmp_path / "running/metadata")
    for value in (b"first", b"second", b"third"):
        store.commit_transaction({}, {"key": value})
    shutil.copytree(tmp_path / "running", tmp_path / "crashed")
    log_path = tmp_path / "crashed/metadata-wal"
    log_path.write_bytes(log_path.read_bytes().replace(b"second", b"Second", 1))
    with suppress(TransientError):
        assert SqliteMetadataStore(tmp_path / "crashed/metadata").get("key").value == b"third"
