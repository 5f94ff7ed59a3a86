"""A saved query means what it means by itself, whatever query uses it."""

import psycopg
import pytest

from tests.serving.gateway import DUCKDB_OPTIONS

pytestmark = [pytest.mark.system, pytest.mark.slow]

PIVOT_SQL = "{} sales ON region IN ('EMEA') USING count(*) GROUP BY amount"
INPUT_FIRST_QUERIES = [
    PIVOT_SQL.format("PIVOT"),
    PIVOT_SQL.format("WITH unused AS (SELECT 1) PIVOT_WIDER"),
    "UNPIVOT sales ON id, amount INTO NAME field VALUE number",
    "SELECT column_name, count FROM (SUMMARIZE sales)",
    "SELECT column_name FROM (DESCRIBE sales)",
]


@pytest.mark.parametrize("dialect", ["postgres", "duckdb"])
def test_removed_column_is_not_taken_from_the_calling_query(shop, dialect):
    queries = [
        "SELECT count(*) FROM sales WHERE id IN (SELECT id FROM european)",
        "SELECT count(*) FROM sales, LATERAL (SELECT id FROM european LIMIT 1) AS first_row",
        "SELECT count(*) FROM sales JOIN european USING (id)",
        "SELECT count(*) FROM nested",
    ]
    with shop.connect("engineer", options=f"-c crossfeed.dialect={dialect}") as engineer:
        engineer.execute("CREATE MATERIALIZED VIEW clients AS SELECT id, region FROM shop.customers")
        engineer.execute("CREATE VIEW european AS SELECT id FROM clients WHERE region = 'EMEA'")
        engineer.execute("CREATE VIEW nested AS SELECT id FROM sales WHERE id IN (SELECT id FROM european)")
        try:
            assert [engineer.execute(sql).fetchone()[0] for sql in queries] == [9, 3000, 9, 9]
            engineer.execute("CREATE OR REPLACE MATERIALIZED VIEW clients AS SELECT id FROM shop.customers")
            for sql in queries:
                with pytest.raises(psycopg.ProgrammingError, match="region"):
                    engineer.execute(sql)
        finally:
            engineer.execute("DROP MATERIALIZED VIEW clients CASCADE")


@pytest.mark.parametrize("sql", INPUT_FIRST_QUERIES)
def test_input_without_from_is_recorded_and_cannot_be_shadowed(shop, sql):
    shadowing_sql = "WITH sales AS (SELECT 1 AS id, 2 AS amount, 'EMEA' AS region, 3 AS other) FROM saved"
    with shop.connect("engineer", options=DUCKDB_OPTIONS) as engineer:
        expected = sorted(engineer.execute(sql).fetchall())
        engineer.execute(f"CREATE OR REPLACE VIEW saved AS {sql}")
        assert sorted(engineer.execute(shadowing_sql).fetchall()) == expected
        assert shop.pipeline.read_views().catalog.applied.sql_views["saved"].view_names == ("sales",)

        engineer.execute('CREATE OR REPLACE VIEW "all ""sales""" AS FROM sales')
        assert sorted(engineer.execute(sql.replace("sales", '"all ""sales"""')).fetchall()) == expected


def test_transaction_and_cursor_keep_the_definition_of_their_first_use(shop):
    definition = "CREATE OR REPLACE VIEW report AS SELECT count(*) FROM sales WHERE id <= {}"
    with shop.connect("engineer") as engineer, shop.connect("analyst") as analyst:
        engineer.execute(definition.format(3))
        analyst.execute("BEGIN; DECLARE report_rows CURSOR FOR TABLE report")
        engineer.execute(definition.format(7))
        assert analyst.execute("FETCH ALL report_rows").fetchall() == [(3,)]
        engineer.execute("DROP VIEW report")
        assert analyst.execute("TABLE report").fetchall() == [(3,)]
        engineer.execute(definition.format(7))
        analyst.execute("COMMIT")
        assert analyst.execute("TABLE report").fetchall() == [(7,)]


def test_whole_row_is_not_taken_for_a_column_of_the_calling_query(shop):
    caller_sql = "SELECT (SELECT count(*) FROM {}) FROM (SELECT NULL::int AS sale) AS caller"
    queries = [
        caller_sql.format("complete"),
        caller_sql.format("complete a JOIN complete b USING (id)"),
        caller_sql.format("counted"),
        f"WITH sales AS (SELECT 1) {caller_sql.format('complete')}",
        f"WITH RECURSIVE sales AS (SELECT 1) {caller_sql.format('complete')}",
        "SELECT count(*) FROM (SELECT NULL::int AS sale) AS caller, LATERAL (TABLE complete) AS saved",
    ]
    with shop.connect("engineer") as engineer:
        engineer.execute(
            "CREATE VIEW complete AS SELECT id FROM (SELECT id FROM sales) sale WHERE sale IS NOT NULL"
        )
        engineer.execute("CREATE VIEW counted AS SELECT id FROM complete")
        assert [engineer.execute(sql).fetchone()[0] for sql in queries] == [3000] * len(queries)


@pytest.mark.xfail(strict=True, raises=psycopg.errors.UndefinedTable, reason="a subquery has no schema")
def test_column_can_be_qualified_with_the_schema(shop):
    with shop.connect("engineer") as engineer:
        engineer.execute("CREATE VIEW first_sale AS SELECT id FROM sales WHERE id = 1")
        assert engineer.execute("SELECT public.first_sale.id FROM public.first_sale").fetchall() == [(1,)]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the columns are stored with the definition")
def test_catalog_has_the_current_columns_of_a_star(shop):
    sql = "SELECT column_name FROM information_schema.columns WHERE table_name = 'all_values'"
    with shop.connect("engineer") as engineer:
        engineer.execute("CREATE MATERIALIZED VIEW staging AS SELECT id FROM shop.customers")
        engineer.execute("CREATE VIEW all_values AS SELECT * FROM staging")
        engineer.execute("CREATE OR REPLACE MATERIALIZED VIEW staging AS SELECT region FROM shop.customers")
        assert engineer.execute(sql).fetchall() == [("region",)]


@pytest.mark.xfail(
    strict=True,
    raises=psycopg.errors.InvalidObjectDefinition,
    reason="a view's length limit applies to its inputs",
)
def test_materialized_view_can_join_a_saved_query_of_12000_cells(shop):
    rows = ", ".join(f"({key}, 'City {key}', 'State {key}', {7 * key})" for key in range(3000))
    with shop.connect("engineer") as engineer:
        engineer.execute(f"CREATE VIEW zones AS SELECT * FROM (VALUES {rows}) seed (id, city, state, size)")
        engineer.execute("CREATE MATERIALIZED VIEW cities AS SELECT city FROM sales JOIN zones USING (id)")


@pytest.mark.xfail(
    strict=True, raises=psycopg.errors.InvalidObjectDefinition, reason="the name has over 63 bytes"
)
def test_view_with_a_long_name_is_not_reported_as_missing(shop):
    name = "customer_" * 8
    with shop.connect("engineer") as engineer:
        engineer.execute(f"CREATE MATERIALIZED VIEW {name} AS SELECT id FROM shop.customers")
        engineer.execute(f"CREATE MATERIALIZED VIEW short_name AS SELECT id FROM {name}")
