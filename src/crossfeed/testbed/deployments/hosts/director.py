"""The member that sets the start of each phase, runs the readers, and collects the results."""

import itertools
import time
from collections.abc import Iterator
from contextlib import contextmanager
from typing import NamedTuple, TypeVar

from crossfeed.model.errors import CrossfeedError
from crossfeed.testbed.checks.answers import check_answers
from crossfeed.testbed.checks.checker import check_history
from crossfeed.testbed.deployments.hosts.answers import AnswerSampler
from crossfeed.testbed.deployments.hosts.configuration import get_source_url, list_gateway_urls
from crossfeed.testbed.deployments.hosts.context import HostContext, Phase, ask_members, sleep_until
from crossfeed.testbed.deployments.hosts.layout import SOURCE_TABLES, Member
from crossfeed.testbed.deployments.hosts.nodes import EXIT_COUNTER_NAME, Commit
from crossfeed.testbed.deployments.hosts.oracle import ShardedOracle
from crossfeed.testbed.deployments.hosts.report import list_hosts, list_versions, read_egress
from crossfeed.testbed.deployments.hosts.results import fetch_result
from crossfeed.testbed.deployments.hosts.time_report import Period, format_time_report
from crossfeed.testbed.deployments.hosts.timeline import Timeline
from crossfeed.testbed.deployments.hosts.usage import HostUsage
from crossfeed.testbed.load.generator import TableLoad
from crossfeed.testbed.progress import ProgressPrinter, format_table
from crossfeed.testbed.runner.clients import run_in_threads
from crossfeed.testbed.runner.deployment import Deployment
from crossfeed.testbed.runner.history import History, Usage, Violation
from crossfeed.testbed.runner.report import build_report, format_report
from crossfeed.testbed.runner.run import Run

ValueT = TypeVar("ValueT")

_START_LAG_SECONDS = 20
_UNREACHABLE_TIMEOUT_SECONDS = 15


class _ShardedLoad(NamedTuple):
    """The load that the source shards apply until the Unix time `end_time`."""

    context: HostContext
    end_time: float

    def is_running(self) -> bool:
        return time.time() < self.end_time

    def stop(self) -> dict[str, TableLoad]:
        members = self.context.layout.members
        return {
            table.name: TableLoad(
                sum(load.target_changes_per_second for load in loads),
                sum(load.achieved_changes_per_second for load in loads),
                sum(load.change_count for load in loads),
                sum(load.transaction_count for load in loads),
                max(load.max_delay_seconds for load in loads),
            )
            for source, table in SOURCE_TABLES.items()
            for loads in [self.context.fetch_available(members[source], "load", TableLoad).values()]
        }


