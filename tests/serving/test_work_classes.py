"""Cheap queries never wait for heavy ones."""

import contextlib
import gc
import math
import weakref
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import psycopg
import pytest

from crossfeed.serving.admission import Cancellation
from crossfeed.serving.errors import OverloadError, SqlError, SqlState
from crossfeed.serving.node_state import NodeState, ReaderField, WorkClass
from crossfeed.serving.scan.plan import ScanContext
from tests.serving.gateway import Gateway, load_view
from tests.serving.work import build_queue, hold_work, starts_at_once
from tests.waiting import wait_until

pytestmark = pytest.mark.integration

MANY_ROWS, LARGE_BYTES = 2**30, 2**30


@contextlib.contextmanager
def queue_work(queue, count, *work, user_name=""):
    """Keep `count` queries waiting, which must not be able to start during the body."""

    def run_query(cancellation):
        with hold_work(queue, *work, cancellation=cancellation):
            pass

    cancellations = [Cancellation(user_name) for _ in range(count)]
    with ThreadPoolExecutor(count) as executor:
        try:
            for cancellation in cancellations:
                executor.submit(run_query, cancellation)
                wait_until(lambda: cancellation.is_queued)  # noqa: B023
            yield
        finally:
            for cancellation in cancellations:
                cancellation.cancel_statement(SqlError(SqlState.QUERY_CANCELED, "canceled"))


def test_queries_that_wait_for_memory_take_no_slot_and_no_thread():
    queue = build_queue(state := NodeState(), limit_bytes=0)
    context = ScanContext(lambda: None, 4, 0, LARGE_BYTES, state)
    with hold_work(queue, MANY_ROWS, LARGE_BYTES), queue_work(queue, 25, MANY_ROWS, LARGE_BYTES):
        wait_until(lambda: context.choose_thread_count() == 4)
        assert starts_at_once(queue, 1)
        assert starts_at_once(queue, MANY_ROWS)
        assert not starts_at_once(queue, MANY_ROWS, LARGE_BYTES)
    assert starts_at_once(queue, MANY_ROWS, LARGE_BYTES)
    assert not state.readers[:, ReaderField.RESERVED_BYTES].any()


def test_lookup_does_not_wait_for_scans(monkeypatch):
    monkeypatch.setattr("crossfeed.serving.admission.LONG_QUERY_SECONDS", math.inf)
    queue = build_queue(NodeState())
    with hold_work(queue, MANY_ROWS), hold_work(queue, MANY_ROWS), queue_work(queue, 25, MANY_ROWS):
        assert starts_at_once(queue, 1)
        assert not starts_at_once(queue, MANY_ROWS)


def test_long_large_queries_free_their_slots(monkeypatch):
    monkeypatch.setattr("crossfeed.serving.admission.LONG_QUERY_SECONDS", 0)
    queue = build_queue(NodeState())
    with hold_work(queue, 0, LARGE_BYTES), hold_work(queue, 0, LARGE_BYTES):
        assert starts_at_once(queue, 0, LARGE_BYTES)


def test_long_large_queries_keep_their_slots_while_one_waits_for_memory(monkeypatch):
    """Otherwise one user's queries would fill the FIFO queue for memory, ahead of other users'."""
    monkeypatch.setattr("crossfeed.serving.admission.LONG_QUERY_SECONDS", 0)
    queue = build_queue(state := NodeState(), limit_bytes=0)
    with hold_work(queue, 0, LARGE_BYTES), queue_work(queue, 1, 0, LARGE_BYTES):
        wait_until(state.count_memory_waiters)
        with queue_work(queue, 1, 0, LARGE_BYTES):
            assert queue.large_queue.waiter_count == 1


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a running query keeps its reservation")
def test_long_query_blocks_no_other_on_a_node_without_free_memory(monkeypatch):
    monkeypatch.setattr("crossfeed.serving.admission.LONG_QUERY_SECONDS", 0)
    queue = build_queue(NodeState(), limit_bytes=0)
    with hold_work(queue, 0, LARGE_BYTES):
        assert starts_at_once(queue, 0, 32 << 20)


