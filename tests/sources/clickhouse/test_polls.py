import random
import re
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

from crossfeed.model.changes import Operation
from crossfeed.model.errors import ConfigError, DataError, LogGapError, TransientError
from crossfeed.sources import warehouse
from crossfeed.testbed.proxy import Proxy

pytestmark = [pytest.mark.integration, pytest.mark.slow]


def read_operations(replica):
    changes = replica.session.read_log(1).changes.get("rates")
    return (
        [] if changes is None else list(zip(changes.operations, changes.rows["id"].to_pylist(), strict=True))
    )


@pytest.mark.parametrize("restarts", [False, True])
def test_every_operation_is_replicated(database, restarts):
    database.create_rates(1000, settings="enable_block_number_column = 1, enable_block_offset_column = 1")
    with database.follow(chunk_row_count=300) as replica:
        for statement in [
            "INSERT INTO rates VALUES (-1, 5, 'é'), (-2, 5, NULL)",
            "ALTER TABLE rates UPDATE rate = rate + 1 WHERE id % 50 = 0",
            "ALTER TABLE rates UPDATE zone = '' WHERE id = 3",
            "ALTER TABLE rates UPDATE zone = NULL WHERE id IN (3, 4)",
            "ALTER TABLE rates DELETE WHERE id % 70 = 0",
            "UPDATE rates SET rate = 9 WHERE id < 20",
            "DELETE FROM rates WHERE id > 5",
            "OPTIMIZE TABLE rates FINAL",
            "TRUNCATE TABLE rates",
            "INSERT INTO rates SELECT number, 1, NULL FROM numbers(300)",
        ]:
            database.execute(statement)
            if restarts:
                replica.reopen()
            database.assert_replicated(replica)


def test_only_changed_rows_are_emitted_and_digest_follows_content(database):
    database.create_rates(1000)
    with database.follow() as replica:
        text = replica.checkpoint.position.text
        assert re.fullmatch(rf"{replica.checkpoint.position.offset}:[0-9a-f]{{16}}", text)
        assert read_operations(replica) == []
        database.execute("DELETE FROM rates WHERE id = 7", "ALTER TABLE rates UPDATE rate = 1 WHERE id = 8")
        assert read_operations(replica) == [(Operation.DELETE, 7), (Operation.UPSERT, 8)]
        database.execute(
            "INSERT INTO rates VALUES (7, 0, 'north')", "ALTER TABLE rates UPDATE rate = 0 WHERE 1"
        )
        assert replica.session.read_log(1).checkpoint.position.text.endswith(text[-17:])


def test_null_moving_between_columns_is_a_change(database):
    database.execute(
        "CREATE TABLE rates (id Int8, a Nullable(String), b Nullable(String)) ENGINE MergeTree ORDER BY id",
        "INSERT INTO rates VALUES (1, 'x', NULL), (2, 'ab', 'c'), (3, '', NULL)",
    )
    with database.follow() as replica:
        database.execute(
            "TRUNCATE TABLE rates", "INSERT INTO rates VALUES (1, NULL, 'x'), (2, 'a', 'bc'), (3, NULL, '')"
        )
        database.assert_replicated(replica)


@pytest.mark.parametrize(
    ("engine", "later_rows", "expected_rates"),
    [
        ("ReplacingMergeTree(version)", "(1, 11, 2, 0, 1), (2, 0, 0, 0, 1)", {1: 11, 2: 20}),
        ("ReplacingMergeTree(version, is_deleted)", "(1, 11, 2, 0, 1), (2, 0, 2, 1, 1)", {1: 11}),
        ("CollapsingMergeTree(sign)", "(1, 10, 1, 0, -1), (1, 11, 2, 0, 1), (2, 20, 1, 0, -1)", {1: 11}),
        (
            "VersionedCollapsingMergeTree(sign, version)",
            "(1, 11, 2, 0, 1), (1, 10, 1, 0, -1), (2, 20, 1, 0, -1), (3, 30, 1, 0, -1)",
            {1: 11},
        ),
        ("SummingMergeTree(rate)", "(1, 1, 1, 0, 1), (2, -5, 1, 0, 1)", {1: 11, 2: 15}),
    ],
)
def test_merging_engine_is_read_as_merged(database, engine, later_rows, expected_rates):
    database.execute(
        "CREATE TABLE rates (id Int64, rate Int64, version UInt32, is_deleted UInt8, sign Int8) "
        f"ENGINE {engine} ORDER BY id",
        "SYSTEM STOP MERGES rates",
        "INSERT INTO rates VALUES (1, 10, 1, 0, 1), (2, 20, 1, 0, 1)",
    )
    with database.follow() as replica:
        database.execute(f"INSERT INTO rates VALUES {later_rows}")
        replica.catch_up()
        with database.follow() as backfilled_replica:
            for rows in (replica.rows["rates"], backfilled_replica.rows["rates"]):
                assert {key: row["rate"] for (key,), row in rows.items()} == expected_rates


