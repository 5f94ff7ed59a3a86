from msgspec.structs import replace

from crossfeed.cluster.capture.backfill import StoredObject
from crossfeed.cluster.capture.retention import (
    BackfillRequest,
    add_backfills,
    assign_next_writer,
    list_unfinished_reads,
)
from crossfeed.model.positions import Checkpoint, Position
from crossfeed.model.schema import Column, TableSchema
from crossfeed.storage.records import CaptureRecord, ShardId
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
