import copy
import itertools

import pytest

from crossfeed.model.errors import ConfigError, DataError
from tests.waiting import wait_until

pytestmark = [pytest.mark.integration, pytest.mark.slow]

INSERT_ROW = "INSERT INTO parts (id) VALUES (15)"
CREATE_PARTITION = "CREATE TABLE parts_2 PARTITION OF parts FOR VALUES FROM (20) TO (30)"
CREATE_UNLOGGED_PARTITION = CREATE_PARTITION.replace("TABLE", "UNLOGGED TABLE")
UNLOGGED_DELETE = "ALTER TABLE {0} SET UNLOGGED; DELETE FROM {0}; ALTER TABLE {0} SET LOGGED"
ATTACH_PARTITION = "ALTER TABLE parts ATTACH PARTITION spare FOR VALUES FROM (20) TO (30)"
ADD_CHILD = "CREATE TABLE child () INHERITS (plain); INSERT INTO child VALUES (1)"
RENAME_ENUM_VALUE = "ALTER TYPE mood RENAME VALUE 'sad' TO 'blue'"
REWRITE_COLUMN = "ALTER TABLE orders ALTER amount TYPE int USING amount + 1"


@pytest.fixture
def replica(database):
    """A replica of all columns but `unused`. Only the partitions of `parts` have TOAST tables."""
    database.execute("""
        CREATE TYPE mood AS ENUM ('sad', 'glad');
        CREATE TABLE orders (id int PRIMARY KEY, unused int, amount int, code varchar(5), mood mood);
        INSERT INTO orders VALUES (1, 1, 1, 'a', 'sad'), (2, 2, 2, 'b', 'glad');
        ALTER TABLE orders ADD COLUMN added int DEFAULT 7;
        CREATE TABLE parts (id int PRIMARY KEY, name text) PARTITION BY RANGE (id);
        CREATE TABLE parts_0 PARTITION OF parts FOR VALUES FROM (0) TO (10);
        CREATE TABLE parts_1 PARTITION OF parts FOR VALUES FROM (10) TO (20);
        INSERT INTO parts VALUES (1, 'a'), (11, 'b');
        CREATE TABLE counts (id int PRIMARY KEY, doubled int GENERATED ALWAYS AS (id * 2) STORED)
            PARTITION BY RANGE (id);
        CREATE TABLE counts_0 PARTITION OF counts DEFAULT;
        INSERT INTO counts VALUES (1);
        CREATE TABLE spare (LIKE parts INCLUDING ALL)""")
    orders = database.describe("orders").select_columns(["amount", "code", "mood", "added"])
    with database.replicate(orders, "parts", "counts") as replica:
        yield replica


HARMLESS_CHANGES = [
    "ALTER TABLE orders ADD COLUMN other int DEFAULT 1",
    "ALTER TABLE orders ADD COLUMN volatile float DEFAULT random()",
    "ALTER TABLE orders ALTER unused TYPE bigint",
    "ALTER TABLE orders DROP COLUMN unused",
    "ALTER TABLE orders ALTER amount SET DEFAULT 3, ALTER amount SET NOT NULL",
    "ALTER TABLE orders ALTER code TYPE text",
    "ALTER TABLE orders REPLICA IDENTITY FULL",
    "ALTER TYPE mood ADD VALUE 'calm'",
    "CREATE INDEX ON orders (amount)",
    "REINDEX TABLE CONCURRENTLY orders",
    "VACUUM (FULL, FREEZE, ANALYZE) orders, parts",
    "TRUNCATE counts; INSERT INTO counts VALUES (2)",
    "CLUSTER orders USING orders_pkey",
    "ALTER TABLE parts_1 RENAME TO renamed",
    f"{CREATE_PARTITION}; INSERT INTO parts VALUES (21, 'c')",
    "ALTER TABLE parts ATTACH PARTITION spare FOR VALUES FROM (30) TO (40)",
    "TRUNCATE parts; CREATE TABLE parts_4 PARTITION OF parts FOR VALUES FROM (40) TO (50)",
]


def test_unrelated_ddl_has_no_effect(database, replica):
    for key, statement in enumerate(HARMLESS_CHANGES, start=10):
        database.execute("UPDATE orders SET amount = amount + 1 WHERE id = 1")
        database.execute(statement)
        database.execute(f"INSERT INTO orders (id, amount, mood) VALUES ({key}, 0, 'sad')")
        if "ADD VALUE" in statement:
            with pytest.raises(ConfigError, match="until the coordinator has updated the views"):
                replica.catch_up()
            replica.tables["orders"] = database.describe("orders").select_columns(
                replica.tables["orders"].arrow_schema.names
            )
            replica.reopen()
        database.assert_replicated(replica)


