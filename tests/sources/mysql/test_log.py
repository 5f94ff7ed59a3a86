"""Whatever the binary log holds is followed exactly, or is a gap in the tables that it may have changed."""

import select
import threading
import time

import pytest
from pymysql.constants import COMMAND

from crossfeed.model.errors import ConfigError, LogGapError, TransientError
from crossfeed.sources.mysql.connection import Connection
from crossfeed.sources.mysql.packets import PacketBuffer
from tests.sources.mysql.database import Database, read_events
from tests.sources.replica import describe_with_errors

pytestmark = [pytest.mark.integration, pytest.mark.slow]


@pytest.fixture
def replica(database):
    database.execute(
        "CREATE TABLE items (unread int, id int PRIMARY KEY, amount int, note text)",
        "CREATE TABLE others (id int PRIMARY KEY, amount int)",
        "INSERT INTO items VALUES (0, 1, 1, 'a'), (0, 2, 2, 'b')",
    )
    with database.open_replica("items", "others", columns=["amount", "note"]) as replica:
        replica.backfill()
        yield replica


def test_updates_of_keys_and_savepoints(database, replica):
    database.execute(
        *("BEGIN", "UPDATE items SET id = id + 1 ORDER BY id DESC", "SAVEPOINT a", "DELETE FROM items"),
        *("ROLLBACK TO a", "INSERT INTO others VALUES (1, 1)", "COMMIT", "FLUSH BINARY LOGS"),
        "UPDATE items, others SET items.amount = NULL, others.id = 5 WHERE items.id = 2",
        "INSERT INTO items (id) VALUES (3), (9) ON DUPLICATE KEY UPDATE note = 'c'",
    )
    database.assert_matches(replica)
    file_name = database.execute("FLUSH BINARY LOGS", "SHOW BINARY LOGS")[-1][0]
    database.assert_matches(replica)
    assert replica.checkpoint.position.text.startswith(f"{file_name}:")


def test_large_transaction_is_split_into_batches_without_a_checkpoint(database, replica):
    database.execute("INSERT INTO others VALUES " + ", ".join(f"({key}, 0)" for key in range(10, 2000)))
    replica.catch_up()
    database.execute("INSERT INTO items SELECT 0, id, 0, repeat('x', 50000) FROM others")
    checkpoints = []
    while len(replica.rows["items"]) == 2:
        checkpoints.append(replica.read_batch())
    assert not all(checkpoints)
    assert len(replica.rows["items"]) == 1992


def test_reader_receives_no_ciphertext_while_its_connection_is_being_closed(database, monkeypatch):
    """A TLS socket stops decrypting at `shutdown`, and its descriptor stays open until `close`."""
    connection = Connection(database.source.context)
    buffer = PacketBuffer(connection, 10)
    connection.send_command(COMMAND.COM_QUERY, b"SELECT 1")
    select.select([connection.socket], [], [])
    with monkeypatch.context() as patch:
        patch.setattr(connection._driver, "close", lambda: None)
        connection.close()
        with pytest.raises(TransientError):
            buffer.receive(0)
    connection.close()
    assert buffer.end == 0


def test_backlog_of_many_buffers_survives_a_killed_stream(database, replica):
    """The stream is killed while the socket still has unread data, which a thread partly receives."""
    database.execute("INSERT INTO others VALUES " + ", ".join(f"({key}, 0)" for key in range(1, 41)))
    replica.catch_up()
    for number in range(1, 61):
        database.execute(
            f"INSERT INTO items SELECT 0, {100 * number} + id, id, repeat(uuid(), 999) FROM others"
        )
    replica.read_batch()
    query = "SELECT id FROM information_schema.processlist WHERE command LIKE 'Binlog%' AND db = database()"
    for (thread_id,) in database.query(query):
        database.execute(f"KILL {thread_id}")
    with pytest.raises(TransientError):
        replica.read_until(lambda: False)
    replica.reopen()
    database.assert_matches(replica)


