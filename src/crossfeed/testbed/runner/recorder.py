"""SQL clients that record what each gateway answers. They know only the gateways' URLs.

- `FAILOVER_CLIENT` polls one gateway until a request fails, then the next. Lag is measured on its reads.
- A poller per gateway reads `crossfeed.positions`, and reconnects every few seconds.
- A sampler per gateway reads the positions, a view's checksum and the positions again in one transaction.

With `checks = "versions"` there are only one sampler and `FAILOVER_CLIENT`. It then polls more often, waits
for an overloaded gateway, and records only the reads that show something new.
"""

import contextlib
import functools
import itertools
import socket
import threading
import time
from collections import deque
from collections.abc import Callable, Collection, Iterator, Mapping, Sequence

import psycopg
from psycopg import sql

from crossfeed.model.errors import DataError
from crossfeed.testbed.environment import FREIGHT_VIEW_NAME
from crossfeed.testbed.oracle import SourceShard, read_sample
from crossfeed.testbed.record import parse_position
from crossfeed.testbed.runner.history import (
    FAILOVER_CLIENT,
    FINAL_CLIENT,
    SAMPLER_CLIENT,
    Contents,
    History,
    PositionRow,
    Read,
    WalSample,
)
from crossfeed.testbed.runner.scenario import Scenario

FRESH_LAG_SECONDS = 3

Task = Callable[[threading.Event], None]
"""A function that runs in a thread until its argument is set."""

_WAL_SQL = (
    "SELECT (pg_current_wal_lsn() - '0/0')::BIGINT, "
    "coalesce(max(pg_current_wal_lsn() - restart_lsn), 0)::BIGINT FROM pg_replication_slots "
    "WHERE slot_name LIKE 'crossfeed%' AND NOT temporary"
)
_POSITIONS_SQL = (
    "SELECT view_name, version, source, shard, generation, position, "
    "least(lag_seconds, 1e300::float8), status "  # JSON has no infinity.
    "FROM crossfeed.positions"
)
_POLL_INTERVAL_SECONDS = 0.1
_MEASURING_POLL_INTERVAL_SECONDS = 0.05
_MEASURING_TIMEOUT_SECONDS = 3600
_MEASURING_CONNECT_TIMEOUT_SECONDS = 30
_FAILOVER_TIMEOUT_SECONDS = 2  # Also the shortest connect_timeout of libpq.
_REQUEST_TIMEOUT_SECONDS = 20
_READS_PER_CONNECTION = 50
_RECENT_READ_COUNT = 300
_MAX_ORDERS_TO_FETCH = 50_000
_TRANSACTION_IDLE_SECONDS = 0.5  # Long enough for the gateway to apply another version.


class _Client:
    """Passes its reads of the scenario's views to `save_read`. A request is aborted at `timeout_seconds`."""

    def __init__(
        self,
        name: str,
        scenario: Scenario,
        urls: Sequence[str],
        save_read: Callable[[Read], None],
        timeout_seconds: float,
    ) -> None:
        is_measuring = scenario.checks == "versions"
        self._name = name
        self._view_names: Collection[str] = scenario.views
        self._urls = urls
        self._save_read = save_read
        self._timeout_seconds = _MEASURING_TIMEOUT_SECONDS if is_measuring else timeout_seconds
        self._connect_timeout = (
            _MEASURING_CONNECT_TIMEOUT_SECONDS if is_measuring else _FAILOVER_TIMEOUT_SECONDS
        )
        self._fetches_rows = is_measuring and scenario.size.orders <= _MAX_ORDERS_TO_FETCH
        self._connection: psycopg.Connection | None = None
        self._warnings: list[str] = []

    def record_read(
        self, gateway_index: int, sampled_view: str | None = None, polled_view: str | None = None
    ) -> Read:
        """Read from the open connection, or from a new one to `gateway_index`."""
        invoked_at, rows, contents, message = time.time(), [], None, None
        try:
            connection = self._connection or self._connect(gateway_index)
            with abort_after(connection, self._timeout_seconds):
                invoked_at = time.time()
                if sampled_view is None:
                    rows = read_positions(connection, polled_view)
                else:
                    rows, contents = self._read_contents(connection, sampled_view)
        except (psycopg.Error, DataError) as error:
            message = str(error)
            self.close()
        rows = [row for row in rows if row.view_name in self._view_names]
        read = Read(self._name, gateway_index, invoked_at, time.time(), rows, contents, message)
        self._save_read(read)
        return read

    def close(self) -> None:
        if self._connection:
            self._connection.close()
            self._connection = None

    def _connect(self, gateway_index: int) -> psycopg.Connection:
        self._connection = psycopg.connect(
            self._urls[gateway_index], autocommit=True, connect_timeout=self._connect_timeout
        )
        self._connection.add_notice_handler(
            lambda notice: self._warnings.append(notice.message_primary or "")
        )
        return self._connection

    def _read_contents(
        self, connection: psycopg.Connection, view_name: str
    ) -> tuple[list[PositionRow], Contents]:
        self._warnings.clear()
        with connection.transaction():
            rows = read_positions(connection)
            time.sleep(_TRANSACTION_IDLE_SECONDS)
            sample = read_sample(connection, view_name, self._fetches_rows)
        view_rows = None if sample.rows is None else list(sample.rows.elements())
        return rows, Contents(
            view_name, sample.version, sample.row_count, sample.checksum, [*self._warnings], view_rows
        )


