"""Files of a table's last version are deleted or damaged by another program."""

import re
import shutil
from pathlib import Path

import pytest
from deltalake.exceptions import DeltaError

from crossfeed.export.data_files import FileLimits
from crossfeed.export.exporter import TableExporter
from crossfeed.export.location import (
    LAST_CHECKPOINT_NAME,
    TableLocation,
    get_checkpoint_name,
    get_commit_name,
)
from crossfeed.model.errors import ConfigError, TransientError
from tests.export.readers import count_text_rows, read_with_deltalake
from tests.export.views import RandomView

pytestmark = [pytest.mark.integration, pytest.mark.slow]


@pytest.mark.parametrize("export", ["directory", "s3"], indirect=True)
@pytest.mark.parametrize("prefix", ["part", "deletion_vector"])
def test_table_that_has_lost_a_file_is_rewritten(storage, export, prefix):
    view = RandomView(storage)
    exporter = TableExporter(storage, "view", export, 1, FileLimits(row_count=10))
    for insert_count, delete_count in ((100, 0), (0, 1)):
        view.commit_changes(insert_count, delete_count=delete_count)
        exporter.export_latest_version()
    location = TableLocation(export)
    location.store.delete([max(name for name in location.list_files() if name.startswith(prefix))])
    for _ in range(2):  # The table has more files than one call checks.
        exporter.export_latest_version()
    assert count_text_rows(read_with_deltalake(export)) == count_text_rows(view.expected[view.version])


def test_lost_commit_is_published_again(storage, export):
    view = RandomView(storage)
    exporter = TableExporter(storage, "view", export, 1)
    for _ in range(2):
        view.commit_changes(10)
        exporter.export_latest_version()
    TableLocation(export).store.delete([get_commit_name(1)])
    exporter.export_latest_version()
    assert count_text_rows(read_with_deltalake(export)) == count_text_rows(view.expected[view.version])


DAMAGES = {
    "deleted": Path.unlink,
    "emptied": lambda path: path.write_bytes(b""),
    "overwritten": lambda path: path.write_bytes(b"\xff" * path.stat().st_size),
    "without_last_line": lambda path: path.write_bytes(b"".join(path.read_bytes().splitlines(True)[:-1])),
    "one_byte_changed": lambda path: path.write_bytes(
        re.sub(b'"part|"version|extendedFile', lambda match: match[0][:-1] + b"X", path.read_bytes(), count=1)
    ),
}


@pytest.mark.parametrize("is_restarted", [False, True])
@pytest.mark.parametrize("damage", DAMAGES)
@pytest.mark.parametrize(
    ("commit_count", "name"),
    [
        (3, get_commit_name(2)),
        (3, get_commit_name(1)),
        (3, get_checkpoint_name(0)),
        (3, LAST_CHECKPOINT_NAME),
        (1, get_checkpoint_name(0)),
    ],
)
def test_damaged_log_is_repaired_without_a_change_of_the_view(
    storage, export, commit_count, name, damage, is_restarted
):
    view, exporter = RandomView(storage), TableExporter(storage, "view", export, 1)
    for index in range(commit_count):
        view.commit_changes(10, delete_count=index)
        exporter.export_latest_version()
    DAMAGES[damage](Path(export.url, name))
    exporter = TableExporter(storage, "view", export, 2) if is_restarted else exporter
    for _ in range(2):
        exporter.export_latest_version()
        assert count_text_rows(read_with_deltalake(export)) == count_text_rows(view.expected[view.version])
        view.commit_changes(10)


def test_version_with_a_truncated_commit_cannot_be_read_after_the_repair(storage, export):
    view, exporter = RandomView(storage), TableExporter(storage, "view", export, 1)
    for _ in range(3):
        view.commit_changes(10, delete_count=0)
        exporter.export_latest_version()
    DAMAGES["without_last_line"](Path(export.url, get_commit_name(1)))
    exporter.export_latest_version()
    with pytest.raises(DeltaError):
        read_with_deltalake(export, version=1)


def test_head_that_another_writer_has_replaced_stops_the_export(storage, export):
    view, exporter = RandomView(storage), TableExporter(storage, "view", export, 1)
    view.commit_changes(10)
    exporter.export_latest_version()
    Path(export.url, get_commit_name(0)).write_text('{"commitInfo": {"timestamp": 1}}\n')
    with pytest.raises(ConfigError, match="another writer"):
        exporter.export_latest_version()


@pytest.mark.parametrize("prefix", ["part", "deletion_vector"])
def test_table_is_rewritten_once_the_exporter_reads_a_corrupt_file(storage, export, prefix):
    view = RandomView(storage)
    exporter = TableExporter(storage, "view", export, 1)
    for insert_count, delete_count in ((100, 0), (0, 1)):
        view.commit_changes(insert_count, delete_count=delete_count)
        exporter.export_latest_version()
    [path] = Path(export.url).glob(f"{prefix}*")
    path.write_bytes(b"\xff" * path.stat().st_size)
    view.commit_changes(delete_count=50)  # The exporter extends the vector, and then compacts the file.
    exporter.export_latest_version()
    assert count_text_rows(read_with_deltalake(export)) == count_text_rows(view.expected[view.version])


@pytest.fixture
def view_with_lost_state(storage, export):
    view = RandomView(storage)
    view.commit_changes(10)
    TableExporter(storage, "view", export, 1).export_latest_version()
    [path] = Path(export.url).glob("_crossfeed/state-*")
    path.unlink()
    view.commit_changes(10)
    return view


def test_lost_state_object_is_reported_with_a_remedy(storage, export, view_with_lost_state):
    view, exporter = view_with_lost_state, TableExporter(storage, "view", export, 2)
    with pytest.raises(TransientError, match=r"(?s)state-.*delete everything"):
        exporter.export_latest_version()
    shutil.rmtree(export.url)
    exporter.export_latest_version()
    assert count_text_rows(read_with_deltalake(export)) == count_text_rows(view.expected[view.version])


@pytest.mark.xfail(strict=True, raises=TransientError, reason="the list of files is not rebuilt from the log")
def test_table_that_has_lost_its_state_object_is_rewritten(storage, export, view_with_lost_state):
    view = view_with_lost_state
    TableExporter(storage, "view", export, 2).export_latest_version()
    assert count_text_rows(read_with_deltalake(export)) == count_text_rows(view.expected[view.version])
