"""Faults of queries that the README lists as known issues."""

import psycopg
import pytest

from crossfeed.serving.admission import Cancellation
from crossfeed.serving.errors import SqlError
from crossfeed.serving.watchdog import MemoryGrowthLimit
from tests.serving.gateway import Gateway
from tests.serving.shards import ShardedGateway


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="DuckDB does not count one value")
def test_concatenation_beyond_the_memory_limit_is_refused(tmp_path, monkeypatch):
    # The watchdog can cancel the query only after the vector is built, and only if it polls in time.
    monkeypatch.setattr("crossfeed.serving.watchdog.POLL_INTERVAL_SECONDS", 3600)
    sql = "SELECT sum(strlen(repeat('x', 300000) || i)) FROM range(2000) t(i)"
    with (
        Gateway(tmp_path, memory_limit="512MB", dialect="duckdb") as gateway,
        gateway.connect() as connection,
        pytest.raises(psycopg.Error),
    ):
        connection.execute(sql)


@pytest.mark.xfail(strict=True, raises=psycopg.NotSupportedError, reason="a FETCH computes later rows too")
def test_expression_of_a_half_read_cursor_follows_a_new_time_zone(connection):
    connection.execute("BEGIN; DECLARE c CURSOR FOR SELECT 'epoch'::timestamptz::text FROM freight; FETCH c")
    connection.execute("SET TimeZone = 'Asia/Tokyo'")
    assert connection.execute("FETCH c").fetchone() == ("1970-01-01 09:00:00+09",)


@pytest.mark.xfail(strict=True, raises=psycopg.NotSupportedError, reason="a row value has no field types")
@pytest.mark.parametrize(("field_type", "time_zone"), [("text", "Asia/Tokyo"), ("timestamptz", "Etc/UTC")])
def test_started_cursor_returns_a_row_value_that_a_new_time_zone_preserves(connection, field_type, time_zone):
    sql = f"SELECT ROW('2024-01-01 10:00:00+00'::{field_type}) FROM generate_series(1, 3)"
    connection.execute(f"SET TimeZone = 'UTC'; BEGIN; DECLARE c CURSOR FOR {sql}; FETCH c")
    connection.execute(f"SET TimeZone = '{time_zone}'")
    assert connection.execute("FETCH c").fetchone() == (("2024-01-01 10:00:00+00",),)


@pytest.mark.xfail(strict=True, raises=psycopg.DataError, reason="a scan applies HAVING only to columns")
def test_computed_group_that_having_removes_causes_no_error_in_duckdbs_dialect(tmp_path):
    with ShardedGateway(tmp_path, 2, dialect="duckdb") as gateway, gateway.connect() as connection:
        gateway.load_view("codes", "SELECT ['1', 'x'][i % 2 + 1] AS code FROM range(100) t(i)")
        sql = "SELECT sum(code::INTEGER) FROM codes GROUP BY upper(code) HAVING upper(code) <> 'X'"
        assert connection.execute(sql).fetchall() == [(50,)]


@pytest.mark.xfail(strict=True, raises=psycopg.errors.QueryCanceled, reason="the whole series is sorted")
def test_limit_ends_a_large_series(connection):
    connection.execute("SET statement_timeout = '2s'")
    sql = f"SELECT g, (SELECT count(*) FROM freight) FROM generate_series(1, {10**15}) g LIMIT 1"
    assert connection.execute(sql).fetchall() == [(1, 1000)]


@pytest.mark.xfail(strict=True, raises=SqlError, reason="memory is not measured by query")
def test_late_growth_of_one_query_spares_a_later_query(tmp_path):
    with Gateway(tmp_path, memory_limit="512MB") as gateway:
        limit, growing, constant = MemoryGrowthLimit(gateway.database), Cancellation(), Cancellation()
        growing.admitted_at, constant.admitted_at = 1.0, 2.0
        for process_bytes in (2**30, 2**32):
            limit.check_queries([growing, constant], process_bytes)
    constant.raise_if_canceled()


@pytest.mark.xfail(strict=True, raises=psycopg.DataError, reason="the bound is computed in the key's type")
def test_range_bound_may_exceed_the_type_of_its_key(connection):
    frame = "ORDER BY n RANGE BETWEEN CURRENT ROW AND 1 FOLLOWING"
    sql = f"SELECT count(*) OVER ({frame}) FROM (SELECT 2147483647 AS n FROM freight LIMIT 1) t"
    assert connection.execute(sql).fetchall() == [(1,)]
