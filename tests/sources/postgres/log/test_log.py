import random
import time

import pytest

from crossfeed.model.changes import Operation
from crossfeed.model.errors import TransientError
from crossfeed.sources.postgres.client.transactions import parse_lsn
from tests.sources.postgres.database import LARGE_TEXT
from tests.sources.replica import Replica
from tests.waiting import wait_until

pytestmark = [pytest.mark.integration, pytest.mark.slow]

REPLICA_IDENTITIES = ["DEFAULT", "FULL", "USING INDEX items_identity"]


@pytest.fixture(params=REPLICA_IDENTITIES)
def items(request, database):
    database.execute(f"""
        CREATE TABLE items (body text, region text, quantity int NOT NULL, id int, PRIMARY KEY (id, region));
        CREATE UNIQUE INDEX items_identity ON items (quantity, region, id);
        ALTER TABLE items REPLICA IDENTITY {request.param};
        INSERT INTO items VALUES ({LARGE_TEXT}, 'eu', 1, 1), (NULL, 'eu', 2, 2), ('', 'us', 3, 1)""")
    return database


def test_inserts_updates_and_deletes_are_captured(items):
    with items.replicate("items") as replica:
        items.execute("INSERT INTO items VALUES ('new', 'eu', 4, 4)")
        items.execute("UPDATE items SET body = NULL, quantity = 9 WHERE id = 1")
        items.execute("DELETE FROM items WHERE id = 2")
        items.assert_replicated(replica)


def test_unchanged_toast_column_is_kept(items):
    with items.replicate("items") as replica:
        items.execute(f"INSERT INTO items VALUES ({LARGE_TEXT}, 'eu', 4, 4); UPDATE items SET quantity = 7")
        items.assert_replicated(replica)


def test_key_update_moves_the_row_with_its_toast_column(items):
    with items.replicate("items") as replica:
        items.execute("UPDATE items SET region = 'ap' WHERE region = 'eu'; UPDATE items SET id = id + 10")
        items.assert_replicated(replica)


def test_unchanged_toasted_key_is_taken_from_the_old_tuple(database):
    database.execute("CREATE TABLE pages (path text PRIMARY KEY, hits int)")
    database.execute("ALTER TABLE pages ALTER path SET STORAGE EXTERNAL")
    database.execute(f"INSERT INTO pages VALUES (left({LARGE_TEXT}, 2500), 1)")
    with database.replicate("pages") as replica:
        database.execute("UPDATE pages SET hits = 2")
        database.assert_replicated(replica)


def test_identity_index_is_the_key_if_it_lacks_the_primary_key(database):
    database.execute("""
        CREATE TABLE users (id int PRIMARY KEY, email text NOT NULL CONSTRAINT email_key UNIQUE);
        ALTER TABLE users REPLICA IDENTITY USING INDEX email_key;
        INSERT INTO users VALUES (1, 'a'), (2, 'b')""")
    assert database.describe("users").primary_key == ("email",)
    with database.replicate("users") as replica:
        database.execute("UPDATE users SET id = id + 5; DELETE FROM users WHERE email = 'a'")
        database.assert_replicated(replica)


def test_truncate_and_refill_in_one_transaction(orders):
    with orders.replicate("orders") as replica:
        orders.execute("UPDATE orders SET amount = 0; TRUNCATE orders; INSERT INTO orders VALUES (7, 7, 'x')")
        orders.assert_replicated(replica)
        orders.execute("TRUNCATE orders")
        orders.assert_replicated(replica)


def test_rolled_back_changes_are_not_captured(orders):
    with orders.replicate("orders") as replica:
        orders.execute("BEGIN; DELETE FROM orders; ROLLBACK")
        orders.execute(
            "BEGIN; UPDATE orders SET amount = 0; SAVEPOINT s; DELETE FROM orders; ROLLBACK TO s; END"
        )
        orders.assert_replicated(replica)


