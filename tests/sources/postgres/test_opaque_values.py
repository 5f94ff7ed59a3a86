"""Values that the server cannot read back from their binary format."""

import pytest

XML = "'<?xml version=\"1.0\"?>' || E'\\n\\n<order/>'"


def assert_texts_replicated(database, replica):
    replica.catch_up()
    expected = dict(database.execute("SELECT id, concat(item) FROM items WHERE num_nulls(item) = 0"))
    assert {key: row["item"] for (key,), row in replica.rows["items"].items() if key} == expected


@pytest.mark.parametrize(
    ("type_name", "values"),
    [
        ("xml", [XML, "E'\\n\\n\\ntext'", """'<?xml version="1.1" standalone="yes"?><é/>'""", "''"]),
        ("tsquery", ["''", "'a & !b'"]),
        ("tsquery", ["''"]),
    ],
)
def test_logged_value_has_the_text_of_a_scan(database, type_name, values):
    database.execute(f"CREATE DOMAIN item AS {type_name}; CREATE TABLE items (id int PRIMARY KEY, item item)")
    with database.replicate("items") as replica:
        rows = ", ".join(f"({key}, ({value})::{type_name})" for key, value in enumerate(values, start=1))
        database.execute(f"INSERT INTO items VALUES (0, NULL), {rows}")
        assert_texts_replicated(database, replica)
        assert replica.rows["items"][0,]["item"] is None


@pytest.mark.parametrize(
    ("type_name", "value"),
    [("xml[]", f"ARRAY[({XML})::xml]"), ("tsquery[]", "ARRAY[''::tsquery]"), ("pair", "ROW(1, '')")],
)
def test_value_that_cannot_be_printed_is_a_gap_in_its_table_only(orders, type_name, value):
    orders.execute("CREATE TYPE pair AS (number int, query tsquery)")
    orders.execute(f"CREATE TABLE items (id int PRIMARY KEY, item {type_name})")
    with orders.replicate("orders", "items") as replica:
        replica.table_gaps = {}
        orders.execute(f"INSERT INTO items VALUES (1, {value}); DELETE FROM orders WHERE id > 1")
        replica.catch_up()
        assert list(replica.table_gaps) == ["items"]
        assert replica.rows["orders"] == orders.read_rows(replica.tables["orders"])
        replica.backfill()
        assert_texts_replicated(orders, replica)
