"""Versions, atomicity and compaction, as a SQL client sees them."""

import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import psycopg
import pyarrow as pa
import pytest

from crossfeed.cluster.transport.messages import HeadRead
from crossfeed.model.errors import ConfigError, TransientError
from crossfeed.model.schema import Column
from tests.serving.gateway import apply_delta, build_keys, build_status, fetch_count, load_view, replace_view
from tests.waiting import wait_until

pytestmark = [pytest.mark.integration, pytest.mark.slow]

VALUE_COLUMNS = [Column("value", "BIGINT")]


def build_rows(first_keys, second_keys, values):
    return build_keys(first_keys, second_keys).append_column("value", pa.array(values, pa.int64()))


def fetch_version(connection, name="freight"):
    return connection.execute(
        "SELECT version FROM crossfeed.positions WHERE view_name = %s", [name]
    ).fetchone()[0]


def test_positions_have_the_contract_columns_and_a_live_lag(gateway):
    gateway.database.set_status(build_status(version=7, complete_at=1000.0, status="lagging"))
    with gateway.connect(autocommit=False) as connection:
        cursor = connection.execute("SELECT * FROM crossfeed.positions")
        assert [column.name for column in cursor.description] == [
            *("view_name", "version", "source", "shard", "generation", "position", "lag_seconds", "status")
        ]
        [(*fields, lag_seconds, status)] = cursor.fetchall()
        assert (fields, status) == (["freight", 7, "erp", 0, 1, "0/7"], "lagging")
        later_lag_seconds = connection.execute("SELECT lag_seconds FROM crossfeed.positions").fetchone()[0]
        assert 1e9 < lag_seconds < later_lag_seconds


def test_version_without_a_time_has_no_bound_on_its_lag(gateway):
    gateway.database.set_status(build_status(complete_at=0.0, status="stale", message="a cast has failed"))
    sql = "SELECT s.lag_seconds, v.lag_seconds, complete_at FROM crossfeed.shards s, crossfeed.views v"
    with gateway.connect() as connection:
        warnings = []
        connection.add_notice_handler(lambda notice: warnings.append(notice.message_primary))
        assert connection.execute(sql).fetchall() == [(float("inf"), float("inf"), None)]
        fetch_count(connection)
    assert "is behind by an unknown time" in warnings[0]


def test_gateway_that_has_not_read_the_coordinators_clock_has_no_bound_on_the_lag(gateway):
    gateway.database.set_status(build_status(complete_at=1e10))
    gateway.context.get_time = lambda: 1e10 - 0.5  # Within the error of its estimate.
    sql = "SELECT DISTINCT s.lag_seconds, v.lag_seconds, v.status FROM crossfeed.shards s, crossfeed.views v"
    with gateway.connect() as connection:
        assert connection.execute(sql).fetchall() == [(0, 0, "fresh")]
        gateway.context.is_time_known = lambda: False
        assert connection.execute(sql).fetchall() == [(float("inf"), float("inf"), "lagging")]


def test_backfilling_view_fails_with_its_progress_and_has_no_positions(gateway):
    gateway.database.set_status(build_status("new", None, "3 of 8 chunks"))
    with gateway.connect() as connection:
        with pytest.raises(
            psycopg.errors.ObjectNotInPrerequisiteState, match="still backfilling: 3 of 8 chunks"
        ):
            connection.execute("SELECT * FROM new")
        assert connection.execute("SELECT view_name FROM crossfeed.positions").fetchall() == [("freight",)]
        row = connection.execute(
            "SELECT status, message FROM crossfeed.views WHERE view_name = 'new'"
        ).fetchone()
        assert row == ("backfilling", "3 of 8 chunks")
        gateway.database.set_status(build_status("late", None, "its rows are being loaded"))
        with pytest.raises(psycopg.errors.ObjectNotInPrerequisiteState, match="is not served yet"):
            connection.execute("SELECT * FROM late")


