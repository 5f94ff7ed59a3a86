"""The promises of `crossfeed.sources.base`, checked for every connector against a real server."""

import contextlib
import random
from concurrent.futures import ThreadPoolExecutor

import pyarrow as pa
import pytest

from crossfeed.model.changes import Operation
from crossfeed.model.errors import ConfigError
from crossfeed.sources.comparison import RowComparison
from crossfeed.sources.diff import collect_rows, diff_table
from tests.background import run_repeatedly
from tests.sources.replica import Replica
from tests.sources.stores import STORES, start_store

KEY_COUNT = 300
COUNTER_KEY = 0
# Few values, so that a row often returns to an earlier value.
NOTES = [None, "", "1", "é 東京"]


class Writer:
    """Commits seeded transactions. `states[n]` is the table after the one that sets the counter row to n."""

    def __init__(self, store):
        self.states = [{}]
        self.acknowledged_number = 0
        self._store = store
        self._random = random.Random(4)
        self.commit({key: (key % 3, NOTES[key % 4]) for key in range(1, KEY_COUNT)})

    def commit(self, writes):
        number = len(self.states)
        writes = writes | {COUNTER_KEY: (number, None)}
        self.states.append({key: row for key, row in (self.states[-1] | writes).items() if row})
        self._store.commit(writes)
        self.acknowledged_number = number

    def commit_random_writes(self):
        choose = self._random.choice
        keys = [self._random.randrange(1, choose([8, KEY_COUNT + 50])) for _ in range(6)]
        self.commit({key: choose([None, (0, choose(NOTES)), (1, choose(NOTES))]) for key in keys})

    def run_concurrently(self):
        return run_repeatedly(self.commit_random_writes, 0.002)


class CheckedReplica(Replica):
    """Checks that, outside a backfill, each checkpoint is the table after some transaction, in order."""

    def __init__(self, store, writer):
        super().__init__(store.source, [store.table], chunk_row_count=70)
        self.table = store.table
        self.writer = writer
        self.number = 0

    def read_batch(self, duration=0.02):
        has_checkpoint = super().read_batch(duration)
        if has_checkpoint and not self.backfilling:
            self.check_rows()
        return has_checkpoint

    def check_rows(self):
        state = {row["id"]: (row["amount"], row["note"]) for row in self.rows["items"].values()}
        assert len(state) == len(self.rows["items"])
        previous_number, self.number = self.number, state[COUNTER_KEY][0]
        assert previous_number <= self.number
        assert state == self.writer.states[self.number]

    def follow_transactions(self, count):
        target = self.writer.acknowledged_number + count
        self.read_until(lambda: self.number >= target)

    def get_stored_rows(self):
        return pa.Table.from_pylist(list(self.rows["items"].values()), self.table.arrow_schema)

    def start_new_log(self):
        """Discard the log, and return the first checkpoint of a new one."""
        self.checkpoint, self.state, self.backfilling = None, [], {"items"}
        self.reopen()
        self._deferred = []
        self.read_until(lambda: True)
        self._deferred = []
        return self.checkpoint

    def repair(self, stored_rows):
        """Load the table from a new log as `stored_rows` plus a diff. Return the diff's changes."""
        start = self.start_new_log()
        with ThreadPoolExecutor(1) as executor:
            parts = diff_table(self.source, self.session, self.table, start, lambda: iter([stored_rows]))
            future = executor.submit(list, parts)
            self.read_until(future.done)
        self.apply_diff(stored_rows, future.result())
        return [changes for changes, _ in future.result()]

    def apply_diff(self, stored_rows, parts):
        keys = [key for changes, _ in parts for key in self._list_keys(changes.rows)]
        assert len(keys) == len(set(keys))
        self.read_until(lambda: self.checkpoint.position.log_offset >= max(offset for _, offset in parts))
        self.rows["items"] = dict(zip(self._list_keys(stored_rows), stored_rows.to_pylist(), strict=True))
        log, self._deferred = self._deferred, None
        self._apply_all([("items", changes) for changes, _ in parts] + log)
        if not self.session.try_end_backfill(self.table):
            self.read_until(lambda: self.session.try_end_backfill(self.table))
        self.backfilling.clear()
        self.check_rows()

    def _list_keys(self, rows):
        return [tuple(row.values()) for row in rows.select(self.table.primary_key).to_pylist()]


@pytest.fixture(scope="module", params=STORES)
def store(request, tmp_path_factory):
    with start_store(request.param, tmp_path_factory.mktemp(request.param)) as store:
        yield store


