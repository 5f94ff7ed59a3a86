"""Partitions that leave or join a table. `Replica` raises at a gap, so these tests also rule out a repair."""

import itertools
import random
from concurrent.futures import ThreadPoolExecutor
from unittest.mock import Mock

import msgspec
import pytest

from crossfeed.model.errors import ConfigError, LogGapError, TransientError
from crossfeed.sources.postgres.ddl import partition_monitor, schema_changes
from tests.sources.postgres.database import LARGE_TEXT, create_postgres_source
from tests.sources.replica import Replica
from tests.waiting import wait_until

pytestmark = [pytest.mark.integration, pytest.mark.slow]

ATTACH_SPARE = "ALTER TABLE parts ATTACH PARTITION spare FOR VALUES FROM (20) TO (30)"
ATTACH_LOW = "ALTER TABLE parts ATTACH PARTITION low FOR VALUES FROM (0) TO (10)"
SENDER_QUERY = "SELECT active_pid FROM pg_replication_slots WHERE slot_name = %s"


@pytest.fixture
def parts(database):
    database.execute(f"""
        CREATE TABLE parts (id int PRIMARY KEY, amount int, body text) PARTITION BY RANGE (id);
        CREATE TABLE low PARTITION OF parts FOR VALUES FROM (0) TO (10);
        CREATE TABLE high PARTITION OF parts FOR VALUES FROM (10) TO (20) PARTITION BY LIST (id);
        CREATE TABLE high_0 PARTITION OF high FOR VALUES IN (11, 13, NULL);
        CREATE TABLE high_1 PARTITION OF high DEFAULT;
        CREATE TABLE other PARTITION OF parts DEFAULT;
        CREATE TABLE spare (body text, amount int, id int PRIMARY KEY);
        INSERT INTO parts SELECT n, n, {LARGE_TEXT} FROM generate_series(-3, 19) AS n;
        INSERT INTO spare SELECT {LARGE_TEXT}, 0, n FROM generate_series(20, 24) AS n""")
    return database


EVENTS = [
    "TRUNCATE high_0; INSERT INTO parts VALUES (11)",
    "TRUNCATE high_1; INSERT INTO parts VALUES (12); TRUNCATE high_1; INSERT INTO parts VALUES (14)",
    f"ALTER TABLE parts DETACH PARTITION low; DELETE FROM low WHERE id < 5; {ATTACH_LOW}",
    "ALTER TABLE parts DETACH PARTITION low; INSERT INTO parts VALUES (7)",
    f"DELETE FROM other WHERE id = 7; {ATTACH_LOW}; UPDATE parts SET id = 1 WHERE id = 7",
    f"ALTER TABLE parts DETACH PARTITION low; TRUNCATE low; {ATTACH_LOW}",
    "INSERT INTO parts VALUES (1), (2)",
    "DROP TABLE low; CREATE TABLE low PARTITION OF parts FOR VALUES FROM (0) TO (5);"
    "INSERT INTO low VALUES (2)",
    "ALTER TABLE parts DETACH PARTITION high; UPDATE high SET amount = 0;"
    "ALTER TABLE parts ATTACH PARTITION high FOR VALUES FROM (10) TO (20)",
    ATTACH_SPARE,
    "CREATE TABLE new (LIKE parts); INSERT INTO new VALUES (45);"
    "ALTER TABLE parts ATTACH PARTITION new FOR VALUES FROM (40) TO (50)",
    "CREATE UNLOGGED TABLE fast PARTITION OF parts FOR VALUES FROM (30) TO (40);"
    "INSERT INTO parts VALUES (31); ALTER TABLE fast SET LOGGED",
    "TRUNCATE other; INSERT INTO parts VALUES (7), (99)",
    "DROP TABLE high, other",
]


@pytest.mark.parametrize("is_restarted", [False, True])
def test_partition_events_become_changes(parts, is_restarted):
    with parts.replicate("parts") as replica:
        for statement in EVENTS:
            parts.execute("UPDATE parts SET amount = amount + 1")
            parts.execute(statement)
            parts.execute("UPDATE parts SET amount = amount + 1 WHERE id % 2 = 0")
            if is_restarted:
                replica.read_batch()
                replica.read_batch()
                replica.reopen()
            parts.assert_replicated(replica)


