"""Faults that streaming joins are known for, and the engine's states between commits."""

from collections import Counter

import numpy as np
import pyarrow as pa
import pytest
from msgspec.structs import replace

from crossfeed.model.changes import Changes, Operation, concatenate_changes
from crossfeed.model.errors import DataError
from crossfeed.model.schema import Column, TableDescription, TableSchema
from crossfeed.planner.planner import plan_view
from tests.engine.local_cluster import LocalCluster

COLUMNS = (Column("id", "BIGINT"), Column("ref", "BIGINT"), Column("body", "VARCHAR"))
ROW_COUNTS = {"orders": 10**8, "tiers": 1000, "rates": 1000}
CHAIN_SQL = """SELECT o.id, o.body, t.body AS tier, r.body AS rate FROM db.orders o
    LEFT JOIN db.tiers t ON t.id = o.ref LEFT JOIN db.rates r ON r.id = t.ref"""


def get_schema(name):
    return TableSchema("db", name, COLUMNS, ("id",))


def create_rows(rows):
    return pa.table([list(column) for column in zip(*rows, strict=True)], schema=get_schema("").arrow_schema)


def upsert(*rows):
    return Changes.from_rows(create_rows(rows))


def delete(key):
    return Changes.from_rows(create_rows([(key, None, None)]), Operation.DELETE)


def update_without_body(old_key, key, ref):
    operation = Operation.UPSERT if old_key == key else Operation.MOVE
    old_keys = None if old_key == key else pa.table({"id": [old_key]})
    unchanged = {"body": np.array([True])}
    return Changes(create_rows([(key, ref, None)]), np.array([operation], np.uint8), unchanged, old_keys)


class View:
    """Stored flat, so that the workers compute every join."""

    def __init__(self, sql=CHAIN_SQL):
        def describe_table(source, parts):
            return TableDescription(get_schema(parts[0]), ROW_COUNTS[parts[0]])

        self.plan = replace(plan_view("view", {"view": sql}, describe_table), binding=None)
        self.cluster = LocalCluster(self.plan, 3)

    def run_step(self, is_exact=True, **changes):
        """Return how many view rows the step deletes and inserts."""
        inputs = {
            (mirror.name, 0): concatenate_changes(parts).select_columns(mirror.table.arrow_schema.names)
            for mirror in self.plan.mirrors
            if (parts := changes.get(mirror.table.name))
        }
        results = self.cluster.run_step(inputs, is_exact)
        deltas = [delta for result in results if (delta := result.deltas.get(self.plan.stages[-1].name))]
        return sum(d.deleted.num_rows for d in deltas), sum(d.inserted.num_rows for d in deltas)

    def read_rows(self):
        return Counter(tuple(row.values()) for row in self.cluster.read_view().to_pylist())


def test_chained_left_joins_emit_one_row_for_a_key_inserted_everywhere():
    view = View()
    counts = view.run_step(
        orders=[upsert((1, 1, "o"))], tiers=[upsert((1, 1, "t"))], rates=[upsert((1, 1, "r"))]
    )
    assert counts == (0, 1)
    assert view.read_rows() == {(1, "o", "t", "r"): 1}


def test_left_row_is_padded_after_its_match_came_and_went():
    view = View()
    view.run_step(tiers=[upsert((1, 1, "t"))])
    view.run_step(tiers=[delete(1)])
    view.run_step(orders=[upsert((1, 1, "o"))])
    assert view.read_rows() == {(1, "o", None, None): 1}


def test_update_that_changes_no_value_changes_no_row():
    view = View()
    view.run_step(orders=[upsert((1, 1, "o"))], tiers=[upsert((1, 1, "t"))])
    assert view.run_step(orders=[delete(1), upsert((1, 1, "o"))], tiers=[upsert((1, 1, "t"))]) == (0, 0)


def test_truncate_and_refill_changes_only_the_differing_rows():
    view = View()
    view.run_step(orders=[upsert(*((key, 1, "o") for key in range(100)))])
    refill = upsert(*((key, 1, "o") for key in range(1, 101)))
    assert view.run_step(orders=[Changes(refill.rows, refill.operations, truncate=True)]) == (1, 1)


def test_unchanged_column_follows_a_chain_of_key_updates_across_partitions():
    view = View()
    view.run_step(orders=[upsert((1, 0, "first"), (2, 0, "second"))])
    swap = [update_without_body(1, 3, 0), update_without_body(2, 1, 0), update_without_body(3, 2, 0)]
    view.run_step(orders=[*swap, upsert((4, 0, "new")), update_without_body(4, 4, 7)])
    assert sorted(row[:2] for row in view.read_rows()) == [(1, "second"), (2, "first"), (4, "new")]


def test_partial_update_of_a_missing_row_is_dropped_only_during_backfill():
    view = View()
    assert view.run_step(is_exact=False, orders=[update_without_body(1, 1, 0)]) == (0, 0)
    with pytest.raises(DataError, match=r"updates the row \{'id': 1\}, which does not exist"):
        view.run_step(orders=[update_without_body(1, 1, 0)])


def test_change_under_a_key_with_many_matches_touches_one_row():
    view = View("SELECT t.id, o.id AS order_id FROM db.tiers t LEFT JOIN db.orders o ON o.ref = t.id")
    view.run_step(tiers=[upsert((1, 0, ""))], orders=[upsert(*((key, 1, "") for key in range(5000)))])
    assert view.run_step(orders=[delete(7)]) == (1, 0)
    assert view.run_step(orders=[delete(key) for key in range(5000)]) == (4999, 1)


def test_rollback_undoes_several_steps_and_a_failed_one():
    view = View(
        "SELECT o.id, CAST(t.body AS INTEGER) AS number FROM db.orders o JOIN db.tiers t ON t.id = o.ref"
    )
    view.run_step(orders=[upsert((1, 1, ""), (2, 1, ""))], tiers=[upsert((1, 0, "10"))])
    view.cluster.commit()
    view.run_step(orders=[delete(1), upsert((3, 1, ""))])
    view.run_step(orders=[delete(3), upsert((4, 1, ""))])
    with pytest.raises(DataError, match="does not exist"):
        view.run_step(orders=[delete(2)], tiers=[upsert((1, 0, "12")), update_without_body(9, 9, 0)])
    view.cluster.roll_back()
    assert view.run_step(tiers=[upsert((1, 0, "11"))]) == (2, 2)
    assert view.read_rows() == {(1, 11): 1, (2, 11): 1}
