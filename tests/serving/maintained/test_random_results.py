"""Maintained results and rollups against plain scans and DuckDB, while facts and dimensions change."""

import contextlib
import random
from collections import Counter

import duckdb
import pytest
from msgspec.structs import replace

from crossfeed.model.plan import InputColumn
from crossfeed.model.stored_view import StoredView
from crossfeed.serving.maintained.results import MaintainedScan
from crossfeed.serving.scan.deltas import compute_delta
from crossfeed.serving.scan.operands import UnsupportedError
from crossfeed.serving.scan.rows import RowStream
from crossfeed.serving.scan.scan import Scan
from crossfeed.serving.scan_requests import Aggregate, Call
from tests.serving.scan.random_values import NUMBERS, TEXTS, ValueGenerator, build_view, change_relation
from tests.serving.store.reference import ComparedTable, build_binary, count_rows, format_value

pytestmark = pytest.mark.slow

CREATED_AT, AMOUNT, WEIGHT = (InputColumn(0, name) for name in ("created_at", "amount", "weight"))
FUNCTIONS = ["count", "sum", "sum", "min", "max", "max", "count_distinct", "quantile_lower"]


def change_table(table, generator):
    """Change the facts or a dimension, or several of them in one version."""
    for name in generator.sample(["fact", "fact", "tiers", "rates"], generator.choice([1, 1, 2, 3])):
        if name == "fact":
            change_relation(table, generator, name, generator.choice([3, 30, 300, 2500]), 6000)
        elif generator.random() < 0.7:
            key = generator.randrange(14)
            column = "tier" if name == "tiers" else "rate"
            value = generator.choice(["NULL", "'3'", f"'{generator.randrange(9)}'"])
            rows_sql = f"SELECT * REPLACE ({value} AS {column}) FROM {name} WHERE id0 = {key}"
            table.change_rows(name, f"id0 = {key}", rows_sql if generator.random() < 0.8 else None)
        else:
            change_relation(table, generator, name, 25, 40)


def create_table(context, pool, generator):
    table = ComparedTable(context, pool, build_view(generator))
    change_relation(table, generator, "fact", 6000, 6000)
    for name in ("tiers", "rates"):
        change_relation(table, generator, name, 25, 40)
    if generator.random() < 0.6:  # Most views have one match for each key.
        table.change_rows("tiers", "rowid NOT IN (SELECT min(rowid) FROM tiers GROUP BY customer)")
        table.change_rows("rates", "rowid NOT IN (SELECT min(rowid) FROM rates GROUP BY carrier, zone)")
    return table


def generate_scan(table, generator, values):
    while True:
        conditions = [values.build_condition(1) for _ in range(generator.randrange(3))]
        keys = [values.build_key() for _ in range(generator.randrange(3))]
        arguments = [values.build_number(generator.randrange(2)), generator.choice([AMOUNT, WEIGHT])]
        aggregates = [Aggregate(generator.choice(FUNCTIONS), item, 0.4) for item in arguments]
        aggregates.append(Aggregate(generator.choice(["min", "max"]), values.build_condition(0)))
        aggregates.append(
            Aggregate("quantile_cont", values.build_call("{0}::DOUBLE", AMOUNT, operator="CAST"))
        )
        try:
            table.database.sql(f"SELECT {format_value(arguments[0])} {table.format_source(conditions)}")
            return conditions, keys, generator.sample(aggregates, generator.randint(1, 3))
        except duckdb.Error:
            continue


def compare_scans(table, version, conditions, keys, aggregates):
    """Return how the maintained scan was answered."""
    maintained = MaintainedScan(Scan(table.context, version, conditions), keys, aggregates)
    actual = maintained.aggregate_rows()
    expected = Scan(table.context, version, conditions).aggregate_rows(keys, aggregates)
    if expected is None:
        return None
    assert actual.schema == expected.schema
    rows = [count_rows(table.database.from_arrow(item).fetchall()) for item in (actual, expected)]
    assert rows[0] == rows[1], (maintained.method, list(map(format_value, conditions + keys)), aggregates)
    return maintained.method


@pytest.mark.parametrize("seed", range(6))
def test_repeated_scans_equal_plain_ones_at_new_and_old_versions(context, pool, seed):
    generator = random.Random(seed)
    table = create_table(context, pool, generator)
    values = ValueGenerator(generator, generator.choice(["UTC", "America/New_York"]))
    table.database.execute("SET TimeZone = $1", [values.time_zone])
    scans, versions, methods = [generate_scan(table, generator, values) for _ in range(24)], [], Counter()
    for _ in range(16):
        change_table(table, generator)
        versions.append(table.version)
        for scan in generator.sample(scans, 14):
            version = generator.choice(versions) if generator.random() < 0.2 else table.version
            methods[compare_scans(table, version, *scan)] += 1
        table.check_groups(*generator.choice(scans))
    has_residual_filter = any("hash" in item.sql for item in table.view.filters)
    assert methods["aggregated from a maintained result"] > 40 or has_residual_filter