def test_partitions_with_different_column_orders_form_one_table(database):
    database.execute("""
        CREATE TABLE events (id int, day int, body text, PRIMARY KEY (id, day)) PARTITION BY RANGE (day);
        CREATE TABLE early PARTITION OF events FOR VALUES FROM (0) TO (10) PARTITION BY HASH (id);
        CREATE TABLE early_all PARTITION OF early FOR VALUES WITH (MODULUS 1, REMAINDER 0);
        CREATE TABLE late (body text, day int NOT NULL, id int NOT NULL);
        ALTER TABLE events ATTACH PARTITION late FOR VALUES FROM (10) TO (99)""")
    database.execute(f"INSERT INTO events SELECT n, n, {LARGE_TEXT} FROM generate_series(1, 19) AS n")
    with database.replicate("events", "late", chunk_row_count=4) as replica:
        database.execute("UPDATE events SET day = day + 5; DELETE FROM events WHERE id = 12")
        database.assert_replicated(replica)
        database.execute("TRUNCATE events; INSERT INTO events VALUES (1, 50, 'x')")
        database.assert_replicated(replica)


def test_quoted_names_and_other_schemas(database):
    table = '"Bil.ling"."In""voices %s; --"'
    database.execute(f"""
        CREATE SCHEMA "Bil.ling"; CREATE TABLE {table} ("Key %" text PRIMARY KEY, "select" int, "größe" text);
        INSERT INTO {table} VALUES ('a''%s', 1, 'x'), ('b\\', 2, 'y'), ('c', 3, 'z')""")
    schema = database.source.describe_table(["bil.LING", 'in"voices %s; --']).schema
    with database.replicate(schema, chunk_row_count=1) as replica:
        database.execute(f'UPDATE {table} SET "select" = 5')
        database.assert_replicated(replica)


@pytest.mark.parametrize(("encoding", "text"), [("LATIN1", "größe"), ("EUC_JP", "日本語")])
def test_other_server_encodings_are_converted(create_database, encoding, text):
    database = create_database(f"ENCODING {encoding} TEMPLATE template0")
    database.execute(f"CREATE TABLE {text} ({text} text PRIMARY KEY, body varchar)")
    database.execute(f"INSERT INTO {text} VALUES ('{text}1', '{text}'), ('{text}2', '{text}')")
    with database.replicate(text, chunk_row_count=1) as replica:
        database.execute(f"INSERT INTO {text} VALUES ('{text}3', '{text}')")
        database.assert_replicated(replica)


def test_position_includes_exactly_the_commits_that_end_at_or_before_it(orders):
    orders.execute("SELECT pg_create_logical_replication_slot('reference', 'test_decoding', true)")
    generator, observations = random.Random(1), []

    def write(connection):
        connection.execute(f"SET synchronous_commit = {generator.choice(['on', 'off'])}")
        connection.execute("UPDATE orders SET amount = amount + 1 WHERE id <= 2")

    with orders.replicate("orders") as replica:
        with orders.run_writer(write):
            while len({amounts for _, amounts in observations}) < 30:
                if replica.read_batch(0.002):
                    amounts = tuple(replica.rows["orders"][key,]["amount"] - key for key in (1, 2))
                    observations.append((replica.checkpoint.position, amounts))
        replica.catch_up()
    changes = orders.execute(
        "SELECT lsn::text FROM pg_logical_slot_peek_changes('reference', NULL, NULL) "
        "WHERE data ~ '^COMMIT' AND xid::text IN (SELECT xid::text "
        "FROM pg_logical_slot_peek_changes('reference', NULL, NULL) WHERE data ~ '^table public.orders')"
    )
    commit_ends = [parse_lsn(lsn) for (lsn,) in changes]
    orders.execute("SELECT pg_drop_replication_slot('reference')")
    for position, amounts in observations:
        expected = sum(end <= parse_lsn(position.text) for end in commit_ends)
        assert amounts == (expected, expected)


def test_resume_skips_no_interleaved_transaction(orders):
    with orders.replicate("orders") as replica, orders.connect() as slow:
        slow.execute("BEGIN; INSERT INTO orders VALUES (1000, 0, 'began first')")
        for number in range(3):
            with orders.connection.cursor().copy("COPY orders FROM STDIN") as copy:
                for key in range(200 + 100 * number, 300 + 100 * number):
                    copy.write_row((key, key, "copied"))
            replica.catch_up()
            replica.reopen()
        slow.execute("COMMIT")
        orders.assert_replicated(replica)


def test_unacknowledged_changes_are_delivered_again(orders):
    with orders.replicate("orders") as replica:
        orders.execute("DELETE FROM orders WHERE id < 50")
        wait_until(lambda: replica.session.read_log(0.02).changes)
        replica.reopen()
        orders.assert_replicated(replica)


