"""Which logged writes excuse a difference between a mirror and its table."""

import functools
import itertools
from contextlib import ExitStack, nullcontext

import psycopg
import pytest

from crossfeed.model.errors import TransientError
from crossfeed.sources.comparison import RowComparison
from crossfeed.verification import filtered_rows
from crossfeed.verification.log_copy import IncompleteLogError
from tests.background import run_repeatedly
from tests.sources.mirror_checks import open_mirror_check
from tests.waiting import wait_until

pytestmark = [pytest.mark.integration, pytest.mark.slow]

INSERT_SQL = "INSERT INTO events VALUES (1, 0), (1, 0)"
DELETE_SQL = "DELETE FROM events WHERE ctid IN (SELECT ctid FROM events LIMIT 2)"
TEMPORARY_SLOTS_SQL = "SELECT count(*) FROM pg_replication_slots WHERE temporary"
REWRITE_SQL = "UPDATE events SET amount = amount + 1"


@pytest.fixture
def list_differences(database, tmp_path):
    def compare_mirror(view_sql, mirror_rows, write_sql="SELECT", path="mirror"):
        """Return the reported rows. `write_sql` runs between the mirror's position and the first read."""
        with open_mirror_check(
            database.source, "events", view_sql, mirror_rows, path, tmp_path
        ) as list_examples:
            database.execute(write_sql)
            return list_examples()

    return compare_mirror


@pytest.mark.parametrize(
    ("source_count", "mirror_count", "write_sql"),
    [
        (10, 10, INSERT_SQL),
        (10, 10, DELETE_SQL),
        (10, 10, "UPDATE events SET kind = NULL"),
        (0, 0, f"{INSERT_SQL}; {INSERT_SQL}; {DELETE_SQL}"),
        (10, 9, REWRITE_SQL),
        (10, 9, INSERT_SQL),
        (10, 11, DELETE_SQL),
        (10, 0, DELETE_SQL),
        (2, 3, DELETE_SQL),
        (10, 13, INSERT_SQL),
        (10, 9, f"{INSERT_SQL}; {DELETE_SQL}"),
        (10, 12, INSERT_SQL),
        (10, 8, DELETE_SQL),
        (10, 10, f"TRUNCATE events; {INSERT_SQL}"),
    ],
)
def test_copy_count_is_reported_only_if_it_is_wrong(
    source_count, mirror_count, write_sql, database, list_differences
):
    database.execute(f"""
        CREATE TABLE events AS SELECT 1 AS kind, 0 AS amount FROM generate_series(1, {source_count});
        ALTER TABLE events REPLICA IDENTITY FULL""")
    examples = list_differences("SELECT kind FROM erp.events", [{"kind": 1}] * mirror_count, write_sql)
    assert [example.partition(":")[0] for example in examples] == ["kind = 1"] * (
        mirror_count != source_count
    )


@pytest.mark.parametrize("count_error", [-1, 0, 1])
def test_copy_count_is_exact_under_concurrent_writes(count_error, database, tmp_path):
    def execute_next(connection, statements):
        connection.execute(next(statements))

    database.execute("""
        CREATE TABLE events (kind int, writer int);
        ALTER TABLE events REPLICA IDENTITY FULL;
        INSERT INTO events SELECT 1, -1 FROM generate_series(1, 10)""")
    sql, rows = "SELECT kind FROM erp.events", [{"kind": 1}] * (10 + count_error)
    with (
        open_mirror_check(database.source, "events", sql, rows, "mirror", tmp_path) as list_examples,
        ExitStack() as writers,
    ):
        for writer in range(3):
            connection = writers.enter_context(psycopg.connect(database.url, autocommit=True))
            insert_sql = f"INSERT INTO events VALUES (1, {writer})"
            statements = itertools.cycle([insert_sql] * 7 + [f"DELETE FROM events WHERE writer = {writer}"])
            writers.enter_context(
                run_repeatedly(functools.partial(execute_next, connection, statements), 0.001)
            )
        for _ in range(3):
            assert [example.partition(":")[0] for example in list_examples()] == ["kind = 1"] * abs(
                count_error
            )


@pytest.fixture
def open_keyless_check(database, tmp_path):
    database.execute("""
        CREATE TABLE events (kind int, amount int);
        ALTER TABLE events REPLICA IDENTITY FULL;
        INSERT INTO events SELECT 1, 0 FROM generate_series(1, 10)""")
    return lambda count_error: open_mirror_check(
        database.source,
        "events",
        "SELECT kind FROM erp.events",
        [{"kind": 1}] * (10 + count_error),
        "mirror",
        tmp_path,
    )


@pytest.mark.parametrize("count_error", [0, 2])
def test_stopped_capture_verifies_only_a_right_keyless_mirror(count_error, database, open_keyless_check):
    with open_keyless_check(count_error) as list_examples:
        database.execute(f"{INSERT_SQL}; {DELETE_SQL}; {INSERT_SQL}")
        with pytest.raises(TransientError, match="not advanced") if count_error else nullcontext():
            assert list_examples(is_capture_stopped=True) == []
        wait_until(lambda: not database.fetch_value(TEMPORARY_SLOTS_SQL))


