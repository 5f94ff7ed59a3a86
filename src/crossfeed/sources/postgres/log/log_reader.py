"""The slot's log, by whichever of streaming and polling is faster or cheaper at the time.

Both readers return whole transactions in commit order from an LSN. So either can take over between two
transactions, and a transaction that both return is recognized by its commit LSN.
"""

import logging
import threading
import time
from collections.abc import Sequence

import numpy as np

from crossfeed.model.errors import CrossfeedError, LogGapError
from crossfeed.model.schema import TableSchema
from crossfeed.sources.postgres.client.connection import RESPONSE_TIMEOUT_SECONDS, Connection, ConnectionPool
from crossfeed.sources.postgres.client.transactions import format_lsn
from crossfeed.sources.postgres.log import slot
from crossfeed.sources.postgres.log.log_method import choose_log_method
from crossfeed.sources.postgres.log.pgoutput import (
    BEGIN,
    CHANGE_KINDS,
    RELATION,
    LogPart,
    Relation,
    get_commit_lsn,
    get_commit_time,
)
from crossfeed.sources.postgres.log.polling_reader import PollingReader
from crossfeed.sources.postgres.log.projection import Projection
from crossfeed.sources.postgres.log.replication import connect_replication
from crossfeed.sources.postgres.log.slot_copy import UnpollableRangeError
from crossfeed.sources.postgres.log.stream_reader import StreamReader

# With full-page images, 256 MB can be two seconds of WAL. Commit times count microseconds from the year 2000.
_BACKLOG_QUERY = """
SELECT pg_current_wal_flush_lsn() - %s::pg_lsn >= 256 << 20
    AND now() - '2000-01-01 00:00+00' >= make_interval(secs => %s::int8 / 1e6 + 8)
"""
_CHECK_INTERVAL = 1.0
_RETRY_DELAY = 60.0
# The server spends time on each field that a projection walks past.
_CHEAP_FIELD_COUNT, _BILLED_FIELD_COUNT = 8, 128
_logger = logging.getLogger(__name__)


def has_backlog(connection: Connection, lsn: int, last_begin: bytes) -> bool:
    """Return whether the log after `lsn` is large enough to poll, and `last_begin` is old enough or empty."""
    return connection.query(_BACKLOG_QUERY, [format_lsn(lsn), get_commit_time(last_begin)])[0][0]


