"""Sends a CREATE or DROP statement to the coordinator, and waits until this gateway serves its result.

A statement that fails as canceled has no effect, unless it is a CREATE that already waits for its backfill,
or the error's hint says otherwise.
"""

import asyncio
import secrets
import time
from collections.abc import Callable, Mapping
from contextlib import suppress
from typing import TypeVar

from crossfeed.cluster.transport.messages import ChangeViews, ViewsChanged, WithdrawChange
from crossfeed.config.sql_views import DropViews, SqlViews, ViewStatement
from crossfeed.model.errors import TransientError
from crossfeed.serving.admission import Cancellation
from crossfeed.serving.context import ReaderContext
from crossfeed.serving.definitions.service import UNKNOWN_OUTCOME_HINT, ReadBuildState
from crossfeed.serving.errors import SqlError, SqlState

_POLL_INTERVAL, _ERROR_CHECK_INTERVAL = 0.02, 1.0
_MAX_ERROR_CHECK_COUNT = 10  # A restart of a worker or of capture is an error too, but a short one.
_OUTCOME_TIMEOUT = 10.0
"""How long a canceled statement still waits to learn whether it has taken effect."""

ResultT = TypeVar("ResultT")


def apply_view_change(context: ReaderContext, cancellation: Cancellation, statement: ViewStatement) -> None:
    old_views = context.definitions.sql_views
    outcome = _submit_statement(context, cancellation, statement)
    if outcome.error:
        raise SqlError(*outcome.error)
    if isinstance(statement, DropViews):

        def wait_for_removal(token: Cancellation) -> None:
            while _serves_dropped_view(context, old_views, outcome.dropped_builds):
                _sleep(token)

        try:
            wait_for_removal(cancellation)
        except SqlError as error:
            _finish_canceled(wait_for_removal, error, "It has taken effect, but this gateway is behind.")
    elif outcome.build is not None:
        _wait_for_build(context, cancellation, statement.name, outcome.build)


def _submit_statement(
    context: ReaderContext, cancellation: Cancellation, statement: ViewStatement
) -> ViewsChanged:
    request = ChangeViews(statement, secrets.token_hex(8))

    async def send_request() -> ViewsChanged:
        outcome: ViewsChanged = await context.ask_writer(request)
        return outcome

    async def receive_outcome() -> ViewsChanged:
        return await asyncio.shield(asyncio.wrap_future(reply))

    def withdraw_request(token: Cancellation) -> ViewsChanged:
        context.wait_for_writer(token, WithdrawChange(request.statement_id))
        return token.wait_for_coroutine(receive_outcome(), context.loop)

    cancellation.raise_if_canceled()
    reply = asyncio.run_coroutine_threadsafe(send_request(), context.loop)
    try:
        return cancellation.wait_for_coroutine(receive_outcome(), context.loop)
    except SqlError as error:
        if reply.done() and reply.exception():
            raise
        if (outcome := _finish_canceled(withdraw_request, error, UNKNOWN_OUTCOME_HINT)).is_withdrawn:
            raise
        return outcome
    finally:
        reply.cancel()


def _finish_canceled(function: Callable[[Cancellation], ResultT], cause: SqlError, hint: str) -> ResultT:
    """Run `function` for a statement that `cause` has canceled. Raise that with `hint` if it fails too."""
    token = Cancellation()
    token.start_statement(_OUTCOME_TIMEOUT)
    try:
        return function(token)
    except SqlError:
        cause.hint = hint
        raise cause from None


def _serves_dropped_view(
    context: ReaderContext, old_views: SqlViews, dropped_builds: Mapping[str, int]
) -> bool:
    """Another session may already have defined a dropped name again."""
    views = context.database.get_latest_views()
    return not (old_views.keys() - context.definitions.sql_views.keys()).isdisjoint(views) or any(
        name in views and (snapshot_id := views[name].status.snapshot_id) and snapshot_id.build <= build
        for name, build in dropped_builds.items()
    )


def _wait_for_build(context: ReaderContext, cancellation: Cancellation, name: str, build: int) -> None:
    """Return once `build` is served, or the one by which a later statement has replaced its definition."""
    awaited_build, error_count, check_at = build, 0, time.monotonic() + _ERROR_CHECK_INTERVAL
    dropped_error = SqlError(SqlState.UNDEFINED_TABLE, f'view "{name}" was dropped during its backfill')
    while True:
        view = (views := context.database.get_latest_views()).get(name)
        snapshot_id = view.status.snapshot_id if view and view.is_published else None
        if snapshot_id and snapshot_id.build >= awaited_build:
            with suppress(TransientError):
                context.cover_snapshot(views)
                return
        if name not in context.definitions.sql_views and name not in context.definitions.file_names:
            raise dropped_error
        if time.monotonic() > check_at:
            state, check_at = None, time.monotonic() + _ERROR_CHECK_INTERVAL
            with suppress(SqlError):
                state = context.wait_for_writer(cancellation, ReadBuildState(name))
            if state and build <= state.last_dropped_build:
                raise dropped_error
            if state and state.newest_build:  # An older one, if the previous definition has been restored.
                awaited_build = min(build, state.newest_build)
            error_count = error_count + 1 if state and state.error else 0
            if state and error_count >= _MAX_ERROR_CHECK_COUNT:
                raise SqlError(
                    SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                    f'view "{name}" cannot be published: {state.error}',
                    "It stays defined, and is published once the cause is gone.",
                )
        _sleep(cancellation)


def _sleep(cancellation: Cancellation) -> None:
    with cancellation.allow_interrupt(lambda: None):
        time.sleep(_POLL_INTERVAL)
