"""The resources that a host and its members use while the load runs."""

import contextlib
import time
from collections import Counter, defaultdict
from collections.abc import Callable, Mapping

import msgspec
import psutil

_SAMPLE_INTERVAL_SECONDS = 2.0


class MemberUsage(msgspec.Struct):
    """`counts` has the increase of counters such as requests served. CPU time includes child processes."""

    cpu_seconds: float = 0.0
    peak_memory_bytes: int = 0
    connection_count: int = 0
    counts: dict[str, float] = {}


class HostUsage(msgspec.Struct, frozen=True):
    """`members` is by member name. The other figures cover the whole machine."""

    core_count: int
    cpu_percent: float
    disk_bytes: int
    members: dict[str, MemberUsage]


class UsageMonitor:
    """Members add their current process to `process_ids`, and a reader of their counters to `counters`."""

    def __init__(self, directory: str) -> None:
        self.process_ids: dict[str, int] = {}
        self.counters: dict[str, Callable[[], Mapping[str, float]]] = {}
        self._directory = directory
        self._first_disk_bytes = psutil.disk_usage(directory).used
        self._members: dict[str, MemberUsage] = defaultdict(MemberUsage)
        self._cpu_seconds: dict[psutil.Process, float] = {}

    def measure_until(self, end_time: float) -> HostUsage:
        first_counts = {name: Counter(read()) for name, read in self.counters.items()}
        psutil.cpu_percent()
        self._sample_processes()
        self._members.clear()
        while (remaining_seconds := end_time - time.time()) > 0:
            time.sleep(min(remaining_seconds, _SAMPLE_INTERVAL_SECONDS))
            self._sample_processes()
        cpu_percent = psutil.cpu_percent()
        for name, first in first_counts.items():
            self._members[name].counts = {key: n - first[key] for key, n in self.counters[name]().items()}
        for name, process_id in list(self.process_ids.items()):
            with contextlib.suppress(psutil.Error):
                self._members[name].connection_count = len(psutil.Process(process_id).net_connections("tcp"))
        disk_bytes = psutil.disk_usage(self._directory).used - self._first_disk_bytes
        return HostUsage(psutil.cpu_count() or 1, cpu_percent, disk_bytes, dict(self._members))

    def _sample_processes(self) -> None:
        for name, process_id in list(self.process_ids.items()):
            usage = self._members[name]
            with contextlib.suppress(psutil.NoSuchProcess):
                parent = psutil.Process(process_id)
                usage.peak_memory_bytes = max(usage.peak_memory_bytes, parent.memory_info().rss)
                for process in (parent, *parent.children()):
                    seconds = sum(process.cpu_times()[:2])
                    usage.cpu_seconds += seconds - self._cpu_seconds.get(process, 0.0)
                    self._cpu_seconds[process] = seconds
