"""The URL's other hosts: the wait for their flush, and the lag while one of them may be the primary."""

import contextlib
import functools
import math
import subprocess
import tempfile
import time

import psycopg
import pytest

from crossfeed.sources.postgres.failover import commit_gate, primary_monitor
from crossfeed.testbed.proxy import Proxy
from crossfeed.testbed.servers import PostgresServer, get_executable
from crossfeed.testbed.servers.ports import LOOPBACK_HOST
from tests.cli.support import run_command, write_config
from tests.sources.postgres.database import Database, create_postgres_source, create_standby
from tests.sources.postgres.history import retain_history
from tests.system.rebuild.support import Shop
from tests.waiting import wait_until

pytestmark = [pytest.mark.system, pytest.mark.slow]

IS_SLOT_ACTIVE = "SELECT active FROM pg_replication_slots WHERE slot_name = 'standby'"
READERS = pytest.mark.parametrize("settings", [{}, {"egress_cost_per_gb": 0.09}], ids=["stream", "poll"])


class ServerPair:
    """The standby streams through `replication_proxy`, and capture queries it through `query_proxy`."""

    def __init__(self, resources, directory):
        self.primary_server = resources.enter_context(PostgresServer(directory / "primary"))
        self.primary = resources.enter_context(Database(self.primary_server.url))
        self.primary.create_orders()
        self.primary.execute("""
            CREATE ROLE capture LOGIN REPLICATION; GRANT CREATE ON DATABASE postgres TO capture;
            ALTER TABLE orders OWNER TO capture""")
        self.replication_proxy = resources.enter_context(Proxy(self.primary_server.port))
        self.standby_server = create_standby(self.primary, directory / "standby")
        self.standby_server.settings |= {
            "primary_conninfo": self.replication_proxy.rewrite_url(self.primary.url),
            "wal_retrieve_retry_interval": "100ms",
        }
        resources.enter_context(self.standby_server)
        self.standby = resources.enter_context(Database(self.standby_server.url))
        self.query_proxy = resources.enter_context(Proxy(self.standby_server.port))
        self.standby_name = f"{LOOPBACK_HOST}:{self.query_proxy.port}"
        self.url = (
            f"postgresql://capture@{LOOPBACK_HOST}:{self.primary_server.port},{self.standby_name}/postgres"
        )
        wait_until(lambda: self.primary.fetch_value("SELECT count(replay_lsn) FROM pg_stat_replication"))

    def replicate(self, **settings):
        return self.primary.replicate("orders", source=create_postgres_source(self.url, **settings))


@pytest.fixture
def pair(tmp_path, monkeypatch):
    monkeypatch.setattr(primary_monitor, "_PROBE_INTERVAL_SECONDS", 0.2)
    monkeypatch.setattr("crossfeed.sources.waits.REPORT_DELAY", 0)
    with contextlib.ExitStack() as resources:
        yield ServerPair(resources, tmp_path)


def describe_waits(replica):
    return replica.source.context.waits.describe_overdue() or ""


def read_for(replica, seconds):
    deadline = time.monotonic() + seconds
    replica.read_until(lambda: time.monotonic() > deadline)


def wait_for_standby(pair, lsn):
    wait_until(lambda: pair.standby.fetch_value("SELECT pg_last_wal_receive_lsn() - '0/0' >= %s", [lsn]))


@READERS
def test_published_commit_survives_a_failover_to_a_late_standby(pair, settings):
    with pair.replicate(**settings) as replica:
        pair.primary.execute("INSERT INTO orders VALUES (101)")
        pair.primary.assert_replicated(replica)
        pair.replication_proxy.cut("blackhole")
        pair.primary.execute("INSERT INTO orders VALUES (102)")
        read_for(replica, 3)
        assert f"standby {pair.standby_name} to flush" in describe_waits(replica)
    pair.primary_server.kill()
    pair.standby.execute("SELECT pg_promote()")
    assert replica.rows["orders"] == pair.standby.read_rows(replica.tables["orders"])


