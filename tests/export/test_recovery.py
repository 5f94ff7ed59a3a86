"""Crashes, paused predecessors and other writers."""

import itertools
import re
import shutil
from contextlib import suppress
from pathlib import Path
from unittest.mock import Mock

import msgspec
import numpy as np
import pyarrow as pa
import pytest
from deltalake import write_deltalake
from deltalake.exceptions import DeltaError

from crossfeed.cluster.runtime.restoration import restore_export_records
from crossfeed.config.export import ExportConfig
from crossfeed.config.pipeline import Config, ViewConfig
from crossfeed.export.data_files import FileLimits
from crossfeed.export.exporter import TableExporter
from crossfeed.export.location import TableLocation, get_commit_name
from crossfeed.model.errors import ConfigError, CrossfeedError, FencedError, TransientError
from crossfeed.storage.export_record import ExportRecord, get_export_key, read_export_pins
from crossfeed.storage.object_store import LocalObjectStore, ObjectNotFoundError
from crossfeed.storage.owned_record import read_record
from tests.columnar.cache_files import list_cache_files, use_cache_files
from tests.export.readers import count_text_rows, open_table, read_history, read_with_deltalake
from tests.export.views import RandomView, create_storage

pytestmark = [pytest.mark.integration, pytest.mark.slow]


@pytest.fixture
def view(storage):
    view = RandomView(storage)
    view.commit_changes(100)
    return view


@pytest.fixture
def exporter(storage, view, export):
    """An exporter that has committed the view's first version."""
    exporter = TableExporter(storage, "view", export, 1)
    exporter.export_latest_version()
    return exporter


def check_history(export, view):
    history = sorted(read_history(export).items())
    versions = [entry["version"] for _, entry in history]
    assert versions == sorted(versions) and versions[-1] == view.version
    for number, entry in history:
        rows = read_with_deltalake(export, number)
        assert count_text_rows(rows) == count_text_rows(view.expected[entry["version"]])


def read_files(export):
    return {path: path.read_bytes() for path in Path(export.url).rglob("*") if path.is_file()}


def interrupt_marker_write(monkeypatch, location, moment, interrupt):
    """Call `interrupt` "before" or "after" the next write of a marker to a store like that of `location`."""
    store_type = type(location.store)
    put = store_type.put

    def put_with_interruption(store, name, data):
        steps = [lambda: put(store, name, data)]
        if name.startswith("_crossfeed_table_"):
            monkeypatch.setattr(store_type, "put", put)
            steps.insert(["before", "after"].index(moment), interrupt)
        for step in steps:
            step()

    monkeypatch.setattr(store_type, "put", put_with_interruption)


@pytest.mark.parametrize("fault", ["error", "crash", "pause"])
def test_fault_before_each_write_changes_no_version(storage, view, export, monkeypatch, fault):
    """In a pause, a successor takes over and commits twice before the write goes on."""
    epochs, times, put = itertools.count(1), itertools.count(0, 2), LocalObjectStore.put
    remaining_writes = itertools.count(-1, -1)

    def start_exporter():
        return TableExporter(storage, "view", export, next(epochs), FileLimits(), lambda: next(times))

    def export_changes(exporter):
        view.commit_changes(5, 45, 5, changed_customer=view.version % 5)
        exporter.export_latest_version()

    def put_after_fault(store, name, data):
        if not name.startswith("views/") and next(remaining_writes) == 0:
            interrupted_kinds.add(re.sub("[-_][0-9a-f]{8}-.*", "", name))
            if fault != "pause":
                raise TransientError("injected")
            successor = start_exporter()
            export_changes(successor)
            export_changes(successor)
        put(store, name, data)

    monkeypatch.setattr(LocalObjectStore, "put", put_after_fault)
    exporter, interrupted_kinds = start_exporter(), set()
    for write_index in [2, 2, 3, *range(13)]:
        remaining_writes = itertools.count(write_index, -1)
        with suppress(CrossfeedError):
            export_changes(exporter)
        remaining_writes = itertools.count(-1, -1)
        exporter = exporter if fault == "error" else start_exporter()
        export_changes(exporter)
    check_history(export, view)
    assert interrupted_kinds >= {"part", "deletion_vector", "_crossfeed/state", "_crossfeed/temporary"}


@pytest.mark.parametrize("is_torn", [False, True])
def test_restored_record_continues_the_table_after_a_crash_at_any_write(tmp_path, monkeypatch, is_torn):
    """With `is_torn`, the interrupted write leaves an empty object, as after a power cut."""
    put, interrupted_kinds = LocalObjectStore.put, set()

    def put_until_crash(store, name, data):
        if next(remaining_writes) == 0:
            interrupted_kinds.add(re.sub("[-_/][0-9a-f]{8}.*", "", name))
            if is_torn:
                put(store, name, b"")
            raise TransientError("injected")
        put(store, name, data)

    for write_index in range(8):
        (directory := tmp_path / str(write_index)).mkdir()
        view, export = (
            RandomView(storage := create_storage(directory)),
            ExportConfig(url=f"{directory}/table"),
        )
        view.commit_changes(20)
        remaining_writes = itertools.count(write_index, -1)
        with monkeypatch.context() as patch, pytest.raises(TransientError, match="injected"):
            patch.setattr(LocalObjectStore, "put", put_until_crash)
            TableExporter(storage, "view", export, 1).export_latest_version()
        storage.metadata.delete(get_export_key(export.url))
        records = restore_export_records(storage.objects)
        storage.metadata.commit_transaction({}, {k: msgspec.msgpack.encode(r) for k, r in records.items()})
        view.commit_changes(5, 5)
        TableExporter(storage, "view", export, 2).export_latest_version()
        check_history(export, view)
    assert interrupted_kinds >= {"records/exports", "_crossfeed_table", "part", "_crossfeed/temporary"}


