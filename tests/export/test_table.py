"""The contents, cost and retention of an exported table."""

import json
from pathlib import Path

import pyarrow.parquet as pq
import pytest

from crossfeed.export.data_files import FileLimits
from crossfeed.export.exporter import TableExporter
from tests.export.readers import READERS, count_text_rows, open_table, read_history, read_with_deltalake
from tests.export.views import RandomView

pytestmark = [pytest.mark.integration, pytest.mark.slow]


def get_size(export, pattern="**/*.*"):
    return sum(path.stat().st_size for path in Path(export.url).glob(pattern))


@pytest.mark.parametrize("export", ["directory", "s3"], indirect=True)
def test_retained_versions_stay_exact_through_compaction_and_garbage_collection(storage, export):
    view, now, committed_at = RandomView(storage), 0.0, {}
    view.commit_changes(2000)
    for step in range(18):
        if step % 7 == 0:
            exporter = TableExporter(storage, "view", export, step, FileLimits(500), *[lambda: now] * 2)  # noqa: B023
        now += 50
        view.commit_changes(20, 100, 20, changed_customer=step % 5 if step % 3 == 0 else None)
        view.commit_changes(5, 50, 5)
        assert exporter.export_latest_version()
        committed_at[view.version] = now

    history = read_history(export)
    retained = {entry["version"] for entry in history.values()}
    assert {version for version, time in committed_at.items() if now - time <= 300} <= retained
    assert now - committed_at[min(retained)] <= 600
    for number, entry in history.items():
        position = {"source": "erp", "shard": 0, "generation": 1, "position": str(entry["version"])}
        assert entry["positions"] == [position]
        expected = count_text_rows(view.expected[entry["version"]])
        for read_rows in READERS if number in (min(history), max(history) - 1, max(history)) else READERS[:1]:
            assert count_text_rows(read_rows(export, number)) == expected, (read_rows, number)
    table = open_table(export)
    assert "OPTIMIZE" in {entry["operation"] for entry in table.history()}
    assert table.transaction_version("crossfeed") == view.version
    row_counts = table.get_add_actions()["num_records"].to_pylist()
    assert len(row_counts) < 25 and sum(row_counts) < 2000 / 0.6


def test_checkpoint_has_the_tombstones_that_have_not_expired(storage, export):
    def describe_removal(action):
        vector = action.get("deletionVector") or {}
        return action["deletionTimestamp"], action["path"], vector.get("pathOrInlineDv"), vector.get("offset")

    view, now, removals, checked_paths = RandomView(storage), 0.0, set(), set()
    view.commit_changes(2000)
    for step in range(25):
        if step % 5 == 0:
            exporter = TableExporter(storage, "view", export, step, FileLimits(500), *[lambda: now] * 2)  # noqa: B023
        now += 35
        view.commit_changes(5, 50, 5)
        exporter.export_latest_version()
        for path in Path(export.url).glob("_delta_log/*.json"):
            actions = map(json.loads, path.read_text().splitlines())
            removals |= {describe_removal(action["remove"]) for action in actions if "remove" in action}
        for path in set(Path(export.url).glob("_delta_log/*.parquet")) - checked_paths:
            checked_paths.add(path)
            tombstones = sorted(map(describe_removal, pq.read_table(path)["remove"].drop_null().to_pylist()))
            assert tombstones == sorted(item for item in removals if item[0] > 1000 * (now - 300))
    assert len(checked_paths) > 2 and 0 < len(tombstones) < len(removals)


def test_table_declares_its_current_retention(storage, export):
    view = RandomView(storage)
    for epoch, seconds in enumerate((300, 900)):
        view.commit_changes(5)
        config = export.model_copy(update={"retention_seconds": seconds})
        TableExporter(storage, "view", config, epoch).export_latest_version()
        properties = open_table(export).metadata().configuration
        assert properties["delta.deletedFileRetentionDuration"] == f"interval {seconds} seconds"


def test_small_change_writes_little(storage, export):
    view = RandomView(storage)
    view.commit_changes(100_000)
    exporter = TableExporter(storage, "view", export, 1)
    exporter.export_latest_version()
    size = get_size(export)
    view.commit_changes(10, 10, 10)
    TableExporter(storage, "view", export, 2).export_latest_version()
    assert get_size(export) - size < size / 50


