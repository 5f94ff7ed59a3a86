"""Failures of the network, of the primary and of the server's history."""

import shutil
import time
from contextlib import ExitStack

import msgspec
import pymongo
import pytest
from pymongo.errors import OperationFailure

from crossfeed.model.errors import LogGapError, TransientError
from crossfeed.testbed.proxy import Proxy
from crossfeed.testbed.servers import MongoServer
from tests.sources.mongodb.helpers import (
    assert_repaired_once_after_upgrade,
    build_replica,
    build_source,
    get_rows,
    get_url,
    read_snapshot,
    start_replica_set,
)
from tests.waiting import wait_until

pytestmark = [pytest.mark.integration, pytest.mark.slow]


def catch_up_with_retries(replica, is_open=True):
    deadline = time.monotonic() + 120
    while True:
        try:
            if not is_open:
                replica.reopen()
            return replica.catch_up()
        except TransientError:
            assert time.monotonic() < deadline
            is_open = False


def assert_gap_on_resume(replica, message):
    with pytest.raises(LogGapError, match=message):
        replica.reopen()
        replica.catch_up()


@pytest.mark.parametrize("mode", ["reset", "blackhole"])
def test_network_failure_is_transient(database, mongo_server, mode):
    with Proxy(mongo_server.port) as proxy, build_replica(proxy.rewrite_url(get_url(database))) as replica:
        replica.backfill()
        proxy.cut(mode)
        database.shipments.insert_one({"_id": 1})
        with pytest.raises(TransientError):
            replica.read_batch()
        replica.session.close()
        proxy.restore()
        catch_up_with_retries(replica)
        assert set(get_rows(replica)) == {"1"}


def test_election_continues_with_no_gap(tmp_path):
    with ExitStack() as stack:
        url, servers = stack.enter_context(start_replica_set(tmp_path))
        client = stack.enter_context(pymongo.MongoClient(url, w="majority", serverSelectionTimeoutMS=120_000))
        shipments = client.db.shipments
        shipments.with_options(write_concern=pymongo.WriteConcern(w=3)).insert_one({"_id": 0, "order_id": 0})
        replica = stack.enter_context(build_replica(url))
        replica.backfill()
        # No change has been captured yet, so only the members' process ids rule out a restored backup.
        client.admin.command("replSetStepDown", 2, secondaryCatchUpPeriodSecs=1)
        client.db.other.with_options(write_concern=pymongo.WriteConcern(w=3)).insert_one({})
        catch_up_with_retries(replica)
        for order_id in (1, 2):
            shipments.with_options(write_concern=pymongo.WriteConcern(w=3)).insert_one({"_id": order_id})
            primary = servers[client.admin.command("hello")["primary"]]
            if order_id == 1:
                client.admin.command("replSetStepDown", 2, secondaryCatchUpPeriodSecs=1)
            else:
                primary.kill()
            shipments.update_one({"_id": 0}, {"$set": {"order_id": order_id}})
            catch_up_with_retries(replica)
            assert get_rows(replica) == {"0": (order_id, None)} | {
                str(key): (None, None) for key in range(1, order_id + 1)
            }


def test_quiet_collection_survives_oplog_rollover_and_a_stopped_reader_does_not(tmp_path):
    # The server truncates the oplog only up to its last checkpoint, which `syncdelay` schedules.
    settings = {"oplogSize": 1, "syncdelay": 1}
    parameters = {"minSnapshotHistoryWindowInSeconds": 0}
    with (
        MongoServer(tmp_path, settings, parameters=parameters) as server,
        pymongo.MongoClient(server.url) as client,
    ):
        client.db.shipments.insert_one({"_id": 1})
        with build_replica(server.url) as replica:
            replica.backfill()
            client.db.shipments.insert_one({"_id": 2})
            replica.catch_up()
            old_checkpoint = replica.checkpoint
            old_time = client.db.command("insert", "other", documents=[{}])["operationTime"]
            deadline = time.monotonic() + 120
            while client.local["oplog.rs"].find_one()["ts"] <= old_time:
                assert time.monotonic() < deadline
                client.db.other.insert_one({"padding": "x" * 100_000})
                replica.catch_up()
            replica.reopen()
            replica.catch_up()
            assert set(get_rows(replica)) == {"1", "2"}
            replica.checkpoint = old_checkpoint
            assert_gap_on_resume(replica, "oplog no longer continues")


