"""When a fan-out is applied in slices, and when its readers are live again."""

import itertools

import pytest
from msgspec.structs import replace

from crossfeed.cluster.coordinator.builds import phases
from crossfeed.cluster.coordinator.builds.gaps import Gap
from crossfeed.cluster.coordinator.steps.fan_outs import FanOutSlicer, StepLimits, list_fan_outs
from crossfeed.cluster.coordinator.steps.scheduling import Schedule, StepInput
from crossfeed.model.partitions import PARTITION_COUNT
from crossfeed.model.plan import Plan
from crossfeed.model.positions import Position
from crossfeed.storage.encoding import Extent
from crossfeed.storage.group_record import Frozen, GroupRecord, Live
from crossfeed.storage.records import Cursor, MirrorSize, ShardId, ViewDefinition
from crossfeed.storage.segments import SegmentPart
from tests.planner.catalog import plan_sql

SQL = (
    "SELECT o.order_id, r.rate FROM erp.orders o LEFT JOIN warehouse.rates r ON r.carrier_id = o.customer_id"
)
PLAN = plan_sql(f"{SQL} AND o.amount > r.rate")
RATES, ORDERS, READER, OTHER_VIEW = 1, 2, 3, 4
MIRRORS = dict(zip((RATES, ORDERS), PLAN.mirrors, strict=True))
DEFINITIONS = {
    build: ViewDefinition("", build, "", (), Plan((item,), ())) for build, item in MIRRORS.items()
} | {
    READER: ViewDefinition("", READER, "", (), PLAN, imports={m.name: b for b, m in MIRRORS.items()}),
    OTHER_VIEW: ViewDefinition(
        "", OTHER_VIEW, "", (), plan_sql("SELECT order_id FROM erp.orders"), imports={"orders": ORDERS}
    ),
}


def create_cursors(source, *sequences):
    return tuple(Cursor(ShardId(source, i), n, Position(1, n), "", 0.0) for i, n in enumerate(sequences))


class Group:
    """The rates have two shards, whose logs end at sequence 5."""

    def __init__(self, step_seconds=1.0):
        times = itertools.count(0.0, step_seconds)
        self.slicer = FanOutSlicer(lambda: next(times))
        self.slicer.set_definitions(DEFINITIONS)
        record = phases.set_builds(GroupRecord(9, 1), DEFINITIONS, ())
        for build, row_count in ((RATES, 200), (ORDERS, 10**7)):
            cursors, sizes = create_cursors(MIRRORS[build].table.source, 0, 0), {"": MirrorSize(row_count)}
            mirror_set = replace(record.mirror_sets[build], version=1, cursors=cursors, mirror_sizes=sizes)
            record = phases.set_mirror_sets(record, mirror_set)
        self.record = replace(record, outputs=dict.fromkeys(record.outputs, Live(0)))

    def create_schedule(self, build, change_count=200):
        read = (("rates", 0), SegmentPart(Extent("", 0, 0, 0), change_count, 0, False))
        advanced = replace(self.record.mirror_sets[build], cursors=create_cursors("warehouse", 5, 5))
        return Schedule([StepInput([[read]])], advanced)

    def plan_version(self, change_count=200):
        schedules = {RATES: self.create_schedule(RATES, change_count)}
        return self.slicer.slice_schedules(self.record, schedules, 256 << 20, 2), schedules[RATES].record

    def commit_version(self, mirror_set):
        self.slicer.record_step()
        record = phases.set_mirror_sets(self.record, phases.finish_schedule(mirror_set, False))
        self.record = phases.advance_outputs(self.record, record, DEFINITIONS, {})

    def start_slices(self):
        assert self.plan_version()[0].max_joined_row_count == 131_072
        limits, mirror_set = self.plan_version()
        self.commit_version(mirror_set)
        return limits.key_partitions[MIRRORS[RATES].name]

    def list_frozen_views(self):
        return [build for build, phase in self.record.outputs.items() if isinstance(phase, Frozen)]


def test_dimension_has_no_fan_out():
    assert list(list_fan_outs(PLAN)) == [(MIRRORS[RATES].name, MIRRORS[ORDERS].name)]
    assert list(list_fan_outs(plan_sql(SQL))) == []


@pytest.mark.parametrize(("step_seconds", "expected_count"), [(1.0, 77), (0.01, 7)])
def test_slices_cover_all_partitions_and_only_the_replay_moves_the_cursors(step_seconds, expected_count):
    group = Group(step_seconds)
    slices = [group.start_slices()]
    while group.list_frozen_views():
        assert group.list_frozen_views() == [READER]
        assert group.record.mirror_sets[RATES].cursors == create_cursors("warehouse", 0, 0)
        limits, mirror_set = group.plan_version()
        slices += limits.key_partitions.values()
        group.commit_version(mirror_set)
    assert [0, *(item.end for item in slices)] == [*(item.start for item in slices), PARTITION_COUNT]
    assert len(slices) == expected_count
    assert group.record.mirror_sets[RATES].cursors == create_cursors("warehouse", 5, 5)


