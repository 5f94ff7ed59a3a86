"""The member that sets the start of each phase, measures the lag, and collects the results."""

import time
from collections.abc import Callable, Sequence
from typing import TypeVar

import msgspec
import psycopg

from crossfeed.model.concurrency import map_in_threads
from crossfeed.model.errors import CrossfeedError
from crossfeed.testbed.benchmark.clients import PositionPoller, VersionSampler
from crossfeed.testbed.freight.environment import FREIGHT_VIEW_NAME
from crossfeed.testbed.oracle import ViewSample, read_sample
from crossfeed.testbed.progress import ProgressPrinter
from crossfeed.testbed.scale.analysts import QueryLog, RemoteGateway, run_clients
from crossfeed.testbed.scale.context import HostContext, Phase, sleep_until
from crossfeed.testbed.scale.nodes import Commit
from crossfeed.testbed.scale.report import (
    CheckedSample,
    Measurements,
    format_checks,
    format_measurements,
    format_usage,
)
from crossfeed.testbed.scale.results import fetch_result
from crossfeed.testbed.scale.scenario import Member
from crossfeed.testbed.scale.shard import ShardLag, ShardLoad
from crossfeed.testbed.scale.usage import HostUsage

ValueT = TypeVar("ValueT")

_CATCH_UP_TIMEOUT_SECONDS = 120
_FRESH_LAG_SECONDS = 20
_LAG_SQL = "SELECT max(version), max(lag_seconds) FROM crossfeed.positions"


def _ask_members(fetch: Callable[[Member], ValueT], members: Sequence[Member]) -> dict[str, ValueT]:
    """Return `fetch(member)` by member name. All members work at the same time."""
    values = map_in_threads(fetch, members, len(members) or 1)
    return {member.name: value for member, value in zip(members, values, strict=True)}


