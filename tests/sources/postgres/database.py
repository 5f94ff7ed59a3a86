"""A test database, and the connector that reads it."""

import contextlib
import subprocess
import threading

import psycopg
import pytest

from crossfeed.config.sources import PostgresConfig
from crossfeed.sources.postgres.client.names import get_object_name, quote_column_name, quote_table_name
from crossfeed.sources.registry import create_source
from crossfeed.testbed.servers import PostgresServer, get_executable
from tests.sources.replica import Replica
from tests.waiting import wait_until

LARGE_TEXT = "(SELECT string_agg(md5(random()::text || n), '') FROM generate_series(1, 100) AS n)"
"""An expression whose value is too large to be stored inline."""


def create_postgres_source(url, source_name="erp", **settings):
    return create_source(
        source_name, 0, PostgresConfig(type="postgres", urls=[url], **settings), "0123456789ab"
    )


def create_standby(primary, directory):
    """Return a server, not yet started, that follows the database `primary` through the slot `standby`."""
    primary.execute("SELECT pg_create_physical_replication_slot('standby')")
    settings = {"primary_conninfo": primary.url, "primary_slot_name": "standby", "hot_standby_feedback": "on"}
    server = PostgresServer(directory, settings)
    options = ["-d", primary.url, "-D", server.data_directory, "--checkpoint=fast", "--no-sync"]
    subprocess.run([get_executable("pg_basebackup", server.version), *options], check=True)
    (server.data_directory / "standby.signal").touch()
    return server


class Database:
    def __init__(self, url):
        self.url = url
        self.connection = self.connect()
        self.source = create_postgres_source(url)
        self.object_name = get_object_name(self.source.context)

    def __enter__(self):
        return self

    def __exit__(self, *exception):
        self.connection.close()

    def connect(self):
        return psycopg.connect(self.url, autocommit=True, client_encoding="UTF8", prepare_threshold=None)

    def execute(self, statement, parameters=None):
        return self.connection.execute(statement, parameters)

    def fetch_value(self, statement, parameters=None):
        return self.execute(statement, parameters).fetchone()[0]

    def require_version(self, major_version):
        if self.connection.info.server_version < major_version * 10_000:
            pytest.skip(f"needs PostgreSQL {major_version}")

    def create_orders(self):
        self.execute("CREATE TABLE orders (id bigint PRIMARY KEY, amount int, note text)")
        self.execute("INSERT INTO orders SELECT n, n, 'note ' || n FROM generate_series(1, 100) AS n")

    def describe(self, name):
        return self.source.describe_table(name.split(".")).schema

    @contextlib.contextmanager
    def replicate(self, *tables, source=None, chunk_row_count=250_000):
        """Yield a backfilled replica of `tables`, which are names or schemas."""
        schemas = [self.describe(table) if isinstance(table, str) else table for table in tables]
        with Replica(source or self.source, schemas, chunk_row_count) as replica:
            replica.backfill()
            yield replica

    def read_rows(self, table):
        names = [column.name for column in table.columns]
        statement = f"SELECT {', '.join(map(quote_column_name, names))} FROM {quote_table_name(table.name)}"
        rows = (dict(zip(names, values, strict=True)) for values in self.execute(statement))
        return {tuple(row[name] for name in table.primary_key): row for row in rows}

    def assert_replicated(self, replica):
        replica.catch_up()
        for table in replica.tables.values():
            assert replica.rows[table.name] == self.read_rows(table)

    @contextlib.contextmanager
    def run_writer(self, write):
        """Call `write(connection)` repeatedly in another thread."""
        stop, errors = threading.Event(), []

        def run():
            try:
                with self.connect() as connection:
                    while not stop.is_set():
                        write(connection)
            except Exception as error:
                errors.append(error)

        thread = threading.Thread(target=run)
        thread.start()
        try:
            yield
        finally:
            stop.set()
            thread.join()
        assert not errors

    @contextlib.contextmanager
    def hold_commit_invisible(self, statement):
        """Commit `statement` in the log, and keep it invisible by waiting for an absent standby."""
        self.execute("SET synchronous_commit = local")
        self.execute("ALTER SYSTEM SET synchronous_standby_names = 'absent'")
        self.execute("SELECT pg_reload_conf()")
        waiting = "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'SyncRep'"
        threads = []

        def start_commit(statement):
            def commit():
                with self.connect() as connection:
                    connection.execute(statement)

            threads.append(thread := threading.Thread(target=commit))
            thread.start()
            wait_until(lambda: not thread.is_alive() or self.fetch_value(waiting) == len(threads))
            return thread.is_alive() or not threads.pop()

        try:
            # The checkpointer applies the setting asynchronously.
            wait_until(lambda: start_commit("SELECT pg_logical_emit_message(true, 'probe', '')"))
            assert start_commit(statement)
            yield
        finally:
            self.execute("ALTER SYSTEM RESET synchronous_standby_names")
            self.execute("SELECT pg_reload_conf()")
            for thread in threads:
                thread.join()
