from datetime import UTC, date, datetime
from decimal import Decimal

import pytest
from msgspec.structs import replace

from crossfeed.model.cell_errors import CellError
from crossfeed.model.errors import DataError
from crossfeed.model.predicates import Comparison
from crossfeed.model.types import normalize_type
from crossfeed.sources.clickhouse.diff import TableDiff
from crossfeed.sources.clickhouse.session import ClickHouseSession
from tests.sources.checksum_checks import assert_nothing_is_fetched, read_table
from tests.sources.replica import Replica, describe_with_errors

pytestmark = [pytest.mark.integration, pytest.mark.slow]

UUID = "00112233-4455-6677-8899-aabbccddeeff"
INSTANT = datetime(2020, 6, 1, 3, tzinfo=UTC)
# ClickHouse type, literal, DuckDB type, carried value.
SCALAR_CASES = [
    ("Bool", "true", "BOOLEAN", True),
    ("Int8", "-128", "TINYINT", -128),
    ("UInt8", "255", "UTINYINT", 255),
    ("UInt16", "65535", "USMALLINT", 65535),
    ("UInt32", "4294967295", "UINTEGER", 2**32 - 1),
    ("UInt64", str(2**64 - 1), "UBIGINT", 2**64 - 1),
    ("Int128", str(-(2**127)), "HUGEINT", str(-(2**127))),
    ("UInt128", str(2**128 - 1), "UHUGEINT", str(2**128 - 1)),
    ("BFloat16", "1.5", "FLOAT", 1.5),
    ("Float32", "-inf", "FLOAT", float("-inf")),
    ("Float64", "nan", "DOUBLE", float("nan")),
    ("Decimal(5, 2)", "'-0.05'", "DECIMAL(5,2)", Decimal("-0.05")),
    ("Decimal128(10)", f"'{'9' * 28}.0000000001'", "DECIMAL(38,10)", Decimal(f"{'9' * 28}.0000000001")),
    ("String", r"'貨物 \'\\ 🚚'", "VARCHAR", "貨物 '\\ 🚚"),
    ("FixedString(5)", r"'a\0b'", "VARCHAR", "a\0b"),
    ("Enum8('a, (b' = 3, '{}' = 4)", "'a, (b'", "VARCHAR", "a, (b"),
    ("UUID", f"'{UUID}'", "UUID", UUID),
    ("IPv4", "'192.0.2.1'", "VARCHAR", "192.0.2.1"),
    ("IPv6", "'2001:db8::1'", "VARCHAR", "2001:db8::1"),
    ("JSON", """'{"a": {"b": 1.5}}'""", "JSON", '{"a":{"b":1.5}}'),
    ("Date", "'2149-06-06'", "DATE", date(2149, 6, 6)),
    ("Date", "'1970-01-02'", "DATE", date(1970, 1, 2)),
    ("Date32", "'1900-01-01'", "DATE", date(1900, 1, 1)),
    ("DateTime('Asia/Tokyo')", "'2020-06-01 12:00:00'", "TIMESTAMPTZ", INSTANT),
    (
        "DateTime64(3, 'UTC')",
        "'1950-06-01 03:00:00.001'",
        "TIMESTAMPTZ",
        INSTANT.replace(1950, microsecond=1000),
    ),
    (
        "DateTime64(9, 'Asia/Tokyo')",
        "'2020-06-01 12:00:00.000001'",
        "TIMESTAMPTZ",
        INSTANT.replace(microsecond=1),
    ),
]
OTHER_CASES = [
    ("LowCardinality(Nullable(String))", "'a'", "VARCHAR", "a"),
    ("SimpleAggregateFunction(max, Nullable(Int32))", "7", "INTEGER", 7),
    ("Array(Nullable(String))", "['a,b', NULL, 'NULL']", "VARCHAR[]", "['a,b', NULL, 'NULL']"),
    ("Array(Array(UUID))", f"[['{UUID}'], []]", "UUID[][]", f"[[{UUID}], []]"),
    ("Array(DateTime('UTC'))", "['2020-06-01 03:00:00']", "TIMESTAMPTZ[]", "['2020-06-01 03:00:00+00']"),
    (
        "Map(LowCardinality(String), Array(Date))",
        "{'k': ['2020-01-01']}",
        "MAP(VARCHAR, DATE[])",
        "{k=[2020-01-01]}",
    ),
]


