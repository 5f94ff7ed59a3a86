"""Answers to workers' lookups. They go through capture because it owns the shard's query budget."""

import asyncio
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor

from crossfeed.cluster.capture.session import CaptureSession
from crossfeed.cluster.transport.connection import Connection
from crossfeed.cluster.transport.messages import LookUpRows, Message, RowsFound
from crossfeed.model.errors import LogGapError, TransientError
from crossfeed.sources.metering import EgressMeter
from crossfeed.sources.reads import Page
from crossfeed.storage.encoding import compress_table, decompress_table

_THREAD_COUNT = 8


class LookupService:
    """Reads from `session`, which is None between sessions. A lookup's error goes only to its caller."""

    def __init__(self, meter: EgressMeter) -> None:
        self.session: CaptureSession | None = None
        self._meter = meter
        self._executor = ThreadPoolExecutor(_THREAD_COUNT, "lookup")
        # Lookups that wait for a locked table leave one thread to the other tables.
        self._table_slots = defaultdict[str, asyncio.Semaphore](lambda: asyncio.Semaphore(_THREAD_COUNT - 1))

    async def handle_message(
        self, connection: Connection, message: Message, payload: bytes
    ) -> Message | None:
        if not isinstance(message, LookUpRows):
            return None
        async with self._table_slots[message.table.name]:
            return await asyncio.wrap_future(self._executor.submit(self.look_up_rows, message))

    def look_up_rows(self, request: LookUpRows) -> RowsFound:
        with self._meter.attribute_to("lookup") as counts:
            try:
                page = self._read_rows(request)
            except LogGapError as error:  # The log's thread meets the same gap, and starts a repair.
                raise TransientError(error.message, error.hint) from None
            rows = compress_table(page.rows)
            self._meter.add("lookup", forwarded_byte_count=len(rows))
        return RowsFound(rows, counts["query_count"], counts["source_byte_count"], page.next_token)

    def _read_rows(self, request: LookUpRows) -> Page:
        session, table, position = self.session, request.table, request.position
        if session is None or not session.has_reached(position):
            raise TransientError(
                f"the capture of source {request.shard_id.source!r} has no session that includes "
                f"position {position.text}"
            )
        if request.page_token is not None:
            return session.source_session.read_page(table, request.page_token, position)
        return Page(
            session.source_session.look_up_rows(table, decompress_table(request.keys), position), None
        )
