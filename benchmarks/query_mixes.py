"""CPU time of the query mixes by family, on a generated view that changes between the queries.

    python -m benchmarks.query_mixes --mix rich --rows 20000000 [--disable maintains_results] [--slowest 20]

One process holds the store, the gateway and the client, so no source or worker runs. The rows and the changes
have the test bed's distributions. A query's time is that of the gateway and its PostgreSQL, without applying.
"""

import random
import tempfile
import time
from collections import defaultdict
from pathlib import Path
from typing import Annotated

import numpy as np
import psutil
import pyarrow as pa
import typer

from crossfeed.model.plan import Expression, InputColumn, Output
from crossfeed.model.schema import Column
from crossfeed.model.stored_view import Dimension, StoredRelation, StoredView
from crossfeed.model.types import get_arrow_type
from crossfeed.serving.shortcuts import Shortcuts
from crossfeed.serving.store.segments import MAX_SEGMENT_ROW_COUNT
from crossfeed.serving.store.stored_table import RelationDelta, StoredTable
from crossfeed.serving.warmup import compile_serving_kernels
from crossfeed.testbed.freight.tables import ORDERS, RATES, SHIPMENTS, TIERS, FreightSize
from crossfeed.testbed.mixes import MIXES
from tests.serving.gateway import Gateway, build_status

VERSIONS_PER_SECOND, TIER_CHANGES_PER_SECOND, RATE_CHANGES_PER_SECOND = 4, 20, 0.1
FAIR_TYPES = {
    **{"order_id": "BIGINT", "customer_id": "BIGINT", "status": "VARCHAR"},
    **{"created_at": "TIMESTAMP WITH TIME ZONE", "amount": "DECIMAL(12,2)"},
    **{"shipment_id": "VARCHAR", "carrier_id": "BIGINT", "city": "VARCHAR"},
}
RICH_TYPES = FAIR_TYPES | {
    **{"currency": "VARCHAR", "weight_kg": "DOUBLE", "item_count": "INTEGER", "is_express": "BOOLEAN"},
    **{"due_date": "DATE", "reference": "VARCHAR", "note": "VARCHAR"},
}


def build_view(fact_types):
    def build_dimension(name, key, column):
        return Dimension(StoredRelation(name, 1, (Column(key, "BIGINT"), column)), "left", (key,), (key,))

    def build_output(name, sql_type, sql, *names):
        return Output(Column(name, sql_type), Expression(sql, tuple(inputs[item] for item in names)))

    tiers = build_dimension("tiers", "customer_id", tier := Column("tier", "VARCHAR"))
    rates = build_dimension("rates", "carrier_id", rate := Column("rate", "DECIMAL(12,2)"))
    fact = StoredRelation("fact", 2, tuple(Column(*item) for item in fact_types.items()))
    columns = [*((0, column) for column in fact.columns), (1, tier), (2, rate)]
    inputs = {column.name: InputColumn(index, column.name) for index, column in columns}
    outputs = [build_output(column.name, column.type, "a0", column.name) for _, column in columns]
    if fact_types is RICH_TYPES:
        discount_sql = "CASE WHEN a0 = 'platinum' THEN 0.10 WHEN a0 = 'gold' THEN 0.05 ELSE 0 END"
        outputs += [
            build_output("cost", "DECIMAL(18,4)", "a0 * a1", "amount", "rate"),
            build_output("item_weight_kg", "DOUBLE", "a0 / (a1 + 1)", "weight_kg", "item_count"),
            build_output("discount", "DECIMAL(12,2)", discount_sql, "tier"),
        ]
    return StoredView(fact, tuple(outputs), (tiers, rates))


class GeneratedView:
    """Publishes the view `freight` in `database`."""

    def __init__(self, database, size, fact_types, seed):
        self._database, self._size, self._view = database, size, build_view(fact_types)
        self._generator = np.random.default_rng(seed)
        self._table = StoredTable(database.buffer_pool, self._view)
        self._order_count, self._version = size.orders, 0
        self._table.apply_delta(
            self._build_dimension(TIERS, np.arange(size.tiers), False)
            | self._build_dimension(RATES, np.arange(size.rates), False)
        )
        for start in range(0, size.orders, 8 * MAX_SEGMENT_ROW_COUNT):
            ids = np.arange(start, min(start + 8 * MAX_SEGMENT_ROW_COUNT, size.orders))
            self._table.load_fact_rows(map(self._build_orders, np.array_split(ids, 8)), len(ids))
        self._publish_version({})

    def apply_changes(self, change_count):
        """Insert 28% of `change_count` rows, and replace others with the load generator's skew."""
        generator, order_count, size = self._generator, self._order_count, self._size
        update_count = change_count * 72 // 100
        ages = np.where(
            generator.random(update_count) < 0.1,
            generator.integers(order_count, size=update_count),
            generator.exponential(order_count / 20, update_count).astype(np.int64),
        )
        ids = np.unique(order_count - 1 - ages[ages < order_count])
        self._order_count += change_count - update_count
        rows = self._build_orders(np.append(ids, np.arange(order_count, self._order_count)))
        delta = {"fact": RelationDelta(rows[: len(ids)].select(["id0", "id1"]), [rows])}
        for table, rate in (TIERS, TIER_CHANGES_PER_SECOND), (RATES, RATE_CHANGES_PER_SECOND):
            if count := generator.poisson(rate / VERSIONS_PER_SECOND):
                keys = np.unique(generator.integers(size.get_row_count(table.name), size=count))
                delta |= self._build_dimension(table, keys, True)
        self._publish_version(delta)

    def _publish_version(self, delta):
        self._version += 1
        self._table.apply_delta(delta)
        self._database.publish_version(build_status(version=self._version), self._table.freeze_version())

    def _render_rows(self, table, keys):
        codes = table.generate_codes(self._generator, self._size, keys)
        return self._size.map_orders(table.render_rows(keys, np.stack(codes, axis=1)))

    def _build_orders(self, ids):
        orders, has_shipment = self._render_rows(ORDERS, ids), ids * 2654435761 % 1009 < 303
        shipments = self._render_rows(SHIPMENTS, ids[has_shipment]).rename_columns({"_id": "shipment_id"})
        shipments = shipments.take(pa.array(np.cumsum(has_shipment) - 1, mask=~has_shipment))
        columns = [
            (orders if item.name in orders.column_names else shipments)[item.name]
            for item in self._view.fact.columns
        ]
        return _build_rows(self._view.fact, [ids + 1, np.where(has_shipment, ids + 1, 0)], columns)

    def _build_dimension(self, table, keys, replaces_rows):
        [relation] = [item for item in self._view.relations if item.name == table.name]
        rendered = self._render_rows(table, keys)
        rows = _build_rows(relation, [keys], [rendered[item.name] for item in relation.columns])
        return {table.name: RelationDelta(rows.select(["id0"]) if replaces_rows else None, [rows])}