@pytest.mark.parametrize(
    "statement",
    [
        "TRUNCATE items",
        "/* tool */ truncate table `{name}`.`items`",
        "--\n-- Reset\n--\nTRUNCATE items",
        "ALTER TABLE items ADD added text COMMENT 'é, DROP amount'",
        "ALTER TABLE items ADD COLUMN added int DEFAULT 5 FIRST, ADD `b` int AFTER id, DROP unread",
        "ALTER TABLE items ADD INDEX (amount), ALTER amount SET DEFAULT 4, ALGORITHM = COPY",
        "ALTER TABLE items ADD moved int; ALTER TABLE items DROP moved, ADD moved int AFTER id",
        "CREATE INDEX by_amount ON items (amount); DROP INDEX by_amount ON items",
        "CREATE TABLE copied AS SELECT * FROM items; ALTER TABLE copied ADD FOREIGN KEY (id) REFERENCES "
        "items (id)",
        "CREATE DATABASE {name}_b; CREATE TABLE {name}_b.items LIKE items; DROP TABLE {name}_b.items",
        "OPTIMIZE TABLE items; ANALYZE TABLE items; CREATE VIEW v AS SELECT * FROM items",
    ],
)
def test_listed_ddl_is_followed_from_a_late_log(database, replica, statement):
    database.execute("UPDATE items SET amount = 7", *statement.format(name=database.name).split("; "))
    database.execute("INSERT INTO items (id, amount, note) VALUES (3, 4, 'c')")
    replica.reopen()
    database.assert_matches(replica)
    database.execute("UPDATE items SET amount = 8")
    replica.reopen()
    database.assert_matches(replica)


@pytest.mark.parametrize(
    "statement",
    [
        "ALTER TABLE items MODIFY amount int FIRST",
        "ALTER TABLE items RENAME COLUMN amount TO unread, RENAME COLUMN unread TO amount",
        "ALTER TABLE items DROP amount; ALTER TABLE items ADD amount int DEFAULT 3",
        "/*!50100 ALTER TABLE items MODIFY unread bigint */",
        "SET sql_mode = 'ANSI_QUOTES'; TRUNCATE \"items\"",
        "USE mysql; ALTER TABLE {name}.items MODIFY unread bigint; USE {name}",
        "CREATE TABLE copied LIKE items; RENAME TABLE items TO replaced, copied TO items",
        "CREATE TABLE parts LIKE items; ALTER TABLE parts PARTITION BY HASH (id) PARTITIONS 1; "
        "ALTER TABLE parts EXCHANGE PARTITION p0 WITH TABLE items",
        "SET binlog_row_image = 'MINIMAL'; UPDATE items SET amount = 5; SET binlog_row_image = 'FULL'",
    ],
)
def test_other_change_is_a_gap_in_its_table_only(database, replica, statement):
    database.execute("INSERT INTO others VALUES (1, 1)")
    replica.catch_up()
    database.execute(*statement.format(name=database.name).split("; "))
    gaps, errors = read_events(replica)
    assert (set(gaps), errors) == ({"items"}, {})
    replica.backfill()
    database.execute("INSERT INTO items (id, amount, note) VALUES (3, 4, 'c')")
    database.assert_matches(replica)


@pytest.mark.parametrize(
    ("statement", "needs_mariadb"),
    [
        ("--\nALTER TABLE items MODIFY amount int FIRST", False),
        ("ALTER TABLE items ADD INDEX (amount) --\n, MODIFY amount int FIRST", False),
        ("/*!*/ ALTER TABLE items MODIFY amount int FIRST", False),
        ("/*M!999999 GRANT */ ALTER TABLE items MODIFY amount int FIRST", False),
        ("SET STATEMENT lock_wait_timeout = 5 FOR ALTER TABLE items MODIFY amount int FIRST", True),
    ],
)
def test_ddl_with_a_prefix_or_comment_invalidates_the_layout(database, replica, statement, needs_mariadb):
    if needs_mariadb and not database.is_mariadb:
        pytest.skip("the syntax is MariaDB's")
    database.execute(statement)
    assert "items" in read_events(replica)[0]
    replica.backfill()
    database.execute("INSERT INTO items (unread, id, amount) VALUES (5, 3, 4)")
    database.assert_matches(replica)


