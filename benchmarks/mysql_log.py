"""How fast MySQL's backlog is drained: by a reader that discards it, by the connector, and by a pipeline.

The backlog is written once for each transaction size, and low keys are the busiest. The pipeline's time runs
from the end of a cut until a SQL client sees the last position, over TLS with 2 ms of delay. Its view has
all 12 columns, and is compared with the table.

    python benchmarks/mysql_log.py 1 10 --changes 2000000
"""

import shutil
import tempfile
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, contextmanager
from pathlib import Path
from typing import Annotated

import psutil
import typer
from events_freight import ROUND_TRIP_SECONDS

from crossfeed.config.sources import MySqlConfig
from crossfeed.model.positions import Checkpoint
from crossfeed.model.schema import TableSchema
from crossfeed.sources.base import Source
from crossfeed.sources.mysql.connection import Connection
from crossfeed.sources.mysql.log.event_stream import EventStream
from crossfeed.sources.registry import create_source
from crossfeed.sources.session import SessionRequest
from crossfeed.testbed.pipeline import Pipeline
from crossfeed.testbed.proxy import Proxy
from crossfeed.testbed.record import parse_position
from crossfeed.testbed.servers import MySqlServer

ROW_COUNT = 500_000
WRITER_COUNT = 10
SETTINGS = {"gtid_mode": "ON", "enforce_gtid_consistency": "ON", "innodb_buffer_pool_size": "1G"}
# These only shorten the writing of the backlog.
SETTINGS |= {"sync_binlog": "0", "innodb_flush_log_at_trx_commit": "0", "innodb_redo_log_capacity": "1G"}
SETUP = (
    """CREATE TABLE orders (order_id bigint PRIMARY KEY, customer_id bigint, status varchar(16),
    amount decimal(12,2), currency char(3), weight_kg double, item_count int, is_express boolean,
    created_at timestamp(6), due_date date, reference varchar(32), note text)""",
    f"SET cte_max_recursion_depth = {ROW_COUNT}",
    f"""INSERT INTO orders
    WITH RECURSIVE s (n) AS (SELECT 0 UNION ALL SELECT n + 1 FROM s WHERE n + 1 < {ROW_COUNT})
    SELECT n, rand() * 1e6, 'new', rand() * 1e4, 'EUR', round(rand() * 5e3, 2), n % 200, n % 2, now(6),
    curdate(), concat('PO-', n),
    concat('Deliver on a working day and call the consignee before arrival, gate pass ', n) FROM s""",
    "ANALYZE TABLE orders",
    f"""CREATE PROCEDURE update_orders(writer int, size int, total int) BEGIN DECLARE first_key int;
    WHILE total > 0 DO
    SET first_key = {ROW_COUNT // WRITER_COUNT} * writer
        + floor(pow(rand(), 3) * ({ROW_COUNT // WRITER_COUNT} - size));
    UPDATE orders SET amount = amount + 1 WHERE order_id BETWEEN first_key AND first_key + size - 1;
    SET total = total - size; END WHILE; END""",
)


@contextmanager
def print_rate(label: str, count: int, source: Source, server: MySqlServer) -> Iterator[None]:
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
        f"{label:30}{count / wall:11,.0f}/s  this process {1e6 * own / count:5.2f} us  "
        f"server {1e6 * served / count:5.2f} us  {byte_count / count:4.0f} B",
        flush=True,
    )


def run_query(server: MySqlServer, query: str) -> list[tuple]:
    with server.connect(database="app") as connection, connection.cursor() as cursor:
        cursor.execute(query)
        return list(cursor.fetchall())


def fetch_checkpoint(source: Source, table: TableSchema) -> Checkpoint:
    with closing(source.open_session(SessionRequest([table]))) as session:
        while not (checkpoint := session.read_log(0.05).checkpoint):
            pass
    return checkpoint


def write_backlog(server: MySqlServer, size: int, change_count: int) -> int:
    """Return the bytes of the log's files that are added."""
    calls = [f"CALL update_orders({n}, {size}, {change_count // WRITER_COUNT})" for n in range(WRITER_COUNT)]
    earlier_size = sum(row[1] for row in run_query(server, "SHOW BINARY LOGS"))
    with ThreadPoolExecutor(WRITER_COUNT) as pool:
        list(pool.map(lambda call: run_query(server, call), calls))
    return sum(row[1] for row in run_query(server, "SHOW BINARY LOGS")) - earlier_size


