"""Definitions and transactions that are valid, and that no view depends on."""

import tracemalloc

import pytest

from crossfeed.model.errors import ConfigError, LogGapError, TransientError

pytestmark = [pytest.mark.integration, pytest.mark.slow]


@pytest.mark.xfail(strict=True, raises=TransientError, reason="SHOW CREATE TABLE is decoded as UTF-8")
def test_definition_that_is_not_utf8_is_read(database):
    definition = (
        "binary(2) DEFAULT 0xE941"
        if database.is_mariadb
        else "varchar(2) CHARACTER SET latin1 CHECK (flags <> _latin1 X'E9')"
    )
    database.execute(f"CREATE TABLE items (id int PRIMARY KEY, flags {definition})")
    with database.open_replica("items", columns=["id"]) as replica:
        replica.backfill()
        database.execute("INSERT INTO items (id) VALUES (1)")
        database.assert_matches(replica)


@pytest.mark.xfail(strict=True, raises=LogGapError, reason="a table map with the old type is rejected")
def test_unread_column_in_the_old_time_format_causes_no_gap(database):
    if not database.is_mariadb:
        pytest.skip("only MariaDB can create that format")
    database.execute(
        "SET GLOBAL mysql56_temporal_format = 0",
        "CREATE TABLE items (id int PRIMARY KEY, created_at datetime DEFAULT now())",
        "SET GLOBAL mysql56_temporal_format = 1",
    )
    with database.open_replica("items", columns=["id"]) as replica:
        replica.backfill()
        database.execute("INSERT INTO items (id) VALUES (1)")
        database.assert_matches(replica)


@pytest.mark.parametrize(
    "option", ["AUTOEXTEND_SIZE = 4M", "STORAGE DISK", "COMMENT 'WITH SYSTEM VERSIONING'"]
)
def test_innodb_table_with_a_harmless_option_is_accepted(database, option):
    if database.is_mariadb and not option.startswith("COMMENT"):
        pytest.skip("only MySQL keeps that option")
    database.execute(f"CREATE TABLE items (id int PRIMARY KEY) {option}")
    database.source.check_prerequisites([database.source.describe_table(["items"]).schema])


def test_system_versioned_table_with_a_comment_is_refused(database):
    if not database.is_mariadb:
        pytest.skip("only MariaDB has such tables")
    database.execute(r"CREATE TABLE items (id int PRIMARY KEY) COMMENT 'it''s\n\\' WITH SYSTEM VERSIONING")
    with pytest.raises(ConfigError, match="not a plain InnoDB table"):
        database.source.describe_table(["items"])


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a payload is decompressed whole")
def test_compressed_transaction_of_another_table_is_read_in_parts(database):
    if database.is_mariadb:
        pytest.skip("MariaDB compresses single events")
    database.execute(
        "CREATE TABLE items (id int PRIMARY KEY)",
        "CREATE TABLE documents (id int PRIMARY KEY, revision int, body mediumtext)",
        "INSERT INTO documents VALUES (1, 0, repeat('x', 1000000))",
    )
    with database.open_replica("items") as replica:
        replica.backfill()
        tracemalloc.start()
        try:
            updates = ["UPDATE documents SET revision = revision + 1"] * 70
            database.execute("SET binlog_transaction_compression = 1", "BEGIN", *updates, "COMMIT")
            replica.catch_up()
            peak_size = tracemalloc.get_traced_memory()[1]
        finally:
            tracemalloc.stop()
    assert peak_size < 128 << 20, "twice the size of a batch"
