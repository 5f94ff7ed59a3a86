"""The phases of every run: backfill, load with clients and faults, catching up, and the final samples."""

import functools
import math
import threading
import time
from collections.abc import Callable
from contextlib import ExitStack, closing, nullcontext

import psycopg

from crossfeed.model.errors import CrossfeedError
from crossfeed.testbed.oracle import SourceShard
from crossfeed.testbed.runner.clients import create_analysts, create_wait_callers, run_in_threads
from crossfeed.testbed.runner.deployment import Deployment
from crossfeed.testbed.runner.export_reader import ExportRecorder
from crossfeed.testbed.runner.history import History
from crossfeed.testbed.runner.recorder import HistoryRecorder, Task, read_view_states, sample_wal
from crossfeed.testbed.runner.scenario import Scenario


class Run:
    """One run of `scenario` on `deployment`. The deployment's hooks call its public methods.

    Attributes:
        stop_event: Ends the load early.
    """

    def __init__(
        self, scenario: Scenario, deployment: Deployment, report_progress: Callable[[str], None]
    ) -> None:
        self.history = History()
        self.recorder = HistoryRecorder(scenario, deployment.gateway_urls, self.history)
        self.report_progress = report_progress
        self.stop_event = threading.Event()
        self.catch_up_timeout_seconds = scenario.catch_up_timeout_seconds
        self._scenario = scenario
        self._deployment = deployment
        self._monitor_interval_seconds = 0.25 if scenario.checks == "clients" else 0.5
        self._postgres: psycopg.Connection | None = None

    def record_history(self, on_caught_up: Callable[[History], None] = lambda history: None) -> History:
        """`on_caught_up` is called once every figure is measured, before the final samples are read."""
        scenario, deployment, history = self._scenario, self._deployment, self.history
        with ExitStack() as resources, ExitStack() as clients:
            if scenario.checks != "versions" and scenario.order_store == "postgres":
                connection = psycopg.connect(deployment.postgres_url, autocommit=True)
                self._postgres = resources.enter_context(connection)
            resources.enter_context(run_in_threads(self.recorder.list_readers()))
            if not deployment.starts_under_load:
                self._measure_backfill()
            export_recorder = None
            if deployment.export:
                export_recorder = resources.enter_context(closing(ExportRecorder(deployment.export, history)))
            with deployment.create_load(scenario.duration_seconds) as self._load:
                if deployment.starts_under_load:
                    self._measure_backfill()
                history.usage.append(deployment.read_usage())
                clients.enter_context(run_in_threads(self._list_clients()))
                deployment.inject_faults(self)
                if scenario.duration_seconds:
                    clients.close()
                self.report_progress("Stopping the load")
                history.loads = self._load.stop()
            last_positions = self._wait_for_last_commits()
            history.usage.append(deployment.read_usage())
            history.steady_state = history.usage[-1] - history.usage[0]
            on_caught_up(history)
            self.recorder.record_final_samples(self.catch_up_timeout_seconds)
            if export_recorder:
                export_recorder.record_final_sample(last_positions, self.catch_up_timeout_seconds)
        history.usage.append(deployment.read_usage())
        return history

    def wait_until_served(self) -> None:
        """Wait until every view is served, within the deployment's `max_start_lag_seconds`."""

        def report_backfill() -> None:
            if self.stop_event.is_set():
                raise CrossfeedError("Stopped before every view was served.")
            self._deployment.inspect_pipeline(self)
            messages = (message for _, message in read_view_states(self._deployment.gateway_urls[0]))
            self.report_progress(
                f"Waiting for the views: {next(filter(None, messages), self.recorder.describe_lags())}"
            )

        timeout_seconds = self._scenario.backfill_timeout_seconds
        if not self.recorder.wait_until_fresh(
            timeout_seconds, self._deployment.max_start_lag_seconds, report_backfill
        ):
            raise CrossfeedError(f"The views were not served after {timeout_seconds:g} s.")

    def monitor_load(self, max_seconds: float = math.inf) -> None:
        """Monitor until the load ends or `stop_event` is set, for at most `max_seconds`."""
        deadline = time.monotonic() + max_seconds
        while self._load.is_running() and not self.stop_event.is_set() and time.monotonic() < deadline:
            self.monitor_deployment(self._monitor_interval_seconds)
            seconds = time.time() - self.history.usage[0].seconds
            self.report_progress(f"Applying load for {seconds:.0f} s: {self.recorder.describe_lags()}")

    def monitor_deployment(self, duration_seconds: float) -> None:
        deadline = time.monotonic() + duration_seconds
        while (remaining_seconds := deadline - time.monotonic()) > 0:
            time.sleep(min(remaining_seconds, self._monitor_interval_seconds))
            self.inspect_deployment()

    def inspect_deployment(self) -> None:
        if self._scenario.checks == "clients" and self.history.usage:
            self.history.usage.append(self._deployment.read_usage())
        if self._postgres:
            self.history.wal.append(sample_wal(self._postgres))
        self._deployment.inspect_pipeline(self)

    def _measure_backfill(self) -> None:
        has_load = self._scenario.load_during_backfill
        with self._deployment.create_load(None) if has_load else nullcontext():
            start = self._deployment.read_usage()
            self._deployment.run_backfill(self)
            self.history.backfill = self._deployment.read_usage() - start
        if has_load:
            self._wait_for_last_commits()
        self.history.backfilled_at = time.time()

    def _list_clients(self) -> list[Task]:
        scenario, urls = self._scenario, self._deployment.gateway_urls
        functions = [] if self._deployment.has_own_analysts else create_analysts(scenario, urls, self.history)
        if scenario.checks == "versions" and scenario.duration_seconds:
            functions.append(functools.partial(self.recorder.sample_versions, scenario.duration_seconds))
        if scenario.checks == "clients":
            functions += create_wait_callers(urls, self.history, self._postgres)
        return functions + self._deployment.list_clients(self.history)

    def _wait_for_last_commits(self) -> dict[SourceShard, int]:
        """Return the position of each shard's last commit. The checker reports a timeout."""
        self.report_progress("Waiting until the last commit is served")
        with self._deployment.open_oracle() as oracle:
            last_positions = oracle.get_last_positions()
        self.recorder.wait_for_positions(last_positions, self.catch_up_timeout_seconds)
        return last_positions
