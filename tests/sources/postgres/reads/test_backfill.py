import random
from concurrent.futures import ThreadPoolExecutor

import msgspec
import pytest

from crossfeed.model.positions import Checkpoint
from crossfeed.testbed.proxy import Proxy
from tests.sources.postgres.database import LARGE_TEXT, create_postgres_source
from tests.sources.replica import Replica
from tests.waiting import wait_until

pytestmark = [pytest.mark.integration, pytest.mark.slow]


@pytest.fixture
def documents(database):
    """Rows with a TOAST value. `serial` identifies a row across changes of its key."""
    database.execute(f"""
        CREATE TABLE documents (shelf text, id int, serial int, body text, PRIMARY KEY (shelf, id));
        INSERT INTO documents SELECT 'a', n, n, n || {LARGE_TEXT} FROM generate_series(1, 20) AS n""")
    return database


@pytest.mark.parametrize(
    ("definition", "expression"),
    [
        ('text COLLATE "unicode"', "(ARRAY['a', 'A', 'é', 'Z', '_', 'ß'])[n % 6 + 1] || n"),
        ("char(9)", "n"),
        ("uuid", "md5(n::text)::uuid"),
        ("float8", "n / 7.0::float8"),
        ("numeric(9,3)", "n / 8.0"),
        ("bytea", "sha256(n::text::bytea)"),
        ("timestamptz", "'2020-01-13'::timestamptz + n * interval '1 day 1 microsecond'"),
        ("interval", "n * interval '-1 day 3 hours'"),
        ("int[]", "ARRAY[n % 3, n]"),
        ("size", "(enum_range(NULL::size))[n % 3 + 1]"),
        ("boolean", "n % 2 = 0"),
    ],
)
def test_chunks_partition_any_key_type_and_collation(database, definition, expression):
    database.execute("CREATE TYPE size AS ENUM ('small', 'medium', 'large')")
    database.execute(f"ALTER DATABASE {database.connection.info.dbname} SET DateStyle = 'SQL, DMY'")
    database.execute(f"CREATE TABLE keyed (n int, key {definition}, PRIMARY KEY (key, n))")
    database.execute(f"INSERT INTO keyed SELECT n, {expression} FROM generate_series(1, 60) AS n")
    with database.replicate("keyed", chunk_row_count=7) as replica:
        table = replica.tables["keyed"]
        descriptors = replica.session.plan_backfill(table, replica.checkpoint)
        chunks = [replica.session.read_chunk(table, descriptor).rows for descriptor in descriptors]
    assert [len(chunk) for chunk in chunks] == [7] * 8 + [4]
    assert sorted(n for chunk in chunks for n in chunk["n"].to_pylist()) == list(range(1, 61))


@pytest.mark.parametrize(("columns", "expected_counts"), [(["id"], {1}), (["id", "body"], {3, 4})])
def test_chunks_are_bounded_by_the_size_of_the_captured_values(database, columns, expected_counts):
    database.execute("CREATE TABLE notes (id int PRIMARY KEY, body text)")
    database.execute("ALTER TABLE notes ALTER body SET STORAGE EXTERNAL")
    database.execute("INSERT INTO notes SELECT n, repeat('x', 200000) FROM generate_series(1, 200) AS n")
    table = database.describe("notes").select_columns(columns)
    with Replica(database.source, [table], chunk_row_count=1000) as replica:
        replica.catch_up()
        assert len(replica.session.plan_backfill(table, replica.checkpoint)) in expected_counts


def test_large_table_is_planned_from_a_sample_and_read_in_parallel(database, server):
    database.execute("CREATE TABLE numbers (id bigint PRIMARY KEY, padding text)")
    database.execute("INSERT INTO numbers SELECT n, repeat('x', 100) FROM generate_series(1, 300000) AS n")
    with Proxy(server.port) as proxy:
        source = create_postgres_source(proxy.rewrite_url(database.url))
        table = database.describe("numbers")
        with Replica(source, [table], 60_000) as replica, ThreadPoolExecutor(3) as executor:
            replica.catch_up()
            byte_count = proxy.get_byte_counts().from_server
            descriptors = replica.session.plan_backfill(table, replica.checkpoint)
            assert proxy.get_byte_counts().from_server - byte_count < 5000
            replica.reopen()
            chunks = list(executor.map(lambda item: replica.session.read_chunk(table, item), descriptors))
    assert 3 <= len(chunks) <= 8
    assert sorted(key for chunk in chunks for key in chunk.rows["id"].to_pylist()) == list(range(1, 300_001))


