"""Commits that take longer than `version_interval_seconds`, so that all versions are pipelined."""

import json
import time

from crossfeed.testbed.servers import MinioServer, PostgresServer
from tests.background import run_repeatedly
from tests.cluster.full_bucket import BucketProxy
from tests.system.rebuild.support import Shop


def delay_view_write(path):
    time.sleep(0.7 if "/views/" in path else 0)
    return False


def test_view_gets_its_first_version_under_a_constant_load(tmp_path):
    with (
        PostgresServer(tmp_path / "postgres") as server,
        MinioServer(tmp_path / "minio") as minio,
        BucketProxy(minio) as bucket,
    ):
        shop = Shop(server.url, tmp_path)
        shop.execute(
            """CREATE TABLE orders (id int PRIMARY KEY, amount int, code text);
            INSERT INTO orders VALUES (1, 0, '1'), (2, 0, 'none')"""
        )
        shop.views = {"codes": "SELECT id, amount, code::int AS number FROM shop.orders"}
        shop.pipeline.worker_count = 1  # Its steps write their layers, and so outlast a segment.
        shop.write_config()
        options = [f"{k} = {json.dumps(v)}" for k, v in bucket.options.items() if k != "client_options"]
        storage = f'url = "{bucket.url}"\noptions = {{ {", ".join(options)} }}'
        path = shop.pipeline.config_path
        path.write_text(path.read_text().replace('url = "data"', storage))
        bucket.rejects_write = delay_view_write
        sql = "SELECT 1 FROM crossfeed.views WHERE strpos(message, 'correction') > 0"
        with shop.pipeline:
            with run_repeatedly(lambda: shop.execute("UPDATE orders SET amount = amount + 1"), 0.02):
                shop.pipeline.wait_for(lambda: shop.pipeline.query(sql))
                shop.execute("UPDATE orders SET code = '2' WHERE id = 2")
                shop.pipeline.wait_for(lambda: shop.read_rows("codes"))
            shop.wait_until_exact()
