"""The resources that a host and its members use."""

import contextlib
import time
from collections.abc import Callable, Mapping

import msgspec
import psutil

from crossfeed.testbed.proxy import Proxy
from crossfeed.testbed.runner.history import subtract_totals
from crossfeed.testbed.runner.resources import ResourceMonitor


class HostUsage(msgspec.Struct, frozen=True):
    """What a machine used while the load ran. The dictionaries are by member name.

    `counts` has the increase of counters such as requests served.
    """

    core_count: int
    cpu_percent: float
    disk_bytes: int
    connection_counts: dict[str, int]
    counts: dict[str, dict[str, float]]


class UsageMonitor:
    """Members add their process to `process_ids`, a reader to `counters`, and by source their `proxies`."""

    def __init__(self, directory: str) -> None:
        self.process_ids: dict[str, int] = {}
        self.counters: dict[str, Callable[[], Mapping[str, float]]] = {}
        self.proxies: dict[str, list[Proxy]] = {}
        self.processes = ResourceMonitor(self._list_processes)
        self._directory = directory
        self._first_disk_bytes = psutil.disk_usage(directory).used

    def measure_until(self, end_time: float) -> HostUsage:
        first_counts = {name: read() for name, read in self.counters.items()}
        cpu_percent = psutil.cpu_percent(max(0.1, end_time - time.time()))
        counts = {name: subtract_totals(self.counters[name](), first) for name, first in first_counts.items()}
        connection_counts = {}
        for name, (process, *_) in self._list_processes().items():
            with contextlib.suppress(psutil.Error):
                connection_counts[name] = len(process.net_connections("tcp"))
        disk_bytes = psutil.disk_usage(self._directory).used - self._first_disk_bytes
        return HostUsage(psutil.cpu_count() or 1, cpu_percent, disk_bytes, connection_counts, counts)

    def _list_processes(self) -> dict[str, list[psutil.Process]]:
        processes = {}
        for name, process_id in list(self.process_ids.items()):
            with contextlib.suppress(psutil.NoSuchProcess):
                parent = psutil.Process(process_id)
                processes[name] = [parent, *parent.children(recursive=True)]
        return processes
