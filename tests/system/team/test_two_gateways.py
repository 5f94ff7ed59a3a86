"""Definitions, and subscriptions under faults, across two gateways with etcd. The file has no view."""

import contextlib
import random
import signal
import subprocess
import sys
import threading
from collections import Counter
from concurrent.futures import Future, ThreadPoolExecutor

import psycopg
import pytest

from crossfeed.config.loader import load_config
from crossfeed.storage.owned_record import read_record
from crossfeed.storage.pipeline_storage import open_storage
from crossfeed.storage.serving_records import UPPER_BOUNDS_KEY, VersionRanks
from crossfeed.testbed.servers import EtcdCluster, PostgresServer
from crossfeed.testbed.servers.ports import PortReservation
from tests.system.team.support import (
    ORDERS_SQL,
    VERSION_SQL,
    Subscriber,
    TeamShop,
    change_rows,
    compute_rows,
    wait_for_version,
)

pytestmark = [pytest.mark.system, pytest.mark.slow]

# The amount of this order, in a region that no other transaction changes, counts the transactions.
COUNTER_ID = -1
RESUMABLE_STATES = (None, "57P01", "57P03", "40001")


@contextlib.contextmanager
def run_gateway(shop, port):
    command = [sys.executable, "-m", "crossfeed", "node", "gateway", shop.pipeline.config_path]
    with subprocess.Popen([*command, "--listen", f"127.0.0.1:{port}"]) as process:
        try:
            shop.pipeline.wait_for(lambda: can_connect(shop, port))
            yield process
        finally:
            process.kill()


def can_connect(shop, port):
    with contextlib.suppress(psycopg.OperationalError), shop.connect("analyst", port=port):
        return True


@contextlib.contextmanager
def run_cluster(directory, shard_count=0, cluster_settings=""):
    with PostgresServer(directory / "postgres") as server, EtcdCluster(directory / "etcd", 1) as etcd:
        shop = TeamShop(server.url, directory, shard_count)
        shop.create_tables()
        shop.settings = (
            f'[views]\n[metadata]\nurls = ["{etcd.urls[0]}"]\n[cluster]\nsecret = "0123456789abcdef"\n'
        )
        shop.settings += cluster_settings
        shop.write_config()
        with shop.pipeline:
            shop.pipeline.wait_for(lambda: shop.pipeline.query("SELECT 1"))
            yield shop


def check_view_created_during_pause(engineer, analyst, gateway, view_name):
    """The gateway may have yet to load the view, but must not deny that it exists and is published."""
    gateway.send_signal(signal.SIGSTOP)
    try:
        engineer.execute(f"CREATE MATERIALIZED VIEW {view_name} AS SELECT id FROM shop.orders WHERE id = 1")
    finally:
        gateway.send_signal(signal.SIGCONT)
    try:
        assert analyst.execute(f"TABLE {view_name}").fetchall() == [(1,)]
    except psycopg.errors.ObjectNotInPrerequisiteState as error:
        assert "not served yet" in str(error)


def test_other_gateway_has_the_definitions_and_resumes_a_subscription(tmp_path):
    reservation, generator = PortReservation(), random.Random(3)
    with run_cluster(tmp_path) as shop:
        with (
            run_gateway(shop, reservation.port) as gateway,
            shop.connect("engineer") as engineer,
            shop.connect("analyst", port=reservation.port) as analyst,
        ):
            engineer.execute(f"CREATE MATERIALIZED VIEW sales AS {ORDERS_SQL}")
            for number in (1, 2):
                engineer.execute(f"CREATE OR REPLACE VIEW first AS SELECT id FROM sales WHERE id = {number}")
                assert analyst.execute("TABLE first").fetchall() == [(number,)]
            for number in range(3):
                check_view_created_during_pause(engineer, analyst, gateway, f"late_{number}")
            subscriber = Subscriber(shop, "analyst", port=reservation.port)
            subscriber.read_until(0)
            change_rows(shop, generator)
            subscriber.read_until(wait_for_version(shop))
            subscriber.connection.close()
        change_rows(shop, generator)
        version, subscriber.port = wait_for_version(shop), shop.pipeline.port
        subscriber.open_cursor()
        assert 0 < subscriber.read_until(version) < subscriber.rows.total()
        assert subscriber.rows == compute_rows(shop)
        subscriber.connection.close()


def test_versions_of_create_and_of_a_subscription_are_below_the_stored_upper_bound(tmp_path):
    """A gateway on query nodes waits only for the versions that this bound covers."""

    def read_bound():
        return (read_record(metadata, UPPER_BOUNDS_KEY, VersionRanks) or {}).get("sales", (0, 0))

    settings = "version_interval_seconds = 0.02\n"
    with run_cluster(tmp_path, cluster_settings=settings) as shop, shop.connect("engineer") as engineer:
        metadata = open_storage(load_config(shop.pipeline.config_path)).metadata
        engineer.execute(f"CREATE MATERIALIZED VIEW sales AS {ORDERS_SQL}")
        assert read_bound() > (0, 0)
        subscriber = Subscriber(shop, "analyst")
        subscriber.read_until(0)
        first_bound = read_bound()
        while subscriber.version <= first_bound[1]:
            shop.execute("UPDATE orders SET amount = amount + 1 WHERE id = 3")
            subscriber.read_until(subscriber.version + 1)
        assert subscriber.version <= read_bound()[1]
        subscriber.connection.close()


