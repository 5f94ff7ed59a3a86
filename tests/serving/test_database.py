"""Versions, atomicity and compaction, as a SQL client sees them."""

import itertools
import math
import random
import threading
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime

import numpy as np
import psycopg
import pyarrow as pa
import pytest

from crossfeed.model.errors import ConfigError, DataError, TransientError
from crossfeed.model.schema import Column
from crossfeed.model.types import get_arrow_type
from crossfeed.serving.store.tables import SMALL_TABLE_ROW_COUNT, TableDelta
from tests.serving.gateway import (
    apply_delta,
    build_keys,
    build_status,
    fetch_count,
    load_view,
    replace_view,
    wait_until,
)

VALUE_COLUMNS = [Column("value", "BIGINT")]


def build_rows(first_keys, second_keys, values):
    return build_keys(first_keys, second_keys).append_column("value", pa.array(values, pa.int64()))


def fetch_version(connection, name="freight"):
    return connection.execute(
        "SELECT version FROM crossfeed.positions WHERE view_name = %s", [name]
    ).fetchone()[0]


def test_positions_have_the_contract_columns_and_a_live_lag(gateway):
    gateway.database.set_status(build_status(version=7, complete_at=1000.0, status="lagging"))
    with gateway.connect(autocommit=False) as connection:
        cursor = connection.execute("SELECT * FROM crossfeed.positions")
        assert [column.name for column in cursor.description] == [
            *("view_name", "version", "source", "shard", "generation", "position", "lag_seconds", "status")
        ]
        [(*fields, lag_seconds, status)] = cursor.fetchall()
        assert (fields, status) == (["freight", 7, "erp", 0, 1, "0/7"], "lagging")
        later_lag_seconds = connection.execute("SELECT lag_seconds FROM crossfeed.positions").fetchone()[0]
        assert 1e9 < lag_seconds < later_lag_seconds


def test_backfilling_view_fails_with_its_progress_and_has_no_positions(gateway):
    gateway.database.set_status(build_status("new", None, "3 of 8 chunks"))
    with gateway.connect() as connection:
        with pytest.raises(
            psycopg.errors.ObjectNotInPrerequisiteState, match="still backfilling: 3 of 8 chunks"
        ):
            connection.execute("SELECT * FROM new")
        assert connection.execute("SELECT view_name FROM crossfeed.positions").fetchall() == [("freight",)]
        row = connection.execute(
            "SELECT status, message FROM crossfeed.views WHERE view_name = 'new'"
        ).fetchone()
        assert row == ("backfilling", "3 of 8 chunks")


def test_stale_source_adds_a_warning(gateway):
    warnings = []
    with gateway.connect() as connection:
        connection.add_notice_handler(
            lambda notice: warnings.append((notice.severity, notice.message_primary))
        )
        fetch_count(connection)
        assert not warnings
        gateway.database.set_status(build_status(status="stale", shard_message="connection refused"))
        assert fetch_count(connection) == 1000
        [(severity, message)] = warnings
        assert severity == "WARNING"
        assert all(text in message for text in ('source "erp"', "seconds behind", "connection refused"))
        assert connection.execute("SELECT message FROM crossfeed.shards").fetchone() == (
            "connection refused",
        )
        assert connection.execute("SELECT status FROM crossfeed.views").fetchone() == ("stale",)


@pytest.mark.parametrize("first_read", [fetch_version, fetch_count])
@pytest.mark.parametrize("change", ["delta", "status", "replace", "remove"])
def test_transaction_keeps_its_version(gateway, first_read, change):
    database = gateway.database
    with gateway.connect(autocommit=False) as connection:
        first_read(connection)
        match change:
            case "delta":
                apply_delta(database, build_status(version=2), build_keys([1, 2]), [])
            case "status":
                database.set_status(build_status(version=2))
            case "replace":
                load_view(database, "freight", "SELECT 'other' AS columns", version=2)
            case "remove":
                database.remove_view("freight")
        assert (fetch_version(connection), fetch_count(connection)) == (1, 1000)
        assert len(connection.execute("SELECT * FROM freight").description) == 4
        connection.commit()
        if change == "remove":
            with pytest.raises(psycopg.errors.UndefinedTable):
                fetch_count(connection)
        else:
            expected_count = {"delta": 998, "status": 1000, "replace": 1}[change]
            assert (fetch_version(connection), fetch_count(connection)) == (2, expected_count)


