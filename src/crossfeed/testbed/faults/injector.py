"""Injects faults into a local cluster, and repairs them as an operator would."""

import contextlib
import math
import os
import random
import resource
import shutil
import signal
import subprocess
import threading
import time
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path

import psutil
import psycopg

from crossfeed.model.errors import CrossfeedError
from crossfeed.testbed.environment import FREIGHT_VIEW_NAME, FreightEnvironment
from crossfeed.testbed.faults.cluster import LocalCluster
from crossfeed.testbed.faults.hosts import CrossfeedNode
from crossfeed.testbed.faults.matrix import PARTITION_KINDS, SOURCE_KINDS, FaultSpec
from crossfeed.testbed.faults.network import Direction, delay_sent_packets
from crossfeed.testbed.oracle import CHECKSUM_SQL, DIALECT_SQL
from crossfeed.testbed.runner.history import FAILOVER_CLIENT, History
from crossfeed.testbed.servers import Server
from crossfeed.testbed.servers.etcd import EtcdMember

_ONE_OF_EACH = (
    "coordinator",
    "worker",
    "compactor",
    "gateway",
    "capture-erp",
    "capture-tms",
    "etcd",
    "minio",
)
_DIRECTIONS: dict[str, list[Direction]] = {"drop-sent": ["sent"], "drop-received": ["received"]}
_CPU_SAMPLE_SECONDS = 0.1
_BUSY_CPU_SHARE = 0.3
_COMPACTION_TIMEOUT_SECONDS = 120
_ETCD_START_SECONDS = 5
_SLOW_LINK_BYTES_PER_SECOND = 500_000
_LINK_DELAY_SECONDS = 0.3
_SLOW_DISK_BYTES_PER_SECOND = 100_000
_THROTTLED_RUN_SECONDS, _THROTTLED_PAUSE_SECONDS = 0.01, 0.19
_CORRUPTION_STRIDE_BYTES = 65521
_CORRUPTION_ATTEMPT_COUNT = 20
EVICTING_RESIDENT_BYTES = "100KB"
"""A gateway's `max_resident_bytes` under which every scan reads its files."""


