"""Sharing a gateway between sessions: admission slots and the result cache."""

import contextlib
import math
import os
import threading
import time
import zlib
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace

import psycopg
import pyarrow as pa
import pytest

from crossfeed.serving.admission import MIN_USER_QUERY_COUNT, AdmissionQueue, Cancellation
from crossfeed.serving.errors import SqlError, SqlState
from crossfeed.serving.node_state import NodeState
from crossfeed.serving.sessions import compiler
from crossfeed.serving.sql.analysis.node_text import parse_node_text
from crossfeed.serving.sql.result_cache import ResultCache
from crossfeed.serving.sql.syntax import parse_query, walk_tree
from crossfeed.serving.wire.results import QueryResult
from tests.serving.gateway import ENDLESS_SQL, FREIGHT_SQL, fetch_count, load_view
from tests.serving.shards import ShardedGateway
from tests.waiting import wait_until

pytestmark = [pytest.mark.integration, pytest.mark.slow]

USERS = {"mo": {"password": "first"}, "intern": {"password": "other", "views": []}}


@pytest.fixture(scope="module")
def sharded(tmp_path_factory):
    """Its query nodes count how often a query is computed."""
    with ShardedGateway(tmp_path_factory.mktemp("sharded"), 2, users=USERS, dialect="duckdb") as gateway:
        yield gateway


@pytest.fixture
def connect(sharded):
    sharded.load_view("freight", FREIGHT_SQL)
    sharded.nodes[0].fragments.clear()
    with contextlib.ExitStack() as stack:
        yield lambda user="mo": stack.enter_context(
            sharded.connect(user=user, password=USERS[user]["password"])
        )


def is_admitted(queue, user_name):
    cancellation = Cancellation(user_name)
    cancellation.start_statement(0.01)
    with contextlib.suppress(SqlError), queue.hold_slot(cancellation):
        return True
    return False


def test_one_users_short_queries_leave_a_slot_for_another_user(monkeypatch):
    monkeypatch.setattr("crossfeed.serving.admission.LONG_QUERY_SECONDS", float("inf"))
    queue = AdmissionQueue(2)
    with queue.hold_slot(Cancellation("mo")), queue.hold_slot(Cancellation("mo")):
        assert not is_admitted(queue, "mo")
        with queue.hold_slot(Cancellation("intern")):
            assert not is_admitted(queue, "third")


def test_slots_and_users_limits_span_the_readers(monkeypatch):
    monkeypatch.setattr("crossfeed.serving.admission.LONG_QUERY_SECONDS", float("inf"))
    state = NodeState(2)
    first, second = (
        AdmissionQueue(2, node_state=item) for item in (state, NodeState(2, state.descriptor, 1))
    )
    with ThreadPoolExecutor(1) as executor, first.hold_slot(Cancellation("mo")):
        with first.hold_slot(Cancellation("mo")):
            assert not is_admitted(second, "mo")
            assert is_admitted(second, "intern")
            slot = second.hold_slot(waiter := Cancellation("mo"))
            future = executor.submit(slot.__enter__)
            wait_until(lambda: waiter.running_seconds)
        future.result()
        assert not is_admitted(first, "mo")


def test_free_slot_goes_to_the_reader_that_runs_the_fewest_queries(monkeypatch):
    monkeypatch.setattr("crossfeed.serving.admission.LONG_QUERY_SECONDS", float("inf"))
    monkeypatch.setattr("crossfeed.serving.admission._MAX_QUEUE_AGE", float("inf"))
    other = NodeState(2)
    queue = AdmissionQueue(3, node_state=NodeState(2, other.descriptor, 1))
    user_id = zlib.crc32(b"mo")
    other.write_queue([(user_id, 1, 1)] * 2, [(user_id, 2, 0)])
    assert is_admitted(queue, "mo")
    other.write_queue([], [(user_id, 2, 0)])
    with queue.hold_slot(Cancellation("mo")), queue.hold_slot(Cancellation("mo")):
        assert not is_admitted(queue, "mo")


def test_reserved_slot_is_taken_by_the_next_hold_or_else_released():
    queue, cancellation = AdmissionQueue(1, max_user_query_count=1), Cancellation("mo")
    with queue.reserve_slot(cancellation):
        assert not is_admitted(queue, "mo")
        with queue.hold_slot(cancellation):
            assert not is_admitted(queue, "mo")
        assert is_admitted(queue, "mo")
    with queue.reserve_slot(cancellation):
        assert not is_admitted(queue, "mo")
    assert is_admitted(queue, "mo")


def test_overloaded_gateway_refuses_a_query_of_a_view_before_it_is_analyzed(gateway, monkeypatch):
    def refuse_query(*arguments, **options):
        raise SqlError(SqlState.INSUFFICIENT_RESOURCES, "overloaded")

    monkeypatch.setattr(AdmissionQueue, "is_overloaded", True)
    with gateway.connect() as connection:
        assert connection.execute("SELECT count(*) > 0 FROM freight").fetchone() == (True,)
        monkeypatch.setattr(gateway.database.query_queue, "_acquire_slot", refuse_query)
        with pytest.raises(psycopg.errors.InsufficientResources):
            connection.execute("SELECT missing_column FROM freight")
        assert connection.execute(
            "SELECT version FROM crossfeed.views WHERE view_name = 'freight'"
        ).fetchone()


