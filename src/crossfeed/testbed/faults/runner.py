"""One fault test: load the sources, start a cluster, inject faults under load, and check the history."""

import contextlib
import functools
import re
import shutil
import time
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Literal

import msgspec
import psutil
import psycopg

from crossfeed.installation.binaries import get_executable
from crossfeed.model.addresses import Address
from crossfeed.model.errors import ConfigError, CrossfeedError
from crossfeed.testbed.faults.checker import CheckResult, check_history
from crossfeed.testbed.faults.cluster import ENTRY_POINT, LocalCluster
from crossfeed.testbed.faults.export_reader import ExportRecorder
from crossfeed.testbed.faults.history import Violation
from crossfeed.testbed.faults.injector import EVICTING_RESIDENT_BYTES, FaultInjector
from crossfeed.testbed.faults.matrix import FaultSpec
from crossfeed.testbed.faults.network import enter_private_network
from crossfeed.testbed.faults.recorder import HistoryRecorder
from crossfeed.testbed.faults.source_host import RemoteEnvironment
from crossfeed.testbed.faults.wal_retention import (
    WalSample,
    check_log_release,
    compute_retained_seconds,
    sample_wal,
)
from crossfeed.testbed.freight.environment import LOOKUP_VIEWS, FreightEnvironment
from crossfeed.testbed.freight.tables import FreightSize
from crossfeed.testbed.load.generator import LoadRates, TableLoad
from crossfeed.testbed.servers import Server

Phase = Literal["backfill", "steady", "compaction"]

_VIEW_WITHOUT_MONGODB = {
    "order_tiers": "SELECT o.order_id, o.amount, t.tier "
    "FROM erp.orders o LEFT JOIN crm.tiers t ON t.customer_id = o.customer_id"
}
_BACKFILL_PROGRESS_PATTERN = re.compile(r"[1-9][0-9,]* rows read")
_MONITOR_INTERVAL_SECONDS = 0.5
_MAX_RESTART_COUNT = 10
_MONGO_HISTORY_SECONDS = 1200


class FaultTestSettings(msgspec.Struct, frozen=True):
    """See `crossfeed fault-test --help`. `entry_point` is the command that stands for `crossfeed`.

    With `holds_until_fresh`, a fault is repaired only once the gateways are fresh in spite of it.
    """

    faults: Sequence[FaultSpec]
    size: FreightSize
    rates: LoadRates
    phase: Phase = "steady"
    worker_count: int = 3
    query_shard_count: int = 0
    has_export: bool = False
    has_one_minio_node: bool = False
    source_host: Address | None = None
    access: str = "auto"
    seed: int = 1
    sample_interval_seconds: float = 2
    settle_seconds: float = 1
    recovery_timeout_seconds: float = 180
    holds_until_fresh: bool = False
    log_directory: Path | None = None
    entry_point: Sequence[str] = ENTRY_POINT


class FaultTestReport(msgspec.Struct, frozen=True):
    """`check` can violate two more promises than a history shows.

    `recovery`: a node exited, or a view stayed behind. `log_release`: PostgreSQL retained old WAL although
    it and the object store were reachable.
    """

    check: CheckResult
    load: dict[str, TableLoad]
    max_retained_wal_bytes: int
    max_retained_wal_seconds: float
    peak_memory_bytes: dict[str, int]

    def format_text(self) -> str:
        rate = sum(load.achieved_changes_per_second for load in self.load.values())
        memory = ", ".join(f"{group} {size / 1e6:,.0f}" for group, size in self.peak_memory_bytes.items())
        return (
            f"{self.check.format_text()}\n"
            f"Load: {rate:,.0f} changes/s. Most WAL retained: {self.max_retained_wal_bytes / 1e6:,.0f} MB, "
            f"{self.max_retained_wal_seconds:.0f} s\n"
            f"Peak memory of one node, in MB: {memory}"
        )


