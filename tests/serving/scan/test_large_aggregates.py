"""The methods that only large scans use: histograms, bitmaps, sorts in several passes, and wide sums."""

import math
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from threading import Event

import pyarrow.compute as pc
import pytest

from crossfeed.model.plan import InputColumn
from crossfeed.model.private_database import open_private_database
from crossfeed.model.stored_view import StoredView
from crossfeed.serving.node_state import NodeField, NodeState, ReaderField
from crossfeed.serving.scan.plan import ScanContext
from crossfeed.serving.scan.scan import Scan
from crossfeed.serving.scan_requests import Aggregate, Call
from crossfeed.serving.store.buffers import BufferPool
from tests.serving.store.reference import ComparedTable, build_binary, build_relation

pytestmark = pytest.mark.slow

COLUMNS = {
    "status": ("INTEGER", "nullif(i % 5, 4)"),
    "city": ("INTEGER", "floor(pow(300, hash(i, 1) % 1000 / 1000))"),
    "customer": ("BIGINT", "nullif(hash(i, 2) % 30000, 7)"),
    # Skewed, with outliers, with one group of equal values and with one of NULLs.
    "amount": (
        "DECIMAL(15,2)",
        "CASE i % 5 WHEN 0 THEN NULL WHEN 1 THEN 3 ELSE pow(10, hash(i, 3) % 9000 / 1000) - 50 END",
    ),
    "weight": ("DOUBLE", "if(i % 11 = 0, NULL, tan(i + 1))"),
    "large": ("BIGINT", "hash(i % 90000 + 1)::HUGEINT - 9223372036854775808 + nullif(i % 3, 2)"),
}
STATUS, CITY, CUSTOMER, AMOUNT, WEIGHT, LARGE = (InputColumn(0, name) for name in COLUMNS)
GROUPINGS = pytest.mark.parametrize("keys", [[], [STATUS], [CITY], [CUSTOMER, STATUS]], ids=len)


@pytest.fixture(scope="module")
def table(context, tmp_path_factory):
    view = StoredView(build_relation("fact", **{name: item[0] for name, item in COLUMNS.items()}), ())
    table = ComparedTable(context, BufferPool(tmp_path_factory.mktemp("buffers"), 2**30), view)
    values = ", ".join(sql for _, sql in COLUMNS.values())
    table.change_rows("fact", insert_query=f"SELECT i, {values} FROM range(200000) t(i)")
    table.change_rows("fact", "id0 % 13 = 0 OR id0 BETWEEN 3000 AND 6000")
    return table


@GROUPINGS
@pytest.mark.parametrize("minimum", ["-1", "20000", "30000"])
def test_quantiles(table, keys, minimum):
    as_double = Call("{0}::DOUBLE", (AMOUNT,), "CAST")
    aggregates = [
        *(Aggregate("quantile_disc", AMOUNT, fraction) for fraction in (0, 0.3, 1)),
        *(Aggregate("quantile_cont", value, 0.5) for value in (WEIGHT, as_double, STATUS)),
        Aggregate("quantile_upper", LARGE, 0.99),
    ]
    assert table.check_groups([build_binary(CUSTOMER, ">", minimum)], keys, aggregates)


@GROUPINGS
def test_distinct_counts(table, keys):
    aggregates = [Aggregate("count_distinct", value) for value in (STATUS, CITY, CUSTOMER, AMOUNT, LARGE)]
    assert table.check_groups([build_binary(WEIGHT, "<", "3")], keys, aggregates)


@GROUPINGS
def test_sums_beyond_64_bits_beside_many_counts(table, keys):
    values = (LARGE, AMOUNT, CUSTOMER, STATUS)
    functions = ("sum", "count", "min", "max")
    assert table.check_groups([], keys, [Aggregate(name, value) for value in values for name in functions])


def test_groups_that_exceed_the_memory_limit_together_are_sorted_in_turn(table, monkeypatch):
    monkeypatch.setattr(table, "context", ScanContext(open_private_database().cursor, 1, 0, 400_000))
    aggregates = [Aggregate("count_distinct", AMOUNT), Aggregate("quantile_disc", AMOUNT)]
    assert table.check_groups([], [CITY, STATUS], aggregates)
    assert not table.check_groups([], [], aggregates)


