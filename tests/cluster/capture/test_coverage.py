"""A view's record from during its backfill, restored beside a capture's record from another moment."""

import pytest
from msgspec.structs import replace

from crossfeed.cluster.capture.coverage import fit_record_to_views, update_coverage
from crossfeed.cluster.capture.retention import add_backfills, assign_next_writer, list_backfill_requests
from crossfeed.cluster.coordinator.steps.scheduling import Scheduler
from crossfeed.cluster.coordinator.steps.segment_cache import SegmentCache
from crossfeed.model.positions import Checkpoint, Position
from crossfeed.storage.group_record import NO_STORED_VIEW
from crossfeed.storage.history import HistoryRecord
from crossfeed.storage.records import (
    CaptureRecord,
    Catalog,
    LogCoverage,
    ViewDefinition,
    ViewRecord,
    ViewSnapshot,
)
from crossfeed.storage.segments import Stream
from tests.planner.catalog import plan_sql

DEFINITION = ViewDefinition("view", 1, "", (), plan_sql("SELECT order_id FROM erp.orders"))
[SHARD_ID], [MIRROR] = DEFINITION.get_tables_by_shard(), DEFINITION.plan.mirrors
VIEW = ViewRecord("view", 1, 1, NO_STORED_VIEW, loaded_chunk_counts={f"{MIRROR.name}/0": 2})
VIEWS = ViewSnapshot(Catalog((DEFINITION,)), {1: VIEW})
HISTORY_COPY = HistoryRecord(epoch=1, sequence=5)


def build_capture(stored_chunk_count=2, chunk_count=2, history=HISTORY_COPY.increment_sequence()):  # noqa: B008
    coverage = LogCoverage("", (MIRROR.table.name,), history)
    record = CaptureRecord(0, Stream("log"), Stream("state"), Checkpoint(Position(1, 5)), coverage=coverage)
    record = add_backfills(assign_next_writer(record), SHARD_ID, list_backfill_requests(VIEWS, SHARD_ID))
    [backfill] = record.backfills
    stream = replace(backfill.stream, next_sequence=stored_chunk_count + 1)
    return replace(record, backfills=(replace(backfill, stream=stream, chunk_count=chunk_count),))


def fit_capture(record, missing_count=0):
    names = [name for item in record.backfills for name in item.list_object_names()]
    return fit_record_to_views(record, VIEWS, SHARD_ID, HISTORY_COPY, names[missing_count:])


@pytest.mark.parametrize("chunk_count", [2, 3])
def test_log_of_the_same_moment_continues(chunk_count):
    assert fit_capture(record := build_capture(2, chunk_count)) == record


@pytest.mark.parametrize("first_epoch", [0, 1001])
def test_log_that_an_earlier_release_has_restored_is_repaired_once(first_epoch):
    arguments = ([MIRROR.table], [1], HistoryRecord(first_epoch=first_epoch))
    record = update_coverage(replace(build_capture(), coverage=None), *arguments)
    assert (record.checkpoint is None) == bool(first_epoch)
    continued = replace(record, checkpoint=Checkpoint(Position(2, 9)))
    assert update_coverage(continued, *arguments) == continued


def test_repair_that_the_restored_view_has_not_requested_is_dropped():
    record = build_capture()
    later_repair = replace(record.backfills[0], repair_number=1)
    assert fit_capture(replace(record, backfills=(*record.backfills, later_repair))) == record


@pytest.mark.parametrize(
    ("record", "missing_count"),
    [
        pytest.param(replace(build_capture(), backfills=()), 0, id="released backfill"),
        pytest.param(replace(build_capture(), backfills=(), checkpoint=None), 0, id="no log yet"),
        pytest.param(build_capture(1, 3), 0, id="earlier backfill"),
        pytest.param(build_capture(), 1, id="missing chunk"),
        pytest.param(replace(build_capture(), log=Stream("log", ((0, 1),), 4, 4)), 0, id="released start"),
        pytest.param(build_capture(history=HistoryRecord(epoch=1, sequence=8)), 0, id="later catalog"),
        pytest.param(replace(build_capture(), coverage=None), 0, id="earlier release"),
    ],
)
def test_view_is_repaired_after_its_load(record, missing_count):
    scheduler = Scheduler(DEFINITION, {SHARD_ID: fit_capture(record, missing_count)}, SegmentCache(None))
    loaded = scheduler.create_schedule(VIEW, 1 << 20, is_consolidated=False).record
    assert scheduler.find_gaps(loaded)[SHARD_ID].table_names is None
