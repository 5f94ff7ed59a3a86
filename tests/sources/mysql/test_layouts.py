"""Rows are never decoded with columns other than their table's, also if the log does not show the DDL."""

import threading
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial

import pymysql
import pytest

from crossfeed.model.errors import LogGapError
from crossfeed.sources.mysql.log import layouts, storage_monitor
from tests.sources.mysql.database import read_events
from tests.waiting import wait_until

pytestmark = [pytest.mark.integration, pytest.mark.slow]

INSERTION = "INSERT INTO items (unread, id, amount, status) VALUES (7, 8, 9, 'b')"


@pytest.fixture
def replica(database):
    database.execute(
        "CREATE TABLE items (unread int, id int PRIMARY KEY, amount int, status enum('a', 'b'), "
        "tags set('a'))",
        "INSERT INTO items VALUES (0, 1, 2, 'a', ''), (0, 2, 2, 'a', '')",
    )
    with database.open_replica("items", columns=["amount", "status", "tags"]) as replica:
        replica.backfill()
        yield replica


def alter_without_logging(database, clause):
    database.execute("SET sql_log_bin = 0", f"ALTER TABLE items {clause}", "SET sql_log_bin = 1")


def assert_exact_after_backfill(database, replica):
    replica.backfill()
    database.execute("UPDATE items SET amount = amount + 100")
    database.assert_matches(replica)


@pytest.mark.parametrize("clause", ["MODIFY amount int FIRST", "MODIFY status enum('b', 'a')"])
@pytest.mark.parametrize("restarts", [False, True])
def test_unlogged_ddl_is_a_gap(database, replica, monkeypatch, clause, restarts):
    alter_without_logging(database, clause)
    database.execute(INSERTION)
    if restarts:
        replica.reopen()
    else:
        monkeypatch.setattr(layouts, "_SETTINGS_INTERVAL", 0.3)
        time.sleep(0.3)
    assert set(read_events(replica)[0]) == {"items"}
    assert_exact_after_backfill(database, replica)


def test_unlogged_ddl_is_a_gap_before_its_first_row(database, replica, monkeypatch):
    monkeypatch.setattr(layouts, "_SETTINGS_INTERVAL", 3600)
    alter_without_logging(database, "MODIFY status enum('b', 'a')")
    database.execute(INSERTION)
    assert set(read_events(replica)[0]) == {"items"}


@pytest.mark.parametrize("clause", ["DROP PRIMARY KEY", "DROP PRIMARY KEY, ADD PRIMARY KEY (id, unread)"])
def test_unlogged_change_of_the_primary_key_is_a_gap(database, replica, clause):
    alter_without_logging(database, clause)
    database.execute("INSERT INTO items VALUES (5, 1, 7, 'b', '')")
    gaps, errors = read_events(replica)
    assert set(gaps) == {"items"}
    assert "primary key" in errors["items"]


def test_no_checkpoint_covers_a_row_after_unlogged_ddl_while_its_table_is_locked(database, replica):
    alter_without_logging(database, "MODIFY status enum('b', 'a')")
    database.execute(INSERTION, "LOCK TABLES items WRITE")
    while not (batch := replica.session.read_log(0.02)).changes:
        pass
    database.execute("UNLOCK TABLES")
    assert batch.checkpoint is None
    assert set(read_events(replica)[0]) == {"items"}


def test_unlogged_ddl_is_a_gap_while_the_log_is_idle(database, replica):
    alter_without_logging(database, "MODIFY amount int FIRST")
    replica.reopen()
    with pytest.raises(LogGapError, match="sql_log_bin"):
        replica.catch_up()


@pytest.mark.parametrize(
    ("clause", "assignment"),
    [("MODIFY status enum('a', 'b', 'c')", "status = 'c'"), ("MODIFY tags set('a', 'b')", "tags = 'a,b'")],
)
def test_unknown_member_is_a_gap_at_once(database, replica, clause, assignment):
    alter_without_logging(database, clause)
    database.execute(f"UPDATE items SET {assignment}")
    assert set(read_events(replica)[0]) == {"items"}
    assert_exact_after_backfill(database, replica)


def test_two_phase_ddl_that_fails_does_not_move_columns(database, replica):
    if not database.is_mariadb:
        pytest.skip("the setting is MariaDB's")
    database.execute("SET binlog_alter_two_phase = ON")
    with pytest.raises(pymysql.IntegrityError):
        database.execute("ALTER TABLE items DROP unread, ADD unread int AFTER amount, ADD UNIQUE (amount)")
    database.execute("UPDATE items SET unread = 1")
    assert set(read_events(replica)[0]) == {"items"}
    assert_exact_after_backfill(database, replica)