def test_log_does_not_pass_a_chunk_with_a_commit_that_the_standby_lacks(pair):
    with pair.replicate() as replica:
        table = replica.tables["orders"]
        [descriptor] = replica.session.plan_backfill(table, replica.checkpoint)
        pair.replication_proxy.cut("reset")
        pair.primary.execute("INSERT INTO orders VALUES (101)")
        chunk = replica.session.read_chunk(table, descriptor)
        replica.reopen()
        for _ in range(20):
            replica.read_batch()
        assert replica.checkpoint.position.log_offset < chunk.high_offset
        pair.replication_proxy.restore()
        pair.primary.assert_replicated(replica)


@READERS
def test_late_standby_is_skipped_until_it_has_caught_up(pair, monkeypatch, settings):
    with pair.replicate(**settings) as replica:
        with monkeypatch.context() as patch:
            patch.setattr(commit_gate, "STANDBY_TIMEOUT_SECONDS", 0.5)
            pair.replication_proxy.cut("reset")
            pair.primary.execute("INSERT INTO orders VALUES (101)")
            pair.primary.assert_replicated(replica)
        monkeypatch.setattr(commit_gate, "STANDBY_TIMEOUT_SECONDS", math.inf)
        replica.reopen()  # The next session does not wait for it again.
        pair.primary.execute("INSERT INTO orders VALUES (102)")
        pair.primary.assert_replicated(replica)
        assert f"standby {pair.standby_name} to catch up" in describe_waits(replica)
        assert not replica.session.describe_unknown_lag()

        pair.replication_proxy.restore()
        replica.read_until(lambda: not describe_waits(replica))
        pair.replication_proxy.cut("reset")
        pair.primary.execute("INSERT INTO orders VALUES (103)")
        read_for(replica, 2)
        assert (103,) not in replica.rows["orders"]


@pytest.mark.parametrize("has_monitor_role", [False, True])
def test_unreachable_standby_that_streams_is_awaited_and_leaves_the_lag_known(pair, has_monitor_role):
    if has_monitor_role:  # Otherwise capture must learn the standby's slot first.
        pair.primary.execute("GRANT pg_monitor TO capture")
        pair.query_proxy.cut("reset")
    with pair.replicate() as replica:
        pair.query_proxy.cut("reset")
        read_for(replica, 1)
        pair.primary.execute("INSERT INTO orders VALUES (101)")
        pair.primary.assert_replicated(replica)
        replica.read_until(lambda: not (replica.session.describe_unknown_lag() or describe_waits(replica)))

        pair.replication_proxy.cut("blackhole")  # The WAL sender remains.
        wait_until(replica.session.describe_unknown_lag, timeout=30)
        pair.primary.execute("INSERT INTO orders VALUES (102)")
        read_for(replica, 1)
        assert (102,) not in replica.rows["orders"]


def test_former_primary_has_an_unknown_lag_while_the_new_one_is_unreachable(pair):
    pair.query_proxy.cut("reset")
    pair.standby.execute("SELECT pg_promote()")
    pair.standby.execute("INSERT INTO orders VALUES (101)")
    with pair.replicate() as replica:
        assert pair.standby_name in replica.session.describe_unknown_lag()


def test_connection_limit_of_the_primary_leaves_the_lag_known(pair):
    with pair.replicate() as replica:
        pair.primary.execute("ALTER ROLE capture CONNECTION LIMIT 0")
        read_for(replica, 1)
        assert not replica.session.describe_unknown_lag()


def test_dead_standby_stops_no_view_and_holds_wait_for(pair, tmp_path):
    shop = Shop(pair.primary.url, tmp_path)
    shop.source_url, shop.views = pair.url, {"ids": "SELECT id FROM shop.orders"}
    shop.write_config()
    pair.standby_server.kill()
    with shop.pipeline as pipeline:
        pipeline.wait_for_status("ids", "lagging", pair.standby_name)
        assert pipeline.query("SELECT lag_seconds FROM crossfeed.positions") == [(math.inf,)]
        shop.execute("INSERT INTO orders VALUES (101)")
        pipeline.wait_for(lambda: pipeline.query("SELECT max(id) FROM ids") == [(101,)])
        with psycopg.connect(pipeline.url, autocommit=True) as connection:
            connection.execute("SET statement_timeout = '2s'")
            with pytest.raises(psycopg.errors.QueryCanceled):  # That host may have newer commits.
                connection.execute("SELECT crossfeed.wait_for('shop')")
        pair.standby_server.start()
        assert pipeline.query("SELECT crossfeed.wait_for('shop')")
        shop.wait_until_exact()


