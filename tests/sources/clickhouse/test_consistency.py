"""Keys that are equal in a mirror, and tables that change while a poll reads them."""

import pytest

from crossfeed.model.errors import DataError, TransientError
from crossfeed.sources.clickhouse.diff import TableDiff
from crossfeed.testbed.clickhouse import ClickHouseServer
from tests.sources.checksum_checks import assert_nothing_is_fetched, read_table
from tests.sources.clickhouse.database import Database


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


@pytest.mark.parametrize(
    "write_count",
    [
        1,
        2,
        pytest.param(100, marks=pytest.mark.xfail(strict=True, reason="there is no snapshot of two tables")),
    ],
)
def test_poll_has_table_states_that_coexisted(database, monkeypatch, write_count):
    """Each key is inserted into `rates` before `zones`, and both come between the reads of these tables."""
    keys, read_changes = list(range(1, write_count + 1)), TableDiff.read_changes

    def read_then_write(diff):
        yield from read_changes(diff)
        if keys and diff._table.name == "rates":
            key = keys.pop()
            database.execute(*(f"INSERT INTO {name} (id) VALUES ({key})" for name in ("rates", "zones")))

    database.create_rates(1)
    database.create_rates(1, name="zones")
    with database.follow(["rates", "zones"]) as replica:
        monkeypatch.setattr(TableDiff, "read_changes", read_then_write)
        replica.read_until(lambda: len(replica.rows["zones"]) > 1)
        assert replica.rows["zones"].keys() <= replica.rows["rates"].keys()
        replica.reopen()
        database.assert_replicated(replica)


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