@pytest.fixture(scope="module")
def long_table(context, tmp_path_factory):
    """`day` is clustered, and both it and `customer` have NULLs."""
    view = StoredView(build_relation("fact", day="INTEGER", customer="BIGINT", large="BIGINT"), ())
    table = ComparedTable(context, BufferPool(tmp_path_factory.mktemp("buffers"), 2**30), view)
    values = "if(i % 99991 = 0, NULL, i // 60000), nullif(hash(i) % 700, 3) * 9000, hash(i % 2000003) >> 9"
    table.change_rows("fact", insert_query=f"SELECT i, {values} FROM range(4500000) t(i)")
    return table


def test_sort_in_threads(long_table):
    assert long_table.check_groups([], [], [Aggregate("count_distinct", LARGE)])


@pytest.mark.parametrize("key", [InputColumn(0, "day"), Call("{0} % 2", (InputColumn(0, "day"),))])
@pytest.mark.parametrize("max_state_bytes", [2**30, 2**23])
def test_groups_of_a_large_domain(long_table, monkeypatch, key, max_state_bytes):
    monkeypatch.setattr(long_table.context, "max_state_bytes", max_state_bytes)
    condition = build_binary(InputColumn(0, "day"), "<>", "7")
    for conditions in ([], [condition, build_binary(CUSTOMER, ">", "90000")]):
        assert long_table.check_groups(conditions, [CUSTOMER, key], [Aggregate("sum", LARGE)])


@pytest.mark.parametrize("thread_count", [1, 4])
def test_groups_beyond_the_memory_limit_are_filtered_in_parts(long_table, thread_count):
    part_sizes = []

    def keep_frequent_groups(groups):
        part_sizes.append(len(groups))
        return groups.filter((pc.field("c1") > 2) & (pc.field("c0") < 2**45))

    context = ScanContext(open_private_database().cursor, thread_count, 0, 2**24)
    groups = Scan(context, long_table.version).aggregate_rows(
        [LARGE], [Aggregate("count")], keep_frequent_groups
    )
    query = "SELECT large, count(*) FROM fact GROUP BY 1 HAVING count(*) > 2 AND large < 2 ** 45"
    assert long_table.fetch_texts("FROM actual", actual=groups) == long_table.fetch_texts(query)
    assert sum(part_sizes) == 2000003
    assert max(part_sizes) < 1000000


def test_only_a_large_aggregation_waits_for_memory(table, monkeypatch):
    def check_canceled():
        raise TimeoutError

    monkeypatch.setattr("crossfeed.serving.scan.aggregation._LARGE_STATE_COUNT", 1000)
    distinct_counts, plan = [Aggregate("count_distinct", CUSTOMER)], Scan(table.context, table.version).plan
    with ThreadPoolExecutor(1) as executor:
        with plan.reserve_memory():
            waiting = executor.submit(Scan(table.context, table.version).aggregate_rows, [], distinct_counts)
            assert table.check_groups([], [CITY], [Aggregate("sum", AMOUNT)])
            with pytest.raises(TimeoutError):
                Scan(table.context, table.version, (), check_canceled).aggregate_rows([], distinct_counts)
            assert not waiting.done()
        assert len(waiting.result()) == 1


def raise_timeout():
    raise TimeoutError


@pytest.fixture
def node():
    node = NodeState(3)
    node.values[NodeField.WRITER_BYTES], node.readers[:, ReaderField.HEARTBEAT_AT] = 1200, math.inf
    return node


@pytest.fixture
def reserve_memory(table, node):
    """Reserves 200 of the node's 1700 bytes for a scan of the reader at `index`."""

    def reserve_memory(index, check_canceled=raise_timeout):
        context = ScanContext(open_private_database().cursor, 1, 0, 200, 1, states[index], 1700)
        return Scan(context, table.version, (), check_canceled).plan.reserve_memory()

    states = [NodeState(3, node.descriptor, index) for index in range(3)]
    return reserve_memory


def is_admitted(reservation):
    with suppress(TimeoutError), reservation:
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