def test_idle_time_does_not_count_toward_the_standby_timeout(pair):
    with pair.replicate() as replica:
        replica.catch_up()
        replica.session._gate._heads.appendleft((-math.inf, replica.checkpoint.position.offset))
        pair.replication_proxy.cut("reset")
        pair.primary.execute("INSERT INTO orders VALUES (101)")
        read_for(replica, 2)
        assert (101,) not in replica.rows["orders"]


@pytest.mark.parametrize("row_count", [1, 11_000], ids=["small", "large"])
def test_standby_timeout_spans_sessions(pair, monkeypatch, row_count):
    def read_in_new_session():
        replica.reopen()
        with contextlib.suppress(AssertionError):
            replica.read_until(lambda: (101,) in replica.rows["orders"], timeout=3)
        return (101,) in replica.rows["orders"]

    monkeypatch.setattr(commit_gate, "STANDBY_TIMEOUT_SECONDS", 4)
    with pair.replicate() as replica:
        pair.standby_server.kill()
        pair.primary.execute(
            f"INSERT INTO orders SELECT 100 + n, n, repeat('x', 7000) FROM generate_series(1, {row_count}) n"
        )
        wait_until(read_in_new_session, timeout=30)


def test_slow_standby_is_skipped_although_no_single_part_waits_long(pair, monkeypatch):
    monkeypatch.setattr(commit_gate, "_MIN_STANDBY_WAIT_SECONDS", math.inf)
    with pair.replicate() as replica:
        monkeypatch.setattr(commit_gate, "STANDBY_TIMEOUT_SECONDS", 0.5)
        pair.replication_proxy.cut("blackhole")
        pair.primary.execute("INSERT INTO orders VALUES (101)")
        pair.primary.assert_replicated(replica)


@READERS
def test_commits_that_a_late_standby_has_are_published_without_the_later_ones(pair, monkeypatch, settings):
    """Otherwise the first commit of a part waits for twice the standby's delay."""
    monkeypatch.setattr(commit_gate, "STANDBY_TIMEOUT_SECONDS", math.inf)
    with pair.replicate(**settings) as replica:
        pair.primary.execute("INSERT INTO orders VALUES (101)")
        wait_for_standby(pair, replica.session.fetch_head()[1])
        pair.replication_proxy.cut("blackhole")
        pair.primary.execute("INSERT INTO orders VALUES (102)")
        replica.read_until(lambda: (101,) in replica.rows["orders"])
        read_for(replica, 1)
        assert (102,) not in replica.rows["orders"]
        pair.replication_proxy.restore()
        pair.primary.assert_replicated(replica)


@pytest.mark.parametrize("interval", [1, 4], ids=["checkpoints", "lookups"])
def test_late_standby_is_skipped_if_partition_events_postpone_every_version(pair, monkeypatch, interval):
    """After each event, a checkpoint takes one delay of the standby, and a snapshot for lookups another."""

    def truncate_partition(connection):
        connection.execute("TRUNCATE low; INSERT INTO low VALUES (1)")
        for _ in range(10 * interval):
            connection.execute("UPDATE orders SET amount = amount + 1 WHERE id = 1")
            time.sleep(0.1)

    def can_look_up_row():
        replica.session.fetch_head()  # Capture does this periodically.
        return replica.has_history() and (101,) in replica.rows["orders"]

    pair.primary.execute("""
        CREATE TABLE parts (id int PRIMARY KEY) PARTITION BY RANGE (id); ALTER TABLE parts OWNER TO capture;
        CREATE TABLE high PARTITION OF parts FOR VALUES FROM (10) TO (20);
        CREATE TABLE low PARTITION OF parts FOR VALUES FROM (0) TO (10);
        INSERT INTO parts VALUES (1), (11)""")
    with retain_history(pair.primary, "orders", "parts", source=create_postgres_source(pair.url)) as replica:
        monkeypatch.setattr(commit_gate, "STANDBY_TIMEOUT_SECONDS", 7)
        pair.replication_proxy.set_delay(2.5)
        with pair.primary.run_writer(truncate_partition):
            pair.primary.execute("TRUNCATE low; INSERT INTO orders VALUES (101)")
            replica.read_until(can_look_up_row)


