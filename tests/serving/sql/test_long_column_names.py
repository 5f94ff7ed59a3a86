"""Views whose columns PostgreSQL cannot declare as they are."""

import psycopg
import pytest

from tests.serving.gateway import load_view

pytestmark = pytest.mark.integration

PREFIX = "é" * 32


def test_names_that_truncate_alike_get_their_column_numbers(shared_gateway, connection):
    load_view(shared_gateway.database, "sums", f"SELECT 0 AS id, 1 AS {PREFIX}a, 2 AS {PREFIX}b")
    cursor = connection.execute("SELECT * FROM sums")
    assert cursor.fetchall() == [(0, 1, 2)]
    assert [column.name for column in cursor.description] == ["id", f"{'é' * 30}_2", f"{'é' * 30}_3"]
    with pytest.raises(psycopg.errors.UndefinedColumn):
        connection.execute(f"SELECT {PREFIX}b FROM sums")


def test_view_with_too_many_columns_names_the_limit(shared_gateway, connection):
    load_view(shared_gateway.database, "wide", f"SELECT {', '.join(f'1 AS c{n}' for n in range(1601))}")
    with pytest.raises(psycopg.errors.TooManyColumns, match="1,600"):
        connection.execute("SELECT c1 FROM wide")
