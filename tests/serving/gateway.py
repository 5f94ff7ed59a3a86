"""A gateway on a loopback port, and views to load into it."""

import asyncio
import contextlib
import threading
import time

import duckdb
import psycopg
import pyarrow as pa

from crossfeed.config.gateway import GatewayConfig
from crossfeed.model.schema import Column
from crossfeed.model.status import ShardStatus, ViewStatus
from crossfeed.model.types import get_carried_type, quote_identifier
from crossfeed.serving.database import QueryDatabase, TableDelta
from crossfeed.serving.server import serve_clients
from crossfeed.serving.tables import TableLayout
from crossfeed.testbed.servers.ports import PortReservation

FREIGHT_SQL = """
    SELECT i AS order_id, (i * 1.25)::DECIMAL(12,2) AS amount, ['gold', 'silver', NULL][i % 3 + 1] AS tier,
        DATE '2024-01-01' + (i % 365)::INTEGER AS day
    FROM range(1000) t(i)
"""
ENDLESS_SQL = "SELECT count(*) FROM freight, range(1000000000000) t(i) WHERE hash(i + order_id) = 0"


def build_status(name="freight", version=1, message="", shard_message="", **shard_fields):
    fields = {"position": f"0/{version or 0:X}", "complete_at": time.time(), "status": "fresh"} | shard_fields
    return ViewStatus(name, version, (ShardStatus("erp", 0, 1, message=shard_message, **fields),), message)


def wait_until(predicate):
    """Poll `predicate`. The test's own timeout ends the wait."""
    while not predicate():
        time.sleep(0.01)


def fetch_count(connection):
    return connection.execute("SELECT count(*) FROM freight").fetchone()[0]


def build_keys(first_keys, second_keys=None):
    second_keys = [0] * len(first_keys) if second_keys is None else second_keys
    return pa.table([pa.array(first_keys, pa.int64()), pa.array(second_keys, pa.int64())], ["a", "b"])


def replace_view(database, status, columns, key_count, batches, overlay_columns=()):
    database.expose_table(
        status, database.load_table(TableLayout(tuple(columns), key_count, overlay_columns), batches)
    )


def apply_delta(database, status, deleted_keys, batches, patches=()):
    database.apply_deltas(status, [TableDelta(deleted_keys, batches, patches)])


def load_view(database, name, sql, version=1):
    """Load the result of the DuckDB query `sql` as a view, with the keys (row number, 0)."""
    with duckdb.connect() as connection:
        connection.execute("SET TimeZone = 'UTC'")
        relation = connection.sql(sql)
        columns = [Column(*pair) for pair in zip(relation.columns, map(str, relation.types), strict=True)]
        carried = [f"{quote_identifier(column.name)}::{get_carried_type(column.type)}" for column in columns]
        rows = relation.select(
            ", ".join(["row_number() OVER () - 1", "0::BIGINT", *carried])
        ).to_arrow_table()
    replace_view(database, build_status(name, version), columns, 2, [rows])


class Gateway:
    """Runs `serve_clients` in a thread. `confirm_version` may be replaced while it runs."""

    def __init__(self, directory, **settings):
        self.config = GatewayConfig(**{"threads": 2} | settings)
        self.database = QueryDatabase(self.config, directory)
        self._reservation = PortReservation()
        self.port = self._reservation.port
        self.url = f"postgresql://crossfeed@127.0.0.1:{self.port}/crossfeed"
        self._loop = asyncio.new_event_loop()
        server = serve_clients(
            self.database, self.config, "127.0.0.1", self.port, lambda: self.confirm_version()
        )
        self._task = self._loop.create_task(server)
        self._thread = threading.Thread(target=self._run_server)

    async def confirm_version(self):
        pass

    def connect(self, **options):
        return psycopg.connect(self.url, **{"autocommit": True} | options)

    def __enter__(self):
        self._thread.start()
        # The server's first step binds the port, and this coroutine is scheduled after it.
        asyncio.run_coroutine_threadsafe(asyncio.sleep(0), self._loop).result(timeout=30)
        return self

    def __exit__(self, *_):
        self._loop.call_soon_threadsafe(self._task.cancel)
        self._thread.join()
        self._loop.close()
        self.database.close()

    def _run_server(self):
        with contextlib.suppress(asyncio.CancelledError):
            self._loop.run_until_complete(self._task)
