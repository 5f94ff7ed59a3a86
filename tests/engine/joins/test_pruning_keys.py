"""A join with pruning keys has the rows of one that tests all pairs, and blocks exactly when that does."""

from random import Random

import numpy as np
import pyarrow as pa
import pytest
from msgspec.structs import replace

from crossfeed.engine.expressions import ExpressionEvaluator
from crossfeed.engine.relations.relation import Relation
from crossfeed.model.changes import Changes, Operation
from crossfeed.model.plan import Expression, InputColumn
from tests.engine.joins.test_join_enumeration import change_rows, check_view
from tests.engine.literal_tables import LiteralTables, count_view_rows
from tests.engine.local_cluster import LocalCluster
from tests.engine.restartable_cluster import RestartableCluster
from tests.engine.test_error_cells import set_errors
from tests.planner.catalog import build_table, plan_sql

pytestmark = pytest.mark.slow

COLUMNS = "id BIGINT; ref BIGINT; v BIGINT"
MAX_BIGINT = 2**63 - 1
EQUALITIES = ["{0}.v = 1 - {1}.v", "{0}.v * 2 = {1}.v + 1", "-{0}.v = {1}.v AND {0}.id % 2 = {1}.id % 2"]


@pytest.mark.parametrize("join", ["JOIN", "LEFT JOIN"])
@pytest.mark.parametrize("right_row_count", [10, 10**8], ids=["replicated", "partitioned"])
@pytest.mark.parametrize(("failing", "other"), ["ab", "ba"])
@pytest.mark.parametrize("is_error_cell", [False, True], ids=["overflow", "cell"])
def test_error_blocks_only_while_the_other_key_matches(join, right_row_count, failing, other, is_error_cell):
    def upsert_row(name, ref, value, has_error=False):
        [mirror] = [item for item in cluster.plan.mirrors if item.table.name == name]
        tables.database.execute(
            f"DELETE FROM db.{name} WHERE id = 9; INSERT INTO db.{name} VALUES (9, {ref}, {value})"
        )
        rows = tables.database.sql(f"FROM db.{name} WHERE id = 9").to_arrow_table()
        changes = set_errors(Changes.from_rows(rows).conform_to(mirror.table), "v", np.array([has_error]))
        cluster.apply({(mirror.name, 0): changes})
        return [(error.table, error.key) for error in cluster.errors.blocking.examples]

    tables = LiteralTables(a=(COLUMNS, 10**8, "VALUES (1, 1, 1)"), b=(COLUMNS, right_row_count, "FROM db.a"))
    descriptions = [replace(item, fallible_columns=frozenset(["v"])) for item in tables.descriptions]
    sql = f"SELECT a.id, b.v FROM db.a {join} db.b ON b.ref = a.ref AND {other}.v = {failing}.v + 1"
    cluster = LocalCluster(plan_sql(sql, descriptions), 2)
    assert upsert_row(failing, 5, MAX_BIGINT, is_error_cell) == []
    assert upsert_row(other, 5, 3) == [(f"db.{failing}", "id = 9")]
    assert upsert_row(other, 6, 3, is_error_cell) == []
    assert count_view_rows(cluster) == ({} if join == "JOIN" else {(9, None): 1})
    assert upsert_row(other, 6, 3) == []
    assert upsert_row(failing, 6, MAX_BIGINT, is_error_cell) == [(f"db.{failing}", "id = 9")]
    assert upsert_row(failing, 6, 2) == []
    assert count_view_rows(cluster) == {(9, 2 if failing == "b" else 3): 1}


