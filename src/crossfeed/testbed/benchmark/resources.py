"""CPU time, memory and CPU affinity of the pipeline's processes, by role."""

import contextlib
import os
import threading
import time
from collections import defaultdict
from collections.abc import Set
from pathlib import Path
from typing import NamedTuple

import psutil

from crossfeed.config.pipeline import Config
from crossfeed.storage.compaction import count_inserted_and_deleted
from crossfeed.storage.layers import Layer
from crossfeed.storage.manifest import read_manifest
from crossfeed.storage.object_store import ObjectNotFoundError
from crossfeed.storage.pipeline_storage import PipelineStorage, open_storage
from crossfeed.storage.records import read_view_snapshot
from crossfeed.testbed.pipeline import Pipeline

MAINTENANCE_ROLES = ("capture", "worker", "compactor", "coordinator")
"""The roles that keep the view fresh. The gateway's work also depends on the queries that it gets."""

_SAMPLE_INTERVAL_SECONDS = 0.5
_SIZE_SAMPLE_INTERVAL_SECONDS = 10


class SizeSample(NamedTuple):
    """The resident memory of each role, and the size of the storage directory with its caches.

    Attributes:
        cache_bytes: The gateway's share of `storage_bytes`.
        layer_bytes: The share that the newest manifests refer to. The rest is segments and garbage.
        live_row_count: The rows of all mirrors and views.
        dead_row_count: The deleted rows that those layers still hold.
    """

    seconds: float
    memory_bytes: dict[str, int]
    storage_bytes: int
    cache_bytes: int
    layer_bytes: int
    live_row_count: int
    dead_row_count: int


class ResourceMonitor:
    """Samples the processes, so that the CPU time of one that exits is kept up to its last sample.

    With `pinned_cpus`, it also confines every thread of `MAINTENANCE_ROLES` to those CPUs.
    """

    def __init__(self, pipeline: Pipeline, pinned_cpus: frozenset[int] | None) -> None:
        self.peak_memory_bytes: dict[str, int] = defaultdict(int)
        self.size_samples: list[SizeSample] = []
        self._memory_bytes: dict[str, int] = {}
        self._pipeline = pipeline
        self._pinned_cpus = pinned_cpus
        self._cpu_seconds: dict[str, dict[psutil.Process, float]] = defaultdict(dict)
        self._lock = threading.Lock()

    def run_sampling(self, stop_event: threading.Event) -> None:
        while not stop_event.wait(_SAMPLE_INTERVAL_SECONDS):
            self.sample_processes()

    def run_size_sampling(self, config: Config, stop_event: threading.Event) -> None:
        start_time, storage = time.monotonic(), open_storage(config)
        while not stop_event.wait(_SIZE_SAMPLE_INTERVAL_SECONDS):
            seconds = round(time.monotonic() - start_time)
            try:
                pieces = _list_pieces(storage)
            except ObjectNotFoundError:
                continue  # This reader has no pin.
            inserted_count, dead_count = count_inserted_and_deleted([pieces])
            sample = SizeSample(
                seconds,
                dict(self._memory_bytes),
                measure_directory_bytes(config.local_directory),
                measure_directory_bytes(config.local_directory / "cache"),
                sum(piece.extent.size for piece in pieces),
                inserted_count - dead_count,
                dead_count,
            )
            self.size_samples.append(sample)

    def sample_processes(self) -> dict[str, float]:
        """Take a sample, and return the CPU-seconds of each role so far."""
        with self._lock:
            for role, processes in self._pipeline.get_role_processes().items():
                memory_bytes = 0
                for process in processes:
                    with contextlib.suppress(psutil.NoSuchProcess, ProcessLookupError):
                        cpu_times = process.cpu_times()
                        self._cpu_seconds[role][process] = cpu_times.user + cpu_times.system
                        memory_bytes += process.memory_info().rss
                        if self._pinned_cpus and role in MAINTENANCE_ROLES:
                            pin_process(process, self._pinned_cpus)
                self._memory_bytes[role] = memory_bytes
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


def _list_pieces(storage: PipelineStorage) -> Layer:
    records = read_view_snapshot(storage.metadata).records.values()
    manifests = (read_manifest(storage.objects, record.manifest) for record in records)
    return tuple(piece for manifest in manifests for layer in manifest.layers for piece in layer)


def measure_directory_bytes(directory: Path) -> int:
    """Return the disk space of the files under `directory`, which may be deleted meanwhile."""
    total_bytes = 0
    for parent, _, names in os.walk(directory):
        for name in names:
            with contextlib.suppress(FileNotFoundError):
                total_bytes += Path(parent, name).stat().st_blocks * 512
    return total_bytes
