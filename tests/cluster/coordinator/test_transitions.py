"""A maintainer's decisions, with no clock, socket or store."""

from hypothesis import given
from hypothesis import strategies as st
from msgspec.structs import replace

from crossfeed.cluster.coordinator.builds.gaps import Gap
from crossfeed.cluster.coordinator.builds.phases import can_succeed
from crossfeed.cluster.coordinator.builds.transitions import (
    BuildState,
    has_changed,
    request_repairs,
)
from crossfeed.engine.relations.layout import build_stored_view
from crossfeed.model.positions import Position
from crossfeed.storage.group_record import GroupRecord
from crossfeed.storage.records import Cursor, ShardId, ViewDefinition, ViewRecord
from tests.planner.catalog import plan_sql

PLAN = plan_sql("SELECT order_id FROM erp.orders")
RECORD = ViewRecord("view", 1, 1, build_stored_view(PLAN))
OFFSETS = st.dictionaries(st.integers(0, 2), st.tuples(st.integers(1, 2), st.integers(0, 3)))


def create_record(offsets, complete_at=0.0, version=None):
    cursors = (
        Cursor(ShardId("erp", shard), 0, Position(*offset), "", complete_at)
        for shard, offset in offsets.items()
    )
    return replace(RECORD, cursors=tuple(cursors), version=version)


@given(OFFSETS, OFFSETS)
def test_successor_is_published_exactly_when_no_shared_position_goes_back(old, new):
    has_caught_up = all(new[shard] >= old[shard] for shard in old.keys() & new.keys())
    group = GroupRecord.from_view_record(create_record(new))
    assert (
        can_succeed(group, ViewDefinition("view", 1, "", (), PLAN), create_record(old, version=7))
        == has_caught_up
    )


def test_time_alone_makes_no_version():
    record = create_record({0: (1, 5)})
    assert not has_changed(create_record({0: (1, 5)}, complete_at=9.0), record)
    assert has_changed(create_record({0: (1, 6)}), record)
    assert has_changed(request_repairs(record, {ShardId("erp", 0): Gap("a gap")}), record)


def test_every_failure_releases_the_predecessor():
    state = BuildState().set_takeover(True)
    assert state.record_success().is_taking_over
    for failed in (
        state.record_stop("cause"),
        state.record_transient_error("cause", False, 0.0),
        state.record_data_error("cause", 0.0)[0],
        state.record_delay("cause", 0.0).record_delay("cause", 10.0),
    ):
        assert not failed.is_taking_over


def test_transient_error_is_shown_only_once_it_has_lasted():
    state = (
        BuildState().record_transient_error("first", False, 0.0).record_transient_error("second", True, 9.0)
    )
    assert (state.error, state.move_count) == (None, 1)
    assert state.record_delay("third", 10.0).error == "third"
    assert state.record_success().record_delay("fourth", 10.0).error is None


def test_step_memory_is_halved_for_each_lost_worker_until_a_version_succeeds():
    state, sizes = BuildState(), []
    for _ in range(6):
        sizes.append(state.get_step_memory(256))
        state = state.record_lost_worker().record_transient_error("lost", False, 0.0)
    assert sizes == [256, 128, 64, 32, 16, 16] and state.record_success().get_step_memory(256) == 256


def test_data_error_escalates_from_consolidation_to_repairs_with_growing_delays():
    assert not BuildState().is_repair_due(0.0)
    state, delay = BuildState().record_data_error("cause", 2.0)
    assert (state.is_consolidating, state.error, delay) == (True, None, 0.0)
    state, delay = state.record_data_error("cause", 2.0)
    assert (state.error, delay) == ("cause", 6.0)
    repair_times = []
    for now in range(0, 500, 10):
        if state.is_repair_due(now):
            state = state.postpone_next_repair(now)
            repair_times.append(now)
    assert repair_times == [0, 60, 180, 420]
