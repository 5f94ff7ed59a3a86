import contextlib
import shutil
import threading
from unittest.mock import Mock

import psycopg
import pytest

from crossfeed.model.errors import LogGapError, TransientError
from crossfeed.sources.postgres.client.connection import probe_server
from crossfeed.sources.postgres.ddl import blocked_tables
from crossfeed.sources.postgres.failover import primary_monitor
from crossfeed.sources.rate_limit import ThrottledError
from crossfeed.testbed.proxy import Proxy
from crossfeed.testbed.servers import PostgresServer
from crossfeed.testbed.servers.ports import LOOPBACK_HOST
from tests.sources.postgres.database import Database, create_postgres_source, create_standby
from tests.sources.postgres.ddl.test_table_isolation import IsolatingReplica
from tests.waiting import wait_until

pytestmark = [pytest.mark.integration, pytest.mark.slow]

FILL_LOG = "CREATE TABLE other AS SELECT generate_series(1, 100000)"


@pytest.fixture
def primary(tmp_path):
    with PostgresServer(tmp_path / "primary") as server, Database(server.url) as database:
        database.create_orders()
        database.server = server
        yield database


@pytest.fixture
def standby(primary, tmp_path):
    with create_standby(primary, tmp_path / "standby") as server, Database(server.url) as database:
        yield database


def stop_session(database, replica):
    replica.session.close()
    wait_until(
        lambda: not database.fetch_value("SELECT bool_or(active) FROM pg_replication_slots WHERE plugin > ''")
    )


def wait_for_replay(primary, standby):
    lsn = primary.fetch_value("SELECT pg_current_wal_flush_lsn()")
    wait_until(lambda: standby.fetch_value("SELECT pg_last_wal_replay_lsn() >= %s", [lsn]))


def synchronize_slot(primary, standby, replica):
    def is_synchronized():
        primary.execute("SELECT pg_log_standby_snapshot()")
        wait_for_replay(primary, standby)
        standby.execute("SELECT pg_sync_replication_slots()")
        return standby.fetch_value("SELECT bool_or(synced AND NOT temporary) FROM pg_replication_slots")

    replica.read_until(is_synchronized)


@pytest.mark.parametrize(
    ("statements", "cause"),
    [
        (["SELECT pg_drop_replication_slot(%s)"], "does not exist"),
        (
            [
                "SELECT pg_drop_replication_slot(%s)",
                "SELECT pg_create_logical_replication_slot(%s, 'pgoutput')",
            ],
            "past the checkpoint",
        ),
        (["SELECT pg_replication_slot_advance(%s, pg_current_wal_lsn())"], "past the checkpoint"),
    ],
)
def test_dropped_recreated_or_advanced_slot_is_a_gap(orders, statements, cause):
    with orders.replicate("orders") as replica:
        stop_session(orders, replica)
        orders.execute("DELETE FROM orders")
        for statement in statements:
            orders.execute(statement, [orders.object_name])
        with pytest.raises(LogGapError, match=cause):
            replica.reopen()


def test_slot_past_its_wal_limit_is_a_gap(primary):
    primary.execute("ALTER SYSTEM SET max_slot_wal_keep_size = 0")
    primary.execute("SELECT pg_reload_conf()")
    with primary.replicate("orders") as replica:
        stop_session(primary, replica)
        for _ in range(3):
            primary.execute("UPDATE orders SET amount = 0; SELECT pg_switch_wal()")
            primary.execute("CHECKPOINT")
        with pytest.raises(LogGapError, match="is lost"):
            replica.reopen()


def test_other_cluster_with_the_same_slot_name_is_a_gap(orders, primary):
    with primary.replicate("orders"), orders.replicate("orders") as replica:
        replica.source = primary.source
        with pytest.raises(LogGapError, match="system identifier"):
            replica.reopen()


def test_failover_to_a_synchronized_standby_has_no_gap(primary, standby):
    primary.require_version(17)
    with primary.replicate("orders") as replica:
        synchronize_slot(primary, standby, replica)
        primary.execute("UPDATE orders SET amount = amount + 1")
        primary.assert_replicated(replica)
        primary.execute("DELETE FROM orders WHERE id > 50")
        wait_for_replay(primary, standby)
        primary.server.kill()
        replica.source = standby.source
        with pytest.raises(TransientError, match="hot standby"):
            replica.reopen()
        standby.execute("SELECT pg_promote()")
        standby.execute("INSERT INTO orders VALUES (1000, 0, 'after promotion')")
        for _ in range(2):
            replica.reopen()
            standby.assert_replicated(replica)


