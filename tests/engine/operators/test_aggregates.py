"""Cases of aggregates and first rows that small random tables do not reach."""

import math
from random import Random

import numpy as np
import pyarrow as pa
import pytest

from crossfeed.engine.operators import top_rows
from crossfeed.model.changes import Changes, Operation
from crossfeed.model.row_errors import NO_ERRORS
from tests.engine.local_cluster import LocalCluster, list_tuples
from tests.engine.restartable_cluster import RestartableCluster
from tests.planner.catalog import build_table, plan_sql

TABLE = build_table("db.readings", "id BIGINT; sensor BIGINT; value DOUBLE", 10**8)


class ReadingsView:
    def __init__(self, sql, worker_count=2):
        self.plan = plan_sql(sql, [TABLE])
        self.cluster = RestartableCluster(self.plan, worker_count, Random(0))

    def build_inputs(self, rows, operation=Operation.UPSERT):
        [mirror], schema = self.plan.mirrors, TABLE.schema.arrow_schema
        table = pa.table(list(zip(*rows, strict=True)), schema=schema).select(mirror.table.arrow_schema.names)
        return {(mirror.name, 0): Changes.from_rows(table, operation)}

    def apply_rows(self, rows, operation=Operation.UPSERT):
        self.cluster.apply(self.build_inputs(rows, operation))
        return list_tuples(self.cluster.read_view(), [column.name for column in self.plan.columns])


@pytest.mark.parametrize("outlier", [1e300, 5e-324, math.inf, -math.inf, math.nan])
def test_deleted_double_leaves_no_trace_in_a_sum(outlier):
    view = ReadingsView("SELECT sum(value) AS total FROM db.readings")
    expected = [(math.fsum([0.1] * 10),)]
    assert view.apply_rows([(index, 0, 0.1) for index in range(10)]) == expected
    assert repr(view.apply_rows([(10, 0, outlier)])) == repr([(1.0 + outlier,)])
    view.cluster.restart_workers(3)
    assert view.apply_rows([(10, 0, outlier)], Operation.DELETE) == expected


@pytest.mark.parametrize("zero", [0.0, -0.0])
def test_group_key_does_not_keep_the_sign_of_a_deleted_zero(zero):
    view = ReadingsView("SELECT DISTINCT value FROM db.readings")
    view.apply_rows([(0, 0, -zero)])
    view.apply_rows([(1, 0, zero)])
    assert repr(view.apply_rows([(0, 0, -zero)], Operation.DELETE)) == repr([(zero,)])


def test_workers_share_one_large_group():
    view = ReadingsView("SELECT sum(value), max(value), count(DISTINCT value) FROM db.readings", 4)
    view.apply_rows([(index, 0, float(index)) for index in range(4000)])
    row_counts = [
        sum(np.count_nonzero(relation.states) for relation in dataflow.relations.values())
        for dataflow in view.cluster.dataflows
    ]
    assert max(row_counts) < sum(row_counts) / 3


def test_scalar_subquery_with_two_rows_blocks_the_view_until_one_is_deleted():
    view = ReadingsView(
        "SELECT (SELECT value FROM db.readings b WHERE b.sensor = a.id) AS v FROM db.readings a WHERE id = 0"
    )
    view.apply_rows([(0, 9, 0.0), (1, 0, 1.0), (2, 0, 2.0), (3, 9, 3.0)])
    [error] = view.cluster.errors.blocking.examples
    assert "a scalar subquery returned 2 rows" in error.cause
    assert view.apply_rows([(1, 0, 1.0)], Operation.DELETE) == [(2.0,)]
    assert view.cluster.errors == NO_ERRORS


def test_deleting_the_first_rows_again_and_again_does_not_sort_their_group_again(monkeypatch):
    def count_sorted_rows(arrays, directions):
        sorted_counts.append(len(arrays[0]))
        return sort_columns(arrays, directions)

    sort_columns, sorted_counts = top_rows.sort_columns, []
    monkeypatch.setattr(top_rows, "sort_columns", count_sorted_rows)
    view = ReadingsView("SELECT id FROM db.readings ORDER BY id LIMIT 1")
    view.cluster = LocalCluster(view.plan, 1)
    view.apply_rows([(index, 0, 0.0) for index in range(20_000)])
    for start in range(0, 12_000, 400):
        view.apply_rows([(20_000 + start + index, 0, 0.0) for index in range(400)])
        deleted = [(start + index, 0, 0.0) for index in range(400)]
        assert view.apply_rows(deleted, Operation.DELETE) == [(start + 400,)]
    assert sum(sorted_counts) < 8 * 20_000


@pytest.mark.parametrize("has_sorted_runs", [False, True])
def test_first_rows_of_large_groups_survive_the_loss_of_their_cached_prefix(has_sorted_runs, monkeypatch):
    if has_sorted_runs:
        monkeypatch.setattr(top_rows, "_INDEXED_EXCESS_ROW_COUNT", 2)
    view = ReadingsView(
        "FROM db.readings QUALIFY row_number() OVER (PARTITION BY sensor ORDER BY value) <= 3"
    )
    random = np.random.default_rng(0)
    rows, changed_ids = {}, range(600)
    for _ in range(60):
        changed = [(row_id, int(random.integers(3)), random.random()) for row_id in changed_ids]
        rows |= {row[0]: row for row in changed}
        if random.random() < 0.1:
            view.cluster.run_step(view.build_inputs([(600, 0, -1.0), *changed]))
            view.cluster.roll_back()
        ordered = sorted(rows.values(), key=lambda row: row[2])
        expected = [row for sensor in range(3) for row in [r for r in ordered if r[1] == sensor][:3]]
        assert sorted(view.apply_rows(changed)) == sorted(expected)
        first_ids = {row[0] for row in ordered[: random.choice([0, 1, 5, 20, 80])]}
        changed_ids = first_ids | set(random.integers(600, size=10).tolist())