def test_stale_source_adds_a_warning(gateway):
    warnings = []
    with gateway.connect() as connection:
        connection.add_notice_handler(
            lambda notice: warnings.append((notice.severity, notice.message_primary))
        )
        fetch_count(connection)
        assert not warnings
        gateway.database.set_status(build_status(status="stale", shard_message="connection refused"))
        assert fetch_count(connection) == 1000
        [(severity, message)] = warnings
        assert severity == "WARNING"
        assert all(text in message for text in ('source "erp"', "seconds behind", "connection refused"))
        assert connection.execute("SELECT message FROM crossfeed.shards").fetchone() == (
            "connection refused",
        )
        assert connection.execute("SELECT status FROM crossfeed.views").fetchone() == ("stale",)


@pytest.mark.parametrize("first_read", [fetch_version, fetch_count])
@pytest.mark.parametrize("change", ["delta", "status", "replace", "remove"])
def test_transaction_keeps_its_version(gateway, first_read, change):
    database = gateway.database
    with gateway.connect(autocommit=False) as connection:
        first_read(connection)
        match change:
            case "delta":
                apply_delta(database, build_status(version=2), build_keys([1, 2]), [])
            case "status":
                database.set_status(build_status(version=2))
            case "replace":
                load_view(database, "freight", "SELECT 'other' AS columns", version=2)
            case "remove":
                database.remove_view("freight")
        assert (fetch_version(connection), fetch_count(connection)) == (1, 1000)
        assert len(connection.execute("SELECT * FROM freight").description) == 4
        connection.commit()
        if change == "remove":
            with pytest.raises(psycopg.errors.UndefinedTable):
                fetch_count(connection)
        else:
            expected_count = {"delta": 998, "status": 1000, "replace": 1}[change]
            assert (fetch_version(connection), fetch_count(connection)) == (2, expected_count)


def test_concurrent_readers_see_rows_and_positions_of_one_rising_version(gateway):
    database = gateway.database
    replace_view(database, build_status("counter", 0), VALUE_COLUMNS, 2, [build_rows([0], [0], [0])])
    returned_versions = [0]
    is_finished = threading.Event()

    def read_versions(order):
        with gateway.connect(autocommit=False) as connection:
            reads = [
                lambda: fetch_version(connection, "counter"),
                lambda: connection.execute("SELECT * FROM counter").fetchone()[0],
            ]
            while not is_finished.is_set():
                earlier_version = max(returned_versions)
                version, value = [read() for read in reads[::order]][::order]
                connection.commit()
                assert value == version // 2 * 2 and version >= earlier_version
                returned_versions.append(version)

    with ThreadPoolExecutor() as pool:
        readers = [pool.submit(read_versions, order) for order in (1, -1, 1)]
        version = 0
        while len(returned_versions) < 200 and not any(reader.done() for reader in readers):
            version += 2
            apply_delta(
                database, build_status("counter", version), build_keys([0]), [build_rows([0], [0], [version])]
            )
            database.set_status(build_status("counter", version + 1))
        is_finished.set()
        for reader in readers:
            reader.result()


def test_random_deltas_match_a_dictionary(gateway):
    generator = random.Random(1)
    first_keys = [-(2**63), -1, 0, 1, 2**32, 2**62, 2**63 - 1]
    all_keys = [(first, second) for first in first_keys for second in (-(2**63), 0, 5)]
    expected = {}
    replace_view(gateway.database, build_status("numbers"), VALUE_COLUMNS, 2, [])
    with gateway.connect() as connection:
        for version in range(2, 40):
            deleted = generator.sample(list(expected), generator.randint(0, len(expected)))
            expected = {key: value for key, value in expected.items() if key not in deleted}
            inserted = {
                key: generator.randrange(10**9)
                for key in generator.sample(all_keys, 5)
                if key not in expected
            }
            expected |= inserted
            batches = [build_rows([first], [second], [value]) for (first, second), value in inserted.items()]
            keys = build_keys([key[0] for key in deleted], [key[1] for key in deleted])
            apply_delta(gateway.database, build_status("numbers", version), keys, batches)
            assert sorted(value for (value,) in connection.execute("SELECT * FROM numbers")) == sorted(
                expected.values()
            )


def test_view_names_that_differ_only_in_case_are_refused(gateway):
    with pytest.raises(ConfigError, match="differ only in case"):
        load_view(gateway.database, "Freight", "SELECT 1")


