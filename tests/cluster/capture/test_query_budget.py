"""All processes that query a shard share its `max_queries_per_second`."""

import subprocess
import sys
import threading
import time
from bisect import bisect_left
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace

import pytest

from crossfeed.cluster.runtime.health import MIN_SLOW_DELAY, measure_source_delay
from crossfeed.config.loader import load_config
from crossfeed.sources.rate_limit import get_rate_limiter, share_query_budgets, use_capture_budget
from crossfeed.sources.shared_budget import QUERY_BUDGET_PREFIX, CaptureBudget, MemberBudget
from crossfeed.storage.metadata_store import SqliteMetadataStore
from crossfeed.storage.pipeline_storage import create_pipeline_id, open_storage
from tests.cli.support import write_config
from tests.system.rebuild.support import ObservedPipeline
from tests.waiting import wait_until

pytestmark = [pytest.mark.system, pytest.mark.slow]

# Each time is the one that the limiter has scheduled, so a loaded machine cannot move two together.
PROGRAM = """
import sys
from contextlib import nullcontext
from pathlib import Path
from crossfeed.catalog.source_catalog import SourceCatalog
from crossfeed.config.loader import load_config
from crossfeed.sources.rate_limit import share_query_budgets, use_capture_budget
from crossfeed.storage.pipeline_storage import open_storage
from crossfeed.storage.records import ShardId

config = load_config(Path(sys.argv[1]))
share_query_budgets(storage := open_storage(config))
catalog = SourceCatalog(config, storage.pipeline_id, budget_share=float(sys.argv[2]))
limiter = catalog.create_source(ShardId("east", 0)).context.rate_limiter
with use_capture_budget(storage.pipeline_id, "east", 0) if sys.argv[4] == "capture" else nullcontext():
    for _ in range(int(sys.argv[3])):
        limiter.acquire()
        print(limiter._last_start, flush=True)
"""


class ObservedStore(SqliteMetadataStore):
    """Counts its requests, and calls `delay_request` before each."""

    read_count = write_count = 0

    def delay_request(self):
        pass

    def get_changes(self, *arguments):
        self.read_count += 1
        self.delay_request()
        return super().get_changes(*arguments)

    def commit_transaction(self, *arguments):
        self.write_count += 1
        self.delay_request()
        return super().commit_transaction(*arguments)


@pytest.fixture
def storage(tmp_path):
    storage = SimpleNamespace(pipeline_id=create_pipeline_id(), metadata=ObservedStore(tmp_path / "metadata"))
    share_query_budgets(storage)
    return storage


def start_queries(limiter, query_count):
    thread = threading.Thread(target=lambda: [limiter.acquire() for _ in range(query_count)], daemon=True)
    thread.start()
    return thread


@pytest.mark.parametrize("budget_shares", [[0.2], [1.0, 1.0]], ids=["estimates", "planning and verify"])
def test_no_second_has_more_queries_than_the_budget(tmp_path, budget_shares):
    def start_process(budget_share, query_count, role):
        command = [sys.executable, "-c", PROGRAM, path, str(budget_share), str(query_count), role]
        return subprocess.Popen(command, stdout=subprocess.PIPE, text=True)

    path = write_config(tmp_path, {"east": "postgresql://unused"}, {"ids": "SELECT id FROM east.orders"})
    path.write_text(path.read_text().replace("urls =", "max_queries_per_second = 20\nurls ="))
    with start_process(1.0, 5000, "capture") as capture:
        try:
            lines = [capture.stdout.readline()]
            for process in [start_process(share, 10, "command") for share in budget_shares]:
                lines += process.communicate()[0].split()
                assert process.returncode == 0
        finally:
            capture.kill()
        times = sorted(map(float, [*lines, *capture.stdout]))
    assert max(bisect_left(times, start + 1) - index for index, start in enumerate(times)) <= 20


def test_share_of_a_process_that_has_stopped_querying_returns_to_the_others(storage, monkeypatch):
    monkeypatch.setattr("crossfeed.sources.shared_budget._MIN_TIMEOUT", 2.0)
    capture, other_shard = (CaptureBudget(storage.metadata, f"east/{shard}", 100) for shard in range(2))
    command = MemberBudget(storage.metadata, "east/0", 100, 1.0)
    wait_until(lambda: capture.fetch_rate() == 100)
    assert [command.fetch_rate(), capture.fetch_rate()] == [50, 50]
    wait_until(lambda: other_shard.fetch_rate() == 100)
    wait_until(lambda: capture.fetch_rate() == 100)
    assert not storage.metadata.get_prefix(QUERY_BUDGET_PREFIX)
    assert [command.fetch_rate(), capture.fetch_rate()] == [50, 50]


def test_capture_writes_no_metadata_and_reads_none_below_half_of_the_budget(storage):
    limiter = get_rate_limiter(storage.pipeline_id, "east", 0, 100)
    with use_capture_budget(storage.pipeline_id, "east", 0):
        for _ in range(20):
            limiter.acquire()
            time.sleep(0.03)
        assert storage.metadata.read_count == 0
        wait_until(lambda: start_queries(limiter, 20).join() or storage.metadata.read_count)
    assert storage.metadata.write_count == 0


def test_capture_sends_queries_while_the_metadata_store_hangs(storage):
    has_recovered = threading.Event()
    storage.metadata.delay_request = has_recovered.wait
    with use_capture_budget(storage.pipeline_id, "east", 0):
        queries = start_queries(get_rate_limiter(storage.pipeline_id, "east", 0, 100), 50)
        wait_until(lambda: not queries.is_alive())
    has_recovered.set()


def test_command_sends_queries_although_each_metadata_request_is_slow(storage):
    storage.metadata.delay_request = lambda: time.sleep(0.8)
    queries = start_queries(get_rate_limiter(storage.pipeline_id, "east", 0, 100), 20)
    wait_until(lambda: not queries.is_alive())


def test_queue_for_the_budget_is_no_slow_route(storage):
    """A standby would take the lease from a capture whose probe waits behind its own queries."""
    limiter = get_rate_limiter(storage.pipeline_id, "east", 0, 10)
    source = SimpleNamespace(fetch_identity=lambda table_names: limiter.acquire())
    with use_capture_budget(storage.pipeline_id, "east", 0), ThreadPoolExecutor(40) as executor:
        executor.map(lambda _: limiter.acquire(), range(40))
        wait_until(lambda: limiter._last_start > time.monotonic() + 1.2)
        assert measure_source_delay(source) < MIN_SLOW_DELAY


def test_only_commands_leave_keys_and_drop_deletes_them(tmp_path, create_database):
    def list_keys():
        return metadata.get_prefix(QUERY_BUDGET_PREFIX)

    path = write_config(tmp_path, {"east": create_database()}, {"ids": "SELECT id FROM east.orders"})
    path.write_text(path.read_text().replace("urls =", "max_queries_per_second = 40\nurls ="))
    with ObservedPipeline(path, worker_count=1) as pipeline:
        pipeline.wait_for_status("ids", "fresh")
        metadata = open_storage(load_config(path)).metadata
        metadata.commit_transaction({}, dict.fromkeys(list_keys()))
        time.sleep(2)  # Longer than a member's renewal interval.
        assert not list_keys()
    pipeline.run_command("check")
    assert list_keys()
    pipeline.run_command("drop", "--yes")
    assert not metadata.get_prefix("")
