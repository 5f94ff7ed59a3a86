"""Aggregates, subqueries, outer joins, unions, unnest and first rows, against DuckDB after every version."""

import os
from pathlib import Path
from random import Random

import pytest

from crossfeed.engine.operators import top_rows
from crossfeed.model.changes import Changes
from tests.engine.local_cluster import LocalCluster
from tests.engine.partial_view import PartialView
from tests.engine.random_operators import OperatorGenerator
from tests.engine.random_view import RandomView
from tests.engine.reference import assert_verification_passes
from tests.engine.restartable_cluster import RestartableCluster

pytestmark = pytest.mark.slow

SEED_COUNT = int(os.environ.get("CROSSFEED_TEST_SEED_COUNT", "1"))


def read_views(path):
    """Return the SQL by title. Each statement follows a `-- title` line."""
    texts = ("\n" + path.read_text()).split("\n-- ")[1:]
    return dict(text.rstrip(";\n").split("\n", 1) for text in texts)


VIEWS = read_views(Path(__file__).with_name("operator_views.sql"))


def generate_views(random, **options):
    return OperatorGenerator(random, **options).generate_views(random.choice([0, 1, 1, 1, 2]))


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
    return cluster


@pytest.mark.parametrize("title", VIEWS)
@pytest.mark.parametrize("seed", range(SEED_COUNT))
def test_view_is_exact_through_rollbacks_and_resizes(seed, title):
    random = Random(f"{seed} {title}")
    check_through_faults(RandomView(random, sql=VIEWS[title], extra_value_count=2), random, 10)


@pytest.mark.parametrize("seed", range(12 * SEED_COUNT))
def test_nested_operators_are_exact_and_pass_verification(seed, tmp_path, monkeypatch):
    for name in ("_MIN_CACHED_EXCESS_ROW_COUNT", "_INDEXED_EXCESS_ROW_COUNT"):  # Every group counts as large.
        monkeypatch.setattr(top_rows, name, seed % 2)
    random = Random(seed)
    view = RandomView(random, sql=generate_views(random), extra_value_count=2)
    cluster = check_through_faults(view, random, 7)
    assert_verification_passes(cluster, view.view_sql, view.describe_table, view.read_rows, tmp_path)


@pytest.mark.parametrize(
    "title",
    ["merged name in a subquery", "equal keys with several spellings", "cast that a subquery protects"],
)
def test_rewritten_sql_passes_verification(title, tmp_path):
    view = RandomView(Random(0), sql=VIEWS[title].replace("epoch(normalized_interval(span))", "span"))
    cluster = view.create_cluster(view.plan)
    for _ in range(3):
        cluster.apply(view.change_tables(is_first_step=True))
    assert_verification_passes(cluster, view.view_sql, view.describe_table, view.read_rows, tmp_path)


@pytest.mark.parametrize("seed", range(5 * SEED_COUNT))
def test_operators_over_partial_mirrors_are_exact(seed):
    partial = PartialView(seed, generate_views(Random(f"partial {seed}")))
    for run_version in [partial.load, *[partial.run_one_step_version] * 3, partial.widen_mirrors]:
        run_version()
        partial.commit_exact_version()


@pytest.mark.parametrize("seed", range(4 * SEED_COUNT))
def test_failed_expression_blocks_a_view_regardless_of_earlier_versions(seed):
    random = Random(f"failure {seed}")
    view = RandomView(random, sql=generate_views(random, failure_probability=0.08), extra_value_count=6)
    cluster = view.create_cluster(view.plan)
    for step in range(4):
        cluster.apply(view.change_tables(is_first_step=step < 2))
        shards = ((mirror, shard) for mirror in view.plan.mirrors for shard in range(mirror.shard_count))
        reloaded = LocalCluster(view.plan, 1)
        reloaded.apply({(m.name, shard): Changes.from_rows(view.read_rows(m, shard)) for m, shard in shards})
        assert bool(cluster.errors.blocking.count) == bool(reloaded.errors.blocking.count)
        if not cluster.errors.blocking.count:
            view.assert_exact(cluster)
