import re
import shutil
import socket
import time
from contextlib import suppress

import pytest

from crossfeed.model.errors import ConfigError, CrossfeedError, TransientError
from crossfeed.sources.postgres.client.names import get_object_name
from crossfeed.sources.session import SessionRequest
from crossfeed.testbed.servers import PostgresServer
from crossfeed.testbed.servers.ports import PortReservation
from tests.sources.postgres.database import Database, create_postgres_source
from tests.waiting import wait_until

pytestmark = pytest.mark.integration


def assert_refused(database, source, table, cause):
    """Check that both entry points refuse `table` and change nothing. Return the hint."""
    count_objects = (
        "SELECT (SELECT count(*) FROM pg_replication_slots), (SELECT count(*) FROM pg_publication)"
    )
    counts = database.execute(count_objects).fetchone()
    with pytest.raises(ConfigError, match=cause):
        source.open_session(SessionRequest([table]))
    with pytest.raises(ConfigError, match=cause) as raised:
        source.check_prerequisites([table])
    assert database.execute(count_objects).fetchone() == counts
    return raised.value.hint


def test_table_names_match_in_any_case_and_exact_matches_win(database):
    database.execute("""
        CREATE SCHEMA billing; CREATE TABLE billing."Invoices" (id int PRIMARY KEY);
        CREATE TABLE "Orders" (id int PRIMARY KEY); CREATE TABLE orders (id int PRIMARY KEY)""")
    assert database.describe("BILLING.invoices").name == "billing.Invoices"
    assert database.describe("Orders").name == "Orders"
    assert database.describe("public.orders").name == "orders"
    with pytest.raises(ConfigError, match="ambiguous"):
        database.describe("ORDERS")
    with pytest.raises(ConfigError, match=r"(?s)does not exist.*Did you mean billing\.Invoices"):
        database.describe("invoices")


def test_row_count_is_estimated_with_and_without_statistics(orders):
    assert 30 <= orders.source.describe_table(["orders"]).estimated_row_count <= 300
    orders.execute("ANALYZE orders")
    assert orders.source.describe_table(["orders"]).estimated_row_count == 100


@pytest.mark.parametrize(
    ("statement", "cause"),
    [
        ("ALTER TABLE orders DROP CONSTRAINT orders_pkey", "no primary key"),
        ("ALTER TABLE orders DROP CONSTRAINT orders_pkey, ADD PRIMARY KEY (id) DEFERRABLE", "deferrable"),
        ("ALTER TABLE orders REPLICA IDENTITY NOTHING", "would fail its updates"),
        (
            "CREATE UNIQUE INDEX identity ON orders (id);"
            "ALTER TABLE orders REPLICA IDENTITY USING INDEX identity; DROP INDEX identity",
            "would fail its updates",
        ),
        (
            "ALTER TABLE orders REPLICA IDENTITY FULL, ADD twice int GENERATED ALWAYS AS (id * 2) VIRTUAL",
            "would fail its updates",
        ),
        ("ALTER TABLE orders SET UNLOGGED", "unlogged"),
        ("CREATE TABLE child () INHERITS (orders)", "inheritance"),
        ("ALTER TABLE orders RENAME TO base; CREATE VIEW orders AS SELECT * FROM base", "is a view"),
        (
            "DROP TABLE orders; CREATE TABLE orders (id pg_am PRIMARY KEY, amount int)",
            "pg_am is not supported",
        ),
    ],
)
def test_unsuitable_table_is_refused_and_stays_writable(orders, statement, cause):
    table = orders.describe("orders")
    orders.execute(statement)
    with pytest.raises(ConfigError, match=cause):
        orders.describe("orders")
    assert_refused(orders, orders.source, table, cause)
    orders.execute("UPDATE orders SET amount = 0")


def test_publication_keeps_a_full_identity_table_with_a_stored_column_writable(orders):
    orders.execute(
        "ALTER TABLE orders REPLICA IDENTITY FULL, ADD twice int GENERATED ALWAYS AS (id * 2) STORED"
    )
    with orders.replicate("orders") as replica:
        orders.execute("UPDATE orders SET id = -id")
        orders.assert_replicated(replica)


