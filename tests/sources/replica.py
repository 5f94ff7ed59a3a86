"""A row-by-row consumer of the connector interface, as a reference for connector tests."""

import dataclasses
import time
from collections import defaultdict

import duckdb
import pyarrow as pa

from crossfeed.model.changes import Operation
from crossfeed.model.errors import DataError, LogGapError
from crossfeed.model.predicates import format_predicate
from crossfeed.sources.session import SessionRequest


def describe_with_errors(source, name):
    """Return the table's schema with its error columns."""
    description = source.describe_table([name])
    return description.schema.add_error_columns(description.fallible_columns)


def _select_keys(table, rows, predicate):
    types = {column.name: column.type for column in table.columns}
    condition = format_predicate(predicate, lambda name: f'"{name}"::{types[name]}')
    with duckdb.connect() as connection:
        relation = connection.from_arrow(pa.Table.from_pylist(list(rows.values()), table.arrow_schema))
        return [
            key for key, (passes,) in zip(rows, relation.project(condition).fetchall(), strict=True) if passes
        ]


class Replica:
    """Follows one source shard by the protocol in `crossfeed.sources.reads`.

    `rows[table_name]` maps each primary key tuple to its row, at `checkpoint`.
    """

    def __init__(self, source, tables, chunk_row_count=250_000):
        self.source = source
        self.tables = {table.name: table for table in tables}
        self.chunk_row_count = chunk_row_count
        self.rows = defaultdict(dict)
        self.checkpoint = None
        self.state = []
        self.backfilling = set(self.tables)
        self.session = None
        self.acknowledges = True
        self.table_gaps = None  # A dictionary collects the gaps, which otherwise raise.
        self._uncommitted = []
        self._deferred = None

    def __enter__(self):
        self.reopen()
        return self

    def __exit__(self, *exception):
        self.session.close()

    def reopen(self):
        """Start a new session at the last checkpoint, as capture does after a crash."""
        if self.session:
            self.session.close()
        self._uncommitted = []
        tables = list(self.tables.values())
        self.session = self.source.open_session(
            SessionRequest(
                tables, self.checkpoint, list(self.state), frozenset(self.backfilling), self.chunk_row_count
            )
        )

    def read_batch(self, duration=0.05):
        """Read one batch. Return whether it ended at a checkpoint."""
        batch = self.session.read_log(duration)
        if self.table_gaps is not None:
            self.table_gaps |= batch.table_gaps
            batch = dataclasses.replace(batch, table_gaps={})
        # These stop only the table's views, and this consumer is one view of all tables.
        for error_type, causes in ((LogGapError, batch.table_gaps), (DataError, batch.table_errors)):
            if causes:
                raise error_type(*next(iter(causes.values())).split("\nHint: "))
        self._uncommitted.extend(batch.changes.items())
        if batch.checkpoint is None:
            assert batch.state_update is None
            return False
        if self.checkpoint:
            assert batch.checkpoint.position.log_offset >= self.checkpoint.position.log_offset
        self.checkpoint = batch.checkpoint
        if update := batch.state_update:
            self.state = [update.data] if update.is_snapshot else [*self.state, update.data]
        committed, self._uncommitted = self._uncommitted, []
        if self._deferred is None:
            self._apply_all(committed)
        else:
            self._deferred.extend(committed)
        if self.acknowledges:
            self.session.acknowledge(batch.checkpoint)
        return True

    def read_until(self, predicate, timeout=60):
        deadline = time.monotonic() + timeout
        while not (self.read_batch() and predicate()):
            assert time.monotonic() < deadline, f"timeout at {self.checkpoint}"

    def catch_up(self):
        """Read the log to the source's current head."""
        head = self.session.fetch_head()
        self.read_until(lambda: self.checkpoint.position.log_offset >= head)

    def backfill(self, after_chunk=lambda: None):
        """Load every table, calling `after_chunk` between chunks, until all of them are exact."""
        self.read_until(lambda: True)
        start, self._deferred = self.checkpoint, []
        for table in self.tables.values():
            self.rows[table.name] = {}
            for descriptor in self.session.plan_backfill(table, start):
                self._load_chunk(table, self.session.read_chunk(table, descriptor))
                after_chunk()
        deferred, self._deferred = self._deferred, None
        self._apply_all(deferred)
        for table in self.tables.values():
            self.read_until(lambda table=table: self.session.try_end_backfill(table))
            self.backfilling.discard(table.name)

    def read_pages(self, table):
        """Return all rows of `table` as of `checkpoint`."""
        parts, token = [], b""
        while token is not None:
            page = self.session.read_page(table, token, self.checkpoint.position)
            parts.append(page.rows)
            token = page.next_token
        return pa.concat_tables(parts)

    def handle_missing_row(self, table, key):
        assert table.name in self.backfilling, f"partial update of missing key {key}"

    def _load_chunk(self, table, chunk):
        assert chunk.rows.schema == table.arrow_schema
        if self.checkpoint.position.log_offset < chunk.high_offset:
            self.read_until(lambda: self.checkpoint.position.log_offset >= chunk.high_offset)
        for row in chunk.rows.to_pylist():
            key = tuple(row[name] for name in table.key_names)
            assert key not in self.rows[table.name], f"key {key} is in two chunks"
            self.rows[table.name][key] = row

    def _apply_all(self, table_changes):
        for name, changes in table_changes:
            self._apply_changes(self.tables[name], changes)

    def _apply_changes(self, table, changes):
        assert changes.rows.schema == table.arrow_schema
        rows = self.rows[table.name]
        if changes.truncate:
            rows.clear()
        for item in changes.range_deletes:
            assert item.change_index == 0
            for key in _select_keys(table, rows, item.predicate):
                del rows[key]
        old_keys = None if changes.old_keys is None else changes.old_keys.to_pylist()
        for index, row in enumerate(changes.rows.to_pylist()):
            operation = changes.operations[index]
            key = tuple(row[name] for name in table.key_names)
            key_values = old_keys[index] if operation == Operation.MOVE else row
            stored = rows.pop(tuple(key_values[name] for name in table.key_names), None)
            unchanged = [name for name, mask in changes.unchanged.items() if mask[index]]
            if operation == Operation.DELETE:
                continue
            if unchanged and stored is None:
                self.handle_missing_row(table, key)
                continue
            rows[key] = row | {name: stored[name] for name in unchanged}
