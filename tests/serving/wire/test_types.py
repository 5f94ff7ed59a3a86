"""Every type's wire form, in both directions, compared with a real PostgreSQL server."""

import datetime
import decimal
import itertools
import random
import struct
import uuid

import psycopg
import pytest

from crossfeed.testbed.servers import PostgresServer
from tests.serving.gateway import load_view

pytestmark = [pytest.mark.integration, pytest.mark.slow]

TEXTS = [
    "",
    " ",
    "NULL",
    "a,b",
    "q\"uo'te",
    "back\\slash",
    "{x}",
    "tab\tline\n\r",
    "\\.",
    "\\N",
    "é✓😀",
    "à\u2028",
]
# The DuckDB type, the PostgreSQL type, and values in a notation that both read.
CASES = [
    ("BOOLEAN", "bool", ["true", "false"]),
    ("TINYINT", "int2", ["-128", "127"]),
    ("SMALLINT", "int2", ["-32768", "0", "32767"]),
    ("INTEGER", "int4", ["-2147483648", "2147483647"]),
    ("UINTEGER", "int8", ["4294967295"]),
    ("BIGINT", "int8", ["-9223372036854775808", "-1", "9223372036854775807"]),
    ("UBIGINT", "numeric", ["0", "18446744073709551615"]),
    ("HUGEINT", "numeric", ["-" + "9" * 38, "10000", "100000000"]),
    ("DECIMAL(12,2)", "numeric(12,2)", ["0", "-0.01", "10000", "-9999999999.99", "100000000.1"]),
    ("DECIMAL(5,5)", "numeric(5,5)", ["0", "0.00001", "-0.5"]),
    ("DECIMAL(38,10)", "numeric(38,10)", ["9" * 28 + "." + "9" * 10, "-0.0000000001", "10000.0001"]),
    ("FLOAT", "float4", ["0", "-1.5", "0.1", "3e38", "NaN", "Infinity", "-Infinity"]),
    ("DOUBLE", "float8", ["100", "-0.1", "1e-300", "1.7976931348623157e308", "NaN", "Infinity", "-Infinity"]),
    ("VARCHAR", "text", TEXTS),
    ("BLOB", "bytea", ["", "\\x00", "\\xff", "abc"]),
    ("DATE", "date", ["1999-12-31", "0001-01-01", "12345-06-07", "0044-03-15 (BC)", "infinity", "-infinity"]),
    ("TIME", "time", ["00:00:00", "23:59:59.999999", "12:00:00.5", "24:00:00"]),
    (
        "TIMESTAMP",
        "timestamp",
        ["1969-12-31 23:59:59.999999", "0044-03-15 (BC) 01:02:03", "infinity", "-infinity"],
    ),
    (
        "TIMESTAMPTZ",
        "timestamptz",
        ["2024-07-01 12:00:00.25+02", "2100-01-01 00:00:00+00", "infinity", "-infinity"],
    ),
    (
        "INTERVAL",
        "interval",
        [
            "0 seconds",
            "1 day",
            "-1 day",
            "13 months",
            "-14 months 3 days -1.5 seconds",
            "-2 days 100 hours",
            "1 us",
        ],
    ),
    ("UUID", "uuid", ["00000000-0000-0000-0000-000000000001", "ffeeddcc-bbaa-9988-7766-554433221100"]),
    ("JSON", "json", ['{"a":[1,null,"é"]}', "null", '"text"']),
]


@pytest.fixture(scope="module")
def postgres(tmp_path_factory):
    with (
        PostgresServer(tmp_path_factory.mktemp("postgres")) as server,
        psycopg.connect(server.url, autocommit=True) as connection,
    ):
        connection.execute("SET TIME ZONE 'UTC'")
        yield connection


@pytest.fixture(params=["postgres", "duckdb"])
def connection(shared_gateway, request):
    with shared_gateway.connect(options=f"-c crossfeed.dialect={request.param}") as connection:
        yield connection


def build_select(type_name, texts):
    """Return a query with a row per text and a NULL row, and with scalar and array columns."""
    values = [*("'" + text.replace("'", "''") + "'" for text in texts), "NULL"]
    rows = ", ".join(f"({index}, CAST({value} AS {type_name}))" for index, value in enumerate(values))
    return f"""
        SELECT i, v, ARRAY[v, NULL, v] AS a, CASE WHEN i = 0 THEN CAST(ARRAY[] AS {type_name}[]) END AS e
        FROM (VALUES {rows}) t(i, v) ORDER BY i
    """