def test_each_missing_grant_is_reported_with_the_statement_that_fixes_it(database):
    database.execute("""
        CREATE ROLE "Reader" LOGIN; CREATE SCHEMA sales; CREATE TABLE sales.deals (id int PRIMARY KEY);
        ALTER TABLE sales.deals ENABLE ROW LEVEL SECURITY; INSERT INTO sales.deals VALUES (1), (2)""")
    source = create_postgres_source(database.url.replace("postgres@", "Reader@"))
    table = source.describe_table(["sales", "deals"]).schema
    for cause in ["may not replicate", "may not use schema", "may not read", "row-level", "may not publish"]:
        database.execute(assert_refused(database, source, table, cause).splitlines()[0].split(": ", 1)[1])
    with database.replicate(table, source=source, chunk_row_count=1) as replica:
        database.execute("INSERT INTO sales.deals VALUES (3)")
        replica.session, predecessor = None, replica.session
        replica.reopen()
        predecessor.close()
        database.assert_replicated(replica)
    source.drop()
    assert database.fetch_value("SELECT count(*) FROM pg_replication_slots") == 0


def test_member_of_the_owning_role_creates_its_own_publication(orders):
    orders.execute(f"""
        CREATE ROLE application; ALTER TABLE orders OWNER TO application;
        CREATE ROLE capture LOGIN REPLICATION IN ROLE application;
        GRANT CREATE ON DATABASE {orders.connection.info.dbname} TO capture""")
    source = create_postgres_source(orders.url.replace("postgres@", "capture@"))
    with orders.replicate("orders", source=source) as replica:
        orders.execute("DELETE FROM orders WHERE id = 1")
        orders.assert_replicated(replica)


@pytest.mark.parametrize(
    ("clause", "cause"),
    [
        ("WHERE (id > 5) WITH (publish_generated_columns = stored)", "row filter"),
        ("WITH (publish = 'insert')", "omit changes"),
    ],
)
def test_existing_publication_that_omits_changes_is_refused(orders, clause, cause):
    orders.execute(f"CREATE PUBLICATION {orders.object_name} FOR TABLE orders {clause}")
    table = orders.describe("orders")
    orders.execute(assert_refused(orders, orders.source, table, cause).removeprefix("Run: "))
    orders.source.check_prerequisites([table])


@pytest.mark.parametrize(
    ("settings", "cause"),
    [
        ({"wal_level": "replica"}, "wal_level is 'replica'"),
        ({"max_replication_slots": 0}, "no replication slot"),
    ],
)
def test_wrong_server_setting_is_reported(tmp_path, settings, cause):
    with PostgresServer(tmp_path, settings) as server, Database(server.url) as database:
        database.create_orders()
        assert "ALTER SYSTEM SET" in assert_refused(
            database, database.source, database.describe("orders"), cause
        )


def test_tls_and_password_authentication(tmp_path):
    server = PostgresServer(tmp_path)
    with server, Database(server.url) as database:
        database.execute("ALTER ROLE postgres PASSWORD 's3cr@t/x'")
    certificate = shutil.copy(server.enable_tls(), tmp_path)
    (server.data_directory / "pg_hba.conf").write_text("hostssl all all 127.0.0.1/32 scram-sha-256\n")
    url = server.url.replace("postgres@", "postgres:s3cr%40t%2Fx@")
    with server, Database(f"{url}?sslmode=verify-full&sslrootcert={certificate}") as database:
        database.create_orders()
        with database.replicate("orders") as replica:
            database.execute("UPDATE orders SET note = repeat(note, 10000)")
            database.assert_replicated(replica)
        with database.replicate("orders") as replica:
            database.assert_replicated(replica)
        for wrong_url, cause in [
            (url.replace("s3cr", "s3cr3t"), "password authentication failed"),
            (server.url, "no password supplied"),
            (f"{url}?sslmode=disable", "pg_hba.conf"),
            (f"{url}_missing", "does not exist"),
        ]:
            with pytest.raises(ConfigError, match=cause) as raised:
                create_postgres_source(wrong_url).describe_table(["orders"])
            assert "s3cr" not in str(raised.value)


def test_unreachable_server_is_reported_with_its_address():
    reservation = PortReservation()
    source = create_postgres_source(f"postgresql://user:hunter2@127.0.0.1:{reservation.port}/erp")
    with pytest.raises(TransientError, match=f"source 'erp': cannot connect.*{reservation.port}") as raised:
        source.describe_table(["orders"])
    assert "hunter2" not in str(raised.value)


