"""Runs gateways' fragments on a query node, under the same lock-down and limits as a gateway's queries."""

import asyncio
import math
import os
import re
from collections.abc import Callable, Coroutine
from concurrent.futures import ThreadPoolExecutor

import duckdb
import pyarrow as pa
from msgspec.structs import replace

from crossfeed.cluster.transport.messages import FragmentDone, FragmentRows, RunFragment
from crossfeed.model.deltas import get_data_name
from crossfeed.serving.administration.row_filters import filter_version
from crossfeed.serving.admission import Cancellation
from crossfeed.serving.errors import (
    OverloadError,
    SqlError,
    SqlState,
    limit_nesting,
    release_tracebacks,
    translate_query_errors,
)
from crossfeed.serving.execution.database import QueryDatabase
from crossfeed.serving.execution.runner import StepDeclinedError
from crossfeed.serving.planning.plan import QueryPlan
from crossfeed.serving.scan.evaluation import CursorPool
from crossfeed.serving.sharding.fragments import DECLINED_STATE, decode_plan, list_queries
from crossfeed.serving.sharding.spool import encode_chunk
from crossfeed.serving.sql.access import check_query
from crossfeed.serving.sql.sized_cache import SizedCache
from crossfeed.serving.sql.templates.fallback_runner import FALLBACK_FUNCTION
from crossfeed.serving.store.instance import QUERY_NICENESS
from crossfeed.serving.store.stored_table import TableVersion
from crossfeed.serving.subscriptions.differences import FragmentInput, resolve_version
from crossfeed.serving.usage import start_usage
from crossfeed.serving.watchdog import watch_queries
from crossfeed.serving.wire.chunks import VECTOR_ROW_COUNT, read_chunk

# Each waiting fragment has a thread, so that the admission queue decides their order.
_MAX_THREAD_COUNT = 1024
DECLINE_SECONDS = 0.25
"""How long a fragment that `can_decline` waits for its turn."""
_CHECKED_SHAPE_BYTES, _PLAN_CACHE_BYTES = 16 * 2**20, 32 * 2**20
_STRING = r"'(?:[^']++|''|(?!))*+'"
_QUOTED_TEXT = re.compile(rf'{_STRING}|"[^"]*+"')
_SPECIAL_SYNTAX = re.compile(r"--|/\*|\$|\w'|'\s+'")
_OPERAND = re.compile(
    rf"""(?P<prefix> (?:[<>]?=|<>?|>|LIKE) |\bCAST\(|\(|, )(?:{_STRING}|\d++)(?=[),]| AS )"""
    f"|{_QUOTED_TEXT.pattern}"
)

RowSender = Callable[[FragmentRows], Coroutine[None, None, object]]
"""Returns once the gateway has stored the rows."""


