"""What a session is told about views: the data behind catalog.sql's tables, warnings and `wait_for`."""

import dataclasses
import re
from collections.abc import Iterator

import msgspec
from msgspec.structs import replace

from crossfeed.model.row_errors import ViewErrors
from crossfeed.model.status import LAGGING_THRESHOLD, LOADING_MESSAGE, ShardStatus, ViewStatus
from crossfeed.serving.errors import SqlError, SqlState
from crossfeed.serving.store.view_state import ViewState, ViewStates
from crossfeed.serving.wire.startup import Login

_HIDDEN_CAUSE = "`crossfeed status` has the details, which only users who may read every view are shown"
_PROGRESS_PATTERN = re.compile(r"[\w%, ]*\d rows read[\w, ]*|starting|its rows are being loaded")


def select_readable(views: ViewStates, login: Login) -> ViewStates:
    """Return the views that `login` may read, with only the messages that it may read."""
    if login.view_names is None:
        return views
    return {name: _hide_messages(state) for name, state in views.items() if login.can_read(name)}


def _hide_messages(state: ViewState) -> ViewState:
    """A cause can quote the keys and values of any table, row or column of the view's sources."""
    view = state.status
    blocking, cells = (
        replace(
            sample, examples=tuple(replace(error, key="", cause=_HIDDEN_CAUSE) for error in sample.examples)
        )
        for sample in (view.errors.blocking, view.errors.cells)
    )
    view = replace(
        view,
        message=_hide_cause(view.message),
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
        yield (
            f'view "{status.name}" is stale: source "{shard.source}" (shard {shard.shard}) is '
            f"{max(now - shard.complete_at, 0):.0f} seconds behind: {shard.message or status.message}"
        )


def encode_status_variable(views: ViewStates, now: float) -> str:
    """Return the JSON behind the tables of the `crossfeed` schema."""
    rows = [
        msgspec.to_builtins(state.status)
        | {"is_published": state.is_published, "now": now, "lagging_before": now - LAGGING_THRESHOLD}
        for state in views.values()
    ]
    return msgspec.json.encode(rows).decode()


class WaitTarget(msgspec.Struct, frozen=True):
    """The arguments of `crossfeed.wait_for`."""

    source: str | None
    position: str | None
    shard: int | None
    view_name: str | None


def has_reached_target(views: ViewStates, target: WaitTarget, called_at: float) -> bool:
    """Return whether every published view that reads the target's shard includes the target's position.

    A target without a position stands for every commit before the Unix time `called_at`.
    """
    if target.view_name and target.view_name in views:
        check_view_published(views[target.view_name])
    shards = [
        shard
        for name, state in views.items()
        if state.is_published and target.view_name in (None, name)
        for shard in state.status.shards
        if shard.source == target.source and target.shard in (None, shard.shard)
    ]
    if not shards:
        raise SqlError(
            SqlState.UNDEFINED_OBJECT,
            f"no row of crossfeed.positions has source = {target.source!r}"
            + (f", shard = {target.shard}" if target.shard is not None else "")
            + (f", view_name = {target.view_name!r}" if target.view_name else ""),
        )
    if target.position is None:
        return all(shard.complete_at >= called_at for shard in shards)
    if len({shard.shard for shard in shards}) > 1:
        raise SqlError(
            SqlState.INVALID_PARAMETER_VALUE,
            f"source {target.source!r} has several shards, each with its own positions",
            "pass the shard's index: shard => 0",
        )
    return all(_includes_position(shard, target.position.strip()) for shard in shards)


def _includes_position(shard: ShardStatus, position: str) -> bool:
    served_notation, served_log, served_offset = _parse_position(shard.position)
    notation, log, offset = _parse_position(position)
    if notation is None or notation != served_notation:
        raise SqlError(
            SqlState.INVALID_PARAMETER_VALUE,
            f"position {position!r} cannot be compared with source {shard.source!r}, at {shard.position!r}",
            "omit the position to wait for every commit made before the call",
        )
    return log == served_log and offset <= served_offset


def _parse_position(text: str) -> tuple[str | None, str, tuple[int, ...]]:
    """Return the notation of a position, the log that it belongs to, and its offset in that log."""
    if re.fullmatch(r"[0-9A-Fa-f]{1,8}/[0-9A-Fa-f]{1,8}", text):
        return "postgres", "", tuple(int(part, 16) for part in text.split("/"))
    if re.fullmatch(r"[0-9]{1,20}\.[0-9]{1,20}", text):
        return "mongodb", "", tuple(map(int, text.split(".")))
    if match := re.fullmatch(r"([0-9a-f]{40}):([0-9]{1,20})", text):
        return "valkey", match[1], (int(match[2]),)
    if re.fullmatch(r"[0-9]{1,20}", text):
        return "delta", "", (int(text),)
    return None, "", ()
