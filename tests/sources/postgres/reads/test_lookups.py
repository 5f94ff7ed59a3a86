import contextlib
import random
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pyarrow as pa
import pytest

from crossfeed.model.concurrency import map_in_threads
from crossfeed.model.errors import TableAlteredError, TableLockedError, TransientError
from crossfeed.model.predicates import Comparison
from crossfeed.sources.postgres.client.connection import Connection
from crossfeed.sources.postgres.reads.lookups import _MAX_CONNECTION_COUNT
from crossfeed.sources.postgres.reads.snapshot_reader import SnapshotReader
from crossfeed.testbed.proxy import Proxy
from tests.sources.postgres.database import LARGE_TEXT, create_postgres_source
from tests.sources.postgres.history import ONE_SNAPSHOT, index_rows, retain_history
from tests.sources.predicates import with_predicate
from tests.waiting import wait_until

pytestmark = [pytest.mark.integration, pytest.mark.slow]

HOLDERS = (
    "FROM pg_stat_activity WHERE datname = current_database() AND state = 'idle in transaction' "
    "AND query ~ 'pg_export_snapshot'"
)
ALL_IDS = {"id": list(range(1000))}


def create_items(database, partitioning=""):
    database.execute(
        f"CREATE TABLE items (id int PRIMARY KEY, owner int, count int, body text) {partitioning}"
    )
    for index in range(2 if partitioning else 0):
        database.execute(
            f"CREATE TABLE items_{index} PARTITION OF items FOR VALUES WITH (MODULUS 2, REMAINDER {index})"
        )
    database.execute("CREATE INDEX ON items (owner)")
    database.execute(f"INSERT INTO items SELECT n, n % 10, 0, {LARGE_TEXT} FROM generate_series(0, 59) AS n")


def write_random_transaction(connection):
    connection.execute(f"SET synchronous_commit = {random.choice(['on', 'off'])}; SET deadlock_timeout = 20")
    with contextlib.suppress(psycopg.errors.DeadlockDetected), connection.transaction():
        for _ in range(random.randint(1, 4)):
            key, other, owner = random.randrange(100), random.randrange(100), random.randrange(10)
            statement = random.choice(
                [
                    f"INSERT INTO items VALUES ({key}, {owner}, 0, {LARGE_TEXT})",
                    f"INSERT INTO items VALUES ({key}, NULL, 0, 'short')",
                    f"DELETE FROM items WHERE id = {key}",
                    f"UPDATE items SET id = {other} WHERE id = {key}",
                    f"UPDATE items SET id = {other}, owner = {owner} WHERE id = {key}",
                    f"UPDATE items SET owner = {owner} WHERE id = {key}",
                    f"UPDATE items SET count = count + 1 WHERE id = {key}",
                    f"UPDATE items SET body = {LARGE_TEXT} WHERE id = {key}",
                ]
            )
            conflicts = (psycopg.errors.UniqueViolation, psycopg.errors.SerializationFailure)
            with (
                contextlib.suppress(*conflicts),
                connection.transaction(force_rollback=random.random() < 0.1),
            ):
                connection.execute(statement)
        time.sleep(random.choice([0, 0, 0.01]))


@pytest.mark.parametrize("partitioning", ["", "PARTITION BY HASH (id)"])
def test_lookups_at_any_retained_position_are_exact_under_concurrent_writers(database, partitioning):
    create_items(database, partitioning)
    with retain_history(database, "items", chunk_row_count=20) as replica, contextlib.ExitStack() as writers:
        for _ in range(4):
            writers.enter_context(database.run_writer(write_random_transaction))
        table = replica.tables["items"]

        def check_state(state):
            bodies = list({row["body"] for row in state[1]["items"].values()})
            keys = random.choice(
                [
                    {"id": random.sample(range(100), 30)},
                    {"owner": random.sample(range(10), 3)},
                    {"owner": list(range(10)), "count": [0] * 10},
                    {"body": bodies[:5]},
                ]
            )
            columns = {*keys, *random.sample(["owner", "count", "body"], 2)}
            return replica.assert_lookup(table.select_columns(columns), keys, state)

        row_count = 0
        for _ in range(60):
            replica.read_batch()
            del replica.states[:-12]
            replica.oldest_offset = replica.states[0][0].log_offset
            row_count += sum(map_in_threads(check_state, random.choices(replica.states, k=4), 4))
            assert index_rows(table, replica.read_pages(table)) == replica.rows["items"]
        assert row_count > 1000


