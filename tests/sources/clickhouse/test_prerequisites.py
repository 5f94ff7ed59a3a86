import subprocess
import sys

import pytest

from crossfeed.model.errors import ConfigError, TransientError
from crossfeed.testbed.clickhouse import ClickHouseServer
from crossfeed.testbed.proxy import Proxy
from tests.sources.clickhouse.database import Database

pytestmark = [pytest.mark.integration, pytest.mark.slow]


def assert_refused(database, message, name="rates"):
    with pytest.raises(ConfigError, match=message) as raised:
        database.create_replica([name])
    assert raised.value.hint
    assert "secret" not in str(raised.value)


def test_unknown_table(database):
    database.create_rates(1)
    assert_refused(database, "(?s)'rate' does not exist.*tables are: rates", "rate")
    assert_refused(database, "'other.rates' does not exist", "other.rates")
    assert_refused(database, "too many parts", "a.b.rates")


def test_undeclared_table_and_missing_key_column(database):
    database.create_rates(1)
    database.declared_tables = {}
    assert_refused(database, r"\[sources.warehouse.tables.rates\] with primary_key")
    database.declared_tables = {"rates": {"primary_key": ["carrier"]}}
    assert_refused(database, "(?s)'carrier'.*does not exist.*id, rate, zone")


def test_view_is_refused(database):
    database.execute("CREATE VIEW rates AS SELECT 1 AS id")
    assert_refused(database, "engine View")


@pytest.mark.parametrize(
    ("old", "new", "message"),
    [
        ("%2Fsecret", "-wrong-secret", "Authentication failed"),
        ("%2Fsecret", "/secret", "not that of a ClickHouse HTTP interface"),
        ("http://", "tcp://", "not that of a ClickHouse HTTP interface"),
        ("/test_", "/?secret=", "unknown parameter"),
        ("/test_", "/?connect_timeout=x", "Invalid value"),
        ("/test_", "/missing_", "Database missing_.* does not exist"),
    ],
)
def test_wrong_url(database, old, new, message):
    database.url = database.url.replace(old, new)
    assert_refused(database, message)


def test_credentials_and_database_as_url_parameters(server, database):
    database.create_rates(3)
    parameters = f"user=testbed&password=testbed%2Fsecret&database={database.client.database}"
    database.url = f"clickhouse://127.0.0.1:{server.port}/?{parameters}"
    with database.follow() as replica:
        database.assert_replicated(replica)


def test_https_url_never_falls_back_to_plain_http(database):
    database.url = database.url.replace("http://", "https://") + "?connect_timeout=2"
    with pytest.raises(TransientError, match="HTTPS"):
        database.create_replica()


def test_unreachable_server(server, database):
    with Proxy(server.port) as proxy:
        proxy.cut()
        database.url = proxy.rewrite_url(database.url)
        with pytest.raises(TransientError) as raised:
            database.create_replica()
    assert "secret" not in str(raised.value)


def test_names_match_in_any_letter_case_and_database(database):
    database.execute("CREATE DATABASE Billing")
    database.create_rates(3, name="Billing.Rates")
    with database.follow(["billing.RATES"]) as replica:
        assert list(replica.tables) == ["Billing.Rates"]
        database.assert_replicated(replica)


@pytest.mark.parametrize("readonly", [1, 2])
def test_read_only_user(tmp_path, readonly):
    with ClickHouseServer(tmp_path) as server:
        Database(server.url).create_rates(10)
        server.stop()
        server.settings["readonly"] = readonly
        server.start()
        database = Database(server.url)
        if readonly == 1:
            assert_refused(database, "readonly setting is 0 or 2")
        else:
            with database.follow() as replica:
                database.assert_replicated(replica)


def test_missing_driver_names_the_extra():
    program = (
        "import sys; sys.modules['clickhouse_connect'] = None; import crossfeed.sources.clickhouse.source"
    )
    result = subprocess.run([sys.executable, "-c", program], capture_output=True, text=True)
    assert "ConfigError" in result.stderr
    assert "pip install '.[clickhouse]'" in result.stderr
