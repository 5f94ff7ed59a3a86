"""A metadata store that refuses writes, as on a full disk. Its writers retry, so none of them fails."""

import sqlite3
from contextlib import closing, contextmanager

import pytest

from tests.cli.support import run_command
from tests.system.rebuild.test_lost_objects import shop

pytestmark = [pytest.mark.system, pytest.mark.slow]

__all__ = ["shop"]


@contextmanager
def refuse_writes(directory):
    [path] = directory.rglob("metadata.sqlite3")
    with closing(sqlite3.connect(path, timeout=60, isolation_level=None)) as connection:
        connection.execute(
            "CREATE TRIGGER refusal BEFORE INSERT ON entries BEGIN SELECT raise(ABORT, 'disk is full'); END"
        )
        yield connection
        connection.execute("DROP TRIGGER refusal")


def test_view_is_stale_with_the_cause_until_writes_succeed(shop, tmp_path):
    with shop.pipeline as pipeline:
        shop.wait_until_exact()
        with refuse_writes(tmp_path):
            shop.execute("INSERT INTO orders VALUES (2)")
            pipeline.wait_for_status("ids", "stale", "disk is full")
        shop.wait_until_exact()


def test_status_command_shows_the_cause(shop, tmp_path):
    with shop.pipeline as pipeline:
        shop.wait_until_exact()
        with refuse_writes(tmp_path) as connection:
            pipeline.wait_for_status("ids", "stale", "disk is full")
            for options in ([], ["--json"]):
                assert "disk is full" in run_command("status", pipeline.config_path, *options).stdout
                connection.execute("DELETE FROM entries WHERE key = 'status'")  # As before the first sample.
