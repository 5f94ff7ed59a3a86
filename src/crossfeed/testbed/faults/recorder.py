"""SQL clients that record what each gateway answers. They know only the gateways' URLs.

- A poller per gateway reads `crossfeed.positions`, and reconnects every few seconds.
- A sampler per gateway reads the positions, a view's checksum and the positions again in one transaction.
- `FAILOVER_CLIENT` polls one gateway until a request fails, then the next. Lag is measured on its reads.
"""

import contextlib
import itertools
import socket
import threading
import time
from collections.abc import Callable, Iterator, Mapping, Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from typing import Self

import psycopg

from crossfeed.model.errors import DataError
from crossfeed.testbed.faults.history import Contents, History, PositionRow, Read
from crossfeed.testbed.oracle import SourceShard, read_sample
from crossfeed.testbed.record import parse_position

FAILOVER_CLIENT = "failover"
FINAL_CLIENT = "final"

_POSITIONS_SQL = (
    "SELECT view_name, version, source, shard, generation, position, lag_seconds, status "
    "FROM crossfeed.positions"
)
_POLL_INTERVAL_SECONDS = 0.1
_FAILOVER_TIMEOUT_SECONDS = 2  # Also the shortest connect_timeout of libpq.
_REQUEST_TIMEOUT_SECONDS = 20
_READS_PER_CONNECTION = 50
_TRANSACTION_IDLE_SECONDS = 0.5  # Long enough for the gateway to apply another version.