class FaultInjector:
    def __init__(
        self, cluster: LocalCluster, environment: FreightEnvironment, history: History, seed: int
    ) -> None:
        self._cluster = cluster
        self._environment = environment
        self._history = history
        self._random = random.Random(seed)

    def save_old_disks(self) -> None:
        """Copy each host's disk as a crash would leave it, for the faults of kind `old-disk`."""
        for host in self._cluster.list_hosts():
            with _pause_host(host):
                subprocess.run(["cp", "-a", host.data_directory, host.directory / "old"], check=True)

    def wait_for_compaction(self) -> CrossfeedNode:
        """Return a compactor as soon as one is busy."""
        compactors = self._cluster.nodes["compactor"]
        processes = [psutil.Process(node.pid) for node in compactors]
        for _ in range(round(_COMPACTION_TIMEOUT_SECONDS / _CPU_SAMPLE_SECONDS)):
            for node, process in zip(compactors, processes, strict=True):
                if process.cpu_percent() >= 100 * _BUSY_CPU_SHARE:
                    return node
            time.sleep(_CPU_SAMPLE_SECONDS)
        raise CrossfeedError(f"No compaction ran within {_COMPACTION_TIMEOUT_SECONDS} s. Raise the rates.")

    def select_hosts(self, target: str) -> Sequence[Server]:
        """Return the active processes of `target`. A source has none."""
        nodes = self._cluster.nodes
        match target:
            case "one-of-each":
                return [host for item in _ONE_OF_EACH for host in self.select_hosts(item)]
            case "third-of-workers":
                return self._random.sample(nodes["worker"], math.ceil(len(nodes["worker"]) / 3))
            case "worker" | "compactor":
                return [self._random.choice(nodes[target])]
            case "gateway":
                read = next(read for read in reversed(self._history.reads) if read.client == FAILOVER_CLIENT)
                return [nodes[target][read.gateway_index]]
            case "etcd":
                return [self._cluster.find_etcd_leader()]
            case "minio":
                # Always the same one: MinIO heals lazily, so a second node's fault would overlap the first.
                return self._cluster.object_stores[:1]
            case "everything":
                return self._cluster.list_hosts()
            case "all-minio":
                return self._cluster.object_stores
        return [max(nodes[target], key=CrossfeedNode.read_lease_epoch)] if target in nodes else []

    @contextlib.contextmanager
    def inject_fault(self, spec: FaultSpec, hosts: Sequence[Server]) -> Iterator[None]:
        """Keep the fault in place during the block. A host with a replaced disk restarts at once."""
        with contextlib.ExitStack() as repairs:
            if spec.kind in SOURCE_KINDS:
                self._disturb_source(spec, repairs)
            elif spec.kind in PARTITION_KINDS:
                self._partition_hosts(spec.kind, hosts, repairs)
            elif spec.kind == "corrupt-cache":
                for host in hosts:
                    assert isinstance(host, CrossfeedNode)
                    _corrupt_cache_until_read(host)
            elif disturb_host := _DISTURBANCES.get(spec.kind):
                for host in hosts:
                    repairs.callback(host.launch)  # etcd exits when it cannot write.
                    repairs.enter_context(disturb_host(host))
            else:
                for host in hosts:
                    host.kill()
                    repairs.callback(host.launch)
                for host in hosts if spec.kind != "kill" else ():
                    self._restart_on_other_disk(host, is_old=spec.kind == "old-disk")
            yield

    def _disturb_source(self, spec: FaultSpec, repairs: contextlib.ExitStack) -> None:
        for proxy in self._environment.proxies[spec.target]:
            if spec.kind == "delay-log":
                proxy.set_delay(spec.duration_seconds, log_only=True)
                repairs.callback(proxy.set_delay, 0)
            else:
                proxy.cut("reset" if spec.kind == "cut" else "blackhole")
                repairs.callback(proxy.restore)

    def _partition_hosts(self, kind: str, hosts: Sequence[Server], repairs: contextlib.ExitStack) -> None:
        packet_filter = self._cluster.packet_filter
        assert packet_filter is not None
        repairs.callback(packet_filter.heal_partitions)
        if kind == "delayed-link":
            group_ids = [host.group_id for host in hosts if host.group_id]
            repairs.enter_context(delay_sent_packets(group_ids, _LINK_DELAY_SECONDS))
            return
        etcd_ports = [member.port for member in self._cluster.etcd.members]
        peers_by_kind: dict[str, Sequence[Server]] = {
            "partition-from-coordinator": self._cluster.nodes["coordinator"],
            "partition-from-workers": self._cluster.nodes["worker"],
            "partition-from-minio": self._cluster.object_stores,
        }
        for host in hosts:
            assert host.group_id is not None
            if kind in peers_by_kind:
                for peer in peers_by_kind[kind]:
                    assert peer.group_id is not None
                    packet_filter.drop_connections(host.group_id, [peer.port])
                    packet_filter.drop_connections(peer.group_id, [host.port])
                continue
            packet_filter.drop_packets(
                host.group_id,
                _DIRECTIONS.get(kind, ["sent", "received"]),
                etcd_ports if kind == "partition-except-etcd" else (),
                _SLOW_LINK_BYTES_PER_SECOND if kind == "slow-link" else 0,
            )

    def _restart_on_other_disk(self, host: Server, is_old: bool) -> None:
        shutil.rmtree(host.data_directory)
        if is_old:
            subprocess.run(["cp", "-a", host.directory / "old", host.data_directory], check=True)
        host.launch()
        if isinstance(host, EtcdMember):
            # etcd exits when it finds that it has lost entries which it had acknowledged.
            time.sleep(_ETCD_START_SECONDS)
            if psutil.Process(host.pid).status() == psutil.STATUS_ZOMBIE:
                shutil.rmtree(host.data_directory)
                self._cluster.register_empty_etcd_member(host)
                host.launch()