def run_fault_test(
    settings: FaultTestSettings,
    directory: Path,
    report_progress: Callable[[str], None] = lambda message: None,
) -> FaultTestReport:
    """Inject `settings.faults` one after another. Only the first can fall into the phase `backfill`."""
    _check_targets(settings)
    with contextlib.ExitStack() as resources:
        create_environment: Callable[..., FreightEnvironment] = FreightEnvironment
        if settings.source_host:
            launcher = resources.enter_context(ThreadPoolExecutor(1))
            launcher.submit(int).result()  # Starts its thread outside the private network.
            create_environment = functools.partial(RemoteEnvironment, settings.source_host, launcher)
        packet_filter = None
        if any(spec.needs_private_network for spec in settings.faults):
            if any(spec.kind == "full-disk" for spec in settings.faults):
                # In a private network each host has its own group, whose limits this process may not set.
                raise ConfigError("full-disk cannot share a run with partitions or faults of one MinIO node.")
            for name in ("postgres", "mongod", "valkey-server", "etcd", "minio"):
                get_executable(name)  # Installs it while the package registry is reachable.
            packet_filter = resources.enter_context(enter_private_network())
        needs_second_view = any(
            spec.target in ("tms", "all-minio") and spec.kind != "delay-log" for spec in settings.faults
        )
        has_lookups = settings.access != "auto"
        environment = create_environment(
            settings.size,
            extra_views=(LOOKUP_VIEWS if has_lookups else {})
            | (_VIEW_WITHOUT_MONGODB if needs_second_view else {}),
            source_settings={source: {"access": settings.access} for source in ("erp", "tms")},
            mongo_history_seconds=_MONGO_HISTORY_SECONDS if has_lookups else None,
            has_order_id_index=has_lookups,
            seed=settings.seed,
            parent_directory=directory,
            report_progress=report_progress,
        )
        resources.enter_context(environment)
        cluster = LocalCluster(
            environment,
            environment.directory,
            settings.worker_count,
            packet_filter,
            settings.entry_point,
            settings.query_shard_count,
            settings.has_export,
            EVICTING_RESIDENT_BYTES
            if any(spec.kind == "corrupt-cache" for spec in settings.faults)
            else "3GB",
            settings.has_one_minio_node,
        )
        return _FaultTestRun(settings, environment, cluster, report_progress).run_and_check()


def _check_targets(settings: FaultTestSettings) -> None:
    for kind, target, _ in settings.faults:
        if target == "query" and not settings.query_shard_count:
            raise ConfigError("The target query needs --query-shards.")
        if target == "exporter" and not settings.has_export:
            raise ConfigError("The target exporter needs --export.")
        if target in ("minio", "one-of-each") and settings.has_one_minio_node:
            raise ConfigError(f"The target {target} cannot be used with --one-minio-node.")
        if kind == "corrupt-cache" and (target != "gateway" or settings.query_shard_count):
            raise ConfigError("The kind corrupt-cache needs the target gateway, and no --query-shards.")


