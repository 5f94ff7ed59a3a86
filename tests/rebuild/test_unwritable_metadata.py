"""A metadata store that refuses writes, as on a full disk. Its writers retry, so none of them fails."""

import sqlite3
from contextlib import closing

from tests.rebuild.test_lost_objects import shop

__all__ = ["shop"]


def test_view_is_stale_with_the_cause_until_writes_succeed(shop, tmp_path):
    with shop.pipeline as pipeline:
        shop.wait_until_exact()
        [path] = tmp_path.rglob("metadata.sqlite3")
        with closing(sqlite3.connect(path, timeout=60, isolation_level=None)) as connection:
            connection.execute(
                "CREATE TRIGGER refusal BEFORE INSERT ON entries "
                "BEGIN SELECT raise(ABORT, 'disk is full'); END"
            )
            shop.execute("INSERT INTO orders VALUES (2)")
            pipeline.wait_for_status("ids", "stale", "disk is full")
            connection.execute("DROP TRIGGER refusal")
        shop.wait_until_exact()
