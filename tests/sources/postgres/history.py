"""A replica that retains history, and remembers its rows at each position."""

import contextlib
import dataclasses

import pyarrow as pa

from crossfeed.sources.postgres.reads.held_snapshots import HistoryLimits
from tests.sources.replica import Replica

FAST_LIMITS = HistoryLimits(snapshot_interval=0.1, holder_interval=0.3)
ONE_SNAPSHOT = HistoryLimits(snapshot_interval=1000)


class HistoryReplica(Replica):
    """`states` has `(position, rows by table)` for each checkpoint that the history included."""

    def __init__(self, *arguments):
        super().__init__(*arguments)
        self.oldest_offset = self.history_start = None
        self.states = []

    def read_batch(self, duration=0.02):
        if not super().read_batch(duration):
            return False
        self.history_start = self.session.retain_history(self.oldest_offset)
        position = self.checkpoint.position
        if self.has_history() and (not self.states or self.states[-1][0] != position):
            self.states.append((position, {name: dict(self.rows[name]) for name in self.tables}))
        return True

    def has_history(self):
        return self.history_start is not None and self.history_start <= self.checkpoint.position.log_offset

    def start_history(self):
        self.oldest_offset = self.checkpoint.position.log_offset
        self.read_until(self.has_history)

    def assert_lookup(self, table, keys, state=None):
        """`keys` has a list of values for each key column. Returns the number of rows with those keys."""
        position, tables = state or self.states[-1]
        key_table = pa.table(keys, pa.schema([table.arrow_schema.field(name) for name in keys]))
        found = index_rows(table, self.session.look_up_rows(table, key_table, position))
        key_tuples = set(zip(*keys.values(), strict=True))
        rows = tables[table.name]
        expected_keys = {key for key, row in rows.items() if tuple(row[name] for name in keys) in key_tuples}
        assert found == {key: select_values(table, rows[key]) for key in expected_keys}
        return len(found)


def select_values(table, row):
    return {column.name: row[column.name] for column in table.columns}


def index_rows(table, rows):
    assert rows.schema == table.arrow_schema
    indexed = {tuple(row[name] for name in table.primary_key): row for row in rows.to_pylist()}
    assert len(indexed) == rows.num_rows
    return indexed


@contextlib.contextmanager
def retain_history(database, *names, source=None, limits=FAST_LIMITS, chunk_row_count=250_000, **overrides):
    source = source or database.source
    source.history_limits = dataclasses.replace(limits, **overrides)
    tables = [database.describe(name) if isinstance(name, str) else name for name in names]
    with HistoryReplica(source, tables, chunk_row_count) as replica:
        replica.backfill()
        replica.start_history()
        yield replica
