"""Versions that arrive in the middle of a merge or a compaction."""

import math
import queue
import threading
from contextlib import contextmanager

import numpy as np
import pyarrow as pa
import pytest
from msgspec.structs import replace

from crossfeed.model.errors import TransientError
from crossfeed.model.schema import Column
from crossfeed.serving.admission import Cancellation
from crossfeed.serving.sharding.snapshots import SnapshotPool
from crossfeed.serving.store.compaction import Compaction
from crossfeed.serving.store.maintenance import Maintenance
from crossfeed.serving.store.tables import SMALL_TABLE_ROW_COUNT, StoredTable, Writer
from tests.serving.gateway import apply_delta, build_status, replace_view, wait_until

ACTIVE_KEY_COUNT = 600


class TieredView:
    """A view with an overlay, whose first `ACTIVE_KEY_COUNT` keys change at random."""

    def __init__(self, gateway, connection, row_count):
        self._database, self._connection = gateway.database, connection
        self._generator = np.random.default_rng(1)
        self._values, self._is_present = np.arange(row_count), np.ones(row_count, np.bool_)
        self._tiers = np.zeros(3, np.int64)
        columns = [Column(name, "BIGINT") for name in ("id", "value", "tier")]
        rows = self._build_rows(np.arange(row_count))
        replace_view(self._database, build_status("numbers"), columns, 2, [rows], ((2,),))

    @property
    def table(self):
        return self._database.get_latest_views()["numbers"].table

    def apply_version(self, tier=None):
        keys = self._generator.choice(ACTIVE_KEY_COUNT, ACTIVE_KEY_COUNT // 2, replace=False)
        deleted = self._build_rows(keys[self._is_present[keys]]).select([0, 1])
        self._is_present[keys] = self._generator.random(len(keys)) < 0.7
        self._values[keys] = self._generator.integers(0, 10**9, len(keys))
        patches = []
        if tier is not None:
            self._tiers[1] = tier
            patches = [pa.table({"ref0": [1], "sequence": [1], "c2": [tier]})]
        inserted = [self._build_rows(keys[self._is_present[keys]])]
        apply_delta(self._database, build_status("numbers"), deleted, inserted, patches)
        self.check_rows()

    def check_rows(self):
        keys = np.flatnonzero(self._is_present[:ACTIVE_KEY_COUNT])
        rows = self._connection.execute(f"FROM numbers WHERE id < {ACTIVE_KEY_COUNT} ORDER BY id")
        assert rows.fetchall() == [(key, self._values[key], self._tiers[key % 3]) for key in keys]
        assert self.table.state.row_count == self._is_present.sum()

    def _build_rows(self, keys):
        columns = [keys // 2, keys % 2, keys, self._values[keys], self._tiers[keys % 3], keys % 3]
        return pa.table(columns, list("abcdef"))


@pytest.fixture
def connection(gateway):
    with gateway.connect() as connection:
        yield connection


@contextmanager
def pause_maintenance(monkeypatch, owner, method_name, is_after_call, error=None):
    """Yield an event that is set once the maintenance thread waits at the method, until the block ends."""
    method, is_paused, is_resumed = getattr(owner, method_name), threading.Event(), threading.Event()

    def pause():
        if threading.current_thread().name == "maintenance" and not is_paused.is_set():
            is_paused.set()
            is_resumed.wait()
            if error:
                raise error

    def call_and_pause(*arguments):
        if not is_after_call:
            pause()
        result = method(*arguments)
        pause()
        return result

    monkeypatch.setattr(owner, method_name, call_and_pause)
    try:
        yield is_paused
    finally:
        is_resumed.set()


@pytest.mark.parametrize(
    ("is_after_call", "error"), [(False, None), (True, None), (True, TransientError("out of memory"))]
)
def test_versions_are_served_during_a_merge(gateway, connection, monkeypatch, is_after_call, error):
    view = TieredView(gateway, connection, SMALL_TABLE_ROW_COUNT + ACTIVE_KEY_COUNT)
    view.table.merge_timer.duration = math.inf
    with pause_maintenance(monkeypatch, StoredTable, "merge_pending", is_after_call, error) as is_paused:
        view.apply_version()
        view.apply_version()
        view.table.merge_timer.duration = 0.0
        wait_until(is_paused.is_set)
        view.apply_version()
        view.apply_version()
    wait_until(lambda: view.check_rows() or not view.table.state.pending_count)
    view.check_rows()


@pytest.mark.parametrize("is_after_call", [False, True])
@pytest.mark.parametrize("last_tier", [1, 3])
def test_versions_are_served_during_the_end_of_a_compaction(
    gateway, connection, monkeypatch, is_after_call, last_tier
):
    """With `last_tier` 1, the overlay returns to its folded value while pending rows hold another."""
    view = TieredView(gateway, connection, ACTIVE_KEY_COUNT)
    source = view.table
    with pause_maintenance(monkeypatch, Compaction, "copy_last_keys", is_after_call) as is_paused:
        view.apply_version(tier=1)
        wait_until(is_paused.is_set)
        view.apply_version(tier=2)
        view.apply_version(tier=last_tier)
    wait_until(lambda: view.table is not source and view.table.state.row_count)
    wait_until(lambda: view.check_rows() or not view.table.state.pending_count)
    view.check_rows()
    view.apply_version()


def test_versions_between_the_ranges_of_a_compaction_are_kept(gateway, connection, monkeypatch):
    def copy_rows_and_wait(*arguments):
        for _ in copy_rows(*arguments):
            requests.put(is_applied := threading.Event())
            is_applied.wait(60)
            yield
        requests.put(None)

    copy_rows, requests = Compaction.copy_rows, queue.SimpleQueue()
    monkeypatch.setattr(Compaction, "copy_rows", copy_rows_and_wait)
    monkeypatch.setattr("crossfeed.serving.store.compaction._ROWS_PER_RANGE", 100)
    view = TieredView(gateway, connection, ACTIVE_KEY_COUNT)
    source, version_count = view.table, 0
    view.apply_version(tier=1)
    for is_applied in iter(requests.get, None):
        view.apply_version()
        version_count += 1
        is_applied.set()
    wait_until(lambda: view.table is not source and view.table.state.row_count)
    view.check_rows()
    assert version_count > 3


def test_held_version_never_begins_between_the_two_commits_of_a_merge(gateway, connection):
    class HookedConnection:
        def __getattr__(self, name):
            return getattr(memory, name)

        def commit(self):
            holder.start()
            holder.join(1)
            memory.commit()

    database, pool = gateway.database, SnapshotPool(gateway.database)
    table = TieredView(gateway, connection, SMALL_TABLE_ROW_COUNT + 1).table
    table.merge_timer.duration = math.inf
    rows = pa.table([[0, -1], *[[0, 0]] * 5], list("abcdef"))
    status = replace(build_status("numbers"), snapshot_id=(1, 1))
    apply_delta(database, status, rows.select([0, 1])[:1], [rows[1:]])
    holder = threading.Thread(target=pool.hold_latest_version, args=["numbers"])
    file, memory = database._writer.connections
    database._writer.connections = Writer(file, HookedConnection())
    table.merge_timer.duration = 0.0
    wait_until(lambda: not table.state.pending_count)
    holder.join()
    database.set_status(replace(status, snapshot_id=(1, 2)))
    with pool.borrow_cursor("numbers", status.snapshot_id, Cancellation()) as cursor:
        [(row_count,)] = cursor.connection.execute("SELECT count(*) FROM numbers").fetchall()
    assert row_count == SMALL_TABLE_ROW_COUNT + 1


def test_writer_merges_only_while_scans_are_frequent(gateway, connection, monkeypatch):
    monkeypatch.setattr(Maintenance, "_flush_changes", lambda self: self.checkpoint_due.clear())
    view = TieredView(gateway, connection, SMALL_TABLE_ROW_COUNT + ACTIVE_KEY_COUNT)

    def apply_version_after_scan():
        gateway.database.query_queue.scan_seconds += 1
        view.table.merge_timer.duration = 0.0
        view.apply_version()
        return view.table.state.pending_count

    pending_counts = [apply_version_after_scan() for _ in range(10)]
    assert all(pending_counts[:3]) and not pending_counts[-1]