def create_partitioned_table(database):
    database.execute("""
        CREATE TABLE parts (id int PRIMARY KEY) PARTITION BY RANGE (id); ALTER TABLE parts OWNER TO capture;
        CREATE TABLE low PARTITION OF parts FOR VALUES FROM (0) TO (10);
        CREATE TABLE high (id int PRIMARY KEY); INSERT INTO high VALUES (11)""")


@pytest.mark.parametrize("outage", ["pause", "restart"])
def test_outage_of_capture_is_no_delay_of_the_standby(pair, monkeypatch, outage):
    """The backlog is one version, so its old commit is unpublished although the standby has it."""
    create_partitioned_table(pair.primary)
    with pair.primary.replicate("parts", source=create_postgres_source(pair.url)) as replica:
        monkeypatch.setattr(commit_gate, "STANDBY_TIMEOUT_SECONDS", 10)
        monkeypatch.setattr(commit_gate, "_MIN_STANDBY_WAIT_SECONDS", 0)
        replica.catch_up()
        pair.primary.execute("INSERT INTO parts VALUES (1)")
        wait_for_standby(pair, replica.session.fetch_head()[1])
        time.sleep(10.5)
        pair.replication_proxy.cut("blackhole")
        pair.primary.execute("INSERT INTO parts VALUES (2)")
        if outage == "restart":
            replica.reopen()
        wait_until(lambda: [replica.read_batch(), describe_waits(replica)][1])
        for _ in range(10):
            replica.read_batch()
        assert (2,) not in replica.rows["parts"]


def test_late_standby_does_not_split_an_unobserved_backlog(pair):
    create_partitioned_table(pair.primary)
    with pair.primary.replicate("parts", source=create_postgres_source(pair.url)) as replica:
        replica.session.close()
        pair.primary.execute("ALTER TABLE parts ATTACH PARTITION high FOR VALUES FROM (10) TO (20)")
        pair.primary.execute("INSERT INTO parts VALUES (1)")
        pair.primary.execute("INSERT INTO parts VALUES (2)")
        wait_for_standby(pair, pair.primary.fetch_value("SELECT pg_current_wal_flush_lsn() - '0/0'"))
        pair.replication_proxy.cut("reset")
        pair.primary.execute("ALTER TABLE parts DETACH PARTITION high")
        pair.primary.execute("INSERT INTO parts VALUES (3)")
        replica.reopen()
        sent = "SELECT bool_and(sent_lsn = pg_current_wal_flush_lsn()) FROM pg_stat_replication"
        wait_until(lambda: pair.primary.fetch_value(sent))
        for _ in range(10):
            replica.read_batch(0.2)
        assert not replica.rows["parts"]
        pair.replication_proxy.restore()
        pair.primary.assert_replicated(replica)


def test_skipped_standby_that_is_several_probes_late_is_awaited_again(pair, monkeypatch):
    def write(connection):
        connection.execute("UPDATE orders SET amount = amount + 1 WHERE id = 1")
        time.sleep(0.02)

    with pair.replicate() as replica, pair.primary.run_writer(write):
        with monkeypatch.context() as patch:
            patch.setattr(commit_gate, "STANDBY_TIMEOUT_SECONDS", 0.5)
            pair.replication_proxy.cut("reset")
            replica.read_until(lambda: "to catch up" in describe_waits(replica))
        monkeypatch.setattr(primary_monitor, "_PROBE_INTERVAL_SECONDS", 1)
        pair.replication_proxy.set_delay(2.5)
        pair.replication_proxy.restore()
        replica.read_until(lambda: "to catch up" not in describe_waits(replica))


