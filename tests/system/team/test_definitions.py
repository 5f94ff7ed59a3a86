"""CREATE and DROP on a running pipeline. The source's own PostgreSQL gives the expected rows."""

from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from tests.docs.manual import ROOT, list_blocks
from tests.serving.gateway import DUCKDB_OPTIONS
from tests.system.team.support import ORDERS_SQL

pytestmark = [pytest.mark.system, pytest.mark.slow]

SALES_SQL = ORDERS_SQL.replace("shop.", "")


@pytest.fixture
def engineer(shop):
    """Drops what the test has defined."""
    with shop.connect("engineer", options=DUCKDB_OPTIONS) as connection:
        yield connection
        for name, kind in connection.execute("SELECT view_name, kind FROM crossfeed.definitions").fetchall():
            connection.execute(f'DROP {kind} IF EXISTS "{name}" CASCADE')


def fetch_rows(connection, sql):
    return Counter(connection.execute(sql).fetchall())


def compute_rows(shop, sql):
    return Counter(shop.execute(f"WITH sales AS ({SALES_SQL}) {sql}"))


def test_materialized_view_is_maintained_replaced_and_dropped(shop, engineer):
    first_sql = "SELECT region, count(*) AS total FROM sales GROUP BY region"
    second_sql = "SELECT region, count(*) AS total FROM sales WHERE amount > 50 GROUP BY region"
    engineer.execute(f"CREATE MATERIALIZED VIEW totals AS {first_sql}")
    assert fetch_rows(engineer, "TABLE totals") == compute_rows(shop, first_sql)
    engineer.execute(
        "CREATE MATERIALIZED VIEW public.top (n) AS SELECT max(total) FROM crossfeed.public.totals"
    )
    shop.execute("INSERT INTO orders VALUES (-1, 1, 99)")
    engineer.execute("SELECT crossfeed.wait_for('shop')")
    assert fetch_rows(engineer, "SELECT n FROM top") == {(1001,): 1}
    assert "top" in shop.pipeline.run_command("verify", "--view", "top")

    with shop.connect("analyst") as analyst, ThreadPoolExecutor(1) as executor:
        expected = [compute_rows(shop, first_sql), compute_rows(shop, second_sql)]
        replacement = executor.submit(
            engineer.execute, f"CREATE OR REPLACE MATERIALIZED VIEW totals AS {second_sql}"
        )
        while not replacement.done():
            assert fetch_rows(analyst, "TABLE totals") in expected
        replacement.result()
        assert fetch_rows(analyst, "TABLE totals") == expected[1]

    with pytest.raises(psycopg.errors.DependentObjectsStillExist):
        engineer.execute("DROP MATERIALIZED VIEW totals")
    engineer.execute("DROP MATERIALIZED VIEW totals CASCADE")
    assert fetch_rows(engineer, "SELECT view_name FROM crossfeed.views") == {("sales",): 1}


def test_view_of_the_file_follows_a_replaced_view_of_a_statement(shop, engineer):
    sql = "CREATE OR REPLACE MATERIALIZED VIEW base AS SELECT {} FROM shop.orders WHERE amount = {}"
    engineer.execute(sql.format("id", 1))
    shop.set_views(sales=ORDERS_SQL, reader="SELECT id FROM base")
    try:
        shop.pipeline.wait_for_status("reader", "fresh")
        engineer.execute(sql.format("id", 2))
        expected = compute_rows(shop, "SELECT id FROM orders WHERE amount = 2")
        shop.pipeline.wait_for(lambda: fetch_rows(engineer, "TABLE reader") == expected)
        for refused_sql in (sql.format("amount", 3), "DROP MATERIALIZED VIEW base CASCADE"):
            with pytest.raises(psycopg.errors.InvalidObjectDefinition, match="reader"):
                engineer.execute(refused_sql)
        assert fetch_rows(engineer, "TABLE reader") == expected
    finally:
        shop.set_views(sales=ORDERS_SQL)
    names_sql = "SELECT view_name FROM crossfeed.views"
    shop.pipeline.wait_for(lambda: ("reader",) not in fetch_rows(engineer, names_sql))


@pytest.mark.parametrize("block", list_blocks("sql", [ROOT / "docs/guides/defining-views.md"]))
def test_manuals_example_runs_in_postgres_dialect(shop, engineer, block):
    with shop.connect("engineer") as connection:
        connection.execute(block)
        sql = "SELECT sum(amount) FROM orders WHERE amount > 50 GROUP BY customer_id ORDER BY 1 DESC LIMIT 10"
        assert connection.execute("SELECT total FROM best_customers").fetchall() == shop.execute(sql)


def test_saved_query_applies_the_callers_rights(shop, engineer):
    with shop.connect("engineer") as connection:
        connection.execute("CREATE VIEW large AS SELECT * FROM sales WHERE amount > 90")
        connection.execute("CREATE VIEW regions (name, n) AS SELECT region, count(*) FROM large GROUP BY 1")
        connection.execute("CREATE VIEW targets AS SELECT * FROM (VALUES ('EMEA', 5)) t (region, target)")
        with pytest.raises(psycopg.errors.InvalidObjectDefinition, match="itself"):
            connection.execute("CREATE OR REPLACE VIEW large AS SELECT name AS region FROM regions")
    expected = compute_rows(shop, "SELECT region, count(*) FROM sales WHERE amount > 90 GROUP BY 1")
    catalog_sql = "SELECT table_name FROM information_schema.views WHERE table_schema = 'public' ORDER BY 1"
    with shop.connect("analyst") as analyst, shop.connect("emea") as emea:
        assert fetch_rows(analyst, "TABLE regions") == expected
        assert fetch_rows(analyst, "WITH sales AS (SELECT 1), large AS (SELECT 2) TABLE regions") == expected
        sql = "SELECT target FROM public.regions r JOIN targets ON targets.region = r.name WHERE n > %s"
        assert analyst.execute(sql, [1], prepare=True).fetchall() == [(5,)]
        assert list(fetch_rows(emea, "TABLE regions")) == [row for row in expected if row[0] == "EMEA"]
        assert emea.execute(catalog_sql).fetchall() == [("large",), ("regions",)]
        for sql in ("TABLE targets", "DROP VIEW large", "CREATE VIEW other AS SELECT 1"):
            with pytest.raises(psycopg.errors.InsufficientPrivilege):
                emea.execute(sql)


