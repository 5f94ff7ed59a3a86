"""`crossfeed benchmark`: a scenario under `crossfeed run`."""

import functools
import os
from collections.abc import Callable
from contextlib import ExitStack
from pathlib import Path
from typing import Any

import msgspec

from crossfeed.config.loader import load_config
from crossfeed.model.errors import ConfigError, CrossfeedError
from crossfeed.monitoring.report import STATUS_KEY, PipelineStatus, decode_status
from crossfeed.storage.pipeline_storage import open_storage
from crossfeed.testbed.checks.checker import CheckResult, check_history
from crossfeed.testbed.deployments.local import LocalDeployment
from crossfeed.testbed.environment import FREIGHT_VIEW_NAME, FreightEnvironment, format_sections
from crossfeed.testbed.pipeline import Pipeline
from crossfeed.testbed.runner.clients import run_in_threads
from crossfeed.testbed.runner.history import FINAL_CLIENT
from crossfeed.testbed.runner.report import Report, build_report, format_report
from crossfeed.testbed.runner.resources import (
    ResourceMonitor,
    measure_directory_bytes,
    reserve_cpus,
)
from crossfeed.testbed.runner.run import Run
from crossfeed.testbed.runner.scenario import Scenario
from crossfeed.testbed.runner.storage_size import SizeSample, run_size_sampling
from crossfeed.testbed.servers import ValkeyServer


class BenchmarkScenario(Scenario, frozen=True, kw_only=True):
    """See `crossfeed benchmark --help`."""

    duration_seconds: float = 300
    worker_count: int = 4
    shard_counts: dict[str, int] = {}
    pipeline_cpus: frozenset[int] | None = None
    view_count: int = 1
    config_settings: dict[str, dict[str, Any]] = {}
    mongo_history_seconds: int | None = None
    has_order_id_index: bool = False
    mongo_cpus: frozenset[int] | None = None
    mongo_directory: str | None = None
    resyncs_valkey: bool = False


class Verdict(msgspec.Struct, frozen=True):
    """A summary of the checks. `sampled_version_count` leaves out the final version."""

    sampled_version_count: int
    mismatches: list[str]
    position_regressions: list[str]
    unseen_commit_count: int


class BenchmarkReport(Report, frozen=True):
    """What `--json` prints. `status` is the pipeline's own account at the end."""

    core_count: int
    peak_memory_bytes: dict[str, int]
    storage_bytes: int
    size_samples: list[SizeSample]
    status: PipelineStatus
    client_error_count: int
    first_client_error: str | None
    check: CheckResult
    verdict: Verdict

    def format_text(self) -> str:
        return "\n".join(
            [
                *(f"Access to {x.table}: {x.path} ({x.reason})" for x in self.status.views[0].access),
                f"Cores: {self.core_count}. Storage: {self.storage_bytes / 1e6:,.1f} MB\n",
                format_report(self),
                self.check.format_text(),
            ]
        )


def run_benchmark(
    scenario: BenchmarkScenario, directory: Path, report_progress: Callable[[str], None]
) -> BenchmarkReport:
    """With `pipeline_cpus`, this process and all else move to the remaining CPUs."""
    available_cpus = os.sched_getaffinity(0)
    for option, cpus in (
        ("--pipeline-cpus", scenario.pipeline_cpus),
        ("--mongodb-cpus", scenario.mongo_cpus),
    ):
        if cpus and not cpus <= available_cpus:
            raise ConfigError(f"{option} may name only the available CPUs {sorted(available_cpus)}.")
    if scenario.pipeline_cpus:
        os.sched_setaffinity(0, available_cpus - scenario.pipeline_cpus or available_cpus)
    copy_names = (f"{FREIGHT_VIEW_NAME}{number}" for number in range(1, scenario.view_count))
    with FreightEnvironment(
        scenario.size,
        shard_counts=scenario.shard_counts,
        seed=scenario.seed,
        order_store=scenario.order_store,
        rate_store=scenario.rate_store,
        parent_directory=directory,
        report_progress=report_progress,
        extra_views=scenario.views | dict.fromkeys(copy_names, scenario.views[FREIGHT_VIEW_NAME]),
        source_settings=scenario.config_settings,
        mongo_history_seconds=scenario.mongo_history_seconds,
        has_order_id_index=scenario.has_order_id_index,
        mongo_directory=Path(scenario.mongo_directory) if scenario.mongo_directory else None,
    ) as environment:
        sections = {
            name: values
            for name, values in scenario.config_settings.items()
            if name not in environment.source_settings
        }
        environment.group_name = scenario.group_name
        environment.write_config(format_sections(sections))
        if scenario.mongo_cpus:
            reserve_cpus({server.pid for server in environment.servers["tms"]}, scenario.mongo_cpus)
        return _SupervisedDeployment(scenario, environment).run_scenario(len(available_cpus), report_progress)


