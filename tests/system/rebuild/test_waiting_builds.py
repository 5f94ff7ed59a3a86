"""A new build that waits for one source, or for a correction."""

import psycopg
import pytest
from msgspec.structs import replace

from crossfeed.catalog.digests import compute_sql_digest
from crossfeed.config.loader import load_config
from crossfeed.storage.owned_record import OwnedRecord
from crossfeed.storage.pipeline_storage import open_storage
from crossfeed.storage.records import CATALOG_KEY, Catalog
from crossfeed.testbed.servers import PostgresServer
from tests.cli.support import execute_sql, run_command, write_config
from tests.system.rebuild.support import ObservedPipeline

pytestmark = [pytest.mark.system, pytest.mark.slow]

TABLE_SQL = (
    "CREATE TABLE orders (id int PRIMARY KEY, amount int, note text); INSERT INTO orders VALUES (1, 10)"
)
VIEWS = {"amounts": "SELECT amount FROM east.orders"}
JOIN_SQL = "SELECT e.amount, e.note FROM east.orders e JOIN west.orders w ON w.id = e.id"


def test_build_that_waits_for_another_source_blocks_no_repair(tmp_path):
    with PostgresServer(tmp_path / "east") as east, PostgresServer(tmp_path / "west") as west:
        sources = {"east": east.url, "west": west.url}
        for url in sources.values():
            execute_sql(url, TABLE_SQL)
        with ObservedPipeline(write_config(tmp_path, sources, VIEWS), worker_count=1) as pipeline:
            pipeline.wait_for_status("amounts", "fresh")
            with pipeline.pause_role("compactor"):
                write_config(tmp_path, sources, VIEWS | {"pairs": JOIN_SQL})
                assert pipeline.reload()
                pipeline.wait_for(lambda: pipeline.list_builds("pairs"))
                west.stop()
                pipeline.wait_for(lambda: "view 'pairs': source 'west'" in pipeline.log_path.read_text())
            execute_sql(east.url, "ALTER TABLE orders ALTER amount TYPE int USING amount + 1")
            pipeline.wait_for(lambda: pipeline.query("SELECT amount FROM amounts") == [(11,)])
            west.start()
            pipeline.wait_for(lambda: pipeline.query("SELECT amount FROM pairs") == [(11,)])


def test_outdated_build_stops_while_an_error_blocks_its_successor(tmp_path):
    def mark_outdated(catalog):
        """The stored plan then stands for an earlier release's plan of the new SQL."""
        digest = compute_sql_digest(config, "amounts")
        return replace(
            catalog, definitions=(replace(catalog.definitions[0], sql_digest=digest, is_outdated=True),)
        )

    with PostgresServer(tmp_path / "east") as east:
        execute_sql(east.url, f"{TABLE_SQL}, (2, -1)")
        pipeline = ObservedPipeline(write_config(tmp_path, {"east": east.url}, VIEWS), worker_count=1)
        with pipeline:
            pipeline.wait_for_status("amounts", "fresh")
        views = {"amounts": "SELECT amount::UINTEGER AS amount FROM east.orders"}
        config = load_config(write_config(tmp_path, {"east": east.url}, views))
        OwnedRecord.acquire(open_storage(config).metadata, CATALOG_KEY, Catalog, mark_outdated)
        with pipeline:
            pipeline.wait_for_status("amounts", "stale", "waits for a correction")
            execute_sql(east.url, "DELETE FROM orders WHERE id = 2")
            pipeline.wait_for(lambda: pipeline.query("SELECT amount FROM amounts") == [(10,)])
            pipeline.wait_for_status("amounts", "fresh")


