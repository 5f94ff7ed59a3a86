"""A sharded cluster through mongos. Regions below 10 start on shard0, the others on shard1."""

import contextlib
import itertools
import random
import threading
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import pyarrow as pa
import pymongo
import pytest
from bson import Int64, MinKey
from pymongo.read_concern import ReadConcern

from crossfeed.model.errors import ConfigError, LogGapError, TransientError
from crossfeed.sources.mongodb.client import Client
from crossfeed.sources.mongodb.scalars import format_json
from crossfeed.sources.mongodb.shard_continuity import check_shard_oplogs
from crossfeed.sources.mongodb.sharding import fetch_primary_ids
from crossfeed.sources.session import SessionRequest
from crossfeed.testbed.servers import ShardedMongoCluster
from crossfeed.testbed.servers.mongo_cluster import MongosServer
from crossfeed.testbed.servers.ports import LOOPBACK_HOST
from tests.sources.checksum_checks import count_selected_rows
from tests.sources.mongodb.helpers import (
    assert_backlog_is_replayed,
    assert_repaired_once_after_upgrade,
    build_replica,
    build_source,
    get_url,
    read_snapshot,
    requires_supported_cluster,
    try_migration,
)
from tests.sources.mongodb.test_recovery import catch_up_with_retries
from tests.waiting import wait_until

COLUMNS = {"balance": "BIGINT", "meta": "JSON"}
_database_numbers = itertools.count()
pytestmark = [pytest.mark.integration, pytest.mark.slow, requires_supported_cluster]


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    """The third shard owns no chunks."""
    settings = {"setParameter": "enableTestCommands=1"}
    with ShardedMongoCluster(tmp_path_factory.mktemp("sharded"), 3, settings) as cluster:
        yield cluster


@pytest.fixture
def database(cluster):
    with pymongo.MongoClient(cluster.url) as client:
        database = client[f"sharded{next(_database_numbers)}"]
        namespace = f"{database.name}.shipments"
        client.admin.command("enableSharding", database.name, primaryShard="shard0")
        client.admin.command("shardCollection", namespace, key={"region": 1, "dest.zone": 1})
        client.admin.command("split", namespace, middle={"region": 10, "dest.zone": MinKey()})
        move_chunk(database, 10, "shard1")
        yield database


def move_chunk(database, region, shard_name, **options):
    key = {"region": region, "dest.zone": 0}
    namespace = f"{database.name}.shipments"
    wait_until(
        lambda: try_migration(database.client, "moveChunk", namespace, find=key, to=shard_name, **options)
    )


def get_key(document):
    return {
        "_id": document["_id"],
        "region": document.get("region"),
        "dest.zone": document.get("dest", {}).get("zone"),
    }


def count_rows(replica):
    return Counter((row["_id"], row["balance"], row["meta"]) for row in replica.rows["shipments"].values())


def assert_equals_snapshot(database, replica):
    assert count_rows(replica) == Counter(
        (
            str(document["_id"]),
            document.get("balance"),
            format_json(document["meta"]) if "meta" in document else None,
        )
        for document in read_snapshot(database.shipments, replica.checkpoint)
    )


def assert_reads_equal_replica(replica):
    table, stored = replica.tables["shipments"], replica.rows["shipments"]
    keys = pa.table({"_id": sorted({key[0] for key in stored})})
    for rows in (
        replica.read_pages(table),
        replica.session.look_up_rows(table, keys, replica.checkpoint.position),
    ):
        assert sorted(rows.to_pylist(), key=str) == sorted(stored.values(), key=str)
    assert replica.source.profile_table(table).history_seconds == 300


def assert_replicated(database, replica):
    replica.catch_up()
    assert_equals_snapshot(database, replica)


@contextlib.contextmanager
def run_in_threads(*functions):
    """Call each of `functions` repeatedly, with a seeded random generator."""
    stop = threading.Event()

    def repeat(function, seed):
        generator = random.Random(seed)
        while not stop.is_set():
            function(generator)

    with ThreadPoolExecutor(len(functions)) as executor:
        futures = [executor.submit(repeat, function, seed) for seed, function in enumerate(functions)]
        try:
            yield
        finally:
            stop.set()
    for future in futures:
        future.result()