class Director:
    def __init__(self, context: HostContext) -> None:
        self._context = context
        self._layout = context.layout
        self._members = context.layout.members
        self._shards = context.layout.list_shards()
        self._gateway = RemoteGateway(self._members["gateway"][0].address)
        self._printer = ProgressPrinter(interval_seconds=5)
        self._created_at = time.time()

    def run_scenario(self) -> bool:
        """Print the report, save the measurements, and return whether every check has passed."""
        scenario = self._layout.scenario
        self._print_progress("Loading the sources")
        self._fetch_values([*self._members["etcd"], *self._members["bucket"]], "started", bool)
        self._fetch_values(self._shards, "loaded", bool)
        backfill_time = self._start_phase("backfill")
        while not self._check_freshness():
            time.sleep(1)
        backfill_seconds = time.time() - backfill_time
        start_time = self._start_phase("load", scenario.start_delay_seconds)
        sleep_until(start_time)

        poller = PositionPoller(self._gateway)
        last_gateway = RemoteGateway(self._members["gateway"][-1].address)
        sampler = VersionSampler(last_gateway, scenario.sample_count, scenario.duration_seconds, False)
        with run_clients([poller, sampler]):
            while time.time() < start_time + scenario.duration_seconds:
                self._check_freshness()
                time.sleep(1)
            loads = self._fetch_values(self._shards, "load", ShardLoad)
            self._wait_for_last_commits(poller, loads)
        self._print_progress("Collecting the lags")
        measurements = Measurements(
            backfill_time - self._created_at,
            backfill_seconds,
            start_time,
            loads,
            self._fetch_lags(poller),
            self._fetch_values(self._members["analysts"], "queries", QueryLog),
            self._fetch_values(self._members["coordinator"], "commits", list[Commit]),
            {},
            poller.errors + sampler.errors,
        )
        print(format_measurements(self._layout, measurements), flush=True)
        # Usage waits for every host, so the lags are printed without it.
        self._print_progress("Collecting the usage")
        measurements.usage.update(self._fetch_usage())
        (self._context.directory / "measurements.json").write_bytes(msgspec.json.encode(measurements))
        print(format_usage(self._layout, measurements), flush=True)

        checks = list(map(self._check_sample, sampler.samples))
        with self._gateway.connect() as connection:
            checks.append(self._check_sample(read_sample(connection, FREIGHT_VIEW_NAME, fetch_rows=False)))
        text, has_passed = format_checks(measurements, checks, scenario.sample_count + 1, poller.regressions)
        print(text, flush=True)
        return has_passed

    def _start_phase(self, phase: Phase, delay_seconds: float = 0.0) -> float:
        start_time = time.time() + delay_seconds
        self._context.publish_value(self._layout.director, phase, start_time)
        self._print_progress(f"The {phase} starts in {delay_seconds:.0f} s")
        return start_time

    def _print_progress(self, message: str) -> None:
        self._printer.print_message(f"{time.time() - self._created_at:.0f} s: {message}")

    def _fetch_values(
        self, members: Sequence[Member], name: str, value_type: type[ValueT], argument: object = None
    ) -> dict[str, ValueT]:
        return _ask_members(lambda item: self._context.fetch_value(item, name, value_type, argument), members)

    def _check_freshness(self) -> bool:
        """Print the view's state, and return whether it is served and has caught up."""
        try:
            with self._gateway.connect() as connection:
                [(version, lag_seconds)] = connection.execute(_LAG_SQL)
                if version is None:
                    connection.execute(f"SELECT * FROM {FREIGHT_VIEW_NAME} LIMIT 1")
                    return False
        except psycopg.Error as error:
            self._print_progress(error.diag.message_primary or "Waiting for the gateway")
            return False
        self._print_progress(f"Version {version} reports a lag of {lag_seconds:.1f} s")
        interval = self._layout.scenario.settings.get("cluster", {}).get("version_interval_seconds", 0)
        return lag_seconds < _FRESH_LAG_SECONDS + 2 * float(interval)

    def _wait_for_last_commits(self, poller: PositionPoller, loads: dict[str, ShardLoad]) -> None:
        deadline = time.monotonic() + _CATCH_UP_TIMEOUT_SECONDS
        for shard in self._shards:
            observations, position = (
                poller.observations[shard.role, shard.number],
                loads[shard.name].last_position,
            )
            while time.monotonic() < deadline and not (
                observations and observations[-1].position >= position
            ):
                self._print_progress(f"Waiting for the last commit of {shard.name}")
                time.sleep(0.1)

    def _fetch_lags(self, poller: PositionPoller) -> dict[str, ShardLag]:
        end_time = time.time()

        def fetch_lag(shard: Member) -> ShardLag:
            argument = (poller.observations[shard.role, shard.number], end_time)
            return self._context.fetch_value(shard, "lag", ShardLag, argument)

        return _ask_members(fetch_lag, self._shards)

    def _fetch_usage(self) -> dict[str, HostUsage]:
        """Return the usage of the hosts that are still reachable."""

        def fetch_usage(member: Member) -> HostUsage | None:
            try:
                address = self._layout.get_results_address(member)
                return fetch_result(address, "usage", HostUsage, unreachable_timeout=15)
            except CrossfeedError as error:
                self._print_progress(str(error))
                return None

        hosts = self._layout.group_by_host()
        usages = _ask_members(fetch_usage, [members[0] for members in hosts.values()]).values()
        return {host: usage for host, usage in zip(hosts, usages, strict=True) if usage}

    def _check_sample(self, sample: ViewSample) -> CheckedSample:
        self._print_progress(f"Checking version {sample.version}")
        sums = self._fetch_values(
            self._members["erp"], "checksum", tuple[int, str], sample.positions
        ).values()
        expected = (sum(row_count for row_count, _ in sums), sum(int(checksum) for _, checksum in sums))
        return CheckedSample(sample.version, (sample.row_count, int(sample.checksum)), expected)
