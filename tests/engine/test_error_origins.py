"""An expression that fails after a ranking names its source row."""

import pytest

from crossfeed.model.errors import DataError
from tests.engine.literal_tables import LiteralTables

pytestmark = pytest.mark.slow

FIRST_ROWS = "(SELECT DISTINCT ON (k) k, text FROM db.t ORDER BY k, rank)"
NO_ORIGIN = pytest.mark.xfail(strict=True, raises=AssertionError, reason="the stored rows have no origin")


@pytest.mark.parametrize(
    "clauses",
    [
        f"FROM {FIRST_ROWS}",
        "FROM db.t ORDER BY rank LIMIT 2",
        "FROM db.t WHERE k > 0 QUALIFY row_number() OVER (PARTITION BY k ORDER BY id) = 1",
        f"FROM {FIRST_ROWS} ORDER BY k LIMIT 2",
        f"FROM db.u LEFT JOIN {FIRST_ROWS} f ON f.k = u.ref",
        pytest.param(
            "FROM (SELECT text FROM db.t JOIN db.u ON u.ref = k ORDER BY rank LIMIT 2)",
            marks=pytest.mark.xfail(strict=True, reason="a stored row of a join has no single source row"),
        ),
    ],
)
def test_error_after_a_ranking_names_the_table_and_the_key(clauses):
    tables = LiteralTables(
        t=("id BIGINT; k BIGINT; rank BIGINT; text VARCHAR", 100, "VALUES (7, 1, 1, 'x'), (8, 2, 1, '1')"),
        u=("id BIGINT; ref BIGINT", 10**6, "VALUES (1, 1)"),
    )
    [error] = tables.load_view(f"SELECT text::INT AS n {clauses}", 2).errors.blocking.examples
    assert (error.table, error.key) == ("db.t", "id = 7")


@pytest.mark.parametrize(
    "sql",
    [
        pytest.param("SELECT max(text)::INT AS n FROM db.t GROUP BY id", marks=NO_ORIGIN),
        pytest.param("SELECT text::INT AS n FROM (FROM db.t UNION ALL FROM db.u)", marks=NO_ORIGIN),
        pytest.param("SELECT item::INT AS n FROM db.t, unnest([text]) items(item)", marks=NO_ORIGIN),
        "SELECT id FROM db.t WHERE EXISTS (FROM db.u WHERE u.k = t.k AND u.id < t.text::INT)",
        "SELECT id FROM db.u WHERE EXISTS (FROM db.t WHERE u.k = t.k AND u.id < t.text::INT)",
        pytest.param(
            "SELECT id FROM db.t WHERE EXISTS (FROM db.u WHERE u.k = t.k AND u.id <> t.text::INT)",
            marks=NO_ORIGIN,
        ),
        pytest.param(
            "SELECT id FROM db.u WHERE EXISTS (FROM db.t WHERE u.k = t.k AND u.id <> t.text::INT)",
            marks=NO_ORIGIN,
        ),
    ],
    ids=["group", "union", "unnest", "as-of-outer-row", "as-of-subquery-row", "outer-row", "subquery-row"],
)
def test_error_in_a_derived_row_names_the_table_and_the_key(sql):
    columns = "id BIGINT; k BIGINT; text VARCHAR"
    tables = LiteralTables(t=(columns, 100, "VALUES (7, 1, 'x')"), u=(columns, 10**6, "VALUES (1, 1, '1')"))
    error = tables.load_view(sql).errors.blocking.examples[0]
    assert (error.table, error.key) == ("db.t", "id = 7")


@pytest.mark.xfail(strict=True, raises=DataError, reason="each uncaught failure takes queries of its own")
def test_many_failures_that_try_does_not_catch_name_a_key():
    tables = LiteralTables(t=("id BIGINT; text VARCHAR", 100, "SELECT range, 'x' || range FROM range(1001)"))
    cluster = tables.load_view("SELECT timezone(text, TIMESTAMP '2026-01-01') AS time FROM db.t")
    assert cluster.errors.blocking.examples[0].key