def test_table_continues_from_a_backup_of_the_metadata_with_the_same_view(storage, view, export, exporter):
    """The epochs repeat too, so the second restore needs the copies to be in order."""
    key = get_export_key(export.url)
    backup = storage.metadata.get(key).value
    for epoch in (3, 2, 2):
        view.commit_changes(5, 5)
        TableExporter(storage, "view", export, epoch).export_latest_version()
        storage.metadata.commit_transaction({}, {key: backup})
    check_history(export, view)


def test_fenced_exporter_cannot_commit_or_start_again(storage, view, export, exporter):
    TableExporter(storage, "view", export, 2)
    view.commit_changes(1)
    with pytest.raises(FencedError):
        exporter.export_latest_version()
    with pytest.raises(FencedError):
        TableExporter(storage, "view", export, 1)
    assert open_table(export).version() == 0


@pytest.mark.parametrize("is_corrupt", [False, True])
def test_collected_history_costs_a_rewrite(storage, view, export, exporter, is_corrupt):
    view.commit_changes(1, 1)
    first_name = view.manifest.chain_names[-1]
    while first_name in view.manifest.get_object_names():
        view.commit_changes(1, 1)
    storage.objects.delete([first_name])
    if is_corrupt:
        storage.objects.put(first_name, bytes(1000))
    exporter.export_latest_version()
    view.commit_changes(1, 20)
    exporter.export_latest_version()
    check_history(export, view)


def test_view_that_is_behind_the_table_is_not_exported(storage, view, export, exporter):
    view.commit_changes(1)
    exporter.export_latest_version()
    successor = RandomView(storage, build=2)
    successor.commit_changes(7)
    with pytest.raises(TransientError, match="at position 2 of source 'erp' shard 0, and the view only at 1"):
        exporter.export_latest_version()
    assert read_with_deltalake(export).num_rows == 101
    successor.commit_changes(7)
    exporter.export_latest_version()
    assert read_with_deltalake(export).num_rows == 14


def test_failing_export_releases_its_pin(storage, export, exporter):
    times = iter([1000, 4599, 4600])
    exporter = TableExporter(storage, "view", export, 2, clock=lambda: next(times))
    for expected_pins in ({1: 1}, {1: 1}, {}):
        exporter.record_failure("the bucket is full")
        record = read_record(storage.metadata, get_export_key(export.url), ExportRecord)
        assert (record.pins, record.error) == (expected_pins, "the bucket is full")


def test_pin_of_an_absent_exporter_counts_for_a_limited_time(storage, view, export):
    TableExporter(storage, "view", export, 1, clock=lambda: 1000).export_latest_version()
    config = Config.model_construct(views={"view": ViewConfig(sql="FROM erp.orders", export=export)})
    assert read_export_pins(storage.metadata, config, builds=[1], now=4629) == [1]
    assert read_export_pins(storage.metadata, config, builds=[1], now=4630) == []
    assert read_export_pins(storage.metadata, Config.model_construct(views={}), builds=[1], now=1000) == []


@pytest.mark.parametrize(("absence_count", "has_layers"), [(1, True), (1, False), (4, True)])
def test_table_continues_after_its_volume_was_absent(
    storage, view, export, exporter, monkeypatch, absence_count, has_layers
):
    monkeypatch.setattr("crossfeed.storage.export_record._MAX_MISSING_TABLE_COUNT", 2)
    view.commit_changes(1, 1, 1)
    exporter.export_latest_version()
    table_id, key = open_table(export).metadata().id, get_export_key(export.url)
    volume = Path(export.url).rename(f"{export.url}-unmounted")
    for _ in range(absence_count):
        view.commit_changes(1, 1, 1)
        exporter.export_latest_version()
        shutil.rmtree(export.url)
    volume.rename(export.url)
    view.commit_changes(1, 1, 1)
    if not has_layers:
        error = ObjectNotFoundError("the layers have been collected")
        monkeypatch.setattr("crossfeed.export.exporter.read_added_layers", Mock(side_effect=error))
    exporter.export_latest_version()
    check_history(export, view)
    assert open_table(export).metadata().id == table_id
    assert len(read_record(storage.metadata, key, ExportRecord).missing_heads) <= 2


