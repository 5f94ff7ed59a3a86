"""The status shows the cause of each shard's last repair, and how many rows it changed."""

import json
import shutil
from contextlib import ExitStack

import pyarrow as pa
import urllib3

from crossfeed.testbed.servers import PostgresServer
from tests.rebuild.support import ObservedPipeline
from tests.rebuild.test_database_identity import write_config
from tests.sources.delta.lake import Lake
from tests.sources.postgres.database import Database, create_standby
from tests.sources.valkey.support import build_server, connect, run_commands
from tests.waiting import wait_until

VALKEY_TABLES = 'tables.items = { key_pattern = "item:{id}", columns = { id = "BIGINT" } }'


def wait_for_ids(pipeline, expected_ids):
    expected_rows = [(item_id,) for item_id in expected_ids]
    pipeline.wait_for(lambda: pipeline.query("SELECT id FROM items ORDER BY id") == expected_rows)
    pipeline.wait_for_status("items", "fresh")


def assert_last_repair(pipeline, cause_part, changed_row_count):
    def fetch_status():
        try:
            status = json.loads(pipeline.run_command("status", "--json"))
        except AssertionError:  # The sample still shows the view as stale.
            return None
        return status if status["sources"][0]["last_repair"] else None

    status = wait_until(fetch_status)
    repair = status["sources"][0]["last_repair"]
    assert cause_part in repair["cause"] and repair["changed_row_count"] == changed_row_count
    (table,) = [part for part in pipeline.run_command("status").split("\n\n") if "Last repairs" in part]
    source, _, _, count_text, *_ = table.splitlines()[2].split()
    assert (source, count_text) == ("shop/0", str(changed_row_count)) and cause_part in " ".join(
        table.split()
    )
    page = urllib3.request("GET", status["page_url"]).data.decode().partition("Last repairs")[2]
    assert cause_part in page and f">{changed_row_count}<" in page.partition("</table>")[0]


def test_physical_copy_behind_the_same_url(tmp_path):
    with ExitStack() as stack:
        server = stack.enter_context(PostgresServer(tmp_path / "original"))
        with Database(server.url) as original:
            original.execute(
                "CREATE TABLE items (id int PRIMARY KEY); INSERT INTO items VALUES (1), (2), (3)"
            )
            copy = stack.enter_context(create_standby(original, tmp_path / "copy"))
        with Database(copy.url) as database:
            database.execute("SELECT pg_promote()")
            database.execute("DELETE FROM items WHERE id > 1; INSERT INTO items VALUES (4)")
        pipeline = stack.enter_context(ObservedPipeline(write_config(tmp_path, "postgres", [server.url]), 1))
        wait_for_ids(pipeline, [1, 2, 3])
        assert pipeline.read_capture("shop").last_repair is None
        server.stop()
        copy.stop()
        copy.port = server.port
        copy.start()
        wait_for_ids(pipeline, [1, 4])
        assert_last_repair(pipeline, "slot", 3)


def test_other_delta_table_behind_the_same_url(tmp_path):
    lake = Lake(tmp_path / "lake")
    lake.create(pa.table({"id": [1, 2, 3]}), "items")
    Lake(tmp_path / "other").create(pa.table({"id": [1, 4]}), "items")
    path = write_config(tmp_path, "delta", [str(tmp_path / "lake")], 'tables.items.primary_key = ["id"]')
    with ObservedPipeline(path, 1) as pipeline:
        wait_for_ids(pipeline, [1, 2, 3])
    shutil.rmtree(tmp_path / "lake")
    (tmp_path / "other").rename(tmp_path / "lake")
    with ObservedPipeline(path, 1) as pipeline:
        wait_for_ids(pipeline, [1, 4])
        assert_last_repair(pipeline, "items", 3)


def test_other_valkey_server_behind_the_same_url(tmp_path):
    with build_server(tmp_path / "original") as server, build_server(tmp_path / "other") as other:
        run_commands(connect(server), "HSET item:1 a 1; HSET item:2 a 1; HSET item:3 a 1")
        run_commands(connect(other), "HSET item:1 a 1; HSET item:4 a 1; SAVE")
        path = write_config(tmp_path, "valkey", [server.url], VALKEY_TABLES)
        with ObservedPipeline(path, 1) as pipeline:
            wait_for_ids(pipeline, [1, 2, 3])
            assert pipeline.read_capture("shop").last_repair is None
            server.kill()
            other.kill()
            other.port = server.port
            other.start()
            wait_for_ids(pipeline, [1, 4])
        with ObservedPipeline(path, 1) as pipeline:  # The summary survives a restart.
            wait_for_ids(pipeline, [1, 4])
            assert_last_repair(pipeline, "replication", 3)


def test_valkey_failover_that_reverts_published_writes(tmp_path):
    with build_server(tmp_path / "primary") as primary, build_server(tmp_path / "standby") as standby:
        run_commands(connect(primary), "CONFIG SET repl-diskless-sync-delay 0; HSET item:1 a 1")
        run_commands(connect(standby), f"REPLICAOF 127.0.0.1 {primary.port}")
        wait_until(lambda: connect(standby).exists("item:1"))
        run_commands(connect(standby), "REPLICAOF NO ONE")
        run_commands(connect(primary), "HSET item:2 a 1; HSET item:3 a 1")
        with ObservedPipeline(write_config(tmp_path, "valkey", [primary.url], VALKEY_TABLES), 1) as pipeline:
            wait_for_ids(pipeline, [1, 2, 3])
            write_config(tmp_path, "valkey", [standby.url], VALKEY_TABLES)
            assert pipeline.reload()
            wait_for_ids(pipeline, [1])
            assert_last_repair(pipeline, "failover", 2)
