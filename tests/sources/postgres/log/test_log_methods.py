"""Polling, catch-up and transactions that are decoded before their commit."""

import random
import struct
import subprocess
import sys
import time
from contextlib import closing
from datetime import UTC, datetime, timedelta

import pytest

from crossfeed.model.errors import LogGapError
from crossfeed.sources.postgres.client.connection import ConnectionPool
from crossfeed.sources.postgres.client.transactions import emit_barrier
from crossfeed.sources.postgres.log.log_reader import has_backlog
from tests.sources.postgres.database import LARGE_TEXT, create_postgres_source

pytestmark = [pytest.mark.system, pytest.mark.slow]

BILLED = {"egress_cost_per_gb": 0.09}
COPY_COUNT = "SELECT count(*) FROM pg_replication_slots WHERE temporary AND database = current_database()"
# Above the default logical_decoding_work_mem of 64 MB.
LARGE_INSERT = "INSERT INTO orders SELECT {0} + n, n, repeat('x', 7000) FROM generate_series(1, 11000) n"


def start_polling(database, replica):
    replica.read_until(lambda: database.fetch_value(COPY_COUNT))
    database.execute("UPDATE orders SET amount = 0 WHERE id = 1")
    database.assert_replicated(replica)


def count_received_bytes(source):
    return sum(total.source_byte_count for total in source.context.meter.get_totals())


@pytest.mark.parametrize(
    ("settings", "expected"),
    [
        ("", "log: stream (egress is free)"),
        ("egress_cost_per_gb = 0.09", "log: poll (per billion changes, polling saves $17.10"),
        ("egress_cost_per_gb = 0.0001", "log: stream (per billion changes"),
        ("egress_cost_per_gb = 0.09\ncapture_is_local = true", "log: stream (capture is in"),
    ],
)
def test_explain_shows_the_cheaper_method(orders, tmp_path, settings, expected):
    path = tmp_path / "crossfeed.toml"
    path.write_text(
        f'[storage]\nurl = "data"\n[sources.erp]\ntype = "postgres"\nurls = ["{orders.url}"]\n{settings}\n'
        '[views.v]\nsql = "SELECT id FROM erp.orders"\n'
    )
    command = [sys.executable, "-m", "crossfeed", "explain", path]
    assert expected in subprocess.check_output(command, text=True)


def test_polling_is_exact_under_random_writes_ddl_and_restarts(orders):
    generator = random.Random(1)
    orders.execute("ALTER TABLE orders ADD unused text, ADD last text")
    statements = [
        f"INSERT INTO orders (id, note, last) VALUES ({{key}}, {LARGE_TEXT}, {LARGE_TEXT}) "
        "ON CONFLICT DO NOTHING",
        "UPDATE orders SET amount = {key} WHERE id % 10 = {key} % 10",
        "UPDATE orders SET id = (SELECT max(id) + 1000 FROM orders) WHERE id = {key}",
        "DELETE FROM orders WHERE id = {key}",
        "BEGIN; UPDATE orders SET last = NULL WHERE id = {key}; SAVEPOINT s; "
        "DELETE FROM orders; ROLLBACK TO s; END",
    ]
    table = orders.describe("orders").select_columns(["amount", "last"])
    with orders.replicate(table, source=create_postgres_source(orders.url, **BILLED)) as replica:
        for ddl in ("ADD extra int", "DROP unused, ADD other text", "REPLICA IDENTITY FULL"):
            start_polling(orders, replica)
            for index in range(60):
                orders.execute(generator.choice(statements).format(key=generator.randrange(2, 130)))
                if index == 40:
                    orders.assert_replicated(replica)
                    orders.execute(f"ALTER TABLE orders {ddl}")
            orders.assert_replicated(replica)
            replica.reopen()


def test_polling_omits_unused_columns_releases_the_log_and_notices_a_dropped_slot(orders):
    source = create_postgres_source(orders.url, **BILLED)
    with orders.replicate(orders.describe("orders").select_columns(["amount"]), source=source) as replica:
        start_polling(orders, replica)
        byte_count = count_received_bytes(source)
        orders.execute("INSERT INTO orders SELECT n, n, repeat('x', 500) FROM generate_series(101, 20100) n")
        orders.assert_replicated(replica)
        assert count_received_bytes(source) - byte_count < 20_000 * 60
        is_released = (
            "SELECT confirmed_flush_lsn >= %s AND NOT active FROM pg_replication_slots WHERE slot_name = %s"
        )
        parameters = [replica.checkpoint.position.text, orders.object_name]
        replica.read_until(lambda: orders.fetch_value(is_released, parameters))
        orders.execute("SELECT pg_drop_replication_slot(%s)", [orders.object_name])
        with pytest.raises(LogGapError, match="does not exist"):
            replica.read_until(lambda: False)


