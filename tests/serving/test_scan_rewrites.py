"""Queries whose meaning a scan could change give the answer of plain DuckDB."""

import duckdb
import pytest

from tests.serving.gateway import apply_delta, build_keys, build_status, compute_view_rows, load_view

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
