"""Helpers for tests that change or break a running pipeline."""

import json
import signal
import subprocess
import sys
from collections import Counter, defaultdict
from contextlib import suppress

import psycopg

from crossfeed.config.loader import load_config
from crossfeed.storage.owned_record import OwnedRecord, read_record
from crossfeed.storage.pipeline_storage import open_storage
from crossfeed.storage.records import CATALOG_KEY, CaptureRecord, Catalog, ShardId, read_view_snapshot
from crossfeed.testbed.pipeline import Pipeline
from tests.pausing import pause_processes
from tests.waiting import wait_until


class ObservedPipeline(Pipeline):
    """A pipeline whose status and stored records the test reads."""

    _has_started = False

    def reload(self):
        """Send SIGHUP, and return whether the configuration was accepted."""

        def count_outcomes():
            log = self.log_path.read_text()
            return log.count("configuration has been reloaded"), log.count("configuration was not reloaded")

        before = count_outcomes()
        self.get_role_processes()["supervisor"][0].send_signal(signal.SIGHUP)
        wait_until(lambda: count_outcomes() != before)
        return count_outcomes()[0] > before[0]

    def query(self, sql, *parameters):
        """Return the rows, or None while the gateway or the view is not available."""
        self.check_running()
        try:
            with self.connect() as connection:
                return connection.execute(sql, parameters or None).fetchall()
        except psycopg.Error:
            return None

    def wait_for(self, predicate):
        """The timeout excludes the first start, which can take a minute on a busy machine."""

        def check_during_start():
            nonlocal value
            self._has_started = self._has_started or bool(self.query("SELECT 1"))
            return self._has_started or (value := predicate())

        value = None
        try:
            wait_until(check_during_start, timeout=300)
            return value or wait_until(predicate, timeout=60)
        except AssertionError:
            raise self._build_error(
                f"Timeout. Views: {self.query('SELECT * FROM crossfeed.views')}"
            ) from None

    def wait_for_status(self, view_name, status, message_part=""):
        sql = "SELECT status, coalesce(message, '') FROM crossfeed.views WHERE view_name = %s"
        self.wait_for(
            lambda: any(
                row[0] == status and message_part in row[1] for row in self.query(sql, view_name) or ()
            )
        )

    def read_generations(self, view_name, source):
        sql = "SELECT generation FROM crossfeed.positions WHERE view_name = %s AND source = %s ORDER BY shard"
        return [generation for (generation,) in self.query(sql, view_name, source) or ()]

    def read_views(self):
        return read_view_snapshot(open_storage(load_config(self.config_path)).metadata)

    def has_served_repair(self, view_name, source):
        """Return whether readers have the result of exactly one repair of the source's first shard."""
        record = next(item for item in self.read_views().records.values() if item.name == view_name)
        sql = "SELECT 1 FROM crossfeed.views WHERE view_name = %s AND version >= %s"
        is_repaired = record.repair_counts.get(ShardId(source, 0).key) == 1 and not record.repair_causes
        return is_repaired and self.wait_for(lambda: self.query(sql, view_name, record.version))

    def read_capture(self, source, shard=0):
        metadata = open_storage(load_config(self.config_path)).metadata
        return read_record(metadata, ShardId(source, shard).key, CaptureRecord)

    def run_command(self, name, *options):
        """Return the output of a `crossfeed` command on the configuration, which must succeed."""
        command = [sys.executable, "-m", "crossfeed", name, self.config_path, *options]
        result = subprocess.run(command, capture_output=True, text=True, check=False)
        assert result.returncode == 0, result.stdout + result.stderr
        return result.stdout

    def list_builds(self, view_name):
        return [item.build for item in self.read_views().catalog.definitions if item.name == view_name]

    def pause_role(self, role):
        return pause_processes(*self.get_role_processes()[role])


def rewrite_builds(pipeline, update_build):
    """Replace each build in the catalog of the stopped `pipeline` by the result of `update_build`."""

    def update_catalog(catalog):
        return catalog.replace_builds(list(map(update_build, catalog.list_builds())))

    metadata = open_storage(load_config(pipeline.config_path)).metadata
    OwnedRecord.acquire(metadata, CATALOG_KEY, Catalog, update_catalog)


def drop_slot(url):
    """Drop the pipeline's replication slot in the database at `url`, even while it is in use."""
    condition = "FROM pg_replication_slots WHERE database = current_database()"

    def try_drop_slot():
        # The wait fails with EPERM if another user's process reuses the PID of the terminated backend.
        with suppress(psycopg.errors.InternalError_):
            connection.execute(f"SELECT pg_terminate_backend(active_pid, 1000) {condition} AND active")
        try:
            return connection.execute(f"SELECT pg_drop_replication_slot(slot_name) {condition}").fetchall()
        except psycopg.errors.ObjectInUse:
            return None
        except psycopg.errors.AdminShutdown:
            # A reconnecting capture ends the slot's holder, which this session is only during the drop.
            return True

    with psycopg.connect(url, autocommit=True) as connection:
        wait_until(try_drop_slot)


INVALID_TEXT_SQL = "convert_from('\\xff', 'SQL_ASCII')"


def create_sql_ascii_database(server):
    """Return the URL of a database in which a query fails if it returns `INVALID_TEXT_SQL`."""
    with psycopg.connect(server.url, autocommit=True) as connection:
        connection.execute("CREATE DATABASE legacy ENCODING SQL_ASCII TEMPLATE template0")
    return f"{server.url.rpartition('/')[0]}/legacy?client_encoding=UTF8"


class Shop:
    """A pipeline over one PostgreSQL database, which runs the views' SQL to give the expected rows."""

    def __init__(self, url, directory):
        self.url = self.source_url = url
        self.views = {}
        self.view_settings = defaultdict(str)  # By view name, further lines of its section.
        self.pipeline = ObservedPipeline(directory / "crossfeed.toml")

    def execute(self, sql):
        with psycopg.connect(self.url, autocommit=True) as connection:
            cursor = connection.execute(sql)
            return cursor.fetchall() if cursor.description else None

    def write_config(self):
        text = f'[storage]\nurl = "data"\n[sources.shop]\ntype = "postgres"\nurls = ["{self.source_url}"]\n'
        for name, sql in self.views.items():
            text += f"[views.{name}]\nsql = {json.dumps(sql)}\n{self.view_settings[name]}\n"
        self.pipeline.config_path.write_text(text)

    def set_views(self, **views):
        self.views = views
        self.write_config()
        assert self.pipeline.reload(), self.pipeline.log_path.read_text()

    def read_rows(self, view_name):
        rows = self.pipeline.query(f"SELECT * FROM {view_name}")
        return None if rows is None else Counter(rows)

    def wait_until_exact(self, *view_names):
        for name in view_names or self.views:
            expected = Counter(self.execute(self.views[name].replace("shop.", "")))
            self.pipeline.wait_for(lambda name=name, expected=expected: self.read_rows(name) == expected)
            self.pipeline.wait_for_status(name, "fresh")