class FragmentServer:
    """Must be created in the event loop."""

    def __init__(self, database: QueryDatabase) -> None:
        self._database = database
        self._cursors = CursorPool(database.open_query_cursor)
        # A calling thread does half of a scan's work. At full priority they starve a gateway on this machine.
        self._executor = ThreadPoolExecutor(_MAX_THREAD_COUNT, "fragment", os.nice, (QUERY_NICENESS,))
        self._checked_shapes: SizedCache[bool] = SizedCache(_CHECKED_SHAPE_BYTES)
        self._plans: SizedCache[QueryPlan] = SizedCache(_PLAN_CACHE_BYTES)
        self._loop = asyncio.get_running_loop()
        self._running: set[Cancellation] = set()

    async def run(self) -> None:
        await watch_queries(self._database, lambda: list(self._running))

    async def run_fragment(
        self, request: RunFragment, version: FragmentInput, send_rows: RowSender
    ) -> FragmentDone:
        """Cancelling this cancels the query."""
        self._running.add(cancellation := Cancellation(request.user_name))

        def measure_request() -> FragmentDone:
            usage, visible = (
                start_usage(),
                filter_version(self._database, resolve_version(version), request.row_filter),
            )
            reply = self._execute_request(request, visible, send_rows, cancellation)
            return replace(reply, methods=usage.methods, cpu_seconds=usage.cpu_seconds)

        future = self._executor.submit(measure_request)
        future.add_done_callback(lambda _: self._running.remove(cancellation))
        try:
            return await asyncio.wrap_future(future)
        finally:
            cancellation.cancel_statement(SqlError(SqlState.QUERY_CANCELED, "the gateway canceled the query"))

    def _execute_request(
        self, request: RunFragment, version: TableVersion, send_rows: RowSender, cancellation: Cancellation
    ) -> FragmentDone:
        try:
            versions = {request.view_name: version}
            max_wait_seconds = DECLINE_SECONDS if request.can_decline else math.inf
            with (
                self._database.query_queue.hold_slot(cancellation, request.is_continuation, max_wait_seconds),
                translate_query_errors(),
                self._cursors.borrow_cursor(request.time_zone) as cursor,
                cancellation.allow_interrupt(cursor.interrupt),
                self._database.create_local_query(cursor, versions, request.time_zone, cancellation) as query,
            ):
                if FALLBACK_FUNCTION.encode() in request.plan:
                    self._database.fallback_runner.attach_cancellation(cursor, cancellation)
                plan = self._load_plan(cursor, request)
                query.returns_summaries = request.returns_summaries
                query.shard_count = request.shard.shard_count
                sql = query.run_steps(plan)
                if columns := query.finish_rows():
                    return FragmentDone("complete", _encode_rows(request, columns))
                query.register_tables()
                relation = cursor.sql(sql)
                return FragmentDone("complete", self._send_rows(send_rows, request, relation, cancellation))
        except StepDeclinedError as error:
            return FragmentDone("failed", error=(DECLINED_STATE, str(error.step_index), None))
        except OverloadError as error:
            return build_overload_reply(error)
        except SqlError as error:
            release_tracebacks(error)
            if error.state == SqlState.CANNOT_CONNECT_NOW:  # A replica may be able to answer.
                return FragmentDone("unavailable")
            return FragmentDone("failed", error=(str(error.state), error.message, error.hint))

    def _load_plan(self, cursor: duckdb.DuckDBPyConnection, request: RunFragment) -> QueryPlan:
        """A repeat gets the same objects, whose hashes are cached."""
        if (plan := self._plans.get(key := (request.plan, request.view_name))) is None:
            with limit_nesting():
                self._check_plan(cursor, plan := decode_plan(request.plan), request.view_name)
            self._plans.put(key, plan, 4 * len(request.plan))
        return plan

    def _check_plan(self, cursor: duckdb.DuckDBPyConnection, plan: QueryPlan, view_name: str) -> None:
        for sql in list_queries(plan):
            key = (_remove_literals(sql), view_name)
            if not self._checked_shapes.get(key):
                check_query(cursor, sql, [view_name], self._database.system_catalog)
                self._checked_shapes.put(key, True, len(sql))

    def _send_rows(
        self,
        send_rows: RowSender,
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
                cancellation.wait_for_coroutine(send_rows(rows), self._loop)


def build_overload_reply(error: OverloadError) -> FragmentDone:
    fields = (str(error.state), error.message, error.hint)
    return FragmentDone("overloaded", error=fields, waiter_count=error.waiter_count)


def _remove_literals(sql: str) -> str:
    """Return `sql` without the literals that no check depends on, unless it has special syntax."""
    if _SPECIAL_SYNTAX.search(_QUOTED_TEXT.sub(lambda match: match[0][0], sql)):
        return sql
    return _OPERAND.sub(lambda match: f"{match['prefix']}\0" if match["prefix"] else match[0], sql)


def _encode_rows(request: RunFragment, columns: list[pa.Array]) -> FragmentRows:
    table = pa.table(columns, [get_data_name(index) for index in range(len(columns))])
    return FragmentRows(request.attempt_id, encode_chunk(table), table.nbytes)
