"""Faults of queries that the README lists as known issues."""

import psycopg
import pytest

from tests.serving.gateway import Gateway
from tests.serving.shards import ShardedGateway


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="DuckDB does not count one value")
def test_value_beyond_the_memory_limit_is_refused(tmp_path):
    sql = "SELECT strlen(repeat('x', n)) FROM (VALUES (600000000), (1)) sizes(n)"
    with (
        Gateway(tmp_path, memory_limit="512MB", dialect="duckdb") as gateway,
        gateway.connect() as connection,
        pytest.raises(psycopg.Error),
    ):
        connection.execute(sql)


@pytest.mark.xfail(strict=True, raises=psycopg.DataError, reason="each shard aggregates every group")
def test_group_that_having_removes_causes_no_error_in_duckdbs_dialect(tmp_path):
    with ShardedGateway(tmp_path, 2, dialect="duckdb") as gateway, gateway.connect() as connection:
        gateway.load_view("codes", "SELECT ['1', 'x'][i % 2 + 1] AS code FROM range(100) t(i)")
        sql = "SELECT sum(code::INTEGER) FROM codes GROUP BY code HAVING code <> 'x'"
        assert connection.execute(sql).fetchall() == [(50,)]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="DuckDB's aggregate states drop the sign")
@pytest.mark.parametrize("output", ["DISTINCT ON (tier) ARRAY[zero]", "min(ARRAY[zero])", "sum(zero)"])
def test_negative_zero_keeps_its_sign(connection, output):
    sql = f"SELECT {output} FROM (SELECT tier, -(order_id * 0::float8) AS zero FROM freight) zeros"
    assert "-0" in str(connection.execute(sql).fetchone())


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the function reads the word without a cast")
def test_word_computed_in_a_document_has_the_time_of_the_transaction(connection):
    with connection.transaction():
        sql = "SELECT at = now() FROM json_to_record(json_build_object('at', 'no' || 'w')) r(at timestamptz)"
        assert connection.execute(sql).fetchone() == (True,)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="words are searched in the query's raw text")
def test_word_written_with_an_escape_has_the_time_of_the_transaction(connection):
    with connection.transaction():
        assert connection.execute(r"SELECT E'n\x6fw'::timestamptz = now()").fetchone() == (True,)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the first FETCH encodes the later rows too")
def test_half_read_cursor_follows_a_new_time_zone(connection):
    connection.execute("BEGIN; DECLARE c CURSOR FOR SELECT timestamptz 'epoch' FROM freight; FETCH c")
    connection.execute("SET TimeZone = 'Asia/Tokyo'")
    assert connection.execute("FETCH c").pgresult.get_value(0, 0) == b"1970-01-01 09:00:00+09"