def test_concurrent_readers_see_rows_and_positions_of_one_rising_version(gateway):
    database = gateway.database
    replace_view(database, build_status("counter", 0), VALUE_COLUMNS, 2, [build_rows([0], [0], [0])])
    returned_versions = [0]
    is_finished = threading.Event()

    def read_versions(order):
        with gateway.connect(autocommit=False) as connection:
            reads = [
                lambda: fetch_version(connection, "counter"),
                lambda: connection.execute("FROM counter").fetchone()[0],
            ]
            while not is_finished.is_set():
                earlier_version = max(returned_versions)
                version, value = [read() for read in reads[::order]][::order]
                connection.commit()
                assert value == version // 2 * 2 and version >= earlier_version
                returned_versions.append(version)

    with ThreadPoolExecutor() as pool:
        readers = [pool.submit(read_versions, order) for order in (1, -1, 1)]
        version = 0
        while len(returned_versions) < 200 and not any(reader.done() for reader in readers):
            version += 2
            apply_delta(
                database, build_status("counter", version), build_keys([0]), [build_rows([0], [0], [version])]
            )
            database.set_status(build_status("counter", version + 1))
        is_finished.set()
        for reader in readers:
            reader.result()


def test_random_deltas_match_a_dictionary(gateway):
    generator = random.Random(1)
    first_keys = [-(2**63), -1, 0, 1, 2**32, 2**62, 2**63 - 1]
    all_keys = [(first, second) for first in first_keys for second in (-(2**63), 0, 5)]
    expected = {}
    replace_view(gateway.database, build_status("numbers"), VALUE_COLUMNS, 2, [])
    with gateway.connect() as connection:
        for version in range(2, 40):
            deleted = generator.choices(all_keys, k=generator.randint(0, 8))
            expected = {key: value for key, value in expected.items() if key not in deleted}
            inserted = {
                key: generator.randrange(10**9)
                for key in generator.sample(all_keys, 5)
                if key not in expected
            }
            expected |= inserted
            batches = [build_rows([first], [second], [value]) for (first, second), value in inserted.items()]
            keys = build_keys([key[0] for key in deleted], [key[1] for key in deleted])
            apply_delta(gateway.database, build_status("numbers", version), keys, batches)
            assert sorted(value for (value,) in connection.execute("FROM numbers")) == sorted(
                expected.values()
            )


def test_failed_write_changes_nothing(gateway):
    def yield_then_fail():
        yield build_rows([5], [5], [5])
        raise TransientError("the store is unavailable")

    database = gateway.database
    replace_view(database, build_status("numbers"), VALUE_COLUMNS, 2, [build_rows([1], [1], [1])])
    with pytest.raises(TransientError):
        deltas = (TableDelta(build_keys([1], [1]), [rows]) for rows in yield_then_fail())
        database.apply_deltas(build_status("numbers", 2), deltas)
    with pytest.raises(TransientError):
        replace_view(database, build_status("numbers", 2), VALUE_COLUMNS, 2, yield_then_fail())
    with pytest.raises(DataError):
        rows = build_keys([1]).append_column("id", pa.array(["not a UUID"]))
        replace_view(database, build_status("numbers", 2), [Column("id", "UUID")], 2, [rows])
    with gateway.connect() as connection:
        assert (fetch_version(connection, "numbers"), connection.execute("FROM numbers").fetchall()) == (
            1,
            [(1,)],
        )
        apply_delta(database, build_status("numbers", 2), build_keys([1], [1]), [])
        assert connection.execute("FROM numbers").fetchall() == []


def test_view_names_that_differ_only_in_case_are_refused(gateway):
    with pytest.raises(ConfigError, match="differ only in case"):
        load_view(gateway.database, "Freight", "SELECT 1")


