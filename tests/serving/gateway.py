"""A gateway on a loopback port, and views to load into it."""

import asyncio
import contextlib
import itertools
import socket
import threading
import time
import weakref

import duckdb
import psycopg
import pyarrow as pa

from crossfeed.cluster.transport.messages import HeadRead
from crossfeed.config.gateway import GatewayConfig
from crossfeed.model.schema import Column, build_arrow_schema
from crossfeed.model.status import ShardStatus, SnapshotId, ViewStatus
from crossfeed.model.stored_view import StoredView
from crossfeed.model.types import get_carried_type, quote_identifier
from crossfeed.serving.administration.collector import ActivityCollector
from crossfeed.serving.context import ReaderContext
from crossfeed.serving.execution.database import QueryDatabase
from crossfeed.serving.sessions.server import SessionServer
from crossfeed.serving.store.stored_table import RelationDelta, StoredTable
from crossfeed.serving.wire.connections import ConnectionRegistry, accept_clients, bind_listeners
from crossfeed.storage.owned_record import OwnedRecord
from crossfeed.testbed.servers.ports import PortReservation
from tests.waiting import wait_until

FREIGHT_SQL = """
    SELECT i AS order_id, (i * 1.25)::DECIMAL(12,2) AS amount, ['gold', 'silver', NULL][i % 3 + 1] AS tier,
        DATE '2024-01-01' + (i % 365)::INTEGER AS day
    FROM range(1000) t(i)
"""
ENDLESS_ROWS = "freight a, freight b, freight c, freight d, freight e"
ENDLESS_SQL = (
    f"SELECT max(a.order_id + b.order_id + c.order_id + d.order_id + e.order_id) FROM {ENDLESS_ROWS}"
)
DUCKDB_OPTIONS = "-c crossfeed.dialect=duckdb"
_SEQUENCES = itertools.count(1)
_TABLES = weakref.WeakKeyDictionary()


def build_status(name="freight", version=1, message="", shard_message="", **shard_fields):
    fields = {"position": f"0/{version or 0:X}", "complete_at": time.time(), "status": "fresh"} | shard_fields
    shards = (ShardStatus("erp", 0, 1, message=shard_message, **fields),)
    return ViewStatus(name, version, shards, message, SnapshotId(1, next(_SEQUENCES)))


def store_record(metadata, key, value):
    OwnedRecord.acquire(metadata, key, type(value), lambda _: value)


def fetch_count(connection):
    return connection.execute("SELECT count(*) FROM freight").fetchone()[0]


def build_keys(first_keys, second_keys=None):
    second_keys = [0] * len(first_keys) if second_keys is None else second_keys
    return pa.table([pa.array(first_keys, pa.int64()), pa.array(second_keys, pa.int64())], ["a", "b"])


def replace_view(database, status, columns, key_count, batches):
    view = StoredView.from_flat_relation("view", key_count, columns)
    _TABLES.setdefault(database, {})[status.name] = (view, StoredTable(database.buffer_pool, view))
    apply_delta(database, status, None, batches)


def apply_delta(database, status, deleted_keys, batches):
    """The columns of `batches` are the keys, and then the view's."""
    view, table = _TABLES[database][status.name]
    keys = [Column(f"id{index}", "BIGINT") for index in range(view.fact.key_count)]
    schema = build_arrow_schema([*keys, *(Column(f"c{i}", item.type) for i, item in enumerate(view.columns))])
    inserted = [batch.rename_columns(schema.names).cast(schema) for batch in batches]
    deleted_keys = deleted_keys and deleted_keys.rename_columns(schema.names[: len(keys)])
    table.apply_delta({"view": RelationDelta(deleted_keys, inserted)})
    database.publish_version(status, table.freeze_version())


def compute_view_rows(sql):
    """Return the columns of the DuckDB query `sql`, and its rows with the keys (row number, 0)."""
    with duckdb.connect() as connection:
        connection.execute("SET TimeZone = 'UTC'")
        relation = connection.sql(sql)
        columns = [Column(*pair) for pair in zip(relation.columns, map(str, relation.types), strict=True)]
        carried = [f"{quote_identifier(column.name)}::{get_carried_type(column.type)}" for column in columns]
        rows = relation.select(
            ", ".join(["row_number() OVER () - 1", "0::BIGINT", *carried])
        ).to_arrow_table()
    return columns, rows


def load_view(database, name, sql, version=1):
    columns, rows = compute_view_rows(sql)
    replace_view(database, build_status(name, version), columns, 2, [rows])


async def serve_sessions(context, port):
    """Do the work of a gateway's writer and of one reader in this process, until cancelled."""

    def add_client(client):
        if key := registry.add_connection():
            client.setblocking(True)
            server.start_connection(key, client)
        else:
            client.close()

    async def ask_writer(request):
        reply = collector.handle_message(request)
        return reply and await reply

    registry = ConnectionRegistry(context.config.max_connections)
    server = SessionServer(context, True, registry)
    registry.cancel_statement = server.cancel_statement
    context.ask_writer = ask_writer
    collector = ActivityCollector(lambda request: [server.answer_administration(request)])
    try:
        await asyncio.to_thread(context.analyzers.start_server)
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(accept_clients(*bind_listeners("127.0.0.1", port), add_client))
            tasks.create_task(server.run())
    finally:
        context.analyzers.stop_servers()


class Gateway:
    """Runs `serve_sessions` in a thread. `confirm_version` may be replaced while it runs."""

    def __init__(self, directory, **settings):
        self.config = GatewayConfig(**{"threads": 2} | settings)
        self.database = QueryDatabase(self.config, directory)
        self._reservation = PortReservation()
        self.port = self._reservation.port
        self.url = f"postgresql://crossfeed@127.0.0.1:{self.port}/crossfeed"
        self._loop = asyncio.new_event_loop()
        self.egress_rows = []
        self.head = HeadRead(1, 0)
        self._task = self._loop.create_task(self.serve_clients())
        self._thread = threading.Thread(target=self._run_server)

    async def serve_clients(self, query_nodes=None):
        self.context = context = ReaderContext(
            self.config,
            self.database,
            lambda: self.egress_rows,
            lambda scope: self.confirm_version(scope),
            query_nodes,
            read_head=self.read_head,
            ask_writer=None,
        )
        await serve_sessions(context, self.port)

    async def confirm_version(self, scope):
        pass

    async def read_head(self, shard_id):
        return self.head

    def connect(self, **options):
        return psycopg.connect(self.url, **{"autocommit": True} | options)

    def __enter__(self):
        self._thread.start()
        wait_until(self._is_listening)
        return self

    def __exit__(self, *_):
        self._loop.call_soon_threadsafe(self._task.cancel)
        self._thread.join()
        self._loop.close()
        self.database.close()

    def _is_listening(self):
        assert self._thread.is_alive()
        with socket.socket() as probe:
            return probe.connect_ex(("127.0.0.1", self.port)) == 0

    def _run_server(self):
        with contextlib.suppress(asyncio.CancelledError):
            self._loop.run_until_complete(self._task)
