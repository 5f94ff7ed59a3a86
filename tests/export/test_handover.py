"""The exporter's lease leaves a process that cannot reach the object store."""

import queue
import threading
from types import SimpleNamespace

from crossfeed.cluster.runtime.lease import EXPORTER_LEASE_KEY, Lease
from crossfeed.export.role import _export_tables
from crossfeed.storage.metadata_store import SqliteMetadataStore
from crossfeed.storage.object_store import LocalObjectStore, ObjectStoreError
from crossfeed.storage.pipeline_storage import PipelineStorage
from crossfeed.storage.records import FORMAT_VERSION, PIPELINE_KEY, PipelineRecord
from tests.serving.gateway import store_record
from tests.waiting import wait_until


class UnreachableStore(LocalObjectStore):
    has_failed = False

    def get(self, name, offset=0, size=None):
        self.has_failed = True
        raise ObjectStoreError("the store does not answer")

    def has_failed_recently(self):
        return self.has_failed

    def probe_writes(self, size=1):
        return False


def test_standby_takes_over_from_an_exporter_without_the_object_store(tmp_path):
    metadata, successors = SqliteMetadataStore(tmp_path / "metadata"), queue.Queue()
    watcher = SimpleNamespace(
        config=SimpleNamespace(exports={}), file_config=SimpleNamespace(exports={"v": 1})
    )
    store_record(metadata, PIPELINE_KEY, PipelineRecord(FORMAT_VERSION, "id", ""))
    storage = PipelineStorage("id", metadata, UnreachableStore(tmp_path))
    holder = threading.Thread(target=_export_tables, args=(storage, watcher, {}), daemon=True)
    holder.start()
    wait_until(lambda: metadata.get(EXPORTER_LEASE_KEY))
    threading.Thread(
        target=lambda: successors.put(Lease(metadata, EXPORTER_LEASE_KEY, store=LocalObjectStore(tmp_path))),
        daemon=True,
    ).start()
    try:
        successor = successors.get(timeout=30)
    finally:
        watcher.file_config.exports = {}
    successor.abandon()
    holder.join()
    metadata.delete(EXPORTER_LEASE_KEY)  # Ends any renewals.
    assert successor.epoch == 2
