"""The backfill of a keyless table equals the table at exactly its start."""

import contextlib
import itertools
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import pyarrow as pa
import pytest

from crossfeed.model.changes import Operation
from crossfeed.model.errors import ConfigError, LogGapError
from crossfeed.sources.diff import diff_keyless_table
from crossfeed.sources.postgres.reads.keyless import KeylessSnapshot
from tests.sources.replica import Replica

pytestmark = pytest.mark.integration


class MultisetReplica(Replica):
    """`counts` has the copies of each row of the table `events`."""

    def __init__(self, database):
        self.database, self.table = database, database.describe("events")
        super().__init__(database.source, [self.table])
        self.counts = Counter()

    def load(self, after_start=lambda: None, is_repair=False):
        """Load from the session's first checkpoint. Return the counts there, before the replay."""
        stored, self._deferred = list(self.counts.elements()), []
        rows = pa.Table.from_pylist(
            [dict(zip(self.table.value_names, row, strict=True)) for row in stored], self.table.arrow_schema
        )
        self.read_until(lambda: True)
        start, self._deferred = self.checkpoint, []
        after_start()
        parts = diff_keyless_table(
            self.session, self.table, start, (lambda: iter([rows])) if is_repair else None
        )
        with ThreadPoolExecutor(1) as executor:
            result = executor.submit(list, parts)
            self.read_until(result.done)
        self._apply_all(("events", changes) for changes, _ in result.result())
        counts, deferred, self._deferred = self.counts.copy(), self._deferred, None
        self._apply_all(deferred)
        assert self.session.try_end_backfill(self.table)
        return counts

    def read_source(self):
        return Counter(self.database.execute("SELECT * FROM events").fetchall())

    def assert_exact(self):
        self.catch_up()
        assert self.counts == self.read_source()

    def _apply_changes(self, table, changes):
        assert not changes.unchanged and not changes.range_deletes
        if changes.truncate:
            self.counts.clear()
        for operation, row in zip(changes.operations, changes.rows.to_pylist(), strict=True):
            self.counts[values := tuple(row.values())] += -1 if operation == Operation.DELETE else 1
            assert self.counts[values] >= 0


@pytest.fixture
def replica(database):
    database.execute("""
        CREATE TABLE events (kind int, body text);
        ALTER TABLE events REPLICA IDENTITY FULL, ALTER body SET STORAGE EXTERNAL;
        INSERT INTO events
        SELECT nullif(n % 5, 4), repeat('x', 3000 * (n % 2)) FROM generate_series(1, 100) n;
        ALTER TABLE events ADD COLUMN added int DEFAULT 7""")
    with MultisetReplica(database) as replica:
        yield replica


@pytest.mark.parametrize("is_repair", [False, True])
def test_duplicates_written_during_a_backfill_count_once(database, replica, is_repair):
    expected = replica.read_source()
    if is_repair:
        replica.counts = expected + Counter({(1, "", 7): 2, (9, None, None): 3}) - Counter({(2, "", 7): 4})
    statements = (
        "INSERT INTO events SELECT * FROM events WHERE kind = 1; UPDATE events SET kind = 2 WHERE kind = 3;"
        "DELETE FROM events WHERE ctid = (SELECT min(ctid) FROM events WHERE kind IS NULL)"
    )
    assert replica.load(lambda: database.execute(statements), is_repair) == expected
    replica.assert_exact()


def test_commit_that_is_logged_but_invisible_to_the_snapshot_counts_once(database, replica, monkeypatch):
    read_included_changes = KeylessSnapshot.read_included_changes
    with contextlib.ExitStack() as stack:

        def release_commit_and_read(snapshot):
            stack.close()
            return read_included_changes(snapshot)

        def commit_out_of_order():
            stack.enter_context(database.hold_commit_invisible("INSERT INTO events VALUES (1, '')"))
            database.execute("INSERT INTO events VALUES (1, ''), (1, '')")

        monkeypatch.setattr(KeylessSnapshot, "read_included_changes", release_commit_and_read)
        replica.load(commit_out_of_order)
    replica.assert_exact()


def test_backfill_and_repair_under_concurrent_writes(database, replica):
    numbers = itertools.count()

    def write_rows(connection):
        kind = next(numbers) % 4
        first_row = f"ctid = (SELECT min(ctid) FROM events WHERE kind = {kind})"
        connection.execute(f"SET synchronous_commit = off; INSERT INTO events VALUES ({kind}), ({kind})")
        connection.execute(
            f"UPDATE events SET added = 8 WHERE {first_row}; DELETE FROM events WHERE {first_row}"
        )

    with database.run_writer(write_rows):
        replica.load()
        for _ in range(3):
            replica.reopen()
            replica.load(is_repair=True)
    replica.assert_exact()


def test_repair_finds_nulls_in_a_table_of_only_integers(database):
    database.execute("""
        CREATE TABLE events (kind int, amount bigint); ALTER TABLE events REPLICA IDENTITY FULL;
        INSERT INTO events VALUES (1, 2), (1, NULL), (NULL, NULL)""")
    with MultisetReplica(database) as replica:
        assert replica.load(is_repair=True) == replica.read_source()


def test_log_has_whole_rows_and_truncations(database, replica):
    replica.load()
    for statement in [
        "UPDATE events SET kind = kind",
        "UPDATE events SET kind = NULL WHERE kind = 1",
        "DELETE FROM events WHERE kind = 2; TRUNCATE events; INSERT INTO events VALUES (NULL, NULL, NULL)",
        "DELETE FROM events",
    ]:
        database.execute(statement)
        replica.assert_exact()


def test_delete_that_was_logged_by_a_temporary_key_is_a_gap(database, replica):
    replica.load()
    database.execute("""
        ALTER TABLE events ADD id serial PRIMARY KEY, REPLICA IDENTITY DEFAULT;
        DELETE FROM events WHERE id = 1;
        ALTER TABLE events DROP id, REPLICA IDENTITY FULL""")
    with pytest.raises(LogGapError, match="table 'events'"):
        replica.catch_up()


def test_partitioned_table_is_refused_because_a_new_partition_would_reject_updates(database):
    database.execute("CREATE TABLE events (kind int) PARTITION BY LIST (kind)")
    database.execute("ALTER TABLE events REPLICA IDENTITY FULL")
    with pytest.raises(ConfigError, match="does not inherit REPLICA IDENTITY FULL"):
        database.describe("events")


def test_added_child_is_read_once_and_a_removed_one_is_a_gap(database):
    database.execute("""
        CREATE TABLE events (kind int);
        ALTER TABLE events REPLICA IDENTITY FULL;
        CREATE TABLE ones () INHERITS (events);
        CREATE TABLE twos AS SELECT 2 AS kind FROM generate_series(1, 3)""")
    with pytest.raises(ConfigError, match=r"ALTER TABLE (public.)?ones REPLICA IDENTITY FULL"):
        database.describe("events")
    database.execute("ALTER TABLE ones REPLICA IDENTITY FULL; ALTER TABLE twos REPLICA IDENTITY FULL")
    with MultisetReplica(database) as replica:
        replica.load()
        database.execute("ALTER TABLE twos INHERIT events; INSERT INTO twos VALUES (1), (2)")
        replica.assert_exact()
        database.execute("DROP TABLE twos")
        with pytest.raises(LogGapError, match="twos was detached"):
            replica.catch_up()
