"""The deletion of the objects of builds that have left the catalog."""

import asyncio
from types import SimpleNamespace

from crossfeed.cluster.coordinator import role
from crossfeed.storage.metadata_store import SqliteMetadataStore
from crossfeed.storage.object_store import LocalObjectStore, ObjectStoreError
from crossfeed.storage.pipeline_storage import PipelineStorage
from crossfeed.storage.records import VIEW_RECORD_PREFIX, Catalog, get_view_key


class UnavailableStore(LocalObjectStore):
    remaining_failure_count = 2

    def delete(self, names):
        self.remaining_failure_count -= 1
        if self.remaining_failure_count >= 0:
            raise ObjectStoreError("the store is unavailable")
        super().delete(names)


def test_objects_of_a_view_that_was_removed_during_an_outage_are_deleted_after_it(tmp_path, monkeypatch):
    monkeypatch.setattr(role, "_DELETION_DELAY", 0.01)
    store = UnavailableStore(tmp_path / "objects")
    removed_name, later_name = (f"{get_view_key(build)}/layer" for build in (1, 2))
    for name in (removed_name, later_name):
        store.put(name, b"rows")
    storage = PipelineStorage("id", SqliteMetadataStore(tmp_path / "metadata"), store)
    coordinator = SimpleNamespace(_catalog=Catalog(next_build=2), _storage=storage)

    asyncio.run(role._ActiveCoordinator._delete_removed_groups(coordinator))

    assert store.list_names(VIEW_RECORD_PREFIX) == [later_name]
