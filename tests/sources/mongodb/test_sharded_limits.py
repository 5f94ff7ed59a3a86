"""Faults of one shard, and the promises that capture through mongos does not keep yet."""

import functools
import itertools
import shutil
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import msgspec
import pyarrow as pa
import pymongo
import pytest

from crossfeed.model.errors import LogGapError, TransientError
from crossfeed.model.positions import Checkpoint
from crossfeed.sources.mongodb import event_window, history, shard_continuity
from crossfeed.testbed.servers import ShardedMongoCluster
from crossfeed.testbed.servers.mongo_cluster import MongosServer
from tests.background import run_repeatedly
from tests.sources.mongodb.helpers import build_replica, get_rows, get_url, requires_supported_cluster
from tests.sources.mongodb.test_recovery import assert_gap_on_resume, catch_up_with_retries
from tests.waiting import wait_until

pytestmark = [pytest.mark.integration, pytest.mark.slow, requires_supported_cluster]


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with ShardedMongoCluster(
        tmp_path_factory.mktemp("sharded"), 2, {"setParameter": "enableTestCommands=1"}
    ) as cluster:
        yield cluster


@pytest.fixture
def client(cluster):
    with pymongo.MongoClient(cluster.url) as client:
        yield client


def create_shipments(client, database_name):
    """Negative keys are on shard0, and the others on shard1."""
    namespace = f"{database_name}.shipments"
    client.admin.command("enableSharding", database_name, primaryShard="shard0")
    client.admin.command("shardCollection", namespace, key={"_id": 1})
    client.admin.command("split", namespace, middle={"_id": 0})
    client.admin.command("moveChunk", namespace, find={"_id": 0}, to="shard1")
    return client[database_name].shipments


def back_up_shard(shard, backup_directory):
    shard.kill()
    shutil.copytree(shard.data_directory, backup_directory)
    shard.start()


def restore_shard(shard, backup_directory):
    shard.kill()
    shutil.rmtree(shard.data_directory)
    shutil.move(backup_directory, shard.data_directory)
    shard.start()


@pytest.mark.xfail(strict=True, reason="the list of prepared transactions does not name their databases")
def test_two_phase_commit_in_another_database_delays_nothing(cluster, client):
    def insert_on_both_shards():
        with client.start_session() as session, session.start_transaction():
            other.insert_many([{"_id": -1}, {"_id": 1}], session=session)

    captured, other = create_shipments(client, "captured"), create_shipments(client, "other")
    failure = {"failCommands": ["commitTransaction"], "failInternalCommands": True, "errorCode": 6}
    with (
        build_replica(get_url(captured.database)) as replica,
        pymongo.MongoClient(cluster.shards[0].url) as committing_shard,
        pymongo.MongoClient(cluster.shards[1].url) as delayed_shard,
        ThreadPoolExecutor(1) as executor,
    ):
        replica.backfill()
        delayed_shard.admin.command("configureFailPoint", "failCommand", mode="alwaysOn", data=failure)
        try:
            executor.submit(insert_on_both_shards)
            wait_until(committing_shard.other.shipments.find_one)
            captured.insert_one({"_id": -2})
            replica.read_until(lambda: get_rows(replica), timeout=10)
        finally:
            delayed_shard.admin.command("configureFailPoint", "failCommand", mode="off")


def test_restarts_and_elections_of_shards_under_load_are_no_gap(cluster, client):
    shipments, keys = create_shipments(client, "restarted"), itertools.count(1)

    def insert_documents():
        key = next(keys)
        with suppress(pymongo.errors.PyMongoError):
            shipments.insert_many([{"_id": key}, {"_id": -key}])

    with build_replica(get_url(shipments.database)) as replica:
        replica.backfill()
        with run_repeatedly(insert_documents, 0.01):
            for shard in cluster.shards:
                row_count = len(get_rows(replica))
                replica.read_until(lambda row_count=row_count: len(get_rows(replica)) > row_count + 20)
                shard.kill()
                shard.start()
                catch_up_with_retries(replica)
                replica.reopen()
                with pymongo.MongoClient(shard.url) as direct:
                    direct.admin.command("replSetStepDown", 1, force=True, secondaryCatchUpPeriodSecs=0)
                    direct.admin.command("ping")  # Waits for the next primary.
                catch_up_with_retries(replica)
                replica.reopen()
        catch_up_with_retries(replica)
        assert len(get_rows(replica)) == shipments.count_documents({})


