"""Connected analysts, each of whom sends one of four kinds of query every 15 s on average."""

import threading
import time
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from dataclasses import dataclass

import msgspec
import psycopg

from crossfeed.model.addresses import Address
from crossfeed.testbed.benchmark.clients import Analyst, SqlClient
from crossfeed.testbed.freight.tables import FreightSize, get_order_time
from crossfeed.testbed.scale.configuration import ANALYST_NAME, ANALYST_PASSWORD
from crossfeed.testbed.scale.context import HostContext, sleep_until
from crossfeed.testbed.scale.scenario import Member

# Every query has a random parameter, so that no result can be reused.
_QUERIES = {
    "totals by tier": "SELECT tier, count(*), sum(amount) FROM freight "
    "WHERE amount >= %(amount)s GROUP BY tier",
    "recent days by carrier": "SELECT carrier_id, CAST(created_at AS DATE) AS day, count(*), "
    "sum(rate) AS total FROM freight WHERE created_at >= %(created_at)s "
    "GROUP BY carrier_id, day ORDER BY total DESC LIMIT 100",
    "one customer": "SELECT * FROM freight WHERE customer_id = %(customer_id)s "
    "ORDER BY created_at DESC LIMIT 100",
    "one order": "SELECT * FROM freight WHERE order_id = %(order_id)s",
}


@dataclass(frozen=True)
class RemoteGateway:
    address: Address

    def connect(self) -> psycopg.Connection:
        url = f"postgresql://{ANALYST_NAME}:{ANALYST_PASSWORD}@{self.address}/crossfeed"
        return psycopg.connect(url, autocommit=True, connect_timeout=30)


class QueryLog(msgspec.Struct, frozen=True):
    """The kind, Unix end time and latency of each answered query, and the messages of the others."""

    queries: list[tuple[str, float, float]]
    errors: list[str]


class _DashboardAnalyst(Analyst):
    interval_seconds = 15.0

    def __init__(self, gateway: RemoteGateway, seed: str, size: FreightSize, log: QueryLog) -> None:
        super().__init__(gateway, seed, size.orders)
        self.errors = log.errors
        self._size = size
        self._log = log

    def _send_request(self, connection: psycopg.Connection) -> None:
        random, size = self._random, self._size
        kind = random.choice(list(_QUERIES))
        parameters = {
            "amount": random.randrange(1000),
            "created_at": get_order_time(int(size.orders * random.uniform(0.96, 0.98))),
            "customer_id": random.randrange(size.tiers),
            "order_id": random.randrange(size.orders),
        }
        connection.execute(_QUERIES[kind], parameters).fetchall()
        self._log.queries.append((kind, time.time(), time.monotonic() - self._due_time))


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
    gateways, log = [RemoteGateway(gateway.address) for gateway in members["gateway"]], QueryLog([], [])
    start_time = context.fetch_start_time("load")
    sleep_until(start_time + scenario.analyst_start_seconds)
    analysts = [
        _DashboardAnalyst(gateways[index % len(gateways)], f"{scenario.seed}/{index}", scenario.size, log)
        for index in range(member.number, scenario.analyst_count, len(members["analysts"]))
    ]
    with run_clients(analysts):
        sleep_until(start_time + scenario.duration_seconds)
    context.publish_value(member, "queries", log)
