"""Runs `crossfeed` as a user does, and writes its configuration files."""

import os
import subprocess
import sys
from contextlib import suppress

import psycopg

from tests.waiting import wait_until

TIMEOUT_SECONDS = 180


def run_command(*arguments, environment=None, input_text=""):
    """Return the finished process. Its `stdout` includes its standard error."""
    return subprocess.run(
        [sys.executable, "-m", "crossfeed", *map(str, arguments)],
        input=input_text,
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
        env=os.environ | (environment or {}),
        timeout=TIMEOUT_SECONDS,
    )


def write_config(directory, sources, views, settings='[storage]\nurl = "./data"'):
    """`sources` maps names to PostgreSQL URLs, and `views` maps names to SQL."""
    sections = [settings]
    sections += [f'[sources.{name}]\ntype = "postgres"\nurls = ["{url}"]' for name, url in sources.items()]
    sections += [f"[views.{name}]\nsql = '''{sql}'''" for name, sql in views.items()]
    path = directory / "crossfeed.toml"
    path.write_text("\n\n".join(sections) + "\n")
    return path


def format_cluster_settings(minio, etcd):
    """Return the storage and metadata sections. The S3 secret is the variable `S3_SECRET`."""
    return (
        f'[storage]\nurl = "{minio.url}/shared"\n[storage.options]\nendpoint = "{minio.endpoint}"\n'
        'region = "us-east-1"\naccess_key_id = "testbed"\nsecret_access_key = "${S3_SECRET}"\n'
        f"[metadata]\nurls = {etcd.urls}"
    )


def execute_sql(url, sql):
    with psycopg.connect(url, autocommit=True) as connection:
        cursor = connection.execute(sql)
        return cursor.fetchall() if cursor.description else None


def list_replication_objects(url):
    """Return the names of the database's slots and publications."""
    rows = execute_sql(
        url,
        "SELECT slot_name FROM pg_replication_slots WHERE database = current_database() "
        "UNION ALL SELECT pubname FROM pg_publication",
    )
    return sorted(name for (name,) in rows)


def fetch_view_rows(pipeline, view_name):
    """Wait until the view is served, and return its sorted rows."""
    url = f"{pipeline.url}?options=--crossfeed.dialect%3Dduckdb"

    def try_query():
        pipeline.check_running()
        with suppress(psycopg.Error):
            return [execute_sql(url, f"SELECT * FROM {view_name} ORDER BY ALL")]

    return wait_until(try_query)[0]
