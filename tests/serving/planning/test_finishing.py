"""Queries that Arrow finishes have DuckDB's rows, and all others are left to DuckDB."""

import pytest

from crossfeed.serving.execution.runner import PlanRunner
from crossfeed.serving.sessions.sharded_query import ShardedQuery
from crossfeed.serving.shortcuts import Shortcuts
from crossfeed.serving.sql.result_cache import ResultCache
from tests.serving.gateway import Gateway, load_view
from tests.serving.shards import ShardedGateway
from tests.serving.sql.dialect.reference import fetch_answer

pytestmark = pytest.mark.integration

ROWS_SQL = f"""
    SELECT i, ['é', 'Z', '', NULL][i % 4 + 1] AS name, (nullif(i % 7, 3) / 4 - 1)::DECIMAL(12,2) AS amount,
        ['nan', '-0', '0', '1'][i % 4 + 1]::DOUBLE AS ratio, '{"9" * 38}'::DECIMAL(38,0) AS huge,
        ['0.5', '-0', '0', NULL, '-7'][i % 5 + 1]::DOUBLE AS weight
    FROM range(50) t(i)
"""


@pytest.fixture(scope="module")
def local_gateway(tmp_path_factory):
    with Gateway(tmp_path_factory.mktemp("cache")) as gateway:
        load_view(gateway.database, "t", ROWS_SQL)
        yield gateway


@pytest.fixture(scope="module")
def merging_gateway(tmp_path_factory):
    with ShardedGateway(tmp_path_factory.mktemp("cache"), 3) as gateway:
        gateway.load_view("t", ROWS_SQL)
        yield gateway


@pytest.fixture
def is_finished_in_arrow(monkeypatch):
    """A function that also checks that DuckDB gives the same answer, or the same error."""
    finish_rows, results = PlanRunner.finish_rows, []

    def record_result(runner):
        results.append((isinstance(runner, ShardedQuery), columns := finish_rows(runner)))
        return columns

    def is_finished_in_arrow(gateway, sql):
        answers = []
        for is_enabled in (False, True):
            gateway.context.shortcuts = Shortcuts(finishes_in_arrow=is_enabled, encodes_cells=False)
            gateway.context.result_cache = ResultCache()
            results.clear()
            with gateway.connect() as connection:
                answers.append(fetch_answer(connection, sql))
        assert answers[0] == answers[1]
        has_nodes = isinstance(gateway, ShardedGateway)  # Their results are recorded too.
        return any(columns for is_sharded, columns in results if is_sharded == has_nodes)

    monkeypatch.setattr(PlanRunner, "finish_rows", record_result)
    return is_finished_in_arrow


@pytest.mark.parametrize("gateway_name", ["local_gateway", "merging_gateway"])
@pytest.mark.parametrize("row_count", [0, 1, 50])
@pytest.mark.parametrize(
    "sql",
    [
        "SELECT i FROM t WHERE {} ORDER BY name DESC NULLS FIRST, amount, i DESC LIMIT 30 OFFSET 1",
        "SELECT i::numeric::text, amount::numeric(38,4) FROM t WHERE {} AND i > 0 ORDER BY i",
        "SELECT round(amount / i, 16), 7 FROM t WHERE {} AND i > 0 ORDER BY i",
        "SELECT name, sum(amount), max(i) FROM t WHERE {} GROUP BY name ORDER BY name DESC",
        "SELECT count(i), sum(i), sum(amount), min(amount), max(i) FROM t WHERE {}",
        "SELECT name, round(avg(amount), 2), avg(i) FROM t WHERE {} GROUP BY 1 ORDER BY avg(amount), 1",
        "SELECT name FROM t WHERE {} GROUP BY 1 HAVING sum(amount) > -3.5 OR count(*) <> 12 ORDER BY 1",
        "SELECT DISTINCT name FROM t WHERE {} ORDER BY 1 LIMIT 3",
        "SELECT count(*) - count(name), coalesce(max(i), 0), 100.0 * count(i) FROM t WHERE {}",
        "SELECT name, sum(amount) / nullif(count(amount), 0) FROM t WHERE {} GROUP BY 1 ORDER BY 1",
        "SELECT CASE WHEN i > 9 THEN i * 2 WHEN amount < 0 THEN i - 7 END FROM t WHERE {} ORDER BY i",
        "SELECT i, weight FROM t WHERE {} ORDER BY weight DESC, i",
    ],
)
def test_result_equals_duckdbs(request, is_finished_in_arrow, gateway_name, sql, row_count):
    assert is_finished_in_arrow(request.getfixturevalue(gateway_name), sql.format(f"i >= {50 - row_count}"))


@pytest.mark.parametrize("gateway_name", ["local_gateway", "merging_gateway"])
@pytest.mark.parametrize(
    "sql",
    [
        "SELECT amount::bigint FROM t ORDER BY i",
        "SELECT amount::numeric(9,1) FROM t ORDER BY i",
        "SELECT huge::numeric(38,2) FROM t",
        "SELECT i::numeric(2,1) FROM t",
        "SELECT huge::bigint FROM t",
        "SELECT sum(huge) FROM t",
        "SELECT max(huge) + max(huge) FROM t",
        "SELECT max(i) * 9223372036854775807 FROM t",
        "SELECT sum(weight) FROM t WHERE i = 1",
        "SELECT max(ratio) FROM t ORDER BY 1",
        "SELECT i FROM t ORDER BY ratio, i",
        "SELECT percentile_cont(0.99) WITHIN GROUP (ORDER BY ratio) FROM t",
        "SELECT weight / i FROM t",
        "SELECT sum(DISTINCT amount) FROM t",
        "SELECT sum(amount) OVER () FROM t",
        "SELECT sum(amount) FROM t GROUP BY ROLLUP (name) ORDER BY 1",
        "SELECT name FROM t GROUP BY name HAVING max(weight) > 0 ORDER BY 1",
    ],
)
def test_query_whose_result_could_differ_is_declined(request, is_finished_in_arrow, gateway_name, sql):
    assert not is_finished_in_arrow(request.getfixturevalue(gateway_name), sql)