def test_random_writes_during_backfill_are_exact(documents):
    generator = random.Random(3)

    def write(connection):
        key, new_key = generator.randint(-5, 30), generator.randint(-5, 30)
        is_free = f"NOT EXISTS (SELECT FROM documents WHERE id = {new_key})"
        statements = [
            f"INSERT INTO documents VALUES ('a', {key}, 0, {LARGE_TEXT}) ON CONFLICT DO NOTHING",
            f"UPDATE documents SET serial = serial + 1 WHERE id = {key}",
            f"UPDATE documents SET body = {LARGE_TEXT} WHERE id = {key}",
            f"UPDATE documents SET id = {new_key} WHERE id = {key} AND {is_free}",
            f"DELETE FROM documents WHERE id = {key}",
        ]
        connection.execute(";".join(generator.choices(statements, [1, 2, 0.3, 8, 1], k=3)))

    for _ in range(3):
        with Replica(documents.source, [documents.describe("documents")], chunk_row_count=3) as replica:
            with documents.run_writer(write):
                replica.backfill(after_chunk=replica.read_batch)
            documents.assert_replicated(replica)


@pytest.mark.parametrize("is_reopened", [False, True])
def test_toast_value_survives_a_move_from_an_unread_chunk_to_a_read_one(documents, is_reopened):
    moves = ["UPDATE documents SET id = -id WHERE id > 15", "UPDATE documents SET shelf = 'b' WHERE id = -20"]
    with Replica(documents.source, [documents.describe("documents")], chunk_row_count=5) as replica:

        def move_rows():
            if moves:
                documents.execute(moves.pop(0))
            replica.catch_up()
            if is_reopened:
                replica.reopen()
                replica.catch_up()

        replica.backfill(after_chunk=move_rows)
        assert replica.rows["documents"] == documents.read_rows(replica.tables["documents"])


def test_backfill_ends_while_toasted_rows_keep_moving(documents):
    table = documents.describe("documents")
    expected = {row["serial"]: row["body"] for row in documents.read_rows(table).values()}
    with (
        documents.run_writer(lambda connection: connection.execute("UPDATE documents SET id = id + 100")),
        Replica(documents.source, [table], chunk_row_count=5) as replica,
    ):
        replica.backfill()
        assert {row["serial"]: row["body"] for row in replica.rows["documents"].values()} == expected


def test_change_that_is_invisible_to_the_recovery_snapshot_is_applied_to_its_row(documents):
    table = documents.describe("documents")
    with Replica(documents.source, [table]) as replica:
        replica.catch_up()
        documents.execute("UPDATE documents SET id = -id")
        replica.catch_up()
        assert replica.rows["documents"] == {}
        assert not replica.session.try_end_backfill(table)
        documents.execute("UPDATE documents SET id = id - 100, serial = NULL WHERE id < -10")
        documents.execute("DELETE FROM documents WHERE id = -1")
        replica.read_until(lambda: replica.session.try_end_backfill(table))
        documents.assert_replicated(replica)


def test_new_session_does_not_pass_a_chunk_that_lacks_an_invisible_commit(orders):
    with orders.replicate("orders") as replica:
        table = replica.tables["orders"]
        with orders.hold_commit_invisible("DELETE FROM orders WHERE id > 1"):
            for _ in range(2):
                for _ in range(10):
                    replica.read_batch()
                replica.reopen()
            [descriptor] = replica.session.plan_backfill(table, replica.checkpoint)
            chunk = replica.session.read_chunk(table, descriptor)
            assert chunk.rows.num_rows == len(replica.rows["orders"]) == 100
            assert replica.checkpoint.position.log_offset < chunk.high_offset
        replica.catch_up()
        assert list(replica.rows["orders"]) == [(1,)]


def test_session_waits_for_an_invisible_commit_before_an_earlier_releases_checkpoint(orders):
    table = orders.describe("orders")
    with Replica(orders.source, [table]) as replica, ThreadPoolExecutor() as executor:
        replica.catch_up()
        with orders.hold_commit_invisible("DELETE FROM orders WHERE id > 1"):
            xid = orders.fetch_value("SELECT max(backend_xid::text::int8) FROM pg_stat_activity")
            token = msgspec.msgpack.decode(replica.checkpoint.resume_token) | {"invisible_xids": [xid]}
            replica.checkpoint = Checkpoint(replica.checkpoint.position, msgspec.msgpack.encode(token))
            reopening = executor.submit(replica.reopen)
            wait_for_snapshot_polling(orders)
            assert not reopening.done()
        reopening.result()
        [descriptor] = replica.session.plan_backfill(table, replica.checkpoint)
        assert replica.session.read_chunk(table, descriptor).rows["id"].to_pylist() == [1]


