"""Faults of queries that docs/known-issues.md lists."""

import psycopg
import pytest

from crossfeed.serving.admission import Cancellation
from crossfeed.serving.errors import SqlError
from crossfeed.serving.node_state import NodeField
from crossfeed.serving.store.key_index import KeyIndex
from crossfeed.serving.watchdog import MemoryGrowthLimit
from tests.serving.gateway import ENDLESS_ROWS, Gateway
from tests.serving.shards import ShardedGateway

pytestmark = pytest.mark.integration


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="DuckDB does not count one value")
@pytest.mark.parametrize(
    "expression",
    [
        "strlen(repeat('x', 300000) || i)",
        "strlen(list_reduce(range(i, i + 17)::VARCHAR[], lambda text, item: text || text))",
        "strlen(printf('%' || (300000 + i) || 'd', i))",
        "strlen(repeat('x', 300000 + i))" + " + i" * 100,
    ],
    ids=["operator", "list_reduce", "computed_format", "deep_query"],
)
def test_concatenation_just_beyond_the_memory_limit_is_refused(tmp_path, monkeypatch, expression):
    # The watchdog can cancel the query only after the vector is built, and only if it polls in time.
    monkeypatch.setattr("crossfeed.serving.watchdog.POLL_INTERVAL_SECONDS", 3600)
    sql = f"SELECT sum({expression}) FROM range(2000) t(i)"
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


@pytest.mark.xfail(strict=True, raises=psycopg.ProgrammingError, reason="DuckDB reads it as a fraction")
def test_mode_accepts_an_extremum_of_constants(connection):
    sql = "SELECT mode() WITHIN GROUP (ORDER BY greatest(1, 2)) FROM freight"
    assert connection.execute(sql).fetchall() == [(2,)]


@pytest.mark.xfail(strict=True, raises=psycopg.errors.QueryCanceled, reason="the whole join is sorted")
@pytest.mark.parametrize(
    "join",
    [f"LEFT JOIN ({ENDLESS_ROWS.replace(',', ' CROSS JOIN')})", f"JOIN (SELECT FROM {ENDLESS_ROWS}) s"],
    ids=["outer_join", "subquery"],
)
def test_window_over_a_series_that_leads_a_join_streams(connection, join):
    connection.execute("SET statement_timeout = '1s'")
    sql = f"SELECT row_number() OVER () FROM generate_series(1, 10) k {join} ON true LIMIT 1"
    assert connection.execute(sql).fetchall() == [(1,)]


@pytest.mark.xfail(strict=True, raises=psycopg.errors.DivisionByZero, reason="a guard repeats its operand")
@pytest.mark.parametrize(
    "guard",
    [
        "order_id > (SELECT min(order_id) FROM freight)",
        "order_id > random()",
        f"strpos('0{'x' * 10_000}', order_id::text) = 0",
    ],
    ids=["subquery", "volatile_call", "long_text"],
)
def test_operand_that_an_unrepeatable_one_excludes_causes_no_error(connection, guard):
    sql = f"SELECT {guard} AND 100 / order_id > 9 FROM freight"
    assert connection.execute(sql).fetchall().count((True,)) == 10


@pytest.mark.xfail(strict=True, raises=psycopg.NotSupportedError, reason="the whole document is checked")
def test_clock_word_outside_the_path_of_a_date_is_ignored(connection):
    document = '{"day": "2024-01-01", "note": "today"}'
    sql = f"SELECT JSON_VALUE('{document}', '$.day' RETURNING date)::text"
    assert connection.execute(sql).fetchall() == [("2024-01-01",)]


def test_key_index_of_a_loading_view_is_no_growth_of_a_query(tmp_path):
    with Gateway(tmp_path, memory_limit="512MB") as gateway:
        limit, query, key_index = MemoryGrowthLimit(gateway.database), Cancellation(), KeyIndex(1)
        query.admitted_at = 1.0
        for row_count in (0, 200_000_000):
            key_index.clear_rows(row_count)  # Its pages are never touched, so they take no memory.
            gateway.database.node_state.values[NodeField.WRITER_BYTES] = key_index.byte_count
            limit.check_queries([query], 2**28)
    query.raise_if_canceled()
