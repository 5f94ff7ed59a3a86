"""The transitions of a group's phases, as pure functions. A commit applies them in the order of this module.

Invariants:

1. All mirrors of a live view are exact at the group's cursors.
2. For one view name, versions rise and no cursor goes back.
3. A mirror's phase changes no view that does not read it, and never holds back a cursor that a live mirror
   uses.
4. No mirror reads across a gap.
"""

from collections.abc import Callable, Collection, Iterable, Mapping
from typing import NamedTuple

from msgspec.structs import replace

from crossfeed.model.positions import LogOffset
from crossfeed.storage.group_state import (
    Building,
    Frozen,
    GroupState,
    Held,
    Live,
    Loading,
    MirrorPhase,
    MirrorShard,
    OutputPhase,
    Repairing,
    Replaying,
)
from crossfeed.storage.records import Cursor, ShardId, TableGap


class TableLog(NamedTuple):
    """What capture reports of one table in one shard. `gap` also covers a replacement of the whole log."""

    gap: TableGap | None = None
    error: str = ""
    corrected_offset: LogOffset = (0, 0)


class ViewInputs(NamedTuple):
    name: str
    mirror_shards: frozenset[MirrorShard]
    stage_names: frozenset[str]


def add_view(
    state: GroupState, build: int, new_mirrors: Iterable[MirrorShard], fills: Mapping[str, int]
) -> GroupState:
    return replace(
        state,
        mirror_phases={**state.mirror_phases, **dict.fromkeys(new_mirrors, Loading())},
        fills={**state.fills, **fills},
        outputs={**state.outputs, build: Building()},
    )


def observe_logs(state: GroupState, logs: Mapping[MirrorShard, TableLog]) -> GroupState:
    """Hold, repair or resume each mirror as its log requires. `logs` has all mirrors of the group."""
    phases, repair_count = dict(state.mirror_phases), state.repair_count
    for key, log in logs.items():
        if isinstance(phase := phases.get(key), Loading | Repairing):
            continue  # A gap after the start of its scan is found once it is `Replaying`.
        cursor = phase.cursor if phase else state.cursors[key[1]]
        exact_from = max(phase.exact_from if phase else (0, 0), log.corrected_offset)
        if log.gap and _get_offset(cursor) < log.gap.offset:
            repair_count = state.repair_count + 1
            phases[key] = Repairing(repair_count, state.manifest, log.gap.cause)
        elif log.error:
            phases[key] = Held(cursor, exact_from, log.error)
        elif phase or _get_offset(cursor) < exact_from:
            phases[key] = Replaying(cursor, exact_from)
    return replace(state, mirror_phases=phases, repair_count=repair_count)


def advance_cursors(
    state: GroupState,
    mirror_shards: Collection[MirrorShard],
    read_log: Callable[[Cursor, Cursor | None], Cursor],
) -> GroupState:
    """Call this after `observe_logs`. `read_log(start, stop)` returns how far one step reads from `start`.

    A replay stops at the group's cursor, so that the two become equal. That cursor follows the log while any
    mirror of the shard is live, and otherwise the furthest replay.
    """
    cursors, phases = dict(state.cursors), dict[MirrorShard, MirrorPhase](state.mirror_phases)
    live_shard_ids = {key[1] for key in mirror_shards if key not in phases}
    cursors |= {shard_id: read_log(cursors[shard_id], None) for shard_id in live_shard_ids}
    replays = {}
    for key, phase in phases.items():
        if isinstance(phase, Replaying):
            stop = cursors[key[1]] if key[1] in live_shard_ids else None
            is_ahead = stop is not None and _rank(phase.cursor) >= _rank(stop)
            replays[key] = phase if is_ahead else replace(phase, cursor=read_log(phase.cursor, stop))
    for (_, shard_id), replay in replays.items():
        if shard_id not in live_shard_ids:
            cursors[shard_id] = max(cursors.get(shard_id, replay.cursor), replay.cursor, key=_rank)
    for key, replay in replays.items():
        phases[key] = replay
        if _rank(replay.cursor) == _rank(cursors[key[1]]) and _get_offset(replay.cursor) >= replay.exact_from:
            del phases[key]
    return replace(state, cursors=cursors, mirror_phases=phases)


def publish_views(
    committed: GroupState,
    state: GroupState,
    views: Mapping[int, ViewInputs],
    blocked_builds: Collection[int],
    unreachable_shard_ids: Collection[ShardId],
) -> GroupState:
    """Return `state` as the successor of `committed`. A build that becomes live removes its predecessors."""
    state = replace(state, version=committed.version + 1)
    outputs: dict[int, OutputPhase] = {}
    for build, view in sorted(views.items()):
        if (
            build in blocked_builds
            or not view.stage_names.isdisjoint(state.fills)
            or any(
                key in state.mirror_phases or key[1] in unreachable_shard_ids for key in view.mirror_shards
            )
        ):
            outputs[build] = freeze_view(committed, build, view) or Building()
            continue
        same_name_views = {item: other for item, other in views.items() if other.name == view.name}
        served = filter(None, (freeze_view(committed, *item) for item in same_name_views.items()))
        last_version = max((item.version for item in served), default=0)
        outputs = {item: phase for item, phase in outputs.items() if item not in same_name_views}
        outputs[build] = Live(last_version + 1 - state.version)
    return replace(state, outputs=outputs)


def freeze_view(state: GroupState, build: int, view: ViewInputs) -> Frozen | None:
    """Return what readers of `build` get in `state`, or None if it has no version."""
    if not isinstance(phase := state.outputs.get(build), Live):
        return phase if isinstance(phase, Frozen) else None
    cursors = tuple(state.cursors[shard_id] for shard_id in sorted({key[1] for key in view.mirror_shards}))
    return Frozen(state.version + phase.version_offset, state.manifest, cursors)


def _get_offset(cursor: Cursor) -> LogOffset:
    return cursor.position.log_offset


def _rank(cursor: Cursor) -> tuple[LogOffset, int]:
    """Several segments can end at one position."""
    return _get_offset(cursor), cursor.sequence
