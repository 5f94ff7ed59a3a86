"""A search for the first groups has the same answers as a scan of all, while its scans are maintained."""

import random
import re

import pytest

from benchmarks.generated_view import FAIR_TYPES, GeneratedView, build_size
from crossfeed.serving.execution import group_search
from crossfeed.serving.scan import candidates
from crossfeed.serving.shortcuts import Shortcuts
from crossfeed.serving.sql.result_cache import ResultCache
from crossfeed.testbed.checks.answers import are_rows_equal
from crossfeed.testbed.mixes import MIXES
from tests.serving.gateway import Gateway
from tests.serving.shards import ShardedGateway

pytestmark = [pytest.mark.integration, pytest.mark.slow]

QUERY_COUNT, VERSION_COUNT, SEED = 12, 4, 1


@pytest.mark.parametrize("shard_count", [0, 2])
def test_switch_changes_no_answer_under_changes(tmp_path, monkeypatch, shard_count):
    monkeypatch.setattr(group_search, "MIN_LOCAL_GROUP_COUNT", 100)
    monkeypatch.setattr(group_search, "MIN_GATHERED_GROUP_COUNT", 100)
    monkeypatch.setattr(candidates, "SKETCH_BIT_COUNTS", (10, 14))
    size, generator = build_size(160_000, history_days=20), random.Random(f"{SEED} {shard_count}")
    mix = MIXES["fair"](size, SEED)
    texts = (mix.generate_query(generator).sql for _ in range(40 * QUERY_COUNT))
    queries = [
        sql.replace("LIMIT 100", "LIMIT 8") for sql in texts if re.search("customer_id AS.*LIMIT", sql)
    ]
    queries = queries[:QUERY_COUNT]
    with (
        ShardedGateway(tmp_path, shard_count) if shard_count else Gateway(tmp_path) as gateway,
        gateway.connect() as connection,
    ):
        view = GeneratedView(gateway.database, size, FAIR_TYPES, SEED, gateway.nodes if shard_count else ())
        for _ in range(VERSION_COUNT):
            view.apply_changes(4000)
            answers = []
            for is_enabled in (False, True):
                gateway.context.shortcuts = Shortcuts(searches_top_groups=is_enabled)
                gateway.context.result_cache = ResultCache()
                answers.append([connection.execute(sql.encode()).fetchall() for sql in queries])
            pairs = zip(queries, *answers, strict=True)
            assert [sql for sql, *pair in pairs if not are_rows_equal(*pair)] == []
        if not shard_count:
            plans = [str(connection.execute(f"EXPLAIN {sql}".encode()).fetchall()) for sql in queries]
            assert (
                sum("candidate groups aggregated from a maintained" in plan for plan in plans)
                > len(plans) / 3
            )
