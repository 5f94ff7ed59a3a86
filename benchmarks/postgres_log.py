"""Measures the PostgreSQL connector's reading of the log, over TLS with a round trip of 2 ms.

The figures end at decoded Arrow batches, and exclude storage and workers. `--plaintext` turns TLS off.
"""

import json
import subprocess
import tempfile
import time
from collections import deque
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

import numpy as np
import psycopg
import typer
from pipeline_shapes import ORDER_COLUMNS, POSTGRES_SETTINGS, WIDE_COLUMNS, run_pgbench

from crossfeed.config.sources import PostgresConfig
from crossfeed.sources.base import SessionRequest
from crossfeed.sources.registry import create_source
from crossfeed.testbed.proxy import Proxy
from crossfeed.testbed.servers import PostgresServer

FIRST_COLUMNS = ["customer_id", "status", "amount", "currency"]
# The table's columns, and those that are captured.
SHAPES = {
    "orders": (ORDER_COLUMNS, FIRST_COLUMNS),
    "wide": (f"{ORDER_COLUMNS}, {WIDE_COLUMNS}", FIRST_COLUMNS),
    "used-last": (f"{WIDE_COLUMNS}, {ORDER_COLUMNS}", FIRST_COLUMNS),
}
app = typer.Typer()


class Setup:
    def __init__(
        self, stack: ExitStack, shape: str, row_count: int, plaintext: bool, price: float = 0
    ) -> None:
        self._directory = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="crossfeed-")))
        self._server = stack.enter_context(PostgresServer(self._directory / "postgres", POSTGRES_SETTINGS))
        self._server.stop()
        options = "req -x509 -nodes -subj /CN=localhost -newkey rsa:2048 -keyout server.key -out server.crt"
        subprocess.run(
            ["openssl", *options.split()], cwd=self._server.data_directory, check=True, capture_output=True
        )
        self._server.settings["ssl"] = "on"
        self._server.start()
        self.database = stack.enter_context(psycopg.connect(self._server.url, autocommit=True))
        self.database.execute(
            f"CREATE TABLE orders AS SELECT n::int8 AS id, {SHAPES[shape][0]} "
            f"FROM generate_series(1, {row_count}) AS n; ALTER TABLE orders ADD PRIMARY KEY (id)"
        )
        self.database.execute("VACUUM ANALYZE orders")
        self.proxy = stack.enter_context(Proxy(self._server.port))
        self.proxy.set_delay(0.002)
        url = f"{self.proxy.rewrite_url(self._server.url)}?sslmode={'disable' if plaintext else 'require'}"
        config = PostgresConfig(type="postgres", urls=[url], egress_cost_per_gb=price)
        self._source = create_source("erp", 0, config, "0123456789ab")
        self._source.compile_kernels()
        self._table = self._source.describe_table(["orders"]).schema.select_columns(SHAPES[shape][1])
        self._row_count, self.change_count, self.checkpoint, self._state = row_count, 0, None, []
        self.open_session()
        stack.callback(lambda: self.session.close())
        self.catch_up()

    def open_session(self) -> None:
        self.session = self._source.open_session(SessionRequest([self._table], self.checkpoint, self._state))

    def read_batch(self) -> None:
        batch = self.session.read_log(0.1)
        self.change_count += sum(map(len, batch.changes.values()))
        self._state = [batch.state_update.data] if batch.state_update else self._state
        if batch.checkpoint:
            self.checkpoint = batch.checkpoint
            self.session.acknowledge(batch.checkpoint)

    def catch_up(self) -> None:
        head = self.session.fetch_head()
        while not self.checkpoint or self.checkpoint.position.log_offset < head:
            self.read_batch()

    def read_during(self, write: Callable[[], object]) -> list[float]:
        """Return the lag in seconds of each probe of the log's head."""
        probes, lags = deque(), []

        def probe_head() -> None:
            while not writer.done():
                probes.append((time.monotonic(), self.session.fetch_head()))
                time.sleep(0.1)

        with ThreadPoolExecutor() as executor:
            writer = executor.submit(write)
            executor.submit(probe_head)
            while not writer.done():
                self.read_batch()
                while probes and probes[0][1] <= self.checkpoint.position.log_offset:
                    lags.append(time.monotonic() - probes.popleft()[0])
            writer.result()
        return lags

    def write_changes(self, change_count: int, transaction_size: int, rate: int = 0) -> None:
        # Each of four clients has its own keys, so they do not deadlock.
        script = self._directory / "update.sql"
        script.write_text(
            f"\\set first 1 + :client_id + 4 * random(0, {self._row_count // 4 - transaction_size})\n"
            "UPDATE orders SET amount = random() * 1e4 WHERE id = ANY(ARRAY("
            f"SELECT :first::int8 + 4 * n FROM generate_series(0, {transaction_size - 1}) n))"
        )
        run_pgbench(self._server.url, {script: 1}, change_count // transaction_size, rate / transaction_size)


def print_result(**figures: float) -> None:
    print(json.dumps({name: round(value, 2) for name, value in figures.items()}))


@app.command("backlog")
def measure_backlog(shape: str = "orders", changes: int = 3_000_000, plaintext: bool = False) -> None:
    """Time a reconnection and the reading of a backlog."""
    with ExitStack() as stack:
        setup = Setup(stack, shape, 300_000, plaintext)
        setup.session.close()
        setup.write_changes(changes, 100)
        started_at = time.monotonic()
        setup.open_session()
        setup.catch_up()
        assert setup.change_count == changes
        print_result(changes_per_second=changes / (time.monotonic() - started_at))


@app.command("egress")
def measure_egress(
    shape: str = "orders",
    rate: int = 40_000,
    transaction_size: int = 100,
    seconds: int = 40,
    price: float = 0.09,
) -> None:
    """Count the TCP payload that leaves the server under a steady load."""
    with ExitStack() as stack:
        setup = Setup(stack, shape, 300_000, False, price)
        byte_count = setup.proxy.get_byte_counts().from_server
        lags = setup.read_during(lambda: setup.write_changes(rate * seconds, transaction_size, rate))
        setup.catch_up()
        assert setup.change_count == rate * seconds
        byte_count = setup.proxy.get_byte_counts().from_server - byte_count
        print_result(
            bytes_per_change=byte_count / setup.change_count,
            p50_lag=np.median(lags),
            p99_lag=np.quantile(lags, 0.99),
        )


@app.command("transaction")
def measure_transaction(rows: int = 3_000_000, plaintext: bool = False) -> None:
    """Time one UPDATE, and the reading that remains after its commit."""
    with ExitStack() as stack:
        setup = Setup(stack, "orders", rows, plaintext)
        started_at = time.monotonic()
        setup.read_during(lambda: setup.database.execute("UPDATE orders SET amount = amount + 1"))
        committed_at = time.monotonic()
        setup.catch_up()
        assert setup.change_count == rows
        [(spill_bytes,)] = setup.database.execute("SELECT spill_bytes FROM pg_stat_replication_slots")
        print_result(
            update_seconds=committed_at - started_at,
            seconds_after_commit=time.monotonic() - committed_at,
            spilled_mb=spill_bytes / 1e6,
        )


if __name__ == "__main__":
    app()
