import time

import pytest

from crossfeed.cluster.coordinator.scheduling import STEP_SIZE_PER_RANGE, Scheduler
from crossfeed.cluster.coordinator.segment_cache import SegmentCache
from crossfeed.model.positions import Checkpoint, Position
from crossfeed.model.stored_view import StoredView
from crossfeed.storage.records import CaptureRecord, Cursor, ViewDefinition, ViewRecord
from crossfeed.storage.segments import Stream
from tests.planner.catalog import plan_sql


@pytest.mark.parametrize(("cursor_offset_seconds", "is_kept"), [(-1, True), (86_400, False)])
def test_time_from_a_clock_that_was_ahead_does_not_hide_later_lag(cursor_offset_seconds, is_kept):
    definition = ViewDefinition("view", 1, "", (), plan_sql("SELECT order_id FROM erp.orders"))
    shard_ids, position = definition.get_tables_by_shard(), Position(1, 1)
    cursor_time, reported_time = time.time() + cursor_offset_seconds, time.time() - 5
    capture = CaptureRecord(1, Stream("log"), Stream("state"), Checkpoint(position, b""), reported_time)
    cursors = tuple(Cursor(shard_id, 0, position, "", cursor_time) for shard_id in shard_ids)
    record = ViewRecord(
        "view", 1, 1, StoredView.from_flat_relation("view", 1, definition.plan.columns), cursors=cursors
    )

    scheduler = Scheduler(definition, dict.fromkeys(shard_ids, capture), SegmentCache(store=None))
    schedule = scheduler.create_schedule(record, STEP_SIZE_PER_RANGE, is_netted=False)

    expected_time = cursor_time if is_kept else reported_time
    assert {cursor.complete_at for cursor in schedule.record.cursors} == {expected_time}
