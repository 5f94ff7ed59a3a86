"""Subscribers, which record the checksum of all that they have received at the end of each version."""

import itertools
import threading
import time
from collections.abc import Mapping, Sequence

import duckdb
import psycopg
import pyarrow as pa
from pyarrow import csv

from crossfeed.model.private_database import open_private_database
from crossfeed.testbed.oracle import DIALECT_SQL
from crossfeed.testbed.runner.history import History, SubscribedVersion, Subscription
from crossfeed.testbed.runner.recorder import abort_after

_RECONNECT_DELAY_SECONDS = 0.2
_CONNECT_TIMEOUT_SECONDS = 2
# The second sum is the change of `CHECKSUM_SQL`.
_SUM_SQL = """
WITH hashes AS (SELECT c1::HUGEINT AS weight, hash(hash(row({columns}))) AS row_hash, index FROM changes)
SELECT sum(weight), sum(weight * row_hash),
    coalesce(max(index) FILTER (weight < 0) < min(index) FILTER (weight > 0), true)
    AND count(DISTINCT row_hash) = count(DISTINCT (row_hash, weight > 0))
FROM hashes
"""


class Subscriber:
    """Resumes on the next of `urls` after an error, and after `connection_seconds` even within a version.

    Its rows must be those of the oracle's view `expected_view_name`, which has the user's row filter.
    """

    def __init__(
        self,
        urls: Sequence[str],
        history: History,
        view_name: str,
        expected_view_name: str,
        connection_seconds: float,
    ) -> None:
        self._last_version: SubscribedVersion | None = None
        self._urls = urls
        self._history = history
        self._view_name = view_name
        self._expected_view_name = expected_view_name
        self._connection_seconds = connection_seconds
        self._column_types: Sequence[str] = ()

    def has_reached_version(self, versions: Mapping[str, int]) -> bool:
        """`versions` is by view name."""
        last = self._last_version
        return last is not None and last.version >= versions.get(self._view_name, 0)

    def run_subscriptions(self, stop_event: threading.Event) -> None:
        gateway_indexes, timeout_seconds = itertools.cycle(range(len(self._urls))), self._connection_seconds
        with open_private_database() as database:
            while not stop_event.wait(_RECONNECT_DELAY_SECONDS):
                record = Subscription(
                    self._view_name,
                    self._expected_view_name,
                    next(gateway_indexes),
                    time.time(),
                    self._last_version.version if self._last_version else None,
                )
                self._history.subscriptions.append(record)
                try:
                    self._receive_versions(record, database, timeout_seconds, stop_event)
                except psycopg.Error as error:
                    record.error = str(error)
                    if "without AFTER" in (error.diag.message_hint or ""):
                        record.is_refused, self._last_version = True, None
                if record.versions:
                    timeout_seconds = self._connection_seconds
                elif time.time() - record.invoked_at >= timeout_seconds:
                    timeout_seconds *= 2  # The first version of a large view takes longer.

    def _receive_versions(
        self,
        record: Subscription,
        database: duckdb.DuckDBPyConnection,
        timeout_seconds: float,
        stop_event: threading.Event,
    ) -> None:
        url = self._urls[record.gateway_index]
        after = "" if record.after_version is None else f" AFTER {record.after_version}"
        with (
            psycopg.connect(url, autocommit=True, connect_timeout=_CONNECT_TIMEOUT_SECONDS) as connection,
            abort_after(connection, timeout_seconds, stop_event),
        ):
            if not self._column_types:
                with connection.transaction():
                    connection.execute(DIALECT_SQL)
                    query = f"SELECT typeof(COLUMNS(*)) FROM {self._view_name} LIMIT 1"
                    [self._column_types] = connection.execute(query)
            lines = []
            with connection.cursor().copy(
                f"COPY (SUBSCRIBE {self._view_name}{after}) TO STDOUT (FORMAT csv)"
            ) as copy:
                for line in map(bytes, copy):
                    version, weight, _ = line.split(b",", 2)
                    if weight != b"0":
                        lines.append(line)
                        continue
                    self._last_version = self._add_changes(database, int(version), lines)
                    record.versions.append(self._last_version)
                    lines.clear()

    def _add_changes(
        self, database: duckdb.DuckDBPyConnection, version: int, lines: Sequence[bytes]
    ) -> SubscribedVersion:
        previous = self._last_version or SubscribedVersion(0, 0, "0")
        if not lines:
            return SubscribedVersion(version, previous.row_count, previous.checksum)
        names = [f"c{index}" for index in range(2 + len(self._column_types))]
        changes = csv.read_csv(
            pa.py_buffer(b"".join(lines)),
            csv.ReadOptions(column_names=names, use_threads=False),
            convert_options=csv.ConvertOptions(
                column_types=dict.fromkeys(names, pa.string()), null_values=[""], strings_can_be_null=True
            ),
        )
        database.register("changes", changes.append_column("index", pa.arange(0, len(changes))))
        columns = ", ".join(map("{}::{}".format, names[2:], self._column_types))
        [(row_count, checksum, is_netted)] = database.execute(_SUM_SQL.format(columns=columns)).fetchall()
        return SubscribedVersion(
            version, previous.row_count + row_count, str(int(previous.checksum) + checksum), is_netted
        )
