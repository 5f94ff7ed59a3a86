"""No query reaches a known fault of DuckDB."""

import itertools
from collections import Counter

import psycopg
import pytest

from crossfeed.model.private_database import Optimizer, open_database
from tests.duckdb_faults import FAULTY_CONDITIONS
from tests.serving.gateway import load_view

pytestmark = pytest.mark.integration


def fetch_rows(gateway, sql, time_zone="UTC"):
    with gateway.connect() as connection:
        connection.execute(f"SET crossfeed.dialect = 'duckdb'; SET TimeZone = '{time_zone}'")
        return connection.execute(sql).fetchall()


@pytest.mark.parametrize("condition", FAULTY_CONDITIONS.values(), ids=FAULTY_CONDITIONS)
def test_condition_selects_the_right_rows(gateway, condition):
    load_view(gateway.database, "items", f"FROM (VALUES {condition.format_rows()}) t(id, x)")
    rows = fetch_rows(gateway, f"SELECT id FROM items WHERE {condition.sql} ORDER BY id")
    assert [row_id for (row_id,) in rows] == condition.expected_ids
    rows = fetch_rows(gateway, f"SELECT id, {condition.sql} FROM items ORDER BY id")
    assert [row_id for row_id, is_true in rows if is_true] == condition.expected_ids


def test_truncated_hour_before_a_clock_change_lasts_one_hour(gateway):
    sql = "SELECT TIMESTAMPTZ '2024-11-03 04:30+00' + to_hours(i) AS moment FROM range(3) t(i)"
    load_view(gateway.database, "events", sql)
    sql = "SELECT count(*) FROM events WHERE date_trunc('hour', moment) = '2024-11-03 00:00'"
    assert fetch_rows(gateway, sql, "America/New_York") == [(1,)]


@pytest.mark.parametrize("negative_zero", ["-0e0", "'-0.0'::DOUBLE", "-0.0::DOUBLE"])
def test_aggregates_that_differ_in_the_sign_of_a_zero_stay_apart(gateway, negative_zero):
    load_view(gateway.database, "items", "SELECT 1::DOUBLE AS x")
    sql = f"SELECT first(x * 0e0)::VARCHAR, first(x * {negative_zero})::VARCHAR FROM items"
    assert fetch_rows(gateway, sql) == [("0.0", "-0.0")]


def test_semi_join_on_two_inequalities_keeps_nulls(gateway):
    sql = "SELECT i % 13 AS a, i % 11 AS b, nullif(i % 3, 0) AS c FROM range(60) t(i)"
    load_view(gateway.database, "items", sql)
    rows = [(i % 13, i % 11, i % 3 or None) for i in range(60)]
    expected = {
        left
        for left, right in itertools.product(rows, rows)
        if left[0] < right[0] and left[1] > right[1] and None in (left[2], right[2])
    }
    sql = """SELECT * FROM items l SEMI JOIN items r
        ON l.a < r.a AND l.b > r.b AND (l.c IS NULL OR r.c IS NULL)"""
    assert Counter(fetch_rows(gateway, sql)) == Counter(expected)


def test_distinct_aggregate_over_duplicate_empty_grouping_sets():
    """Here DuckDB is wrong without its `grouping_sets` pass."""
    with open_database(Optimizer.SAFE, threads=1) as database:
        sql = "SELECT count(DISTINCT range) FROM range(5) GROUP BY GROUPING SETS ((), ())"
        assert database.sql(sql).fetchall() == [(5,), (5,)]


def test_qualified_date_sub_cannot_bypass_its_macro(gateway):
    sql = "SELECT {}('day', DATE '2024-01-01', DATE '2024-01-03')"
    assert fetch_rows(gateway, sql.format("main.date_sub")) == [(2,)]
    for name in ("system.main.date_sub", "SYSTEM.datesub"):
        with pytest.raises(psycopg.errors.InsufficientPrivilege):
            fetch_rows(gateway, sql.format(name))


def test_table_scan_skips_no_rows_by_the_bounds_of_date_sub():
    condition = FAULTY_CONDITIONS["date_sub at the end of a month"]
    with open_database(Optimizer.SAFE, threads=1) as database:
        database.execute(f"CREATE TABLE t AS FROM (VALUES {condition.format_rows()}) t(id, x), range(100000)")
        assert database.execute(f"SELECT count(*) FROM t WHERE {condition.sql}").fetchall() == [(100000,)]
