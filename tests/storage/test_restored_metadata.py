"""A metadata store that returns to an earlier revision."""

import asyncio
import sqlite3
from contextlib import closing, suppress
from unittest.mock import Mock

import pytest

from crossfeed.cli.apply import apply_config
from crossfeed.cluster.capture.retention import find_garbage
from crossfeed.cluster.runtime.recovery import recover_if_outdated
from crossfeed.config.pipeline import METADATA_FILE_NAME
from crossfeed.model.errors import CrossfeedError, FencedError, TransientError
from crossfeed.storage.definition_records import read_request_state
from crossfeed.storage.history import (
    GENERATIONS_PER_ERA,
    HISTORY_KEY,
    HistoryRecord,
    OutdatedMetadataError,
    write_history_copy,
)
from crossfeed.storage.marker import check_marker
from crossfeed.storage.metadata_store import SqliteMetadataStore
from crossfeed.storage.owned_record import OwnedRecord
from crossfeed.storage.pipeline_guard import PipelineGuard
from crossfeed.storage.pipeline_storage import open_storage
from crossfeed.storage.records import CATALOG_KEY, Catalog, ShardId, read_capture_records, read_catalog
from crossfeed.storage.two_phase_store import TwoPhaseMetadataStore
from tests.serving.gateway import store_record
from tests.storage.test_marker import load_storage_config


def test_cached_records_follow_a_restore_of_the_store(tmp_path):
    """etcd's store has the same cache. A write that expects the cached revision raises `FencedError`."""

    def decode_value(key, value):
        return value

    store = SqliteMetadataStore(path := tmp_path / "metadata")
    store.commit_transaction({}, {"views/1": b"earlier"})
    with closing(sqlite3.connect(path)) as database, closing(sqlite3.connect(":memory:")) as backup:
        database.backup(backup)
        store.commit_transaction({}, {"views/1": b"later"})
        store.get_decoded_prefix("views/", decode_value)
        backup.backup(database)
    assert store.get_decoded_prefix("views/", decode_value) == store.get_prefix("views/")


class RestorablePipeline:
    """The storage of a pipeline, with a backup of its metadata from before its last history record."""

    def __init__(self, directory):
        self.config = load_storage_config(directory, "data")
        self.storage = open_storage(self.config)
        check_marker(self.storage)
        self.advance_history(1)
        self._backup = self.storage.metadata.get_prefix("")
        self.advance_history(2)

    def advance_history(self, sequence):
        store_record(self.storage.metadata, HISTORY_KEY, HistoryRecord(sequence=sequence))
        write_history_copy(self.storage.objects, HistoryRecord(sequence=sequence))

    def restore_backup(self):
        """The store's revision goes on rising."""
        writes = dict.fromkeys(self.storage.metadata.get_prefix(""))
        writes |= {key: entry.value for key, entry in self._backup.items()}
        self.storage.metadata.commit_transaction({}, writes)


@pytest.fixture
def pipeline(tmp_path, monkeypatch):
    monkeypatch.setattr("crossfeed.cluster.runtime.recovery.LEASE_DURATION", 0)
    return RestorablePipeline(tmp_path)


@pytest.mark.parametrize("evidence", ["memory", "objects", "objects after a gap"])
def test_one_node_that_detects_a_restore_ends_all_others(pipeline, monkeypatch, evidence):
    guard = PipelineGuard(pipeline.storage)
    if evidence == "memory":
        guard.check_pipeline()
        pipeline.storage.objects.delete(pipeline.storage.objects.list_names("history"))
    pipeline.restore_backup()
    if evidence == "objects after a gap":
        pipeline.storage.objects.delete(pipeline.storage.objects.list_names("history"))
        guard.check_pipeline()
        write_history_copy(pipeline.storage.objects, HistoryRecord(sequence=2))
        monkeypatch.setattr("crossfeed.storage.pipeline_guard._MAX_CHECK_GAP", 0)
    with pytest.raises(OutdatedMetadataError):
        guard.check_pipeline()
    with pytest.raises(OutdatedMetadataError):
        asyncio.run(PipelineGuard(pipeline.storage).raise_on_replacement(0))


