"""The first version of a join whose mirrors are copied from other views."""

import pytest

from crossfeed.cluster.capture.retention import register_table_events
from crossfeed.cluster.coordinator.steps.scheduling import Scheduler
from crossfeed.cluster.coordinator.steps.segment_cache import SegmentCache
from crossfeed.model.positions import Checkpoint, Position
from crossfeed.model.stored_view import StoredView
from crossfeed.sources.log_batch import list_pair_keys
from crossfeed.storage.records import CaptureRecord, Cursor, InitialCopy, ViewDefinition, ViewRecord
from crossfeed.storage.segments import Stream
from tests.planner.catalog import plan_sql


@pytest.mark.parametrize("error_keys", [list_pair_keys(["orders", "billing.invoices"]), {"orders"}])
def test_copy_of_a_position_with_a_table_error_is_exact_only_after_the_correction(error_keys):
    plan = plan_sql("SELECT order_id FROM erp.orders JOIN erp.billing.invoices USING (order_id)")
    definition = ViewDefinition("view", 3, "", (), plan)
    (shard_id,) = definition.get_tables_by_shard()
    capture = CaptureRecord(1, Stream("log"), Stream("state"), Checkpoint(Position(1, 3)))
    capture = register_table_events(
        capture, Checkpoint(Position(1, 2)), {}, dict.fromkeys(error_keys, "cause")
    )
    capture = register_table_events(capture, Checkpoint(Position(1, 3)), {}, {})
    cursors = (Cursor(shard_id, 0, Position(1, 2), "", 1.0),)
    initial_copies = {mirror.name: InitialCopy("seed", (), cursors) for mirror in plan.mirrors}
    view = StoredView.from_flat_relation("view", 3, plan.columns)
    copied = ViewRecord("view", 3, 1, view, cursors=cursors, initial_copies=initial_copies)
    scheduler = Scheduler(definition, {shard_id: capture}, SegmentCache(store=None))

    assert not scheduler.is_exact(copied)
    assert scheduler.is_exact(scheduler.create_schedule(copied, 1, False).record)