def discard_log(source: Source, start: Checkpoint, byte_count: int) -> None:
    with closing(Connection(source.context)) as connection:
        stream = EventStream(connection)
        file_name, offset = start.position.text.split(":")
        stream.request_events(file_name, int(offset))
        buffer = stream.buffer
        while byte_count > 0:
            byte_count -= buffer.receive(1)
            buffer.start = buffer.end


def decode_log(source: Source, table: TableSchema, start: Checkpoint, expected_count: int) -> None:
    with closing(source.open_session(SessionRequest([table], start))) as session:
        head, change_count, checkpoint = session.fetch_head(), 0, None
        while not checkpoint or checkpoint.position.log_offset < head:
            batch = session.read_log(0.1)
            checkpoint, change_count = batch.checkpoint, change_count + sum(map(len, batch.changes.values()))
    assert change_count == expected_count, f"decoded {change_count} of {expected_count} changes"


def time_catch_up(server: MySqlServer, proxy: Proxy, pipeline: Pipeline, head: Checkpoint) -> float:
    """Return the seconds in which `pipeline` serves `head` after a cut."""
    proxy.cut()
    with pipeline:
        pipeline.wait_until_served("v")
        time.sleep(2)  # Capture's process finishes its start.
        started_at = time.monotonic()
        proxy.restore()
        pipeline.wait_until_served("v", {("erp", 0): parse_position("erp", head.position.text)})
        seconds, query = time.monotonic() - started_at, "SELECT count(*), sum(amount * (order_id + 1)) FROM"
        with pipeline.connect() as connection:
            assert connection.execute(f"{query} v").fetchall() == run_query(server, f"{query} orders")
    return seconds


def measure_backlog(
    directory: Path, server: MySqlServer, sources: dict[str, Source], size: int, count: int, run_count: int
) -> None:
    table = sources["plain"].describe_table(["orders"]).schema
    with Proxy(server.port) as proxy:
        proxy.set_delay(ROUND_TRIP_SECONDS)
        directory.mkdir()
        url = f"{proxy.rewrite_url(server.url)}?ssl_mode=required"
        (path := directory / "crossfeed.toml").write_text(
            'storage.url = "data"\nviews.v.sql = "SELECT * FROM erp.orders"\n'
            f'sources.erp = {{ type = "mysql", urls = ["{url}"] }}\n'
        )
        with Pipeline(path) as pipeline:
            pipeline.wait_until_served("v")
            pipeline.stop()
        (directory / "data").rename(directory / "saved")
        start = fetch_checkpoint(sources["plain"], table)
        byte_count = write_backlog(server, size, count)
        head = fetch_checkpoint(sources["plain"], table)
        for _ in range(run_count):
            for name, source in sources.items():
                with print_rate(f"{size}-row, {name}, discarded", count, source, server):
                    discard_log(source, start, byte_count)
                with print_rate(f"{size}-row, {name}, connector", count, source, server):
                    decode_log(source, table, start, count)
            shutil.copytree(directory / "saved", directory / "data")
            seconds = time_catch_up(server, proxy, pipeline, head)
            print(f"{f'{size}-row, TLS, pipeline':30}{count / seconds:11,.0f}/s", flush=True)
            shutil.rmtree(directory / "data")


def main(
    sizes: Annotated[list[int], typer.Argument(help="The rows of a transaction.")],
    changes: int = 2_000_000,
    runs: int = 3,
) -> None:
    with tempfile.TemporaryDirectory() as name, MySqlServer(Path(name, "mysql"), SETTINGS) as server:
        with server.connect(database="app") as connection:
            for statement in SETUP:
                connection.query(statement)
        sources = {
            label: create_source("erp", 0, MySqlConfig(type="mysql", urls=[server.url + options]), "0" * 12)
            for label, options in {"plain": "?ssl_mode=disabled", "TLS": "?ssl_mode=required"}.items()
        }
        source = sources["plain"]
        source.compile_kernels()
        table = source.describe_table(["orders"]).schema
        start = fetch_checkpoint(source, table)
        with closing(source.open_session(SessionRequest([table], start))) as session:
            for _ in range(runs):
                with print_rate("scan on one connection", ROW_COUNT, source, server):
                    for descriptor in session.plan_backfill(table, start):
                        session.read_chunk(table, descriptor)
        for size in sizes:
            change_count = changes - changes % (size * WRITER_COUNT)
            measure_backlog(Path(name, str(size)), server, sources, size, change_count, runs)


if __name__ == "__main__":
    typer.run(main)
