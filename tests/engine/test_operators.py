"""Aggregates, subqueries, outer joins, unions, unnest and first rows, against DuckDB after every version."""

import os
from pathlib import Path
from random import Random

import pytest

from tests.engine.partial_view import PartialView
from tests.engine.random_view import RandomView
from tests.engine.restartable_cluster import RestartableCluster

SEED_COUNT = int(os.environ.get("CROSSFEED_TEST_SEED_COUNT", "1"))


def read_views(path):
    """Return the SQL by title. Each statement follows a `-- title` line."""
    texts = ("\n" + path.read_text()).split("\n-- ")[1:]
    return dict(text.rstrip(";\n").split("\n", 1) for text in texts)


VIEWS = read_views(Path(__file__).with_name("operator_views.sql"))

# Each template has the columns `a`, `b` and `c`, and so has each relation that replaces a `{}`.
TEMPLATES = [
    "SELECT a, count(b)::INT AS b, max(c) AS c FROM {} GROUP BY a",
    "SELECT min(a) AS a, sum(b)::INT % 3 AS b, c FROM {} GROUP BY c HAVING count(DISTINCT a) < 4",
    "SELECT count(*)::INT % 3 AS a, max(b) AS b, min(c) AS c FROM {}",
    "SELECT DISTINCT b AS a, a % 2 AS b, lower(c) AS c FROM {}",
    "FROM {} WHERE a <> b OR c IS NULL",
    "FROM {} UNION ALL SELECT b, a, c FROM {}",
    "FROM {} UNION FROM {}",
    "FROM {} x WHERE EXISTS (FROM {} y WHERE y.a = x.b AND y.c <> x.c)",
    "FROM {} x WHERE NOT EXISTS (FROM {} y WHERE y.a = x.a AND y.c = x.c)",
    "SELECT a, (b NOT IN (SELECT a FROM {} WHERE b = 1))::INT AS b, c FROM {}",
    "SELECT a, (SELECT count(*)::INT FROM {} y WHERE y.a = x.b) AS b, c FROM {} x",
    "SELECT x.a, y.b, y.c FROM {} x JOIN {} y ON x.b = y.a",
    "SELECT x.a, coalesce(y.b, 1) AS b, y.c FROM {} x LEFT JOIN {} y ON x.a = y.a",
    "SELECT x.a, y.b, c FROM {} x RIGHT JOIN {} y USING (c)",
    "SELECT a, x.b, y.c FROM {} x FULL JOIN {} y USING (a)",
    "SELECT a, unnest([a, b, 1][:b]) AS b, c FROM {}",
    "FROM {} QUALIFY row_number() OVER (PARTITION BY a ORDER BY b DESC, c) <= 2",
    "SELECT DISTINCT ON (c) * FROM {} ORDER BY c, a, b",
]


def generate_query(random, depth):
    if depth <= 0:
        return f"SELECT k AS a, n::INT AS b, name AS c FROM db.t{random.randrange(3)}"
    inputs = (f"({generate_query(random, depth - random.randint(1, 2))})" for _ in range(2))
    return random.choice(TEMPLATES).format(*inputs)


def check_through_faults(view, random, step_count):
    cluster = RestartableCluster(view.plan, random.randint(1, 3), random)
    for step in range(step_count):
        changes = view.change_tables(is_first_step=step < 3) if step else {}
        if random.random() < 0.2:
            cluster.run_step(changes)
            cluster.roll_back()
        cluster.apply(changes)
        view.assert_exact(cluster)
        if random.random() < 0.2:
            cluster.restart_workers(random.randint(1, 4))


@pytest.mark.parametrize("title", VIEWS)
@pytest.mark.parametrize("seed", range(SEED_COUNT))
def test_view_is_exact_through_rollbacks_and_resizes(seed, title):
    random = Random(f"{seed} {title}")
    check_through_faults(RandomView(random, sql=VIEWS[title], extra_value_count=2), random, 10)


@pytest.mark.parametrize("seed", range(25 * SEED_COUNT))
def test_nested_operators_are_exact(seed):
    random = Random(seed)
    check_through_faults(RandomView(random, sql=generate_query(random, 3), extra_value_count=2), random, 7)


@pytest.mark.parametrize("seed", range(10 * SEED_COUNT))
def test_operators_over_partial_mirrors_are_exact(seed):
    partial = PartialView(seed, generate_query(Random(seed), 2))
    for run_version in [partial.load, *[partial.run_one_step_version] * 3, partial.widen_mirrors]:
        run_version()
        partial.commit_exact_version()