class HistoryRecorder:
    """Appends to `history.reads` while the functions of `list_readers` run."""

    def __init__(self, scenario: Scenario, gateway_urls: Sequence[str], history: History) -> None:
        self._scenario = scenario
        self._urls = gateway_urls
        self._history = history
        self._view_names = list(scenario.views)
        self._is_measuring = scenario.checks == "versions"
        self._polled_gateway_count = 1 if self._is_measuring else len(gateway_urls)
        self._recent_reads: deque[Read] = deque(maxlen=_RECENT_READ_COUNT)
        self._polled_positions: list[tuple[int, int, int]] = []

    def list_readers(self) -> list[Task]:
        return [
            self._poll_with_failover,
            *(
                functools.partial(read_gateway, index)
                for index in range(0 if self._is_measuring else len(self._urls))
                for read_gateway in (self._poll_gateway, self._sample_gateway)
            ),
        ]

    def sample_versions(self, duration_seconds: float, stop_event: threading.Event) -> None:
        """Sample `sample_count` distinct versions on the last gateway, evenly over `duration_seconds`."""
        start_time, sample_count, index = time.monotonic(), self._scenario.sample_count, len(self._urls) - 1
        versions: set[tuple[str, int]] = set()
        with contextlib.closing(self._create_client(SAMPLER_CLIENT)) as client:
            while len(versions) < sample_count:
                due_time = start_time + duration_seconds * (len(versions) + 1) / (sample_count + 1)
                if stop_event.wait(max(due_time - time.monotonic(), _POLL_INTERVAL_SECONDS)):
                    return
                view_name = self._view_names[len(versions) % len(self._view_names)]
                served = {(row.view_name, row.version) for row in client.record_read(index).rows}
                if any(name == view_name for name, _ in served - versions) and (
                    contents := client.record_read(index, view_name).contents
                ):
                    versions.add((view_name, contents.version))

    def wait_until_fresh(
        self,
        timeout_seconds: float,
        max_lag_seconds: float = FRESH_LAG_SECONDS,
        on_poll: Callable[[], None] = lambda: None,
    ) -> bool:
        """Wait until every gateway reports every view within `max_lag_seconds`. False means timeout."""
        statuses = ["fresh"] if max_lag_seconds <= FRESH_LAG_SECONDS else ["fresh", "lagging"]
        return self._wait_for_gateways(
            lambda row: row.status in statuses and row.lag_seconds <= max_lag_seconds,
            timeout_seconds,
            on_poll,
        )

    def wait_for_positions(self, positions: Mapping[SourceShard, int], timeout_seconds: float) -> None:
        self._wait_for_gateways(lambda row: row.position >= positions[row.source_shard], timeout_seconds)

    def record_final_samples(self, timeout_seconds: float) -> None:
        for index in range(self._polled_gateway_count):
            with contextlib.closing(self._create_client(FINAL_CLIENT, timeout_seconds)) as client:
                for view_name in self._view_names:
                    client.record_read(index, view_name)

    def describe_lags(self) -> str:
        """Return the largest lag that each gateway reported in its last read."""
        last_reads = {read.gateway_index: read for read in self._recent_reads.copy()}
        lags = [
            f"{max(row.lag_seconds for row in read.rows):.1f} s" if read.rows else "unknown"
            for _, read in sorted(last_reads.items())
        ]
        return f"the reported lag is {', '.join(lags) or 'unknown'}"

    def _wait_for_gateways(
        self,
        is_ready: Callable[[PositionRow], bool],
        timeout_seconds: float,
        on_poll: Callable[[], None] = lambda: None,
    ) -> bool:
        started_at, ready_indexes = time.time(), set[int]()
        while len(ready_indexes) < self._polled_gateway_count and time.time() < started_at + timeout_seconds:
            on_poll()
            time.sleep(_POLL_INTERVAL_SECONDS)
            ready_indexes.update(
                read.gateway_index
                for read in self._recent_reads.copy()
                if read.invoked_at >= started_at
                and all(map(is_ready, read.rows))
                and self._has_all_views(read)
            )
        return len(ready_indexes) >= self._polled_gateway_count

    def _has_all_views(self, read: Read) -> bool:
        polled_view = self._get_polled_view()
        return {row.view_name for row in read.rows} >= set([polled_view] if polled_view else self._view_names)

    def _get_polled_view(self) -> str | None:
        """A group's views advance together, and the positions of all would disturb a measurement."""
        is_one_enough = self._is_measuring and self._scenario.group_name and self._history.backfilled_at
        return FREIGHT_VIEW_NAME if is_one_enough else None

    def _create_client(self, name: str, timeout_seconds: float = _REQUEST_TIMEOUT_SECONDS) -> _Client:
        return _Client(name, self._scenario, self._urls, self._save_read, timeout_seconds)

    def _save_read(self, read: Read) -> None:
        self._recent_reads.append(read)
        if self._is_measuring and read.client == FAILOVER_CLIENT and not read.error:
            positions = [(row.version, row.generation, row.position) for row in read.rows]
            if positions == self._polled_positions:
                return
            self._polled_positions = positions
        self._history.reads.append(read)

    def _poll_with_failover(self, stop_event: threading.Event) -> None:
        index = 0
        interval_seconds = _MEASURING_POLL_INTERVAL_SECONDS if self._is_measuring else _POLL_INTERVAL_SECONDS
        with contextlib.closing(self._create_client(FAILOVER_CLIENT, _FAILOVER_TIMEOUT_SECONDS)) as client:
            while not stop_event.wait(interval_seconds):
                if not self._has_all_views(client.record_read(index, polled_view=self._get_polled_view())):
                    client.close()
                    index = (index + 1) % len(self._urls)

    def _poll_gateway(self, index: int, stop_event: threading.Event) -> None:
        read_counts = itertools.count(1)
        with contextlib.closing(self._create_client("poller")) as client:
            while not stop_event.wait(_POLL_INTERVAL_SECONDS):
                client.record_read(index)
                if next(read_counts) % _READS_PER_CONNECTION == 0:
                    client.close()

    def _sample_gateway(self, index: int, stop_event: threading.Event) -> None:
        view_names, interval_seconds = (
            itertools.cycle(self._view_names),
            self._scenario.sample_interval_seconds,
        )
        stop_event.wait(interval_seconds * index / len(self._urls))
        with contextlib.closing(self._create_client(SAMPLER_CLIENT)) as client:
            while not stop_event.wait(interval_seconds):
                client.record_read(index, next(view_names))


