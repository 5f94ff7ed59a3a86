import decimal
import random

import duckdb
import pyarrow as pa
import pytest

from crossfeed.model.errors import ConfigError, DataError, LogGapError
from tests.sources.postgres.database import create_postgres_source

pytestmark = [pytest.mark.integration, pytest.mark.slow]

TYPE_DEFINITIONS = """
CREATE EXTENSION hstore; CREATE TYPE mood AS ENUM ('sad', 'très bien'); CREATE TYPE pair AS (n int, m mood);
CREATE DOMAIN amount AS numeric(6,2); CREATE DOMAIN price AS amount
"""
# PostgreSQL type, DuckDB type, and values. A value is text that both parse, or a pair of texts.
CASES = [
    ("boolean", "BOOLEAN", ["true", "false"]),
    ("smallint", "SMALLINT", ["-32768", "32767"]),
    ("integer", "INTEGER", ["-2147483648", "2147483647", "0"]),
    ("bigint", "BIGINT", ["-9223372036854775808", "9223372036854775807"]),
    ("oid", "UINTEGER", ["4294967295"]),
    ("real", "FLOAT", ["NaN", "Infinity", "-1.5"]),
    ("double precision", "DOUBLE", ["NaN", "-Infinity", "1e-300", "0.1"]),
    ("numeric(12,2)", "DECIMAL(12,2)", ["0", "-0.01", "9999999999.99", "10000"]),
    ("numeric(38)", "DECIMAL(38,0)", ["9" * 38, "-" + "9" * 38, "1" + "0" * 37]),
    ("numeric(6,6)", "DECIMAL(6,6)", ["0.000099"]),
    ("numeric(50,30)", "VARCHAR", [("1.5", "1.5" + "0" * 29)]),
    ("numeric(78)", "VARCHAR", [str(2**256)]),
    ("numeric", "VARCHAR", ["-0.000000000000000000010", "1" + "0" * 40, "0", "0.00", "19.90"]),
    ("numeric", "VARCHAR", ["NaN", "Infinity", "-Infinity"]),
    ("numeric[]", "DECIMAL(38,18)[]", [("{1.5}", "[1.5]")]),
    ("inet", "VARCHAR", ["10.0.0.1", "2001:db8::/32"]),
    ("money", "VARCHAR", ["$1,234.50"]),
    ("int4range", "VARCHAR", ["[1,5)", "empty"]),
    ("tstzmultirange", "VARCHAR", [("{[2020-01-01 01:00+01,)}", '{["2020-01-01 00:00:00+00",)}')]),
    ("timetz", "VARCHAR", ["12:00:00+05:45"]),
    ("point", "VARCHAR", ["(0.1,2)"]),
    ("inet[]", "VARCHAR", ["{10.0.0.1,NULL}", "{}"]),
    ("int[][]", "VARCHAR", ["{{1},{2}}"]),
    ("aclitem", "VARCHAR", ["postgres=r/postgres"]),
    ("hstore", "VARCHAR", ['"a"=>"é", "b"=>NULL', ""]),
    ("pair", "VARCHAR", ['(1,"très bien")', "(,)"]),
    ("text", "VARCHAR", ["", " a ", "Grüße 日本語 🚚", "x" * 3_000_000]),
    ("varchar(5)", "VARCHAR", ["ab "]),
    ("char(5)", "VARCHAR", [" é", "", "a\t"]),
    ("bytea", "BLOB", ["", ("\\x00ff27", "\\x00\\xFF\\x27")]),
    ("date", "DATE", ["1969-12-31", "infinity", "-infinity", ("4713-01-01 BC", "4713-01-01 (BC)")]),
    ("time", "TIME", ["00:00:00", "23:59:59.999999", "24:00:00"]),
    ("timestamp", "TIMESTAMP", ["1999-12-31 23:59:59.999999", "infinity", "-infinity"]),
    ("timestamptz", "TIMESTAMP WITH TIME ZONE", ["2024-03-31 02:30:00.5+05:45", "infinity", "-infinity"]),
    ("interval", "INTERVAL", ["14 months -3 days 1 microsecond", "-100 hours", "0 seconds"]),
    ("uuid", "UUID", ["00112233-4455-6677-8899-aabbccddeeff"]),
    ("json", "JSON", ['{"a" : [1,  "é"]}', "null"]),
    ("jsonb", "JSON", [('{"b":1,"a":2}', '{"a": 2, "b": 1}')]),
    ("mood", "VARCHAR", ["très bien"]),
    ("price", "DECIMAL(6,2)", ["12.34"]),
    ("int[]", "INTEGER[]", [("{1,NULL,3}", "[1, NULL, 3]"), ("{}", "[]")]),
    (
        "text[]",
        "VARCHAR[]",
        [('{"a,b"," ","NULL",NULL,"it\'s",""}', "['a,b', ' ', 'NULL', NULL, 'it\\'s', '']")],
    ),
    ("numeric(6,2)[]", "DECIMAL(6,2)[]", [("{1.5}", "[1.50]")]),
    ("float8[]", "DOUBLE[]", [("{NaN,0.1}", "[nan, 0.1]")]),
    ("mood[]", "VARCHAR[]", [("{sad}", "[sad]")]),
    ("price[]", "DECIMAL(6,2)[]", [("{2}", "[2]")]),
    ("bytea[]", "BLOB[]", [("{abc}", "[abc]")]),
    ("jsonb[]", "VARCHAR[]", [('{"[1, 2]","null",NULL}', "['[1, 2]', 'null', NULL]")]),
    ("interval[]", "INTERVAL[]", [("{1 day,NULL}", "[1 day, NULL]")]),
    (
        "timestamptz[]",
        "TIMESTAMP WITH TIME ZONE[]",
        [("{2020-01-01 00:00+01}", "['2019-12-31 23:00:00+00']")],
    ),
    ("uuid[]", "UUID[]", [("{" + "a" * 32 + "}", "[" + "a" * 32 + "]")]),
]