def test_vacuum_full_is_not_mistaken_for_a_rewrite_between_sessions(database, replica):
    replica.session.close()
    database.execute("ALTER TABLE parts ALTER name SET NOT NULL")
    database.execute("VACUUM FULL parts, orders")
    replica.reopen()
    database.assert_replicated(replica)


HARMFUL_CHANGES = [
    (REWRITE_COLUMN, "column 'amount' was altered and the table rewritten"),
    ("ALTER TABLE orders ALTER added TYPE int USING 0", "column 'added' was altered"),
    ("ALTER TABLE parts ALTER name TYPE text USING 'x'", "column 'name' was altered"),
    ("ALTER TABLE orders ALTER amount TYPE bigint", "column 'amount' changed from integer to bigint"),
    ("ALTER TABLE orders DROP amount, ADD amount int DEFAULT 9", "column 'amount' was dropped"),
    ("ALTER TABLE orders RENAME amount TO total", "column 'amount' was dropped or renamed"),
    (RENAME_ENUM_VALUE, "enum value 'sad' of column 'mood'"),
    ("DROP TABLE orders", "it was dropped"),
    ("DROP TABLE parts; ALTER TABLE spare RENAME TO parts", "another table has its name"),
    ("ALTER TABLE orders DROP CONSTRAINT orders_pkey", "its key changed"),
    ("CREATE TABLE child () INHERITS (orders)", "child now inherits"),
    ("ALTER TABLE parts_0 SET UNLOGGED", "parts_0 is unlogged"),
    (UNLOGGED_DELETE.format("parts_0"), "parts_0 was rewritten"),
    (f"{UNLOGGED_DELETE.format('parts_0')}; ALTER TABLE parts ADD COLUMN other int", "parts_0 was rewritten"),
    (UNLOGGED_DELETE.format("counts_0"), "counts_0 was rewritten"),
    (
        "TRUNCATE counts; ALTER TABLE counts_0 SET UNLOGGED; INSERT INTO counts VALUES (2);"
        "ALTER TABLE counts_0 SET LOGGED",
        "counts_0 was rewritten",
    ),
    (CREATE_UNLOGGED_PARTITION, "parts_2 is unlogged"),
    ("ALTER TABLE counts ALTER doubled SET EXPRESSION AS (id * 3)", "was altered and the table rewritten"),
    (
        "ALTER TABLE orders DROP CONSTRAINT orders_pkey, REPLICA IDENTITY FULL;"
        "INSERT INTO orders (id) VALUES (1); DELETE FROM orders WHERE amount IS NULL;"
        "ALTER TABLE orders ADD PRIMARY KEY (id), REPLICA IDENTITY DEFAULT",
        "key was dropped and created again",
    ),
    (
        "ALTER TABLE orders RENAME amount TO old_amount; ALTER TABLE orders ADD amount int;"
        "UPDATE orders SET amount = 99; ALTER TABLE orders DROP amount;"
        "ALTER TABLE orders RENAME old_amount TO amount",
        "another column may have had the name 'amount'",
    ),
    (f"{RENAME_ENUM_VALUE}; ALTER TYPE mood RENAME VALUE 'blue' TO 'sad'", "enum value 'sad'"),
    (
        "ALTER PUBLICATION {name} DROP TABLE orders; DELETE FROM orders;"
        "ALTER PUBLICATION {name} ADD TABLE orders",
        "removed from its publication",
    ),
    (
        "ALTER PUBLICATION {name} SET (publish = 'insert'); DELETE FROM orders;"
        "ALTER PUBLICATION {name} SET (publish = 'insert, update, delete, truncate')",
        "publication was dropped or altered",
    ),
    ("DROP PUBLICATION {name}; DELETE FROM orders", "publication (was dropped|.* does not exist)"),
]
# By cause, why the next session refuses the old plan.
REFUSALS = {
    "column 'amount' changed from integer to bigint": "has 'amount' as BIGINT, not INTEGER",
    "column 'amount' was dropped or renamed": "has no column 'amount'",
    "enum value 'sad' of column 'mood'": "until the coordinator has updated the views",
    "it was dropped": "table 'orders' does not exist",
    "its key changed": "has no primary key",
    "child now inherits": "child, which lacks its primary key",
    "parts_0 is unlogged": "parts_0 is unlogged",
    "parts_2 is unlogged": "parts_2 is unlogged",
}