def test_failover_ends_the_wait_for_a_new_tables_open_writer(primary, standby, monkeypatch):
    primary.require_version(17)
    monkeypatch.setattr(blocked_tables, "MAX_WAIT_SECONDS", 0.1)
    primary.execute("CREATE TABLE rates (id int PRIMARY KEY)")
    with IsolatingReplica(primary.source, [primary.describe("orders")]) as replica:
        replica.backfill()
        synchronize_slot(primary, standby, replica)
        with contextlib.closing(primary.connect()) as writer:
            writer.execute("BEGIN; INSERT INTO rates VALUES (1)")
            replica.tables["rates"] = primary.describe("rates")
            replica.reopen()
            replica.catch_up()
            assert list(replica.table_errors) == ["rates"]
            wait_for_replay(primary, standby)
            primary.server.kill()
        standby.execute("SELECT pg_promote()")
        replica.source = standby.source
        replica.reopen()
        replica.catch_up()
        assert not replica.table_errors and not replica.table_gaps
        standby.execute("INSERT INTO rates VALUES (2)")
        standby.assert_replicated(replica)


def test_failover_that_loses_captured_commits_is_a_gap(primary, standby):
    primary.require_version(17)
    with primary.replicate("orders") as replica:
        synchronize_slot(primary, standby, replica)
        standby.execute("SELECT pg_promote()")
        primary.execute("DELETE FROM orders")
        primary.assert_replicated(replica)
        standby.execute("INSERT INTO orders SELECT generate_series(101, 5000)")
        replica.source = standby.source
        with pytest.raises(LogGapError, match="diverged"):
            replica.reopen()


def test_slot_recreated_after_failover_is_a_gap(primary, standby):
    with primary.replicate("orders") as replica:
        stop_session(primary, replica)
        primary.execute("DELETE FROM orders")
        wait_for_replay(primary, standby)
        standby.execute("SELECT pg_promote()")
        standby.execute("SELECT pg_create_logical_replication_slot(%s, 'pgoutput')", [standby.object_name])
        replica.source = standby.source
        with pytest.raises(LogGapError, match="past the checkpoint"):
            replica.reopen()


@pytest.mark.parametrize(
    ("lost_write", "later_write"),
    [
        ("UPDATE orders SET amount = 0", "SELECT 1"),
        ("UPDATE orders SET amount = 0", FILL_LOG),
        (FILL_LOG, f"DELETE FROM orders; COMMIT; {FILL_LOG}; INSERT INTO other TABLE other"),
    ],
)
def test_server_restored_from_an_older_copy_is_a_gap(primary, tmp_path, lost_write, later_write):
    with primary.replicate("orders") as replica:
        replica.session.close()
        primary.server.stop()
        restored = PostgresServer(tmp_path / "restored")
        shutil.copytree(primary.server.data_directory, restored.data_directory)
        primary.server.start()
        with Database(primary.url) as database:
            database.execute(lost_write)
            replica.reopen()
            database.assert_replicated(replica)
        with restored, Database(restored.url) as database:
            database.execute(later_write)
            replica.source = database.source
            with pytest.raises(LogGapError, match="diverged"):
                replica.reopen()
                replica.read_until(lambda: True)


def test_chunk_is_not_read_from_another_primary_than_the_log(primary, standby):
    with Proxy(primary.server.port) as proxy:
        hosts = f"{LOOPBACK_HOST}:{proxy.port},{LOOPBACK_HOST}:{standby.connection.info.port}"
        source = create_postgres_source(f"postgresql://postgres@{hosts}/postgres")
        with primary.replicate("orders", source=source) as replica:
            table = replica.tables["orders"]
            [descriptor] = replica.session.plan_backfill(table, replica.checkpoint)
            standby.execute("SELECT pg_promote()")
            standby.execute("DELETE FROM orders")
            proxy.cut("reset")
            # The first call finds the pooled connection closed, and the second opens another.
            for _ in range(2):
                with pytest.raises(TransientError) as error:
                    replica.session.read_chunk(table, descriptor)
            assert "another server" in str(error.value)


