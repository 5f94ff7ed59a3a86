"""A cursor, or a statement of PREPARE, has the meaning that it had when it was declared, or fails."""

import psycopg
import pytest

from tests.serving.gateway import Gateway, load_view

pytestmark = pytest.mark.integration

HALF_SQL = "SELECT id FROM items WHERE id / 2 = 1 ORDER BY id"


@pytest.fixture(scope="module")
def gateway(tmp_path_factory):
    with Gateway(tmp_path_factory.mktemp("gateway"), threads=1) as gateway:
        load_view(gateway.database, "items", "SELECT i AS id FROM range(9) t(i)")
        yield gateway


@pytest.mark.parametrize(
    ("declaration", "setting", "use"),
    [
        (f"DECLARE c CURSOR FOR {HALF_SQL}", "crossfeed.dialect = 'duckdb'", "FETCH ALL c"),
        ("DECLARE c CURSOR FOR SELECT current_schema()", "search_path = crossfeed", "FETCH ALL c"),
        (f"PREPARE p AS {HALF_SQL}", "crossfeed.dialect = 'duckdb'", "EXECUTE p"),
    ],
)
def test_later_setting_does_not_change_the_meaning(gateway, declaration, setting, use):
    with gateway.connect() as connection:
        connection.execute(f"BEGIN; {declaration}; SAVEPOINT s; SET LOCAL {setting}")
        with pytest.raises(psycopg.NotSupportedError, match="has changed since"):
            connection.execute(use)
        connection.execute("ROLLBACK TO s")
        assert connection.execute(use).fetchall() in ([(2,), (3,)], [("public",)])


def test_fetch_0_is_refused_only_where_postgres_would_repeat_a_row(gateway):
    with gateway.connect() as connection:
        connection.execute(f"BEGIN; DECLARE c CURSOR FOR {HALF_SQL}")
        assert connection.execute("FETCH 0 c").fetchall() == []
        connection.execute("FETCH 2 c; SAVEPOINT s")
        with pytest.raises(psycopg.NotSupportedError, match="only scan forward"):
            connection.execute("FETCH 0 c")
        connection.execute("ROLLBACK TO s; FETCH 1 c")
        assert connection.execute("FETCH 0 c").fetchall() == []
