"""A bad value, a bad key or a gap in one table affects only the views that need it."""

from types import SimpleNamespace

import pyarrow as pa
import pymongo
import pytest

from crossfeed.testbed.clickhouse import ClickHouseServer
from crossfeed.testbed.servers import MongoServer
from tests.sources.clickhouse.database import Database
from tests.sources.delta.lake import Lake, build_rates
from tests.sources.valkey.support import build_server, connect
from tests.system.rebuild.support import ObservedPipeline

pytestmark = [pytest.mark.system, pytest.mark.slow]

SOURCES = ("tms", "crm", "lake", "house")
CONFIG = """
storage.url = "data"
[sources.tms]
type = "mongodb"
urls = ["{tms}"]
tables.a.columns = {{ id = "BIGINT", kg = "BIGINT", cm = "BIGINT" }}
tables.a.null_on_error = ["CM"]
tables.b.columns = {{ id = "BIGINT" }}
[sources.crm]
type = "valkey"
urls = ["{crm}"]
tables.a = {{ key_pattern = "a:{{id}}", columns = {{ id = "BIGINT", kg = "BIGINT" }} }}
tables.b = {{ key_pattern = "b:{{id}}", columns = {{ id = "BIGINT" }} }}
tables.d = {{ key_pattern = "d:{{name}}", columns = {{ name = "INT", kg = "INT" }}, value_column = "kg" }}
[sources.lake]
type = "delta"
urls = ["{lake}"]
tables.a.primary_key = ["id"]
tables.b.primary_key = ["id"]
tables.c.primary_key = ["id"]
tables.d.primary_key = ["name"]
[sources.house]
type = "clickhouse"
urls = ["{house}"]
poll_interval_seconds = 0.3
tables.a.primary_key = ["id"]
tables.b.primary_key = ["id"]
tables.c.primary_key = ["id"]
tables.d.primary_key = ["name"]
[views]
tms_kg.sql = "SELECT id, kg FROM tms.a"
crm_kg.sql = "SELECT id, kg FROM crm.a"
tms_cm.sql = "SELECT id, cm FROM tms.a"
tms_ab.sql = "SELECT id FROM tms.a JOIN tms.b USING (id)"
tms_lake.sql = "SELECT m.id FROM tms.b m LEFT JOIN lake.b l USING (id)"
lake_c.sql = "SELECT id FROM lake.c"
house_c.sql = "SELECT id FROM house.c"
""" + "".join(f'{s}_{table}.sql = "SELECT id FROM {s}.{table}"\n' for s in SOURCES for table in "ab")
for source in SOURCES[1:]:
    CONFIG += f'{source}_names.sql = "SELECT name::VARCHAR AS name FROM {source}.d"\n'
    CONFIG += f'{source}_total.sql = "SELECT sum(kg) AS kg FROM {source}.d"\n'


class Stores(SimpleNamespace):
    def insert_row(self, source, table, key, **values):
        if source == "tms":
            self.tms[table].replace_one({"_id": key}, {"id": key, **values}, upsert=True)
        elif source == "crm":
            self.crm.hset(f"{table}:{key}", mapping=values or {"other": 1})
        elif source == "lake":
            self.lake.write(build_rates([key]), table)
        else:
            self.house.execute(f"INSERT INTO {table} VALUES ({key})")

    def delete_rows(self, source, table, key):
        if source == "lake":
            self.lake.open_table(table).delete(f"id = {key}")
        else:
            self.house.execute(f"DELETE FROM {table} WHERE id = {key}")

    def wait_for_row(self, view_name, *row):
        self.pipeline.wait_for(lambda: row in (self.pipeline.query(f"SELECT * FROM {view_name}") or ()))


@pytest.fixture(scope="module")
def stores(tmp_path_factory):
    """The tables `c` have a duplicate key from the start."""
    directory = tmp_path_factory.mktemp("stores")
    with (
        MongoServer(directory / "tms") as mongo,
        build_server(directory / "crm") as valkey,
        ClickHouseServer(directory / "house") as clickhouse,
        pymongo.MongoClient(mongo.url) as mongo_client,
        connect(valkey) as valkey_client,
    ):
        lake, house = Lake(directory / "lake"), Database(clickhouse.url)
        for table in "abc":
            mongo_client.db.create_collection(table)
            lake.create(build_rates([5, 5, 6] if table == "c" else []), table)
            house.execute(f"CREATE TABLE {table} (id Int64) ENGINE MergeTree ORDER BY id")
        lake.create(pa.schema({"name": pa.string(), "kg": pa.int64()}).empty_table(), "d")
        house.execute("CREATE TABLE d (name String, kg Int64) ENGINE MergeTree ORDER BY name")
        house.execute("INSERT INTO c VALUES (5), (5), (6)")
        config_path = directory / "crossfeed.toml"
        config_path.write_text(
            CONFIG.format(tms=mongo.url, crm=valkey.url, lake=lake.url, house=clickhouse.url)
        )
        with ObservedPipeline(config_path, worker_count=1) as pipeline:
            for source in SOURCES:
                pipeline.wait_for_status(f"{source}_a", "fresh")
            yield Stores(tms=mongo_client.db, crm=valkey_client, lake=lake, house=house, pipeline=pipeline)