@pytest.mark.parametrize("later_count", [1, 1000, 120_000])
def test_restore_of_a_shard_that_lacks_an_earlier_change_is_a_gap(cluster, client, tmp_path, later_count):
    shipments, shard = create_shipments(client, f"restored{later_count}"), cluster.shards[1]
    back_up_shard(shard, tmp_path / "backup")
    with build_replica(get_url(shipments.database)) as replica:
        replica.backfill()
        shipments.insert_one({"_id": 1})
        shipments.insert_many({"_id": -1 - index} for index in range(later_count))
        replica.catch_up()
        replica.session.close()
        restore_shard(shard, tmp_path / "backup")
        assert shipments.find_one({"_id": 1}) is None
        with pytest.raises(LogGapError):
            catch_up_with_retries(replica)


def test_restore_of_a_shard_is_a_gap_after_the_captured_columns_have_changed(cluster, client, tmp_path):
    shipments, shard = create_shipments(client, "edited"), cluster.shards[1]
    back_up_shard(shard, tmp_path / "backup")
    with build_replica(get_url(shipments.database)) as replica:
        replica.backfill()
        shipments.insert_one({"_id": 1})
        replica.catch_up()
        table = replica.tables["shipments"]
        for key, names in ((-1, ["order_id"]), (-2, [])):
            replica.tables["shipments"] = table.select_columns(names)
            replica.reopen()
            shipments.insert_one({"_id": key})
            replica.catch_up()
        replica.session.close()
        restore_shard(shard, tmp_path / "backup")
        with pytest.raises(LogGapError, match="a shard was restored"):
            catch_up_with_retries(replica)


@pytest.mark.parametrize("is_restored", [False, True])
def test_restart_of_a_shard_without_a_captured_change_is_a_gap_only_after_a_restore(
    cluster, client, tmp_path, is_restored
):
    shipments, shard = create_shipments(client, f"quiet{is_restored:d}"), cluster.shards[1]
    if is_restored:
        back_up_shard(shard, tmp_path / "backup")
    shipments.insert_one({"_id": 1})
    with build_replica(get_url(shipments.database)) as replica:
        replica.backfill()
        if is_restored:
            restore_shard(shard, tmp_path / "backup")
            with pytest.raises(LogGapError, match="'shard1' has a new primary, whose oplog"):
                catch_up_with_retries(replica)
        else:
            shard.kill()
            shard.start()
            catch_up_with_retries(replica)


@pytest.mark.xfail(
    strict=True, raises=LogGapError, reason="explain scans an oplog only up to its current end"
)
def test_restart_of_a_quiet_shard_is_no_gap_if_its_oplog_grows_between_the_scans(
    cluster, client, monkeypatch
):
    def scan_and_write(source_client, start_time, event_filter):
        """Write as many entries as a busy shard does during the scan of a long backlog."""
        scans = scan_oplogs(source_client, start_time, event_filter)
        if "clusterTime" in event_filter:
            update = pymongo.UpdateOne({"_id": 1}, {"$inc": {"count": 1}}, upsert=True)
            other.bulk_write([update] * scans["shard1"].entry_count)
        return scans

    shipments, other = create_shipments(client, "outgrown"), create_shipments(client, "growing")
    scan_oplogs = shard_continuity._scan_oplogs
    monkeypatch.setattr(shard_continuity, "_scan_oplogs", scan_and_write)
    with build_replica(get_url(shipments.database)) as replica:
        replica.backfill()
        cluster.shards[1].kill()
        cluster.shards[1].start()
        catch_up_with_retries(replica, is_open=False)


def test_resume_token_of_an_earlier_release_is_no_gap(client):
    shipments = create_shipments(client, "upgraded")
    with build_replica(get_url(shipments.database)) as replica:
        replica.backfill()
        token = msgspec.msgpack.decode(replica.checkpoint.resume_token)
        del token["primary_ids_by_shard"], token["continuity_interval"]
        replica.checkpoint = Checkpoint(replica.checkpoint.position, msgspec.msgpack.encode(token))
        shipments.insert_one({"_id": 1})
        replica.reopen()
        replica.catch_up()
        assert len(get_rows(replica)) == 1


