"""Objects and metadata that do not belong together."""

import shutil

import msgspec
import pytest

from crossfeed.config.loader import load_config
from crossfeed.model.errors import ConfigError, TransientError
from crossfeed.storage.marker import StorageMismatchError, check_marker
from crossfeed.storage.metadata_store import ABSENT
from crossfeed.storage.pipeline_storage import open_existing_storage, open_storage
from crossfeed.storage.records import CaptureRecord, ShardId
from crossfeed.storage.segments import Stream
from tests.cli.support import write_config


def load_storage_config(directory, url, local_directory=None):
    settings = f'[storage]\nurl = "{url}"\n'
    settings += f'local_directory = "{local_directory}"' if local_directory else ""
    sources, views = {"east": "postgresql://127.0.0.1/east"}, {"ids": "SELECT id FROM east.orders"}
    return load_config(write_config(directory, sources, views, settings))


def register_segment(storage):
    key = ShardId("east", 0).key
    log = Stream(f"{key}/log", ((0, 1),), next_sequence=1)
    storage.objects.put(log.get_name(0), b"segment")
    record = CaptureRecord(1, log, Stream(f"{key}/state"))
    storage.metadata.compare_and_swap(key, ABSENT, msgspec.msgpack.encode(record))


@pytest.mark.parametrize("has_marker", [True, False])
def test_store_without_the_registered_objects_is_refused(tmp_path, has_marker):
    storage = open_storage(load_storage_config(tmp_path, "volume", "state"))
    if has_marker:
        check_marker(storage)
    register_segment(storage)
    other = open_storage(load_storage_config(tmp_path, "mount_point", "state"))
    for _ in range(2):
        with pytest.raises(StorageMismatchError):
            check_marker(other)
        other.objects.put("probes/0", b"probe")
    check_marker(storage)


@pytest.mark.parametrize("open_pipeline", [open_storage, open_existing_storage])
@pytest.mark.parametrize("first_directory", [None, "small_disk"])
def test_local_directory_without_the_metadata_file_is_refused(tmp_path, first_directory, open_pipeline):
    register_segment(storage := open_storage(load_storage_config(tmp_path, "data", first_directory)))
    with pytest.raises(ConfigError, match=r"metadata\.sqlite3"):
        open_pipeline(load_storage_config(tmp_path, "data", "large_disk"))
    (tmp_path / "large_disk").mkdir()
    for path in (tmp_path / (first_directory or "data")).glob("metadata.sqlite3*"):
        path.rename(tmp_path / "large_disk" / path.name)
    assert (
        open_pipeline(load_storage_config(tmp_path, "data", "large_disk")).pipeline_id == storage.pipeline_id
    )


@pytest.mark.parametrize("open_pipeline", [open_storage, open_existing_storage])
def test_empty_metadata_file_beside_objects_is_refused(tmp_path, open_pipeline):
    register_segment(open_storage(load_storage_config(tmp_path, "data", "state")))
    (tmp_path / "data" / "metadata.sqlite3").touch()
    with pytest.raises(ConfigError, match="has no pipeline, but"):
        open_pipeline(load_storage_config(tmp_path, "data"))


def test_empty_mount_point_is_not_taken_for_a_new_pipeline(tmp_path):
    config = load_storage_config(tmp_path, "data")
    check_marker(storage := open_storage(config))
    register_segment(storage)
    (tmp_path / "data").rename(tmp_path / "unmounted")
    (tmp_path / "data").mkdir()
    with pytest.raises((ConfigError, StorageMismatchError)):
        check_marker(open_storage(config))


def test_deleted_directory_is_created_again_only_beside_the_marker(tmp_path):
    check_marker(storage := open_storage(load_storage_config(tmp_path, "volume", "state")))
    root = tmp_path / "volume" / storage.pipeline_id
    for name in ("log/1", "log/2"):
        storage.objects.put(name, b"segment")
        shutil.rmtree(root / "log")
    (root / "marker").unlink()
    with pytest.raises(TransientError, match="cannot write"):
        storage.objects.put("log/3", b"segment")


def test_unwritable_id_file_is_kept_in_the_state_directory(tmp_path, monkeypatch):
    """A directory of the id file's name stands for a read-only directory, in which root could write."""
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path / "user_state"))
    (tmp_path / "crossfeed.pipeline").mkdir()
    open_storage(config := load_storage_config(tmp_path, "data"))
    (tmp_path / "data").rename(tmp_path / "unmounted")
    with pytest.raises(ConfigError, match="user_state"):
        open_storage(config)


def test_id_file_does_not_refuse_other_storage(tmp_path):
    first = open_storage(load_storage_config(tmp_path, "first"))
    assert open_storage(load_storage_config(tmp_path, "second")).pipeline_id != first.pipeline_id


def test_users_file_with_the_id_files_name_is_kept(tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path / "user_state"))
    (user_path := tmp_path / "crossfeed.pipeline").write_text("pipeline { agent any }")
    open_storage(config := load_storage_config(tmp_path, "data"))
    assert user_path.read_text() == "pipeline { agent any }"
    (tmp_path / "data").rename(tmp_path / "unmounted")
    with pytest.raises(ConfigError, match="user_state"):
        open_storage(config)