def read_both_paths(database, insert_rows):
    """Return the rows that `insert_rows` adds to `samples`, from the log and from backfill."""
    table = database.describe("samples")
    with database.replicate(table) as replica:
        insert_rows()
        head, parts = replica.session.fetch_head(), []
        while True:
            batch = replica.session.read_log(0.02)
            parts.extend(changes.rows for changes in batch.changes.values())
            if batch.checkpoint and batch.checkpoint.position.log_offset >= head:
                break
        [descriptor] = replica.session.plan_backfill(table, batch.checkpoint)
        return pa.concat_tables(parts), replica.session.read_chunk(table, descriptor).rows


def test_log_and_backfill_decode_every_type_to_the_expected_value(database):
    database.execute(TYPE_DEFINITIONS)
    definitions = ", ".join(f"c{index} {case[0]}" for index, case in enumerate(CASES))
    database.execute(f"CREATE TABLE samples (id int PRIMARY KEY, {definitions})")
    row_count = 1 + max(len(values) for _, _, values in CASES)
    columns = [
        [value if isinstance(value, tuple) else (value, value) for value in [*values, *[None] * row_count]]
        for _, _, values in CASES
    ]

    def insert_rows():
        for row in range(row_count):
            values = [row, *(column[row][0] for column in columns)]
            database.execute(f"INSERT INTO samples VALUES ({', '.join(['%s'] * len(values))})", values)

    table = database.describe("samples")
    assert [column.type for column in table.columns[1:]] == [sql_type for _, sql_type, _ in CASES]
    with duckdb.connect() as connection:
        connection.execute("SET TimeZone = 'UTC'")
        for rows in read_both_paths(database, insert_rows):
            assert rows.schema == table.arrow_schema
            rows.validate()
            connection.register("decoded", rows)
            for index, (postgres_type, sql_type, _) in enumerate(CASES):
                actual = connection.sql(f"SELECT c{index}::VARCHAR FROM decoded ORDER BY id").fetchall()
                expected = [
                    connection.execute(f"SELECT ?::VARCHAR::{sql_type}::VARCHAR", [text]).fetchall()[0]
                    for _, text in columns[index][:row_count]
                ]
                assert actual == expected, postgres_type


def test_numeric_scale_may_be_negative_or_exceed_the_precision(database):
    database.require_version(15)
    database.execute("CREATE TABLE samples (id numeric(3,-2) PRIMARY KEY, value numeric(2,6))")
    assert [column.type for column in database.describe("samples").columns] == [
        "DECIMAL(5,0)",
        "DECIMAL(6,6)",
    ]
    with database.replicate("samples") as replica:
        database.execute("INSERT INTO samples VALUES (99900, 0.000099)")
        database.assert_replicated(replica)


def test_key_of_an_extension_type_is_loaded_in_ranges(database):
    database.execute("CREATE EXTENSION ltree; CREATE TABLE samples (path ltree PRIMARY KEY, n int)")
    database.execute("INSERT INTO samples SELECT ('a.n' || n)::ltree, n FROM generate_series(1, 25000) n")
    with database.replicate("samples", chunk_row_count=5000) as replica:
        database.execute("UPDATE samples SET path = path || 'b'")
        database.assert_replicated(replica)


@pytest.mark.parametrize(
    "statement", ["ALTER TYPE pair ADD ATTRIBUTE x int", "ALTER TYPE mood RENAME VALUE 'sad' TO 'low'"]
)
def test_ddl_that_changes_the_text_of_a_composite_is_a_gap(database, statement):
    database.execute(f"{TYPE_DEFINITIONS}; CREATE TABLE samples (id int PRIMARY KEY, value pair[])")
    with database.replicate("samples") as replica:
        database.execute(statement)
        with pytest.raises(LogGapError, match="column 'value'"):
            replica.catch_up()


