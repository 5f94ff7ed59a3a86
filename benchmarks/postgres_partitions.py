"""Prints the time until a view shows each partition event, and what the event reads from PostgreSQL.

python benchmarks/postgres_partitions.py ROW_COUNT PARTITION_ROW_COUNT
"""

import sys
import tempfile
import time
from pathlib import Path

import psycopg

from crossfeed.testbed.pipeline import Pipeline
from crossfeed.testbed.proxy import Proxy
from crossfeed.testbed.servers import PostgresServer

_CONFIG = """
storage.url = "data"
sources.shop = {{ type = "postgres", urls = ["{url}"] }}
views.sales.sql = '''SELECT o.id, o.day, o.amount, c.name FROM shop.orders o
JOIN shop.customers c ON c.id = o.customer_id'''
"""
_BOUND = "FOR VALUES FROM ('{0}-01-01') TO ('{0}-12-31')"
_EVENTS = {
    "one update": "SELECT",
    "drop empty": "DROP TABLE orders_2020",
    "drop": "DROP TABLE orders_2021",
    "truncate": "TRUNCATE orders_2022",
    "detach": "ALTER TABLE orders DETACH PARTITION orders_2023",
    "attach": f"ALTER TABLE orders ATTACH PARTITION orders_2023 {_BOUND.format(2023)}",
}
_READ_ROW_COUNT_SQL = (
    "SELECT seq_tup_read + idx_tup_fetch FROM pg_stat_user_tables WHERE relname = 'orders_2024'"
)
_OTHER_YEARS = "WHERE day < '2024-01-01' OR day >= '2025-01-01'"
_STATISTICS_DELAY = 11  # An idle backend reports its statistics within 10 seconds.
_TIMEOUT_SECONDS = 600


def create_tables(source: psycopg.Connection, row_count: int, partition_row_count: int) -> None:
    source.execute("""
        CREATE TABLE customers AS SELECT n AS id, 'customer ' || n AS name FROM generate_series(0, 999) n;
        ALTER TABLE customers ADD PRIMARY KEY (id);
        CREATE TABLE orders (id bigint, day date, customer_id int, amount int) PARTITION BY RANGE (day)""")
    sizes = [0, *[partition_row_count] * 3, row_count - 3 * partition_row_count, 1]
    for year, size in enumerate(sizes, start=2020):
        source.execute(f"CREATE TABLE orders_{year} PARTITION OF orders {_BOUND.format(year)}")
        source.execute(
            f"INSERT INTO orders_{year} SELECT n, '{year}-01-01'::date + n % 360, n % 1000, 0 "
            f"FROM generate_series(1, {size}) n"
        )
    source.execute("ALTER TABLE orders ADD PRIMARY KEY (id, day)")
    source.execute("VACUUM ANALYZE")


def measure_events(source: psycopg.Connection, gateway: psycopg.Connection, proxy: Proxy) -> None:
    time.sleep(_STATISTICS_DELAY)
    [(first_read_count,)] = source.execute(_READ_ROW_COUNT_SQL)
    for marker, (name, statement) in enumerate(_EVENTS.items(), start=1):
        first_byte_count = proxy.get_byte_counts().from_server
        source.execute(f"{statement}; UPDATE orders_2025 SET amount = {marker}")
        started_at = time.monotonic()
        marker_sql = "SELECT amount FROM sales WHERE id = 1 AND day = '2025-01-02'"
        while gateway.execute(marker_sql).fetchall() != [(marker,)]:
            assert time.monotonic() - started_at < _TIMEOUT_SECONDS
            time.sleep(0.02)
        seconds = time.monotonic() - started_at
        byte_count = proxy.get_byte_counts().from_server - first_byte_count
        totals_sql = "SELECT day, count(*), sum(id) FROM {} GROUP BY 1 ORDER BY 1"
        expected = source.execute(totals_sql.format(f"orders {_OTHER_YEARS}")).fetchall()
        assert gateway.execute(totals_sql.format(f"sales {_OTHER_YEARS}")).fetchall() == expected
        print(f"{name}: {seconds:.2f} s, {byte_count:,} B", flush=True)
    time.sleep(_STATISTICS_DELAY)
    [(read_count,)] = source.execute(_READ_ROW_COUNT_SQL)
    expected = source.execute(totals_sql.format("orders")).fetchall()
    assert gateway.execute(totals_sql.format("sales")).fetchall() == expected
    print(f"rows read from the largest partition: {read_count - first_read_count:,}")


def main() -> None:
    with (
        tempfile.TemporaryDirectory() as directory,
        PostgresServer(Path(directory, "postgres")) as server,
        Proxy(server.port) as proxy,
        psycopg.connect(server.url, autocommit=True) as source,
    ):
        create_tables(source, int(sys.argv[1]), int(sys.argv[2]))
        config_path = Path(directory, "crossfeed.toml")
        config_path.write_text(_CONFIG.format(url=proxy.rewrite_url(server.url)))
        with Pipeline(config_path) as pipeline:
            pipeline.wait_until_served("sales", timeout_seconds=_TIMEOUT_SECONDS)
            with pipeline.connect() as gateway:
                measure_events(source, gateway, proxy)


if __name__ == "__main__":
    main()
