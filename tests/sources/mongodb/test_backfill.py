import datetime
import math
import uuid
from functools import partial

import pymongo
import pytest
from bson import Binary, DatetimeMS, Decimal128, Int64, MaxKey, MinKey, ObjectId, Timestamp
from pymongo import monitoring

from crossfeed.config.sources import MongoConfig
from crossfeed.sources.context import ShardContext
from crossfeed.sources.mongodb.source import MongoSource
from crossfeed.sources.rate_limit import RateLimiter
from tests.sources.mongodb.helpers import COLUMNS, build_replica, get_rows, get_url
from tests.sources.replica import Replica

pytestmark = [pytest.mark.integration, pytest.mark.slow]


def build_mixed_keys(start, stop):
    keys = []
    for number in range(start, stop):
        object_id, uuid_key = ObjectId(f"{number:024x}"), uuid.UUID(int=number)
        keys += [number, str(number), object_id, str(object_id), Binary.from_uuid(uuid_key), str(uuid_key)]
        keys += [number + 0.1, Decimal128(f"{number}.1"), Int64(2**40 + number), bytes([number])]
        keys += [{"a": number}, f'{{"a":{number}}}', Timestamp(number + 1, 1), DatetimeMS(2**60 + number)]
        keys += [datetime.datetime(2000, 1, 1) + datetime.timedelta(milliseconds=number)]
    return keys


def get_order_ids(replica):
    return sorted(row["order_id"] for row in replica.rows["shipments"].values())


@pytest.mark.parametrize("options", [{}, {"clusteredIndex": {"key": {"_id": 1}, "unique": True}}])
@pytest.mark.parametrize("chunk_row_count", [1, 25])
def test_mixed_id_types_are_all_loaded_and_not_merged(database, options, chunk_row_count):
    database.shipments.drop()
    database.create_collection("shipments", **options)
    keys = [*build_mixed_keys(0, 4), MinKey(), MaxKey(), None, "null", True, False, math.nan, -math.inf, ""]
    database.shipments.insert_many({"_id": key, "order_id": index} for index, key in enumerate(keys))
    with build_replica(get_url(database), chunk_row_count=chunk_row_count) as replica:
        replica.backfill(after_chunk=replica.reopen if chunk_row_count > 1 else lambda: None)
        assert get_order_ids(replica) == list(range(len(keys)))
        database.shipments.update_many({}, {"$inc": {"order_id": 1}})
        database.shipments.delete_many({"order_id": {"$mod": [2, 0]}})
        replica.catch_up()
        assert get_order_ids(replica) == list(range(1, len(keys) + 1, 2))


def test_equal_numbers_of_different_types_are_one_key(database):
    with build_replica(get_url(database)) as replica:
        replica.backfill()
        for order_id, key in enumerate([1, Int64(1), 1.0, Decimal128("1.00")]):
            database.shipments.delete_many({})
            database.shipments.insert_one({"_id": key, "order_id": order_id})
            replica.catch_up()
            assert get_rows(replica) == {"1": (order_id, None)}


@pytest.mark.parametrize("options", [{}, {"clusteredIndex": {"key": {"_id": 1}, "unique": True}}])
def test_collation_does_not_break_chunking(database, options):
    database.shipments.drop()
    collation = {"locale": "fr", "strength": 2, "numericOrdering": True}
    database.create_collection("shipments", collation=collation, **options)
    keys = [f"{prefix}{number}" for prefix in ("a", "É", "e", "Z", "ø", "B") for number in range(20)]
    database.shipments.insert_many({"_id": key} for key in keys)
    with build_replica(get_url(database), chunk_row_count=7) as replica:
        replica.backfill()
        assert set(get_rows(replica)) == set(keys)


def test_chunks_are_balanced_and_cover_keys_inserted_after_planning(database):
    database.shipments.insert_many({"_id": key**3} for key in range(20_000))
    with build_replica(get_url(database), chunk_row_count=2_000) as replica:
        replica.read_batch()
        table = replica.tables["shipments"]
        descriptors = replica.session.plan_backfill(table, replica.checkpoint)
        database.shipments.insert_many([{"_id": -1}, {"_id": "text"}])
        row_counts = [replica.session.read_chunk(table, d).rows.num_rows for d in descriptors]
    assert len(row_counts) == 10
    assert sum(row_counts) == 20_002
    assert max(row_counts) < 8_000


def test_chunk_larger_than_one_reply(database):
    database.shipments.insert_many({"_id": key, "dest": {"city": "x" * 2**20}} for key in range(20))
    with build_replica(get_url(database)) as replica:
        replica.backfill()
        assert len(get_rows(replica)) == 20


def test_drop_during_backfill(database):
    database.shipments.insert_many({"_id": key} for key in range(10))
    with build_replica(get_url(database), chunk_row_count=2) as replica:
        replica.backfill(after_chunk=database.shipments.drop)
        database.shipments.insert_one({"_id": 3})
        replica.catch_up()
        assert set(get_rows(replica)) == {"3"}


class RequestCounter(RateLimiter, monitoring.CommandListener):
    """Stands in for the rate limiter, and counts the commands that the driver sends."""

    def __init__(self):
        super().__init__(None)
        self.acquired_count = 0
        self.sent_commands = []

    def acquire(self):
        self.acquired_count += 1

    def started(self, event):
        if event.command_name != "endSessions":
            self.sent_commands.append(event.command_name)

    def succeeded(self, event):
        pass

    failed = succeeded


def test_every_request_goes_through_the_rate_limiter(database, monkeypatch):
    database.shipments.insert_many({"_id": key} for key in range(10))
    counter = RequestCounter()
    monkeypatch.setattr(pymongo, "MongoClient", partial(pymongo.MongoClient, event_listeners=[counter]))
    config = MongoConfig(type="mongodb", urls=[get_url(database)], tables={"shipments": {"columns": COLUMNS}})
    source = MongoSource(ShardContext("tms", 0, config, "0" * 12, counter))
    table = source.describe_table(["shipments"]).schema
    source.check_prerequisites([table])
    with Replica(source, [table], chunk_row_count=3) as replica:
        replica.backfill()
    assert {"find", "getMore", "aggregate"} <= set(counter.sent_commands)
    assert counter.acquired_count == len(counter.sent_commands)
