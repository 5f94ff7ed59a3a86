"""Subscriptions to a table that the test changes itself, so that it controls merges and slow clients."""

from collections import Counter
from contextlib import closing, suppress

import numpy as np
import psycopg
import pyarrow as pa
import pytest
from msgspec.structs import replace

from crossfeed.model.schema import Column
from crossfeed.serving.sessions import subscription
from crossfeed.serving.subscriptions import net_rows
from crossfeed.serving.subscriptions.history import SubscriptionHistory
from tests.serving.gateway import apply_delta, build_keys, build_status, replace_view
from tests.waiting import wait_until

pytestmark = pytest.mark.integration

SESSION_COUNT_SQL = "SELECT count(*) FROM pg_stat_activity WHERE pid = %s"


class ChangingView:
    """The view `events`, whose rows are `values` by key."""

    def __init__(self, gateway, row_count):
        self.database, self.version, self.values = gateway.database, 1, {}
        columns = [Column("value", "BIGINT"), Column("label", "VARCHAR")]
        rows = self._build_rows({key: key % 5000 for key in range(row_count)})
        replace_view(self.database, self._build_status(), columns, 2, [rows])

    def change_rows(self, deleted_keys, new_values):
        keys = [key for key in {*deleted_keys, *new_values} if self.values.pop(key, None) is not None]
        self.version += 1
        apply_delta(self.database, self._build_status(), build_keys(keys), [self._build_rows(new_values)])

    def count_rows(self):
        return Counter((value, f"label {value}") for value in self.values.values())

    def _build_status(self):
        return replace(build_status("events", self.version), manifest=(self.version, "", 1))

    def _build_rows(self, values):
        self.values |= values
        labels = [f"label {value}" for value in values.values()]
        return pa.table([*build_keys(list(values)).columns, list(values.values()), labels], list("abcd"))


@pytest.fixture
def gateway(gateway, monkeypatch):
    """Nothing resumes here, so no version is recorded."""
    monkeypatch.setattr("crossfeed.serving.sessions.feed.wait_for_owner", lambda *_: None)
    gateway.context.subscription_history = SubscriptionHistory(None, None, 0)
    return gateway


@pytest.mark.parametrize("max_bytes", [net_rows.MAX_MEMORY_BYTES, 20_000], ids=["in_memory", "spilled"])
def test_rows_that_merges_move_cancel_out(gateway, monkeypatch, max_bytes):
    monkeypatch.setattr(net_rows, "MAX_MEMORY_BYTES", max_bytes)
    view, generator, merge_count = ChangingView(gateway, 20_000), np.random.default_rng(3), 0
    with gateway.connect() as connection:
        connection.execute("BEGIN; DECLARE changes CURSOR FOR SUBSCRIBE events")
        assert len(connection.execute("FETCH ALL changes").fetchall()) == 20_001
        for _ in range(20):
            expected, old_fact = view.count_rows(), gateway.database.get_latest_views()["events"].table.fact
            for _ in range(generator.choice([1, 1, 4])):
                keys = generator.integers(0, 25_000, generator.choice([4, 3000])).tolist()
                view.change_rows(keys[::4], {key: int(generator.integers(5000)) for key in keys[1:]})
            new_fact = gateway.database.get_latest_views()["events"].table.fact
            merge_count += not set(old_fact.segments) <= set(new_fact.segments)
            expected.subtract(view.count_rows())
            *rows, last_row = connection.execute("FETCH ALL changes").fetchall()
            assert last_row == (view.version, 0, None, None)
            assert sorted(rows) == sorted((view.version, -n, *row) for row, n in expected.items() if n)
    assert merge_count


@pytest.mark.parametrize(
    "sql", ["BEGIN; DECLARE c CURSOR FOR SUBSCRIBE events", "COPY (SUBSCRIBE events) TO STDOUT"]
)
def test_subscriber_that_stops_reading_is_disconnected(gateway, monkeypatch, sql):
    def is_disconnected():
        view.change_rows([], {key: key + 5000 * view.version for key in range(50_000)})
        return not observer.execute(SESSION_COUNT_SQL, [process_id]).fetchone()[0]

    monkeypatch.setattr(subscription, "CLIENT_TIMEOUT_SECONDS", 0.5)
    view = ChangingView(gateway, 10)
    with gateway.connect() as observer, closing(gateway.connect()) as subscriber:
        libpq, process_id = subscriber.pgconn, subscriber.info.backend_pid
        assert libpq.exec_(sql.encode()).status != psycopg.pq.ExecStatus.FATAL_ERROR
        wait_until(is_disconnected)


@pytest.mark.xfail(
    strict=True,
    raises=psycopg.errors.ObjectNotInPrerequisiteState,
    reason="55000 also tells a subscriber to discard its rows",
)
def test_resumption_while_the_view_loads_waits_or_can_be_retried(gateway):
    gateway.database.set_status(build_status("freight", None, "its rows are being loaded"))
    retryable_errors = (psycopg.errors.CannotConnectNow, psycopg.errors.QueryCanceled)
    with gateway.connect(options="-c statement_timeout=60s") as connection, suppress(*retryable_errors):
        connection.execute("BEGIN; DECLARE changes CURSOR FOR SUBSCRIBE freight AFTER 1; FETCH 1 changes")