BOUNDS = [
    ("bigint", "RANGE (a)", "FROM (-5) TO (5000000000)", "-6, -5, 4999999999, 5000000000"),
    ("int", "RANGE (a)", "FROM (MINVALUE) TO (2)", "1, 2"),
    ("date", "RANGE (a)", "FROM ('2025-01-01') TO (MAXVALUE)", "'2024-12-31', '2025-01-01'"),
    (
        "timestamptz",
        "RANGE (a)",
        "FROM ('-infinity') TO ('2025-01-01 00:00+02')",
        "'2024-12-31 21:59:59.999999Z', '2024-12-31 22:00Z'",
    ),
    ("varchar(9)", "LIST (a)", "IN ('it''s, (é)', 'NULL', '')", "'it''s, (é)', 'NULL', '', 'it'"),
    ("bool", "LIST (a)", "IN (true)", "true, false"),
    ("int", "RANGE (a, b)", "FROM (1, 2) TO (3, 2)", "0, 1, 2, 3, 4"),
    ("int", "RANGE (a, b)", "FROM (1, MAXVALUE) TO (3, MAXVALUE)", "1, 2, 3, 4"),
    ("int", "RANGE (a, b)", "FROM (1, MINVALUE) TO (3, MINVALUE)", "0, 1, 2, 3"),
]


@pytest.mark.parametrize("suffix", ["bounded", "default"])
def test_only_the_keys_within_the_bounds_are_deleted(database, suffix):
    names = [f"parts_{index}" for index in range(len(BOUNDS))]
    for name, (type_name, strategy, bound, values) in zip(names, BOUNDS, strict=True):
        database.execute(f"""
            CREATE TABLE {name} (a {type_name}, b int, PRIMARY KEY (b, a)) PARTITION BY {strategy};
            CREATE TABLE {name}_bounded PARTITION OF {name} FOR VALUES {bound};
            CREATE TABLE {name}_default PARTITION OF {name} DEFAULT;
            INSERT INTO {name} SELECT * FROM unnest(ARRAY[{values}]::{type_name}[]), generate_series(1, 3)""")
    with database.replicate(*names) as replica:
        database.execute(f"DROP TABLE {', '.join(f'{name}_{suffix}' for name in names)}")
        database.assert_replicated(replica)


@pytest.mark.parametrize(
    ("strategy", "bounds", "statement"),
    [
        ("HASH", ["WITH (MODULUS 2, REMAINDER 0)", "WITH (MODULUS 2, REMAINDER 1)"], "TRUNCATE words_0"),
        ("RANGE", ["FROM ('a') TO ('m')", "FROM ('m') TO ('z')"], "DROP TABLE words_0"),
    ],
)
def test_bound_that_only_the_server_can_evaluate_is_a_gap_in_one_table(orders, strategy, bounds, statement):
    orders.execute(f"CREATE TABLE words (word text PRIMARY KEY) PARTITION BY {strategy} (word)")
    for index, bound in enumerate(bounds):
        orders.execute(f"CREATE TABLE words_{index} PARTITION OF words FOR VALUES {bound}")
    # The removal of a partition that capture has found empty needs no gap.
    orders.execute("INSERT INTO words SELECT chr(code) FROM generate_series(ascii('a'), ascii('y')) code")
    with orders.replicate("words", "orders") as replica:
        orders.execute(statement)
        head = replica.session.fetch_head()
        batches = (replica.session.read_log(0.05) for _ in range(1000))
        batch = next(item for item in batches if item.table_gaps)
        assert set(batch.table_gaps) == {"words"}
        assert batch.checkpoint.position.log_offset >= head


def test_partition_is_detached_concurrently(parts):
    parts.execute("DROP TABLE other")
    with parts.replicate("parts") as replica:
        parts.execute("ALTER TABLE parts DETACH PARTITION low CONCURRENTLY")
        parts.assert_replicated(replica)


