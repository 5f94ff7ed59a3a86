"""DDL after which a published table's updates would fail."""

import re
from pathlib import Path

import psycopg
import pytest

from crossfeed.model.errors import ConfigError, TableRedefinedError
from tests.sources.postgres.database import create_postgres_source

pytestmark = pytest.mark.integration

UPDATE = "UPDATE orders SET amount = amount + 1"
VIRTUAL_COLUMN = "ALTER TABLE orders REPLICA IDENTITY FULL, ADD cents int GENERATED ALWAYS AS (amount * 100)"
DROP_KEY = "ALTER TABLE orders DROP CONSTRAINT orders_pkey"
IDENTITY_CHANGES = [
    (VIRTUAL_COLUMN, "ALTER TABLE orders REPLICA IDENTITY DEFAULT"),
    ("ALTER TABLE orders REPLICA IDENTITY NOTHING", "ALTER TABLE orders REPLICA IDENTITY DEFAULT"),
    (DROP_KEY, "ALTER TABLE orders ADD PRIMARY KEY (id)"),
]
MANUAL = Path(__file__).parents[4] / "docs/reference/sources/postgres.md"


@pytest.mark.parametrize(("statement", "correction"), IDENTITY_CHANGES)
def test_table_leaves_the_publication_until_its_identity_is_corrected(orders, statement, correction):
    with orders.replicate("orders") as replica:
        orders.execute(statement)
        with pytest.raises(TableRedefinedError):
            replica.catch_up()
        with pytest.raises(ConfigError, match=r"replica identity|primary key"):
            replica.reopen()
        orders.execute(UPDATE)
        orders.execute(correction)
        replica.table_gaps = {}
        replica.reopen()
        replica.catch_up()
        assert list(replica.table_gaps) == ["orders"]


@pytest.mark.xfail(strict=True, raises=psycopg.Error, reason="only a running capture can remove the table")
@pytest.mark.parametrize("statement", [DROP_KEY, VIRTUAL_COLUMN])
def test_update_succeeds_while_capture_is_stopped(orders, statement):
    with orders.replicate("orders"):
        orders.execute(statement)
    assert orders.execute(UPDATE).rowcount == 100


def install_documented_event_trigger(database):
    [sql] = [
        block for block in re.findall(r"```sql\n(.*?)```", MANUAL.read_text(), re.S) if "TRIGGER" in block
    ]
    database.execute(sql)


@pytest.mark.parametrize("statement", [DROP_KEY, VIRTUAL_COLUMN])
def test_update_fails_while_capture_is_stopped_until_the_table_is_unpublished(orders, statement):
    with orders.replicate("orders"):
        orders.execute(statement)
    with pytest.raises(psycopg.Error, match="cannot update table"):
        orders.execute(UPDATE)
    orders.execute(f"ALTER PUBLICATION {orders.object_name} DROP TABLE orders")
    assert orders.execute(UPDATE).rowcount == 100


@pytest.mark.parametrize(("statement", "correction"), IDENTITY_CHANGES)
def test_event_trigger_keeps_updates_working_while_capture_is_stopped(orders, statement, correction):
    install_documented_event_trigger(orders)
    orders.execute("CREATE ROLE migrator; ALTER TABLE orders OWNER TO migrator")
    try:
        with orders.replicate("orders") as replica:
            orders.execute("ALTER TABLE orders ADD unused int")
            assert orders.fetch_value("SELECT count(*) FROM pg_publication_tables") == 1
            orders.execute(f"SET LOCAL ROLE migrator; {statement}")
            assert orders.execute(UPDATE).rowcount == 100
            orders.execute(f"ALTER TABLE orders OWNER TO postgres; {correction}")
            replica.table_gaps = {}
            replica.reopen()
            replica.catch_up()
            assert list(replica.table_gaps) == ["orders"]
    finally:
        orders.execute("DROP OWNED BY migrator; DROP ROLE migrator")


def test_event_trigger_follows_partitions_and_keeps_other_publications(database):
    install_documented_event_trigger(database)
    database.execute("""
        CREATE TABLE orders (id int PRIMARY KEY, amount int) PARTITION BY LIST (id);
        CREATE TABLE orders_0 PARTITION OF orders DEFAULT; INSERT INTO orders VALUES (1, 1);
        CREATE PUBLICATION other FOR TABLE orders WITH (publish = 'insert')""")
    with database.replicate("orders"):
        database.execute("ALTER TABLE orders_0 REPLICA IDENTITY NOTHING")
    assert database.execute(UPDATE).rowcount == 1
    assert database.execute("SELECT pubname FROM pg_publication_tables").fetchall() == [("other",)]


def test_partitioned_table_needs_a_primary_key_unless_the_source_allows_an_index(database):
    database.execute("""
        CREATE TABLE orders (id int NOT NULL UNIQUE, amount int) PARTITION BY LIST (id);
        ALTER TABLE orders REPLICA IDENTITY USING INDEX orders_id_key""")
    with pytest.raises(ConfigError, match="does not inherit REPLICA IDENTITY USING INDEX") as refusal:
        database.describe("orders")
    source = create_postgres_source(database.url, allow_partitions_without_primary_key=True)
    with database.replicate(source.describe_table(["orders"]).schema, source=source) as replica:
        database.execute("""
            CREATE TABLE orders_1 PARTITION OF orders FOR VALUES IN (1);
            ALTER TABLE orders_1 REPLICA IDENTITY USING INDEX orders_1_id_key;
            INSERT INTO orders VALUES (1, 1)""")
        database.execute(UPDATE)
        database.assert_replicated(replica)
    database.execute(re.match(r"Run: (.*?);", refusal.value.hint)[1])
    with database.replicate("orders"):
        database.execute(
            "CREATE TABLE orders_0 PARTITION OF orders DEFAULT; INSERT INTO orders VALUES (2, 1)"
        )
    assert database.execute(UPDATE).rowcount == 2
