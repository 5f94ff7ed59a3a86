"""Runs gateways' fragments on a query node, under the same lock-down and limits as a gateway's queries."""

import asyncio
import os
from concurrent.futures import ThreadPoolExecutor

import duckdb
import pyarrow as pa

from crossfeed.cluster.transport.connection import Connection
from crossfeed.cluster.transport.messages import Done, FragmentDone, FragmentRows, RunFragment
from crossfeed.model.deltas import get_data_name
from crossfeed.serving.admission import Cancellation
from crossfeed.serving.errors import SqlError, SqlState, translate_query_errors
from crossfeed.serving.planning.shapes import split_literals
from crossfeed.serving.scan.evaluation import CursorPool
from crossfeed.serving.sharding.snapshots import SnapshotMissingError, SnapshotPool
from crossfeed.serving.sql.access import check_query
from crossfeed.serving.sql.sized_cache import SizedCache
from crossfeed.serving.sql.templates.fallback_runner import FALLBACK_FUNCTION
from crossfeed.serving.store.database import QueryDatabase
from crossfeed.serving.store.instance import QUERY_NICENESS
from crossfeed.serving.watchdog import watch_queries
from crossfeed.serving.wire.chunks import VECTOR_ROW_COUNT, read_chunk
from crossfeed.storage.encoding import compress_table

# Each waiting fragment has a thread, so that the admission queue decides their order.
_MAX_THREAD_COUNT = 1024
_CHECKED_SHAPE_BYTES = 16 * 2**20


class FragmentServer:
    """Must be created in the event loop."""

    def __init__(self, database: QueryDatabase) -> None:
        self._database = database
        self._cursors = CursorPool(database.open_query_cursor)
        # A calling thread does half of a scan's work. At full priority they starve a gateway on this machine.
        self._executor = ThreadPoolExecutor(_MAX_THREAD_COUNT, "fragment", os.nice, (QUERY_NICENESS,))
        self._checked_shapes: SizedCache[bool] = SizedCache(_CHECKED_SHAPE_BYTES)
        self._loop = asyncio.get_running_loop()
        self._running: dict[tuple[Connection, int], Cancellation] = {}

    async def run(self) -> None:
        await watch_queries(self._database, lambda: list(self._running.values()))

    async def run_fragment(
        self, connection: Connection, request: RunFragment, snapshots: SnapshotPool
    ) -> FragmentDone:
        key = (connection, request.attempt_id)
        self._running[key] = cancellation = Cancellation(request.user_name)
        future = self._executor.submit(self._execute_request, connection, request, snapshots, cancellation)
        future.add_done_callback(lambda _: self._running.pop(key))
        try:
            return await asyncio.wrap_future(future)
        finally:
            # The handler is cancelled when the gateway's connection closes.
            self.cancel_fragment(*key)

    def cancel_fragment(self, connection: Connection, attempt_id: int) -> None:
        if cancellation := self._running.get((connection, attempt_id)):
            cancellation.cancel_statement(SqlError(SqlState.QUERY_CANCELED, "the gateway canceled the query"))

    def _execute_request(
        self,
        connection: Connection,
        request: RunFragment,
        snapshots: SnapshotPool,
        cancellation: Cancellation,
    ) -> FragmentDone:
        try:
            versions = {request.view_name: snapshots.get_version(request.view_name, request.snapshot_id)}
            with (
                self._database.query_queue.hold_slot(cancellation),
                translate_query_errors(),
                self._cursors.borrow_cursor(request.time_zone) as cursor,
                cancellation.allow_interrupt(cursor.interrupt),
                self._database.create_local_query(cursor, versions, request.time_zone, cancellation) as query,
            ):
                if FALLBACK_FUNCTION in request.sql:
                    self._database.fallback_runner.attach_cancellation(cursor, cancellation)
                key = (split_literals(request.sql)[0], request.view_name)
                if not self._checked_shapes.get(key):
                    check_query(cursor, request.sql, [request.view_name], self._database.system_catalog)
                    self._checked_shapes.put(key, True, len(request.sql))
                query.returns_summaries = request.returns_summaries
                sql = query.prepare_steps(request.sql, is_generated=True)
                if columns := query.project_rows(sql):
                    return FragmentDone("complete", _encode_rows(request, columns))
                query.register_tables()
                relation = cursor.sql(sql)
                return FragmentDone("complete", self._send_rows(connection, request, relation, cancellation))
        except SnapshotMissingError as error:
            return FragmentDone("lost" if error.is_lost else "unavailable")
        except SqlError as error:
            if error.state == SqlState.CANNOT_CONNECT_NOW:  # A replica may be able to answer.
                return FragmentDone("unavailable")
            return FragmentDone("failed", error=(str(error.state), error.message, error.hint))

    def _send_rows(
        self,
        connection: Connection,
        request: RunFragment,
        relation: duckdb.DuckDBPyRelation,
        cancellation: Cancellation,
    ) -> FragmentRows:
        """Send each chunk once the gateway has stored the previous one, and return the last."""
        with relation.to_arrow_reader(VECTOR_ROW_COUNT) as reader:
            while True:
                batches, is_last = read_chunk(reader)
                rows = _encode_rows(request, pa.Table.from_batches(batches, reader.schema).columns)
                if is_last:
                    return rows
                cancellation.wait_for_coroutine(connection.request(rows, Done), self._loop)


def _encode_rows(request: RunFragment, columns: list[pa.Array]) -> FragmentRows:
    table = pa.table(columns, [get_data_name(index) for index in range(len(columns))])
    return FragmentRows(request.attempt_id, compress_table(table), table.nbytes)
