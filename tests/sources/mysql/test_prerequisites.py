"""Each refusal has a fix, after which capture works."""

import re

import pytest

from crossfeed.model.errors import ConfigError, TransientError
from tests.sources.mysql.database import GTID_SETTINGS, Database, build_server, read_events

pytestmark = [pytest.mark.integration, pytest.mark.slow]


def check_source(source):
    table = source.describe_table(["items"]).schema
    source.check_prerequisites([table])
    source.check_log_access()


def test_printed_grants_are_enough(database):
    database.execute("CREATE TABLE items (id int PRIMARY KEY)", "CREATE USER reader IDENTIFIED BY 'p@ss/é'")
    database.execute(f"GRANT INSERT ON {database.name}.* TO reader")
    database.source = database.create_source(database.url.replace("root", "reader:p%40ss%2F%C3%A9"))
    for _ in range(3):
        try:
            check_source(database.source)
        except ConfigError as error:
            database.execute(*re.findall(r"GRANT [^;]+", error.hint))
    with database.open_replica("items") as replica:
        replica.backfill()
        database.execute("INSERT INTO items VALUES (1)")
        database.assert_matches(replica)


@pytest.mark.parametrize(("name", "value"), [("binlog_format", "MIXED"), ("binlog_row_image", "NOBLOB")])
def test_setting_is_refused_and_holds_the_tables_until_its_fix(database, name, value):
    database.execute("CREATE TABLE items (id int PRIMARY KEY)", f"SET GLOBAL {name} = '{value}'")
    with database.open_replica("items") as replica:
        assert name in read_events(replica)[1]["items"]
        with pytest.raises(ConfigError, match=name) as error:
            check_source(database.source)
        database.execute(re.search(r"SET [^;]+", error.value.hint)[0])
        replica.reopen()
        assert read_events(replica) == ({}, {})


@pytest.mark.parametrize(
    ("definition", "cause"),
    [
        ("(id int, UNIQUE (id))", "no primary key"),
        ("(id int PRIMARY KEY) ENGINE MyISAM", "InnoDB"),
        (
            "(id int PRIMARY KEY, `a``,b` int, FOREIGN KEY (`a``,b`) REFERENCES parents (id) ON UPDATE "
            "CASCADE)",
            "UPDATE",
        ),
        (
            "(id int PRIMARY KEY, p int, FOREIGN KEY (p) REFERENCES parents (id) ON DELETE SET NULL)",
            "SET NULL",
        ),
    ],
)
def test_table_is_refused(database, definition, cause):
    database.execute("CREATE TABLE parents (id int PRIMARY KEY)", f"CREATE TABLE items {definition}")
    with pytest.raises(ConfigError, match=cause) as error:
        check_source(database.source)
    assert error.value.hint


def test_unique_index_serves_as_the_key(database):
    database.execute("CREATE TABLE items (a int UNIQUE, b int NOT NULL, c int NOT NULL, UNIQUE pair (c, b))")
    with database.open_replica("items") as replica:
        assert replica.tables["items"].primary_key == ("c", "b")
        replica.backfill()
        database.execute("DROP INDEX pair ON items")
        assert "no primary key" in read_events(replica)[1]["items"]


@pytest.mark.parametrize(
    "url", ["mysql://user:secret@127.0.0.1", "mysql://user:sec/ret@127.0.0.1/db?x=secret"]
)
def test_malformed_url_is_not_quoted(database, url):
    with pytest.raises(ConfigError) as error:
        database.create_source(url).describe_table(["items"])
    assert "sec" not in str(error.value)


def test_certificate_is_verified_unless_the_host_is_loopback(database):
    """The resolver reads 127.1 as 127.0.0.1, but it is no spelling that Crossfeed takes for loopback."""
    url = database.url.replace("127.0.0.1", "127.1")
    with pytest.raises(ConfigError, match=r"CERTIFICATE_VERIFY_FAILED|SSL is required") as error:
        database.create_source(url).fetch_time()
    assert database.create_source(
        f"{url}?{re.search(r'ssl_mode=preferred', error.value.hint)[0]}"
    ).fetch_time()
    assert database.source.fetch_time()


def test_newest_mysql_logs_cascades(tmp_path):
    with build_server("9", tmp_path, GTID_SETTINGS) as server:
        database = Database(server)
        database.execute(
            "CREATE TABLE parents (id int PRIMARY KEY)",
            "CREATE TABLE items (id int PRIMARY KEY, p int, FOREIGN KEY (p) REFERENCES parents (id) "
            "ON DELETE CASCADE ON UPDATE CASCADE)",
            "INSERT INTO parents VALUES (1), (2)",
            "INSERT INTO items VALUES (1, 1), (2, 2)",
        )
        with database.open_replica("items") as replica:
            replica.backfill()
            database.execute("DELETE FROM parents WHERE id = 1", "UPDATE parents SET id = 3")
            database.assert_matches(replica)
            server.stop()
            server.settings["innodb_native_foreign_keys"] = "ON"
            server.start()
            replica.reopen()
            assert "CASCADE" in read_events(replica)[1]["items"]
    with pytest.raises(TransientError):
        check_source(database.source)