def test_skipped_standby_that_has_caught_up_is_awaited_from_the_start_of_a_session(pair, monkeypatch):
    monkeypatch.setattr(primary_monitor, "_PROBE_INTERVAL_SECONDS", 600)
    with pair.replicate() as replica:
        with monkeypatch.context() as patch:
            patch.setattr(commit_gate, "STANDBY_TIMEOUT_SECONDS", 0.5)
            pair.replication_proxy.cut("reset")
            pair.primary.execute("INSERT INTO orders VALUES (101)")
            pair.primary.assert_replicated(replica)
        pair.replication_proxy.restore()
        wait_for_standby(pair, replica.checkpoint.position.offset)
        pair.replication_proxy.cut("reset")
        pair.primary.execute("INSERT INTO orders VALUES (102)")
        replica.reopen()
        wait_until(lambda: [replica.read_batch(), "standby" in describe_waits(replica)][1])
        for _ in range(10):
            replica.read_batch()
        assert (102,) not in replica.rows["orders"]


@pytest.fixture
def unlisted_pair(pair, request):
    """The URL has only the primary, which shows the standby by its slot, or to a monitor by its sender."""
    pair.url = pair.url.replace(f",{pair.standby_name}", "")
    if getattr(request, "param", "slot") == "sender":
        pair.primary.execute("GRANT pg_monitor TO capture")
        remove_standby_slot(pair)
    return pair


def remove_standby_slot(pair):
    pair.standby_server.stop()
    pair.standby_server.settings["primary_slot_name"] = ""
    pair.standby_server.start()
    streams = (
        "SELECT count(replay_lsn) = 1 AND NOT bool_or(active) FROM pg_stat_replication, pg_replication_slots"
    )
    wait_until(lambda: pair.primary.fetch_value(streams))


@pytest.mark.parametrize("unlisted_pair", ["slot", "sender"], indirect=True)
@pytest.mark.parametrize("fault", ["blackhole", "reset"])
def test_standby_that_is_not_in_the_url_is_awaited(unlisted_pair, monkeypatch, fault):
    pair = unlisted_pair
    monkeypatch.setattr(commit_gate, "STANDBY_TIMEOUT_SECONDS", math.inf)
    with pair.replicate() as replica:
        pair.primary.execute("INSERT INTO orders VALUES (101)")
        pair.primary.assert_replicated(replica)
        pair.replication_proxy.cut(fault)
        pair.primary.execute("INSERT INTO orders VALUES (102)")
        read_for(replica, 1)
        replica.reopen()
        wait_until(lambda: [replica.read_batch(), "to flush the log" in describe_waits(replica)][1])
        assert (102,) not in replica.rows["orders"]
        assert not replica.session.describe_unknown_lag()
        monkeypatch.setattr(commit_gate, "STANDBY_TIMEOUT_SECONDS", 0.5)
        pair.primary.assert_replicated(replica)


def test_dropped_slot_is_not_awaited(unlisted_pair, monkeypatch):
    monkeypatch.setattr(commit_gate, "STANDBY_TIMEOUT_SECONDS", math.inf)
    with unlisted_pair.replicate() as replica:
        unlisted_pair.standby_server.stop()
        wait_until(lambda: not unlisted_pair.primary.fetch_value(IS_SLOT_ACTIVE))
        unlisted_pair.primary.execute("SELECT pg_drop_replication_slot('standby')")
        unlisted_pair.primary.execute("INSERT INTO orders VALUES (101)")
        unlisted_pair.primary.assert_replicated(replica)


def test_wal_archiver_and_abandoned_slot_are_not_awaited(unlisted_pair, monkeypatch, tmp_path):
    primary = unlisted_pair.primary
    monkeypatch.setattr(commit_gate, "STANDBY_TIMEOUT_SECONDS", math.inf)
    primary.execute(
        "SELECT pg_create_physical_replication_slot(name, true) FROM unnest('{old,wal}'::name[]) name"
    )
    command = [get_executable("pg_receivewal"), "-d", f"{primary.url}?application_name=archiver", "-S", "wal"]
    with subprocess.Popen(
        [*command, "-D", tempfile.mkdtemp(dir=tmp_path), "--status-interval=1"]
    ) as archiver:
        try:
            wait_until(lambda: primary.fetch_value("SELECT count(flush_lsn) = 2 FROM pg_stat_replication"))
            with unlisted_pair.replicate() as replica:
                primary.execute("INSERT INTO orders VALUES (101)")
                primary.assert_replicated(replica)
        finally:
            archiver.kill()


