"""Capture's session and lookup service, on a real source."""

import contextlib
import threading
import time

import pyarrow as pa
import pytest

from crossfeed.cluster.capture.backfill import store_differences, store_remaining_chunks
from crossfeed.cluster.capture.counters import CaptureTotals
from crossfeed.cluster.capture.lookups import LookupService
from crossfeed.cluster.capture.session import CaptureSession
from crossfeed.cluster.capture.shared_mirrors import SharedMirrors
from crossfeed.cluster.transport.messages import LookUpRows
from crossfeed.model.changes import build_deletes
from crossfeed.model.errors import TableLockedError, TransientError
from crossfeed.model.positions import Position
from crossfeed.storage.encoding import compress_table, decompress_table, encode_header
from crossfeed.storage.metadata_store import SqliteMetadataStore
from crossfeed.storage.object_store import LocalObjectStore
from crossfeed.storage.owned_record import OwnedRecord
from crossfeed.storage.records import Backfill, CaptureRecord, Catalog, ShardId, ViewSnapshot
from crossfeed.storage.segments import Stream, read_changes, read_segment
from tests.waiting import wait_until

pytestmark = pytest.mark.integration


class ViewsWithLookups(ViewSnapshot):
    def find_oldest_lookup_offset(self, shard_id):
        return (0, 0)


class FailingStore(LocalObjectStore):
    """While `failure` is an event, a write waits for it and then fails."""

    failure = None

    def put(self, name, data):
        if failure := self.failure:
            failure.wait()
            self.failure = None
            raise TransientError("the write failed")
        super().put(name, data)


class Capture:
    def __init__(self, database, directory):
        self.source, self.table = database.source, database.describe("orders")
        self.store, self.totals = FailingStore(directory), CaptureTotals()
        self.totals.meter = self.source.context.meter
        empty = CaptureRecord(0, Stream("log"), Stream("state"))
        self.record = OwnedRecord.acquire(
            SqliteMetadataStore(directory / "metadata"), "key", CaptureRecord, lambda _: empty
        )
        self.views = ViewsWithLookups(Catalog(), {})

    def open_session(self, report_progress=lambda _: None, get_time=time.time, requests=()):
        arguments = (self.source, self.store, self.record, [self.table], requests, self.views, self.totals)
        self.session = CaptureSession(*arguments, report_progress, get_time)
        return contextlib.closing(self.session)

    def run_until(self, predicate):
        wait_until(lambda: self.session.capture_batch(0.02, self.views) or predicate())

    def catch_up(self):
        head = Position(*self.session.source_session.fetch_head())
        self.run_until(lambda: self.session.has_reached(head))


def test_batch_that_is_read_during_a_failing_write_is_captured_once(orders, tmp_path):
    capture = Capture(orders, tmp_path)
    with capture.open_session():
        capture.catch_up()
        capture.store.failure = failure = threading.Event()
        orders.execute("INSERT INTO orders VALUES (101)")
        capture.run_until(lambda: capture.totals.change_count)
        orders.execute("INSERT INTO orders VALUES (102)")
        threading.Timer(0.5, failure.set).start()
        with pytest.raises(TransientError, match="the write failed"):
            capture.catch_up()
    with capture.open_session():
        capture.catch_up()
    log, store = capture.record.value.log, capture.store
    segments = [read_segment(store, name) for name in sorted(store.list_names(log.prefix))]
    tables = [read_changes(store, segment.parts["orders"].extent).rows for segment in segments]
    assert (len(segments), pa.concat_tables(tables)["id"].to_pylist()) == (log.next_sequence, [101, 102])


