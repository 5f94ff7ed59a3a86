"""The phases that `pipeline.py` measures, through `crossfeed run` and a SQL client."""

import json
import math
import time
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator, Mapping
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from pathlib import Path
from typing import Any

import psycopg
import pymongo
from log_ceilings import copy_slot, time_mongo_log, time_postgres_log

from crossfeed.testbed.benchmark.lag import summarize_latencies
from crossfeed.testbed.benchmark.resources import MAINTENANCE_ROLES, ResourceMonitor
from crossfeed.testbed.pipeline import Pipeline
from crossfeed.testbed.record import parse_position

WriteChanges = Callable[[], Mapping[str, int]]
"""Applies load, and returns the number of changes by source name."""

_POLL_INTERVAL_SECONDS = 0.05
_TIMEOUT_SECONDS = 900


class PhaseTimer:
    """Prints a line of JSON for each phase of the running `pipeline`.

    `urls` has the PostgreSQL source `erp`, and may have the MongoDB source `tms`.
    """

    def __init__(self, stack: ExitStack, case: str, pipeline: Pipeline, urls: Mapping[str, str]) -> None:
        self._case = case
        self._pipeline = pipeline
        self._urls = urls
        self._started_at = time.monotonic()
        self._monitor = ResourceMonitor(pipeline, None)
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
        for name in view_names:
            self._pipeline.wait_until_served(name, timeout_seconds=_TIMEOUT_SECONDS)
        seconds, cpu_seconds = time.monotonic() - self._started_at, self._monitor.sample_processes()
        self.print_result(
            "backfill", seconds=seconds, per_second=round(row_count / seconds), cpu_seconds=cpu_seconds
        )

    def measure_idle(self, seconds: float) -> None:
        with self._measure_cpu("idle", {}):
            time.sleep(seconds)

    def measure_load(self, phase: str, write_changes: WriteChanges) -> None:
        """Lag runs from a poll that finds a source's log advanced, until all views have that position."""
        heads = self._read_heads()
        pending: list[tuple[str, int, float]] = []
        lags: list[float] = []
        change_counts: dict[str, int] = {}
        with (
            self._measure_cpu(phase, change_counts) as figures,
            self._pipeline.connect() as connection,
            ThreadPoolExecutor(1) as executor,
        ):
            load = executor.submit(write_changes)
            for positions in self._poll_positions(connection):
                now, is_finished = time.monotonic(), load.done()
                lags += [now - seen_at for source, head, seen_at in pending if head <= positions[source]]
                pending = [item for item in pending if item[1] > positions[item[0]]]
                if not change_counts:
                    previous_heads, heads = heads, self._read_heads()
                    pending += [(*item, now) for item in heads.items() - previous_heads.items()]
                    change_counts |= load.result() if is_finished else {}
                if change_counts and not pending:
                    break
            lag = summarize_latencies(lags)
            figures["lag_p50_p99_max"] = [lag.p50_seconds, lag.p99_seconds, lag.max_seconds]

    def measure_backlog(self, write_changes: WriteChanges) -> None:
        """Write while capture is paused. Then measure from its resumption until the last change is served."""
        starts, captures = self._read_heads(), self._pipeline.get_role_processes()["capture"]
        for process in captures:
            process.suspend()
        change_counts = write_changes()
        ends, end_lsn = self._read_heads(), copy_slot(self._urls["erp"])
        seconds: dict[str, float] = {}
        with self._measure_cpu("backlog", change_counts), self._pipeline.connect() as connection:
            started_at = time.monotonic()
            for process in captures:
                process.resume()
            for positions in self._poll_positions(connection):
                for source in ends.keys() - seconds.keys():
                    if positions[source] >= ends[source]:
                        seconds[source] = time.monotonic() - started_at
                if len(seconds) == len(ends):
                    break
        ceiling_seconds = {"erp": time_postgres_log(self._urls["erp"], end_lsn)}
        if self._mongo:
            ceiling_seconds["tms"] = time_mongo_log(self._urls["tms"], starts["tms"], ends["tms"])
        for source, ceiling in ceiling_seconds.items():
            count = change_counts[source]
            self.print_result(
                f"drain {source}", per_second=round(count / seconds[source]), ceiling=round(count / ceiling)
            )

    @contextmanager
    def _measure_cpu(self, phase: str, change_counts: Mapping[str, int]) -> Iterator[dict[str, Any]]:
        """The block may fill `change_counts`, and add figures. `cores` leaves out the gateway."""
        started_at, initial = time.monotonic(), self._monitor.sample_processes()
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

    def _poll_positions(self, connection: psycopg.Connection) -> Iterator[Mapping[str, float]]:
        """Yield, again and again, each source's lowest position in any view."""
        deadline = time.monotonic() + _TIMEOUT_SECONDS
        while time.monotonic() < deadline:
            positions: dict[str, float] = defaultdict(lambda: math.inf)
            for source, text in connection.execute("SELECT source, position FROM crossfeed.positions"):
                positions[source] = min(positions[source], parse_position(source, text))
            yield positions
            time.sleep(_POLL_INTERVAL_SECONDS)
        raise TimeoutError(f"a phase of {self._case} took more than {_TIMEOUT_SECONDS} s")