def test_deleted_table_is_exported_anew(view, export, exporter):
    table_id = open_table(export).metadata().id
    shutil.rmtree(export.url)
    view.commit_changes(1, 1)
    exporter.export_latest_version()
    check_history(export, view)
    assert open_table(export).metadata().id != table_id


@pytest.mark.parametrize(
    ("fill_location", "message"),
    [
        (lambda export: write_deltalake(export.url, pa.table({"a": [1]})), "holds a Delta Lake table"),
        (lambda export: TableLocation(export).store.put("notes.txt", b"text"), "such as 'notes.txt'"),
        (lambda export: TableLocation(export).claim("other"), "_crossfeed_table_other"),
    ],
)
def test_used_location_is_refused_and_unchanged(storage, view, export, fill_location, message):
    fill_location(export)
    files = read_files(export)
    with pytest.raises(ConfigError, match=message):
        TableExporter(storage, "view", export, 1).export_latest_version()
    assert read_files(export) == files


@pytest.mark.parametrize("export", ["directory", "s3"], indirect=True)
def test_second_of_two_concurrent_claims_is_withdrawn(storage, view, export, monkeypatch):
    location = TableLocation(export)
    interrupt_marker_write(monkeypatch, location, "before", lambda: location.claim("first"))
    with pytest.raises(ConfigError):
        TableExporter(storage, "view", export, 1).export_latest_version()
    names = [name for name in location.store.list_names("") if not name.startswith("barriers/")]
    assert location.is_owned_by("first") and len(names) == 1


def test_successor_checks_an_interrupted_claim(storage, view, export, monkeypatch):
    def claim_and_crash():
        location.store.put("_crossfeed_table_other", b"")
        raise TransientError("injected")

    location = TableLocation(export)
    interrupt_marker_write(monkeypatch, location, "after", claim_and_crash)
    with pytest.raises(TransientError, match="injected"):
        TableExporter(storage, "view", export, 1).export_latest_version()
    with pytest.raises(ConfigError, match="another pipeline"):
        TableExporter(storage, "view", export, 2).export_latest_version()


@pytest.mark.parametrize("moment", ["before", "after"])
def test_exporter_paused_during_its_claim_leaves_the_table_to_its_successor(
    storage, view, export, monkeypatch, moment
):
    def take_over():
        TableExporter(storage, "view", export, 2).export_latest_version()

    interrupt_marker_write(monkeypatch, TableLocation(export), moment, take_over)
    with pytest.raises(CrossfeedError) as failure:
        TableExporter(storage, "view", export, 1).export_latest_version()
    view.commit_changes(1, 1)
    TableExporter(storage, "view", export, 3).export_latest_version()
    check_history(export, view)
    assert failure.type is FencedError


def test_fenced_exporter_withdraws_no_claim(storage, view, export, monkeypatch):
    def take_over_before_another_claim():
        TableExporter(storage, "view", export, 2).export_latest_version()
        location.store.put("_crossfeed_table_other", b"")

    location = TableLocation(export)
    interrupt_marker_write(monkeypatch, location, "after", take_over_before_another_claim)
    with pytest.raises(FencedError):
        TableExporter(storage, "view", export, 1).export_latest_version()
    view.commit_changes(1, 1)
    TableExporter(storage, "view", export, 3).export_latest_version()
    check_history(export, view)


def test_other_clients_refuse_to_write_the_table(view, export, exporter):
    with pytest.raises(DeltaError, match="crossfeedExport"):
        write_deltalake(export.url, view.expected[1], mode="append")
    assert open_table(export).version() == 0


def test_commit_of_another_writer_is_not_overwritten(view, export, exporter):
    path = Path(export.url) / get_commit_name(1)
    path.write_text('{"commitInfo":{}}\n')
    for _ in range(2):
        view.commit_changes(1)
        with pytest.raises(ConfigError, match="another writer has committed version 1"):
            exporter.export_latest_version()
    assert path.read_text() == '{"commitInfo":{}}\n' and open_table(export).version() == 1


def test_corrupt_row_index_is_loaded_again(exporter, view, export, tmp_path):
    with use_cache_files(tmp_path):
        view.commit_changes(update_count=10)
        exporter.export_latest_version()
        view.commit_changes(update_count=10)
        for path in list_cache_files(tmp_path):
            np.memmap(path, mode="r+")[::5] ^= 1
        with pytest.raises(TransientError, match="is corrupt"):
            exporter.export_latest_version()
        exporter.export_latest_version()
    check_history(export, view)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the row index is rebuilt from every key file")
def test_successor_reads_only_the_changes_before_its_first_commit(storage, export, monkeypatch):
    view, file_count = RandomView(storage), 10
    view.commit_changes(10 * file_count)
    TableExporter(storage, "view", export, 1, FileLimits(row_count=10)).export_latest_version()
    view.commit_changes(delete_count=1)
    names, get = set(), LocalObjectStore.get
    monkeypatch.setattr(
        LocalObjectStore, "get", lambda self, name, *rest: names.add(name) or get(self, name, *rest)
    )
    TableExporter(storage, "view", export, 2, FileLimits(row_count=10)).export_latest_version()
    assert sum("keys-" in name for name in names) < file_count