@pytest.mark.parametrize("is_promoted", [False, True])
def test_head_is_sufficient_only_while_no_host_can_have_been_promoted(pair, monkeypatch, is_promoted):
    """`crossfeed.wait_for` must not rely on the head even before the next probe of the hosts."""
    with pair.replicate() as replica:
        assert replica.session.is_head_sufficient()
        monkeypatch.setattr(primary_monitor, "_PROBE_INTERVAL_SECONDS", 600)
        read_for(replica, 1)
        pair.query_proxy.cut("reset")
        if is_promoted:
            pair.standby.execute("SELECT pg_promote()")
            assert not replica.session.is_head_sufficient()
        else:
            wait_until(replica.session.is_head_sufficient)


@pytest.mark.parametrize("has_slot", [True, False])
def test_head_is_insufficient_once_the_only_host_leads_to_the_promoted_standby(
    unlisted_pair, monkeypatch, has_slot
):
    """As after a change in DNS, the established connections stay on the former primary."""
    pair, probe_server = unlisted_pair, primary_monitor.probe_server
    if not has_slot:
        remove_standby_slot(pair)
    monkeypatch.setattr(primary_monitor, "_PROBE_INTERVAL_SECONDS", 600)
    with pair.replicate() as replica, Database(pair.standby_server.url) as standby:
        standby.execute("SELECT pg_promote()")
        streams = "SELECT count(*) FROM pg_stat_replication WHERE application_name = 'walreceiver'"
        wait_until(lambda: not pair.primary.fetch_value(streams))
        assert replica.session.is_head_sufficient()
        monkeypatch.setattr(
            primary_monitor, "probe_server", functools.partial(probe_server, port=pair.standby_server.port)
        )
        assert not replica.session.is_head_sufficient()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only the next probe of the URL shows it")
def test_head_is_insufficient_while_the_promoted_standby_seems_connected(unlisted_pair, monkeypatch):
    pair = unlisted_pair
    monkeypatch.setattr(primary_monitor, "_PROBE_INTERVAL_SECONDS", 600)
    with pair.replicate() as replica:
        pair.replication_proxy.cut("blackhole")
        pair.standby.execute("SELECT pg_promote()")
        probe_server = functools.partial(primary_monitor.probe_server, port=pair.standby_server.port)
        monkeypatch.setattr(primary_monitor, "probe_server", probe_server)
        assert not replica.session.is_head_sufficient()


def test_cascading_standby_is_not_recognized_by_a_slot_of_the_primary(pair, tmp_path):
    """Both standbys stream through a slot named `standby`, each on its own upstream server."""
    with create_standby(pair.standby, tmp_path / "cascading") as server, Proxy(server.port) as proxy:
        pair.url = pair.url.removesuffix("/postgres") + f",localhost:{proxy.port}/postgres"
        with pair.replicate() as replica, Database(server.url) as cascading:
            assert not replica.session.describe_unknown_lag()
            proxy.cut("reset")
            cascading.execute("SELECT pg_promote()")
            read_for(replica, 2)
            wait_until(lambda: f"localhost:{proxy.port}" in replica.session.describe_unknown_lag())


def test_check_names_a_standby_that_cannot_be_awaited(unlisted_pair, tmp_path):
    pair = unlisted_pair
    source = create_postgres_source(pair.url)
    assert "standby" not in "".join(source.list_warnings())
    remove_standby_slot(pair)
    result = run_command("check", write_config(tmp_path, {"erp": pair.url}, {"ids": "FROM erp.orders"}))
    assert result.returncode == 0, result.stdout
    assert "cannot wait for standby walreceiver" in " ".join(result.stdout.split())
    listing_url = pair.url.replace("/postgres", f",{pair.standby_name}/postgres")
    assert "standby" not in "".join(create_postgres_source(listing_url).list_warnings())
    pair.primary.execute("GRANT pg_monitor TO capture")
    assert "standby" not in "".join(source.list_warnings())
