"""DDL whose commit is in the log, while it waits for a synchronous standby and the catalog lacks it."""

import contextlib
import threading

import pytest

from crossfeed.model.errors import DataError
from crossfeed.sources.postgres.ddl import blocked_tables
from crossfeed.sources.postgres.failover import commit_gate
from tests.waiting import wait_until

pytestmark = [pytest.mark.integration, pytest.mark.slow]

ADD_CHILD = "CREATE TABLE child (PRIMARY KEY (id)) INHERITS (orders); INSERT INTO child VALUES (7)"
SCHEMA = """
CREATE TYPE point2 AS (x int, y int);
CREATE TABLE orders (id int PRIMARY KEY, doubled int GENERATED ALWAYS AS (id * 2) STORED);
CREATE TABLE former_parent (id int PRIMARY KEY);
CREATE TABLE former_child () INHERITS (former_parent); DROP TABLE former_child;
CREATE TABLE spare (LIKE orders INCLUDING ALL);
CREATE TABLE parts (LIKE orders INCLUDING ALL) PARTITION BY RANGE (id);
CREATE TABLE parts_0 PARTITION OF parts FOR VALUES FROM (0) TO (10);
CREATE TABLE shapes (id int PRIMARY KEY, corners point2[]);
CREATE SCHEMA archive; CREATE TABLE archive.target (); CREATE ROLE {role};
CREATE TABLE links (id int PRIMARY KEY, target regclass);
CREATE TABLE owners (id int PRIMARY KEY, owner regrole);
INSERT INTO orders VALUES (1); INSERT INTO parts VALUES (1); INSERT INTO spare VALUES (5);
INSERT INTO shapes VALUES (1, ARRAY[(1, 2)::point2]);
INSERT INTO links VALUES (1, 'archive.target'); INSERT INTO owners VALUES (1, '{role}')
"""


@pytest.fixture
def role(database):
    name = f"owner_{database.connection.info.dbname}"
    database.execute(SCHEMA.format(role=name))
    return name


def wait_until_sent(database, head):
    wait_until(
        lambda: database.fetch_value("SELECT sent_lsn - '0/0' >= %s FROM pg_stat_replication", [head[1]])
    )


@pytest.mark.parametrize(
    ("table_name", "statement"),
    [
        ("orders", ADD_CHILD),
        ("orders", "ALTER TABLE spare INHERIT orders"),
        ("orders", "TRUNCATE spare; ANALYZE orders; ALTER TABLE spare INHERIT orders"),
        ("former_parent", ADD_CHILD.replace("orders", "former_parent")),
        ("orders", "ALTER TABLE orders ALTER doubled SET EXPRESSION AS (id * 3)"),
        ("parts", "ALTER TABLE parts_0 ALTER doubled SET EXPRESSION AS (id * 3)"),
        ("parts", "ALTER TABLE parts_0 SET UNLOGGED; DELETE FROM parts_0"),
        ("parts", "ALTER TABLE parts_0 SET UNLOGGED; DELETE FROM parts_0; ALTER TABLE parts_0 SET LOGGED"),
        ("parts", "ALTER TABLE parts DETACH PARTITION parts_0"),
        ("parts", "DROP TABLE parts_0"),
        ("shapes", "ALTER TYPE point2 ADD ATTRIBUTE z int"),
        ("shapes", "ALTER TYPE point2 DROP ATTRIBUTE y"),
        ("links", "ALTER TABLE archive.target RENAME TO other"),
        ("links", "ALTER SCHEMA archive RENAME TO other"),
        ("owners", "ALTER ROLE {role} RENAME TO {role}_renamed"),
    ],
)
def test_no_checkpoint_passes_invisible_ddl_without_logged_rows(database, role, table_name, statement):
    with database.replicate(table_name) as replica:
        with database.hold_commit_invisible(statement.format(role=role)):
            head = replica.session.fetch_head()
            wait_until_sent(database, head)
            for _ in range(5):
                replica.read_batch()
            assert replica.checkpoint.position.log_offset < head
        with contextlib.suppress(DataError):  # A gap, which a repair follows.
            database.assert_replicated(replica)


def test_catalog_is_read_again_after_the_wait_for_a_commit(database, role, monkeypatch):
    """The commit becomes visible between the reading of the catalog and the gate's second snapshot."""
    statement = "ALTER TABLE orders DROP CONSTRAINT orders_pkey; INSERT INTO orders VALUES (1)"
    fetch_snapshot, is_waiting = commit_gate.fetch_snapshot, threading.Event()

    def fetch_snapshot_after_commit(connection):
        is_waiting.set()
        hold.close()
        return fetch_snapshot(connection)

    database.execute("ALTER TABLE orders REPLICA IDENTITY FULL, DROP doubled")
    with database.replicate("orders") as replica, contextlib.ExitStack() as hold:
        hold.enter_context(database.hold_commit_invisible(statement))
        head = replica.session.fetch_head()
        wait_until_sent(database, head)
        monkeypatch.setattr(commit_gate, "fetch_snapshot", fetch_snapshot_after_commit)
        with pytest.raises(DataError, match="its key changed"):
            replica.read_until(lambda: replica.checkpoint.position.log_offset >= head)
        assert is_waiting.is_set()


@pytest.mark.parametrize(
    "statement",
    [
        "TRUNCATE orders, parts_0; INSERT INTO parts_0 VALUES (2)",
        "ALTER TABLE orders ADD COLUMN other int",
        "ANALYZE orders; GRANT SELECT ON orders TO PUBLIC",
        "CREATE INDEX ON orders (doubled)",
        "TRUNCATE orders, spare; INSERT INTO orders VALUES (2); ANALYZE orders",
        "DROP TABLE spare; TRUNCATE parts_0",
        *(
            pytest.param(
                statement, marks=pytest.mark.xfail(strict=True, reason="its locks are those of harmful DDL")
            )
            for statement in (
                "TRUNCATE orders; CREATE TEMP TABLE staging (id int); ANALYZE orders",
                "TRUNCATE parts_0; CREATE TEMP TABLE staging (id int); DROP TABLE staging",
            )
        ),
    ],
)
def test_open_harmless_ddl_holds_no_table(database, role, monkeypatch, statement):
    monkeypatch.setattr(blocked_tables, "MAX_WAIT_SECONDS", 0)
    with database.replicate("orders", "parts", "former_parent") as replica, database.connect() as connection:
        connection.execute(f"BEGIN; {statement}")
        database.execute("INSERT INTO former_parent VALUES (1)")
        replica.catch_up()
        assert (1,) in replica.rows["former_parent"]