def test_generated_key_that_the_catalog_hides_does_not_move_columns(database):
    if database.is_mariadb:
        pytest.skip("the setting is MySQL's")
    database.execute(
        "SET sql_generate_invisible_primary_key = ON",
        "CREATE TABLE items (id bigint NOT NULL UNIQUE, amount bigint, KEY ((amount + 1)))",
        "SET GLOBAL show_gipk_in_create_table_and_information_schema = OFF",
    )
    try:
        with database.open_replica("items") as replica:
            replica.backfill()
            database.execute("INSERT INTO items VALUES (70, 80)")
            database.assert_matches(replica)
    finally:
        database.execute("SET GLOBAL show_gipk_in_create_table_and_information_schema = ON")


@pytest.mark.parametrize(
    ("name", "partitioning", "statement"),
    [
        ("items", "", "TRUNCATE {}"),
        ("a-é_表", "PARTITION BY HASH (id) PARTITIONS 2", "ALTER TABLE {} TRUNCATE PARTITION p1"),
    ],
)
@pytest.mark.parametrize("restarts", [False, True])
def test_unlogged_truncate_is_a_gap(database, monkeypatch, name, partitioning, statement, restarts):
    monkeypatch.setattr(layouts, "_SETTINGS_INTERVAL", 3600 if restarts else 0)
    monkeypatch.setattr(storage_monitor, "_IDLE_TIME_RATIO", 0)
    database.execute(f"CREATE TABLE `{name}` (id int PRIMARY KEY) {partitioning}")
    with database.open_replica(name) as replica:
        replica.backfill()
        database.execute("SET sql_log_bin = 0", statement.format(f"`{name}`"), "SET sql_log_bin = 1")
        if restarts:
            replica.reopen()
        with pytest.raises(LogGapError, match="truncated or rebuilt"):
            replica.read_until(lambda: False, timeout=20)


def test_logged_rebuild_and_unlogged_truncate_of_another_table_are_no_gap(database, replica, monkeypatch):
    monkeypatch.setattr(layouts, "_SETTINGS_INTERVAL", 0)
    for statements in (
        ["TRUNCATE items", INSERTION],
        ["OPTIMIZE TABLE items"],
        ["ALTER TABLE items ADD added int FIRST, ALGORITHM = COPY", "CREATE TABLE items_2 (a int)"],
        ["SET sql_log_bin = 0", "TRUNCATE items_2", "SET sql_log_bin = 1", "DELETE FROM items"],
    ):
        database.execute(*statements)
        database.assert_matches(replica)


def test_ddl_that_waits_for_another_table_does_not_stop_the_log(database, replica, monkeypatch):
    monkeypatch.setattr(layouts, "_SETTINGS_INTERVAL", 0)
    database.execute("CREATE TABLE other (id int)")
    waiting = "SELECT 1 FROM information_schema.processlist WHERE state LIKE 'Waiting for table metadata%'"
    connect = partial(database.server.connect, database=database.name)
    with ThreadPoolExecutor() as executor, connect() as migration, connect() as reader:
        reader.query("BEGIN")
        reader.query("SELECT * FROM other")
        result = executor.submit(migration.query, "ALTER TABLE other ADD added int")
        wait_until(lambda: database.query(waiting))
        database.source.list_warnings()
        replica.reopen()
        database.execute(INSERTION)
        database.assert_matches(replica)
        reader.query("COMMIT")
        result.result()


def test_slow_scan_delays_no_commit_and_accepts_a_logged_truncate(database, replica, monkeypatch):
    fetch_storage_ids = storage_monitor.fetch_storage_ids
    has_started, may_continue = threading.Event(), threading.Event()

    def fetch_after_delay(*arguments):
        has_started.set()
        may_continue.wait(120)
        return fetch_storage_ids(*arguments)

    monkeypatch.setattr(layouts, "_SETTINGS_INTERVAL", 0)
    monkeypatch.setattr(storage_monitor, "_IDLE_TIME_RATIO", 0)
    monkeypatch.setattr(storage_monitor, "fetch_storage_ids", fetch_after_delay)
    replica.read_until(has_started.is_set)
    database.execute(INSERTION)
    database.assert_matches(replica)
    database.execute("TRUNCATE items")
    may_continue.set()
    for _ in range(3):
        has_started.clear()
        replica.read_until(has_started.is_set)
    database.assert_matches(replica)


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="only PROCESS shows InnoDB's table ids")
def test_unlogged_truncate_is_a_gap_without_the_privilege_process(database):
    database.execute(
        "CREATE TABLE items (id int PRIMARY KEY)",
        "CREATE USER restricted",
        "GRANT SELECT, REPLICATION SLAVE, REPLICATION CLIENT ON *.* TO restricted",
    )
    database.source = database.create_source(database.url.replace("root", "restricted"))
    assert any("GRANT PROCESS" in warning for warning in database.source.list_warnings())
    with database.open_replica("items") as replica:
        replica.backfill()
        database.execute("SET sql_log_bin = 0", "TRUNCATE items", "SET sql_log_bin = 1")
        replica.reopen()
        with pytest.raises(LogGapError):
            replica.catch_up()
