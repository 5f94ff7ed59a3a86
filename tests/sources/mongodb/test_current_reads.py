"""Nested updates of JSON columns where the server has no snapshot at the log's position."""

import json
from contextlib import closing

import pymongo
import pytest

from crossfeed.sources.mongodb import pending_reads
from crossfeed.sources.session import SessionRequest
from crossfeed.testbed.proxy import Proxy
from crossfeed.testbed.servers import MongoServer
from tests.background import run_repeatedly
from tests.sources.mongodb.helpers import build_replica, get_rows, get_url
from tests.waiting import wait_until

pytestmark = [pytest.mark.integration, pytest.mark.slow]

COLUMNS = {"meta": "JSON", "number": "BIGINT"}


@pytest.fixture(scope="module")
def old_server(tmp_path_factory):
    """MongoDB 7.0 refuses snapshot reads of a capped collection."""
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(MongoServer, "version", "7.0")
        with MongoServer(tmp_path_factory.mktemp("old")) as server:
            yield server


@pytest.fixture
def database(old_server):
    with pymongo.MongoClient(old_server.url) as client:
        client.drop_database("db")
        client.db.create_collection("scans", capped=True, size=10**7)
        client.db.create_collection("shipments")
        client.db.scans.insert_many({"_id": key, "meta": {"number": 0}, "number": 0} for key in range(50))
        yield client.db


def update_scan(database, key):
    """`number` is in the event, and `meta` has to be read."""
    database.scans.update_one({"_id": key}, {"$inc": {"meta.number": 1, "number": 1}})


def test_capped_collection_is_exact_at_every_checkpoint(database, monkeypatch):
    monkeypatch.setattr(pending_reads, "_MAX_HOLD_SECONDS", 600)
    keys = [number % 50 if number % 9 else 0 for number in range(150)]

    def count_updates():
        rows = get_rows(replica, "scans").values()
        assert all(json.loads(meta) == {"number": number} for meta, number in rows)
        return sum(number for _, number in rows)

    with build_replica(get_url(database), COLUMNS, ["scans"]) as replica:
        replica.backfill()
        with run_repeatedly(lambda: keys and update_scan(database, keys.pop()), 0.02):
            replica.read_until(lambda: count_updates() == 150)


def read_checkpoint(session, predicate):
    return wait_until(lambda: (batch := session.read_log(0.05)).checkpoint and predicate(batch) and batch)


def test_unread_document_in_a_late_log_holds_only_its_table(database, old_server, monkeypatch):
    monkeypatch.setattr(pending_reads, "_MAX_HOLD_SECONDS", 0)
    with (
        Proxy(old_server.port, protocol="mongodb") as proxy,
        build_replica(proxy.rewrite_url(get_url(database)), COLUMNS, ["scans", "shipments"]) as replica,
    ):
        replica.backfill()
        proxy.set_delay(3, log_only=True)
        update_scan(database, 1)
        held = read_checkpoint(replica.session, lambda batch: batch.table_errors)
        assert list(held.table_errors) == ["scans"]
        resolved = read_checkpoint(replica.session, lambda batch: not batch.table_errors)
        assert resolved.changes["scans"].rows["meta"][-1].as_py() == '{"number":1}'
        # A session that resumes in between does not know the document.
        request = SessionRequest(list(replica.tables.values()), held.checkpoint)
        with closing(replica.source.open_session(request)) as session:
            assert list(session.read_log(0.05).table_gaps) == ["scans"]


def test_document_that_changes_during_every_read_holds_no_other(database, monkeypatch):
    read_rows = pending_reads.PendingReads._read_rows

    def update_and_read(*arguments):
        update_scan(database, 0)
        return read_rows(*arguments)

    monkeypatch.setattr(pending_reads.PendingReads, "_read_rows", update_and_read)
    with build_replica(get_url(database), COLUMNS, ["scans"]) as replica:
        replica.backfill()
        database.scans.update_many({}, {"$inc": {"meta.number": 1}})
        read_keys = set()

        def read_batch():
            if changes := replica.session.read_log(0.05).changes.get("scans"):
                rows = changes.rows.to_pylist()
                read_keys.update(row["_id"] for row in rows if row["meta"] == '{"number":1}')
            return len(read_keys) == 49

        wait_until(read_batch)


@pytest.mark.xfail(strict=True, reason="neither the event nor the server has the value at the position")
def test_unread_document_in_a_late_log_does_not_hold_its_table(database, old_server, monkeypatch):
    monkeypatch.setattr(pending_reads, "_MAX_HOLD_SECONDS", 0)
    with (
        Proxy(old_server.port, protocol="mongodb") as proxy,
        build_replica(proxy.rewrite_url(get_url(database)), COLUMNS, ["scans"]) as replica,
    ):
        replica.backfill()
        proxy.set_delay(3, log_only=True)
        update_scan(database, 1)
        batch = read_checkpoint(replica.session, lambda batch: batch.table_errors or batch.changes)
        assert not batch.table_errors
