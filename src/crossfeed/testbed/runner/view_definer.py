"""A client that creates, edits and drops materialized views, and reads each on every gateway."""

import contextlib
import itertools
import threading
import time
from collections.abc import Sequence

import psycopg

from crossfeed.model.errors import DataError
from crossfeed.testbed.oracle import read_sample
from crossfeed.testbed.runner.history import Contents, Definition, History, Read
from crossfeed.testbed.runner.recorder import abort_after, read_positions

DEFINED_VIEWS = {
    "defined_rollup": "SELECT city, tier, count(*) AS total, sum(amount) AS amount FROM freight GROUP BY ALL",
    # No view of the file reads `item_count`, `credit_limit` or `scan_count`.
    "defined_join": "SELECT o.order_id, o.item_count AS total, t.credit_limit "
    "FROM erp.orders o JOIN crm.tiers t ON t.customer_id = o.customer_id",
    "defined_filter": "SELECT s._id, s.scan_count AS total FROM tms.shipments s WHERE s.status <> 'held'",
}
"""SQL by name. An edit adds a condition on `total` that is always true, so one oracle serves both."""

_CLIENT = "definer"
_CONNECT_TIMEOUT_SECONDS = 2
_RETRY_DELAY_SECONDS = 0.5
_READ_TIMEOUT_SECONDS = 5
_STATEMENT_TIMEOUT_SECONDS = 600  # A statement that was given up could take effect after the next one.


class ViewDefiner:
    """Repeats each statement on the next of `urls` until one succeeds."""

    def __init__(self, urls: Sequence[str], history: History) -> None:
        self._urls = urls
        self._next_urls = itertools.cycle(urls)
        self._history = history
        self._is_finishing = self._has_finished = False

    def request_finish(self) -> bool:
        """Start no statement once a view has been read, and return whether the last one has ended.

        A drop fails any transaction that then changes its dialect, as those of the final samples do.
        """
        self._is_finishing = True
        return self._has_finished

    def run_statements(self, stop_event: threading.Event) -> None:
        for name, sql in itertools.cycle(DEFINED_VIEWS.items()):
            create = f"CREATE OR REPLACE MATERIALIZED VIEW {name} AS"
            for statement in (
                f"{create} {sql}",
                f"{create} SELECT * FROM ({sql}) AS rows WHERE total IS DISTINCT FROM -1",
                f"DROP MATERIALIZED VIEW IF EXISTS {name}",
            ):
                record = Definition(name, statement, time.time())
                self._history.definitions.append(record)
                while not self._execute_statement(record, stop_event):
                    if stop_event.wait(_RETRY_DELAY_SECONDS):
                        return
                for index in range(len(self._urls)):
                    self._read_view(record, index)
                self._has_finished = self._is_finishing and bool(self._history.definition_reads)
                if self._has_finished or stop_event.wait(_RETRY_DELAY_SECONDS):
                    return

    def _execute_statement(self, record: Definition, stop_event: threading.Event) -> bool:
        try:
            with (
                _connect(next(self._next_urls)) as connection,
                abort_after(connection, _STATEMENT_TIMEOUT_SECONDS, stop_event),
            ):
                connection.execute("SET crossfeed.dialect = 'duckdb'")
                connection.execute(record.statement)
                record.completed_at = time.time()
        except psycopg.Error as error:
            record.errors.append(f"{error.sqlstate} {error}")
        return record.completed_at is not None

    def _read_view(self, record: Definition, gateway_index: int) -> None:
        """Other errors than these two say nothing about the statement's effect."""
        name, invoked_at = record.view_name, time.time()
        with contextlib.suppress(psycopg.Error, DataError):
            try:
                with (
                    _connect(self._urls[gateway_index]) as connection,
                    abort_after(connection, _READ_TIMEOUT_SECONDS),
                    connection.transaction(),
                ):
                    sample, rows = read_sample(connection, name, False), read_positions(connection, name)
            except (psycopg.errors.UndefinedTable, psycopg.errors.ObjectNotInPrerequisiteState) as error:
                if isinstance(error, psycopg.errors.UndefinedTable) or "still backfilling" in str(error):
                    record.absent_gateway_indexes.append(gateway_index)
                return
            record.serving_gateway_indexes.append(gateway_index)
            contents = Contents(name, sample.version, sample.row_count, sample.checksum, [])
            read = Read(_CLIENT, gateway_index, invoked_at, time.time(), rows, contents)
            self._history.definition_reads.append(read)


def _connect(url: str) -> psycopg.Connection:
    return psycopg.connect(url, autocommit=True, connect_timeout=_CONNECT_TIMEOUT_SECONDS)