def test_every_position_equals_a_snapshot_under_transactions_and_migrations(database):
    shipments = database.shipments
    shipments.insert_many(
        {"_id": key, "region": key % 20, "balance": 0, "meta": {"n": 0}} for key in range(200)
    )
    migration_count = 0

    def transfer(session, generator):
        for key, amount in zip(generator.sample(range(200), 2), (1, -1), strict=True):
            document = shipments.find_one({"_id": key}, session=session)
            update = {"$inc": {"balance": amount, "meta.n": 1}}
            if generator.random() < 0.3:
                update["$set"] = {"dest.zone": generator.randrange(3)}
            assert shipments.update_one(get_key(document), update, session=session).matched_count

    def move_document(session, generator):
        document = shipments.find_one({"_id": generator.randrange(200)}, session=session)
        shipments.update_one(
            get_key(document), {"$set": {"region": generator.randrange(20)}}, session=session
        )

    def write_transaction(generator):
        write = generator.choice([transfer, move_document])
        with database.client.start_session() as session:
            session.with_transaction(lambda _: write(session, generator), ReadConcern("snapshot"))

    def write_duplicate_ids(generator):
        key = {"_id": 200 + generator.randrange(5), "region": generator.choice([0, 19]), "dest.zone": None}
        if not shipments.delete_one(key).deleted_count:
            shipments.insert_one({"_id": key["_id"], "region": key["region"], "balance": 0})
        shipments.update_many({"_id": {"$gte": 200}}, {"$set": {"meta": generator.random()}})

    def migrate(generator):
        nonlocal migration_count
        move_chunk(database, 10, ["shard2", "shard1"][migration_count % 2], _waitForDelete=True)
        migration_count += 1

    with (
        run_in_threads(write_transaction, write_transaction, write_duplicate_ids, migrate),
        build_replica(get_url(database), COLUMNS, chunk_row_count=25) as replica,
    ):
        replica.backfill()
        for round_number in itertools.count():
            position = replica.checkpoint.position
            replica.read_until(lambda position=position: replica.checkpoint.position != position)
            assert_equals_snapshot(database, replica)
            assert sum(row["balance"] for row in replica.rows["shipments"].values()) == 0
            if round_number % 10 == 9:
                assert_reads_equal_replica(replica)
                replica.reopen()
            if round_number >= 60 and migration_count >= 4:
                break


def test_backlog_has_every_event_once_and_in_order(database):
    with build_replica(get_url(database), COLUMNS) as replica:
        replica.backfill()
        assert_backlog_is_replayed(database.shipments, replica)


def test_no_position_includes_a_transaction_that_one_shard_has_not_logged(cluster, database):
    def insert_on_both_shards():
        with database.client.start_session() as session, session.start_transaction():
            database.shipments.insert_many([{"region": 0}, {"region": 10}], session=session)

    failure = {"failCommands": ["commitTransaction"], "failInternalCommands": True, "errorCode": 6}
    with (
        build_replica(get_url(database), COLUMNS) as replica,
        pymongo.MongoClient(cluster.shards[0].url) as committing_shard,
        pymongo.MongoClient(cluster.shards[1].url) as delayed_shard,
        ThreadPoolExecutor(1) as executor,
    ):
        replica.backfill()
        delayed_shard.admin.command("configureFailPoint", "failCommand", mode="alwaysOn", data=failure)
        try:
            commit = executor.submit(insert_on_both_shards)
            replica.read_until(lambda: committing_shard[database.name].shipments.find_one())
            head = replica.session.fetch_head()
            for _ in range(20):
                replica.read_batch(0.1)
                assert not count_rows(replica) and replica.checkpoint.position.log_offset < head
            replica.reopen()
        finally:
            delayed_shard.admin.command("configureFailPoint", "failCommand", mode="off")
        commit.result()
        replica.read_until(lambda: count_rows(replica))
        assert count_rows(replica).total() == 2