def test_attached_partition_is_exact_at_each_checkpoint_under_writes(parts):
    def transfer_amount(connection):
        first, second = random.sample(range(5), 2)
        connection.execute(
            f"UPDATE spare SET amount = amount + 1, id = 20 + (id + 5) % 10 WHERE id % 5 = {first};"
            f"UPDATE spare SET amount = amount - 1 WHERE id % 5 = {second}"
        )

    with parts.replicate("parts") as replica:
        with parts.run_writer(transfer_amount):
            parts.execute(ATTACH_SPARE)
            for _ in range(5):
                replica.catch_up()
                amounts = [row["amount"] for (key,), row in replica.rows["parts"].items() if key >= 20]
                assert (len(amounts), sum(amounts)) == (5, 0)
        parts.assert_replicated(replica)


def test_default_partition_that_had_the_keys_of_a_new_one_is_a_gap(parts):
    with parts.replicate("parts") as replica:
        parts.execute("TRUNCATE other; CREATE TABLE negative PARTITION OF parts FOR VALUES FROM (-9) TO (0)")
        with pytest.raises(LogGapError, match="a partition was truncated"):
            replica.catch_up()


def run_during_backfill(database, statement):
    statements = itertools.chain(["SELECT", statement], itertools.repeat("SELECT"))
    with Replica(database.source, [database.describe("parts")], chunk_row_count=4) as replica:
        replica.backfill(lambda: database.execute(next(statements)))
        database.assert_replicated(replica)


def test_partition_is_dropped_during_a_backfill(parts):
    run_during_backfill(parts, "DROP TABLE low")


def test_attachment_during_a_backfill_is_a_gap(parts):
    with pytest.raises(LogGapError, match="spare was attached with rows"):
        run_during_backfill(parts, ATTACH_SPARE)


@pytest.mark.xfail(strict=True, raises=LogGapError, reason="a truncated partition may have had rows")
def test_attachment_of_an_empty_partition_during_a_backfill_needs_no_repair(parts):
    parts.execute("TRUNCATE spare")
    run_during_backfill(parts, ATTACH_SPARE)


@pytest.mark.parametrize("is_dropped_before_upgrade", [False, True])
def test_state_that_was_stored_without_bounds_resumes(parts, is_dropped_before_upgrade):
    with parts.replicate("parts") as replica:
        state = msgspec.msgpack.decode(replica.state[-1])
        del state["schema"]["added_until"]
        for relation in state["schema"]["catalog"]["tables"]["parts"]["relations"]:
            del relation["parent_oid"], relation["bound"], relation["partition_key"]
        replica.state = [msgspec.msgpack.encode(state)]
        if is_dropped_before_upgrade:
            parts.execute("DROP TABLE low")
            replica.reopen()
            with pytest.raises(LogGapError, match="low was detached or dropped"):
                replica.catch_up()
        else:
            replica.reopen()
            parts.execute("DROP TABLE low")
            parts.assert_replicated(replica)


def test_truncation_just_after_the_reading_of_another_needs_no_repair(database, monkeypatch):
    def fetch_catalog_and_truncate(*arguments):
        monkeypatch.undo()
        reading = schema_changes.fetch_catalog(*arguments)
        database.execute("TRUNCATE low; INSERT INTO low VALUES (3)")
        return reading

    database.execute("""
        CREATE TABLE parts (id int PRIMARY KEY) PARTITION BY RANGE (id);
        CREATE TABLE low PARTITION OF parts FOR VALUES FROM (0) TO (10);
        CREATE TABLE high PARTITION OF parts FOR VALUES FROM (10) TO (20);
        INSERT INTO parts VALUES (1), (11)""")
    with database.replicate("parts") as replica:
        database.execute("TRUNCATE low; INSERT INTO low VALUES (2)")
        monkeypatch.setattr(schema_changes, "fetch_catalog", fetch_catalog_and_truncate)
        replica.catch_up()
        assert database.fetch_value("TABLE low") == 3
        database.assert_replicated(replica)


def test_only_a_partition_that_is_still_empty_needs_no_range_delete(parts):
    parts.execute("TRUNCATE low, high_0")
    with parts.replicate("parts") as replica:
        parts.execute("UPDATE parts SET amount = 0")
        replica.catch_up()
        parts.execute("DROP TABLE low")
        head, checkpoint = replica.session.fetch_head(), None
        while not checkpoint or checkpoint.position.log_offset < head:
            batch = replica.session.read_log(0.05)
            assert not batch.changes and not batch.table_gaps
            checkpoint = batch.checkpoint
        for statement in ["INSERT INTO parts VALUES (11)", "DROP TABLE high_0"]:
            parts.execute(statement)
            parts.assert_replicated(replica)