@pytest.mark.parametrize("count_error", [0, 2])
@pytest.mark.parametrize("obstacle", ["no_free_slot", "large_transaction"])
def test_unwritten_keyless_table_needs_no_replay(count_error, obstacle, database, open_keyless_check):
    large_sql = "INSERT INTO events SELECT 2, 0 FROM generate_series(1, 10000)"
    wait_until(lambda: not database.fetch_value(TEMPORARY_SLOTS_SQL))
    with open_keyless_check(count_error) as list_examples, ExitStack() as stack:
        if obstacle == "no_free_slot":
            with pytest.raises(psycopg.errors.ConfigurationLimitExceeded):
                for index in itertools.count():
                    other = stack.enter_context(database.connect())
                    other.execute(f"SELECT pg_create_physical_replication_slot('s{index}', false, true)")
        else:
            database.execute(
                f"ALTER DATABASE {database.connection.info.dbname} SET logical_decoding_work_mem = 64"
            )
        writer = stack.enter_context(database.connect())
        writer.execute(f"BEGIN; {large_sql}")
        assert len(list_examples()) == bool(count_error)
        writer.execute(large_sql)
        database.execute(INSERT_SQL)
        with pytest.raises(IncompleteLogError, match=r"slots are in use|large transaction"):
            list_examples()
    wait_until(lambda: not database.fetch_value(TEMPORARY_SLOTS_SQL))


@pytest.mark.parametrize("kind", [1, 0])
def test_wrong_value_in_a_prefiltered_mirror_is_reported(kind, database, list_differences):
    """A stored row that fails the predicate keeps its wrong value if a partial update lets it pass."""
    database.execute(f"""
        CREATE TABLE events (id int PRIMARY KEY, kind int, amount int);
        INSERT INTO events VALUES (1, {kind}, 5)""")
    sql, rows = "SELECT * FROM erp.events WHERE kind = 1", [{"id": 1, "kind": kind, "amount": 4}]
    expected = ["id = 1: amount is 4 in the mirror and 5 in the source"]
    assert list_differences(sql, rows, path="prefilter") == expected


@pytest.mark.parametrize("max_key_count", [2, 100])
def test_only_wrong_rows_that_fail_the_prefilter_are_reported(
    max_key_count, database, list_differences, monkeypatch
):
    monkeypatch.setattr(filtered_rows, "_KEYS_PER_READ", 2)
    monkeypatch.setattr(filtered_rows, "_MAX_KEY_COUNT", max_key_count)
    database.execute("""
        CREATE TABLE events (id int, name text, kind int, amount int, PRIMARY KEY (name, id));
        INSERT INTO events SELECT n, 'it''s ' || n % 2, 0, 5 FROM generate_series(1, 20) n""")
    amounts = {1: 4, 2: 5, 3: 5, 4: 5, 5: 4, 99: 5}
    rows = [
        {"id": key, "name": f"it's {key % 2}", "kind": 0, "amount": item} for key, item in amounts.items()
    ]
    write_sql = "UPDATE events SET amount = 6 WHERE id = 2; DELETE FROM events WHERE id = 3"
    examples = list_differences("SELECT * FROM erp.events WHERE kind = 1", rows, write_sql, "prefilter")
    assert examples == [
        f'name = "it\'s 1", id = {key}: amount is 4 in the mirror and 5 in the source' for key in (1, 5)
    ]


@pytest.mark.parametrize("key_sql", ["decode(n || 'a0', 'escape')", "interval '1 day' * n"])
def test_key_that_no_predicate_can_select_costs_two_reads_of_the_table(
    key_sql, database, list_differences, monkeypatch
):
    def count_rows(comparison, rows):
        row_counts.append(rows.num_rows)
        add_source_rows(comparison, rows)

    database.execute(f"""
        CREATE TABLE events AS SELECT {key_sql} AS id, 0 AS kind, 5 AS amount FROM generate_series(1, 50) n;
        ALTER TABLE events ADD PRIMARY KEY (id)""")
    with database.replicate("events") as replica:
        rows = list(replica.rows["events"].values())[:10]
    row_counts, add_source_rows = [], RowComparison.add_source_rows
    monkeypatch.setattr(RowComparison, "add_source_rows", count_rows)
    monkeypatch.setattr(filtered_rows, "_KEYS_PER_READ", 2)
    monkeypatch.setattr(filtered_rows, "_MAX_KEY_COUNT", 10)
    sql = "SELECT * FROM erp.events WHERE kind = 1"
    assert list_differences(sql, rows, path="prefilter") == []
    assert sum(row_counts) <= 100
    [example] = list_differences(sql, [*rows[:9], rows[9] | {"amount": 4}], path="prefilter")
    assert example.endswith("amount is 4 in the mirror and 5 in the source")