class LogReader:
    """Reads from the checkpoint `lsn`, whose last transaction has the Begin message `last_begin`.

    `has_streamed_transaction` is set once the server has sent a part of a transaction before its end.
    """

    def __init__(
        self,
        pool: ConnectionPool,
        tables: Sequence[TableSchema],
        replication: Connection,
        lsn: int,
        last_begin: bytes,
    ) -> None:
        self.has_streamed_transaction = False
        self._pool = pool
        self._column_names = {name for table in tables for name in table.value_names}
        self._relations: dict[int, Relation] = {}
        self._prefers_polling = choose_log_method(pool.context.config)[0] == "poll"
        self._lsn = lsn
        self._last_begin = b""
        self._has_reached_checkpoint = self._is_at_boundary = self._is_skipping = False
        self._check_at, self._stream_until_lsn, self._min_restart_lsn = 0.0, 0, 0
        self._switch_lock = threading.Lock()
        # Starting before the checkpoint reveals a log that has other transactions there.
        self._reader: StreamReader | PollingReader = StreamReader(
            pool, replication, get_commit_lsn(last_begin) + 1
        )

    def read_part(self, duration: float) -> LogPart | None:
        """Return the next part, or None after about `duration` seconds. LSNs never decrease."""
        if self._is_at_boundary:
            self._choose_reader()
        started_at = time.monotonic()
        try:
            part = self._reader.read_part(duration)
        except CrossfeedError as error:
            # A stream would need another timeout to find that the server is silent.
            has_timed_out = time.monotonic() - started_at >= RESPONSE_TIMEOUT_SECONDS
            if isinstance(self._reader, StreamReader) or has_timed_out:
                raise
            self._postpone_polling(error)
            self._start_streaming()
            return None
        if isinstance(reader := self._reader, StreamReader):
            self.has_streamed_transaction |= reader.has_open_transactions or reader.has_ended_open_transaction
        if part is None:
            return None
        part = self._remove_repeated_transactions(part)
        if part.lsn is not None and part.lsn < self._lsn and not self._has_reached_checkpoint:
            if RELATION not in part.messages.kinds:
                return None
            part = LogPart(part.messages, None)  # The server does not repeat a Relation message.
        if self._check_at:  # A backlog at the session's start is polled whatever its age.
            self._last_begin = part.messages.read_begin(-1) or self._last_begin
        self._relations |= {relation.oid: relation for _, relation in part.messages.read_relations()}
        self._is_at_boundary = part.lsn is not None
        if part.lsn is None:
            return part
        self._has_reached_checkpoint, self._lsn = True, max(self._lsn, part.lsn)
        return LogPart(part.messages, self._lsn)

    def acknowledge(self, lsn: int) -> None:
        with self._switch_lock:
            self._reader.acknowledge(lsn)

    def restart_decoding(self) -> None:
        """Continue after the last part, which must end a transaction, in a new server process."""
        with self._switch_lock:
            self._start_streaming()

    def close(self) -> None:
        self._reader.close()

    def _remove_repeated_transactions(self, part: LogPart) -> LogPart:
        messages = part.messages
        is_repeated = np.append(self._is_skipping, messages.read_commit_lsns() < self._lsn)
        self._is_skipping = bool(is_repeated[-1]) and part.lsn is None
        if not is_repeated.any():
            return part
        is_removed = is_repeated[np.cumsum(messages.kinds == BEGIN)] & (messages.kinds != RELATION)
        if not self._has_reached_checkpoint and np.isin(messages.kinds[is_removed], CHANGE_KINDS).any():
            raise slot.build_divergence_error(self._pool.context.label, self._lsn)
        return LogPart(messages[~is_removed], part.lsn)

    def _choose_reader(self) -> None:
        reader, copy_count = self._reader, self._pool.context.config.catch_up_parallelism
        if isinstance(reader, PollingReader):
            if reader.is_slot_current and not self._prefers_polling:
                self._start_streaming()
            elif seconds := reader.slow_call_seconds:
                self._postpone_polling(CrossfeedError(f"a call took {seconds:.0f} seconds"))
                self._start_streaming()
            return
        if reader.has_ended_open_transaction:
            reader.has_ended_open_transaction, self._min_restart_lsn = False, self._lsn
        is_due = time.monotonic() >= self._check_at and self._lsn >= self._stream_until_lsn
        if not (copy_count and is_due) or reader.has_open_transactions:
            return
        self._check_at = time.monotonic() + _CHECK_INTERVAL
        with self._pool.acquire_reserved() as connection:
            if not self._prefers_polling and not has_backlog(connection, self._lsn, self._last_begin):
                return
            # Every call would write a large transaction after the restart point to the server's disk.
            if slot.restarts_before(connection, self._min_restart_lsn):
                return
        try:
            polling_reader = PollingReader(self._pool, self._lsn, copy_count, self._build_projection)
        except CrossfeedError as error:
            self._postpone_polling(error)
            return
        _logger.info("%s: polling the log", self._pool.context.label)
        with self._switch_lock:
            self._reader = polling_reader
        reader.release_slot()

    def _build_projection(self) -> Projection:
        """Another thread calls this."""
        field_count = _BILLED_FIELD_COUNT if self._prefers_polling else _CHEAP_FIELD_COUNT
        return Projection(self._relations.copy().values(), self._column_names, field_count)

    def _postpone_polling(self, error: CrossfeedError) -> None:
        if isinstance(error, LogGapError):
            raise error
        _logger.info(
            "%s: streaming the log, because polling failed: %s", self._pool.context.label, error.message
        )
        if isinstance(error, UnpollableRangeError):
            self._stream_until_lsn = error.end_lsn
        else:
            self._check_at = time.monotonic() + _RETRY_DELAY

    def _start_streaming(self) -> None:
        self._reader.release_slot()
        self._reader = StreamReader(self._pool, connect_replication(self._pool), self._lsn)
        with self._pool.acquire_reserved() as connection:
            slot.check_slot(connection, self._lsn)
