"""An expression that fails after a ranking names its source row."""

import pytest

from tests.engine.literal_tables import LiteralTables

FIRST_ROWS = "(SELECT DISTINCT ON (k) k, text FROM db.t ORDER BY k, rank)"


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
