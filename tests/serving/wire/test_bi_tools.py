"""Drivers and BI tools that rely on PostgreSQL's catalog and meaning, compared with a real server."""

import os
import shutil
import subprocess
from pathlib import Path

import adbc_driver_postgresql.dbapi
import psycopg
import pytest

from crossfeed.testbed.servers import PostgresServer

pytestmark = pytest.mark.integration

ODBC_DRIVER = next(Path("/usr/lib").glob("*/odbc/psqlodbcw.so"), None)
CATALOG_QUERIES = {
    "Metabase's tables": """
        SELECT n.nspname, c.relname, c.relkind, d.description, nullif(s.n_live_tup, s.n_live_tup),
            has_table_privilege(current_user, format('%I.%I', n.nspname, c.relname), 'SELECT'),
            has_schema_privilege(current_user, n.nspname, 'USAGE'), has_any_column_privilege(c.oid, 'SELECT')
        FROM pg_catalog.pg_class c JOIN pg_catalog.pg_namespace n ON c.relnamespace = n.oid
        LEFT JOIN pg_description d ON c.oid = d.objoid AND d.classoid = 'pg_class'::regclass
        LEFT JOIN pg_stat_user_tables s ON s.relid = c.oid
        WHERE n.nspname !~ '^pg_' AND n.nspname <> 'information_schema' AND c.relkind IN ('r', 'p')
    """,
    "Metabase's fields": """
        SELECT column_name, ordinal_position - 1, is_nullable, is_identity, column_default,
            CASE WHEN udt_schema IN ('public', 'pg_catalog') THEN format('%s', udt_name)
                ELSE format('"%s"."%s"', udt_schema, udt_name) END,
            col_description(format('%I.%I', table_schema, table_name)::regclass::oid, ordinal_position)
        FROM information_schema.columns WHERE table_schema = 'public' ORDER BY 2
    """,
    "Power BI's types": """
        SELECT n.nspname, t.typname, t.oid, t.typbasetype,
            CASE WHEN p.proname = 'array_recv' THEN 'a' ELSE t.typtype END,
            CASE WHEN p.proname = 'array_recv' THEN t.typelem WHEN t.typtype = 'r' THEN rngsubtype ELSE 0 END
        FROM pg_type t JOIN pg_namespace n ON n.oid = t.typnamespace JOIN pg_proc p ON p.oid = t.typreceive
        LEFT JOIN pg_range ON rngtypid = t.oid WHERE t.oid < 10000 ORDER BY t.oid
    """,
    "Power BI's columns": """
        SELECT column_name, data_type, numeric_precision, numeric_scale, s.character_set_name
        FROM INFORMATION_SCHEMA.columns, INFORMATION_SCHEMA.character_sets s
        WHERE table_name = 'freight' ORDER BY ordinal_position
    """,
    "Grafana's columns": """
        SELECT quote_ident(column_name), data_type FROM information_schema.columns
        WHERE quote_ident(table_name) = (parse_ident('public.freight'))[array_length(parse_ident('a.b'), 1)]
            AND quote_ident(table_schema) IN (
                SELECT trim(s[i]) FROM string_to_array(current_setting('search_path'), ',') s,
                    generate_series(array_lower(s, 1), array_upper(s, 1)) i
            ) AND current_setting('server_version_num')::int / 100 >= 1800
        ORDER BY ordinal_position
    """,
}


@pytest.fixture(scope="module")
def postgres_url(tmp_path_factory):
    """A server whose table `freight` has the rows of the gateway's view."""
    with PostgresServer(tmp_path_factory.mktemp("postgres")) as server:
        with psycopg.connect(server.url) as connection:
            connection.execute("""
                CREATE TABLE freight AS
                SELECT i::bigint AS order_id, (i * 1.25)::numeric(12,2) AS amount,
                    (ARRAY['gold', 'silver'])[i % 3 + 1] AS tier, DATE '2024-01-01' + i % 365 AS day
                FROM generate_series(0, 999) i
            """)
        yield server.url


