"""Starts and stops the writer processes that apply load to a data set."""

import math
import signal
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing
from dataclasses import asdict, dataclass
from pathlib import Path
from typing import Self

import msgspec

from crossfeed.model.errors import ConfigError, CrossfeedError
from crossfeed.testbed.freight.dataset import Dataset
from crossfeed.testbed.freight.tables import ORDERS, RATES, TABLES, TIERS
from crossfeed.testbed.load.schedule import WriterSpec
from crossfeed.testbed.load.writer import WriterReport
from crossfeed.testbed.record import CommitRecord
from crossfeed.testbed.servers.process import GuardedProcess
from crossfeed.testbed.stores import create_commit_reader
from crossfeed.testbed.stores.base import CommitReader

_CHANGES_PER_WRITER_SECOND = {"orders": 2_500, "shipments": 1_000}
_MYSQL_WRITER_FACTOR = 2  # A commit syncs both the binary log and the redo log.
_PLANNING_INTERVAL_SECONDS = 0.1
_WAL_READ_INTERVAL_SECONDS = 1.0


@dataclass(frozen=True)
class LoadRates:
    """Changes per second in each table, over all its shards. The defaults suit tests.

    The large customer's tier changes every `fanout_interval_seconds`, first after half that time.
    Likewise, all rates change at once every `rate_card_interval_seconds`.
    In the middle third of a run with a duration, all rates are multiplied by `burst_factor`. With
    `burst_start_seconds`, that holds from then until the end instead.
    `writer_multiplier` gives orders and shipments more writers, to hide the round trip to a remote store.
    With `has_uniform_updates`, all changes are updates, and every row is equally likely.
    """

    orders: float = 400
    shipments: float = 100
    tiers: float = 10
    rates: float = 1
    fanout_interval_seconds: float | None = 4
    writer_multiplier: float = 1
    rate_card_interval_seconds: float | None = None
    burst_factor: float = 1
    burst_start_seconds: float | None = None
    has_uniform_updates: bool = False

    def __post_init__(self) -> None:
        for name, value in asdict(self).items():
            if value is not None and not 0 <= value < math.inf:
                raise ConfigError(f"The load setting {name} must be finite and at least 0, not {value}.")


class TableLoad(msgspec.Struct, frozen=True):
    """The load that one table received. A change of a primary key counts as one change."""

    target_changes_per_second: float
    achieved_changes_per_second: float
    change_count: int
    transaction_count: int
    max_delay_seconds: float


class _Progress(msgspec.Struct):
    """What a run passes to the next run on the same data set."""

    run_index: int
    key_limits: dict[str, int]


