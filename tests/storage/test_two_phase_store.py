"""Commits of the records that readers see, through crashes, restores and outages of the object store."""

import itertools
import random
import threading
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from unittest.mock import Mock

import pytest

from crossfeed.cluster.runtime.recovery import recover_if_outdated
from crossfeed.model.errors import FencedError, TransientError
from crossfeed.storage.history import (
    PREPARED_KEY,
    UNCOPIED_CATALOG_KEY,
    OutdatedMetadataError,
    list_history_copies,
    read_copied_values,
)
from crossfeed.storage.marker import check_marker
from crossfeed.storage.metadata_store import ABSENT, SqliteMetadataStore
from crossfeed.storage.object_store import LocalObjectStore, ObjectStoreError
from crossfeed.storage.owned_record import OwnedRecord, read_record
from crossfeed.storage.pipeline_guard import PipelineGuard
from crossfeed.storage.pipeline_storage import open_storage
from crossfeed.storage.records import CATALOG_KEY, PIPELINE_KEY
from crossfeed.storage.two_phase_store import TwoPhaseMetadataStore
from tests.storage.test_marker import load_storage_config
from tests.waiting import wait_until

pytestmark = pytest.mark.slow

KEY = "views/builds/1"


@pytest.fixture
def storage(tmp_path):
    check_marker(storage := open_storage(load_storage_config(tmp_path, "data")))
    return storage


def call_after(monkeypatch, instance, method_name, callback):
    def call_both(*arguments):
        result = method(*arguments)
        callback()
        return result

    method = getattr(instance, method_name)
    monkeypatch.setattr(instance, method_name, call_both)


def open_coordinator_store(storage, epoch):
    PipelineGuard(storage).check_pipeline()
    return TwoPhaseMetadataStore(storage, "fence", epoch)


@pytest.mark.parametrize("reader", ["new node", "paused gateway", "coordinator"])
def test_no_backup_and_crash_take_a_reader_back(storage, tmp_path, monkeypatch, reader):
    """Each write to either store is both the moment of a backup and that of a crash of every node."""

    def record_moment():
        copy_names = [name for _, name in list_history_copies(storage.objects)]
        moments.append((storage.metadata.get_prefix(""), copy_names, read_record(storage.metadata, KEY, int)))

    def restore_storage(directory, entries, copy_names):
        metadata, objects = SqliteMetadataStore(directory / "metadata"), LocalObjectStore(directory)
        with metadata._use_connection() as connection:  # A backup keeps its revisions.
            rows = [(entry.revision, key, entry.value) for key, entry in entries.items()]
            connection.executemany("INSERT INTO entries VALUES (?, ?, ?)", rows)
        for name in copy_names:
            objects.put(name, b"")
        return replace(storage, metadata=metadata, objects=objects)

    def read_version(restored):
        if reader == "paused gateway":
            return PipelineGuard(restored).read_current_records(
                lambda: read_record(restored.metadata, KEY, int)
            )
        if reader == "coordinator":
            return read_record(open_coordinator_store(restored, 3), KEY, int)
        return read_record(recover_if_outdated(restored).metadata, KEY, int)

    def detect_recovery(*arguments):
        raise OutdatedMetadataError

    moments = []
    monkeypatch.setattr("crossfeed.cluster.runtime.recovery.check_marker", lambda *_, **__: detect_recovery())
    call_after(monkeypatch, storage.metadata, "commit_transaction", record_moment)
    call_after(monkeypatch, storage.objects, "put", record_moment)
    for epoch in (1, 2):
        metadata = open_coordinator_store(storage, epoch)
        record = OwnedRecord.acquire(metadata, KEY, int, lambda version: (version or 0) + 1)
        record.write(record.value + 1)
    assert moments[-1][-1] == 4
    for backup_index, crash_index in itertools.combinations_with_replacement(range(len(moments)), 2):
        _, copy_names, served_version = moments[crash_index]
        directory = tmp_path / f"{backup_index}-{crash_index}"
        try:
            version = read_version(restore_storage(directory, moments[backup_index][0], copy_names))
        except OutdatedMetadataError:
            assert backup_index < crash_index, "a crash without a restore must not cost a reload"
        else:
            assert (version or 0) >= (served_version or 0), (backup_index, crash_index)


def test_commit_succeeds_if_a_starting_node_applies_it_first(storage, monkeypatch):
    metadata = open_coordinator_store(storage, 1)
    call_after(monkeypatch, storage.objects, "put", lambda: recover_if_outdated(storage))
    revision = metadata.compare_and_swap(KEY, ABSENT, b"1")
    assert metadata.compare_and_swap(KEY, revision, b"2") == storage.metadata.get(KEY).revision
    assert metadata.compare_and_swap(KEY, revision, b"3") is None
    assert storage.metadata.get(KEY).value == b"2"