def test_restore_to_a_time_after_a_recent_heartbeat_is_a_gap(cluster, client, tmp_path, monkeypatch):
    for module in (event_window, history):
        monkeypatch.setattr(module, "INTERVAL_DURATION", 600 << 32)
    shipments, shard = create_shipments(client, "recent"), cluster.shards[1]
    with build_replica(get_url(shipments.database)) as replica:
        replica.backfill()
        back_up_shard(shard, tmp_path / "backup")
        shipments.insert_one({"_id": 1})
        shipments.insert_one({"_id": -1})
        catch_up_with_retries(replica)
        restore_shard(shard, tmp_path / "backup")
        with pytest.raises(LogGapError, match="have 1 of the 2 changes"):
            catch_up_with_retries(replica)


@pytest.mark.parametrize("steps", ["", "restart_shard reopen", "restart_shard"])
def test_session_start_does_not_read_the_oplog_between_captured_changes_again(cluster, client, steps):
    def count_scanned_documents():
        return shard.admin.command("serverStatus")["metrics"]["queryExecutor"]["scannedObjects"]

    shipments, update_count = create_shipments(client, f"reread{len(steps)}"), 5000
    shipments.insert_many({"_id": key} for key in range(update_count))
    with (
        build_replica(get_url(shipments.database)) as replica,
        pymongo.MongoClient(cluster.shards[1].url) as shard,
    ):
        replica.backfill()
        shipments.insert_one({"_id": -1})
        shipments.update_many({}, {"$set": {"unused": 1}})
        if steps == "restart_shard":  # A new primary makes the session read the last interval again.
            end_time = replica.session.fetch_head()[1] + history.INTERVAL_DURATION + (1 << 32)
            replica.read_until(lambda: replica.checkpoint.position.offset > end_time)
        shipments.insert_one({"_id": -2})
        replica.catch_up()
        if "restart_shard" in steps:
            cluster.shards[0].kill()
            cluster.shards[0].start()
            assert shipments.find_one({"_id": -1})
        if "reopen" in steps:
            replica.reopen()
            replica.catch_up()
        start_count = count_scanned_documents()
        replica.reopen()
        replica.catch_up()
        assert count_scanned_documents() - start_count < update_count


def test_removal_of_a_shard_is_a_gap(tmp_path):
    cluster = ShardedMongoCluster(tmp_path, 2, {"setParameter": "orphanCleanupDelaySecs=0"})
    with cluster, pymongo.MongoClient(cluster.url) as client:
        shipments = create_shipments(client, "drained")
        url = get_url(shipments.database)
        with build_replica(url) as stopped, build_replica(url) as running:
            stopped.backfill()
            running.backfill()
            stopped.session.close()
            shipments.insert_one({"_id": 1})
            client.admin.command(
                "moveChunk", shipments.full_name, find={"_id": 0}, to="shard0", _waitForDelete=True
            )
            wait_until(lambda: client.admin.command("removeShard", "shard1")["state"] == "completed")
            assert_gap_on_resume(stopped, "removed")
            with pytest.raises(LogGapError, match="'shard1' was removed"):
                catch_up_with_retries(running)


def test_changes_on_a_config_server_that_becomes_a_shard_are_captured(tmp_path):
    with (
        ShardedMongoCluster(tmp_path, 2) as cluster,
        MongosServer(tmp_path / "other-router", cluster.config_server) as other_router,
        pymongo.MongoClient(other_router.url) as client,
    ):
        shipments = create_shipments(client, "embedded")
        url = get_url(shipments.database).replace(f":{other_router.port}", f":{cluster.router.port}")
        with build_replica(url) as stopped, build_replica(url) as running, build_replica(url) as late:
            for replica in (stopped, running, late):
                replica.backfill()
            stopped.session.close()
            client.admin.command("transitionFromDedicatedConfigServer")
            catch_up_with_retries(running)
            catch_up_with_retries(stopped, is_open=False)
            stopped.session.close()
            client.admin.command("moveChunk", shipments.full_name, find={"_id": 0}, to="config")
            stopped.reopen()
            for key in (1, 2):
                shipments.insert_many([{"_id": key}, {"_id": -key}])
                for replica in (stopped, running):
                    catch_up_with_retries(replica)
                    assert len(get_rows(replica)) == 2 * key
            # The stream that preceded the transition must not pass the changes on the config server.
            with pytest.raises(LogGapError, match="the chunk that migrated"):
                catch_up_with_retries(late)