def test_current_metadata_is_kept_beside_an_unknown_object(pipeline):
    pipeline.storage.objects.put("history/0", b"")
    records = pipeline.storage.metadata.get_prefix("")
    PipelineGuard(recover_if_outdated(pipeline.storage)).check_pipeline()
    assert pipeline.storage.metadata.get_prefix("") == records


def test_each_recovery_starts_a_later_era_and_keeps_the_lost_objects(pipeline):
    """The backup has neither the shard nor the build."""
    shard_id, objects = ShardId("east", 0), pipeline.storage.objects
    names = [f"{shard_id.key}/log/000000000007-3", "views/builds/4/2-9-manifest-0"]
    for name in names:
        objects.put(name, b"lost")
    for era in (1, 2):
        pipeline.restore_backup()
        storage = recover_if_outdated(open_storage(pipeline.config))
        assert storage.era == era
        PipelineGuard(storage).check_pipeline()
        with pytest.raises(OutdatedMetadataError):
            PipelineGuard(pipeline.storage).check_pipeline()
        record = read_capture_records(storage.metadata)[shard_id]
        assert record.first_generation == era * GENERATIONS_PER_ERA
        assert find_garbage(record, objects.list_names(shard_id.key)) == []
        assert read_catalog(storage.metadata).next_build == 5
        assert [objects.get(name) for name in names] == [b"lost", b"lost"]


def test_interrupted_recovery_is_finished_by_the_next_node(pipeline, monkeypatch):
    def list_only_copies(prefix):
        if prefix != "history":
            raise TransientError("cannot list")
        return list_names(prefix)

    list_names = pipeline.storage.objects.list_names
    pipeline.restore_backup()
    with monkeypatch.context() as patch, pytest.raises(TransientError, match="cannot list"):
        patch.setattr(pipeline.storage.objects, "list_names", list_only_copies)
        recover_if_outdated(pipeline.storage)
    with pytest.raises(OutdatedMetadataError):
        PipelineGuard(open_storage(pipeline.config)).check_pipeline()
    PipelineGuard(storage := recover_if_outdated(open_storage(pipeline.config))).check_pipeline()
    assert storage.era == 1


@pytest.mark.parametrize("has_last_commit", [False, True])
def test_backup_with_the_last_commit_is_restored_without_a_reload(tmp_path, monkeypatch, has_last_commit):
    """The revision file shows the loss of any write, such as the renewal of a lease in an idle pipeline."""
    monkeypatch.setattr("crossfeed.cluster.runtime.recovery.LEASE_DURATION", 0)
    config = load_storage_config(tmp_path, "data")
    check_marker(storage := open_storage(config))
    metadata = TwoPhaseMetadataStore(storage, "fence", 1)
    store_record(metadata, CATALOG_KEY, Catalog(next_build=2))
    with (
        closing(sqlite3.connect(config.local_directory / METADATA_FILE_NAME)) as database,
        closing(sqlite3.connect(":memory:")) as backup,
    ):
        database.backup(backup)
        store_record(metadata, "leases/other" if has_last_commit else CATALOG_KEY, Catalog(next_build=2))
        backup.backup(database)
    restored = recover_if_outdated(open_storage(config))
    assert restored.era == 0 and restored.first_epoch and read_catalog(restored.metadata).next_build == 2


