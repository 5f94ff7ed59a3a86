"""Views in one dataflow, against a dataflow for each, in one thread and without stored layers.

    python benchmarks/groups.py ORDER_COUNT changes|add

`changes` times 20 views under updates. `add` times a new view, in place and as a dataflow of its own.
"""

import sys
import time

import numpy as np
import pyarrow as pa

from crossfeed.engine.dataflow import Dataflow
from crossfeed.engine.joins.fill import ALL_ROWS, NO_ROWS, Fill
from crossfeed.engine.local_steps import run_local_step
from crossfeed.engine.step import Step
from crossfeed.model.changes import Changes
from crossfeed.model.partitions import ALL_PARTITIONS
from crossfeed.model.schema import Column, TableDescription, TableSchema
from crossfeed.planner.groups import add_to_group, create_group
from crossfeed.planner.planner import plan_view

ORDER_COUNT, SLICE_ROW_COUNT, CHANGE_COUNT = int(sys.argv[1]), 250_000, 10_000
RANDOM = np.random.default_rng(7)
COLUMNS = {
    "tiers": {"customer_id": None, "tier": 4},
    "shipments": {"shipment_id": None, "order_id": ORDER_COUNT, "city": 500},
    "orders": {"order_id": None, "customer_id": 100_000, "amount": 10**6, "status": 7, "day": 2000},
}
ROW_COUNTS = {"tiers": 100_000, "shipments": ORDER_COUNT * 3 // 10, "orders": ORDER_COUNT}
JOINED = "db.orders o LEFT JOIN db.shipments s USING (order_id) LEFT JOIN db.tiers t USING (customer_id)"
ALL_COLUMNS_SQL = f"SELECT o.*, city, tier FROM {JOINED}"
JOIN_SQL = [f"SELECT order_id, amount, city, tier FROM {JOINED} WHERE status = {n}" for n in range(7)]
JOIN_SQL += [f"SELECT order_id, amount * 2 AS twice FROM db.orders WHERE day < {n}" for n in (100, 500)]
KEYS = ["day", "status", "customer_id", "day, status", "customer_id, status"]
AGGREGATE_SQL = [f"SELECT {keys}, sum(amount) AS total FROM db.orders GROUP BY ALL" for keys in KEYS]
KEYS = ["tier", "city", "tier, day", "city, status", "tier, city"]
AGGREGATE_SQL += [f"SELECT {keys}, sum(amount) AS total FROM {JOINED} GROUP BY ALL" for keys in KEYS]


def describe_table(_, name_parts):
    [name] = name_parts
    columns = tuple(Column(column, "BIGINT") for column in COLUMNS[name])
    return TableDescription(TableSchema("db", name, columns, (columns[0].name,)), ROW_COUNTS[name])


def create_rows(table_name, keys):
    """Values are skewed: the first tenth of a column's range has a third of the rows."""
    return pa.table(
        {
            name: (RANDOM.random(len(keys)) ** 2 * count).astype(np.int64) if count else keys
            for name, count in COLUMNS[table_name].items()
        }
    )


class Group:
    def __init__(self, plans):
        self.plans = create_group(plans)
        self.dataflow = Dataflow(self.plans, [ALL_PARTITIONS], 0)
        self._next_row_id, self._version = 1, 0
        for name, row_count in ROW_COUNTS.items():
            for start in range(0, row_count, SLICE_ROW_COUNT):
                self.run_step(
                    name, create_rows(name, np.arange(start, min(start + SLICE_ROW_COUNT, row_count)))
                )

    def run_step(self, table_name, rows, fills=None):
        changes = {
            (mirror.name, 0): Changes.from_rows(rows.select(mirror.table.arrow_schema.names))
            for plan in self.plans
            for mirror in plan.mirrors
            if mirror.table.name == table_name
        }
        step = Step(self._next_row_id, False, True, fills=fills or {})
        [result] = run_local_step([self.dataflow], step, changes)
        self._next_row_id, self._version = result.next_row_id, self._version + 1
        self.dataflow.end_version(self._version)
        self.dataflow.commit(self._version)
        return result

    def update_orders(self, fills=None):
        keys = np.unique((RANDOM.random(CHANGE_COUNT) ** 3 * ORDER_COUNT).astype(np.int64))
        return self.run_step("orders", create_rows("orders", keys), fills)

    def count_rows(self):
        return sum(np.count_nonzero(item.states) for item in self.dataflow.relations.values())

    def add_view(self, plan):
        """Return the seconds of the change of plans, and of each step until the view is filled."""
        started_at, old_names = time.perf_counter(), set(self.dataflow.relations)
        self.plans.append(add_to_group(plan, self.plans))
        self.dataflow.set_plans(self.plans)
        stages = [
            s for s in self.plans[-1].join_stages if s.name not in old_names and s.inputs[0] in old_names
        ]
        fills = {stage.name: Fill(NO_ROWS, NO_ROWS, SLICE_ROW_COUNT) for stage in stages}
        times = [started_at, time.perf_counter()]
        while fills:
            proposals = self.update_orders(fills).watermarks
            fills = {
                name: fill._replace(before=fill.after, after=proposals[name])
                for name, fill in fills.items()
                if fill.after != ALL_ROWS
            }
            times.append(time.perf_counter())
        return np.diff(times)


def plan_sql(sql):
    return plan_view("view", {"view": sql}, describe_table)


def time_changes(plans):
    """Return the CPU microseconds for one change, and the stored rows."""
    group = Group(plans)
    started_at = time.process_time()
    for _ in range(30):
        group.update_orders()
    return np.array([(time.process_time() - started_at) / 30 / CHANGE_COUNT * 1e6, group.count_rows()])


def compare_changes():
    for title, views in (("10 joins", [ALL_COLUMNS_SQL, *JOIN_SQL]), ("10 aggregates", AGGREGATE_SQL)):
        plans = list(map(plan_sql, views))
        apart, together = sum(time_changes([plan]) for plan in plans), time_changes(plans)
        print(f"{title}: apart {apart[0]:.1f} us, {apart[1]:,.0f} rows;", end=" ")
        print(f"together {together[0]:.1f} us, {together[1]:,.0f} rows")


def compare_additions():
    for title, sql in (("join", JOIN_SQL[0]), ("aggregate", AGGREGATE_SQL[7])):
        group = Group([plan_sql(ALL_COLUMNS_SQL)])
        row_count, seconds = group.count_rows(), group.add_view(plan_sql(sql))
        started_at, apart = time.perf_counter(), Group([plan_sql(sql)])
        print(
            f"{title}: apart {time.perf_counter() - started_at:.1f} s, {apart.count_rows():,} rows;", end=" "
        )
        print(f"in place {seconds.sum():.1f} s, {group.count_rows() - row_count:,} rows,", end=" ")
        print(f"steps of {np.median(seconds):.2f} s, at most {seconds.max():.2f} s")


if __name__ == "__main__":
    {"changes": compare_changes, "add": compare_additions}[sys.argv[2]]()
