"""Analysts' own programs against the gateway."""

import asyncio
import datetime
import decimal
import os
import shutil
import subprocess
from pathlib import Path

import asyncpg
import pandas
import psycopg
import pytest
import sqlalchemy

from crossfeed.installation.binaries import get_executable
from tests.serving.gateway import ENDLESS_SQL, load_view

pytestmark = pytest.mark.integration

JDBC_DRIVER = Path(os.environ.get("POSTGRESQL_JDBC_JAR", "/usr/share/java/postgresql.jar"))
ODD_NAME = 'Odd "view"; é'


@pytest.fixture(scope="module", autouse=True)
def load_odd_view(shared_gateway):
    load_view(
        shared_gateway.database, ODD_NAME, """SELECT [1, 2] AS "select", 'x' AS "Tax ""%"" $1", 1 AS rowid"""
    )


def run_psql(gateway, *commands):
    arguments = [get_executable("psql"), "--no-psqlrc", "--no-align", "--set=ON_ERROR_STOP=1", gateway.url]
    result = subprocess.run(
        [*arguments, *(f"--command={command}" for command in commands)], capture_output=True, text=True
    )
    assert result.returncode == 0 and not result.stderr, result.stderr
    return result.stdout


@pytest.mark.parametrize(
    ("command", "expected"),
    [
        ("SELECT count(*), max(amount) FROM freight", "count|max\n1000|1248.75\n"),
        (r"\dt", "public|freight|table|crossfeed"),
        (r"\dt+", "public|freight|table|crossfeed"),
        (r"\d", f"public|{ODD_NAME}|table|crossfeed"),
        (r"\d freight", "order_id|bigint|||\namount|numeric(12,2)|||\ntier|text|||\nday|date|||\n"),
        (r"\d+ freight", "amount|numeric(12,2)|"),
        (r'\d "Odd"*', 'select|integer[]|||\nTax "%" $1|text|||\n'),
        (r"\dv crossfeed.*", "crossfeed|positions|view"),
        (r"\d crossfeed.positions", "lag_seconds|double precision"),
        (r"\l", "crossfeed|crossfeed_owner|UTF8"),
        (r"\dn", "public|crossfeed"),
        (r"\df", "(0 rows)"),
        (r"\du", "crossfeed"),
        (
            r"\copy (SELECT * FROM freight WHERE order_id = 2) TO pstdout CSV HEADER",
            "day\n2,2.50,,2024-01-03\n",
        ),
        (r"\copy freight (tier, order_id) TO pstdout", "\n\\N\t2\n"),
        ("EXPLAIN SELECT * FROM freight", "QUERY PLAN"),
    ],
)
def test_psql_command(shared_gateway, command, expected):
    assert expected in run_psql(shared_gateway, command)


def test_psql_fetch_count(shared_gateway):
    output = run_psql(shared_gateway, r"\set FETCH_COUNT 300", "SELECT order_id FROM freight ORDER BY 1")
    assert output.splitlines()[1:-1] == [str(number) for number in range(1000)]


def test_psycopg_pipeline_and_prepared_statements(shared_gateway):
    with shared_gateway.connect(autocommit=False, prepare_threshold=1) as connection, connection.pipeline():
        sql = "SELECT count(*) FROM freight WHERE tier = ANY(%s) AND order_id = ANY(%s) AND day >= %s"
        cursors = [connection.execute(sql, [["gold"], list(range(size)), "2024-01-01"]) for size in range(7)]
        assert [cursor.fetchone()[0] for cursor in cursors] == [0, 1, 1, 1, 2, 2, 2]
        connection.rollback()
        assert connection.execute(sql, [["gold"], [0], "2024-01-01"]).fetchone() == (1,)


def test_psycopg_type_lookup(connection):
    assert psycopg.types.TypeInfo.fetch(connection, "int8").array_oid == 1016
    assert psycopg.types.TypeInfo.fetch(connection, "hstore") is None


def test_asyncpg(shared_gateway):
    async def run_queries():
        async with asyncpg.create_pool(shared_gateway.url, min_size=1, max_size=1) as pool:
            row = await pool.fetchrow(
                "SELECT * FROM freight WHERE amount > $1 AND day >= $2 AND tier LIKE $3 ORDER BY 1 LIMIT $4",
                *(1.1, datetime.date(2024, 1, 3), "s%", 1),
            )
            assert tuple(row) == (4, decimal.Decimal("5.00"), "silver", datetime.date(2024, 1, 5))
            for array in ("$1", "$1::bigint[]"):
                sql = (
                    f"SELECT array_agg(order_id + $2 ORDER BY day) FROM freight WHERE order_id = ANY({array})"
                )
                assert await pool.fetchval(sql, [5, 3], 10) == [13, 15]
            assert await pool.fetchval("SELECT crossfeed.wait_for($1, $2)", "erp", "0/1") is True
            with pytest.raises(TimeoutError):
                await pool.fetch(ENDLESS_SQL, timeout=0.2)
            async with pool.acquire() as connection, connection.transaction(isolation="repeatable_read"):
                cursor = connection.cursor("SELECT order_id FROM freight ORDER BY 1", prefetch=300)
                assert [row[0] async for row in cursor] == list(range(1000))

    asyncio.run(run_queries())


def test_sqlalchemy_reflection_and_pandas(shared_gateway):
    engine = sqlalchemy.create_engine(shared_gateway.url.replace("postgresql:", "postgresql+psycopg:"))
    inspector = sqlalchemy.inspect(engine)
    assert sorted(inspector.get_table_names()) == [ODD_NAME, "freight"]
    assert "crossfeed" in inspector.get_schema_names()
    assert sorted(inspector.get_view_names("crossfeed")) == [
        "definitions",
        "egress",
        "errors",
        "positions",
        "shards",
        "views",
    ]
    metadata = sqlalchemy.MetaData()
    metadata.reflect(engine)
    freight = metadata.tables["freight"]
    assert [str(column.type) for column in freight.columns] == ["BIGINT", "NUMERIC(12, 2)", "TEXT", "DATE"]

    frame = pandas.read_sql_table("freight", engine)
    assert (len(frame), frame["amount"].sum(), frame["tier"].isna().sum()) == (1000, 624375.0, 333)
    query = (
        sqlalchemy.select(freight.c.order_id)
        .where(freight.c.tier.in_(["gold"]))
        .order_by("order_id")
        .limit(2)
    )
    assert pandas.read_sql(query, engine)["order_id"].tolist() == [0, 3]
    assert pandas.read_sql_table(ODD_NAME, engine).values.tolist() == [[[1, 2], "x", 1]]
    engine.dispose()


@pytest.mark.skipif(
    not (shutil.which("javac") and JDBC_DRIVER.exists()),
    reason="needs a JDK and the PostgreSQL JDBC driver (libpostgresql-jdbc-java, or POSTGRESQL_JDBC_JAR)",
)
def test_jdbc(shared_gateway):
    program = Path(__file__).with_name("JdbcClient.java")
    url = f"jdbc:postgresql://127.0.0.1:{shared_gateway.port}/crossfeed?user=crossfeed"
    command = ["java", "-Duser.timezone=Europe/Berlin", "-cp", JDBC_DRIVER, program, url, ENDLESS_SQL]
    result = subprocess.run(command, capture_output=True, text=True)
    assert result.returncode == 0, result.stderr