def fetch_raw(connection, sql, is_binary):
    result = connection.execute(sql, binary=is_binary).pgresult
    columns = range(result.nfields)
    rows = [[result.get_value(row, column) for column in columns] for row in range(result.ntuples)]
    return [result.ftype(column) for column in columns], rows


def copy_out(connection, sql):
    with connection.cursor().copy(sql) as copy:
        return b"".join(copy)


@pytest.mark.parametrize(("duckdb_type", "postgres_type", "texts"), CASES, ids=[case[0] for case in CASES])
def test_stored_values_are_sent_as_postgres_sends_them(
    shared_gateway, connection, postgres, duckdb_type, postgres_type, texts
):
    sql = build_select(duckdb_type, texts)
    # DuckDB cannot read back its own text for a JSON list that has a NULL, so a view cannot carry one.
    if duckdb_type != "JSON":
        load_view(shared_gateway.database, "typed", sql)
        sql = "SELECT * FROM typed ORDER BY i"
    postgres_texts = [text.replace(" (BC)", "") + " BC" if "(BC)" in text else text for text in texts]
    expected_sql = build_select(postgres_type, postgres_texts)
    for is_binary in (False, True):
        assert fetch_raw(connection, sql, is_binary) == fetch_raw(postgres, expected_sql, is_binary)
    for options in ("", "(FORMAT csv, HEADER)", "(FORMAT binary)", "WITH CSV DELIMITER ';' NULL 'NULL'"):
        copy = "COPY ({}) TO STDOUT " + options
        assert copy_out(connection, copy.format(sql)) == copy_out(postgres, copy.format(expected_sql))


@pytest.mark.parametrize(
    ("postgres_type", "texts"), [case[1:] for case in CASES], ids=[case[0] for case in CASES]
)
@pytest.mark.parametrize("is_binary", [False, True])
def test_parameter_in_postgres_wire_form_comes_back_unchanged(
    connection, postgres, postgres_type, texts, is_binary
):
    texts = [text.replace(" (BC)", "") + " BC" if "(BC)" in text else text for text in texts]
    type_oids, rows = fetch_raw(postgres, build_select(postgres_type, texts), is_binary)
    for row in rows:
        result = connection.pgconn.exec_params(
            b"SELECT $1, $2, $3, $4", row, type_oids, [is_binary] * 4, is_binary
        )
        assert [result.get_value(0, column) for column in range(result.nfields)] == row, result.error_message


@pytest.mark.parametrize(("duckdb_type", "postgres_type", "texts"), CASES, ids=[case[0] for case in CASES])
def test_single_column_is_sorted_and_sent_as_in_postgres(
    shared_gateway, postgres, duckdb_type, postgres_type, texts
):
    """Arrow alone finishes such a query, unless one of the values needs DuckDB."""
    texts = texts + {
        "DOUBLE": ["-0", "0.0001", "0.00009", "9999999999.5", "1e10"],
        "TIMESTAMP": ["2020-01-01 10:20:30"],
    }.get(duckdb_type, [])
    load_view(shared_gateway.database, "typed", f"SELECT i, v FROM ({build_select(duckdb_type, texts)})")
    postgres_texts = [text.replace(" (BC)", "") + " BC" if "(BC)" in text else text for text in texts]
    prefix = f"WITH typed AS ({build_select(postgres_type, postgres_texts)}) "
    clauses = [f"WHERE i = {index}" for index in range(len(texts) + 2)]
    if duckdb_type != "JSON":
        clauses += ["ORDER BY v", "ORDER BY v DESC", "ORDER BY v NULLS FIRST LIMIT 2 OFFSET 1", "LIMIT 0"]
    with shared_gateway.connect() as connection:
        for clause, is_binary in itertools.product(clauses, (False, True)):
            sql = f"SELECT v FROM typed {clause}"
            assert fetch_raw(connection, sql, is_binary) == fetch_raw(postgres, prefix + sql, is_binary), sql


@pytest.mark.parametrize("scale", [0, 1, 4, 7, 20])
def test_random_decimals_match_postgres(connection, postgres, scale):
    generator = random.Random(scale)
    numbers = [generator.randint(-9999, 9999) * 10 ** generator.randint(0, 33) for _ in range(200)]
    sql = build_select(
        f"numeric(38,{scale})", [f"{decimal.Decimal(f'{number}e-{scale}'):f}" for number in numbers]
    )
    for is_binary in (False, True):
        assert fetch_raw(connection, sql, is_binary) == fetch_raw(postgres, sql, is_binary)


