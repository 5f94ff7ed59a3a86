"""What a session gets from the private PostgreSQL, and the choice of a dialect."""

import asyncio
import datetime
from concurrent.futures import ThreadPoolExecutor
from decimal import Decimal

import asyncpg
import duckdb
import psycopg
import pytest
from psycopg import errors

from crossfeed.model.schema import Column
from crossfeed.model.types import SourceType
from crossfeed.serving.sql.postgres.front_end import FrontEnd
from tests.serving.gateway import (
    FREIGHT_SQL,
    Gateway,
    build_status,
    compute_view_rows,
    load_view,
    replace_view,
)

pytestmark = pytest.mark.integration

DIVISION_SQL = "SELECT order_id / 2 FROM freight WHERE order_id = 7"


def fetch_value(connection, sql, *parameters):
    [(value,)] = connection.execute(sql, parameters or None).fetchall()
    return value


def test_session_chooses_its_dialect(connection):
    assert fetch_value(connection, DIVISION_SQL) == 3
    with pytest.raises(errors.SyntaxError, match=r"SET crossfeed\.dialect = 'duckdb'"):
        connection.execute("FROM freight")
    with connection.transaction():
        connection.execute("SET LOCAL crossfeed.dialect = 'DuckDB'")
        assert fetch_value(connection, DIVISION_SQL) == 3.5
    assert fetch_value(connection, DIVISION_SQL) == 3
    with pytest.raises(errors.InvalidParameterValue):
        connection.execute("SET crossfeed.dialect = 'mysql'")


def test_dialect_of_the_connection_overrides_the_user_and_the_gateway(tmp_path):
    users = {"mo": {"password": "a"}, "public": {"password": "a", "dialect": "postgres"}}
    with Gateway(tmp_path, dialect="duckdb", users=users) as gateway:
        load_view(gateway.database, "freight", FREIGHT_SQL)
        for user, options, expected in [
            ("mo", "", 3.5),
            ("public", "", 3),
            ("public", "-c crossfeed.dialect=duckdb", 3.5),
        ]:
            with gateway.connect(user=user, password="a", options=options) as connection:
                connection.execute("RESET ALL")
                assert fetch_value(connection, DIVISION_SQL) == expected
                assert fetch_value(connection, "SELECT current_user") == user


def test_duckdb_dialect_has_catalogs_and_parameter_types(shared_gateway):
    async def run_queries():
        connection = await asyncpg.connect(
            shared_gateway.url, server_settings={"crossfeed.dialect": "duckdb"}
        )
        assert await connection.fetchval("SELECT relnatts FROM pg_class WHERE relname = $1", "freight") == 4
        assert await connection.fetchval("SELECT order_id / 2 FROM freight WHERE order_id = $1", 7) == 3.5
        sql = "FROM freight SELECT order_id WHERE tier = ANY($1) AND day > $2::date ORDER BY ALL LIMIT $3"
        assert await connection.fetchval(sql, ["gold"], datetime.date(2024, 1, 1), 1) == 3
        await connection.close()

    asyncio.run(run_queries())


def test_prepare_and_execute(connection):
    connection.execute(
        "PREPARE pick (numeric(5, 1), int[]) AS SELECT count(*) FROM freight "
        "WHERE amount > $1 AND order_id = ANY($2) AND tier = $3"
    )
    assert fetch_value(connection, "EXECUTE pick(3.74, ARRAY[0, 3, 4, 6], lower('GOLD'))") == 2
    assert connection.execute("EXECUTE pick(NULL, '{3}', 'gold')", binary=True).fetchall() == [(0,)]
    with pytest.raises(errors.SyntaxError, match="wrong number of parameters"):
        connection.execute("EXECUTE pick(1)")
    with pytest.raises(errors.DuplicatePreparedStatement):
        connection.execute("PREPARE pick AS SELECT 1")
    with pytest.raises(errors.UndefinedColumn):
        connection.execute("PREPARE other AS SELECT missing FROM freight")
    connection.execute("DEALLOCATE pick")
    with pytest.raises(errors.InvalidSqlStatementName):
        connection.execute("EXECUTE pick(1, '{}', '')")


def test_transaction_has_one_start_time(connection):
    queries = [
        "SELECT now()",
        "SELECT max(now()) FROM freight",
        "SELECT CURRENT_TIMESTAMP AS current_date",
        "SELECT now FROM (SELECT pg_catalog.now()) t",
        "SELECT transaction_timestamp() FROM crossfeed.views LIMIT 1",
        "SELECT localtimestamp(6) AT TIME ZONE 'UTC'",
    ]
    times = []
    for _ in range(2):
        with connection.transaction():
            [time] = {fetch_value(connection, sql) for sql in queries}
            times.append(time)
    assert times[0] < times[1] < fetch_value(connection, queries[1])