def _list_forks(process_id: int) -> list[int]:
    """Return a serving node's fork server and readers. `psutil` would read a file of every process."""
    fork_ids: list[int] = []
    with contextlib.suppress(OSError):
        for child_id in map(int, Path(f"/proc/{process_id}/task/{process_id}/children").read_text().split()):
            if Path(f"/proc/{child_id}/comm").read_text().startswith("crossfeed-"):
                fork_ids += (child_id, *_list_forks(child_id))
    return fork_ids


@contextlib.contextmanager
def _pause_host(host: Server) -> Iterator[None]:
    def send_signal(number: int) -> None:
        process.send_signal(number)
        for fork_id in fork_ids:
            with contextlib.suppress(ProcessLookupError):
                os.kill(fork_id, number)

    process, fork_ids = psutil.Process(host.pid), _list_forks(host.pid)
    send_signal(signal.SIGSTOP)
    try:
        yield
    finally:
        send_signal(signal.SIGCONT)


@contextlib.contextmanager
def _fail_writes(host: Server) -> Iterator[None]:
    """Make every write of `host` to a file fail. The error is EFBIG, where a full disk gives ENOSPC."""
    limits = resource.prlimit(host.pid, resource.RLIMIT_FSIZE)
    resource.prlimit(host.pid, resource.RLIMIT_FSIZE, (0, limits[1]))
    try:
        yield
    finally:
        with contextlib.suppress(ProcessLookupError):
            resource.prlimit(host.pid, resource.RLIMIT_FSIZE, limits)


@contextlib.contextmanager
def _throttle_host(host: Server, is_blocked: Callable[[], bool] = lambda: True) -> Iterator[None]:
    """While `is_blocked`, let `host` run for a twentieth of the time, in slices that keep its heartbeats."""
    stop_event = threading.Event()

    def pause_periodically() -> None:
        while not stop_event.wait(_THROTTLED_RUN_SECONDS):
            if is_blocked():
                with _pause_host(host):
                    time.sleep(_THROTTLED_PAUSE_SECONDS)

    thread = threading.Thread(target=pause_periodically)
    thread.start()
    try:
        yield
    finally:
        stop_event.set()
        thread.join()


def _throttle_disk(host: Server) -> contextlib.AbstractContextManager[None]:
    """Throttle all threads of `host` while its file I/O is ahead of `_SLOW_DISK_BYTES_PER_SECOND`."""
    process = psutil.Process(host.pid)

    def read_excess_seconds() -> float:
        counters = process.io_counters()
        return (counters.read_bytes + counters.write_bytes) / _SLOW_DISK_BYTES_PER_SECOND - time.monotonic()

    initial_excess = read_excess_seconds()
    return _throttle_host(host, lambda: read_excess_seconds() > initial_excess)


def _corrupt_cache_until_read(gateway: CrossfeedNode) -> None:
    """A merge may replace a corrupt file before a query reads it."""
    log_length = len(gateway.log_path.read_text(errors="replace"))
    for _ in range(_CORRUPTION_ATTEMPT_COUNT):
        _corrupt_cache_files(gateway)
        with contextlib.suppress(psycopg.Error), psycopg.connect(gateway.url) as connection:
            connection.execute(f"{DIALECT_SQL}; {CHECKSUM_SQL.format(view=FREIGHT_VIEW_NAME)}")
        time.sleep(1)
        if "is corrupt, and is discarded" in gateway.log_path.read_text(errors="replace")[log_length:]:
            return
    raise CrossfeedError(f"{gateway.directory.name} has not noticed that its cache is corrupt.")


def _corrupt_cache_files(host: Server) -> None:
    """Overwrite bytes throughout each cache file of a running node."""
    with _pause_host(host):
        for path in filter(Path.is_file, host.data_directory.glob("**/cache/**/*")):
            with path.open("r+b") as file:
                for offset in range(0, path.stat().st_size - 8, _CORRUPTION_STRIDE_BYTES):
                    os.pwrite(file.fileno(), b"\x5a" * 8, offset)


_DISTURBANCES: dict[str, Callable[[Server], contextlib.AbstractContextManager[None]]] = {
    "slow-disk": _throttle_disk,
    "pause": _pause_host,
    "slow": _throttle_host,
    "full-disk": _fail_writes,
}
