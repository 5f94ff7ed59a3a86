"""A scenario file, and the roles that follow from it for each host."""

import math
import random
from collections import Counter
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Literal, NamedTuple, get_args

import msgspec

from crossfeed.model.addresses import Address
from crossfeed.model.errors import ConfigError
from crossfeed.testbed.freight.tables import TABLES
from crossfeed.testbed.limits import QueryLimits
from crossfeed.testbed.mixes import MixName
from crossfeed.testbed.runner.history import MAX_LAG_SECONDS, ONE_NODE_MAX_LAG_SECONDS, Fault
from crossfeed.testbed.runner.scenario import Count, Duration, Scenario

SourceRole = Literal["erp", "tms", "crm", "warehouse"]
NodeRole = Literal["coordinator", "capture", "worker", "compactor", "query", "gateway"]
Role = Literal["director", "analysts", "etcd", "bucket", SourceRole, NodeRole]

SOURCE_TABLES = {table.source: table for table in TABLES.values()}
_OPTIONAL_ROLES = ("analysts", "capture", "query")
_PORTS_PER_MEMBER = 2


class HostGroup(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """The next `host_count` hosts of the list. `roles` has the number of members that each of them runs."""

    roles: dict[Role, Count]
    host_count: Count = 1


class Outage(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """A period in which `count` nodes of `role` are dead or paused. Times count from the start of the load.

    Attributes:
        first_index: The first of the nodes. By default they are drawn at random.
        start_seconds: By default the nodes do not run before `end_seconds`.
        stagger_seconds: Each node's period is this much later than that of the one before.
    """

    role: NodeRole
    count: Count = 1
    first_index: int | None = None
    action: Literal["kill", "pause"] = "kill"
    start_seconds: float = -math.inf
    end_seconds: float = math.inf
    stagger_seconds: float = 0.0


class LateLog(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """From `start_seconds` to `end_seconds` of the load, the log of `source` is `delay_seconds` late."""

    source: Literal["erp", "tms", "crm"]
    delay_seconds: Duration
    start_seconds: float
    end_seconds: float


class HostsScenario(Scenario, frozen=True, kw_only=True):
    """A scenario file. Each row of `freight` and `extra_views` must derive from one order (see `shard.py`).

    Attributes:
        groups: Without the role `capture`, each source shard's host runs its capture.
        start_delay_seconds: The time that hosts get to start their writers, once the view is served.
        upper_views: Views of any kind that read only `freight` and each other, as SQL by name. To check
            them, the director holds all rows of `freight`.
        limits: By source, query limits in place of the defaults.
        settings: Further keys of the pipeline's configuration, by section.
    """

    groups: list[HostGroup]
    duration_seconds: Duration
    upper_views: dict[str, str] = {}
    outages: list[Outage] = []
    late_logs: list[LateLog] = []
    mix: MixName = "fair"
    backfill_timeout_seconds: float = math.inf
    catch_up_timeout_seconds: float = 120
    report_period_seconds: Count = 30
    start_delay_seconds: float = 10.0
    limits: dict[SourceRole, QueryLimits] = {}
    settings: dict[str, dict[str, int | float | str]] = {}

    def __post_init__(self) -> None:
        if self.load_during_backfill:
            raise ValueError("load_during_backfill is available only in `crossfeed benchmark`")

    @property
    def views(self) -> dict[str, str]:
        return super().views | self.upper_views

    @property
    def has_analyst_hosts(self) -> bool:
        """Otherwise the director runs the analysts, because checked reads are ordered by one clock."""
        return self.checks != "clients"


class Member(NamedTuple):
    """One instance of a role. It may listen on the port of `address`, and on the next one."""

    role: str
    number: int
    address: Address

    @property
    def name(self) -> str:
        return f"{self.role}-{self.number}"


@dataclass(frozen=True)
class Layout:
    """The members of each role. Every host publishes its results on `first_port`."""

    scenario: HostsScenario
    members: dict[str, list[Member]]
    first_port: int

    @property
    def director(self) -> Member:
        return self.members["director"][0]

    def list_shards(self) -> list[Member]:
        return [member for source in SOURCE_TABLES for member in self.members[source]]

    def group_by_host(self) -> dict[str, list[Member]]:
        hosts: dict[str, list[Member]] = {}
        for members in self.members.values():
            for member in members:
                hosts.setdefault(member.address.host, []).append(member)
        return hosts

    def get_results_address(self, member: Member) -> Address:
        return Address(member.address.host, self.first_port)

    def list_outages(self, member: Member) -> list[Outage]:
        """Return the outages of `member`, with its own times."""
        outages = []
        for outage_index, outage in enumerate(self.scenario.outages):
            numbers = list(range(len(self.members[outage.role])))
            if outage.first_index is None:
                random.Random(f"{self.scenario.seed}/{outage_index}").shuffle(numbers)
            numbers = numbers[outage.first_index :][: outage.count]
            if outage.role == member.role and member.number in numbers:
                delay = numbers.index(member.number) * outage.stagger_seconds
                start, end = outage.start_seconds + delay, outage.end_seconds + delay
                outages.append(msgspec.structs.replace(outage, start_seconds=start, end_seconds=end))
        return outages

    def list_faults(self, start_time: float) -> list[Fault]:
        """Return each node's outages during a load that began at the Unix time `start_time`."""
        periods = [
            (f"{outage.action}:{member.name}", outage.start_seconds, outage.end_seconds)
            for role in {outage.role for outage in self.scenario.outages}
            for member in self.members[role]
            for outage in self.list_outages(member)
            if outage.start_seconds >= 0
        ]
        faults = []
        for name, start, end in sorted(periods, key=lambda period: period[1]):
            lost_count = sum(
                other_start <= end and start <= other_end for _, other_start, other_end in periods
            )
            limit = ONE_NODE_MAX_LAG_SECONDS if lost_count == 1 else MAX_LAG_SECONDS
            times = start_time + start, start_time + min(end, self.scenario.duration_seconds)
            faults.append(Fault(name, *times, limit, recovery_seconds=limit))
        for late in self.scenario.late_logs:
            times = start_time + late.start_seconds, start_time + late.end_seconds
            delay = {"delayed_source": late.source, "delay_seconds": late.delay_seconds}
            faults.append(msgspec.structs.replace(Fault(f"delay-log:{late.source}", *times), **delay))
        return faults


def read_scenario(path: Path) -> HostsScenario:
    try:
        return msgspec.toml.decode(path.read_text("utf-8-sig"), type=HostsScenario)
    except msgspec.MsgspecError as error:
        raise ConfigError(f"{path}: {error}") from None


def assign_roles(scenario: HostsScenario, hosts: Sequence[str], first_port: int) -> Layout:
    """Give the groups their hosts, in order. A host that is listed again takes further roles."""
    host_roles = [group.roles for group in scenario.groups for _ in range(group.host_count)]
    if len(hosts) < len(host_roles):
        raise ConfigError(f"the scenario needs {len(host_roles)} hosts, and the list has {len(hosts)}")
    layout = Layout(scenario, {role: [] for role in get_args(Role)}, first_port)
    member_counts: Counter[str] = Counter()

    def add_member(role: str, host: str) -> None:
        member_counts[host] += 1
        address = Address(host, first_port + _PORTS_PER_MEMBER * member_counts[host])
        layout.members[role].append(Member(role, len(layout.members[role]), address))

    for host, roles in zip(hosts, host_roles, strict=False):
        for role in Counter(roles).elements():
            add_member(role, host)
    for shard in [] if layout.members["capture"] else layout.list_shards():
        add_member("capture", shard.address.host)
    _check_members(layout)
    return layout


def _check_members(layout: Layout) -> None:
    scenario = layout.scenario
    minimums: dict[str, int] = {role: int(role not in _OPTIONAL_ROLES) for role in layout.members}
    minimums |= {"capture": len(layout.list_shards()), "analysts": min(1, scenario.analyst_count)}
    for outage in scenario.outages:
        minimums[outage.role] = max(minimums[outage.role], (outage.first_index or 0) + outage.count)
    maximums = {source: scenario.size.get_row_count(table.name) for source, table in SOURCE_TABLES.items()}
    maximums["director"] = 1
    for role, members in layout.members.items():
        if len(members) < minimums[role]:
            raise ConfigError(f"the role {role} has {len(members)} members, and needs {minimums[role]}")
        if len(members) > maximums.get(role, math.inf):
            raise ConfigError(f"the role {role} has {len(members)} members, and allows {maximums[role]}")
