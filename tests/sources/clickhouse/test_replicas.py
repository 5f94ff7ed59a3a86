"""A URL that leads to several servers in turn."""

import shutil
from contextlib import closing, nullcontext
from functools import partial
from types import SimpleNamespace

import pyarrow as pa
import pytest

from crossfeed.cluster.capture.identity import store_database_id, verify_identity
from crossfeed.config.sources import ClickHouseConfig
from crossfeed.model.errors import ConfigError, TransientError
from crossfeed.sources.clickhouse.catalog import fetch_table_identity
from crossfeed.sources.clickhouse.source import ClickHouseSource
from crossfeed.sources.identity import check_shard_identities
from crossfeed.sources.registry import create_source
from crossfeed.sources.session import SessionRequest
from crossfeed.storage.metadata_store import SqliteMetadataStore
from crossfeed.storage.owned_record import OwnedRecord
from crossfeed.storage.records import CaptureRecord, ShardId
from crossfeed.storage.segments import Stream
from crossfeed.testbed.clickhouse import ClickHouseServer
from tests.sources.clickhouse.database import Database

pytestmark = [pytest.mark.integration, pytest.mark.slow]

TABLE_UUID = "11111111-1111-1111-1111-111111111111"


@pytest.mark.parametrize("late_row_count", [0, 2])
def test_poll_is_refused_on_another_replica(tmp_path, late_row_count):
    with ClickHouseServer(tmp_path / "current") as current, ClickHouseServer(tmp_path / "late") as late:
        database = Database(current.url)
        database.create_rates(3)
        Database(late.url).create_rates(late_row_count)
        source = database.create_source()
        tables = [source.describe_table(["rates"]).schema]
        request = SessionRequest(tables, database_id=source.fetch_identity(["rates"]).database_id)
        with closing(source.open_session(request)) as session:
            assert session.read_log(0.01).checkpoint
            current.kill()
            late.stop()
            late.port = current.port
            late.start()
            with pytest.raises(TransientError, match="another replica"):
                session.read_log(1)


def fetch_locations(server):
    return Database(server.url).create_source().fetch_identity(["shop.rates"]).locations


def test_servers_from_one_disk_image_are_different_shards(tmp_path):
    clone = ClickHouseServer(tmp_path / "clone")
    with ClickHouseServer(tmp_path / "original") as original:
        Database(original.url).execute(
            "CREATE DATABASE shop", "CREATE TABLE shop.rates (id Int64) ENGINE MergeTree ORDER BY id"
        )
        locations = fetch_locations(original)
    shutil.copytree(original.data_directory, clone.data_directory, symlinks=True, dirs_exist_ok=True)
    with clone:
        assert locations and locations.isdisjoint(fetch_locations(clone))


def fetch_replica_identities(tmp_path, paths, shared_ids):
    """Without a Keeper, ATTACH creates a read-only replica, and a view can take the name system.zookeeper."""
    identities = []
    for index, path in enumerate(paths):
        with ClickHouseServer(tmp_path / str(index)) as server:
            Database(server.url).execute(
                "CREATE DATABASE shop ENGINE Atomic",
                f"ATTACH TABLE shop.rates UUID '{TABLE_UUID}' (id Int64) "
                f"ENGINE ReplicatedMergeTree('{path}', 'replica{index}') ORDER BY id",
            )
            if index < len(shared_ids):
                Database(server.url).execute(
                    f"CREATE VIEW system.zookeeper AS SELECT '{path}' AS path, 'table_shared_id' AS name, "
                    f"'{shared_ids[index]}' AS value, toDateTime(0) AS ctime"
                )
            identities.append(Database(server.url).create_source().fetch_identity(["shop.rates"]))
    return identities


@pytest.mark.parametrize(
    ("paths", "shared_ids", "is_same_shard"),
    [
        ([f"/tables/{TABLE_UUID}/1"] * 2, [], True),
        ([f"/tables/{TABLE_UUID}/1", f"/tables/{TABLE_UUID}/2"], [], False),
        (["/tables/1/rates"] * 2, ["a", "a"], True),
        (["/tables/1/rates"] * 2, ["a", "b"], False),
        (["/tables/1/rates", "/tables/2/rates"], [], False),
    ],
)
def test_replicas_of_one_table_are_one_shard(tmp_path, paths, shared_ids, is_same_shard):
    identities = fetch_replica_identities(tmp_path, paths, shared_ids)
    assert bool(identities[0].locations & identities[1].locations) == is_same_shard
    if not is_same_shard:
        check_shard_identities("warehouse", identities)


