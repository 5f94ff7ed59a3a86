"""A problem with one table holds back only that table."""

import contextlib
import dataclasses
import re

import pyarrow as pa
import pytest

from crossfeed.model.errors import TableRedefinedError, TransientError
from crossfeed.model.predicates import Comparison
from tests.sources.postgres.database import create_postgres_source
from tests.sources.postgres.history import ONE_SNAPSHOT
from tests.sources.predicates import with_predicate
from tests.sources.replica import Replica

pytestmark = [pytest.mark.integration, pytest.mark.slow]


class IsolatingReplica(Replica):
    """Keeps the last checkpoint's table errors, and opens a new session where capture would."""

    def __init__(self, source, tables):
        super().__init__(source, tables)
        self.table_errors, self.table_gaps = {}, {}

    def reopen(self):
        super().reopen()
        read_log = self.session.read_log

        def read_without_errors(duration):
            batch = read_log(duration)
            self.table_errors = batch.table_errors if batch.checkpoint else self.table_errors
            return dataclasses.replace(batch, table_errors={})

        self.session.read_log = read_without_errors

    def read_batch(self, duration=0.05):
        try:
            return super().read_batch(duration)
        except TableRedefinedError:
            self.reopen()
            return False


@pytest.fixture
def database(database):
    database.create_orders()
    database.execute("""
        CREATE TABLE rates (id int PRIMARY KEY, rate int) PARTITION BY RANGE (id);
        CREATE TABLE rates_0 PARTITION OF rates FOR VALUES FROM (0) TO (10); INSERT INTO rates VALUES (1, 5);
        CREATE TABLE history (id int PRIMARY KEY, rate int)""")
    return database


@contextlib.contextmanager
def replicate(database, *names, source=None):
    with IsolatingReplica(source or database.source, map(database.describe, names)) as replica:
        replica.backfill()
        yield replica


def assert_orders_go_on(database, replica, waiting_names):
    for _ in range(2):
        database.execute("UPDATE orders SET amount = amount + 1")
        replica.catch_up()
        assert replica.rows["orders"] == database.read_rows(replica.tables["orders"])
        replica.read_batch()  # An idle batch repeats the errors.
        assert list(replica.table_errors) == waiting_names


def list_published_names(database):
    return sorted(
        name for (name,) in database.execute("SELECT prrelid::regclass::text FROM pg_publication_rel")
    )


@pytest.mark.parametrize(
    "statement",
    [
        "ALTER TABLE history RENAME TO old; CREATE TABLE history (LIKE old INCLUDING ALL);"
        "GRANT SELECT ON history TO {role}",
        "REVOKE SELECT ON history FROM {role}",
        "ALTER TABLE history ENABLE ROW LEVEL SECURITY",
    ],
)
@pytest.mark.parametrize("is_slot_lost", [False, True])
def test_table_that_lacks_a_privilege_is_repaired_once_it_has_it(database, statement, is_slot_lost):
    role = f"reader_{database.connection.info.dbname}"
    database.execute(f"CREATE ROLE {role} LOGIN REPLICATION; GRANT SELECT ON orders, history TO {role}")
    options = " WITH (publish_generated_columns = stored)" * (
        database.connection.info.server_version >= 180000
    )
    database.execute(f"CREATE PUBLICATION {database.object_name} FOR TABLE orders, history{options}")
    source = create_postgres_source(database.url.replace("postgres@", f"{role}@"))
    with replicate(database, "orders", "history", source=source) as replica:
        database.execute(statement.format(role=role))
        if is_slot_lost:
            replica.checkpoint, replica.state = None, []
        replica.reopen()
        assert_orders_go_on(database, replica, ["history"])
        source.check_new_log(list(replica.tables.values()))
        database.execute(replica.table_errors["history"].splitlines()[-1].split(": ", 2)[-1])
        replica.read_until(lambda: not replica.table_errors)
        assert list(replica.table_gaps) == ["history"]
        database.execute("INSERT INTO history VALUES (1, 1)")
        database.assert_replicated(replica)