@pytest.mark.parametrize("seed", range(4))
def test_scans_with_new_literals_equal_plain_ones(context, pool, seed):
    generator = random.Random(f"rollups {seed}")
    table, methods = create_table(context, pool, generator), Counter()
    values = ValueGenerator(generator, generator.choice(["UTC", "Asia/Kathmandu"]))
    week = values.build_call("date_trunc('week', {0})", CREATED_AT, operator="HOURLY")
    measures = [Aggregate("count"), *(Aggregate("sum", item) for item in (AMOUNT, WEIGHT, NUMBERS[-1]))]
    measures.append(Aggregate("max", InputColumn(0, "is_paid")))

    def compare_time(operator, first_seconds):
        seconds = first_seconds + generator.choice(
            [generator.randrange(900_000), 86400 * generator.randrange(9)]
        )
        return build_binary(CREATED_AT, operator, f"to_timestamp({seconds})", values.time_zone)

    for _ in range(12):
        change_table(table, generator)
        for _ in range(16):
            conditions = [
                compare_time(generator.choice([">", ">="]), 1_729_987_200),
                compare_time(generator.choice(["<", "<="]), 1_731_110_400),
                build_binary(NUMBERS[1], generator.choice(["<", "<>", "="]), str(generator.randrange(6))),
                Call(f"coalesce({{0}}, 'x') >= '{generator.choice('4hty')}'", (generator.choice(TEXTS),)),
                build_binary(AMOUNT, ">", "0"),
                build_binary(AMOUNT, generator.choice(["<", ">="]), str(generator.randrange(-50, 500))),
            ]
            scan = (
                generator.sample(conditions, generator.randrange(4)),
                generator.sample([week, TEXTS[1]], generator.randrange(3)),
                generator.sample(measures, 2),
            )
            methods[compare_scans(table, table.version, *scan)] += 1
    assert methods["aggregated from a rollup"] > 40 or any("hash" in item.sql for item in table.view.filters)


@pytest.mark.parametrize("seed", range(4))
def test_delta_turns_the_rows_of_one_version_into_those_of_another(context, pool, seed):
    generator = random.Random(f"deltas {seed}")
    table = create_table(context, pool, generator)
    history = [(table.version, table.read_expected())]

    def read_subset(version, rows):
        stream = RowStream(Scan(context, version).plan.restrict_rows(rows), table.columns)
        return table.fetch_texts("FROM actual", actual=stream)

    for _ in range(10):
        change_table(table, generator)
        history.append((table.version, table.read_expected()))
        for (old, old_rows), (new, new_rows) in (history[-2:], generator.sample(history, 2)):
            for delta in (compute_delta(old, new), compute_delta(old, new, max_slot_share=1)):
                assert old_rows + read_subset(new, delta.added) == new_rows + read_subset(old, delta.removed)


@pytest.mark.parametrize("seed", range(6))
def test_change_log_updates_results_between_any_versions_that_it_covers(context, pool, seed):
    """Unlike in the other tests, no dimension has a second match, at which the log would start again."""
    generator = random.Random(f"log {seed}")
    view = build_view(generator)
    view = replace(view, filters=tuple(item for item in view.filters if "hash" not in item.sql))
    table, values = ComparedTable(context, pool, view), ValueGenerator(generator, "UTC")
    change_relation(table, generator, "fact", 6000, 6000)
    for name, key_sql in (("tiers", "customer"), ("rates", "carrier, zone")):
        change_relation(table, generator, name, 25, 40)
        table.change_rows(name, f"rowid NOT IN (SELECT min(rowid) FROM {name} GROUP BY {key_sql})")
        table.database.execute(f"CREATE TABLE initial_{name} AS FROM {name}")
    scans, repeats, versions = [generate_scan(table, generator, values) for _ in range(16)], {}, []
    repeat_count = 0
    for _ in range(24):
        with table.combine_changes():
            for _ in range(generator.randrange(3)):
                change_relation(table, generator, "fact", generator.choice([3, 30, 300]), 6000)
            for name, column in generator.sample(
                [("tiers", "tier"), ("rates", "rate")], generator.randrange(3)
            ):
                condition, value = (
                    f"id0 % 14 = {generator.randrange(14)}",
                    generator.choice(["NULL", "'3'", "'8'"]),
                )
                rows_sql = f"SELECT * REPLACE ({value} AS {column}) FROM initial_{name} WHERE {condition}"
                table.change_rows(name, condition, rows_sql if generator.random() < 0.7 else None)
        versions.append(table.version)
        for index in generator.sample(range(len(scans)), 8):
            version = generator.choice(versions[-8:]) if generator.random() < 0.2 else table.version
            conditions, keys, aggregates = scans[index]
            maintained = MaintainedScan(Scan(table.context, version, conditions), keys, aggregates, False)
            actual = None
            with contextlib.suppress(UnsupportedError):
                actual = repeats[index].aggregate_rows(version, lambda: None) if index in repeats else None
            if actual is not None:
                repeat_count += 1
            else:
                actual = maintained.aggregate_rows()
                repeats |= {index: maintained.repeated_scan} if maintained.repeated_scan else {}
            expected = Scan(table.context, version, conditions).aggregate_rows(keys, aggregates)
            if expected is not None:
                rows = [count_rows(table.database.from_arrow(item).fetchall()) for item in (actual, expected)]
                assert rows[0] == rows[1], (list(map(format_value, conditions + keys)), aggregates)
    assert repeat_count > 5


def test_summaries_for_a_gateway_equal_plain_ones(context, pool):
    generator = random.Random("summaries")
    table = ComparedTable(context, pool, StoredView(build_view(generator).fact, ()))
    aggregates = [
        Aggregate("count_distinct", InputColumn(0, "tiny"), is_summarized=True),
        Aggregate("quantile_cont", WEIGHT, 0.9, is_summarized=True),
        Aggregate("quantile_disc", InputColumn(0, "due_on"), 0.5, is_summarized=True),
    ]
    for _ in range(6):
        change_relation(table, generator, "fact", 2500, 6000)
        methods = [compare_scans(table, table.version, [], keys, aggregates) for keys in ([], TEXTS[:1])]
    assert methods == ["aggregated from a maintained result"] * 2