def test_polling_falls_back_to_the_stream_at_the_limit_on_temporary_files(orders):
    orders.execute(f"ALTER DATABASE {orders.connection.info.dbname} SET temp_file_limit = '1MB'")
    with orders.replicate("orders", source=create_postgres_source(orders.url, **BILLED)) as replica:
        start_polling(orders, replica)
        orders.execute("INSERT INTO orders SELECT n, n, repeat('x', 500) FROM generate_series(101, 20100) n")
        orders.assert_replicated(replica)
        replica.read_until(lambda: not orders.fetch_value(COPY_COUNT))


def test_polling_waits_for_synchronized_standbys(orders):
    orders.require_version(17)
    with orders.replicate("orders", source=create_postgres_source(orders.url, **BILLED)) as replica:
        start_polling(orders, replica)
        orders.execute("SELECT pg_create_physical_replication_slot('late', true)")
        try:
            orders.execute("ALTER SYSTEM SET synchronized_standby_slots = 'late'")
            orders.execute("SELECT pg_reload_conf()")
            replica.read_until(lambda: orders.fetch_value("SHOW synchronized_standby_slots"))
            orders.execute("DELETE FROM orders")
            replica.read_until(lambda: "standbys" in (replica.source.context.waits.describe_overdue() or ""))
            assert len(replica.rows["orders"]) == 100
        finally:
            orders.execute("ALTER SYSTEM RESET synchronized_standby_slots")
            orders.execute("SELECT pg_reload_conf(), pg_drop_replication_slot('late')")
        orders.assert_replicated(replica)


def test_backlog_is_decoded_by_several_copies_and_then_streamed_again(orders):
    orders.execute("ALTER TABLE orders ALTER note SET STORAGE EXTERNAL")
    table = orders.describe("orders").select_columns(["amount"])
    with orders.replicate(table) as replica, orders.connect() as long_transaction:
        replica.session.close()
        for _ in range(70):  # More than the stream's first batch can hold.
            orders.execute("UPDATE orders SET note = repeat('x', 1 << 20) WHERE id = 1")
        long_transaction.execute("BEGIN; INSERT INTO orders VALUES (0, 0)")
        for key in range(101, 501):
            orders.execute(f"INSERT INTO orders VALUES ({key}, 0); UPDATE orders SET amount = amount + 1")
            orders.execute("SELECT pg_logical_emit_message(false, 'padding', repeat('x', 1 << 20))")
        long_transaction.execute("COMMIT")
        replica.reopen()
        replica.read_until(lambda: orders.fetch_value(COPY_COUNT) > 1)
        orders.assert_replicated(replica)
        replica.read_until(lambda: not orders.fetch_value(COPY_COUNT))
        orders.execute("DELETE FROM orders WHERE id < 50")
        orders.assert_replicated(replica)


@pytest.mark.parametrize(("settings", "restarts"), [({}, False), ({}, True), (BILLED, False)])
def test_large_transaction_arrives_before_its_commit_without_its_aborted_parts(orders, settings, restarts):
    def wait_for_block():
        byte_count = count_received_bytes(source)
        replica.read_until(lambda: count_received_bytes(source) > byte_count + (50 << 20))
        orders.execute("UPDATE orders SET amount = amount + 1 WHERE id = 1")
        orders.assert_replicated(replica)

    orders.execute("ALTER TABLE orders ALTER note SET STORAGE PLAIN")
    source, table = (
        create_postgres_source(orders.url, **settings),
        orders.describe("orders").select_columns(["amount"]),
    )
    with orders.replicate(table, source=source) as replica, orders.connect() as writer:
        writer.execute(f"BEGIN; DELETE FROM orders WHERE id = 2; SAVEPOINT s; {LARGE_INSERT.format(1000)}")
        wait_for_block()
        if restarts:
            replica.reopen()
        writer.execute(
            "DELETE FROM orders WHERE id = 3; SAVEPOINT t; DELETE FROM orders WHERE id = 4; RELEASE t"
        )
        orders.assert_replicated(replica)
        writer.execute(f"ROLLBACK TO s; SAVEPOINT u; {LARGE_INSERT.format(50_000)}; COMMIT")
        orders.assert_replicated(replica)
        assert len(replica.rows["orders"]) == 11_099
        replica.reopen()
        writer.execute(f"BEGIN; {LARGE_INSERT.format(90_000)}")
        wait_for_block()
        writer.execute("ROLLBACK")
        orders.assert_replicated(replica)


