"""A version with an error that the view needs is durable, and no reader sees it."""

import pytest

from crossfeed.config.loader import load_config
from crossfeed.storage.manifest import read_manifest
from crossfeed.storage.pipeline_storage import open_storage
from crossfeed.storage.records import get_view_key
from crossfeed.testbed.servers import PostgresServer
from tests.system.rebuild.support import Shop

pytestmark = [pytest.mark.system, pytest.mark.slow]

ERRORS_SQL = "SELECT view_name, table_name, key, column_name, is_blocking FROM crossfeed.errors"
VIEWS = {
    "parsed": "SELECT quantity::INTEGER * factor AS total FROM shop.items JOIN shop.units USING (unit_id)",
    "plain": "SELECT id, quantity FROM shop.items",
}


def test_view_keeps_its_last_version_until_the_correction(tmp_path):
    def read_record():
        return next(item for item in pipeline.read_views().records.values() if item.name == "parsed")

    with PostgresServer(tmp_path / "postgres") as server:
        shop = Shop(server.url, tmp_path)
        shop.execute(
            """CREATE TABLE units (unit_id int PRIMARY KEY, factor int);
            CREATE TABLE items (id int PRIMARY KEY, unit_id int, quantity text);
            INSERT INTO units VALUES (1, 12);
            INSERT INTO items SELECT i, 1, CASE i WHEN 3 THEN 'three' ELSE '1' END FROM generate_series(1,
            8000) i;
            ANALYZE"""
        )
        shop.views = VIEWS
        shop.write_config()
        with shop.pipeline as pipeline:
            pipeline.wait_for_status("parsed", "backfilling", "'three'")
            shop.execute("UPDATE items SET unit_id = 2 WHERE id = 3")
            shop.wait_until_exact()
            published_rows = shop.read_rows("parsed")

            shop.execute("INSERT INTO units VALUES (2, 1); UPDATE items SET quantity = '2' WHERE id <> 3")
            pipeline.wait_for_status("parsed", "stale", "total in the row of shop.items with id = 3")
            shop.wait_until_exact("plain")
            # Compaction replaces the layers, and garbage collection keeps only those that readers need.
            objects, record = open_storage(load_config(pipeline.config_path)).objects, read_record()
            pipeline.wait_for(lambda: len(read_manifest(objects, read_record().latest.manifest).layers) == 1)
            pipeline.kill()
            pipeline.worker_count += 1
            pipeline.start()
            pipeline.wait_for_status("parsed", "stale", "'three'")
            assert pipeline.query(ERRORS_SQL) == [("parsed", "shop.items", "id = 3", "total", True)]
            assert shop.read_rows("parsed") == published_rows
            stored_names = set(objects.list_names(get_view_key(record.build)))
            assert read_manifest(objects, record.manifest).get_object_names() <= stored_names

            shop.execute("UPDATE items SET quantity = '3' WHERE id = 3")
            shop.wait_until_exact()
            assert pipeline.query(ERRORS_SQL) == [] and read_record().repair_counts == {}
        assert "Traceback" not in pipeline.log_path.read_text()