def _build_rows(relation, keys, arrays):
    columns = {
        f"c{index}": array.cast(get_arrow_type(column.type))
        for index, (array, column) in enumerate(zip(arrays, relation.columns, strict=True))
    }
    return pa.table({f"id{index}": key for index, key in enumerate(keys)} | columns)


def read_child_cpu_seconds():
    return sum(sum(child.cpu_times()[:2]) for child in psutil.Process().children(recursive=True))


def measure_query(connection, sql):
    """Return the CPU milliseconds of all threads but the client's."""
    started_at = time.process_time() - time.thread_time()
    connection.execute(sql.encode())
    return 1e3 * (time.process_time() - time.thread_time() - started_at)


def print_report(samples, postgres_milliseconds, slowest_count):
    times_by_family = defaultdict(list)
    for milliseconds, query in samples:
        times_by_family["all"].append(milliseconds)
        times_by_family[query.family].append(milliseconds)
    print("| Family | Queries | Mean CPU, ms | p50 | p99 | Share of the CPU |\n" + "|---" * 6 + "|")
    for family, times in sorted(times_by_family.items(), key=lambda item: -sum(item[1])):
        cells = " | ".join(f"{value:.1f}" for value in (np.mean(times), *np.percentile(times, [50, 99])))
        print(f"| {family} | {len(times)} | {cells} | {sum(times) / sum(times_by_family['all']):.0%} |")
    print(f"\nPostgreSQL's analysis adds {postgres_milliseconds / len(samples):.2f} ms to the mean.")
    for milliseconds, query in sorted(samples, reverse=True)[:slowest_count]:
        print(f"{milliseconds:7.0f} ms: {query.sql}")


def measure_mix(connection, view, mix, generator, query_count, query_rate, change_rate):
    samples = []
    for index in range(query_count):
        for _ in range(
            int((index + 1) * VERSIONS_PER_SECOND / query_rate)
            - int(index * VERSIONS_PER_SECOND / query_rate)
        ):
            view.apply_changes(change_rate // VERSIONS_PER_SECOND)
        query = mix.generate_query(generator)
        samples.append((measure_query(connection, query.sql), query))
    return samples


def build_size(row_count):
    return FreightSize(row_count, row_count * 3 // 10, 1_000_000, 0.03, history_days=2300)


def main(
    mix: Annotated[list[str], typer.Option(default_factory=lambda: ["fair"])],
    disable: Annotated[list[str], typer.Option(default_factory=list, help="a field of Shortcuts")],
    rows: int = 10_000_000,
    queries: int = 2000,
    warm_up_queries: int = 2000,
    query_rate: Annotated[float, typer.Option(help="simulated queries a second")] = 400,
    change_rate: Annotated[int, typer.Option(help="simulated changes a second")] = 50_000,
    slowest: Annotated[int, typer.Option(help="how many queries to print")] = 0,
    seed: int = 1,
):
    size = build_size(rows)
    with tempfile.TemporaryDirectory() as directory, Gateway(Path(directory), threads=1) as gateway:
        gateway.context.shortcuts = Shortcuts(**dict.fromkeys(disable, False))
        compile_serving_kernels(gateway.database)
        view = GeneratedView(gateway.database, size, FAIR_TYPES if mix == ["fair"] else RICH_TYPES, seed)
        with gateway.connect() as connection:
            for name in mix:
                arguments = (connection, view, MIXES[name](size, seed), random.Random(seed))
                measure_mix(*arguments, warm_up_queries, query_rate, change_rate)
                started_at = read_child_cpu_seconds()
                samples = measure_mix(*arguments, queries, query_rate, change_rate)
                print(f"\nThe {name} mix:\n")
                print_report(samples, 1e3 * (read_child_cpu_seconds() - started_at), slowest)


if __name__ == "__main__":
    typer.run(main)
