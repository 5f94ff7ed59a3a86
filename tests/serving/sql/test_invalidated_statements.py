"""A prepared statement or a cursor that an edit or an error has invalidated never returns other rows."""

import asyncio

import asyncpg
import pytest
from psycopg import errors

from crossfeed.model.schema import Column
from crossfeed.model.types import SourceType
from crossfeed.serving.admission import Cancellation
from crossfeed.serving.errors import SqlError, SqlState
from crossfeed.serving.wire.results import RowStream
from tests.serving.gateway import build_status, compute_view_rows, load_view, replace_view

pytestmark = pytest.mark.integration


@pytest.mark.parametrize("dialect", ["postgres", "duckdb"])
@pytest.mark.parametrize("edited_row", [{"cost": 30, "revenue": 99}, {"revenue": 99, "cost": 30, "tax": 7}])
def test_cached_statement_is_prepared_again_after_an_edit(shared_gateway, dialect, edited_row):
    async def fetch_row_after_edit():
        load_view(shared_gateway.database, "margins", "SELECT 99 AS revenue, 30 AS cost")
        connection = await asyncpg.connect(shared_gateway.url, server_settings={"crossfeed.dialect": dialect})
        await connection.fetchrow("SELECT * FROM margins WHERE cost > $1::int", 0)
        outputs = ", ".join(f"{value} AS {name}" for name, value in edited_row.items())
        load_view(shared_gateway.database, "margins", f"SELECT {outputs}", version=2)
        row = await connection.fetchrow("SELECT * FROM margins WHERE cost > $1::int", 0)
        await connection.close()
        return dict(row)

    assert asyncio.run(fetch_row_after_edit()) == edited_row


def test_column_name_that_contains_a_parameter_value_is_no_change(gateway):
    async def fetch_sums():
        connection = await asyncpg.connect(gateway.url)
        statement = await connection.prepare("SELECT *, $1::int + 1 FROM freight LIMIT 1")
        sums = [(await statement.fetchrow(value))[-1] for value in (1, 2, 2)]
        await connection.close()
        return sums

    assert asyncio.run(fetch_sums()) == [2, 3, 3]


def test_execution_without_describe_is_checked_against_the_last_portal_description(shared_gateway):
    """JDBC describes only the first portal of a prepared statement."""

    async def fetch_response_after_edit():
        reader, writer = await asyncio.open_connection("127.0.0.1", shared_gateway.port)

        async def exchange_messages(*messages):
            writer.writelines(kind + (len(body) + 4).to_bytes(4) + body for kind, body in messages)
            return await reader.readuntil(b"Z\0\0\0\5I")

        bind, execute, sync = (b"B", b"\0s\0" + bytes(6)), (b"E", bytes(5)), (b"S", b"")
        load_view(shared_gateway.database, "margins", "SELECT 99 AS revenue, 30 AS cost")
        await exchange_messages((b"", b"\0\3\0\0user\0crossfeed\0\0"))
        await exchange_messages((b"P", b"s\0TABLE margins\0\0\0"), bind, (b"D", b"P\0"), execute, sync)
        assert b"SELECT 1\0" in await exchange_messages(bind, execute, sync)
        load_view(shared_gateway.database, "margins", "SELECT 30 AS cost, 99 AS revenue", version=2)
        response = await exchange_messages(bind, execute, sync)
        writer.close()
        return response

    assert b"\0RRevalidateCachedQuery\0" in asyncio.run(fetch_response_after_edit())


def test_cursor_is_unusable_after_a_fetch_that_was_canceled_between_chunks(connection, monkeypatch):
    take_rows = RowStream.take_rows

    def raise_timeout(_):
        monkeypatch.undo()
        raise SqlError(SqlState.QUERY_CANCELED, "canceling statement due to statement timeout")

    def take_rows_and_cancel(stream, max_row_count):
        rows = take_rows(stream, max_row_count)
        monkeypatch.setattr(Cancellation, "raise_if_canceled", raise_timeout)
        return rows

    connection.execute("DECLARE held CURSOR WITH HOLD FOR TABLE freight")
    monkeypatch.setattr(RowStream, "take_rows", take_rows_and_cancel)
    with pytest.raises(errors.QueryCanceled):
        connection.execute("FETCH ALL held")
    with pytest.raises(errors.ObjectNotInPrerequisiteState):
        connection.execute("FETCH ALL held")
    connection.execute("CLOSE held")


def test_statements_survive_a_new_enum_value(gateway):
    def load_labels(view_name, *labels):
        column = Column("status", "VARCHAR", source_type=SourceType("enum", "order_status", labels))
        _, rows = compute_view_rows("SELECT 'open'")
        replace_view(gateway.database, build_status(view_name), [column], 2, [rows])

    async def check_statements():
        for name in ("first", "second"):
            load_labels(name, "open")
        connection = await asyncpg.connect(gateway.url)
        await connection.execute("PREPARE counted AS SELECT count(*) FROM first WHERE status = $1")
        scalar, array = [
            await connection.prepare(f"SELECT status FROM first WHERE status = {operand}")
            for operand in ("$1", "ANY($1)")
        ]
        load_labels("first", "open", "returned")
        await connection.execute("EXECUTE counted('returned')")
        load_labels("second", "open", "returned")
        await connection.execute("EXECUTE counted('returned')")
        values = [await scalar.fetchval("open"), await array.fetchval(["open", "returned"])]
        await connection.close()
        return values

    assert asyncio.run(check_statements()) == ["open", "open"]


def test_portal_name_that_contains_an_earlier_parameter_value_is_no_change(duckdb_gateway):
    async def fetch_second_response():
        reader, writer = await asyncio.open_connection("127.0.0.1", duckdb_gateway.port)

        async def exchange_messages(*messages):
            writer.writelines(kind + (len(body) + 4).to_bytes(4) + body for kind, body in messages)
            return await reader.readuntil(b"Z\0\0\0\5I")

        def build_bind(digit):
            return (b"B", b"\0s\0\0\0\0\1\0\0\0\1" + digit + bytes(2))

        parse = (b"P", b"s\0FROM (SELECT max(order_id) * $1::int FROM freight)\0\0\0")
        execute, sync = (b"E", bytes(5)), (b"S", b"")
        await exchange_messages((b"", b"\0\3\0\0user\0crossfeed\0\0"))
        await exchange_messages(parse, build_bind(b"1"), (b"D", b"P\0"), execute, sync)
        response = await exchange_messages(build_bind(b"2"), execute, sync)
        writer.close()
        return response

    assert b"1998" in asyncio.run(fetch_second_response())