def test_small_change_and_a_group_without_other_views_get_no_limit():
    group = Group()
    assert group.plan_version(change_count=10)[0] == StepLimits()
    group.record = replace(group.record, outputs={READER: Live(0)})
    assert group.plan_version()[0] == StepLimits()


@pytest.mark.parametrize("early_attempt_count", [0, 1, 2])
def test_two_fan_outs_are_both_sliced_whenever_the_second_arrives(early_attempt_count):
    group, taxes = Group(), 5
    mirror = replace(MIRRORS[RATES], name="taxes")
    reader = DEFINITIONS[READER]
    stages = tuple(
        replace(stage, inputs=tuple("taxes" if n == MIRRORS[RATES].name else n for n in stage.inputs))
        for stage in PLAN.stages
    )
    plan = replace(PLAN, mirrors=(mirror, MIRRORS[ORDERS]), stages=stages)
    group.slicer.set_definitions(
        DEFINITIONS
        | {taxes: ViewDefinition("", taxes, "", (), Plan((mirror,), ()))}
        | {6: replace(reader, build=6, plan=plan, imports={"taxes": taxes, MIRRORS[ORDERS].name: ORDERS})}
    )
    group.record = phases.set_mirror_sets(group.record, replace(group.record.mirror_sets[RATES], build=taxes))
    for builds in [[RATES]] * early_attempt_count + [[RATES, taxes]] * 2:  # No attempt succeeds.
        schedules = {build: group.create_schedule(build) for build in builds}
        limits = group.slicer.slice_schedules(group.record, schedules, 256 << 20, 2)
    assert limits.key_partitions.keys() == {MIRRORS[RATES].name, "taxes"}
    assert limits.max_joined_row_count == StepLimits().max_joined_row_count


def test_no_slice_follows_a_partial_replay():
    group = Group()
    group.start_slices()
    group.commit_version(replace(group.record.mirror_sets[RATES], cursors=create_cursors("warehouse", 7, 4)))
    assert group.list_frozen_views() == [READER]
    assert group.plan_version()[0] == StepLimits()


def test_repair_replaces_the_slices_of_its_shard():
    group = Group()
    group.start_slices()
    record = phases.request_repairs(group.record, RATES, {ShardId("warehouse", 0): Gap("cause")})
    assert record.mirror_sets[RATES].previewed_sequences == {ShardId("warehouse", 1).key: 5}


@pytest.mark.parametrize(
    "sliced_count",
    [
        1,
        pytest.param(
            2,
            marks=pytest.mark.xfail(
                strict=True, raises=AssertionError, reason="a slicing starts before its reader is live"
            ),
        ),
    ],
)
def test_reader_of_tables_that_keep_changing_becomes_live(sliced_count):
    """The second table's changes begin during the slices of the first."""
    group, taxes = Group(), 5
    mirror, stage = (
        replace(MIRRORS[RATES], name="taxes"),
        replace(PLAN.view, inputs=(*PLAN.view.inputs, "taxes")),
    )
    plan = replace(PLAN, mirrors=(*PLAN.mirrors, mirror), stages=(*PLAN.stages[:-1], stage))
    reader = replace(DEFINITIONS[READER], plan=plan, imports=DEFINITIONS[READER].imports | {"taxes": taxes})
    definitions = DEFINITIONS | {
        READER: reader,
        taxes: ViewDefinition("", taxes, "", (), Plan((mirror,), ())),
    }
    group.slicer.set_definitions(definitions)
    mirror_set = replace(group.record.mirror_sets[RATES], build=taxes, cursors=create_cursors("tax", 0, 0))
    record = phases.set_mirror_sets(group.record, mirror_set)
    are_live = []
    for attempt in range(400):
        schedules = {}
        for build, source in [(RATES, "warehouse"), (taxes, "tax")][: sliced_count if attempt > 30 else 1]:
            cursors = create_cursors(source, attempt + 1, attempt + 1)
            advanced = replace(record.mirror_sets[build], cursors=cursors)
            schedules[build] = Schedule(group.create_schedule(RATES).steps, advanced)
        limits = group.slicer.slice_schedules(record, schedules, 256 << 20, 2)
        if limits.max_joined_row_count == StepLimits().max_joined_row_count:  # A limited step fails.
            group.slicer.record_step()
            mirror_sets = [phases.finish_schedule(item.record, False) for item in schedules.values()]
            record = phases.advance_outputs(
                record, phases.set_mirror_sets(record, *mirror_sets), definitions, {}
            )
            are_live.append(isinstance(record.outputs[READER], Live))
    assert any(are_live) and not all(are_live)