@pytest.mark.parametrize("name", CATALOG_QUERIES)
def test_catalog_query(connection, duckdb_connection, postgres_url, name):
    with psycopg.connect(postgres_url) as postgres:
        expected = postgres.execute(CATALOG_QUERIES[name]).fetchall()
    assert expected
    assert connection.execute(CATALOG_QUERIES[name]).fetchall() == expected
    assert duckdb_connection.execute(CATALOG_QUERIES[name]).fetchall() == expected


def test_adbc(shared_gateway, postgres_url):
    def read_tables(url):
        with adbc_driver_postgresql.dbapi.connect(url) as connection, connection.cursor() as cursor:
            results = [connection.adbc_get_table_schema("freight")]
            for sql, parameters in [
                ("SELECT * FROM freight ORDER BY 1;", None),
                ("SELECT tier, avg(amount) FROM freight WHERE order_id > $1 GROUP BY 1 ORDER BY 1", [10]),
            ]:
                cursor.execute(sql, parameters)
                results.append(cursor.fetch_arrow_table())
            objects = connection.adbc_get_objects(table_name_filter="freight").read_all()
            assert "order_id" in str(objects.to_pylist())
            return results

    assert read_tables(shared_gateway.url) == read_tables(postgres_url)


def test_postgres_fdw(shared_gateway, postgres_url):
    with psycopg.connect(postgres_url) as postgres:
        postgres.execute(f"""
            CREATE EXTENSION postgres_fdw;
            CREATE SERVER gateway FOREIGN DATA WRAPPER postgres_fdw
                OPTIONS (host '127.0.0.1', port '{shared_gateway.port}', dbname 'crossfeed');
            CREATE USER MAPPING FOR CURRENT_USER SERVER gateway OPTIONS (user 'crossfeed');
            CREATE SCHEMA remote;
            IMPORT FOREIGN SCHEMA public FROM SERVER gateway INTO remote;
        """)
        for sql in (
            "SELECT * FROM {0} ORDER BY tier DESC, order_id",
            "SELECT count(*) FROM {0} WHERE order_id / 100 = 1",
            "SELECT tier, avg(amount), max(day) FROM {0} WHERE tier LIKE '%l%' GROUP BY 1 ORDER BY 1",
            "SELECT count(*) FROM {0} a JOIN {0} b USING (day) WHERE a.order_id IN (1, 2)",
            "SELECT (SELECT amount FROM {0} WHERE order_id = i) FROM generate_series(1, 3) i",
        ):
            expected = postgres.execute(sql.format("freight")).fetchall()
            assert postgres.execute(sql.format("remote.freight")).fetchall() == expected
        postgres.rollback()


@pytest.mark.skipif(not (ODBC_DRIVER and shutil.which("isql")), reason="needs odbc-postgresql and unixodbc")
@pytest.mark.parametrize("uses_cursors", [0, 1])
def test_psqlodbc(shared_gateway, tmp_path, uses_cursors):
    (tmp_path / "odbc.ini").write_text(
        f"[gateway]\nDriver={ODBC_DRIVER}\nServername=127.0.0.1\nPort={shared_gateway.port}\n"
        f"Database=crossfeed\nUsername=crossfeed\nUseDeclareFetch={uses_cursors}\n"
    )
    result = subprocess.run(
        ["isql", "gateway", "-b", "-v", "-d|"],
        input="help\nhelp freight\nSELECT * FROM freight WHERE day >= {d '2024-01-02'} ORDER BY 1\n",
        env=os.environ | {"ODBCINI": str(tmp_path / "odbc.ini")},
        capture_output=True,
        text=True,
    )
    assert not result.stderr, result.stdout
    assert "crossfeed|public|freight|TABLE" in result.stdout
    assert "|freight|amount|2|numeric|12|" in result.stdout
    assert result.stdout.endswith("999|1248.75|gold|2024-09-26\n")
