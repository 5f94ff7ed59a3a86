"""A metadata store that returns to an earlier revision while a node runs."""

import sqlite3
from contextlib import closing

import pytest

from crossfeed.storage.metadata_store import SqliteMetadataStore


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="the cache assumes that revisions only increase"
)
def test_cached_records_follow_a_restore_of_the_store(tmp_path):
    """etcd's store has the same cache. A write that expects the cached revision raises `FencedError`."""

    def decode_value(key, value):
        return value

    store = SqliteMetadataStore(path := tmp_path / "metadata")
    store.commit_transaction({}, {"views/1": b"earlier"})
    with closing(sqlite3.connect(path)) as database, closing(sqlite3.connect(":memory:")) as backup:
        database.backup(backup)
        store.commit_transaction({}, {"views/1": b"later"})
        store.get_decoded_prefix("views/", decode_value)
        backup.backup(database)
    assert store.get_decoded_prefix("views/", decode_value) == store.get_prefix("views/")
