"""A rate card with validity periods that starts after the last order, in one dataflow and one thread.

    python benchmarks/periods.py ORDER_COUNT

Each card ends the current period of 2,000 carriers, and adds the next.
Every other one runs without the shortcut.
"""

import itertools
import sys
import time

from crossfeed.engine.dataflow import Dataflow
from crossfeed.engine.joins import period_changes
from crossfeed.engine.local_steps import run_local_step
from crossfeed.engine.step import Step
from crossfeed.model.changes import Changes
from crossfeed.model.partitions import ALL_PARTITIONS
from crossfeed.model.private_database import open_private_database
from crossfeed.model.schema import Column, TableDescription, TableSchema
from crossfeed.planner.planner import plan_view

SQL = """SELECT o.id, amount * rate AS cost FROM db.orders o
    LEFT JOIN db.rates r ON r.carrier = o.carrier AND created_at::DATE BETWEEN first_day AND last_day"""
ORDERS = """SELECT range AS id, range % 2000 AS carrier, (range % 9973)::DECIMAL(12,2) AS amount,
    TIMESTAMP '2024-01-01' + to_hours(range % 17_000) AS created_at FROM range({}, {})"""
# The periods before `{0}` have ended, and that one is open.
RATES = """SELECT period * 2000 + carrier AS id, carrier, (period + 1)::DECIMAL(8,2) AS rate,
    (DATE '2024-01-01' + to_months(period))::DATE AS first_day,
    if(period = {0}, DATE '9999-12-31', last_day(first_day)) AS last_day
    FROM range({0} + 1) AS periods(period), range(2000) AS carriers(carrier)"""
SLICE_ROW_COUNT = 250_000


def run_benchmark(order_count):
    def describe_table(_, parts):
        rows = database.sql({"orders": ORDERS.format(0, 1), "rates": RATES.format(0)}[parts[0]])
        schema = TableSchema("db", parts[0], tuple(map(Column, rows.columns, map(str, rows.types))), ("id",))
        return TableDescription(schema, order_count if parts[0] == "orders" else 50_000)

    def write_rows(table_name, sql):
        [mirror] = (item for item in plan.mirrors if item.table.name == table_name)
        rows = database.sql(sql).to_arrow_table().select(mirror.table.arrow_schema.names)
        inputs, started_at = {(mirror.name, 0): Changes.from_rows(rows)}, time.process_time()
        run_local_step(
            [dataflow], Step(next(first_row_ids), False, True), inputs, write_delta=lambda *_: None
        )
        return time.process_time() - started_at

    database, first_row_ids = open_private_database(), itertools.count(1, SLICE_ROW_COUNT)
    plan = plan_view("view", {"view": SQL}, describe_table)
    dataflow = Dataflow([plan], [ALL_PARTITIONS], 0)
    write_rows("rates", RATES.format(23))
    for start in range(0, order_count, SLICE_ROW_COUNT):
        write_rows("orders", ORDERS.format(start, start + SLICE_ROW_COUNT))
    for period in range(24, 30):
        period_changes.IS_ENABLED = period % 2 == 0
        print(f"shortcut {period_changes.IS_ENABLED}: {write_rows('rates', RATES.format(period)):.3f} s")


if __name__ == "__main__":
    run_benchmark(int(sys.argv[1]))
