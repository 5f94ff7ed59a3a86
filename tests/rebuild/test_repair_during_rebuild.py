"""A repair is requested after unpublished builds have copied the wrong rows."""

import pytest

from crossfeed.cluster.verification.repair import repair_view
from crossfeed.config.loader import load_config
from crossfeed.model.errors import TransientError
from crossfeed.storage.pipeline_storage import open_storage
from crossfeed.testbed.servers import PostgresServer
from tests.pipeline.damage import StoredRows
from tests.rebuild.support import Shop


def test_builds_that_have_copied_a_damaged_mirror_start_again(tmp_path):
    with PostgresServer(tmp_path / "postgres") as server:
        shop = Shop(server.url, tmp_path)
        shop.execute("CREATE TABLE orders (id int PRIMARY KEY, amount int); INSERT INTO orders VALUES (1, 1)")
        shop.views, pipeline = {"freight": "SELECT id, amount FROM shop.orders"}, shop.pipeline
        shop.write_config()
        with pipeline:
            shop.wait_until_exact()
        [definition] = pipeline.read_views().catalog.definitions
        stored = StoredRows(pipeline.config_path, "shop_orders")
        stored.commit_layer([stored.rows], [stored.set_column(stored.rows, "amount", [-1])])
        with pipeline:
            shop.wait_until_exact()
            for worker in pipeline.get_role_processes()["worker"]:
                worker.suspend()
            shop.set_views(
                freight="SELECT amount, id FROM shop.orders", other="SELECT amount FROM shop.orders"
            )
            pipeline.wait_for(lambda: sum(bool(r.seeds) for r in pipeline.read_views().records.values()) == 2)
        with pytest.raises(TransientError, match="no coordinator is running"):
            repair_view(open_storage(load_config(pipeline.config_path)).metadata, definition, 0)
        with pipeline:
            shop.wait_until_exact()
