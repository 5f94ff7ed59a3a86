"""`crossfeed.wait_for`: blocks a session until its views have reached a position."""

import time

import msgspec

from crossfeed.cluster.transport.messages import HeadRead
from crossfeed.serving.admission import POLL_INTERVAL_SECONDS, Cancellation
from crossfeed.serving.context import ReaderContext
from crossfeed.serving.errors import (
    SqlError,
    SqlState,
)
from crossfeed.serving.sessions import status
from crossfeed.serving.sessions.transaction import ReadTransaction
from crossfeed.serving.sessions.wait_target import Heads, WaitTarget
from crossfeed.serving.store.view_state import SnapshotScope
from crossfeed.serving.wire.startup import Login
from crossfeed.storage.records import ShardId


class PositionWaiter:
    """Belongs to one session."""

    def __init__(
        self, context: ReaderContext, login: Login, transaction: ReadTransaction, cancellation: Cancellation
    ) -> None:
        self._context = context
        self._login = login
        self._transaction = transaction
        self._cancellation = cancellation

    def wait_for_position(self, target: WaitTarget) -> None:
        heads: dict[ShardId, HeadRead] = {}
        started_at = time.monotonic()
        while True:
            elapsed_seconds = time.monotonic() - started_at  # The clock may have been corrected since.
            target = msgspec.structs.replace(target, called_at=self._context.get_time() - elapsed_seconds)
            if missing := target.list_missing_heads(self._transaction.get_readable_views(), heads):
                request = self._context.read_heads(missing)
                heads |= self._cancellation.wait_for_coroutine(request, self._context.loop)
            views = self._transaction.get_readable_views()
            if target.is_reached(views, heads) and (
                self._transaction.is_pinned or self._confirm_target(target, heads)
            ):
                return
            if self._transaction.is_pinned and not target.list_missing_heads(views, heads):
                raise SqlError(
                    SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                    "this transaction has already read an earlier version",
                    "end the transaction, then call crossfeed.wait_for before any query of a view",
                )
            with self._cancellation.allow_interrupt(lambda: None):
                time.sleep(POLL_INTERVAL_SECONDS)

    def _confirm_target(self, target: WaitTarget, heads: Heads) -> bool:
        """The client's next query may go to another gateway, which may also know a newly published view."""
        view_names = target.list_view_names(self._transaction.get_readable_views())
        confirm_snapshot = self._transaction.confirm_version(SnapshotScope(view_names))
        views = self._transaction.get_views()
        views = confirm_snapshot(views) if confirm_snapshot else views
        return target.is_reached(status.select_readable(views, self._login), heads)
