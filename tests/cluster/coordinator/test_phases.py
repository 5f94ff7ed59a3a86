"""The invariants of a group's phases, under random changes, gaps, errors, outages and edits."""

from random import Random

import pytest
from msgspec import msgpack
from msgspec.structs import replace

from crossfeed.cluster.coordinator.builds import phases
from crossfeed.cluster.coordinator.builds.gaps import Gap
from crossfeed.model.plan import Plan
from crossfeed.model.positions import Position
from crossfeed.model.row_errors import ErrorSample, RowError, ViewErrors
from crossfeed.storage.group_record import Building, GroupRecord, Live
from crossfeed.storage.manifest import ManifestRef
from crossfeed.storage.records import Cursor, ShardId, ViewDefinition
from tests.planner.catalog import plan_sql

PLAN = plan_sql("SELECT order_id FROM erp.orders")
SHARD_IDS = {1: ShardId("erp", 0), 2: ShardId("erp", 0), 3: ShardId("erp", 0), 4: ShardId("tms", 0)}
"""By the build of each shared mirror."""
ERRORS = ViewErrors(ErrorSample(1, (RowError("orders", "amount", "overflow", "1"),)))


class SimulatedGroup:
    """A log has one segment for each offset, and a version reads at most four."""

    def __init__(self, random):
        self.random, self.record, self.served = random, GroupRecord(100, 1), {}
        self.definitions = {
            build: ViewDefinition("mirror", build, "", (), Plan(PLAN.mirrors, ()), shared_group=100)
            for build in SHARD_IDS
        }
        self.ends, self.stopped_sets, self.blocked_builds = dict.fromkeys(SHARD_IDS.values(), 0), set(), set()
        self._next_build = len(SHARD_IDS) + 1

    def list_views(self):
        return [item for item in self.definitions.values() if item.imports]

    def add_view(self):
        build, self._next_build = self._next_build, self._next_build + 1
        imports = {str(item): item for item in self.random.sample([*SHARD_IDS], self.random.randint(1, 3))}
        fill_builds = {f"stage {build}": build} if self.random.random() < 0.5 else {}
        self.definitions[build] = ViewDefinition(
            self.random.choice("uvw"),
            build,
            "",
            (),
            PLAN,
            shared_group=100,
            imports=imports,
            fill_builds=fill_builds,
        )
        self._set_builds()

    def inject_fault(self):
        build, kind = self.random.choice([*SHARD_IDS]), self.random.randrange(3)
        if kind == 0:
            self.stopped_sets ^= {build}
        elif kind == 1:
            self.blocked_builds ^= {self.random.choice(self.list_views()).build}
        elif self.record.mirror_sets[build].cursors:
            record = phases.request_repairs(self.record, build, {SHARD_IDS[build]: Gap("gap")})
            self._commit(phases.advance_outputs(self.record, record, self.definitions, self._list_causes()))
            assert self.record.mirror_sets[build].manifest.sequence <= self.record.manifest.sequence

    def commit_version(self):
        committed, causes = self.record, self._list_causes()
        record = replace(
            phases.set_mirror_sets(committed, *map(self._advance_set, committed.mirror_sets.values())),
            manifest=ManifestRef(committed.manifest.sequence + 1, "manifest"),
            fills={name: item for name, item in committed.fills.items() if self.random.random() < 0.6},
            errors=dict.fromkeys(self.blocked_builds & self.definitions.keys(), ERRORS),
        )
        self._commit(phases.advance_outputs(committed, record, self.definitions, causes))
        for view in self.list_views():
            sets = [self.record.mirror_sets[build] for build in view.mirror_sets]
            has_fault = view.build in causes or view.build in self.blocked_builds
            if isinstance(committed.outputs[view.build], Live) and not has_fault:
                assert isinstance(self.record.outputs[view.build], Live) or any(s.repair_causes for s in sets)
        self._publish_builds(causes)

    def _list_causes(self):
        return {v.build: "stopped" for v in self.list_views() if self.stopped_sets & {*v.mirror_sets}}

    def _advance_set(self, mirror_set):
        """A scan or a comparison is exact at some offset of the recent log, and not before its old cursor."""
        shard_id, offset = SHARD_IDS[mirror_set.build], sum(item.sequence for item in mirror_set.cursors)
        if mirror_set.build in self.stopped_sets:
            return mirror_set
        if mirror_set.cursors and not mirror_set.repair_causes:
            offset = min(offset + 4, self.ends[shard_id])
        elif self.random.random() < 0.4:
            offset = max(offset, self.ends[shard_id] - self.random.randrange(6))
        else:
            return mirror_set
        cursors = (Cursor(shard_id, offset, Position(1, offset), "", 0.0),)
        advanced = replace(mirror_set, cursors=cursors, repair_causes={})
        return phases.finish_schedule(advanced, is_exact=self.random.random() < 0.5)

    def _publish_builds(self, causes):
        predecessors = {}
        for build in phases.list_publishable_builds(self.record, self.definitions, causes):
            view = self.definitions[build]
            if build == max(item.build for item in self.list_views() if item.name == view.name):
                predecessor = self.served.get(view.name)
                if predecessor is None or phases.can_succeed(self.record, view, predecessor):
                    predecessors[build] = predecessor
        if predecessors:
            self._commit(phases.publish_builds(self.record, self.definitions, predecessors))
            for view in self.list_views():
                if view.name in self.served and view.build < self.served[view.name].build:
                    del self.definitions[view.build]
            self._set_builds()

    def _set_builds(self):
        names = [name for view in self.list_views() for name in view.fill_builds]
        self.record = phases.set_builds(self.record, self.definitions, names)

    def _commit(self, record):
        self.record, positions, newest = msgpack.decode(msgpack.encode(record), type=GroupRecord), {}, {}
        for view in self.list_views():
            if not isinstance(phase := self.record.outputs[view.build], Building):
                newest[view.name] = self.record.describe_build(view)
            if isinstance(phase, Live):
                assert view.build not in self.record.errors and self.record.fills.keys().isdisjoint(
                    view.fill_builds
                )
                for mirror_set in (self.record.mirror_sets[build] for build in view.mirror_sets):
                    [cursor] = mirror_set.cursors
                    assert mirror_set.version and not mirror_set.repair_causes
                    assert positions.setdefault(cursor.shard_id, cursor.position) == cursor.position
        for name, current in newest.items():
            previous = self.served.get(name, current)
            offsets = {cursor.shard_id: cursor.sequence for cursor in previous.cursors}
            assert all(item.sequence >= offsets.get(item.shard_id, 0) for item in current.cursors)
            is_same = (current.build, current.manifest, current.cursors) == (
                previous.build,
                previous.manifest,
                previous.cursors,
            )
            assert current.version == previous.version + 1 or (
                is_same and current.version == previous.version
            )
            assert current.manifest in {self.record.manifest, *self.record.list_kept_manifests()}
        assert newest.keys() >= self.served.keys()
        self.served = newest


