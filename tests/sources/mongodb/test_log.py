import random
from concurrent.futures import ThreadPoolExecutor

import pytest
from bson import Decimal128, Int64

from crossfeed.model.errors import DataError, LogGapError
from crossfeed.testbed.proxy import Proxy
from tests.sources.mongodb.helpers import (
    COLUMNS,
    assert_backlog_is_replayed,
    build_replica,
    get_rows,
    get_url,
    read_snapshot,
)

pytestmark = [pytest.mark.integration, pytest.mark.slow]


@pytest.fixture
def replica(database):
    """A backfilled replica of one shipment."""
    database.shipments.insert_one({"_id": 0, "order_id": 0})
    with build_replica(get_url(database)) as replica:
        replica.backfill()
        yield replica


def test_head_includes_the_last_commit_and_an_idle_log_reaches_it(database, replica):
    for key in range(1, 30):
        database.shipments.insert_one({"_id": key})
        head = replica.session.fetch_head()
        # The server's own no-op comes every 10 s, so without a heartbeat this loop takes 290 s.
        replica.read_until(lambda head=head: replica.checkpoint.position.log_offset >= head, timeout=8)
        assert str(key) in get_rows(replica)


def test_last_event_is_delivered_without_fetch_head(database, replica):
    for key in range(1, 5):
        database.shipments.insert_one({"_id": key})
        replica.read_until(lambda key=key: str(key) in get_rows(replica), timeout=8)


def test_heartbeat_changes_no_data(database, replica):
    before = database.command("dbHash")["md5"], database.client.list_database_names()
    replica.catch_up()
    assert (database.command("dbHash")["md5"], database.client.list_database_names()) == before


def test_update_is_not_read_from_a_later_state(database):
    database.shipments.insert_one({"_id": 0, "meta": {"a": 0}})
    with build_replica(get_url(database), {"meta": "JSON"}) as replica:
        replica.backfill()
        database.shipments.update_one({"_id": 0}, {"$set": {"meta.a": 1}})
        database.shipments.insert_many({"_id": key} for key in range(1, 15_000))  # More than one reply.
        database.shipments.update_one({"_id": 0}, {"$set": {"meta.a": 2}})
        database.shipments.delete_one({"_id": 0})
        assert replica.read_batch(0)
        assert get_rows(replica)["0"] == ('{"a":1}',)
        replica.catch_up()
        assert "0" not in get_rows(replica)


def test_transaction_over_several_replies_and_tables_is_not_split(database):
    database.create_collection("events")
    with build_replica(get_url(database), table_names=["shipments", "events"]) as replica:
        replica.backfill()
        with database.client.start_session() as session, session.start_transaction():
            database.shipments.insert_many(({"_id": key} for key in range(25_000)), session=session)
            database.events.insert_one({"_id": 0}, session=session)
        head = replica.session.fetch_head()
        while replica.checkpoint.position.log_offset < head:
            assert replica.read_batch(0)
            row_counts = (len(get_rows(replica)), len(get_rows(replica, "events")))
            assert row_counts in [(0, 0), (25_000, 1)]
            assert row_counts[0] == len(read_snapshot(database.shipments, replica.checkpoint))
        assert row_counts == (25_000, 1)


def test_transaction_larger_than_a_batch_has_no_checkpoint_inside_and_survives_a_restart(database, replica):
    city = "x" * 2**20
    with database.client.start_session() as session, session.start_transaction():
        for key in range(1, 81):
            database.shipments.insert_one({"_id": key, "dest": {"city": city}}, session=session)
    while replica.read_batch(0):
        assert len(get_rows(replica)) == 1
    replica.reopen()
    replica.read_until(lambda: len(get_rows(replica)) > 1)
    assert len(get_rows(replica)) == 81


def test_replacement_that_changes_a_number_type_inside_the_id_keeps_one_row(database, replica):
    for order_id, number in enumerate([1, 1.0, Decimal128("1.00"), Int64(1)]):
        key = {"_id": {"parts": [number]}}
        database.shipments.replace_one(key, key | {"order_id": order_id}, upsert=True)
        replica.catch_up()
        assert get_rows(replica) == {"0": (0, None), '{"parts":[1]}': (order_id, None)}


def test_aborted_transaction_is_not_applied(database, replica):
    with database.client.start_session() as session:
        session.start_transaction()
        database.shipments.delete_many({}, session=session)
        session.abort_transaction()
    replica.catch_up()
    assert get_rows(replica) == {"0": (0, None)}


@pytest.mark.parametrize("has_post_images", [False, True])
def test_event_over_16_mb(database, has_post_images):
    database.command("collMod", "shipments", changeStreamPreAndPostImages={"enabled": has_post_images})
    database.shipments.insert_one({"_id": 0, "meta": {"text": "a" * 9_000_000}})
    with build_replica(get_url(database), {"meta": "JSON"}) as replica:
        replica.backfill()
        database.shipments.update_one({"_id": 0}, {"$set": {"meta.text": "b" * 9_000_000}})
        replica.catch_up()
        assert get_rows(replica) == {"0": ('{"text":"' + "b" * 9_000_000 + '"}',)}


def test_update_description_over_16_mb(database, replica):
    name = "n" * 1_000
    database.shipments.update_one({"_id": 0}, {"$set": {name: [{"a": 0}] * 20_000}})
    database.shipments.update_one({"_id": 0}, {"$set": {f"{name}.$[].a": 1, "order_id": 5}})
    replica.catch_up()
    assert get_rows(replica) == {"0": (5, None)}