def test_queue_of_large_queries_is_bounded_for_each_user(monkeypatch):
    monkeypatch.setattr("crossfeed.serving.admission.LONG_QUERY_SECONDS", math.inf)
    queue = build_queue(NodeState())
    with (
        hold_work(queue, 0, LARGE_BYTES),
        hold_work(queue, 0, LARGE_BYTES),
        queue_work(queue, 32, 0, LARGE_BYTES),
    ):
        with pytest.raises(OverloadError, match="32 large queries"), hold_work(queue, 0, LARGE_BYTES):
            pass
        with hold_work(queue, 0, LARGE_BYTES, cancellation=Cancellation("intern")):
            pass


def test_large_queries_of_a_paused_reader_block_no_others(monkeypatch):
    monkeypatch.setattr("crossfeed.serving.admission.LONG_QUERY_SECONDS", math.inf)
    state = NodeState(2)
    first, second = (build_queue(item) for item in (state, NodeState(2, state.descriptor, 1)))
    with hold_work(first, 0, LARGE_BYTES), hold_work(first, 0, LARGE_BYTES):
        assert not starts_at_once(second, 0, LARGE_BYTES)
        state.own[ReaderField.HEARTBEAT_AT] = -math.inf
        wait_until(lambda: starts_at_once(second, 0, LARGE_BYTES))


def test_canceled_statement_keeps_no_frame():
    def run_scan():
        references.append(weakref.ref(states := np.zeros(9)))
        cancellation.raise_if_canceled()
        return states

    cancellation, references = Cancellation(), []
    cancellation.cancel_statement(SqlError(SqlState.QUERY_CANCELED, "canceled"))
    with pytest.raises(SqlError):
        run_scan()
    gc.collect()
    assert references[0]() is None


@pytest.fixture(scope="module")
def small_gateway(tmp_path_factory):
    with Gateway(tmp_path_factory.mktemp("gateway"), max_concurrent_queries=1) as gateway:
        load_view(gateway.database, "numbers", "SELECT i, i * 7919 % 5000011 AS key FROM range(5000000) t(i)")
        yield gateway


@pytest.mark.parametrize(
    ("sql", "expected"),
    [
        ("SELECT * FROM numbers WHERE i = 5", WorkClass.SHORT),
        ("SELECT * FROM numbers LIMIT 5", WorkClass.SHORT),
        ("SELECT i + 1 FROM numbers ORDER BY i DESC LIMIT 5", WorkClass.SHORT),
        ("SELECT sum(key) FROM numbers WHERE i < 1000", WorkClass.SHORT),
        ("SELECT sum(key) FROM numbers", WorkClass.SCAN),
        ("SELECT percentile_disc(0.5) WITHIN GROUP (ORDER BY key) FROM numbers", WorkClass.SCAN),
        ("SELECT md5(i::text) FROM numbers WHERE key % 999999 = 9", WorkClass.SCAN),
        ("SELECT max(n) FROM (SELECT count(DISTINCT i) AS n FROM numbers GROUP BY key) s", WorkClass.LARGE),
        ("SELECT i, key FROM numbers ORDER BY key OFFSET 4999999", WorkClass.LARGE),
    ],
)
def test_query_waits_only_for_its_own_class(small_gateway, monkeypatch, sql, expected):
    monkeypatch.setattr("crossfeed.serving.admission.LONG_QUERY_SECONDS", math.inf)
    queue, cancellation = small_gateway.database.query_queue, Cancellation("crossfeed")
    with small_gateway.connect() as connection:
        for other in (queue.scan_queue, queue.large_queue):
            with other.hold_slot(cancellation):
                if other.work_class < expected:
                    continue  # It may pass through this class.
                if other.work_class > expected:
                    assert connection.execute(f"{sql} -- {other.work_class}").fetchall()
                    continue
                with ThreadPoolExecutor(1) as executor:
                    future = executor.submit(connection.execute, sql)
                    wait_until(lambda: other.waiter_count)  # noqa: B023
                    connection.cancel_safe()
                assert isinstance(future.exception(), psycopg.errors.QueryCanceled)
