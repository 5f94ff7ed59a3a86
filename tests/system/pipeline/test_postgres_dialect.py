"""Views in PostgreSQL's dialect over a real source, among views in DuckDB's."""

import pytest

from crossfeed.testbed.servers import PostgresServer
from tests.system.rebuild.support import Shop

pytestmark = [pytest.mark.system, pytest.mark.slow]

SCHEMA_SQL = """
    CREATE EXTENSION citext;
    CREATE TYPE size AS ENUM ('small', 'medium', 'large');
    CREATE TABLE items (
        id int PRIMARY KEY, owner citext, size size, code char(4), price numeric, cost numeric(8,2),
        details jsonb, address inet, label varchar(9) DEFAULT '1 '
    );
    INSERT INTO items SELECT i, (ARRAY['Ann', 'ANN', 'bob'])[i % 3 + 1], (enum_range(NULL::size))[i % 4],
        i % 5, round(i / 7.0, i % 4), nullif(i % 6, 0), jsonb_build_object('count', i), '10.0.0.1'
    FROM generate_series(1, 60) i
"""
TOTALS_SQL = """
    WITH items AS (SELECT * FROM shop.items)
    SELECT lower(owner) AS owner, size, code, count(DISTINCT owner) AS spellings, sum(price) AS total,
        avg(cost) AS mean, sum((details->>'count')::int) / 7 AS weeks, coalesce(max(cost), 0) AS highest
    FROM items WHERE label <> code GROUP BY 1, 2, 3
"""


def test_views_of_both_dialects_read_each_other(tmp_path):
    with PostgresServer(tmp_path / "postgres") as server:
        shop = Shop(server.url, tmp_path)
        shop.execute(SCHEMA_SQL)
        shop.views = {
            "totals": TOTALS_SQL,
            "sizes": "SELECT size, sum(total) AS total FROM totals GROUP BY size",
            "largest": "SELECT size, total / 3 AS third FROM sizes ORDER BY size DESC LIMIT 2",
        }
        for name, sql in shop.views.items():
            shop.execute(f"CREATE VIEW {name} AS {sql.replace('shop.', '')}")
            shop.view_settings[name] = "" if name == "sizes" else 'dialect = "postgres"'
        shop.write_config()
        with shop.pipeline as pipeline:
            shop.wait_until_exact()
            shop.execute("UPDATE items SET price = price * 1.5, size = 'large' WHERE id % 7 = 0")
            shop.execute("DELETE FROM items WHERE id % 11 = 0")
            shop.wait_until_exact()
            sql = "SELECT mean::text, total::text, highest::text FROM totals ORDER BY owner, size, code"
            assert pipeline.query(sql) == shop.execute(sql)
            pipeline.run_command("verify")
