"""Views over citext, enum, char(n), JSON and plain numeric columns have PostgreSQL's rows."""

from collections import Counter

import pytest
from deltalake import DeltaTable

from crossfeed.config.loader import load_config
from crossfeed.storage.pipeline_storage import open_storage
from crossfeed.testbed.servers import PostgresServer
from crossfeed.verification.verifier import verify_view
from tests.stored_formats.archive_postgres import SCHEMA, VIEWS
from tests.system.rebuild.support import Shop

pytestmark = [pytest.mark.system, pytest.mark.slow]

MORE_VIEWS = {
    "host_count": "SELECT count(*) AS n FROM shop.hosts",
    "by_code": """SELECT lower(code) AS code, count(*) AS n, min(stage) AS first, max(stage) AS last
        FROM shop.orders GROUP BY orders.code""",
    "sums": """SELECT sum(quantity * price) AS total, max(price) AS highest, count(DISTINCT order_id) AS n
        FROM shop.items""",
    "unknown_codes": "SELECT id FROM shop.orders WHERE code NOT IN (SELECT code FROM shop.coupons)",
    "furthest": "SELECT DISTINCT ON (code) id FROM shop.orders ORDER BY code, stage DESC, id",
    "stages": "SELECT id, stage FROM shop.orders",
    "nested": """WITH c(code, rate) AS (SELECT * FROM shop.coupons)
        SELECT * FROM (SELECT code, id FROM shop.orders) o NATURAL LEFT JOIN c WHERE code <> 'Fall'""",
    "hosts": "SELECT address::text, period::text, note FROM shop.hosts JOIN shop.orders o ON o.id = order_id",
}


@pytest.fixture(scope="module", params=["auto", "lookup"])
def shop(request, tmp_path_factory):
    directory = tmp_path_factory.mktemp("shop")
    with PostgresServer(directory / "postgres") as server:
        shop = Shop(server.url, directory)
        shop.execute(
            f"{SCHEMA}; CREATE TABLE hosts (address inet PRIMARY KEY, period daterange, order_id int)"
        )
        shop.views = VIEWS | MORE_VIEWS
        shop.write_config()
        text = shop.pipeline.config_path.read_text().replace("urls =", f'access = "{request.param}"\nurls =')
        shop.pipeline.config_path.write_text(f'{text}[views.totals.export]\nurl = "export"\n')
        with shop.pipeline:
            shop.wait_until_exact()
            yield shop


def test_changes_reach_queries_verification_and_the_export(shop):
    def read_export():
        rows = DeltaTable(export_path).to_pyarrow_table(engine="datafusion").to_pylist()
        return Counter((row["id"], row["total"]) for row in rows)

    shop.execute("""
        UPDATE coupons SET code = 'sPRING' WHERE percent = 10; INSERT INTO coupons VALUES ('NONE', 0);
        UPDATE orders SET body = '{"n": 1234567890123456789.10}' WHERE id % 7 = 0;
        UPDATE items SET quantity = 10, price = 10; UPDATE items SET price = price / 30 WHERE id % 2 = 0;
        UPDATE items SET order_id = order_id + 0.5 WHERE id % 5 = 0;
        INSERT INTO hosts VALUES ('10.0.0.1', '[2020-01-01,)', 1), ('::1', 'empty', 2),
            ('10.0.0.0/8', NULL, 2)
    """)
    shop.wait_until_exact()
    config = load_config(shop.pipeline.config_path)
    for name in shop.views:
        for result in verify_view(config, open_storage(config), name, 60):
            assert not result.differences, name
    export_path = shop.pipeline.config_path.parent / "export"
    expected = Counter(shop.execute("SELECT id, (quantity * price)::text FROM items"))
    shop.pipeline.wait_for(lambda: DeltaTable.is_deltatable(str(export_path)) and read_export() == expected)


def test_new_enum_value_rebuilds_only_views_that_use_the_order(shop):
    builds = {name: shop.pipeline.list_builds(name) for name in shop.views}
    shop.execute("ALTER TYPE stage ADD VALUE 'verified' BEFORE 'paid'")
    shop.execute("UPDATE orders SET stage = 'verified' WHERE id % 3 = 0")
    shop.wait_until_exact()
    rebuilt = [name for name in builds if shop.pipeline.list_builds(name) != builds[name]]
    assert rebuilt == ["open_orders", "by_code", "furthest"]
    assert shop.pipeline.read_generations("open_orders", "shop") == [1]
    query = "SELECT stage::text, count(*) FROM {0} GROUP BY stage ORDER BY {0}.stage"
    assert shop.pipeline.query(query.format("stages")) == shop.execute(query.format("orders"))


def test_retyped_column_and_renamed_enum_value_change_the_comparisons(shop):
    shop.execute(
        "ALTER TYPE stage RENAME VALUE 'new' TO 'submitted'; ALTER TABLE orders ALTER code TYPE text"
    )
    shop.wait_until_exact()