def test_attached_table_brings_the_rows_of_its_own_partitions(parts):
    parts.execute("""
        CREATE TABLE tree (LIKE parts INCLUDING ALL) PARTITION BY RANGE (id);
        CREATE TABLE subtree PARTITION OF tree DEFAULT PARTITION BY RANGE (id);
        CREATE TABLE leaf PARTITION OF subtree DEFAULT;
        INSERT INTO tree VALUES (41), (42)""")
    with parts.replicate("parts") as replica:
        for statement in [
            "ALTER TABLE parts ATTACH PARTITION tree FOR VALUES FROM (40) TO (50)",
            "ALTER TABLE parts DETACH PARTITION high",
            "ALTER TABLE parts ATTACH PARTITION high FOR VALUES FROM (10) TO (20)",
            "UPDATE parts SET amount = 1",
        ]:
            parts.execute(statement)
            parts.assert_replicated(replica)


def test_partition_loaded_during_slot_creation_is_not_empty(parts):
    def load_partition():
        with writer:
            wait_until(
                lambda: parts.fetch_value(
                    "SELECT count(*) FROM pg_locks WHERE locktype = 'transactionid' AND NOT granted"
                )
            )
            parts.execute("CREATE TABLE new PARTITION OF parts FOR VALUES FROM (40) TO (50)")
            parts.execute("INSERT INTO parts VALUES (41)")

    writer = parts.connect()
    writer.execute("BEGIN; DELETE FROM spare")
    with ThreadPoolExecutor() as executor:
        future = executor.submit(load_partition)
        with parts.replicate("parts") as replica:
            future.result()
            parts.execute("DROP TABLE new")
            parts.assert_replicated(replica)


def test_sibling_that_leaves_just_before_a_default_partition_is_read_is_a_gap(database):
    database.execute("""
        CREATE TABLE items (id int PRIMARY KEY) PARTITION BY RANGE (id);
        CREATE TABLE items_0 PARTITION OF items FOR VALUES FROM (0) TO (10); INSERT INTO items VALUES (1);
        CREATE TABLE rest (id int PRIMARY KEY); INSERT INTO rest VALUES (50)""")
    with database.replicate("items") as replica:
        database.execute("ALTER TABLE items ATTACH PARTITION rest DEFAULT")
        session = replica.session
        while not any(item.lsn <= session._lsn for item in session._monitor.partitions.attachments):
            replica.read_batch()
        database.execute("DROP TABLE items_0; INSERT INTO items VALUES (2)")
        with pytest.raises(LogGapError, match="items_0 was detached or dropped"):
            replica.catch_up()


@pytest.mark.parametrize("statement", ["ALTER TABLE new ALTER body SET STATISTICS 10", "DROP TABLE new"])
def test_aborted_ddl_does_not_hide_the_rows_of_an_attached_partition(parts, statement):
    with parts.replicate("parts") as replica:
        parts.execute("""
            CREATE TABLE new (LIKE parts INCLUDING ALL); INSERT INTO new VALUES (45);
            ALTER TABLE parts ATTACH PARTITION new FOR VALUES FROM (40) TO (50)""")
        parts.execute(f"BEGIN; {statement}; ROLLBACK")
        parts.execute("VACUUM FREEZE pg_attribute")
        parts.assert_replicated(replica)


def test_read_that_awaits_the_position_of_a_drop_is_short(parts, monkeypatch):
    monkeypatch.setattr("crossfeed.sources.postgres.session._MARKER_TIMEOUT_SECONDS", 1000)
    with parts.replicate("parts") as replica:
        parts.execute("DROP TABLE low")
        wait_until(lambda: not replica.read_batch())
        monkeypatch.setattr(log := replica.session._log, "read_part", read_part := Mock(wraps=log.read_part))
        wait_until(lambda: replica.read_batch(1))
        assert max(call.args[0] for call in read_part.call_args_list) < 0.1


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the log does not say where DDL committed")
def test_position_advances_although_each_batch_finds_a_dropped_partition(parts):
    for key in range(30, 40):
        parts.execute(f"CREATE TABLE part_{key} PARTITION OF parts FOR VALUES FROM ({key}) TO ({key + 1})")
    with parts.replicate("parts") as replica:
        parts.execute("DROP TABLE low")
        head = replica.session.fetch_head()
        for key in range(30, 40):
            parts.execute(f"DROP TABLE part_{key}")
            replica.read_batch()
        assert replica.checkpoint.position.log_offset >= head


