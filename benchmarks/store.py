"""CPU time of the serving store by itself: loading, applying versions, and scans with no SQL around them.

python -m benchmarks.store --rows 100000000
"""

import statistics
import tempfile
import time
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import typer

from crossfeed.model.plan import Expression, InputColumn, Output
from crossfeed.model.private_database import open_private_database
from crossfeed.model.schema import Column
from crossfeed.model.stored_view import Dimension, StoredRelation, StoredView
from crossfeed.serving.scan.plan import ScanContext
from crossfeed.serving.scan.scan import Scan
from crossfeed.serving.scan_requests import Aggregate, Call, TopRows
from crossfeed.serving.store.buffers import BufferPool
from crossfeed.serving.store.segments import MAX_SEGMENT_ROW_COUNT
from crossfeed.serving.store.stored_table import RelationDelta, StoredTable
from crossfeed.serving.store.words import decode_words

CUSTOMER_COUNT, CARRIER_COUNT, DAY_COUNT, CHANGES_PER_VERSION = 1_000_000, 2000, 2300, 12_500
FACT_TYPES = {
    "order_id": "BIGINT",
    "customer_id": "BIGINT",
    "amount": "DECIMAL(12,2)",
    "status": "VARCHAR",
    "created_at": "TIMESTAMP WITH TIME ZONE",
    "shipment_id": "VARCHAR",
    "carrier_id": "BIGINT",
    "city": "VARCHAR",
}
generator = np.random.default_rng()


def build_view():
    def build_dimension(name, key, column):
        return Dimension(StoredRelation(name, 1, (Column(key, "BIGINT"), column)), "left", (key,), (key,))

    tiers = build_dimension("tiers", "customer_id", tier := Column("tier", "VARCHAR"))
    rates = build_dimension("rates", "carrier_id", rate := Column("rate", "DECIMAL(8,4)"))
    fact = StoredRelation("fact", 2, tuple(Column(*item) for item in FACT_TYPES.items()))
    inputs = [*((0, column) for column in fact.columns), (1, tier), (2, rate)]
    outputs = tuple(
        Output(item, Expression("a0", (InputColumn(index, item.name),))) for index, item in inputs
    )
    return StoredView(fact, outputs, (tiers, rates))


def draw_labels(prefix, label_count, row_count):
    labels = pa.array([f"{prefix}{index}" for index in range(label_count)], pa.large_string())
    return labels.take(generator.integers(0, label_count, row_count))


def build_delta(keys, columns, replaces_rows):
    names = [*(f"id{i}" for i in range(len(keys))), *(f"c{i}" for i in range(len(columns)))]
    rows = pa.table([*keys, *columns], names)
    return RelationDelta(rows if replaces_rows else None, [rows])


def build_orders(ids, row_count, is_ordered, replaces_rows):
    count, has_shipment = len(ids), ids * 2654435761 % 1009 < 303
    days = (ids / row_count if is_ordered else generator.random(count)) * DAY_COUNT
    columns = [
        ids,
        (CUSTOMER_COUNT ** generator.random(count)).astype(np.int64) * 7919 % CUSTOMER_COUNT,
        decode_words(generator.integers(100, 5_000_000, count), pa.decimal128(12, 2)),
        draw_labels("status", 5, count),
        decode_words(((18_000 + days) * 86400e6).astype(np.int64), pa.timestamp("us", "UTC")),
    ]
    shipment_columns = [
        pc.utf8_lpad(pa.array(ids).cast(pa.large_string()), 24, "0"),
        generator.integers(0, CARRIER_COUNT, count),
        draw_labels("city", 500, count),
    ]
    columns += (pc.if_else(has_shipment, column, None) for column in shipment_columns)
    return {"fact": build_delta([ids + 1, np.where(has_shipment, ids + 1, 0)], columns, replaces_rows)}


def build_tiers(ids, replaces_rows):
    return {"tiers": build_delta([ids], [ids, draw_labels("tier", 4, len(ids))], replaces_rows)}


def build_rates(replaces_rows):
    ids, rates = np.arange(CARRIER_COUNT), generator.integers(1, 99999, CARRIER_COUNT)
    return {"rates": build_delta([ids], [ids, decode_words(rates, pa.decimal128(8, 4))], replaces_rows)}