def test_different_replica_set_is_a_gap(database, tmp_path):
    with ExitStack() as stack:
        quiet_replica = stack.enter_context(build_replica(get_url(database)))
        quiet_replica.backfill()
        active_replica = stack.enter_context(build_replica(get_url(database)))
        active_replica.backfill()
        database.shipments.insert_one({"_id": 1})
        active_replica.catch_up()
        # A new replica set accepts any resume time, and its log has a drop and a create of the same name.
        other_server = stack.enter_context(MongoServer(tmp_path))
        other_database = stack.enter_context(pymongo.MongoClient(other_server.url))[database.name]
        deadline = time.monotonic() + 60
        while other_database.command("insert", "other", documents=[{}])["operationTime"].time <= (
            active_replica.checkpoint.position.offset >> 32
        ):
            assert time.monotonic() < deadline
        other_database.create_collection("shipments").drop()
        other_database.shipments.insert_one({"_id": 2})
        for replica in (quiet_replica, active_replica):
            replica.source = build_source(get_url(other_database))
            assert_gap_on_resume(replica, "different replica set")


def test_restored_backup_is_a_gap(tmp_path):
    with MongoServer(tmp_path / "server") as server, pymongo.MongoClient(server.url) as client:
        client.db.shipments.insert_one({"_id": 1})
        server.stop()
        shutil.copytree(server.data_directory, tmp_path / "backup")
        server.start()
        with build_replica(server.url) as replica:
            replica.backfill()
            client.db.shipments.insert_one({"_id": 2})
            replica.catch_up()
            server.kill()
            server.start()
            catch_up_with_retries(replica)
            assert set(get_rows(replica)) == {"1", "2"}
            server.kill()
            shutil.rmtree(server.data_directory)
            (tmp_path / "backup").rename(server.data_directory)
            server.start()
            assert_gap_on_resume(replica, "restored backup")


@pytest.mark.parametrize("has_earlier_event", [False, True])
def test_restored_backup_that_lacks_only_backfilled_writes_is_a_gap(tmp_path, has_earlier_event):
    with MongoServer(tmp_path / "server") as server, pymongo.MongoClient(server.url) as client:
        client.db.shipments.insert_one({"_id": 1})
        client.db.events.insert_one({"_id": 1})
        with build_replica(server.url) as earlier:
            earlier.backfill()
            client.db.shipments.insert_one({"_id": 2})
            earlier.catch_up()
        server.stop()
        shutil.copytree(server.data_directory, tmp_path / "backup")
        server.start()
        client.db.events.insert_one({"_id": 2})
        replica = build_replica(server.url, table_names=["shipments", "events"])
        replica.checkpoint = earlier.checkpoint if has_earlier_event else None
        with replica:
            replica.backfill()
            replica.reopen()
            replica.catch_up()
            server.kill()
            shutil.rmtree(server.data_directory)
            (tmp_path / "backup").rename(server.data_directory)
            server.start()
            assert_gap_on_resume(replica, "restored backup")


def test_clone_with_writes_of_its_own_is_a_gap(tmp_path):
    with MongoServer(tmp_path / "server") as server, pymongo.MongoClient(server.url) as client:
        client.db.create_collection("shipments")
        with build_replica(server.url) as replica:
            replica.backfill()
            client.db.shipments.insert_one({"_id": 1})
            replica.catch_up()
            server.stop()
            clone = MongoServer(tmp_path / "clone")
            shutil.copytree(server.data_directory, clone.data_directory)
            with clone, pymongo.MongoClient(clone.url) as clone_client:
                write_time = clone_client.db.command("insert", "shipments", documents=[{}])["operationTime"]
                server.start()
                catch_up_with_retries(replica)
                while replica.checkpoint.position.offset >> 32 <= write_time.time:
                    replica.catch_up()
                replica.source = build_source(clone.url)
                assert_gap_on_resume(replica, "different replica set")


