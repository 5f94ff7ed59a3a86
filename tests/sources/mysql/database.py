"""Servers of each kind, and a database on one with its connector."""

import itertools
import shutil
from contextlib import contextmanager

import pytest

from crossfeed.config.sources import MySqlConfig
from crossfeed.sources.registry import create_source
from crossfeed.testbed.servers import MariaDbServer, MySqlServer
from tests.sources.replica import Replica, describe_with_errors
from tests.waiting import wait_until

GTID_SETTINGS = {"gtid_mode": "ON", "enforce_gtid_consistency": "ON"}
_database_numbers = itertools.count()


def build_server(flavor, directory, settings=None):
    """`flavor` is `mariadb`, or a version of MySQL."""
    if flavor == "mariadb":
        if not shutil.which("mariadb-install-db"):
            pytest.skip("MariaDB is not installed")
        return MariaDbServer(directory, settings)
    server = MySqlServer(directory, settings)
    server.version = flavor
    return server


class Database:
    def __init__(self, server, name=None):
        self.server, self.name = server, name or f"test_{next(_database_numbers)}"
        self.connection = server.connect()
        if name is None:
            self.execute(f"CREATE DATABASE {self.name} CHARACTER SET utf8mb4")
        self.execute(f"USE {self.name}")
        self.is_mariadb = isinstance(server, MariaDbServer)
        self.url = f"{server.url.rpartition('/')[0]}/{self.name}"
        self.source = self.create_source()

    def create_source(self, url=None, **settings):
        return create_source(
            "erp", 0, MySqlConfig(type="mysql", urls=[url or self.url], **settings), "0" * 12
        )

    def execute(self, *statements):
        for statement in statements:
            rows = self.query(statement)
        return rows

    def query(self, statement, parameters=None):
        with self.connection.cursor() as cursor:
            cursor.execute(statement, parameters)
            return list(cursor.fetchall())

    def replicate_from(self, primary, uses_gtids=True, start="slave_pos"):
        host, port = primary.server.host, primary.server.port
        self.execute(
            f"CHANGE MASTER TO master_host = '{host}', master_port = {port}, master_user = 'root', "
            f"master_use_gtid = {start}"
            if self.is_mariadb
            else f"CHANGE REPLICATION SOURCE TO source_host = '{host}', source_port = {port}, "
            f"source_user = 'root', source_auto_position = {int(uses_gtids)}",
            "START REPLICA",
        )

    def purge_earlier_files(self):
        """A server keeps a file until its streams have left it, and until InnoDB has flushed its commits."""

        def try_purge():
            name = self.query("SHOW BINARY LOGS")[-1][0]
            return len(self.execute(f"PURGE BINARY LOGS TO '{name}'", "SHOW BINARY LOGS")) == 1

        wait_until(try_purge)

    def open_replica(self, *names, columns=None, **options):
        tables = [describe_with_errors(self.source, name) for name in names]
        return Replica(self.source, [t.select_columns(columns) if columns else t for t in tables], **options)

    def assert_matches(self, replica):
        """Follow the log to its head, and compare each table with a query."""
        replica.catch_up()
        for name, table in replica.tables.items():
            stored = [tuple(row[n] for n in table.value_names) for row in replica.rows[name].values()]
            selection = ", ".join(f"`{column}`" for column in table.value_names)
            assert sorted(stored, key=repr) == sorted(
                self.query(f"SELECT {selection} FROM `{name}`"), key=repr
            )


@contextmanager
def start_replication(primary_flavor, standby_flavor, directory, uses_gtids=True, logs_updates=True):
    """Yield the database `app` of a primary, and of its replica."""
    is_mariadb = primary_flavor == "mariadb"
    settings = {"log_slave_updates": int(logs_updates)} | (
        GTID_SETTINGS if uses_gtids and not is_mariadb else {}
    )
    servers = [
        build_server(flavor, directory / str(number), settings | {"server_id": number})
        for number, flavor in enumerate([primary_flavor, standby_flavor], 1)
    ]
    try:
        for server in servers:
            server.start()
        primary, standby = Database(servers[0], "app"), Database(servers[1], "app")
        standby.execute("FLUSH BINARY LOGS")  # The two servers' positions differ.
        standby.replicate_from(primary, uses_gtids)
        yield primary, standby
    finally:
        for server in servers:
            server.discard()


def wait_for_standby(primary, standby):
    if primary.is_mariadb:
        standby.query("SELECT master_gtid_wait(%s)", primary.query("SELECT @@gtid_binlog_pos")[0])
    else:
        standby.query("SELECT source_pos_wait(%s, %s)", primary.query("SHOW BINARY LOG STATUS")[0][:2])


def read_events(replica):
    """Follow the log to its head. Return the gaps on the way, and the errors there."""
    head, gaps = replica.session.fetch_head(), {}
    while True:
        batch = replica.session.read_log(0.02)
        gaps = batch.table_gaps | gaps
        replica.checkpoint = batch.checkpoint or replica.checkpoint
        if batch.checkpoint and batch.checkpoint.position.log_offset >= head:
            return gaps, batch.table_errors