@pytest.mark.parametrize("seed", range(200))
def test_invariants_hold_through_faults_and_every_view_recovers(seed):
    group = SimulatedGroup(random := Random(seed))
    group.add_view()
    for _ in range(60):
        group.ends[random.choice([*group.ends])] += random.choice([0, 1, 2, 20])
        if random.random() < 0.3:
            group.inject_fault()
        if random.random() < 0.15:
            group.add_view()
        group.commit_version()
    group.blocked_builds = group.stopped_sets = set()
    for _ in range(150):
        group.ends = {shard_id: end + 1 for shard_id, end in group.ends.items()}
        group.commit_version()
    assert all(isinstance(phase, Live) for phase in group.record.outputs.values())
    assert all(c.sequence == group.ends[c.shard_id] for view in group.served.values() for c in view.cursors)


def test_frozen_view_keeps_the_time_that_readers_were_last_told():
    view = ViewDefinition("view", 1, "", (), PLAN)

    def set_cursor(record, offset, complete_at):
        cursor = Cursor(ShardId("erp", 0), offset, Position(1, offset), "", complete_at)
        return phases.set_mirror_sets(record, replace(record.mirror_sets[1], version=1, cursors=(cursor,)))

    record = set_cursor(phases.set_builds(GroupRecord(1, 1), {1: view}, ()), 1, 100.0)
    record = phases.publish_builds(record, {1: view}, {1: None})
    record = phases.advance_outputs(record, set_cursor(record, 1, 200.0), {1: view}, {})
    record = phases.advance_outputs(
        record, replace(set_cursor(record, 2, 300.0), errors={1: ERRORS}), {1: view}, {}
    )
    served = record.describe_build(view)
    assert (served.version, served.cursors[0].complete_at, served.latest.errors) == (1, 200.0, ERRORS)