@pytest.mark.parametrize("is_logged_before_history", [True, False])
def test_commit_that_is_logged_but_invisible_is_included(orders, monkeypatch, is_logged_before_history):
    with retain_history(orders, "orders") as replica:
        table, keys = replica.tables["orders"], {"amount": [-1, 1]}
        if is_logged_before_history:
            replica.oldest_offset = None
        with orders.hold_commit_invisible("UPDATE orders SET amount = -1 WHERE id = 1"):
            orders.execute("UPDATE orders SET amount = -1 WHERE id = 2")
            for _ in range(25):  # The snapshots of this time show only the second commit.
                replica.read_batch()
                replica.oldest_offset = replica.checkpoint.position.log_offset
            if is_logged_before_history:
                assert not replica.has_history()
            else:
                assert replica.assert_lookup(table, keys) == 1
            snapshot_pool = replica.session._snapshot_pool
            wait_until(snapshot_pool.history.list_needed_snapshots)
            monkeypatch.setattr(snapshot_pool, "_update_holders", lambda: None)  # No snapshot shows both.
        replica.catch_up()
        replica.read_until(replica.has_history)
        assert replica.assert_lookup(table, keys) == 2


def test_lookups_go_on_with_few_connections_while_the_log_is_late(server, database):
    create_items(database)
    with Proxy(server.port) as proxy:
        source = create_postgres_source(proxy.rewrite_url(database.url), max_log_delay=20)
        with retain_history(database, "items", source=source) as replica:
            with database.run_writer(write_random_transaction):
                proxy.set_delay(4, log_only=True)
                deadline = time.monotonic() + 7
                while time.monotonic() < deadline:
                    replica.oldest_offset = replica.checkpoint.position.log_offset
                    replica.read_batch(0.1)
                    assert replica.has_history()
                    assert replica.assert_lookup(replica.tables["items"], ALL_IDS)
                    assert database.fetch_value(f"SELECT count(*) {HOLDERS}") <= 4
            assert replica.rows["items"] != database.read_rows(replica.tables["items"])


def test_snapshots_are_held_only_while_lookups_are_expected_and_lock_no_table(orders):
    with retain_history(orders, "orders") as replica:
        replica.assert_lookup(replica.tables["orders"], ALL_IDS)
        assert orders.fetch_value(f"SELECT count(*) {HOLDERS}")
        assert not orders.fetch_value("SELECT count(*) FROM pg_locks WHERE relation = 'orders'::regclass")
        xid = orders.fetch_value("SELECT pg_current_xact_id()::text::int8")

        def has_released_xid():
            replica.oldest_offset = replica.checkpoint.position.log_offset
            return not orders.fetch_value(f"SELECT count(*) {HOLDERS} AND backend_xmin::text::int8 <= {xid}")

        replica.read_until(has_released_xid)
        assert replica.session.retain_history(None) is None
        wait_until(lambda: not orders.fetch_value(f"SELECT count(*) {HOLDERS}"))
        replica.start_history()
    wait_until(lambda: not orders.fetch_value(f"SELECT count(*) {HOLDERS}"))


@pytest.mark.parametrize("cause", ["age", "termination", "memory"])
def test_lost_history_is_refused_and_begins_again(orders, cause):
    source = create_postgres_source(orders.url, max_log_delay=3 if cause == "age" else 900)
    with retain_history(orders, "orders", source=source, max_size=20_000) as replica:
        table, first_state = replica.tables["orders"], replica.states[-1]
        orders.execute("UPDATE orders SET amount = 0")
        if cause == "termination":
            wait_until(lambda: orders.fetch_value(f"SELECT count(pg_terminate_backend(pid)) {HOLDERS}"))
        elif cause == "memory":
            orders.execute("UPDATE orders SET note = repeat('x', 500)")
        replica.read_until(
            lambda: replica.has_history() and replica.history_start > first_state[0].log_offset
        )
        with pytest.raises(TransientError, match="max_log_delay"):
            replica.assert_lookup(table, ALL_IDS, first_state)
        replica.catch_up()
        assert replica.assert_lookup(table, ALL_IDS) == 100