def test_random_numerics_are_exact(database):
    scales, generator = [0, 1, 2, 3, 4, 5, 17, 37, 38], random.Random(2)
    definitions = ", ".join(f"s{scale} numeric(38,{scale})" for scale in scales)
    database.execute(f"CREATE TABLE samples (id int PRIMARY KEY, {definitions})")

    def generate_value(scale):
        digits = "".join(generator.choices("0000123456789", k=generator.randint(1, 38)))
        return decimal.Decimal(f"{generator.choice('+-')}{digits}e-{scale}")

    expected = [(key, *map(generate_value, scales)) for key in range(500)]

    def insert_rows():
        with database.connection.cursor().copy("COPY samples FROM STDIN") as copy:
            for row in expected:
                copy.write_row(row)

    for rows in read_both_paths(database, insert_rows):
        assert [tuple(row.values()) for row in rows.sort_by("id").to_pylist()] == expected


@pytest.mark.parametrize(
    ("postgres_type", "value"),
    [
        ("numeric(5,2)", "NaN"),
        ("numeric[]", "{Infinity}"),
        ("numeric[]", "{1e20}"),
        ("numeric[]", "{1e-19}"),
        ("timestamp", "294276-01-01"),
        ("interval", "infinity"),
        ("interval", "-infinity"),
        ("int[]", "{{1},{2}}"),
        ("int[]", "[0:1]={1,2}"),
    ],
)
def test_value_without_an_exact_equivalent_stops_both_paths(database, postgres_type, value):
    database.execute(f"CREATE TABLE samples (id int PRIMARY KEY, value {postgres_type})")
    with database.replicate("samples") as replica:
        database.execute("INSERT INTO samples VALUES (1, %s)", [value])
        with pytest.raises(DataError, match="column 'value' of table 'samples' cannot be read"):
            replica.catch_up()
    with pytest.raises(DataError, match="column 'value' of table 'samples'"), database.replicate("samples"):
        pass


def test_invalid_text_in_an_sql_ascii_database_stops_capture(create_database):
    database = create_database("ENCODING SQL_ASCII TEMPLATE template0")
    database.create_orders()
    with database.replicate("orders") as replica:
        database.execute("UPDATE orders SET note = convert_from('\\xff', 'SQL_ASCII') WHERE id = 1")
        with pytest.raises(DataError, match="invalid byte sequence"):
            replica.catch_up()


def test_unsupported_columns_are_reported_and_do_not_affect_the_others(database):
    database.require_version(18)
    database.execute("""
        CREATE TABLE samples (id int PRIMARY KEY,
            virtual int GENERATED ALWAYS AS (id + 1) VIRTUAL,
            stored int GENERATED ALWAYS AS (id * 2) STORED)""")
    description = database.source.describe_table(["samples"])
    assert list(description.unsupported_columns) == ["virtual"]
    with database.replicate("samples") as replica:
        database.execute("INSERT INTO samples VALUES (4)")
        replica.catch_up()
        assert replica.rows["samples"] == {(4,): {"id": 4, "stored": 8}}


def test_declared_type_replaces_the_default_one_of_a_numeric_column(database):
    database.execute("CREATE TABLE samples (id int PRIMARY KEY, ratio numeric)")
    database.execute("INSERT INTO samples VALUES (1, 1 / 3.0)")

    def declare_columns(**columns):
        database.source = create_postgres_source(database.url, tables={"samples": {"columns": columns}})

    declare_columns(ratio="decimal(38, 28)")
    with database.replicate("samples") as replica:
        database.execute("INSERT INTO samples VALUES (2, 1 / 30000.0)")
        database.assert_replicated(replica)
    for columns in ({"ratio": "DOUBLE"}, {"id": "DECIMAL(9,0)"}, {"absent": "DECIMAL(9,0)"}):
        declare_columns(**columns)
        with pytest.raises(ConfigError, match="declare only numeric columns"):
            database.describe("samples")


def test_unused_column_that_is_still_declared_can_be_dropped(database):
    database.execute("CREATE TABLE samples (id int PRIMARY KEY, ratio numeric)")
    declarations = {"samples": {"columns": {"ratio": "DECIMAL(38,28)"}}}
    database.source = create_postgres_source(database.url, tables=declarations)
    with database.replicate(database.describe("samples").select_columns([])) as replica:
        database.execute("ALTER TABLE samples DROP ratio; INSERT INTO samples VALUES (1)")
        replica.reopen()
        database.assert_replicated(replica)
