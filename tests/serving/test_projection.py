"""Queries that Arrow finishes have DuckDB's rows, and all others are left to DuckDB."""

import duckdb
import pyarrow as pa
import pytest

from crossfeed.model.exact import register_exact_functions
from crossfeed.serving.planning.projection import match_projection

ROWS_SQL = f"""
    SELECT i, ['é', 'Z', '', NULL][i % 4 + 1] AS name, (nullif(i % 7, 3) / 4 - 1)::DECIMAL(12,2) AS amount,
        ['nan', '-0', '0', '1'][i % 4 + 1]::DOUBLE AS ratio, '{"9" * 38}'::DECIMAL(38,0) AS huge,
        ['0.1', '-0', '0', NULL, '-7'][i % 5 + 1]::DOUBLE AS weight
    FROM range(50) t(i)
"""


@pytest.fixture(scope="module")
def database():
    with duckdb.connect(config={"arrow_large_buffer_size": True}) as database:
        register_exact_functions(database)
        yield database


def project_rows(database, sql, row_count):
    rows = database.sql(ROWS_SQL).to_arrow_table().to_batches()[0][50 - row_count :]
    database.register("t", pa.table(rows))
    projection = match_projection(sql)
    return projection and projection.evaluate(rows)


@pytest.mark.parametrize("row_count", [0, 1, 50])
@pytest.mark.parametrize(
    "sql",
    [
        "SELECT r.i FROM temp.t r ORDER BY r.name DESC NULLS FIRST, r.amount, r.i DESC LIMIT 30 OFFSET 1",
        "SELECT r.i::HUGEINT::VARCHAR, r.amount::DECIMAL(38,4) FROM temp.t r WHERE i > 0",
        "SELECT numeric_round(amount::VARCHAR, 1)::DECIMAL(38,1), 7 FROM temp.t r",
        "SELECT r.name, sum(amount), max(i) FROM temp.t r GROUP BY r.name ORDER BY r.name DESC",
        "SELECT coalesce(sum(i), 0)::BIGINT, sum(amount), min(name), max(name) FROM temp.t r",
        "SELECT numeric_add(a::VARCHAR, b::VARCHAR) FROM (SELECT i, amount FROM temp.t r LIMIT 9) s(a, b)",
        "SELECT i, weight / 3, if(NOT isfinite(weight), 5, weight) FROM temp.t r ORDER BY r.weight DESC, r.i",
    ],
)
def test_result_equals_duckdbs(database, sql, row_count):
    columns = project_rows(database, sql, row_count)
    assert columns == [column.combine_chunks() for column in database.sql(sql).to_arrow_table().columns]


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT sum(huge) FROM temp.t r",
        "SELECT amount::BIGINT FROM temp.t r",
        "SELECT amount::DECIMAL(9,1) FROM temp.t r",
        "SELECT amount::VARCHAR::DECIMAL(9,1) FROM temp.t r",
        "SELECT huge::VARCHAR::DECIMAL(38,2) FROM temp.t r",
        "SELECT huge::DECIMAL(38,2) FROM temp.t r",
        "SELECT i::VARCHAR::DECIMAL(2,1) FROM temp.t r",
        "SELECT huge::BIGINT FROM temp.t r",
        "SELECT max(ratio) FROM temp.t r",
        "SELECT i FROM temp.t r ORDER BY r.ratio",
        "SELECT if(NOT isfinite(ratio), 5, ratio) FROM temp.t r",
        "SELECT weight / i FROM temp.t r",
        "SELECT name AS i FROM temp.t r ORDER BY i",
        "SELECT DISTINCT name FROM temp.t r",
        "SELECT sum(DISTINCT amount) FROM temp.t r",
        "SELECT sum(amount) FILTER (WHERE i > 3) FROM temp.t r",
        "SELECT sum(amount) OVER () FROM temp.t r",
        "SELECT sum(amount) FROM temp.t r GROUP BY ROLLUP (name)",
        "SELECT name FROM temp.t r GROUP BY name HAVING sum(i) > 0",
    ],
)
def test_query_whose_result_could_differ_is_declined(database, sql):
    assert project_rows(database, sql, 50) is None
