"""Views of the freight data in one dataflow, in one thread, with encoded layers and without sockets.

    python benchmarks/groups.py changes|fan-outs|add VIEW_SET ORDER_COUNT [CHANGES_PER_STEP]

`changes` times the test bed's mix of inserts, updates and deletes. `fan-outs` times a change to the tier of
30% of the orders, up to 3M, and a new rate card. `add` times the fill of the set's last view. See
`group_views.py`.
"""

import os
import resource
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path

import numpy as np
import psutil
from group_views import VIEW_SETS

from crossfeed.columnar.allocators import release_free_memory, start_releasing_free_memory
from crossfeed.columnar.arena import set_arena_directory
from crossfeed.engine.dataflow import Dataflow
from crossfeed.engine.joins.fill import ALL_ROWS, NO_ROWS, Fill
from crossfeed.engine.local_steps import run_local_step
from crossfeed.engine.step import Step
from crossfeed.model.changes import Changes, Operation
from crossfeed.model.partitions import ALL_PARTITIONS
from crossfeed.model.private_database import open_private_database
from crossfeed.model.schema import Column, TableDescription, TableSchema
from crossfeed.planner.groups import add_to_group, create_group
from crossfeed.planner.planner import plan_view
from crossfeed.storage.encoding import compress_table
from crossfeed.testbed.freight.tables import LARGE_CUSTOMER_ID, TABLES, FreightSize

