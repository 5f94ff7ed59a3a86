"""Two machines with the same objects, each with its own metadata file."""

import shutil
import threading

import pytest

from crossfeed.cli.drop import drop_stored_state
from crossfeed.cli.restore import restore_metadata
from crossfeed.cluster.runtime.recovery import recover_if_outdated
from crossfeed.config.loader import load_config
from crossfeed.model.errors import ConfigError
from crossfeed.storage.history import OutdatedMetadataError, read_history_copy
from crossfeed.storage.marker import check_marker, has_object
from crossfeed.storage.object_store import MARKER_NAME
from crossfeed.storage.pipeline_storage import has_pipeline, open_storage
from crossfeed.storage.records import CATALOG_KEY, Catalog
from crossfeed.storage.two_phase_store import TwoPhaseMetadataStore
from tests.serving.gateway import store_record
from tests.storage.test_marker import load_storage_config


class Machines:
    """The first has run the pipeline, and `coordinator_store` is still open there."""

    def __init__(self, directory):
        self.first, self.second = (self._load_config(directory, name) for name in ("first", "second"))
        check_marker(storage := open_storage(self.first))
        self.objects = storage.objects
        self.coordinator_store = TwoPhaseMetadataStore(storage, "fence", 1)
        store_record(self.coordinator_store, CATALOG_KEY, Catalog(next_build=2))

    @staticmethod
    def _load_config(directory, name):
        (directory / name).mkdir()
        return load_storage_config(directory / name, directory / "data", "state")


@pytest.fixture
def machines(tmp_path, monkeypatch):
    monkeypatch.setattr("crossfeed.cluster.runtime.recovery.LEASE_DURATION", 0)
    monkeypatch.setattr("crossfeed.cluster.runtime.lease.LEASE_DURATION", 0)
    monkeypatch.setattr("crossfeed.storage.two_phase_store._MAX_UNCHECKED_GAP", 0)
    monkeypatch.setattr("crossfeed.storage.pipeline_guard._COPY_READ_TIMEOUT", 60)
    monkeypatch.setattr("crossfeed.storage.ownership._PROBE_TIMEOUT", 0)
    monkeypatch.setattr("crossfeed.cli.restore._check_logs_are_unread", lambda *_, **__: None)
    monkeypatch.setattr(
        "crossfeed.sources.postgres.source.PostgresSource.list_shards_with_logs", lambda _: []
    )
    for module in ("restore", "drop"):  # This process would keep the lock.
        monkeypatch.setattr(f"crossfeed.cli.{module}.acquire_file_lock", lambda *_: None)
    return Machines(tmp_path)


def test_replaced_machine_neither_commits_nor_recovers_until_it_is_restored(machines):
    restore_metadata(machines.second, None, print)
    copy = read_history_copy(machines.objects)
    with pytest.raises(OutdatedMetadataError):
        machines.coordinator_store.commit_transaction({}, {"views/builds/1": b""})
    with pytest.raises(ConfigError, match="has moved pipeline"):
        recover_if_outdated(open_storage(machines.first))
    assert read_history_copy(machines.objects) == copy
    restore_metadata(machines.first, None, print)
    assert recover_if_outdated(open_storage(machines.first)).first_epoch > copy.first_epoch
    with pytest.raises(ConfigError, match="has moved pipeline"):
        recover_if_outdated(open_storage(machines.second))


@pytest.mark.parametrize("has_metadata", [False, True])
def test_drop_on_a_replaced_machine_is_refused(machines, has_metadata):
    restore_metadata(machines.second, None, print)
    if not has_metadata:
        shutil.rmtree(machines.first.local_directory)
    with pytest.raises(ConfigError, match="has moved pipeline"):
        drop_stored_state(machines.first, None, (), print)
    assert has_object(machines.objects, MARKER_NAME)


def test_restore_is_refused_beside_an_idle_coordinator(machines, monkeypatch):
    def answer_probe(seconds):
        threads = set(threading.enumerate())
        machines.coordinator_store.answer_probe()
        for thread in set(threading.enumerate()) - threads:
            thread.join()

    monkeypatch.setattr("crossfeed.storage.ownership.time", type("Clock", (), {"sleep": answer_probe}))
    with pytest.raises(ConfigError, match="is running"):
        restore_metadata(machines.second, None, print)
    assert not has_pipeline(machines.second)


def test_restore_names_extra_buckets_if_the_marker_is_missing(machines):
    machines.objects.delete([MARKER_NAME])
    with pytest.raises(ConfigError, match=r"storage\.extra_buckets"):
        restore_metadata(machines.second, None, print)


def test_drop_of_an_unserved_view_is_refused(machines):
    path = machines.first.path
    path.write_text(f'{path.read_text()}\n[views.staged]\nsql = "SELECT id FROM east.orders"\nserved = false')
    with pytest.raises(ConfigError, match="served = false"):
        drop_stored_state(load_config(path), "staged", (), print)
