"""A version whose lookups take longer than the source keeps its history."""

import pymongo
import pytest

from crossfeed.testbed.servers import MongoServer, PostgresServer
from tests.system.rebuild.support import Shop

pytestmark = [pytest.mark.system, pytest.mark.slow]

MONGO_SECTION = """
[sources.tms]
type = "mongodb"
urls = ["{url}"]
access = "lookup"
max_log_delay = 1
max_queries_per_second = 10
max_keys_per_query = 1
tables.shipments.columns = {{ order_id = "BIGINT", weight = "BIGINT" }}
"""
KEY_COUNT = 2000


def test_mirror_is_widened_by_a_repair(tmp_path):
    def has_all_weights():
        database.heartbeats.insert_one({})  # The history moves only with writes.
        return shop.pipeline.query("SELECT sum(weight) FROM weights") == [(KEY_COUNT,)]

    with (
        PostgresServer(tmp_path / "postgres") as postgres,
        MongoServer(tmp_path / "mongo") as mongo,
        pymongo.MongoClient(mongo.url) as client,
    ):
        client.admin.command("setParameter", minSnapshotHistoryWindowInSeconds=3)
        database = client.get_default_database()
        database.shipments.insert_many({"order_id": index, "weight": 1} for index in range(2 * KEY_COUNT))
        database.shipments.create_index("order_id")
        shop = Shop(postgres.url, tmp_path)
        shop.execute("CREATE TABLE orders (id bigint PRIMARY KEY)")
        shop.views = {
            "weights": "SELECT weight FROM shop.orders o LEFT JOIN tms.shipments ON order_id = o.id"
        }
        shop.write_config()
        with shop.pipeline.config_path.open("a") as file:
            file.write(MONGO_SECTION.format(url=mongo.url))
        with shop.pipeline as pipeline:
            pipeline.wait_for_status("weights", "fresh")
            [record] = pipeline.read_views().records.values()
            assert [state.path for state in record.partial_mirrors.values()] == ["lookup"]
            shop.execute(f"INSERT INTO orders SELECT generate_series(1, {KEY_COUNT})")
            pipeline.wait_for(has_all_weights)
