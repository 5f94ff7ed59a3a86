"""What the status shows after the coordinator's own restart or stall."""

import asyncio
import time
from types import SimpleNamespace

import pytest
import urllib3

from crossfeed.cluster.coordinator.nodes.membership import Membership
from crossfeed.cluster.coordinator.nodes.worker_pool import Worker
from crossfeed.config.monitoring import MonitoringConfig
from crossfeed.config.pipeline import Config
from crossfeed.model.addresses import Address
from crossfeed.monitoring import monitor as monitor_module
from crossfeed.monitoring.monitor import Monitor
from crossfeed.monitoring.node_history import NodeHistory
from crossfeed.monitoring.report import BuildStatus, NodeStatus, PipelineStatus
from crossfeed.monitoring.sampler import RateEstimator, StatusSampler
from crossfeed.monitoring.server import bind_server
from crossfeed.storage.metadata_store import ABSENT, SqliteMetadataStore
from crossfeed.storage.object_store import LocalObjectStore
from crossfeed.storage.pipeline_storage import PipelineStorage


def test_predecessor_at_the_same_address_is_lost():
    history = NodeHistory(
        PipelineStatus("id", 0, True, (), nodes=(NodeStatus("coordinator", "a:1", "", "1"),))
    )
    [role] = history.add_sample([NodeStatus("coordinator", "a:1", "", "2")], {}, 1)
    assert role.lost_count == 1
    assert [event.message for event in history.events] == ["coordinator joined: a:1", "coordinator lost: a:1"]


def test_only_nodes_that_stay_away_after_a_stall_are_lost():
    def list_nodes(port, *worker_names):
        workers = [NodeStatus("worker", name, "", f"{name}:{port}") for name in worker_names]
        return [NodeStatus("capture", f"c:{port}", "erp shard 0"), *workers]

    history = NodeHistory(None)
    history.add_sample(list_nodes(1, "a", "b"), {}, 0)
    history.add_sample([], {}, 10, has_stalled=True)
    history.add_sample(list_nodes(2, "a"), {}, 20)
    assert [event.message for event in history.events if event.time] == ["worker lost: b"]


def test_totals_from_before_a_stall_cause_no_spike():
    estimator = RateEstimator(10)
    rates = [estimator.add_sample(now, 100 * now) for now in range(20)]
    rates += [estimator.add_sample(now, 1900 if now < 52 else 100 * now, now >= 60) for now in range(50, 80)]
    assert max(rates) == rates[-1] == 100


@pytest.fixture
def storage(tmp_path):
    return PipelineStorage("id", SqliteMetadataStore(tmp_path / "metadata"), LocalObjectStore(tmp_path))


def create_monitor(storage):
    monitor = Monitor(lambda: Config.model_construct(sources={}, views={}), storage)
    monitor.attach_coordinator(Address("127.0.0.1", 1), lambda: Membership(1, 0, 0), lambda: storage.metadata)
    return monitor


@pytest.mark.parametrize(("sample_gap_seconds", "expected_lost_count"), [(1, 1), (30, 0)])
def test_monitor_notices_its_own_stall(storage, monkeypatch, sample_gap_seconds, expected_lost_count):
    clock, nodes = SimpleNamespace(time=time.time, monotonic=lambda: 0), [NodeStatus("worker", "a:1")]
    monkeypatch.setattr(monitor_module, "time", clock)
    monkeypatch.setattr(monitor_module, "list_nodes", lambda _: nodes)
    monitor = create_monitor(storage)
    monitor._publish_status()
    monitor._sample_status("")
    clock.monotonic = lambda: sample_gap_seconds
    nodes.clear()
    monitor._sample_status("")
    assert sum(role.lost_count for role in monitor.status.roles) == expected_lost_count


def test_monitor_continues_the_stored_status(storage, monkeypatch):
    served = BuildStatus("ids", 1, 7, "fresh", None, None, (), served_version=3)
    stored = monitor_module.encode_status(PipelineStatus("id", 0, True, (served,)))
    storage.metadata.compare_and_swap(monitor_module.STATUS_KEY, ABSENT, stored)
    committed = BuildStatus("ids", 1, 8, "fresh", None, None, ())
    monkeypatch.setattr(StatusSampler, "_describe_committed", lambda *_: [committed])
    monitor = create_monitor(storage)
    monitor._publish_status()
    monitor._sample_status("")
    assert monitor.status.views[0].last_served_version == 3


@pytest.mark.parametrize(
    ("is_lease_overdue", "has_lost_worker", "expected"),
    [(True, True, 503), (True, False, 200), (False, True, 200)],
)
def test_coordinator_that_may_have_a_successor_is_not_active(
    storage, is_lease_overdue, has_lost_worker, expected
):
    membership, monitor = Membership(2, 0, 0), create_monitor(storage)
    monitor._sample_status("")
    monitor.attach_coordinator(Address("127.0.0.1", 1), lambda: membership, lambda: storage.metadata)
    membership.workers = [Worker(SimpleNamespace(closed=asyncio.Event()), Address("a", i)) for i in range(2)]
    membership.refresh()
    if has_lost_worker:
        membership.workers.pop()
    membership.is_lease_overdue = is_lease_overdue
    with bind_server(MonitoringConfig(listen="127.0.0.1:0")) as server:
        status = urllib3.request("GET", f"{server.start_serving(monitor)}health/active").status
        server.shutdown()
    assert status == expected
