from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from crossfeed.model.errors import CacheCorruptionError, TransientError
from crossfeed.model.partitions import ALL_PARTITIONS
from crossfeed.serving.store.buffers import BufferPool
from crossfeed.serving.store.checkpoint_copies import CheckpointCopy, delete_copies
from crossfeed.serving.store.checkpoints import StoreCheckpoint
from crossfeed.serving.store.stored_table import StoredTable
from crossfeed.storage.manifest import ManifestRef
from crossfeed.storage.object_store import LocalObjectStore
from crossfeed.storage.records import ViewRecord
from tests.serving.store.reference import ComparedTable
from tests.serving.store.test_tables import TIER, TOTALS, VIEW, block_index_builds, select_orders

TIERS_QUERY = "SELECT i, 120 - i, 'tier ' || i % 3 FROM range(90) t(i)"
RECORD = ViewRecord("orders", 1, 1, VIEW)


@pytest.fixture
def table(context, pool, tmp_path):
    """Has coded, hexadecimal and other strings, and two saved versions."""
    table = ComparedTable(context, pool, VIEW)
    for start, end, note in [
        (0, 900, "'a'"),
        (1000, 140_000, "md5(i::TEXT)"),
        (140_000, 141_000, "nullif(i, 140005)"),
    ]:
        table.change_rows("orders", f"hash(id1, {start}) % 9 = 0", select_orders(start, end, note=note))
        StoreCheckpoint(tmp_path / "checkpoint").save_version(RECORD, table.version)
    return table


def restart_table(table, directory):
    checkpoint = StoreCheckpoint(directory / "checkpoint")
    table.table, table.version = StoredTable(BufferPool(directory / "restarted", 2**30), VIEW), None
    checkpoint.restore_rows(checkpoint.read_version(), table.table)
    table.change_rows("tiers", insert_query=TIERS_QUERY)


def test_restored_table_has_its_rows_and_takes_further_changes(table, tmp_path):
    restart_table(table, tmp_path)
    table.check_rows()
    table.change_rows("orders", "id1 % 3 = 0", select_orders(139_000, 150_000, "i % 130"))
    table.check_rows()
    assert table.check_groups([], [TIER], TOTALS)


def test_files_of_replaced_segments_are_removed(table, tmp_path):
    table.change_rows("orders", "true", select_orders(0, 10))
    StoreCheckpoint(tmp_path / "checkpoint").save_version(RECORD, table.version)
    assert sum(path.stat().st_size for path in (tmp_path / "checkpoint").iterdir()) < 100_000


@pytest.mark.parametrize("is_description", [False, True])
def test_torn_checkpoint_is_never_used(table, tmp_path, is_description):
    for path in (tmp_path / "checkpoint").iterdir():
        if path.name.startswith("checkpoint") == is_description:
            path.write_bytes(path.read_bytes()[:-100] + bytes(100) if not is_description else b"\0" * 100)
    if is_description:
        assert StoreCheckpoint(tmp_path / "checkpoint").read_version() is None
    else:
        with pytest.raises(CacheCorruptionError):
            restart_table(table, tmp_path)


def test_restored_table_takes_changes_before_it_has_an_index(table, tmp_path, monkeypatch):
    finish_build = block_index_builds(monkeypatch)
    restart_table(table, tmp_path)
    for step in range(10):
        start = 135_000 + 700 * step
        table.change_rows("orders", f"hash(id1, {step}) % 15 = 0", select_orders(start, start + 1500))
    assert table.table.fact.key_index is None
    table.check_rows()
    finish_build()
    for condition in ("id1 % 2 = 0", "id1 <> 142001"):
        table.change_rows("orders", condition)
    assert table.table.fact.key_index
    table.check_rows()


def open_copied_checkpoint(tmp_path, node_name):
    copy = CheckpointCopy(LocalObjectStore(tmp_path / "bucket"), RECORD.build, ALL_PARTITIONS)
    return StoreCheckpoint(tmp_path / node_name / "checkpoint", copy)


def build_record(sequence):
    return replace(RECORD, manifest=replace(ManifestRef(), sequence=sequence))


def list_copied_sequences(tmp_path):
    return sorted(int(path.name.split("-")[2]) for path in (tmp_path / "bucket").rglob("description-*"))


def test_node_with_an_empty_disk_starts_from_the_copy_that_is_not_past_its_record(table, tmp_path):
    uploader = open_copied_checkpoint(tmp_path, "first")
    uploader.save_version(build_record(1), table.version)
    table.change_rows("orders", "id1 % 2 = 0", select_orders(0, 100))
    uploader.save_version(build_record(2), table.version)
    uploader.save_version(build_record(9), StoredTable(table.table.buffers.pool, VIEW).freeze_version())
    assert list_copied_sequences(tmp_path) == [2, 9]
    open_copied_checkpoint(tmp_path, "second").download_copy(build_record(8))
    restart_table(table, tmp_path / "second")
    table.change_rows("orders", "id1 % 3 = 0")
    table.check_rows()


@pytest.mark.parametrize("is_missing", [False, True])
def test_copy_with_a_bad_file_is_not_used(table, tmp_path, is_missing):
    open_copied_checkpoint(tmp_path, "first").save_version(build_record(1), table.version)
    path = min((tmp_path / "bucket" / "serving").glob("*/*/*"), key=lambda path: "description" in path.name)
    path.write_bytes(path.read_bytes()[:-1])
    if is_missing:
        path.unlink()
    (checkpoint := open_copied_checkpoint(tmp_path, "second")).download_copy(build_record(1))
    assert (checkpoint.read_version(), checkpoint.sequence) == (None, None)


def test_replica_uploads_only_once_the_uploader_has_stopped(table, tmp_path):
    first, second = (open_copied_checkpoint(tmp_path, name) for name in ("first", "second"))
    for sequence in range(0, 10, 2):
        first.save_version(build_record(sequence), table.version)
        second.save_version(build_record(sequence + 1), table.version)
    second.remove_copy()
    assert list_copied_sequences(tmp_path) == [6, 8]
    for sequence in range(10, 13):
        second.save_version(build_record(sequence), table.version)
    assert list_copied_sequences(tmp_path) == [12]
    delete_copies(objects := LocalObjectStore(tmp_path / "bucket"), {RECORD.build + 1})
    assert objects.list_names("serving")
    delete_copies(objects, {RECORD.build})
    assert not objects.list_names("serving")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the pin advances after a failed upload")
def test_layers_after_the_last_complete_copy_stay_pinned(table, tmp_path, monkeypatch):
    uploader = open_copied_checkpoint(tmp_path, "first")
    uploader.save_version(build_record(1), table.version)
    monkeypatch.setattr(
        LocalObjectStore, "put", Mock(side_effect=TransientError("the store does not answer"))
    )
    uploader.save_version(build_record(2), table.version)
    assert [uploader.sequence] == list_copied_sequences(tmp_path)
