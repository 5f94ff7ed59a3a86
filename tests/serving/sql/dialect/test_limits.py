"""A query's memory and its calls of PostgreSQL stay within the limits that the manual states."""

import psycopg
import pytest

from crossfeed.serving.sql.templates import fallback_runner
from tests.serving.gateway import load_view
from tests.serving.sql.dialect.test_query_structures import check_equal_answers

pytestmark = pytest.mark.integration


@pytest.mark.parametrize("stop", ["9000000000000", "(SELECT max(id) * 9000000000000 FROM typed)"])
def test_series_in_from_is_streamed(unsharded_gateway, stop):
    with unsharded_gateway.connect() as connection:
        connection.execute("SET statement_timeout = '1s'")
        with pytest.raises(psycopg.errors.QueryCanceled):
            connection.execute(f"SELECT count(*) FROM typed JOIN generate_series(1, {stop}) s(id) USING (id)")


@pytest.mark.parametrize("arguments", ["1, 10000001", "id, id + 100000", "-9223372036854775807, id"])
def test_long_series_in_the_select_list_is_refused(unsharded_gateway, arguments):
    with (
        unsharded_gateway.connect() as connection,
        pytest.raises(psycopg.errors.ProgramLimitExceeded, match="FROM"),
    ):
        connection.execute(f"SELECT generate_series({arguments}) FROM typed WHERE id = 1")


def test_streamed_series_has_the_rows_of_postgres(reference, any_gateway):
    queries = [
        "SELECT id, n, index FROM typed, generate_series(i2, 3) WITH ORDINALITY s(n, index)",
        "SELECT id, n FROM typed LEFT JOIN generate_series(1, i2) n ON n % 2 = 0",
        "SELECT id, (SELECT sum(n) FROM generate_series(i2, i8 % 9) n) FROM typed",
        "SELECT n FROM generate_series(0, (SELECT max(id) + 2 FROM typed)) n EXCEPT SELECT id FROM typed",
        "SELECT count(*) > 0 FROM (SELECT 1 FROM generate_series(1, 2 + random()::int) LIMIT 9) s, typed",
    ]
    check_equal_answers(reference, any_gateway, queries)


def test_arguments_that_have_left_the_cache_count_once(unsharded_gateway, monkeypatch):
    monkeypatch.setattr(fallback_runner, "MAX_ROW_COUNT", 6000)
    monkeypatch.setattr(fallback_runner, "_MAX_CACHE_BYTES", 100_000)
    load_view(unsharded_gateway.database, "names", "SELECT i, 'name ' || i AS name FROM range(20000) t(i)")
    sql = "SELECT count(*) FROM names WHERE initcap('name ' || (i + length(name) * 0) % {}) = 'Name 7'"
    with unsharded_gateway.connect() as connection:
        assert connection.execute(sql.format(5000)).fetchone() == (4,)
        with pytest.raises(psycopg.errors.ProgramLimitExceeded):
            connection.execute(sql.format(7000))


def test_long_series_of_one_input_row_has_the_rows_of_postgres(reference, any_gateway):
    queries = [
        f"SELECT count(*), sum(n) FROM ({sql}) s(n)"
        for sql in (
            "SELECT generate_series(min(id), max(id) + 150000) FROM typed",
            "SELECT generate_series(min(id), max(id) + 150000) FROM typed EXCEPT SELECT id FROM typed",
            "SELECT generate_series(1, (SELECT max(id) + 150000 FROM typed))",
        )
    ]
    check_equal_answers(reference, any_gateway, queries)


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT generate_series(min(id), 11000000) FROM typed",
        "SELECT generate_series(min(id), 150000) FROM typed GROUP BY id",
        "SELECT generate_series(min(id), 150000) FROM typed GROUP BY GROUPING SETS ((), ())",
        "SELECT s.* FROM typed t, LATERAL (SELECT generate_series(min(id), 150000), t.id FROM typed) s",
        "SELECT min(id), ARRAY(SELECT generate_series(id, 150000) FROM typed) FROM typed",
        "SELECT generate_series(generate_series(min(id), 9), 150000) FROM typed",
    ],
)
def test_long_series_beside_an_aggregate_is_refused(unsharded_gateway, sql):
    message = "is limited to|Nested UNNEST"
    with unsharded_gateway.connect() as connection, pytest.raises(psycopg.Error, match=message):
        connection.execute(sql)
