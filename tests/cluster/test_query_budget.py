"""All processes that query a shard share its `max_queries_per_second`."""

import subprocess
import sys
from bisect import bisect_left

import pytest

from crossfeed.sources.shared_budget import SharedBudget
from crossfeed.storage.metadata_store import SqliteMetadataStore
from tests.cli.support import write_config
from tests.waiting import wait_until

# Each time is the one that the limiter has scheduled, so a loaded machine cannot move two together.
PROGRAM = """
import sys
from pathlib import Path
from crossfeed.catalog.source_catalog import SourceCatalog
from crossfeed.config.loader import load_config
from crossfeed.sources.rate_limit import share_query_budgets
from crossfeed.storage.pipeline_storage import open_storage
from crossfeed.storage.records import ShardId

config = load_config(Path(sys.argv[1]))
share_query_budgets(storage := open_storage(config))
catalog = SourceCatalog(config, storage.pipeline_id, budget_share=float(sys.argv[2]))
limiter = catalog.create_source(ShardId("east", 0)).context.rate_limiter
for _ in range(int(sys.argv[3])):
    limiter.acquire()
    print(limiter._last_start, flush=True)
"""


@pytest.mark.parametrize("budget_shares", [[0.2], [1.0, 1.0]], ids=["estimates", "planning and verify"])
def test_no_second_has_more_queries_than_the_budget(tmp_path, budget_shares):
    def start_process(budget_share, query_count):
        command = [sys.executable, "-c", PROGRAM, path, str(budget_share), str(query_count)]
        return subprocess.Popen(command, stdout=subprocess.PIPE, text=True)

    path = write_config(tmp_path, {"east": "postgresql://unused"}, {"ids": "SELECT id FROM east.orders"})
    path.write_text(path.read_text().replace("urls =", "max_queries_per_second = 20\nurls ="))
    with start_process(1.0, 5000) as capture:
        try:
            lines = [capture.stdout.readline()]
            for process in [start_process(share, 10) for share in budget_shares]:
                lines += process.communicate()[0].split()
                assert process.returncode == 0
        finally:
            capture.kill()
        times = sorted(map(float, [*lines, *capture.stdout]))
    assert max(bisect_left(times, start + 1) - index for index, start in enumerate(times)) <= 20


def test_share_of_a_process_that_has_stopped_querying_returns_to_the_others(tmp_path, monkeypatch):
    monkeypatch.setattr("crossfeed.sources.shared_budget._MIN_TIMEOUT", 1.0)
    metadata = SqliteMetadataStore(tmp_path / "metadata")
    capture, command = (SharedBudget(metadata, "east/0", 100, 1.0) for _ in range(2))
    other_shard = SharedBudget(metadata, "east/1", 100, 1.0)
    assert [item.fetch_rate() for item in (capture, command, capture, other_shard)] == [100, 50, 50, 100]
    wait_until(lambda: capture.fetch_rate() == 100)
    assert [item.fetch_rate() for item in (command, capture)] == [50, 50]
