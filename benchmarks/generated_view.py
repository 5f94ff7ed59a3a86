"""The view `freight` with the test bed's distributions of rows and changes, without a source or a worker."""

import math

import numpy as np
import pyarrow as pa

from crossfeed.columnar.hashing import hash_columns
from crossfeed.model.concurrency import count_cores, map_in_threads
from crossfeed.model.plan import Expression, InputColumn, Output
from crossfeed.model.schema import Column
from crossfeed.model.stored_view import Dimension, StoredRelation, StoredView
from crossfeed.model.types import get_arrow_type
from crossfeed.serving.store.segments import MAX_SEGMENT_ROW_COUNT
from crossfeed.serving.store.stored_table import RelationDelta, StoredTable
from crossfeed.testbed.freight.tables import ORDERS, RATES, SHIPMENTS, TIERS, FreightSize
from tests.serving.gateway import build_status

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
    """Publishes the view in a gateway's `database`. With `nodes`, those `ShardServer`s have the rows."""

    def __init__(self, database, size, fact_types, seed, nodes=()):
        self.database, self.nodes = database, nodes
        self._size, self._view = size, build_view(fact_types)
        self._generator = np.random.default_rng(seed)
        databases = [node.database for node in nodes] or [database]
        self._tables = [StoredTable(item.buffer_pool, self._view) for item in databases]
        self._empty_version = StoredTable(database.buffer_pool, self._view).freeze_version()
        self._order_count, self._version = size.orders, 0
        dimensions = self._build_dimension(TIERS, np.arange(size.tiers), False)
        dimensions |= self._build_dimension(RATES, np.arange(size.rates), False)
        step = 8 * MAX_SEGMENT_ROW_COUNT * len(databases)
        for index, table in enumerate(self._tables):
            table.apply_delta(dimensions)
            for start in range(0, size.orders, step):
                ids = np.arange(start, min(start + step, size.orders))
                ids = ids[self._find_shards(ids) == index]
                parts = zip(np.array_split(ids, 32), self._generator.spawn(32), strict=True)
                rows = map_in_threads(lambda part: self._build_orders(*part), parts, min(count_cores(), 8))
                table.load_fact_rows(rows, len(ids))
        self.publish_version()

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
        ids, delta = np.append(ids, np.arange(order_count, self._order_count)), {}
        rows = self._build_orders(ids, generator)
        for table, rate in (TIERS, TIER_CHANGES_PER_SECOND), (RATES, RATE_CHANGES_PER_SECOND):
            if count := generator.poisson(rate / VERSIONS_PER_SECOND):
                keys = np.unique(generator.integers(size.get_row_count(table.name), size=count))
                delta |= self._build_dimension(table, keys, True)
        for index, table in enumerate(self._tables):
            is_held = self._find_shards(ids) == index
            deleted_keys = rows.select(["id0", "id1"]).filter(is_held & (ids < order_count))
            table.apply_delta(delta | {"fact": RelationDelta(deleted_keys, [rows.filter(is_held)])})
        self.publish_version()

    def publish_version(self):
        self._version += 1
        status, versions = (
            build_status(version=self._version),
            [item.freeze_version() for item in self._tables],
        )
        for node, version in zip(self.nodes, versions, strict=False):
            node.database.publish_version(status, version)
            node.snapshots.hold_latest_version(status.name)
            node.snapshots.release_expired(math.inf)
            node.fragments.clear()
        self.database.publish_version(status, self._empty_version if self.nodes else versions[0])

    def _find_shards(self, ids):
        return hash_columns([pa.array(ids)]) % np.uint64(len(self._tables))

    def _render_rows(self, table, keys, generator):
        codes = table.generate_codes(generator, self._size, keys)
        return self._size.map_orders(table.render_rows(keys, np.stack(codes, axis=1)))

    def _build_orders(self, ids, generator):
        orders, has_shipment = self._render_rows(ORDERS, ids, generator), ids * 2654435761 % 1009 < 303
        shipments = self._render_rows(SHIPMENTS, ids[has_shipment], generator)
        shipments = shipments.rename_columns({"_id": "shipment_id"})
        shipments = shipments.take(pa.array(np.cumsum(has_shipment) - 1, mask=~has_shipment))
        columns = [
            (orders if item.name in orders.column_names else shipments)[item.name]
            for item in self._view.fact.columns
        ]
        return _build_rows(self._view.fact, [ids + 1, np.where(has_shipment, ids + 1, 0)], columns)

    def _build_dimension(self, table, keys, replaces_rows):
        [relation] = [item for item in self._view.relations if item.name == table.name]
        rendered = self._render_rows(table, keys, self._generator)
        rows = _build_rows(relation, [keys], [rendered[item.name] for item in relation.columns])
        return {table.name: RelationDelta(rows.select(["id0"]) if replaces_rows else None, [rows])}


def _build_rows(relation, keys, arrays):
    columns = {
        f"c{index}": array.cast(get_arrow_type(column.type))
        for index, (array, column) in enumerate(zip(arrays, relation.columns, strict=True))
    }
    return pa.table({f"id{index}": key for index, key in enumerate(keys)} | columns)


def build_size(row_count, history_days=2300):
    return FreightSize(row_count, row_count * 3 // 10, 1_000_000, 0.03, history_days=history_days)