@pytest.mark.parametrize(("statement", "cause"), HARMFUL_CHANGES)
def test_change_without_row_events_stops_before_the_next_checkpoint(database, replica, statement, cause):
    if "SET EXPRESSION" in statement:
        database.require_version(18)  # Earlier versions publish no generated column.
    lsn_before_change = replica.session.fetch_head()
    database.execute(statement.format(name=database.object_name))
    with pytest.raises(DataError, match=cause):
        replica.catch_up()
    assert replica.checkpoint.position.log_offset <= lsn_before_change
    refusal = REFUSALS.get(cause)
    with pytest.raises(ConfigError if refusal else DataError, match=refusal or cause):
        replica.reopen()
        replica.catch_up()


@pytest.mark.parametrize(
    "statement",
    [
        "ALTER TABLE orders ALTER amount TYPE text",
        "ALTER TABLE orders DROP amount, ADD amount int DEFAULT 9",
        "ALTER TABLE orders DROP CONSTRAINT orders_pkey, ADD PRIMARY KEY (unused)",
        "ALTER TABLE orders RENAME TO old_orders; CREATE TABLE orders (LIKE old_orders INCLUDING ALL)",
        "ALTER TABLE orders RENAME amount TO total; UPDATE orders SET total = 5;"
        "ALTER TABLE orders RENAME total TO amount",
        "CREATE TABLE child (PRIMARY KEY (id)) INHERITS (orders)",
        "ALTER PUBLICATION {name} DROP TABLE orders",
        RENAME_ENUM_VALUE,
    ],
)
def test_log_of_the_other_tables_continues_through_ddl(database, replica, statement):
    replica.session.close()
    for text in ("UPDATE orders SET amount = 3", INSERT_ROW, statement, "UPDATE orders SET amount = 4"):
        database.execute(text.format(name=database.object_name))
    replica.tables["orders"] = database.describe("orders")
    replica.table_gaps = {}
    replica.reopen()
    replica.catch_up()
    # A view that reads the new type is a new one.
    assert list(replica.table_gaps) == ["orders"] * ("TYPE text" not in statement)
    database.execute("TRUNCATE orders; INSERT INTO orders (id, unused, amount) VALUES (8, 8, 8)")
    database.assert_replicated(replica)
    assert replica.checkpoint.position.generation == 1


@pytest.mark.parametrize(
    "statement",
    [
        REWRITE_COLUMN,
        f"INSERT INTO spare VALUES (25); {ATTACH_PARTITION}",
        RENAME_ENUM_VALUE,
        "ALTER TABLE orders RENAME TO old; CREATE TABLE orders (LIKE old INCLUDING ALL)",
        "CREATE SCHEMA archive; ALTER TABLE orders SET SCHEMA archive",
        "ALTER SCHEMA public RENAME TO archive",
    ],
)
def test_no_checkpoint_passes_ddl_whose_commit_is_not_yet_visible(database, replica, statement):
    with database.hold_commit_invisible(statement):
        head = replica.session.fetch_head()
        sent = "SELECT sent_lsn - '0/0' >= %s FROM pg_stat_replication"
        wait_until(lambda: database.fetch_value(sent, [head[1]]))
        replica.read_batch(0.2)
        assert replica.checkpoint.position.log_offset < head
    if ATTACH_PARTITION in statement:
        database.assert_replicated(replica)
    else:
        with pytest.raises(DataError):
            replica.catch_up()


def test_enum_value_that_is_added_and_renamed_between_sessions_is_detected(database, replica):
    replica.session.close()
    database.execute("ALTER TYPE mood ADD VALUE 'clam'")
    database.execute("UPDATE orders SET mood = 'clam'; ALTER TYPE mood RENAME VALUE 'clam' TO 'calm'")
    replica.tables["orders"] = database.describe("orders").select_columns(["mood"])
    replica.reopen()
    with pytest.raises(DataError, match="enum value 'clam'"):
        replica.catch_up()