@pytest.mark.parametrize(
    "value_count",
    [
        3,
        pytest.param(1000, marks=pytest.mark.xfail(strict=True, reason="each distinct failure is evaluated")),
    ],
)
def test_repeated_failures_are_evaluated_once_and_indexed_only_if_probed(value_count, monkeypatch):
    guarded_counts, indexed_counts = [], []
    run_query, load_rows = ExpressionEvaluator._run_query, Relation.load_rows

    def record_query(evaluator, expressions, columns, row_count):
        guarded_counts.extend(row_count for item in expressions if item.sql.startswith("TRY("))
        return run_query(evaluator, expressions, columns, row_count)

    def record_rows(relation, rows):
        indexed_counts.append(len(rows))
        load_rows(relation, rows)

    tables = LiteralTables(
        a=(
            COLUMNS,
            10**6,
            f"SELECT range, least(range, 9), {MAX_BIGINT} - range % {value_count} FROM range(1000)",
        ),
        b=(COLUMNS, 10, "VALUES (1, 10, 1)"),
    )
    monkeypatch.setattr(ExpressionEvaluator, "_run_query", record_query)
    cluster = tables.load_view("SELECT a.id, b.v FROM db.a LEFT JOIN db.b ON b.ref = a.ref AND b.v = a.v * 2")
    assert len(count_view_rows(cluster)) == 1000
    guarded_count = sum(guarded_counts)
    monkeypatch.setattr(Relation, "load_rows", record_rows)
    tables.database.execute("UPDATE db.b SET ref = 5")
    tables.upsert_tables(cluster, "b")
    assert [error.key for error in cluster.errors.blocking.examples] == ["id = 5"]
    assert (guarded_count, max(indexed_counts)) == (3, 1)


def test_repeated_arguments_keep_their_values_beside_a_failure():
    argument = InputColumn(0, "value")
    expression = Expression("a0::VARCHAR || ':' || a0::INTEGER", (argument,))
    columns = {argument: pa.array([1.0, *[0.0, -0.0, None, float("nan")] * 3]).slice(1)}
    values, messages = ExpressionEvaluator().evaluate_with_failures(expression, columns, 12)
    assert values.to_pylist() == ["0.0:0", "-0.0:0", None, None] * 3
    assert messages.is_valid().to_pylist() == [False, False, False, True] * 3


def build_sql(random):
    sql = "db.t0 a0"
    for right in range(1, 4):
        kind = random.choices(["JOIN", "LEFT JOIN", "RIGHT JOIN", "FULL JOIN"], [5, 6, 1, 1])[0]
        left, other = (f"a{random.randrange(right)}" for _ in range(2))
        key = f"a{right}.{random.choice(['ref', 'ref', 'ref', 'id'])} = {left}.ref"
        equality = random.choice([*EQUALITIES, "true"]).format(f"a{right}", random.choice([left, other]))
        sql += f" {kind} db.t{random.choice([right, right, 0])} a{right} ON {key} AND {equality}"
    return f"SELECT a0.id, a1.id AS b, a2.id AS c, a3.id AS d FROM {sql}"


@pytest.mark.parametrize("seed", range(8))
def test_random_chain_stays_exact(seed):
    random = Random(seed)
    check_view(build_sql(random), random.choices([10, 1000, 10**6, 10**8], k=4), random)


@pytest.mark.parametrize("seed", range(8))
def test_random_chain_has_the_errors_of_a_join_without_pruning(seed):
    random = Random(seed)
    tables = [build_table(f"db.t{index}", COLUMNS, random.choice([10, 10**6, 10**8])) for index in range(4)]
    plan = plan_sql(build_sql(random), [replace(item, fallible_columns=frozenset(["v"])) for item in tables])
    stages = {
        stage: replace(stage, joins=tuple(replace(join, pruning_columns=()) for join in stage.joins))
        for stage in plan.join_stages
    }
    reference = LocalCluster(replace(plan, stages=tuple(stages.get(item, item) for item in plan.stages)), 1)
    cluster = RestartableCluster(plan, random.randint(1, 3), random)
    for probability in (1, 0.1, 0.3):
        steps = [{}, {}, {}]  # They add errors, change rows while those exist, and correct them.
        for mirror in plan.mirrors:
            first, second = (create_changes(mirror, random, value) for value in (probability, 0.3))
            is_error = (np.arange(len(first)) == random.randrange(20)) & (
                first.operations == Operation.UPSERT
            )
            invalid = set_errors(first, "v", is_error) if "v" in mirror.table.value_names else first
            for step, changes in zip(
                steps, [invalid, second, first.take(np.flatnonzero(is_error))], strict=True
            ):
                step[mirror.name, 0] = changes
        for step in steps:
            reference.apply(step)
            cluster.apply(step)
            assert bool(cluster.errors.blocking.count) == bool(reference.errors.blocking.count)
            assert cluster.errors.blocking.count or count_view_rows(cluster) == count_view_rows(reference)


def create_changes(mirror, random, probability):
    changes = change_rows({}, build_table("db.t", COLUMNS, 0).schema.arrow_schema, random, probability)
    return changes.select_columns(mirror.table.value_names).conform_to(mirror.table)