@pytest.mark.parametrize("source", ["tms", "crm"])
def test_bad_value_stops_only_the_views_of_its_column_and_needs_no_repair(stores, source):
    stores.pipeline.wait_until_served(f"{source}_kg")
    stores.insert_row(source, "a", 1, kg="12 kg")
    stores.pipeline.wait_for_status(f"{source}_kg", "stale")
    stores.insert_row(source, "a", 2)
    stores.wait_for_row(f"{source}_a", 2)
    assert stores.pipeline.query(f"SELECT * FROM {source}_kg WHERE id < 3") == []
    stores.insert_row(source, "a", 1, kg="12")
    stores.wait_for_row(f"{source}_kg", 1, 12)
    assert not any(record.repair_counts for record in stores.pipeline.read_views().records.values())


def test_column_that_opts_in_reads_a_bad_value_as_null(stores):
    stores.insert_row("tms", "a", 3, cm="long")
    stores.wait_for_row("tms_cm", 3, None)


@pytest.mark.parametrize(("source", "raw_key"), [("crm", "007"), ("lake", "\\xff"), ("house", "\\xff")])
def test_bad_key_stops_only_the_views_that_need_its_row(stores, source, raw_key):
    stores.pipeline.wait_until_served(f"{source}_names")
    if source == "crm":
        stores.crm.mset({"d:007": 1, "d:08": 1})
    elif source == "lake":
        names = pa.array([b"\xff", b"\xfe"]).view(pa.string())
        stores.lake.append_file(pa.table({"name": names, "kg": [1, 1]}), "d")
    else:
        stores.house.execute("INSERT INTO d VALUES (unhex('ff'), 1), (unhex('fe'), 1)")
    sql = "SELECT key FROM crossfeed.errors WHERE view_name = %s"
    stores.pipeline.wait_for(
        lambda: (f"name = '{raw_key}'",) in stores.pipeline.query(sql, f"{source}_names")
    )
    stores.pipeline.wait_for_status(f"{source}_names", "stale", "correction of name")
    stores.wait_for_row(f"{source}_total", 2)
    stores.pipeline.run_command("verify", "--view", f"{source}_total")
    if source == "crm":
        stores.crm.pipeline().rename("d:007", "d:7").delete("d:08").execute()
    elif source == "lake":
        stores.lake.write(pa.table({"name": ["7"], "kg": [1]}), "d", "overwrite")
    else:
        stores.house.execute("INSERT INTO d VALUES ('7', 1)")
        stores.house.execute("DELETE FROM d WHERE name != '7'")
    stores.wait_for_row(f"{source}_names", "7")
    stores.wait_for_row(f"{source}_total", 1)
    assert not any(record.repair_counts for record in stores.pipeline.read_views().records.values())


@pytest.mark.parametrize("source", ["lake", "house"])
def test_duplicate_key_stops_only_the_views_of_its_table(stores, source):
    for _ in range(2):
        stores.insert_row(source, "a", 7)
    stores.pipeline.wait_for_status(f"{source}_a", "stale", "key")
    for table in "ab":
        stores.insert_row(source, table, 8)
    stores.wait_for_row(f"{source}_b", 8)
    assert (8,) not in stores.pipeline.query(f"SELECT * FROM {source}_a")
    stores.delete_rows(source, "a", 7)
    stores.wait_for_row(f"{source}_a", 8)
    assert (7,) not in stores.pipeline.query(f"SELECT * FROM {source}_a")


@pytest.mark.parametrize("source", ["lake", "house"])
def test_backfill_of_a_table_with_a_bad_key_starts_at_the_correction(stores, source):
    assert stores.pipeline.query(f"SELECT * FROM {source}_c") is None
    stores.delete_rows(source, "c", 5)
    stores.wait_for_row(f"{source}_c", 6)
    assert stores.pipeline.query(f"SELECT * FROM {source}_c") == [(6,)]


def test_replaced_collection_is_the_only_one_that_is_repaired(stores):
    stores.insert_row("tms", "a", 20)
    stores.pipeline.wait_until_served("tms_ab")
    for key in (21, 22):
        with stores.pipeline.pause_role("capture"):
            stores.insert_row("tms", "b", key)
            stores.tms.a.aggregate([{"$match": {"_id": 20}}, {"$set": {"id": key}}, {"$out": "a"}])
        stores.wait_for_row("tms_ab", key)
        assert stores.pipeline.query("SELECT * FROM tms_ab") == [(key,)]
    records = {record.name: record for record in stores.pipeline.read_views().records.values()}
    assert not records["tms_b"].repair_counts
    assert list(records["tms_ab"].repair_tables.values()) == [{"a"}]


def test_views_that_stand_at_different_positions_are_repaired_together(stores):
    for key in (30, 31, 32):
        stores.insert_row("tms", "b", key)
    stores.wait_for_row("tms_lake", 32)
    for _ in range(2):
        stores.insert_row("lake", "b", 99)
    stores.pipeline.wait_for_status("tms_lake", "stale", "key")
    stores.tms.b.delete_one({"_id": 30})
    stores.insert_row("tms", "b", 31, id=131)
    stores.insert_row("tms", "b", 33)
    stores.wait_for_row("tms_b", 33)
    stores.tms.b.aggregate([{"$match": {"_id": {"$gte": 30}}}, {"$out": "b"}])
    stores.delete_rows("lake", "b", 99)
    queries = [f"SELECT * FROM {name} ORDER BY id" for name in ("tms_b", "tms_lake")]
    stores.pipeline.wait_for(
        lambda: all(stores.pipeline.query(sql) == [(32,), (33,), (131,)] for sql in queries)
    )
