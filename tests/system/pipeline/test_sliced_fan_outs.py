"""Changes that rewrite many rows of one view, while another view of its group goes on."""

import random
from collections import defaultdict

import pytest

from crossfeed.storage.group_record import SLICING_CAUSE
from crossfeed.testbed.servers import PostgresServer
from tests.system.rebuild.support import Shop

pytestmark = [pytest.mark.system, pytest.mark.slow]

# The condition keeps the rates from being a dimension.
JOINED = "shop.orders o LEFT JOIN shop.rates r ON r.zone = o.zone AND o.amount + r.rate > 0"
VIEWS = {
    "priced": f"SELECT id, amount * rate AS price, md5(note) AS note FROM {JOINED}",
    "total": f"SELECT sum(amount * rate) AS total FROM {JOINED}",
    "amounts": "SELECT id, amount FROM shop.orders WHERE id < 50",
}
NOTE_SQL = "(SELECT string_agg(md5(i::text), '') FROM generate_series(1, 100) i)"
RATE_SUM_SQL = "SELECT (SELECT sum(price) FROM priced), total FROM total"


@pytest.fixture(scope="module")
def shop(tmp_path_factory):
    directory = tmp_path_factory.mktemp("shop")
    with PostgresServer(directory / "postgres") as server:
        shop = Shop(server.url, directory)
        shop.execute(f"""
            CREATE TABLE orders (id int PRIMARY KEY, zone int, amount int);
            INSERT INTO orders SELECT i, i % 50, 1 + i % 7 FROM generate_series(1, 6000) i;
            CREATE TABLE rates (zone int PRIMARY KEY, rate int, note text, unread int);
            INSERT INTO rates SELECT z, 1, {NOTE_SQL} || z, 0 FROM generate_series(0, 39) z;
            ANALYZE
        """)
        shop.views, shop.view_settings = dict(VIEWS), defaultdict(lambda: 'group = "sales"')
        shop.write_config()
        with shop.pipeline.config_path.open("a") as config:
            config.write("[cluster]\nstep_memory_bytes = 500_000\n")
        with shop.pipeline:
            shop.wait_until_exact()
            yield shop


def count_sliced_fan_outs(shop):
    return shop.pipeline.log_path.read_text().count(f"view 'priced': {SLICING_CAUSE}")


def test_rate_card_is_published_whole(shop):
    def has_new_total():
        [(price_sum, total)] = shop.pipeline.query(RATE_SUM_SQL)
        assert price_sum == total and total in (old_total, 3 * old_total)
        return total != old_total

    [(old_total, _)] = shop.pipeline.query(RATE_SUM_SQL)
    shop.execute("UPDATE rates SET rate = 3")
    shop.pipeline.wait_for(has_new_total)
    assert count_sliced_fan_outs(shop) == 1
    shop.wait_until_exact()


def test_update_of_an_unread_column_is_not_sliced(shop):
    count = count_sliced_fan_outs(shop)
    shop.execute("UPDATE rates SET unread = 1; UPDATE orders SET amount = 9 WHERE id = 1")
    shop.wait_until_exact()
    assert count_sliced_fan_outs(shop) == count


@pytest.mark.parametrize("killed_role", [None, "coordinator", "worker"])
def test_views_are_exact_after_further_changes_and_failures_between_slices(shop, killed_role):
    generator, count = random.Random(killed_role or ""), count_sliced_fan_outs(shop)
    shop.execute(f"""
        UPDATE rates SET rate = rate + 1;
        DELETE FROM rates WHERE zone % 9 = {generator.randrange(9)};
        INSERT INTO rates SELECT z, 2, 'new', 0 FROM generate_series(0, 49, 3) z ON CONFLICT DO NOTHING
    """)
    shop.pipeline.wait_for(lambda: count_sliced_fan_outs(shop) > count)
    for index in range(12):
        zone = generator.randrange(50)
        shop.execute(f"""
            UPDATE rates SET rate = {generator.randrange(-3, 9)} WHERE zone = {zone};
            UPDATE rates SET zone = {100 + zone} WHERE zone = {zone + 1}
                AND NOT EXISTS (SELECT FROM rates WHERE zone = {100 + zone});
            UPDATE orders SET amount = amount + 1, zone = {zone} WHERE id % 400 = {index}
        """)
        if killed_role and index == 3:
            shop.pipeline.get_role_processes()[killed_role][0].kill()
    shop.wait_until_exact()
