"""Passes each fragment of a query node to a reader.

Equal fragments go to one reader while that is about as idle as any, since it has their plan and their result.
"""

import asyncio
import itertools
import sys
from collections.abc import Awaitable
from typing import Any

from crossfeed.cluster.transport.messages import FragmentDone, RunFragment
from crossfeed.serving.errors import OverloadError
from crossfeed.serving.processes import messages
from crossfeed.serving.processes.channel import ChannelClosedError
from crossfeed.serving.processes.pool import ReaderPool, ReaderProcess
from crossfeed.serving.sharding.fragment_server import DECLINE_SECONDS, RowSender, build_overload_reply
from crossfeed.serving.store.sharing import Update
from crossfeed.serving.subscriptions.differences import FragmentInput

_NO_READER_ERROR = OverloadError("no reader process is ready", sys.maxsize)


class FragmentRouter:
    """Runs in the writer's event loop."""

    def __init__(self, pool: ReaderPool) -> None:
        self._pool = pool
        self._fragment_ids = itertools.count()
        self._row_senders: dict[int, RowSender] = {}
        pool.handle_message = self._forward_rows

    async def run_fragment(
        self, request: RunFragment, version: FragmentInput, send_rows: RowSender
    ) -> FragmentDone:
        """If the reader ends or is paused, the gateway discards the rows so far, and repeats the fragment."""
        try:
            async with asyncio.timeout(DECLINE_SECONDS if request.can_decline else None):
                reader = await self._pool.acquire_reader(is_lasting=False, affinity=hash(request.plan))
        except TimeoutError:
            return build_overload_reply(_NO_READER_ERROR)
        self._row_senders[fragment_id := next(self._fragment_ids)] = send_rows
        try:
            reply = self._send_fragment(reader, fragment_id, request, version)
            try:
                await asyncio.wait([reply, reader.paused], return_when=asyncio.FIRST_COMPLETED)
                return reply.result() if reply.done() else FragmentDone("interrupted")
            finally:
                reply.cancel()
        except ChannelClosedError:
            return FragmentDone("interrupted")
        finally:
            reader.load -= 1
            del self._row_senders[fragment_id]

    def _send_fragment(
        self, reader: ReaderProcess, fragment_id: int, request: RunFragment, version: FragmentInput
    ) -> asyncio.Future[FragmentDone]:
        def send_request(update: Update) -> asyncio.Future[FragmentDone]:
            return reader.channel.request(messages.ExecuteFragment(fragment_id, request, update))

        return self._pool.publisher.send_value(reader.subscription, version, send_request)

    def _forward_rows(self, reader: ReaderProcess, message: messages.SendRows) -> Awaitable[Any] | None:
        send_rows = self._row_senders.get(message.fragment_id)
        return send_rows(message.rows) if send_rows else None  # The fragment may have been canceled.