def sample_wal(connection: psycopg.Connection) -> WalSample:
    sampled_at = time.time()
    [(head_lsn, retained_bytes)] = connection.execute(_WAL_SQL)
    return WalSample(sampled_at, head_lsn, max(retained_bytes, 0))


def read_view_states(url: str) -> list[tuple[int | None, str | None]]:
    """Return each view's version and message, or nothing if the gateway at `url` does not answer."""
    try:
        with psycopg.connect(url, connect_timeout=_MEASURING_CONNECT_TIMEOUT_SECONDS) as connection:
            return connection.execute("SELECT version, message FROM crossfeed.views").fetchall()
    except psycopg.OperationalError:
        return []


def read_positions(connection: psycopg.Connection, view_name: str | None = None) -> list[PositionRow]:
    condition = sql.SQL(" WHERE view_name = {}").format(view_name) if view_name else sql.SQL("")
    rows = connection.execute(sql.SQL(_POSITIONS_SQL) + condition)
    return [
        PositionRow(view, version, source, shard, generation, parse_position(source, text), lag, status)
        for view, version, source, shard, generation, text, lag, status in rows
    ]


@contextlib.contextmanager
def abort_after(
    connection: psycopg.Connection, timeout_seconds: float, stop_event: threading.Event | None = None
) -> Iterator[None]:
    """Shut the socket down at the timeout, or once `stop_event` is set.

    A paused or partitioned server would ignore a cancel request.
    """
    deadline, has_ended = time.monotonic() + timeout_seconds, threading.Event()
    with socket.socket(fileno=socket.dup(connection.fileno())) as duplicate:

        def shut_down_socket() -> None:
            while not has_ended.wait(min(deadline - time.monotonic(), _POLL_INTERVAL_SECONDS)):
                if time.monotonic() >= deadline or (stop_event and stop_event.is_set()):
                    with contextlib.suppress(OSError):
                        duplicate.shutdown(socket.SHUT_RDWR)
                    return

        thread = threading.Thread(target=shut_down_socket)
        thread.start()
        try:
            yield
        finally:
            has_ended.set()
            thread.join()
