"""`crossfeed verify` on wrong rows that the log keeps writing, or that no row of the view needs."""

from contextlib import contextmanager, nullcontext
from datetime import UTC, datetime

import pytest

from crossfeed.config.loader import load_config
from crossfeed.sources.valkey.source import ValkeySource
from crossfeed.storage.pipeline_storage import open_storage
from crossfeed.testbed.servers import PostgresServer
from crossfeed.verification.verifier import verify_view
from tests.background import run_repeatedly
from tests.cli.support import execute_sql
from tests.sources.valkey.support import build_server, connect
from tests.system.rebuild.support import ObservedPipeline

pytestmark = [pytest.mark.system, pytest.mark.slow]

POSTGRES_CONFIG = """
views.cities.sql = "SELECT o.id, s.city FROM erp.orders o LEFT JOIN tms.sites s ON s.id = o.site_id"
sources.erp = {{ type = "postgres", urls = ["{0}"] }}
sources.tms = {{ type = "postgres", urls = ["{0}"], access = "lookup" }}
"""
VALKEY_CONFIG = """
storage.url = "data"
views.tiers.sql = "SELECT id, tier, points FROM crm.tiers"
[sources.crm]
type = "valkey"
urls = ["{0}"]
tables.tiers.key_pattern = "tier:{{id}}"
tables.tiers.columns = {{ id = "BIGINT", tier = "VARCHAR", points = "BIGINT" }}
"""
SCHEMA_SQL = """
CREATE TABLE orders (id int PRIMARY KEY, site_id int); INSERT INTO orders VALUES (1, 1), (2, 2), (3, -3);
CREATE TABLE sites (id int PRIMARY KEY, city text); INSERT INTO sites SELECT generate_series(1, 1000), 'Oslo'
"""
# PostgreSQL writes no log for a table that is marked as unlogged.
UNLOGGED_SQL = """
UPDATE pg_class SET relpersistence = 'u' WHERE oid = 'sites'::regclass;
DELETE FROM sites WHERE id = 2; INSERT INTO sites VALUES (-3, 'Faro');
UPDATE pg_class SET relpersistence = 'p' WHERE oid = 'sites'::regclass
"""
# Lookups read held snapshots, and a logged write lets capture release the earlier ones.
RELEASE_SNAPSHOTS_SQL = """
UPDATE sites SET city = city WHERE id = 1
RETURNING NOT EXISTS (SELECT FROM pg_stat_activity WHERE query ~ 'export_snapshot' AND xact_start < '{}')
"""
UNLOGGED_SCRIPT = """
redis.set_repl(redis.REPL_NONE)
redis.call('HSET', 'tier:1', 'tier', 'gold') redis.call('HSET', 'tier:2', 'points', 1000000)
"""


@pytest.fixture(scope="module")
def examples(tmp_path_factory):
    """The rows that `verify` reports, by view name, and the city of an order that follows it."""

    def increment_points():
        for index in range(3):
            client.hincrby(f"tier:{index}", "points")

    def list_examples(view_name):
        results = verify_view(config := load_config(path), open_storage(config), view_name, 60)
        return [example for result in results for item in result.differences for example in item.examples]

    directory = tmp_path_factory.mktemp("verify")
    with PostgresServer(directory / "postgres") as postgres, build_server(directory / "valkey") as valkey:
        client, path = connect(valkey), directory / "crossfeed.toml"
        path.write_text(POSTGRES_CONFIG.format(postgres.url) + VALKEY_CONFIG.format(valkey.url))
        execute_sql(postgres.url, SCHEMA_SQL)
        increment_points()
        with ObservedPipeline(path, worker_count=1) as pipeline:
            for view_name in ("tiers", "cities"):
                pipeline.wait_for_status(view_name, "fresh")
            execute_sql(postgres.url, "DELETE FROM orders WHERE id > 1")
            pipeline.wait_for(lambda: pipeline.query("SELECT id FROM cities") == [(1,)])
            execute_sql(postgres.url, UNLOGGED_SQL)
            release_sql = RELEASE_SNAPSHOTS_SQL.format(datetime.now(UTC))
            client.eval(UNLOGGED_SCRIPT, 0)
            with run_repeatedly(increment_points, 0.005):
                results = {view_name: list_examples(view_name) for view_name in ("tiers", "cities")}
            pipeline.wait_for(lambda: execute_sql(postgres.url, release_sql) == [(True,)])
            execute_sql(postgres.url, "INSERT INTO orders VALUES (4, -3)")
            rows = pipeline.wait_for(lambda: pipeline.query("SELECT city FROM cities WHERE id = 4"))
            return results | {"later cities": rows}


