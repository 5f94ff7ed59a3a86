"""The position of a view that is edited to read another Delta table."""

import json
import subprocess
import sys
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from crossfeed.catalog.reconciliation import store_catalog
from crossfeed.cli.status import fetch_status
from crossfeed.cluster.transport.messages import HeadRead
from crossfeed.config.loader import load_config
from crossfeed.model.position_scopes import PositionScope
from crossfeed.model.positions import Position
from crossfeed.serving.sessions.wait_target import WaitTarget
from crossfeed.serving.store.build_reports import BuildReports
from crossfeed.storage.owned_record import OwnedRecord
from crossfeed.storage.pipeline_storage import open_storage
from crossfeed.storage.records import (
    CATALOG_KEY,
    Catalog,
    Cursor,
    ShardId,
    ViewRecord,
    read_catalog,
    read_view_snapshot,
)
from tests.export.readers import open_table
from tests.sources.delta.lake import Lake, build_rates
from tests.system.rebuild.support import ObservedPipeline
from tests.waiting import wait_until

pytestmark = [pytest.mark.system, pytest.mark.slow]

CONFIG = """
storage.url = "data"
views.other.sql = "SELECT id FROM warehouse.v3 JOIN warehouse.v0 USING (id)"
[sources.warehouse]
type = "delta"
urls = ["lake"]
""" + "".join(f'tables.v{version}.primary_key = ["id"]\n' for version in range(4))
VIEW = """
[views.{name}]
sql = "SELECT {columns} FROM warehouse.v{version}"
export = {{ url = "exported", interval_seconds = 0.2 }}
"""
POSITION_SQL = "SELECT generation, position FROM crossfeed.positions WHERE view_name = %s"


def create_tables(directory):
    """Each table has the version in its name, which is also its highest key."""
    lake = Lake(directory / "lake")
    for version in range(4):
        lake.create(build_rates([0]), f"v{version}")
        for key in range(1, version + 1):
            lake.write(build_rates([key]), f"v{version}")


@pytest.mark.parametrize("query_node_count", [0, 2])
def test_edit_to_another_table_raises_only_that_views_generation(tmp_path, query_node_count):
    def write_config(version, name="edited", columns="id"):
        view = "" if version is None else VIEW.format(name=name, columns=columns, version=version)
        pipeline.config_path.write_text(CONFIG + view)

    def read_exported_position():
        if not (tmp_path / "exported" / "_delta_log" / f"{0:020}.json").exists():
            return None
        commit = next(open_table(export).history(1))
        [shard] = json.loads(commit["userMetadata"])["positions"]
        return shard["generation"], shard["position"]

    def read_monitored_generations():
        views = fetch_status(open_storage(config)).views
        return [item.generation for view in views if view.name == "edited" for item in view.positions]

    def assert_position(generation, version, name="edited"):
        pipeline.wait_for(lambda: pipeline.query(f"SELECT max(id) FROM {name}") == [(version,)])
        assert pipeline.wait_for(lambda: pipeline.query(POSITION_SQL, name)) == [(generation, str(version))]
        pipeline.wait_for(lambda: (read_exported_position() or (0, ""))[1] == str(version))
        assert read_exported_position()[0] == generation

    create_tables(tmp_path)
    pipeline = ObservedPipeline(tmp_path / "crossfeed.toml", 1, query_node_count)
    write_config(3)
    config = load_config(pipeline.config_path)
    export = config.exports["edited"]
    with pipeline:
        assert_position(1, 3)
        write_config(2)
        assert pipeline.reload()
        assert_position(2, 2)
        pipeline.wait_for(lambda: read_monitored_generations() == [2])

        write_config(2, columns="id, rate")
        assert pipeline.reload()
        pipeline.wait_for(lambda: pipeline.query("SELECT rate FROM edited"))
        assert_position(2, 2)

        write_config(None)
        assert pipeline.reload()
        pipeline.wait_for(lambda: not pipeline.list_builds("edited"))
        pipeline.stop()
        write_config(1)
        pipeline.start()
        assert_position(3, 1)

        write_config(0, name="renamed")
        assert pipeline.reload()
        assert_position(4, 0, "renamed")
        assert pipeline.read_generations("other", "warehouse") == [1]
        assert not any(record.repair_counts for record in pipeline.read_views().records.values())


@pytest.mark.parametrize("position", [None, "5"])
@pytest.mark.parametrize(("head_generation", "is_reached"), [(1, True), (2, False)])
def test_raised_generation_does_not_end_a_wait_for_a_new_log(position, head_generation, is_reached):
    shard_id, scopes = ShardId("warehouse", 0), {"warehouse": PositionScope(("v1",), 1)}
    cursors = (Cursor(shard_id, 0, Position(1, 5), "5", 2.0),)
    record = ViewRecord("edited", 1, 1, None, version=1, cursors=cursors, position_scopes=scopes)
    status = BuildReports(record).build_status(record)
    views = {"edited": SimpleNamespace(status=status, is_published=True)}
    target = WaitTarget("warehouse", position, None, None, called_at=1.0)

    assert status.shards[0].generation == 2
    assert target.is_reached(views, {shard_id: HeadRead(head_generation, 5)}) == is_reached


def store_view(path, version):
    path.write_text(CONFIG + VIEW.format(name="edited", columns="id", version=version))
    config = load_config(path)
    store_catalog(config, storage := open_storage(config))
    return storage


def remove_scopes(catalog):
    """Return `catalog` as release 0.3.0 has stored it."""
    definitions = tuple(replace(item, position_scopes=None) for item in catalog.definitions)
    return replace(catalog, definitions=definitions, position_scopes={})


def test_edit_that_is_pending_at_an_upgrade_raises_the_generation(tmp_path):
    """Unlike `crossfeed run`, a cluster's coordinator starts without reconciling the catalog."""

    def list_records():
        return [
            item for _, item in sorted(read_view_snapshot(metadata).records.items()) if item.name == "edited"
        ]

    create_tables(tmp_path)
    store_view(path := tmp_path / "crossfeed.toml", 3)
    with ObservedPipeline(path, 1) as pipeline:
        pipeline.wait_for(lambda: pipeline.query(POSITION_SQL, "edited") == [(1, "3")])
    OwnedRecord.acquire(metadata := store_view(path, 2).metadata, CATALOG_KEY, Catalog, remove_scopes)
    command = [sys.executable, "-m", "crossfeed", "node", "coordinator", path, "--listen", "127.0.0.1:0"]
    with subprocess.Popen(command) as coordinator:
        try:
            wait_until(lambda: len(list_records()) == 2)
        finally:
            coordinator.kill()
    assert list_records()[1].position_scopes == {"warehouse": PositionScope(("v2",), 1)}


def test_drop_of_a_view_from_an_earlier_release_keeps_its_tables(tmp_path):
    create_tables(tmp_path)
    storage = store_view(path := tmp_path / "crossfeed.toml", 3)
    OwnedRecord.acquire(storage.metadata, CATALOG_KEY, Catalog, remove_scopes)
    command = [sys.executable, "-m", "crossfeed", "drop", path, "--view", "edited", "--yes"]
    subprocess.run(command, check=True)
    store_view(path, 2)
    assert read_catalog(storage.metadata).definitions[-1].position_scopes == {
        "warehouse": PositionScope(("v2",), 1)
    }