@pytest.mark.parametrize(
    ("log_method", "statement", "is_stopped"),
    [
        ("stream", "", False),
        ("stream", "", True),
        ("stream", "TRUNCATE spare", False),
        (
            "stream",
            "ALTER TABLE parts ALTER amount TYPE int8; ALTER TABLE spare ALTER amount TYPE int8",
            True,
        ),
        ("poll", "", False),
    ],
)
def test_partition_that_was_written_before_its_attachment_is_captured(
    parts, monkeypatch, log_method, statement, is_stopped
):
    """Only PostgreSQL 14 needs the restart of decoding. The patch makes later versions run it too."""
    monkeypatch.setattr(partition_monitor, "_ATTACH_INVALIDATION_VERSION", float("inf"))
    settings = {"egress_cost_per_gb": 0.09} if log_method == "poll" else {}
    source = create_postgres_source(parts.url, **settings)
    with parts.replicate("parts", source=source) as replica:
        if is_stopped:
            replica.session.close()
        parts.execute(f"UPDATE spare SET amount = 1; {statement}")
        parts.execute(ATTACH_SPARE)
        if is_stopped:
            replica.tables["parts"], replica.table_gaps = parts.describe("parts"), {}
            replica.reopen()
        replica.catch_up()
        if "TYPE" in statement:
            replica.backfill()
        for key in (25, 26):
            parts.execute(f"INSERT INTO parts VALUES ({key}); UPDATE parts SET amount = {key}")
            parts.assert_replicated(replica)
            replica.reopen()


@pytest.mark.parametrize("ending", ["ROLLBACK", "ROLLBACK TO migration; COMMIT"])
def test_partition_is_captured_after_its_detachment_was_rolled_back(parts, monkeypatch, ending):
    """Only PostgreSQL 14 loses changes without the new session. The patch makes later versions start one."""
    monkeypatch.setattr(partition_monitor, "_ATTACH_INVALIDATION_VERSION", float("inf"))
    parts.execute(f"ALTER DATABASE {parts.connection.info.dbname} SET logical_decoding_work_mem = '64kB'")
    with parts.replicate("parts") as replica, parts.connect() as migration:
        migration.execute("""
            BEGIN; SAVEPOINT migration; ALTER TABLE parts DETACH PARTITION other;
            INSERT INTO other SELECT generate_series(100, 5000)""")
        _, head_lsn = replica.session.fetch_head()
        is_sent = "SELECT bool_and(sent_lsn - '0/0' >= %s) FROM pg_stat_replication"
        wait_until(lambda: parts.fetch_value(is_sent, [head_lsn]))
        migration.execute(ending)
        parts.execute("DELETE FROM parts WHERE id = -1")
        with pytest.raises(TransientError, match="tried to detach"):
            parts.assert_replicated(replica)
        replica.reopen()
        parts.assert_replicated(replica)


def test_write_that_a_concurrent_detachment_waits_for_needs_no_repair(parts):
    parts.execute("DROP TABLE other")
    with parts.replicate("parts") as replica, parts.connect() as migration, ThreadPoolExecutor() as executor:
        with parts.connect() as writer:
            writer.execute("BEGIN; UPDATE parts SET amount = 0")
            future = executor.submit(migration.execute, "ALTER TABLE parts DETACH PARTITION low CONCURRENTLY")
            wait_until(lambda: parts.fetch_value("SELECT bool_or(inhdetachpending) FROM pg_inherits"))
            replica.catch_up()
        future.result()
        parts.assert_replicated(replica)


def test_partition_that_was_emptied_between_two_memberships_has_no_rows(parts):
    with parts.replicate("parts") as replica:
        parts.execute(f"{ATTACH_SPARE}; INSERT INTO parts VALUES (25)")
        parts.execute("ALTER TABLE parts DETACH PARTITION spare")
        parts.execute("TRUNCATE spare")
        parts.execute(ATTACH_SPARE)
        parts.assert_replicated(replica)


