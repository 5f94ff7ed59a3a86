"""A missing table or column of ClickHouse or Delta Lake holds only the views that read it."""

import shutil

import pytest

from crossfeed.testbed.clickhouse import ClickHouseServer
from tests.sources.clickhouse.database import Database
from tests.sources.delta.lake import Lake, build_rates
from tests.system.rebuild.support import ObservedPipeline

pytestmark = [pytest.mark.system, pytest.mark.slow]

CONFIG = """
storage.url = "data"
views.rates.sql = "SELECT id, zone FROM warehouse.rates"
views.zones.sql = "SELECT id FROM warehouse.zones"
views.fuel.sql = "SELECT id FROM warehouse.fuel"
[sources.warehouse]
type = "{source_type}"
urls = ["{url}"]
tables.rates.primary_key = ["id"]
tables.zones.primary_key = ["id"]
tables.fuel.primary_key = ["id"]
"""
TABLE_NAMES = ("rates", "zones", "fuel")


@pytest.fixture
def clickhouse(tmp_path):
    """The URL, the drop that affects each of two views, and an insert into `fuel`."""
    with ClickHouseServer(tmp_path / "server") as server:
        database = Database(server.url)
        for name in TABLE_NAMES:
            database.create_rates(1, name=name)
        drops = {
            "rates": lambda: database.execute("ALTER TABLE rates DROP COLUMN zone"),
            "zones": lambda: database.execute("DROP TABLE zones"),
        }
        yield server.url, drops, lambda key: database.execute(f"INSERT INTO fuel (id) VALUES ({key})")


@pytest.fixture
def delta(tmp_path):
    """As `clickhouse`."""
    lake = Lake(tmp_path / "lake")
    for name in TABLE_NAMES:
        lake.create(build_rates([0]), name)
    drops = {
        "rates": lambda: lake.write(
            build_rates([0]).select(["id"]), mode="overwrite", schema_mode="overwrite"
        ),
        "zones": lambda: shutil.rmtree(tmp_path / "lake" / "zones"),
    }
    return lake.url, drops, lambda key: lake.write(build_rates([key]), "fuel")


@pytest.mark.parametrize("source_type", ["clickhouse", "delta"])
def test_other_views_go_on(request, tmp_path, source_type):
    url, drops, insert_fuel = request.getfixturevalue(source_type)
    (tmp_path / "crossfeed.toml").write_text(CONFIG.format(source_type=source_type, url=url))
    with ObservedPipeline(tmp_path / "crossfeed.toml", worker_count=1) as pipeline:
        for name in TABLE_NAMES:
            pipeline.wait_for_status(name, "fresh")
        for key, (name, drop) in enumerate(drops.items(), start=1):
            drop()
            pipeline.wait_for_status(name, "stale")
            insert_fuel(key)
            pipeline.wait_for(lambda key=key: pipeline.query("SELECT max(id) FROM fuel") == [(key,)])
            assert pipeline.query(f"SELECT id FROM {name}") == [(0,)]