def test_orphaned_documents_are_not_rows(cluster, database):
    database.shipments.insert_many({"_id": key, "region": key, "balance": 0} for key in range(20))
    move_chunk(database, 10, "shard2")
    with pymongo.MongoClient(cluster.shards[1].url) as origin:
        assert origin[database.name].shipments.count_documents({}) == 10
    database.shipments.delete_one({"_id": 15, "region": 15, "dest.zone": None})
    with build_replica(get_url(database), COLUMNS, chunk_row_count=4) as replica:
        replica.backfill()
        database.shipments.update_many({}, {"$inc": {"balance": 1}})
        assert_replicated(database, replica)
        assert count_rows(replica) == Counter((str(key), 1, None) for key in range(20) if key != 15)


def test_same_id_on_two_shards_is_two_rows(database):
    database.shipments.insert_many({"_id": 1, "region": region, "balance": region} for region in (0, 10))
    with build_replica(get_url(database), COLUMNS) as replica:
        replica.backfill()
        assert count_rows(replica) == Counter([("1", 0, None), ("1", 10, None)])
        database.shipments.delete_one({"_id": 1, "region": 0, "dest.zone": None})
        replica.catch_up()
        assert count_rows(replica) == Counter([("1", 10, None)])


SHARD_KEY_UPDATES = [
    {"$set": {"region": 2}},
    {"$set": {"region": Int64(2)}},
    {"$set": {"region": 4.0, "dest": {"zone": "a,%2C"}}},
    {"$set": {"dest.zone": {"x": 1}}, "$inc": {"meta.n": 1}},
    {"$set": {"dest": {"city": "Oslo"}}},
    {"$set": {"dest.zone": 1, "region": 15}},
    {"$unset": {"dest": ""}},
    {"region": 16, "balance": 100, "dest": {"zone": 7}},
    {"$unset": {"region": ""}},
    {"$set": {"region": None}},
]


def test_shard_key_updates_move_the_row(database):
    shipments = database.shipments
    shipments.insert_one({"_id": 1, "region": 1, "balance": 0, "meta": {"n": 0}})
    with build_replica(get_url(database), COLUMNS) as replica:
        replica.backfill()
        for update in SHARD_KEY_UPDATES:
            write = shipments.replace_one if "region" in update else shipments.update_one
            assert write(get_key(shipments.find_one()), update).modified_count
            shipments.update_one(get_key(shipments.find_one()), {"$inc": {"balance": 1}})
            assert_replicated(database, replica)
            table = replica.tables["shipments"]
            rows = pa.Table.from_pylist(list(replica.rows["shipments"].values()), table.arrow_schema)
            with replica.source.open_table_reader(table) as checksums:
                assert count_selected_rows(checksums, rows) == (0, 0), update
        shipments.update_one(get_key(shipments.find_one()), {"$set": {"region": 3}})
        with replica.source.open_table_reader(table) as checksums:
            assert count_selected_rows(checksums, rows) == (1, 1)


def test_shard_key_update_before_its_chunk_is_read(database):
    database.shipments.insert_many({"_id": key, "region": 1, "balance": key} for key in range(40))

    def move_all_documents():
        for document in database.shipments.find():
            database.shipments.update_one(get_key(document), {"$set": {"region": document["region"] % 9 + 1}})

    with build_replica(get_url(database), COLUMNS, chunk_row_count=10) as replica:
        replica.backfill(after_chunk=move_all_documents)
        assert_replicated(database, replica)


