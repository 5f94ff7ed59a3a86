"""Values that the server cannot read back from their binary format."""

import pytest

from crossfeed.model.errors import ConfigError
from tests.sources.postgres.database import create_postgres_source

pytestmark = [pytest.mark.integration, pytest.mark.slow]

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
        ("int2vector", ["''", "'0'", "'1 2'"]),
        ("oidvector", ["''", "'0'", "'1 2'"]),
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


@pytest.mark.parametrize(
    ("type_name", "value", "statement"),
    [
        ("level_range", "[low,high]", "ALTER TYPE level RENAME VALUE 'low' TO 'basic'"),
        ("level_multirange[]", '{"{[low,high]}"}', "ALTER TYPE level RENAME VALUE 'low' TO 'basic'"),
        ("regclass", "archive.invoices", "ALTER TABLE archive.invoices RENAME TO bills"),
        ("regclass[]", "{archive.invoices}", "DROP TABLE archive.invoices"),
        ("regtype", "archive.invoices", "ALTER SCHEMA archive RENAME TO history"),
        ("regnamespace", "archive", "ALTER SCHEMA archive RENAME TO history"),
        ("regconfig", "english", "ALTER TEXT SEARCH CONFIGURATION english RENAME TO british"),
    ],
)
def test_rename_that_changes_the_text_of_values_is_a_gap(orders, type_name, value, statement):
    orders.execute(f"""
        CREATE TYPE level AS ENUM ('low', 'high'); CREATE TYPE level_range AS RANGE (subtype = level);
        CREATE SCHEMA archive; CREATE TABLE archive.invoices ();
        CREATE TABLE items (id int PRIMARY KEY, item {type_name}); INSERT INTO items VALUES (1, '{value}')""")
    with orders.replicate("orders", "items") as replica:
        replica.table_gaps = {}
        for harmless in ("CREATE TABLE other (note text); CREATE TEMP TABLE a (id int)", "DROP TABLE a"):
            orders.execute(harmless)
            replica.catch_up()
        assert not replica.table_gaps
        replica.session.close()
        orders.execute(statement)
        replica.reopen()
        replica.catch_up()
        assert list(replica.table_gaps) == ["items"]


@pytest.mark.parametrize(
    "type_name", ["regproc", "regoperator", "regcollation", "regconfig", "regdictionary"]
)
def test_dropped_temporary_object_is_no_gap(database, type_name):
    database.execute(f"""
        CREATE TABLE items (id int PRIMARY KEY, item {type_name});
        CREATE FUNCTION pg_temp.negate(int) RETURNS int LANGUAGE sql AS 'SELECT -$1';
        CREATE OPERATOR pg_temp.!!! (RIGHTARG = int, FUNCTION = pg_temp.negate);
        CREATE COLLATION pg_temp.bytewise FROM "C";
        CREATE TEXT SEARCH CONFIGURATION pg_temp.words (COPY = simple);
        CREATE TEXT SEARCH DICTIONARY pg_temp.words (TEMPLATE = simple)""")
    with database.replicate("items") as replica:
        replica.table_gaps = {}
        database.execute("DISCARD TEMP; INSERT INTO items VALUES (1, '1')")
        replica.catch_up()
        assert not replica.table_gaps


def test_every_oid_alias_type_is_captured(database):
    query = "SELECT typname FROM pg_type WHERE typname LIKE 'reg%'"
    columns = ", ".join(f"{name} {name}" for (name,) in database.execute(query))
    database.execute(f"CREATE TABLE items (id int PRIMARY KEY, {columns})")
    with database.replicate("items") as replica:
        database.execute("INSERT INTO items VALUES (1" + ", '1'" * (columns.count(",") + 1) + ")")
        database.assert_replicated(replica)


def test_table_with_a_column_that_the_log_cannot_send_is_refused_unless_it_is_filtered(database):
    database.execute("CREATE TABLE items (id int PRIMARY KEY, rights aclitem[])")
    with pytest.raises(ConfigError, match="aclitem, which has no binary format"):
        database.describe("items")
    database.require_version(15)
    database.source = create_postgres_source(database.url, filter_publication=True)
    with database.replicate(database.describe("items").select_columns([])) as replica:
        database.execute("INSERT INTO items VALUES (1, '{postgres=r/postgres}')")
        database.assert_replicated(replica)


def test_array_whose_null_was_overwritten_needs_no_repair(database):
    database.execute("CREATE TABLE items (id int PRIMARY KEY, item int[][])")
    with database.replicate("items") as replica:
        database.execute("INSERT INTO items VALUES (1, '{{1,NULL}}'); UPDATE items SET item[1][2] = 2")
        assert_texts_replicated(database, replica)


@pytest.mark.parametrize(
    ("definition", "used_names"),
    [("", ["rights"]), ("PARTITION BY RANGE (id)", []), ("; ALTER TABLE items REPLICA IDENTITY FULL", [])],
)
def test_column_that_the_log_cannot_send_is_refused_if_no_filter_omits_it(database, definition, used_names):
    database.require_version(15)
    database.execute(f"CREATE TABLE items (id int PRIMARY KEY, rights aclitem[]) {definition}")
    database.source = create_postgres_source(database.url, filter_publication=True)
    with pytest.raises(ConfigError, match="aclitem, which has no binary format"):
        database.source.check_prerequisites([database.describe("items").select_columns(used_names)])
