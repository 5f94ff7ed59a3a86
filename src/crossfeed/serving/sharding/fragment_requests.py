"""A query node's end of the gateways' requests for fragments."""

import asyncio
from collections.abc import Callable, Coroutine
from functools import partial

from msgspec.structs import replace

from crossfeed.cluster.transport.connection import Connection
from crossfeed.cluster.transport.messages import Done, FragmentDone, RunFragment
from crossfeed.serving.sharding.fragment_server import RowSender
from crossfeed.serving.sharding.snapshots import SnapshotMissingError, SnapshotPool
from crossfeed.serving.subscriptions.differences import FragmentInput, VersionPair


class FragmentRequests:
    """Finds each fragment's version, and calls `run_fragment` until it ends or is canceled."""

    def __init__(
        self,
        run_fragment: Callable[[RunFragment, FragmentInput, RowSender], Coroutine[None, None, FragmentDone]],
    ) -> None:
        self._run_fragment = run_fragment
        self._tasks: dict[tuple[Connection, int], asyncio.Task[FragmentDone]] = {}

    async def run_fragment(
        self, connection: Connection, request: RunFragment, snapshots: SnapshotPool
    ) -> FragmentDone:
        try:
            version: FragmentInput = (own := snapshots.get_version(request.view_name, request.snapshot_id))
            if request.subtracted_id:
                version = VersionPair(own, snapshots.get_version(request.view_name, request.subtracted_id))
        except SnapshotMissingError as error:
            return FragmentDone("lost" if error.is_lost else "unavailable")
        key, send_rows = (connection, request.attempt_id), partial(connection.request, reply_type=Done)
        self._tasks[key] = task = asyncio.create_task(self._run_fragment(request, version, send_rows))
        try:
            await asyncio.wait([task])
            reply = FragmentDone("unavailable") if task.cancelled() else task.result()
            if isinstance(version, VersionPair) and reply.outcome == "complete":
                return replace(reply, layout_id=version.get_layout_id())
            return reply
        finally:  # The handler is cancelled when the gateway's connection closes.
            self._tasks.pop(key).cancel()

    def cancel_fragment(self, connection: Connection, attempt_id: int) -> None:
        if task := self._tasks.get((connection, attempt_id)):
            task.cancel()
