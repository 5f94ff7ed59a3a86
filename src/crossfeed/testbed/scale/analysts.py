"""Connected analysts, each of whom sends a query of the scenario's mix every 15 s on average."""

import threading
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from dataclasses import dataclass

import msgspec
import psycopg

from crossfeed.model.addresses import Address
from crossfeed.testbed.benchmark.clients import Analyst, SqlClient
from crossfeed.testbed.mixes import MIXES
from crossfeed.testbed.scale.configuration import ANALYST_NAME, ANALYST_PASSWORD
from crossfeed.testbed.scale.context import HostContext, sleep_until
from crossfeed.testbed.scale.scenario import Member


@dataclass(frozen=True)
class RemoteGateway:
    address: Address

    def connect(self) -> psycopg.Connection:
        url = f"postgresql://{ANALYST_NAME}:{ANALYST_PASSWORD}@{self.address}/crossfeed"
        return psycopg.connect(url, autocommit=True, connect_timeout=30)


class QueryLog(msgspec.Struct, frozen=True):
    """The family, Unix end time and latency of each answered query, and the messages of the others."""

    queries: list[tuple[str, float, float]]
    errors: list[str]


@contextmanager
def run_clients(clients: Sequence[SqlClient]) -> Iterator[None]:
    """Run `clients` during the block. Its end waits for their last requests."""
    stop_event = threading.Event()
    threads = [threading.Thread(target=c.run_requests, args=[stop_event], daemon=True) for c in clients]
    for thread in threads:
        thread.start()
    try:
        yield
    finally:
        stop_event.set()
    for thread in threads:
        thread.join()


def run_analysts(context: HostContext, member: Member) -> None:
    """Run this member's share of the scenario's analysts."""
    scenario, members = context.layout.scenario, context.layout.members
    gateways = [RemoteGateway(gateway.address) for gateway in members["gateway"]]
    mix = MIXES[scenario.mix](scenario.size, scenario.seed)
    start_time = context.fetch_start_time("load")
    sleep_until(start_time + scenario.analyst_start_seconds)
    analysts = [
        Analyst(gateways[index % len(gateways)], f"{scenario.seed}/{index}", mix)
        for index in range(member.number, scenario.analyst_count, len(members["analysts"]))
    ]
    with run_clients(analysts):
        sleep_until(start_time + scenario.duration_seconds)
    log = QueryLog(
        [
            (query.family, ended_at, seconds)
            for analyst in analysts
            for query, ended_at, seconds in analyst.answered_queries
        ],
        [error for analyst in analysts for error in analyst.errors],
    )
    context.publish_value(member, "queries", log)