def test_added_table_waits_for_writes_that_predate_its_publication(orders):
    orders.execute("CREATE TABLE added (id int PRIMARY KEY)")
    with orders.replicate("orders") as replica, orders.connect() as writer, ThreadPoolExecutor() as executor:
        writer.execute("BEGIN; INSERT INTO added VALUES (1)")
        replica.tables["added"] = orders.describe("added")
        replica.backfilling.add("added")
        reopening = executor.submit(replica.reopen)
        wait_for_snapshot_polling(orders)
        assert not reopening.done()
        writer.execute("COMMIT")
        reopening.result()
        replica.backfill()
        orders.assert_replicated(replica)


def wait_for_snapshot_polling(database):
    """Wait until the connector has polled `pg_current_snapshot` three times."""
    statement = "SELECT query_start FROM pg_stat_activity WHERE query = 'SELECT pg_current_snapshot()::text'"
    start_times = set()
    wait_until(lambda: start_times.update(database.execute(statement)) or len(start_times) >= 3)


def test_chunk_that_waits_for_a_table_rewrite_has_its_rows(orders):
    table = orders.describe("orders")
    with orders.replicate(table) as replica, orders.connect() as migration, ThreadPoolExecutor(1) as executor:
        [descriptor] = replica.session.plan_backfill(table, replica.checkpoint)
        migration.execute("BEGIN; ALTER TABLE orders ADD COLUMN volatile float DEFAULT random()")
        chunk = executor.submit(replica.session.read_chunk, table, descriptor)
        wait_until(lambda: orders.fetch_value("SELECT count(*) FROM pg_locks WHERE NOT granted"))
        migration.execute("COMMIT")
        assert chunk.result().rows.num_rows == 100


@pytest.mark.parametrize("value", ["repeat('x', 1 << 20)", "to_jsonb(repeat('x', 1 << 20))"])
def test_chunks_are_bounded_in_uncompressed_bytes(database, value):
    database.execute(
        f"CREATE TABLE files AS SELECT id, CASE WHEN id <= 80 THEN {value} END AS body "
        "FROM generate_series(1, 2000) id; ALTER TABLE files ADD PRIMARY KEY (id)"
    )
    table = database.describe("files")
    with Replica(database.source, [table]) as replica:
        replica.catch_up()
        descriptors = replica.session.plan_backfill(table, replica.checkpoint)
        chunks = [replica.session.read_chunk(table, descriptor).rows for descriptor in descriptors]
    assert sum(map(len, chunks)) == 2000
    assert max(chunk.nbytes for chunk in chunks) < 20 << 20


def test_key_with_a_domain_over_an_enum_is_loaded_in_ranges(database):
    database.execute(f"""
        CREATE TYPE region AS ENUM ('us', 'eu');
        CREATE DOMAIN sales_region AS region NOT NULL;
        CREATE TABLE sales (region sales_region, id int, note text, PRIMARY KEY (region, id));
        INSERT INTO sales SELECT (enum_range(NULL::region))[n % 2 + 1], n, {LARGE_TEXT}
        FROM generate_series(1, 40) AS n""")
    with Replica(database.source, [database.describe("sales")], chunk_row_count=10) as replica:
        replica.backfill(lambda: database.execute("UPDATE sales SET id = -id"))
        database.assert_replicated(replica)


def test_moved_rows_are_recovered_with_one_connection_for_scans(documents):
    documents.execute(f"""
        CREATE ROLE limited LOGIN REPLICATION CONNECTION LIMIT 2; ALTER TABLE documents OWNER TO limited;
        GRANT CREATE ON DATABASE {documents.connection.info.dbname} TO limited""")
    source = create_postgres_source(documents.url.replace("postgres@", "limited@"))
    with Replica(source, [documents.describe("documents")], chunk_row_count=5) as replica:
        replica.backfill(lambda: documents.execute("UPDATE documents SET id = -id"))
        documents.assert_replicated(replica)