class _FaultTestRun:
    def __init__(
        self,
        settings: FaultTestSettings,
        environment: FreightEnvironment,
        cluster: LocalCluster,
        report_progress: Callable[[str], None],
    ) -> None:
        self._settings = settings
        self._environment = environment
        self._cluster = cluster
        self._report_progress = report_progress
        gateway_urls = [node.url for node in cluster.nodes["gateway"]]
        self._recorder = HistoryRecorder(gateway_urls, [*environment.views], settings.sample_interval_seconds)
        self._injector = FaultInjector(cluster, environment, self._recorder.history, settings.seed)
        self._violations: list[Violation] = []
        self._hosts_with_bad_disk: Sequence[Server] = ()
        self._wal_samples: list[WalSample] = []
        self._peak_memory_bytes = dict.fromkeys(cluster.nodes, 0)

    def run_and_check(self) -> FaultTestReport:
        environment, settings = self._environment, self._settings
        with contextlib.ExitStack() as resources:
            resources.callback(self._save_logs)
            resources.enter_context(self._cluster)
            resources.enter_context(self._recorder)
            export_recorder = None
            if settings.has_export:
                # Faults of one MinIO node hit the first.
                arguments = (
                    self._cluster.export_url,
                    self._cluster.object_stores[-1].options,
                    self._recorder.history,
                )
                export_recorder = ExportRecorder(*arguments, settings.sample_interval_seconds)
                resources.callback(export_recorder.close)
            with environment.create_load(settings.rates) as load:
                has_recovered = self._inject_faults()
                self._report_progress("Stopping the load")
                loads = load.stop()
            with environment.open_oracle() as oracle:
                last_positions = oracle.get_last_positions()
            timeout_seconds = settings.recovery_timeout_seconds if has_recovered else 10
            self._recorder.record_final_samples(last_positions, timeout_seconds)
            if export_recorder:
                export_recorder.record_final_sample(last_positions, timeout_seconds)
        self._report_progress("Checking the history")
        check = check_history(self._recorder.history, environment.record, environment.views)
        self._violations += check_log_release(self._wal_samples, self._recorder.history.faults)
        check = msgspec.structs.replace(check, violations=[*self._violations, *check.violations])
        return FaultTestReport(
            check,
            loads,
            max((sample.retained_bytes for sample in self._wal_samples), default=0),
            float(compute_retained_seconds(self._wal_samples).max(initial=0)),
            self._peak_memory_bytes,
        )

    def _inject_faults(self) -> bool:
        """Stop, and return false, at the first fault from which the cluster does not recover."""
        settings = self._settings
        self._report_progress("Starting the nodes")
        for node in self._cluster.list_nodes():
            node.launch()
        if settings.phase == "backfill":
            self._wait_for_backfill()
        elif not self._wait_for_recovery("the start"):
            return False
        if any(spec.kind == "old-disk" for spec in settings.faults):
            self._injector.save_old_disks()
        if settings.phase == "backfill":
            self._wait_for_backfill()  # Fails if it has ended meanwhile.
        else:
            self._monitor_cluster(settings.settle_seconds)
        for spec in settings.faults:
            hosts = self._injector.select_hosts(spec.target)
            if settings.phase == "compaction":
                compactor = self._injector.wait_for_compaction()
                hosts = [compactor] if spec.target == "compactor" else hosts
            names = ", ".join(host.directory.name for host in hosts) or spec.target
            self._report_progress(f"{time.strftime('%H:%M:%S')} Injecting {spec.kind} on {names}")
            self._hosts_with_bad_disk = hosts if spec.kind in ("full-disk", "corrupt-cache") else ()
            started_at = time.time()
            with self._injector.inject_fault(spec, hosts):
                self._monitor_cluster(spec.hold_seconds)
                if settings.holds_until_fresh:
                    self._wait_for_recovery(f"the injection of {spec.kind}:{spec.target}")
                ended_at = time.time()
            for host in hosts:
                host.wait_until_ready()
            has_recovered = self._wait_for_recovery(f"{spec.kind}:{spec.target}", spec.duration_seconds)
            self._monitor_cluster(settings.settle_seconds)
            self._recorder.history.faults += spec.build_faults(started_at, ended_at, time.time())
            self._hosts_with_bad_disk = ()
            if not has_recovered:
                return False
        return True

    def _wait_for_backfill(self) -> None:
        """Wait until a gateway reports that the backfill has read rows."""
        url = self._cluster.nodes["gateway"][0].url
        deadline = time.monotonic() + self._settings.recovery_timeout_seconds
        while time.monotonic() < deadline:
            with contextlib.suppress(psycopg.OperationalError), psycopg.connect(url) as connection:
                views = connection.execute("SELECT version, message FROM crossfeed.views").fetchall()
                if any(version is not None for version, _ in views):
                    raise CrossfeedError("The backfill ended before the fault.", hint="Use more orders.")
                if any(_BACKFILL_PROGRESS_PATTERN.search(message or "") for _, message in views):
                    return
            time.sleep(0.05)
        raise CrossfeedError("The backfill has not started.")

    def _wait_for_recovery(self, cause: str, backlog_seconds: float = 0) -> bool:
        deadline = time.monotonic() + max(self._settings.recovery_timeout_seconds, backlog_seconds)
        while not self._recorder.wait_until_fresh(timeout_seconds=5):
            self._inspect_cluster()
            if time.monotonic() > deadline or len(self._violations) > _MAX_RESTART_COUNT:
                message = f"The gateways did not all become fresh after {cause}."
                self._violations.append(Violation("recovery", message))
                return False
        return True

    def _monitor_cluster(self, duration_seconds: float) -> None:
        deadline = time.monotonic() + duration_seconds
        while (remaining_seconds := deadline - time.monotonic()) > 0:
            time.sleep(min(remaining_seconds, _MONITOR_INTERVAL_SECONDS))
            self._inspect_cluster()

    def _inspect_cluster(self) -> None:
        """Update the peak figures. Report and restart each node that has exited by itself."""
        with psycopg.connect(self._environment.dataset.urls["erp"][0]) as connection:
            self._wal_samples.append(sample_wal(connection, time.time()))
        for group, nodes in self._cluster.nodes.items():
            for node in nodes:
                if (exit_code := node.get_exit_code()) is not None:
                    last_line = node.log_path.read_text(errors="replace").strip().rpartition("\n")[2]
                    message = f"{node.directory.name} exited with code {exit_code}: {last_line}"
                    if node in self._hosts_with_bad_disk:  # A restart discards the cache.
                        self._report_progress(message)
                    else:
                        self._violations.append(Violation("recovery", message))
                    node.launch()
                with contextlib.suppress(CrossfeedError):  # A killed node has no process id.
                    resident_bytes = psutil.Process(node.pid).memory_info().rss
                    self._peak_memory_bytes[group] = max(self._peak_memory_bytes[group], resident_bytes)

    def _save_logs(self) -> None:
        if directory := self._settings.log_directory:
            directory.mkdir(parents=True, exist_ok=True)
            (directory / "history.json").write_bytes(msgspec.json.encode(self._recorder.history))
            for host in self._cluster.list_hosts():
                if host.log_path.exists():
                    shutil.copy(host.log_path, directory / f"{host.directory.name}.log")
