"""`crossfeed fault-test`: a scenario on a cluster on one machine, with one fault after another."""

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
from msgspec.structs import replace

from crossfeed.installation.binaries import get_executable
from crossfeed.model.addresses import Address
from crossfeed.model.errors import ConfigError, CrossfeedError
from crossfeed.testbed.checks.checker import CheckResult, check_history
from crossfeed.testbed.deployments.local import LocalDeployment
from crossfeed.testbed.deployments.source_host import RemoteEnvironment
from crossfeed.testbed.environment import FREIGHT_VIEW_NAME, LOOKUP_VIEWS, FreightEnvironment
from crossfeed.testbed.faults.cluster import ENTRY_POINT, LocalCluster
from crossfeed.testbed.faults.hosts import GATEWAY_PASSWORD
from crossfeed.testbed.faults.injector import EVICTING_RESIDENT_BYTES, FaultInjector
from crossfeed.testbed.faults.matrix import OUTAGE_TARGETS, PARTITION_KINDS, SOURCE_KINDS, FaultSpec
from crossfeed.testbed.faults.network import PacketFilter, enter_private_network
from crossfeed.testbed.oracle import Oracle
from crossfeed.testbed.runner.deployment import Export
from crossfeed.testbed.runner.history import MAX_LAG_SECONDS, History, Violation
from crossfeed.testbed.runner.recorder import Task, read_view_states
from crossfeed.testbed.runner.report import Report, build_report
from crossfeed.testbed.runner.resources import ResourceMonitor
from crossfeed.testbed.runner.run import Run
from crossfeed.testbed.runner.scenario import LAYERED_VIEWS, Scenario
from crossfeed.testbed.runner.subscribers import Subscriber
from crossfeed.testbed.runner.view_definer import DEFINED_VIEWS, ViewDefiner
from crossfeed.testbed.servers import Server

Phase = Literal["backfill", "steady", "compaction"]

_VIEW_WITHOUT_MONGODB = {
    "order_tiers": "SELECT o.order_id, o.amount, t.tier "
    "FROM erp.orders o LEFT JOIN crm.tiers t ON t.customer_id = o.customer_id"
}
_FILTERED_VIEW_NAME = "filtered_freight"
_ROW_FILTER = "tier = 'gold' OR amount < 50"
_USERS: dict[str, dict[str, object]] = {
    "crossfeed": {"password": GATEWAY_PASSWORD, "can_define_views": True},
    "filtered": {"password": GATEWAY_PASSWORD, "row_filters": {FREIGHT_VIEW_NAME: _ROW_FILTER}},
}
_SHORT_SUBSCRIPTION_SECONDS, _LONG_SUBSCRIPTION_SECONDS = 7, 45
# A table of one chunk has no rows read until its end. The message names a wait for a chunk after 10 s.
_BACKFILL_PROGRESS_PATTERN = re.compile(r"[1-9][0-9,]* rows read|read a scan's chunk")
_TARGET_ROLES = {"third-of-workers": "worker", "all-minio": "minio"}
_FAILED_CATCH_UP_TIMEOUT_SECONDS = 10
_MAX_RESTART_COUNT = 10
_MONGO_HISTORY_SECONDS = 1200


class FaultScenario(Scenario, frozen=True, kw_only=True):
    """See `crossfeed fault-test --help`.

    Attributes:
        faults: Groups, each of which waits for the recovery from the one before. Within a group, each
            fault is in the middle of the one before. Only the first group can fall into the phase `backfill`.
        baseline_seconds: Further time before the first fault, in which a change's usual egress is measured.
        holds_until_fresh: A fault is repaired only once the gateways are fresh in spite of it.
        holds_until_takeover: A fault is repaired only once another process holds its target's lease.
        entry_point: The command that stands for `crossfeed`.
    """

    faults: Sequence[Sequence[FaultSpec]]
    checks: Literal["history", "clients"] = "history"
    phase: Phase = "steady"
    worker_count: int = 3
    query_shard_count: int = 0
    has_export: bool = False
    has_subscribers: bool = False
    defines_views: bool = False
    has_one_minio_node: bool = False
    source_host: Address | None = None
    access: str = "auto"
    sample_interval_seconds: float = 2
    settle_seconds: float = 1
    baseline_seconds: float = 0
    catch_up_timeout_seconds: float = 180
    holds_until_fresh: bool = False
    holds_until_takeover: bool = False
    log_directory: Path | None = None
    entry_point: Sequence[str] = ENTRY_POINT

    @property
    def fault_specs(self) -> list[FaultSpec]:
        return [spec for group in self.faults for spec in group]


