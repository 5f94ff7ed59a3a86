"""Errors, transactions, cursors, cancellation and limits."""

import asyncio
import socket
import struct
from concurrent.futures import ThreadPoolExecutor

import asyncpg
import psycopg
import pytest
from psycopg import errors

from tests.serving.gateway import (
    DUCKDB_OPTIONS,
    ENDLESS_ROWS,
    ENDLESS_SQL,
    FREIGHT_SQL,
    Gateway,
    apply_delta,
    build_keys,
    build_status,
    fetch_count,
    load_view,
)
from tests.waiting import wait_until

pytestmark = [pytest.mark.integration, pytest.mark.slow]

# Several chunks, so that the query is still running after its first rows.
LARGE_SQL = (
    "SELECT order_id * 400 + i AS n, repeat('x', 20) FROM freight, generate_series(0, 399) i ORDER BY n"
)


@pytest.fixture
def no_long_query_slots(monkeypatch):
    monkeypatch.setattr("crossfeed.serving.admission.LONG_QUERY_SECONDS", float("inf"))


def is_queue_full(connection):
    """The query is volatile, so that the result cache cannot answer it. It queues with `ENDLESS_SQL`."""
    try:
        connection.execute(
            "SET LOCAL statement_timeout = 300; SELECT max(random()) FROM freight a, freight b"
        )
    except errors.QueryCanceled:
        return True
    return False


@pytest.mark.parametrize(
    ("sql", "sqlstate"),
    [
        ("SELEC 1", "42601"),
        ("SELECT FROM WHERE", "42601"),
        ("SELECT 'unterminated", "42601"),
        ("SELECT * FROM missing", "42P01"),
        ("SELECT missing FROM freight", "42703"),
        ("SELECT tier FROM freight a, freight b", "42702"),
        ("SELECT missing(1)", "42883"),
        ("SELECT tier, count(*) FROM freight", "42803"),
        ("SELECT tier::int FROM freight", "22P02"),
        ("SELECT 1 / order_id FROM freight", "22012"),
        ("SELECT 2147483647 + 1", "22003"),
        ("SELECT $1", "42P02"),
        ("SET TIME ZONE 'Mars/Olympus'", "22023"),
        ("SET standard_conforming_strings = off", "22023"),
        ("FETCH missing", "34000"),
        ("SAVEPOINT a", "25P01"),
        ("LISTEN channel", "0A000"),
        pytest.param(
            "SELECT 1 / (50000 - i) FROM generate_series(1, 60000) i", "22012", id="after the first rows"
        ),
        pytest.param(
            f"SELECT 1 / (399000 - n), * FROM ({LARGE_SQL}) t", "22012", id="after a view's first rows"
        ),
        pytest.param("SELECT " + "(" * 20_000 + "1" + ")" * 20_000, "42601", id="deep parentheses"),
        pytest.param("SELECT order_id" + " + 1" * 2000 + " FROM freight", "54001", id="deep tree"),
        pytest.param("SELECT 1" + ",1" * 2000, "54011", id="many columns"),
        pytest.param("SELECT 1" + ",1" * 200_000, "54001", id="many tokens"),
    ],
)
def test_error_has_its_sqlstate_and_leaves_the_session_usable(connection, sql, sqlstate):
    with pytest.raises(psycopg.Error) as raised:
        connection.execute(sql)
    assert raised.value.sqlstate == sqlstate
    assert "exception_type" not in str(raised.value)
    assert fetch_count(connection) == 1000


@pytest.mark.parametrize(
    "sql",
    [
        "\ufeffselect COUNT(*)\r\nFROM Public.FREIGHT -- it's; a comment\r\n;;",
        "/* /* ; */ ' */ SELECT count(*) FROM crossfeed.\"public\".freight WHERE $a$;'$a$ = E';\\''",
        "SELECT pg_catalog.count(*) FROM freight WHERE order_id <> ALL('{-1,-2}') AND 1-/**/-1 = 2",
        "(TABLE freight) LIMIT 0; SELECT count(*) FROM freight",
    ],
)
def test_query_as_people_type_it(connection, sql):
    assert connection.execute(sql).set_result(-1).fetchall() == [(1000,)]


def test_columns_are_named_as_in_postgres(connection):
    cursor = connection.execute(
        "SELECT count(*), max(day)::text, 1 + 1, tier::text, 1 AS a, 2 AS a FROM freight GROUP BY tier"
    )
    assert [column.name for column in cursor.description] == ["count", "max", "?column?", "tier", "a", "a"]


