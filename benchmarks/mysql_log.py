"""How fast the MySQL connector scans a table and drains a backlog, beside what the server can send.

Usage: python benchmarks/mysql_log.py [ROWS_PER_TRANSACTION...]
"""

import sys
import tempfile
import time
from collections.abc import Iterator
from contextlib import closing, contextmanager

import psutil

from crossfeed.config.sources import MySqlConfig
from crossfeed.sources.base import Source
from crossfeed.sources.mysql.connection import Connection
from crossfeed.sources.mysql.log.gtids import request_events
from crossfeed.sources.mysql.packets import PacketBuffer
from crossfeed.sources.registry import create_source
from crossfeed.sources.session import SessionRequest
from crossfeed.testbed.servers import MySqlServer

ROW_COUNT = 500_000
SETTINGS = {"gtid_mode": "ON", "enforce_gtid_consistency": "ON", "innodb_buffer_pool_size": "1G"}
# These only shorten the writing of the backlog.
SETTINGS |= {"sync_binlog": "0", "innodb_flush_log_at_trx_commit": "0", "innodb_redo_log_capacity": "1G"}
SETUP = (
    """CREATE TABLE orders (order_id bigint PRIMARY KEY, customer_id bigint,
    status varchar(16), amount decimal(12,2),
    currency char(3), weight_kg double, item_count int, is_express boolean,
    created_at timestamp(6), due_date
    date,
    reference varchar(32), note text)""",
    f"SET cte_max_recursion_depth = {ROW_COUNT}",
    f"""INSERT INTO orders WITH RECURSIVE s (n) AS
    (SELECT 0 UNION ALL SELECT n + 1 FROM s WHERE n + 1 < {ROW_COUNT})
    SELECT n, rand() * 1e6, 'new', rand() * 1e4, 'EUR', round(rand() * 5e3, 2), n % 200, n % 2, now(6),
    curdate(),
    concat('PO-', n), concat('Deliver on a working day and call the consignee before arrival, gate pass ', n)
    FROM s""",
    "ANALYZE TABLE orders",
    """CREATE PROCEDURE update_orders(size int, total int) BEGIN DECLARE n int DEFAULT 0; WHILE n < total DO
    UPDATE orders SET amount = amount + 1 WHERE order_id >= n AND order_id < n + size; SET n = n + size;
    END WHILE; END""",
)


@contextmanager
def measure(label: str, count: int, source: Source, server: MySqlServer) -> Iterator[None]:
    def read_counters() -> tuple[float, ...]:
        byte_count = sum(total.source_byte_count for total in source.context.meter.get_totals())
        return (
            time.monotonic(),
            time.process_time(),
            sum(psutil.Process(server.pid).cpu_times()[:2]),
            byte_count,
        )

    before = read_counters()
    yield
    wall, own, served, byte_count = (end - start for start, end in zip(before, read_counters(), strict=True))
    print(
        f"{label:46}{count / wall:11,.0f}/s  connector {1e6 * own / count:5.2f} us  "
        f"server {1e6 * served / count:5.2f} us  {byte_count / count:4.0f} B",
        flush=True,
    )


def discard_log(source: Source, position: str, byte_count: int) -> None:
    with closing(Connection(source.context)) as connection:
        connection.query("SET @source_binlog_checksum = 'CRC32'")
        file_name, offset = position.split(":")
        request_events(connection, 99, file_name, int(offset))
        buffer = PacketBuffer(connection, 10)
        while byte_count > 0:
            byte_count -= buffer.receive(1)
            buffer.start = buffer.end


def measure_backlog(server: MySqlServer, sources: dict[str, Source], size: int) -> None:
    source, count = sources["plain"], min(ROW_COUNT, 200_000 * size)
    table = source.describe_table(["orders"]).schema
    with server.connect(database="app") as writer:
        writer.query("FLUSH BINARY LOGS")
        with closing(source.open_session(SessionRequest([table]))) as session:
            while not (start := session.read_log(0.05).checkpoint):
                pass
            session.close()
            writer.query(f"CALL update_orders({size}, {count})")
    for _ in range(3):
        for name, source in sources.items():
            for columns in (table, table.select_columns(["customer_id", "amount"])):
                with (
                    closing(source.open_session(SessionRequest([columns], start))) as session,
                    measure(
                        f"{size} a transaction, {name}, {len(columns.columns)} columns", count, source, server
                    ),
                ):
                    head = session.fetch_head()
                    while not ((end := session.read_log(0.1).checkpoint) and end.position.log_offset >= head):
                        pass
            with measure(f"{size} a transaction, {name}, discarded unread", count, source, server):
                discard_log(source, start.position.text, head[1] - start.position.offset)


def main() -> None:
    with tempfile.TemporaryDirectory() as directory, MySqlServer(directory, SETTINGS) as server:
        with server.connect(database="app") as connection:
            for statement in SETUP:
                connection.query(statement)
        sources = {
            name: create_source("erp", 0, MySqlConfig(type="mysql", urls=[server.url + options]), "0" * 12)
            for name, options in {"plain": "?ssl_mode=disabled", "TLS": ""}.items()
        }
        source = sources["plain"]
        source.compile_kernels()
        table = source.describe_table(["orders"]).schema
        with closing(source.open_session(SessionRequest([table]))) as session:
            while not (start := session.read_log(0.05).checkpoint):
                pass
            for _ in range(3):
                with measure("scan on one connection", ROW_COUNT, source, server):
                    for descriptor in session.plan_backfill(table, start):
                        session.read_chunk(table, descriptor)
        for size in map(int, sys.argv[1:] or [1, 10, 1000]):
            measure_backlog(server, sources, size)


if __name__ == "__main__":
    main()