@pytest.fixture(scope="module")
def writer(store):
    return Writer(store)


@pytest.fixture
def replica(store, writer):
    with CheckedReplica(store, writer) as replica:
        yield replica


def test_backfill_under_writes_is_exact_at_every_checkpoint(replica, writer):
    with writer.run_concurrently():
        replica.backfill(after_chunk=replica.read_batch)
        replica.check_rows()
        replica.follow_transactions(10)


def test_head_includes_every_acknowledged_commit(replica, writer):
    replica.backfill()
    with writer.run_concurrently():
        for _ in range(5):
            number = writer.acknowledged_number
            replica.catch_up()
            assert replica.number >= number
    replica.catch_up()
    assert replica.number == writer.acknowledged_number


def test_reopening_loses_and_repeats_nothing(replica, writer):
    replica.backfill()
    with writer.run_concurrently():
        for _ in range(3):
            replica.follow_transactions(2)
            # This batch is lost in the crash.
            replica.session.read_log(0.02)
            replica.reopen()
    replica.catch_up()
    assert replica.number == writer.acknowledged_number


def test_descriptors_stay_valid_in_a_later_session(replica, writer):
    with writer.run_concurrently():
        replica.backfill(after_chunk=lambda: (replica.reopen(), replica.read_until(lambda: True)))
        replica.check_rows()


def test_diff_of_an_idle_table_has_only_the_differences(replica, writer):
    writer.commit({1: (5, "a"), 2: (5, None), 3: (5, "b"), 4: (1, "11"), 5: (5, ""), 6: None, 7: (5, "")})
    replica.backfill()
    stored_rows = replica.get_stored_rows()
    assert [len(changes) for changes in replica.repair(stored_rows)] == [0]
    # Two rows swap values, NULL becomes empty, and a digit moves to another column.
    writer.commit({1: (5, "b"), 2: (5, ""), 3: (5, "a"), 4: (11, "1"), 5: None, 6: (5, "")})
    duplicate = stored_rows.filter([key == 7 for key in stored_rows["id"].to_pylist()])
    (changes,) = replica.repair(pa.concat_tables([stored_rows, duplicate]))
    assert sorted(changes.rows["id"].filter(changes.operations == Operation.UPSERT).to_pylist()) == [
        0,
        1,
        2,
        3,
        4,
        6,
        7,
    ]
    assert len(changes) == 8


def test_diff_under_writes_is_a_valid_backfill(replica, writer):
    replica.backfill()
    with writer.run_concurrently():
        for _ in range(3):
            replica.repair(replica.get_stored_rows())
            replica.follow_transactions(2)
        replica.repair(replica.table.arrow_schema.empty_table())


def test_diff_does_not_keep_a_value_that_the_log_never_reports(replica, writer):
    writer.commit({1: (1, "stored")})
    replica.backfill()
    stored_rows = replica.get_stored_rows()
    writer.commit({1: (2, "at start")})
    start = replica.start_new_log()
    # The log is not read between these two commits, so a log of net changes has neither.
    writer.commit({1: (1, "stored")})
    parts = list(
        diff_table(replica.source, replica.session, replica.table, start, lambda: iter([stored_rows]))
    )
    writer.commit({1: (2, "at start")})
    replica.apply_diff(stored_rows, parts)


def test_table_reader_and_head_check_need_no_session(replica, store, writer):
    writer.commit({1: (1, "a"), 2: (1, "a"), 3: None})
    replica.backfill()
    writer.commit({1: (1, "b"), 2: None, 3: (1, "a")})
    with (
        store.source.open_table_reader(store.table) as reader,
        contextlib.closing(RowComparison(store.table)) as comparison,
    ):
        collect_rows(reader, lambda: iter([replica.get_stored_rows()]), comparison, 2)
        (differences,) = comparison.read_differences()
    assert differences.missing["id"].to_pylist() == [3]
    assert differences.extra["id"].to_pylist() == [2]
    assert sorted(differences.changed["id"].to_pylist()) == [COUNTER_KEY, 1]
    has_reached = store.source.create_head_check(store.table, replica.checkpoint.position)
    assert not has_reached(replica.checkpoint.position)
    replica.read_until(lambda: has_reached(replica.checkpoint.position))
    assert replica.number == writer.acknowledged_number


def test_unknown_table_is_a_configuration_error(store):
    with pytest.raises(ConfigError, match="absent") as error:
        store.source.describe_table(["absent"])
    assert error.value.hint