def check_round_trip(database, cases, table_names=("rates",)):
    """Send each value by backfill and by a poll, then delete the rows, which empties their bucket."""
    columns = ", ".join(f"v{index} {case[0]}" for index, case in enumerate(cases))
    literals = ", ".join(case[1] for case in cases)
    database.execute(
        f"CREATE TABLE rates (id Int8, {columns}) ENGINE MergeTree ORDER BY id",
        f"INSERT INTO rates VALUES (1, {literals})",
    )
    with database.follow(table_names) as replica:
        assert [c.type for c in replica.tables["rates"].columns[1:]] == [normalize_type(c[2]) for c in cases]
        database.execute(f"INSERT INTO rates VALUES (2, {literals})")
        replica.catch_up()
        for key in (1, 2):
            values = list(replica.rows["rates"][(key,)].values())[1:]
            assert [str(value) for value in values] == [str(case[3]) for case in cases]
        database.execute("TRUNCATE TABLE rates")
        replica.catch_up()
        assert replica.rows["rates"] == {}


def test_backfill_and_poll_decode_identically(database):
    check_round_trip(database, SCALAR_CASES + OTHER_CASES)


def test_combined_diff_decodes_like_a_backfill(database, monkeypatch):
    """The separate reads find no change, so every change comes from an `AlignmentQuery`."""
    read_changes = ClickHouseSession._read_changes

    def read_unaligned_tables(session, poll):
        session._aligned_digests = {}
        return read_changes(session, poll)

    monkeypatch.setattr(ClickHouseSession, "_read_changes", read_unaligned_tables)
    monkeypatch.setattr(TableDiff, "read_changes", lambda diff: iter(()))
    database.create_rates(1, name="zones")
    nulls = [(f"Nullable({case[0]})", "NULL", case[2], None) for case in SCALAR_CASES]
    check_round_trip(database, SCALAR_CASES + OTHER_CASES + nulls, ["zones", "rates"])


def test_nullable_values(database):
    check_round_trip(database, [(f"Nullable({case[0]})", *case[1:]) for case in SCALAR_CASES])


def test_nulls(database):
    check_round_trip(database, [(f"Nullable({case[0]})", "NULL", case[2], None) for case in SCALAR_CASES])


@pytest.mark.parametrize(
    ("column_type", "literal"), [("String", r"'\xff'"), ("DateTime64(9)", "'2020-01-01 00:00:00.000000001'")]
)
def test_value_that_does_not_fit_is_refused(database, column_type, literal):
    database.execute(f"CREATE TABLE rates (id Int8, value {column_type}) ENGINE MergeTree ORDER BY id")
    with database.follow() as replica:
        database.execute(f"INSERT INTO rates VALUES (1, {literal})")
        with pytest.raises(DataError, match="column 'value' does not fit"):
            replica.catch_up()


