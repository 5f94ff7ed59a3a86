"""A view that combines orders with rates from another source, and its expected rows."""

import pyarrow as pa

from crossfeed.engine.dimensions import find_dimension_groups
from crossfeed.model.changes import Changes
from crossfeed.model.schema import Column, TableDescription, TableSchema
from crossfeed.planner.planner import plan_view
from tests.engine.local_cluster import LocalCluster

SLICE_ROW_COUNT = 4
VIEW_SQL = """SELECT o.id, o.amount * r.rate AS cost, r.contract
    FROM erp.orders o LEFT JOIN warehouse.rates r ON r.id = o.carrier_id"""
_TABLES = {"orders": (("id", "carrier_id", "amount"), 10**8), "rates": (("id", "rate", "contract"), 100)}


def describe_table(source, parts):
    names, row_count = _TABLES[parts[0]]
    columns = tuple(Column(name, "BIGINT") for name in names)
    return TableDescription(TableSchema(source, parts[0], columns, ("id",)), row_count)


class RatedOrders:
    def __init__(self):
        self.plan = plan_view("view", {"view": VIEW_SQL}, describe_table)
        self.relations = find_dimension_groups(self.plan)[0].relations
        self.cluster = LocalCluster(self.plan, worker_count=3, min_patched_row_count=1)
        self.orders, self.rates, self._published_rates = {}, {}, {}
        self.next_row_id = 1

    def run_step(self, fan_out=None, **upserts):
        """Return each range's result, without a commit. `upserts` has rows by table name."""
        inputs = {
            (mirror.name, 0): Changes.from_rows(
                pa.table(list(zip(*rows, strict=True)), mirror.table.arrow_schema)
            )
            for mirror in self.plan.mirrors
            if (rows := upserts.get(mirror.table.name))
        }
        stageable = () if fan_out else self.relations
        return self.cluster.run_step(
            inputs, fan_out=fan_out, stageable_relations=stageable, slice_row_count=SLICE_ROW_COUNT
        )

    def apply_step(self, fan_out=None, orders=(), rates=()):
        """Run and commit a step. Return the view's deltas, and `fan_out` after it."""
        results = self.run_step(fan_out, orders=orders, rates=rates)
        assert not any(result.rejected_relation for result in results)
        self.cluster.commit()
        self.next_row_id = max(result.next_row_id for result in results)
        self.orders |= {key: values for key, *values in orders}
        self.rates |= {key: values for key, *values in rates}
        fan_out = fan_out and fan_out.advance_watermark(result.watermark_limit for result in results)
        self.cluster.hidden_tag = fan_out.tag if fan_out else 0
        if fan_out is None:
            self._published_rates = dict(self.rates)
        name = self.plan.stages[-1].name
        return [result.deltas[name] for result in results if name in result.deltas], fan_out

    def compute_expected_rows(self):
        return [
            (key, rate and amount * rate, contract)
            for key, (carrier_id, amount) in sorted(self.orders.items())
            for rate, contract in [self._published_rates.get(carrier_id, (None, None))]
        ]
