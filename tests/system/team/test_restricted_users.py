"""What users with `views` or `row_filters`, and clients without a login, must not learn."""

import psycopg
import pytest
import urllib3

from crossfeed.cli.status import fetch_status
from crossfeed.config.loader import load_config
from crossfeed.storage.pipeline_storage import open_existing_storage
from tests.system.team.support import GATEWAY_SETTINGS, ORDERS_SQL, run_team_shop
from tests.waiting import wait_until

pytestmark = [pytest.mark.system, pytest.mark.slow]

EMEA_FILTER = "region = 'EMEA'"
USERS = f"""
limited = {{ password = "x", views = ["totals", "zones", "clients"] }}
mixed = {{ password = "x", views = ["totals"], row_filters = {{ sales = "{EMEA_FILTER}" }} }}
misspelled = {{ password = "x", views = ["sales"], row_filters = {{ sale = "{EMEA_FILTER}" }} }}
early = {{ password = "x", views = ["totals", "quotas"], row_filters = {{ quotas = "{EMEA_FILTER}" }} }}
"""


@pytest.fixture(scope="module")
def shop(tmp_path_factory):
    with run_team_shop(tmp_path_factory.mktemp("shop")) as shop:
        shop.views["totals"] = "SELECT count(*) AS row_count FROM sales"
        shop.views["zones"] = "SELECT DISTINCT region FROM sales"
        shop.views["clients"] = "SELECT id FROM shop.customers"
        shop.view_settings["clients"] = 'group = "people"\n'
        shop.gateway_settings = GATEWAY_SETTINGS + USERS
        shop.write_config()
        assert shop.pipeline.reload()
        for name in shop.views:
            shop.pipeline.wait_for_status(name, "fresh")
        yield shop


def fetch_rows(shop, user_name, sql):
    with shop.connect(user_name) as connection:
        return connection.execute(sql).fetchall()


def test_group_is_not_named_after_a_hidden_view(shop):
    sql = "SELECT view_name, group_name FROM crossfeed.views ORDER BY 1"
    wait_until(lambda: {("totals", "sales"), ("zones", "sales")} <= set(fetch_rows(shop, "analyst", sql)))
    assert fetch_rows(shop, "limited", sql) == [
        ("clients", "people"),
        ("totals", "totals"),
        ("zones", "totals"),
    ]


def test_user_with_any_row_filter_gets_no_egress(shop):
    wait_until(lambda: fetch_rows(shop, "limited", "SELECT * FROM crossfeed.egress"))
    assert not fetch_rows(shop, "mixed", "SELECT * FROM crossfeed.egress")


def test_filter_of_an_unknown_view_denies_the_unfiltered_ones(shop):
    with pytest.raises(psycopg.errors.InsufficientPrivilege, match="'sale'"):
        fetch_rows(shop, "misspelled", "SELECT * FROM sales")
    assert fetch_rows(shop, "early", "SELECT * FROM totals") == [(3000,)]
    output = " ".join(shop.pipeline.run_command("check").split())
    assert "misspelled.row_filters names 'sale'" in output and "early.row_filters" not in output
    assert "mixed may read 'totals' in full, which reads the filtered view 'sales'" in output


def test_status_page_needs_a_user_who_may_read_every_view(shop):
    def request_page(path, login=None):
        headers = urllib3.make_headers(basic_auth=login) if login else {}
        return urllib3.request("GET", url + path, headers=headers, retries=False).status

    storage = open_existing_storage(load_config(shop.pipeline.config_path))
    url = wait_until(lambda: fetch_status(storage).page_url)
    for path in ("", "status.json"):
        assert [request_page(path, login) for login in (None, "emea:x", "analyst:y", "nobody:x")] == [401] * 4
        wait_until(lambda path=path: request_page(path, "analyst:x") == 200)
    assert request_page("health/live") == request_page("metrics") == 200


@pytest.mark.parametrize("has_restart", [False, True])
def test_filter_that_moves_into_the_sql_of_its_view_shows_no_hidden_row(tmp_path, has_restart):
    def read_regions():
        try:
            return fetch_rows(shop, "emea", "SELECT DISTINCT region FROM sales")
        except psycopg.errors.InsufficientPrivilege:
            return "denied"
        except psycopg.OperationalError:  # The gateway is starting.
            return None

    def is_rebuilt():
        regions = read_regions()
        assert regions in (None, "denied", [("EMEA",)])
        return regions == [("EMEA",)]

    with run_team_shop(tmp_path) as shop, psycopg.connect(shop.url) as locker:
        assert read_regions() == [("EMEA",)]
        shop.execute("CREATE TABLE zones (region text PRIMARY KEY); INSERT INTO zones VALUES ('EMEA')")
        locker.execute("INSERT INTO zones VALUES ('none')")  # The new build waits for this transaction.
        shop.views["sales"] = f"{ORDERS_SQL} JOIN shop.zones z ON z.region = c.region"
        shop.gateway_settings = GATEWAY_SETTINGS.replace(
            f'row_filters = {{ sales = "{EMEA_FILTER}" }}', 'views = ["sales"]'
        )
        shop.write_config()
        if has_restart:
            shop.pipeline.stop()
            shop.pipeline.start()
        else:
            assert shop.pipeline.reload()
        assert wait_until(lambda: (regions := read_regions()) != [("EMEA",)] and regions) == "denied"
        assert len(fetch_rows(shop, "analyst", "SELECT DISTINCT region FROM sales")) == 3
        locker.rollback()
        wait_until(is_rebuilt)