@pytest.mark.parametrize("method", ["stop", "kill"])
def test_server_restart_is_transient(primary, method):
    with primary.replicate("orders") as replica:
        primary.execute("DELETE FROM orders WHERE id > 50")
        if method == "stop":
            primary.assert_replicated(replica)
        getattr(primary.server, method)()
        with pytest.raises(TransientError):
            replica.read_until(lambda: False)
        primary.server.start()
        replica.reopen()
        with Database(primary.url) as database:
            database.assert_replicated(replica)


@pytest.mark.parametrize("mode", ["reset", "blackhole"])
def test_network_failure_is_transient(orders, server, mode):
    with Proxy(server.port) as proxy:
        source = create_postgres_source(proxy.rewrite_url(orders.url))
        with orders.replicate("orders", source=source) as replica:
            proxy.cut(mode)
            orders.execute("DELETE FROM orders WHERE id > 50")
            with pytest.raises(TransientError):
                replica.read_until(lambda: False)
            proxy.restore()
            replica.reopen()
            orders.assert_replicated(replica)


def test_resumption_writes_no_temporary_file(orders):
    orders.execute(f"ALTER DATABASE {orders.connection.info.dbname} SET temp_file_limit = '1MB'")
    with orders.replicate("orders") as replica:
        replica.acknowledges = False
        orders.execute("INSERT INTO orders SELECT n, n, repeat('x', 500) FROM generate_series(101, 30000) n")
        replica.catch_up()
        replica.reopen()
        orders.execute("DELETE FROM orders WHERE id % 100 = 0")
        orders.assert_replicated(replica)


@pytest.mark.parametrize("event", ["dropped partition", "new slot", "new table"])
def test_restore_that_loses_no_captured_commit_is_a_gap(primary, tmp_path, event):
    primary.execute("""
        CREATE TABLE parts (id int PRIMARY KEY) PARTITION BY RANGE (id);
        CREATE TABLE parts_0 PARTITION OF parts FOR VALUES FROM (0) TO (10);
        CREATE TABLE parts_1 PARTITION OF parts FOR VALUES FROM (10) TO (20);
        INSERT INTO parts VALUES (1), (11)""")
    with primary.replicate("parts") as replica:
        replica.session.close()
        primary.server.stop()
        restored = PostgresServer(tmp_path / "restored")
        shutil.copytree(primary.server.data_directory, restored.data_directory)
        primary.server.start()
        with Database(primary.url) as database:
            if event == "dropped partition":
                database.execute("DROP TABLE parts_1")
            elif event == "new slot":
                database.execute("DELETE FROM parts")
                replica.checkpoint, replica.state = None, []
            else:
                database.execute("DELETE FROM orders")
                replica.tables["orders"] = database.describe("orders")
            replica.reopen()
            replica.catch_up()
        with restored, Database(restored.url) as database:
            database.execute(FILL_LOG)
            replica.source = database.source
            with pytest.raises(LogGapError, match="diverged"):
                replica.reopen()


@pytest.mark.parametrize("last_write", ["SELECT 1", "DELETE FROM orders WHERE id > 50"])
def test_unconfirmed_checkpoint_resumes_with_one_wal_sender(primary, last_write):
    with primary.replicate("orders") as replica, contextlib.ExitStack() as other_clients:
        for _ in range(int(primary.fetch_value("SHOW max_wal_senders")) - 1):
            other_clients.enter_context(psycopg.connect(primary.url, replication="database"))
        stop_session(primary, replica)
        replica.acknowledges = False
        primary.execute("CREATE TABLE rates (id int PRIMARY KEY)")
        replica.tables["rates"] = primary.describe("rates")
        replica.reopen()
        primary.execute(last_write)
        replica.catch_up()
        replica.reopen()
        primary.execute("INSERT INTO rates VALUES (1)")
        primary.assert_replicated(replica)


def test_partition_that_was_attached_before_a_crash_is_read(tmp_path):
    with PostgresServer(tmp_path / "server") as server, Database(server.url) as database:
        database.execute("CREATE TABLE parts (id int PRIMARY KEY) PARTITION BY LIST (id)")
        with database.replicate("parts") as replica:
            database.execute("""
                CREATE TABLE new (LIKE parts INCLUDING ALL); INSERT INTO new VALUES (1);
                ALTER TABLE parts ATTACH PARTITION new FOR VALUES IN (1)""")
            server.discard()
            server.start()
            replica.reopen()
            replica.catch_up()
            assert list(replica.rows["parts"]) == [(1,)]