@pytest.mark.parametrize("shared_ids", [[], ["a"]])
def test_shards_with_one_path_in_an_unreadable_keeper_are_refused(tmp_path, shared_ids):
    identities = fetch_replica_identities(tmp_path, ["/tables/1/rates"] * 2, shared_ids)
    with pytest.raises(ConfigError, match=r"GRANT SELECT ON system\.zookeeper"):
        check_shard_identities("warehouse", identities)


@pytest.mark.parametrize(
    ("macros", "message"),
    [("12", None), ("11", "' lead to the same data"), (["1", None], r"GRANT SELECT ON system\.replicas")],
)
def test_macros_stand_in_for_an_unreadable_system_replicas(macros, message):
    """The test server has neither grants nor macros, so its replies are written out."""

    def fetch_table(index, query):
        if "system.tables" in query:
            engine = "ReplicatedMergeTree('/tables/{uuid}/{shard}', '{replica}') ORDER BY id"
            return pa.table({"location": [str(index)], "engine_full": [engine], "table_uuid": [TABLE_UUID]})
        if "getMacro('shard')" in query and macros[index]:
            return pa.table({"value": [macros[index]]})
        raise ConfigError("Not enough privileges")

    clients = [SimpleNamespace(fetch_table=partial(fetch_table, index)) for index in range(2)]
    with pytest.raises(ConfigError, match=message) if message else nullcontext():
        check_shard_identities("warehouse", [fetch_table_identity(client, "rates") for client in clients])


class ReplicatedShards:
    """Hosts a and c are replicas, and so are b and d. Only `granted_hosts` show their Keeper paths."""

    def __init__(self, directory):
        self.granted_hosts, self.unreachable_hosts = "abcd", ""
        self.metadata = SqliteMetadataStore(directory / "metadata")
        empty = CaptureRecord(1, Stream("log"), Stream("state"))
        self.records = [
            OwnedRecord.acquire(
                self.metadata, ShardId("warehouse", shard).key, CaptureRecord, lambda _: empty
            )
            for shard in (0, 1)
        ]

    def fetch_table(self, host, query):
        if host in self.unreachable_hosts:
            raise TransientError("Connection refused")
        if "system.tables" in query:
            engine = "ReplicatedMergeTree('/tables/{uuid}/{shard}', '{replica}') ORDER BY id"
            return pa.table({"location": [host], "engine_full": [engine], "table_uuid": [TABLE_UUID]})
        if host in self.granted_hosts:
            return pa.table({"zookeeper_path": [f"/tables/{TABLE_UUID}/{host in 'bd':d}"]})
        raise ConfigError("Not enough privileges")

    def start_session(self, hosts, shard):
        urls, tables = [f"http://{host}" for host in hosts], {"rates": {"primary_key": ["id"]}}
        config = ClickHouseConfig(type="clickhouse", urls=urls, tables=tables)
        source = create_source("warehouse", shard, config, "0" * 12)
        database_id = verify_identity(source, ["rates"], self.records[shard], self.metadata)
        store_database_id(source, database_id, self.records[shard])


@pytest.fixture
def shards(tmp_path, monkeypatch):
    def fetch_identity(source, *arguments):
        client = SimpleNamespace(fetch_table=partial(shards.fetch_table, source.context.url[-1]))
        return fetch_table_identity(client, "rates")

    shards = ReplicatedShards(tmp_path)
    monkeypatch.setattr(ClickHouseSource, "fetch_identity", fetch_identity)
    return shards


@pytest.mark.parametrize("granted_hosts", ["", "a", "c"])
def test_url_edited_to_a_possible_replica_of_another_shard_is_refused(shards, granted_hosts):
    for hosts in ("abcd", granted_hosts):
        shards.granted_hosts = hosts
        for shard in (0, 1):
            shards.start_session("ab", shard)
    for _ in range(2):
        with pytest.raises(TransientError, match=r"GRANT SELECT ON system\.replicas"):
            shards.start_session("ac", 1)
    shards.start_session("ab", 1)
    shards.granted_hosts = "abcd"
    shards.start_session("ad", 1)


@pytest.mark.parametrize("granted_hosts", ["", "a", "c"])
def test_possible_replicas_are_refused_at_the_first_start(shards, granted_hosts):
    """Like a new record, one of an earlier release has no locations and no digest of its URL."""
    shards.granted_hosts = granted_hosts
    for shard in (0, 1, 0, 1):
        with pytest.raises(TransientError, match=r"GRANT SELECT ON system\.replicas"):
            shards.start_session("ac", shard)


def test_first_start_waits_for_an_unreachable_shard_only_without_the_grant(shards):
    shards.granted_hosts, shards.unreachable_hosts = "", "b"
    with pytest.raises(TransientError, match=r"(?s)Connection refused.*GRANT SELECT ON system\.replicas"):
        shards.start_session("ab", 0)
    shards.granted_hosts = "a"
    shards.start_session("ab", 0)
