"""A real PostgreSQL that holds the rows of a gateway's views, and the comparison of their answers."""

import enum
import math
import re
from dataclasses import dataclass, replace
from pathlib import Path

import duckdb
import psycopg

from crossfeed.model.types import quote_identifier
from crossfeed.testbed.servers import PostgresServer

# Written apart from the gateway's own mapping, from the table in docs/guides/querying.md.
POSTGRES_TYPES = {
    "TINYINT": "smallint",
    "UTINYINT": "smallint",
    "USMALLINT": "integer",
    "UINTEGER": "bigint",
    "UBIGINT": "numeric(20,0)",
    "HUGEINT": "numeric(39,0)",
    "FLOAT": "real",
    "DOUBLE": "double precision",
    "VARCHAR": "text",
    "BLOB": "bytea",
}
# The order of a floating-point sum is unspecified in both systems. By type OID: real, double precision.
RELATIVE_TOLERANCES = {700: 1e-5, 701: 1e-10}
_DOUBLE_ARRAY_OID = 1022


class ReferenceDatabase:
    """A PostgreSQL database with the collation that the gateway promises."""

    def __init__(self, directory):
        self._server = PostgresServer(directory)

    def __enter__(self):
        self._server.start()
        with psycopg.connect(self._server.url, autocommit=True) as connection:
            connection.execute(
                "CREATE DATABASE reference TEMPLATE template0 "
                "LOCALE_PROVIDER builtin BUILTIN_LOCALE 'C.UTF-8'"
            )
        return self

    def __exit__(self, *_):
        self._server.discard()

    def connect(self):
        return psycopg.connect(self._server.url, dbname="reference", autocommit=True)

    def load_view(self, name, sql):
        """Create the table `name` with the rows of the DuckDB query `sql`."""
        with duckdb.connect() as source, self.connect() as connection:
            source.execute("SET TimeZone = 'UTC'")
            copy_relation(source.sql(sql), connection, quote_identifier(name))


def copy_relation(relation, connection, table):
    """Create `table` in PostgreSQL with the rows of the DuckDB `relation`."""
    columns = dict(zip(map(quote_identifier, relation.columns), map(str, relation.types), strict=True))
    definitions = [f"{column} {_get_postgres_type(sql_type)}" for column, sql_type in columns.items()]
    connection.execute(f"CREATE TABLE {table} ({', '.join(definitions)})")
    rows = relation.select(", ".join(map(build_input_text, columns, columns.values()))).fetchall()
    with connection.cursor().copy(f"COPY {table} FROM STDIN") as copy:
        for row in rows:
            copy.write_row(row)
    connection.execute(f"ANALYZE {table}")


def _get_postgres_type(sql_type):
    element_type = sql_type.removesuffix("[]")
    return sql_type.replace(element_type, POSTGRES_TYPES.get(element_type, element_type))


def build_input_text(column, sql_type):
    if sql_type == "BLOB":
        return f"'\\x' || hex({column})"
    if sql_type.endswith("[]"):
        return f"{column}::VARCHAR[]"
    if sql_type.startswith(("DATE", "TIMESTAMP")):
        return rf"regexp_replace({column}::VARCHAR, ' \(BC\)(.*)', '\1 BC')"
    return f"{column}::VARCHAR"


class Verdict(enum.Enum):
    EQUAL = "equal"
    BOTH_FAILED = "both failed"
    REFUSED = "refused"  # Only the gateway gave an error.
    MISSED_ERROR = "missed error"  # Only PostgreSQL gave an error.
    DIFFERENT = "different"


@dataclass(frozen=True)
class Answer:
    """`columns` has names and type OIDs, and `rows` each value's text as it is on the wire."""

    columns: tuple = ()
    rows: tuple = ()
    error: str | None = None


@dataclass(frozen=True)
class Comparison:
    sql: str
    verdict: Verdict
    detail: str = ""

    def __str__(self):
        return f"{self.verdict.value}: {self.sql}\n    {self.detail}"