def test_concurrent_commits_share_a_copy_and_conflict_alone(storage, monkeypatch):
    metadata, is_released = open_coordinator_store(storage, 1), threading.Event()
    call_after(monkeypatch, storage.objects, "put", is_released.wait)
    with ThreadPoolExecutor(101) as executor:
        first = executor.submit(metadata.compare_and_swap, KEY, ABSENT, b"first")
        wait_until(lambda: list_history_copies(storage.objects))
        results = [executor.submit(metadata.compare_and_swap, f"{KEY}-{n}", ABSENT, b"") for n in range(72)]
        wait_until(lambda: len(metadata._queue) == 72)
        conflict = executor.submit(metadata.compare_and_swap, KEY, ABSENT, b"second")
        wait_until(lambda: len(metadata._queue) == 73)
        is_released.set()
    assert conflict.result() is None and storage.metadata.get(KEY) == (b"first", first.result())
    assert [item.result() for item in results] == [storage.metadata.get(f"{KEY}-{n}")[1] for n in range(72)]
    assert len(list_history_copies(storage.objects)) == 3  # The first commit, and two full batches.


@pytest.mark.parametrize("has_successor", [False, True])
def test_commit_waits_for_the_object_store(storage, monkeypatch, has_successor):
    def fail_request(*arguments):
        raise ObjectStoreError("the store does not answer")

    metadata = open_coordinator_store(storage, 1)
    with ThreadPoolExecutor(1) as executor, monkeypatch.context() as patch:
        patch.setattr(storage.objects, "put", fail_request)
        commit = executor.submit(metadata.compare_and_swap, KEY, ABSENT, b"1")
        wait_until(lambda: metadata.object_store_error)
        assert metadata.compare_and_swap("clock", ABSENT, b"")
        assert recover_if_outdated(storage).metadata.get(KEY) is None
        if has_successor:
            open_coordinator_store(storage, 2)
            assert isinstance(commit.exception(), FencedError)
    assert storage.metadata.get(PREPARED_KEY) is None
    assert (storage.metadata.get(KEY) is None) == has_successor


def test_write_is_repeated_after_its_copy_has_failed(storage, monkeypatch):
    def fail_twice():
        if next(attempts) < 2:
            raise TransientError("no space left on device")

    record = OwnedRecord.acquire(open_coordinator_store(storage, 1), KEY, int, lambda _: 1)
    attempts = itertools.count()
    call_after(monkeypatch, storage.objects, "put", fail_twice)
    record.write(2)
    assert read_record(recover_if_outdated(storage).metadata, KEY, int) == 2


def test_copies_have_the_last_value_of_every_key(storage):
    def write_randomly(metadata):
        key = f"views/builds/{int(generator.expovariate(0.5))}"
        metadata.commit_transaction({}, {key: generator.choice([None, generator.randbytes(4), b""])})

    generator = random.Random(1)
    for epoch in (1, 2, 3):
        metadata = open_coordinator_store(storage, epoch)
        for index in range(60):
            write_randomly(metadata)
            if index % 7 == 0:
                metadata.delete_old_copies()
            entries = metadata.get_prefix("views/") | {PIPELINE_KEY: metadata.get(PIPELINE_KEY)}
            assert read_copied_values(storage.objects) == {key: item.value for key, item in entries.items()}
    assert len(list_history_copies(storage.objects)) < 30


def test_catalog_changes_while_the_object_store_is_full_and_is_copied_later(storage, monkeypatch):
    metadata = open_coordinator_store(storage, 1)
    metadata.commit_transaction({}, {CATALOG_KEY: b"earlier", KEY: b"1"})
    with monkeypatch.context() as patch:
        patch.setattr(storage.objects, "put", Mock(side_effect=TransientError("no space left on device")))
        metadata.commit_transaction({}, {CATALOG_KEY: b"later"})
        metadata.delete(KEY)
        assert metadata.get(CATALOG_KEY).value == b"later" and metadata.get(KEY) is None
        assert metadata.get(UNCOPIED_CATALOG_KEY)
    wait_until(lambda: metadata.object_store_error is None and not metadata._is_copy_pending)
    values = read_copied_values(storage.objects)
    assert values[CATALOG_KEY] == b"later" and KEY not in values
    assert metadata.get(UNCOPIED_CATALOG_KEY) is None


@pytest.mark.parametrize("is_store_full", [False, True])
def test_successor_copies_a_catalog_that_has_no_copy(storage, monkeypatch, is_store_full):
    """Captures wait for that copy, so nothing else would make the successor commit."""
    metadata = open_coordinator_store(storage, 1)
    with monkeypatch.context() as patch:
        if is_store_full:
            patch.setattr(storage.objects, "put", Mock(side_effect=TransientError("no space left on device")))
        metadata.commit_transaction({}, {CATALOG_KEY: b"later"})
        open_coordinator_store(storage, 2)
    wait_until(lambda: storage.metadata.get(UNCOPIED_CATALOG_KEY) is None, timeout=20)
    assert read_copied_values(storage.objects)[CATALOG_KEY] == b"later"