def test_lasting_overload_shortens_the_wait(monkeypatch):
    def measure_refusal():
        started_at = clock.now
        with pytest.raises(SqlError, match="overloaded"), queue.hold_slot(Cancellation()):
            pass
        return clock.now - started_at

    def advance_clock():
        clock.now += 0.125
        return clock.now

    clock = SimpleNamespace(now=1.0, monotonic=advance_clock)
    monkeypatch.setattr("crossfeed.serving.admission.time", clock)
    queue = AdmissionQueue(1, max_user_query_count=1, timeout_seconds=20)
    with queue.hold_slot(Cancellation()):
        assert measure_refusal() > 20
        assert 2 < measure_refusal() < 5
        clock.now += 20
        assert measure_refusal() > 20


def test_long_queries_are_limited_per_user_and_in_total(monkeypatch):
    monkeypatch.setattr("crossfeed.serving.admission.LONG_QUERY_SECONDS", 0)
    queue = AdmissionQueue(2)
    with contextlib.ExitStack() as long_queries:
        for user_name in ("mo", "intern"):
            for _ in range(MIN_USER_QUERY_COUNT):
                assert is_admitted(queue, user_name)
                long_queries.enter_context(queue.hold_slot(Cancellation(user_name)))
            assert not is_admitted(queue, user_name)
        assert not is_admitted(queue, "third")


def test_eight_endless_queries_do_not_hold_up_others(gateway):
    with contextlib.ExitStack() as stack, gateway.connect() as other:
        for index in range(8):
            busy = stack.enter_context(contextlib.closing(gateway.connect()))
            busy.pgconn.send_query(f"{ENDLESS_SQL} WHERE a.order_id > {index}".encode())
        other.execute("SET statement_timeout = '60s'")
        for _ in range(20):
            other.execute("SELECT pg_sleep(0.2)")
            assert other.execute("SELECT count(random()) FROM freight").fetchone()[0] == 1000


def test_long_query_gets_no_priority_at_which_it_would_hold_the_gil_for_long(duckdb_gateway):
    earlier_threads = set(threading.enumerate())
    with duckdb_gateway.connect() as connection:
        nicenesses = []
        connection.pgconn.send_query(b"SELECT pg_sleep(3), count(*) FROM freight")
        while connection.pgconn.is_busy():
            connection.pgconn.consume_input()
            for thread in set(threading.enumerate()) - earlier_threads:
                with contextlib.suppress(ProcessLookupError):
                    nicenesses.append(os.getpriority(os.PRIO_PROCESS, thread.native_id or 0))
            time.sleep(0.05)
        assert connection.pgconn.get_result().get_value(0, 1) == b"1000"
        connection.close()
    assert max(nicenesses) <= os.nice(0) + 5


def test_queued_query_of_another_user_is_not_waited_for():
    cache, is_queued, is_admitted = ResultCache(), threading.Event(), threading.Event()
    result, waiter = QueryResult([], pa.array([b"row"]), None), Cancellation("mo")

    def wait_for_slot():
        is_queued.set()
        is_admitted.wait()
        return result

    with ThreadPoolExecutor() as pool:
        pool.submit(cache.get_or_compute, ("sql", 1), wait_for_slot, Cancellation("batch"))
        is_queued.wait()
        waiter.start_statement(30)
        try:
            assert cache.get_or_compute(("sql", 1), lambda: result, waiter) is result
        finally:
            is_admitted.set()


def test_large_queries_of_one_user_are_translated_one_at_a_time(gateway, monkeypatch):
    plan_query, running, running_counts = compiler.plan_query, [], []

    def translate_slowly(*arguments):
        running.append(1)
        time.sleep(1.2)
        running_counts.append(len(running))
        running.pop()
        return plan_query(*arguments)

    def count_orders(first_id):
        with gateway.connect() as connection:
            ids = ",".join(map(str, range(first_id, 1500)))
            return connection.execute(f"SELECT count(*) FROM freight WHERE order_id IN ({ids})").fetchone()[0]

    monkeypatch.setattr(compiler, "plan_query", translate_slowly)
    with ThreadPoolExecutor() as pool:
        assert list(pool.map(count_orders, range(3))) == [1000, 999, 998]
    assert running_counts == [1, 1, 1]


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


def test_timeout_stops_the_evaluation_of_a_scan_expression(duckdb_gateway):
    load_view(duckdb_gateway.database, "numbers", "FROM range(1500000) t(i)")
    with duckdb_gateway.connect() as connection:
        connection.execute("SET statement_timeout = 300")
        # Without an interrupt, this outlasts the test's timeout.
        with pytest.raises(psycopg.errors.QueryCanceled):
            connection.execute(
                "SELECT count(*) FROM numbers WHERE levenshtein(repeat(i::TEXT, 150), repeat('ab', 500)) = 0"
            )


def test_canceled_waiter_leaves_the_queue():
    queue, waiter = AdmissionQueue(0), Cancellation()
    with ThreadPoolExecutor(1) as executor, queue.hold_slot(Cancellation()):
        future = executor.submit(queue.hold_slot(waiter).__enter__)
        wait_until(lambda: waiter.running_seconds)
        waiter.cancel_statement(error := SqlError(SqlState.QUERY_CANCELED, "canceled"))
        assert vars(future.exception()) == vars(error)
    with queue.hold_slot(successor := Cancellation()):
        assert successor.admitted_at < math.inf


def test_canceled_statement_stops_in_translation_and_planning():
    cancellation, tree = Cancellation(), parse_query("SELECT 1 + 2")
    for run_step in (lambda: list(walk_tree(tree)), lambda: parse_node_text("{CONST :location 1}")):
        results = []
        cancellation.start_statement(0)
        with pytest.raises(SqlError), cancellation.allow_interrupt(lambda: None):
            cancellation.cancel_statement(SqlError(SqlState.QUERY_CANCELED, "canceled"))
            results.append(run_step())
        assert not results
        assert run_step()
