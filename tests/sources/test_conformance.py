"""The promises of `crossfeed.sources.session`, checked for every connector against a real server."""

import contextlib
import time

import pyarrow as pa
import pytest

from crossfeed.model.changes import Operation
from crossfeed.model.errors import ConfigError
from crossfeed.sources.comparison import RowComparison
from crossfeed.sources.diff import collect_rows, diff_table
from tests.sources.conformance import COUNTER_KEY, CheckedReplica

pytestmark = [pytest.mark.integration, pytest.mark.slow]


@pytest.fixture
def replica(store, writer):
    with CheckedReplica(store, writer) as replica:
        yield replica


def test_backfill_under_writes_is_exact_at_every_checkpoint(replica, writer):
    with writer.run_concurrently():
        replica.backfill(after_chunk=replica.read_batch)
        replica.check_rows()
        replica.follow_transactions(10)


def test_server_reports_its_clock(store):
    started_at, server_time, ended_at = time.time(), store.source.fetch_time(), time.time()
    if store.source.context.config.type in ("delta", "iceberg"):
        assert server_time is None
    else:
        assert started_at - 1 <= server_time <= ended_at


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
