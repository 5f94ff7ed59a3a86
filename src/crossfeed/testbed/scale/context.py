"""What the roles of one host share."""

import time
from contextlib import ExitStack
from dataclasses import dataclass
from pathlib import Path
from typing import Literal, TypeVar

from crossfeed.testbed.scale.results import ResultServer, fetch_result
from crossfeed.testbed.scale.scenario import Layout, Member
from crossfeed.testbed.scale.usage import UsageMonitor

ValueT = TypeVar("ValueT")
Phase = Literal["backfill", "load", "exit"]


@dataclass(frozen=True)
class HostContext:
    """`resources` is closed when the run ends."""

    layout: Layout
    directory: Path
    results: ResultServer
    usage: UsageMonitor
    resources: ExitStack

    @property
    def config_path(self) -> Path:
        return self.directory / "crossfeed.toml"

    def publish_value(self, member: Member, name: str, value: object) -> None:
        self.results.publish_value(f"{member.name}/{name}", value)

    def fetch_value(
        self, member: Member, name: str, value_type: type[ValueT], argument: object = None
    ) -> ValueT:
        address = self.layout.get_results_address(member)
        return fetch_result(address, f"{member.name}/{name}", value_type, argument)

    def fetch_start_time(self, phase: Phase) -> float:
        """Wait until the director has set the Unix time at which `phase` starts."""
        return self.fetch_value(self.layout.director, phase, float)


def sleep_until(unix_time: float) -> None:
    time.sleep(max(0.0, unix_time - time.time()))
