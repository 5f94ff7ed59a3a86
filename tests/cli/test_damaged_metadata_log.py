"""SQLite's recovery takes a damaged frame for the end of its write-ahead log."""

import shutil
from contextlib import suppress

import pytest

from crossfeed.model.errors import TransientError
from crossfeed.storage.metadata_store import SqliteMetadataStore
from crossfeed.storage.records import read_view_snapshot
from crossfeed.testbed.pipeline import Pipeline
from tests.cli.support import execute_sql, fetch_view_rows, write_config
from tests.waiting import wait_until

pytestmark = [pytest.mark.system, pytest.mark.slow]


def test_stopped_pipeline_leaves_no_commit_in_the_log(tmp_path, create_database):
    config_path = write_config(tmp_path, {"erp": create_database()}, {"ids": "SELECT id FROM erp.orders"})
    with Pipeline(config_path, worker_count=1) as pipeline:
        fetch_view_rows(pipeline, "ids")
        assert pipeline.stop() == 0
    assert sum(path.stat().st_size for path in tmp_path.glob("data/metadata.sqlite3-wal")) == 0
    assert read_view_snapshot(SqliteMetadataStore(tmp_path / "data/metadata.sqlite3")).is_published(1)


def test_log_that_is_damaged_after_a_crash_is_refused_or_read_in_full(tmp_path):
    store = SqliteMetadataStore(tmp_path / "running/metadata")
    for value in (b"first", b"second", b"third"):
        store.commit_transaction({}, {"key": value})
    shutil.copytree(tmp_path / "running", tmp_path / "crashed")
    log_path = tmp_path / "crashed/metadata-wal"
    log_path.write_bytes(log_path.read_bytes().replace(b"second", b"Second", 1))
    with suppress(TransientError):
        assert SqliteMetadataStore(tmp_path / "crashed/metadata").get("key").value == b"third"


def test_no_read_goes_back_after_the_log_is_lost(tmp_path, create_database):
    """The history's copies are deleted too, so that only the revision file shows the loss."""
    url, query = create_database(), "SELECT version, generation FROM crossfeed.positions"
    config_path = write_config(tmp_path, {"erp": url}, {"ids": "SELECT id FROM erp.orders"})
    metadata_path = tmp_path / "data/metadata.sqlite3"
    with Pipeline(config_path, worker_count=1) as pipeline:
        fetch_view_rows(pipeline, "ids")
        assert pipeline.stop() == 0
    without_log = metadata_path.read_bytes()
    with Pipeline(config_path, worker_count=1) as pipeline:
        execute_sql(url, "INSERT INTO orders VALUES (3, 30)")
        wait_until(lambda: len(fetch_view_rows(pipeline, "ids")) == 3)
        [(version, generation)] = execute_sql(pipeline.url, query)
        assert pipeline.stop() == 0
    metadata_path.write_bytes(without_log)
    for path in tmp_path.glob("data/*/history/*"):
        path.unlink()
    with Pipeline(config_path, worker_count=1) as pipeline:
        assert fetch_view_rows(pipeline, "ids") == [(1,), (2,), (3,)]
        [(new_version, new_generation)] = execute_sql(pipeline.url, query)
    assert new_version > version and new_generation > generation
