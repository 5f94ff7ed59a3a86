"""Promises that capture through mongos does not keep yet."""

import shutil
from concurrent.futures import ThreadPoolExecutor

import pymongo
import pytest

from crossfeed.model.errors import LogGapError
from crossfeed.testbed.servers import MongoServer, ShardedMongoCluster
from tests.sources.mongodb.helpers import build_replica, get_rows, get_url
from tests.sources.mongodb.test_recovery import catch_up_with_retries
from tests.waiting import wait_until

pytestmark = pytest.mark.skipif((MongoServer.version or "8.2") < "8.2", reason="older clusters are refused")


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


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="events do not name their shards")
def test_restore_of_a_shard_that_lacks_an_earlier_change_is_a_gap(cluster, client, tmp_path):
    shipments, shard = create_shipments(client, "restored"), cluster.shards[1]
    shard.kill()
    shutil.copytree(shard.data_directory, tmp_path / "backup")
    shard.start()
    with build_replica(get_url(shipments.database)) as replica:
        replica.backfill()
        for key in (1, -1):
            shipments.insert_one({"_id": key})
        replica.catch_up()
        replica.session.close()
        shard.kill()
        shutil.rmtree(shard.data_directory)
        shutil.move(tmp_path / "backup", shard.data_directory)
        shard.start()
        assert [document["_id"] for document in shipments.find()] == [-1]
        with pytest.raises(LogGapError):
            catch_up_with_retries(replica)
