"""The planner and the engine together, on random views and random changes, against DuckDB."""

from random import Random

import pytest

from tests.engine.random_view import RandomView

pytestmark = pytest.mark.slow

STEP_COUNT = 6


@pytest.mark.parametrize("seed", range(100))
def test_view_equals_query_from_scratch(seed):
    view = RandomView(Random(seed))
    cluster = view.create_cluster(view.plan)
    for step in range(STEP_COUNT):
        cluster.apply(view.change_tables(is_first_step=step == 0))
        view.assert_exact(cluster)


@pytest.mark.parametrize("seed", range(10))
def test_rollback_returns_to_any_uncommitted_version(seed):
    random = Random(seed)
    view = RandomView(random)
    cluster, history, committed_version = view.create_cluster(view.plan), [], 0
    for step in range(STEP_COUNT):
        history.append([view.change_tables(is_first_step=step == 0) for _ in range(random.randint(1, 2))])
        kept_version = random.randint(committed_version, step)
        cluster.roll_back(kept_version)
        for steps in history[kept_version:]:
            for changes in steps:
                cluster.run_step(changes)
            cluster.end_version()
        committed_version += random.random() < 0.4
        cluster.commit(committed_version)
        view.assert_exact(cluster)