def test_unchanged_view_gets_no_commit(storage, export):
    view, exporter = RandomView(storage), TableExporter(storage, "view", export, 1)
    assert not exporter.export_latest_version()
    view.commit_changes(10)
    for _ in range(3):
        assert exporter.export_latest_version()
    assert open_table(export).version() == 0


def test_emptied_table_keeps_no_rows_on_disk_and_keeps_other_files(storage, export):
    view, now = RandomView(storage), 0.0
    exporter = TableExporter(storage, "view", export, 1, monotonic_clock=lambda: now)
    for changes in ({}, {"insert_count": 50}, {"delete_count": 10}, {"delete_count": 40}):
        view.commit_changes(**changes)
        exporter.export_latest_version()
    other_path = Path(export.url) / "part-00000000-0000-4000-8000-000000000000.csv"
    other_path.write_text("a user's file")
    for _ in range(2):
        assert get_size(export, "*.parquet")
        now += 300
        exporter.export_latest_version()
    assert not get_size(export, "*.parquet") + get_size(export, "*.bin") + get_size(export, "*/keys-*")
    assert other_path.exists()
    for read_rows in READERS:
        assert read_rows(export).shape == (0, 3)


def test_files_are_collected_although_no_exporter_runs_for_the_whole_retention(storage, export):
    view, now = RandomView(storage), 0.0
    for changes in ({"insert_count": 50}, {"delete_count": 50}, *[{}] * 10):
        view.commit_changes(**changes)
        TableExporter(storage, "view", export, 1).export_latest_version()
    for epoch in (2, 3):
        assert get_size(export, "*.parquet")
        exporter = TableExporter(storage, "view", export, epoch, monotonic_clock=lambda: now)  # noqa: B023
        now += 200
        exporter.export_latest_version()
    assert not get_size(export, "*.parquet")


def test_files_are_collected_after_a_clock_that_was_ahead_is_corrected(storage, export):
    view, now = RandomView(storage), 86_400.0
    exporter = TableExporter(
        storage, "view", export, 1, clock=lambda: now, monotonic_clock=lambda: now % 86_400
    )
    view.commit_changes(insert_count=50)
    exporter.export_latest_version()
    view.commit_changes(delete_count=50)
    for index in range(3):
        assert get_size(export, "*.parquet")
        now = 300.0 * index
        exporter.export_latest_version()
    assert not get_size(export, "*.parquet")


def test_clock_that_is_briefly_behind_expires_no_version(storage, export):
    view, now = RandomView(storage), 86_400.0
    exporter = TableExporter(storage, "view", export, 1, clock=lambda: now)
    for _ in range(12):
        view.commit_changes(insert_count=1)
        exporter.export_latest_version()
    for offset in (-30_000, 30_000):
        now += offset
        exporter.export_latest_version()
    assert read_with_deltalake(export, 0).num_rows == 1


@pytest.mark.parametrize("has_takeover", [False, True])
def test_clock_that_steps_forward_expires_no_version(storage, export, has_takeover):
    view, now = RandomView(storage), 86_400.0
    exporter = TableExporter(storage, "view", export, 1, clock=lambda: now)
    for _ in range(12):
        view.commit_changes(insert_count=1)
        exporter.export_latest_version()
    now += 30_000
    if has_takeover:
        exporter = TableExporter(storage, "view", export, 2, clock=lambda: now)
    exporter.export_latest_version()
    assert read_with_deltalake(export, 0).num_rows == 1


def test_edited_view_replaces_rows_and_schema_in_one_commit(storage, export):
    old, exporter = RandomView(storage), TableExporter(storage, "view", export, 1)
    for _ in range(2):
        old.commit_changes(100, 10)
        exporter.export_latest_version()
    new = RandomView(storage, ("id", "tier", "amount"), build=2, offset=5)
    for _ in range(2):
        new.commit_changes(30, 10)
        exporter.export_latest_version()
    assert count_text_rows(read_with_deltalake(export, 1)) == count_text_rows(old.expected[2])
    assert count_text_rows(read_with_deltalake(export, 2)) == count_text_rows(new.expected[1])
    for read_rows in READERS:
        rows = read_rows(export)
        assert rows.column_names == ["id", "tier", "amount"]
        assert count_text_rows(rows) == count_text_rows(new.expected[2])
