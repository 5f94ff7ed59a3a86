"""Passes each fragment of a query node to a reader.

Equal fragments go to one reader while that is about as idle as any, since it has their plan and their result.
"""

import asyncio
import itertools
from collections.abc import Awaitable
from dataclasses import dataclass
from typing import Any

from crossfeed.cluster.transport.messages import FragmentDone, RunFragment
from crossfeed.serving.errors import SqlState
from crossfeed.serving.processes import messages
from crossfeed.serving.processes.channel import ChannelClosedError
from crossfeed.serving.processes.pool import ReaderPool, ReaderProcess
from crossfeed.serving.sharding.fragment_server import RowSender
from crossfeed.serving.store.sharing import Update
from crossfeed.serving.subscriptions.differences import FragmentInput

_MAX_ATTEMPT_COUNT = 2  # The fragment may be what ends the readers.


@dataclass
class _Fragment:
    send_rows: RowSender
    has_sent_rows: bool = False


class FragmentRouter:
    """Runs in the writer's event loop."""

    def __init__(self, pool: ReaderPool) -> None:
        self._pool = pool
        self._fragment_ids = itertools.count()
        self._fragments: dict[int, _Fragment] = {}
        pool.handle_message = self._forward_rows

    async def run_fragment(
        self, request: RunFragment, version: FragmentInput, send_rows: RowSender
    ) -> FragmentDone:
        self._fragments[fragment_id := next(self._fragment_ids)] = fragment = _Fragment(send_rows)
        try:
            for _ in range(_MAX_ATTEMPT_COUNT):
                reader = await self._pool.acquire_reader(is_lasting=False, affinity=hash(request.plan))
                try:
                    return await self._send_fragment(reader, fragment_id, request, version)
                except ChannelClosedError:
                    if fragment.has_sent_rows or reader.was_killed:
                        break
                finally:
                    reader.load -= 1
        finally:
            del self._fragments[fragment_id]
        message = "a query node's reader process has ended during this query"
        return FragmentDone("failed", error=(SqlState.CANNOT_CONNECT_NOW, message, "its log shows the cause"))

    def _send_fragment(
        self, reader: ReaderProcess, fragment_id: int, request: RunFragment, version: FragmentInput
    ) -> asyncio.Future[FragmentDone]:
        def send_request(update: Update) -> asyncio.Future[FragmentDone]:
            return reader.channel.request(messages.ExecuteFragment(fragment_id, request, update))

        return self._pool.publisher.send_value(reader.subscription, version, send_request)

    def _forward_rows(self, reader: ReaderProcess, message: messages.SendRows) -> Awaitable[Any] | None:
        if (fragment := self._fragments.get(message.fragment_id)) is None:
            return None  # It has been canceled.
        fragment.has_sent_rows = True
        return fragment.send_rows(message.rows)
