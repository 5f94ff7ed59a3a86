"""Random views over partial mirrors, with lookups answered from the random tables, against DuckDB."""

import os

import numpy as np
import pyarrow as pa
import pytest

from crossfeed.columnar.collapse import collapse_changes
from crossfeed.engine.mirrors.coverage import KeyCoverage
from crossfeed.engine.mirrors.partial_mirror import PartialAccess
from crossfeed.engine.relations.relation import UNCHANGED, Relation, Slice
from crossfeed.model.access import AccessEstimate
from crossfeed.model.changes import Changes, Operation
from crossfeed.model.schema import Column, TableDescription, TableProfile, TableSchema
from crossfeed.planner.access import add_reductions
from crossfeed.planner.planner import plan_view
from tests.engine.local_cluster import LocalCluster
from tests.engine.partial_view import PartialView
from tests.planner.catalog import build_table, plan_sql

pytestmark = pytest.mark.slow

# In most random views every key is referenced. In this one, keys often gain and lose their references.
SPARSE_SQL = """SELECT a.id, b.id AS b_id, b.name, c.k FROM db.t0 a
    LEFT JOIN db.t1 b ON b.n = a.n AND b.raw = a.raw AND b.d > 0
    LEFT JOIN db.t2 c ON c.raw = b.raw AND c.n = b.k WHERE a.d = 1"""
# `c` can be a late-bound dimension while `b` is looked up.
STAR_SQL = """SELECT a.id, b.name, c.name AS label, c.n + b.n AS total FROM db.t0 a
    LEFT JOIN db.t1 b ON b.k = a.id AND b.d > 1
    LEFT JOIN db.t2 c ON c.id = b.n AND c.d > 0 WHERE a.d > 0 AND a.raw <> 'x'"""


@pytest.mark.parametrize("sql", [None, SPARSE_SQL, STAR_SQL], ids=["random", "sparse", "star"])
@pytest.mark.parametrize("seed", range(int(os.environ.get("CROSSFEED_TEST_SEED_COUNT", "15"))))
def test_view_equals_query_from_scratch(seed, sql, monkeypatch):
    monkeypatch.setattr("crossfeed.engine.relations.relation._SLICE_BLOCK_SIZE", 2)
    partial = PartialView(seed, sql)
    kinds = [
        partial.run_one_step_version,
        partial.run_large_transaction,
        partial.repair_gap,
        partial.widen_mirrors,
        partial.narrow_mirrors,
    ]
    for run_version in [partial.load, *partial.random.choices(kinds, [6, 1, 1, 2, 3], k=10)]:
        run_version()
        partial.commit_exact_version()


@pytest.mark.parametrize(
    "clauses",
    [
        "LEFT JOIN db.t1 b ON b.n = a.n AND b.d + 1 = a.d",
        "JOIN db.t1 b ON b.d - 1 = a.d + 1 AND b.n = a.n",
        "WHERE EXISTS (FROM db.t1 b WHERE b.n = a.id AND a.d > 0)",
    ],
)
def test_table_is_looked_up_by_the_plain_part_of_its_key(clauses, monkeypatch):
    sql, columns = f"SELECT a.id FROM db.t0 a {clauses}", "id BIGINT; n BIGINT; d BIGINT"
    tables = [build_table("db.t0", columns, 100), build_table("db.t1", columns, 200_000)]
    profiles = {"db_t0": TableProfile(), "db_t1": TableProfile(indexed_columns=frozenset(["n"]))}
    plan, _ = add_reductions(plan_sql(sql, tables), lambda mirror: AccessEstimate(100, profiles[mirror.name]))
    assert [m.semijoin and m.semijoin.columns for m in plan.mirrors if m.name == "db_t1"] == [("n",)]
    for seed in range(3):
        test_view_equals_query_from_scratch(seed, sql, monkeypatch)


def test_slot_stays_in_its_slice_when_the_relation_grows():
    rows = pa.table({"id0": np.arange(5000)})
    relation = Relation(rows.schema)
    relation.load_rows(rows)
    first_slots = relation.list_slots(Slice(0, 2), UNCHANGED)
    relation.load_rows(pa.table({"id0": np.arange(5000, 50_000)}))
    second_slots = relation.list_slots(Slice(1, 2), UNCHANGED)
    assert np.isin(np.arange(5000), np.concatenate([first_slots, second_slots])).all()


