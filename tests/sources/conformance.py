"""The writer and the checked consumer of the tests that every connector must pass."""

import random
from concurrent.futures import ThreadPoolExecutor

import pyarrow as pa

from crossfeed.sources.diff import diff_table
from tests.background import run_repeatedly
from tests.sources.replica import Replica

KEY_COUNT = 300
COUNTER_KEY = 0
# Few values, so that a row often returns to an earlier value.
NOTES = [None, "", "1", "é 東京"]


def get_state(rows):
    """Return `(amount, note)` by id, which must be unique."""
    state = {row["id"]: (row["amount"], row["note"]) for row in rows}
    assert len(state) == len(rows)
    return state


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
        state = get_state(self.rows["items"].values())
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
