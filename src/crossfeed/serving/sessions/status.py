"""What a session is told about views: the data behind catalog.sql's tables, warnings and `wait_for`."""

import dataclasses
import math
import re
import time
from collections.abc import Collection, Iterator

import msgspec
from msgspec.structs import replace

from crossfeed.model.row_errors import ViewErrors
from crossfeed.model.status import (
    LAGGING_THRESHOLD,
    LOADING_MESSAGE,
    MAX_CLOCK_ERROR,
    ViewStatus,
    compute_lag,
)
from crossfeed.serving.errors import SqlError, SqlState
from crossfeed.serving.store.view_state import ViewState, ViewStates
from crossfeed.serving.wire.startup import Login

_HIDDEN_CAUSE = "`crossfeed status` has the details, which only users who may read every view are shown"
_PROGRESS_PATTERN = re.compile(r"[\w%, ]*\d rows read[\w, ]*|starting|its rows are being loaded")
_ROW_COUNT_PATTERN = re.compile(r"\d[\d,]* rows read")


def select_readable(views: ViewStates, login: Login) -> ViewStates:
    """Return the views that `login` may read, with only the messages that it may read."""
    if login.view_names is None:
        return views
    return {
        name: _hide_messages(state, bool(login.get_row_filter(name)))
        for name, state in views.items()
        if login.can_read(name)
    }


def hide_group_names(views: ViewStates, login: Login, explicit_names: Collection[str]) -> ViewStates:
    """A default group is named after one of its views. If that is hidden, use the first of `views` in it."""
    if login.view_names is None:
        return views
    result, shown_names = dict(views), dict[str, str]()
    for name, state in sorted(views.items()):
        if (group_name := state.status.group_name) and group_name not in (*views, *explicit_names):
            status = replace(state.status, group_name=shown_names.setdefault(group_name, name))
            result[name] = dataclasses.replace(state, status=status)
    return result


def _hide_messages(state: ViewState, has_row_filter: bool) -> ViewState:
    """A cause can quote the keys and values of any table, row or column of the view's sources."""
    view, message = state.status, _hide_cause(state.status.message)
    blocking, cells = (
        replace(
            sample, examples=tuple(replace(error, key="", cause=_HIDDEN_CAUSE) for error in sample.examples)
        )
        for sample in (view.errors.blocking, view.errors.cells)
    )
    view = replace(
        view,
        message=_ROW_COUNT_PATTERN.sub("reading rows", message) if has_row_filter else message,
        shards=tuple(replace(shard, message=_hide_cause(shard.message)) for shard in view.shards),
        errors=ViewErrors(blocking, cells),
    )
    return dataclasses.replace(state, status=view)


def _hide_cause(message: str) -> str:
    return message if not message or _PROGRESS_PATTERN.fullmatch(message) else _HIDDEN_CAUSE


def check_view_published(state: ViewState) -> None:
    if not state.is_published:
        detail = f": {state.status.message}" if state.status.message else ""
        phase = "not served yet" if state.status.message == LOADING_MESSAGE else "still backfilling"
        raise SqlError(
            SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
            f'view "{state.status.name}" is {phase}{detail}',
            "crossfeed.views shows the progress",
        )


def build_staleness_warnings(status: ViewStatus, now: float) -> Iterator[str]:
    """Yield a warning per stale source, about its oldest shard."""
    newest_first = sorted(status.shards, key=lambda shard: -shard.complete_at)
    for shard in {shard.source: shard for shard in newest_first if shard.status == "stale"}.values():
        lag = compute_lag(shard.complete_at, now, shard.is_lag_known)
        delay = f"{lag:.0f} seconds behind" if math.isfinite(lag) else "behind by an unknown time"
        yield (
            f'view "{status.name}" is stale: source "{shard.source}" (shard {shard.shard}) is '
            f"{delay}: {shard.message or status.message}"
        )


def encode_status_variable(views: ViewStates, now: float) -> str:
    """Return the JSON behind the tables of the `crossfeed` schema. An infinite `now` becomes null."""
    shards = (shard for state in views.values() for shard in state.status.shards)
    if any(shard.complete_at > now + MAX_CLOCK_ERROR for shard in shards):
        now = math.inf  # The coordinator's clock was set forward after this node's last sample of it.
    # The pipeline's clock stays ahead of a Unix time that has been set back.
    clock_offset = max(round(now - time.time()), 0) if math.isfinite(now) else 0
    rows = [
        msgspec.to_builtins(state.status)
        | {"is_published": state.is_published, "now": now, "lagging_before": now - LAGGING_THRESHOLD}
        | {"clock_offset": clock_offset}
        for state in views.values()
    ]
    return msgspec.json.encode(rows).decode()
