"""CPU time, memory and CPU affinity of the pipeline's processes, and disk space."""

import contextlib
import os
import threading
import time
from collections import defaultdict
from collections.abc import Callable, Mapping, Sequence, Set
from pathlib import Path

import psutil

from crossfeed.testbed.proxy import Proxy
from crossfeed.testbed.runner.history import Usage

MAINTENANCE_ROLES = ("capture", "worker", "compactor", "coordinator")
"""The roles that keep the view fresh. The gateway's work also depends on the queries that it gets."""

_SHARING_PROCESS_NAMES = ("crossfeed-query", "postgres")
"""They map the memory of a node's writer, or of their server."""


class ResourceMonitor:
    """Samples the processes, so that the CPU time of one that exits is kept up to its last sample.

    `list_processes` returns the live processes by role or by member name. With `pinned_cpus`, every thread
    of `MAINTENANCE_ROLES` is confined to those CPUs.
    """

    def __init__(
        self,
        list_processes: Callable[[], Mapping[str, Sequence[psutil.Process]]],
        pinned_cpus: frozenset[int] | None = None,
    ) -> None:
        self.peak_memory_bytes: dict[str, int] = defaultdict(int)
        self.memory_bytes: dict[str, int] = {}
        self._list_processes = list_processes
        self._pinned_cpus = pinned_cpus
        self._cpu_seconds: dict[str, dict[psutil.Process, float]] = defaultdict(dict)
        self._lock = threading.Lock()

    def run_sampling(self, stop_event: threading.Event, interval_seconds: float = 0.5) -> None:
        while not stop_event.wait(interval_seconds):
            self.sample_processes()

    def read_usage(self, proxies: Mapping[str, Sequence[Proxy]]) -> Usage:
        """Return the totals of the processes, and of each source's `proxies`."""
        counts = {source: [proxy.get_byte_counts() for proxy in shards] for source, shards in proxies.items()}
        return Usage(
            time.time(),
            {source: sum(shard.from_server for shard in shards) for source, shards in counts.items()},
            {source: sum(shard.to_server for shard in shards) for source, shards in counts.items()},
            self.sample_processes(),
            dict(self.peak_memory_bytes),
            {source: [proxy.get_request_counts() for proxy in shards] for source, shards in proxies.items()},
        )

    def sample_processes(self) -> dict[str, float]:
        """Take a sample, and return the CPU-seconds of each role so far."""
        with self._lock:
            for role, processes in self._list_processes().items():
                memory_bytes = 0
                for process in processes:
                    with contextlib.suppress(psutil.NoSuchProcess, ProcessLookupError):
                        cpu_times = process.cpu_times()
                        self._cpu_seconds[role][process] = cpu_times.user + cpu_times.system
                        memory = process.memory_info()
                        memory_bytes += memory.rss - memory.shared * (
                            process.name() in _SHARING_PROCESS_NAMES
                        )
                        if self._pinned_cpus and role in MAINTENANCE_ROLES:
                            pin_process(process, self._pinned_cpus)
                self.memory_bytes[role] = memory_bytes
                self.peak_memory_bytes[role] = max(self.peak_memory_bytes[role], memory_bytes)
            return {role: sum(seconds.values()) for role, seconds in self._cpu_seconds.items()}


def pin_process(process: psutil.Process, cpus: Set[int]) -> None:
    for thread in process.threads():
        with contextlib.suppress(ProcessLookupError):
            os.sched_setaffinity(thread.id, cpus)


def reserve_cpus(pids: Set[int], cpus: Set[int]) -> None:
    """Move the descendants with `pids` to `cpus`, and this process and its other descendants off them."""
    current, available_cpus = psutil.Process(), os.sched_getaffinity(0)
    for process in (current, *current.children(recursive=True)):
        with contextlib.suppress(psutil.NoSuchProcess):
            pin_process(process, cpus if process.pid in pids else available_cpus - cpus or available_cpus)


def measure_directory_bytes(directory: Path) -> int:
    """Return the disk space of the files under `directory`, which may be deleted meanwhile."""
    total_bytes = 0
    for parent, _, names in os.walk(directory):
        for name in names:
            with contextlib.suppress(FileNotFoundError):
                total_bytes += Path(parent, name).stat().st_blocks * 512
    return total_bytes
