"""A URL that leads to several servers in turn."""

import shutil
from contextlib import closing

import pytest

from crossfeed.model.errors import TransientError
from crossfeed.sources.base import SessionRequest
from crossfeed.testbed.clickhouse import ClickHouseServer
from tests.sources.clickhouse.database import Database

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


@pytest.mark.parametrize(
    ("paths", "shared_ids", "is_same_shard"),
    [
        ([f"/tables/{TABLE_UUID}/1"] * 2, [], True),
        ([f"/tables/{TABLE_UUID}/1", f"/tables/{TABLE_UUID}/2"], [], False),
        (["/tables/1/rates"] * 2, ["a", "a"], True),
        (["/tables/1/rates"] * 2, ["a", "b"], False),
        pytest.param(
            ["/tables/1/rates"] * 2,
            [],
            True,
            marks=pytest.mark.xfail(strict=True, reason="two Keeper ensembles can have the same path"),
        ),
    ],
)
def test_replicas_of_one_table_are_one_shard(tmp_path, paths, shared_ids, is_same_shard):
    """Without a Keeper, ATTACH creates a read-only replica, and a view can take the name system.zookeeper."""
    locations = []
    for index, path in enumerate(paths):
        with ClickHouseServer(tmp_path / str(index)) as server:
            Database(server.url).execute(
                "CREATE DATABASE shop ENGINE Atomic",
                f"ATTACH TABLE shop.rates UUID '{TABLE_UUID}' (id Int64) "
                f"ENGINE ReplicatedMergeTree('{path}', 'replica{index}') ORDER BY id",
            )
            if shared_ids:
                Database(server.url).execute(
                    f"CREATE VIEW system.zookeeper AS SELECT '{path}' AS path, 'table_shared_id' AS name, "
                    f"'{shared_ids[index]}' AS value, toDateTime(0) AS ctime"
                )
            locations.append(fetch_locations(server))
    assert bool(locations[0] & locations[1]) == is_same_shard
