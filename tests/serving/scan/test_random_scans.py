"""The kernel against DuckDB, on random expressions over a table that keeps changing."""

import itertools
import random

import duckdb
import pytest

from crossfeed.model.stored_view import StoredView
from crossfeed.serving.scan.scan import Scan
from crossfeed.serving.scan_requests import Aggregate, Call, TopRows
from tests.serving.scan.random_values import NUMBERS, TIMES, ValueGenerator, build_view, change_relation
from tests.serving.store.reference import ComparedTable, build_binary, format_value

pytestmark = pytest.mark.slow


def check_top_rows(table, generator, conditions):
    value, flags = generator.choice(NUMBERS[:7] + TIMES), [generator.random() < 0.5 for _ in range(2)]
    top, scan = (
        TopRows(value, *flags, generator.choice([1, 20, 3000])),
        Scan(table.context, table.version, conditions),
    )
    if not scan.residual_indexes:
        order = (
            f"ORDER BY 1 {'DESC' * flags[0]} NULLS {'FIRST' if flags[1] else 'LAST'} LIMIT {top.row_count}"
        )
        expected = table.fetch_texts(
            f"SELECT {format_value(value)} {table.format_source(conditions)} {order}"
        )
        assert table.fetch_texts(f"FROM actual {order}", actual=scan.read_rows([value], top)) == expected


@pytest.mark.parametrize("seed", range(8))
def test_scans_equal_duckdb_through_changes(context, pool, seed):
    generator = random.Random(seed)
    table, kernel_count = ComparedTable(context, pool, build_view(generator)), 0
    for _ in range(12):
        change_relation(table, generator, "fact", generator.choice([3, 300, 2500]), 6000)
        change_relation(table, generator, generator.choice(["tiers", "rates"]), 25, 40)
        values = ValueGenerator(generator, generator.choice(["UTC", "America/New_York", "Asia/Kathmandu"]))
        table.database.execute("SET TimeZone = $1", [values.time_zone])
        for _ in range(10):
            conditions = [values.build_condition(1) for _ in range(generator.randrange(3))]
            keys = [values.build_key() for _ in range(generator.randrange(3))]
            number = values.build_number(generator.randrange(3))
            function = generator.choice(
                ["count", "sum", "sum", "min", "max", "count_distinct", "quantile_lower"]
            )
            aggregates = [
                Aggregate("count"),
                Aggregate(function, number, generator.choice([0, 0.5, 0.95, 1])),
            ]
            try:
                table.database.sql(f"SELECT {format_value(number)} {table.format_source(conditions)}")
            except duckdb.Error:
                continue
            kernel_count += table.check_groups(conditions, keys, aggregates)
            try:
                table.read_expected((), [number])
            except (duckdb.ConversionException, duckdb.OutOfRangeException):
                number = NUMBERS[0]
            table.check_rows(conditions, [number, *keys])
            check_top_rows(table, generator, conditions)
    table.check_rows()
    assert kernel_count > 30 or any("hash" in item.sql for item in table.view.filters)


def test_quotients_and_floors_equal_duckdb(context, pool):
    generator = random.Random(0)
    table, kernel_count = ComparedTable(context, pool, StoredView(build_view(generator).fact, ())), 0
    change_relation(table, generator, "fact", 2500, 6000)
    customer, carrier, amount, _, tiny, large, _, weight, ratio, *_ = NUMBERS
    divisors = ["1", "7", "-3", "2.5", build_binary(carrier, "+", "1"), build_binary(weight, "+", "5.25")]
    for dividend in (customer, amount, tiny, large, weight, ratio, build_binary(amount, "+", "500")):
        for operator, divisor in itertools.product(["/", "//", "%"], divisors):
            quotient = build_binary(dividend, operator, divisor)
            floor = Call("floor({0})", (quotient,), "floor")
            table.check_rows([], [quotient, floor])
            kernel_count += table.check_groups(
                [], [build_binary(floor, "*", "250")], [Aggregate("max", quotient)]
            )
    assert kernel_count > 30
