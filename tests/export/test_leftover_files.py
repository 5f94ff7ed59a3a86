"""The files of failed attempts, and the collection of garbage while no commit succeeds."""

import shutil
from contextlib import suppress
from dataclasses import replace
from pathlib import Path

import pytest
from deltalake import DeltaTable

from crossfeed.export.data_files import FileWriter
from crossfeed.export.exporter import TableExporter
from crossfeed.export.table_log import TableLog
from crossfeed.model.errors import ConfigError, FencedError, TransientError
from crossfeed.storage.export_record import ExportRecord, get_export_key
from crossfeed.storage.metadata_store import SqliteMetadataStore
from crossfeed.storage.owned_record import OwnedRecord, read_record
from crossfeed.storage.record_copies import list_record_copies
from tests.export.readers import count_text_rows, read_with_deltalake
from tests.export.views import RandomView


def list_data_files(export):
    return set(Path(export.url).glob("*.parquet"))


def check_rows(export, view):
    assert count_text_rows(read_with_deltalake(export)) == count_text_rows(view.expected[view.version])


def fail_commit(*arguments):
    raise TransientError("No space left on device")


def copy_metadata(storage, directory):
    metadata = SqliteMetadataStore(directory / "copied-metadata")
    metadata.commit_transaction(
        {}, {key: item.value for key, item in storage.metadata.get_prefix("").items()}
    )
    return replace(storage, metadata=metadata)


@pytest.fixture
def view(storage, export):
    """A view with two exported versions, which share no file, and a third that is not exported."""
    view, exporter = RandomView(storage), TableExporter(storage, "view", export, 1)
    for delete_count in (0, 50):
        view.commit_changes(delete_count=delete_count)
        view.commit_changes(insert_count=50)
        exporter.export_latest_version()
    view.commit_changes(insert_count=50)
    return view


def test_failing_export_deletes_its_expired_and_uncommitted_files(storage, view, export, monkeypatch):
    now, committed_files = 0, list_data_files(export)
    exporter = TableExporter(storage, "view", export, 2, monotonic_clock=lambda: now)
    with monkeypatch.context() as patches:
        patches.setattr(TableLog, "commit", fail_commit)
        for elapsed_seconds, committed_count in ((0, 2), (299, 2), (2, 1)):
            now += elapsed_seconds
            with pytest.raises(TransientError, match="No space"):
                exporter.export_latest_version()
            exporter.record_failure("No space")
            files = list_data_files(export)
            assert (len(files & committed_files), len(files - committed_files)) == (committed_count, 1)
            assert read_with_deltalake(export).num_rows == 50
    TableExporter(storage, "view", export, 3).export_latest_version()
    check_rows(export, view)


def test_fenced_exporter_keeps_the_files_of_its_successor(storage, view, export):
    predecessor = TableExporter(storage, "view", export, 2)
    predecessor.record_failure("No space")
    TableExporter(storage, "view", export, 3).export_latest_version()
    with pytest.raises(FencedError):
        predecessor.export_latest_version()
    check_rows(export, view)


def test_location_that_is_emptied_during_a_commit_is_exported_anew(storage, view, export, monkeypatch):
    def delete_table_and_write(*arguments):
        shutil.rmtree(export.url)
        return write_rows(*arguments)

    exporter, write_rows = TableExporter(storage, "view", export, 2), FileWriter.write_rows
    with monkeypatch.context() as patches, pytest.raises(TransientError, match="was deleted"):
        patches.setattr(FileWriter, "write_rows", delete_table_and_write)
        exporter.export_latest_version()
    [leftover_path] = list_data_files(export)
    exporter.export_latest_version()
    check_rows(export, view)
    assert not leftover_path.exists()


def test_committed_files_without_their_log_are_refused_and_kept(storage, view, export):
    """They may be the start of a restore."""
    files = list_data_files(export)
    for path in set(Path(export.url).iterdir()) - files:
        shutil.rmtree(path) if path.is_dir() else path.unlink()
    with pytest.raises(ConfigError, match="holds files"):
        TableExporter(storage, "view", export, 2).export_latest_version()
    assert list_data_files(export) == files


