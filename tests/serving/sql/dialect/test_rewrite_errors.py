"""The planner's rules and the finisher neither add an error to PostgreSQL's answer, nor remove one.

Each case is a query with a `{}`, the text that triggers the mistake, and a control that does not.
"""

import pytest

from tests.serving.gateway import load_view
from tests.serving.sql.dialect.reference import Verdict, compare_query

pytestmark = [pytest.mark.integration, pytest.mark.slow]

JOIN = "freight f JOIN customers c ON f.customer_id = c.customer_id"
WIDE_ROWS_SQL = """
    SELECT i, (i || repeat('7', 35))::DECIMAL(38,0) AS huge, i * 150000000000000007 AS large
    FROM range(1, 41) t(i)
"""


def list_verdicts(reference, gateway, queries):
    with reference.connect() as expected, gateway.connect() as actual:
        return [compare_query(expected, actual, sql).verdict for sql in queries]


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT id FROM (SELECT * FROM typed WHERE {}) s WHERE id < 2147483647 + 1",
        "WITH s AS (SELECT * FROM typed WHERE id > 1 AND {}) SELECT id FROM s WHERE b AND id = 1 / 0",
        f"SELECT count(*) FROM {JOIN} AND {{}} WHERE f.order_id = 1 / 0",
        "SELECT id FROM (SELECT * FROM typed WHERE {}) s WHERE id = 1 / 0 + (SELECT min(id) FROM variants)",
    ],
)
def test_false_constant_guards_no_constant_of_another_clause(reference, any_gateway, sql):
    queries = map(sql.format, ["1 = 1", "1 = 2"])
    assert list_verdicts(reference, any_gateway, queries) == [Verdict.BOTH_FAILED] * 2


@pytest.mark.parametrize(
    "sql",
    [
        f"SELECT count(*) FROM {JOIN} WHERE ({{0}} <> 0 AND amount > 100 / {{0}} AND country = 'NO') "
        "OR (tier = 'gold' AND country = 'PT')",
        "SELECT count(*) FROM freight f JOIN customers c ON ({0} > 0 AND f.order_id = 100 / {0} AND "
        "is_express) OR ({0} < 0 AND f.order_id = 100 / {0})",
        "SELECT count(*) FROM (SELECT * FROM typed WHERE {0} <> 0) s WHERE id = (SELECT {0} / min(i2 * {0}) "
        "FROM variants)",
    ],
)
def test_constant_guards_the_rest_of_its_branch(reference, any_gateway, sql):
    assert list_verdicts(reference, any_gateway, map(sql.format, [5, 0])) == [Verdict.EQUAL] * 2


@pytest.mark.parametrize(
    "sql",
    [
        "WITH s AS MATERIALIZED (SELECT id, {} n FROM typed) SELECT CASE WHEN id < 0 THEN 1 / n END FROM s",
        "WITH s AS (SELECT id, {} AS n FROM typed) SELECT CASE WHEN id < 0 THEN 1 / a.n END "
        "FROM s a JOIN s b USING (id)",
    ],
)
def test_constant_of_a_materialized_cte_is_not_folded_in_its_reader(reference, any_gateway, sql):
    assert list_verdicts(reference, any_gateway, map(sql.format, [1, 0])) == [Verdict.EQUAL] * 2


def test_unread_constant_fails_only_in_a_materialized_cte(reference, any_gateway):
    sql = "WITH s AS {} (SELECT id, 1 / 0 FROM typed) SELECT id FROM s a JOIN s b USING (id)"
    queries = map(sql.format, ["NOT MATERIALIZED", "MATERIALIZED", ""])
    assert list_verdicts(reference, any_gateway, queries) == [Verdict.EQUAL, *[Verdict.BOTH_FAILED] * 2]


def test_cast_to_a_larger_scale_does_not_wrap_around(reference, unsharded_gateway):
    reference.load_view("wide", WIDE_ROWS_SQL)
    load_view(unsharded_gateway.database, "wide", WIDE_ROWS_SQL)
    for expression, expected_verdict in [
        ("huge::numeric(38,1)", Verdict.EQUAL),
        ("large::numeric(38,19)", Verdict.EQUAL),
        ("huge::numeric(38,5)", Verdict.BOTH_FAILED),
        ("large::numeric(38,25)", Verdict.BOTH_FAILED),
    ]:
        queries = [f"SELECT {expression} FROM wide WHERE i = {key}" for key in range(1, 41)]
        assert set(list_verdicts(reference, unsharded_gateway, queries)) == {expected_verdict}


@pytest.mark.parametrize("level_count", [2, 20])
def test_chain_of_computing_ctes_is_not_refused(reference, any_gateway, level_count):
    """Templates repeat their operands, so the SQL of one merged expression would double at each level."""
    ctes = [
        f"c{index + 1} AS (SELECT round(n2 / nullif(i4, 0), 2) AS n2, i4 FROM c{index})"
        for index in range(level_count)
    ]
    sql = f"WITH c0 AS (SELECT * FROM typed), {', '.join(ctes)} SELECT n2 FROM c{level_count}"
    assert list_verdicts(reference, any_gateway, [sql]) == [Verdict.EQUAL]


@pytest.mark.parametrize(
    "operand", [1, pytest.param(0, marks=pytest.mark.xfail(strict=True, raises=AssertionError))]
)
@pytest.mark.parametrize(
    "sql",
    [
        "SELECT id FROM typed WHERE id >= 0 OR id = (SELECT 1 / (min(id) + {}) FROM variants)",
        "SELECT EXISTS (SELECT 1 / {} FROM typed)",
        "SELECT i8 > n4::numeric(38,30) FROM typed WHERE i8 * {} < 4",
    ],
)
def test_query_that_postgres_answers_is_not_refused(reference, unsharded_gateway, sql, operand):
    """These are known issues."""
    assert list_verdicts(reference, unsharded_gateway, [sql.format(operand)]) == [Verdict.EQUAL]
