import time

import pyarrow as pa
import pytest
from msgspec.structs import replace

from crossfeed.cluster.capture.retention import register_table_events
from crossfeed.cluster.coordinator.steps.scheduling import STEP_SIZE_PER_RANGE, GroupLimits, Scheduler
from crossfeed.cluster.coordinator.steps.segment_cache import SegmentCache
from crossfeed.model.changes import Changes
from crossfeed.model.positions import Checkpoint, Position
from crossfeed.model.stored_view import StoredView
from crossfeed.sources.log_batch import list_pair_keys
from crossfeed.storage.object_store import LocalObjectStore
from crossfeed.storage.records import CaptureRecord, Cursor, ViewDefinition, ViewRecord
from crossfeed.storage.segments import Stream, write_segment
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
    schedule = scheduler.create_schedule(record, STEP_SIZE_PER_RANGE, is_consolidated=False)

    expected_time = cursor_time if is_kept else reported_time
    assert {cursor.complete_at for cursor in schedule.record.cursors} == {expected_time}


def test_segment_from_a_clock_that_was_ahead_does_not_hide_a_backlog(tmp_path):
    definition = ViewDefinition("view", 1, "", (), plan_sql("SELECT order_id FROM erp.orders"))
    (shard_id,), store = definition.get_tables_by_shard(), LocalObjectStore(tmp_path)
    log = replace(Stream("log").assign_writer(1), next_sequence=2)
    for sequence in range(2):
        write_segment(store, log.get_name(sequence), {}, Position(1, 2 + sequence), time.time() + 86_400)
    capture = CaptureRecord(1, log, Stream("state"), Checkpoint(Position(1, 3), b""), time.time())
    stored_view = StoredView.from_flat_relation("view", 1, definition.plan.columns)
    record = ViewRecord("view", 1, 1, stored_view, cursors=(Cursor(shard_id, 0, Position(1, 1), "", 0.0),))

    scheduler = Scheduler(definition, {shard_id: capture}, SegmentCache(store))
    [cursor] = scheduler.create_schedule(record, step_size=0, is_consolidated=False).record.cursors

    assert cursor.complete_at < time.time()


@pytest.mark.parametrize("is_joined", [False, True])
def test_error_of_a_table_pair_holds_only_a_view_that_reads_both(tmp_path, is_joined):
    sql = "SELECT order_id FROM erp.orders" + " JOIN erp.billing.invoices USING (order_id)" * is_joined
    definition, store = ViewDefinition("view", 1, "", (), plan_sql(sql)), LocalObjectStore(tmp_path)
    (shard_id,) = definition.get_tables_by_shard()
    log = replace(Stream("log").assign_writer(1), next_sequence=2)
    changes = {"orders": Changes.from_rows(pa.table({"order_id": [1]}))}
    for sequence in range(2):
        write_segment(store, log.get_name(sequence), changes, Position(1, 2 + sequence))
    errors = dict.fromkeys(list_pair_keys(["orders", "billing.invoices"]), "cause")
    held = register_table_events(
        CaptureRecord(1, log, Stream("state"), Checkpoint(Position(1, 3))),
        Checkpoint(Position(1, 2)),
        {},
        errors,
    )
    assert bool(Scheduler(definition, {shard_id: held}, SegmentCache(store)).find_table_error()) == is_joined

    corrected = register_table_events(held, Checkpoint(Position(1, 3)), {}, {})
    view = StoredView.from_flat_relation("view", 1, definition.plan.columns)
    record = ViewRecord(
        "view", 1, 1, view, version=1, cursors=(Cursor(shard_id, 0, Position(1, 1), "", 1.0),)
    )
    schedule = Scheduler(definition, {shard_id: corrected}, SegmentCache(store)).create_schedule(
        record, 1, False
    )
    assert schedule.record.cursors[0].position.offset == 2 + is_joined


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="each shard's read ends at its own size limit")
def test_aligned_sources_stay_aligned_in_a_backlog(tmp_path):
    """Both sources have a segment for each of 30 seconds, and only those of `erp` have rows."""
    plan = plan_sql("SELECT order_id, tier FROM erp.orders JOIN crm.tiers USING (customer_id)")
    definition, store, captures = ViewDefinition("view", 1, "", (), plan), LocalObjectStore(tmp_path), {}
    rows = Changes.from_rows(pa.table({"order_id": range(1000)}))
    for shard_id in definition.get_tables_by_shard():
        log = replace(Stream(shard_id.key).assign_writer(1), next_sequence=30)
        changes = {"orders": rows} if shard_id.source == "erp" else {}
        for sequence in range(30):
            write_segment(store, log.get_name(sequence), changes, Position(1, 2 + sequence), 1.0 + sequence)
        captures[shard_id] = CaptureRecord(1, log, Stream("state"), Checkpoint(Position(1, 31)), 30.0)
    cursors = tuple(Cursor(shard_id, 0, Position(1, 1), "", 0.0) for shard_id in captures)
    view = StoredView.from_flat_relation("view", 1, plan.columns)
    scheduler = Scheduler(definition, captures, SegmentCache(store))
    scheduler.group_limits = GroupLimits({"erp": ["orders"], "crm": ["tiers"]}, 2, aligned_at=30.0)
    schedule = scheduler.create_schedule(ViewRecord("view", 1, 1, view, 1, cursors=cursors), 20_000, False)
    times = [cursor.complete_at for cursor in schedule.record.cursors]
    assert max(times) - min(times) <= 1