@pytest.mark.parametrize("is_last_committed", [False, True])
def test_exporter_with_a_restored_record_keeps_the_files_of_later_versions(
    storage, view, export, monkeypatch, is_last_committed
):
    key = get_export_key(export.url)
    backup = read_record(storage.metadata, key, ExportRecord)
    original = TableExporter(storage, "view", export, 2)
    original.export_latest_version()
    view.commit_changes(insert_count=50)
    with monkeypatch.context() as patches, suppress(TransientError):
        if not is_last_committed:
            patches.setattr(TableLog, "commit", fail_commit)
        original.export_latest_version()
    files = list_data_files(export)
    OwnedRecord.acquire(storage.metadata, key, ExportRecord, lambda _: backup)
    # As in a backup of the objects. Otherwise the exporter would take the later record from them.
    storage.objects.delete([item.name for item in list_record_copies(storage.objects, key)[key]])
    restored = TableExporter(storage, "view", export, 2)
    for _ in range(2):
        with pytest.raises(ConfigError, match="another writer"):
            restored.export_latest_version()
        restored.record_failure("another writer")
    assert files <= list_data_files(export)


@pytest.mark.parametrize("later_export_count", [0, 1])
def test_copy_of_a_pipeline_keeps_the_uncommitted_files_of_the_original(
    storage, view, export, tmp_path, monkeypatch, later_export_count
):
    def run_copy_and_commit(*arguments):
        patches.setattr(TableLog, "commit", fail_commit)
        with pytest.raises(TransientError, match="No space"):
            copy.export_latest_version()
        commit(*arguments)

    copy = TableExporter(copy_metadata(storage, tmp_path), "view", export, 2)
    copy.record_failure("No space")
    original, commit = TableExporter(storage, "view", export, 2), TableLog.commit
    with monkeypatch.context() as patches:
        patches.setattr(TableLog, "commit", run_copy_and_commit)
        original.export_latest_version()
    for _ in range(later_export_count):
        original.export_latest_version()
    assert set(map(Path, DeltaTable(export.url).file_uris())) <= list_data_files(export)
    check_rows(export, view)


@pytest.mark.parametrize("is_paused", [False, True])
def test_copy_of_a_pipeline_stays_stopped_after_its_versions_expire(
    storage, view, export, tmp_path, is_paused
):
    now = 0
    original = TableExporter(storage, "view", export, 2, monotonic_clock=lambda: now)
    original.export_latest_version()
    copy = TableExporter(copy_metadata(storage, tmp_path), "view", export, 2, monotonic_clock=lambda: now)
    copy.export_latest_version()
    for index in range(10):
        now += 301
        view.commit_changes(insert_count=5)
        original.export_latest_version()
        if index > 6 or not is_paused:
            files = {path: path.read_bytes() for path in Path(export.url).rglob("*.*")}
            with pytest.raises(ConfigError, match="another writer"):
                copy.export_latest_version()
            copy.record_failure("another writer")
            assert files == {path: path.read_bytes() for path in Path(export.url).rglob("*.*")}
    check_rows(export, view)


def test_files_of_another_process_are_deleted_after_a_grace_period(storage, view, export, monkeypatch):
    now, committed_files = 0, list_data_files(export)
    monkeypatch.setattr(TableLog, "commit", fail_commit)
    with pytest.raises(TransientError, match="No space"):
        TableExporter(storage, "view", export, 2).export_latest_version()
    [leftover_path] = list_data_files(export) - committed_files
    successor = TableExporter(storage, "view", export, 3, monotonic_clock=lambda: now)
    for elapsed_seconds, is_kept in ((0, True), (599, True), (1, False)):
        now += elapsed_seconds
        successor.record_failure("No space")
        with pytest.raises(TransientError, match="No space"):
            successor.export_latest_version()
        assert leftover_path.exists() == is_kept


def test_file_that_is_deleted_before_its_commit_is_not_committed(storage, view, export, monkeypatch):
    def delete_new_files_and_commit(*arguments):
        for path in list_data_files(export) - committed_files:
            path.unlink()
        commit(*arguments)

    committed_files, commit = list_data_files(export), TableLog.commit
    exporter = TableExporter(storage, "view", export, 2)
    with monkeypatch.context() as patches, pytest.raises(TransientError, match="before its commit"):
        patches.setattr(TableLog, "commit", delete_new_files_and_commit)
        exporter.export_latest_version()
    assert read_with_deltalake(export).num_rows == 50
    exporter.export_latest_version()
    check_rows(export, view)