def test_lookup_in_a_collection_that_moved_with_its_database_starts_a_repair(client):
    client.admin.command("enableSharding", "moved", primaryShard="shard0")
    client.moved.shipments.insert_one({"_id": 1})
    with build_replica(get_url(client.moved)) as replica:
        replica.backfill()
        client.admin.command("movePrimary", "moved", to="shard1")
        replica.catch_up()
        table, position = replica.tables["shipments"], replica.checkpoint.position
        with pytest.raises(TransientError):
            replica.session.look_up_rows(table, pa.table({"_id": ["1"]}), position)
        with pytest.raises(LogGapError, match="moved to another shard"):
            replica.catch_up()


def test_database_id_names_the_cluster(client):
    cluster_id = client.config.version.find_one()["clusterId"]
    with build_replica(get_url(create_shipments(client, "identified").database)) as replica:
        identity = replica.source.fetch_identity(["shipments"])
    assert identity.database_id == f"database identified of cluster {cluster_id}"


@pytest.mark.parametrize("is_recreated", [False, True])
def test_restart_of_a_shard_after_an_unread_drop_of_the_database_is_a_gap(cluster, client, is_recreated):
    shipments = create_shipments(client, f"invalidated{is_recreated:d}")
    with build_replica(get_url(shipments.database)) as replica:
        replica.backfill()
        client.drop_database(shipments.database)
        if is_recreated:
            create_shipments(client, shipments.database.name)
        cluster.shards[1].kill()
        cluster.shards[1].start()
        with pytest.raises(LogGapError, match="was dropped"):
            catch_up_with_retries(replica, is_open=False)


@pytest.mark.parametrize("is_before_position", [False, True])
def test_restore_of_a_shard_that_loses_only_a_migrated_chunk_is_a_gap(
    cluster, client, tmp_path, monkeypatch, is_before_position
):
    for module in (event_window, history):
        monkeypatch.setattr(module, "INTERVAL_DURATION", 600 << 32)
    shipments, shard = create_shipments(client, f"migrated{is_before_position:d}"), cluster.shards[1]
    shipments.insert_many([{"_id": -1}, {"_id": 1}])
    with build_replica(get_url(shipments.database)) as replica:
        replica.backfill()
        back_up_shard(shard, tmp_path / "backup")
        # The backup has restarted the shard, which would be a gap after the migration.
        if is_before_position:
            catch_up_with_retries(replica)
        client.admin.command("moveChunk", shipments.full_name, find={"_id": -1}, to="shard1")
        if is_before_position:
            catch_up_with_retries(replica)
        restore_shard(shard, tmp_path / "backup")
        assert list(shipments.find()) == [{"_id": 1}]
        with pytest.raises(LogGapError):
            catch_up_with_retries(replica)


def test_restore_is_a_gap_although_the_emptied_chunk_has_migrated_back(cluster, client, tmp_path):
    shipments, shard = create_shipments(client, "returned"), cluster.shards[1]
    shipments.insert_many([{"_id": -1}, {"_id": 1}])
    with build_replica(get_url(shipments.database)) as replica:
        replica.backfill()
        replica.session.close()
        back_up_shard(shard, tmp_path / "backup")
        options = {"find": {"_id": -1}, "_waitForDelete": True}
        client.admin.command("moveChunk", shipments.full_name, to="shard1", **options)
        restore_shard(shard, tmp_path / "backup")
        client.admin.command("moveChunk", shipments.full_name, to="shard0", **options)
        assert list(shipments.find()) == [{"_id": 1}]
        with pytest.raises(LogGapError, match="the chunk that migrated"):
            catch_up_with_retries(replica, is_open=False)


def test_session_that_starts_during_the_commit_of_a_migration_detects_a_restore(cluster, client, tmp_path):
    shipments, shard = create_shipments(client, "committing"), cluster.shards[1]
    shipments.insert_many([{"_id": -1}, {"_id": 1}])
    with (
        build_replica(get_url(shipments.database)) as replica,
        pymongo.MongoClient(cluster.config_server.url) as config_server,
        ThreadPoolExecutor(1) as executor,
    ):
        replica.backfill()
        replica.session.close()
        back_up_shard(shard, tmp_path / "backup")
        configure = functools.partial(config_server.admin.command, "configureFailPoint", "failCommand")
        data = {"failCommands": ["_configsvrCommitChunkMigration"], "failInternalCommands": True}
        data |= {"blockConnection": True, "blockTimeMS": 12_000}
        entry_count = configure(mode={"times": 1}, data=data)["count"]
        migration = executor.submit(
            client.admin.command, "moveChunk", shipments.full_name, find={"_id": -1}, to="shard1"
        )
        config_server.admin.command(
            "waitForFailPoint", "failCommand", timesEntered=entry_count + 1, maxTimeMS=60_000
        )
        restore_shard(shard, tmp_path / "backup")
        with pytest.raises(LogGapError, match="the chunk that migrated"):
            catch_up_with_retries(replica, is_open=False)
        migration.result()
        assert list(shipments.find()) == [{"_id": 1}]


