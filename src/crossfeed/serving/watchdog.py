"""Interrupts queries that are canceled or past their timeout, or that use the writer's memory."""

import asyncio
import time
from collections.abc import Callable, Sequence

from crossfeed.serving.admission import POLL_INTERVAL_SECONDS, Cancellation
from crossfeed.serving.errors import build_sql_error
from crossfeed.serving.store.database import QueryDatabase
from crossfeed.serving.store.instance import has_exceeded_memory


async def watch_queries(
    database: QueryDatabase, list_cancellations: Callable[[], Sequence[Cancellation]]
) -> None:
    """When memory is short, the query that has held its slot for the longest is canceled."""
    with database.open_cursor() as cursor:
        while True:
            await asyncio.sleep(POLL_INTERVAL_SECONDS)
            database.resume_backends()
            database.scan_context.evaluation.interrupt_canceled()
            cancellations = list_cancellations()
            for cancellation in cancellations:
                cancellation.interrupt_if_canceled()
            oldest = min(cancellations, key=lambda item: item.admitted_at, default=None)
            if (
                oldest
                and time.monotonic() - oldest.admitted_at > POLL_INTERVAL_SECONDS
                and has_exceeded_memory(cursor, database.query_limits)
            ):
                oldest.cancel_statement(
                    build_sql_error("out of memory", "the query's state cannot be spilled to disk")
                )
