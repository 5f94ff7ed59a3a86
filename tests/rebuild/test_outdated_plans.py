"""A view that an earlier release may have computed wrongly is rebuilt from its mirrors, and no other is."""

from msgspec.structs import replace

from crossfeed.config.loader import load_config
from crossfeed.storage.owned_record import OwnedRecord
from crossfeed.storage.pipeline_storage import open_storage
from crossfeed.storage.records import CATALOG_KEY, Catalog
from crossfeed.testbed.servers import PostgresServer
from tests.rebuild.support import ObservedPipeline, Shop

OUTDATED_VIEWS = {
    "prices": "SELECT id, details->>'price' AS price FROM shop.orders",
    "codes": "SELECT id FROM shop.orders WHERE coalesce(code, 'c') LIKE 'c'",
    "counts": "SELECT ref, count(*) AS n FROM shop.orders GROUP BY ref HAVING count(*) > 1",
    "pairs": "SELECT a.id, b.id AS other FROM shop.orders a "
    "LEFT JOIN shop.orders b ON b.ref = a.id AND b.id > a.ref",
}


def test_plans_of_an_earlier_release_are_replaced(tmp_path):
    def read_definitions():
        return {item.name: item for item in shop.pipeline.read_views().catalog.definitions}

    def remove_versions(catalog):
        return replace(catalog, definitions=tuple(replace(d, planner_version=0) for d in catalog.definitions))

    with PostgresServer(tmp_path / "postgres") as server:
        shop = Shop(server.url, tmp_path)
        shop.execute("""
            CREATE TABLE orders (id int PRIMARY KEY, ref int, code char(3), details jsonb);
            INSERT INTO orders VALUES (1, 1, 'c', '{"price": 19.90}'), (2, 1, NULL, '{}')
        """)
        shop.views = OUTDATED_VIEWS | {"unaffected": "SELECT id, ref FROM shop.orders"}
        shop.write_config()
        with shop.pipeline:
            shop.wait_until_exact()
            old = read_definitions()
        metadata = open_storage(load_config(shop.pipeline.config_path)).metadata
        OwnedRecord.acquire(metadata, CATALOG_KEY, Catalog, remove_versions)
        shop.pipeline = ObservedPipeline(shop.pipeline.config_path)
        with shop.pipeline:
            shop.pipeline.wait_for(
                lambda: all(min(shop.pipeline.list_builds(name)) > old[name].build for name in OUTDATED_VIEWS)
            )
            shop.wait_until_exact()
            new = read_definitions()
        assert new["unaffected"].build == old["unaffected"].build
        for name in OUTDATED_VIEWS:
            assert not any(map(new[name].get_scanned_table, new[name].plan.mirrors))
