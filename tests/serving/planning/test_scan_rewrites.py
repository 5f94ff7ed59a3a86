"""Queries whose meaning a scan could change give the answer of plain DuckDB."""

import itertools
import random

import duckdb
import pytest

from tests.serving.gateway import apply_delta, build_keys, build_status, compute_view_rows, load_view

pytestmark = [pytest.mark.integration, pytest.mark.slow]

ITEMS_SQL = """
    SELECT i AS id, 20000 - i AS reverse_id, (i % 50)::SMALLINT AS quantity,
        if(i % 500 = 499, '-0.0', '0.0')::DOUBLE AS rare_negative, -rare_negative AS rare_positive
    FROM range(20000) t(i)
"""


def check_duckdb_answer(gateway, connection, sql):
    load_view(gateway.database, "items", ITEMS_SQL)
    with duckdb.connect() as reference:
        expected = reference.execute(f"CREATE TABLE items AS {ITEMS_SQL}").execute(sql).fetchall()
    assert connection.execute(sql).fetchall() == expected


@pytest.mark.parametrize("key", ["rare_negative", "rare_positive DESC", "rare_negative * quantity"])
def test_top_rows_include_both_signs_of_zero(shared_gateway, duckdb_connection, key):
    check_duckdb_answer(shared_gateway, duckdb_connection, f"SELECT id FROM items ORDER BY {key}, id LIMIT 5")


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT quantity, id FROM items ORDER BY #2 DESC LIMIT 3",
        "SELECT DISTINCT ON (quantity) quantity, id FROM items ORDER BY quantity, #2",
        "SELECT DISTINCT ON (#3) id, quantity, id % 70 FROM items ORDER BY id",
        "SELECT quantity, sum(id) FROM items GROUP BY quantity ORDER BY #2 DESC LIMIT 3",
    ],
)
def test_positional_sort_key_means_an_output(shared_gateway, duckdb_connection, sql):
    check_duckdb_answer(shared_gateway, duckdb_connection, sql)


@pytest.mark.parametrize(
    ("literal", "output"),
    [
        ("1000", "sum(TRY(quantity * factor))"),
        ("-1000", "sum(quantity * factor)"),
        ("-(1000)", "sum(quantity * -factor)"),
        ("NULL", "min(typeof(quantity * factor))"),
        ("'a'", "min(factor || id)"),
    ],
)
def test_constant_column_keeps_its_type(shared_gateway, duckdb_connection, literal, output):
    sql = f"WITH scaled AS (SELECT *, {literal} AS factor FROM items) SELECT {output} FROM scaled"
    check_duckdb_answer(shared_gateway, duckdb_connection, sql)


def test_text_column_with_less_than_a_byte_per_row_is_readable(shared_gateway, connection):
    row_count = 200_000
    load_view(shared_gateway.database, "codes", f"SELECT 'code ' || i AS code FROM range({row_count}) t(i)")
    _, rows = compute_view_rows(f"SELECT if(i % 100 = 0, 'c' || i, NULL) AS c FROM range({row_count}) t(i)")
    apply_delta(shared_gateway.database, build_status("codes", 2), build_keys(range(row_count)), [rows])
    assert connection.execute("SELECT count(*) FROM codes WHERE code LIKE 'c%0'").fetchone() == (2000,)


TYPED_SQL = """
    SELECT 16777217 + i AS id, if(i % 5 = 0, 1234567.89, NULL)::DECIMAL(12,2) AS price,
        if(i % 4 = 1, 1.5, NULL)::DECIMAL(8,2) AS weight, if(i % 3 = 0, 7, NULL)::SMALLINT AS quantity,
        if(i % 7 = 0, 0.1, NULL)::DOUBLE AS rate, if(i % 11 = 0, 0.1, NULL)::FLOAT AS quote,
        if(i % 2 = 0, DATE '2024-01-31', NULL) AS day,
        if(i % 3 = 1, TIMESTAMP '2024-02-01 10:00', NULL) AS time
    FROM range(300) t(i)
"""
NUMBERS = ["id", "price", "weight", "quantity", "rate", "quote", "'1.5'", "2", "0.1", "NULL"]
TIMES = ["day", "time", "'2024-01-31 10:00'", "TIMESTAMP '2024-12-01'", "DATE '2024-01-01'"]
MIXED_TYPE_TEMPLATES = [
    "coalesce({0}, {1}, {2})",
    "CASE WHEN id % 5 = 2 THEN {0} WHEN id % 3 = 0 THEN {1} ELSE {2} END",
    "({0} BETWEEN {1} AND {2})",
    "({0} IN ({1}, {2}))",
]


@pytest.mark.parametrize("template", MIXED_TYPE_TEMPLATES)
@pytest.mark.parametrize("operands", [NUMBERS, TIMES], ids=["numbers", "times"])
def test_operands_are_cast_once_to_their_common_type(shared_gateway, duckdb_connection, template, operands):
    load_view(shared_gateway.database, "typed", TYPED_SQL)
    triples = [
        item for item in itertools.permutations(operands, 3) if item[0].isalpha() and item[0].islower()
    ]
    fixed = [("weight", "'1.5'", "2"), ("weight", "quantity", "'1.5'"), ("rate", "quote", "id")]
    with duckdb.connect() as reference:
        reference.execute(f"CREATE TABLE typed AS {TYPED_SQL}")
        for triple in [*fixed, *random.Random(1).sample(triples, 24)]:
            value = template.format(*triple)
            condition = value if value.startswith("(") else f"{value} IS NOT NULL"
            sql = f"SELECT {value}::VARCHAR, count(*) FROM typed WHERE {condition} GROUP BY 1 ORDER BY 1"
            assert duckdb_connection.execute(sql).fetchall() == reference.execute(sql).fetchall(), sql
            sql = f"SELECT max({value})::VARCHAR, min({value})::VARCHAR FROM typed"
            assert duckdb_connection.execute(sql).fetchall() == reference.execute(sql).fetchall(), sql


@pytest.mark.parametrize(
    "query",
    [
        "SELECT upper(channel), quantity, count(*) FROM labeled GROUP BY 1, 2 ORDER BY 2",
        "SELECT year(report_date), count(*) FROM labeled GROUP BY 1",
        "SELECT DISTINCT upper(channel) FROM labeled",
        "SELECT upper(channel), count(*) FROM labeled WHERE quantity < 0 GROUP BY ALL",
    ],
)
def test_expression_of_constant_column_is_a_group_key(shared_gateway, duckdb_connection, query):
    sql = f"WITH labeled AS (SELECT 'web' AS channel, DATE '2024-05-17' AS report_date, * FROM items) {query}"
    check_duckdb_answer(shared_gateway, duckdb_connection, sql)


def test_outer_alias_may_equal_an_inner_column_name(shared_gateway, duckdb_connection):
    inner = "SELECT 1 FROM items i WHERE i.id + 19990 = quantity.n"
    sql = f"SELECT n FROM range(19988, 19993) quantity(n) WHERE EXISTS ({inner}) ORDER BY n"
    check_duckdb_answer(shared_gateway, duckdb_connection, sql)
