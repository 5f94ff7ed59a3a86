"""Distinct counts and quantiles of several shards, for which the shards return summaries and not rows."""

import dataclasses
from unittest import mock

import duckdb
import numpy as np
import pytest

from crossfeed.serving.scan import key_ranges
from tests.serving.shards import ShardedGateway
from tests.serving.store.reference import count_rows

pytestmark = pytest.mark.integration

ROW_COUNT = 300_000
ROWS_SQL = f"""
    SELECT i AS id, ['gold', 'silver', NULL][i % 3 + 1] AS tier,
        floor(pow(500, hash(i) % 997 / 997))::INTEGER AS city,
        nullif(hash(i, 1) % 20000, 5)::BIGINT - 9000 AS customer, hash(i % 70001) >> 1 AS token,
        if(i % 3 = 0, NULL, hash(i, 2) % 100000 * 0.01)::DECIMAL(12,2) AS amount, tan(i + 1) AS weight,
        TIMESTAMP '2024-01-01' + to_seconds(hash(i, 3) % 9000000) AS created_at
    FROM range({ROW_COUNT}) t(i)
"""


@pytest.fixture(scope="module")
def gateway(tmp_path_factory):
    with ShardedGateway(tmp_path_factory.mktemp("sharded"), 3, dialect="duckdb") as gateway:
        gateway.load_view("shuffled", ROWS_SQL)
        gateway.load_view("ordered", ROWS_SQL, shard_indexes=np.arange(ROW_COUNT) * 3 // ROW_COUNT)
        yield gateway


@pytest.fixture(scope="module")
def count_fragments(gateway):
    """A function that compares a query's rows with DuckDB's, and returns how many fragments it took."""
    with duckdb.connect() as reference, gateway.connect() as connection:
        reference.execute(f"CREATE TABLE shuffled AS {ROWS_SQL}; CREATE VIEW ordered AS FROM shuffled")

        def count_fragments(sql):
            for node in gateway.nodes:
                node.fragments.clear()
            assert count_rows(connection.execute(sql.encode())) == count_rows(
                reference.execute(sql).fetchall()
            )
            return len({fragment for node in gateway.nodes for fragment in node.fragments})

        yield count_fragments


@pytest.mark.parametrize("keys", ["", "tier,", "city,", "customer, tier,"])
@pytest.mark.parametrize("condition", ["true", "id < 300", "id < 0"])
def test_summaries_are_merged(count_fragments, keys, condition):
    for aggregates in (
        "count(DISTINCT customer), count(DISTINCT token), count(DISTINCT amount), count(*), sum(id)",
        "quantile_cont(weight, 0.5), quantile_cont(amount::DOUBLE, 0.99), quantile_cont(city, 0.25)",
        "quantile_disc(amount, 0.3), quantile_disc(amount, 1), quantile_disc(created_at, 0), min(weight)",
    ):
        assert (
            count_fragments(f"SELECT {keys} {aggregates} FROM shuffled WHERE {condition} GROUP BY ALL") == 1
        )


def test_summaries_beyond_the_memory_limit_are_merged_in_parts(gateway, count_fragments, monkeypatch):
    limits = dataclasses.replace(gateway.database.query_limits, memory_bytes=2**21)
    monkeypatch.setattr(gateway.database, "query_limits", limits)
    for aggregate in ("count(DISTINCT token)", "quantile_cont(weight, 0.5)"):
        assert count_fragments(f"SELECT id % 300, {aggregate} FROM shuffled GROUP BY 1") == 1


def test_values_are_summarized_in_ranges_of_a_clustered_key(count_fragments, monkeypatch):
    monkeypatch.setattr(key_ranges, "_MIN_RANGE_ROW_COUNT", 2**12)
    monkeypatch.setattr(key_ranges, "_VALUE_RANGE_ROW_COUNT", 2**14)
    monkeypatch.setattr(key_ranges, "_KeyRanges", ranges := mock.Mock(wraps=key_ranges._KeyRanges))
    aggregates = "count(DISTINCT customer), quantile_cont(weight, 0.5)"
    assert count_fragments(f"SELECT created_at::DATE, tier, {aggregates} FROM shuffled GROUP BY ALL") == 1
    assert ranges.call_count == 2  # The last shard has no rows.


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT quantile_disc(id, 0.4) FROM ordered",
        "SELECT tier, quantile_cont(id, 0.6) FROM ordered GROUP BY 1",
        "SELECT count(DISTINCT tier), count(DISTINCT city) FROM shuffled",
        "SELECT count(DISTINCT city) FROM shuffled WHERE hash(id, weight) % 2 = 0",
    ],
)
def test_query_is_planned_again_if_summaries_do_not_suffice(count_fragments, sql):
    assert count_fragments(sql) == 2
