"""A checkpoint waits for the URL's replicas, for a bounded time."""

import itertools
import time

import pytest

from crossfeed.sources import waits
from crossfeed.sources.mysql.log import replica_gate
from crossfeed.testbed.proxy import Proxy
from tests.sources.mysql.database import start_replication, wait_for_standby

pytestmark = [pytest.mark.integration, pytest.mark.slow]

_keys = itertools.count()


@pytest.fixture(scope="module", params=[("8.4", True), ("8.4", False), ("mariadb", True)], ids=str)
def databases(request, tmp_path_factory):
    flavor, uses_gtids = request.param
    with start_replication(flavor, flavor, tmp_path_factory.mktemp("mysql"), uses_gtids) as databases:
        databases[0].execute("CREATE TABLE items (id int PRIMARY KEY)")
        yield databases


@pytest.fixture
def proxy(databases):
    with Proxy(databases[1].server.port) as proxy:
        yield proxy


@pytest.fixture
def replica(databases, proxy, monkeypatch):
    """The URL lists the primary too, as it does if either server can have that role."""
    monkeypatch.setattr(waits, "REPORT_DELAY", 0)
    primary, standby = databases
    standby.execute("START REPLICA")
    wait_for_standby(primary, standby)
    hosts = f"127.0.0.1:{primary.server.port},127.0.0.1:{proxy.port}"
    primary.source = primary.create_source(f"{primary.url}?replicas={hosts}")
    with primary.open_replica("items") as replica:
        replica.backfill()
        yield replica


def insert_row(database):
    database.execute(f"INSERT INTO items VALUES ({(key := next(_keys))})")
    return (key,)


def describe_waits(replica):
    return replica.source.context.waits.describe_overdue() or ""


def assert_held(replica, key):
    deadline = time.monotonic() + 60
    while "to apply the log" not in describe_waits(replica):
        replica.read_batch()
        assert time.monotonic() < deadline
    for _ in range(5):
        replica.read_batch()
    assert key not in replica.rows["items"]


def test_commit_waits_until_the_replica_has_applied_it(databases, replica):
    primary, standby = databases
    primary.execute("FLUSH BINARY LOGS")
    primary.assert_matches(replica)
    standby.execute("STOP REPLICA SQL_THREAD")
    for _ in range(2):
        assert_held(replica, insert_row(primary))
    standby.execute("START REPLICA")
    primary.assert_matches(replica)
    assert describe_waits(replica) == ""


@pytest.mark.parametrize("fault", ["stop", "blackhole"])
def test_late_replica_is_skipped_until_it_has_caught_up(databases, proxy, replica, monkeypatch, fault):
    primary, standby = databases
    standby.execute("STOP REPLICA") if fault == "stop" else proxy.cut("blackhole")
    assert_held(replica, insert_row(primary))
    with monkeypatch.context() as patch:
        patch.setattr(replica_gate, "REPLICA_TIMEOUT_SECONDS", 0.5)
        patch.setattr(replica_gate, "_MIN_SILENCE_SECONDS", 0.5)
        primary.assert_matches(replica)
    insert_row(primary)
    primary.assert_matches(replica)
    assert f"replica 127.0.0.1:{proxy.port} to catch up" in describe_waits(replica)
    standby.execute("START REPLICA")
    proxy.restore()
    replica.read_until(lambda: not describe_waits(replica))
    standby.execute("STOP REPLICA")
    assert_held(replica, insert_row(primary))


@pytest.mark.parametrize("restarts", [False, True])
def test_outage_of_capture_is_no_delay_of_the_replica(databases, replica, monkeypatch, restarts):
    primary, standby = databases
    standby.execute("STOP REPLICA")
    assert_held(replica, insert_row(primary))
    standby.execute("START REPLICA")
    wait_for_standby(primary, standby)
    standby.execute("STOP REPLICA")
    get_time = time.monotonic
    monkeypatch.setattr(time, "monotonic", lambda: get_time() + 2 * replica_gate.REPLICA_TIMEOUT_SECONDS)
    key = insert_row(primary)
    if restarts:
        replica.reopen()
    for _ in range(2):
        assert_held(replica, key)


def test_check_names_each_replica_that_cannot_be_awaited(databases, proxy):
    primary, _ = databases

    def list_warnings(options):
        return [
            item for item in primary.create_source(primary.url + options).list_warnings() if "wait" in item
        ]

    databases[1].execute("START REPLICA")
    insert_row(primary)
    wait_for_standby(*databases)
    [warning] = list_warnings("")
    assert "replica with server_id 2" in warning
    assert list_warnings(f"?replicas=127.0.0.1:{proxy.port}") == []
    proxy.cut()
    assert f"replica 127.0.0.1:{proxy.port}" in list_warnings(f"?replicas=127.0.0.1:{proxy.port}")[0]