def test_head_is_reached_after_a_segment_switch_and_an_asynchronous_commit(orders):
    with orders.replicate("orders") as replica:
        orders.execute("SELECT pg_switch_wal()")
        orders.assert_replicated(replica)
        orders.execute("SET synchronous_commit = off; UPDATE orders SET amount = 0")
        orders.assert_replicated(replica)


def test_traffic_on_other_tables_releases_wal(orders):
    with orders.replicate("orders") as replica:
        orders.execute("CREATE TABLE other AS SELECT generate_series(1, 10000)")
        lsn = orders.fetch_value("SELECT pg_current_wal_lsn()")

        def is_released():
            orders.execute("SELECT pg_log_standby_snapshot(), pg_logical_emit_message(true, 'flush', '')")
            return orders.fetch_value("SELECT restart_lsn >= %s FROM pg_replication_slots", [lsn])

        replica.read_until(is_released)


def test_large_transaction_spans_batches_while_the_caller_is_slow(orders):
    with orders.replicate("orders") as replica:
        start = replica.checkpoint
        orders.execute("ALTER TABLE orders ALTER note SET STORAGE PLAIN")
        orders.execute("INSERT INTO orders SELECT n, n, repeat('x', 4000) FROM generate_series(101, 40100) n")
        commit_lsn, batches = replica.session.fetch_head(), []
        while not (batches and batches[-1][1] and batches[-1][1].position.log_offset >= commit_lsn):
            batch = replica.session.read_log(0.05)
            if changes := batch.changes.get("orders"):
                assert (changes.operations == Operation.UPSERT).all()
                if not any(count for count, _ in batches):
                    time.sleep(12)  # Longer than the connection's wal_sender_timeout.
            batches.append((len(changes or ()), batch.checkpoint))
        row_counts = [(count, checkpoint is not None) for count, checkpoint in batches if count]
        assert len(row_counts) >= 3 and not any(has_checkpoint for _, has_checkpoint in row_counts[:-1])
        assert sum(count for count, _ in row_counts) == 40_000
        assert batches[-1][1].position.offset > start.position.offset


def test_new_session_ends_its_predecessor(orders):
    with orders.replicate("orders") as replica:
        predecessor, replica.session = replica.session, None
        replica.reopen()
        with pytest.raises(TransientError):
            wait_until(lambda: predecessor.read_log(0.02) is None)
        predecessor.close()
        orders.execute("DELETE FROM orders WHERE id = 1")
        orders.assert_replicated(replica)


def test_interrupted_first_start_is_replaced(orders):
    orders.execute("CREATE TABLE other (id int PRIMARY KEY)")
    with Replica(orders.source, [orders.describe("other")]), orders.replicate("orders") as replica:
        orders.execute("DELETE FROM orders WHERE id = 1")
        orders.assert_replicated(replica)
        assert orders.execute("SELECT tablename FROM pg_publication_tables").fetchall() == [("orders",)]


def test_tables_and_columns_change_between_sessions(orders):
    orders.execute("CREATE TABLE removed (id int PRIMARY KEY); CREATE TABLE added (id int PRIMARY KEY)")
    with orders.replicate("orders", "removed") as replica:
        replica.session.close()
        orders.execute("INSERT INTO removed VALUES (1); INSERT INTO added VALUES (1)")
        orders.execute("UPDATE orders SET amount = 0 WHERE id = 1")
        orders.execute("ALTER TABLE orders ADD COLUMN extra int DEFAULT 5")
        replica.tables = {name: orders.describe(name) for name in ("orders", "added")}
        replica.backfilling = set(replica.tables)
        replica.reopen()
        replica.backfill()
        orders.execute("INSERT INTO added VALUES (2); UPDATE orders SET extra = 6 WHERE id = 2")
        orders.assert_replicated(replica)
        published = orders.execute("SELECT tablename FROM pg_publication_tables ORDER BY 1").fetchall()
        assert published == [("added",), ("orders",)]


def test_drop_removes_the_slot_and_the_publication(orders):
    with orders.replicate("orders"):
        orders.source.drop()
    assert (
        orders.fetch_value("SELECT count(*) FROM pg_replication_slots WHERE database = current_database()")
        == 0
    )
    assert orders.fetch_value("SELECT count(*) FROM pg_publication") == 0