def test_pending_mutation_is_visible(database):
    database.create_rates(10)
    with database.follow() as replica:
        database.execute("SYSTEM STOP MERGES rates")
        database.client.command("ALTER TABLE rates UPDATE rate = 7 WHERE 1", settings={"mutations_sync": 0})
        replica.catch_up()
        assert [row["rate"] for row in replica.rows["rates"].values()] == [7] * 10


def test_change_reverted_between_polls_does_not_stay_in_a_chunk(database):
    database.create_rates(100)
    with database.create_replica() as replica:
        replica.read_batch()
        table = replica.tables["rates"]
        (descriptor,) = replica.session.plan_backfill(table, replica.checkpoint)
        database.execute(
            "ALTER TABLE rates UPDATE rate = 1 WHERE id = 1",
            "DELETE FROM rates WHERE id IN (2, 5)",
            "INSERT INTO rates VALUES (500, 0, NULL), (4, 0, 'north')",
        )
        chunk = replica.session.read_chunk(table, descriptor)
        database.execute(
            "ALTER TABLE rates UPDATE rate = 0 WHERE id = 1",
            "DELETE FROM rates WHERE id IN (4, 500)",
            "INSERT INTO rates VALUES (2, 0, 'north'), (4, 0, 'north')",
        )
        assert chunk.rows.num_rows == 97
        assert chunk.high_offset > replica.checkpoint.position.log_offset
        replica.rows["rates"] = {(row["id"],): row for row in chunk.rows.to_pylist()}
        database.assert_replicated(replica)
        replica.reopen()
        assert read_operations(replica) == []


def test_polls_and_backfill_are_snapshots_under_concurrent_writes(database):
    """Each statement keeps the rates of keys n and n + 1000 opposite, in different parts."""
    database.create_rates(1000)
    database.execute("INSERT INTO rates SELECT number + 1000, 0, NULL FROM numbers(1000)")
    is_stopped = threading.Event()

    def write_pairs():
        generator = random.Random(1)
        while not is_stopped.is_set():
            pair = f"id % 1000 = {generator.randrange(1000)}"
            update = f"UPDATE rate = rate + if(id < 1000, 1, -1) WHERE id % 10 = {generator.randrange(10)}"
            database.execute(f"ALTER TABLE rates {update}", f"ALTER TABLE rates DELETE WHERE {pair}")

    with ThreadPoolExecutor() as executor:
        writer = executor.submit(write_pairs)
        try:
            with database.follow(chunk_row_count=400) as replica:
                digests = set()

                def check_pairs():
                    rows = replica.rows["rates"]
                    assert all(
                        row["rate"] == -rows[((k + 1000) % 2000,)]["rate"] for (k,), row in rows.items()
                    )
                    digests.add(replica.checkpoint.position.text[-16:])
                    return len(digests) == 20

                replica.read_until(check_pairs)
                is_stopped.set()
                writer.result()
                database.assert_replicated(replica)
        finally:
            is_stopped.set()


@pytest.mark.parametrize(
    ("row", "message"),
    [
        ("(4, 0, 'north')", r"2 rows .* \(id = 4\)"),
        ("(4, 1, 'north')", r"2 rows .* \(id = 4\)"),
        ("(NULL, 1, '')", r"NULL .* \(id = NULL\)"),
    ],
)
def test_invalid_key_stops_capture_until_it_is_removed(database, row, message):
    database.execute(
        "CREATE TABLE rates (id Nullable(Int64), rate Int64, zone String) ENGINE MergeTree ORDER BY ()",
        "INSERT INTO rates SELECT number, 0, 'north' FROM numbers(500)",
    )
    with database.follow() as replica:
        database.execute(f"INSERT INTO rates VALUES {row}")
        with pytest.raises(DataError, match=f"'rates' has .*{message}"):
            replica.catch_up()
        database.execute("DELETE FROM rates WHERE id = 4 OR id IS NULL")
        replica.reopen()
        database.assert_replicated(replica)