def test_compaction_under_writes_keeps_new_rows_and_old_snapshots(gateway):
    database = gateway.database
    generator = np.random.default_rng(1)
    keys = np.arange(1_200_000)
    values = keys.copy()
    replace_view(
        database, build_status("numbers"), VALUE_COLUMNS, 2, [build_rows(keys // 2, keys % 2, values)]
    )
    first_table = database.get_latest_views()["numbers"].table

    def replace_rows(row_count):
        changed = generator.choice(keys, row_count, replace=False)
        values[changed] = generator.integers(0, 10**9, row_count)
        rows = build_rows(changed // 2, changed % 2, values[changed])
        apply_delta(database, build_status("numbers", 2), rows.select([0, 1]), [rows])
        return database.get_latest_views()["numbers"].table is not first_table

    sql = "SELECT count(*), sum(value) FROM numbers"
    # The open transaction keeps DuckDB's checkpoints from reclaiming any row.
    with gateway.connect(autocommit=False) as connection:
        old_totals = connection.execute(sql).fetchone()
        replace_rows(1_000_000)
        replace_rows(1_000_000)
        wait_until(lambda: replace_rows(1000))
        assert connection.execute(sql).fetchone() == old_totals
        connection.commit()
        assert connection.execute(sql).fetchone() == (len(keys), int(values.sum()))


def test_open_transaction_does_not_keep_new_rows_from_being_checkpointed(gateway, monkeypatch):
    monkeypatch.setattr("crossfeed.serving.store.maintenance._CHECKPOINT_BYTES", 1)
    database, keys = gateway.database, np.arange(SMALL_TABLE_ROW_COUNT)
    replace_view(database, build_status("numbers"), VALUE_COLUMNS, 2, [build_rows(keys, keys, keys)])
    table = database.get_latest_views()["numbers"].table
    sql = (
        f"SELECT sum(count) FROM pragma_storage_info('{table.name}') WHERE persistent AND column_path = '[0]'"
    )
    with gateway.connect(autocommit=False) as connection, database.open_cursor() as cursor:
        fetch_count(connection)
        while (cursor.execute(sql).fetchall()[0][0] or 0) <= len(keys):
            apply_delta(database, build_status("numbers"), build_keys([1], [1]), [build_rows([1], [1], [1])])
        assert connection.execute("SELECT count(*) FROM numbers").fetchone() == (len(keys),)


def test_unconfirmed_version_is_an_error_and_is_asked_once_per_transaction(gateway):
    outcomes = [TransientError("the coordinator is unreachable"), None]

    async def confirm_version():
        if error := outcomes.pop(0):
            raise error
        gateway.database.set_status(build_status(version=9))

    gateway.confirm_version = confirm_version
    with gateway.connect() as connection:
        with pytest.raises(psycopg.errors.CannotConnectNow, match="coordinator is unreachable"):
            fetch_count(connection)
        with connection.transaction():
            assert (fetch_version(connection), fetch_count(connection)) == (9, 1000)


@pytest.mark.parametrize(
    ("earlier", "later"),
    [("0/FF", "1/0"), ("17.9", "17.10"), (f"{'a' * 40}:99", f"{'a' * 40}:100"), ("9", "10")],
)
def test_wait_for_returns_once_the_position_is_served(gateway, earlier, later):
    gateway.database.set_status(build_status(position=earlier))
    with gateway.connect(autocommit=False) as connection, ThreadPoolExecutor() as pool:
        connection.execute("SET statement_timeout = 100")
        with pytest.raises(psycopg.errors.QueryCanceled):
            connection.execute("SELECT crossfeed.wait_for('erp', %s)", [later])
        connection.rollback()
        waiter = pool.submit(connection.execute, "SELECT crossfeed.wait_for('erp', %s)", [later])
        apply_delta(gateway.database, build_status(version=2, position=later), build_keys([1]), [])
        assert waiter.result().fetchone() == (True,)
        assert fetch_count(connection) == 999


def test_wait_for_without_a_position_waits_for_the_time_of_the_call(gateway):
    with gateway.connect() as connection, ThreadPoolExecutor() as pool:
        with pytest.raises(psycopg.errors.QueryCanceled):
            connection.execute("SET LOCAL statement_timeout = 100; SELECT crossfeed.wait_for('erp')")
        waiter = pool.submit(connection.execute, "SELECT crossfeed.wait_for('erp', view_name => 'freight')")
        wait_until(lambda: gateway.database.set_status(build_status()) or waiter.done())
        assert waiter.result().fetchone() == (True,)


@pytest.mark.parametrize(
    ("sql", "message"),
    [
        ("SELECT crossfeed.wait_for('crm', '1')", "no row of crossfeed.positions"),
        ("SELECT crossfeed.wait_for('erp', '17.5')", "cannot be compared"),
        ("SELECT crossfeed.wait_for('erp', '0/1'), count(*) FROM freight", "a statement of its own"),
        ("SELECT count(*) FROM freight; SELECT crossfeed.wait_for('erp', '0/2')", "already read an earlier"),
    ],
)
def test_wait_for_that_cannot_succeed_fails_at_once(connection, sql, message):
    with pytest.raises(psycopg.Error, match=message):
        connection.execute(sql)


def test_overlays_stay_exact_through_rewrites_and_folding(gateway):
    generator, database = random.Random(1), gateway.database
    columns = [Column("id", "BIGINT"), Column("tier", "VARCHAR"), Column("rates", "DOUBLE[]")]
    dimensions = [dict.fromkeys(range(4), "first"), dict.fromkeys(range(4), "[1.5]")]
    references = {}

    def build_view_rows(keys):
        rows = [
            (key, key, dimensions[0][a], dimensions[1][b], a, b) for key in keys for a, b in [references[key]]
        ]
        return [pa.table(list(map(list, zip(*rows, strict=True))), list("abcdef"))] if rows else []

    replace_view(database, build_status("joined"), columns, 1, [], overlay_columns=((1,), (2,)))
    tables = set()
    with gateway.connect() as connection:
        for version in itertools.count(2):
            overlay, reference = generator.randrange(2), generator.randrange(4)
            value = dimensions[overlay][reference] = generator.choice([None, "[]", f"[{version}.0]"])
            changed, patches = {generator.randrange(30)}, []
            if generator.random() < 0.6:
                values = pa.array([value], pa.large_string())
                patches = [
                    pa.table({f"ref{overlay}": [reference], "sequence": [version], f"c{overlay + 1}": values})
                ]
            else:
                changed |= {key for key, pair in references.items() if pair[overlay] == reference}
            references |= {
                key: (generator.randrange(4), generator.randrange(4)) for key in changed - references.keys()
            }
            keys = pa.table({"key": list(changed)})
            apply_delta(database, build_status("joined", version), keys, build_view_rows(changed), patches)
            assert connection.execute(
                "SELECT id, tier, rates::VARCHAR FROM joined ORDER BY id"
            ).fetchall() == [
                (key, dimensions[0][a], dimensions[1][b]) for key, (a, b) in sorted(references.items())
            ]
            tables.add(database.get_latest_views()["joined"].table)
            if len(tables) > 4:
                break


def test_small_deltas_to_a_large_table_stay_exact_through_merges_and_folding(gateway):
    database, generator = gateway.database, np.random.default_rng(1)
    keys = np.arange(2 * SMALL_TABLE_ROW_COUNT)
    is_present, values, tiers = keys % 9 > 0, keys.copy(), np.zeros(3, np.int64)

    def build_view_rows(keys):
        return pa.table([keys // 2, keys % 2, values[keys], tiers[keys % 3], keys % 3], list("abcde"))

    columns = [*VALUE_COLUMNS, Column("tier", "BIGINT")]
    replace_view(database, build_status("numbers"), columns, 2, [build_view_rows(keys[is_present])], ((1,),))
    timer = database.get_latest_views()["numbers"].table.merge_timer
    sql, tables, pending_counts = "SELECT count(*), sum(value), sum(tier) FROM numbers", set(), []
    with gateway.connect() as connection, gateway.connect(autocommit=False) as transaction:
        while len(tables) < 2 or len(pending_counts) < 40:
            # Only every fifth version makes a merge worth its cost.
            timer.duration = math.inf if len(pending_counts) % 5 else 0.0
            old_totals = transaction.execute(sql).fetchone()
            changed = np.unique([generator.integers(0, limit, 200) for limit in (500, len(keys))])
            deleted = build_view_rows(changed[is_present[changed]]).select([0, 1])
            is_present[changed], values[changed] = generator.random(len(changed)) < 0.8, len(pending_counts)
            tiers[1] += 1
            patches = [pa.table({"ref0": [1], "sequence": [1], "c1": tiers[1:2]})]
            inserted = [build_view_rows(changed[is_present[changed]])]
            apply_delta(database, build_status("numbers"), deleted, inserted, patches)
            tables.add(table := database.get_latest_views()["numbers"].table)
            pending_counts.append(table.state.pending_count)
            expected = (is_present.sum(), values[is_present].sum(), tiers[keys[is_present] % 3].sum())
            assert connection.execute(sql).fetchone() == tuple(map(int, expected))
            assert transaction.execute(f"{sql} WHERE true").fetchone() == old_totals
            transaction.commit()
    assert any(pending_counts)
    timer.duration = 0.0
    wait_until(lambda: not database.get_latest_views()["numbers"].table.state.pending_count)


@pytest.mark.parametrize("references", [[3], [1, 5, 2**40], range(2, 14), [*range(2, 14), 2**40]])
@pytest.mark.parametrize(
    ("sql_type", "patch_values"),
    [
        ("VARCHAR", ["it's \0 \\ \U0001f69a", "", "NULL"]),
        ("VARCHAR", [None, "gold"]),
        ("BLOB", [b"\0\xff\\x"]),
        ("DOUBLE", [0.1, 1e-320, float("-inf")]),
        ("TIMESTAMP WITH TIME ZONE", [datetime(2024, 11, 3, 5, 30, 0, 1, UTC)]),
    ],
)
def test_each_form_of_overlay_returns_its_values(gateway, references, sql_type, patch_values):
    keys, arrow_type = [*range(20), 2**40], get_arrow_type(sql_type)
    rows = pa.table([keys, keys, pa.nulls(len(keys), arrow_type), keys], list("abcd"))
    columns = [Column("id", "BIGINT"), Column("value", sql_type)]
    replace_view(gateway.database, build_status("joined"), columns, 1, [rows], ((1,),))
    expected = dict(zip(references, itertools.cycle(patch_values)))
    patches = pa.table(
        {"ref0": references, "sequence": references, "c1": pa.array(expected.values(), arrow_type)}
    )
    apply_delta(gateway.database, build_status("joined", 2), rows.select([0])[:0], [], [patches])
    with gateway.connect() as connection:
        assert dict(connection.execute("FROM joined").fetchall()) == dict.fromkeys(keys) | expected