@pytest.mark.parametrize(
    ("has_post_images", "update", "expected_text"),
    [
        (False, {"$set": {"meta.a": 1}}, '{"a":1,"b":[0]}'),
        (True, {"$set": {"meta.a": 1}}, '{"a":1,"b":[0]}'),
        (True, {"$push": {"meta.b": 1}, "$unset": {"meta.a": 1}}, '{"b":[0,1]}'),
    ],
)
def test_log_behind_the_snapshot_history_recovers(database, caplog, has_post_images, update, expected_text):
    database.command("collMod", "shipments", changeStreamPreAndPostImages={"enabled": has_post_images})
    database.shipments.insert_one({"_id": 0, "meta": {"a": 0, "b": [0]}})
    admin = database.client.admin
    with build_replica(get_url(database), {"meta": "JSON"}) as replica:
        replica.backfill()
        database.shipments.update_one({"_id": 0}, update)
        database.shipments.insert_many({"_id": key} for key in range(1, 15_000))  # More than one reply.
        old_time = admin.command("ping")["operationTime"]
        admin.command("setParameter", minSnapshotHistoryWindowInSeconds=0)
        try:
            deadline = time.monotonic() + 60
            with pytest.raises(OperationFailure, match="SnapshotTooOld"):
                while time.monotonic() < deadline:
                    database.other.insert_one({})
                    database.command(
                        "find", "other", readConcern={"level": "snapshot", "atClusterTime": old_time}
                    )
        finally:
            admin.command("setParameter", minSnapshotHistoryWindowInSeconds=300)
        assert replica.read_batch(0) == has_post_images
        assert ("minSnapshotHistoryWindowInSeconds" in caplog.text) != has_post_images
        replica.catch_up()
        assert get_rows(replica)["0"] == (expected_text,)
        assert len(get_rows(replica)) == len(read_snapshot(database.shipments, replica.checkpoint))


def test_forced_reconfiguration_without_a_captured_change_is_a_gap(tmp_path):
    with MongoServer(tmp_path) as server, pymongo.MongoClient(server.url) as client:
        client.db.shipments.insert_one({"_id": 1})
        with build_replica(server.url) as replica:
            replica.backfill()
            config = client.admin.command("replSetGetConfig")["config"]
            client.admin.command("replSetReconfig", config, force=True)
            assert_gap_on_resume(replica, "reconfigured")


def test_election_by_a_new_process_without_a_captured_change_is_a_gap(tmp_path):
    """The restarted members may have lost their disks, and then vote for one that lacks backfilled writes."""
    with start_replica_set(tmp_path) as (url, servers), pymongo.MongoClient(url, w=3) as client:
        client.db.shipments.insert_one({"_id": 1})
        with build_replica(url) as replica:
            replica.backfill()
            replica.session.close()
            primary = servers[client.admin.command("hello")["primary"]]
            voter, successor = (server for server in servers.values() if server is not primary)
            voter.kill()
            voter.start()
            with pymongo.MongoClient(voter.url) as voter_client:
                wait_until(lambda: voter_client.admin.command("hello").get("secondary"))
                voter_client.admin.command("replSetFreeze", 300)
            primary.kill()
            with pymongo.MongoClient(successor.url) as successor_client:
                wait_until(lambda: successor_client.admin.command("hello")["isWritablePrimary"], timeout=120)
            assert_gap_on_resume(replica, "restarted")


@pytest.mark.xfail(strict=True, reason="nothing distinguishes this server from a restored backup")
def test_restart_without_a_captured_change_needs_no_repair(tmp_path):
    with MongoServer(tmp_path) as server, pymongo.MongoClient(server.url) as client:
        client.db.shipments.insert_one({"_id": 1})
        with build_replica(server.url) as replica:
            replica.backfill()
            server.kill()
            server.start()
            catch_up_with_retries(replica)


def test_reconfiguration_that_the_stream_survives_is_no_gap(tmp_path):
    with MongoServer(tmp_path) as server, pymongo.MongoClient(server.url) as client:
        client.db.shipments.insert_one({"_id": 1})
        with build_replica(server.url) as replica:
            replica.backfill()
            config = client.admin.command("replSetGetConfig")["config"]
            config["version"] += 1
            client.admin.command("replSetReconfig", config)

            def get_stored_version():
                return msgspec.msgpack.decode(replica.checkpoint.resume_token)["config_version"]

            replica.read_until(lambda: get_stored_version() == config["version"], timeout=30)
            replica.reopen()
            replica.catch_up()


def test_json_column_of_an_earlier_release_is_repaired_once(database):
    database.shipments.insert_one({"_id": 1, "meta": {"a": 1}})
    with build_replica(get_url(database), {"meta": "JSON"}) as replica:
        replica.backfill()
        assert_repaired_once_after_upgrade(replica)