def test_failed_transaction_refuses_commands_and_undoes_set(connection):
    connection.execute("BEGIN; SET application_name = 'report'")
    assert connection.info.parameter_status("application_name") == "report"
    with pytest.raises(errors.UndefinedTable):
        connection.execute("TABLE missing")
    with pytest.raises(errors.InFailedSqlTransaction):
        connection.execute("SELECT %s", [1])
    assert connection.execute("COMMIT").statusmessage == "ROLLBACK"
    assert connection.info.parameter_status("application_name") == ""


@pytest.mark.parametrize("options", ["", DUCKDB_OPTIONS])
def test_savepoint_never_moves_to_a_newer_version(gateway, options):
    with gateway.connect(options=options) as connection, connection.transaction():
        assert fetch_count(connection) == 1000
        apply_delta(gateway.database, build_status(version=2), build_keys([1]), [])
        with pytest.raises(errors.UndefinedColumn), connection.transaction():
            connection.execute("SELECT missing FROM freight")
        assert fetch_count(connection) == 1000
        with pytest.raises(errors.InvalidTextRepresentation), connection.transaction():
            connection.execute("SELECT tier::int FROM freight")
        if options:
            with pytest.raises(errors.SerializationFailure):
                fetch_count(connection)
        else:
            assert connection.execute("SELECT count(day) FROM freight").fetchone() == (1000,)


def test_change_of_dialect_never_reads_a_newer_definition(gateway):
    with gateway.connect(autocommit=False) as connection:
        assert fetch_count(connection) == 1000
        load_view(gateway.database, "freight", "SELECT 'a' AS order_id", version=2)
        with pytest.raises(errors.SerializationFailure):
            connection.execute("SET crossfeed.dialect = 'duckdb'; FROM freight")


@pytest.mark.parametrize("is_binary", [False, True])
def test_interleaved_cursors_return_every_row_in_order(gateway, is_binary):
    with gateway.connect(autocommit=False) as connection:
        cursors = [connection.cursor(name, binary=is_binary) for name in ("first", "second")]
        for cursor in cursors:
            cursor.execute(f"SELECT * FROM ({LARGE_SQL}) WHERE n >= %s ORDER BY n", [0])
        apply_delta(gateway.database, build_status(version=2), build_keys([999]), [])
        rows = [cursor.fetchmany(10) for cursor in cursors]
        assert fetch_count(connection) == 1000
        for cursor, first_rows in zip(cursors, rows, strict=True):
            assert [row[0] for row in first_rows + cursor.fetchall()] == list(range(400_000))
            cursor.close()


def test_held_cursor_outlives_its_transaction(connection):
    with connection.cursor("held", withhold=True) as cursor:
        cursor.execute(LARGE_SQL)
        with pytest.raises(errors.UndefinedTable):
            connection.execute("TABLE missing")
        cursor.scroll(399_998)
        assert [row[0] for row in cursor] == [399_998, 399_999]


@pytest.mark.parametrize("sql", ["SELECT 0 * generate_series(1, 1e12)", f"SELECT 0 FROM {ENDLESS_ROWS}"])
def test_endless_result_is_streamed(connection, sql):
    with connection.transaction(), connection.cursor("endless") as cursor:
        cursor.execute(sql)
        assert cursor.fetchmany(2) == [(0,), (0,)]
    assert fetch_count(connection) == 1000


def test_prepared_statement_reads_the_version_and_types_current_at_execution(gateway):
    async def run_statement():
        connection = await asyncpg.connect(gateway.url)
        statement = await connection.prepare("SELECT * FROM freight")
        apply_delta(gateway.database, build_status(version=2), build_keys([1]), [])
        assert len(await statement.fetch()) == 999
        load_view(gateway.database, "freight", "SELECT 'text' AS order_id", version=3)
        with pytest.raises(asyncpg.InvalidCachedStatementError):
            await statement.fetch()
        await connection.close()

    asyncio.run(run_statement())


def test_statement_timeout_from_connection_options(shared_gateway):
    with shared_gateway.connect(options="-c statement_timeout=100") as connection:
        assert connection.execute("SHOW statement_timeout").fetchone() == ("100ms",)
        with pytest.raises(errors.QueryCanceled, match="statement timeout"):
            connection.execute(ENDLESS_SQL)
        connection.execute("SET statement_timeout TO 0")
        assert fetch_count(connection) == 1000


def test_full_queue_blocks_neither_apply_nor_status_and_cancel_frees_it(tmp_path, no_long_query_slots):
    with Gateway(tmp_path, max_concurrent_queries=1) as gateway, ThreadPoolExecutor() as pool:
        load_view(gateway.database, "freight", FREIGHT_SQL)
        with gateway.connect() as busy, gateway.connect() as other:
            query = pool.submit(busy.execute, ENDLESS_SQL)
            wait_until(lambda: is_queue_full(other))
            apply_delta(gateway.database, build_status(version=2), build_keys([1]), [])
            assert other.execute("SELECT version FROM crossfeed.positions").fetchone() == (2,)
            wait_until(lambda: busy.cancel_safe() or query.done())
            with pytest.raises(errors.QueryCanceled, match="user request"):
                query.result()
            assert fetch_count(busy) == 999