def test_unneeded_data_stays_in_the_server(database, mongo_server):
    noise = random.Random(0).randbytes
    with Proxy(mongo_server.port) as proxy, build_replica(proxy.rewrite_url(get_url(database))) as replica:
        replica.backfill()
        byte_count = proxy.get_byte_counts().from_server
        database.other.insert_one({"order_id": noise(10**6)})
        database.shipments.insert_one({"_id": 1, "notes": noise(10**6), "dest": {"map": noise(10**6)}})
        database.shipments.update_one(
            {"_id": 1}, {"$set": {"dest": {"city": "a" * 10**6, "map": noise(10**6)}}}
        )
        replica.catch_up()
        assert get_rows(replica) == {"1": (None, "a" * 10**6)}
        assert proxy.get_byte_counts().from_server - byte_count < 200_000
        database.shipments.update_one({"_id": 1}, {"$set": {"notes": "", "dest.map": "", "order_id_2": 1}})
        head = replica.session.fetch_head()
        while (batch := replica.session.read_log(0)).checkpoint.position.log_offset < head:
            assert not batch.changes
        assert not batch.changes


@pytest.mark.parametrize("is_stopped", [False, True])
@pytest.mark.parametrize("removal", ["drop", "rename", "drop_database"])
def test_removed_collection_is_empty_and_capture_continues(database, replica, removal, is_stopped):
    database.shipments.insert_one({"_id": 1})
    if removal == "drop":
        database.shipments.drop()
    elif removal == "rename":
        database.shipments.rename("archive")
        database.archive.insert_one({"_id": 2})
    else:
        database.client.drop_database(database)
    if is_stopped:
        replica.reopen()
    replica.catch_up()
    assert get_rows(replica) == {}
    database.shipments.insert_one({"_id": 3})
    database.client.drop_database(database)
    database.shipments.insert_one({"_id": 4})
    if is_stopped:
        replica.reopen()
    replica.catch_up()
    replica.reopen()
    replica.catch_up()
    assert set(get_rows(replica)) == {"4"}


@pytest.mark.parametrize("replacement", ["rename", "out", "other_database", "convert_to_capped"])
def test_collection_replaced_without_row_events_is_a_gap(database, replica, replacement):
    database.staging.insert_one({"_id": 1})
    if replacement == "rename":
        database.staging.rename("shipments", dropTarget=True)
    elif replacement == "out":
        database.staging.aggregate([{"$out": "shipments"}])
    elif replacement == "convert_to_capped":
        database.command("convertToCapped", "shipments", size=4096)
    else:
        database.client.elsewhere.staging.insert_one({"_id": 1})
        target = f"{database.name}.shipments"
        database.client.admin.command("renameCollection", "elsewhere.staging", to=target, dropTarget=True)
    with pytest.raises(LogGapError, match="renamed to 'shipments'"):
        replica.catch_up()


@pytest.mark.parametrize("options", [{"viewOn": "other"}, {"timeseries": {"timeField": "time"}}])
def test_collection_recreated_without_change_events_stops_the_log(database, replica, options):
    database.shipments.drop()
    database.command("create", "shipments", **options)
    with pytest.raises(DataError, match="cannot apply the 'create' event"):
        replica.catch_up()


def test_unrelated_ddl_has_no_effect(database, replica):
    database.shipments.create_index("order_id")
    database.shipments.drop_indexes()
    database.command("collMod", "shipments", validator={"order_id": {"$exists": True}})
    database.other.insert_one({})
    database.other.rename("another")
    database.another.drop()
    replica.catch_up()
    assert get_rows(replica) == {"0": (0, None)}


def test_documents_evicted_from_a_capped_collection_are_deleted(database):
    database.create_collection("recent", capped=True, size=4096, max=3)
    with build_replica(get_url(database), table_names=["recent"]) as replica:
        replica.backfill()
        for key in range(10):
            database.recent.insert_one({"_id": key})
        replica.catch_up()
        assert set(get_rows(replica, "recent")) == {"7", "8", "9"}


def test_added_table_ignores_its_earlier_events(database, replica):
    database.events.insert_one({"_id": "replaced"})
    database.staging.insert_one({"_id": "kept"})
    database.staging.rename("events", dropTarget=True)
    extended = build_replica(get_url(database), COLUMNS, ["shipments", "events"])
    extended.checkpoint = replica.checkpoint
    with extended:
        extended.backfill()
        assert set(get_rows(extended, "events")) == {"kept"}


def test_backlog_is_read_in_slices_with_every_event_once_and_in_order(database):
    with build_replica(get_url(database)) as replica:
        replica.backfill()
        killed_count = database.command("serverStatus")["metrics"]["commands"]["killCursors"]["total"]
        assert_backlog_is_replayed(database.shipments, replica)
        assert database.command("serverStatus")["metrics"]["commands"]["killCursors"]["total"] > killed_count


def test_collection_that_is_cloned_as_capped_is_a_gap_whose_scan_waits_for_the_clone(database):
    database.scans.insert_many({"_id": key} for key in range(50_000))
    with build_replica(get_url(database)) as replica, ThreadPoolExecutor(1) as executor:
        replica.backfill()
        replica.table_gaps = {}
        database.shipments.drop()
        options = {"toCollection": "shipments", "size": 1 << 26}
        clone = executor.submit(database.command, "cloneCollectionAsCapped", "scans", **options)
        replica.read_until(lambda: replica.table_gaps)
        replica.backfill()
        assert len(get_rows(replica)) == 50_000
        clone.result()