def list_scans(row_count):
    """Return, by name, the conditions and a function of the scan."""
    order, customer, amount, status, created_at, shipment, _, city = (InputColumn(0, n) for n in FACT_TYPES)
    tier, rate = InputColumn(1, "tier"), InputColumn(2, "rate")
    cost, count = Call("{0} * {1}", (amount, rate), "*"), Aggregate("count")
    day, month = (Call(f"date_trunc('{unit}', {{0}})", (created_at,), "HOURLY") for unit in ("day", "month"))

    def compare(value, operator, constant):
        return Call(f"{{0}} {operator} {{1}}", (value, Call(str(constant))), operator)

    def select_days(day_count):
        return compare(created_at, ">=", f"to_timestamp({(18_000 + DAY_COUNT - day_count) * 86400})")

    def aggregate(keys, function, argument):
        return lambda scan: len(scan.aggregate_rows(keys, [count, Aggregate(function, argument)]))

    def read_rows(top=None):
        values = [order, amount, status, created_at, shipment, city, tier, cost]
        return lambda scan: sum(map(len, scan.read_rows(values, top).read_batches()))

    searches = [Call("{0} LIKE '%1%'", (city,)), compare(cost, ">", 9000)]
    return {
        "sum by tier": ([compare(amount, ">", 100)], aggregate([tier], "sum", amount)),
        "sum with no groups": ([], aggregate([], "sum", amount)),
        "cost by day, 30 days": ([select_days(30)], aggregate([day], "sum", cost)),
        "cost by month and tier": ([], aggregate([month, tier], "sum", cost)),
        "sum by customer, 90 days": (
            [select_days(90), compare(tier, "=", "'tier0'")],
            aggregate([customer], "sum", amount),
        ),
        "distinct by city, 30 days": ([select_days(30)], aggregate([city], "count_distinct", customer)),
        "distinct by tier": ([], aggregate([tier], "count_distinct", customer)),
        "median by status, 365 days": ([select_days(365)], aggregate([status], "quantile_disc", amount)),
        "LIKE and a computed filter": (searches, aggregate([], "max", amount)),
        "one order": ([compare(order, "=", row_count // 3)], read_rows()),
        "one shipment": ([compare(shipment, "=", f"'{row_count // 3:024}'")], read_rows()),
        "latest 50 of the largest customer": (
            [compare(customer, "=", 7919)],
            read_rows(TopRows(created_at, True, True, 50)),
        ),
    }


def measure_cpu_seconds(function, *arguments):
    started_at = time.process_time()
    function(*arguments)
    return time.process_time() - started_at


def main(rows: int = 10_000_000, ordered: bool = True, versions: int = 200):
    with tempfile.TemporaryDirectory() as directory:
        table = StoredTable(BufferPool(Path(directory), 2**60), build_view())

        def apply_version(delta):
            table.apply_delta(delta)
            table.freeze_version()

        apply_version(build_tiers(np.arange(CUSTOMER_COUNT), False) | build_rates(False))
        batches = (
            np.arange(start, min(start + MAX_SEGMENT_ROW_COUNT, rows))
            for start in range(0, rows, MAX_SEGMENT_ROW_COUNT)
        )
        seconds = sum(
            measure_cpu_seconds(table.apply_delta, build_orders(ids, rows, ordered, False)) for ids in batches
        )
        table.fact.build_index(rows)
        sizes = (
            sum(s.byte_count for s in table.freeze_version().fact.segments) / rows,
            table.fact.key_index.byte_count / rows,
        )
        print(f"load on one thread: {seconds / rows * 1e9:.0f} ns a row")
        print("bytes a row: {:.1f} in segments, {:.1f} in the key index".format(*sizes))
        times = []
        for _ in range(versions):
            ids = np.unique(rows - 1 - (rows * generator.random(CHANGES_PER_VERSION) ** 4).astype(np.int64))
            delta = build_orders(ids, rows, ordered, True) | build_tiers(
                generator.choice(CUSTOMER_COUNT, 5, False), True
            )
            times.append(1e3 * measure_cpu_seconds(apply_version, delta))
        print(f"{len(ids)} updates: mean {statistics.mean(times[1:]):.1f} ms, maximum {max(times[1:]):.0f}")
        for name, delta in {
            "rate card": build_rates(True),
            "all tiers": build_tiers(np.arange(CUSTOMER_COUNT), True),
        }.items():
            print(f"{name} replaced: {1e3 * measure_cpu_seconds(apply_version, delta):.1f} ms")
        context, version = ScanContext(open_private_database().cursor, 1, 0, 2**32), table.freeze_version()

        def run_scan(conditions, finish_scan):
            finish_scan(Scan(context, version, conditions))

        for name, arguments in list_scans(rows).items():
            times = [1e3 * measure_cpu_seconds(run_scan, *arguments) for _ in range(7)]
            print(
                f"{name}: {statistics.median(times[4:]):.1f} ms (first {times[0]:.1f}, max {max(times):.1f})"
            )


if __name__ == "__main__":
    typer.run(main)