@pytest.mark.parametrize("source", ["", "FROM freight LIMIT 1"])
def test_literal_for_the_current_time_is_not_cached(connection, source):
    sql = f"SELECT 'now'::timestamptz {source}"
    assert fetch_value(connection, sql) < fetch_value(connection, sql)
    sql = f"SELECT %s::timestamptz {source}"
    assert fetch_value(connection, sql, "now") < fetch_value(connection, sql, "now")


@pytest.mark.parametrize("source", ["", "FROM freight LIMIT 1"])
def test_clock_words_and_age_use_the_start_of_the_transaction(request, source, monkeypatch):
    monkeypatch.setattr(FrontEnd, "begin_transaction", lambda _: "2024-02-29 20:00:00.5+00")
    connection = request.getfixturevalue("connection")
    connection.execute("SET TimeZone = 'Asia/Kolkata'")
    expected_texts = {
        "'now'::timestamptz": "2024-03-01 01:30:00.5+05:30",
        "timestamp(0) ' NOW '": "2024-03-01 01:30:01",
        "'é now ' || 'now'::text::time": "é now 01:30:00.5",
        "'now'::timetz": "01:30:00.5+05:30",
        "'yesterday 10:00'::timestamp": "2024-02-29 10:00:00",
        "'{today,now}'::date[]": "{2024-03-01,2024-03-01}",
        "'[today,tomorrow)'::daterange": "[2024-03-01,2024-03-02)",
        "age(timestamp '2024-01-01')": "2 mons",
        "age(now())": "-01:30:00.5",
    }
    for sql, expected in expected_texts.items():
        assert fetch_value(connection, f"SELECT ({sql})::text {source}") == expected
    assert fetch_value(connection, f"SELECT %s::date::text {source}", "tomorrow") == "2024-03-02"


@pytest.mark.parametrize(
    "condition",
    [
        "('no' || 'w')::timestamptz = now()",
        "CAST(CAST('n' AS varchar) || 'OW' AS timestamp(6)) = localtimestamp",
        "pg_catalog.timestamptz(reverse('won')) = now()",
        "(('no' || 'w')::timestamptz::text::timestamptz, ('to' || 'day')::date) = (now(), current_date)",
        "string_to_array('no' || 'w', ',')::timestamptz[] = ARRAY[now()]",
        "('[no' || 'w,)')::tstzrange = tstzrange(now(), NULL)",
        "(2024 || '-01-31')::date = date '2024-01-31' AND nullif('a', 'a')::date IS NULL",
        "w::timestamptz = now() FROM reverse('won') w ORDER BY CAST(w AS timestamptz) = now()",
        "DISTINCT ('no' || 'w')::timestamptz = now()",
        "w::timestamptz = now() FROM reverse('won') w GROUP BY w::timestamptz",
        "('n' || w)::timestamptz = now() FROM lower('OW') w GROUP BY ('n' || w)::timestamptz",
        "DISTINCT CAST(w AS time) = localtime FROM reverse('won') w ORDER BY CAST(w AS time) = localtime",
        "w::timestamptz = now() FROM (SELECT w::timestamptz FROM reverse('won') w) s ORDER BY 1",
        "ARRAY[concat('no', 'w'), now(), (ARRAY['n', 'é'])[1] || 'ow']::timestamptz[] <@ ARRAY[now()]",
    ],
)
def test_word_computed_without_a_view_has_the_time_of_the_transaction(connection, condition):
    with connection.transaction():
        connection.execute("SELECT now()")
        assert fetch_value(connection, f"SELECT {condition}") is True


@pytest.mark.parametrize(
    "template",
    [
        "SELECT d::date FROM {} GROUP BY d::date",
        "SELECT DISTINCT CAST(d AS date) FROM {} ORDER BY CAST(d AS date)",
        "SELECT DISTINCT ON (d::date) d::date FROM {}",
        "SELECT CAST(d AS date) FROM {} ORDER BY days.d::date LIMIT 1",
        "SELECT least(days.d::date, max(u.d::date)) FROM {}, (SELECT now()) u(d) GROUP BY days.d::date",
        "SELECT (array_agg(DISTINCT d::date ORDER BY d::date))[1] FROM {}",
        "SELECT (ARRAY[d, d]::date[])[1] FROM {} LIMIT 1",
    ],
)
def test_computed_cast_that_postgres_merges_or_moves_is_accepted(connection, template):
    sql = template.format("(VALUES ('2024-01-31'), ('2024-01-31')) days(d)")
    assert str(fetch_value(connection, sql)) == "2024-01-31"


