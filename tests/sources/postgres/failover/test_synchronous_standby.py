"""Capture is never a synchronous standby, and publishes no commit that waits for one."""

import time

import pytest

from crossfeed.model.errors import ConfigError
from crossfeed.testbed.servers import PostgresServer
from tests.sources.postgres.database import Database, create_postgres_source
from tests.waiting import wait_until

pytestmark = [pytest.mark.integration, pytest.mark.slow]


@pytest.fixture
def primary(tmp_path):
    with PostgresServer(tmp_path) as server, Database(server.url) as database:
        database.execute("SET synchronous_commit = local")
        database.create_orders()
        yield database


def set_standby_names(database, names):
    database.execute(f"ALTER SYSTEM SET synchronous_standby_names = '{names}'")
    database.execute("SELECT pg_reload_conf()")
    wait_until(lambda: database.fetch_value("SHOW synchronous_standby_names") == names)


def test_setting_that_matches_capture_is_refused(primary):
    tables = [primary.describe("orders")]
    for names in ("*", "ANY 1 (a,*)", '2("*", b)', "a, CrossFeed", 'FIRST 1 ("crossfeed")'):
        set_standby_names(primary, names)
        with pytest.raises(ConfigError, match="synchronous_standby_names"):
            primary.source.check_prerequisites(tables)
    set_standby_names(primary, 'ANY 1 (crossfeed_standby, "a,*")')
    primary.source.check_prerequisites(tables)


def test_later_setting_does_not_let_capture_confirm_a_commit(primary):
    def is_commit_waiting():
        return primary.fetch_value("SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'SyncRep'")

    with primary.replicate("orders") as replica:
        replica.acknowledges = False
        primary.execute("DELETE FROM orders WHERE id = 2")
        replica.catch_up()
        with primary.hold_commit_invisible("DELETE FROM orders WHERE id = 1"):
            replica.read_batch(0.2)
            set_standby_names(primary, "*")
            assert primary.fetch_value("SELECT sync_state FROM pg_stat_replication") == "async"
            with pytest.raises(ConfigError, match="synchronous_standby_names"):
                replica.session.acknowledge(replica.checkpoint)
            assert is_commit_waiting()
        wait_until(lambda: not primary.fetch_value("SHOW synchronous_standby_names"))
        replica.reopen()
        primary.assert_replicated(replica)


@pytest.mark.parametrize(
    ("settings", "sql", "seconds"),
    [
        ({}, "INSERT INTO orders VALUES (101)", 12),  # Longer than the WAL sender's timeout.
        ({"egress_cost_per_gb": 0.09}, "INSERT INTO orders VALUES (101)", 3),
        ({}, "INSERT INTO orders SELECT 100 + n, n, repeat('x', 7000) FROM generate_series(1, 11000) n", 3),
    ],
    ids=["stream", "poll", "large"],
)
def test_commit_that_no_synchronous_standby_has_confirmed_is_not_served(primary, settings, sql, seconds):
    with primary.replicate("orders", source=create_postgres_source(primary.url, **settings)) as replica:
        primary.execute("DELETE FROM orders WHERE id = 1")  # A confirmed commit in the same part of the log.
        with primary.hold_commit_invisible(sql):
            deadline = time.monotonic() + seconds
            while time.monotonic() < deadline:
                replica.read_batch()
            replica.read_until(lambda: (1,) not in replica.rows["orders"])
            assert replica.rows["orders"] == primary.read_rows(replica.tables["orders"])
        primary.assert_replicated(replica)
        assert (101,) in replica.rows["orders"]