@pytest.mark.parametrize(
    ("table_name", "unlogged_write", "removal"),
    [
        ("counts", UNLOGGED_DELETE.format("counts_0"), ["TRUNCATE counts"]),
        (
            "parts",
            f"INSERT INTO spare VALUES (25); {ATTACH_PARTITION}",
            ["DELETE FROM spare", "VACUUM spare"],
        ),
    ],
)
def test_no_checkpoint_precedes_the_removal_of_rows_that_the_log_omits(
    database, replica, table_name, unlogged_write, removal
):
    replica.session.close()
    lsn_before_change = database.fetch_value("SELECT pg_current_wal_insert_lsn() - '0/0'")
    database.execute(unlogged_write)
    # More than one batch of the log lies between the two statements.
    database.execute("ALTER TABLE orders ADD COLUMN padding text")
    for _ in range(5):
        database.execute("UPDATE orders SET padding = repeat('x', 10000000)")
    lsn_before_removal = database.fetch_value("SELECT pg_current_wal_insert_lsn() - '0/0'")
    for statement in removal:
        database.execute(statement)
    replica.reopen()
    replica.read_until(lambda: replica.checkpoint.position.offset > lsn_before_change)
    assert replica.rows[table_name] == database.read_rows(replica.tables[table_name])
    assert replica.checkpoint.position.offset > lsn_before_removal


def test_rolled_back_ddl_only_delays_the_checkpoint(database, replica):
    with database.connect() as connection:
        connection.execute(f"BEGIN; SAVEPOINT s; {REWRITE_COLUMN}")
        database.execute(INSERT_ROW)
        replica.read_batch()
        connection.execute("ROLLBACK")
    database.assert_replicated(replica)


def test_open_transactions_do_not_delay_the_checkpoint(database, replica):
    with database.connect() as connection:
        connection.execute(
            "BEGIN; LOCK orders; ALTER TABLE orders DROP unused; DELETE FROM parts WHERE id = 1"
        )
        database.execute(INSERT_ROW)
        replica.catch_up()
    assert set(replica.rows["parts"]) == {(1,), (11,), (15,)}


def assert_no_checkpoint_between(database, replica, join, leave):
    replica.session.close()
    database.execute("INSERT INTO spare VALUES (25); CREATE TABLE plain (id int PRIMARY KEY, padding text)")
    names = ["plain", "parts"] if join == ATTACH_PARTITION else ["plain"]
    replica.tables = {name: database.describe(name) for name in names}
    replica.reopen()
    replica.catch_up()
    replica.session.close()
    database.execute(join)
    joined_lsn = database.fetch_value("SELECT pg_current_wal_flush_lsn() - '0/0'")
    for key in range(2, 10):  # More than one batch of the log.
        database.execute(f"INSERT INTO plain VALUES ({key}, repeat('x', 10000000))")
    database.execute(leave)
    left_lsn = database.fetch_value("SELECT pg_current_wal_flush_lsn() - '0/0'")
    replica.reopen()
    replica.read_until(lambda: replica.checkpoint.position.offset >= joined_lsn)
    assert replica.checkpoint.position.offset >= left_lsn


@pytest.mark.parametrize(
    ("join", "leave"),
    [
        (ATTACH_PARTITION, "ALTER TABLE parts DETACH PARTITION spare"),
        (ADD_CHILD, "DROP TABLE child"),
    ],
)
def test_no_checkpoint_lacks_a_partition_that_joined_and_left_during_an_outage(
    database, replica, join, leave
):
    assert_no_checkpoint_between(database, replica, join, leave)


def test_only_child_that_left_before_an_analyze_is_noticed(database, replica):
    assert_no_checkpoint_between(database, replica, ADD_CHILD, "DROP TABLE child; ANALYZE plain")


@pytest.mark.parametrize(
    ("join", "leave"),
    [
        (ADD_CHILD.replace("plain", "orders"), "DROP TABLE child"),
        ("ALTER TABLE orders RENAME TO staging", "ALTER TABLE staging RENAME TO orders"),
        ("ALTER SCHEMA public RENAME TO staging", "ALTER SCHEMA staging RENAME TO public"),
        (f"INSERT INTO spare VALUES (25); {ATTACH_PARTITION}", "DROP TABLE spare"),
        (
            f"INSERT INTO spare VALUES (25); {ATTACH_PARTITION}",
            "ALTER TABLE parts DETACH PARTITION spare CONCURRENTLY",
        ),
        (f"{CREATE_PARTITION}; INSERT INTO parts VALUES (21)", "DROP TABLE parts_2"),
        (ADD_CHILD.replace("plain", "orders"), "DROP TABLE child; ANALYZE orders"),
    ],
)
def test_no_checkpoint_lacks_a_relation_that_left_before_its_batch_was_checked(
    database, replica, monkeypatch, join, leave
):
    assert_batch_is_skipped(database, replica, monkeypatch, join, leave)