class LoadGenerator:
    """One run of load, until `stop` or for `duration_seconds`. Runs on one data set must not overlap.

    As a context manager it starts on entry, and stops on exit. After an exception it kills the writers,
    which leaves the commit record incomplete.
    """

    def __init__(self, dataset: Dataset, rates: LoadRates, duration_seconds: float | None = None) -> None:
        self._dataset = dataset
        self._rates = rates
        self._duration_seconds = duration_seconds
        self._progress_path = Path(dataset.directory) / "progress.json"
        self._log_path = Path(dataset.directory) / "writers.log"
        self._progress = _Progress(0, {name: dataset.get_row_count(name) for name in TABLES})
        self._writers: list[tuple[str, subprocess.Popen[bytes]]] = []
        self._writers_stopped = threading.Event()
        self._resources = ExitStack()
        self._loads: dict[str, TableLoad] | None = None

    def __enter__(self) -> Self:
        self.start()
        return self

    def __exit__(self, exception_type: type | None, *exception_info: object) -> None:
        with self._resources:
            if exception_type is None:
                self.stop()

    def start(self, start_time: float = 0.0) -> None:
        """Start the writers, and return when their schedules begin, not before the Unix `start_time`."""
        if self._progress_path.exists():
            self._progress = msgspec.json.decode(self._progress_path.read_bytes(), type=_Progress)
        with ExitStack() as resources:
            urls = self._dataset.urls.get(ORDERS.source, [])
            readers = [resources.enter_context(closing(create_commit_reader(url))) for url in urls]
            executor = resources.enter_context(ThreadPoolExecutor(len(readers) or 1))
            resources.callback(self._writers_stopped.set)
            self._wal_futures = [
                executor.submit(self._record_commit_lsns, *item) for item in enumerate(readers)
            ]
            log_file = resources.enter_context(self._log_path.open("wb"))
            for spec in self._build_writer_specs():
                command = [
                    sys.executable,
                    "-P",
                    "-m",
                    "crossfeed.testbed.load.writer",
                    msgspec.json.encode(spec).decode(),
                ]
                process = GuardedProcess(command, stdout=subprocess.PIPE, stderr=log_file)
                resources.enter_context(process.child)
                resources.callback(process.kill)
                self._writers.append((spec.table_name, process.child))
            for table_name, child in self._writers:
                self._read_line(table_name, child)
            time.sleep(max(0.0, start_time - time.time()))
            for _, child in self._writers:
                child.send_signal(signal.SIGUSR1)
            self._resources = resources.pop_all()

    def is_running(self) -> bool:
        """Return whether any writer still runs. Raises if one has failed."""
        for table_name, child in self._writers:
            if child.poll():
                raise self._build_writer_error(table_name)
        return any(child.returncode is None for _, child in self._writers)

    def stop(self) -> dict[str, TableLoad]:
        """End the run now, complete the commit record, and return the load by table name."""
        for _, child in self._writers:
            child.terminate()
        return self.wait_until_finished()

    def wait_until_finished(self) -> dict[str, TableLoad]:
        """Like `stop`, but first let the writers commit all that is due within `duration_seconds`."""
        if self._loads is None:
            reports: dict[str, list[WriterReport]] = {name: [] for name in self._dataset.tables}
            with self._resources:
                for table_name, child in self._writers:
                    report = msgspec.json.decode(self._read_line(table_name, child), type=WriterReport)
                    reports[table_name].append(report)
                    child.wait()
            for future in self._wal_futures:
                future.result()
            key_limits = self._progress.key_limits | {
                name: max(report.next_key for report in reports[name]) for name in reports
            }
            self._progress_path.write_bytes(
                msgspec.json.encode(_Progress(self._progress.run_index + 1, key_limits))
            )
            self._loads = {name: _summarize_reports(self._get_rate(name), reports[name]) for name in reports}
        return self._loads

    def _get_rate(self, table_name: str) -> float:
        return getattr(self._rates, table_name) / self._dataset.key_stride

    def _build_writer_specs(self) -> list[WriterSpec]:
        new_key_share = sum(kind.share for kind in ORDERS.change_kinds if kind.operation == "insert")
        specs = []
        fanout_intervals = {
            TIERS.name: None if self._dataset.key_offset else self._rates.fanout_interval_seconds,
            RATES.name: self._rates.rate_card_interval_seconds,
        }
        for name in self._dataset.tables:
            rate = self._get_rate(name)
            local_writer_count = (
                rate * self._rates.burst_factor / _CHANGES_PER_WRITER_SECOND.get(name, math.inf)
            )
            if self._dataset.urls[TABLES[name].source][0].startswith("mysql:"):
                local_writer_count *= _MYSQL_WRITER_FACTOR
            writer_count = max(1, math.ceil(local_writer_count * self._rates.writer_multiplier))
            specs += [
                WriterSpec(
                    dataset=self._dataset,
                    table_name=name,
                    run_index=self._progress.run_index,
                    writer_index=writer_index,
                    writer_count=writer_count,
                    changes_per_second=rate,
                    key_limits=self._progress.key_limits,
                    new_orders_per_second=new_key_share * self._rates.orders,
                    fanout_interval_seconds=fanout_intervals.get(name),
                    duration_seconds=self._duration_seconds,
                    burst_factor=self._rates.burst_factor,
                    burst_start_seconds=self._rates.burst_start_seconds,
                    has_uniform_updates=self._rates.has_uniform_updates,
                    planning_interval_seconds=_PLANNING_INTERVAL_SECONDS * self._rates.writer_multiplier,
                )
                for writer_index in range(writer_count)
            ]
        return specs

    def _record_commit_lsns(self, shard: int, reader: CommitReader) -> None:
        record = CommitRecord(self._dataset.record_directory)
        is_last_read = False
        while not is_last_read:
            is_last_read = self._writers_stopped.wait(_WAL_READ_INTERVAL_SECONDS)
            if commits := reader.read_commits():
                record.append_commit_lsns(shard, commits)

    def _read_line(self, table_name: str, child: subprocess.Popen[bytes]) -> bytes:
        assert child.stdout is not None
        if line := child.stdout.readline():
            return line
        raise self._build_writer_error(table_name)

    def _build_writer_error(self, table_name: str) -> CrossfeedError:
        return CrossfeedError(f"A writer of {table_name} failed:\n{self._log_path.read_text()}")


def _summarize_reports(target_rate: float, reports: list[WriterReport]) -> TableLoad:
    change_count = sum(report.change_count for report in reports)
    return TableLoad(
        target_changes_per_second=target_rate,
        achieved_changes_per_second=change_count / max(report.elapsed_seconds for report in reports),
        change_count=change_count,
        transaction_count=sum(report.transaction_count for report in reports),
        max_delay_seconds=max(report.max_delay_seconds for report in reports),
    )