def test_analyzed_write_in_statement_format_is_a_gap(database, replica):
    if not database.is_mariadb:
        pytest.skip("the syntax is MariaDB's")
    database.execute("SET binlog_format = 'STATEMENT'", "ANALYZE DELETE FROM items WHERE id = 1")
    assert set(read_events(replica)[0]) == {"items", "others"}


def test_copy_that_recomputes_a_generated_column_is_a_gap(database):
    database.execute(
        "SET time_zone = '+00:00'",
        "CREATE TABLE items (id int PRIMARY KEY, paid_at timestamp NULL, day date AS (date(paid_at)) STORED)",
        "INSERT INTO items (id, paid_at) VALUES (1, '2020-01-01 23:00:00')",
    )
    with database.open_replica("items", columns=["day"]) as replica:
        replica.backfill()
        database.execute("SET time_zone = '+03:00'", "ALTER TABLE items ADD added int, ALGORITHM = COPY")
        assert database.query("SELECT dayofmonth(day) FROM items") == [(2,)]
        assert set(read_events(replica)[0]) == {"items"}


def test_table_in_a_named_tablespace_is_captured(database):
    database.execute("CREATE TABLE items (id int PRIMARY KEY) TABLESPACE innodb_system")
    with database.open_replica("items") as replica:
        replica.backfill()
        database.execute("INSERT INTO items VALUES (1)")
        database.assert_matches(replica)


def test_rows_that_were_logged_and_rolled_back_are_a_gap(database, replica):
    if database.server.version == "9":
        pytest.skip("its default GTIDs forbid such a transaction")
    database.execute("CREATE TABLE plain (id int) ENGINE MyISAM", "BEGIN", "UPDATE items SET amount = 9")
    database.execute(
        "SAVEPOINT a", "DELETE FROM items", "INSERT INTO plain VALUES (1)", "ROLLBACK TO a", "COMMIT"
    )
    if database.is_mariadb:
        assert set(read_events(replica)[0]) == {"items"}
    else:  # MySQL removes them from the log.
        database.assert_matches(replica)


def test_statement_format_is_a_gap_in_every_table(database, replica):
    database.execute("CREATE VIEW hidden AS SELECT * FROM items", "SET binlog_format = 'STATEMENT'")
    database.execute("UPDATE hidden SET amount = 0")
    assert set(read_events(replica)[0]) == {"items", "others"}


def test_dropped_table_is_an_error_until_it_returns(database, replica):
    database.execute("RENAME TABLE items TO moved")
    assert "doesn't exist" in read_events(replica)[1]["items"]
    replica.reopen()
    assert set(read_events(replica)[1]) == {"items"}
    database.execute("UPDATE moved SET amount = 9", "RENAME TABLE moved TO items")
    replica.reopen()
    gaps, errors = read_events(replica)
    assert (set(gaps), errors) == ({"items"}, {})


def test_added_column_is_captured_from_the_first_checkpoint(database, replica):
    database.execute("ALTER TABLE items ADD added int")
    database.assert_matches(replica)
    database.execute("UPDATE items SET added = 1, amount = 6")
    replica.tables["items"] = describe_with_errors(database.source, "items")
    replica.reopen()
    replica.read_until(lambda: True)
    assert {row["amount"] for row in replica.rows["items"].values()} == {6}
    database.execute("UPDATE items SET added = 2")
    database.assert_matches(replica)


def test_xa_transaction_counts_at_its_commit_also_across_sessions(database, replica):
    branches = [Database(database.server, database.name) for _ in range(3)]
    for key, branch in enumerate(branches):
        branch.execute(
            f"XA START 'é{key}', 'b', 7", f"INSERT INTO others VALUES ({key}, 1)", f"XA END 'é{key}', 'b', 7"
        )
    branches[0].execute("XA PREPARE 'é0', 'b', 7")
    branches[1].execute("XA PREPARE 'é1', 'b', 7")
    branches[2].execute("XA COMMIT 'é2', 'b', 7 ONE PHASE")
    database.assert_matches(replica)
    replica.reopen()
    branches[0].execute("XA COMMIT 'é0', 'b', 7")
    branches[1].execute("XA ROLLBACK 'é1', 'b', 7")
    database.assert_matches(replica)
    assert len(replica.rows["others"]) == 2


