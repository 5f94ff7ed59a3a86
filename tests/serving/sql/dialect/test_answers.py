"""A gateway gives the answers of a real PostgreSQL that holds the same rows, or an error.

CROSSFEED_RANDOM_QUERY_COUNT lengthens the random tests.
"""

import itertools
import os

import psycopg
import pytest

from tests.seeds import FIRST_SEED
from tests.serving.gateway import load_view
from tests.serving.sql.dialect.random_queries import QueryGenerator
from tests.serving.sql.dialect.random_sessions import SessionGenerator
from tests.serving.sql.dialect.random_ties import TieGenerator
from tests.serving.sql.dialect.reference import (
    Verdict,
    compare_answers,
    compare_query,
    fetch_answer,
    read_queries,
)

pytestmark = [pytest.mark.integration, pytest.mark.slow]

RANDOM_QUERY_COUNT = int(os.environ.get("CROSSFEED_RANDOM_QUERY_COUNT", "200"))
SEEDS = range(FIRST_SEED, FIRST_SEED + RANDOM_QUERY_COUNT)
TIME_ZONES = ["UTC", "America/New_York"]


def check_queries(reference, gateway, time_zone, queries, max_refused_share):
    with reference.connect() as expected, gateway.connect() as actual:
        for connection in (expected, actual):
            connection.execute(f"SET TimeZone = '{time_zone}'")
        comparisons = [compare_query(expected, actual, sql) for sql in queries]
    reports = {verdict: [str(item) for item in comparisons if item.verdict is verdict] for verdict in Verdict}
    print({verdict.value: len(items) for verdict, items in reports.items()})
    differences = reports[Verdict.DIFFERENT] + reports[Verdict.MISSED_ERROR]
    assert not differences, "\n".join(differences)
    assert len(reports[Verdict.REFUSED]) <= max_refused_share * len(queries), "\n".join(
        reports[Verdict.REFUSED]
    )
    assert len(reports[Verdict.EQUAL]) > len(queries) / 2


@pytest.mark.parametrize("time_zone", TIME_ZONES)
def test_query_has_the_meaning_of_postgres_where_duckdb_has_another(reference, any_gateway, time_zone):
    check_queries(reference, any_gateway, time_zone, read_queries("differences.sql"), max_refused_share=0)


@pytest.mark.parametrize("time_zone", TIME_ZONES)
def test_ordinary_analyst_queries(reference, any_gateway, time_zone):
    check_queries(reference, any_gateway, time_zone, read_queries("analyst_queries.sql"), max_refused_share=0)


@pytest.mark.parametrize("time_zone", TIME_ZONES)
def test_random_queries_over_every_type(reference, any_gateway, time_zone):
    queries = [QueryGenerator(f"{time_zone} {seed}").generate_query() for seed in SEEDS]
    check_queries(reference, any_gateway, time_zone, queries, max_refused_share=0.03)


def test_random_queries_over_equal_values_that_differ_in_text(reference, any_gateway):
    queries = [TieGenerator(seed).generate_query() for seed in SEEDS[::2]]
    check_queries(reference, any_gateway, "UTC", queries, max_refused_share=0.03)


def test_random_sessions(reference, unsharded_gateway):
    failures = []
    with reference.connect() as expected, unsharded_gateway.connect() as actual:
        expected.prepare_threshold = actual.prepare_threshold = None
        for seed in SEEDS[::4]:
            statements = list(SessionGenerator(seed).generate_statements())
            for index, sql in enumerate(statements):
                answers = [fetch_answer(connection, sql) for connection in (expected, actual)]
                comparison = compare_answers("; ".join(statements[: index + 1]), *answers, is_ordered=True)
                if comparison.verdict not in (Verdict.EQUAL, Verdict.BOTH_FAILED):
                    failures.append(str(comparison))
                    break
    assert not failures, "\n".join(failures)


@pytest.mark.parametrize(
    "expression",
    [
        "id / 0",
        "n2 / 0",
        "round(n2 / 0, 1)",
        "f8 / 0",
        "t::int",
        "t::numeric",
        "to_date(t, 'YYYY')",
        "sqrt(f8)",
    ],
)
def test_error_has_the_state_of_postgres(reference, any_gateway, expression):
    with reference.connect() as expected, any_gateway.connect() as actual:
        errors = [
            fetch_answer(item, f"SELECT max({expression}) FROM typed").error for item in (expected, actual)
        ]
    assert errors[0][:5] == errors[1][:5]
    assert "Python" not in errors[1]


def test_function_without_template_is_limited_by_its_distinct_arguments(unsharded_gateway):
    sql = "SELECT count(to_hex({})) FROM freight a, freight b WHERE b.order_id < 600"
    with unsharded_gateway.connect() as connection:
        with pytest.raises(
            psycopg.errors.ProgramLimitExceeded, match=r"to_hex\(int8\) is limited to 1,000,000"
        ):
            connection.execute(sql.format("a.order_id * 1000 + b.order_id"))
        assert connection.execute(sql.format("a.order_id + b.order_id")).fetchall() == [(1_200_000,)]


def test_overflow_check_does_not_keep_float_arithmetic_from_the_kernel(unsharded_gateway):
    with unsharded_gateway.connect() as connection:
        plan = connection.execute("EXPLAIN SELECT sum(weight * order_id - weight) FROM freight").fetchall()
    assert "aggregated by the kernel" in str(plan)


def test_sums_of_quotients_of_every_magnitude(reference, unsharded_gateway):
    types = {"a": (12, 2), "b": (18, 0), "c": (18, 17), "d": (4, 0), "e": (38, 9), "f": (9, 5)}
    columns = [
        f"""if(hash(i, '{name}') % 41 = 0, NULL, (1 - 2 * (hash('{name}' || i) % 2)::INT)::DECIMAL(1,0)
        * left(
            ['{"9" * 38}', '{10**37}', '{5 * 10**37}', md5_number(i || '{name}')::VARCHAR]
            [least(i % 9, 3) + 1],
            (hash(i || '{name}') % {precision})::INT + 1
        )::DECIMAL(38,0) * {10**-scale:.{scale}f})::DECIMAL({precision},{scale}) AS {name}"""
        for name, (precision, scale) in types.items()
    ]
    sql = f"SELECT i, i % 5 AS few, {', '.join(columns)} FROM range(5000) t(i)"
    reference.load_view("operands", sql)
    load_view(unsharded_gateway.database, "operands", sql)
    queries = [
        template.format(f"{left} / nullif({right}, 0)")
        for left, right in itertools.permutations([*types, "few"], 2)
        for template in (
            "SELECT i / 2, sum({0}), avg({0}) FROM operands GROUP BY 1",
            "SELECT i, sum({0}) OVER (PARTITION BY i) FROM operands WHERE i < 500",
        )
    ]
    queries += [
        "SELECT sum(a / few) FROM operands",
        "SELECT few, avg(a / few) FILTER (WHERE few > 0), avg(coalesce(f / nullif(few, 0), 0)), "
        "sum(CASE WHEN few > 0 THEN a / few ELSE 0 END) FROM operands GROUP BY 1",
    ]
    check_queries(reference, unsharded_gateway, "UTC", queries, max_refused_share=0)
    with unsharded_gateway.connect() as connection:
        plan = connection.execute("EXPLAIN SELECT avg(a / nullif(b, 0)) FROM operands").fetchall()
    assert "aggregated by the kernel" in str(plan)