def test_backlog_larger_than_a_batch_is_applied_in_one_step(database):
    with build_replica(get_url(database), COLUMNS) as replica:
        replica.backfill()
        replica.session.close()
        database.shipments.insert_many({"region": key // 4, "meta": "x" * 2**20} for key in range(80))
        replica.reopen()
        replica.read_until(lambda: count_rows(replica))
        assert count_rows(replica).total() == 80


def test_idle_shards_do_not_delay_the_log(database):
    with build_replica(get_url(database), COLUMNS) as replica:
        replica.backfill()
        for count in range(1, 6):
            database.shipments.insert_one({"region": 0})
            # An idle shard writes a no-op only every 10 s.
            replica.read_until(lambda count=count: count_rows(replica).total() == count, timeout=8)


def test_unsharded_and_hashed_collections_through_two_routers(cluster, database, tmp_path):
    database.client.admin.command("shardCollection", f"{database.name}.hashed", key={"_id": "hashed"})
    database.create_collection("unsharded")
    with MongosServer(tmp_path, cluster.config_server) as router:
        hosts = ",".join(f"{LOOPBACK_HOST}:{server.port}" for server in (cluster.router, router))
        with build_replica(
            f"mongodb://{hosts}/{database.name}", COLUMNS, ["hashed", "unsharded"], 10
        ) as replica:
            for name in replica.tables:
                database[name].insert_many({"_id": key, "balance": key} for key in range(50))
            replica.backfill()
            for name in replica.tables:
                database[name].delete_many({"balance": {"$gte": 30}})
            replica.catch_up()
            for name in replica.tables:
                assert sorted(row["balance"] for row in replica.rows[name].values()) == list(range(30))


@pytest.mark.parametrize("change", ["refine", "reshard", "drop", "inside_value"])
def test_change_without_row_events_is_a_gap(database, change):
    database.shipments.insert_one({"_id": 1, "region": {"code": 1}})
    admin, namespace = database.client.admin, f"{database.name}.shipments"
    with build_replica(get_url(database), COLUMNS) as replica:
        replica.backfill()
        if change == "refine":
            key = {"region": 1, "dest.zone": 1, "balance": 1}
            database.shipments.create_index(list(key))
            admin.command("refineCollectionShardKey", namespace, key=key)
        elif change == "reshard":
            admin.command("reshardCollection", namespace, key={"_id": 1}, numInitialChunks=1, demoMode=True)
        elif change == "drop":
            database.shipments.drop()
        else:
            database.shipments.update_one(
                get_key(database.shipments.find_one()), {"$set": {"region.code": 2}}
            )
        with pytest.raises(LogGapError, match="does not say which documents"):
            replica.catch_up()
        with pytest.raises(LogGapError, match="shard key"):
            replica.reopen()
            replica.catch_up()


DIRECT_WRITES = {
    "delete": lambda shipments, key: shipments.delete_one({"_id": key}),
    "update": lambda shipments, key: shipments.update_one({"_id": key}, {"$inc": {"balance": 1}}),
    "replace": lambda shipments, key: shipments.replace_one({"_id": key}, {"region": 2}),
    "insert": lambda shipments, key: shipments.insert_one({"_id": -key, "region": 1}),
}


@pytest.mark.parametrize("write", DIRECT_WRITES)
def test_write_that_bypasses_the_routers_is_a_gap(cluster, database, write):
    database.shipments.insert_many([{"_id": 1, "region": 1}, {"_id": 2}])
    with pymongo.MongoClient(cluster.shards[0].url) as shard:
        for key in (1, 3):  # Document 3 is inserted after the snapshot that the check reads.
            with build_replica(get_url(database), COLUMNS) as replica:
                replica.backfill()
                if key == 3:
                    database.shipments.delete_one({"_id": 2})
                    database.shipments.insert_one({"_id": 3, "region": 1})
                DIRECT_WRITES[write](shard[database.name].shipments, key)
                with pytest.raises(LogGapError, match=r"directly to a shard|bypassed the routers"):
                    replica.catch_up()


def test_routed_writes_of_documents_without_a_shard_key_are_no_gap(database):
    shipments = database.shipments
    shipments.insert_many([{"_id": 1}, {"_id": 2, "region": 1}, {"_id": 3}])
    with build_replica(get_url(database), COLUMNS) as replica:
        replica.backfill()
        shipments.insert_one({"_id": 4})
        shipments.update_one(get_key({"_id": 1}), {"$set": {"region": 1}})
        shipments.update_one(get_key({"_id": 2, "region": 1}), {"$unset": {"region": ""}})
        shipments.update_many({}, {"$inc": {"balance": 1}})
        shipments.delete_one({"_id": 3})
        assert_replicated(database, replica)


def test_sharded_collection_of_an_earlier_release_is_repaired_once(database):
    with build_replica(get_url(database), COLUMNS | {"meta": "VARCHAR"}) as replica:
        replica.backfill()
        assert_repaired_once_after_upgrade(replica)


def test_direct_connection_to_a_shard_is_refused(cluster, database):
    table = build_source(get_url(database)).describe_table(["shipments"]).schema
    source = build_source(cluster.shards[0].url)
    with pytest.raises(ConfigError, match="mongos"):
        source.describe_table(["shipments"])
    with pytest.raises(ConfigError, match="mongos"):
        source.open_session(SessionRequest([table]))


def test_documented_privileges_suffice(tmp_path):
    key_file = tmp_path / "key"
    key_file.write_text("testonlykey")
    key_file.chmod(0o600)
    privileges = [
        {"resource": {"cluster": True}, "actions": ["appendOplogNote", "inprog"]},
        {"resource": {"db": "config", "collection": "collections"}, "actions": ["find"]},
        {"resource": {"db": "config", "collection": "chunks"}, "actions": ["find"]},
    ]
    with ShardedMongoCluster(tmp_path, 1) as cluster:
        with pymongo.MongoClient(cluster.url) as client:
            client.admin.command("shardCollection", "db.shipments", key={"region": 1})
            client.admin.command("createRole", "crossfeed", privileges=privileges, roles=[])
            for user, roles in {"reader": [], "capture": ["crossfeed"], "root": ["root"]}.items():
                client.admin.command(
                    "createUser", user, pwd="secret", roles=[{"role": "read", "db": "db"}, *roles]
                )
        cluster.kill()
        servers = [cluster.config_server, *cluster.shards, cluster.router]
        for server in servers:
            server.settings["keyFile"] = str(key_file)
            server.launch()
        for server in servers:
            server.wait_until_ready()

        def build_url(user):
            return cluster.url.replace("//", f"//{user}:secret@") + "&authSource=admin"

        with pytest.raises(ConfigError, match=r"(?s)not authorized.*createRole"):
            build_replica(build_url("reader"))
        with (
            pymongo.MongoClient(build_url("root")) as client,
            build_replica(build_url("capture"), COLUMNS) as replica,
        ):
            replica.backfill()
            client.db.shipments.insert_one({"_id": 1, "region": 1, "meta": {"n": 0}})
            client.db.shipments.update_one({"region": 1}, {"$inc": {"meta.n": 1}})
            replica.catch_up()
            replica.reopen()
            assert_replicated(client.db, replica)
            with Client(replica.source.context) as capture_client:
                assert wait_until(lambda: fetch_primary_ids(capture_client)["shard0"])
                interval = capture_client.fetch_head(), capture_client.fetch_head()
                check_shard_oplogs(capture_client, ["shard0"], *interval)
            stored_id = build_source(build_url("root")).fetch_identity([]).database_id
            identity = replica.source.fetch_identity([])
            assert stored_id and identity.matches_database_id(stored_id)

            client.admin.command("revokePrivilegesFromRole", "crossfeed", privileges=privileges[-1:])
            [warning] = replica.source.list_warnings()
            assert 'collection: "chunks"' in warning
            cluster.shards[0].kill()
            cluster.shards[0].launch()
            cluster.shards[0].wait_until_ready()
            with pytest.raises(LogGapError, match=r"privilege to read config\.chunks"):
                catch_up_with_retries(replica, is_open=False)
            client.admin.command("grantPrivilegesToRole", "crossfeed", privileges=privileges[-1:])
            assert replica.source.list_warnings() == []
            catch_up_with_retries(replica, is_open=False)
            assert not identity.matches_database_id("database db of replica set rs0")


def test_lookup_before_a_dropped_database_is_not_empty(database):
    database.shipments.insert_one({"_id": 1, "region": 1, "balance": 5})
    with build_replica(get_url(database), COLUMNS) as replica:
        replica.backfill()
        table, position = replica.tables["shipments"], replica.checkpoint.position
        keys = pa.table({"balance": [5]})
        assert replica.session.look_up_rows(table, keys, position).num_rows == 1
        database.client.drop_database(database.name)
        with pytest.raises(TransientError, match="cannot be exact"):
            replica.session.look_up_rows(table, keys, position)
        with pytest.raises(TransientError, match="cannot be exact"):
            replica.session.read_page(table, b"", position)