@pytest.mark.parametrize(
    ("column_type", "literal", "cause"),
    [
        ("String", r"'\xff'", CellError.INVALID_UTF8),
        ("Array(String)", r"['a', '\xff']", CellError.INVALID_UTF8),
        ("DateTime64(9)", "'2020-01-01 00:00:00.000000001'", CellError.INEXACT),
        (r"Enum8('a' = 1, '\xff' = 2)", "2", CellError.INVALID_UTF8),
        ("DateTime64(7)", "'2020-01-01 00:00:00.0000001'", CellError.INEXACT),
        ("Decimal(4, 2)", "toDecimal32(360, 2)", CellError.OUT_OF_RANGE),
    ],
)
def test_value_that_does_not_fit_is_an_error_cell_that_no_predicate_hides(
    database, column_type, literal, cause
):
    database.execute(
        f"CREATE TABLE rates (id Int8, value {column_type}) ENGINE MergeTree ORDER BY id",
        f"INSERT INTO rates VALUES (1, {literal}), (2, DEFAULT)",
    )
    source = database.create_source()
    table = replace(describe_with_errors(source, "rates"), predicate=((Comparison("value", "IS NULL"),),))
    with Replica(source, [table]) as replica:
        replica.backfill()
        database.execute(f"INSERT INTO rates VALUES (3, {literal})")
        replica.catch_up()
        rows = [tuple(row.values()) for _, row in sorted(replica.rows["rates"].items())]
        unfiltered = [(2, "[]", None)] if "Array" in column_type else []  # Any array may fail to fit.
        assert rows == [(1, None, cause), *unfiltered, (3, None, cause)]


def test_unsupported_columns_are_reported(database):
    database.execute(
        "CREATE TABLE rates (id Int8, a Tuple(x Int8, `y z` String), b Array(Int256), c Decimal(50, 2), "
        "d AggregateFunction(quantiles(0.5, 0.9), Int8), e Variant(Int8, String), f Dynamic, g Point, "
        "h Int8 EPHEMERAL, i Int8 MATERIALIZED id, j Int8 ALIAS id) ENGINE MergeTree ORDER BY id"
    )
    description = database.create_source().describe_table(["rates"])
    assert description.schema.arrow_schema.names == ["id", "i", "j"]
    assert list(description.unsupported_columns) == list("abcdefg")


def test_quoted_names_and_composite_key(database):
    table_name, key_name = "r`a.t'e\\s {x}%", "k`e'y\\ {} %s"
    database.declared_tables = {
        f"{database.client.database}.{table_name}": {"primary_key": ["key", key_name]}
    }
    table = r"`r\`a.t'e\\s {x}%`"
    database.execute(
        rf"CREATE TABLE {table} (`k\`e'y\\ {{}} %s` UUID, key LowCardinality(String), "
        "value Map(String, Date), element Array(Date), bucket_change Int8) ENGINE MergeTree ORDER BY key",
        f"INSERT INTO {table} (* EXCEPT (value, element, bucket_change)) "
        f"VALUES ('{UUID}', 'a'), ('{UUID}', 'b')",
    )
    source = database.create_source()
    schema = source.describe_table([table_name]).schema
    with Replica(source, [schema]) as replica:
        replica.backfill()
        database.execute(f"ALTER TABLE {table} DELETE WHERE key = 'a'")
        replica.catch_up()
        assert list(replica.rows[schema.name]) == [("b", UUID)]


@pytest.mark.parametrize("precision", [7, 8])
def test_fine_timestamp_keeps_its_whole_range(database, precision):
    column_type, year = f"DateTime64({precision}, 'UTC')", 9999 if precision == 7 else 4000
    database.execute(
        f"CREATE TABLE rates (id Int8, value Nullable({column_type}), list Array({column_type})) "
        "ENGINE MergeTree ORDER BY id",
        f"INSERT INTO rates VALUES (1, '{year}-12-31 00:00:00.000001', ['1000-01-01 00:00:00']), "
        "(2, NULL, []), (3, '2020-01-01 00:00:00', [])",
    )
    source = database.create_source()
    table = source.describe_table(["rates"]).schema
    rows = read_table(source, table)
    assert_nothing_is_fetched(source, table, rows)
    assert rows.sort_by("id").to_pylist()[0] == {
        "id": 1,
        "value": INSTANT.replace(year, 12, 31, 0, microsecond=1),
        "list": "['1000-01-01 00:00:00+00']",
    }
    predicate = ((Comparison("value", ">", ("3000-01-01 00:00:00+00",)),),)
    assert read_table(source, replace(table, predicate=predicate))["id"].to_pylist() == [1]