@pytest.mark.parametrize("is_used", [False, True])
def test_column_that_only_a_partition_generates_is_refused_if_used(parts, is_used):
    if parts.connection.info.server_version >= 160000:
        pytest.skip("PostgreSQL 16 refuses such a partition")
    table = parts.describe("parts").select_columns(["amount" if is_used else "body"])
    with parts.replicate(table) as replica:
        parts.execute("""
            CREATE TABLE new (id int PRIMARY KEY, amount int GENERATED ALWAYS AS (id * 2) STORED, body text);
            ALTER TABLE parts ATTACH PARTITION new FOR VALUES FROM (40) TO (50)""")
        if is_used:
            with pytest.raises(LogGapError, match=r"generated in public\.new"):
                replica.catch_up()
            with pytest.raises(ConfigError, match=r"generated in public\.new"):
                replica.reopen()
            parts.execute("ALTER TABLE parts DETACH PARTITION new")
            parts.execute("ALTER TABLE new ALTER amount DROP EXPRESSION")
            parts.execute("ALTER TABLE parts ATTACH PARTITION new FOR VALUES FROM (40) TO (50)")
            replica.reopen()
        for key in (41, 42):
            parts.execute(f"INSERT INTO new VALUES ({key})")
            parts.assert_replicated(replica)


@pytest.mark.parametrize("statement", ["TRUNCATE new", "INSERT INTO new VALUES (40)"])
def test_attachment_keeps_the_decoding_process(parts, monkeypatch, statement):
    monkeypatch.setattr(partition_monitor, "_ATTACH_INVALIDATION_VERSION", float("inf"))
    with parts.replicate("parts") as replica:
        sender_pid = parts.fetch_value(SENDER_QUERY, [parts.object_name])
        parts.execute(f"CREATE TABLE new (LIKE parts); {statement}")
        parts.execute("ALTER TABLE parts ATTACH PARTITION new FOR VALUES FROM (40) TO (50)")
        replica.catch_up()
        parts.execute("INSERT INTO parts VALUES (41)")
        parts.assert_replicated(replica)
        assert parts.fetch_value(SENDER_QUERY, [parts.object_name]) == sender_pid


def test_open_writer_of_an_attached_partition_is_captured(parts, monkeypatch):
    monkeypatch.setattr(partition_monitor, "_ATTACH_INVALIDATION_VERSION", float("inf"))
    parts.execute(f"ALTER DATABASE {parts.connection.info.dbname} SET logical_decoding_work_mem = '64kB'")
    with parts.replicate("parts") as replica:
        parts.execute("UPDATE spare SET amount = 1")
        parts.execute(ATTACH_SPARE.replace("30", "9000"))
        with parts.connect() as writer:
            writer.execute("BEGIN; INSERT INTO parts SELECT generate_series(100, 5000)")
            replica.catch_up()
        parts.assert_replicated(replica)


def reopen_as_reader(parts, replica):
    role = f"{parts.connection.info.dbname}_reader"
    parts.execute(f"CREATE ROLE {role} LOGIN REPLICATION; GRANT SELECT ON parts TO {role}")
    replica.source = create_postgres_source(parts.url.replace("postgres@", f"{role}@"))
    replica.reopen()


def test_role_that_cannot_create_a_publication_captures_an_attached_partition(parts, monkeypatch):
    monkeypatch.setattr(partition_monitor, "_ATTACH_INVALIDATION_VERSION", float("inf"))
    with parts.replicate("parts") as replica:
        reopen_as_reader(parts, replica)
        for statement in ["UPDATE spare SET amount = 1", ATTACH_SPARE, "UPDATE parts SET amount = 2"]:
            parts.execute(statement)
            parts.assert_replicated(replica)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only a new WAL sender has an empty cache")
def test_attachment_keeps_the_decoding_process_of_a_role_without_create(parts, monkeypatch):
    monkeypatch.setattr(partition_monitor, "_ATTACH_INVALIDATION_VERSION", float("inf"))
    with parts.replicate("parts") as replica:
        reopen_as_reader(parts, replica)
        replica.catch_up()
        sender_pid = parts.fetch_value(SENDER_QUERY, [parts.object_name])
        parts.execute(ATTACH_SPARE)
        replica.catch_up()
        assert parts.fetch_value(SENDER_QUERY, [parts.object_name]) == sender_pid
