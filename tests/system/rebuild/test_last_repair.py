"""The status shows the cause of each shard's last repair, and how many rows it changed."""

import json
import shutil
import time
from contextlib import ExitStack
from types import SimpleNamespace

import pyarrow as pa
import pytest
import urllib3
from msgspec.structs import replace

from crossfeed.cluster.capture.repair_counter import RepairCounter
from crossfeed.model.positions import Checkpoint, Position
from crossfeed.model.schema import TableSchema
from crossfeed.storage.records import Backfill, CaptureRecord, ShardId
from crossfeed.storage.segments import Stream
from crossfeed.testbed.servers import PostgresServer
from tests.sources.delta.lake import Lake
from tests.sources.postgres.database import Database, create_standby
from tests.sources.valkey.support import build_server, connect, run_commands
from tests.system.rebuild.support import ObservedPipeline
from tests.system.rebuild.test_database_identity import write_config
from tests.waiting import wait_until

pytestmark = [pytest.mark.system, pytest.mark.slow]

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


def test_valkey_repair_of_unlogged_writes_in_several_views(tmp_path):
    script = "redis.set_repl(redis.REPL_NONE); for _, key in ipairs(ARGV) do redis.call('DEL', key) end"
    with build_server(tmp_path / "server") as server:
        run_commands(connect(server), "HSET item:1 a 1; HSET item:2 a 1; HSET item:3 a 1")
        path = write_config(tmp_path, "valkey", [server.url], VALKEY_TABLES)
        path.write_text('views.copies.sql = "SELECT id + 1 AS id FROM shop.items"\n' + path.read_text())
        with ObservedPipeline(path, 1) as pipeline:
            wait_for_ids(pipeline, [1, 2, 3])
            pipeline.wait_for_status("copies", "fresh")
            connect(server).eval(script, 0, "item:2", "item:3")
            pipeline.run_command("verify", "--repair")
            wait_for_ids(pipeline, [1])
            pipeline.wait_for_status("copies", "fresh")
            assert_last_repair(pipeline, "copied", 2)


def test_count_spans_the_sessions_of_one_repair():
    """The comparison of a table leaves the record once its view is repaired."""

    def finish_comparison(record, table_name, row_count):
        """Return the record after a new session has made the table exact, and its view has read that."""
        (item,) = [item for item in record.backfills if item.table.name == table_name]
        others = tuple(other for other in record.backfills if other is not item)
        advanced = replace(record, backfills=(*others, replace(item, exact_from=(2, 0), row_count=row_count)))
        counter = RepairCounter(shard_id, time.time)
        return replace(counter.count_comparisons(record, advanced, views), backfills=others)

    shard_id, stream, start = ShardId("shop", 0), Stream("shop"), Checkpoint(Position(2, 0), b"")
    views = SimpleNamespace(records={1: SimpleNamespace(repair_causes={shard_id.key: "the slot is lost"})})
    backfills = tuple(
        Backfill(TableSchema("shop", name, (), ()), (1,), start, 0, stream, repair_number=1)
        for name in ("a", "b")
    )
    record = finish_comparison(CaptureRecord(1, stream, stream, backfills=backfills), "a", 1000)
    record = finish_comparison(record, "b", 2)
    assert record.last_repair.changed_row_count == 1002
    next_record = finish_comparison(replace(record, backfills=backfills[1:]), "b", 5)
    assert next_record.last_repair.changed_row_count == 5
