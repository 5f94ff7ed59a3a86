"""Log sequence numbers (LSNs), and the visibility of transactions.

A snapshot is not an LSN. A commit is written to the log before it becomes visible, by a long time if it
waits for a synchronous standby. An asynchronous commit is visible before the log offers it.
"""

import time
from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np
from numpy.typing import ArrayLike, NDArray

from crossfeed.model.errors import TransientError
from crossfeed.sources.postgres.client.connection import LONG_TIMEOUT_SECONDS, Connection
from crossfeed.sources.postgres.values.kernels import Integers

# The log offers only flushed records, and an idle server may not flush its last ones for a long time. The
# commit of an empty logical message flushes them.
# On Aurora, the function can return an LSN that the log does not reach. LEAST evaluates in order.
EMIT_MESSAGE = "least(pg_logical_emit_message(true, 'crossfeed', {}), pg_current_wal_insert_lsn())"
_BARRIER = EMIT_MESSAGE.format("''")
HEAD_QUERY = f"""
SELECT CASE WHEN inserted <= pg_current_wal_flush_lsn() THEN inserted ELSE {_BARRIER} END::text
FROM pg_current_wal_insert_lsn() AS inserted
"""
_WRITERS_QUERY = """
WITH locks AS MATERIALIZED (SELECT * FROM pg_locks WHERE granted)
SELECT transactionid::text::bigint FROM locks
WHERE locktype = 'transactionid' AND mode = 'ExclusiveLock' AND virtualtransaction IN (
    SELECT virtualtransaction FROM locks
    WHERE relation = ANY(%s::oid[]) AND mode NOT IN ('AccessShareLock', 'RowShareLock')
      AND database = (SELECT oid FROM pg_database WHERE datname = current_database()))
"""
_UNABORTED_QUERY = """
SELECT xid, status FROM unnest(%s::int8[]) AS xid, pg_xact_status(xid::text::xid8) AS status
WHERE status <> 'aborted'
"""


def parse_lsn(text: str) -> int:
    high, low = text.split("/")
    return int(high, 16) << 32 | int(low, 16)


def format_lsn(lsn: int) -> str:
    return f"{lsn >> 32:X}/{lsn & 0xFFFFFFFF:X}"


def fetch_head_lsn(connection: Connection) -> int:
    """Return an LSN that the log will reach promptly, at or past every commit that is visible now."""
    return parse_lsn(connection.query(HEAD_QUERY)[0][0])


def fetch_flush_lsn(connection: Connection) -> int:
    """Return the end of the log that can be read now."""
    return parse_lsn(connection.query("SELECT pg_current_wal_flush_lsn()::text")[0][0])


def emit_barrier(connection: Connection) -> int:
    """Like `fetch_head_lsn`, but the result is also past every LSN that the log has reached."""
    return parse_lsn(connection.query(f"SELECT {_BARRIER}::text")[0][0])


@dataclass(frozen=True)
class Snapshot:
    """A `pg_snapshot`. Its transaction ids (xids) have 64 bits."""

    xmin: int
    xmax: int
    running_xids: tuple[int, ...]

    @staticmethod
    def parse(text: str) -> "Snapshot":
        xmin, xmax, running = text.split(":")
        return Snapshot(int(xmin), int(xmax), tuple(int(xid) for xid in running.split(",") if xid))

    def widen_xids(self, xids: ArrayLike) -> Integers:
        """Return the 64-bit xids nearest to the snapshot that have the low 32 bits of `xids`."""
        return self.xmax + (np.asarray(xids, np.int64) - self.xmax).astype(np.int32).astype(np.int64)

    def is_visible(self, xids: ArrayLike) -> NDArray[np.bool_]:
        """Return which of the top-level 64-bit `xids` had ended when the snapshot was taken."""
        return (np.asarray(xids) < self.xmax) & ~np.isin(xids, self.running_xids)


def fetch_snapshot(connection: Connection) -> Snapshot:
    return Snapshot.parse(connection.query("SELECT pg_current_snapshot()::text")[0][0])


def wait_until_visible(
    connection: Connection, xids: Sequence[int], timeout: float = LONG_TIMEOUT_SECONDS
) -> None:
    """Wait until the transactions with the 64-bit `xids` have ended for every new snapshot."""
    deadline = time.monotonic() + timeout
    remaining = np.array(xids, np.int64)
    with connection.context.waits.track("transactions to end") as wait:
        while len(remaining) and len(
            remaining := remaining[~fetch_snapshot(connection).is_visible(remaining)]
        ):
            wait.subject = f"transaction {remaining[0] & 0xFFFFFFFF} to end (backend_xid in pg_stat_activity)"
            if time.monotonic() > deadline or connection.cancelled.wait(0.05):
                raise TransientError(
                    f"{connection.context.label}: transaction {remaining[0] & 0xFFFFFFFF} has not ended",
                    "Find it by backend_xid in pg_stat_activity, or in pg_prepared_xacts, and end it.",
                )


def list_writers(connection: Connection, relation_oids: Sequence[int]) -> list[int]:
    """Return the 64-bit xids of the open transactions that have written to one of the relations."""
    xids = [xid for (xid,) in connection.query(_WRITERS_QUERY, [list(relation_oids)])]
    return fetch_snapshot(connection).widen_xids(xids).tolist()


def fetch_unaborted_statuses(connection: Connection, xids: list[int]) -> dict[int, str]:
    """Return the `pg_xact_status` of those 64-bit `xids` that are in progress or committed."""
    return dict(connection.query(_UNABORTED_QUERY, [xids]))