def test_restore_is_a_gap_while_the_donor_of_a_migration_is_suspended(cluster, client, tmp_path, monkeypatch):
    monkeypatch.setattr(shard_continuity, "_MIGRATION_TIMEOUT_SECONDS", 1, raising=False)
    shipments, shard = create_shipments(client, "suspended"), cluster.shards[1]
    shipments.insert_many([{"_id": -1}, {"_id": 1}])
    with (
        build_replica(get_url(shipments.database)) as replica,
        pymongo.MongoClient(cluster.shards[0].url) as donor,
        ThreadPoolExecutor(1) as executor,
    ):
        replica.backfill()
        replica.session.close()
        back_up_shard(shard, tmp_path / "backup")
        configure = functools.partial(donor.admin.command, "configureFailPoint", "moveChunkHangAtStep5")
        entry_count = configure(mode="alwaysOn")["count"]
        try:
            executor.submit(
                client.admin.command, "moveChunk", shipments.full_name, find={"_id": -1}, to="shard1"
            )
            donor.admin.command(
                "waitForFailPoint", "moveChunkHangAtStep5", timesEntered=entry_count + 1, maxTimeMS=60_000
            )
            restore_shard(shard, tmp_path / "backup")
            with pytest.raises(LogGapError, match="is not committed yet"):
                catch_up_with_retries(replica, is_open=False)
        finally:
            configure(mode="off")


def test_restore_of_every_member_is_a_gap_although_the_router_keeps_running(tmp_path):
    with ShardedMongoCluster(tmp_path / "cluster", 1) as cluster, pymongo.MongoClient(cluster.url) as client:
        members, shipments = [cluster.config_server, *cluster.shards], client.restored.shipments
        shipments.insert_one({"_id": 1})
        for index, member in enumerate(members):
            back_up_shard(member, tmp_path / f"backup{index}")
        shipments.insert_one({"_id": 2})
        with build_replica(get_url(shipments.database)) as replica:
            replica.backfill()
            replica.session.close()
            for index, member in enumerate(members):
                restore_shard(member, tmp_path / f"backup{index}")
            with pytest.raises(LogGapError, match="has a new primary"):
                catch_up_with_retries(replica, is_open=False)


def test_restart_after_a_migration_before_the_position_is_no_gap(cluster, client):
    shipments, shard = create_shipments(client, "arrived"), cluster.shards[1]
    shipments.insert_many([{"_id": -1}, {"_id": 1}])
    with build_replica(get_url(shipments.database)) as replica:
        replica.backfill()
        client.admin.command("moveChunk", shipments.full_name, find={"_id": -1}, to="shard1")
        catch_up_with_retries(replica)
        shard.kill()
        shard.start()
        catch_up_with_retries(replica, is_open=False)
        assert len(get_rows(replica)) == 2


def test_restore_of_a_shard_that_was_added_after_the_position_is_a_gap(tmp_path):
    with ShardedMongoCluster(tmp_path, 2) as cluster, pymongo.MongoClient(cluster.url) as client:
        client.admin.command("enableSharding", "added", primaryShard="shard0")
        client.admin.command("shardCollection", "added.shipments", key={"_id": 1})
        client.added.shipments.insert_one({"_id": 1})
        with build_replica(get_url(client.added)) as replica:
            replica.backfill()
            token = msgspec.msgpack.decode(replica.checkpoint.resume_token)
            del token["primary_ids_by_shard"]["shard1"]
            token["shard_names"].remove("shard1")
            replica.checkpoint = Checkpoint(replica.checkpoint.position, msgspec.msgpack.encode(token))
            back_up_shard(cluster.shards[1], tmp_path / "backup")
            client.admin.command("moveChunk", "added.shipments", find={"_id": 1}, to="shard1")
            restore_shard(cluster.shards[1], tmp_path / "backup")
            with pytest.raises(LogGapError, match="the chunk that migrated"):
                catch_up_with_retries(replica, is_open=False)
