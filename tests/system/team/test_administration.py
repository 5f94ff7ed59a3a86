"""Sessions, statistics and row filters, across a real gateway's readers."""

import contextlib
import json
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest
import urllib3

from tests.waiting import wait_until

pytestmark = pytest.mark.system

ENDLESS_SQL = "SELECT max(a.id + b.id + c.id + d.id + random()) FROM sales a, sales b, sales c, sales d"
STATE_SQL = "SELECT usename, state, query FROM pg_stat_activity WHERE pid = %s"


def fetch_state(observer, target):
    return observer.execute(STATE_SQL, [target.info.backend_pid]).fetchone()


@contextlib.contextmanager
def run_endless_query(connection, observer):
    with ThreadPoolExecutor(1) as executor:
        future = executor.submit(connection.execute, ENDLESS_SQL)
        try:
            wait_until(lambda: fetch_state(observer, connection)[1:] == ("active", ENDLESS_SQL))
            yield future
        finally:
            if not future.done():
                connection.cancel_safe()


def test_users_see_only_their_own_queries(shop):
    with shop.connect("analyst") as first, shop.connect("analyst") as second:
        first.execute("BEGIN; SELECT 'private'")
        with shop.connect("emea") as other, shop.connect("crossfeed") as admin:
            expected = ("analyst", "idle in transaction", "SELECT 'private'")
            assert fetch_state(second, first) == fetch_state(admin, first) == expected
            assert fetch_state(other, first) == ("analyst", None, "<insufficient privilege>")
        sql = "SELECT state, xact_start <= query_start FROM pg_stat_activity WHERE pid = pg_backend_pid()"
        assert second.execute(sql).fetchall() == [("active", True)]


@pytest.mark.parametrize("user_name", ["analyst", "crossfeed"])
def test_query_is_canceled(shop, user_name):
    with shop.connect("analyst") as target, shop.connect(user_name) as observer:
        with run_endless_query(target, observer) as future:
            sql = "SELECT pg_cancel_backend(pid) FROM pg_stat_activity WHERE query = %s AND state = 'active'"
            assert observer.execute(sql, [ENDLESS_SQL]).fetchall() == [(True,)]
            assert isinstance(future.exception(), psycopg.errors.QueryCanceled)
        assert target.execute("SELECT 1").fetchall() == [(1,)]
        assert observer.execute("SELECT pg_cancel_backend(0)").fetchall() == [(False,)]


def test_sessions_are_terminated(shop):
    with shop.connect("analyst") as busy, shop.connect("emea") as idle, shop.connect("crossfeed") as admin:
        process_ids = [busy.info.backend_pid, idle.info.backend_pid]
        with run_endless_query(busy, admin) as future:
            admin.execute("SELECT pg_terminate_backend(pid) FROM unnest(%s::int[]) pid", [process_ids])
            assert isinstance(future.exception(), psycopg.errors.AdminShutdown)
        sql = "SELECT 1 FROM pg_stat_activity WHERE pid = ANY(%s)"
        wait_until(lambda: not admin.execute(sql, [process_ids]).fetchall())
        with pytest.raises(psycopg.OperationalError):
            idle.execute("SELECT 1")


def test_other_users_session_cannot_be_signaled(shop):
    with shop.connect("analyst") as target, shop.connect("emea") as other:
        process_id = target.info.backend_pid
        for sql in (f"SELECT pg_terminate_backend({process_id})", "SELECT pg_stat_statements_reset()"):
            with pytest.raises(psycopg.errors.InsufficientPrivilege):
                other.execute(sql)
        rows = json.dumps({"sessions": [{"pid": process_id, "state": "idle"}]})
        other.execute("SELECT set_config('crossfeed.system_rows', %s, false)", [rows])
        other.execute("SELECT information_schema.signal_session(%s, true)", [process_id])
        assert target.execute("SELECT 1").fetchall() == [(1,)]


def test_statements_are_counted_without_literals(shop):
    shape = "SELECT id FROM sales WHERE region <> $1 AND id < $2"
    sql = "SELECT usename, calls, rows, total_cpu_time > 0 FROM pg_stat_statements WHERE query = %s"
    with shop.connect("analyst") as first, shop.connect("analyst") as second:
        for number, connection in enumerate([first, second, first], 1):
            connection.execute(f"SELECT id FROM sales WHERE region <> 'private' AND id < {number + 1}")
        second.execute("SELECT id FROM sales WHERE region <> %s AND id < %s", ["private", 5])
    with shop.connect("crossfeed") as admin, shop.connect("emea") as other:
        assert admin.execute(sql, [shape]).fetchall() == [("analyst", 4, 10, True)]
        assert other.execute(sql, [shape]).fetchall() == []
        admin.execute("SELECT pg_stat_statements_reset()")
        assert admin.execute(sql, [shape]).fetchall() == []


def test_status_page_and_metrics_have_shapes(shop):
    def read_page(path=""):
        response = urllib3.request(
            "GET", page_url + path, headers=urllib3.make_headers(basic_auth="analyst:x")
        )
        assert response.status == 200
        return response.data.decode()

    page_url = json.loads(shop.pipeline.run_command("status", "--json"))["page_url"]
    with shop.connect("crossfeed") as admin:
        admin.execute("SELECT pg_stat_statements_reset()")
        admin.execute(
            "SELECT sum(a.id * b.id % 7) FROM sales a, sales b WHERE a.region = b.region || 'private'"
        )
    wait_until(lambda: "WHERE a.region = b.region || $2" in read_page())
    metrics = read_page("metrics")
    assert (
        "crossfeed_query_seconds_bucket" in metrics and "crossfeed_query_shape_cpu_seconds_total{" in metrics
    )
    assert "private" not in metrics + read_page()


def test_row_filter_follows_a_dimension(shop):
    sql = "SELECT count(*), min(region), max(region) FROM sales"
    with shop.connect("emea") as connection:
        assert connection.execute(sql).fetchall() == [(1000, "EMEA", "EMEA")]
        shop.execute("UPDATE customers SET region = 'APAC' WHERE id = 3")
        connection.execute("SELECT crossfeed.wait_for('shop')")
        assert connection.execute(sql).fetchall() == [(900, "EMEA", "EMEA")]
        sql = "SELECT count(*), min(replace(region, 'EMEA', '1')::int) FROM sales WHERE "
        for condition in ("replace(region, 'EMEA', '1')::int = 1", "1 / (1 - id % 3) = 1"):
            assert connection.execute(sql + condition).fetchall() == [(900, 1)]
        for key in (3, 33, 63):
            assert connection.execute("SELECT * FROM sales WHERE id = %s", [key]).fetchall() == []