def test_position_in_use_outlasts_the_memory_limit(orders):
    with retain_history(orders, "orders", max_size=20_000) as replica:
        table, first_state = replica.tables["orders"], replica.states[-1]
        replica.assert_lookup(table, ALL_IDS, first_state)
        orders.execute("UPDATE orders SET note = repeat('x', 500)")
        replica.read_until(
            lambda: replica.has_history() and replica.history_start > first_state[0].log_offset
        )
        time.sleep(1)
        assert replica.assert_lookup(table, ALL_IDS, first_state) == 100


def test_timeouts_of_the_database_do_not_end_a_snapshot(orders):
    for setting in ("idle_in_transaction_session_timeout", "transaction_timeout", "idle_session_timeout"):
        orders.execute(f"ALTER DATABASE {orders.connection.info.dbname} SET {setting} = '1s'")
    with retain_history(orders, "orders", limits=ONE_SNAPSHOT) as replica:
        time.sleep(1.5)
        assert replica.assert_lookup(replica.tables["orders"], ALL_IDS) == 100


def test_truncation_after_the_snapshot_is_served_from_the_log(orders):
    with retain_history(orders, "orders", limits=ONE_SNAPSHOT) as replica:
        table, first_state = replica.tables["orders"], replica.states[-1]
        orders.execute(f"TRUNCATE orders; INSERT INTO orders VALUES (1, 2, {LARGE_TEXT}), (3, 4, '')")
        orders.execute("UPDATE orders SET id = 2 WHERE id = 1")
        replica.catch_up()
        assert replica.assert_lookup(table, ALL_IDS) == 2
        assert index_rows(table, replica.read_pages(table)) == replica.rows["orders"]
        with pytest.raises(TransientError, match="truncated"):
            replica.assert_lookup(table, ALL_IDS, first_state)


def test_lookups_resume_after_a_harmless_rewrite(orders):
    with retain_history(orders, "orders") as replica:
        orders.execute("ALTER TABLE orders ADD COLUMN unused float8 DEFAULT random()")
        with pytest.raises(TransientError, match="rewritten"):
            replica.assert_lookup(replica.tables["orders"], ALL_IDS)
        refused_offset = replica.checkpoint.position.log_offset

        def try_lookup():
            with contextlib.suppress(TransientError):
                return replica.assert_lookup(replica.tables["orders"], ALL_IDS) == 100

        replica.read_until(lambda: replica.has_history() and try_lookup())
        assert replica.history_start > refused_offset


@pytest.mark.parametrize(
    "statement",
    [
        "ALTER TABLE parts RENAME a TO c; ALTER TABLE parts RENAME b TO a; ALTER TABLE parts RENAME c TO b",
        "ALTER TABLE parts DROP a",
        "ALTER TABLE parts RENAME TO old; CREATE TABLE parts (LIKE old)",
        "ALTER TYPE mood RENAME VALUE 'sad' TO 'blue'",
        "ALTER TABLE parts DETACH PARTITION low",
        "DROP TABLE low",
        "TRUNCATE low",
    ],
)
def test_ddl_after_the_position_fails_the_lookup(database, statement):
    create_parts(database)
    with retain_history(database, "parts", limits=ONE_SNAPSHOT) as replica:
        database.execute(statement)
        with pytest.raises(TransientError, match="altered"):
            replica.assert_lookup(replica.tables["parts"], ALL_IDS)


