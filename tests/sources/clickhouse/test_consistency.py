"""Keys that are equal in a mirror, and tables that change while a poll reads them."""

import pytest

from crossfeed.model.errors import DataError, TransientError
from crossfeed.sources.clickhouse.diff import TableDiff
from crossfeed.sources.clickhouse.queries import TableQueries
from crossfeed.testbed.clickhouse import ClickHouseServer
from tests.sources.checksum_checks import assert_nothing_is_fetched, read_table
from tests.sources.clickhouse.database import Database

pytestmark = [pytest.mark.integration, pytest.mark.slow]


@pytest.mark.parametrize("column_type", ["Float32", "Nullable(Float64)"])
@pytest.mark.parametrize("key", ["0.0", "nan"])
def test_equal_float_keys_are_duplicates(database, column_type, key):
    database.execute(
        f"CREATE TABLE rates (id {column_type}, rate Int8) ENGINE MergeTree ORDER BY rate",
        "INSERT INTO rates SELECT number + 1, 0 FROM numbers(5000)",
        f"INSERT INTO rates SELECT toFloat64({key}), 1",
    )
    with database.follow() as replica:
        database.execute("INSERT INTO rates SELECT -id, 2 FROM rates WHERE rate = 1")
        with pytest.raises(DataError, match="2 rows with the primary key"):
            replica.catch_up()
        database.execute("ALTER TABLE rates DELETE WHERE rate = 1")
        source, table = replica.source, replica.tables["rates"]
        assert_nothing_is_fetched(source, table, read_table(source, table))


def test_write_between_the_scans_of_a_memory_table_is_an_error_of_only_that_table(database, monkeypatch):
    build_row_query = TableQueries._build_row_query
    database.create_joined_tables("Memory")
    with database.follow(["constant", "rates"]) as replica:
        database.execute("INSERT INTO rates (id) VALUES (1), (2)")
        with monkeypatch.context() as patch:  # The row scan precedes the insert of one key.
            patch.setattr(
                TableQueries,
                "_build_row_query",
                lambda *arguments: f"{build_row_query(*arguments)} AND id < 2",
            )
            assert list(replica.session.read_log(1).table_errors) == ["rates"]
        replica.catch_up()
        assert len(replica.rows["rates"]) == 3


def test_limit_in_the_users_profile_does_not_shorten_a_scan(tmp_path):
    with ClickHouseServer(tmp_path, {"max_rows_to_read": 150_000, "read_overflow_mode": "break"}) as server:
        database = Database(server.url)
        database.create_rates(1000)
        with database.follow() as replica:
            database.execute(
                "INSERT INTO rates (id) SELECT * FROM numbers(1000, 400000) SETTINGS max_rows_to_read = 0"
            )
            with pytest.raises(TransientError, match="max_rows_to_read"):
                replica.catch_up()


def test_tables_that_change_in_every_pass_store_only_an_update(database, monkeypatch):
    keys, read_changes = list(range(0, 2000, 50)), TableDiff.read_changes

    def write_then_read(diff):
        if keys:
            key, name = keys.pop(len(keys) // 2), diff._table.name
            database.execute(
                f"ALTER TABLE {name} UPDATE rate = rate + 1 WHERE id IN (3, {key}, 1999)",
                f"ALTER TABLE {name} DELETE WHERE id = {key + 1}",
            )
        yield from read_changes(diff)

    for name in ("rates", "zones"):
        database.create_rates(2000, name=name)
    with database.follow(["rates", "zones"]) as replica:
        state_count = len(replica.state)
        with monkeypatch.context() as patch:
            patch.setattr(TableDiff, "read_changes", write_then_read)
            replica.catch_up()
        assert len(replica.state) > state_count
        replica.reopen()
        database.assert_replicated(replica)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="one query scans all tables of the source")
def test_limit_that_allows_each_diff_holds_no_join(tmp_path):
    with ClickHouseServer(tmp_path, {"max_rows_to_read": 150_000}) as server:
        database, names = Database(server.url), ["fuel", "rates", "tolls", "zones"]
        for name in names:
            database.create_rates(50_000, name=name)
        with database.create_replica(names) as replica:
            error_keys = replica.session.read_log(1).table_errors.keys()
        assert not error_keys