def test_float_text_is_exact(connection):
    generator = random.Random(1)
    numbers = [struct.unpack("d", generator.randbytes(8))[0] for _ in range(500)] + [1e15, 1e22, -0.0, 5e-324]
    returned = connection.execute("SELECT unnest(%b)", [numbers]).fetchall()
    assert [repr(number) for (number,) in returned] == [repr(number) for number in numbers]


@pytest.mark.parametrize("zone", ["'America/St_Johns'", "'asia/kolkata'", "-8", "'GMT-05:00'"])
def test_timestamp_follows_session_time_zone(connection, postgres, zone):
    sql = "SELECT t, t::date FROM (SELECT '2024-07-01 01:00:00+00'::timestamptz AS t) s"
    assert connection.execute("SHOW TIME ZONE").fetchone() == ("UTC",)
    with connection.transaction(), postgres.transaction():
        connection.execute(f"SET LOCAL TIME ZONE {zone}")
        postgres.execute(f"SET LOCAL TIME ZONE {zone}")
        assert fetch_raw(connection, sql, False) == fetch_raw(postgres, sql, False)
    assert fetch_raw(connection, sql, False) == fetch_raw(postgres, sql, False)


@pytest.mark.parametrize("is_binary", [False, True])
def test_types_without_postgres_equivalent_arrive_as_json_or_text(duckdb_connection, is_binary):
    sql = """
        SELECT {a: 1, b: [NULL, 'x']}, [[1], [2, 3]], MAP {'k': 1.5}, 'b'::ENUM('a', 'b'), NULL,
            '2020-01-01 00:00:00.123456789'::TIMESTAMP_NS, [1, 2]::INTEGER[2], NULL::STRUCT(a INT)
    """
    assert duckdb_connection.execute(sql, binary=is_binary).fetchone() == (
        *({"a": 1, "b": [None, "x"]}, [[1], [2, 3]], {"k": 1.5}, "b", None),
        *("2020-01-01 00:00:00.123456789", [1, 2], None),
    )


def test_interval_longer_than_nanosecond_range_is_exact(connection, postgres):
    sql = "SELECT INTERVAL '-9000000 hours'"
    for is_binary in (False, True):
        assert fetch_raw(connection, sql, is_binary) == fetch_raw(postgres, sql, is_binary)


@pytest.mark.parametrize("placeholder", ["%t", "%b"])
def test_python_values_round_trip(connection, placeholder):
    values = [
        *(
            -(2**70),
            decimal.Decimal("-1.50"),
            "it's; -- $1",
            b"\0\\",
            uuid.UUID(int=7),
            ["a", None, "b c"],
            None,
        ),
        *(datetime.timedelta(days=-1, seconds=5), datetime.datetime(2020, 1, 2, tzinfo=datetime.UTC)),
    ]
    for value in values:
        cast = "::text[]" if isinstance(value, list) else ""
        assert connection.execute(f"SELECT {placeholder}{cast}", [value]).fetchone() == (value,)


def test_cast_to_float_or_numeric_keeps_postgres_precision(connection):
    row = connection.execute("SELECT 16777217::float, CAST(1.23456 AS NUMERIC)").fetchone()
    assert row == (16777217.0, decimal.Decimal("1.23456"))


def test_untyped_parameter_is_not_rounded_to_the_column_type(connection):
    assert connection.execute("SELECT count(*) FROM freight WHERE amount = %s", ["1.251"]).fetchone() == (0,)
    with pytest.raises(psycopg.errors.InvalidTextRepresentation):
        connection.execute("SELECT count(*) FROM freight WHERE order_id = %s", ["1.5"])


@pytest.mark.parametrize("dialect", ["postgres", "duckdb"])
def test_nested_infinity_is_a_json_string(shared_gateway, connection, dialect):
    fields = """low: '-inf'::DOUBLE, rates: ['nan'::FLOAT, 1.5], "NaN": 'a \\"Infinity"', empty: ''"""
    load_view(shared_gateway.database, "limits", f"SELECT {{{fields}}} AS limits")
    connection.execute(f"SET crossfeed.dialect = '{dialect}'")
    expected = {"low": "-Infinity", "rates": ["NaN", 1.5], "NaN": 'a \\"Infinity"', "empty": ""}
    assert connection.execute("SELECT limits FROM limits").fetchone() == (expected,)
