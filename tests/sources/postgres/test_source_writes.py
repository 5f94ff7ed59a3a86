"""DDL after which a published table's updates would fail."""

import psycopg
import pytest

from crossfeed.model.errors import ConfigError, TableRedefinedError

UPDATE = "UPDATE orders SET amount = amount + 1"
VIRTUAL_COLUMN = "ALTER TABLE orders REPLICA IDENTITY FULL, ADD cents int GENERATED ALWAYS AS (amount * 100)"


@pytest.mark.parametrize(
    ("statement", "correction"),
    [
        (VIRTUAL_COLUMN, "ALTER TABLE orders REPLICA IDENTITY DEFAULT"),
        ("ALTER TABLE orders REPLICA IDENTITY NOTHING", "ALTER TABLE orders REPLICA IDENTITY DEFAULT"),
        ("ALTER TABLE orders DROP CONSTRAINT orders_pkey", "ALTER TABLE orders ADD PRIMARY KEY (id)"),
    ],
)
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
@pytest.mark.parametrize("statement", ["ALTER TABLE orders DROP CONSTRAINT orders_pkey", VIRTUAL_COLUMN])
def test_update_succeeds_while_capture_is_stopped(orders, statement):
    with orders.replicate("orders"):
        orders.execute(statement)
    assert orders.execute(UPDATE).rowcount == 100


@pytest.mark.xfail(strict=True, raises=psycopg.Error, reason="a new partition inherits no replica identity")
def test_update_of_a_new_partition_succeeds_without_a_primary_key(database):
    database.execute("""
        CREATE TABLE orders (id int NOT NULL UNIQUE, amount int) PARTITION BY LIST (id);
        ALTER TABLE orders REPLICA IDENTITY USING INDEX orders_id_key""")
    with database.replicate("orders"):
        database.execute(
            "CREATE TABLE orders_0 PARTITION OF orders DEFAULT; INSERT INTO orders VALUES (1, 1)"
        )
    assert database.execute(UPDATE).rowcount == 1