def test_large_poll_spans_batches_and_restart_inside_it_loses_nothing(database, monkeypatch):
    monkeypatch.setattr(warehouse, "BATCH_BYTE_COUNT", 10_000)
    database.create_rates(10_000)
    with database.follow() as replica:
        database.execute("DELETE FROM rates WHERE id < 5000", "ALTER TABLE rates UPDATE rate = 1 WHERE 1")
        assert not replica.read_batch()
        replica.reopen()
        database.assert_replicated(replica)


def test_state_is_incremental_and_its_loss_is_detected(database):
    database.create_rates(2000)
    with database.follow() as replica:
        for key in range(3):
            database.execute(f"DELETE FROM rates WHERE id = {key}")
            replica.catch_up()
        assert len(replica.state) == 4
        state, replica.state = replica.state, replica.state[:-1]
        with pytest.raises(LogGapError, match="stored row hashes"):
            replica.reopen()
        replica.state = state
        replica.reopen()
        database.execute("ALTER TABLE rates UPDATE rate = 1 WHERE 1")
        database.assert_replicated(replica)
        assert len(replica.state) == 1


def test_tables_and_columns_change_between_sessions(database):
    database.create_rates(100)
    database.create_rates(50, name="fuel")
    with database.follow() as replica:
        database.execute(
            "ALTER TABLE rates ADD COLUMN note String DEFAULT 'x'", "DELETE FROM rates WHERE id = 1"
        )
        database.assert_replicated(replica)
        replica.tables = {name: replica.source.describe_table([name]).schema for name in ("rates", "fuel")}
        replica.reopen()
        replica.backfill()
        database.assert_replicated(replica)
        del replica.tables["rates"]
        for key in (2, 3):
            database.execute(f"DELETE FROM fuel WHERE id = {key}")
            replica.reopen()
            database.assert_replicated(replica)


def test_recreated_table_needs_no_reload(database):
    database.create_rates(100)
    with database.follow() as replica:
        database.execute("DROP TABLE rates")
        with pytest.raises(ConfigError, match="'rates' does not exist"):
            replica.catch_up()
        database.create_rates(40, "ReplacingMergeTree")
        replica.reopen()
        database.assert_replicated(replica)


def test_changed_column_type_stops_capture(database):
    database.create_rates(10)
    with database.follow() as replica:
        database.execute("ALTER TABLE rates MODIFY COLUMN zone LowCardinality(Nullable(String))")
        assert read_operations(replica) == []
        database.execute("ALTER TABLE rates MODIFY COLUMN rate Float64")
        with pytest.raises(DataError, match="'rate' has the type DOUBLE, but BIGINT"):
            replica.catch_up()


def test_rows_that_do_not_match_the_checksum_are_never_used(database):
    database.create_rates(10)
    database.execute("ALTER TABLE rates ADD COLUMN noise UInt64 ALIAS rand64()")
    with database.create_replica() as replica, pytest.raises(TransientError, match="checksum"):
        replica.read_batch()


def test_poll_interval_is_kept(database):
    database.create_rates(10)
    with database.create_replica(poll_interval_seconds=3600) as replica:
        for _ in range(3):
            replica.read_batch(0)
        assert replica.checkpoint.position.offset == 1
        assert replica.session.fetch_head() == (1, 2)


@pytest.mark.parametrize("mode", ["reset", "blackhole"])
def test_network_failure_is_transient_and_capture_resumes(server, database, mode):
    database.create_rates(10)
    with Proxy(server.port) as proxy:
        database.url = proxy.rewrite_url(database.url) + "?send_receive_timeout=3"
        with database.follow() as replica:
            database.execute("DELETE FROM rates WHERE id = 1")
            proxy.cut(mode)
            with pytest.raises(TransientError):
                replica.catch_up()
            proxy.restore()
            replica.reopen()
            database.assert_replicated(replica)
