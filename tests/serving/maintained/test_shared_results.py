"""The reader processes of a real gateway share results, which follow a source's changes."""

import contextlib

import psycopg
import pytest

from crossfeed.serving.maintained.results import FIRST_LOOKUP_FACTOR, MIN_ROW_COUNT
from crossfeed.testbed.servers import PostgresServer
from tests.system.rebuild.support import Shop

pytestmark = [pytest.mark.integration, pytest.mark.slow]

ROW_COUNT = FIRST_LOOKUP_FACTOR * MIN_ROW_COUNT
QUERIES = [
    "SELECT tier, count(*), sum(amount), max(amount) FROM {0} GROUP BY 1 ORDER BY 1",
    "SELECT count(DISTINCT customer_id), percentile_disc(0.5) WITHIN GROUP (ORDER BY amount) FROM {0}",
]
JOIN_SQL = """
    SELECT o.id, o.amount, o.customer_id, c.tier
    FROM {0}orders o LEFT JOIN {0}customers c ON c.id = o.customer_id
"""
CHANGES = [
    "UPDATE orders SET amount = amount + 7 WHERE id BETWEEN 5000 AND 9000",
    "UPDATE customers SET tier = 'new' WHERE id = 3",
    "DELETE FROM orders WHERE id BETWEEN 5000 AND 9000 AND amount > 990; DELETE FROM customers WHERE id = 4",
    "INSERT INTO orders VALUES (0, 5000, 77777)",
]


def test_result_of_one_reader_answers_the_others_after_changes(tmp_path):
    with PostgresServer(tmp_path / "postgres") as server, contextlib.ExitStack() as stack:
        shop = Shop(server.url, tmp_path)
        shop.execute(f"""
            CREATE TABLE customers (id int PRIMARY KEY, tier text);
            CREATE TABLE orders (id int PRIMARY KEY, amount int, customer_id int);
            INSERT INTO customers SELECT i, 'tier ' || i % 3 FROM generate_series(0, 900) i;
            INSERT INTO orders SELECT i, i % 997, i % 1000 FROM generate_series(1, {ROW_COUNT}) i;
            ANALYZE
        """)
        shop.views = {"sales": JOIN_SQL.format("shop.")}
        shop.write_config()
        with shop.pipeline.config_path.open("a") as file:
            file.write("[gateway]\nprocess_count = 3\nthreads = 1\n")
        stack.enter_context(shop.pipeline).wait_until_served("sales")
        connections = [stack.enter_context(shop.pipeline.connect()) for _ in range(3)]
        source = stack.enter_context(psycopg.connect(server.url, autocommit=True))
        for index, change in enumerate(CHANGES):
            source.execute(change)
            [(position,)] = source.execute("SELECT pg_current_wal_lsn()::text").fetchall()
            connection = connections[index % len(connections)]
            connection.execute("SELECT crossfeed.wait_for('shop', %s)", [position])
            for sql in QUERIES:
                expected_rows = source.execute(sql.format(f"({JOIN_SQL.format('')}) sales")).fetchall()
                assert connection.execute(sql.format("sales")).fetchall() == expected_rows
        for connection in connections:
            for sql in QUERIES:
                assert (
                    "maintained result" in connection.execute(f"EXPLAIN {sql.format('sales')}").fetchone()[0]
                )
