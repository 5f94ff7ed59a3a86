"""What the writer and the caches give up when the node's memory is short."""

import time

import numpy as np
import psycopg
import pyarrow as pa
import pytest

from crossfeed.serving.node_state import NodeField, NodeState, ReaderField
from crossfeed.serving.processes.memory_control import MemoryControl
from crossfeed.serving.sharding.snapshots import SnapshotMissingError, SnapshotPool
from crossfeed.serving.sql.sized_cache import SizedCache, shrink_caches
from crossfeed.serving.store.buffers import Buffer, BufferGroup, BufferPool
from crossfeed.serving.store.fact_table import FactTable
from crossfeed.serving.store.versioned_array import VersionedArray
from tests.serving.gateway import FREIGHT_SQL, Gateway, fetch_count, load_view

pytestmark = pytest.mark.integration

MIB = 2**20


@pytest.fixture
def state():
    return NodeState()


@pytest.fixture
def pool(tmp_path):
    return BufferPool(tmp_path, 60 * MIB)


@pytest.fixture
def control(state, pool, monkeypatch):
    """95 MiB are usable."""
    monkeypatch.setattr("crossfeed.serving.processes.memory_control._MIN_ROW_BYTES", 0)
    return MemoryControl(state, 100 * MIB, pool)


@pytest.fixture
def buffers(pool):
    """The later ones are used more often."""
    buffers = [Buffer(BufferGroup(pool), pa.array(np.full(MIB, index, np.uint8))) for index in range(50)]
    for index, buffer in enumerate(buffers):
        buffer.add_usage(index)
    return buffers


def list_resident(buffers):
    return [index for index, buffer in enumerate(buffers) if buffer.resident]


def test_rows_take_what_the_other_parts_leave(state, pool, control, buffers):
    state.values[NodeField.WRITER_BYTES] = 80 * MIB
    control.free_memory()
    assert len(list_resident(buffers)) == 50
    state.own[ReaderField.PRIVATE_BYTES] = 25 * MIB
    for _ in range(5):  # The measurements do not show the eviction yet.
        control.free_memory()
        assert list_resident(buffers) == list(range(12, 50))
    state.own[ReaderField.PRIVATE_BYTES] = 900 * MIB
    control.free_memory()
    assert pool.max_bytes == 25 * MIB
    state.values[NodeField.WRITER_BYTES] = state.own[ReaderField.PRIVATE_BYTES] = 0
    control.free_memory()
    assert pool.max_bytes == 60 * MIB
    assert [buffer.load_array()[0][0].as_py() for buffer in buffers] == list(range(50))


def test_reservation_evicts_only_unused_rows(state, control, buffers):
    state.values[NodeField.WRITER_BYTES], state.own[ReaderField.RESERVED_BYTES] = 80 * MIB, 30 * MIB
    for buffer in buffers[40:]:
        buffer.used_at -= 100
    for _ in range(30):
        control.free_memory()
    assert list_resident(buffers) == list(range(40))


def test_only_the_oldest_versions_expire_and_only_if_they_hold_the_memory(state, control):
    array, versions, times = VersionedArray(), [], []
    for index in range(30):
        versions.append(array.set_values(MIB, np.array([index]), np.ones(1, np.uint8)))
        times.append(time.monotonic())
        state.values[NodeField.WRITER_BYTES] = (900 if index < 10 else 95) * MIB
        control.free_memory()
    assert not state.values[NodeField.MIN_SNAPSHOT_TIME]
    state.values[NodeField.WRITER_BYTES] = 100 * MIB
    control.free_memory()
    assert times[4] < state.values[NodeField.MIN_SNAPSHOT_TIME] < times[5]


def test_transaction_whose_version_has_expired_fails_with_the_cause(tmp_path):
    with Gateway(tmp_path) as gateway, gateway.connect(autocommit=False) as connection:
        load_view(gateway.database, "freight", FREIGHT_SQL)
        assert fetch_count(connection) == 1000
        gateway.database.node_state.values[NodeField.MIN_SNAPSHOT_TIME] = time.monotonic()
        with pytest.raises(psycopg.errors.SerializationFailure, match="free memory"):
            fetch_count(connection)
        connection.rollback()
        assert fetch_count(connection) == fetch_count(connection) == 1000


def test_query_node_keeps_only_the_served_of_its_expired_versions(tmp_path, monkeypatch):
    monkeypatch.setattr("crossfeed.serving.sharding.snapshots._RENEWED_LEASE_DURATION", 0)
    with Gateway(tmp_path) as gateway:
        snapshots, ids = SnapshotPool(database := gateway.database), []
        for version in range(3):
            load_view(database, "freight", FREIGHT_SQL, version)
            snapshots.hold_latest_version("freight")
            ids.append(database.get_latest_views()["freight"].status.snapshot_id)
        snapshots.renew_leases(ids, 600)
        min_time = time.monotonic()
        snapshots.renew_served(ids[1:2])
        snapshots.release_expired(time.monotonic(), min_time)
        assert all(snapshots.get_version("freight", item) for item in ids[1:])
        with pytest.raises(SnapshotMissingError):
            snapshots.get_version("freight", ids[0])


def test_large_cache_keeps_its_recent_half():
    large, small = SizedCache(64 * MIB), SizedCache(64 * MIB)
    for index in range(40):
        large.put(index, True, MIB)
        small.put(index, True, 9)
    shrink_caches()
    assert [index for index in range(40) if index in large] == list(range(20, 40))
    assert all(index in small for index in range(40))


@pytest.mark.parametrize(
    ("column_count", "row_mib", "expected"), [(100, 512, 1), (100, 4096, 4), (9, 4096, 12)]
)
def test_threads_of_a_load_follow_the_memory_and_the_width(tmp_path, column_count, row_mib, expected):
    table = FactTable(BufferGroup(BufferPool(tmp_path, row_mib * MIB)), [pa.int64()] * column_count, 1)
    assert table.limit_load_threads(12) == expected


@pytest.mark.xfail(strict=True, raises=SnapshotMissingError, reason="a view needs a latest version")
def test_query_node_keeps_the_leased_version_of_a_dropped_view(gateway):
    (snapshots := SnapshotPool(database := gateway.database)).hold_latest_version("freight")
    state = database.get_latest_views()["freight"]
    snapshots.renew_leases([state.status.snapshot_id], 600)
    database.remove_view("freight")
    assert snapshots.get_version("freight", state.status.snapshot_id) is state.table