def test_dumped_definition_of_a_saved_query_fails_instead_of_having_no_rows(shop, engineer):
    with shop.connect("engineer") as connection:
        connection.execute("CREATE VIEW numbers AS SELECT * FROM (VALUES (1), (2)) t (n)")
        [(definition,)] = connection.execute("SELECT pg_get_viewdef('numbers'::regclass)")
        assert connection.execute("TABLE numbers").fetchall() == [(1,), (2,)]
    with pytest.raises(psycopg.DataError, match=r"crossfeed\.definitions"):
        shop.execute(definition)


def test_row_filter_of_a_saved_query_denies_access(shop, engineer):
    sql = "SELECT DISTINCT region FROM sales"
    with shop.connect("partner", options=DUCKDB_OPTIONS) as partner:
        engineer.execute(f"CREATE MATERIALIZED VIEW quotas AS {sql}")
        assert partner.execute("TABLE quotas").fetchall() == [("EMEA",)]
        engineer.execute("DROP MATERIALIZED VIEW quotas")
        engineer.execute("CREATE VIEW quotas AS SELECT * FROM (VALUES ('EMEA'), ('APAC')) t (region)")
        engineer.execute("CREATE VIEW all_quotas AS TABLE quotas")
        for name in ("quotas", "all_quotas"):
            with pytest.raises(psycopg.errors.InsufficientPrivilege, match="row filter"):
                partner.execute(f"TABLE {name}")


def test_saved_query_of_a_source_serves_only_materialized_views(shop, engineer):
    engineer.execute("CREATE VIEW cheap AS SELECT id FROM shop.orders WHERE amount = 1")
    engineer.execute("CREATE MATERIALIZED VIEW cheap_ids AS TABLE cheap")
    assert fetch_rows(engineer, "TABLE cheap_ids") == compute_rows(
        shop, "SELECT id FROM orders WHERE amount = 1"
    )
    with pytest.raises(psycopg.errors.FeatureNotSupported, match="only materialized views"):
        engineer.execute("TABLE cheap")


@pytest.mark.parametrize(
    ("sql", "state"),
    [
        ("CREATE OR REPLACE MATERIALIZED VIEW sales AS SELECT id FROM shop.orders", "42501"),
        ("DROP MATERIALIZED VIEW sales CASCADE", "42501"),
        ("DROP VIEW missing", "42P01"),
        ("CREATE MATERIALIZED VIEW v AS TABLE missing", "42P01"),
        ("CREATE MATERIALIZED VIEW v AS SELECT id, random() AS r FROM shop.orders", "42P17"),
        ("CREATE VIEW v AS SELECT missing FROM shop.orders", "42P17"),
        ("CREATE VIEW v AS SELECT 1) a, (SELECT 2", "42601"),
        ('CREATE MATERIALIZED VIEW "" AS SELECT id FROM shop.orders', "42601"),
        ("CREATE VIEW other.v AS SELECT 1", "0A000"),
        ("BEGIN; CREATE VIEW v AS SELECT 1", "25001"),
        ("CREATE TABLE v (a int)", "25006"),
    ],
)
def test_refused_statement_changes_nothing(engineer, sql, state):
    with pytest.raises(psycopg.Error) as error:
        engineer.execute(sql)
    engineer.execute("ROLLBACK")
    assert error.value.sqlstate == state, error.value
    assert not fetch_rows(engineer, "TABLE crossfeed.definitions")


def test_statements_applies_and_restarts_lose_no_view(shop):
    def create_view(number):
        with shop.connect("engineer", options=DUCKDB_OPTIONS) as connection:
            column = "missing" if number == 0 else "id"
            connection.execute(
                f"CREATE MATERIALIZED VIEW v{number} AS SELECT {column} FROM shop.orders WHERE id = {number}"
            )

    shop.views["regions"] = "SELECT DISTINCT region FROM shop.customers"
    shop.write_config()
    with ThreadPoolExecutor(5) as executor:
        application = executor.submit(shop.pipeline.run_command, "apply")
        statements = [executor.submit(create_view, number) for number in range(4)]
        assert [item.exception() is None for item in statements] == [False, True, True, True]
        application.result()
    shop.views["v1"] = "SELECT 1 AS one FROM shop.customers"
    shop.write_config()
    assert not shop.pipeline.reload()
    del shop.views["v1"]
    shop.write_config()
    shop.pipeline.stop()
    assert "DROP MATERIALIZED VIEW" in shop.pipeline.run_command("drop", "--view", "v2", "--yes")
    shop.pipeline.start()
    sql = "SELECT * FROM v1, v2, v3, (SELECT count(*) FROM regions)"
    shop.pipeline.wait_for(lambda: shop.pipeline.query(sql) == [(1, 2, 3, 3)])
