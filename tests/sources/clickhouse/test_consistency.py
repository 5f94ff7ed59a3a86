"""Keys that are equal in a mirror, and tables that change while a poll reads them."""

import itertools
from contextlib import closing
from functools import partial

import numpy as np
import pytest

from crossfeed.model.errors import DataError, TransientError
from crossfeed.sources.base import list_pair_keys
from crossfeed.sources.clickhouse.client import Client
from crossfeed.sources.clickhouse.combined_diff import (
    build_combined_query,
    is_at_common_moment,
    select_batches,
)
from crossfeed.sources.clickhouse.diff import TableDiff
from crossfeed.sources.clickhouse.queries import TableQueries
from crossfeed.testbed.clickhouse import ClickHouseServer
from tests.background import run_repeatedly
from tests.sources.checksum_checks import assert_nothing_is_fetched, read_table
from tests.sources.clickhouse.database import Database
from tests.waiting import wait_until

MERGE_TREE = "MergeTree ORDER BY id SETTINGS enable_block_number_column = 1, enable_block_offset_column = 1"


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


def insert_between_reads(database, monkeypatch, write_count):
    """Each key is inserted into `rates` before `zones`, and both come between the reads of these tables."""
    keys, read_changes = list(range(1, write_count + 1)), TableDiff.read_changes

    def read_then_write(diff):
        yield from read_changes(diff)
        if keys and diff._table.name == "rates":
            key = keys.pop()
            database.execute(*(f"INSERT INTO {name} (id) VALUES ({key})" for name in ("rates", "zones")))

    monkeypatch.setattr(TableDiff, "read_changes", read_then_write)


def create_tables(database, engine):
    database.create_rates(1, name="constant")
    for name in ("rates", "zones"):
        database.declared_tables[name] = {"primary_key": ["id"]}
        database.execute(f"CREATE TABLE {name} ENGINE {engine} AS SELECT * FROM constant")


@pytest.mark.parametrize(
    ("write_count", "engine"),
    [(1, MERGE_TREE), (2, MERGE_TREE), (100, MERGE_TREE), (100, "Memory"), (2, "Log")],
)
def test_poll_has_table_states_that_coexisted(database, monkeypatch, write_count, engine):
    create_tables(database, engine)
    with database.follow(["rates", "zones"]) as replica:
        insert_between_reads(database, monkeypatch, write_count)
        replica.read_until(lambda: len(replica.rows["zones"]) > 1)
        assert replica.rows["zones"].keys() <= replica.rows["rates"].keys()
        replica.reopen()
        database.assert_replicated(replica)


def test_states_that_may_not_have_coexisted_are_an_error_of_only_their_pair(database, monkeypatch):
    create_tables(database, "Log")
    with database.follow(["constant", "rates", "zones"]) as replica:
        with monkeypatch.context() as patch:
            insert_between_reads(database, patch, 100)
            assert replica.session.read_log(1).table_errors.keys() == list_pair_keys(["zones", "rates"])
        assert not replica.session.read_log(1).table_errors


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the server has no snapshot of two tables")
def test_tables_whose_writes_never_pause_hold_no_view(database, monkeypatch):
    create_tables(database, "Log")
    with database.follow(["rates", "zones"]) as replica:
        insert_between_reads(database, monkeypatch, 100)
        assert not replica.session.read_log(1).table_errors


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="equal rows in two reads count as unchanged")
def test_poll_has_states_that_coexisted_although_a_table_changes_back(database, monkeypatch):
    """`rates` has the key 1 only while `zones` has it."""

    def read_between_writes(diff):
        names = ["zones", "rates"] if diff._table.name == "rates" else []
        database.execute(*(f"INSERT INTO {name} (id) VALUES (1)" for name in names))
        yield from read_changes(diff)
        database.execute(*(f"ALTER TABLE {name} DELETE WHERE id = 1" for name in reversed(names)))

    read_changes = TableDiff.read_changes
    create_tables(database, MERGE_TREE)
    with database.follow(["rates", "zones"]) as replica:
        monkeypatch.setattr(TableDiff, "read_changes", read_between_writes)
        replica.catch_up()
        assert replica.rows["rates"].keys() <= replica.rows["zones"].keys()


def test_write_between_the_scans_of_a_memory_table_is_an_error_of_only_that_table(database, monkeypatch):
    build_row_query = TableQueries._build_row_query
    create_tables(database, "Memory")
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


@pytest.mark.parametrize(
    ("statement", "engine"),
    [
        ("INSERT INTO {} (id, rate) VALUES ({}, 1)", MERGE_TREE),
        ("INSERT INTO {} (id, rate) VALUES ({}, 1)", "Memory"),
        ("ALTER TABLE {} UPDATE rate = {} WHERE true", MERGE_TREE),
        ("UPDATE {} SET rate = {} WHERE true", MERGE_TREE),
    ],
)
def test_combined_diff_detects_writes_between_its_snapshots(database, statement, engine):
    """Each write reaches `rates` first, and the server waits before each snapshot of a MergeTree table."""
    write_numbers = itertools.count(1)

    def write_tables():
        number = next(write_numbers)
        database.execute(*(statement.format(name, number) for name in ("rates", "zones")))

    create_tables(database, engine)
    source = database.create_source()
    with closing(Client(source.context)) as client:
        tables = [source.describe_table([name]).schema for name in ("constant", "rates", "zones")]

        def list_aligned_indexes():
            diffs = [TableDiff(client, table, None, np.empty(0, np.uint64)) for table in tables]
            query = build_combined_query(diffs)
            query = f"SELECT * FROM ({query}) SETTINGS merge_tree_storage_snapshot_sleep_ms = 100"
            with client.spool_result(query) as result:
                for index, diff in enumerate(diffs):
                    list(diff.apply_result(partial(select_batches, result, index, diff.result_names)))
                return [index for index in range(3) if is_at_common_moment(result, diffs, index)]

        with run_repeatedly(write_tables, 0.01):
            wait_until(lambda: list_aligned_indexes() == [0])
        assert list_aligned_indexes() == [0, 1, 2]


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
