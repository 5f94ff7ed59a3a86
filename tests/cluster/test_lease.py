import threading
from concurrent.futures import ThreadPoolExecutor

from crossfeed.cluster.lease import Lease, is_partition_reported, report_partition
from crossfeed.storage.metadata_store import SqliteMetadataStore


def test_offered_lease_moves_only_to_a_standby_that_can_work(tmp_path):
    metadata = SqliteMetadataStore(tmp_path / "metadata")
    probes, has_recovered = threading.Semaphore(0), threading.Event()

    def can_work():
        probes.release()
        return has_recovered.is_set()

    holder = Lease(metadata, "lease")
    holder.is_offered = True
    with ThreadPoolExecutor(1) as executor:
        standby = executor.submit(Lease, metadata, "lease", time_scale=3, can_work=can_work)
        has_declined = all(probes.acquire(timeout=60) for _ in range(3))
        has_recovered.set()
        assert standby.result(timeout=60).epoch == holder.epoch + 1
    standby.result().abandon()
    assert has_declined


def test_report_of_a_partition_concerns_one_epoch(tmp_path):
    metadata = SqliteMetadataStore(tmp_path / "metadata")
    assert not is_partition_reported(metadata, 2)
    for epoch in (2, 1):
        report_partition(metadata, epoch)
    assert [is_partition_reported(metadata, epoch) for epoch in (1, 2, 3)] == [False, True, False]