def test_partial_update_after_an_omitted_insert_is_left_to_a_lookup():
    rows = pa.table({"id": [1, 1], "status": [None, "paid"], "note": [None, ""]})
    operations = np.array([Operation.DELETE, Operation.UPSERT], np.uint8)
    changes = Changes(rows, operations, {"note": np.array([False, True])})
    for _ in range(2):
        changes = collapse_changes(changes, ["id"], is_filtered=True)
        assert changes.operations.tolist() == [Operation.MOVE]


def plan_filtered_view():
    table = build_table("db.items", "id BIGINT; n BIGINT; note VARCHAR")
    plan, _ = add_reductions(plan_sql("FROM db.items WHERE n > 0", [table]), lambda _: AccessEstimate())
    return table, plan


@pytest.mark.parametrize("is_filtered", [True, False])
def test_failing_row_is_stored_only_while_the_mirror_becomes_full(is_filtered):
    table, plan = plan_filtered_view()
    changes = Changes.from_rows(pa.table({"id": [1], "n": [0], "note": [""]}, table.schema.arrow_schema))
    cluster = LocalCluster(plan, worker_count=1)
    cluster.run_step(
        {("db_items", 0): changes}, True, {"db_items": PartialAccess(False, is_filtered)}, lambda _: []
    )
    assert cluster.dataflows[0].relations["db_items"].states.any() != is_filtered


def test_row_that_a_repair_has_deleted_enters_by_a_partial_update():
    table, plan = plan_filtered_view()
    rows = pa.table({"id": [1, 1], "n": [0, 1], "note": ["", "kept"]}, table.schema.arrow_schema)
    operations = np.array([Operation.DELETE, Operation.UPSERT], np.uint8)
    changes = {("db_items", 0): Changes(rows, operations, {"note": np.array([False, True])})}
    cluster = LocalCluster(plan, worker_count=2)
    cluster.run_step(
        changes,
        False,
        {"db_items": PartialAccess(False)},
        lambda lookups: [(0, rows[1:]) for _ in lookups.keys],
    )
    assert cluster.read_view().to_pylist() == rows[1:].to_pylist()


def test_partial_update_after_a_truncation_does_not_read_the_stored_row():
    table, plan = plan_filtered_view()
    rows = pa.table({"id": [1, 1], "n": [1, 2], "note": ["old", "new"]}, table.schema.arrow_schema)
    update = Changes(
        rows[1:], np.array([Operation.UPSERT], np.uint8), {"note": np.array([True])}, truncate=True
    )
    cluster, accesses = LocalCluster(plan, worker_count=1), {"db_items": PartialAccess(False)}
    for changes in (Changes.from_rows(rows[:1]), update):
        cluster.run_step(
            {("db_items", 0): changes}, True, accesses, lambda item: [(0, rows[1:]) for _ in item.keys]
        )
    assert cluster.read_view().to_pylist() == rows[1:].to_pylist()