@pytest.mark.parametrize(
    "password", ["hunter@hunter", "hunter/hunter", "12/hunter", "hunter%zz", "hunter hunter"]
)
def test_malformed_url_is_refused_without_its_password(server, password):
    source = create_postgres_source(server.url.replace("postgres@", f"postgres:{password}@"))
    with pytest.raises(CrossfeedError, match="percent-encode") as raised:
        source.describe_table(["orders"])
    assert "hunter" not in str(raised.value)


def test_any_source_name_gives_a_valid_and_distinct_slot_name():
    source_names = ["erp", "ERP", "my-erp", "x" * 100, "x" * 101]
    names = {get_object_name(create_postgres_source("unused", name).context) for name in source_names}
    assert len(names) == len(source_names)
    assert all(re.fullmatch(r"[a-z0-9_]{1,63}", name) for name in names)


def test_release_that_loses_changes_to_a_newly_published_table_is_refused(tmp_path):
    server = PostgresServer(tmp_path)
    server.version = "17.4"
    with server, Database(server.url) as database:
        database.create_orders()
        with pytest.raises(ConfigError, match=r"(?s)PostgreSQL 17\.4 loses changes.*17\.5 or later"):
            database.source.check_prerequisites([database.describe("orders")])
        with pytest.raises(ConfigError, match=r"PostgreSQL 17\.4"), database.replicate("orders"):
            pass


def test_only_a_domain_over_an_enum_needs_usage_of_the_enum_schema(database):
    database.execute(f"""
        CREATE SCHEMA common; CREATE TYPE common.region AS ENUM ('eu', 'us');
        CREATE DOMAIN area AS common.region;
        CREATE ROLE seller LOGIN REPLICATION;
        GRANT CREATE ON DATABASE {database.connection.info.dbname} TO seller;
        CREATE TABLE sales (region common.region, id int, PRIMARY KEY (region, id));
        INSERT INTO sales SELECT 'eu', generate_series(1, 40); CREATE TABLE areas (area area PRIMARY KEY);
        ALTER TABLE sales OWNER TO seller; ALTER TABLE areas OWNER TO seller""")
    source = create_postgres_source(database.url.replace("postgres@", "seller@"))
    with database.replicate("sales", source=source, chunk_row_count=10) as replica:
        database.assert_replicated(replica)
    with pytest.raises(ConfigError, match="GRANT USAGE ON SCHEMA common"):
        source.check_prerequisites([database.describe("areas")])


def test_new_log_updates_an_owned_publication_from_before_pg_upgrade(orders):
    orders.require_version(18)
    orders.execute("ALTER TABLE orders ADD cents int GENERATED ALWAYS AS (amount * 100) STORED")
    orders.execute(f"CREATE PUBLICATION {orders.object_name} FOR TABLE orders")
    orders.source.check_new_log([orders.describe("orders")])
    with orders.replicate("orders") as replica:
        orders.execute("UPDATE orders SET amount = 7")
        orders.assert_replicated(replica)


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="the privilege is not tested")
def test_role_that_may_not_emit_messages_is_refused(orders):
    orders.execute(f"""
        CREATE ROLE restricted LOGIN REPLICATION; ALTER TABLE orders OWNER TO restricted;
        GRANT CREATE ON DATABASE {orders.connection.info.dbname} TO restricted""")
    sql = "SELECT oid::regprocedure::text FROM pg_proc WHERE proname = 'pg_logical_emit_message'"
    for (signature,) in orders.execute(sql).fetchall():
        orders.execute(f"REVOKE EXECUTE ON FUNCTION {signature} FROM PUBLIC")
    source = create_postgres_source(orders.url.replace("postgres@", "restricted@"))
    table = source.describe_table(["orders"]).schema
    with pytest.raises(ConfigError, match="pg_logical_emit_message"):
        source.check_prerequisites([table])
        source.check_log_access()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no pool knows the last primary")
def test_silent_first_host_is_awaited_only_once(orders):
    def try_describe_table():
        with suppress(TransientError):  # On a busy machine, the primary too can miss `connect_timeout`.
            return source.describe_table(["orders"])

    with socket.create_server(("127.0.0.1", 0)) as silent_server:
        url = orders.url.replace("@", f"@127.0.0.1:{silent_server.getsockname()[1]},")
        source = create_postgres_source(f"{url}?connect_timeout=2")
        wait_until(try_describe_table)
        started_at = time.monotonic()
        wait_until(try_describe_table)
        assert time.monotonic() - started_at < 2