@pytest.mark.parametrize(
    "statements",
    [
        "ANALYZE plain; TRUNCATE plain",
        "CLUSTER plain USING plain_pkey; ANALYZE plain",
        "SET track_counts = off; ANALYZE plain; TRUNCATE plain",
    ],
)
def test_only_child_of_a_table_that_is_often_truncated_is_noticed(database, monkeypatch, statements):
    database.execute("CREATE TABLE plain (id int PRIMARY KEY)")
    with database.replicate("plain") as replica:
        database.execute("TRUNCATE plain")
        assert_batch_is_skipped(database, replica, monkeypatch, ADD_CHILD, f"DROP TABLE child; {statements}")


@pytest.mark.parametrize(
    "statement",
    [
        "TRUNCATE orders",
        "DO 'BEGIN TRUNCATE orders; EXCEPTION WHEN OTHERS THEN RAISE; END'",
        "CLUSTER orders USING orders_pkey; DELETE FROM orders",
    ],
)
def test_late_log_has_checkpoints_with_a_truncation_in_every_batch(orders, statement):
    orders.execute("ALTER TABLE orders SET (autovacuum_enabled = false)")
    with orders.replicate("orders") as replica:
        for key in range(4):
            parts = execute_and_read_parts(orders, replica)
            orders.execute(f"{statement}; INSERT INTO orders VALUES ({key}, 0)")
            deliver_parts(replica, parts)
            if key:  # The checkpoint follows the previous truncation, and precedes the update in `parts`.
                assert list(replica.rows["orders"].values()) == [{"id": key - 1, "amount": 0, "note": None}]
        orders.assert_replicated(replica)


def test_checkpoints_are_exact_while_two_tables_are_truncated_continually(database):
    def replace_rows(connection):
        number = next(numbers)
        for name in ("first", "second"):
            connection.execute(f"TRUNCATE {name}; INSERT INTO {name} VALUES ({number})")
        lsns[number] = connection.execute("SELECT pg_current_wal_insert_lsn() - '0/0'").fetchone()[0]

    numbers, lsns, served = itertools.count(), {-1: 0}, {}
    for name in ("first", "second"):
        database.execute(f"CREATE TABLE {name} (id int PRIMARY KEY); INSERT INTO {name} VALUES (-1)")
    with database.replicate("first", "second") as replica:
        with database.run_writer(replace_rows):
            while len(served) < 10:
                lsn = replica.checkpoint.position.offset
                replica.read_until(lambda lsn=lsn: replica.checkpoint.position.offset > lsn)
                [(first,)], [(second,)] = replica.rows["first"], replica.rows["second"]
                assert first - second in (0, 1)
                served[replica.checkpoint.position.offset] = second
        database.assert_replicated(replica)
    for lsn, number in served.items():
        assert lsns.get(number - 1, 0) <= lsn < lsns.get(number + 1, float("inf"))


@pytest.mark.parametrize("parent", ["plain", "first_child"])
def test_no_checkpoint_lacks_a_further_child_that_left_within_its_batch(database, monkeypatch, parent):
    database.execute("""
        CREATE TABLE plain (id int PRIMARY KEY); CREATE TABLE first_child (PRIMARY KEY (id)) INHERITS (plain);
        CREATE TABLE child (LIKE plain); INSERT INTO child VALUES (1)""")
    with database.replicate("plain") as replica:
        join = f"ALTER TABLE child INHERIT {parent}"
        assert_batch_is_skipped(database, replica, monkeypatch, join, "DROP TABLE child")


