"""Deletes when an expression no longer gives its earlier result, as after an upgrade of DuckDB."""

from random import Random

import numpy as np
import pytest

from crossfeed.engine.expressions import ExpressionEvaluator
from crossfeed.model.changes import Changes
from crossfeed.model.plan import Expression
from crossfeed.planner.stability import ExpressionAnalyzer
from tests.engine.random_view import RandomView
from tests.engine.restartable_cluster import RestartableCluster
from tests.engine.test_hazards import View, delete, upsert

pytestmark = pytest.mark.slow


def change_function(monkeypatch, old_sql, new_sql):
    def run_changed_query(self, expressions, *arguments):
        changed = [Expression(item.sql.replace(old_sql, new_sql), item.arguments) for item in expressions]
        return run_query(self, changed, *arguments)

    run_query = ExpressionEvaluator._run_query
    monkeypatch.setattr(ExpressionEvaluator, "_run_query", run_changed_query)


@pytest.mark.parametrize("body", ["a", "A"], ids=["passed-before", "passes-now"])
@pytest.mark.parametrize(
    "clauses",
    [
        "WHERE lower(a.body) = a.body",
        "JOIN db.orders b ON b.id = a.id AND lower(b.body) <= a.body",
        "LEFT JOIN db.orders b ON b.ref = a.id AND contains(lower(b.body), a.body)",
        "JOIN db.orders b ON lower(b.body) = a.body",
    ],
    ids=["filter", "inner-condition", "left-condition", "computed-key"],
)
def test_deleted_row_leaves_the_view(clauses, body, monkeypatch):
    view = View(f"SELECT a.id FROM db.orders a {clauses}")
    view.run_step(orders=[upsert(*((key, key, body * key) for key in range(1, 20)))])
    assert view.read_rows() or body == "A"
    change_function(monkeypatch, "lower(", "upper(")
    view.run_step(orders=list(map(delete, range(1, 20))))
    assert view.read_rows() == {}


@pytest.mark.parametrize("body", ["a", "A"], ids=["matched-before", "matches-now"])
def test_left_row_is_padded_once_after_its_match_is_deleted(body, monkeypatch):
    view = View(
        "SELECT o.id, t.id AS tier_id FROM db.orders o "
        "LEFT JOIN db.tiers t ON t.id = o.ref AND contains(lower(t.body), o.body)"
    )
    view.run_step(orders=[upsert((1, 7, body))], tiers=[upsert((7, 0, body))])
    change_function(monkeypatch, "lower(", "upper(")
    view.run_step(tiers=[delete(7)])
    assert view.read_rows() == {(1, None): 1}


@pytest.mark.parametrize("seed", range(30))
def test_no_row_outlives_its_inputs_when_expressions_give_random_results(seed, monkeypatch):
    def run_shuffled_query(*arguments):
        return [array.take(generator.permutation(len(array))) for array in run_query(*arguments)]

    random, generator, run_query = Random(seed), np.random.default_rng(seed), ExpressionEvaluator._run_query
    monkeypatch.setattr(ExpressionEvaluator, "_run_query", run_shuffled_query)
    monkeypatch.setattr(ExpressionAnalyzer, "is_stable", lambda _, expression: expression.is_column)
    view = RandomView(random, condition_probability=0.45)
    cluster = RestartableCluster(view.plan, 3, random)  # It asserts that each deleted key is stored once.
    for step in range(5):
        cluster.apply(view.change_tables(is_first_step=step < 2))
    cluster.restart_workers(2)
    for mirror in random.sample(view.plan.mirrors, len(view.plan.mirrors)):
        truncation = Changes(mirror.table.arrow_schema.empty_table(), np.empty(0, np.uint8), truncate=True)
        cluster.apply({(mirror.name, shard): truncation for shard in range(mirror.shard_count)})
    assert not any(rows.num_rows for rows in cluster.stored.values())
