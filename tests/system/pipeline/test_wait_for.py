"""`crossfeed.wait_for` through a real capture, coordinator and gateway."""

import shutil

import psycopg
import pytest

from crossfeed.testbed.servers import PostgresServer
from tests.system.rebuild.support import Shop

pytestmark = pytest.mark.system


def test_wait_follows_an_outage_and_a_restore_of_the_source(tmp_path):
    def write_and_wait(item_id):
        shop.execute(f"INSERT INTO items VALUES ({item_id})")
        [(position,)] = shop.execute("SELECT pg_current_wal_lsn()::text")
        connection.execute("SELECT crossfeed.wait_for('shop', %s)", [position])
        assert connection.execute(f"SELECT 1 FROM items WHERE id = {item_id}").fetchone()
        return position

    with PostgresServer(tmp_path / "postgres") as server:
        shop = Shop(server.url, tmp_path)
        shop.execute("CREATE TABLE items (id int PRIMARY KEY)")
        server.stop()
        shutil.copytree(server.data_directory, tmp_path / "backup")
        server.start()
        shop.views = {"items": "SELECT * FROM shop.items"}
        shop.write_config()
        with shop.pipeline as pipeline:
            shop.wait_until_exact()
            with pipeline.connect() as connection:
                connection.execute("SET statement_timeout = '120s'")
                shop.execute("INSERT INTO items SELECT generate_series(1, 20000)")
                connection.execute("SELECT crossfeed.wait_for('shop')")
                assert connection.execute("SELECT count(*) FROM items").fetchone() == (20000,)
                position = write_and_wait(-1)

                server.stop()
                for arguments in ("'shop'", f"'shop', '{position}'"):
                    with pytest.raises(psycopg.errors.QueryCanceled):
                        connection.execute(
                            f"SET LOCAL statement_timeout = '2s'; SELECT crossfeed.wait_for({arguments})"
                        )
                server.start()
                sql = "SELECT crossfeed.wait_for('shop', %s)"
                assert connection.execute(sql, [position]).fetchone() == (True,)
                server.stop()

                shutil.rmtree(server.data_directory)
                (tmp_path / "backup").rename(server.data_directory)
                server.start()
                write_and_wait(-2)
