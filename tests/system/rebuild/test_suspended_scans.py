"""Invalid text in an SQL_ASCII database fails in the server, so it cannot become an error cell."""

import pytest

from crossfeed.testbed.servers import PostgresServer
from tests.system.rebuild.support import INVALID_TEXT_SQL, Shop, create_sql_ascii_database, drop_slot

pytestmark = pytest.mark.system

WRITE_INVALID_TEXT = f"UPDATE notes SET body = {INVALID_TEXT_SQL}"


def test_scan_waits_for_a_correction_or_a_gap_while_other_views_go_on(tmp_path):
    def wait_for_suspension(earlier_count):
        pipeline.wait_for(lambda: count_suspensions() > earlier_count)
        shop.execute("INSERT INTO counts SELECT count(*) FROM counts")
        shop.wait_until_exact("counts")

    def count_suspensions():
        return pipeline.log_path.read_text().count("scan of shop.notes is suspended")

    with PostgresServer(tmp_path / "postgres") as server:
        shop = Shop(create_sql_ascii_database(server), tmp_path)
        shop.execute(f"""
            CREATE TABLE counts (id int PRIMARY KEY);
            CREATE TABLE notes (id int PRIMARY KEY, body text);
            INSERT INTO notes VALUES (1); {WRITE_INVALID_TEXT}""")
        shop.views = {name: f"SELECT * FROM shop.{name}" for name in ("counts", "notes")}
        shop.write_config()
        with shop.pipeline as pipeline:
            wait_for_suspension(0)
            pipeline.wait_for_status("notes", "backfilling", "invalid byte sequence")
            with pipeline.pause_role("capture"):
                drop_slot(shop.url)
                shop.execute("UPDATE notes SET body = 'first'")
            shop.wait_until_exact()

            suspension_count = count_suspensions()
            assert suspension_count <= 2
            shop.execute(WRITE_INVALID_TEXT)
            wait_for_suspension(suspension_count)
            shop.execute("UPDATE notes SET body = 'second'")
            shop.wait_until_exact()
            assert count_suspensions() <= suspension_count + 2