@pytest.mark.parametrize("is_added", [True, False])
def test_publication_is_changed_once_a_vacuum_releases_its_lock(database, is_added):
    with replicate(database, "orders", "rates", *["history"] * (not is_added)) as replica:
        replica.tables["history"] = database.describe("history")
        if not is_added:
            del replica.tables["history"]
        with database.connect() as vacuum:
            vacuum.execute("BEGIN; LOCK history IN SHARE UPDATE EXCLUSIVE MODE")
            replica.reopen()
            database.execute("INSERT INTO history VALUES (1, 1)")
            assert_orders_go_on(database, replica, ["history"] * is_added)
        replica.read_until(lambda: list_published_names(database) == sorted(replica.tables))
        assert_orders_go_on(database, replica, [])
        assert replica.table_gaps.keys() <= {"history"}


def test_filter_is_changed_once_a_vacuum_releases_its_lock(database):
    database.require_version(15)
    with replicate(database, "orders", "history") as replica:
        replica.source = create_postgres_source(database.url, filter_publication=True)
        replica.tables["history"] = replica.tables["history"].select_columns([])
        with database.connect() as vacuum:
            vacuum.execute("BEGIN; LOCK history IN SHARE UPDATE EXCLUSIVE MODE")
            replica.reopen()
            assert_orders_go_on(database, replica, [])
        replica.read_until(lambda: database.fetch_value("SELECT count(prattrs) FROM pg_publication_rel"))
        assert not replica.table_gaps


def widen_filter_during_vacuum(database):
    """Return the gaps after a view has added a column to a filtered table that is being vacuumed."""
    database.require_version(15)
    source = create_postgres_source(database.url, filter_publication=True)
    tables = [database.describe("orders"), database.describe("history").select_columns([])]
    with IsolatingReplica(source, tables) as replica:
        replica.backfill()
        replica.tables["history"] = database.describe("history")
        with database.connect() as vacuum:
            vacuum.execute("BEGIN; LOCK history IN SHARE UPDATE EXCLUSIVE MODE")
            replica.reopen()
            assert_orders_go_on(database, replica, ["history"])
        replica.read_until(lambda: not replica.table_errors)
        database.execute("INSERT INTO history VALUES (1, 1)")
        database.assert_replicated(replica)
        return replica.table_gaps


def test_table_waits_until_its_filter_can_be_widened(database):
    assert widen_filter_during_vacuum(database).keys() <= {"history"}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a table is deferred for all of its views")
def test_filter_that_is_widened_during_a_vacuum_needs_no_repair(database):
    assert not widen_filter_during_vacuum(database)


def test_only_a_new_table_waits_for_its_open_writer(database):
    with replicate(database, "orders") as replica:
        replica.tables["history"] = database.describe("history")
        with database.connect() as writer:
            writer.execute("BEGIN; INSERT INTO history VALUES (1, 1)")
            for _ in range(2):
                replica.reopen()
                assert_orders_go_on(database, replica, ["history"])
        replica.read_until(lambda: not replica.table_errors)
        replica.backfill()
        database.assert_replicated(replica)


def test_lookup_includes_the_rows_of_a_writer_from_before_the_table_was_published(database):
    with replicate(database, "orders") as replica:
        replica.source.history_limits = ONE_SNAPSHOT
        table = replica.tables["history"] = database.describe("history")

        def has_history():
            start_offset = replica.session.retain_history((0, 0))
            return start_offset and start_offset <= replica.checkpoint.position.log_offset

        with database.connect() as writer:
            writer.execute("BEGIN; INSERT INTO history VALUES (1, 1)")
            replica.reopen()
            assert_orders_go_on(database, replica, ["history"])
            replica.read_until(has_history)
        replica.read_until(lambda: not replica.table_errors)
        keys = pa.table({"id": pa.array([1], pa.int32())})
        with contextlib.suppress(TransientError):  # No snapshot from after the commit is held yet.
            assert replica.session.look_up_rows(table, keys, replica.checkpoint.position).num_rows == 1