class _Client:
    """Appends its reads to `history`. A request that takes `timeout_seconds` is aborted."""

    def __init__(self, name: str, urls: Sequence[str], history: History, timeout_seconds: float) -> None:
        self._name = name
        self._urls = urls
        self._history = history
        self._timeout_seconds = timeout_seconds
        self._connection: psycopg.Connection | None = None
        self._warnings: list[str] = []

    def record_read(self, gateway_index: int, sampled_view: str | None = None) -> Read:
        """Read from the open connection, or from a new one to `gateway_index`."""
        invoked_at, rows, contents, message = time.time(), [], None, None
        try:
            connection = self._connection or self._connect(gateway_index)
            with _abort_after(connection, self._timeout_seconds):
                invoked_at = time.time()
                if sampled_view is None:
                    rows = read_positions(connection)
                else:
                    rows, contents = self._read_contents(connection, sampled_view)
        except (psycopg.Error, DataError) as error:
            message = str(error)
            self.close()
        read = Read(self._name, gateway_index, invoked_at, time.time(), rows, contents, message)
        self._history.reads.append(read)
        return read

    def close(self) -> None:
        if self._connection:
            self._connection.close()
            self._connection = None

    def _connect(self, gateway_index: int) -> psycopg.Connection:
        self._connection = psycopg.connect(
            self._urls[gateway_index], autocommit=True, connect_timeout=_FAILOVER_TIMEOUT_SECONDS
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
            sample = read_sample(connection, view_name, fetch_rows=False)
        return rows, Contents(view_name, sample.version, sample.row_count, sample.checksum, [*self._warnings])


class HistoryRecorder:
    """A context manager that reads from the gateways at `gateway_urls` from its entry to its exit.

    Each gateway is sampled every `sample_interval_seconds`, on the next of `view_names` each time. The
    caller appends its faults to `history.faults`.
    """

    def __init__(
        self, gateway_urls: Sequence[str], view_names: Sequence[str], sample_interval_seconds: float = 10
    ) -> None:
        self.history = History()
        self._urls = gateway_urls
        self._view_names = view_names
        self._sample_interval_seconds = sample_interval_seconds
        self._stop_event = threading.Event()
        self._executor = ThreadPoolExecutor(2 * len(gateway_urls) + 1)
        self._futures: list[Future[None]] = []

    def __enter__(self) -> Self:
        self._futures.append(self._executor.submit(self._poll_with_failover))
        for index in range(len(self._urls)):
            self._futures.append(self._executor.submit(self._poll_gateway, index))
            self._futures.append(self._executor.submit(self._sample_gateway, index))
        return self

    def __exit__(self, *exception_info: object) -> None:
        self._stop_event.set()
        self._executor.shutdown()
        for future in self._futures:
            future.result()

    def wait_until_fresh(self, timeout_seconds: float, max_lag_seconds: float = 3) -> bool:
        """Wait until every gateway reports every view within `max_lag_seconds`. False means timeout."""
        return self._wait_for_gateways(
            lambda row: row.status == "fresh" and row.lag_seconds <= max_lag_seconds, timeout_seconds
        )

    def record_final_samples(self, last_positions: Mapping[SourceShard, int], timeout_seconds: float) -> None:
        """Wait until every gateway has reached `last_positions`, and sample every view on each.

        Call it after the load has stopped, with `Oracle.get_last_positions()`. The checker reports a timeout.
        """
        self._wait_for_gateways(lambda row: row.position >= last_positions[row.source_shard], timeout_seconds)
        for index in range(len(self._urls)):
            with contextlib.closing(self._create_client(FINAL_CLIENT, timeout_seconds)) as client:
                for view_name in self._view_names:
                    client.record_read(index, view_name)

    def _wait_for_gateways(self, is_ready: Callable[[PositionRow], bool], timeout_seconds: float) -> bool:
        reads, started_at = self.history.reads, time.time()
        next_index, pending = len(reads), set(range(len(self._urls)))
        while pending and time.time() < started_at + timeout_seconds:
            time.sleep(_POLL_INTERVAL_SECONDS)
            new_reads = reads[next_index:]
            next_index += len(new_reads)
            for read in new_reads:
                if (
                    read.invoked_at >= started_at
                    and self._has_all_views(read)
                    and all(map(is_ready, read.rows))
                ):
                    pending.discard(read.gateway_index)
        return not pending

    def _has_all_views(self, read: Read) -> bool:
        return {row.view_name for row in read.rows} >= set(self._view_names)

    def _create_client(self, name: str, timeout_seconds: float = _REQUEST_TIMEOUT_SECONDS) -> _Client:
        return _Client(name, self._urls, self.history, timeout_seconds)

    def _poll_with_failover(self) -> None:
        index = 0
        with contextlib.closing(self._create_client(FAILOVER_CLIENT, _FAILOVER_TIMEOUT_SECONDS)) as client:
            while not self._stop_event.wait(_POLL_INTERVAL_SECONDS):
                if not self._has_all_views(client.record_read(index)):
                    client.close()
                    index = (index + 1) % len(self._urls)

    def _poll_gateway(self, index: int) -> None:
        read_counts = itertools.count(1)
        with contextlib.closing(self._create_client("poller")) as client:
            while not self._stop_event.wait(_POLL_INTERVAL_SECONDS):
                client.record_read(index)
                if next(read_counts) % _READS_PER_CONNECTION == 0:
                    client.close()

    def _sample_gateway(self, index: int) -> None:
        view_names = itertools.cycle(self._view_names)
        self._stop_event.wait(self._sample_interval_seconds * index / len(self._urls))
        with contextlib.closing(self._create_client("sampler")) as client:
            while not self._stop_event.wait(self._sample_interval_seconds):
                client.record_read(index, next(view_names))


def read_positions(connection: psycopg.Connection) -> list[PositionRow]:
    return [
        PositionRow(view, version, source, shard, generation, parse_position(source, text), lag, status)
        for view, version, source, shard, generation, text, lag, status in connection.execute(_POSITIONS_SQL)
    ]


@contextlib.contextmanager
def _abort_after(connection: psycopg.Connection, timeout_seconds: float) -> Iterator[None]:
    """Shut the socket down at the timeout. A paused or partitioned server would ignore a cancel request."""
    with socket.socket(fileno=socket.dup(connection.fileno())) as duplicate:

        def shut_down_socket() -> None:
            with contextlib.suppress(OSError):
                duplicate.shutdown(socket.SHUT_RDWR)

        timer = threading.Timer(timeout_seconds, shut_down_socket)
        timer.start()
        try:
            yield
        finally:
            timer.cancel()
            timer.join()
