"""A transaction that several versions apply, while a view of another source goes on."""

from collections import defaultdict

import psycopg
import pytest

from crossfeed.storage.group_record import SLICING_CAUSE
from crossfeed.testbed.servers import PostgresServer
from tests.system.rebuild.support import Shop

pytestmark = [pytest.mark.system, pytest.mark.slow]

ROW_COUNT = 500_000
VIEWS = {
    "amounts": "SELECT id, amount FROM shop.orders",
    "total": "SELECT sum(amount) AS total, count(*) AS row_count FROM shop.orders",
    "beats": "SELECT id FROM other.beats",
}


@pytest.fixture(scope="module")
def shop(tmp_path_factory):
    directory = tmp_path_factory.mktemp("shop")
    with PostgresServer(directory / "postgres") as server:
        shop, other_url = Shop(server.url, directory), f"{server.url.rpartition('/')[0]}/other"
        shop.execute("CREATE DATABASE other")
        shop.execute(f"""
            CREATE TABLE orders (id bigint PRIMARY KEY, amount bigint);
            INSERT INTO orders SELECT i, 1 FROM generate_series(1, {ROW_COUNT}) i
        """)
        with psycopg.connect(other_url) as connection:
            connection.execute("CREATE TABLE beats (id int PRIMARY KEY)")
        shop.views, shop.view_settings = dict(VIEWS), defaultdict(lambda: 'group = "sales"')
        shop.write_config()
        with shop.pipeline.config_path.open("a") as config:
            config.write(f'[sources.other]\ntype = "postgres"\nurls = ["{other_url}"]\n')
        with shop.pipeline:
            shop.pipeline.wait_for(
                lambda: all(shop.pipeline.query(f"SELECT count(*) FROM {n}") for n in VIEWS)
            )
            yield shop


@pytest.mark.parametrize("killed_role", [None, "coordinator"])
def test_split_transaction_is_published_whole(shop, killed_role):
    def count_splits():
        return shop.pipeline.log_path.read_text().count(f"view 'total': {SLICING_CAUSE}")

    def read_total():
        [(amount, total, row_count)] = shop.pipeline.query(
            "SELECT (SELECT sum(amount) FROM amounts), total, row_count FROM total"
        )
        assert (amount, row_count) == (total, ROW_COUNT) and total % ROW_COUNT == 0
        return total

    expected_total, split_count = read_total() + 2 * ROW_COUNT, count_splits()
    shop.execute("UPDATE orders SET amount = amount + 1; UPDATE orders SET amount = amount + 1")
    shop.pipeline.wait_for(lambda: count_splits() > split_count)
    if killed_role:
        shop.pipeline.get_role_processes()[killed_role][0].kill()
    shop.pipeline.wait_for(lambda: (total := read_total()) != expected_total - 2 * ROW_COUNT and [total])
    assert read_total() == expected_total