@pytest.mark.parametrize(
    ("statement", "has_gap"),
    [
        ("ALTER TABLE rates ALTER rate SET NOT NULL; INSERT INTO rates VALUES (2, 2)", False),
        ("ALTER TABLE rates ALTER rate TYPE int USING rate + 1", True),
        ("DROP TABLE rates_0", False),
    ],
)
def test_open_migration_holds_back_only_its_table(database, statement, has_gap):
    with replicate(database, "orders", "rates") as replica:
        with database.connect() as migration:
            migration.execute(f"BEGIN; {statement}")
            assert_orders_go_on(database, replica, ["rates"])
        replica.read_until(lambda: not replica.table_errors)
        assert list(replica.table_gaps) == ["rates"] * has_gap
        assert has_gap or replica.rows["rates"] == database.read_rows(replica.tables["rates"])


@pytest.mark.parametrize("keeps_partition", [True, False])
def test_parent_waits_while_a_locked_partition_has_a_filter(database, keeps_partition):
    database.require_version(15)
    partition = with_predicate(database.describe("rates_0"), Comparison("id", ">", ("5",)))
    source = create_postgres_source(database.url, filter_publication=True)
    with IsolatingReplica(source, [database.describe("orders"), partition]) as replica:
        replica.backfill()
        replica.tables["rates"] = database.describe("rates")
        if not keeps_partition:
            del replica.tables["rates_0"]
        with database.connect() as vacuum:
            vacuum.execute("BEGIN; LOCK rates_0 IN SHARE UPDATE EXCLUSIVE MODE")
            replica.reopen()
            assert_orders_go_on(database, replica, ["rates_0"] * keeps_partition + ["rates"])
        replica.read_until(lambda: not replica.table_errors)
        replica.backfill()
        database.execute("UPDATE rates SET rate = 6")
        replica.catch_up()
        assert replica.rows["rates"] == database.read_rows(replica.tables["rates"])


def test_subpartition_that_is_loaded_while_its_table_is_published_is_not_empty(database):
    database.execute("""
        CREATE TABLE rates_1 PARTITION OF rates FOR VALUES FROM (10) TO (30) PARTITION BY RANGE (id)""")
    with replicate(database, "orders") as replica:
        replica.tables["rates"] = database.describe("rates")
        with database.connect() as loader:
            loader.execute("""
                BEGIN; CREATE TABLE loaded PARTITION OF rates_1 DEFAULT; INSERT INTO loaded VALUES (11)""")
            replica.reopen()
            assert_orders_go_on(database, replica, ["rates"])
        replica.read_until(lambda: not replica.table_errors)
        replica.backfill()
        database.execute("TRUNCATE rates_0")
        database.assert_replicated(replica)


@pytest.mark.parametrize(
    ("name", "statement", "load"),
    [
        ("rates", "CREATE TABLE loaded PARTITION OF rates DEFAULT", "TRUNCATE loaded"),
        (
            "rates",
            "CREATE TABLE loaded (LIKE rates INCLUDING ALL);"
            "ALTER TABLE rates ATTACH PARTITION loaded DEFAULT",
            "TRUNCATE loaded",
        ),
        ("history", "CREATE TABLE loaded (PRIMARY KEY (id)) INHERITS (history)", "SELECT"),
    ],
)
def test_open_load_of_a_new_partition_or_child_does_not_hold_other_tables(database, name, statement, load):
    database.execute("CREATE TABLE child (PRIMARY KEY (id)) INHERITS (history)")
    with replicate(database, "orders", name) as replica:
        database.execute(statement)
        with database.connect() as loader:
            loader.execute(f"BEGIN; {load}; INSERT INTO loaded VALUES (11)")
            assert_orders_go_on(database, replica, ["history"] * (name == "history"))
        replica.catch_up()
        assert not replica.table_errors
        if name in replica.table_gaps:
            replica.backfill()
        database.assert_replicated(replica)


