"""Large transactions of `erp` in a group, one of whose views reads only `crm`."""

import random
from collections import defaultdict

import pytest
from msgspec.structs import replace

from crossfeed.cluster.coordinator.builds import phases
from crossfeed.cluster.coordinator.steps.log_limits import LogLimiter
from crossfeed.cluster.coordinator.steps.scheduling import STEP_SIZE_PER_RANGE, GroupLimits, Scheduler
from crossfeed.cluster.coordinator.steps.segment_cache import SegmentCache
from crossfeed.model.plan import Plan
from crossfeed.model.positions import Checkpoint, Position
from crossfeed.storage.encoding import Extent
from crossfeed.storage.group_record import GroupRecord, Live
from crossfeed.storage.records import CaptureRecord, Cursor, ShardId, ViewDefinition
from crossfeed.storage.segments import Segment, SegmentPart, Stream
from tests.planner.catalog import plan_sql

ERP, CRM, PART_SIZE = ShardId("erp", 0), ShardId("crm", 0), 1 << 20
ORDERS, INVOICES, TIERS, JOINED_VIEW, INVOICE_VIEW, TIER_VIEW = range(1, 7)
PLAN = plan_sql("""
    SELECT order_id FROM erp.orders
    JOIN erp.billing.invoices USING (order_id) JOIN crm.tiers USING (customer_id)
""")
MIRRORS = {
    build: next(item for item in PLAN.mirrors if item.table.name == name)
    for build, name in {ORDERS: "orders", INVOICES: "billing.invoices", TIERS: "tiers"}.items()
}
SHARD_IDS = {ORDERS: ERP, INVOICES: ERP, TIERS: CRM}
TABLE_NAMES = {"erp": {"orders", "billing.invoices"}, "crm": {"tiers"}}
READS = {JOINED_VIEW: (ORDERS, INVOICES, TIERS), INVOICE_VIEW: (INVOICES,), TIER_VIEW: (TIERS,)}
DEFINITIONS = {b: ViewDefinition("", b, "", (), Plan((item,), ())) for b, item in MIRRORS.items()} | {
    view: ViewDefinition("", view, "", (), PLAN, imports={MIRRORS[build].name: build for build in builds})
    for view, builds in READS.items()
}


