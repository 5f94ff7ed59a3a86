"""What one host did over time: its nodes' spans, and samples of its CPU, network and disk."""

import contextlib
import time
from pathlib import Path

import msgspec
import psutil

from crossfeed.model.spans import Span, parse_spans
from crossfeed.testbed.runner.resources import ResourceMonitor

_SAMPLE_INTERVAL_SECONDS = 2.0


class HostSample(msgspec.Struct, frozen=True, array_like=True):
    """Totals up to the Unix time `sampled_at`. Durations are in seconds, summed over the cores.

    Attributes:
        member_seconds: CPU time of the host's nodes and servers.
        test_bed_seconds: CPU time of its load generators, proxies and clients.
        busy_seconds: All CPU time. The rest of it is the operating system's, mostly for the network.
        disk_seconds: Idle, with a request to the disk outstanding.
    """

    sampled_at: float
    member_seconds: float
    test_bed_seconds: float
    busy_seconds: float
    disk_seconds: float
    idle_seconds: float
    sent_bytes: int
    disk_bytes: int


class Timeline(msgspec.Struct, frozen=True):
    """`spans` is by member name."""

    samples: list[HostSample]
    spans: dict[str, list[Span]]


class TimelineRecorder:
    """`directory` has a log for each node, and `members` measures their processes."""

    def __init__(self, directory: Path, members: ResourceMonitor) -> None:
        self._directory = directory
        self._members = members
        self._samples: list[HostSample] = []
        self._cpu_seconds: dict[psutil.Process, float] = {}

    def run_sampling(self) -> None:
        while True:
            self._samples.append(self._take_sample())
            time.sleep(_SAMPLE_INTERVAL_SECONDS)

    def read_timeline(self) -> Timeline:
        spans = {path.stem: parse_spans(path.read_text()) for path in self._directory.glob("*.log")}
        return Timeline(self._samples.copy(), spans)

    def _take_sample(self) -> HostSample:
        member_seconds = sum(self._members.sample_processes().values())
        for process in (psutil.Process(), *psutil.Process().children(recursive=True)):
            with contextlib.suppress(psutil.NoSuchProcess, ProcessLookupError):
                self._cpu_seconds[process] = sum(process.cpu_times()[:2])
        cpu, disk, interfaces = psutil.cpu_times(), psutil.disk_io_counters(), psutil.net_io_counters(True)
        return HostSample(
            time.time(),
            member_seconds,
            sum(self._cpu_seconds.values()) - member_seconds,
            cpu.user + cpu.nice + cpu.system + cpu.irq + cpu.softirq + cpu.steal,
            cpu.iowait,
            cpu.idle,
            max((item.bytes_sent for name, item in interfaces.items() if name != "lo"), default=0),
            disk.read_bytes + disk.write_bytes if disk else 0,
        )