def test_polling_resumes_without_spilling_a_large_transaction_that_has_ended(orders):
    def has_copy_after_checkpoint():
        orders.execute("CHECKPOINT")  # Logs a restart point.
        return orders.fetch_value(COPY_COUNT)

    orders.execute("ALTER TABLE orders ALTER note SET STORAGE PLAIN")
    source = create_postgres_source(orders.url, **BILLED)
    with orders.replicate("orders", source=source) as replica, orders.connect() as old_transaction:
        start_polling(orders, replica)
        old_transaction.execute("BEGIN; DELETE FROM orders WHERE id = 2")  # Holds the restart point.
        orders.execute(LARGE_INSERT.format(100))
        orders.assert_replicated(replica)
        next_check_at = time.monotonic() + 2  # The reader considers polling once a second.
        replica.read_until(lambda: time.monotonic() > next_check_at)
        orders.execute("DELETE FROM orders WHERE id = 3")
        orders.assert_replicated(replica)
        assert not orders.fetch_value(
            "SELECT sum(spill_bytes) FROM pg_stat_replication_slots JOIN pg_replication_slots "
            "USING (slot_name) WHERE temporary AND database = current_database()"
        )
        old_transaction.execute("COMMIT")
        replica.read_until(has_copy_after_checkpoint)
        orders.assert_replicated(replica)


def test_backlog_must_be_both_large_and_old(orders):
    def build_begin(age_seconds):
        elapsed = datetime.now(UTC) - timedelta(seconds=age_seconds) - datetime(2000, 1, 1, tzinfo=UTC)
        return struct.pack(">cQqI", b"B", 0, elapsed // timedelta(microseconds=1), 0)

    with closing(ConnectionPool(orders.source.context)) as pool, pool.acquire_reserved() as connection:
        while (lsn := emit_barrier(connection)) < 256 << 20:
            orders.execute("SELECT pg_switch_wal()")
        assert has_backlog(connection, 0, build_begin(60))
        assert has_backlog(connection, 0, b"")
        assert not has_backlog(connection, 0, build_begin(-600))
        assert not has_backlog(connection, lsn, build_begin(60))


@pytest.mark.parametrize("migration", ["never", "before_savepoint", "before_commit"])
def test_layout_is_current_after_a_streamed_subtransaction_is_aborted(orders, migration):
    orders.execute("ALTER TABLE orders ADD quantity int DEFAULT 1, ADD customer_id int DEFAULT 7001")
    orders.execute("ALTER TABLE orders ALTER note SET STORAGE EXTERNAL; CREATE TABLE imports (id int)")
    table = orders.describe("orders").select_columns(["quantity"])
    with orders.replicate(table) as replica, orders.connect() as writer:
        if migration == "before_savepoint":
            orders.execute("UPDATE orders SET quantity = 2; ALTER TABLE orders DROP amount")
        byte_count = count_received_bytes(orders.source)
        writer.execute(
            "BEGIN; SAVEPOINT s; INSERT INTO orders (id, note) "
            "SELECT n, repeat('x', 1 << 20) FROM generate_series(1000, 1099) AS n"
        )
        replica.read_until(lambda: count_received_bytes(orders.source) > byte_count + (50 << 20))
        replica.catch_up()
        writer.execute("ROLLBACK TO s; INSERT INTO imports VALUES (1)")
        if migration == "before_commit":
            orders.execute("ALTER TABLE orders DROP amount")
            orders.execute("UPDATE orders SET quantity = 3")
        writer.execute("COMMIT")
        orders.execute("UPDATE orders SET quantity = 4")
        orders.assert_replicated(replica)