class Group:
    """`applied` has, by mirror set, the sequences of the parts that committed versions have applied."""

    def __init__(self, views=tuple(READS)):
        self.definitions = {b: item for b, item in DEFINITIONS.items() if b in MIRRORS or b in views}
        self.headers, self.applied = {ERP: [], CRM: []}, defaultdict(list)
        self.segments = SegmentCache(None)
        record = phases.set_builds(GroupRecord(9, 1), self.definitions, ())
        for build, shard_id in SHARD_IDS.items():
            cursors = (Cursor(shard_id, 0, Position(1, 0), "", 0.0),)
            record = phases.set_mirror_sets(
                record, replace(record.mirror_sets[build], version=1, cursors=cursors)
            )
        self.record = replace(record, outputs=dict.fromkeys(record.outputs, Live(0)))
        self.restart_coordinator()

    def restart_coordinator(self):
        self.limiter = LogLimiter()
        self.limiter.set_definitions(self.definitions, TABLE_NAMES)

    def get_log(self, shard_id):
        return Stream(shard_id.key, ((0, 1),), 0, len(self.headers[shard_id]))

    def commit_transaction(self, builds, move_indexes=()):
        """Append a segment for each of `builds`."""
        shard_id = SHARD_IDS[builds[0]]
        for index, build in enumerate(builds):
            sequence = len(self.headers[shard_id])
            part = SegmentPart(Extent("", sequence, 0, 0), 1, PART_SIZE, index in move_indexes)
            position = Position(1, sequence + 1) if index == len(builds) - 1 else None
            self.headers[shard_id].append(header := Segment({MIRRORS[build].table.name: part}, position, 0.0))
            self.segments.add_headers({self.get_log(shard_id).get_name(sequence): header})

    def run_version(self, is_committed=True, stopped_builds=()):
        """Return the number of parts that it has applied, each of which takes a second."""
        schedulers = {}
        for build in SHARD_IDS.keys() - stopped_builds:
            log = self.get_log(shard_id := SHARD_IDS[build])
            capture = CaptureRecord(1, log, Stream(""), Checkpoint(Position(1, log.next_sequence)))
            schedulers[build] = Scheduler(self.definitions[build], {shard_id: capture}, self.segments)
            schedulers[build].group_limits = GroupLimits(TABLE_NAMES)
        self.limiter.limit_schedulers(self.record, schedulers, defaultdict(tuple), self.segments, 1)
        schedules = {
            build: item.create_schedule(self.record.mirror_sets[build], STEP_SIZE_PER_RANGE, False)
            for build, item in schedulers.items()
        }
        self.limiter.record_schedules(self.record, schedules)
        record, part_count = self.record, 0
        for build, schedule in schedules.items() if is_committed else ():
            sequences = [
                part.extent.offset for s in schedule.steps for group in s.groups for _, part in group
            ]
            self.applied[build] += sequences
            part_count += len(sequences)
            record = phases.set_mirror_sets(record, phases.finish_schedule(schedule.record, False))
        if is_committed:
            self.limiter.budget.record_version(part_count)
            causes = {view: "stopped" for view, builds in READS.items() if set(builds) & set(stopped_builds)}
            self.record = phases.advance_outputs(self.record, record, self.definitions, causes)
        self.check_live_views()
        return part_count

    def list_live_views(self):
        return [build for build, phase in self.record.outputs.items() if isinstance(phase, Live)]

    def check_live_views(self):
        """Their mirrors must have exactly the transactions before their cursors, in order."""
        for build in {build for view in self.list_live_views() for build in READS[view]}:
            [cursor], name = self.record.mirror_sets[build].cursors, MIRRORS[build].table.name
            headers = self.headers[cursor.shard_id][: cursor.sequence]
            assert not headers or headers[-1].position == cursor.position
            last_writes = list(dict.fromkeys(reversed(self.applied[build])))[::-1]
            assert last_writes == [index for index, header in enumerate(headers) if name in header.parts]
            moves = [index for index in self.applied[build] if headers[index].parts[name].has_partial_moves]
            assert len(moves) == len(set(moves))

    def is_current(self, *builds):
        cursors = (self.record.mirror_sets[build].cursors[0] for build in builds)
        return all(cursor.sequence == len(self.headers[cursor.shard_id]) for cursor in cursors)


def test_changes_of_another_source_pass_a_large_transaction():
    group, version_count = Group(), 0
    group.commit_transaction([ORDERS] * 40)
    while not group.is_current(ORDERS):
        group.commit_transaction([TIERS])
        assert group.run_version() <= 6 and group.is_current(TIERS)
        assert group.is_current(ORDERS) or group.list_live_views() == [INVOICE_VIEW, TIER_VIEW]
        assert (version_count := version_count + 1) < 100
    assert group.list_live_views() == list(READS)
    assert group.applied[ORDERS] == list(range(40))


@pytest.mark.parametrize(
    ("views", "segment_count"),
    [((JOINED_VIEW, INVOICE_VIEW), 40), (tuple(READS), 3)],
    ids=["no gain", "small"],
)
def test_transaction_freezes_no_view_needlessly(views, segment_count):
    group = Group(views)
    group.commit_transaction([ORDERS] * segment_count)
    group.run_version()
    assert group.is_current(ORDERS) and group.list_live_views() == list(views)


@pytest.mark.parametrize("seed", range(60))
def test_no_live_view_has_a_part_of_a_transaction_whatever_fails(seed):
    generator, group = random.Random(seed), Group()
    for _ in range(80):
        if generator.random() < 0.15:
            builds = generator.choice([[ORDERS], [INVOICES], [ORDERS, INVOICES], [TIERS]])
            segment_count = generator.choice([1, 1, 3, 12])
            move_indexes = generator.sample(range(segment_count), generator.random() < 0.2)
            group.commit_transaction(generator.choices(builds, k=segment_count), move_indexes)
        if generator.random() < 0.04:
            group.restart_coordinator()
        group.run_version(generator.random() < 0.8, [build for build in MIRRORS if generator.random() < 0.1])
    for _ in range(150):
        group.run_version()
    assert group.is_current(*MIRRORS) and group.list_live_views() == list(READS)
