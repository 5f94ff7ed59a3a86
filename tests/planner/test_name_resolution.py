"""A name that could be a column, an alias, a field or an outer table means what it does in DuckDB."""

import pytest

from tests.engine.literal_tables import LiteralTables, count_view_rows

SCALED = "SELECT weight * 1000 AS weight, count(*) AS n FROM db.orders"
VIEWS = [
    f"{SCALED} GROUP BY 1 HAVING weight * 1000 > 5000",
    f"{SCALED} GROUP BY weight * 1000 HAVING WEIGHT * 1000 > 5000",
    f"{SCALED} GROUP BY ALL HAVING weight * 1000 > 5000",
    f"{SCALED} GROUP BY 1 HAVING weight > 2000",
    f"{SCALED} GROUP BY 1 HAVING orders.weight * 1000 > 5000",
    f"{SCALED} GROUP BY 1 HAVING sum(weight * 1000) > 5000",
    f"{SCALED} GROUP BY weight HAVING weight * 1000 > 5000",
    f"{SCALED} GROUP BY orders.weight, 1 HAVING weight * 1000 > 5000",
    f"{SCALED} GROUP BY 1 HAVING list_transform([2], lambda weight: weight * 1000)[1] < weight",
    f"{SCALED} GROUP BY 1 QUALIFY row_number() OVER (ORDER BY count(*), weight * 1000) <= 3 "
    "AND weight * 1000 > 5000",
    "SELECT sum(weight)::INT AS weight FROM db.orders GROUP BY weight % 2 HAVING weight % 2 = 0",
    "SELECT id FROM db.customer WHERE EXISTS (FROM db.orders WHERE orders.customer = customer.id)",
    "SELECT (SELECT max(id) FROM db.orders WHERE customer = customer.id) AS m FROM db.customer",
    "SELECT id FROM db.customer WHERE id IN (SELECT a.id AS customer FROM db.orders a "
    "JOIN db.orders b USING (customer) WHERE b.id = customer.tier)",
    *(
        f"SELECT id FROM db.customer WHERE EXISTS (FROM (SELECT id AS k, {value} AS customer "
        "FROM db.orders) o WHERE k = tier AND customer.id = 2)"
        for value in ["{'id': 2}", "'{\"id\": 2}'::JSON", "MAP {'id': 2}", "'text'", "[2]"]
    ),
]


@pytest.mark.parametrize("sql", VIEWS)
def test_name_is_resolved_as_in_duckdb(sql):
    tables = LiteralTables(
        orders=("id BIGINT; customer BIGINT; weight BIGINT", 3, "VALUES (1, 2, 1), (2, 2, 3), (3, 9, 20)"),
        customer=("id BIGINT; tier BIGINT", 2, "VALUES (1, 1), (2, 2)"),
    )
    assert count_view_rows(tables.load_view(sql)) == tables.compute_expected_rows(sql)
