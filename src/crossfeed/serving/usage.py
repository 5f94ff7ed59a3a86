"""What the running statement has used. Any layer adds to it, also from a coroutine that the statement awaits.

Scans and DuckDB run in thread pools that all statements share, so no thread's clock has a statement's CPU
time. While statements hold admission slots, each gets an equal share of the process's CPU time instead.
"""

import threading
import time
from contextvars import ContextVar
from dataclasses import dataclass, field
from enum import IntFlag

from crossfeed.storage.serving_records import QueryShard


class Method(IntFlag):
    """The ways in which a result can be computed without a full scan."""

    RESULT_CACHE = 1
    MAINTAINED_RESULT = 2
    ROLLUP = 4


@dataclass(slots=True)
class StatementUsage:
    """`metered_thread_seconds` is the part of the calling thread's CPU time that `cpu_seconds` includes.

    `layouts` has the `FragmentDone.layout_id` of each shard that has returned one.
    """

    cpu_seconds: float = 0.0
    metered_thread_seconds: float = 0.0
    methods: int = 0
    layouts: set[tuple[QueryShard, str]] = field(default_factory=set)


_current_usage: ContextVar[StatementUsage | None] = ContextVar("usage", default=None)


def start_usage() -> StatementUsage:
    _current_usage.set(usage := StatementUsage())
    return usage


def add_usage(methods: int, cpu_seconds: float = 0.0) -> None:
    if usage := _current_usage.get():
        usage.methods |= int(methods)
        usage.cpu_seconds += cpu_seconds


def add_layout(shard: QueryShard, layout_id: str) -> None:
    if layout_id and (usage := _current_usage.get()):
        usage.layouts.add((shard, layout_id))


class CpuMeter:
    """A context manager that several threads may be in at once, each at most once."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._start_times: dict[int, tuple[float, float]] = {}
        self._process_seconds = self._share_seconds = 0.0

    def __enter__(self) -> None:
        with self._lock:
            self._start_times[threading.get_ident()] = self._read_share(), time.thread_time()

    def __exit__(self, *_: object) -> None:
        with self._lock:
            share_seconds = self._read_share()
            start_times = self._start_times.pop(threading.get_ident(), None)
        if start_times and (usage := _current_usage.get()):
            thread_seconds = time.thread_time() - start_times[1]
            usage.cpu_seconds += max(share_seconds - start_times[0], thread_seconds)
            usage.metered_thread_seconds += thread_seconds

    def _read_share(self) -> float:
        previous, self._process_seconds = self._process_seconds, time.process_time()
        if self._start_times:
            self._share_seconds += (self._process_seconds - previous) / len(self._start_times)
        return self._share_seconds
