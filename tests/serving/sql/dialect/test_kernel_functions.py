"""Functions that the kernel computes, and the text of doubles, against PostgreSQL."""

import itertools

import psycopg
import pytest

from tests.serving.gateway import load_view
from tests.serving.sql.dialect.test_query_structures import check_equal_answers

pytestmark = pytest.mark.integration

ROWS_SQL = """
    SELECT i AS id, (nullif(i, 7) * 2.5 - 3000)::DECIMAL(12,2) AS amount, (i % 9 + 1)::INTEGER AS quantity,
        (i % 801 / 8)::DOUBLE AS weight, 1e9::DOUBLE + i % 3 AS altitude,
        TIMESTAMPTZ '1969-12-25 00:00Z' + to_microseconds(i // 2 * 3600000000 - i % 2) AS created_at,
        ((hash(i) % 999999)::DOUBLE - 5000) * pow(10, i % 580 - 290) AS magnitude,
        pow(2, i % 90)::DOUBLE AS power
    FROM range(3000) t(i)
"""
QUOTIENTS = ["amount / 5", "amount / 0.75", "amount / quantity", "extract(epoch FROM created_at) / 86400"]
KERNEL_QUERIES = [
    *(
        f"SELECT {function.format(quotient)} * 5, count(*) FROM samples GROUP BY 1"
        for function, quotient in itertools.product(
            ["floor({})", "ceil({})", "trunc({})", "round({})", "round({}, 1)"], QUOTIENTS
        )
    ),
    "SELECT floor(weight / 25) * 25, sum((id - 900) / quantity) FROM samples GROUP BY 1",
    "SELECT id / 700, sum((id - 900) % quantity) FROM samples GROUP BY 1",
    "SELECT quantity, max(weight / quantity), stddev(weight), var_pop(weight) FROM samples GROUP BY 1",
    "SELECT id, stddev_samp(weight), stddev_pop(weight) FROM samples WHERE id < 5 GROUP BY 1",
]


@pytest.fixture(scope="module")
def gateway(reference, unsharded_gateway):
    reference.load_view("samples", ROWS_SQL)
    load_view(unsharded_gateway.database, "samples", ROWS_SQL)
    return unsharded_gateway


def test_kernel_has_the_answers_of_postgres(reference, gateway):
    check_equal_answers(reference, gateway, KERNEL_QUERIES)
    with gateway.connect() as connection:
        plans = {sql: connection.execute(f"EXPLAIN {sql}".encode()).fetchone()[0] for sql in KERNEL_QUERIES}
    assert [sql for sql, plan in plans.items() if "aggregated by the kernel" not in plan] == []


def test_variance_of_nearly_equal_values_keeps_its_digits(gateway):
    with gateway.connect() as connection:
        [(variance,)] = connection.execute("SELECT var_pop(altitude) FROM samples").fetchall()
    assert variance == pytest.approx(2 / 3, rel=1e-6)


@pytest.mark.parametrize("function", ["var_pop", "stddev_pop"])
@pytest.mark.parametrize("value", ["NaN", "Infinity"])
def test_variance_of_one_value_that_is_not_finite_is_an_error(gateway, function, value):
    """PostgreSQL's is NaN, and DuckDB's 0."""
    sql = f"SELECT {function}(CASE WHEN id = 1 THEN '{value}'::float8 ELSE id END) FROM samples WHERE id = "
    with gateway.connect() as connection:
        assert connection.execute(f"{sql}2").fetchall() == [(0,)]
        with pytest.raises(psycopg.errors.NumericValueOutOfRange):
            connection.execute(f"{sql}1")


def test_doubles_have_the_text_of_postgres(reference, gateway):
    def fetch_texts(connection):
        result = connection.execute("SELECT magnitude, power, power::text FROM samples ORDER BY id").pgresult
        return [result.get_value(row, column) for row in range(result.ntuples) for column in range(3)]

    with reference.connect() as expected, gateway.connect() as actual:
        assert fetch_texts(actual) == fetch_texts(expected)
