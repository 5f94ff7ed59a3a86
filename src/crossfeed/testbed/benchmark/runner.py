"""Runs the benchmark: load the sources, backfill, apply load, catch up, and check the sampled versions."""

import functools
import json
import os
import threading
import time
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, nullcontext
from pathlib import Path

from crossfeed.config.loader import load_config
from crossfeed.model.errors import ConfigError, CrossfeedError
from crossfeed.monitoring.report import STATUS_KEY, PipelineStatus, decode_status
from crossfeed.storage.pipeline_storage import open_storage
from crossfeed.testbed.benchmark.clients import Analyst, PositionPoller, VersionSampler
from crossfeed.testbed.benchmark.lag import compute_lags, summarize_latencies
from crossfeed.testbed.benchmark.report import BenchmarkReport, BenchmarkSettings, Usage, Verdict
from crossfeed.testbed.benchmark.resources import (
    MAINTENANCE_ROLES,
    ResourceMonitor,
    measure_directory_bytes,
    reserve_cpus,
)
from crossfeed.testbed.freight.environment import FREIGHT_VIEW_NAME, FreightEnvironment
from crossfeed.testbed.freight.tables import TABLES
from crossfeed.testbed.load.generator import TableLoad
from crossfeed.testbed.mixes import MIXES
from crossfeed.testbed.oracle import SourceShard, ViewSample, read_sample
from crossfeed.testbed.pipeline import Pipeline
from crossfeed.testbed.servers import ValkeyServer

_MAX_ORDERS_TO_FETCH = 50_000
_MIN_CPU_SECONDS = 0.01  # The resolution of the kernel's CPU accounting.
_CONTINUED_SHARDS_SQL = (
    f"SELECT shard FROM crossfeed.positions WHERE view_name = '{FREIGHT_VIEW_NAME}' "
    "AND source = 'crm' AND generation = 1"
)


def measure_pipeline(
    settings: BenchmarkSettings, directory: Path, report_progress: Callable[[str], None]
) -> BenchmarkReport:
    """Run the benchmark. With `pipeline_cpus`, this process and all else move to the remaining CPUs."""
    available_cpus = os.sched_getaffinity(0)
    for option, cpus in (
        ("--pipeline-cpus", settings.pipeline_cpus),
        ("--mongodb-cpus", settings.mongo_cpus),
    ):
        if cpus and not cpus <= available_cpus:
            raise ConfigError(f"{option} may name only the available CPUs {sorted(available_cpus)}.")
    if settings.pipeline_cpus:
        os.sched_setaffinity(0, available_cpus - settings.pipeline_cpus or available_cpus)
    with FreightEnvironment(
        settings.size,
        shard_counts=settings.shard_counts,
        seed=settings.seed,
        parent_directory=directory,
        report_progress=report_progress,
        extra_views={
            f"{FREIGHT_VIEW_NAME}{number or ''}": settings.view_sql for number in range(settings.view_count)
        },
        source_settings=settings.config_settings,
        mongo_history_seconds=settings.mongo_history_seconds,
        has_order_id_index=settings.has_order_id_index,
        mongo_directory=Path(settings.mongo_directory) if settings.mongo_directory else None,
    ) as environment:
        environment.write_config(
            "".join(
                f"[{section}]\n" + "".join(f"{key} = {json.dumps(value)}\n" for key, value in values.items())
                for section, values in settings.config_settings.items()
                if section not in environment.source_settings
            )
        )
        if settings.mongo_cpus:
            reserve_cpus({server.pid for server in environment.servers["tms"]}, settings.mongo_cpus)
        return BenchmarkRun(settings, environment, report_progress).measure_phases(len(available_cpus))


@contextmanager
def _run_in_threads(functions: Sequence[Callable[[threading.Event], None]]) -> Iterator[None]:
    """Run each function in a thread until the block ends, and then raise the first exception among them."""
    stop_event = threading.Event()
    executor = ThreadPoolExecutor(len(functions))
    try:
        futures = [executor.submit(function, stop_event) for function in functions]
        yield
    finally:
        stop_event.set()
        executor.shutdown(wait=False)  # After an error, a query may block until the pipeline is killed.
    for future in futures:
        future.result()


