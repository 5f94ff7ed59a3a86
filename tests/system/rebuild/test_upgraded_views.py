"""The status and the repair of views whose rows an earlier release has stored."""

import pytest
from msgspec.structs import replace

from crossfeed.config.loader import load_config
from crossfeed.storage.owned_record import OwnedRecord
from crossfeed.storage.pipeline_storage import open_storage
from crossfeed.storage.records import CATALOG_KEY, Catalog
from crossfeed.testbed.servers import PostgresServer
from tests.system.rebuild.support import ObservedPipeline, Shop

pytestmark = [pytest.mark.system, pytest.mark.slow]

COUNTS_SQL = "SELECT ref, count(*) AS n FROM shop.orders GROUP BY ref HAVING count(*) > 1"


def test_view_of_an_earlier_release_is_stale_until_it_is_rebuilt_and_repaired(tmp_path):
    def read_status():
        rows = shop.pipeline.query("SELECT status, message FROM crossfeed.views WHERE view_name = 'counts'")
        assert not rows or rows[0][0] not in ("fresh", "lagging")
        return rows and rows[0][1]

    def remove_versions(catalog):
        return replace(catalog, definitions=tuple(replace(d, planner_version=0) for d in catalog.definitions))

    with PostgresServer(tmp_path / "postgres") as server:
        shop = Shop(server.url, tmp_path)
        shop.execute("CREATE TABLE orders (id int PRIMARY KEY, ref int); INSERT INTO orders VALUES (1, 1)")
        shop.views = {"counts": COUNTS_SQL, "refs": "SELECT id, ref FROM shop.orders"}
        shop.write_config()
        with shop.pipeline:
            shop.wait_until_exact()
        metadata = open_storage(load_config(shop.pipeline.config_path)).metadata
        OwnedRecord.acquire(metadata, CATALOG_KEY, Catalog, remove_versions)
        shop.pipeline = ObservedPipeline(shop.pipeline.config_path)
        with shop.pipeline:
            shop.pipeline.wait_for(lambda: shop.pipeline.get_role_processes().get("compactor"))
            with shop.pipeline.pause_role("compactor"):  # It copies the mirrors for the rebuild.
                shop.pipeline.wait_for(lambda: (read_status() or "").startswith("the plan of an earlier"))
                shop.pipeline.wait_for(
                    lambda: read_status() and shop.pipeline.has_served_repair("refs", "shop")
                )
            shop.wait_until_exact()
            shop.pipeline.kill_role("coordinator")
            shop.execute("INSERT INTO orders VALUES (2, 1)")
            shop.wait_until_exact()
            assert shop.pipeline.has_served_repair("refs", "shop")