def run_fault_test(
    scenario: FaultScenario,
    directory: Path,
    report_progress: Callable[[str], None] = lambda message: None,
) -> tuple[Report, CheckResult]:
    _check_targets(scenario)
    for group in scenario.faults:
        _check_overlap(group)
    with contextlib.ExitStack() as resources:
        create_environment: Callable[..., FreightEnvironment] = FreightEnvironment
        if scenario.source_host:
            if (scenario.order_store, scenario.rate_store) != ("postgres", "delta"):
                raise ConfigError("--sources serves only PostgreSQL and Delta Lake.")
            launcher = resources.enter_context(ThreadPoolExecutor(1))
            launcher.submit(int).result()  # Starts its thread outside the private network.
            create_environment = functools.partial(RemoteEnvironment, scenario.source_host, launcher)
        packet_filter = None
        if any(spec.needs_private_network for spec in scenario.fault_specs):
            if any(spec.kind == "full-disk" for spec in scenario.fault_specs):
                # In a private network each host has its own group, whose limits this process may not set.
                raise ConfigError("full-disk cannot share a run with partitions or faults of one MinIO node.")
            for name in (
                "postgres",
                "mongod",
                "valkey-server",
                "etcd",
                "minio",
                *["mysqld"] * (scenario.order_store == "mysql"),
            ):
                get_executable(name)  # Installs it while the package registry is reachable.
            packet_filter = resources.enter_context(enter_private_network())
        needs_second_view = any(
            spec.target in ("tms", "all-minio") and spec.kind != "delay-log" for spec in scenario.fault_specs
        )
        has_lookups = scenario.access != "auto"
        extra_views = (LOOKUP_VIEWS if has_lookups else {}) | (
            _VIEW_WITHOUT_MONGODB if needs_second_view else {}
        )
        extra_views |= LAYERED_VIEWS if scenario.group_name else {}
        scenario = replace(scenario, extra_views=extra_views | scenario.extra_views)
        environment = create_environment(
            scenario.size,
            extra_views=scenario.views,
            source_settings={source: {"access": scenario.access} for source in ("erp", "tms")},
            mongo_history_seconds=_MONGO_HISTORY_SECONDS if has_lookups else None,
            has_order_id_index=has_lookups,
            seed=scenario.seed,
            order_store=scenario.order_store,
            rate_store=scenario.rate_store,
            parent_directory=directory,
            report_progress=report_progress,
        )
        environment.group_name = scenario.group_name
        resources.enter_context(environment)
        return _ClusterDeployment(scenario, environment, packet_filter).run_scenario(report_progress)


def _check_targets(scenario: FaultScenario) -> None:
    for kind, target, _ in scenario.fault_specs:
        if target == "query" and not scenario.query_shard_count:
            raise ConfigError("The target query needs --query-shards.")
        if target == "exporter" and not scenario.has_export:
            raise ConfigError("The target exporter needs --export.")
        if target in ("minio", "one-of-each") and scenario.has_one_minio_node:
            raise ConfigError(f"The target {target} cannot be used with --one-minio-node.")
        if kind == "corrupt-cache" and (target != "gateway" or scenario.query_shard_count):
            raise ConfigError("The kind corrupt-cache needs the target gateway, and no --query-shards.")


def _check_overlap(group: Sequence[FaultSpec]) -> None:
    roles = {_TARGET_ROLES.get(spec.target, spec.target) for spec in group} - {"one-of-each", "everything"}
    if group[1:] and (
        len(roles) < len(group)
        or sum(spec.kind in PARTITION_KINDS for spec in group) > 1
        or sum(spec.kind in SOURCE_KINDS or spec.target in OUTAGE_TARGETS for spec in group) > 1
    ):
        raise ConfigError(
            f"The faults {', '.join(f'{spec.kind}:{spec.target}' for spec in group)} cannot overlap.",
            hint="Overlapping faults need different roles. Only one may affect the network, and only one a "
            "source or the whole object store.",
        )


