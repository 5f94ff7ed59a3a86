"""The methods that only large scans use: histograms, bitmaps, sorts in several passes, and wide sums."""

from concurrent.futures import ThreadPoolExecutor

import pyarrow.compute as pc
import pytest

from crossfeed.model.plan import InputColumn
from crossfeed.model.private_database import open_private_database
from crossfeed.model.stored_view import StoredView
from crossfeed.serving.admission import Cancellation
from crossfeed.serving.node_state import NodeState, WorkClass
from crossfeed.serving.scan.plan import ScanContext
from crossfeed.serving.scan.scan import Scan
from crossfeed.serving.scan_requests import Aggregate, Call
from crossfeed.serving.store.buffers import BufferPool
from crossfeed.serving.work_classes import get_work_class
from tests.serving.store.reference import ComparedTable, build_binary, build_relation
from tests.serving.work import build_queue, hold_work
from tests.waiting import wait_until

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


@pytest.fixture
def full_node(monkeypatch):
    """The queue of a node without free memory. An aggregation is large if it needs over 1,000 bytes."""
    monkeypatch.setattr("crossfeed.serving.work_classes.MAX_UNRESERVED_BYTES", 1000)
    monkeypatch.setattr("crossfeed.serving.work_classes.MAX_SCAN_BYTES", 1000)
    return build_queue(NodeState(), limit_bytes=0, query_bytes=800_000)


def test_only_a_large_aggregation_waits_for_memory(table, full_node):
    def count_customers(cancellation):
        with full_node.hold_slot(cancellation):
            scan = Scan(table.context, table.version)
            return scan.aggregate_rows([CITY], [Aggregate("count_distinct", CUSTOMER)])

    with ThreadPoolExecutor(2) as executor:
        with hold_work(full_node, 0, 2000):
            waiting = executor.submit(count_customers, waiter := Cancellation())
            wait_until(lambda: waiter.is_queued)
            with full_node.hold_slot(Cancellation()):
                assert table.check_groups([], [STATUS], [Aggregate("sum", AMOUNT)])
            (canceled := Cancellation()).start_statement(0.1)
            assert "statement timeout" in str(executor.submit(count_customers, canceled).exception())
            assert not waiting.done()
        assert len(waiting.result()) > 1


@GROUPINGS
@pytest.mark.parametrize("granted_bytes", [1000, 200_000])
def test_aggregation_that_gets_a_part_of_its_memory_has_the_same_groups(
    table, full_node, keys, granted_bytes
):
    """With 1,000 bytes, one group does not fit, and the scan must wait for all of its memory."""
    full_node.max_query_bytes = 4 * granted_bytes
    aggregates = [Aggregate("count_distinct", LARGE), Aggregate("quantile_upper", LARGE, 0.99)]
    with full_node.hold_slot(Cancellation()):
        assert table.check_groups([], keys, aggregates)
        assert get_work_class() == WorkClass.LARGE