def test_xa_transaction_that_precedes_the_log_is_a_gap(database):
    database.execute("CREATE TABLE items (id int PRIMARY KEY)")
    branch = Database(database.server, database.name)
    branch.execute("XA START 'a'", "INSERT INTO items VALUES (1)", "XA END 'a'", "XA PREPARE 'a'")
    with database.open_replica("items") as replica:
        replica.backfill()
        branch.execute("XA COMMIT 'a'")
        assert set(read_events(replica)[0]) == {"items"}


def test_compressed_transactions_and_other_checksums(database, replica):
    if not database.is_mariadb:
        database.execute("SET binlog_transaction_compression = ON")
    for checksum in ("NONE", "CRC32"):
        database.execute(f"SET GLOBAL binlog_checksum = {checksum}")
        database.execute(f"UPDATE items SET note = repeat('{checksum}', 1000)")
        database.assert_matches(replica)
        replica.reopen()


def test_partial_json_update_is_a_gap(database):
    if database.is_mariadb:
        pytest.skip("MariaDB logs JSON as text")
    database.execute("CREATE TABLE items (id int PRIMARY KEY, document json)")
    database.execute("INSERT INTO items VALUES (1, json_object('a', 1, 'b', repeat('x', 200)))")
    with database.open_replica("items") as replica:
        replica.backfill()
        database.execute("UPDATE items SET document = json_remove(json_set(document, '$.b', 'y'), '$.a')")
        database.assert_matches(replica)
        database.execute("SET binlog_row_value_options = 'PARTIAL_JSON'")
        database.execute("UPDATE items SET document = json_set(document, '$.b', 'z')")
        assert set(read_events(replica)[0]) == {"items"}


def test_commit_is_held_until_queries_see_it(database, replica):
    """Semi-synchronous replication without a replica stops each commit between the log and InnoDB."""
    if database.is_mariadb:
        prefix = "rpl_semi_sync_master"
        database.execute(f"SET GLOBAL {prefix}_wait_point = AFTER_SYNC")
    else:
        prefix = "rpl_semi_sync_source"
        database.execute(f"INSTALL PLUGIN {prefix} SONAME 'semisync_source.so'")
    writer = Database(database.server, database.name)
    database.execute(f"SET GLOBAL {prefix}_timeout = 100000", f"SET GLOBAL {prefix}_enabled = ON")
    head = replica.session.fetch_head()
    thread = threading.Thread(target=writer.execute, args=["DELETE FROM items"])
    thread.start()
    try:
        while replica.session.fetch_head() == head:
            time.sleep(0.01)
        for _ in range(5):
            replica.read_batch()
        assert len(replica.rows["items"]) == 2
    finally:
        database.execute(f"SET GLOBAL {prefix}_enabled = OFF")
        thread.join()
    database.assert_matches(replica)


def test_log_continues_after_a_crash(database, replica):
    database.execute("UPDATE items SET amount = 3")
    database.server.kill()
    database.server.start()
    database = Database(database.server, database.name)
    database.execute("DELETE FROM items WHERE id = 1")
    replica.reopen()
    database.assert_matches(replica)
    assert replica.checkpoint.position.generation == 1


def test_purged_log_is_a_gap(database, replica):
    replica.session.close()
    database.execute("DELETE FROM items", "FLUSH BINARY LOGS")
    first_name = replica.checkpoint.position.text.partition(":")[0]
    while (names := [row[0] for row in database.query("SHOW BINARY LOGS")]) and first_name in names:
        database.execute(f"PURGE BINARY LOGS TO '{names[-1]}'")
        time.sleep(0.1)
    with pytest.raises(LogGapError):
        replica.reopen()


