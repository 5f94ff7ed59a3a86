"""What readers and operators get of a view that is dropped, or that has no build."""

import json
import subprocess
import sys

import psycopg
import pytest

from tests.system.team.support import run_team_shop

pytestmark = [pytest.mark.system, pytest.mark.slow]


@pytest.fixture(scope="module", params=[0, 1], ids=["unsharded", "sharded"])
def shop(request, tmp_path_factory):
    with run_team_shop(tmp_path_factory.mktemp("shop"), 30, request.param) as shop:
        yield shop


def test_dropped_view_is_not_served_while_another_has_yet_to_copy_its_mirror(shop):
    shop.execute("CREATE TABLE staff (id int PRIMARY KEY, name text); INSERT INTO staff VALUES (1, 'ann')")
    with shop.connect("engineer") as engineer:
        engineer.execute("CREATE MATERIALIZED VIEW report AS SELECT * FROM shop.staff")
        with shop.pipeline.pause_role("compactor"):
            shop.set_views(**shop.views, names="SELECT upper(name) AS name FROM shop.staff")
            shop.pipeline.wait_for(lambda: shop.pipeline.list_builds("names"))
            engineer.execute("SET statement_timeout = '60s'")
            engineer.execute("DROP MATERIALIZED VIEW report")
            assert shop.pipeline.list_builds("report")
            with pytest.raises(psycopg.errors.UndefinedTable):
                engineer.execute("TABLE report")
            shop.execute("CREATE TABLE teams (id int PRIMARY KEY); INSERT INTO teams VALUES (2)")
            engineer.execute("CREATE MATERIALIZED VIEW report AS SELECT id FROM shop.teams")
            assert engineer.execute("TABLE report").fetchall() == [(2,)]
        [(version,)] = engineer.execute("SELECT version FROM crossfeed.views WHERE view_name = 'report'")
        assert version > 10**9
    shop.wait_until_exact("names")


def test_view_that_cannot_be_planned_is_shown_with_its_cause_and_can_be_dropped(shop):
    def read_status():
        command = [sys.executable, "-m", "crossfeed", "status", shop.pipeline.config_path, "--json"]
        result = subprocess.run(command, capture_output=True, text=True, check=False)
        return result.returncode, {view["name"]: view["error"] for view in json.loads(result.stdout)["views"]}

    shop.execute("CREATE TABLE campaigns (id int PRIMARY KEY)")
    with shop.connect("engineer") as engineer:
        engineer.execute("CREATE MATERIALIZED VIEW campaigns AS SELECT id FROM shop.campaigns")
    shop.execute("DROP TABLE campaigns")
    shop.pipeline.wait_for_status("campaigns", "stale", "cannot be rebuilt")
    shop.pipeline.stop()
    shop.pipeline.run_command("drop", "--view", "campaigns", "--yes")
    shop.execute("UPDATE orders SET amount = 5")
    shop.pipeline.start()
    shop.wait_until_exact("sales")
    shop.pipeline.wait_for_status("campaigns", "backfilling", "does not exist")
    exit_code, errors = read_status()
    assert exit_code == 1 and "does not exist" in errors["campaigns"]
    with shop.connect("engineer") as engineer:
        with pytest.raises(psycopg.errors.ObjectNotInPrerequisiteState, match="cannot be built"):
            engineer.execute("TABLE campaigns")
        engineer.execute("DROP MATERIALIZED VIEW campaigns")
    shop.pipeline.wait_for(lambda: read_status()[0] == 0)
