"""The phases that `pipeline.py` measures, through `crossfeed run` and a SQL client."""

import functools
import json
import sys
import time
from collections import Counter
from collections.abc import Callable, Iterable, Iterator, Mapping
from contextlib import AbstractContextManager, ExitStack, contextmanager, suppress
from pathlib import Path
from typing import Any

import psutil
import psycopg
import pymongo
from lag_probe import TIMEOUT_SECONDS, LagProbe, repeat_in_thread
from log_limits import copy_slot, time_mongo_log, time_postgres_log

from crossfeed.testbed.pipeline import Pipeline
from crossfeed.testbed.proxy import Proxy
from crossfeed.testbed.record import parse_position
from crossfeed.testbed.runner.resources import MAINTENANCE_ROLES, ResourceMonitor

WriteChanges = Callable[[], Mapping[str, int]]
"""Applies load, and returns the number of changes by source name."""


@contextmanager
def sample_peaks(measure_values: Callable[[], Counter[str]]) -> Iterator[Counter[str]]:
    """Yield the maxima of `measure_values`, which a thread calls until the block ends."""
    peaks = Counter[str]()
    with repeat_in_thread(lambda: peaks.update(measure_values() - peaks), 0.1):
        yield peaks


class PhaseTimer:
    """Prints a line of JSON for each phase of the running `pipeline`.

    Lag is measured for the PostgreSQL source `erp` and, if `urls` has it, the MongoDB source `tms`. If the
    pipeline reads `erp` through `proxy`, the phases report its egress.
    """

    def __init__(
        self,
        stack: ExitStack,
        case: str,
        pipeline: Pipeline,
        urls: Mapping[str, str],
        proxy: Proxy | None = None,
    ) -> None:
        self._case = case
        self._pipeline = pipeline
        self._urls = urls
        self._proxy = proxy
        self._started_at = time.monotonic()
        self._monitor = ResourceMonitor(pipeline.get_role_processes)
        if "erp" in urls:
            self._postgres = stack.enter_context(psycopg.connect(urls["erp"], autocommit=True))
        self._mongo = stack.enter_context(pymongo.MongoClient[dict](urls["tms"])) if "tms" in urls else None

    def print_result(self, phase: str, **figures: Any) -> None:
        text = json.dumps({"case": self._case, "phase": phase, **figures})
        print(json.dumps(json.loads(text, parse_float=lambda value: round(float(value), 2))), flush=True)

    def move_workers(self, cgroup: Path) -> None:
        """Move the workers into `cgroup` as soon as they exist, before they allocate their state."""
        while (
            len(workers := self._pipeline.get_role_processes().get("worker", []))
            < self._pipeline.worker_count
        ):
            time.sleep(0.005)
        for worker in workers:
            (cgroup / "cgroup.procs").write_text(str(worker.pid))

    def measure_backfill(self, view_names: Iterable[str], row_count: int) -> None:
        """Measure from the start of `crossfeed run` until all views answer a query."""
        with self.sample_anonymous_memory() as peaks:
            for name in view_names:
                self._pipeline.wait_until_served(name, timeout_seconds=TIMEOUT_SECONDS)
        seconds, cpu_seconds = time.monotonic() - self._started_at, self._monitor.sample_processes()
        self.print_result(
            "backfill",
            seconds=seconds,
            per_second=round(row_count / seconds),
            peak_anonymous_mb=peaks,
            restart_count=self.count_restarts(),
            cpu_seconds=cpu_seconds,
        )

    def sample_anonymous_memory(self) -> AbstractContextManager[Counter[str]]:
        """Yield the peak MB of each role and their `total`, without mapped files, which can be evicted."""

        @functools.cache  # Listing reads every process of the machine.
        def list_processes(second: int) -> dict[str, list[psutil.Process]]:
            return self._pipeline.get_role_processes()

        def measure_memory() -> Counter[str]:
            sizes = Counter[str]()
            for role, processes in list_processes(int(time.monotonic())).items():
                with suppress(psutil.NoSuchProcess):
                    usages = [process.memory_info() for process in processes]
                    sizes[role] = sum(usage.rss - usage.shared for usage in usages) // 10**6
            return sizes + Counter(total=sizes.total())

        return sample_peaks(measure_memory)

    def count_restarts(self) -> int:
        return self._pipeline.log_path.read_text().count("restarting the")

    def report_verdict(self, is_correct: bool) -> None:
        # A restarted worker would be outside its control group, and a dead node's CPU time would be missing.
        self.print_result("check", is_correct=is_correct, restart_count=self.count_restarts())
        if self.count_restarts() or not is_correct:
            sys.exit(1)

    def measure_idle(self, seconds: float) -> None:
        with self.measure_phase("idle", {}):
            time.sleep(seconds)

    def measure_load(self, phase: str, write_changes: WriteChanges) -> None:
        change_counts: dict[str, int] = {}
        with self.measure_phase(phase, change_counts) as figures, self.create_lag_probe() as probe:
            change_counts |= write_changes()
            lag = probe.summarize_lag(0, time.monotonic())
            figures["lag_p50_p99_max"] = [lag.p50_seconds, lag.p99_seconds, lag.max_seconds]

    def create_lag_probe(self) -> LagProbe:
        return LagProbe(self._pipeline, self._read_heads)

    def measure_backlog(self, write_changes: WriteChanges) -> None:
        """Write while capture is paused. Then measure from its resumption until the last change is served."""
        starts, captures = self._read_heads(), self._pipeline.get_role_processes()["capture"]
        for process in captures:
            process.suspend()
        change_counts = write_changes()
        ends, end_lsn = self._read_heads(), copy_slot(self._urls["erp"])
        with self.measure_phase("backlog", change_counts), self.create_lag_probe() as probe:
            resumed_at = time.monotonic()
            for process in captures:
                process.resume()
            seconds = {
                source: probe.summarize_lag(0, resumed_at, source=source).max_seconds for source in ends
            }
        limit_seconds = {"erp": time_postgres_log(self._urls["erp"], end_lsn)}
        if self._mongo:
            limit_seconds["tms"] = time_mongo_log(self._urls["tms"], starts["tms"], ends["tms"])
        for source, limit in limit_seconds.items():
            count = change_counts[source]
            self.print_result(
                f"drain {source}", per_second=round(count / seconds[source]), limit=round(count / limit)
            )

    @contextmanager
    def measure_phase(self, phase: str, change_counts: Mapping[str, int]) -> Iterator[dict[str, Any]]:
        """The block may fill `change_counts`, and add figures. `cores` leaves out the gateway."""
        started_at, initial = time.monotonic(), self._monitor.sample_processes()
        initial_bytes = self._proxy.get_byte_counts().from_server if self._proxy else 0
        figures: dict[str, Any] = {}
        yield figures
        seconds = time.monotonic() - started_at
        cpu_seconds = {
            role: value - initial[role] for role, value in self._monitor.sample_processes().items()
        }
        total = sum(cpu_seconds[role] for role in MAINTENANCE_ROLES)
        if change_count := sum(change_counts.values()):
            figures |= {
                "per_second": round(change_count / seconds),
                "per_cpu_second": round(change_count / total),
            }
            if self._proxy:
                byte_count = self._proxy.get_byte_counts().from_server - initial_bytes
                figures["bytes_per_change"] = byte_count / change_counts["erp"]
        self.print_result(phase, seconds=seconds, cores=total / seconds, **figures, cpu_seconds=cpu_seconds)

    def _read_heads(self) -> dict[str, int]:
        [(lsn,)] = self._postgres.execute("SELECT pg_current_wal_flush_lsn()::text")
        heads = {"erp": parse_position("erp", lsn)}
        if self._mongo:
            # Heartbeats are no-op entries, which have no change event.
            entry = self._mongo.local["oplog.rs"].find_one(
                {"op": {"$ne": "n"}}, ["ts"], sort=[("$natural", -1)]
            )
            assert entry is not None
            heads["tms"] = entry["ts"].time << 32 | entry["ts"].inc
        return heads