def create_parts(database):
    database.execute("""
        CREATE TYPE mood AS ENUM ('sad');
        CREATE TABLE parts (id int PRIMARY KEY, a int, b int, mood mood) PARTITION BY RANGE (id);
        CREATE TABLE low PARTITION OF parts FOR VALUES FROM (0) TO (10);
        CREATE TABLE high (LIKE parts);
        INSERT INTO low VALUES (1, 2, 3, 'sad'); INSERT INTO high VALUES (11, 2, 3, 'sad')""")


def test_partition_and_enum_value_added_after_the_position_have_no_effect(database):
    create_parts(database)
    with retain_history(database, "parts", limits=ONE_SNAPSHOT) as replica:
        database.execute("ALTER TABLE parts ATTACH PARTITION high FOR VALUES FROM (10) TO (20)")
        database.execute("ALTER TYPE mood ADD VALUE 'happy' BEFORE 'sad'")
        assert replica.assert_lookup(replica.tables["parts"], ALL_IDS) == 1


@pytest.mark.parametrize(
    "statement",
    [
        "CREATE TABLE new PARTITION OF parts FOR VALUES FROM (20) TO (30)",
        "ALTER TABLE other ADD CHECK (id > 30)",
        "ALTER TABLE parts DETACH PARTITION low;"
        "ALTER TABLE parts ATTACH PARTITION low FOR VALUES FROM (5) TO (10)",
    ],
)
def test_bounds_and_constraints_after_the_position_hide_no_rows(database, statement):
    create_parts(database)
    database.execute("CREATE TABLE other PARTITION OF parts DEFAULT; INSERT INTO parts VALUES (21)")
    with retain_history(database, "parts", limits=ONE_SNAPSHOT) as replica:
        database.execute(f"DELETE FROM parts; {statement}")
        assert replica.assert_lookup(replica.tables["parts"], {"id": [1, 21]}) == 2


@pytest.mark.parametrize(
    ("preparation", "statement"),
    [
        ("", "ALTER TABLE parts ALTER a SET NOT NULL"),
        ("", "ALTER TABLE low ALTER a SET NOT NULL"),
        ("", "ALTER TABLE low ADD UNIQUE (b, mood)"),
        (
            "ALTER TABLE parts ADD CONSTRAINT c NOT NULL a NOT VALID",
            "ALTER TABLE parts VALIDATE CONSTRAINT c",
        ),
    ],
)
def test_constraint_that_the_snapshot_violates_fails_the_lookup(database, preparation, statement):
    create_parts(database)
    database.execute(f"INSERT INTO parts VALUES (2, NULL, 3, 'sad'); {preparation}")
    with retain_history(database, "parts", limits=ONE_SNAPSHOT) as replica:
        database.execute(f"DELETE FROM parts WHERE id = 2; {statement}")
        table = with_predicate(replica.tables["parts"], Comparison("a", "IS NULL"))
        with pytest.raises(TransientError, match="altered"):
            replica.assert_lookup(table, {"id": [2]})


def test_unique_index_that_is_created_during_a_lookup_fails_it(orders, monkeypatch):
    def create_index_and_fetch_rows(*arguments):
        monkeypatch.undo()
        orders.execute("CREATE UNIQUE INDEX ON orders (amount, note)")
        return SnapshotReader.fetch_rows(*arguments)

    with retain_history(orders, "orders", limits=ONE_SNAPSHOT) as replica:
        monkeypatch.setattr(SnapshotReader, "fetch_rows", create_index_and_fetch_rows)
        with pytest.raises(TransientError, match="altered"):
            replica.assert_lookup(replica.tables["orders"], ALL_IDS)


@pytest.mark.parametrize(
    "statement",
    [
        "ALTER TABLE archive INHERIT orders",
        "ALTER TABLE orders ADD unused int NOT NULL DEFAULT 0; CREATE INDEX ON orders (amount)",
    ],
)
def test_child_or_unused_column_added_after_the_position_has_no_effect(orders, statement):
    orders.execute("CREATE TABLE archive (LIKE orders INCLUDING ALL); INSERT INTO archive VALUES (500)")
    with retain_history(orders, "orders", limits=ONE_SNAPSHOT) as replica:
        orders.execute(statement)
        assert replica.assert_lookup(replica.tables["orders"], ALL_IDS) == 100