COMMAND, VIEWS, ORDER_COUNT = sys.argv[1], VIEW_SETS[sys.argv[2]], int(sys.argv[3])
CHANGE_COUNT = int(sys.argv[4]) if len(sys.argv) > 4 else 200_000
FAN_OUT_SHARE = min(0.3, 3_000_000 / ORDER_COUNT)
SIZE = FreightSize(ORDER_COUNT, ORDER_COUNT * 3 // 10, max_tiers=100_000, large_customer_share=FAN_OUT_SHARE)
SLICE_ROW_COUNT, HISTORY_SECONDS = 250_000, 720 * 86_400
CHANGE_SHARES = {"orders": 0.8, "shipments": 0.2}
RANDOM = np.random.default_rng(7)


class Table:
    """A source table. Changes prefer recent rows."""

    def __init__(self, name):
        self.definition, self.row_count = TABLES[name], SIZE.get_row_count(name)
        self.codes = np.empty((self.row_count + 20 * CHANGE_COUNT, len(self.definition.code_names)), np.int32)
        for start in range(0, len(self.codes), SLICE_ROW_COUNT):
            keys = np.arange(start, min(start + SLICE_ROW_COUNT, len(self.codes)))
            self.codes[keys] = self._generate_codes(keys)
        rows = open_private_database().from_arrow(self.render_rows(np.arange(1)))
        columns = tuple(map(Column, rows.columns, map(str, rows.types)))
        schema = TableSchema(self.definition.source, name, columns, (columns[0].name,))
        self.description = TableDescription(schema, self.row_count)

    def _generate_codes(self, keys):
        is_order = self.definition.name == "orders"
        order_ids = keys * 10 * HISTORY_SECONDS // ORDER_COUNT if is_order else keys * 10 // 3
        return np.column_stack(self.definition.generate_codes(RANDOM, SIZE, order_ids))

    def render_rows(self, keys):
        return self.definition.render_rows(keys, self.codes[keys])

    def generate_changes(self, change_count):
        keys, operations = [], []
        for kind in self.definition.change_kinds:
            count = int(change_count * kind.share)
            if kind.operation == "insert":
                keys.append(np.arange(self.row_count, self.row_count + count))
                self.row_count += count
            else:
                keys.append(
                    ((1 - RANDOM.random(count) ** 3) * self.row_count).astype(np.int64) % self.row_count
                )
                indexes = list(map(self.definition.code_names.index, kind.columns))
                self.codes[np.ix_(keys[-1], indexes)] = self._generate_codes(keys[-1])[:, indexes]
            operations.append(
                np.full(count, Operation.DELETE if kind.operation == "delete" else Operation.UPSERT)
            )
        order = RANDOM.permutation(sum(map(len, keys)))
        return Changes(
            self.render_rows(np.concatenate(keys)[order]), np.concatenate(operations)[order].astype(np.uint8)
        )


class Group:
    """`cpu_seconds` and `layer_size` cover the dataflow and the encoding of its deltas."""

    def __init__(self, plans, tables):
        self.plans, self.tables = create_group(plans), tables
        self.dataflow = Dataflow(self.plans, [ALL_PARTITIONS], 0)
        self._next_row_id, self._version, self.cpu_seconds, self.layer_size = 1, 0, 0.0, 0
        for name in ("rates", "tiers", "shipments", "orders"):
            for start in range(0, tables[name].row_count, SLICE_ROW_COUNT):
                keys = np.arange(start, min(start + SLICE_ROW_COUNT, tables[name].row_count))
                self.run_step({name: Changes.from_rows(tables[name].render_rows(keys))})

    def run_step(self, changes, fills=None):
        inputs = {
            (mirror.name, 0): Changes(
                part.rows.select(mirror.table.arrow_schema.names).cast(mirror.table.arrow_schema),
                part.operations,
            )
            for mirror in {item.name: item for plan in self.plans for item in plan.mirrors}.values()
            if (part := changes.get(mirror.table.name))
        }
        started_at, step = time.process_time(), Step(self._next_row_id, False, True, fills=fills or {})
        [result] = run_local_step([self.dataflow], step, inputs, write_delta=self._encode_delta)
        self._next_row_id, self._version = result.next_row_id, self._version + 1
        self.dataflow.end_version(self._version)
        self.dataflow.commit(self._version)
        self.cpu_seconds += time.process_time() - started_at
        assert not any(errors.blocking.count for errors in result.errors.values())
        return result

    def _encode_delta(self, _, delta):
        self.layer_size += sum(len(compress_table(rows)) for rows in (delta.deleted, delta.inserted) if rows)

    def change_tables(self, fills=None):
        changes = {
            n: self.tables[n].generate_changes(CHANGE_COUNT * share) for n, share in CHANGE_SHARES.items()
        }
        return self.run_step(changes, fills)

    def describe_state(self):
        row_count = sum(np.count_nonzero(item.states) for item in self.dataflow.relations.values())
        files = [path for path in Path("/proc/self/fd").iterdir() if "(deleted)" in os.path.realpath(path)]
        return (
            f"{row_count / 1e6:.1f}M rows, {sum(path.stat().st_blocks for path in files) * 512 / 1e6:.0f} MB"
        )


def time_changes(group):
    group.change_tables()
    group.cpu_seconds, group.layer_size, step_count = 0, 0, 8
    for _ in range(step_count):
        group.change_tables()
    change_count = step_count * CHANGE_COUNT
    print(
        f"a change: {group.cpu_seconds / change_count * 1e6:.2f} us, {group.layer_size / change_count:.0f} B"
    )


def measure_anonymous_memory():
    memory = psutil.Process().memory_info()
    return memory.rss - memory.shared


def time_fan_outs(group):
    for name, keys in (("tiers", np.array([LARGE_CUSTOMER_ID])), ("rates", np.arange(SIZE.rates))) * 2:
        table, group.cpu_seconds = group.tables[name], 0
        table.codes[keys, 0] = (table.codes[keys, 0] + 1) % (2 if name == "tiers" else 10_000)
        release_free_memory()
        sizes = [measure_anonymous_memory()]
        with ThreadPoolExecutor(1) as executor:
            step = executor.submit(group.run_step, {name: Changes.from_rows(table.render_rows(keys))})
            while not wait([step], 0.02).done:
                sizes.append(measure_anonymous_memory())
        step.result()
        print(f"{name}: {group.cpu_seconds:.2f} s, {(max(sizes) - sizes[0]) / 1e6:.0f} MB more memory")


def time_addition(group, plan):
    old_names, group.cpu_seconds, step_count = set(group.dataflow.relations), 0, 0
    group.plans.append(add_to_group(plan, group.plans))
    group.dataflow.set_plans(group.plans)
    stages = [s for s in group.plans[-1].join_stages if s.name not in old_names and s.inputs[0] in old_names]
    fills = {stage.name: Fill(NO_ROWS, NO_ROWS, SLICE_ROW_COUNT) for stage in stages}
    while fills:
        proposals, step_count = group.run_step({}, fills).watermarks, step_count + 1
        fills = {
            n: f._replace(before=f.after, after=proposals[n]) for n, f in fills.items() if f.after != ALL_ROWS
        }
    print(f"the fill: {group.cpu_seconds:.1f} s in {step_count} steps, {group.describe_state()}")


def run_benchmark():
    tables = {name: Table(name) for name in TABLES}
    plans = [plan_view(name, VIEWS, lambda _, parts: tables[parts[0]].description) for name in VIEWS]
    group = Group(plans[:-1] if COMMAND == "add" else plans, tables)
    peak_size = resource.getrusage(resource.RUSAGE_SELF).ru_maxrss / 1000
    print(f"the backfill: {group.cpu_seconds:.1f} s, {group.describe_state()}, peak RSS {peak_size:.0f} MB")
    if COMMAND == "add":
        time_addition(group, plans[-1])
    else:
        {"changes": time_changes, "fan-outs": time_fan_outs}[COMMAND](group)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as directory:
        set_arena_directory(Path(directory))
        start_releasing_free_memory()
        run_benchmark()
