"""A repair ends while a new build still scans or copies the same table."""

import contextlib
import threading

import pytest
from msgspec.structs import replace

from crossfeed.cluster.capture.retention import list_backfill_requests
from crossfeed.cluster.capture.session import CaptureSession
from crossfeed.engine.relations.layout import build_stored_view
from crossfeed.planner.planner import plan_view
from crossfeed.storage.records import Catalog, OriginBuild, ShardId, ViewDefinition, ViewRecord, ViewSnapshot
from crossfeed.storage.segments import read_changes, read_segment
from tests.sources.postgres.database import LARGE_TEXT
from tests.sources.postgres.test_capture_session import Capture

pytestmark = pytest.mark.integration

SHARD_ID = ShardId("erp", 0)
MOVE_SQL = "UPDATE orders SET id = -1 WHERE id = 1"


class RepairingCapture(Capture):
    """Build 1 repairs `orders` once `may_compare` is set, and build 2 scans it once `may_scan` is set."""

    def __init__(self, database, directory, monkeypatch, origin_builds):
        super().__init__(database, directory)
        database.execute(f"UPDATE orders SET note = {LARGE_TEXT} WHERE id = 1")
        sql = {"view": "SELECT * FROM erp.orders"}
        plan = plan_view("view", sql, lambda _, name_parts: self.source.describe_table(name_parts))
        [mirror] = plan.mirrors
        published = ViewDefinition("published", 1, "", (), plan)
        new = replace(
            published,
            name="new",
            build=2,
            origin_builds={mirror.name: origin_builds} if origin_builds else {},
        )
        record = ViewRecord("published", 1, 1, build_stored_view(plan), version=1)
        record = replace(
            record, repair_counts={SHARD_ID.key: 1}, repair_causes={SHARD_ID.key: "lost segment"}
        )
        self.table, self.views = mirror.table, ViewSnapshot(Catalog((published, new), 3), {1: record})
        self.may_compare, self.may_scan = threading.Event(), threading.Event()
        run_backfill = CaptureSession._run_backfill

        def run_delayed_backfill(session, backfill):
            (self.may_compare if backfill.repair_number else self.may_scan).wait()
            run_backfill(session, backfill)

        monkeypatch.setattr(CaptureSession, "_run_backfill", run_delayed_backfill)

    @contextlib.contextmanager
    def run_session(self):
        try:
            with self.open_session(requests=list_backfill_requests(self.views, SHARD_ID)):
                self.catch_up()
                yield
        finally:
            self.may_compare.set()
            self.may_scan.set()

    def get_repair(self):
        return self.record.value.find_backfill(1, "orders", 1)

    def get_scan(self):
        return self.record.value.find_backfill(2, "orders")

    def store_repair(self):
        self.may_compare.set()
        self.run_until(lambda: self.get_repair().is_stored)


def test_repair_ends_during_a_scan_whose_moved_rows_are_still_recovered(orders, tmp_path, monkeypatch):
    capture = RepairingCapture(orders, tmp_path, monkeypatch, origin_builds=())
    with capture.run_session():
        assert capture.get_repair().exact_from is None
        capture.store_repair()
        assert capture.get_repair().exact_from and capture.get_scan().exact_from is None
        orders.execute(MOVE_SQL)
        capture.catch_up()
        assert not capture.session.source_session.is_table_exact(capture.table)
        capture.may_scan.set()
        capture.run_until(lambda: capture.get_scan().exact_from)
        assert capture.get_repair().exact_from < capture.get_scan().exact_from


def test_repair_ends_before_a_mirror_has_been_copied(orders, tmp_path, monkeypatch):
    capture = RepairingCapture(orders, tmp_path, monkeypatch, origin_builds=(OriginBuild(1, ("amount",)),))
    with capture.run_session():
        capture.may_scan.set()
        capture.store_repair()
        capture.run_until(lambda: capture.get_scan().is_stored)
        assert capture.get_repair().exact_from and capture.get_scan().exact_from is None


@pytest.fixture
def capture_with_moved_row(orders, tmp_path, monkeypatch):
    """The log omits the large value of a row whose key changes before the repair is stored."""
    capture = RepairingCapture(orders, tmp_path, monkeypatch, origin_builds=())
    with capture.run_session():
        orders.execute(MOVE_SQL)
        capture.store_repair()
        for _ in range(3):  # A recovery of the row would take two checkpoints.
            orders.execute("UPDATE orders SET amount = amount + 1 WHERE id = 2")
            capture.catch_up()
        yield capture


def test_repair_does_not_end_before_a_moved_row_is_recovered(capture_with_moved_row):
    capture = capture_with_moved_row
    capture.may_scan.set()
    capture.run_until(lambda: capture.get_scan().exact_from and capture.get_repair().exact_from)
    log = capture.record.value.log
    segments = (read_segment(capture.store, log.get_name(index)) for index in range(log.next_sequence))
    assert any(
        row["id"] == -1 and row["note"]
        for segment in segments
        if segment.position and segment.position.log_offset <= capture.get_repair().exact_from
        for part in segment.parts.values()
        for row in read_changes(capture.store, part.extent).rows.to_pylist()
    )


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="moved rows are recovered once, for all backfills of a table"
)
def test_repair_with_a_moved_row_does_not_wait_for_a_running_scan(capture_with_moved_row):
    assert capture_with_moved_row.get_repair().exact_from