def test_pages_follow_the_collation_and_include_keys_that_the_snapshot_lacks(database):
    database.execute('CREATE TABLE words (word text COLLATE "en-x-icu", rank int, PRIMARY KEY (word, rank))')
    insert = "INSERT INTO words SELECT word, %s FROM unnest('{a,B,é,Z,f,_,E,c}'::text[]) AS word"
    database.execute(insert, [1])
    with retain_history(database, "words", limits=ONE_SNAPSHOT, chunk_row_count=2) as replica:
        database.execute(insert, [2])
        replica.catch_up()
        table = replica.tables["words"]
        assert index_rows(table, replica.read_pages(table)) == database.read_rows(table)


def test_many_keys_take_few_queries(orders):
    with retain_history(orders, "orders") as replica:
        with orders.source.context.meter.attribute_to("lookup") as counts:
            assert replica.assert_lookup(replica.tables["orders"], {"id": list(range(-50_000, 50))}) == 49
        assert counts["query_count"] <= 8
        assert replica.assert_lookup(replica.tables["orders"], {"id": []}) == 0


def test_keys_outside_the_encoding_of_the_database_match_nothing(create_database):
    database = create_database("ENCODING LATIN1 TEMPLATE template0")
    database.execute("CREATE TABLE words (word text PRIMARY KEY); INSERT INTO words VALUES ('é'), ('a')")
    with retain_history(database, "words") as replica:
        assert replica.assert_lookup(replica.tables["words"], {"word": ["é", "日本", "a\0"]}) == 1


def test_lookups_share_the_connections_that_the_server_allows(orders):
    role = f"limited_{orders.connection.info.dbname}"
    orders.execute(f"CREATE ROLE {role} LOGIN REPLICATION CONNECTION LIMIT 4 IN ROLE postgres")
    source = create_postgres_source(orders.url.replace("postgres@", f"{role}@"))
    with retain_history(orders, "orders", source=source, limits=ONE_SNAPSHOT) as replica:
        orders.execute(f"ALTER ROLE {role} CONNECTION LIMIT 1")
        counts = map_in_threads(
            lambda _: replica.assert_lookup(replica.tables["orders"], ALL_IDS), range(30), 6
        )
        assert list(counts) == [100] * 30
        orders.execute("UPDATE orders SET amount = 0")
        orders.assert_replicated(replica)


def test_metered_bytes_equal_those_on_the_wire(server, orders):
    with Proxy(server.port) as proxy:
        source = create_postgres_source(proxy.rewrite_url(orders.url))
        with retain_history(orders, "orders", source=source) as replica:
            orders.execute("UPDATE orders SET note = repeat('x', 1000)")
            replica.catch_up()
            replica.session.look_up_rows(
                replica.tables["orders"], pa.table(ALL_IDS), replica.checkpoint.position
            )
        totals = {total.cause: total.source_byte_count for total in source.context.meter.get_totals()}
        assert sum(totals.values()) == pytest.approx(proxy.get_byte_counts().from_server, rel=0.01)
    assert totals["log"] > 100_000 > totals["backfill"] > 3000 and totals["lookup"] > 3000


def test_lookup_omits_a_partition_whose_detachment_is_pending(database):
    create_items(database, "PARTITION BY HASH (id)")
    with retain_history(database, "items") as replica:
        table, earlier_state, replica.table_gaps = replica.tables["items"], replica.states[-1], {}
        with database.connect() as reader, database.connect() as migration:
            reader.execute("BEGIN; SELECT FROM items")
            migration.execute("SET lock_timeout = 200")
            with pytest.raises(psycopg.errors.LockNotAvailable):
                migration.execute("ALTER TABLE items DETACH PARTITION items_0 CONCURRENTLY")
        assert database.fetch_value("SELECT bool_or(inhdetachpending) FROM pg_inherits")
        with contextlib.suppress(TransientError):  # A refusal is correct too, unlike missing rows.
            assert replica.assert_lookup(table, ALL_IDS, earlier_state) == 60
        replica.catch_up()
        replica.start_history()
        keys = pa.table(ALL_IDS, table.select_columns([]).arrow_schema)
        rows = replica.session.look_up_rows(table, keys, replica.checkpoint.position)
        assert index_rows(table, rows) == database.read_rows(table)


