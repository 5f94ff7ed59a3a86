"""Scans and lookups return only rows of the relations and columns that the log follows."""

import pytest

from crossfeed.model.errors import TransientError
from crossfeed.sources.postgres.client.connection import Connection
from crossfeed.sources.postgres.ddl.partition_log import _PARTITION_QUERY
from crossfeed.sources.postgres.schema.catalog import fetch_catalog
from crossfeed.sources.postgres.schema.table_identity import lock_table
from tests.sources.checksum_checks import count_selected_rows, read_table
from tests.sources.postgres.database import LARGE_TEXT, create_postgres_source
from tests.sources.postgres.history import ONE_SNAPSHOT, retain_history
from tests.sources.replica import Replica

pytestmark = pytest.mark.integration

SWAP_SCHEMAS = (
    "ALTER SCHEMA public RENAME TO old; ALTER SCHEMA staging RENAME TO public;"
    "ALTER SCHEMA old RENAME TO staging"
)
SWAP_COLUMNS = (
    "ALTER TABLE orders RENAME amount TO old; ALTER TABLE orders RENAME new_amount TO amount;"
    "ALTER TABLE orders RENAME old TO new_amount"
)


@pytest.fixture
def table(orders):
    orders.execute("""
        ALTER TABLE orders ADD new_amount int;
        CREATE SCHEMA staging; CREATE TABLE staging.orders (LIKE orders INCLUDING ALL)""")
    return orders.describe("orders").select_columns(["amount", "note"])


def execute_around_request(database, monkeypatch, method_name, before, after):
    """Run the statements `before` and `after` around the next call of that method of `Connection`."""

    def send_request(*arguments):
        monkeypatch.undo()
        database.execute(before)
        result = getattr(Connection, method_name)(*arguments)
        database.execute(after)
        return result

    monkeypatch.setattr(Connection, method_name, send_request)


@pytest.mark.parametrize("statement", [SWAP_SCHEMAS, SWAP_COLUMNS])
def test_scan_fails_while_names_are_swapped(orders, table, statement):
    rows = read_table(orders.source, table)
    with orders.replicate(table) as replica:
        [descriptor] = replica.session.plan_backfill(table, replica.checkpoint)
        orders.execute(statement)
        with pytest.raises(TransientError, match="renamed"):
            replica.session.read_chunk(table, descriptor)
        with pytest.raises(TransientError, match="renamed"):
            count_selected_rows(replica.session.create_checksums(table, replica.checkpoint), rows)


def test_scan_fails_if_schemas_were_swapped_after_its_lock(orders, table, monkeypatch):
    with orders.replicate(table) as replica:
        [descriptor] = replica.session.plan_backfill(table, replica.checkpoint)
        execute_around_request(orders, monkeypatch, "start_copy", SWAP_SCHEMAS, SWAP_SCHEMAS)
        with pytest.raises(TransientError, match="renamed"):
            replica.session.read_chunk(table, descriptor)


def test_lookup_fails_if_schemas_were_swapped_after_its_lock(orders, table, monkeypatch):
    with retain_history(orders, "orders", limits=ONE_SNAPSHOT) as replica:
        orders.execute("GRANT USAGE ON SCHEMA public TO pg_monitor")
        assert replica.assert_lookup(replica.tables["orders"], {"id": [1]}) == 1
        execute_around_request(orders, monkeypatch, "fetch_binary_result", SWAP_SCHEMAS, SWAP_SCHEMAS)
        with pytest.raises(TransientError, match="altered"):
            replica.assert_lookup(replica.tables["orders"], {"id": [1]})


