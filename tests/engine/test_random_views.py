"""The planner and the engine together, on random views and random changes, against DuckDB."""

from random import Random

import pytest

from tests.engine.random_view import RandomView

STEP_COUNT = 6


@pytest.mark.parametrize("seed", range(100))
def test_view_equals_query_from_scratch(seed):
    view = RandomView(Random(seed))
    cluster = view.create_cluster(view.plan)
    for step in range(STEP_COUNT):
        cluster.apply(view.change_tables(is_first_step=step == 0))
        view.assert_exact(cluster)
