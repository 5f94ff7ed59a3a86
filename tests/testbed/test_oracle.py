"""The oracle must accept exactly the join at a sample's positions, by rows and by checksum alone."""

import contextlib
from decimal import Decimal

import duckdb
import pyarrow as pa
import pytest

from crossfeed.model.errors import DataError
from crossfeed.testbed.environment import FREIGHT_VIEW_SQL
from crossfeed.testbed.oracle import Oracle, read_sample
from crossfeed.testbed.record import CommitRecord, annotate_rows

VIEWS = {"freight": FREIGHT_VIEW_SQL, "gold": "SELECT order_id FROM freight WHERE tier = 'gold'"}
POSITIONS = {
    ("erp", 0): "1/20",
    ("erp", 1): "0/10",
    ("tms", 0): "7.2",
    ("crm", 0): "ab:50",
    ("warehouse", 0): "1",
}
EXPECTED_ROWS = [
    (1, Decimal("11.00"), "a", "Oslo", "gold", Decimal("5.00")),
    (1, Decimal("11.00"), "b", "Rome", "gold", None),
    (2, Decimal("20.00"), None, None, None, None),
]


class FakeGateway:
    """A DuckDB database with a view's rows and positions, behind the methods of a psycopg connection."""

    transaction = contextlib.nullcontext

    def __init__(self, rows, positions):
        self._connection = duckdb.connect()
        self._connection.execute(
            "CREATE TABLE freight (order_id BIGINT, amount DECIMAL(12,2), shipment_id VARCHAR, city VARCHAR, "
            "tier VARCHAR, rate DECIMAL(12,2)); CREATE SCHEMA crossfeed; CREATE TABLE crossfeed.positions "
            "(view_name VARCHAR, version BIGINT, source VARCHAR, shard INTEGER, position VARCHAR)"
        )
        self._connection.executemany("INSERT INTO freight VALUES (?, ?, ?, ?, ?, ?)", rows)
        self._connection.executemany(
            "INSERT INTO crossfeed.positions VALUES ('freight', 9, ?, ?, ?)",
            [(*source_shard, text) for source_shard, text in positions.items()],
        )

    def execute(self, sql, parameters=None):
        if sql.startswith("SET LOCAL crossfeed.dialect"):
            return None
        return self._connection.execute(sql.replace("%s", "?"), parameters)


def build_orders(*rows):
    order_ids, customer_ids, amounts = zip(*rows, strict=True)
    amounts = pa.array(map(Decimal, amounts), pa.decimal128(12, 2))
    return pa.table({"order_id": order_ids, "customer_id": customer_ids, "amount": amounts})


@pytest.fixture
def record(tmp_path):
    """In each source, the last commit is just past `POSITIONS`."""
    record = CommitRecord(tmp_path)
    record.append_rows("orders", annotate_rows(build_orders((1, 7, 10), (2, 8, 20), (3, 7, 30)), shard=0))
    # Order 2 moves to shard 1, order 3 is deleted, and order 1 changes twice. Xids are out of order.
    record.append_rows(
        "orders",
        annotate_rows(
            build_orders((2, 8, 20), (2, 8, 20), (3, 7, 30), (1, 7, 11), (1, 7, 12)),
            shard=[1, 0, 0, 0, 0],
            sequence=[1, 2, 3, 4, 5],
            is_deleted=[False, True, True, False, False],
            token=[900, 902, 902, 901, 900],
        ),
    )
    record.append_commit_lsns(0, [(902, 0x1_0000_0010), (901, 0x1_0000_0020), (900, 0x1_0000_0021)])
    record.append_commit_lsns(1, [(900, 0x10)])
    shipments = {
        "_id": ["a", "b", "b"],
        "order_id": [1, 1, 2],
        "carrier_id": [4, 6, 6],
        "city": ["Oslo", "Rome", "Rome"],
    }
    tokens = [0, 7 << 32 | 2, 7 << 32 | 3]
    record.append_rows("shipments", annotate_rows(pa.table(shipments), 0, [0, 1, 2], token=tokens))
    tiers = pa.table({"customer_id": [7, 7, 7], "tier": ["basic", "gold", "silver"]})
    record.append_rows("tiers", annotate_rows(tiers, 0, [0, 1, 2], token=[0, 50, 51]))
    rates = pa.table({"carrier_id": [4, 4], "rate": pa.array([Decimal(5), Decimal(6)], pa.decimal128(12, 2))})
    record.append_rows("rates", annotate_rows(rates, 0, [0, 1], token=[0, 2]))
    return record


