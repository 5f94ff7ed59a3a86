"""The benchmark's queries have the same answers with and without maintained results, under changes."""

import random

import pytest

from benchmarks.generated_view import RICH_TYPES, GeneratedView, build_size
from crossfeed.serving.shortcuts import Shortcuts
from crossfeed.serving.sql.result_cache import ResultCache
from crossfeed.testbed.checks.answers import are_rows_equal
from crossfeed.testbed.mixes import MIXES
from tests.serving.gateway import Gateway

pytestmark = pytest.mark.integration


@pytest.mark.parametrize("mix_name", ["rich", "dashboards"])
def test_switch_changes_no_answer_under_changes(tmp_path, mix_name):
    size, generator = build_size(240_000), random.Random(mix_name)
    mix = MIXES[mix_name](size, 1)
    queries = [mix.generate_query(generator).sql for _ in range(24)]
    with Gateway(tmp_path) as gateway, gateway.connect() as connection:
        view = GeneratedView(gateway.database, size, RICH_TYPES, 1)
        for _ in range(4):
            view.apply_changes(2000)
            answers = []
            for is_enabled in (False, True):
                gateway.context.shortcuts = Shortcuts(maintains_results=is_enabled)
                gateway.context.result_cache = ResultCache()
                answers.append([connection.execute(sql.encode()).fetchall() for sql in queries])
            assert [
                sql for sql, *pair in zip(queries, *answers, strict=True) if not are_rows_equal(*pair)
            ] == []
        plans = [connection.execute(f"EXPLAIN {sql}".encode()).fetchone()[0] for sql in queries]
    assert sum("maintained result" in plan for plan in plans) > len(queries) / 3