def test_repair_of_a_locked_table_blocks_no_other_repair(tmp_path):
    views = {name: f"SELECT amount FROM east.{name}" for name in ("orders", "rates")}
    with PostgresServer(tmp_path / "east") as east, psycopg.connect(east.url, autocommit=True) as locker:
        locker.execute("""
            CREATE TABLE orders (id int PRIMARY KEY, amount int) PARTITION BY RANGE (id);
            CREATE TABLE orders_0 PARTITION OF orders FOR VALUES FROM (0) TO (10);
            CREATE TABLE orders_1 (LIKE orders INCLUDING ALL); INSERT INTO orders_1 VALUES (11, 1);
            CREATE TABLE rates (LIKE orders INCLUDING ALL); INSERT INTO rates VALUES (1, 10)""")
        with ObservedPipeline(write_config(tmp_path, {"east": east.url}, views), worker_count=1) as pipeline:
            for name in views:
                pipeline.wait_for_status(name, "fresh")
            with pipeline.pause_role("capture"):
                locker.execute("ALTER TABLE orders ATTACH PARTITION orders_1 FOR VALUES FROM (10) TO (20)")
                locker.execute("BEGIN; LOCK orders_1")
            pipeline.wait_for(lambda: "comparing east.orders" in pipeline.log_path.read_text())
            execute_sql(east.url, "ALTER TABLE rates ALTER amount TYPE int USING amount + 1")
            pipeline.wait_for(lambda: pipeline.query("SELECT amount FROM rates") == [(11,)])
            locker.execute("COMMIT")
            pipeline.wait_for(lambda: pipeline.query("SELECT amount FROM orders") == [(1,)])


def test_backfill_of_a_locked_table_without_a_key_blocks_no_other_backfill(tmp_path):
    with PostgresServer(tmp_path / "east") as east, psycopg.connect(east.url, autocommit=True) as locker:
        locker.execute(f"""{TABLE_SQL};
            CREATE TABLE events (amount int, note text); ALTER TABLE events REPLICA IDENTITY FULL;
            INSERT INTO events VALUES (1, 'a')""")
        sources, views = {"east": east.url}, VIEWS | {"events": "SELECT amount FROM east.events"}
        with ObservedPipeline(write_config(tmp_path, sources, views), worker_count=1) as pipeline:
            for name in views:
                pipeline.wait_for_status(name, "fresh")
            views |= {f"{name}_notes": f"SELECT note FROM east.{name}" for name in ("events", "orders")}
            with pipeline.pause_role("capture"):
                write_config(tmp_path, sources, views)
                assert pipeline.reload()
                pipeline.wait_for(lambda: pipeline.list_builds("events_notes"))
                locker.execute("BEGIN; LOCK events")
            pipeline.wait_for(lambda: pipeline.query("SELECT note FROM orders_notes") == [(None,)])
            pipeline.wait_for(lambda: locker.execute("SELECT 1 FROM pg_locks WHERE NOT granted").fetchall())
            locker.execute("INSERT INTO events VALUES (1, 'a'); COMMIT")
            pipeline.wait_for(lambda: pipeline.query("SELECT note FROM events_notes") == [("a",)] * 2)
            assert "lock timeout" not in pipeline.log_path.read_text(), "the retry has ended the session"


def test_edit_that_an_error_blocks_releases_the_log(tmp_path):
    def is_blocked():
        return any(item.describe_settled_error() for item in pipeline.read_views().records.values())

    def has_released_log():
        execute_sql(east.url, "UPDATE orders SET amount = amount + 1")
        return pipeline.read_capture("east").log.first_sequence > blocked_sequence

    with PostgresServer(tmp_path / "east") as east:
        execute_sql(east.url, f"{TABLE_SQL}; UPDATE orders SET note = 'x'")
        sources = {"east": east.url}
        with ObservedPipeline(write_config(tmp_path, sources, VIEWS), worker_count=1) as pipeline:
            pipeline.wait_for_status("amounts", "fresh")
            write_config(tmp_path, sources, {"amounts": "SELECT amount, note::INT AS note FROM east.orders"})
            assert pipeline.reload()
            pipeline.wait_for(is_blocked)
            blocked_sequence = pipeline.read_capture("east").log.next_sequence
            pipeline.wait_for(has_released_log)
            expected = execute_sql(east.url, "UPDATE orders SET note = '7' RETURNING amount, 7")
            pipeline.wait_for(lambda: pipeline.query("SELECT * FROM amounts") == expected)


def test_forced_repair_stops_waiting_for_an_unreachable_source(tmp_path):
    with PostgresServer(tmp_path / "east") as east:
        execute_sql(east.url, TABLE_SQL)
        with ObservedPipeline(write_config(tmp_path, {"east": east.url}, VIEWS), worker_count=1) as pipeline:
            pipeline.wait_for_status("amounts", "fresh")
            east.stop()
            pipeline.wait_for_status("amounts", "stale")
            result = run_command(
                "verify", pipeline.config_path, "--repair", "--force", "--stall-timeout", "1"
            )
            assert result.returncode == 1 and "is not repaired yet" in result.stdout, result.stdout
            east.start()
            pipeline.wait_for(lambda: pipeline.list_builds("amounts") == [2])