def read_queries(file_name):
    lines = Path(__file__).with_name(file_name).read_text().splitlines()
    return [line for line in lines if line and not line.startswith("--")]


def fetch_answer(connection, sql):
    try:
        result = connection.execute(sql).pgresult
    except psycopg.Error as error:
        if connection.broken:
            raise
        return Answer(error=f"{error.sqlstate} {error.diag.message_primary}")
    indexes = range(result.nfields)
    rows = [[result.get_value(row, index) for index in indexes] for row in range(result.ntuples)]
    return Answer(
        tuple((result.fname(index).decode(), result.ftype(index)) for index in indexes),
        tuple(tuple(None if value is None else bytes(value).decode() for value in row) for row in rows),
    )


def compare_query(reference_connection, gateway_connection, sql):
    """Run `sql` on both servers. If it ends with ORDER BY, that must leave no ties between unequal rows."""
    expected, actual = fetch_answer(reference_connection, sql), fetch_answer(gateway_connection, sql)
    return compare_answers(sql, expected, actual, is_ordered=has_outer_order(sql))


def has_outer_order(sql):
    while (outer_sql := re.sub(r"'[^']*'|\([^()']*\)", "", sql)) != sql:
        sql = outer_sql
    return "ORDER BY" in sql.upper()


def compare_answers(sql, expected, actual, is_ordered):
    """Compare names, types and text, so a numeric's trailing zeros count. Only floats have a tolerance."""
    if expected.error and actual.error:
        return Comparison(sql, Verdict.BOTH_FAILED, f"expected {expected.error}, got {actual.error}")
    if expected.error:
        return Comparison(sql, Verdict.MISSED_ERROR, f"expected {expected.error}, got {actual.rows[:3]}")
    if actual.error:
        return Comparison(sql, Verdict.REFUSED, actual.error)
    if difference := _find_difference(expected, actual, is_ordered):
        return Comparison(sql, Verdict.DIFFERENT, "expected {}, got {}".format(*difference))
    return Comparison(sql, Verdict.EQUAL)


def _find_difference(expected, actual, is_ordered):
    if expected.columns != actual.columns:
        return expected.columns, actual.columns
    if len(expected.rows) != len(actual.rows):
        return f"{len(expected.rows)} rows", f"{len(actual.rows)} rows"
    expected, actual = map(_round_double_arrays, (expected, actual))
    tolerances = [RELATIVE_TOLERANCES.get(oid) for _, oid in expected.columns]

    def get_sort_key(row):
        pairs = list(zip(row, tolerances, strict=True))
        exact_values = [repr(value) for value, tolerance in pairs if not tolerance]
        floats = [value for value, tolerance in pairs if tolerance]
        return exact_values, [
            (str(text), 0) if text in (None, "NaN") else ("", float(text), text) for text in floats
        ]

    row_lists = [
        answer.rows if is_ordered else sorted(answer.rows, key=get_sort_key) for answer in (expected, actual)
    ]
    for expected_row, actual_row in zip(*row_lists, strict=True):
        if expected_row != actual_row and not all(map(_is_equal, expected_row, actual_row, tolerances)):
            return expected_row, actual_row
    return None


def _round_double_arrays(answer):
    def round_elements(text, column):
        is_array = text and column[1] == _DOUBLE_ARRAY_OID
        return re.sub(r"\d[^,}]*", lambda match: f"{float(match[0]):.13g}", text) if is_array else text

    return replace(answer, rows=[tuple(map(round_elements, row, answer.columns)) for row in answer.rows])


def _is_equal(expected, actual, tolerance):
    if expected == actual or None in (expected, actual, tolerance):
        return expected == actual
    has_same_sign = expected.startswith("-") == actual.startswith("-")  # Also of a zero.
    return has_same_sign and math.isclose(float(expected), float(actual), rel_tol=tolerance)