@pytest.fixture
def oracle(record):
    with Oracle(record, VIEWS) as oracle:
        yield oracle


@pytest.mark.parametrize("fetch_rows", [True, False])
def test_exact_join_is_accepted_in_any_row_order(oracle, fetch_rows):
    sample = read_sample(FakeGateway(EXPECTED_ROWS[::-1], POSITIONS), "freight", fetch_rows)
    assert oracle.find_mismatch(sample) is None


WRONG_ROWS = {
    "dropped": EXPECTED_ROWS[1:],
    "doubled": [*EXPECTED_ROWS, EXPECTED_ROWS[0]],
    "dropped_and_doubled": [*EXPECTED_ROWS[1:], EXPECTED_ROWS[1]],
    "stale": [(1, Decimal("10.00"), *EXPECTED_ROWS[0][2:]), *EXPECTED_ROWS[1:]],
    "value_in_another_row": [
        (*EXPECTED_ROWS[0][:5], None),
        (*EXPECTED_ROWS[1][:5], Decimal(5)),
        EXPECTED_ROWS[2],
    ],
    "empty_string_for_null": [*EXPECTED_ROWS[:2], (2, Decimal(20), None, "", None, None)],
}


@pytest.mark.parametrize("fetch_rows", [True, False])
@pytest.mark.parametrize("fault", WRONG_ROWS)
def test_wrong_row_is_a_mismatch(oracle, fault, fetch_rows):
    with pytest.raises(DataError, match="Version 9 of freight differs"):
        oracle.check_sample(read_sample(FakeGateway(WRONG_ROWS[fault], POSITIONS), "freight", fetch_rows))


def test_mismatch_shows_the_differing_rows(oracle):
    mismatch = oracle.find_mismatch(read_sample(FakeGateway(WRONG_ROWS["stale"], POSITIONS), "freight"))
    assert "1 missing rows:\n  1 x ('1', '11.00', 'a'" in mismatch
    assert "1 unexpected rows:\n  1 x ('1', '10.00', 'a'" in mismatch


@pytest.mark.parametrize(
    ("source_shard", "position"),
    [
        *((("erp", 0), position) for position in ("1/1F", "1/21")),
        (("erp", 1), "0/F"),
        *((("tms", 0), position) for position in ("7.1", "7.3")),
        *((("crm", 0), position) for position in ("ab:49", "ab:51")),
        (("warehouse", 0), "2"),
    ],
)
def test_position_that_is_off_by_one_is_a_mismatch(oracle, source_shard, position):
    gateway = FakeGateway(EXPECTED_ROWS, POSITIONS | {source_shard: position})
    assert oracle.find_mismatch(read_sample(gateway, "freight", fetch_rows=False))


def test_view_may_read_another_view(oracle):
    positions = read_sample(FakeGateway(EXPECTED_ROWS, POSITIONS), "freight").positions
    assert oracle.compute_rows("gold", positions) == {("1",): 2}


def test_commit_with_unknown_position_is_refused(record):
    record.append_rows("orders", annotate_rows(build_orders((4, 7, 40)), shard=0, sequence=6, token=903))
    with pytest.raises(DataError, match="no commit LSN"):
        Oracle(record, VIEWS)
