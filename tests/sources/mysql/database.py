"""Servers of each kind, and a database on one with its connector."""

import itertools
import shutil

import pytest

from crossfeed.config.sources import MySqlConfig
from crossfeed.sources.registry import create_source
from crossfeed.testbed.servers import MariaDbServer, MySqlServer
from tests.sources.replica import Replica, describe_with_errors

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


def read_events(replica):
    """Follow the log to its head. Return the gaps on the way, and the errors there."""
    head, gaps = replica.session.fetch_head(), {}
    while True:
        batch = replica.session.read_log(0.02)
        gaps = batch.table_gaps | gaps
        replica.checkpoint = batch.checkpoint or replica.checkpoint
        if batch.checkpoint and batch.checkpoint.position.log_offset >= head:
            return gaps, batch.table_errors