@pytest.mark.parametrize("is_log_late", [True, False], ids=["late log", "no later probe"])
def test_probe_from_before_the_clock_was_set_back_is_reported_on_the_new_clock(orders, tmp_path, is_log_late):
    def fetch_head():
        """The log reaches only the first head."""
        is_probing.set()
        may_probe.wait()
        heads.append((heads[0][0], 1 << 62) if heads else fetch_real_head())
        return heads[-1]

    def capture_past_first_head():
        orders.execute("UPDATE orders SET note = random()::text")
        head = Position(*fetch_real_head())
        capture.run_until(lambda: capture.session.has_reached(head))

    capture, heads, reported_times, clock_offset = Capture(orders, tmp_path), [], [], 10**9
    with capture.open_session(reported_times.append, lambda: time.monotonic() + clock_offset) as session:
        fetch_real_head, session.source_session.fetch_head = session.source_session.fetch_head, fetch_head
        started_at, may_probe, is_probing = time.monotonic(), threading.Event(), threading.Event()
        capture.run_until(is_probing.is_set)
        may_probe.set()
        wait_until(lambda: session.last_probe)
        if not is_log_late:
            capture_past_first_head()
        clock_offset -= 86_400
        capture_past_first_head()
    assert started_at - 60 < reported_times[-1] - clock_offset < time.monotonic()


def test_failed_lookups_leave_the_session_running_and_a_reply_has_its_own_cost(orders, tmp_path):
    capture = Capture(orders, tmp_path)
    service = LookupService(capture.totals.meter)

    def look_up_rows(position):
        keys = compress_table(pa.table({"id": [7, 1000]}))
        return service.look_up_rows(
            LookUpRows(ShardId("erp", 0), capture.table.select_columns(["note"]), position, keys)
        )

    with pytest.raises(TransientError, match="no session"):
        look_up_rows(Position(1, 1))
    with capture.open_session() as service.session:
        capture.run_until(lambda: capture.session.history_start)
        for position in (Position(1, 1), Position(1, 1 << 60), Position(2, 1)):
            with pytest.raises(TransientError):
                look_up_rows(position)
        capture.catch_up()
        replies = [look_up_rows(capture.record.value.checkpoint.position) for _ in range(2)]
    assert decompress_table(replies[1].rows).to_pylist() == [{"id": 7, "note": "note 7"}]
    assert replies[1].query_count == 3 and 0 < replies[1].source_byte_count < 1000
    [total] = [total for total in capture.totals.get_counters().egress if total.cause == "lookup"]
    assert total.forwarded_byte_count == sum(len(reply.rows) for reply in replies)


def test_repair_of_a_locked_table_stores_no_object_that_would_prevent_a_retry(orders, tmp_path, monkeypatch):
    capture = Capture(orders, tmp_path)
    keys = pa.table({"id": [1]})
    monkeypatch.setattr(SharedMirrors, "delete_other_keys", lambda _: [build_deletes(keys, capture.table)])
    with orders.replicate("orders") as replica, orders.connect() as migration:
        backfill = Backfill(
            table=capture.table,
            builds=(),
            start=replica.checkpoint,
            start_sequence=0,
            stream=Stream("scan"),
            repair_number=1,
        )
        migration.execute("BEGIN; LOCK orders")
        with pytest.raises(TableLockedError):
            next(store_differences(orders.source, replica.session, capture.store, backfill, capture.views))


def test_resumed_scan_of_a_locked_table_stores_no_chunk_that_a_retry_would_replace(
    orders, tmp_path, monkeypatch
):
    """Only one bucket of a hedged name would get the new contents."""

    def read_chunk(table, descriptor):
        if descriptor:
            return read_real_chunk(table, descriptor)
        with contextlib.suppress(AssertionError):
            wait_until(lambda: len(capture.store.list_names("scan")) > 1, timeout=1)
        raise TableLockedError("the first chunk has met a lock")

    capture = Capture(orders, tmp_path)
    with orders.replicate("orders") as replica:
        stream, read_real_chunk = Stream("scan").assign_writer(1), replica.session.read_chunk
        descriptors = [b"", *replica.session.plan_backfill(capture.table, replica.checkpoint)]
        capture.store.put(stream.get_name(0), encode_header(descriptors))
        backfill = Backfill(capture.table, (), replica.checkpoint, 0, stream, len(descriptors))
        monkeypatch.setattr(replica.session, "read_chunk", read_chunk)
        with pytest.raises(TableLockedError):
            next(store_remaining_chunks(replica.session, capture.store, backfill, thread_count=2))
    assert capture.store.list_names("scan") == [stream.get_name(0)]