@pytest.mark.parametrize(
    "source",
    [
        """json_to_record('{"day": "WORD"}') r(day date)""",
        """json_populate_record(NULL::freight, '{"day": "WORD"}')""",
        """json_value('"WORD"', '$' RETURNING date) day""",
        """json_table('{"day": "WORD"}', '$' COLUMNS (day date))""",
    ],
)
def test_word_in_a_document_that_is_read_as_a_date_is_refused(connection, source):
    sql = f"SELECT day FROM {source}"
    assert str(fetch_value(connection, sql.replace("WORD", "2024-01-31"))) == "2024-01-31"
    with pytest.raises(psycopg.errors.FeatureNotSupported, match="today"):
        connection.execute(sql.replace("WORD", "today"))


def test_computed_cast_that_postgres_merges_with_another_spelling_is_refused(connection):
    with pytest.raises(psycopg.errors.FeatureNotSupported, match="spelling"):
        connection.execute("SELECT w::timestamptz FROM reverse('won') w GROUP BY CAST(w AS timestamptz)")


@pytest.mark.parametrize("text_sql", ["word", "lower('TODAY')"])
def test_computed_clock_word_is_refused(connection, text_sql):
    with pytest.raises(errors.FeatureNotSupported, match="computed text"):
        connection.execute(f"SELECT {text_sql}::date FROM (VALUES ('today')) words(word), freight")


@pytest.mark.parametrize("source", ["", "FROM freight LIMIT 1"])
def test_settings_apply_to_their_session_only(shared_gateway, connection, source):
    sql = f"SELECT '1/2/2024'::date::text, '2024-01-01 00:00+00'::timestamptz::text {source}"
    with shared_gateway.connect() as other:
        other.execute("SET DateStyle = ISO, DMY; SELECT set_config('TimeZone', 'Asia/Tokyo', false)")
        for _ in range(2):
            assert other.execute(sql).fetchone() == ("2024-02-01", "2024-01-01 09:00:00+09")
            assert connection.execute(sql).fetchone() == ("2024-01-02", "2024-01-01 00:00:00+00")


def test_search_path_resolves_names(connection):
    connection.execute('SET search_path = "$user", crossfeed')
    assert fetch_value(connection, "SELECT count(*) FROM positions WHERE view_name = 'freight'") == 1
    with pytest.raises(errors.UndefinedTable):
        connection.execute("TABLE freight")
    assert fetch_value(connection, "SHOW server_version_num").startswith("18")


@pytest.mark.parametrize(
    ("sql", "sqlstate"),
    [
        ("SELECT query_to_xml('SELECT count(*) FROM freight', true, true, '')", "42501"),
        ("SELECT table_to_xml('freight', true, true, '')", "42501"),
        ("SELECT * FROM ts_stat('SELECT tier::tsvector FROM freight')", "42501"),
        ("SELECT count(*) FROM freight, pg_class", "0A000"),
        ("SELECT set_config('TimeZone', tier, false) FROM freight", "0A000"),
        ("SELECT FROM freight", "0A000"),
        ("SELECT ctid FROM freight", "42703"),
    ],
)
def test_query_is_never_answered_from_the_empty_tables(connection, sql, sqlstate):
    with pytest.raises(psycopg.Error) as raised:
        connection.execute(sql)
    assert raised.value.sqlstate == sqlstate


def test_transaction_keeps_the_columns_of_its_snapshot(gateway):
    with gateway.connect(autocommit=False) as pinned, gateway.connect() as other:
        assert fetch_value(pinned, "SELECT max(amount) FROM freight") == Decimal("1248.75")
        load_view(gateway.database, "freight", "SELECT 'a' AS amount, 7 AS order_id", version=2)
        load_view(gateway.database, "added", "SELECT 1 AS a")
        oid = fetch_value(other, "SELECT 'added'::regclass::oid")

        def run_queries(connection):
            return {
                fetch_value(connection, f"SELECT max(amount) AS a{index} FROM freight") for index in range(20)
            }

        with ThreadPoolExecutor() as pool:
            assert list(pool.map(run_queries, [pinned, other])) == [{Decimal("1248.75")}, {"a"}]
        assert fetch_value(other, "SELECT 'added'::regclass::oid") == oid


