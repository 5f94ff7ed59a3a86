"""A start that cannot succeed gives one error with its cause and fix, and changes no source."""

import socket

import pytest

from crossfeed.testbed.servers import PostgresServer
from crossfeed.testbed.servers.ports import PortReservation
from tests.cli.support import execute_sql, list_replication_objects, run_command, write_config

pytestmark = [pytest.mark.system, pytest.mark.slow]

VALID_VIEW = {"valid": "SELECT id FROM erp.orders"}


def assert_refused(config_path, source_urls, cause, fix):
    result = run_command("run", config_path, "--listen", "127.0.0.1:0")
    assert result.returncode != 0
    [error_line, fix_line] = result.stdout.splitlines()
    assert error_line.startswith("Error: ")
    assert cause in error_line
    assert fix in fix_line
    for url in source_urls:
        assert list_replication_objects(url) == []


@pytest.mark.parametrize(
    ("sql", "cause", "fix"),
    [
        ("SELECT id FROM erp.ordrs", "table 'ordrs' does not exist", "Did you mean orders?"),
        ("SELECT amont FROM erp.orders", "amont", "amount"),
        ("SELECT body FROM erp.notes", "'notes' has no primary key", "ADD PRIMARY KEY"),
        ("SELECT id FROM erp.orders LIMIT 1", "LIMIT", "Rewrite the view without it"),
    ],
    ids=["missing-table", "missing-column", "missing-primary-key", "unsupported-sql"],
)
def test_invalid_view_beside_a_valid_one(tmp_path, create_database, sql, cause, fix):
    url = create_database()
    assert_refused(write_config(tmp_path, {"erp": url}, VALID_VIEW | {"invalid": sql}), [url], cause, fix)


def test_wrong_config_key(tmp_path, create_database):
    url = create_database()
    config_path = write_config(tmp_path, {"erp": url}, VALID_VIEW)
    config_path.write_text(config_path.read_text().replace("urls =", "url ="))
    assert_refused(config_path, [url], "unknown key sources.erp.url", "Did you mean 'urls'?")


def test_unreachable_source_beside_a_reachable_one(tmp_path, create_database):
    url, closed_port = create_database(), PortReservation()
    sources = {"erp": url, "down": f"postgresql://user@127.0.0.1:{closed_port.port}/db"}
    config_path = write_config(tmp_path, sources, VALID_VIEW | {"other": "SELECT id FROM down.orders"})
    assert_refused(config_path, [url], "source 'down': cannot connect", "host and port")


def test_wal_level_is_not_logical(tmp_path, create_database):
    url = create_database()
    with PostgresServer(tmp_path / "postgres", {"wal_level": "replica"}) as server:
        execute_sql(server.url, "CREATE TABLE orders (id int PRIMARY KEY)")
        views = VALID_VIEW | {"other": "SELECT id FROM old.orders"}
        config_path = write_config(tmp_path, {"erp": url, "old": server.url}, views)
        assert_refused(config_path, [url, server.url], "wal_level is 'replica'", "SET wal_level = logical")


def test_monitoring_address_is_in_use(tmp_path, create_database):
    url = create_database()
    with socket.create_server(("127.0.0.1", 0)) as listener:
        settings = (
            f'[storage]\nurl = "./data"\n[monitoring]\nlisten = "127.0.0.1:{listener.getsockname()[1]}"'
        )
        config_path = write_config(tmp_path, {"erp": url}, VALID_VIEW, settings)
        assert_refused(config_path, [url], "Address already in use", "monitoring.listen")
