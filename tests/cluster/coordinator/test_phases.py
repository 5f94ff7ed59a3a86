"""The invariants of a group's phases, under random changes, gaps, errors, outages and edits."""

from collections import defaultdict
from random import Random

import pytest
from msgspec import msgpack
from msgspec.structs import replace

from crossfeed.cluster.coordinator.builds import phases
from crossfeed.cluster.coordinator.builds.phases import TableLog, ViewInputs
from crossfeed.model.positions import Position
from crossfeed.storage.group_state import GroupState, Held, Live, Loading, Repairing, Replaying
from crossfeed.storage.records import Cursor, ShardId, TableGap

SHARD_IDS = [ShardId("erp", 0), ShardId("tms", 0)]
MIRROR_SHARDS = [(name, shard_id) for name in "abc" for shard_id in SHARD_IDS]


def create_cursor(shard_id, offset):
    return Cursor(shard_id, offset, Position(1, offset), "", 0.0)


class SimulatedGroup:
    """A log has one segment for each offset. `_replays` has each mirror's first and first exact offset."""

    def __init__(self, random):
        self.random, self.state, self.views, self.served = random, GroupState(), {}, {}
        self.blocked_builds, self.unreachable = set(), set()
        self.ends, self.logs = dict.fromkeys(SHARD_IDS, 0), defaultdict(TableLog)
        self._gap_offsets, self._invalid_offsets, self._replays = defaultdict(set), defaultdict(set), {}
        self._next_build = 1

    def list_mirrors(self):
        return sorted({key for view in self.views.values() for key in view.mirror_shards})

    def add_view(self):
        keys, build = (
            frozenset(self.random.sample(MIRROR_SHARDS, self.random.randint(1, 3))),
            self._next_build,
        )
        fills = {f"stage {build}": 0} if self.random.random() < 0.5 else {}
        self.state = phases.add_view(self.state, build, keys.difference(self.list_mirrors()), fills)
        self.views[build] = ViewInputs(self.random.choice("uvw"), keys, frozenset([f"stage {build}"]))
        self._next_build += 1

    def append_segment(self, shard_id):
        self.ends[shard_id] += 1
        for key, log in self.logs.items():
            if log.error and key[1] == shard_id:
                self._invalid_offsets[key].add(self.ends[shard_id])

    def set_error(self, key, error):
        if error or self.logs[key].error:
            self.logs[key] = self.logs[key]._replace(error=error)
            self.append_segment(key[1])
            self.logs[key] = self.logs[key]._replace(corrected_offset=(1, self.ends[key[1]]))

    def inject_fault(self):
        key, kind = self.random.choice(MIRROR_SHARDS), self.random.randrange(5)
        if kind == 0:
            self.append_segment(key[1])
            self._gap_offsets[key].add(self.ends[key[1]])
            self.logs[key] = self.logs[key]._replace(gap=TableGap((1, self.ends[key[1]]), "gap"))
        elif kind == 1:
            self.set_error(key, "" if self.logs[key].error else "duplicate key")
        elif kind == 4:  # No commit sees this error while it lasts.
            self.set_error(key, "duplicate key")
            for _ in range(5):
                self.append_segment(key[1])
            self.set_error(key, "")
        elif kind == 2:
            self.unreachable ^= {key[1]}
        else:
            self.blocked_builds ^= {self.random.choice(list(self.views))}

    def commit(self):
        def read_log(start, stop):
            end = stop.sequence if stop else self.ends[start.shard_id]
            return create_cursor(start.shard_id, min(start.sequence + 4, end))

        committed, mirrors = self.state, self.list_mirrors()
        state = phases.observe_logs(self._finish_background_work(), {key: self.logs[key] for key in mirrors})
        state = phases.advance_cursors(state, mirrors, read_log)
        state = phases.publish_views(committed, state, self.views, self.blocked_builds, self.unreachable)
        self.views = {build: self.views[build] for build in state.outputs}
        kept = {key: phase for key, phase in state.mirror_phases.items() if key in self.list_mirrors()}
        self.state = msgpack.decode(msgpack.encode(replace(state, mirror_phases=kept)), type=GroupState)
        self._check_invariants(committed)

    def _finish_background_work(self):
        """A scan began at some offset of the recent log, and is exact at some later one."""
        mirror_phases = dict(self.state.mirror_phases)
        for key, phase in mirror_phases.items():
            if isinstance(phase, Loading | Repairing) and self.random.random() < 0.4:
                start = max(0, self.ends[key[1]] - self.random.randrange(6))
                self._replays[key] = start, self.random.randint(start, self.ends[key[1]])
                mirror_phases[key] = Replaying(create_cursor(key[1], start), (1, self._replays[key][1]))
        fills = {name: item for name, item in self.state.fills.items() if self.random.random() < 0.6}
        return replace(self.state, mirror_phases=mirror_phases, fills=fills)

    def _check_invariants(self, committed):
        for key in self.list_mirrors():
            if not isinstance(phase := self.state.mirror_phases.get(key), Replaying | Held | None):
                continue
            (start, exact_from), offset = self._replays[key], self._get_offset(key)
            assert not any(start < gap_offset <= offset for gap_offset in self._gap_offsets[key])
            if phase is None:
                assert offset >= exact_from and offset not in self._invalid_offsets[key]
                if key not in committed.mirror_phases:
                    assert offset == min(committed.cursors[key[1]].sequence + 4, self.ends[key[1]])
        published_names = []
        for build, view in self.views.items():
            is_healthy = build not in self.blocked_builds and view.stage_names.isdisjoint(self.state.fills)
            is_healthy &= not any(
                k in self.state.mirror_phases or k[1] in self.unreachable for k in view.mirror_shards
            )
            assert isinstance(self.state.outputs[build], Live) == is_healthy
            if current := phases.freeze_view(self.state, build, view):
                published_names.append(view.name)
                version, offsets = self.served.get(view.name, (0, {}))
                assert current.version == version + is_healthy
                assert all(item.sequence >= offsets.get(item.shard_id, 0) for item in current.cursors)
                self.served[view.name] = (
                    current.version,
                    offsets | {c.shard_id: c.sequence for c in current.cursors},
                )
        assert sorted(published_names) == sorted(self.served)

    def _get_offset(self, key):
        phase = self.state.mirror_phases.get(key)
        return (phase.cursor if phase else self.state.cursors[key[1]]).sequence


@pytest.mark.parametrize("seed", range(200))
def test_invariants_hold_through_faults_and_every_view_recovers(seed):
    group = SimulatedGroup(random := Random(seed))
    group.add_view()
    for _ in range(60):
        for _ in range(random.choice([0, 1, 2, 20])):
            group.append_segment(random.choice(SHARD_IDS))
        if random.random() < 0.3:
            group.inject_fault()
        if random.random() < 0.15:
            group.add_view()
        group.commit()
    group.blocked_builds = group.unreachable = set()
    for key in MIRROR_SHARDS:
        group.set_error(key, "")
    for _ in range(120):
        for shard_id in SHARD_IDS:
            group.append_segment(shard_id)
        group.commit()
    assert all(isinstance(phase, Live) for phase in group.state.outputs.values())
    assert all(group.state.cursors[key].sequence == group.ends[key] for _, key in group.list_mirrors())