class CheckedLoad:
    """Commits numbered transactions, and checks each version against the source's rows after one of them.

    Attributes:
        expected_rows: The view's rows after each transaction.
        transaction_numbers: By version, the last transaction that it has.
        received_numbers: By user name, the last transaction that its subscriber has.
    """

    def __init__(self, shop, ports):
        self.shop, self.ports, self.stop_event = shop, ports, threading.Event()
        self.expected_rows, self.transaction_numbers = [compute_rows(shop)], {}
        self.received_numbers, self.resumed_ports = {"analyst": 0, "emea": 0}, set()

    def commit_transactions(self):
        generator = random.Random(4)
        with psycopg.connect(self.shop.url, autocommit=True) as connection:
            while not self.stop_event.wait(0.05):
                with connection.transaction():
                    change_rows(connection, generator)
                    connection.execute(f"UPDATE orders SET amount = amount + 1 WHERE id = {COUNTER_ID}")
                    self.expected_rows.append(Counter(connection.execute(ORDERS_SQL.replace("shop.", ""))))
                passed_count = min(self.received_numbers.values())
                self.expected_rows[:passed_count] = [None] * passed_count  # Frees their memory.

    def follow_view(self, user_name, port, region):
        """After each failure, resume on the other gateway."""
        subscriber = Subscriber(self.shop, user_name, port=port)
        while not self.stop_event.is_set():
            old_rows = subscriber.rows.copy()
            try:
                if subscriber.connection.closed:
                    subscriber.port = self.ports[subscriber.port == self.ports[0]]
                    subscriber.open_cursor()
                    self.resumed_ports.add(subscriber.port)
                subscriber.read_until((subscriber.version or 0) + 1)
            except psycopg.OperationalError as error:
                assert error.sqlstate in RESUMABLE_STATES
                subscriber.rows = old_rows
                subscriber.connection.close()
                self.stop_event.wait(0.1)
                continue
            [number] = (amount for order_id, amount, _ in subscriber.rows if order_id == COUNTER_ID)
            assert number >= self.received_numbers[user_name]
            expected = {row: n for row, n in self.expected_rows[number].items() if region in (None, row[2])}
            assert subscriber.rows == expected
            assert number == self.transaction_numbers.setdefault(subscriber.version, number)
            self.received_numbers[user_name] = number
        subscriber.connection.close()

    def check_queried_version(self):
        """A subscription's version must have the rows that a query sees at that version."""
        sql = f"SELECT ({VERSION_SQL}), amount FROM sales WHERE id = {COUNTER_ID}"
        for version, number in self.shop.pipeline.query(sql, "sales") or ():
            assert number == self.transaction_numbers.setdefault(version, number)


def test_sum_of_weights_is_the_view_at_each_version_under_load_and_faults(tmp_path):
    def wait_for_subscribers():
        def have_caught_up():
            for future in filter(Future.done, futures):
                future.result()
            load.check_queried_version()
            return min(load.received_numbers.values()) >= number

        number = len(load.expected_rows) + 5
        shop.pipeline.wait_for(have_caught_up)

    reservation = PortReservation()
    with run_cluster(tmp_path, shard_count=2) as shop, ThreadPoolExecutor() as executor:
        shop.execute(
            f"INSERT INTO customers VALUES (-1, 'EMEA'); INSERT INTO orders VALUES ({COUNTER_ID}, -1, 0)"
        )
        with shop.connect("engineer") as engineer:
            engineer.execute(f"CREATE MATERIALIZED VIEW sales AS {ORDERS_SQL}")
        load = CheckedLoad(shop, [shop.pipeline.port, reservation.port])
        try:
            with run_gateway(shop, reservation.port):
                futures = [
                    executor.submit(load.commit_transactions),
                    executor.submit(load.follow_view, "analyst", shop.pipeline.port, None),
                    executor.submit(load.follow_view, "emea", reservation.port, "EMEA"),
                ]
                wait_for_subscribers()
                for role in ["worker", "capture", "coordinator", "query", "gateway"]:
                    shop.pipeline.get_role_processes()[role][0].kill()
                    wait_for_subscribers()
            wait_for_subscribers()
        finally:
            load.stop_event.set()
            shop.pipeline.kill()  # Ends any FETCH that waits for a version.
        for future in futures:
            future.result()
        assert load.resumed_ports == set(load.ports)