@pytest.mark.parametrize("has_column_grants", [False, True])
def test_chunk_has_no_rows_of_a_partition_that_capture_has_not_seen(database, has_column_grants):
    role = f"{database.connection.info.dbname}_reader"
    database.execute(f"""
        CREATE TABLE parts (id int PRIMARY KEY) PARTITION BY LIST (id);
        CREATE TABLE parts_1 PARTITION OF parts FOR VALUES IN (1); INSERT INTO parts VALUES (1);
        CREATE TABLE spare (LIKE parts); INSERT INTO spare VALUES (2);
        CREATE ROLE {role} LOGIN REPLICATION;
        GRANT SELECT {"(id)" if has_column_grants else ""} ON parts TO {role}""")
    with database.replicate(table := database.describe("parts")) as replica:
        replica.source = create_postgres_source(database.url.replace("postgres@", f"{role}@"))
        replica.reopen()
        [descriptor] = replica.session.plan_backfill(table, replica.checkpoint)
        assert replica.session.read_chunk(table, descriptor).rows["id"].to_pylist() == [1]
        database.execute("ALTER TABLE parts ATTACH PARTITION spare FOR VALUES IN (2)")
        if has_column_grants:
            with pytest.raises(TransientError, match="gained a partition"):
                replica.session.read_chunk(table, descriptor)
        else:
            assert replica.session.read_chunk(table, descriptor).rows["id"].to_pylist() == [1]


def test_rewrite_after_the_snapshot_of_moved_rows_needs_only_a_new_session(orders, table):
    orders.execute(f"UPDATE orders SET note = {LARGE_TEXT} WHERE id = 1")
    with Replica(orders.source, [table]) as replica:
        replica.catch_up()
        orders.execute("UPDATE orders SET id = -1 WHERE id = 1")
        replica.catch_up()
        assert not replica.session.try_end_backfill(table)
        orders.execute("ALTER TABLE orders ADD unused float DEFAULT random()")
        with pytest.raises(TransientError, match="rewritten"):
            replica.catch_up()
        replica.reopen()
        replica.read_until(lambda: replica.session.try_end_backfill(table))
        assert replica.rows["orders"] == {(-1,): orders.read_rows(table)[(-1,)]}


def test_plan_of_a_scan_does_not_repeat_the_oid_list_for_each_partition(database):
    database.execute("CREATE TABLE parts (id int PRIMARY KEY) PARTITION BY LIST (id)")
    for key in range(20):
        database.execute(f"CREATE TABLE parts_{key} PARTITION OF parts FOR VALUES IN ({key})")
    with database.source._connect() as connection:
        catalog = fetch_catalog(connection, ["parts"]).catalog
        with lock_table(connection, catalog, database.describe("parts")) as scope:
            plan = str(connection.query(f"EXPLAIN VERBOSE SELECT FROM public.parts WHERE {scope}"))
    assert plan.count(str(catalog.tables["parts"].leaves[-1].oid)) == 1


def test_checksums_do_not_use_the_types_of_a_table_that_had_the_name(orders, table):
    orders.execute("ALTER TABLE staging.orders ALTER note TYPE char(20)")
    with orders.replicate(table) as replica:
        orders.execute(SWAP_SCHEMAS)
        with pytest.raises(TransientError, match="renamed"):
            replica.session.create_checksums(table, replica.checkpoint)


def test_chunks_are_not_planned_from_a_table_that_had_the_name(orders, table):
    with orders.replicate(table) as replica:
        orders.execute(SWAP_SCHEMAS)
        with pytest.raises(TransientError, match="renamed"):
            replica.session.plan_backfill(table, replica.checkpoint)


def test_attached_partition_is_read_although_columns_were_swapped_before_its_lock(database, monkeypatch):
    def query_with_swap(connection, statement, *arguments, **options):
        if statement != _PARTITION_QUERY:
            return query(connection, statement, *arguments, **options)
        monkeypatch.undo()
        database.execute(SWAP_COLUMNS)
        rows = query(connection, statement, *arguments)
        database.execute(SWAP_COLUMNS)
        return rows

    database.execute("""
        CREATE TABLE orders (amount int PRIMARY KEY, new_amount int) PARTITION BY LIST (amount);
        CREATE TABLE spare (LIKE orders); INSERT INTO spare VALUES (1, 2)""")
    query = Connection.query
    with database.replicate("orders") as replica:
        monkeypatch.setattr(Connection, "query", query_with_swap)
        database.execute("ALTER TABLE orders ATTACH PARTITION spare FOR VALUES IN (1)")
        database.assert_replicated(replica)
        assert Connection.query is query