def test_open_transaction_keeps_its_rows_while_all_segments_are_replaced(gateway):
    database, keys = gateway.database, np.arange(600_000)
    replace_view(database, build_status("numbers"), VALUE_COLUMNS, 2, [build_rows(keys % 2, keys, keys)])
    first_segments = set(database.get_latest_views()["numbers"].table.fact.segments)
    sql = "SELECT count(*), sum(value) FROM numbers"
    with gateway.connect(autocommit=False) as connection:
        assert connection.execute("SELECT min(value) FROM numbers").fetchone() == (0,)
        for changed in np.array_split(np.random.default_rng(1).permutation(keys), 10):
            rows = build_rows(changed % 2, changed, 2 * changed)
            apply_delta(database, build_status("numbers", 2), rows.select([0, 1]), [rows])
        assert first_segments.isdisjoint(database.get_latest_views()["numbers"].table.fact.segments)
        assert connection.execute(sql).fetchone() == (len(keys), int(keys.sum()))
        connection.commit()
        assert connection.execute(sql).fetchone() == (len(keys), 2 * int(keys.sum()))


def test_unconfirmed_version_is_an_error_and_is_asked_once_per_transaction(gateway):
    outcomes = [TransientError("the coordinator is unreachable"), None]

    async def confirm_version(scope):
        if error := outcomes.pop(0):
            raise error
        gateway.database.set_status(build_status(version=9))

    gateway.confirm_version = confirm_version
    with gateway.connect() as connection:
        with pytest.raises(psycopg.errors.CannotConnectNow, match="coordinator is unreachable"):
            fetch_count(connection)
        with connection.transaction():
            assert (fetch_version(connection), fetch_count(connection)) == (9, 1000)


@pytest.mark.parametrize(
    ("earlier", "later"),
    [("0/FF", "1/0"), ("17.9", "17.10"), (f"{'a' * 40}:99", f"{'a' * 40}:100"), ("9", "10")],
)
def test_wait_for_returns_once_the_position_is_served(gateway, earlier, later):
    gateway.database.set_status(build_status(position=earlier))
    with gateway.connect(autocommit=False) as connection, ThreadPoolExecutor() as pool:
        connection.execute("SET statement_timeout = 100")
        with pytest.raises(psycopg.errors.QueryCanceled):
            connection.execute("SELECT crossfeed.wait_for('erp', %s)", [later])
        connection.rollback()
        waiter = pool.submit(connection.execute, "SELECT crossfeed.wait_for('erp', %s)", [later])
        apply_delta(gateway.database, build_status(version=2, position=later), build_keys([1]), [])
        assert waiter.result().fetchone() == (True,)
        assert fetch_count(connection) == 999


def test_wait_for_without_a_position_waits_for_the_head_of_the_log(gateway):
    gateway.head = HeadRead(1, 7)
    with gateway.connect() as connection, ThreadPoolExecutor() as pool:
        for status in (build_status(offset=6, complete_at=time.time() + 3600), build_status(offset=7)):
            gateway.database.set_status(status)
            with pytest.raises(psycopg.errors.QueryCanceled):
                connection.execute("SET LOCAL statement_timeout = 100; SELECT crossfeed.wait_for('erp')")
        waiter = pool.submit(connection.execute, "SELECT crossfeed.wait_for('erp', view_name => 'freight')")
        wait_until(lambda: gateway.database.set_status(build_status(offset=7)) or waiter.done())
        assert waiter.result().fetchone() == (True,)


@pytest.mark.parametrize(
    ("sql", "message"),
    [
        ("SELECT crossfeed.wait_for('crm', '1')", "no row of crossfeed.positions"),
        ("SELECT crossfeed.wait_for('erp', '17.5')", "cannot be compared"),
        ("SELECT crossfeed.wait_for('erp', '0/1'), count(*) FROM freight", "a statement of its own"),
        ("SELECT count(*) FROM freight; SELECT crossfeed.wait_for('erp', '0/2')", "already read an earlier"),
    ],
)
def test_wait_for_that_cannot_succeed_fails_at_once(connection, sql, message):
    with pytest.raises(psycopg.Error, match=message):
        connection.execute(sql)
