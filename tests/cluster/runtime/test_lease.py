import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

from crossfeed.cluster.runtime.lease import Lease, is_partition_reported, report_partition
from crossfeed.model.errors import TransientError
from crossfeed.storage.metadata_store import SqliteMetadataStore
from crossfeed.storage.object_store import LocalObjectStore


class BlockedStore(LocalObjectStore):
    """Refuses writes for as long as `root` is a file, and counts its probes."""

    def __init__(self, root):
        super().__init__(root)
        root.touch()
        self.probes = threading.Semaphore(0)

    def probe_writes(self, size=1):
        self.probes.release()
        return super().probe_writes(size)


def test_lease_moves_only_to_a_standby_that_can_write(tmp_path):
    metadata = SqliteMetadataStore(tmp_path / "metadata")
    holder_store, standby_store = BlockedStore(tmp_path / "holder"), BlockedStore(tmp_path / "standby")
    holder, probe_count = Lease(metadata, "lease", store=holder_store), 0
    with ThreadPoolExecutor(1) as executor:
        standby = executor.submit(Lease, metadata, "lease", time_scale=5, store=standby_store)
        while not standby.done():
            with pytest.raises(TransientError, match="cannot write"):
                holder_store.put("views/manifest", b"")
            probe_count += standby_store.probes.acquire(timeout=0.1)
            if probe_count == 3 and (tmp_path / "standby").is_file():
                (tmp_path / "standby").unlink()
    standby.result().abandon()
    assert probe_count >= 3
    assert standby.result().epoch == holder.epoch + 1


def test_report_of_a_partition_concerns_one_epoch(tmp_path):
    metadata = SqliteMetadataStore(tmp_path / "metadata")
    assert not is_partition_reported(metadata, 2)
    for epoch in (2, 1):
        report_partition(metadata, epoch)
    assert [is_partition_reported(metadata, epoch) for epoch in (1, 2, 3)] == [False, True, False]
