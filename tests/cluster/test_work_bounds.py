"""Work that grows with the data, where a bound would protect a node's memory or another source's lag."""

from types import SimpleNamespace

import numpy as np
import pyarrow as pa
import pytest
from msgspec.structs import replace

from crossfeed.cluster.capture.lookups import LookupService
from crossfeed.cluster.coordinator.steps.scheduling import STEP_SIZE_PER_RANGE, Scheduler
from crossfeed.cluster.coordinator.steps.segment_cache import SegmentCache
from crossfeed.cluster.transport.messages import LookUpRows
from crossfeed.model.changes import Changes
from crossfeed.model.positions import Checkpoint, Position
from crossfeed.model.stored_view import StoredView
from crossfeed.sources.metering import EgressMeter
from crossfeed.storage.encoding import compress_table, decompress_table
from crossfeed.storage.object_store import LocalObjectStore
from crossfeed.storage.records import CaptureRecord, Cursor, ShardId, ViewDefinition, ViewRecord
from crossfeed.storage.segments import Stream, write_segment
from tests.engine.test_late_binding import RatedOrders
from tests.planner.catalog import plan_sql

ERP, CRM = ShardId("erp", 0), ShardId("crm", 0)
PLAN = plan_sql("SELECT order_id, tier FROM erp.orders JOIN crm.tiers USING (customer_id)")
DEFINITION = ViewDefinition("view", 1, "", (), PLAN)
RECORD = ViewRecord("view", 1, 1, StoredView.from_flat_relation("view", 1, PLAN.columns))
TABLES = {shard_id: tables[0] for shard_id, tables in DEFINITION.get_tables_by_shard().items()}
STEP_SIZE = 20_000
NON_DIMENSION_SQL = "SELECT id, tier FROM db.orders o JOIN db.rates r ON r.zone_id = o.carrier_id"


def expect_failure(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


def write_stream(store, shard_id, row_counts):
    """Write one transaction, with a segment for each of `row_counts`."""
    stream = replace(Stream(shard_id.key).assign_writer(1), next_sequence=len(row_counts))
    for sequence, row_count in enumerate(row_counts):
        changes = {TABLES[shard_id].name: Changes.from_rows(pa.table({"id": np.arange(row_count)}))}
        position = Position(1, 2) if sequence == len(row_counts) - 1 else None
        write_segment(store, stream.get_name(sequence), changes, position)
    return stream


@expect_failure("one reply has all rows of its keys")
def test_reply_to_a_lookup_of_one_key_is_no_larger_than_a_step():
    rows = pa.table({"customer_id": np.ones(STEP_SIZE_PER_RANGE // 4, np.int64)})
    service = LookupService(EgressMeter())
    source_session = SimpleNamespace(look_up_rows=lambda *_: rows)
    service.session = SimpleNamespace(has_reached=lambda _: True, source_session=source_session)
    reply = service.look_up_rows(LookUpRows(ERP, TABLES[ERP], Position(1, 1), compress_table(rows[:1])))
    reply_size = decompress_table(reply.rows).nbytes
    assert reply_size <= STEP_SIZE_PER_RANGE


@expect_failure("only the changes of a dimension avoid rewriting the rows that they join")
def test_change_that_fans_out_rewrites_no_view_row():
    view = RatedOrders(NON_DIMENSION_SQL)
    view.apply_rows("orders", [(key, 1, key) for key in range(100)])
    view.apply_rows("rates", [(0, 2, "gold", 1)])
    assert view.apply_rows("rates", [(0, 2, "basic", 1)]) == 0


@pytest.mark.parametrize(
    "segment_count",
    [1, pytest.param(100, marks=expect_failure("a version has every source's next transaction"))],
)
def test_change_does_not_wait_for_all_steps_of_another_sources_transaction(tmp_path, segment_count):
    store = LocalObjectStore(tmp_path)
    logs = {ERP: write_stream(store, ERP, [1000] * segment_count), CRM: write_stream(store, CRM, [1])}
    captures = {
        shard_id: CaptureRecord(1, log, Stream("state"), Checkpoint(Position(1, 2)))
        for shard_id, log in logs.items()
    }
    record = replace(
        RECORD, version=1, cursors=tuple(Cursor(key, 0, Position(1, 1), "", 1.0) for key in logs)
    )
    scheduler = Scheduler(DEFINITION, captures, SegmentCache(store))
    schedule = scheduler.create_schedule(record, STEP_SIZE, is_consolidated=False)
    assert (schedule.record.cursors[1].position.offset, len(schedule.steps)) == (2, 1)