class BenchmarkRun:
    def __init__(
        self,
        settings: BenchmarkSettings,
        environment: FreightEnvironment,
        report_progress: Callable[[str], None],
    ) -> None:
        self._settings = settings
        self._environment = environment
        self._report_progress = report_progress
        self._pipeline = Pipeline(environment.config_path, settings.worker_count)
        self._monitor = ResourceMonitor(self._pipeline, settings.pipeline_cpus)
        self._poller = PositionPoller(self._pipeline)
        self._fetch_rows = settings.size.orders <= _MAX_ORDERS_TO_FETCH

    def measure_phases(self, core_count: int) -> BenchmarkReport:
        settings = self._settings
        sample_sizes = functools.partial(
            self._monitor.run_size_sampling, load_config(self._environment.config_path)
        )
        with self._pipeline, _run_in_threads([self._monitor.run_sampling]):
            backfill = self._measure_backfill()
            with _run_in_threads([self._poller.run_requests, sample_sizes]):
                self._wait_until_caught_up()
                start_time, start_counters = time.time(), self._read_counters()
                loads, sampler, analysts = self._apply_load()
                self._wait_until_caught_up()
                end_time, steady_state = time.time(), self._measure_usage(start_counters)
            status = self._read_status()
            with self._pipeline.connect() as connection:
                if settings.resyncs_valkey and connection.execute(_CONTINUED_SHARDS_SQL).fetchall():
                    raise CrossfeedError(
                        "--resync-valkey has not raised the generation of every shard of crm."
                    )
                final_sample = read_sample(connection, FREIGHT_VIEW_NAME, self._fetch_rows)
            storage_bytes = measure_directory_bytes(self._environment.storage_directory)
        self._environment.remove_servers()  # The oracle needs their memory and disk space.
        lags = compute_lags(self._environment.record, self._poller.observations, start_time, end_time)
        change_counts = {TABLES[name].source: load.change_count for name, load in loads.items()}
        cpu_seconds = dict(steady_state.cpu_seconds)
        cpu_seconds["pipeline"] = sum(cpu_seconds.get(role, 0) for role in MAINTENANCE_ROLES)
        errors = [error for client in (self._poller, sampler, *analysts) for error in client.errors]
        return BenchmarkReport(
            settings=settings,
            core_count=core_count,
            view_row_count=final_sample.row_count,
            version_count=len(self._poller.versions),
            load=loads,
            lag=lags,
            backfill=backfill,
            backfill_rows_per_second=sum(map(settings.size.get_row_count, TABLES)) / backfill.seconds,
            steady_state=steady_state,
            egress_bytes_per_change={
                source: byte_count / max(1, change_counts[source])
                for source, byte_count in steady_state.egress_bytes.items()
            },
            changes_per_cpu_second={
                role: sum(change_counts.values()) / max(_MIN_CPU_SECONDS, seconds)
                for role, seconds in cpu_seconds.items()
            },
            peak_memory_bytes=dict(self._monitor.peak_memory_bytes),
            storage_bytes=storage_bytes,
            size_samples=self._monitor.size_samples,
            request_counts={
                name: self._environment.get_request_counts(name) for name in self._environment.proxies
            },
            status=status,
            analyst_queries=summarize_latencies(
                [item.latency_seconds for analyst in analysts for item in analyst.answered_queries]
            ),
            client_error_count=len(errors),
            first_client_error=errors[0] if errors else None,
            verdict=Verdict(
                sampled_version_count=len(sampler.samples),
                mismatches=self._find_mismatches([*sampler.samples, final_sample]),
                position_regressions=self._poller.regressions,
                unseen_commit_count=sum(lag.unseen_commit_count for lag in lags.values()),
            ),
        )

    def _measure_backfill(self) -> Usage:
        settings = self._settings
        start_counters = Usage(time.monotonic(), {}, {}, {})
        with (
            self._environment.create_load(settings.rates) if settings.load_during_backfill else nullcontext()
        ):
            self._pipeline.wait_until_served(
                FREIGHT_VIEW_NAME,
                timeout_seconds=settings.backfill_timeout_seconds,
                report_progress=self._report_progress,
            )
            return self._measure_usage(start_counters)

    def _apply_load(self) -> tuple[dict[str, TableLoad], VersionSampler, list[Analyst]]:
        settings = self._settings
        mix = MIXES[settings.mix](settings.size, settings.seed)
        with self._environment.create_load(settings.rates, settings.duration_seconds) as load:
            start_time = time.monotonic()
            sampler = VersionSampler(
                self._pipeline, settings.sample_count, settings.duration_seconds, self._fetch_rows
            )
            analysts = [
                Analyst(self._pipeline, f"{settings.seed}/{index}", mix)
                for index in range(settings.analyst_count)
            ]
            is_resync_pending = settings.resyncs_valkey
            with _run_in_threads([client.run_requests for client in (sampler, *analysts)]):
                while load.is_running():
                    self._pipeline.check_running()
                    elapsed_seconds = time.monotonic() - start_time
                    if is_resync_pending and elapsed_seconds >= settings.duration_seconds / 2:
                        is_resync_pending = False
                        for server in self._environment.servers["crm"]:
                            assert isinstance(server, ValkeyServer)
                            server.force_full_resync()
                    self._report_progress(
                        f"Applying load: {elapsed_seconds:.0f} of {settings.duration_seconds:g} s, "
                        f"{len(self._poller.versions)} versions seen, {len(sampler.samples)} sampled"
                    )
                    time.sleep(0.2)
            return load.wait_until_finished(), sampler, analysts

    def _wait_until_caught_up(self) -> None:
        """Wait until the poller has seen every commit. At the timeout, the rest count as never seen."""
        self._report_progress("Waiting until the last commit is served")
        with self._environment.open_oracle() as oracle:
            last_positions = oracle.get_last_positions()

        def is_seen(source_shard: SourceShard) -> bool:
            observations = self._poller.observations.get(source_shard)
            return bool(observations and observations[-1].position >= last_positions[source_shard])

        deadline = time.monotonic() + self._settings.catch_up_timeout_seconds
        while not all(map(is_seen, last_positions)) and time.monotonic() < deadline:
            self._pipeline.check_running()
            time.sleep(0.05)

    def _read_counters(self) -> Usage:
        counts = {
            name: [p.get_byte_counts() for p in proxies]
            for name, proxies in self._environment.proxies.items()
        }
        return Usage(
            time.monotonic(),
            self._monitor.sample_processes(),
            {source: sum(shard.from_server for shard in shards) for source, shards in counts.items()},
            {source: sum(shard.to_server for shard in shards) for source, shards in counts.items()},
        )

    def _read_status(self) -> PipelineStatus:
        entry = open_storage(load_config(self._environment.config_path)).metadata.get(STATUS_KEY)
        assert entry is not None
        return decode_status(entry.value)

    def _measure_usage(self, start: Usage) -> Usage:
        end = self._read_counters()
        return Usage(
            end.seconds - start.seconds,
            {role: value - start.cpu_seconds.get(role, 0) for role, value in end.cpu_seconds.items()},
            {source: value - start.egress_bytes.get(source, 0) for source, value in end.egress_bytes.items()},
            {name: value - start.request_bytes.get(name, 0) for name, value in end.request_bytes.items()},
        )

    def _find_mismatches(self, samples: Sequence[ViewSample]) -> list[str]:
        mismatches = []
        with self._environment.open_oracle() as oracle:
            for index, sample in enumerate(samples):
                self._report_progress(f"Checking sampled versions: {index + 1} of {len(samples)}")
                if mismatch := oracle.find_mismatch(sample):
                    mismatches.append(mismatch)
        return mismatches
