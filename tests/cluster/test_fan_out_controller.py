"""Which sources wait for a staged fan-out, and when its next slice is taken."""

from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from crossfeed.cluster.coordinator.fan_outs import FanOutController, StepRejectedError
from crossfeed.cluster.coordinator.garbage import GarbageTracker
from crossfeed.cluster.coordinator.membership import Membership
from crossfeed.cluster.messages import GatewayReport, StepDone
from crossfeed.model.fan_outs import MAX_WATERMARK, FanOut
from crossfeed.model.positions import Position
from crossfeed.planner.planner import plan_view
from crossfeed.storage.records import Cursor, PartialMirror, ShardId, ViewRecord
from tests.engine.rated_orders import VIEW_SQL, describe_table

PLAN = plan_view("view", {"view": f"{VIEW_SQL} JOIN crm.rates c ON c.id = o.amount"}, describe_table)
RECORD = ViewRecord("view", 1, 1, "view", PLAN.columns, 1, (), version=1)
FIRST, SECOND = "warehouse_rates_replicated", "crm_rates_replicated"


def run_version(controller, record, **result_fields):
    """Return the record after a version of one step, and the sources that it did not read."""
    record, held_sources = controller.plan_version(record, is_enabled=True)
    return controller.add_results(record, [StepDone((), 1, **result_fields)], True), held_sources


def test_second_dimension_waits_for_the_first():
    controller, record = FanOutController(PLAN, Membership(1, 0, 0)), RECORD
    for name, expected_sources in ((FIRST, set()), (SECOND, {"warehouse", "crm"})):
        with pytest.raises(StepRejectedError):
            run_version(controller, record, rejected_relation=name)
        record, held_sources = run_version(controller, record, watermark_limit=5)
        assert (record.fan_out.relations, held_sources) == ((FIRST,), expected_sources)
    while record.fan_out:
        record, _ = run_version(controller, record, watermark_limit=MAX_WATERMARK)
    record, held_sources = run_version(controller, record, watermark_limit=5)
    assert (record.fan_out.relations, held_sources) == ((SECOND,), set())


def test_dimension_whose_source_is_held_cannot_reject_the_version_again():
    """A move of hot keys changes a dimension even then, so every retry would be rejected too."""
    controller = FanOutController(PLAN, Membership(1, 0, 0))
    for name in (FIRST, SECOND):
        with pytest.raises(StepRejectedError):
            run_version(controller, RECORD, rejected_relation=name)
    record, _ = controller.plan_version(RECORD, is_enabled=True)
    assert controller.list_stageable_relations(record) == ()


def test_dimension_cannot_reject_the_later_steps_of_the_version_that_ends_its_fan_out():
    controller = FanOutController(PLAN, Membership(1, 0, 0))
    record, _ = run_version(controller, replace(RECORD, fan_out=FanOut(100, (FIRST,), 10, MAX_WATERMARK)))
    assert record.fan_out is None
    assert controller.list_stageable_relations(record) == (SECOND,)


def test_version_before_the_fan_out_is_kept_until_its_end():
    controller = FanOutController(PLAN, Membership(1, 0, 0))
    with pytest.raises(StepRejectedError):
        run_version(controller, RECORD, rejected_relation=FIRST)
    record, _ = run_version(controller, RECORD, watermark_limit=MAX_WATERMARK)
    assert record.unstaged == RECORD
    assert run_version(controller, record)[0].unstaged is None


def test_objects_of_the_kept_version_outlast_the_expiry_of_pins():
    garbage = GarbageTracker(1)
    garbage.add_dead_objects(["older"], 5, 0)
    garbage.add_dead_objects(["kept"], 6, 0)
    assert garbage.pop_garbage([], 10**9, kept_sequence=5) == ["older"]


def test_slice_waits_for_gateways_until_the_deadline():
    membership, now = Membership(1, 0, 0), 0
    controller = FanOutController(PLAN, membership, lambda: now)
    record, watermarks = replace(RECORD, fan_out=FanOut(100, (FIRST,), 0, 10)), []
    for pin, now in ((0, 0), (0, 0), (1, 0), (0, 20), (0, 25)):  # noqa: B007
        membership.gateways = {"gateway": GatewayReport({1: pin}), "exporter": GatewayReport({1: 0}, True)}
        record, _ = run_version(controller, record, watermark_limit=record.fan_out.next_watermark + 10)
        watermarks.append(record.fan_out.watermark)
    assert watermarks == [10, 10, 20, 20, 30]


def test_move_of_a_held_mirror_to_lookups_cancels_the_fan_out():
    states = {"warehouse_rates": PartialMirror("mirror", True, next_path="lookup")}
    record = replace(RECORD, fan_out=FanOut(100, (FIRST,), 10, 20), partial_mirrors=states)
    record, held_sources = FanOutController(PLAN, Membership(1, 0, 0)).plan_version(record, is_enabled=True)
    assert record.fan_out.is_cancelled and not held_sources


@pytest.mark.parametrize(("backlog_seconds", "expected_count"), [(0, 18), (30, 6), (600, 1)])
def test_source_that_has_waited_longer_gets_fewer_slices(backlog_seconds, expected_count):
    membership, shard_id = Membership(1, 0, 0), ShardId("crm", 0)
    membership.captures[shard_id] = SimpleNamespace(record=SimpleNamespace(complete_at=backlog_seconds))
    controller = FanOutController(PLAN, membership, lambda: 0)
    controller.plan_version(replace(RECORD, cursors=(Cursor(shard_id, 0, Position(1, 0), "", 0),)), True)
    assert controller.count_remaining_slices() == expected_count