def test_only_uncovered_keys_are_looked_up():
    schema = TableSchema("db", "", (Column("id", "BIGINT"), Column("n", "BIGINT")), ("id",))

    def describe_table(_, parts):
        return TableDescription(TableSchema("db", parts[0], schema.columns, ("id",)), 10**9)

    sql = "SELECT a.id, b.id AS other FROM db.a LEFT JOIN db.b ON b.n = a.id WHERE a.n > 0"
    plan, _ = add_reductions(plan_view("v", {"v": sql}, describe_table), lambda _: AccessEstimate())
    cluster = LocalCluster(plan, worker_count=3)
    source_rows = pa.table({"id": [10], "n": [1]})

    def change_left_rows(values, operation=Operation.UPSERT, evicted=None):
        """Return the keys that the step has looked up."""
        looked_up = []

        def look_up(lookups):
            looked_up.extend(key for _, keys in lookups.keys for key in keys["n"].to_pylist())
            return [(0, source_rows)] if 1 in looked_up else []

        rows = pa.table({"id": list(values), "n": list(values.values())}, schema.arrow_schema)
        accesses = {"db_b": PartialAccess(True, evicted=evicted)}
        cluster.run_step({("db_a", 0): Changes.from_rows(rows, operation)}, True, accesses, look_up)
        cluster.commit()
        return sorted(looked_up)

    assert change_left_rows({1: 1, 2: 1, 3: 0}) == [1, 2]
    assert change_left_rows({1: 2, 2: 2}) == []
    assert change_left_rows({1: 0, 2: 0}) == []
    assert change_left_rows({1: 1, 2: 1, 3: 1}) == [1, 2, 3], "only what verify compares is trusted"
    assert change_left_rows({}, evicted=Slice(0, 1)) == []
    assert 10 in cluster.read_view()["other"].to_pylist(), "a referenced row is not evicted"
    assert change_left_rows({1: 0}, Operation.DELETE, evicted=Slice(0, 1)) == []
    assert not any(dataflow.relations["db_b"].states.any() for dataflow in cluster.dataflows)
    assert change_left_rows({1: 1}) == [1]

    def run_uncommitted_step(name, changes):
        requests, accesses = [], {"db_b": PartialAccess(True)}
        cluster.run_step({(name, 0): changes}, True, accesses, lambda item: requests.extend(item.keys) or [])
        return [keys.to_pylist() for _, keys in requests]

    rows = pa.table({"id": [7], "n": [1]}, schema.arrow_schema)
    key_update = Changes(rows, np.array([Operation.UPSERT], np.uint8), {"id": np.array([True])})
    assert run_uncommitted_step("db_b", key_update) == [[{"id": 7}]], "a partial update writes the join key"
    for operation in (Operation.UPSERT, Operation.DELETE):
        run_uncommitted_step("db_a", Changes.from_rows(rows, operation))
    cluster.roll_back()
    assert change_left_rows({7: 1}) == [7], "a rollback uncovers the keys that its steps have referenced"

    requests = []
    rows = pa.table({"id": [7], "n": [2]}, schema.arrow_schema)
    accesses = {
        "db_b": PartialAccess(True, cleared_shards=(0,), refetched=Slice(0, 1), refetched_shards=(0,))
    }
    cluster.run_step(
        {("db_a", 0): Changes.from_rows(rows)}, False, accesses, lambda item: requests.extend(item.keys) or []
    )
    assert {"n": 7} in requests[0][1].to_pylist(), "a repair refetches the key of a row that its step updates"


def test_new_references_to_one_key_test_its_stored_rows_once(monkeypatch):
    def count_rows(coverage, slots):
        tested_counts.append(len(slots))
        return evaluate_predicate(coverage, slots)

    columns, row_count = "id BIGINT; n BIGINT; d BIGINT", 2000
    tables = [build_table("db.a", columns, 100), build_table("db.b", columns, 200_000)]
    sql = "SELECT a.id, b.d FROM db.a LEFT JOIN db.b ON b.id = a.n WHERE a.d > 0"
    plan, _ = add_reductions(plan_sql(sql, tables), lambda _: AccessEstimate())
    cluster, tested_counts, evaluate_predicate = LocalCluster(plan, 1), [], KeyCoverage._evaluate_predicate
    monkeypatch.setattr(KeyCoverage, "_evaluate_predicate", count_rows)
    looked_up = pa.table({"id": [1], "d": [7]})
    for d in (0, 1):  # The first rows fail the predicate, and so do not reference the key.
        ids = np.arange(row_count) + d * row_count
        rows = pa.table({"id": ids, "n": np.ones_like(ids), "d": np.full_like(ids, d)})
        changes, accesses = {("db_a", 0): Changes.from_rows(rows)}, {"db_b": PartialAccess(True)}
        cluster.run_step(changes, True, accesses, lambda item: [(0, looked_up) for _ in item.keys])
        cluster.commit()
    assert cluster.read_view()["d"].to_pylist() == [7] * row_count
    assert sum(tested_counts) < 5 * row_count
