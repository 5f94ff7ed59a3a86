"""A connection pooler is refused before any of its server sessions is changed. A proxy is not."""

import psycopg
import pytest

from crossfeed.model.errors import ConfigError
from tests.cli.support import execute_sql, list_replication_objects, run_command, write_config
from tests.sources.postgres.database import create_postgres_source
from tests.sources.postgres.pgbouncer import PgBouncer
from tests.system.rebuild.support import ObservedPipeline

pytestmark = [pytest.mark.system, pytest.mark.slow]

# PgBouncer itself leaves any client's application_name to the next client that sends none.
SESSION_QUERY = "SELECT pg_backend_pid(), name, setting FROM pg_settings WHERE name <> 'application_name'"
VIEWS = {"ids": "SELECT id FROM erp.orders"}


@pytest.mark.parametrize("ignored_parameters", ["", "options"])
@pytest.mark.parametrize("pool_mode", ["session", "transaction"])
def test_connector_refuses_a_pooler_and_keeps_its_session_unchanged(
    tmp_path, orders, pool_mode, ignored_parameters
):
    settings = {"pool_mode": pool_mode, "ignore_startup_parameters": ignored_parameters}
    with PgBouncer(tmp_path, orders.url, server_reset_query="", **settings) as pooler:
        expected_session = execute_sql(pooler.url, SESSION_QUERY)
        with pytest.raises(ConfigError, match="connection pooler"):
            create_postgres_source(pooler.url).fetch_identity([])
        assert create_postgres_source(pooler.url).list_server_urls() == []
        assert execute_sql(pooler.url, SESSION_QUERY) == expected_session


def test_commands_name_the_pooler_and_change_nothing_behind_it(tmp_path, orders):
    def write_url(url):
        return write_config(tmp_path, {"erp": url}, VIEWS)

    with PgBouncer(tmp_path / "pooler", orders.url, pool_mode="transaction") as pooler:
        expected_session = execute_sql(pooler.url, SESSION_QUERY)
        for command in ("check", "explain"):
            result = run_command(command, write_url(pooler.url))
            assert execute_sql(pooler.url, SESSION_QUERY) == expected_session
            assert (result.returncode, "connection pooler" in result.stdout) == (2, True)
        with ObservedPipeline(path := write_url(orders.url), worker_count=1) as pipeline:
            pipeline.wait_for_status("ids", "fresh")
            expected_objects = list_replication_objects(orders.url)
            write_url(pooler.url)
            assert pipeline.reload()
            pipeline.wait_for_status("ids", "stale", "connection pooler")
            assert "connection pooler" in run_command("verify", path).stdout
            assert list_replication_objects(orders.url) == expected_objects
            write_url(orders.url)
            assert pipeline.reload()
            pipeline.wait_for_status("ids", "fresh")
            assert pipeline.read_generations("ids", "erp") == [1]
        assert "connection pooler" in run_command("drop", write_url(pooler.url), "--yes").stdout
        assert execute_sql(pooler.url, SESSION_QUERY) == expected_session
    assert run_command("drop", write_url(orders.url), "--yes").returncode == 0
    assert list_replication_objects(orders.url) == []


def test_proxy_that_only_replaces_the_cancellation_key_is_accepted(orders, monkeypatch):
    monkeypatch.setattr(psycopg.ConnectionInfo, "backend_pid", 1)  # What libpq gets from such a proxy.
    source = create_postgres_source(f"{orders.url}?options=-c%20work_mem%3D77MB")
    with source._connect() as connection:
        assert connection.query("SHOW work_mem") == [("77MB",)]
    with orders.replicate("orders", source=source) as replica:
        orders.execute("DELETE FROM orders WHERE id = 1")
        orders.assert_replicated(replica)


def test_pooler_that_reports_the_real_pid_is_refused(tmp_path, orders, monkeypatch):
    with PgBouncer(tmp_path, orders.url, pool_mode="transaction") as pooler:
        [(server_pid,)] = execute_sql(pooler.url, "SELECT pg_backend_pid()")
        monkeypatch.setattr(psycopg.ConnectionInfo, "backend_pid", server_pid)
        with pytest.raises(ConfigError, match="connection pooler"):
            create_postgres_source(pooler.url).fetch_identity([])