@pytest.mark.parametrize("has_last_renewal", [False, True])
def test_renewal_of_a_lease_does_not_confirm_a_backup(tmp_path, monkeypatch, has_last_renewal):
    """The object store is down, the coordinator has died, and a capture has not read its last commit."""

    def renew_lease():
        with suppress(FencedError):
            lease.write(lease.value + 1)

    def read_confirmation_revision():
        revision = read_revision()
        renew_lease()
        return revision

    config = load_storage_config(tmp_path, "data")
    check_marker(storage := open_storage(config))
    metadata = TwoPhaseMetadataStore(storage, "fence", 1)
    lease = OwnedRecord.acquire(storage.metadata, "leases/captures/east/0", int, lambda _: 0)
    with (
        closing(sqlite3.connect(config.local_directory / METADATA_FILE_NAME)) as database,
        closing(sqlite3.connect(":memory:")) as backup,
    ):
        database.backup(backup)
        store_record(metadata, CATALOG_KEY, Catalog(next_build=2))
        if not has_last_renewal:
            renew_lease()
        backup.backup(database)
    guard = PipelineGuard(storage)
    read_revision = guard._read_confirmation_revision
    monkeypatch.setattr(guard, "_read_confirmation_revision", read_confirmation_revision)
    monkeypatch.setattr(storage.objects, "list_names", Mock(side_effect=TransientError("cannot list")))
    with pytest.raises(TransientError):
        guard.check_pipeline()


@pytest.mark.parametrize("backup_moment", ["before the commit", "before its application", "after it"])
def test_surviving_coordinator_confirms_only_a_backup_with_its_last_commit(
    tmp_path, monkeypatch, backup_moment
):
    """The object store is down after the restore."""

    def take_backup(moment):
        if moment == backup_moment:
            database.backup(backup)

    def read_confirmation_revision():
        revision = read_revision()
        metadata.confirm_history()
        return revision

    config = load_storage_config(tmp_path, "data")
    check_marker(storage := open_storage(config))
    metadata, put_object = TwoPhaseMetadataStore(storage, "fence", 1), storage.objects.put
    store_record(metadata, CATALOG_KEY, Catalog(next_build=2))
    with (
        closing(
            sqlite3.connect(config.local_directory / METADATA_FILE_NAME, check_same_thread=False)
        ) as database,
        closing(sqlite3.connect(":memory:", check_same_thread=False)) as backup,
    ):
        monkeypatch.setattr(
            storage.objects, "put", lambda *item: put_object(*item) or take_backup("before its application")
        )
        take_backup("before the commit")
        store_record(metadata, CATALOG_KEY, Catalog(next_build=3))
        take_backup("after it")
        backup.backup(database)
    guard = PipelineGuard(storage)
    read_revision = guard._read_confirmation_revision
    monkeypatch.setattr(guard, "_read_confirmation_revision", read_confirmation_revision)
    monkeypatch.setattr("crossfeed.storage.pipeline_guard._CONFIRMATION_TIMEOUT", 0.3)
    monkeypatch.setattr(storage.objects, "list_names", Mock(side_effect=TransientError("cannot list")))
    if backup_moment == "after it":
        assert guard.read_current_records(lambda: read_catalog(storage.metadata)).next_build == 3
        return
    with pytest.raises(TransientError, match="cannot list"):
        guard.check_pipeline()
    with pytest.raises(OutdatedMetadataError):  # Further commits would raise the record past the lost one.
        metadata.commit_transaction({}, {"views/builds/1": b""})


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the recovery deletes the stored request")
def test_apply_on_restored_metadata_is_refused_or_kept(tmp_path, monkeypatch):
    monkeypatch.setattr("crossfeed.cluster.runtime.recovery.LEASE_DURATION", 0)
    monkeypatch.setattr("crossfeed.cli.apply._COORDINATOR_TIMEOUT", 0)
    monkeypatch.setattr("crossfeed.cli.apply.check_config", lambda *_: None)
    check_marker(storage := open_storage(config := load_storage_config(tmp_path, "data")))
    store_record(metadata := TwoPhaseMetadataStore(storage, "fence", 1), CATALOG_KEY, Catalog(next_build=2))
    with (
        closing(sqlite3.connect(config.local_directory / METADATA_FILE_NAME)) as database,
        closing(sqlite3.connect(":memory:")) as backup,
    ):
        database.backup(backup)
        store_record(metadata, CATALOG_KEY, Catalog(next_build=3))
        backup.backup(database)
    with suppress(CrossfeedError):
        apply_config(config, False, 3600)
        assert read_request_state(recover_if_outdated(open_storage(config)).metadata)[0]
