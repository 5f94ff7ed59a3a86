"""A Delta Lake client that records what an exported table shows. It knows only the table's location.

The client is a process of its own, with the arguments `URL OPTIONS_JSON SAMPLE_INTERVAL_SECONDS`, because the
threads of deltalake stay in the network namespace of their first use. It prints each `Read` as a line of
JSON. After SIGUSR1, every read is a sample.
"""

import json
import signal
import subprocess
import sys
import threading
import time
from collections.abc import Mapping

import msgspec
import pyarrow as pa
from deltalake import DeltaTable, QueryBuilder
from msgspec.structs import replace

from crossfeed.model.private_database import open_private_database
from crossfeed.testbed.oracle import CHECKSUM_SQL, SourceShard
from crossfeed.testbed.record import parse_position
from crossfeed.testbed.runner.deployment import Export
from crossfeed.testbed.runner.history import (
    FAILOVER_CLIENT,
    FINAL_CLIENT,
    Contents,
    History,
    PositionRow,
    Read,
)
from crossfeed.testbed.servers.process import GuardedProcess

_POLL_INTERVAL_SECONDS = 1.0


class ExportRecorder:
    """Appends to `history.export_reads` from its construction until `close`."""

    def __init__(self, export: Export, history: History) -> None:
        options = {name: value for name, value in export.store_options.items() if isinstance(value, str)}
        options |= {"allow_http": "true", "timeout": "10s", "max_retries": "1"}
        arguments = [export.url, json.dumps(options), str(export.sample_interval_seconds)]
        self._reads = history.export_reads
        self._process = GuardedProcess(
            [sys.executable, "-P", "-m", __name__, *arguments], stdout=subprocess.PIPE
        )
        self._thread = threading.Thread(target=self._collect_reads)
        self._thread.start()

    def record_final_sample(self, last_positions: Mapping[SourceShard, int], timeout_seconds: float) -> None:
        """Wait for a sample at `last_positions`. The checker reports a timeout."""
        self._process.child.send_signal(signal.SIGUSR1)
        deadline = time.time() + timeout_seconds
        final = Read(FINAL_CLIENT, 0, deadline, deadline, error="the table has not reached the last commit")
        while final.error and time.time() < deadline:
            time.sleep(_POLL_INTERVAL_SECONDS / 10)
            for read in self._reads[-1:]:
                if read.contents and all(
                    row.position >= last_positions[row.source_shard] for row in read.rows
                ):
                    final = replace(read, client=FINAL_CLIENT)
        self._reads.append(final)

    def close(self) -> None:
        self._process.kill()
        self._thread.join()

    def _collect_reads(self) -> None:
        assert self._process.child.stdout is not None
        with self._process.child.stdout as lines:
            for line in lines:
                self._reads.append(msgspec.json.decode(line, type=Read))


def _read_table(
    url: str, options: dict[str, str], is_sample: bool
) -> tuple[list[PositionRow], Contents | None]:
    table = DeltaTable(url, storage_options=options)
    # The history starts at the newest commit, which may be later than the one that has just been loaded.
    commit = next(iter(table.history(1)))
    metadata = json.loads(commit["userMetadata"])
    view = (metadata["view_name"], metadata["version"])
    rows = [
        PositionRow(
            *view, source, item["shard"], item["generation"], parse_position(source, item["position"]), 0, ""
        )
        for item in metadata["positions"]
        for source in [item["source"]]
    ]
    if not is_sample:
        return rows, None
    table.load_as_version(commit["version"])
    batches = QueryBuilder().register("exported", table).execute("SELECT * FROM exported")
    with open_private_database() as connection:
        connection.register("exported", pa.table(batches.read_all()))
        [(row_count, checksum)] = connection.execute(CHECKSUM_SQL.format(view="exported")).fetchall()
    return rows, Contents(*view, row_count, checksum, [])


def _print_reads(url: str, options: dict[str, str], sample_interval_seconds: float) -> None:
    is_ending, sampled_at = threading.Event(), 0.0
    signal.signal(signal.SIGUSR1, lambda *_: is_ending.set())
    while True:
        invoked_at, rows, contents, message = time.time(), list[PositionRow](), None, None
        try:
            is_sample = is_ending.is_set() or invoked_at - sampled_at >= sample_interval_seconds
            rows, contents = _read_table(url, options, is_sample)
        except Exception as error:  # deltalake raises the base class for a failed scan.
            message = str(error)[:500]
        sampled_at = invoked_at if contents else sampled_at
        read = Read(FAILOVER_CLIENT, 0, invoked_at, time.time(), rows, contents, message)
        print(msgspec.json.encode(read).decode(), flush=True)
        time.sleep(_POLL_INTERVAL_SECONDS)


if __name__ == "__main__":
    _print_reads(sys.argv[1], json.loads(sys.argv[2]), float(sys.argv[3]))
