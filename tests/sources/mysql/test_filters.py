"""A pushed predicate keeps every row that passes it in DuckDB, and every error cell."""

from contextlib import closing

import pyarrow as pa
import pytest

from crossfeed.model.cell_errors import get_error_column_name
from crossfeed.model.predicates import Comparison
from crossfeed.sources.mysql.catalog import fetch_layout
from crossfeed.sources.mysql.connection import Connection
from crossfeed.sources.mysql.reads.filters import format_predicate
from crossfeed.sources.mysql.reads.results import read_rows
from tests.sources.mysql.test_types import count_fetched_rows
from tests.sources.predicates import assert_predicates_keep_passing_rows, list_comparisons, with_predicate
from tests.sources.replica import describe_with_errors

pytestmark = [pytest.mark.integration, pytest.mark.slow]

TEXTS = ["''", "'a'", "'a '", "'A'", "'é'", "'€'", "'it''s \\\\'"]
TIMES = ["0001-01-01 00:00:00", "1969-12-31 23:59:59.999999", "2024-02-29 00:00:00.4", "9999-12-31 00:00:00"]
# By column definition, the stored values and further constants.
VALUES = {
    "bigint": (["-9223372036854775808", "-7", "9223372036854775806"], ["9223372036854775807"]),
    "bigint unsigned": (["1", "18446744073709551614"], ["18446744073709551615"]),
    "mediumint": (["-8388608", "5"], ["2147483647"]),
    "year": (["0", "1901", "2050"], ["50", "-1"]),
    "bit(64)": (["1", "18446744073709551614"], ["18446744073709551615"]),
    "decimal(38,2)": (["-0.01", f"{'9' * 36}.98"], [f"{'9' * 36}.99"]),
    "decimal(9,9)": (["-0.5", "0.999999998"], ["0.000000001"]),
    "varchar(9)": ([*TEXTS, "'😀'", "'한'"], []),
    "char(9) CHARACTER SET utf8mb3": (TEXTS, ["a ", "😀"]),
    "text CHARACTER SET latin1": (TEXTS, ["?", "😀"]),
    "enum('z','a','1')": (["'z'", "'a'", "'1'"], ["A", "2"]),
    "set('z','a')": (["''", "'a'", "'a,z'"], ["a,z"]),
    "date": (["'0001-01-01'", "'1969-12-31'", "'2024-02-29'"], ["infinity", "10000-01-01"]),
    "datetime(6)": (list(map(repr, TIMES)), ["-infinity"]),
    "datetime": (["'2024-02-29'", "'2024-02-29 00:00:01'"], TIMES),
    "timestamp(1) NULL": (["'1970-01-01 00:00:01'", "'2024-02-29 00:00:00.4'"], [f"{t}+00" for t in TIMES]),
}


def create_items(database, definition, literals):
    values = ", ".join(f"({index}, {literal})" for index, literal in enumerate(literals))
    indexed = "value(5)" if "text" in definition else "value"
    database.execute(
        "SET sql_mode = 'ALLOW_INVALID_DATES', time_zone = '+00:00'",
        f"CREATE TABLE items (id int PRIMARY KEY, value {definition}, KEY ({indexed}))",
        f"INSERT INTO items VALUES {values}",
    )
    return describe_with_errors(database.source, "items")


@pytest.fixture
def read_filtered_rows(database):
    def read_filtered_rows(table):
        layout = fetch_layout(connection, table.name, logs_cascades=True)
        parts = read_rows(connection, table, layout, format_predicate(table, layout))
        return pa.concat_tables([table.arrow_schema.empty_table(), *parts])

    with closing(Connection(database.source.context)) as connection:
        yield read_filtered_rows


@pytest.mark.parametrize("definition", VALUES)
def test_condition_keeps_every_row_that_passes_in_duckdb(database, read_filtered_rows, definition):
    literals, constants = VALUES[definition]
    table = create_items(database, definition, ["NULL", *literals])
    rows = read_filtered_rows(table)
    assert_predicates_keep_passing_rows(table, rows, "value", read_filtered_rows, constants)


@pytest.mark.parametrize(
    ("definition", "literals", "constant"),
    [
        ("date", ["'0000-00-00'", "'2021-02-29'", "'2021-00-01'", "'2021-01-00'"], "2021-02-28"),
        ("date NOT NULL", ["'0000-00-00'"], "2021-02-28"),
        ("datetime(3) NOT NULL", ["'0000-00-00'", "'1900-02-29 10:00:00'"], "2021-02-28"),
        ("timestamp NOT NULL", ["'0000-00-00'"], "2021-02-28 00:00:00+00"),
        ("varchar(5)", ["X'61EDA080'"], "a"),
        ("varchar(5) CHARACTER SET ascii", ["X'61FF'"], "a"),
        ("time", ["'25:00:00'"], "10:00:00"),
    ],
)
def test_error_cell_passes_every_comparison(database, read_filtered_rows, definition, literals, constant):
    table = create_items(database, definition, literals)
    rows = read_filtered_rows(table)
    error_keys = set(rows.filter(rows[get_error_column_name("value")].is_valid())["id"].to_pylist())
    if "varchar" in definition and not error_keys:
        pytest.skip("this server does not store the invalid bytes")
    assert len(error_keys) == len(literals)
    for comparison in [Comparison("value", "IS ERROR"), *list_comparisons("value", [constant])]:
        found = read_filtered_rows(with_predicate(table, comparison))
        assert set(found["id"].to_pylist()) == error_keys, comparison


@pytest.mark.parametrize("key_type", ["int", "varchar(9)"])
def test_scan_and_checksums_omit_failing_rows(database, key_type):
    database.execute(
        f"CREATE TABLE items (id {key_type} PRIMARY KEY, value int)",
        f"INSERT INTO items VALUES {', '.join(f'({key}, {key % 10})' for key in range(1000))}",
    )
    replica = database.open_replica("items", chunk_row_count=300)
    table = replica.tables["items"] = with_predicate(
        replica.tables["items"], Comparison("value", "<", ("2",))
    )
    assert database.source.profile_table(table).selectivity == pytest.approx(0.2, abs=0.01)
    with replica:
        replica.backfill()
        assert {int(row["id"]) for row in replica.rows["items"].values()} == {
            key for key in range(1000) if key % 10 < 2
        }
        assert count_fetched_rows(database, replica) == 0
        database.execute("UPDATE items SET value = 0 WHERE id = '5'")
        assert 0 < count_fetched_rows(database, replica) < 30
        replica.catch_up()
        assert count_fetched_rows(database, replica) == 0