def test_wrong_field_is_found_although_the_log_repeats_it(examples):
    assert examples["tiers"][:1] == ['id = 1: tier is NULL in the mirror and "gold" in the source']


def test_deleted_row_is_found_although_its_key_has_no_reference(examples):
    assert examples["cities"] == ["id = 2"]


def test_inserted_row_that_verify_does_not_compare_joins_its_keys_next_reference(examples):
    assert examples["later cities"] == [("Faro",)]


def test_wrong_counter_is_found_while_it_is_incremented(examples):
    assert any(example.startswith("id = 2: points") for example in examples["tiers"])


def test_right_counter_is_not_reported_while_it_is_incremented(examples):
    assert not any(example.startswith("id = 0") for example in examples["tiers"])


@pytest.mark.parametrize("is_reverted", [False, True])
def test_counter_is_found_although_its_error_equals_its_increments_until_the_first_read(
    tmp_path, monkeypatch, is_reverted
):
    """A reverted increment is in no checkpoint, because capture is paused until the read has ended."""

    @contextmanager
    def increment_before_first_read(source, table):
        monkeypatch.setattr(ValkeySource, "open_table_reader", open_table_reader)
        with pipeline.pause_role("capture") if is_reverted else nullcontext():
            client.hincrby("tier:1", "points")
            with open_table_reader(source, table) as reader:
                yield reader
            if is_reverted:
                client.hincrby("tier:1", "points", -1)

    path, open_table_reader = tmp_path / "crossfeed.toml", ValkeySource.open_table_reader
    with build_server(tmp_path / "valkey") as server:
        path.write_text(VALKEY_CONFIG.format(server.url))
        client = connect(server)
        client.hset("tier:1", "points", 5)
        with ObservedPipeline(path, worker_count=1) as pipeline:
            pipeline.wait_for_status("tiers", "fresh")
            client.hincrby("tier:1", "points")  # Capture learns the stream's database.
            pipeline.wait_for(lambda: pipeline.query("SELECT points FROM tiers") == [(6,)])
            client.eval("redis.set_repl(redis.REPL_NONE) redis.call('HINCRBY', 'tier:1', 'points', -1)", 0)
            monkeypatch.setattr(ValkeySource, "open_table_reader", increment_before_first_read)
            results = verify_view(config := load_config(path), open_storage(config), "tiers", 60)
            assert any(result.differences for result in results)


def test_missing_or_extra_field_is_found_although_the_log_writes_its_row_after_the_first_read(
    tmp_path, monkeypatch
):
    @contextmanager
    def write_after_first_read(source, table):
        monkeypatch.setattr(ValkeySource, "open_table_reader", open_table_reader)
        with open_table_reader(source, table) as reader:
            yield reader
        for index in range(1, 6):
            client.hset(f"tier:{index}", "points", 7)
        client.hdel("tier:3", "points")
        client.delete("tier:5")

    script = "redis.set_repl(redis.REPL_NONE) redis.call('HSET', 'tier:1', 'tier', 'gold') "
    script += "redis.call('DEL', 'tier:2', 'tier:3')"
    path, open_table_reader = tmp_path / "crossfeed.toml", ValkeySource.open_table_reader
    with build_server(tmp_path / "valkey") as server:
        path.write_text(VALKEY_CONFIG.format(server.url))
        client = connect(server)
        with ObservedPipeline(path, worker_count=1) as pipeline:
            pipeline.wait_for_status("tiers", "fresh")
            for index in range(2, 6):
                client.hset(f"tier:{index}", mapping={"tier": "gold", "points": 5})
            pipeline.wait_for(lambda: len(pipeline.query("SELECT id FROM tiers")) == 4)
            client.eval(script, 0)
            monkeypatch.setattr(ValkeySource, "open_table_reader", write_after_first_read)
            results = verify_view(config := load_config(path), open_storage(config), "tiers", 60)
            assert [text for result in results for item in result.differences for text in item.examples] == [
                "id = 3",
                'id = 1: tier is NULL in the mirror and "gold" in the source',
                'id = 2: tier is "gold" in the mirror and NULL in the source',
            ]