def test_running_session_notices_a_second_writable_host(primary, tmp_path, monkeypatch):
    monkeypatch.setattr(primary_monitor, "_PROBE_INTERVAL_SECONDS", 0.1)
    with create_standby(primary, tmp_path / "standby") as server, Database(server.url) as promoted:
        url = primary.url.replace(
            f":{primary.server.port}", f":{primary.server.port},127.0.0.1:{server.port}"
        )
        with primary.replicate("orders", source=create_postgres_source(url)) as replica:
            promoted.execute("SELECT pg_promote()")
            with pytest.raises(TransientError, match="accept writes"):
                replica.read_until(lambda: False)


def test_connection_limit_is_throttling_whatever_the_last_host_answers(primary):
    primary.execute("CREATE ROLE limited LOGIN CONNECTION LIMIT 0")
    with Proxy(primary.server.port) as unreachable:
        unreachable.cut("reset")
        hosts = f"{LOOPBACK_HOST}:{primary.server.port},{LOOPBACK_HOST}:{unreachable.port}"
        source = create_postgres_source(f"postgresql://limited@{hosts}/postgres")
        with pytest.raises(ThrottledError, match="too many connections"):
            probe_server(source.context, threading.Event())


def test_running_session_notices_that_its_only_host_leads_to_a_new_primary(primary, standby, monkeypatch):
    monkeypatch.setattr(primary_monitor, "_PROBE_INTERVAL_SECONDS", 0.1)
    monkeypatch.setenv("PGPORT", str(primary.server.port))  # Like a proxy, it routes only new connections.
    source = create_postgres_source(primary.url.replace(f":{primary.server.port}", ""))
    with primary.replicate("orders", source=source) as replica:
        standby.execute("SELECT pg_promote()")
        monkeypatch.setenv("PGPORT", str(standby.connection.info.port))
        with pytest.raises(TransientError, match="accept writes"):
            replica.read_until(lambda: False)


def test_standby_alias_and_unreachable_host_do_not_end_a_session(primary, standby, monkeypatch):
    monkeypatch.setattr(primary_monitor, "_PROBE_INTERVAL_SECONDS", 0.1)
    monkeypatch.setattr(primary_monitor, "probe_server", probe := Mock(wraps=primary_monitor.probe_server))
    with Proxy(primary.server.port) as alias, Proxy(primary.server.port) as unreachable:
        unreachable.cut("reset")
        ports = [primary.server.port, unreachable.port, standby.connection.info.port, alias.port]
        hosts = ",".join(f"{LOOPBACK_HOST}:{port}" for port in ports)
        source = create_postgres_source(f"postgresql://postgres@{hosts}/postgres?target_session_attrs=any")
        with primary.replicate("orders", source=source) as replica:
            replica.read_until(lambda: probe.call_count > len(ports))
            primary.assert_replicated(replica)


def test_former_primary_that_is_listed_first_is_not_followed(primary, tmp_path, monkeypatch):
    monkeypatch.setattr(primary_monitor, "_PROBE_INTERVAL_SECONDS", 3600)
    with create_standby(primary, tmp_path / "standby") as server, Database(server.url) as promoted:
        url = primary.url.replace(
            f":{primary.server.port}", f":{primary.server.port},127.0.0.1:{server.port}"
        )
        source = create_postgres_source(url)
        with primary.replicate("orders", source=source) as replica:
            primary.assert_replicated(replica)
        promoted.execute("SELECT pg_promote()")
        promoted.execute("INSERT INTO orders VALUES (101)")
        with pytest.raises(
            TransientError, match=f":{primary.server.port} and .*:{server.port} accept writes"
        ):
            replica.reopen()
        primary.server.stop()
        with promoted.replicate("orders", source=source) as replica:
            primary.server.start()
            replica.session._pool.connect().close()
            promoted.assert_replicated(replica)
            stop_session(promoted, replica)
            server.stop()
            with pytest.raises(TransientError, match="former primary"):
                replica.reopen()
            replica.source = primary.source
            with pytest.raises(LogGapError, match="has diverged"):
                replica.reopen()
