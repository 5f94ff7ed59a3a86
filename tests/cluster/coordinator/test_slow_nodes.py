"""A role leaves a slow node only for a node that is much faster."""

import asyncio
import itertools
import queue
import threading

import pytest

from crossfeed.cluster.coordinator.nodes.membership import Membership
from crossfeed.cluster.coordinator.nodes.stragglers import StragglerDetector
from crossfeed.cluster.coordinator.nodes.worker_pool import Worker
from crossfeed.cluster.runtime.health import measure_delay
from crossfeed.cluster.runtime.lease import Lease, get_min_tenure
from crossfeed.cluster.runtime.node import ignore_message
from crossfeed.cluster.transport.messages import NodeProbed, ProbeNode, ReplicaActivity, ReplicaId
from crossfeed.cluster.transport.network import Network
from crossfeed.config.pipeline import ClusterConfig
from crossfeed.model.addresses import Address
from crossfeed.storage.etcd import EtcdMetadataStore
from crossfeed.storage.metadata_store import SqliteMetadataStore
from crossfeed.storage.object_store import LocalObjectStore
from crossfeed.storage.owned_record import read_record
from crossfeed.storage.pipeline_storage import PipelineStorage
from crossfeed.storage.records import LeaseRecord
from crossfeed.storage.s3 import S3ObjectStore
from crossfeed.testbed.proxy import Proxy
from tests.waiting import wait_until

pytestmark = pytest.mark.integration


class WaitingStore(LocalObjectStore):
    def get_wait_seconds(self):
        return 0.5


class ScriptedProbe:
    """Reports about `delay`. Like real measurements, no two results are equal."""

    def __init__(self, delay):
        self.delay, self.call_count = delay, 0

    def __call__(self):
        self.call_count += 1
        return self.delay + self.call_count * 1e-6


def test_probe_measures_the_delay_of_both_stores(tmp_path, etcd, minio):
    with Proxy(etcd.members[0].port) as etcd_proxy, Proxy(minio.port) as minio_proxy:
        options = minio.options | {"endpoint": minio_proxy.rewrite_url(minio.endpoint)}
        metadata = EtcdMetadataStore([etcd_proxy.rewrite_url(etcd.urls[0])], "probe")
        storage = PipelineStorage("pipeline", metadata, S3ObjectStore(minio.url, options))
        for proxy in (etcd_proxy, minio_proxy):
            proxy.set_delay(1)
            assert measure_delay(storage, tmp_path) > 0.5
            proxy.set_delay(0)


def test_lease_stays_while_the_standby_is_slow_too(tmp_path):
    metadata, store = SqliteMetadataStore(tmp_path / "metadata"), WaitingStore(tmp_path)
    standby_probe, successors = ScriptedProbe(0.3), queue.SimpleQueue()
    holder = Lease(metadata, "lease", store=store, measure_delay=ScriptedProbe(1.0))

    def wait_for_lease():
        successors.put(Lease(metadata, "lease", time_scale=5, store=store, measure_delay=standby_probe))

    threading.Thread(target=wait_for_lease, daemon=True).start()
    wait_until(lambda: standby_probe.call_count >= 3)
    holder.check()
    standby_probe.delay = 0.1
    successor = successors.get()
    assert (successor.epoch, read_record(metadata, "lease", LeaseRecord).move_count) == (2, 1)
    successor.abandon()


def test_role_that_slows_every_holder_moves_at_most_six_times_in_an_hour():
    move_times = itertools.accumulate(map(get_min_tenure, range(100)))
    assert sum(seconds < 3600 for seconds in move_times) == 6


@pytest.mark.parametrize(
    ("delays", "busy_times", "expected"),
    [
        ([0.05, 0.05, 1.0], [0.5, 0.5, 10], [2]),
        ([0.5, 0.5, 1.0], [5, 5, 10], []),
        pytest.param([0.05, 0.05, 1.0], [1, 9, 5], [2], id="slow worker has the median busy time"),
    ],
)
def test_worker_is_demoted_only_if_others_are_much_faster(delays, busy_times, expected):
    membership, probe_counts = Membership(len(delays), 1, 0.0), [0] * len(delays)

    def create_handler(index):
        async def handle_message(connection, message, payload):
            if not isinstance(message, ProbeNode):
                return ReplicaActivity(busy_seconds=busy_times[index])
            probe_counts[index] += 1
            return NodeProbed(delays[index])

        return handle_message

    async def report_late_steps():
        network, detector = Network(ClusterConfig(), "pipeline"), StragglerDetector(membership)
        for index in range(len(delays)):
            address = await network.listen(Address("127.0.0.1", 0), None, create_handler(index))
            membership.workers.append(Worker(await network.connect(address, ignore_message), address))
        membership.quarantine_worker(membership.workers[0].address)  # As after a slow worker's report.
        task = asyncio.create_task(detector.run())
        while probe_counts[2] < 3:
            detector.report_late_step(dict.fromkeys(membership.workers, ReplicaId(1, 1, 0)))
            await asyncio.sleep(0.05)
        task.cancel()

    asyncio.run(report_late_steps())
    assert [index for index, item in enumerate(membership.workers) if membership.is_demoted(item)] == expected
    assert (membership.workers[0].quarantined_until == 0) == bool(expected)
