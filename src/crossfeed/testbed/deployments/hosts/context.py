"""What the roles of one host share."""

import time
from collections.abc import Callable, Sequence
from contextlib import ExitStack
from dataclasses import dataclass, field
from pathlib import Path
from typing import Literal, TypeVar

import msgspec

from crossfeed.model.concurrency import map_in_threads
from crossfeed.model.errors import CrossfeedError
from crossfeed.testbed.deployments.hosts.layout import Layout, Member
from crossfeed.testbed.deployments.hosts.results import ResultServer, fetch_result
from crossfeed.testbed.deployments.hosts.usage import UsageMonitor

ValueT = TypeVar("ValueT")
Phase = Literal["backfill", "load", "exit"]

_LOST_HOST_TIMEOUT_SECONDS = 60


@dataclass(frozen=True)
class HostContext:
    """`resources` is closed when the run ends. `lost_hosts` has the error of each host that has failed."""

    layout: Layout
    directory: Path
    results: ResultServer
    usage: UsageMonitor
    resources: ExitStack
    lost_hosts: dict[str, str] = field(default_factory=dict)

    @property
    def config_path(self) -> Path:
        return self.directory / "crossfeed.toml"

    def save_value(self, name: str, value: object) -> None:
        (self.directory / f"{name}.json").write_bytes(msgspec.json.encode(value))

    def publish_value(self, member: Member, name: str, value: object) -> None:
        self.results.publish_value(f"{member.name}/{name}", value)

    def fetch_value(
        self, member: Member, name: str, value_type: type[ValueT], argument: object = None
    ) -> ValueT:
        address = self.layout.get_results_address(member)
        return fetch_result(address, f"{member.name}/{name}", value_type, argument)

    def fetch_values(
        self, members: Sequence[Member], name: str, value_type: type[ValueT], argument: object = None
    ) -> list[ValueT]:
        return ask_members(lambda member: self.fetch_value(member, name, value_type, argument), members)

    def fetch_available(
        self, members: Sequence[Member], name: str, value_type: type[ValueT]
    ) -> dict[Member, ValueT]:
        """Leave out the members of lost hosts, so that the figures of all others can be reported."""
        values = {}

        def fetch_value(member: Member) -> None:
            address, path = self.layout.get_results_address(member), f"{member.name}/{name}"
            try:
                values[member] = fetch_result(address, path, value_type, None, _LOST_HOST_TIMEOUT_SECONDS)
            except CrossfeedError as error:
                self.lost_hosts[address.host] = str(error)

        ask_members(fetch_value, [member for member in members if member.address.host not in self.lost_hosts])
        return values

    def fetch_start_time(self, phase: Phase) -> float:
        """Wait until the director has set the Unix time at which `phase` starts."""
        return self.fetch_value(self.layout.director, phase, float)


def ask_members(fetch: Callable[[Member], ValueT], members: Sequence[Member]) -> list[ValueT]:
    """Return `fetch(member)` for each of `members`, which all work at the same time."""
    return list(map_in_threads(fetch, members, len(members) or 1))


def sleep_until(unix_time: float) -> None:
    time.sleep(max(0.0, unix_time - time.time()))
