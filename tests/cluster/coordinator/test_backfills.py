import pytest
from msgspec.structs import replace

from crossfeed.cluster.capture.backfill import StoredObject
from crossfeed.cluster.capture.repair_groups import RepairGroups
from crossfeed.cluster.capture.retention import (
    BackfillRequest,
    add_backfills,
    assign_next_writer,
    list_tables_being_scanned,
    list_unfinished_reads,
)
from crossfeed.model.positions import Checkpoint, Position
from crossfeed.model.schema import Column, TableSchema
from crossfeed.storage.records import CaptureRecord, Catalog, ShardId, TableGap, ViewRecord, ViewSnapshot
from crossfeed.storage.segments import Stream

TABLE = TableSchema("db", "orders", tuple(Column(name, "BIGINT") for name in ("id", "x", "y")), ("id",))


def start_backfills(*requests):
    record = CaptureRecord(0, Stream("log"), Stream("state"), Checkpoint(Position(1, 5)))
    return add_backfills(record, ShardId("db", 0), requests)


def test_unfinished_snapshot_of_a_keyless_table_is_never_loaded_or_resumed():
    record = start_backfills(BackfillRequest(1, replace(TABLE, primary_key=())))
    [backfill] = record.backfills
    for chunk_count, expected_count in ((None, 0), (None, 0), (2, 2)):
        backfill = StoredObject(backfill.stream.prefix, chunk_count).register_in(backfill)
        assert len(backfill.list_chunk_names()) == expected_count
        assert len(assign_next_writer(replace(record, backfills=(backfill,))).backfills) == bool(chunk_count)


def test_repairs_share_a_read_of_the_columns_that_are_still_needed():
    requests = [
        BackfillRequest(1, TABLE.select_columns(["x"]), 1),
        BackfillRequest(2, TABLE.select_columns(["y"]), 4),
    ]
    record = start_backfills(*requests)
    assert record.find_backfill(1, "orders", 1).stream == record.find_backfill(2, "orders", 4).stream
    [read] = list_unfinished_reads(record.backfills, requests)
    assert (read.table, read.builds) == (TABLE, (1, 2))
    [read] = list_unfinished_reads(record.backfills, requests[1:])
    assert (read.table, read.builds) == (requests[1].table, (2,))


@pytest.mark.parametrize(("gap_offset", "expected"), [(5, {"orders"}), (6, set())])
def test_scan_from_before_a_gap_delays_no_other_backfill(gap_offset, expected):
    record = replace(
        start_backfills(BackfillRequest(2, TABLE)), table_gaps={"orders": TableGap((1, gap_offset), "")}
    )
    assert list_tables_being_scanned(record) == expected


@pytest.mark.parametrize("repair_number", [0, 1])
def test_new_build_reads_a_table_after_the_repair_of_a_published_view(repair_number):
    def select_requests(record):
        return RepairGroups(ShardId("db", 0)).select_complete([repair, new], views, record, 0.0)

    views = ViewSnapshot(Catalog(), {1: ViewRecord("published", 1, 1, None, version=1)})
    repair, new = BackfillRequest(1, TABLE, 1), BackfillRequest(2, TABLE, repair_number)
    record = start_backfills(repair)
    assert select_requests(start_backfills()) == select_requests(record) == [repair]
    finished = replace(record.backfills[0], chunk_count=0, exact_from=(1, 6))
    assert select_requests(replace(record, backfills=(finished,))) == [repair, new]
    assert (new in select_requests(start_backfills(new))) == (repair_number == 0), "a started scan must end"