def test_query_that_cannot_spill_is_canceled_while_the_writer_still_has_memory(tmp_path):
    with Gateway(tmp_path, memory_limit="1GB", dialect="duckdb") as gateway, gateway.connect() as connection:
        with pytest.raises(errors.OutOfMemory, match="cannot be spilled"):
            connection.execute("SELECT len(list(md5(i::text))) FROM range(1000000000000) t(i)")
        load_view(gateway.database, "freight", FREIGHT_SQL)
        assert fetch_count(connection) == 1000


def test_disconnected_client_frees_its_slot(tmp_path, no_long_query_slots):
    with Gateway(tmp_path, max_concurrent_queries=1) as gateway, gateway.connect() as other:
        load_view(gateway.database, "freight", FREIGHT_SQL)
        busy = gateway.connect()
        busy.pgconn.send_query(ENDLESS_SQL.encode())
        wait_until(lambda: is_queue_full(other))
        assert fetch_count(other) == 1000
        busy.close()
        assert other.execute("SELECT count(*) FROM freight a, freight b").fetchone() == (10**6,)


def test_client_that_stops_reading_holds_no_slot_and_does_not_block_shutdown(tmp_path):
    with Gateway(tmp_path, max_concurrent_queries=1) as gateway:
        load_view(gateway.database, "freight", FREIGHT_SQL)
        stalled = gateway.connect()
        stalled.pgconn.send_query(f"SELECT * FROM {ENDLESS_ROWS}".encode())
        with gateway.connect() as other:
            assert [fetch_count(other) for _ in range(20)] == [1000] * 20
    stalled.close()


def test_old_transaction_loses_its_snapshot_but_not_its_connection(tmp_path):
    with Gateway(tmp_path, transaction_timeout_seconds=0.2) as gateway:
        load_view(gateway.database, "freight", FREIGHT_SQL)
        with gateway.connect(autocommit=False) as connection:
            with pytest.raises(errors.TransactionTimeout):
                wait_until(lambda: fetch_count(connection) != 1000)
            connection.rollback()
            assert fetch_count(connection) == 1000


def test_connection_limit(tmp_path):
    with Gateway(tmp_path, max_connections=1) as gateway, gateway.connect() as connection:
        with pytest.raises(psycopg.OperationalError, match="already has 1 connections"):
            gateway.connect()
        assert connection.execute("SELECT 1").fetchone() == (1,)


STARTUP_BODY = struct.pack("!i", 3 << 16) + b"user\0crossfeed\0\0"
STARTUP = struct.pack("!i", len(STARTUP_BODY) + 4) + STARTUP_BODY


@pytest.mark.parametrize(
    ("data", "sqlstate"),
    [
        (b"GET / HTTP/1.1\r\n\r\n", b"08P01"),
        (STARTUP + b"Q" + struct.pack("!i", 2**30), b"08P01"),
        (STARTUP + b"?" + struct.pack("!i", 4), b"08P01"),
        (STARTUP + b"B" + struct.pack("!i", 5) + b"x" + b"X" + struct.pack("!i", 4), b"08P01"),
        (STARTUP + b"Q" + struct.pack("!i", 6) + b"\xff\0" + b"X" + struct.pack("!i", 4), b"22021"),
    ],
    ids=["http", "oversized", "unknown type", "truncated", "not UTF-8"],
)
def test_malformed_message_is_refused(shared_gateway, data, sqlstate):
    with socket.create_connection(("127.0.0.1", shared_gateway.port)) as client:
        client.sendall(data)
        assert b"\0C" + sqlstate in client.makefile("rb").read()


def test_first_row_per_key_keeps_the_window_column_of_a_joined_subquery(gateway):
    load_view(gateway.database, "customers", "SELECT i AS key FROM range(4) t(i)")
    load_view(gateway.database, "orders", "SELECT i AS key, j AS amount FROM range(4) t(i), range(3) u(j)")
    sql = """
        SELECT o.key, amount, position
        FROM orders o JOIN (SELECT key, row_number() OVER (ORDER BY key) AS position FROM customers) c
        ON c.key = o.key QUALIFY row_number() OVER (PARTITION BY o.key ORDER BY amount) = 1 ORDER BY ALL
    """
    with gateway.connect(options=DUCKDB_OPTIONS) as connection:
        assert connection.execute(sql).fetchall() == [(key, 0, key + 1) for key in range(4)]
