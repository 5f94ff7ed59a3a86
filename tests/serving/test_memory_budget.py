"""Reservations of the readers of one node."""

import contextlib
import math
from concurrent.futures import ThreadPoolExecutor
from threading import Event

import pytest

from crossfeed.serving.memory_budget import MemoryBudget
from crossfeed.serving.node_state import NodeField, NodeState, ReaderField


def raise_timeout():
    raise TimeoutError


@pytest.fixture
def node():
    node = NodeState(3)
    node.values[NodeField.WRITER_BYTES], node.readers[:, ReaderField.HEARTBEAT_AT] = 1200, math.inf
    return node


@pytest.fixture
def budgets(node):
    """1,700 bytes are usable."""
    return [MemoryBudget(NodeState(3, node.descriptor, index), 1790) for index in range(3)]


@pytest.fixture
def reserve_memory(budgets):
    @contextlib.contextmanager
    def reserve_memory(index, wait=raise_timeout, max_bytes=200):
        byte_count = budgets[index].reserve_large(200, max_bytes, wait)
        yield byte_count
        budgets[index].release_bytes(byte_count, is_large=True)

    return reserve_memory


def is_admitted(reservation):
    with contextlib.suppress(TimeoutError), reservation:
        return True
    return False


def test_large_scans_of_all_readers_stay_within_the_memory_limit(node, reserve_memory):
    with reserve_memory(0):
        with reserve_memory(1):
            assert not is_admitted(reserve_memory(2))
        assert is_admitted(reserve_memory(2))
        node.readers[1, ReaderField.PRIVATE_BYTES] = 150
        assert not is_admitted(reserve_memory(2))
        node.readers[0, ReaderField.HEARTBEAT_AT] = -math.inf  # The reader is paused.
        assert is_admitted(reserve_memory(2))
    node.values[NodeField.WRITER_BYTES], node.readers[0, ReaderField.HEARTBEAT_AT] = 9000, math.inf
    assert is_admitted(reserve_memory(2))


@pytest.mark.parametrize("waiting_index", [0, 1])
def test_later_scan_does_not_overtake_one_that_waits_for_memory(node, reserve_memory, waiting_index):
    def block_polling():
        is_waiting.set()
        can_poll.wait()

    node.values[NodeField.WRITER_BYTES], is_waiting, can_poll = 9000, Event(), Event()
    with ThreadPoolExecutor(1) as executor:
        try:
            with reserve_memory(0):
                assert not is_admitted(reserve_memory(2))  # A canceled request must leave the queue.
                waiting = executor.submit(is_admitted, reserve_memory(waiting_index, block_polling))
                is_waiting.wait()
            assert not is_admitted(reserve_memory(0))
            node.readers[waiting_index, ReaderField.HEARTBEAT_AT] = -math.inf  # The reader is paused.
            assert is_admitted(reserve_memory(2))
        finally:
            can_poll.set()
    assert waiting.result() and is_admitted(reserve_memory(0))


def test_reservation_counts_once_and_beside_the_readers_caches(budgets, reserve_memory):
    budgets[0].record_private_bytes(250)
    with reserve_memory(0):
        for private_bytes, expected in ((250, 50), (400, 50), (480, 20), (100, 200)):
            budgets[0].record_private_bytes(private_bytes)
            assert int(budgets[1].available_bytes) == expected


def test_scan_that_can_be_split_leaves_memory_to_small_ones(budgets, reserve_memory):
    with reserve_memory(0, max_bytes=5000) as byte_count:
        assert byte_count == 250
        assert budgets[1].try_reserve_bytes(240)
        assert not budgets[2].try_reserve_bytes(20)