def assert_batch_is_skipped(database, replica, monkeypatch, join, leave):
    def read_part_and_leave(duration):
        monkeypatch.undo()
        part = wait_until(lambda: (item := log.read_part(duration)) and item.lsn >= joined_lsn and item)
        database.execute(leave)
        left_lsns.append(replica.session.fetch_head()[1])
        return part

    replica.catch_up()
    while replica.session._delayed_parts:  # The rest of a split part would be taken before `leave` runs.
        replica.read_batch()
    database.execute(join)
    log, left_lsns, (_, joined_lsn) = replica.session._log, [], replica.session.fetch_head()
    monkeypatch.setattr(log, "read_part", read_part_and_leave)
    replica.session._monitor._read_at = float("inf")  # A slow run must not count as a pause.
    replica.read_until(lambda: left_lsns)
    assert replica.checkpoint.position.offset >= left_lsns[0]
    database.assert_replicated(replica)


@pytest.mark.xfail(strict=True, raises=DataError, reason="the partition may have been unlogged meanwhile")
def test_rewrite_of_a_partition_for_an_unused_column_needs_no_repair(database, replica):
    database.execute("ALTER TABLE parts ADD COLUMN unused float DEFAULT random()")
    database.assert_replicated(replica)


@pytest.mark.xfail(strict=True, raises=DataError, reason="each value may have been renamed and renamed back")
def test_renumbering_of_enum_values_needs_no_repair(database, replica):
    for index in range(30):
        database.execute(f"ALTER TYPE mood ADD VALUE 'mood {index}' BEFORE 'glad'")
    replica.tables["orders"] = database.describe("orders").select_columns(["mood"])
    replica.reopen()
    replica.catch_up()


@pytest.mark.xfail(strict=True, raises=DataError, reason="the key may have had no index for a time")
def test_concurrent_reindex_of_a_key_without_a_constraint_needs_no_repair(database):
    database.execute("""
        CREATE TABLE codes (id int NOT NULL); CREATE UNIQUE INDEX codes_key ON codes (id);
        ALTER TABLE codes REPLICA IDENTITY USING INDEX codes_key""")
    with database.replicate("codes") as replica:
        database.execute("REINDEX TABLE CONCURRENTLY codes")
        replica.catch_up()


def test_open_grant_on_the_schema_holds_no_table(database, replica):
    with database.connect() as migration:
        migration.execute("BEGIN; GRANT USAGE ON SCHEMA public TO pg_monitor")
        database.execute(INSERT_ROW)
        database.assert_replicated(replica)


def execute_and_read_parts(database, replica, statement=""):
    """Return the log up to `statement`, which the session sees only through `deliver_parts`."""
    database.execute(f"UPDATE orders SET amount = amount + 1; {statement}")
    parts, (_, head_lsn) = [], replica.session.fetch_head()
    while not parts or (parts[-1].lsn or 0) < head_lsn:
        part = wait_until(lambda: replica.session._log.read_part(0.05))
        parts.append(copy.deepcopy(part))  # The reader reuses its buffer.
    return parts


def deliver_parts(replica, parts):
    pending_parts = list(parts)
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(replica.session._log, "read_part", lambda _: pending_parts.pop(0))
        while pending_parts or replica.session._delayed_parts:
            replica.read_batch()


@pytest.mark.parametrize("is_reopened", [False, True])
def test_late_log_has_checkpoints_before_a_possible_rename_but_not_during_it(orders, is_reopened):
    with orders.replicate("orders") as replica:
        replica.catch_up()
        first, second, third = (execute_and_read_parts(orders, replica) for _ in range(3))
        deliver_parts(replica, first + second)
        renamed = execute_and_read_parts(orders, replica, "ALTER SCHEMA public RENAME TO staging")
        orders.execute("ALTER SCHEMA staging RENAME TO public")
        _, reverted_lsn = replica.session.fetch_head()
        deliver_parts(replica, third)
        assert replica.checkpoint.position.offset == third[-1].lsn
        if is_reopened:
            replica.reopen()
            assert replica.session._monitor.min_checkpoint_lsn >= reverted_lsn
        else:
            deliver_parts(replica, renamed)
            assert replica.checkpoint.position.offset < renamed[-1].lsn
        orders.assert_replicated(replica)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a grant looks like a reverted rename")
def test_late_log_has_checkpoints_with_a_schema_grant_in_every_batch(orders):
    with orders.replicate("orders") as replica:
        replica.catch_up()
        start_lsn, parts = replica.checkpoint.position.offset, []
        for _ in range(5):
            next_parts = execute_and_read_parts(orders, replica, "GRANT USAGE ON SCHEMA public TO pg_monitor")
            deliver_parts(replica, parts)
            parts = next_parts
        assert replica.checkpoint.position.offset > start_lsn
