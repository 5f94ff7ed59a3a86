"""A PostgreSQL table without a key. The tests share one pipeline, and run in order."""

import itertools
from contextlib import contextmanager
from decimal import Decimal

import psycopg
import pytest

from crossfeed.sources.postgres.client.transactions import parse_lsn
from crossfeed.testbed.servers import PostgresServer
from tests.background import run_repeatedly
from tests.system.pipeline.damage import StoredRows, run_verify
from tests.system.rebuild.support import Shop, drop_slot

pytestmark = [pytest.mark.system, pytest.mark.slow]

ROW_COUNT = 20_000
VIEWS = {
    "named": "SELECT e.kind, k.name FROM shop.events e LEFT JOIN shop.kinds k ON k.id = e.kind",
    "freight": "SELECT kind, amount FROM shop.events",
}


@pytest.fixture(scope="module")
def shop(tmp_path_factory):
    directory = tmp_path_factory.mktemp("shop")
    with PostgresServer(directory / "postgres") as server:
        shop = Shop(server.url, directory)
        shop.execute(f"""
            CREATE TABLE kinds (id int PRIMARY KEY, name text);
            INSERT INTO kinds VALUES (0, 'zero'), (1, 'one');
            CREATE TABLE events (kind int, amount numeric(9, 2), note text);
            ALTER TABLE events REPLICA IDENTITY FULL;
            INSERT INTO events
            SELECT n % 3, nullif(n % 50, 0), n % 7 FROM generate_series(1, {ROW_COUNT}) n""")
        shop.views = VIEWS
        shop.write_config()
        try:
            yield shop
        finally:
            shop.pipeline.kill()


@contextmanager
def write_duplicates(shop):
    """Each transaction replaces a row by a duplicate of others. Afterwards, check all views."""

    def replace_row():
        number = next(numbers)
        connection.execute(
            f"DELETE FROM events WHERE ctid = (SELECT ctid FROM events OFFSET {number % 500} LIMIT 1);"
            f"INSERT INTO events VALUES ({number % 2}, {number % 5}, '1')"
        )

    numbers = itertools.count()
    with psycopg.connect(shop.url, autocommit=True) as connection, run_repeatedly(replace_row, 0.002):
        yield
    shop.wait_until_exact()


def wait_for_present(shop):
    """Wait until each view includes the present commits. Every version on the way must have all rows."""
    [(lsn,)] = shop.execute("SELECT pg_current_wal_lsn()::text")

    def has_reached(name):
        assert shop.pipeline.query(f"SELECT count(*) FROM {name}") in (None, [(ROW_COUNT,)])
        rows = shop.pipeline.query("SELECT position FROM crossfeed.positions WHERE view_name = %s", name)
        return rows and parse_lsn(rows[0][0]) >= parse_lsn(lsn)

    shop.pipeline.wait_for(lambda: all([*map(has_reached, shop.views)]))


def test_duplicates_are_written_during_the_backfill(shop):
    with write_duplicates(shop):
        shop.pipeline.start()
        wait_for_present(shop)


def test_roles_restart(shop):
    with write_duplicates(shop):
        for role in ("capture", "worker", "coordinator"):
            shop.pipeline.kill_role(role)
        wait_for_present(shop)


def test_later_views_copy_one_mirror_or_read_a_snapshot(shop):
    with write_duplicates(shop):
        shop.set_views(
            **VIEWS, copied="SELECT amount FROM shop.events", scanned="SELECT kind, note FROM shop.events"
        )
        wait_for_present(shop)
    origin_builds = {item.name: item.origin_builds for item in shop.pipeline.read_views().catalog.definitions}
    assert origin_builds["copied"] and not origin_builds["scanned"]


def test_capture_crashes_during_a_snapshot(shop):
    with write_duplicates(shop):
        shop.pipeline.wait_for(lambda: not shop.pipeline.read_capture("shop").backfills)
        shop.set_views(**VIEWS, late="SELECT * FROM shop.events")
        shop.pipeline.wait_for(lambda: shop.pipeline.read_capture("shop").backfills or shop.read_rows("late"))
        shop.pipeline.kill_role("capture")
        wait_for_present(shop)


def test_lost_log_is_repaired_and_the_mirrors_are_verified(shop):
    with write_duplicates(shop):
        with shop.pipeline.pause_role("capture"):
            drop_slot(shop.url)
            shop.execute("UPDATE events SET amount = 1 WHERE amount = 49 AND ctid > '(50,0)'")
        wait_for_present(shop)
        shop.pipeline.run_command("verify", "--view", "named")
    assert shop.pipeline.read_generations("named", "shop") == [2]


def test_verify_reports_a_missing_copy_and_repairs_it(shop):
    shop.pipeline.stop()
    mirror = StoredRows(shop.pipeline.config_path, "shop_events")
    mirror.commit_layer(deleted=[mirror.find_rows("amount", Decimal(30))[:1]])
    shop.pipeline.start()
    shop.pipeline.wait_for_status("freight", "fresh")
    exit_code, output = run_verify(shop.pipeline.config_path, "--view", "freight")
    assert exit_code == 3 and "amount = 30.00: copy_count is" in output, output
    run_verify(shop.pipeline.config_path, "--view", "freight", "--repair")
    shop.pipeline.run_command("verify", "--view", "freight")
    shop.wait_until_exact("freight")
