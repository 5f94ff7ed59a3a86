"""Sharing a gateway between sessions: admission slots and the result cache."""

import contextlib
import threading
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from crossfeed.serving.admission import AdmissionQueue, Cancellation
from crossfeed.serving.errors import SqlError
from tests.serving.gateway import FREIGHT_SQL, fetch_count, wait_until
from tests.serving.shards import ShardedGateway

USERS = {"mo": {"password": "first"}, "intern": {"password": "other", "views": []}}


@pytest.fixture(scope="module")
def sharded(tmp_path_factory):
    """Its query nodes count how often a query is computed."""
    with ShardedGateway(tmp_path_factory.mktemp("sharded"), 2, users=USERS) as gateway:
        yield gateway


@pytest.fixture
def connect(sharded):
    sharded.load_view("freight", FREIGHT_SQL)
    sharded.nodes[0].fragments.clear()
    with contextlib.ExitStack() as stack:
        yield lambda user="mo": stack.enter_context(
            sharded.connect(user=user, password=USERS[user]["password"])
        )


def test_long_queries_give_up_their_slots_until_they_hold_both_sets():
    queue, waiter = AdmissionQueue(2), Cancellation()
    with contextlib.ExitStack() as long_queries:
        for _ in range(4):
            long_queries.enter_context(queue.hold_slot(Cancellation()))
        waiter.start_statement(1.5)
        with pytest.raises(SqlError, match="timeout"), queue.hold_slot(waiter):
            pass


def test_repeated_query_is_computed_once_per_version(sharded, connect):
    first, second = connect(), connect()
    with first.transaction():
        assert (fetch_count(first), fetch_count(second)) == (1000, 1000)
        sharded.load_view("freight", "SELECT 1", version=2)
        assert (fetch_count(second), fetch_count(first), fetch_count(second)) == (1, 1000, 1)
    assert len(sharded.nodes[0].fragments) == 2
    with pytest.raises(psycopg.errors.InsufficientPrivilege):
        fetch_count(connect("intern"))


def test_cached_result_follows_the_time_zone_and_the_format(connect):
    connection, sql = connect(), "SELECT epoch(min(day)::TIMESTAMPTZ)::BIGINT FROM freight"
    for time_zone, expected in (("UTC", 1704067200), ("Asia/Tokyo", 1704067200 - 9 * 3600)):
        connection.execute(f"SET TimeZone = '{time_zone}'")
        for is_binary in (False, True):
            assert connection.execute(sql, binary=is_binary).fetchone() == (expected,)


@pytest.mark.parametrize(
    "expression",
    [
        *("random()", "now()", "current_timestamp", "ago('1 day')", "age(TIMESTAMP '2020-01-01')", "user"),
        *("current_setting('jit')", "pg_backend_pid()", "(SELECT max(lag_seconds) FROM crossfeed.positions)"),
        "(FROM range(9) USING SAMPLE 1)",
    ],
)
def test_query_that_depends_on_more_than_the_rows_is_not_cached(sharded, connect, expression):
    connection = connect()
    for _ in range(2):
        connection.execute(f"SELECT order_id, {expression} FROM freight WHERE order_id = 1")
    assert len(sharded.nodes[0].fragments) == 2


@pytest.mark.parametrize("is_first_canceled", [False, True])
def test_concurrent_query_waits_for_the_first_and_survives_its_cancellation(
    sharded, connect, is_first_canceled
):
    first, second, node = connect(), connect(), sharded.nodes[0]
    node.is_paused = True
    with ThreadPoolExecutor() as pool:
        first_count = pool.submit(fetch_count, first)
        wait_until(lambda: node.fragments)
        second_count = pool.submit(fetch_count, second)
        if is_first_canceled:
            first.cancel_safe()
            assert isinstance(first_count.exception(), psycopg.errors.QueryCanceled)
        threading.Timer(0.3, setattr, [node, "is_paused", False]).start()
        assert second_count.result() == 1000
    assert len(node.fragments) == 1 + is_first_canceled


def test_cached_result_follows_the_parameters_and_their_types(connect):
    connection, sql = connect(), "SELECT %s FROM freight LIMIT 1"
    for value in (1, 2, 1.0, "1", True, None, "NULL", [1], b"1"):
        [actual] = connection.execute(sql, [value]).fetchone()
        assert (actual, type(actual)) == (value, type(value))