@pytest.mark.parametrize(
    ("identity", "is_locked", "expected_filter"),
    [
        ("DEFAULT", False, (["id", "rate"], None)),
        ("FULL", False, (["id", "old_rate", "rate"], "(rate > '5'::bigint)")),
        ("FULL", True, (["id", "old_rate", "rate"], "(rate > '5'::bigint)")),
    ],
)
def test_filter_is_replaced_once_another_column_has_its_name(database, identity, is_locked, expected_filter):
    database.require_version(15)
    database.execute(f"ALTER TABLE history ADD new_rate int, REPLICA IDENTITY {identity}")
    history = database.describe("history").select_columns(["rate"])
    tables = [database.describe("orders"), with_predicate(history, Comparison("rate", ">", ("5",)))]
    with IsolatingReplica(create_postgres_source(database.url, filter_publication=True), tables) as replica:
        replica.backfill()
        database.execute("ALTER TABLE history RENAME rate TO old_rate")
        database.execute("ALTER TABLE history RENAME new_rate TO rate")
        if is_locked:
            with database.connect() as vacuum:
                vacuum.execute("BEGIN; LOCK history IN SHARE UPDATE EXCLUSIVE MODE")
                assert_orders_go_on(database, replica, ["history"])
        replica.read_until(lambda: "history" in replica.table_gaps)
        statement = "SELECT attnames, rowfilter FROM pg_publication_tables WHERE tablename = 'history'"
        assert database.execute(statement).fetchone() == expected_filter
        database.execute("INSERT INTO history (id, rate) VALUES (1, 9)")
        database.assert_replicated(replica)


@pytest.mark.parametrize("members", ["TABLE audit.plain, audit.parts", "TABLES IN SCHEMA audit"])
def test_write_to_an_unread_published_table_waits_for_no_lock(database, members):
    database.require_version(15 if "SCHEMA" in members else 14)
    with replicate(database, "orders", "rates", "history") as replica, database.connect() as migration:
        database.execute(f"""
            CREATE SCHEMA audit; CREATE TABLE audit.plain (id int PRIMARY KEY);
            CREATE TABLE audit.parts (id int PRIMARY KEY) PARTITION BY LIST (id);
            CREATE TABLE audit_0 PARTITION OF audit.parts DEFAULT;
            ALTER PUBLICATION {database.object_name} ADD {members}""")
        migration.execute("BEGIN; ALTER TABLE history ADD unused int")
        database.execute("INSERT INTO audit.plain VALUES (1); INSERT INTO audit.parts VALUES (1)")
        assert_orders_go_on(database, replica, [])
        assert not replica.table_gaps


def test_new_child_under_an_index_build_defers_only_its_table(database):
    database.execute("CREATE TABLE history_0 (PRIMARY KEY (id)) INHERITS (history)")
    with replicate(database, "orders", "history") as replica:
        database.execute("CREATE TABLE history_1 (PRIMARY KEY (id)) INHERITS (history)")
        with database.connect() as migration:
            migration.execute("BEGIN; CREATE INDEX ON history_1 (rate)")
            assert_orders_go_on(database, replica, ["history"])
        replica.read_until(lambda: not replica.table_errors)
        database.execute("INSERT INTO history_1 VALUES (1, 1)")
        database.assert_replicated(replica)


@pytest.mark.parametrize("is_swapped", [False, True])
def test_locked_filter_of_an_earlier_release_suffices_unless_columns_were_swapped(database, is_swapped):
    database.require_version(15)
    database.execute("CREATE TABLE pairs (a int, b int, unused int, PRIMARY KEY (a, b))")
    pairs = with_predicate(database.describe("pairs").select_columns([]), Comparison("b", ">", ("5",)))
    source = create_postgres_source(database.url, filter_publication=True)
    with IsolatingReplica(source, [database.describe("orders"), pairs]) as replica:
        replica.backfill()
        comment = database.fetch_value("SELECT obj_description(oid, 'pg_publication') FROM pg_publication")
        old_comment = re.sub(r',"column_numbers":{.*?}', "", comment)
        assert old_comment != comment
        database.execute(f"COMMENT ON PUBLICATION {database.object_name} IS $${old_comment}$$")
        for old_name, new_name in ["ac", "ba", "cb"] if is_swapped else []:
            database.execute(f"ALTER TABLE pairs RENAME {old_name} TO {new_name}")
        with database.connect() as vacuum:
            vacuum.execute("BEGIN; LOCK pairs IN SHARE UPDATE EXCLUSIVE MODE")
            replica.reopen()
            assert_orders_go_on(database, replica, ["pairs"] * is_swapped)
        replica.reopen()
        replica.catch_up()
        assert ("pairs" in replica.table_gaps) == is_swapped