class _SupervisedDeployment(LocalDeployment):
    def __init__(self, scenario: BenchmarkScenario, environment: FreightEnvironment) -> None:
        super().__init__(environment, scenario.load, ResourceMonitor(dict))
        self._scenario = scenario
        self._config = load_config(environment.config_path)
        self._pipeline = Pipeline(environment.config_path, scenario.worker_count)
        self._resources = ExitStack()
        self._size_samples: list[SizeSample] = []
        self.gateway_urls = [self._pipeline.url]

    def run_scenario(self, core_count: int, report_progress: Callable[[str], None]) -> BenchmarkReport:
        with self._resources:
            history = Run(self._scenario, self, report_progress).record_history()
            status_entry = open_storage(self._config).metadata.get(STATUS_KEY)
            assert status_entry is not None
            storage_bytes = measure_directory_bytes(self._environment.storage_directory)
        final_rows = (row for read in history.reads if read.client == FINAL_CLIENT for row in read.rows)
        if self._scenario.resyncs_valkey and any((r.source, r.generation) == ("crm", 1) for r in final_rows):
            raise CrossfeedError("--resync-valkey has not raised the generation of every shard of crm.")
        self._environment.remove_servers()  # The oracle needs their memory and disk space.
        report_progress("Checking the sampled versions")
        with self.open_oracle() as oracle:
            report = build_report(self._scenario, history, oracle.commits)
            check = check_history(self._scenario, history, oracle)
        return BenchmarkReport(
            **msgspec.structs.asdict(report),
            core_count=core_count,
            peak_memory_bytes=history.usage[-1].peak_memory_bytes,
            storage_bytes=storage_bytes,
            size_samples=self._size_samples,
            status=decode_status(status_entry.value),
            client_error_count=sum(report.client_errors.values()),
            first_client_error=next(iter(report.client_errors), None),
            check=check,
            verdict=Verdict(
                history.sample_count,
                check.list_messages("exact_contents"),
                check.list_messages("monotonic_reads"),
                sum(lag.unseen_commit_count for lag in report.lag.values()),
            ),
        )

    def run_backfill(self, run: Run) -> None:
        self._resources.enter_context(self._pipeline)
        self._monitor = ResourceMonitor(self._pipeline.get_role_processes, self._scenario.pipeline_cpus)
        self._resources.enter_context(run_in_threads([self._monitor.run_sampling]))
        run.wait_until_served()
        sample_sizes = functools.partial(run_size_sampling, self._config, self._monitor, self._size_samples)
        self._resources.enter_context(run_in_threads([sample_sizes]))

    def inject_faults(self, run: Run) -> None:
        if self._scenario.resyncs_valkey:
            run.monitor_load(self._scenario.duration_seconds / 2)
            for server in self._environment.servers["crm"]:
                assert isinstance(server, ValkeyServer)
                server.force_full_resync()
        run.monitor_load()

    def inspect_pipeline(self, run: Run) -> None:
        self._pipeline.check_running()
