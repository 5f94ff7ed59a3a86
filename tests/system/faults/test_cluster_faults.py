"""Faults in a real cluster under a small load. One file, so that only one cluster runs at a time."""

import os
import signal
import sys
from pathlib import Path

import msgspec
import pytest

from crossfeed.model.addresses import Address
from crossfeed.testbed.deployments.local_cluster import FaultScenario, run_fault_test
from crossfeed.testbed.faults.cluster import ENTRY_POINT
from crossfeed.testbed.faults.matrix import FaultSpec
from crossfeed.testbed.faults.network import find_missing_prerequisite
from crossfeed.testbed.freight.tables import FreightSize
from crossfeed.testbed.load.generator import LoadRates
from crossfeed.testbed.runner.history import MAX_LAG_SECONDS, History
from crossfeed.testbed.runner.scenario import EXTRA_VIEWS
from crossfeed.testbed.servers.process import GuardedProcess
from tests.waiting import wait_until

pytestmark = [pytest.mark.system, pytest.mark.slow]

FAILOVER_SECONDS = 6  # Longer than both the lease and the silence after which a peer counts as lost.


def check_faults(directory, faults, size=None, **options):
    scenario = FaultScenario(
        faults=[[FaultSpec.parse(text, FAILOVER_SECONDS)] for text in faults],
        size=size or FreightSize(),
        load=LoadRates(),
        worker_count=2,
        log_directory=directory / "logs",
        **options,
    )
    _, result = run_fault_test(scenario, directory)
    return result


def check_planted_bug(directory, bug_name, *faults):
    entry_point = [sys.executable, str(Path(__file__).with_name("planted_bugs.py")), bug_name]
    return check_faults(directory, faults, entry_point=entry_point)


def read_logs(directory, group=""):
    return "".join(path.read_text() for path in (directory / "logs").glob(f"{group}*.log"))


def assert_correct(result, fault_count):
    """The limits below the promised 60 s depend on the machine, and are left to `crossfeed fault-test`."""
    assert result.violated_promises <= {"freshness"}, result.format_text()
    assert max(lag.max_seconds for lag in result.lags) <= MAX_LAG_SECONDS, result.format_text()
    assert len(result.lags) == fault_count + 1
    assert result.checked_sample_count > fault_count


def test_crashes_and_pauses_change_no_answer(tmp_path):
    faults = ["pause:coordinator", "pause:capture-erp", "empty-disk:worker:0", "old-disk:gateway:0"]
    faults += ["kill:etcd:2", "kill:all-minio:2"]
    assert_correct(check_faults(tmp_path, faults), len(faults))


def test_layered_group_keeps_common_positions_through_query_nodes(tmp_path):
    faults = ["kill:coordinator", "empty-disk:worker:0", "kill:query:2", "kill:capture-tms:2"]
    options = {"group_name": "freight", "extra_views": EXTRA_VIEWS, "query_shard_count": 2}
    assert_correct(check_faults(tmp_path, faults, **options), len(faults))


def test_subscribers_and_defined_views_are_exact_after_a_fault_in_the_backfill(tmp_path):
    options = {"phase": "backfill", "group_name": "freight", "has_subscribers": True, "defines_views": True}
    assert_correct(check_faults(tmp_path, ["kill:coordinator:1"], FreightSize(orders=50_000), **options), 1)
    history = msgspec.json.decode((tmp_path / "logs/history.json").read_bytes(), type=History)
    assert not any(read.rows for read in history.reads if read.completed_at < history.faults[0].started_at)
    assert history.definition_reads
    assert len({item.expected_view_name for item in history.subscriptions if item.versions}) == 3


def test_partitions_change_no_answer(tmp_path):
    if reason := find_missing_prerequisite():
        pytest.skip(reason)
    faults = ["drop-received:one-of-each", "partition-except-etcd:coordinator:10"]
    faults += ["partition-from-coordinator:capture-erp:12"]
    result = check_faults(tmp_path, faults)
    assert_correct(result, len(faults))
    logs = read_logs(tmp_path)
    assert "no other node can reach this coordinator" in logs
    assert "handing over, because this process cannot reach the coordinator" in logs


def test_role_moves_to_a_standby_that_reaches_what_it_cannot(tmp_path):
    if reason := find_missing_prerequisite():
        pytest.skip(reason)
    faults = [
        "partition-from-workers:coordinator",
        "partition-from-minio:capture-erp",
        "partition-from-minio:worker",
        "partition-from-minio:coordinator",
    ]
    assert_correct(check_faults(tmp_path, faults, holds_until_fresh=True), len(faults))
    assert "most workers cannot reach this coordinator" in read_logs(tmp_path, "coordinator")
    assert "waiting as a standby: another process has taken over" in read_logs(tmp_path, "capture-erp")


def test_slow_nodes_change_no_answer(tmp_path):
    faults = ["slow:coordinator:10", "slow:capture-erp:10", "slow:worker:10"]
    assert_correct(check_faults(tmp_path, faults), len(faults))


def test_lease_moves_from_a_slow_node_to_its_standby(tmp_path):
    faults = ["slow:coordinator:0", "slow:capture-erp:0"]
    assert_correct(check_faults(tmp_path, faults, holds_until_takeover=True), len(faults))


def test_export_stays_exact_with_the_sources_on_another_host(tmp_path, request):
    if reason := find_missing_prerequisite():
        pytest.skip(reason)
    # No other test listens on this loopback address.
    address, log_path = Address("127.0.3.1", 11000 + 5 * (os.getpid() % 200)), tmp_path / "sources.log"
    with log_path.open("wb") as log_file:
        host = GuardedProcess(
            [*ENTRY_POINT, "fault-test-sources", "--listen", str(address)], stdout=log_file, stderr=log_file
        )
    request.addfinalizer(lambda: host.stop(signal.SIGTERM, 60))
    wait_until(lambda: "Waiting for a fault test" in log_path.read_text())
    faults = ["pause:exporter", "partition:exporter", "kill:everything:1"]
    result = check_faults(tmp_path, faults, has_export=True, source_host=address)
    assert_correct(result, len(faults))
    assert result.export.checked_sample_count > 1


def test_gateway_discards_a_corrupt_cache(tmp_path):
    assert_correct(check_faults(tmp_path, ["corrupt-cache:gateway:1"], FreightSize(orders=100_000)), 1)
    assert "is corrupt, and is discarded" in read_logs(tmp_path, "gateway")


def test_checker_finds_early_acknowledgement(tmp_path):
    result = check_planted_bug(tmp_path, "early_acknowledgement", "kill:all-minio:3")
    assert "exact_contents" in result.violated_promises, result.format_text()


def test_checker_finds_missing_fencing(tmp_path):
    result = check_planted_bug(tmp_path, "no_fencing", "pause:capture-tms:12", "kill:capture-tms:3")
    assert "exact_contents" in result.violated_promises, result.format_text()


def test_checker_finds_stale_gateway(tmp_path):
    result = check_planted_bug(tmp_path, "stale_gateway", "pause:gateway:4")
    assert "monotonic_reads" in result.violated_promises, result.format_text()
