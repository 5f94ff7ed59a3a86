"""The order of the migration's steps, through crashes and concurrent starts."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from crossfeed.config.loader import load_config
from crossfeed.migration.runner import open_migrated_storage
from crossfeed.model.errors import ConfigError, TransientError
from crossfeed.storage.metadata_store import ABSENT
from crossfeed.storage.pipeline_storage import open_storage
from tests.stored_formats.archive import extract_archive


@pytest.fixture
def config(tmp_path):
    extract_archive("format-1", tmp_path)
    return load_config(tmp_path / "crossfeed.toml")


def test_migration_continues_at_the_step_that_failed(config):
    def fail_once(*_):
        calls.append("second")
        if calls.count("second") == 1:
            raise TransientError("the store is unavailable")

    calls = []
    steps = [lambda *_: calls.append("first"), fail_once]
    with pytest.raises(TransientError):
        open_migrated_storage(config, steps)
    with pytest.raises(ConfigError, match="has not been migrated"):
        open_storage(config)
    open_migrated_storage(config, steps)
    assert calls == ["first", "second", "second"]


def test_concurrent_starts_return_only_after_the_last_step(config):
    def start_node(_):
        steps = [lambda _, storage: storage.metadata.compare_and_swap("migrated", ABSENT, b"yes")]
        return open_migrated_storage(config, steps).metadata.get("migrated").value

    with ThreadPoolExecutor(4) as executor:
        assert list(executor.map(start_node, range(4))) == [b"yes"] * 4


def test_paused_process_cannot_write_after_its_step_has_ended(config):
    def write_after_pause(_, storage):
        storage.metadata.delete("leases/migration-0")  # The lease expires during the pause.
        open_migrated_storage(config, [lambda *_: None])
        storage.metadata.compare_and_swap("stale", ABSENT, b"")

    assert open_migrated_storage(config, [write_after_pause]).metadata.get("stale") is None