@pytest.mark.parametrize(
    ("addition", "removal"),
    [
        ("ADD CONSTRAINT amount_key UNIQUE (amount)", "DROP CONSTRAINT amount_key"),
        ("ALTER amount SET NOT NULL", "ALTER amount DROP NOT NULL"),
    ],
)
def test_constraint_that_is_dropped_as_a_lookup_commits_fails_it(orders, monkeypatch, addition, removal):
    def drop_constraint_after_commit(connection, statements, *arguments):
        first, commit, remainder = statements.partition("COMMIT AND CHAIN;")
        results = fetch_results(connection, first + commit, *arguments)
        if commit:
            orders.execute(f"ALTER TABLE orders {removal}")
            results += fetch_results(connection, remainder)
        return results

    fetch_results = Connection.fetch_results
    with retain_history(orders, "orders", limits=ONE_SNAPSHOT) as replica:
        orders.execute(f"ALTER TABLE orders {addition}")
        monkeypatch.setattr(Connection, "fetch_results", drop_constraint_after_commit)
        with pytest.raises(TransientError, match="altered"):
            replica.assert_lookup(replica.tables["orders"], {"amount": [1]})


def test_lookup_after_a_lock_timeout_still_waits_for_a_short_lock(orders):
    with retain_history(orders, "orders", limits=ONE_SNAPSHOT) as replica, orders.connect() as migration:
        migration.execute("BEGIN; LOCK orders")
        with pytest.raises(TableLockedError):
            replica.assert_lookup(replica.tables["orders"], ALL_IDS)
        with ThreadPoolExecutor(1) as executor:
            executor.submit(migration.execute, "SELECT pg_sleep(1.5); COMMIT")
            assert replica.assert_lookup(replica.tables["orders"], ALL_IDS) == 100


def test_lookups_of_a_locked_table_leave_a_connection_for_other_tables(orders):
    def count_waiting_lookups():
        time.sleep(0.1)
        return migration.execute(
            "SELECT count(*) FROM pg_locks WHERE relation = 'orders'::regclass AND NOT granted"
        ).fetchone()[0]

    with (
        retain_history(orders, "orders", limits=ONE_SNAPSHOT) as replica,
        ThreadPoolExecutor(_MAX_CONNECTION_COUNT) as executor,
        orders.connect() as migration,
    ):
        migration.execute("BEGIN; LOCK orders")
        futures = [
            executor.submit(replica.assert_lookup, replica.tables["orders"], ALL_IDS)
            for _ in range(_MAX_CONNECTION_COUNT)
        ]
        while not any(future.done() for future in futures):
            assert count_waiting_lookups() < _MAX_CONNECTION_COUNT


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a lookup keeps its connection while it waits")
def test_lookups_of_two_blocked_tables_leave_a_connection_for_other_tables(orders):
    orders.execute("CREATE TABLE rates (id int PRIMARY KEY)")
    with (
        retain_history(orders, "orders", "rates", limits=ONE_SNAPSHOT) as replica,
        contextlib.ExitStack() as readers,
    ):
        lookups, tables = replica.session._lookups, list(replica.tables.values())
        for index in range(_MAX_CONNECTION_COUNT):
            readers.enter_context(lookups._open_reader(tables[index % 2], replica.checkpoint.position))
        assert lookups._connection_slots.acquire(blocking=False)


@pytest.mark.xfail(strict=True, raises=TableAlteredError, reason="any new file invalidates a snapshot")
def test_lookup_succeeds_while_the_log_is_behind_a_rewrite(orders):
    with retain_history(orders, "orders", limits=ONE_SNAPSHOT) as replica:
        orders.execute("VACUUM FULL orders")
        assert replica.assert_lookup(replica.tables["orders"], ALL_IDS) == 100