class Director(Deployment):
    def __init__(self, context: HostContext) -> None:
        self._context = context
        self._layout = context.layout
        self._scenario = context.layout.scenario
        self._members = context.layout.members
        self._printer = ProgressPrinter(interval_seconds=5)
        self._created_at = self._backfill_start_time = self._load_start_time = time.time()
        self._usage_by_host: dict[str, Usage] = {}
        self._oracle = ShardedOracle(context)
        self._answer_samplers: list[AnswerSampler] = []
        self.gateway_urls = list_gateway_urls(self._layout)
        self.postgres_url = get_source_url(self._members["erp"][0])
        self.has_own_analysts = self._scenario.has_analyst_hosts
        interval = self._scenario.settings.get("cluster", {}).get("version_interval_seconds", 0)
        self.max_start_lag_seconds = _START_LAG_SECONDS + 2 * float(interval)

    def run_scenario(self) -> bool:
        """Print and save the report, and return whether every check has passed."""
        context, scenario = self._context, self._scenario
        self._print_progress("Loading the sources")
        context.fetch_values([*self._members["etcd"], *self._members["bucket"]], "started", bool)
        context.fetch_values(self._layout.list_shards(), "loaded", bool)
        run = Run(scenario, self, self._print_progress)
        try:
            history = run.record_history(self._report_figures)
        finally:
            context.save_value("history", run.history)
        self._print_progress("Checking the history")
        history.violations += self._check_samples(history)
        result = check_history(scenario, history, self._oracle)
        print(result.format_text(), flush=True)
        return not result.violations

    def run_backfill(self, run: Run) -> None:
        self._backfill_start_time = self._start_phase("backfill")
        run.wait_until_served()

    def inject_faults(self, run: Run) -> None:
        """Each host applies its own outages."""
        scenario, start_time = self._scenario, self._load_start_time
        run.history.faults = self._layout.list_faults(start_time)
        if scenario.has_analyst_hosts and scenario.mix == "fair":
            self._answer_samplers = [
                AnswerSampler(self.gateway_urls, run.history, scenario, (start + end) / 2)
                for start, end in self._list_query_periods().values()
            ]
        with run_in_threads([sampler.run_requests for sampler in self._answer_samplers]):
            run.monitor_load()

    @contextmanager
    def create_load(self, duration_seconds: float | None) -> Iterator[_ShardedLoad]:
        self._load_start_time = self._start_phase("load", self._scenario.start_delay_seconds)
        sleep_until(self._load_start_time)
        yield _ShardedLoad(self._context, self._load_start_time + self._scenario.duration_seconds)

    def open_oracle(self) -> ShardedOracle:
        return self._oracle

    def read_usage(self) -> Usage:
        """A host that is no longer reachable keeps its last totals."""
        total = Usage(time.time())
        self._usage_by_host |= self._ask_hosts("totals", Usage)
        return sum(self._usage_by_host.values(), total)

    def _report_figures(self, history: History) -> None:
        """Print and save each figure before the next request, since a large run may not get further."""
        context = self._context
        self._print_progress("Collecting the commits and queries")
        for part in context.fetch_available(self._members["analysts"], "history", History).values():
            history.answers += part.answers
            history.client_errors += part.client_errors
        report = build_report(self._scenario, history, self._oracle.commits)
        print(format_report(report), flush=True)
        context.save_value("report", report)
        print(f"\n{format_table(read_egress(self.gateway_urls[0]))}", flush=True)
        self._print_progress("Collecting the hosts' usage")
        usage_by_host = self._ask_hosts("usage", HostUsage)
        context.save_value("usage", usage_by_host)
        print(f"\n{format_table(list_hosts(self._layout, usage_by_host))}\n", flush=True)
        coordinators = [m for m in self._members["coordinator"] if m.address.host in usage_by_host]
        logs = self._context.fetch_values(coordinators, "commits", list[Commit])
        commits = (commit for log in logs for commit in log if commit.committed_at >= self._load_start_time)
        print(f"{format_table(list_versions(commits))}\n", flush=True)
        self._print_progress("Collecting the hosts' timelines")
        timelines, periods = self._ask_hosts("timeline", Timeline), self._list_periods(history)
        context.save_value("timelines", {"periods": periods, "hosts": timelines})
        print(f"{format_time_report(self._layout, timelines, periods)}\n", flush=True)
        history.violations += [
            Violation("recovery", f"{name} exited {counts[EXIT_COUNTER_NAME]:.0f} times.")
            for usage in usage_by_host.values()
            for name, counts in usage.counts.items()
            if counts.get(EXIT_COUNTER_NAME) and self._scenario.checks != "versions"
        ]

    def _list_periods(self, history: History) -> dict[str, Period]:
        query_periods, start_time = self._list_query_periods(), self._load_start_time
        end_time, _ = next(iter(query_periods.values()), (start_time + self._scenario.duration_seconds, 0))
        periods = {
            "Backfill": (self._backfill_start_time, history.backfilled_at),
            "Load": (start_time, end_time),
            **query_periods,
        }
        return {title: (start, end) for title, (start, end) in periods.items() if start < end}

    def _list_query_periods(self) -> dict[str, Period]:
        phases = self._scenario.list_query_phases()
        seconds = [*(phase.start_seconds for phase in phases), self._scenario.duration_seconds]
        periods = itertools.pairwise(self._load_start_time + offset for offset in seconds)
        return {
            f"Load with {phase.queries_per_second:g} queries/s of the {phase.mix} mix": period
            for phase, period in zip(phases, periods, strict=True)
        }

    def _check_samples(self, history: History) -> Iterator[Violation]:
        """Check the sampled answers, and that nothing which the scenario plans to check is missing."""
        scenario = self._scenario
        yield from (Violation("durability", error) for error in self._context.lost_hosts.values())
        if scenario.checks == "versions" and history.sample_count < scenario.sample_count:
            message = f"Only {history.sample_count} of {scenario.sample_count} versions could be sampled."
            yield Violation("exact_contents", message)
        for sampler in self._answer_samplers:
            violations = list(check_answers(sampler.answers, self._oracle))
            print(f"{len(violations)} of {len(sampler.answers)} sampled answers are wrong", flush=True)
            yield from (
                violations if sampler.answers else [Violation("exact_answers", "None could be sampled.")]
            )

    def _start_phase(self, phase: Phase, delay_seconds: float = 0.0) -> float:
        start_time = time.time() + delay_seconds
        self._context.publish_value(self._layout.director, phase, start_time)
        self._print_progress(f"The {phase} starts in {delay_seconds:.0f} s")
        return start_time

    def _print_progress(self, message: str) -> None:
        self._printer.print_message(f"{time.time() - self._created_at:.0f} s: {message}")

    def _ask_hosts(self, name: str, value_type: type[ValueT]) -> dict[str, ValueT]:
        """Return the result `name` of each host that is still reachable."""

        def fetch_value(member: Member) -> ValueT | None:
            try:
                address = self._layout.get_results_address(member)
                return fetch_result(address, name, value_type, None, _UNREACHABLE_TIMEOUT_SECONDS)
            except CrossfeedError as error:
                self._print_progress(str(error))
                return None

        hosts = self._layout.group_by_host()
        values = ask_members(fetch_value, [members[0] for members in hosts.values()])
        return {host: value for host, value in zip(hosts, values, strict=True) if value}
