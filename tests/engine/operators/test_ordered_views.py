"""Windows, as-of joins, ordered aggregates, set operations and constant tables, against DuckDB."""

from pathlib import Path
from random import Random

import pytest

from crossfeed.engine.ordering import ordered_index
from tests.engine.operators.test_operators import SEED_COUNT, check_through_faults, read_views
from tests.engine.random_view import RandomView
from tests.engine.reference import assert_verification_passes

VIEWS = read_views(Path(__file__).with_name("ordered_views.sql"))


@pytest.fixture(autouse=True)
def use_small_pages(monkeypatch):
    monkeypatch.setattr(ordered_index, "PAGE_CAPACITY", 4)


@pytest.mark.parametrize("title", VIEWS)
@pytest.mark.parametrize("seed", range(SEED_COUNT))
def test_view_is_exact_through_rollbacks_and_resizes(seed, title, tmp_path):
    random = Random(f"{seed} {title}")
    view = RandomView(random, sql=VIEWS[title], extra_value_count=4)
    cluster = check_through_faults(view, random, 10)
    assert_verification_passes(cluster, view.view_sql, view.describe_table, view.read_rows, tmp_path)
