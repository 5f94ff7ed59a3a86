"""Analysts, and callers of `crossfeed.wait_for`. Each runs in a thread and appends to a history."""

import random
import threading
import time
from abc import ABC, abstractmethod
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

import psycopg

from crossfeed.testbed.freight.tables import TABLES
from crossfeed.testbed.mixes import MIXES, QueryMix
from crossfeed.testbed.oracle import TextRow
from crossfeed.testbed.record import parse_position
from crossfeed.testbed.runner.history import Answer, History, Read, Wait, format_row
from crossfeed.testbed.runner.recorder import Task, read_positions
from crossfeed.testbed.runner.scenario import Scenario

_RECONNECT_DELAY_SECONDS = 0.05
_WAIT_INTERVAL_SECONDS = 1.0


@contextmanager
def run_in_threads(functions: Sequence[Task]) -> Iterator[None]:
    """Run each function in a thread until the block ends, and then raise the first exception among them."""
    stop_event = threading.Event()
    executor = ThreadPoolExecutor(len(functions) or 1)
    try:
        futures = [executor.submit(function, stop_event) for function in functions]
        yield
    finally:
        stop_event.set()
        executor.shutdown(wait=False)  # After an error, a query may block until the pipeline is killed.
    for future in futures:
        future.result()


class SqlClient(ABC):
    """Repeats a request on one connection. After an error it connects to the next of `urls`.

    A connection fails after 10 s without a packet from its host.
    """

    _connect_timeout_seconds = 10

    def __init__(self, urls: Sequence[str], first_index: int, history: History) -> None:
        self._urls = urls
        self._gateway_index = first_index - 1
        self._history = history
        self._verified_at = 0.0  # The last Unix time at which the connection is known to have worked.

    def run_requests(self, stop_event: threading.Event) -> None:
        while not stop_event.is_set():
            try:
                with self._connect() as connection:
                    while not stop_event.wait(self._get_wait_seconds()):
                        self._send_request(connection)
            except psycopg.Error as error:
                self._history.client_errors.append(str(error))
                stop_event.wait(_RECONNECT_DELAY_SECONDS)

    def _connect(self) -> psycopg.Connection:
        self._gateway_index = (self._gateway_index + 1) % len(self._urls)
        self._verified_at = time.time()
        return psycopg.connect(
            self._urls[self._gateway_index],
            autocommit=True,
            connect_timeout=self._connect_timeout_seconds,
            tcp_user_timeout=10_000,
            keepalives_idle=5,
            keepalives_interval=5,
        )

    @abstractmethod
    def _get_wait_seconds(self) -> float: ...

    @abstractmethod
    def _send_request(self, connection: psycopg.Connection) -> None: ...


class Analyst(SqlClient):
    """Sends queries at seeded random times, which a slow answer does not move.

    With `checks = "clients"`, it records each answer's rows, and the positions of the same transaction.
    """

    def __init__(
        self,
        urls: Sequence[str],
        index: int,
        history: History,
        scenario: Scenario,
        mixes: dict[str, QueryMix],
    ) -> None:
        super().__init__(urls, index, history)
        self._mixes = mixes
        self._phases, self._analyst_count = scenario.list_query_phases(), scenario.analyst_count
        self._random = random.Random(str(index) if scenario.mix == "basic" else f"{scenario.seed}/{index}")
        self._is_checked = scenario.checks == "clients"
        self._start_time = time.monotonic()
        self._due_time = self._start_time + scenario.analyst_start_seconds
        if not self._is_checked:
            self._connect_timeout_seconds = 30  # A measurement may overload the gateway.

    def run_requests(self, stop_event: threading.Event) -> None:
        stop_event.wait(self._due_time - time.monotonic())
        super().run_requests(stop_event)

    def _get_wait_seconds(self) -> float:
        self._due_time += self._random.expovariate(self._phases[0].queries_per_second / self._analyst_count)
        if self._phases[1:] and self._due_time > self._start_time + self._phases[1].start_seconds:
            del self._phases[0]
            self._due_time = self._start_time + self._phases[0].start_seconds
            return self._get_wait_seconds()
        return self._due_time - time.monotonic()

    def _send_request(self, connection: psycopg.Connection) -> None:
        family, sql, parameters = self._mixes[self._phases[0].mix].generate_query(self._random)
        invoked_at, rows, positions, message = time.time(), list[TextRow](), [], None
        due_at = invoked_at - (time.monotonic() - self._due_time)
        try:
            if self._is_checked:
                with connection.transaction():
                    rows = list(map(format_row, connection.execute(sql.encode(), parameters)))
                    positions = read_positions(connection)
            else:
                connection.execute(sql.encode(), parameters)
            self._verified_at = time.time()
        except psycopg.Error as error:
            if connection.broken:  # It may have broken at any time while it was idle.
                invoked_at = self._verified_at
            message = str(error)
            if self._is_checked or not isinstance(error, psycopg.errors.InsufficientResources):
                raise
            self._history.client_errors.append(error.diag.message_primary or message)
        finally:
            read = Read("analyst", self._gateway_index, invoked_at, time.time(), positions, error=message)
            text = sql % parameters if parameters else sql
            self._history.answers.append(Answer(family, text, due_at, read, rows))


class WaitCaller(SqlClient):
    """Waits for all earlier commits of `source`, or for the current LSN of `source_connection`."""

    def __init__(
        self,
        urls: Sequence[str],
        index: int,
        history: History,
        source: str,
        source_connection: psycopg.Connection | None = None,
    ) -> None:
        super().__init__(urls, index, history)
        self._source = source
        self._source_connection = source_connection

    def _get_wait_seconds(self) -> float:
        return _WAIT_INTERVAL_SECONDS

    def _send_request(self, connection: psycopg.Connection) -> None:
        called_at, position = time.time(), None
        if self._source_connection:
            [(text,)] = self._source_connection.execute("SELECT pg_current_wal_lsn()::text")
            position = parse_position(self._source, text)
            connection.execute("SELECT crossfeed.wait_for(%s, %s, shard => 0)", [self._source, text])
        else:
            connection.execute("SELECT crossfeed.wait_for(%s)", [self._source])
        invoked_at, rows = time.time(), read_positions(connection)
        read = Read("wait_for", self._gateway_index, invoked_at, time.time(), rows)
        self._history.waits.append(Wait(self._source, position, called_at, read))


def create_analysts(scenario: Scenario, urls: Sequence[str], history: History) -> list[Task]:
    """Return the scenario's analysts, whose schedules count from now."""
    names = {phase.mix for phase in scenario.list_query_phases()}
    mixes: dict[str, QueryMix] = {name: MIXES[name](scenario.size, scenario.seed) for name in names}
    indexes = range(scenario.analyst_count)
    return [Analyst(urls, index, history, scenario, mixes).run_requests for index in indexes]


def create_wait_callers(
    urls: Sequence[str], history: History, postgres: psycopg.Connection | None
) -> list[Task]:
    callers = [WaitCaller(urls, index, history, table.source) for index, table in enumerate(TABLES.values())]
    return [caller.run_requests for caller in (*callers, WaitCaller(urls, 1, history, "erp", postgres))]
