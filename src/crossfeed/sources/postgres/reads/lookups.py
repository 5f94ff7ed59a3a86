"""Lookups and pages as of a position: a read in a held snapshot, compensated from the log.

Reading the present state and undoing later changes would need their before-images, which the log lacks by
default, and would have to wait for a late log. See `snapshot_history` for when a snapshot serves a position.
"""

import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager

import msgspec
import numpy as np
import pyarrow as pa

from crossfeed.model.errors import TableAlteredError, TransientError
from crossfeed.model.positions import Position
from crossfeed.model.schema import TableSchema
from crossfeed.sources.compensation import Compensation, find_key_indexes, select_comparable_keys
from crossfeed.sources.postgres.client.connection import Connection, ConnectionPool
from crossfeed.sources.postgres.ddl.captured_schema import CapturedSchema
from crossfeed.sources.postgres.reads.backfill import KeyRange
from crossfeed.sources.postgres.reads.held_snapshots import SnapshotPool
from crossfeed.sources.postgres.reads.snapshot_reader import (
    SnapshotEndedError,
    SnapshotReader,
    find_keys_in_range,
)
from crossfeed.sources.reads import Page

_MAX_CONNECTION_COUNT = 4
_KEYS_PER_QUERY = 20_000
_FIRST_PAGE_ROW_COUNT = 2_000
_MIN_PAGE_ROW_COUNT = 500
_PAGE_SECONDS = 0.25
_PAGE_BYTES = 16 << 20
_MAX_PAGE_GROWTH = 4


class Lookups:
    """Implements `look_up_rows` and `read_page` for the session that has `schema`, in `generation`."""

    def __init__(
        self,
        pool: ConnectionPool,
        snapshot_pool: SnapshotPool,
        schema: CapturedSchema,
        generation: int,
        max_page_row_count: int,
    ) -> None:
        self._pool = pool
        self._snapshot_pool = snapshot_pool
        self._schema = schema
        self._generation = generation
        self._max_page_row_count = max_page_row_count
        self._page_row_counts: dict[str, float] = {}
        self._connection_slots = threading.Semaphore(_MAX_CONNECTION_COUNT)
        # Lookups that wait for a locked table leave one connection to the other tables.
        self._table_slots = {name: threading.Semaphore(_MAX_CONNECTION_COUNT - 1) for name in schema.columns}

    def look_up_rows(self, table: TableSchema, keys: pa.Table, position: Position) -> pa.Table:
        keys, empty = select_comparable_keys(table, keys), table.arrow_schema.empty_table()
        with self._open_reader(table, position) as (_, reader, compensation):
            if reader is None:
                return compensation.find_written_rows(keys, lambda _: empty)
            snapshot_rows = _fetch_in_batches(reader, table, keys, is_filtered=True)
            written_rows = compensation.find_written_rows(keys, lambda k: _fetch_in_batches(reader, table, k))
        return pa.concat_tables([compensation.remove_changed_rows(snapshot_rows), written_rows])

    def read_page(self, table: TableSchema, token: bytes, position: Position) -> Page:
        key_range = msgspec.json.decode(token, type=KeyRange) if token else KeyRange(1, None, None)
        row_count = min(
            self._page_row_counts.get(table.name, _FIRST_PAGE_ROW_COUNT), self._max_page_row_count
        )
        snapshot_rows = empty = table.arrow_schema.empty_table()
        with self._open_reader(table, position) as (connection, reader, compensation):
            if reader:
                key_range = reader.limit_range(key_range, max(1, round(row_count)))
                snapshot_rows = reader.fetch_range(key_range)
                seconds = time.monotonic() - connection.last_request_time
                load = max(seconds / _PAGE_SECONDS, snapshot_rows.nbytes / _PAGE_BYTES, 1 / _MAX_PAGE_GROWTH)
                self._page_row_counts[table.name] = max(row_count / load, _MIN_PAGE_ROW_COUNT)
            is_in_range = find_keys_in_range(
                connection, self._schema.catalog, table, compensation.changes.rows, key_range
            )
            written_rows = compensation.complete_written_rows(
                is_in_range, lambda keys: _fetch_in_batches(reader, table, keys) if reader else empty
            )
        rows = pa.concat_tables([compensation.remove_changed_rows(snapshot_rows), written_rows])
        return Page(
            rows, msgspec.json.encode(KeyRange(1, key_range.upper, None)) if key_range.upper else None
        )

    @contextmanager
    def _open_reader(
        self, table: TableSchema, position: Position
    ) -> Iterator[tuple[Connection, SnapshotReader | None, Compensation]]:
        """The reader is None if the table was truncated after the snapshot, so that the log has all rows."""
        history, basis = self._snapshot_pool.history, None
        is_captured = set(table.value_names) <= set(self._schema.columns.get(table.name, ()))
        if history and is_captured and position.generation == self._generation:
            basis = history.find_basis(table.name, table.key_names, position.offset)
        if history is None or basis is None:
            raise self._build_history_error(position)
        compensation, snapshot = Compensation(table, basis.net_changes), basis.snapshot
        try:
            with self._table_slots[table.name], self._connection_slots, self._pool.acquire() as connection:
                if compensation.changes.truncate:
                    yield connection, None, compensation
                    return
                reader = SnapshotReader(connection, snapshot.name, self._schema.catalog, table)
                yield connection, reader, compensation
                reader.end_transaction()
        except SnapshotEndedError:
            snapshot.holder.is_open = False
            raise self._build_history_error(position) from None
        except TableAlteredError:
            history.reject_snapshot(table.name, snapshot)
            raise
        # CREATE INDEX CONCURRENTLY waits only for the holder, and its index lacks rows of the snapshot.
        if not snapshot.is_open:
            raise self._build_history_error(position)

    def _build_history_error(self, position: Position) -> TransientError:
        context, cause = self._pool.context, self._snapshot_pool.last_error
        return TransientError(
            f"{context.label}: no snapshot is held for lookups at position {position.text}"
            + (cause and f" ({cause})"),
            "Lookups resume when the view has reached a later snapshot. If the log is late, raise the "
            f"source's max_log_delay, which is {context.config.max_log_delay:g} seconds.",
        )


def _fetch_in_batches(
    reader: SnapshotReader, table: TableSchema, keys: pa.Table, is_filtered: bool = False
) -> pa.Table:
    starts = range(0, keys.num_rows if keys.num_columns else 1, _KEYS_PER_QUERY) or [0]
    rows = pa.concat_tables(
        reader.fetch_rows(keys.slice(start, _KEYS_PER_QUERY), is_filtered) for start in starts
    )
    if len(starts) == 1:
        return rows
    # Keys of two batches can be equal for the server, as in a citext column.
    return rows.take(np.unique(find_key_indexes(rows, rows.select(table.key_names))))
