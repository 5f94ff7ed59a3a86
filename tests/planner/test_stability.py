"""Which expressions count as stable, and the results that running views rely on.

If a release of DuckDB changes one of `RECORDED_RESULTS`, a delete no longer undoes its insert. Remove that
construct from `planner/stability.py`, and mark the stored plans that use it as outdated.
"""

import duckdb
import pytest

from crossfeed.model.private_database import open_private_database
from crossfeed.planner.stability import STABLE_FUNCTIONS
from tests.planner.catalog import plan_sql

ARGUMENTS = """SELECT -7 AS i, 2.5::DECIMAL(5,2) AS d, 1234567890123456789.0123::DECIMAL(38,4) AS wide,
    2.5::DOUBLE AS f, 0.285::DOUBLE AS g, 'aé%' AS s, TIMESTAMPTZ '2024-12-31 23:30:00+00' AS t"""
RECORDED_RESULTS = {
    "[i + d, i - d, i * d]": "[-4.50, -9.50, -17.50]",
    "[i / 2, i // 2, i % 2, d % 2, d // 2, d / 3]": "[-3.5, -3.0, -1.0, 0.5, 1.25, 0.8333333333333334]",
    "[f / 0, f % 2, d * g, wide * g, wide + g]": (
        "[inf, 0.5, 0.7124999999999999, 3.5185184868518515e+17, 1.2345678901234568e+18]"
    ),
    "[abs(i), ceil(-d), floor(-d), round(-d), trunc(-d), round(wide, 3)]": (
        "[7.000, -2.000, -3.000, -3.000, -2.000, 1234567890123456789.012]"
    ),
    "[ceil(-f), floor(-f), round(f), round(-f), trunc(-f), round(g, 2)]": (
        "[-2.0, -3.0, 3.0, -3.0, -2.0, 0.28]"
    ),
    "[f::INTEGER, (f + 1)::INTEGER, d::INTEGER, (-d)::BIGINT, true::INTEGER]": "[2, 4, 3, -3, 1]",
    "[g::DECIMAL(5,2), (-g)::DECIMAL(5,2), wide::DECIMAL(38,2)]": "[0.28, -0.28, 1234567890123456789.01]",
    "[wide::DOUBLE, 9007199254740993::DOUBLE, g::FLOAT::DOUBLE]": (
        "[1.2345678901234568e+18, 9007199254740992.0, 0.2849999964237213]"
    ),
    "[d::VARCHAR, (d - 3)::VARCHAR, i::HUGEINT::VARCHAR, true::VARCHAR]": "[2.50, -0.50, -7, true]",
    "[greatest(i, NULL), least(i, NULL), nullif(i, -7), greatest(f, 'NaN')]": "[-7.0, -7.0, NULL, nan]",
    "[signbit(-f * 0), starts_with(s, 'aé'), ends_with(s, '%'), s ~~ 'a_%', s !~~ '_', s > 'az']": (
        "[true, true, true, true, true, true]"
    ),
    "[length(s), year(t), quarter(t), month(t), day(t), hour(t), date_part('isoyear', t)]": (
        "[3, 2024, 4, 12, 31, 23, 2025]"
    ),
    "[date_trunc('week', t), date_trunc('century', t), t::DATE, t::TIMESTAMP]": (
        "['2024-12-30 00:00:00+00', '2000-01-01 00:00:00+00', '2024-12-31 00:00:00+00', '2024-12-31 23:30"
        ":00+00']"
    ),
    "[t + to_years(1), t + to_months(2), t + to_days(1), t + to_hours(1), t + to_minutes(30)]": (
        "['2025-12-31 23:30:00+00', '2025-02-28 23:30:00+00', '2025-01-01 23:30:00+00', '2025-01-01 00:30"
        ":00+00', '2025-01-01 00:00:00+00']"
    ),
}


@pytest.mark.parametrize(("sql", "expected"), RECORDED_RESULTS.items())
def test_result_equals_the_recorded_one(sql, expected):
    with open_private_database() as database:
        assert database.sql(f"SELECT ({sql})::VARCHAR FROM ({ARGUMENTS})").fetchall() == [(expected,)]


@pytest.mark.parametrize(
    ("valid", "invalid", "other"),
    [
        ("1::DECIMAL(38,0)", "'1e37'", "2::DECIMAL(38,10)"),
        ("'1'", "'x'", "2"),
        ("DATE '2020-01-01'", "'5000000-01-01'", "TIMESTAMP '2021-01-01'"),
    ],
)
def test_implicit_cast_under_or_fails_in_a_large_batch_too(valid, invalid, other):
    """DuckDB tries another order of operands after 25 vectors, unless it knows that one of them can fail."""
    rows = f"SELECT if(range = 60000, {invalid}, {valid}) AS x, {other} AS y, true AS b FROM range(70000)"
    with open_private_database() as database:
        relation = database.from_arrow(database.sql(rows).to_arrow_table().combine_chunks())
        assert relation.project("CASE WHEN b OR x = y THEN 1 END").to_arrow_table().num_rows == 70000
        with pytest.raises(duckdb.ConversionException):
            relation.project("CASE WHEN x = y OR b THEN 1 END").to_arrow_table()


def test_each_stable_function_has_a_recorded_result():
    text = " ".join(RECORDED_RESULTS)
    assert [name for name in STABLE_FUNCTIONS if f"{name}(" not in text and f" {name} " not in text] == []


@pytest.mark.parametrize(
    ("key", "is_streamed"),
    [
        ("CAST(created_at AS DATE)", True),
        ("date_trunc('month', created_at + INTERVAL 1 DAY)", True),
        ("CASE WHEN status IN ('a', 'b') OR parent_id > 5 THEN amount * 2 END", True),
        ("amount * 2 BETWEEN 1 AND 5", True),
        ("lower(status)", False),
        ("CAST(reference AS INTEGER)", False),
        ("hash(status)", False),
        ("timezone('Europe/Paris', created_at)", False),
        ("created_at > '2030-01-01 00:00 Europe/Paris'", False),
        ("parent_id > 5 AND parent_id * parent_id > 9", False),
        ("amount BETWEEN 0 AND parent_id * 2", False),
    ],
)
def test_input_of_an_aggregate_is_stored_unless_it_is_stable(key, is_streamed):
    plan = plan_sql(f"SELECT {key} AS k, sum(amount) AS total FROM erp.orders GROUP BY ALL")
    assert plan.stages[0].is_streamed == is_streamed
