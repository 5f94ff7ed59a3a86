"""Chunks are bounded in uncompressed bytes, however well their values compress."""

import pyarrow as pa
import pymongo
import pytest

from crossfeed.model.concurrency import map_in_threads
from crossfeed.testbed.clickhouse import ClickHouseServer
from crossfeed.testbed.servers import MongoServer
from tests.sources.clickhouse.database import Database
from tests.sources.delta.lake import Lake
from tests.sources.mongodb import helpers as mongodb
from tests.sources.replica import Replica
from tests.sources.valkey import support as valkey

pytestmark = pytest.mark.integration

VALUE = "x" * 2**20
ROW_COUNT = 150


def assert_chunks_are_bounded(source, table_name):
    table = source.describe_table([table_name]).schema
    with Replica(source, [table]) as replica:
        replica.read_until(lambda: True)
        descriptors = replica.session.plan_backfill(table, replica.checkpoint)
        for order in (descriptors, descriptors[::-1]):
            keys = []
            for chunk in map_in_threads(lambda item: replica.session.read_chunk(table, item), order, 3):
                assert chunk.rows.nbytes < 80 << 20
                keys += map(int, chunk.rows[table.primary_key[0]].to_pylist())
            assert sorted(keys) == list(range(ROW_COUNT))


def test_mongodb_chunks(tmp_path):
    with MongoServer(tmp_path) as server, pymongo.MongoClient(server.url) as client:
        client.db.shipments.insert_many({"_id": key, "value": VALUE} for key in range(ROW_COUNT))
        assert_chunks_are_bounded(mongodb.build_source(server.url, {"value": "VARCHAR"}), "shipments")


def test_valkey_chunks(tmp_path):
    with valkey.build_server(tmp_path) as server, valkey.connect(server) as client:
        client.mset({f"note:{key}": VALUE for key in range(ROW_COUNT)})
        assert_chunks_are_bounded(valkey.build_source(server.url), "notes")


def test_delta_chunks(tmp_path):
    lake = Lake(tmp_path)
    lake.create(pa.table({"id": range(ROW_COUNT), "value": [VALUE] * ROW_COUNT}))
    assert_chunks_are_bounded(lake.create_source(), "rates")


def test_clickhouse_chunks(tmp_path):
    with ClickHouseServer(tmp_path) as server:
        database = Database(server.url)
        database.execute(
            "CREATE TABLE rates (id Int32, value String) ENGINE MergeTree ORDER BY id",
            f"INSERT INTO rates SELECT number, repeat('xx', {len(VALUE) // 2}) FROM numbers({ROW_COUNT})",
        )
        assert_chunks_are_bounded(database.create_source(), "rates")