def test_columns_keep_their_source_types(gateway):
    _, rows = compute_view_rows("VALUES ('Spring', 'low', '19.90'), ('FALL', 'high', '0.125')")
    with gateway.connect() as connection:
        for labels in [("low", "high"), ("low", "medium", "high")]:
            types = [SourceType("citext"), SourceType("enum", "priority", labels), SourceType("numeric")]
            columns = [
                Column(name, "VARCHAR", source_type) for name, source_type in zip("abc", types, strict=True)
            ]
            replace_view(gateway.database, build_status("typed"), columns, 2, [rows])
            sql = "SELECT count(*) FILTER (WHERE a = 'SPRING'), max(b)::text, sum(c) FROM typed"
            assert connection.execute(sql, binary=True).fetchone() == (1, "high", Decimal("20.025"))
            assert fetch_value(connection, "SELECT enum_range(NULL::priority)::text[]") == list(labels)


def test_names_that_postgres_reserves_or_truncates(gateway):
    load_view(gateway.database, "boxes", "SELECT 1 AS xmin, 3 AS xmax")
    load_view(gateway.database, "colliding", f"SELECT 1 AS {'a' * 63}1, 2 AS {'a' * 63}2")
    load_view(gateway.database, "Mixed", "SELECT 1 AS a")
    with gateway.connect() as connection:
        assert fetch_value(connection, "SELECT xmax - xmin FROM boxes") == 2
        with pytest.raises(errors.UndefinedTable, match='write "Mixed"'):
            connection.execute("TABLE Mixed")


@pytest.mark.parametrize(
    ("sql", "expected", "other_expected"),
    [
        ("'1/2/2024'::text::date", "2024-01-02", "2024-02-01"),
        ("'{1/2/2024}'::date[]", "{2024-01-02}", "{2024-02-01}"),
        ("(order_id || '/2/2024')::date", "2024-01-02", "2024-02-01"),
        ("pg_input_is_valid('13/' || order_id || '/2024', 'date')", "false", "true"),
        ("'crossfeed.views'::regclass", "crossfeed.views", "views"),
    ],
)
def test_input_function_uses_the_settings_of_its_session(
    shared_gateway, connection, sql, expected, other_expected
):
    sql = f"SELECT ({sql})::text FROM freight WHERE order_id = 1"
    with shared_gateway.connect() as other:
        other.execute("SET DateStyle = ISO, DMY; SET search_path = crossfeed, public")
        assert fetch_value(other, sql) == other_expected
    assert fetch_value(connection, sql) == expected


@pytest.mark.parametrize("argument", ["tier", "order_id::text"])
def test_function_results_beyond_the_size_limit_are_refused(connection, argument):
    with pytest.raises(errors.ProgramLimitExceeded, match="repeat"):
        connection.execute(f"SELECT max(length(repeat({argument}, 60000))) FROM freight")


def test_sum_of_doubles_that_overflows_is_an_error(gateway):
    sql = "SELECT range::DOUBLE AS small, range * 1e200 AS large, 1e308 - range * 1e300 AS huge"
    load_view(gateway.database, "numbers", f"{sql} FROM range(9000)")
    with gateway.connect() as connection:
        for call in ("sum(huge)", "avg(large)", "sum(huge) OVER ()"):
            with pytest.raises(errors.NumericValueOutOfRange):
                connection.execute(f"SELECT {call} FROM numbers")
        assert fetch_value(connection, "SELECT sum(large) FROM numbers") == pytest.approx(4.04955e207)
        (scan,) = connection.execute("EXPLAIN SELECT avg(small * 2) FROM numbers").fetchone()
        assert "by the kernel" in scan


def test_null_is_not_in_an_empty_subquery(gateway):
    load_view(gateway.database, "numbers", "SELECT nullif(range, 0) AS number FROM range(9000)")
    sql = "SELECT count(*) FROM numbers WHERE number NOT IN (SELECT number FROM numbers WHERE number < 0)"
    with gateway.connect() as connection:
        assert fetch_value(connection, sql) == 9000


def test_view_that_no_scan_replaces_is_an_error(gateway):
    load_view(gateway.database, "numbers", "FROM range(3)")
    with pytest.raises(duckdb.Error, match="this use of a view"):
        gateway.database.open_cursor().execute("SELECT count(*) FROM numbers").fetchall()


def test_aggregates_that_differ_in_the_sign_of_a_zero_stay_apart(connection):
    sql = """SELECT array_agg(order_id * float8 '0')::text, array_agg(order_id * -float8 '0')::text
        FROM freight WHERE order_id = 1"""
    assert connection.execute(sql).fetchone() == ("{0}", "{-0}")


def test_txid_current_is_callable_in_duckdbs_dialect(duckdb_connection):
    sql = "SELECT txid_current()"
    assert fetch_value(duckdb_connection, sql) <= fetch_value(duckdb_connection, sql)
