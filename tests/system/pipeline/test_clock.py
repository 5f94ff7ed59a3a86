"""Views that call `now()`, through the clock's capture, a restart, `verify` and the export."""

from datetime import datetime

import pytest
from deltalake import DeltaTable

from crossfeed.config.export import ExportConfig
from crossfeed.testbed.servers import PostgresServer
from tests.export.readers import read_with_deltalake
from tests.system.rebuild.support import Shop

pytestmark = [pytest.mark.system, pytest.mark.slow]

SHIFTED_CLOCK_PROGRAM = """
import pathlib, sys, time
if "clock" in sys.orig_argv:
    get_true_time = time.time
    time.time = lambda: get_true_time() + int(pathlib.Path(__file__).with_name("error").read_text())
"""
POSITION_SQL = "SELECT position FROM crossfeed.positions WHERE view_name = 'overdue' AND source = 'clock'"


def test_view_changes_with_the_time_of_its_position(tmp_path):
    def read_version():
        """Return the clock's position, once the rows of the same version have been checked against it."""
        with pipeline.connect() as connection, connection.transaction():
            [(position,)] = connection.execute(POSITION_SQL)
            rows = connection.execute("SELECT id, checked_at FROM overdue ORDER BY id").fetchall()
        expected = shop.execute(
            f"SELECT id, '{position}'::timestamptz FROM tasks WHERE due_at < '{position}'"
        )
        assert rows == sorted(expected)
        return datetime.fromisoformat(position), len(rows)

    def wait_for_next_deadline():
        _, row_count = read_version()
        pipeline.wait_for(lambda: read_version()[1] > row_count)

    with PostgresServer(tmp_path / "postgres") as server:
        shop = Shop(server.url, tmp_path)
        shop.execute("CREATE TABLE tasks (id int PRIMARY KEY, due_at timestamptz)")
        shop.execute(
            "INSERT INTO tasks SELECT i, now() + i * interval '1 s' FROM generate_series(-5, 3600) i"
        )
        shop.views = {"tasks": "SELECT id FROM shop.tasks"}
        shop.write_config()
        with shop.pipeline as pipeline:
            shop.wait_until_exact()
            shop.view_settings["overdue"] = 'export = { url = "export", interval_seconds = 1 }'
            shop.set_views(overdue="SELECT id, now() AS checked_at FROM shop.tasks WHERE due_at < now()")
            pipeline.wait_for_status("overdue", "fresh")
            wait_for_next_deadline()
            [(called_at,)] = shop.execute("SELECT now()")
            assert pipeline.query("SELECT crossfeed.wait_for('clock')") == [(True,)]
            assert read_version()[0] >= called_at
            pipeline.run_command("verify")
            pipeline.run_command("check")
            last_time, row_count = read_version()
            pipeline.kill()
            pipeline.start()
            pipeline.wait_for_status("overdue", "fresh")
            assert read_version()[0] >= last_time
            wait_for_next_deadline()
            assert pipeline.read_generations("overdue", "clock") == [1]

            def count_exported_rows():
                path = str(tmp_path / "export")
                is_table = DeltaTable.is_deltatable(path)
                return read_with_deltalake(ExportConfig(url=path)).num_rows if is_table else 0

            pipeline.wait_for(lambda: count_exported_rows() > row_count)


def test_unconfirmed_jump_makes_the_view_stale_and_a_reset_raises_the_generation(tmp_path):
    def set_clock_error(seconds):
        (tmp_path / "next").write_text(str(seconds))
        (tmp_path / "next").rename(tmp_path / "error")

    def wait_for_ids(*expected):
        pipeline.wait_for(lambda: shop.read_rows("overdue") == {(item,): 1 for item in expected})
        pipeline.wait_for_status("overdue", "fresh")

    (tmp_path / "sitecustomize.py").write_text(SHIFTED_CLOCK_PROGRAM)
    set_clock_error(7200)
    with PostgresServer(tmp_path / "postgres") as server:
        shop = Shop(server.url, tmp_path)
        shop.execute("CREATE TABLE tasks (id int PRIMARY KEY, due_at timestamptz)")
        shop.execute("INSERT INTO tasks VALUES (1, now() - interval '1 h'), (2, now() + interval '1 h')")
        shop.views = {"overdue": "SELECT id FROM shop.tasks WHERE due_at < now()"}
        shop.write_config()
        shop.pipeline.environment["PYTHONPATH"] = str(tmp_path)
        with shop.pipeline as pipeline:
            wait_for_ids(1, 2)
            set_clock_error(0)
            wait_for_ids(1)
            assert pipeline.read_generations("overdue", "clock") == [2]
            set_clock_error(7200)
            pipeline.wait_for_status("overdue", "stale", "shop differs by -7")
            assert shop.read_rows("overdue") == {(1,): 1}
            set_clock_error(0)
            shop.execute("DELETE FROM tasks WHERE id = 1")
            wait_for_ids()
            assert pipeline.read_generations("overdue", "clock") == [2]
