import pytest

from crossfeed.testbed.servers import PostgresServer
from tests.system.rebuild.support import Shop, drop_slot

pytestmark = [pytest.mark.system, pytest.mark.slow]


def test_repairs_that_succeed_do_not_delay_the_next(tmp_path):
    """With a delay that doubled each time, the last repairs would exceed the timeout of each wait."""
    with PostgresServer(tmp_path / "postgres") as server:
        shop = Shop(server.url, tmp_path)
        shop.execute("CREATE TABLE orders (id int PRIMARY KEY)")
        shop.views = {"ids": "SELECT id FROM shop.orders"}
        shop.write_config()
        with shop.pipeline:
            for number in range(8):
                shop.wait_until_exact()
                drop_slot(shop.url)
                shop.execute(f"INSERT INTO orders VALUES ({number})")
            shop.wait_until_exact()