def test_reset_log_that_has_grown_as_long_is_a_gap(database):
    def reset_log(key):
        for (process_id,) in database.query(
            "SELECT id FROM information_schema.processlist WHERE command LIKE 'Binlog%%'", []
        ):
            database.execute(f"KILL {process_id}")
        time.sleep(0.2)
        database.execute(
            "RESET MASTER" if database.server.version in (None, "8.0") else "RESET BINARY LOGS AND GTIDS"
        )
        return f"INSERT INTO items VALUES ({key})"

    database.execute("CREATE TABLE items (id int PRIMARY KEY)")
    statement = reset_log(1)
    with database.open_replica("items") as replica:
        replica.backfill()
        database.execute(statement)
        replica.catch_up()
        replica.session.close()
        database.execute(reset_log(2), "INSERT INTO items VALUES (3)")
        with pytest.raises(LogGapError):
            replica.reopen()


@pytest.mark.parametrize(
    ("key", "values"),
    [
        ("id varchar(20) COLLATE utf8mb4_general_ci", "concat(elt(1 + n % 4, 'a', 'B', 'É', ' '), n)"),
        ("id varchar(20) CHARACTER SET latin1", "concat(elt(1 + n % 4, 'a', 'B', 'É', '€'), n)"),
        ("id binary(3)", "unhex(hex(n * 37))"),
        ("id bigint unsigned", "18446744073709551615 - n * n * n * n"),
        ("id decimal(30,10)", "1e18 - n / 1024"),
        ("id timestamp(3)", "from_unixtime(1000000 + n / 8)"),
        ("id enum('z', 'a')", "elt(1 + n % 2, 'a', 'z')"),
    ],
)
def test_chunks_cover_each_key_once(database, key, values):
    database.execute(f"CREATE TABLE items ({key}, part int, PRIMARY KEY (id, part))")
    numbers = " UNION ALL ".join(f"SELECT {number} AS n" for number in range(60))
    database.execute(
        f"INSERT INTO items SELECT {values}, n * 2 + m FROM ({numbers}) AS a, (SELECT 0 AS m UNION SELECT 1) "
        "AS b"
    )
    with database.open_replica("items", chunk_row_count=7) as replica:
        chunks = []
        replica.backfill(after_chunk=lambda: chunks.append(None))
        assert len(replica.rows["items"]) == 120
        assert len(chunks) == (1 if "enum" in key else 18)


@pytest.mark.parametrize(
    ("key_type", "values", "is_split"),
    [
        ("date", ["2021-02-28", "2021-02-30", "2021-02-31", "2021-03-01", "2021-04-00"], True),
        ("char(5) COLLATE {nopad}", ["a", "a\t", "a\0", "a b", "", "\t", "é"], False),
        ("char(5) COLLATE {nopad}", ["a", "ab", "a b", "a!", "", " a"], True),
    ],
)
def test_chunks_cover_keys_that_compare_irregularly(database, key_type, values, is_split):
    key_type = key_type.format(nopad="utf8mb4_nopad_bin" if database.is_mariadb else "utf8mb4_0900_bin")
    database.execute(
        "SET sql_mode = 'ALLOW_INVALID_DATES'",
        f"CREATE TABLE items (id {key_type}, part int, PRIMARY KEY (id, part))",
    )
    for part, value in enumerate(sorted(3 * values)):
        database.query("INSERT INTO items VALUES (%s, %s)", [value, part])
    with database.open_replica("items", chunk_row_count=2) as replica:
        chunks = []
        replica.backfill(after_chunk=lambda: chunks.append(None))
        assert sorted(row["part"] for row in replica.rows["items"].values()) == list(range(3 * len(values)))
        assert len(chunks) > 1 or not is_split


def test_cascade_that_is_added_later_stops_its_table(database, replica):
    if database.server.version == "9":
        pytest.skip("it logs cascades")
    database.execute("ALTER TABLE others ADD FOREIGN KEY (id) REFERENCES items (id) ON DELETE CASCADE")
    assert "ON DELETE CASCADE" in read_events(replica)[1]["others"]
    with pytest.raises(ConfigError, match="ON DELETE CASCADE"):
        database.source.check_prerequisites([replica.tables["others"]])
