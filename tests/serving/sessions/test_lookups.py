"""Lookups of a view with dimensions return its flat rows, in each version."""

import gc
import weakref

import pytest

from crossfeed.model.plan import Expression, InputColumn, Output
from crossfeed.model.schema import Column
from crossfeed.model.stored_view import Dimension, StoredView
from crossfeed.serving.scan.cells import KeyProgram
from tests.serving.gateway import build_status
from tests.serving.store.reference import ComparedTable, build_relation

pytestmark = pytest.mark.integration

ROW_COUNT = 200_000
OUTPUTS = {
    "order_id": ("BIGINT", "a0", [(0, "order_id")]),
    "reference": ("VARCHAR", "a0", [(0, "reference")]),
    "tier": ("VARCHAR", "a0", [(1, "tier")]),
    "rate": ("DECIMAL(8,4)", "a0", [(2, "rate")]),
    "cost": ("DECIMAL(18,6)", "(a0 * a1)", [(0, "amount"), (2, "rate")]),
}
EXPECTED_SQL = (
    "SELECT t0.order_id, t0.reference, t1.tier, t2.rate, t0.amount * t2.rate {} AND t0.order_id = {}"
)


def build_expression(sql, columns):
    return Expression(sql, tuple(InputColumn(*column) for column in columns))


def build_view():
    fact = build_relation(
        "fact", order_id="BIGINT", customer="INTEGER", reference="VARCHAR", amount="DECIMAL(10,2)"
    )
    dimensions = (
        Dimension(
            build_relation("tiers", customer="INTEGER", tier="VARCHAR"), "left", ("customer",), ("customer",)
        ),
        Dimension(
            build_relation("rates", customer="INTEGER", rate="DECIMAL(8,4)"),
            "inner",
            ("customer",),
            ("customer",),
        ),
    )
    outputs = tuple(
        Output(Column(name, item[0]), build_expression(*item[1:])) for name, item in OUTPUTS.items()
    )
    return StoredView(fact, outputs, dimensions, (build_expression("(a0 <> 3)", [(0, "customer")]),))


@pytest.mark.parametrize("key_sql", ["i // 2", f"i * 7919 % {ROW_COUNT // 2}"], ids=["ordered", "shuffled"])
def test_lookup_returns_the_flat_rows_of_each_version(gateway, monkeypatch, key_sql):
    database, programs, read_cells = gateway.database, [], KeyProgram.read_cells

    def record_program(program, *arguments):
        programs.append(weakref.ref(program))
        return read_cells(program, *arguments)

    monkeypatch.setattr(KeyProgram, "read_cells", record_program)
    table = ComparedTable(database.scan_context, database.buffer_pool, build_view())
    table.change_rows("tiers", insert_query="SELECT i, i, 'tier ' || i % 3 FROM range(8) t(i)")
    table.change_rows("rates", insert_query="SELECT i, i, nullif(i, 5) / 7 FROM range(1, 12) t(i)")
    fact_sql = f"SELECT i, {key_sql}, i % 13, md5(i::VARCHAR), i % 900 - 50.25 FROM range({ROW_COUNT}) t(i)"
    changes = [
        ("fact", "false", fact_sql),
        ("fact", "id0 % 3 = 0", "SELECT i, nullif(i, 8), 1, NULL, 0 FROM range(5, 12) t(i)"),
        ("rates", "customer = 2", "SELECT 1, 1, 9.5"),
        ("fact", "false", f"SELECT {ROW_COUNT} + i, 7, 1, 'many', i FROM range(40) t(i)"),
        ("tiers", "false", "SELECT 100, 1, 'second match'"),
    ]
    with gateway.connect() as connection:
        for version, change in enumerate(changes, 1):
            table.change_rows(*change)
            database.publish_version(build_status("orders", version), table.version)
            for key in [*range(16), 54_321, ROW_COUNT, 2**63 - 1]:
                actual = connection.execute(f"SELECT * FROM orders WHERE order_id = {key}").fetchall()
                expected = table.database.execute(EXPECTED_SQL.format(table.format_source(), key)).fetchall()
                assert sorted(actual, key=repr) == sorted(expected, key=repr)
    assert len(programs) > 50
    gc.collect()
    assert not any(reference() for reference in programs)  # Their versions have been replaced.