class _ClusterDeployment(LocalDeployment):
    starts_under_load = True

    def __init__(
        self, scenario: FaultScenario, environment: FreightEnvironment, packet_filter: PacketFilter | None
    ) -> None:
        super().__init__(environment, scenario.load, ResourceMonitor(self._list_processes))
        self._scenario = scenario
        self._fault_kinds = {spec.kind for spec in scenario.fault_specs}
        self._cluster = LocalCluster(
            environment,
            environment.directory,
            scenario.worker_count,
            packet_filter,
            scenario.entry_point,
            scenario.query_shard_count,
            scenario.has_export,
            EVICTING_RESIDENT_BYTES if "corrupt-cache" in self._fault_kinds else "3GB",
            scenario.has_one_minio_node,
            _USERS if scenario.has_subscribers or scenario.defines_views else {},
        )
        self._subscribers: list[Subscriber] = []
        self._definer: ViewDefiner | None = None
        self._hosts_with_bad_disk: list[Server] = []
        self._has_recovered = True
        self.gateway_urls = [node.url for node in self._cluster.nodes["gateway"]]
        if scenario.has_export:
            options = self._cluster.object_stores[-1].options  # Faults of one MinIO node hit the first.
            self.export = Export(self._cluster.export_url, options, scenario.sample_interval_seconds)

    def run_scenario(self, report_progress: Callable[[str], None]) -> tuple[Report, CheckResult]:
        scenario, run = self._scenario, Run(self._scenario, self, report_progress)
        try:
            with self._cluster:
                history = run.record_history(lambda history: self._wait_for_clients(run))
        finally:
            self._save_logs(run.history)
        report_progress("Checking the history")
        with self.open_oracle() as oracle:
            return build_report(scenario, history, oracle.commits), check_history(scenario, history, oracle)

    def run_backfill(self, run: Run) -> None:
        run.report_progress("Starting the nodes")
        self._throttle_scans(self._scenario.phase == "backfill")
        for node in self._cluster.list_nodes():
            node.launch()
        if self._scenario.phase == "backfill":
            self._wait_for_backfill()
        else:
            self._wait_for_recovery(run, "the start")

    def open_oracle(self) -> Oracle:
        views = self._environment.views | (DEFINED_VIEWS if self._scenario.defines_views else {})
        views[_FILTERED_VIEW_NAME] = f"FROM {FREIGHT_VIEW_NAME} WHERE {_ROW_FILTER}"
        return Oracle(self._environment.record, views)

    def list_clients(self, history: History) -> list[Task]:
        urls = self.gateway_urls
        if self._scenario.has_subscribers:
            filtered_urls = [node.format_url("filtered") for node in self._cluster.nodes["gateway"]]
            self._subscribers = [
                Subscriber(
                    filtered_urls, history, FREIGHT_VIEW_NAME, _FILTERED_VIEW_NAME, _LONG_SUBSCRIPTION_SECONDS
                ),
                *(
                    Subscriber(urls, history, name, name, _SHORT_SUBSCRIPTION_SECONDS)
                    for name in self._scenario.views.keys() & {FREIGHT_VIEW_NAME, "tier_totals"}
                ),
            ]
        tasks: list[Task] = [subscriber.run_subscriptions for subscriber in self._subscribers]
        if self._scenario.defines_views:
            self._definer = ViewDefiner(urls, history)
            tasks.append(self._definer.run_statements)
        return tasks

    def inject_faults(self, run: Run) -> None:
        if self._has_recovered:
            self._inject_groups(run)
        if not self._has_recovered:
            run.catch_up_timeout_seconds = _FAILED_CATCH_UP_TIMEOUT_SECONDS

    def inspect_pipeline(self, run: Run) -> None:
        """Report and restart each node that has exited by itself."""
        for node in self._cluster.list_nodes():
            if (exit_code := node.get_exit_code()) is not None:
                last_line = node.log_path.read_text(errors="replace").strip().rpartition("\n")[2]
                message = f"{node.directory.name} exited with code {exit_code}: {last_line}"
                if node in self._hosts_with_bad_disk:  # A restart discards the cache.
                    run.report_progress(message)
                else:
                    run.history.violations.append(Violation("recovery", message))
                node.launch()
        self._monitor.sample_processes()

    def _inject_groups(self, run: Run) -> None:
        """Stop at the first group from which the cluster does not recover."""
        scenario = self._scenario
        injector = FaultInjector(self._cluster, self._environment, run.history, scenario.seed)
        if "old-disk" in self._fault_kinds:
            injector.save_old_disks()
        if scenario.phase == "backfill":
            self._wait_for_backfill()  # Fails if it has ended meanwhile.
        else:
            run.monitor_deployment(scenario.settle_seconds + scenario.baseline_seconds)
        for group in scenario.faults:
            periods = self._hold_faults(run, injector, group)
            self._wait_for_recovery(run, f"{group[0].kind}:{group[0].target}", group[0].duration_seconds)
            run.monitor_deployment(scenario.settle_seconds)
            recovered_at, node_fault_count = time.time(), sum(spec.kind not in SOURCE_KINDS for spec in group)
            for spec, period in zip(group, periods, strict=True):
                faults = spec.build_faults(*period, recovered_at)
                if node_fault_count > 1 and spec.kind not in SOURCE_KINDS:  # A lower limit is for one node.
                    faults = [replace(fault, max_lag_seconds=MAX_LAG_SECONDS) for fault in faults]
                run.history.faults += faults
            self._hosts_with_bad_disk.clear()
            if not self._has_recovered:
                return

    def _hold_faults(
        self, run: Run, injector: FaultInjector, group: Sequence[FaultSpec]
    ) -> list[tuple[float, float]]:
        """Inject and repair each fault of `group`, and return those two times for each."""
        spec, *inner_specs = group
        hosts = injector.select_hosts(spec.target)
        if self._scenario.phase == "compaction":
            compactor = injector.wait_for_compaction()
            hosts = [compactor] if spec.target == "compactor" else hosts
        names = ", ".join(host.directory.name for host in hosts) or spec.target
        run.report_progress(f"{time.strftime('%H:%M:%S')} Injecting {spec.kind} on {names}")
        self._hosts_with_bad_disk += hosts if spec.kind in ("full-disk", "corrupt-cache") else ()
        started_at, inner_periods = time.time(), []
        with injector.inject_fault(spec, hosts):
            self._throttle_scans(False)
            repair_time = time.monotonic() + spec.hold_seconds
            if inner_specs:
                run.monitor_deployment((spec.hold_seconds - inner_specs[0].hold_seconds) / 2)
                inner_periods = self._hold_faults(run, injector, inner_specs)
            run.monitor_deployment(repair_time - time.monotonic())
            if self._scenario.holds_until_takeover:
                self._wait_for_takeover(run, injector, spec, hosts)
            if self._scenario.holds_until_fresh:
                self._wait_for_recovery(run, f"the injection of {spec.kind}:{spec.target}")
            ended_at = time.time()
        for host in hosts:
            host.wait_until_ready()
        return [(started_at, ended_at), *inner_periods]

    def _throttle_scans(self, is_throttled: bool) -> None:
        """At a byte for each row and second, a backfill of any size lasts until its fault."""
        for source, row_count in (
            ("erp", self._scenario.size.orders),
            ("tms", self._scenario.size.shipments),
        ):
            for proxy in self._environment.proxies[source]:
                proxy.set_bandwidth(row_count if is_throttled else 0)

    def _wait_for_clients(self, run: Run) -> None:
        """Wait until subscribers are current, and the definer has finished. The checker reports a timeout."""
        reads = sorted(run.history.reads, key=lambda read: read.invoked_at)
        versions = {row.view_name: row.version for read in reads for row in read.rows}
        deadline = time.monotonic() + run.catch_up_timeout_seconds
        while time.monotonic() < deadline and (
            not all(subscriber.has_reached_version(versions) for subscriber in self._subscribers)
            or (self._definer and not self._definer.request_finish())
        ):
            run.monitor_deployment(0.1)

    def _wait_for_backfill(self) -> None:
        """Wait until a gateway reports that the backfill is reading rows."""
        deadline = time.monotonic() + self._scenario.catch_up_timeout_seconds
        while time.monotonic() < deadline:
            views = read_view_states(self.gateway_urls[0])
            if any(version is not None for version, _ in views):
                raise CrossfeedError("The backfill ended before the fault.", hint="Use more orders.")
            if any(_BACKFILL_PROGRESS_PATTERN.search(message or "") for _, message in views):
                return
            time.sleep(0.05)
        raise CrossfeedError("The backfill has not started.")

    def _wait_for_takeover(
        self, run: Run, injector: FaultInjector, spec: FaultSpec, hosts: Sequence[Server]
    ) -> None:
        deadline = time.monotonic() + MAX_LAG_SECONDS
        while injector.select_hosts(spec.target) == hosts:
            if time.monotonic() > deadline:
                message = f"No standby took over during {spec.kind}:{spec.target}."
                run.history.violations.append(Violation("recovery", message))
                return
            run.monitor_deployment(0.5)

    def _wait_for_recovery(self, run: Run, cause: str, backlog_seconds: float = 0) -> None:
        deadline = time.monotonic() + max(self._scenario.catch_up_timeout_seconds, backlog_seconds)
        self._has_recovered = True
        while self._has_recovered and not run.recorder.wait_until_fresh(timeout_seconds=5):
            run.inspect_deployment()
            if time.monotonic() > deadline or len(run.history.violations) > _MAX_RESTART_COUNT:
                message = f"The gateways did not all become fresh after {cause}."
                run.history.violations.append(Violation("recovery", message))
                self._has_recovered = False

    def _list_processes(self) -> dict[str, list[psutil.Process]]:
        processes = {}
        for node in self._cluster.list_nodes():
            with contextlib.suppress(CrossfeedError, psutil.NoSuchProcess):  # A killed node has no process.
                parent = psutil.Process(node.pid)
                processes[node.directory.name] = [parent, *parent.children(recursive=True)]
        return processes

    def _save_logs(self, history: History) -> None:
        if directory := self._scenario.log_directory:
            directory.mkdir(parents=True, exist_ok=True)
            (directory / "history.json").write_bytes(msgspec.json.encode(history))
            for host in self._cluster.list_hosts():
                if host.log_path.exists():
                    shutil.copy(host.log_path, directory / f"{host.directory.name}.log")
