"""In DuckDB's dialect, query nodes apply a condition of HAVING on group keys before they aggregate."""

import duckdb
import pytest

from tests.serving.shards import ShardedGateway

pytestmark = pytest.mark.integration

CODES_SQL = """
    SELECT i AS id, ['1', 'x', NULL][i % 3 + 1] AS code, ['0.0', '-0.0'][i % 2 + 1]::DOUBLE AS zero,
        ['1 day', '24 hours'][i % 2 + 1]::INTERVAL AS duration
    FROM range(100) t(i)
"""


@pytest.fixture(scope="module")
def sharded_gateway(tmp_path_factory):
    with ShardedGateway(tmp_path_factory.mktemp("cache"), 2, dialect="duckdb") as gateway:
        gateway.load_view("codes", CODES_SQL)
        yield gateway


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT sum(code::INTEGER) FROM codes GROUP BY code HAVING code <> 'x'",
        "SELECT code, sum(code::INT) FROM codes WHERE id > 5 GROUP BY 1 HAVING count(*) > 1 AND code ~ '1+'",
        "SELECT code, sum(code::INT) FROM codes GROUP BY ALL HAVING code IS NULL",
        "SELECT sum(id + 1) FROM codes WHERE id % 3 = 0 GROUP BY code HAVING code::INT > 0",
        "SELECT sum(id + 1) FROM codes WHERE md5(id::TEXT) = md5('3') GROUP BY code HAVING code::INT > 0",
        "SELECT sum(id + 1) FROM codes GROUP BY ROLLUP (code) HAVING code IS NULL ORDER BY 1",
        "SELECT sum(id + 1) AS id FROM codes GROUP BY code HAVING id > 50 ORDER BY 1",
        "SELECT count(id + 1) FROM codes GROUP BY zero HAVING zero::TEXT = '0.0'",
        "SELECT count(id + 1) FROM codes GROUP BY zero HAVING signbit(zero)",
        "SELECT sum(code::INT) FROM codes GROUP BY code HAVING code NOT IN ('x') OR code LIKE '1%'",
        "SELECT sum(code::INT) FROM codes GROUP BY id HAVING id BETWEEN 2 AND 3 ORDER BY id",
        "SELECT sum(id + 1) FROM codes GROUP BY code, id % 3 HAVING id % 3 = 0 AND code::INT > 0",
        "FROM (SELECT code, sum(id + 1) FROM codes GROUP BY code HAVING code::INT > 0) WHERE code <> 'x'",
    ],
)
def test_result_equals_duckdbs(sharded_gateway, sql):
    with duckdb.connect() as reference, sharded_gateway.connect() as connection:
        reference.execute(f"CREATE TABLE codes AS {CODES_SQL}")
        expected = reference.execute(sql.replace("code::INT >", "TRY(code::INT) >")).fetchall()
        assert connection.execute(sql).fetchall() == expected


def test_condition_does_not_split_a_group_of_equal_intervals(sharded_gateway):
    sql = "SELECT count(id + 1) FROM codes GROUP BY duration HAVING date_part('day', duration) {} 1"
    with sharded_gateway.connect() as connection:
        for operator in ("<", ">="):
            assert connection.execute(sql.format(operator)).fetchall() in ([], [(100,)])
