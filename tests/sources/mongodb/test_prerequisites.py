import threading

import pymongo
import pytest

from crossfeed.model.concurrency import map_in_threads
from crossfeed.model.errors import ConfigError, TransientError
from crossfeed.sources.mongodb.client import Client
from crossfeed.testbed.servers import MongoServer
from crossfeed.testbed.servers.ports import LOOPBACK_HOST, PortReservation
from tests.sources.mongodb.helpers import build_replica, build_source, get_rows, get_url

pytestmark = pytest.mark.integration


def describe_shipments(url):
    return build_source(url).describe_table(["shipments"])


def test_description(database):
    database.shipments.insert_many({} for _ in range(3))
    description = build_source(get_url(database)).describe_table(["SHIPMENTS"])
    assert description.estimated_row_count == 3
    assert description.schema.name == "shipments"
    assert description.schema.primary_key == ("_id", "__crossfeed_id_type")
    assert [(column.name, column.type) for column in description.schema.columns] == [
        ("_id", "VARCHAR"),
        ("__crossfeed_id_type", "UTINYINT"),
        ("order_id", "BIGINT"),
        ("city", "VARCHAR"),
    ]


def test_shards_are_described_concurrently(database, monkeypatch):
    barrier, run_command = threading.Barrier(2, timeout=30), Client.run_command

    def run_hello_together(client, command, *arguments, **options):
        if "hello" in command:
            barrier.wait()
        return run_command(client, command, *arguments, **options)

    database.shipments.insert_one({})
    monkeypatch.setattr(Client, "run_command", run_hello_together)
    descriptions = map_in_threads(describe_shipments, [get_url(database)] * 2, 2)
    assert [description.estimated_row_count for description in descriptions] == [1, 1]


def test_undeclared_table(database):
    with pytest.raises(ConfigError, match=r"(?s)'events' is not declared.*\[sources\.tms\.tables\.events\]"):
        build_source(get_url(database)).describe_table(["events"])


@pytest.mark.parametrize(
    ("columns", "message"),
    [
        ({"tags": "VARCHAR[]"}, r"unsupported type VARCHAR\[\]"),
        ({"weight": "FLOAT"}, "unsupported type FLOAT"),
        ({"_id": "BIGINT"}, "conflicts with the VARCHAR column '_id'"),
        ({"city": "VARCHAR", "City": "VARCHAR"}, "conflicts with the VARCHAR column 'city'"),
        ({"city": {"path": "$.dest.city", "type": "VARCHAR"}}, "invalid path"),
        ({"city": {"path": "dest..city", "type": "VARCHAR"}}, "invalid path"),
        ({"sku": {"path": "items[0].sku", "type": "VARCHAR"}}, "invalid path"),
        ({"deep": {"path": ".".join("a" * 33), "type": "VARCHAR"}}, "more than 32 elements"),
    ],
)
def test_invalid_column(database, columns, message):
    with pytest.raises(ConfigError, match=message):
        build_source(get_url(database), columns).describe_table(["shipments"])


def test_missing_collection_is_not_created(database):
    database.shipments.drop()
    with pytest.raises(ConfigError, match="has no collection 'shipments'"):
        describe_shipments(get_url(database))
    assert database.list_collection_names() == []


@pytest.mark.parametrize("options", [{"viewOn": "other"}, {"timeseries": {"timeField": "time"}}])
def test_collection_without_change_events(database, options):
    database.shipments.drop()
    database.command("create", "shipments", **options)
    with pytest.raises(ConfigError, match="has no change events"):
        describe_shipments(get_url(database))


@pytest.mark.parametrize(
    ("url", "message"),
    [
        ("mongodb://{address}", "names no database"),
        ("mongodb://{address}/?directConnection=true", "names no database"),
        ("mongodb://user:secret@word@{address}/db", "percent-encode"),
        ("mongodb://user:secret/word@{address}/db", "percent-encode"),
        ("postgresql://user:secret@{address}/db", "not a valid MongoDB connection string"),
    ],
)
def test_invalid_url_does_not_reveal_the_password(mongo_server, url, message):
    with pytest.raises(ConfigError, match=message) as error:
        describe_shipments(url.format(address=f"{LOOPBACK_HOST}:{mongo_server.port}"))
    assert "secret" not in str(error.getrepr(style="short", chain=True)).replace(url, "")


def test_unreachable_server():
    reservation = PortReservation()
    with pytest.raises(TransientError, match=rf"cannot reach a primary.*{reservation.port}") as error:
        describe_shipments(f"mongodb://user:secret@{LOOPBACK_HOST}:{reservation.port}/db")
    assert "secret" not in str(error.value)


def test_standalone_server(tmp_path):
    server = MongoServer(tmp_path, initiate=False)
    del server.settings["replSet"]
    with server, pytest.raises(ConfigError, match=r"(?s)standalone.*--replSet"):
        describe_shipments(server.url)


def test_authentication_and_privileges(tmp_path):
    key_file = tmp_path / "key"
    key_file.write_text("testonlykey")
    key_file.chmod(0o600)
    with MongoServer(tmp_path, {"keyFile": str(key_file)}, initiate=False) as server:

        def build_url(credentials):
            return server.url.replace("//", f"//{credentials}@") + "&authSource=admin"

        with pymongo.MongoClient(server.url) as client:
            members = [{"_id": 0, "host": f"{LOOPBACK_HOST}:{server.port}"}]
            client.admin.command("replSetInitiate", {"_id": "rs0", "members": members})
        with pymongo.MongoClient(host=LOOPBACK_HOST, port=server.port, replicaSet="rs0") as client:
            client.admin.command("createUser", "root", pwd="secret", roles=["root"])
        with pymongo.MongoClient(build_url("root:secret")) as client:
            client.db.shipments.insert_one({"_id": 1, "meta": {"a": 1}})
            privilege = {"resource": {"db": "db", "collection": ""}, "actions": ["find", "listCollections"]}
            client.admin.command("createRole", "finder", privileges=[privilege], roles=[])
            client.admin.command("createUser", "capture", pwd="secret", roles=["finder"])
            for url, message in [
                (server.url, "not authorized"),
                (build_url("capture:secret2"), "authentication failed"),
                (build_url("capture:secret").removesuffix("&authSource=admin"), "authSource=admin"),
                (build_url("capture:secret"), r'grantRolesToUser.*role: "read", db: "db"'),
            ]:
                with pytest.raises(ConfigError, match=message) as error:
                    build_replica(url)
                assert "secret" not in str(error.value)

            client.admin.command("updateUser", "capture", roles=[{"role": "read", "db": "db"}])
            client.db.shipments.insert_one({"_id": 2})
            with build_replica(build_url("capture:secret"), {"meta": "JSON"}, chunk_row_count=1) as replica:
                replica.backfill(after_chunk=replica.reopen)
                client.db.shipments.update_one({"_id": 1}, {"$set": {"meta.a": 2}})
                replica.catch_up()
                replica.reopen()
                replica.catch_up()
                assert get_rows(replica) == {"1": ('{"a":2}',), "2": (None,)}


def test_problems_of_all_collections_are_reported_together(database):
    names = ["shipments", "parcels"]
    source = build_source(get_url(database), table_names=names)
    tables = []
    for name in names:
        database[name].insert_one({})
        tables.append(source.describe_table([name]).schema)
        database.drop_collection(name)
    with pytest.raises(ConfigError, match=r"(?s)no collection 'shipments'.*no collection 'parcels'"):
        source.check_prerequisites(tables)
