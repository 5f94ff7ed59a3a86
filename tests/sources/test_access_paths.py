"""Lookups, pages and predicates, under concurrent writes, for every connector."""

import pyarrow as pa
import pytest

from crossfeed.model.changes import Operation
from crossfeed.model.predicates import Comparison
from tests.sources.conformance import COUNTER_KEY, KEY_COUNT, CheckedReplica, get_state
from tests.sources.predicates import with_predicate

pytestmark = [pytest.mark.integration, pytest.mark.slow]

CLAUSES = [
    (Comparison("amount", ">=", ("1",)), Comparison("note", "IS NULL")),
    (Comparison("note", "NOT IN", ("é 東京",)), Comparison("id", "IN", ("0",), modulus=4)),
]


def select_passing(state):
    return {
        key: (amount, note)
        for key, (amount, note) in state.items()
        if (amount >= 1 or note is None) and (note not in (None, "é 東京") or key % 4 == 0)
    }


def assert_between(rows, required, allowed):
    assert required.items() <= get_state(rows.to_pylist()).items() <= allowed.items()


class HistoryReplica(CheckedReplica):
    """Retains the source's history."""

    history_start = None

    def read_batch(self, duration=0.02):
        if has_checkpoint := super().read_batch(duration):
            self.history_start = self.session.retain_history(
                self.history_start or self.checkpoint.position.log_offset
            )
        return has_checkpoint

    def advance(self):
        """Return a later position at which lookups are exact, and the table there."""
        self.follow_transactions(1)
        self.read_until(
            lambda: self.history_start and self.history_start <= self.checkpoint.position.log_offset
        )
        return self.checkpoint.position, self.writer.states[self.number]


class FilteredReplica(HistoryReplica):
    """Needs only the rows that pass. It looks up a missing row that the log updates in part."""

    def set_predicate(self, *clauses):
        self.tables["items"] = self.table = with_predicate(self.table, *clauses)

    def handle_missing_row(self, table, key):
        self.missing_keys.add(key)

    def check_rows(self):
        if self.missing_keys:
            key_rows = [dict(zip(self.table.primary_key, key, strict=True)) for key in self.missing_keys]
            keys = pa.Table.from_pylist(key_rows, self.table.select_columns(()).arrow_schema)
            rows = self.session.look_up_rows(self.table, keys, self.checkpoint.position)
            self.rows["items"].update(zip(self._list_keys(rows), rows.to_pylist(), strict=True))
            self.missing_keys.clear()
        state = get_state(self.rows["items"].values())
        self.number = state[COUNTER_KEY][0]
        assert select_passing(state) == select_passing(self.writer.states[self.number])


@pytest.fixture
def replica(store, writer):
    if not store.source.profile_table(store.table).history_seconds:
        pytest.skip("the connector has no lookups")
    with HistoryReplica(store, writer) as replica:
        replica.backfill()
        with writer.run_concurrently():
            yield replica


@pytest.fixture
def filtered_replica(store, writer):
    replica = FilteredReplica(store, writer)
    replica.missing_keys = set()
    replica.set_predicate(*CLAUSES)
    with replica:
        yield replica


def check_lookups(replica, position, state):
    table, look_up_rows = replica.table, replica.session.look_up_rows
    keys = [*range(8), *range(KEY_COUNT - 20, KEY_COUNT + 60)]
    expected = {key: state[key] for key in keys if key in state}
    assert_between(look_up_rows(table, pa.table({"id": keys}), position), expected, state)
    filtered = with_predicate(table, *CLAUSES)
    assert_between(look_up_rows(filtered, pa.table({"id": keys}), position), select_passing(expected), state)
    pairs = pa.table({"amount": [0, 1], "note": pa.array(["", "é 東京"], pa.large_string())})
    expected = {key: row for key, row in state.items() if row in [(0, ""), (1, "é 東京")]}
    rows = look_up_rows(table, pairs, position)
    assert rows.schema == table.arrow_schema
    assert_between(rows, expected, state)
    assert rows.num_rows < len(state)


def test_lookups_are_exact_at_current_and_earlier_positions(replica):
    history = []
    for _ in range(4):
        history.append(replica.advance())
        for position, state in history:
            check_lookups(replica, position, state)


def test_lookup_by_primary_key_finds_the_stored_rows(replica):
    position, state = replica.advance()
    rows = replica.get_stored_rows()[:100]
    replica.advance()
    found = replica.session.look_up_rows(replica.table, rows.select(replica.table.primary_key), position)
    assert_between(found, get_state(rows.to_pylist()), state)


@pytest.mark.parametrize("clauses", [[], CLAUSES], ids=["all", "filtered"])
def test_pages_are_exact_and_cover_the_lasting_rows_across_sessions(replica, clauses):
    table, token, found_keys, key_sets = with_predicate(replica.table, *clauses), b"", set(), []
    while token is not None:
        position, state = replica.advance()
        page = replica.session.read_page(table, token, position)
        assert_between(page.rows, {}, state)
        found_keys.update(page.rows["id"].to_pylist())
        key_sets.append(set(select_passing(state) if clauses else state))
        token = page.next_token
        if len(key_sets) == 1:
            replica.reopen()
    assert found_keys >= set.intersection(*key_sets)


def test_predicate_loses_no_passing_row_in_backfill_log_or_diff(filtered_replica, writer):
    with writer.run_concurrently():
        filtered_replica.backfill(after_chunk=filtered_replica.read_batch)
        filtered_replica.follow_transactions(15)
        filtered_replica.repair(filtered_replica.get_stored_rows())
        filtered_replica.follow_transactions(2)


def test_narrower_predicate_causes_no_gap_or_rescan(filtered_replica, writer):
    replica = filtered_replica
    replica.set_predicate()
    replica.reopen()
    replica.backfill()
    generation = replica.checkpoint.position.generation
    replica.set_predicate(*CLAUSES)
    replica.reopen()
    batch = replica.session.read_log(0.1)
    assert all(
        (changes.operations == Operation.DELETE).all() and not changes.truncate
        for changes in batch.changes.values()
    )
    replica.reopen()
    with writer.run_concurrently():
        replica.follow_transactions(5)
    assert replica.checkpoint.position.generation == generation
