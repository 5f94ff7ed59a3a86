"""Casts to `numeric` and `float` without a precision, compared with PostgreSQL's own results."""

from collections import Counter
from decimal import Decimal

import pytest

from crossfeed.model.errors import ConfigError
from tests.sources.checksum_checks import read_table
from tests.sources.postgres.values.test_source_type_operators import compute_rows, plan_query
from tests.sources.postgres.values.test_source_types import NUMBERS, assert_same_results, load_pairs

pytestmark = [pytest.mark.integration, pytest.mark.slow]

VALUES = {
    "numeric(10,6)": ["0.006745", "-9999.999999", "0"],
    "numeric(14,2)": ["1234567.89", "-0.01"],
    "numeric(38,30)": ["1.000000000000000000000000000001"],
    "numeric": NUMBERS,
    "smallint": ["-32768", "7"],
    "bigint": ["9223372036854775807", "0"],
    "float8": ["0.006745", "0.30000000000000004", "1e-20", "1e40", "-0", "NaN", "-Infinity"],
    "real": ["0.1", "1234567.9", "Infinity"],
    "text": ["0.006745", " 19.90 ", "1e-30", "123456789012345678901234567890.0123456789"],
}


@pytest.mark.parametrize("column_type", VALUES)
def test_cast_keeps_the_digits(database, column_type):
    load_pairs(database, column_type, VALUES[column_type])
    expressions = ["a::numeric", "CAST(a AS decimal)", 'a::"numeric"', "a::dec < b::dec"]
    expressions += ["a::float = a::float8", "/* é */ CAST(a AS FLOAT) = a::float(53)", "numeric '1.00005'"]
    assert_same_results(database, [*expressions, ("TRY_CAST(a AS numeric)", "a::numeric"), "NULL::numeric"])


def test_other_casts_keep_their_types(database):
    load_pairs(database, "numeric(14,2)", VALUES["numeric(14,2)"])
    expressions = ["a::real = a::float8", "a::float4 = a::float8", "a::float(24) = a::float8"]
    expressions += ["a::numeric(9)", "(ARRAY[a]::numeric[])[1]", "(ARRAY[a]::float[])[1] = a::float8"]
    assert_same_results(database, expressions)


@pytest.mark.parametrize(
    ("column_type", "value"),
    [("integer", "a::numeric"), ("numeric(9,0)", "a::numeric"), ("numeric(9,0)", "a")],
)
def test_string_literal_is_not_rounded_to_the_scale_of_a_decimal(database, column_type, value):
    load_pairs(database, column_type, ["1", "-1", "2"])
    templates = ["{} = '1.4'", "{} > ' -1.25 '", "'6e-1' >= {}", "{} IN ('1.4', '2')"]
    templates += ["{} BETWEEN '1.4' AND '1.6'", "nullif({}, '1.4') IS NULL", "coalesce({}, '1.25') = 1.25"]
    templates += ["greatest({}, '1.25') = 1.25", "CASE {} WHEN '1.4' THEN 1 END", "(ARRAY[{}, '1.25'])[2]"]
    templates += ["CASE WHEN id < 0 THEN {} ELSE '1.25' END", "{} || '1.250'"]
    assert_same_results(database, [template.format(value) for template in templates])


def test_cast_of_json_keeps_the_digits(database):
    load_pairs(database, "jsonb", ['{"n": 0.12345678901234567890}', '{"n": 19.90}', "{}"])
    null = ("('null'::JSON)::numeric", "NULL")
    assert_same_results(database, ["(a->'n')::numeric", "(a->>'n')::numeric * 3", null])


def test_try_cast_of_invalid_text_is_null(database):
    load_pairs(database, "text", ["0.006745", "x", "", "1e", "1e999999999"])
    expected = "CASE WHEN a LIKE '0%' THEN a::numeric END"
    assert_same_results(database, [("TRY_CAST(a AS numeric)", expected), ("TRY(a::numeric)", expected)])


@pytest.mark.parametrize("column_type", ["numeric(10,6)", "float8", "text"])
def test_digits_pass_through_unions_groups_and_subqueries(database, column_type):
    def count_rows(rows):
        return Counter(tuple(None if value is None else Decimal(value) for value in row) for row in rows)

    load_pairs(database, column_type, ["0.006745", "0.0049", "12"])
    source_rows = read_table(database.source, database.describe("pairs")).to_pylist()
    for sql in [
        "SELECT a::numeric AS n FROM pairs UNION ALL SELECT id::numeric FROM pairs",
        "SELECT a::numeric AS n FROM pairs WHERE a::numeric = 12 UNION ALL SELECT id::float8 FROM pairs",
        "SELECT NULL::numeric AS n FROM pairs UNION SELECT b::numeric FROM pairs",
        "SELECT 0.5 AS n FROM pairs UNION SELECT b::numeric FROM pairs",
        "SELECT a::numeric AS n, sum(b::numeric) AS total FROM pairs GROUP BY a::numeric",
        "SELECT id, round(a::numeric, 2) AS n, coalesce(b::numeric, 0.25) * id AS m FROM pairs",
        "SELECT id, (SELECT max(q.b::numeric) FROM pairs q WHERE q.id = p.id) AS n FROM pairs p",
        "SELECT p.id FROM pairs p JOIN pairs q ON p.a::numeric = q.b::numeric WHERE p.a::numeric < 0.007",
    ]:
        actual = compute_rows(plan_query(database, sql), source_rows)
        assert count_rows(actual) == count_rows(database.execute(sql)), sql


@pytest.mark.parametrize("cast", ["list::numeric[]", "{x: a}::STRUCT(x numeric)"])
def test_nested_cast_without_an_exact_type_is_refused(database, cast):
    load_pairs(database, "text", ["1"])
    with pytest.raises(ConfigError, match="precision"):
        plan_query(database, f"SELECT {cast} AS n FROM pairs")
