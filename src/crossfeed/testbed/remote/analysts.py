"""Analysts and callers of `crossfeed.wait_for` that record their answers, and the checks of those answers."""

import time
from collections import Counter
from collections.abc import Iterator, Mapping, Sequence

import msgspec
import numpy as np
import psycopg

from crossfeed.testbed.benchmark.clients import ScheduledClient, SqlClient
from crossfeed.testbed.benchmark.lag import Commits
from crossfeed.testbed.faults.history import Fault, Read, Violation
from crossfeed.testbed.faults.recorder import read_positions
from crossfeed.testbed.freight.environment import FREIGHT_VIEW_NAME
from crossfeed.testbed.oracle import Oracle, TextRow
from crossfeed.testbed.record import CommitRecord, parse_position

# Every query has a random parameter, so that few results can be reused, and exactly one correct answer.
QUERIES = {
    "totals by tier": "SELECT tier, count(*) AS row_count, sum(amount) AS total FROM freight "
    "WHERE amount >= %(amount)s GROUP BY tier",
    "top cities of a tier": "SELECT city, sum(rate) AS total FROM freight "
    "WHERE tier = 'gold' AND order_id BETWEEN %(order_id)s AND %(order_id)s + 500000 "
    "GROUP BY city ORDER BY total DESC, city LIMIT 10",
    "page of orders": "SELECT * FROM freight WHERE order_id BETWEEN %(order_id)s AND %(order_id)s + 99",
    "one order": "SELECT * FROM freight WHERE order_id = %(order_id)s",
}
_CLOCK_TOLERANCE_SECONDS = 0.1
_WAIT_INTERVAL_SECONDS = 1.0


class Answer(msgspec.Struct, frozen=True):
    """`read` has the positions of the query's transaction. The latency counts from `due_at`."""

    kind: str
    sql: str
    due_at: float
    read: Read
    rows: list[TextRow]


class Wait(msgspec.Struct, frozen=True):
    """A call of `crossfeed.wait_for` at `called_at` that has returned, and the `read` that followed it."""

    source: str
    position: int | None
    called_at: float
    read: Read


class GatewayRotation:
    """Each connection goes to the next of `urls`. It fails after 10 s without a packet from that host.

    Attributes:
        verified_at: The last Unix time at which the current connection is known to have worked.
    """

    def __init__(self, urls: Sequence[str], first_index: int) -> None:
        self._urls = urls
        self.index = first_index - 1
        self.verified_at = 0.0

    def connect(self) -> psycopg.Connection:
        self.index = (self.index + 1) % len(self._urls)
        self.verified_at = time.time()
        return psycopg.connect(
            self._urls[self.index],
            autocommit=True,
            connect_timeout=10,
            tcp_user_timeout=10_000,
            keepalives_idle=5,
            keepalives_interval=5,
        )


class RecordingAnalyst(ScheduledClient):
    def __init__(self, urls: Sequence[str], index: int, order_count: int, answers: list[Answer]) -> None:
        self._gateways = GatewayRotation(urls, index)
        super().__init__(self._gateways, str(index))
        self._order_count = order_count
        self._answers = answers

    def _send_request(self, connection: psycopg.Connection) -> None:
        kind = self._random.choice(list(QUERIES))
        parameters = {
            "amount": self._random.randrange(10_000),
            "order_id": self._random.randrange(self._order_count),
        }
        invoked_at, rows, positions, message = time.time(), list[TextRow](), [], None
        due_at = invoked_at - (time.monotonic() - self._due_time)
        try:
            with connection.transaction():
                for row in connection.execute(QUERIES[kind], parameters):
                    rows.append(tuple(None if value is None else str(value) for value in row))
                positions = read_positions(connection)
            self._gateways.verified_at = time.time()
        except psycopg.Error as error:
            if connection.broken:  # It may have broken at any time while it was idle.
                invoked_at = self._gateways.verified_at
            message = str(error)
            raise
        finally:
            read = Read("analyst", self._gateways.index, invoked_at, time.time(), positions, error=message)
            self._answers.append(Answer(kind, QUERIES[kind] % parameters, due_at, read, rows))


class WaitCaller(SqlClient):
    """Waits for all earlier commits of `source`, or for the current LSN of `source_connection`."""

    def __init__(
        self,
        gateways: GatewayRotation,
        source: str,
        waits: list[Wait],
        source_connection: psycopg.Connection | None = None,
    ) -> None:
        super().__init__(gateways)
        self._gateways = gateways
        self._source = source
        self._waits = waits
        self._source_connection = source_connection

    def _get_wait_seconds(self) -> float:
        return _WAIT_INTERVAL_SECONDS

    def _send_request(self, connection: psycopg.Connection) -> None:
        called_at, position = time.time(), None
        if self._source_connection:
            [(text,)] = self._source_connection.execute("SELECT pg_current_wal_lsn()::text")
            position = parse_position(self._source, text)
            connection.execute("SELECT crossfeed.wait_for(%s, %s)", [self._source, text])
        else:
            connection.execute("SELECT crossfeed.wait_for(%s)", [self._source])
        invoked_at, rows = time.time(), read_positions(connection)
        read = Read("wait_for", self._gateways.index, invoked_at, time.time(), rows)
        self._waits.append(Wait(self._source, position, called_at, read))


def select_answers(answers: Sequence[Answer], count_per_kind: int) -> list[Answer]:
    """Return up to `count_per_kind` successful answers of each kind, spread evenly over the run."""
    selected: list[Answer] = []
    for kind in QUERIES:
        candidates = [answer for answer in answers if answer.kind == kind and not answer.read.error]
        count = min(count_per_kind, len(candidates))
        selected += [candidates[(2 * index + 1) * len(candidates) // (2 * count)] for index in range(count)]
    return selected


def check_answers(
    answers: Sequence[Answer], record: CommitRecord, views: Mapping[str, str]
) -> Iterator[Violation]:
    queries = {f"answer_{index}": answer.sql for index, answer in enumerate(answers)}
    with Oracle(record, {**views, **queries}) as oracle:
        for name, answer in zip(queries, answers, strict=True):
            shards = (row for row in answer.read.rows if row.view_name == FREIGHT_VIEW_NAME)
            expected = oracle.compute_rows(name, {row.source_shard: row.position for row in shards})
            if (rows := Counter(answer.rows)) != expected:
                message = f"{answer.sql} lacks {[*expected - rows][:3]} and has {[*rows - expected][:3]}"
                yield Violation.from_read("exact_answers", answer.read, message)


def check_waits(
    waits: Sequence[Wait], commits: Mapping[str, Commits], faults: Sequence[Fault]
) -> Iterator[Violation]:
    """The form without a position compares clocks, so a skew at the time of the call is tolerated."""
    highest_positions = {
        source: np.maximum.accumulate(np.append(0, items.positions)) for source, items in commits.items()
    }
    for wait in waits:
        expected = wait.position
        if expected is None:
            tolerance = _CLOCK_TOLERANCE_SECONDS + sum(
                abs(fault.clock_skew_seconds)
                for fault in faults
                if fault.overlaps_period(wait.called_at, wait.read.invoked_at)
            )
            commit_count = commits[wait.source].times.searchsorted(wait.called_at - tolerance)
            expected = int(highest_positions[wait.source][commit_count])
        # Without rows, the gateway has no version, and a query of a view would fail.
        for row in wait.read.rows:
            if row.source == wait.source and row.position < expected:
                yield Violation.from_read("wait_for", wait.read, f"{row} is before the position {expected}")
