"""`crossfeed run` through SIGKILL. The tests share the stores and the pipeline's storage."""

import subprocess
import sys

import pytest
import valkey

from crossfeed.config.loader import load_config
from crossfeed.storage.manifest import read_manifest
from crossfeed.storage.pipeline_storage import open_storage
from crossfeed.storage.records import VIEW_RECORD_PREFIX, read_view_snapshot
from crossfeed.testbed.environment import FreightEnvironment
from crossfeed.testbed.freight.tables import FreightSize
from crossfeed.testbed.load.generator import LoadRates
from crossfeed.testbed.pipeline import Pipeline
from tests.sources.valkey.support import count_calls
from tests.system.pipeline.checks import SampleLog
from tests.waiting import wait_for_exit, wait_until

pytestmark = [pytest.mark.system, pytest.mark.slow]


@pytest.fixture(scope="module")
def environment():
    with FreightEnvironment(FreightSize(orders=20_000, shipments=6_000)) as environment:
        environment.write_config()
        yield environment


@pytest.fixture
def large_environment():
    """Idle capture receives up to 2.5 KB/s, so the backfill must be larger than minutes of that."""
    with FreightEnvironment(FreightSize(orders=100_000, shipments=40_000)) as environment:
        environment.write_config()
        yield environment


def count_egress(environment):
    return {name: proxy.get_byte_counts().from_server for name, [proxy] in environment.proxies.items()}


def read_valkey_counters(environment):
    """Return the number of scanned pages, and the bytes that replication has sent."""
    with valkey.from_url(environment.servers["crm"][0].url) as client:
        return count_calls(client, "scan"), client.info("stats")["total_net_repl_output_bytes"]


def test_restart_with_another_worker_count_reads_no_rows_again(large_environment):
    environment = large_environment
    with Pipeline(environment.config_path, worker_count=2) as pipeline:
        before = SampleLog(environment, pipeline).read_view("freight")
    backfill_bytes = count_egress(environment)
    scan_count_before, replicated_bytes_before = read_valkey_counters(environment)
    with Pipeline(environment.config_path, worker_count=3) as pipeline:
        log = SampleLog(environment, pipeline)
        assert log.read_view("freight").rows == before.rows
        with environment.create_load(LoadRates(10, 5, 2, 1, 1), duration_seconds=2) as load:
            load.wait_until_finished()
        log.check_all()
    restart_bytes = {name: count - backfill_bytes[name] for name, count in count_egress(environment).items()}
    # One minute of Valkey's replies to INFO is as large as its backfill, so they are excluded.
    scan_count, replicated_bytes = read_valkey_counters(environment)
    assert scan_count == scan_count_before > 0
    restart_bytes["crm"] = replicated_bytes - replicated_bytes_before
    for source, byte_count in restart_bytes.items():
        assert byte_count < backfill_bytes[source] / 3, source


def test_each_role_and_then_every_process_is_killed_under_load(environment):
    with Pipeline(environment.config_path) as pipeline:
        log = SampleLog(environment, pipeline)
        with environment.create_load():
            log.read_new_versions("freight", 3)
            for role in ("capture", "worker", "coordinator", "gateway", "compactor"):
                processes = pipeline.get_role_processes()[role]
                pipeline.kill_role(role)
                wait_for_exit(processes)
                log.read_new_versions("freight", 5)
            pipeline.kill()
            pipeline.start()
            log.read_new_versions("freight", 5)
        log.check_all()


def test_compaction_and_garbage_collection_remove_old_objects(environment):
    environment.write_config()
    storage = open_storage(load_config(environment.config_path))

    def list_changing_objects():
        prefixes = (VIEW_RECORD_PREFIX, "captures/erp/0/log", "captures/tms/0/log")
        return {name for prefix in prefixes for name in storage.objects.list_names(prefix)}

    with Pipeline(environment.config_path) as pipeline:
        log = SampleLog(environment, pipeline)
        with environment.create_load(LoadRates(orders=4000, fanout_interval_seconds=1)):
            log.read_new_versions("freight", 3)
            old_names = list_changing_objects()
            assert old_names
            # A full merge needs 10,000 dead rows, and a busy machine does not achieve the load's rate.
            wait_until(lambda: old_names.isdisjoint(list_changing_objects()), timeout=400)
        log.check_all()
    [record] = read_view_snapshot(storage.metadata).records.values()
    assert read_manifest(storage.objects, record.manifest).get_object_names() <= list_changing_objects()


def test_second_run_on_the_same_storage_is_refused(environment):
    with Pipeline(environment.config_path) as pipeline:
        pipeline.wait_until_served("freight")
        command = [
            sys.executable,
            "-m",
            "crossfeed",
            "run",
            environment.config_path,
            "--listen",
            "127.0.0.1:0",
        ]
        result = subprocess.run(command, capture_output=True, text=True)
    assert (result.returncode, "another `crossfeed run` is using" in result.stderr) == (2, True)


@pytest.mark.parametrize("method", ["terminate", "kill"])
def test_no_node_outlives_the_supervisor(environment, method):
    with Pipeline(environment.config_path) as pipeline:
        pipeline.wait_until_served("freight")
        processes = pipeline.get_role_processes()
        [supervisor] = processes.pop("supervisor")
        assert sum("node" in child.cmdline() for child in supervisor.children()) == 9
        getattr(supervisor, method)()
        wait_for_exit([process for role in processes.values() for process in role])
